//! With standbys: what a host remembers of other hosts across a restart. It is one record, among those of its first bus.

use crate::{Host, Output, Tap};
use feederwide_controller::{Records, Slot, tagged};
use feederwide_failover::Refill;
use feederwide_model::{BusId, HostId, Instant};

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct OtherHosts {
    /// A hash of each refill of its groups that is in effect. That stays true, so a disk of any age is believed.
    refills: Vec<[u8; blake3::OUT_LEN]>,
    /// The hosts that give devices a longer revert timer or write delay than this one, with those in seconds. Such a host
    /// may have fallen silent with its timer in a device. Once it is heard, its own word counts instead.
    timings_s: Vec<(HostId, [u16; 2])>,
}

tagged! {
    struct OtherHosts { 0 refills, 1 timings_s };
}

/// It covers all of the refill, since bundles from a backup can use a number again.
fn hash(home: HostId, Refill { number, newcomers, former_seats }: &Refill) -> [u8; blake3::OUT_LEN] {
    let words =
        [home.0, *number, *former_seats as u32].into_iter().chain(newcomers.iter().map(|host| host.0));
    blake3::derive_key("feederwide 5 refill", &Vec::from_iter(words.flat_map(u32::to_le_bytes)))
}

impl<T: Tap> Host<T> {
    /// Takes the record of a former process. There are several if the host's first bus has changed.
    pub(crate) fn recall_other_hosts(&mut self, bus: BusId, record: &[u8], now: Instant) {
        let OtherHosts { refills, timings_s } =
            Records::of_bus(bus).open(Slot::Host, record).unwrap_or_default();
        self.failover.recall_refills(|home, refill| refills.contains(&hash(home, refill)));
        for (host, timing_s) in timings_s {
            self.failover.recall_device_timing(host, timing_s, now);
        }
    }

    pub(crate) fn save_other_hosts(&mut self, now: Instant, out: &mut Vec<Output>) {
        let known = OtherHosts {
            refills: self.failover.refills_in_effect().map(|(home, refill)| hash(home, refill)).collect(),
            timings_s: self.failover.longer_device_timings().collect(),
        };
        let is_needed = known != OtherHosts::default() || self.other_hosts.is_some();
        let Some(&bus) = self.bus_numbers.first().filter(|_| is_needed) else { return };
        if self.other_hosts.replace((bus, known.clone())) != self.other_hosts {
            self.disk.write(bus, Slot::Host, Records::of_bus(bus).seal(Slot::Host, &known).into(), now, out);
        }
    }
}
