//! With standbys: the newest forecasts of each bus that the node can run, for a controller that starts here later.

use crate::forecast::ForecastKind;
use crate::store::{Saved, Store};
use feederwide_controller::{ProvisionalForecasts, Slot};
use feederwide_model::{BusId, Forecast, Session, UnixTime};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Where it is saved among the bus's records. No controller uses this slot.
const SLOT: Slot = Slot(u32::MAX);

/// A forecast for one of this many sessions before the held one has come late, and is dropped. One that is further
/// back replaces it, because then the held number was a mistake, which only a controller would have refused.
const LATE_SESSIONS: u32 = 128;

#[derive(Default)]
pub(super) struct HeldForecasts(BTreeMap<BusId, Held>);

#[derive(Default, Serialize, Deserialize)]
struct Held {
    real: Option<(Forecast, UnixTime)>,
    provisional: ProvisionalForecasts,
}

impl Held {
    fn session(&self) -> Session {
        self.real.as_ref().map_or(Session(0), |(forecast, _)| forecast.session)
    }

    /// Returns whether anything has changed.
    fn take(&mut self, forecast: Forecast, kind: ForecastKind) -> bool {
        let session = self.session();
        match kind {
            ForecastKind::Real(issued) => {
                let is_new =
                    session.0.checked_sub(forecast.session.0).is_none_or(|behind| behind > LATE_SESSIONS);
                if is_new {
                    self.real = Some((forecast, issued));
                }
                is_new
            }
            ForecastKind::Provisional => {
                self.provisional.retain(|held| held >= session);
                self.provisional.hold(forecast)
            }
        }
    }
}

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

    /// Keeps and saves a forecast, unless it is a real one and one for the same session or a later one is held.
    pub fn hold<R: Send + 'static>(
        &mut self,
        bus: BusId,
        forecast: Forecast,
        kind: ForecastKind,
        store: &mut Store<R>,
    ) {
        let held = self.0.entry(bus).or_default();
        if held.take(forecast, kind) {
            let mut record = postcard::to_allocvec(held).expect("plain data always serialises");
            record.extend(checksum(bus, &record));
            store.write(bus, SLOT, record);
        }
    }

    /// All that are held for a bus.
    pub fn of(&self, bus: BusId) -> impl Iterator<Item = (&Forecast, ForecastKind)> {
        self.0.get(&bus).into_iter().flat_map(|held| {
            let real = held.real.iter().map(|(forecast, issued)| (forecast, ForecastKind::Real(*issued)));
            real.chain(held.provisional.iter().map(|forecast| (forecast, ForecastKind::Provisional)))
        })
    }

    /// The sessions of a bus's real forecast and of its newest provisional one, or 0.
    pub fn sessions_of(&self, bus: BusId) -> (Session, Session) {
        self.0.get(&bus).map(|held| (held.session(), held.provisional.newest())).unwrap_or_default()
    }
}

fn checksum(bus: BusId, bytes: &[u8]) -> [u8; blake3::OUT_LEN] {
    blake3::Hasher::new().update(&bus.0.to_le_bytes()).update(bytes).finalize().into()
}
