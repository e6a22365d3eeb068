//! What can be wrong with a device whose registers are in order.

use feederwide_model::{DeviceRange, Power};

/// How a device falls short of its orders, although it reads them back and shows that it runs.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    /// It delivers nothing.
    Dead,
    /// It delivers no more real power than this many MW, either way.
    Derated(f64),
    /// It gives no reactive power.
    NoVars,
    /// Its reactive power has the opposite sign.
    ReversedVars,
    /// It keeps to the real power that it prefers, whatever it is told.
    Uncapped,
    /// It injects this, whatever it is told.
    Stuck(Power),
}

impl Defect {
    /// Where a device with this `range` heads in place of `wanted`.
    pub(crate) fn distort(self, wanted: Power, range: DeviceRange) -> Power {
        match self {
            Self::Dead => Power::default(),
            Self::Derated(most_mw) => Power { p: wanted.p.clamp(-most_mw, most_mw), ..wanted },
            Self::NoVars => Power { q: 0.0, ..wanted },
            Self::ReversedVars => Power { q: -wanted.q, ..wanted },
            Self::Uncapped => Power { p: range.p_ref, ..wanted },
            Self::Stuck(power) => power,
        }
    }
}
