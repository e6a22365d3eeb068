//! The dual half: a lower bound on the optimum of the relaxation.
//!
//! For any vector `g`, a line's cone `l >= |S|² / v` implies its tangent plane `l >= 2 g·S - |g|² v`. Give that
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
//! as the votes travel. What remains of the Lagrangian is a lower bound if no `kappa` is negative. The believed
//! prices only say where the devices' terms should be tight.

mod above;
mod algebra;
mod below;
mod branch;
mod device;
mod temper;

pub use above::Above;
pub use below::Below;
pub use branch::Branch;
pub use temper::tempered;

use crate::wire::{Reader, Writer};
use feederwide_model::Beliefs;
use glam::DVec2;

/// A device whose response jumps is given up to this many [`Beliefs::price_resolution`] of slack in its price.
const KINK_SHARE: f64 = 0.5;

/// The width of price over which a jump in a response is spread, when the price is known exactly.
const LEAST_KINK: f64 = 1e-12;

fn believed_price(beliefs: &Beliefs) -> DVec2 {
    DVec2::new(beliefs.price_p, beliefs.price_q)
}

fn kink_width(beliefs: &Beliefs) -> f64 {
    (KINK_SHARE * beliefs.price_resolution).max(LEAST_KINK)
}

/// Plain sums over one side of a cut.
#[derive(Clone, Copy, Debug)]
struct Sums {
    /// A second lower bound, which takes the network for a copper plate: every price is the energy price. It
    /// needs no beliefs, and is tight where the first is most fragile: when losses cost nothing.
    plate: f64,
    /// What the relaxation seems to gain by inventing losses. It only words the reason for a failure.
    invented: f64,
}

impl Sums {
    fn plus(self, other: Self) -> Self {
        Self { plate: self.plate + other.plate, invented: self.invented + other.invented }
    }

    fn write(&self, out: &mut Writer) {
        out.down(self.plate);
        out.up(self.invented);
    }

    fn read(input: &mut Reader) -> Option<Self> {
        let plate = input.extended().filter(|plate| *plate < f64::INFINITY)?;
        Some(Self { plate, invented: input.extended().filter(|gain| *gain >= 0.0)? })
    }
}
