//! The dual half: a lower bound on the optimum of the relaxation.
//!
//! `docs/develop/certificate-bound.md` derives it step by step, and the comments here refer to its numbered sections.
//!
//! The bound is a sum of inequalities, one for each bus and one for each line, that hold at every feasible point of
//! the relaxation. Each inequality contains prices. The prices are chosen so that every flow, current and voltage
//! cancels from the sum, which leaves `cost >= a number`. They cancel exactly if, on each line,
//!
//! ```text
//! kappa            = parent's price·z + loss_price r - parent's price_v |z|² + nu
//! parent's price_v = price_v - kappa |g|²
//! parent's price   = price + 2 (parent's price_v) z - 2 kappa g
//! ```
//!
//! and the source's price is the energy price. Here `g` is the point at which a tangent plane touches the line's
//! cone, `kappa` is that plane's multiplier, and `nu` is the multiplier of the line's rating. The equations are
//! linear in the prices, and the votes solve them by Gaussian elimination as they travel. The sum is a valid bound
//! if no `kappa` is negative, which is called *dual feasibility*.
//!
//! | module | what it bounds |
//! | --- | --- |
//! | `device` | one device, as a function of the price at its bus |
//! | `line` | one line, and how the prices change along it |
//! | `downstream` | a subtree, as a function of the price at its top |
//! | `upstream` | everything but a subtree, as a function of the prices at the cut; `region` says which are feasible |
//! | `correction` | nothing: it changes a bus's estimate where no bound exists near it |

mod algebra;
mod correction;
mod device;
mod downstream;
mod line;
mod part;
mod region;
mod upstream;

pub use correction::has_uncapped_bound;
pub use downstream::Downstream;
pub use line::estimated_kappa;
pub use part::Part;
pub use upstream::Upstream;

use crate::Frozen;
use crate::flow::Toll;
use crate::plane::Vec2;
use crate::tuning::{MIN_SMOOTHING, SMOOTHING_SHARE};
use feederwide_model::Estimate;
use line::DualLine;

fn estimated_price(estimate: &Estimate) -> Vec2 {
    Vec2::new(estimate.price_p, estimate.price_q)
}

fn toll(own: &Frozen) -> Toll {
    Toll::new(own, own.estimate.toll)
}

/// What its feeders pay a source.
fn source_price(source: &Frozen) -> Vec2 {
    Vec2::x() * (source.forecast.energy_price + toll(source).price)
}

/// The size of the price at which the bus's line loses power. It sets the scale of prices.
fn price_of_losses(own: &Frozen) -> f64 {
    (estimated_price(&own.estimate) + Vec2::x() * own.forecast.loss_price).norm()
}

pub fn smoothing(estimate: &Estimate) -> f64 {
    (SMOOTHING_SHARE * estimate.price_resolution).max(MIN_SMOOTHING)
}
