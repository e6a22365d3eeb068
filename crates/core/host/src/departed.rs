//! What a host remembers of a bus that has left its bundle, since nobody else may know it when the bus is back.
//!
//! Its other records are not taken up again. With its last forecast, it would doubt a session that it had long applied.

use crate::bus::Bus;
use crate::{BusConfig, Record};
use feederwide_controller::{Forecasts, Slot};

#[derive(Default)]
pub(crate) struct Departed {
    /// Those that it had yet to put on record.
    forecasts: Option<Forecasts>,
    commit: Option<Record>,
}

impl From<Bus> for Departed {
    fn from(bus: Bus) -> Self {
        Self {
            commit: bus.records.durable().get(&Slot::Commit).cloned(),
            forecasts: bus.inbox.held.into_unrecorded(),
        }
    }
}

impl Departed {
    pub fn come_back(self, config: BusConfig) -> Bus {
        let mut bus =
            Bus::new(config, self.commit.map(|record| (Slot::Commit, record)).into_iter().collect());
        bus.inbox.held = self.forecasts.unwrap_or_default();
        bus
    }
}
