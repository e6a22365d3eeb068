//! With standbys: the newest forecasts of each bus that the node can run, for a controller that starts here later.

use crate::clock;
use crate::forecast::ForecastKind;
use crate::store::{Saved, Store};
use feederwide_controller::{LONGEST_LEAD, ProvisionalForecasts, Slot};
use feederwide_model::{BusId, Forecast, Session, UnixTime};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Where it is saved among the bus's records. No controller uses this slot.
const SLOT: Slot = Slot(u32::MAX);

/// No forecast comes more than this many sessions late.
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

    /// Whether a forecast whose number is not higher shows that the held one was a mistake. A running controller would
    /// have refused that, but here there is none to ask, and the client is told that the correction is safe.
    fn is_corrected_by(&self, session: Session, issued: UnixTime) -> bool {
        let Some((held, held_issued)) = &self.real else { return false };
        let behind = held.session.0 - session.0;
        let has_wrong_number = behind > LATE_SESSIONS || (behind > 0 && issued >= *held_issued);
        let has_wrong_time = *held_issued - clock::wall() > LONGEST_LEAD && issued < *held_issued;
        has_wrong_number || has_wrong_time
    }

    /// Returns whether anything has changed.
    fn take(&mut self, forecast: Forecast, kind: ForecastKind) -> bool {
        let session = self.session();
        match kind {
            ForecastKind::Real(issued) => {
                let is_new = forecast.session > session || self.is_corrected_by(forecast.session, issued);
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

    /// Keeps and saves a forecast, unless it is a real one that is late or repeated.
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

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_model::Power;

    /// Posts forecasts, each with its session and how many seconds from now it was issued. Returns which is held.
    fn held_after(posts: &[(u32, i64)]) -> usize {
        let (mut held, now) = (Held::default(), clock::wall().as_micros());
        for (index, &(session, issued_s)) in posts.iter().enumerate() {
            let forecast = Forecast {
                session: Session(session),
                energy_price: index as f64,
                loss_price: 0.0,
                load: Power::default(),
                phase_loads: Vec::new(),
                ranges: Vec::new(),
            };
            held.take(forecast, ForecastKind::Real(UnixTime::from_micros(now + issued_s * 1_000_000)));
        }
        held.real.unwrap().0.energy_price as usize
    }

    #[test]
    fn a_forecast_that_is_late_or_conflicts_is_dropped() {
        assert_eq!(held_after(&[(6, -300), (7, -5), (6, -300), (7, -5), (7, 0)]), 1);
    }

    #[test]
    fn one_that_corrects_a_time_in_the_future_is_kept() {
        assert_eq!(held_after(&[(7, 3600), (7, 0)]), 1);
    }

    #[test]
    fn one_that_corrects_a_number_is_kept() {
        assert_eq!(held_after(&[(70, -300), (8, 0)]), 1);
        assert_eq!(held_after(&[(70, 0), (7, 0)]), 1);
        assert_eq!(held_after(&[(7000, 0), (7, -5)]), 1);
    }
}
