//! By how much the devices that cannot be commanded may change a flow, either way from its middle.
//!
//! An error bound would forget which way they change it. A fall in export lowers the losses too, so the flow at the next
//! bus moves by less, where an error could only grow. So this is kept apart, and goes through each line's linear map.

use super::taylor::{FlowModel, TaylorModel};
use crate::plane::{Mat2, Vec2, singular_values};
use crate::wire::{Reader, Writer};
use std::ops::Add;

/// The changes `w = Σ t_k g_k`, with each `t_k` from -1 to 1. Two generators `g_k` are mostly real, and two mostly reactive.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct FlowSpread([Vec2; 4]);

impl FlowSpread {
    /// Holds the like set of any number of `generators`.
    ///
    /// Those that are nearer to one axis lie in a cone about it, so each is a sum of positive multiples of the cone's two
    /// edges. That loses nothing in a direction in which both edges point the same way, as for a voltage or a current.
    pub fn enclosing(generators: impl Iterator<Item = Vec2>) -> Self {
        let mut cones = [Cone::EMPTY; 2];
        for generator in generators.filter(|generator| *generator != Vec2::zeros()) {
            let is_real = generator.x.abs() >= generator.y.abs();
            if is_real { cones[0].add(generator) } else { cones[1].add(generator.yx()) }
        }
        let [[first, second], [third, fourth]] = cones.map(Cone::edges);
        Self([first, second, third.yx(), fourth.yx()])
    }

    pub fn mapped(&self, matrix: Mat2) -> Self {
        Self::enclosing(self.0.iter().map(|generator| matrix * generator))
    }

    /// The most that `direction · w` can be.
    pub fn half_width(&self, direction: Vec2) -> f64 {
        self.0.iter().map(|generator| generator.dot(&direction).abs()).sum()
    }

    /// A bound on `|w|`.
    pub fn radius(&self) -> f64 {
        self.half_width(Vec2::x()).hypot(self.half_width(Vec2::y()))
    }

    /// Returns the length of the error.
    pub fn write(&self, out: &mut Writer) -> f64 {
        let present = self.0.iter().filter(|generator| **generator != Vec2::zeros());
        out.byte(present.clone().count() as u8);
        present.map(|generator| out.vector(*generator)).sum()
    }

    pub fn read(input: &mut Reader) -> Option<Self> {
        let mut spread = Self::default();
        for generator in spread.0.get_mut(..usize::from(input.byte()?))? {
            *generator = input.vector()?;
        }
        Some(spread)
    }
}

impl Add for FlowSpread {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self::enclosing(self.0.into_iter().chain(other.0))
    }
}

/// Generators near the first axis, each turned to point along it.
#[derive(Clone, Copy)]
struct Cone {
    sum: Vec2,
    least_slope: f64,
    greatest_slope: f64,
}

impl Cone {
    const EMPTY: Self =
        Self { sum: Vec2::new(0.0, 0.0), least_slope: f64::INFINITY, greatest_slope: f64::NEG_INFINITY };

    fn add(&mut self, generator: Vec2) {
        self.sum += generator * generator.x.signum();
        self.least_slope = self.least_slope.min(generator.y / generator.x);
        self.greatest_slope = self.greatest_slope.max(generator.y / generator.x);
    }

    /// The multiples of its edges that add up to the sum.
    fn edges(self) -> [Vec2; 2] {
        let Self { sum, least_slope, greatest_slope } = self;
        if least_slope >= greatest_slope {
            return [sum, Vec2::zeros()];
        }
        let steeper = ((sum.y - least_slope * sum.x) / (greatest_slope - least_slope)).max(0.0).min(sum.x);
        let steep_edge = steeper * Vec2::new(1.0, greatest_slope);
        [sum - steep_edge, steep_edge]
    }
}

/// The flow `middle + w`, for any `w` of a spread.
#[derive(Clone, Copy, Debug)]
pub struct SpreadFlow {
    pub middle: FlowModel,
    /// Nothing in a main half.
    pub spread: Option<FlowSpread>,
    /// The length of the offset `d` at which a bound on the product of `d` and `w` is tight.
    pub likely_offset: f64,
}

impl SpreadFlow {
    /// `|middle + w|²`, but for its term `2 middle.value() · w`.
    ///
    /// What else `w` adds is `|w|²` and twice its product with the rest of `middle`. That rest is at most
    /// `error + growth |d|` long, and `2 |d| <= L + |d|² / L` for any positive `L`.
    pub fn norm_squared(&self) -> TaylorModel {
        let square = self.middle.norm_squared();
        let Some(w) = self.spread.map(|spread| spread.radius()) else { return square };
        let FlowModel { p, q } = self.middle;
        let bend = Vec2::new(p.max_curvature(), q.max_curvature()).norm();
        let growth = singular_values(p.slope, q.slope).1 + bend * square.radius;
        let mut rest =
            TaylorModel::constant(w * w / 2.0).widened(w * w / 2.0 + 2.0 * w * p.error.hypot(q.error));
        if square.radius > 0.0 {
            let likely = self.likely_offset.min(square.radius);
            rest.error += w * growth * likely;
            rest.curvature_error = w * growth / likely;
        }
        square + rest
    }

    /// The most that `direction · w` can be.
    pub fn half_width(&self, direction: Vec2) -> f64 {
        self.spread.map_or(0.0, |spread| spread.half_width(direction))
    }

    /// The most that the term which [`norm_squared`](Self::norm_squared) leaves out can be.
    pub fn linear_part_of_square(&self) -> f64 {
        self.half_width(2.0 * self.middle.value())
    }

    /// `slope · flow + curvature |flow|²`, given its [`norm_squared`](Self::norm_squared).
    pub fn quadratic(&self, slope: Vec2, curvature: f64, square: TaylorModel) -> TaylorModel {
        (self.middle.dot(&slope) + square * curvature)
            .widened(self.half_width(slope + 2.0 * curvature * self.middle.value()))
    }

    /// As [`FlowModel::radius_within`], for every `w`.
    pub fn radius_within(&self, length: f64) -> Option<f64> {
        self.middle.radius_within(length - self.spread.map_or(0.0, |spread| spread.radius()))
    }
}

/// A flow that no range moves.
impl From<FlowModel> for SpreadFlow {
    fn from(middle: FlowModel) -> Self {
        Self { middle, spread: None, likely_offset: 0.0 }
    }
}

#[cfg(test)]
mod tests {
    use super::super::taylor::tests::{RADIUS, edge, encloses, models, vectors};
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        #[test]
        fn four_generators_are_as_wide_as_many_in_every_direction(
            generators in prop::collection::vec(vectors(1.0), 0..9),
            direction in vectors(1.0),
        ) {
            let exact: f64 = generators.iter().map(|generator| generator.dot(&direction).abs()).sum();
            prop_assert!(exact <= FlowSpread::enclosing(generators.into_iter()).half_width(direction) + 1e-12);
        }

        #[test]
        fn a_function_of_a_flow_holds_for_its_whole_spread(
            [(p, p_side), (q, q_side), (f, f_side)] in prop::array::uniform3(models()),
            generators in prop::array::uniform3((vectors(0.5), prop_oneof![Just(-1.0), Just(1.0), -1.0..1.0])),
            (d, likely_offset) in (vectors(RADIUS), 0.01..1.0),
        ) {
            let spread = Some(FlowSpread::enclosing(generators.iter().map(|(generator, _)| *generator)));
            let w: Vec2 = generators.iter().map(|(generator, share)| generator * *share).sum();
            let flow = SpreadFlow { middle: FlowModel { p, q }, spread, likely_offset };
            let truth = Vec2::new(edge(&p, p_side, d), edge(&q, q_side, d)) + w;
            prop_assert!(encloses(&f.at(&flow), d, edge(&f, f_side, truth)));
        }
    }
}
