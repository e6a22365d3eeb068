//! Where the buses and the devices of a run are. Unlike a bundle, this is the truth, and the same for all machines.

use feederwide_lookahead::Offers;
use feederwide_model::{BusId, DeviceId, HostId};
use feederwide_sunspec::Target;
use std::collections::BTreeMap;

#[derive(Default)]
pub(crate) struct Atlas {
    /// The machines that can run each bus, its home first.
    pub candidates: BTreeMap<BusId, Vec<HostId>>,
    /// The bus that each device is wired to, and its position among that bus's own.
    pub devices: BTreeMap<DeviceId, (BusId, usize)>,
    /// What a driver is told of each but the steppers.
    pub targets: BTreeMap<DeviceId, Target>,
    /// For each host that can have a second copy, the machine for that. Both get what is sent to the host.
    pub spares: BTreeMap<HostId, HostId>,
    /// What the publisher plans for batteries and cars.
    pub offers: Offers,
}

impl Atlas {
    /// The machine that has the devices of `bus`.
    pub fn home_of(&self, bus: BusId) -> HostId {
        self.candidates[&bus][0]
    }
}
