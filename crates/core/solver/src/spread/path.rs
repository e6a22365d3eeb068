//! The swing of a balanced voltage, with each device counted once.
//!
//! One device can raise the drop in one line and lower that in the next, so a sum of the lines' boxes holds swings that no
//! injections cause. But a device moves a bus by its current times the impedance of the path that the two share. With `Z_j` that of
//! the whole path from the source to `j`, and `c` a child of `j`:
//!
//! ```text
//! δV_j = A_j - Z_j δI_j          A_c = A_j - Z_j (δI_j without δI_c)
//! ```
//!
//! The terms of each sum are of different devices, so their boxes add up exactly. `A_c` follows the box of `δV_j` in
//! the message, which has `Z_j` too. Without them, that box stands for `A_c` and the path begins anew, which gives the sum of the lines' boxes.

use super::{Circuit, LegBoxes, OperatingPoint, SpreadMessage, through};
use feederwide_model::{Complex, Zonotope, padded};

type Extents = [f64; Zonotope::BOX_NUMBERS];

pub(super) struct Path {
    /// `δV_j`.
    pub whole: Extents,
    /// `A_j`.
    pub of_others: Extents,
    /// `Z_j`.
    pub impedance: Complex,
    voltage: Complex,
}

impl Path {
    /// For a bus that has heard this from `above`, and whose ranges and subtrees can draw these `currents`.
    pub fn new(
        above: &SpreadMessage,
        circuit: &Circuit,
        point: &OperatingPoint,
        currents: &Zonotope,
    ) -> Self {
        let mut of_others = LegBoxes::default();
        of_others[0] = above.any.all().last_chunk().copied().unwrap_or_default();
        let upstream = match above.path_impedance.all()[..] {
            [r, x] => Complex::new(r, x),
            _ => Complex::ZERO,
        };
        let of_others =
            through(&circuit.ratio, &of_others, point.parent_voltage.as_slice(), point.voltage.as_slice())[0];
        let line = padded::phasors(&(circuit.impedance * padded::vector(&[Complex::ONE])))[0];
        let path =
            Self { whole: of_others, of_others, impedance: upstream + line, voltage: point.voltage[0] };
        let own = path.drop(currents);
        Self { whole: std::array::from_fn(|side| of_others[side] + own[side]), ..path }
    }

    /// `A_c`, for the `child` that has said this.
    pub fn numbers_for(&self, child: &SpreadMessage) -> Extents {
        let its = self.drop(&child.any.as_generators(1));
        std::array::from_fn(|side| (self.whole[side] - its[side]).max(0.0))
    }

    fn drop(&self, currents: &Zonotope) -> Extents {
        currents
            .extents(0, -self.voltage * self.impedance.conj())
            .map(|extent| extent * self.impedance.norm())
    }
}
