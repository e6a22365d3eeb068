//! Which copies of another host's records this one takes.
//!
//! They come as it takes the shard over, and those of devices at once. That host may be compromised, so each bus has room only for what its controller could save. Or it may have a newer
//! bundle, with buses that this host does not know yet. Their records are kept in memory, in bounded room, because their
//! sender may be gone by the time that the bundle arrives here.

use crate::bus::Bus;
use crate::{Host, Output, Record, Tap};
use feederwide_controller::{ERASED_RECORD, Records, Slot};
use feederwide_failover::{CopyRoom, RecordKey};
use feederwide_model::{HostId, Instant, Site};
use std::collections::BTreeMap;

/// For the unknown buses of one shard.
const STRAY_BYTES_MAX: usize = 16 << 20;

/// What even the shortest takes in memory.
const LEAST_STRAY_BYTES: usize = 128;

/// A stream begins anew before a bus's part of it, as differences, takes the room of so many votes.
const LOGGED_VOTES: usize = 128;

/// The records of buses that this host does not know, by shard.
#[derive(Default)]
pub(crate) struct Strays(BTreeMap<HostId, Room>);

#[derive(Default)]
struct Room {
    /// With the bytes that are set aside for each.
    records: BTreeMap<RecordKey, (usize, Option<Vec<u8>>)>,
    bytes: usize,
}

impl Strays {
    /// Whether a copy of so many `bytes` may be taken. If its bus is unknown, this sets the room aside.
    fn admit(&mut self, buses: &[Bus], shard: HostId, key @ (bus, slot): RecordKey, bytes: usize) -> bool {
        if let Ok(place) = buses.binary_search_by_key(&bus, |bus| bus.config.site.bus) {
            let config = &buses[place].config;
            let is_first = || buses[..place].iter().all(|earlier| earlier.config.home != shard);
            return config.home == shard
                && (slot != Slot::Orders.number() || is_first())
                && Some(bytes) <= Slot::numbered(slot).and_then(|slot| room_for(&config.site, slot));
        }
        let (room, bytes) = (self.0.entry(shard).or_default(), bytes.max(LEAST_STRAY_BYTES));
        let more = bytes.saturating_sub(room.records.get(&key).map_or(0, |&(set_aside, _)| set_aside));
        let fits = room.bytes + more <= STRAY_BYTES_MAX;
        if fits {
            room.records.entry(key).or_default().0 += more;
            room.bytes += more;
        }
        fits
    }
}

/// Several times the bytes that a controller's record can have. Only votes are many, and their copies are short.
fn room_for(site: &Site, slot: Slot) -> Option<usize> {
    let parts = site.neighbours.len() + site.equipment().count();
    match slot {
        Slot::Commit | Slot::Iterate => Some(16_384 + 4096 * parts),
        Slot::Vote(_) => Some(1536 + 256 * parts),
        Slot::Devices => Some(1536 + 1024 * parts),
        Slot::Orders => Some(1 << 20),
        _ => None,
    }
}

impl<T: Tap> Host<T> {
    /// Gives each shard's copies room for its buses, and for unknown ones.
    pub(crate) fn bound_copies(&mut self) {
        for shard in &self.shards {
            let rooms = |slot| {
                shard
                    .places
                    .iter()
                    .map(|&place| &self.buses[place].config.site)
                    .filter_map(move |site| room_for(site, slot))
            };
            let at_once =
                STRAY_BYTES_MAX + rooms(Slot::Devices).chain(rooms(Slot::Orders).take(1)).sum::<usize>();
            let log = at_once + LOGGED_VOTES * rooms(Slot::Vote(1)).sum::<usize>();
            self.failover.set_copy_room(shard.home, CopyRoom::new(at_once, log));
        }
    }

    /// Saves a copy, or keeps it until its bus is known.
    pub(crate) fn store_copy(
        &mut self,
        shard: HostId,
        key: RecordKey,
        record: Vec<u8>,
        now: Instant,
        out: &mut Vec<Output>,
    ) {
        if !self.strays.admit(&self.buses, shard, key, record.len()) {
            return;
        }
        let Some(place) = self.place_of(key.0) else {
            if let Some((_, kept)) = self.strays.0.get_mut(&shard).and_then(|room| room.records.get_mut(&key))
            {
                *kept = Some(record);
            }
            return;
        };
        let Some(slot) = Slot::numbered(key.1) else { return };
        let record = Record::from(Records::of_bus(key.0).restore(slot, record));
        match slot {
            Slot::Iterate if !self.copies_iterates() => return,
            Slot::Devices => return self.store_devices(place, &record, now, out),
            Slot::Orders => return self.store_orders(place, &record, now, out),
            _ => {}
        }
        // That comes before the votes. This host's own votes and iterate may be from a session that the holder has found to be void.
        if slot == Slot::Commit {
            let records = &self.buses[place].records;
            let may_be_void = |&own: &Slot| match (own, records.newest(own)) {
                (Slot::Iterate, Some(iterate)) => Records::of_bus(key.0).is_ahead_of(iterate, &record),
                _ => matches!(own, Slot::Vote(_)),
            };
            for own in Vec::from_iter(records.slots().into_iter().filter(may_be_void)) {
                self.write(place, own, ERASED_RECORD.into(), None, now, out);
            }
        }
        // The supervisor starts at once, and goes by the commit record.
        self.buses[place].records.adopt(slot, record.clone());
        self.write(place, slot, record, None, now, out);
    }

    /// The host has other buses now. Saves the records that were waiting for them, and drops the rest.
    pub(crate) fn adopt_strays(&mut self, now: Instant, out: &mut Vec<Output>) {
        for (shard, room) in std::mem::take(&mut self.strays.0) {
            for (key, record) in
                room.records.into_iter().filter_map(|(key, (_, record))| Some((key, record?)))
            {
                self.store_copy(shard, key, record, now, out);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_model::BusId;

    #[test]
    fn the_room_for_unknown_buses_is_bounded_for_each_shard() {
        let mut strays = Strays::default();
        let mut admit = |shard, bus, bytes| strays.admit(&[], HostId(shard), (BusId(bus), 0), bytes);
        assert_eq!((0..100).filter(|&bus| admit(0, bus, 1 << 20)).count(), 16);
        assert!(admit(0, 3, 1 << 20), "a newer version takes the room of the older");
        assert!(!admit(0, 3, 2 << 20));
        assert!(admit(1, 3, 1 << 20));
    }
}
