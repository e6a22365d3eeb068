//! The readings that batteries add to each forecast, from what the plant's logbook says they were told.

use feederwide_grid::Case;
use feederwide_lookahead::Offers;
use feederwide_model::{DeviceId, Offer, Session};
use feederwide_node::{Submission, unix_micros};
use feederwide_plant::{Meter, StoreReading};
use feederwide_record::ChargeRow;
use feederwide_testnode::logbook::{Entry, Happening, Logbook};
use std::collections::BTreeMap;

pub(super) struct Meters<'a> {
    case: &'a Case,
    /// By bus index.
    meters: Vec<Meter>,
    /// Kept because a forecast that is sent again must be the same.
    readings: BTreeMap<(Session, DeviceId), StoreReading>,
    offers: Offers,
    logbook: Logbook,
}

impl<'a> Meters<'a> {
    pub fn new(case: &'a Case, logbook: Logbook) -> Self {
        let meters = (0..case.sites().len()).map(|bus| Meter::new(case, bus)).collect();
        Self { case, meters, readings: BTreeMap::new(), offers: Offers::default(), logbook }
    }

    pub fn take(&mut self, entry: &Entry) {
        let network = self.case.network();
        let (Happening::Steered(_, device, _) | Happening::Limited(_, device, ..)) = entry.what else {
            return;
        };
        let Some(index) = network.device_index(device) else { return };
        let bus = network.devices()[index].0;
        let (time_s, nth) = (entry.unix_us as f64 / 1e6, index - network.devices_at(bus).start);
        match entry.what {
            Happening::Steered(.., mode) => self.meters[bus].steer(time_s, nth, mode),
            Happening::Limited(.., limits) => self.meters[bus].limit(time_s, nth, limits),
            _ => {}
        }
    }

    /// Reads every battery, as a session begins.
    pub fn read(&mut self, session: Session) {
        let now_s = unix_micros() as f64 / 1e6;
        for (site, meter) in self.case.sites().iter().zip(&mut self.meters) {
            for reading in meter.read(now_s, self.case, &self.offers, session) {
                let ChargeRow { device, soc, offer: Offer { cost_p, cost_pp }, .. } = reading.row;
                self.readings.insert((session, device), reading);
                self.logbook.note(Happening::Metered {
                    bus: site.bus,
                    session,
                    device,
                    soc,
                    cost_p,
                    cost_pp,
                });
            }
        }
        self.logbook.flush();
    }

    /// Adds those that were taken as this `session` began.
    pub fn add_readings(&self, forecast: &mut Submission, session: Session) {
        for row in &mut forecast.rows {
            if let Some(reading) = row.device.and_then(|device| self.readings.get(&(session, device))) {
                feederwide_lookahead::pose(row, reading.storage, reading.row.offer);
            }
        }
    }
}
