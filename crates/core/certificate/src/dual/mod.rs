//! The dual half: a lower bound on the optimum of the relaxation.
//!
//! For any vector `g`, a line's cone `l >= |S|² / v` implies its tangent plane `l >= 2 g·S - |g|² v`. TangentShift that
//! the multiplier `kappa`, the bus's power balance `price`, the line's voltage equation `m`, and the limits on
//! `v` and `l` the solver's `mu` and `nu`. The Lagrangian does not depend on `S`, `l` or `v` exactly if
//!
//! ```text
//! kappa          = parent's price·z + loss_price r - m |z|² + nu
//! m              = Σ children's m + mu - kappa |g|²
//! parent's price = price + 2 m z - 2 kappa g
//! ```
//!
//! and the source's price is the energy price. These linear equations fix the *true* prices, and are eliminated
//! as the votes travel. What remains of the Lagrangian is a lower bound if no `kappa` is negative. The estimated
//! prices only say where the devices' terms should be tight.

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

/// A device whose response jumps is given up to this many [`Estimate::price_resolution`] of slack in its price.
const SMOOTHING_SHARE: f64 = 0.5;

/// The width of price over which a jump in a response is spread, when the price is known exactly.
const MIN_SMOOTHING: f64 = 1e-12;

fn estimated_price(estimate: &Estimate) -> Vec2 {
    Vec2::new(estimate.price_p, estimate.price_q)
}

fn smoothing(estimate: &Estimate) -> f64 {
    (SMOOTHING_SHARE * estimate.price_resolution).max(MIN_SMOOTHING)
}

/// Plain sums over one side of a cut.
#[derive(Clone, Copy, Debug)]
struct Totals {
    /// A second lower bound, which takes the network for a copper plate: every price is the energy price. It
    /// needs no estimates, and is tight where the first is most fragile: when losses cost nothing.
    copper_plate: f64,
    /// What the relaxation seems to gain by inventing losses. It only words the reason for a failure.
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
