//! With standbys: remembering across a restart which other hosts give devices longer timers than this one.
//!
//! Such a host may have fallen silent with its timer in a device. Once it is heard, its own word counts instead.

use crate::{Host, Output, Record, Tap};
use feederwide_controller::{Followed, Slot};
use feederwide_model::{HostId, Instant};

/// Among the records of the host's first bus.
pub(crate) const SLOT: Slot = Slot(Followed::SLOT.0 + 2);

/// A host's number, its revert timer and its write delay, and then their hash.
const ENTRY_BYTES: usize = 8 + blake3::OUT_LEN;

fn seal((HostId(host), [revert_s, write_delay_s]): (HostId, [u16; 2])) -> Vec<u8> {
    let word = (u64::from(host) << 32 | u64::from(revert_s) << 16 | u64::from(write_delay_s)).to_le_bytes();
    [&word[..], &blake3::derive_key("feederwide 5 timer", &word)].concat()
}

fn open(entry: &[u8]) -> Option<(HostId, [u16; 2])> {
    let word = u64::from_le_bytes(*entry.first_chunk()?);
    Some((HostId((word >> 32) as u32), [(word >> 16) as u16, word as u16])).filter(|&it| seal(it) == entry)
}

impl<T: Tap> Host<T> {
    pub(crate) fn recall_timers(&mut self, saved: &[Record], now: Instant) {
        for (host, timing_s) in saved.iter().flat_map(|record| record.chunks(ENTRY_BYTES)).filter_map(open) {
            self.failover.recall_device_timing(host, timing_s, now);
        }
    }

    pub(crate) fn save_timers(&mut self, now: Instant, out: &mut Vec<Output>) {
        let record = Vec::from_iter(self.failover.longer_device_timings().flat_map(seal));
        let is_needed = !record.is_empty() || self.saved_timers.is_some();
        let Some(&bus) = self.bus_numbers.first().filter(|_| is_needed) else { return };
        if self.saved_timers.replace((bus, record.clone())) != self.saved_timers {
            self.disk.write(bus, SLOT, record.into(), now, out);
        }
    }
}
