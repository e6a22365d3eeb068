//! Corrects an estimate that is right for the physics and wrong for an inexact relaxation (section 7).
//!
//! The solver keeps to the physics, so it may settle on prices at which losing power would earn money. On an unrated
//! line the relaxation could then add fictitious losses without end, and no lower bound exists at such prices.

use super::estimated_kappa;
use crate::Frozen;
use crate::plane::impedance;
use feederwide_model::Estimate;

/// Cutting a multiplier back leaves a line's losses priced at this share of their price at the source.
const CUT_MARGIN: f64 = 0.01;

/// A price that makes real losses profitable is raised this many times as far as makes them free.
const REAL_PRICE_OVERSHOOT: f64 = 1.25;

/// A better estimate for the bound, if the bus's own would make losses in its unrated line profitable.
///
/// Where the cause is the bus's own voltage limit, its multiplier is cut back. Where it lies elsewhere, the bus
/// counts on the lines upstream to move the price to one that is dual feasible.
pub fn corrected(own: &Frozen) -> Estimate {
    let Frozen { forecast, mut estimate, .. } = *own;
    let unrated = own.site.line.filter(|line| line.i_max_pu.is_none());
    let Some((z, kappa)) =
        unrated.map(|line| (impedance(&line), estimated_kappa(own, &line))).filter(|(_, kappa)| *kappa < 0.0)
    else {
        return estimate;
    };
    let margin = CUT_MARGIN * (forecast.energy_price + forecast.loss_price).abs() * z.norm();
    let needed = (margin - kappa) / z.norm_squared();

    let cut = needed.min(estimate.voltage_multiplier.max(0.0));
    estimate.voltage_multiplier -= cut;
    estimate.price_v -= cut;
    estimate.price_p += 2.0 * cut * z.x;
    estimate.price_q += 2.0 * cut * z.y;
    if cut < needed {
        estimate.price_p += REAL_PRICE_OVERSHOOT * (-estimate.price_p - forecast.loss_price).max(0.0);
    }
    estimate
}

/// The estimate for the *uncapped* bound, which leaves the upper voltage limits out.
///
/// Those limits are what makes reactive power worth less than nothing, so that it pays to waste it in a reactance.
pub fn uncapped(estimate: Estimate) -> Estimate {
    Estimate {
        voltage_multiplier: estimate.voltage_multiplier.min(0.0),
        price_v: estimate.price_v.min(0.0),
        price_q: estimate.price_q.max(0.0),
        ..estimate
    }
}

/// Whether the uncapped bound would differ from the main one at a bus with this estimate.
pub fn has_uncapped_bound(estimate: Estimate) -> bool {
    uncapped(estimate) != estimate
}
