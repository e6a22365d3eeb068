//! With standbys: remembering across a restart which refills of its groups are in effect.
//!
//! That stays true, so a disk of any age is believed. The record is a hash of each, and a damaged one matches none.

use crate::{Host, Output, Record, Tap};
use feederwide_controller::{Followed, Slot};
use feederwide_failover::Refill;
use feederwide_model::{HostId, Instant};

/// Among the records of the host's first bus.
pub(crate) const SLOT: Slot = Slot(Followed::SLOT.0 + 1);

/// It covers all of the refill, since bundles from a backup can use a number again.
fn hash(home: HostId, Refill { number, newcomers, former_seats }: &Refill) -> [u8; blake3::OUT_LEN] {
    let words =
        [home.0, *number, *former_seats as u32].into_iter().chain(newcomers.iter().map(|host| host.0));
    blake3::derive_key("feederwide 5 refill", &Vec::from_iter(words.flat_map(u32::to_le_bytes)))
}

impl<T: Tap> Host<T> {
    pub(crate) fn recall_refills(&mut self, saved: &[Record]) {
        let hashes = || saved.iter().flat_map(|record| record.chunks(blake3::OUT_LEN));
        self.failover.recall_refills(|home, refill| hashes().any(|saved| saved == hash(home, refill)));
    }

    pub(crate) fn save_refills(&mut self, now: Instant, out: &mut Vec<Output>) {
        let hashes = self.failover.refills_in_effect().flat_map(|(home, refill)| hash(home, refill));
        let record = Vec::from_iter(hashes);
        let Some(&bus) = self.bus_numbers.first().filter(|_| !record.is_empty()) else { return };
        if self.saved_refills.replace((bus, record.clone())) != self.saved_refills {
            self.disk.write(bus, SLOT, record.into(), now, out);
        }
    }
}
