//! The dual half: a lower bound on the optimum of the relaxation.
//!
//! `docs/certificate-bound.md` derives it step by step, and the comments here refer to its numbered sections.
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
//! | `upstream` | everything but a subtree, as a function of the price of voltage at the cut |

mod algebra;
mod correction;
mod device;
mod downstream;
mod line;
mod upstream;

pub use correction::corrected;
pub use downstream::Downstream;
pub use line::DualLine;
pub use upstream::Upstream;

use crate::plane::Vec2;
use crate::wire::{Reader, Writer};
use feederwide_model::Estimate;

/// A jump in a device's response to its price is smoothed over this many [`Estimate::price_resolution`].
const SMOOTHING_SHARE: f64 = 0.5;

/// The range of price over which such a jump is smoothed when the price is known exactly.
const MIN_SMOOTHING: f64 = 1e-12;

fn estimated_price(estimate: &Estimate) -> Vec2 {
    Vec2::new(estimate.price_p, estimate.price_q)
}

fn smoothing(estimate: &Estimate) -> f64 {
    (SMOOTHING_SHARE * estimate.price_resolution).max(MIN_SMOOTHING)
}

/// Sums over one side of a cut that do not depend on any price.
#[derive(Clone, Copy, Debug)]
struct Totals {
    /// A second lower bound (section 8), in which every price is the energy price, as if the network had no limits
    /// and no losses. It needs no estimate, and is tight where the first is most fragile: when losses cost nothing.
    copper_plate: f64,
    /// What the relaxation seems to gain from fictitious losses. It only chooses the reason given for a failure.
    fictitious_gain: f64,
}

impl Totals {
    fn plus(self, other: Self) -> Self {
        Self {
            copper_plate: self.copper_plate + other.copper_plate,
            fictitious_gain: self.fictitious_gain + other.fictitious_gain,
        }
    }

    fn write(&self, out: &mut Writer) {
        out.down(self.copper_plate);
        out.up(self.fictitious_gain);
    }

    fn read(input: &mut Reader) -> Option<Self> {
        let copper_plate = input.extended().filter(|copper_plate| *copper_plate < f64::INFINITY)?;
        Some(Self { copper_plate, fictitious_gain: input.extended().filter(|gain| *gain >= 0.0)? })
    }
}
