//! One line's inequality, and the equations that tie the prices at its two ends together (section 4).

use super::algebra::{Affine, AffineMap, Quadratic};
use super::device::BoxQuadratic;
use super::{estimated_price, smoothing};
use crate::Frozen;
use crate::limit::feasible_voltages;
use crate::plane::{Disc, Vec2, impedance};
use crate::tuning::{
    AFFORDABLE_STEP_SHARE, MIN_KAPPA_SHARE_FOR_LIFT, NEARLY_FREE, OVERSHOOT, RESTORATION_MARGIN,
    SWITCH_DROP_PU, USEFUL_LOSS_SHARE, USEFUL_RATING,
};
use feederwide_model::{Kink, Leg, Limit, LimitCost, Line};

/// Which of a line's constraints its inequality rests on.
#[derive(Clone, Copy, Debug)]
enum LineConstraint {
    /// The cone's tangent plane at `S / v = g`, and `l <= l_max` with the multiplier `nu`, which is 0 if the line is
    /// unrated. This needs `kappa >= 0`.
    Tangent { g: Vec2, nu: f64, l_max: f64 },
    /// Only `0 <= l <= l_max`, as if `l` were a device. This holds at any price, and suits losses that are free or
    /// profitable. If the rating has an `excess_price`, more current must not earn more than that.
    Rating { l_max: f64, excess_price: f64, estimated_cost: f64, smoothing: f64 },
}

/// A line, with the choices that its bus has made from its estimate.
#[derive(Clone, Copy, Debug)]
pub struct DualLine {
    pub(super) z: Vec2,
    loss_price: f64,
    constraint: LineConstraint,
    estimated_kappa: f64,
    /// How far inside the feasible prices restoration aims.
    pub(super) restoration_margin: f64,
    /// A step in `g` that costs the bound little, whatever `kappa` is.
    pub(super) affordable_step: f64,
    /// The line's term of the copper plate's bound.
    pub(super) copper_plate: f64,
}

/// Lets a line's tangent point follow the flow that its subtree would draw at the true price. The line then absorbs
/// part of any error in the estimated price, which matters most where linear costs make the subtree's response steep.
///
/// With `kappa >= min_kappa` and `v <= v_max²`, the cone leaves `gain |S - g v|²` to spare. That is at least
/// `h·(S - g v) - |h|² / (4 gain)` for any vector `h`, and nothing is lost if `h = 2 gain (S - g v)`.
#[derive(Clone, Copy, Debug)]
pub(super) struct TangentShift {
    min_kappa: f64,
    /// `min_kappa / v_max²`.
    gain: f64,
    /// The expected `S - g v`, as a function of the price.
    mismatch: AffineMap,
}

impl TangentShift {
    pub const NONE: Self = Self { min_kappa: 0.0, gain: 0.0, mismatch: AffineMap::ZERO };

    fn new(min_kappa: f64, mismatch: AffineMap, own: &Frozen) -> Self {
        Self { min_kappa, gain: min_kappa / feasible_voltages(own.site)[1].powi(2), mismatch }
    }

    pub fn gain(&self) -> f64 {
        self.gain
    }

    /// The shift with `h = (0, amount)`, unless there is no gain to make it with.
    pub fn raising_reactive_price_by(self, amount: Affine) -> Self {
        if self.gain > 0.0 {
            Self { mismatch: amount.along(Vec2::y() / (2.0 * self.gain)), ..self }
        } else {
            self
        }
    }
}

/// What follows from the prices at a line's far end.
pub(super) struct LineTerms {
    /// The prices at the near end.
    pub price: AffineMap,
    /// The cost of raising the near end's `v`.
    pub price_v: Affine,
    /// `kappa - min_kappa`, which must not be negative.
    pub slack: Affine,
    /// The line's term of the bound.
    pub bound: Quadratic,
}

impl LineTerms {
    /// These functions of the result of `map`.
    pub fn after(&self, map: &AffineMap) -> Self {
        Self {
            price: self.price.after(map),
            price_v: self.price_v.after(map),
            slack: self.slack.after(map),
            bound: self.bound.after(map),
        }
    }
}

impl DualLine {
    /// `g` is where to touch the cone: the line's likely `S / v`.
    pub fn new(own: &Frozen, line: &Line, g: Vec2) -> Self {
        let Frozen { forecast, estimate, .. } = own;
        let (z, loss_price) = (impedance(line), forecast.loss_price);
        let rating = rating(own).map(|cost| cost.limit);
        let Kink { at: tangent_at, slope: nu } = rating_tangent(own);
        let estimated_cost = estimated_cost_of_l(own, z);
        let (kappa, smoothing) = (estimated_cost + nu, smoothing(estimate) * z.norm());
        let nearly_free = kappa < NEARLY_FREE * estimate.price_resolution * z.norm();
        let constraint = match rating {
            Some(Kink { at: i_max, slope: excess_price })
                if kappa < 0.0 || nearly_free && is_useful_rating(i_max, z, estimate.size_mva) =>
            {
                LineConstraint::Rating { l_max: i_max * i_max, excess_price, estimated_cost, smoothing }
            }
            _ => LineConstraint::Tangent { g, nu, l_max: tangent_at * tangent_at },
        };
        let copper_plate_cost = (forecast.energy_price + loss_price) * z.x;
        Self {
            z,
            loss_price,
            constraint,
            estimated_kappa: kappa,
            restoration_margin: RESTORATION_MARGIN * estimate.price_resolution,
            affordable_step: AFFORDABLE_STEP_SHARE * estimate.size_mva.abs(),
            copper_plate: match rating {
                _ if copper_plate_cost >= 0.0 => 0.0,
                Some(Kink { at, slope }) if copper_plate_cost >= -slope => copper_plate_cost * (at * at),
                _ => f64::NEG_INFINITY,
            },
        }
    }

    /// Changes this line's choices so that the far bus's `price` moves into the `feasible` disc (section 7).
    ///
    /// The far price exceeds the parent's by about `2 kappa g`. Lowering `nu`, which lowers `kappa`, comes first.
    /// Then `g` moves by a step of at most `max_step`, which costs the bound only `kappa |step|²`.
    pub(super) fn restoring_feasibility(mut self, price: Vec2, feasible: Disc, max_step: f64) -> Self {
        let inner = feasible.shrunk_by(self.restoration_margin).radius;
        let to_centre = feasible.centre - price;
        let LineConstraint::Tangent { g, nu, .. } = &mut self.constraint else { return self };
        if self.estimated_kappa > 0.0 && (0.0..to_centre.norm()).contains(&inner) {
            let mut shortfall = OVERSHOOT * (to_centre - to_centre.cap_magnitude(inner));
            let useful = -shortfall.dot(g) / (2.0 * g.norm_squared());
            let cut = useful.max(0.0).min(*nu).min(self.estimated_kappa / OVERSHOOT);
            *nu -= cut;
            self.estimated_kappa -= cut;
            shortfall += 2.0 * cut * *g;
            *g += (shortfall / (2.0 * self.estimated_kappa)).cap_magnitude(max_step);
        }
        self
    }

    /// The shift that suits a subtree which would draw `flow`.
    pub(super) fn shift(&self, flow: AffineMap, min_kappa_share: f64, own: &Frozen) -> TangentShift {
        let LineConstraint::Tangent { g, .. } = self.constraint else { return TangentShift::NONE };
        TangentShift::new(min_kappa_share * self.estimated_kappa.max(0.0), flow - g * own.estimate.v, own)
    }

    /// A shift with as much gain as a line with this `kappa` can safely offer, and as yet no direction.
    pub(super) fn lifting_shift(&self, kappa: f64, own: &Frozen) -> TangentShift {
        let LineConstraint::Tangent { .. } = self.constraint else { return TangentShift::NONE };
        let to_spare = kappa - own.estimate.price_resolution.abs() * self.z.norm();
        TangentShift::new(to_spare.min(MIN_KAPPA_SHARE_FOR_LIFT * kappa).max(0.0), AffineMap::ZERO, own)
    }

    /// Solves the line's equations, given the far bus's `price` and the cost `price_v` of raising its `v`.
    pub(super) fn eliminate(&self, price: AffineMap, price_v: Affine, shift: TangentShift) -> LineTerms {
        let z = self.z;
        let cost_of_l = price.dot(&z) + price_v * z.norm_squared() + self.loss_price * z.x;
        match self.constraint {
            LineConstraint::Tangent { g, nu, l_max } => {
                assert!(nu >= 0.0 && shift.min_kappa >= 0.0, "the multiplier of an inequality is negative");
                let (g_squared, h) = (g.norm_squared(), shift.mismatch * (2.0 * shift.gain));
                let kappa = (cost_of_l + nu + h.dot(&(-z - z.norm_squared() * g)))
                    * (1.0 + 2.0 * g.dot(&z) + g_squared * z.norm_squared()).recip();
                let price_v_change = kappa * -g_squared + h.dot(&-g);
                let price_v = price_v + price_v_change;
                LineTerms {
                    price: price + price_v.along(2.0 * z) + kappa.along(-2.0 * g) + h * -1.0,
                    price_v,
                    slack: kappa + -shift.min_kappa,
                    bound: Quadratic::isotropic(shift.gain).after(&shift.mismatch)
                        + (price_v_change + -nu * l_max).into(),
                }
            }
            LineConstraint::Rating { l_max, excess_price, estimated_cost, smoothing } => {
                let l = BoxQuadratic { low: 0.0, high: l_max, linear: 0.0, square: 0.0 };
                let bound = l.bound(cost_of_l * -1.0, -estimated_cost, smoothing);
                let slack =
                    if excess_price.is_finite() { cost_of_l + excess_price } else { Affine::default() };
                LineTerms { price: price + price_v.along(2.0 * z), price_v, slack, bound }
            }
        }
    }
}

/// Whether the fictitious loss that a rating allows is so small that the bound can afford to pay for all of it.
fn is_useful_rating(i_max: f64, z: Vec2, size_mva: f64) -> bool {
    let drop_pu = z.norm() * i_max;
    i_max < USEFUL_RATING * size_mva
        || drop_pu * i_max < USEFUL_LOSS_SHARE * size_mva
        || drop_pu < SWITCH_DROP_PU
}

/// What one more unit of `l` in the bus's line is estimated to cost, leaving its rating aside.
fn estimated_cost_of_l(own: &Frozen, z: Vec2) -> f64 {
    estimated_price(&own.estimate).dot(&z)
        + own.forecast.loss_price * z.x
        + own.estimate.price_v * z.norm_squared()
}

/// The rating costs at least `slope (l - at²)`, and also any smaller multiple of that. The slope is `nu`.
fn rating_tangent(own: &Frozen) -> Kink {
    let tangent = |cost: LimitCost| cost.tangent(own.estimate.current_multiplier);
    rating(own).map_or(Kink { at: 0.0, slope: 0.0 }, tangent)
}

fn rating(own: &Frozen) -> Option<LimitCost> {
    let estimated = own.estimate.inflow.p.hypot(own.estimate.inflow.q) / own.estimate.v.sqrt();
    own.limit_with_room(&Leg::BALANCED, Limit::Current, estimated)
}

/// The multiplier of the cone of the bus's `line`, at the solver's prices.
pub fn estimated_kappa(own: &Frozen, line: &Line) -> f64 {
    estimated_cost_of_l(own, impedance(line)) + rating_tangent(own).slope
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    fn vectors(low: f64, high: f64) -> impl Strategy<Value = Vec2> {
        [low..high, low..high].prop_map(Vec2::from)
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        /// The flow is taken where the tangent plane touches the cone, which is where a mistake would show.
        #[test]
        fn a_line_costs_no_less_than_its_bound(
            (z, g, mismatch) in (vectors(0.01, 0.1), vectors(-1.0, 1.0), vectors(-1.0, 1.0)),
            (price, price_v, min_kappa) in (vectors(0.0, 100.0), -100.0..100.0f64, 0.0..15.0f64),
            (v, fictitious) in (0.8..1.2f64, prop_oneof![Just(0.0), 0.0..1.0f64]),
        ) {
            let (constraint, loss_price) = (LineConstraint::Tangent { g, nu: 0.0, l_max: 0.0 }, 50.0);
            let line = DualLine {
                z, loss_price, constraint, estimated_kappa: 0.0, restoration_margin: 0.0, affordable_step: 0.0, copper_plate: 0.0,
            };
            let shift = TangentShift { min_kappa, gain: min_kappa / v, mismatch: AffineMap::shift(mismatch) };
            let terms = line.eliminate(AffineMap::shift(price), Affine::constant(price_v), shift);

            let flow = g * v + mismatch * min_kappa / (min_kappa + terms.slack.value);
            let l = flow.norm_squared() / v + fictitious;
            let parent_v = v + 2.0 * z.dot(&flow) + z.norm_squared() * l;
            let cost = loss_price * z.x * l + terms.price.value.dot(&(flow + z * l)) - price.dot(&flow);
            let bound = terms.bound.value + terms.price_v.value * (parent_v - 1.0) - price_v * (v - 1.0);
            prop_assert!(terms.slack.value < 0.0 || cost >= bound - 1e-9);
        }
    }
}
