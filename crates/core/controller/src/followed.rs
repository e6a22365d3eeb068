//! The newest incarnation of each neighbour on another host that a bus has accepted.
//!
//! Without standbys a former copy of that host may still be running. A bus that restarted without this would believe it.

use crate::Slot;
use crate::store::Records;
use feederwide_model::{BusId, Epoch};
use std::collections::BTreeMap;

/// The epochs, by neighbour.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Followed(pub BTreeMap<BusId, Epoch>);

impl Followed {
    /// What to save for `bus` in [`Slot::Followed`].
    pub fn seal(&self, bus: BusId) -> Vec<u8> {
        Records::of_bus(bus).seal(Slot::Followed, self)
    }

    /// Reads what [`seal`](Self::seal) gave, unless it is damaged.
    pub fn open(bus: BusId, record: &[u8]) -> Option<Self> {
        Records::of_bus(bus).open(Slot::Followed, record)
    }
}
