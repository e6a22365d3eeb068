//! The newest forecasts of each bus that the node can run, for a controller that starts here later.

use crate::clock;
use crate::store::{Saved, Store};
use feederwide_controller::{ForecastKind, ForecastRecord, Forecasts};
use feederwide_model::{BusId, Session};
use std::collections::BTreeMap;

pub(super) struct HeldForecasts(BTreeMap<BusId, Forecasts>);

impl HeldForecasts {
    /// Takes them out of what a store holds. Those that are damaged count as absent.
    pub fn extract(saved: &mut Saved) -> Self {
        let mut held = BTreeMap::new();
        for (&bus, records) in saved {
            for (_, record) in records.extract_if(.., |(slot, _)| *slot == Forecasts::SLOT) {
                held.extend(Forecasts::open(bus, &record).map(|forecasts| (bus, forecasts)));
            }
        }
        Self(held)
    }

    /// Keeps and saves a forecast, unless later ones leave no room for it.
    pub fn hold<R: Send + 'static>(&mut self, bus: BusId, record: ForecastRecord, store: &mut Store<R>) {
        let held = self.0.entry(bus).or_default();
        if held.keep(record, clock::wall()) {
            store.write(bus, Forecasts::SLOT, held.seal(bus));
        }
    }

    /// All that are held for a bus.
    pub fn of(&self, bus: BusId) -> impl Iterator<Item = &ForecastRecord> {
        self.0.get(&bus).into_iter().flat_map(Forecasts::iter)
    }

    /// The sessions of a bus's real forecast and of its newest provisional one, or 0.
    pub fn sessions_of(&self, bus: BusId) -> (Session, Session) {
        let newest = |kind| self.0.get(&bus).map(|held| held.newest(kind)).unwrap_or_default();
        (newest(ForecastKind::Real), newest(ForecastKind::Provisional))
    }
}
