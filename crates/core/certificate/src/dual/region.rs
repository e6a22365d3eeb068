//! The dual feasible values of an upstream summary's two variables: the offset `t` and the lift `u` (section 9).

use super::algebra::{Affine, AffineMap};
use crate::wire::{Reader, Writer, at_most};

/// An interval, which is empty if its ends are reversed.
pub type Span = (f64, f64);

pub const EVERYTHING: Span = (f64::NEG_INFINITY, f64::INFINITY);
const NOTHING: Span = (f64::INFINITY, f64::NEG_INFINITY);

/// A trapezoid: `0 <= u <= max_lift`, and `t` between two limits that are each linear in `u`.
///
/// The true region is convex. So limits that are right at the least and the greatest lift are safe in between.
#[derive(Clone, Copy, Debug)]
pub struct Region {
    pub max_lift: f64,
    pub without_lift: Span,
    at_max_lift: Span,
}

impl Region {
    pub const EMPTY: Self = Self::without_lift(NOTHING);

    pub const fn without_lift(span: Span) -> Self {
        Self { max_lift: 0.0, without_lift: span, at_max_lift: span }
    }

    /// A trapezoid of lifts up to `max_lift`, inside the convex region that has `span_at` each lift.
    pub fn inside(max_lift: f64, span_at: impl Fn(f64) -> Span) -> Self {
        let carried = at_most(max_lift);
        let (without_lift, at_max_lift) = (span_at(0.0), span_at(carried));
        if carried > 0.0 && carried.is_finite() && at_max_lift.0 <= at_max_lift.1 {
            Self { max_lift: carried, without_lift, at_max_lift }
        } else {
            Self::without_lift(without_lift)
        }
    }

    /// How far `t` is above its lower limit and below its upper one, when `(t, u)` is the result of `map`.
    pub fn slacks(&self, map: &AffineMap) -> [Affine; 2] {
        let (t, u) = map.components();
        let limit = |first: f64, last: f64| match (last - first) / self.max_lift {
            slope if slope.is_finite() => u * slope + first,
            _ => Affine::constant(first.min(last)),
        };
        [
            limit(-self.without_lift.0, -self.at_max_lift.0) + t,
            limit(self.without_lift.1, self.at_max_lift.1) + t * -1.0,
        ]
    }

    /// The least lift that makes this `t` feasible, if any does.
    pub fn least_lift(&self, t: f64) -> Option<f64> {
        let slacks = self.slacks(&AffineMap::of(Affine::constant(t), Affine::FIRST));
        let (least, most) =
            slacks.map(|slack| where_positive(slack, 0.0)).into_iter().fold((0.0, self.max_lift), common);
        (least <= most).then_some(least)
    }

    pub fn write(&self, out: &mut Writer) {
        assert!(out.near(self.max_lift) == 0.0, "the greatest lift is chosen to fit the wire");
        for (low, high) in [self.without_lift, self.at_max_lift] {
            out.up(low);
            out.down(high);
        }
    }

    pub fn read(input: &mut Reader) -> Option<Self> {
        let max_lift = input.size()?;
        let mut span = || input.extended().zip(input.extended());
        Some(Self { max_lift, without_lift: span()?, at_max_lift: span()? })
    }
}

/// What two intervals have in common.
pub fn common(a: Span, b: Span) -> Span {
    (a.0.max(b.0), a.1.min(b.1))
}

/// The values of its first variable at which `function` is not negative, given its `second`.
pub fn where_positive(function: Affine, second: f64) -> Span {
    let (value, slope) = (function.value + function.slope.y * second, function.slope.x);
    match -value / slope {
        _ if !slope.is_finite() || value.is_nan() => NOTHING,
        root if slope > 0.0 => (root, f64::INFINITY),
        root if slope < 0.0 => (f64::NEG_INFINITY, root),
        _ if value >= 0.0 => EVERYTHING,
        _ => NOTHING,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plane::Vec2;
    use proptest::prelude::*;

    fn half_planes() -> impl Strategy<Value = Affine> {
        let slope = || prop_oneof![1 => Just(0.0), 4 => -1.0..1.0];
        (-0.5..2.0, slope(), slope()).prop_map(|(value, t, u)| Affine { value, slope: Vec2::new(t, u) })
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn the_least_lift_is_feasible_and_zero_if_none_is_needed(
            slacks in prop::array::uniform3(half_planes()),
            max_lift in 0.0..3.0,
            t in -2.0..2.0,
        ) {
            let span_at = |u| slacks.iter().map(|slack| where_positive(*slack, u)).fold(EVERYTHING, common);
            let mut bytes = Vec::new();
            Region::inside(max_lift, span_at).write(&mut Writer(&mut bytes));
            let lift = Region::read(&mut Reader(&bytes)).unwrap().least_lift(t);

            let holds = |u, margin| slacks.iter().all(|slack| slack.at(Vec2::new(t, u)) >= margin);
            prop_assert!(lift.is_none_or(|u| u <= max_lift && holds(u, -1e-9)));
            prop_assert!(!holds(0.0, 1e-6) || lift == Some(0.0));
        }
    }
}
