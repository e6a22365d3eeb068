//! The readings that batteries add to each forecast, from what the plant's logbook says they were told.

use feederwide_grid::Case;
use feederwide_model::{Charge, DeviceId, Session};
use feederwide_node::{Submission, unix_micros};
use feederwide_plant::Meter;
use feederwide_testnode::logbook::{Entry, Happening, Logbook};
use std::collections::BTreeMap;

pub(super) struct Meters<'a> {
    case: &'a Case,
    /// By bus index.
    meters: Vec<Meter>,
    /// Kept because a forecast that is sent again must be the same.
    readings: BTreeMap<(Session, DeviceId), Charge>,
    logbook: Logbook,
}

impl<'a> Meters<'a> {
    pub fn new(case: &'a Case, logbook: Logbook) -> Self {
        let meters = (0..case.sites().len()).map(|bus| Meter::new(case, bus)).collect();
        Self { case, meters, readings: BTreeMap::new(), logbook }
    }

    pub fn take(&mut self, entry: &Entry) {
        let network = self.case.network();
        let Happening::Steered(_, device, mode) = entry.what else { return };
        let Some(index) = network.device_index(device) else { return };
        let bus = network.devices()[index].0;
        self.meters[bus].steer(entry.unix_us as f64 / 1e6, index - network.devices_at(bus).start, mode);
    }

    /// Reads every battery, as a session begins.
    pub fn read(&mut self, session: Session) {
        let now_s = unix_micros() as f64 / 1e6;
        for ((bus, site), meter) in self.case.sites().iter().enumerate().zip(&mut self.meters) {
            for (nth, charge) in meter.read(now_s, &self.case.forecast_at(session, bus)) {
                let device = site.devices[nth].id;
                self.readings.insert((session, device), charge);
                self.logbook.note(Happening::Metered { bus: site.bus, session, device, soc: charge.soc });
            }
        }
        self.logbook.flush();
    }

    /// Adds those that were taken as this `session` began.
    pub fn add_readings(&self, forecast: &mut Submission, session: Session) {
        for row in &mut forecast.rows {
            if let Some(&charge) = row.device.and_then(|device| self.readings.get(&(session, device))) {
                row.set_charge(charge);
            }
        }
    }
}
