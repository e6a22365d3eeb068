//! With standbys: the newest forecast of each bus that the node can run, for a controller that starts here later.

use crate::store::{Saved, Store};
use feederwide_controller::Slot;
use feederwide_model::{BusId, Forecast, Session, UnixTime};
use std::collections::BTreeMap;

/// Where it is saved among the bus's records. No controller uses this slot.
const SLOT: Slot = Slot(u32::MAX);

/// A forecast for one of this many sessions before the held one has come late, and is dropped. One that is further
/// back replaces it, because then the held number was a mistake, which only a controller would have refused.
const LATE_SESSIONS: u32 = 128;

#[derive(Default)]
pub(super) struct HeldForecasts(BTreeMap<BusId, (Forecast, UnixTime)>);

impl HeldForecasts {
    /// Takes them out of what a store holds. One that is damaged counts as absent.
    pub fn extract(saved: &mut Saved) -> Self {
        let mut held = BTreeMap::new();
        for (&bus, records) in saved {
            for (_, record) in records.extract_if(.., |(slot, _)| *slot == SLOT) {
                let sound = record.split_last_chunk().filter(|(bytes, sum)| checksum(bus, bytes) == **sum);
                held.extend(sound.and_then(|(bytes, _)| Some((bus, postcard::from_bytes(bytes).ok()?))));
            }
        }
        Self(held)
    }

    /// Keeps and saves a forecast, unless one for the same session or a later one is held.
    pub fn hold<R: Send + 'static>(
        &mut self,
        bus: BusId,
        forecast: Forecast,
        issued: UnixTime,
        store: &mut Store<R>,
    ) {
        let behind = self.session_of(bus).0.checked_sub(forecast.session.0);
        if behind.is_some_and(|behind| behind <= LATE_SESSIONS) {
            return;
        }
        let mut record = postcard::to_allocvec(&(&forecast, issued)).expect("plain data always serialises");
        record.extend(checksum(bus, &record));
        store.write(bus, SLOT, record);
        self.0.insert(bus, (forecast, issued));
    }

    pub fn get(&self, bus: BusId) -> Option<&(Forecast, UnixTime)> {
        self.0.get(&bus)
    }

    /// The session of a bus's forecast, or 0.
    pub fn session_of(&self, bus: BusId) -> Session {
        self.get(bus).map_or(Session(0), |(forecast, _)| forecast.session)
    }
}

fn checksum(bus: BusId, bytes: &[u8]) -> [u8; blake3::OUT_LEN] {
    blake3::Hasher::new().update(&bus.0.to_le_bytes()).update(bytes).finalize().into()
}
