//! The physics while a run goes on, for devices that measure.

use crate::gateway::Gateway;
use feederwide_grid::Case;
use feederwide_model::{METER_INTERVAL, Session};
use feederwide_plant::{Plant, Sensors};
use feederwide_testnode::logbook::Entry;
use std::time::Instant;

pub(super) struct Sensing<'a> {
    real: &'a Case,
    plant: Plant<'a>,
    sensors: Sensors,
    began: Instant,
    read_at: Instant,
}

impl<'a> Sensing<'a> {
    pub fn new(real: &'a Case, sensors: Sensors) -> Self {
        let began = Instant::now();
        Self { real, plant: Plant::new(real), sensors, began, read_at: began }
    }

    fn time_s(&self) -> f64 {
        self.began.elapsed().as_secs_f64()
    }

    pub fn begin(&mut self, session: Session) {
        self.plant.forecast(self.time_s(), session);
    }

    pub fn take(&mut self, entry: &Entry) {
        crate::records::follow(
            &mut self.plant,
            self.real.network(),
            self.began.elapsed().as_secs_f64(),
            &entry.what,
        );
    }

    /// Shows the devices what they measure, if that is due.
    pub fn show(&mut self, gateway: &Gateway) {
        if self.read_at.elapsed() >= METER_INTERVAL {
            let (time_s, sites) = (self.time_s(), self.real.sites());
            let readings = self.sensors.read(time_s, self.plant.readings_at(time_s));
            for (index, (bus, device)) in self.real.network().devices().iter().enumerate() {
                gateway.show(sites[*bus].bus, device.id, readings.shown(self.real, index));
            }
            self.read_at = Instant::now();
        }
    }
}
