//! The caps and the curves that a host's bundles have given its devices.
//!
//! Each bundle tells of those before it. But one that stems from a backup knows nothing of the changes after that.

use crate::Slot;
use crate::store::Records;
use feederwide_model::{BusId, DeviceId};

/// What one device may have been left with.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Fallbacks {
    /// Each of its caps, in order.
    pub caps_mw: Vec<f64>,
    /// The narrowest voltage limits under which it had a curve.
    pub band: Option<[f64; 2]>,
}

impl Fallbacks {
    /// Adds these.
    pub fn note(
        &mut self,
        caps_mw: impl IntoIterator<Item = f64>,
        bands: impl IntoIterator<Item = [f64; 2]>,
    ) {
        self.caps_mw.extend(caps_mw);
        self.caps_mw.sort_by(f64::total_cmp);
        self.caps_mw.dedup();
        self.band = bands.into_iter().chain(self.band).reduce(|a, b| [a[0].max(b[0]), a[1].min(b[1])]);
    }

    /// What to save for `bus` in [`Slot::Fallbacks`].
    pub fn seal(all: &[(DeviceId, Self)], bus: BusId) -> Vec<u8> {
        Records::of_bus(bus).seal(Slot::Fallbacks, &all.to_vec())
    }

    /// Reads what [`seal`](Self::seal) gave, unless it is damaged.
    pub fn open(bus: BusId, record: &[u8]) -> Option<Vec<(DeviceId, Self)>> {
        Records::of_bus(bus).open(Slot::Fallbacks, record)
    }
}
