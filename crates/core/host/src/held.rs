//! The newest forecasts of a bus, for a controller that starts here later.

use crate::{ForecastKind, Record};
use feederwide_controller::{LONGEST_LEAD, ProvisionalForecasts, Slot};
use feederwide_model::{BusId, Forecast, Session, UnixTime};
use serde::{Deserialize, Serialize};

/// Where they are saved among the bus's records. No controller uses this slot.
pub(crate) const HELD_SLOT: Slot = Slot(u32::MAX);

/// No forecast comes more than this many sessions late.
const LATE_SESSIONS: u32 = 128;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Held {
    real: Option<(Forecast, UnixTime)>,
    provisional: ProvisionalForecasts,
}

impl Held {
    /// `None` if the record is damaged.
    pub fn open(bus: BusId, record: &[u8]) -> Option<Self> {
        let (bytes, _) = record.split_last_chunk().filter(|(bytes, sum)| checksum(bus, bytes) == **sum)?;
        postcard::from_bytes(bytes).ok()
    }

    pub fn seal(&self, bus: BusId) -> Record {
        let mut record = postcard::to_allocvec(self).expect("plain data always serialises");
        record.extend(checksum(bus, &record));
        record.into()
    }

    /// Keeps a forecast, unless it is a real one that is late or repeated. Returns whether anything has changed.
    pub fn take(&mut self, forecast: Forecast, kind: ForecastKind, wall: UnixTime) -> bool {
        let session = self.sessions().0;
        match kind {
            ForecastKind::Real(issued) => {
                let is_new =
                    forecast.session > session || self.is_corrected_by(forecast.session, issued, wall);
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

    /// Drops those above `limit`. Returns whether there were any.
    pub fn forget_above(&mut self, limit: Session) -> bool {
        let before = self.sessions();
        self.real.take_if(|(forecast, _)| forecast.session > limit);
        self.provisional.retain(|session| session <= limit);
        self.sessions() != before
    }

    pub fn all(&self) -> Vec<(Forecast, ForecastKind)> {
        let real = self.real.iter().map(|(forecast, issued)| (forecast.clone(), ForecastKind::Real(*issued)));
        real.chain(self.provisional.iter().map(|forecast| (forecast.clone(), ForecastKind::Provisional)))
            .collect()
    }

    /// The sessions of the real forecast and of the newest provisional one, or 0.
    pub fn sessions(&self) -> (Session, Session) {
        (self.real.as_ref().map_or(Session(0), |(forecast, _)| forecast.session), self.provisional.newest())
    }

    /// Whether a forecast whose number is not higher shows that the held one was a mistake. A running controller would
    /// have refused that, but here there may be none to ask, and the client is told that the correction is safe.
    fn is_corrected_by(&self, session: Session, issued: UnixTime, wall: UnixTime) -> bool {
        let Some((held, held_issued)) = &self.real else { return false };
        let behind = held.session.0 - session.0;
        let has_wrong_number = behind > LATE_SESSIONS || (behind > 0 && issued >= *held_issued);
        let has_wrong_time = *held_issued - wall > LONGEST_LEAD && issued < *held_issued;
        has_wrong_number || has_wrong_time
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
        let mut held = Held::default();
        for (index, &(session, issued_s)) in posts.iter().enumerate() {
            let forecast = Forecast {
                session: Session(session),
                energy_price: index as f64,
                loss_price: 0.0,
                load: Power::default(),
                phase_loads: Vec::new(),
                ranges: Vec::new(),
            };
            let issued = UnixTime::from_micros(issued_s * 1_000_000);
            held.take(forecast, ForecastKind::Real(issued), UnixTime::default());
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
