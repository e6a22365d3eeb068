//! One bus that a host can run: its records, and its controller and supervisor while they run.

use crate::disk::Disk;
use crate::doubt::Doubts;
use crate::records::Records;
use crate::{BusConfig, Now, Output, Record, Settings, Tap};
use feederwide_controller::{
    Controller, DeviceCondition, ForecastError, ForecastKind, ForecastRecord, Forecasts, Slot,
};
use feederwide_model::{BusId, Epoch, HostId, Instant};
use feederwide_supervisor::Supervisor;
use std::collections::BTreeMap;

pub(crate) struct Bus {
    pub config: BusConfig,
    /// The index of its shard among the host's.
    pub shard: usize,
    /// The index of its piece among that shard's.
    pub piece: usize,
    pub records: Records,
    /// For a controller that starts later.
    pub held: Forecasts,
    /// Since when it has been this host's to run. After a reload, its predecessor acted until then under the same lease.
    pub since: Option<Instant>,
    pub running: Option<Running>,
    /// A bus without devices has none, and nor has a host that only advises.
    pub supervising: Option<Supervising>,
}

/// One incarnation of a bus's controller.
pub(crate) struct Running {
    pub controller: Controller,
    pub epoch: Epoch,
    pub is_caught_up: bool,
    pub doubts: Doubts,
}

/// One incarnation of a bus's supervisor.
pub(crate) struct Supervising {
    pub supervisor: Supervisor,
    pub epoch: Epoch,
}

impl Bus {
    pub fn new(config: BusConfig, mut records: BTreeMap<Slot, Record>) -> Self {
        let held =
            records.remove(&Forecasts::SLOT).and_then(|record| Forecasts::open(config.site.bus, &record));
        Self {
            config,
            records: Records::new(records),
            held: held.unwrap_or_default(),
            shard: 0,
            piece: 0,
            supervising: None,
            since: None,
            running: None,
        }
    }

    pub fn write_held(&self, disk: &mut Disk, now: Instant, out: &mut Vec<Output>) {
        let bus = self.config.site.bus;
        disk.write(bus, Forecasts::SLOT, self.held.seal(bus).into(), now, out);
    }

    /// Drops its controller and its supervisor, which leaves the devices as they are.
    pub fn stop(&mut self) {
        (self.since, self.running, self.supervising) = (None, None, None);
        self.records.drop_tickets();
    }

    /// Starts a supervisor, if it needs one and has none.
    pub fn supervise(&mut self, settings: &Settings, epoch: Epoch, now: Instant) {
        let site = &self.config.site;
        // The forecasts that it holds, also on its disk, tell which devices it had before a change.
        let former =
            self.held.iter().filter(|held| held.kind == ForecastKind::Real).flat_map(|held| &held.devices);
        let has_lost_device = former.copied().any(|id| site.equipment().all(|own| own != id));
        let is_needed = self.supervising.is_none() && (has_lost_device || site.equipment().next().is_some());
        if let Some(timing) = settings.devices.filter(|_| is_needed) {
            let steppers = Vec::from_iter(site.steppers().iter().map(|stepper| stepper.id));
            let mut supervisor = Supervisor::new(&site.devices, &steppers, timing, now);
            if has_lost_device {
                supervisor.wait_for_removed(timing, now);
            }
            self.supervising = Some(Supervising { supervisor, epoch });
        }
    }

    /// Starts a controller from the records, and gives it the held forecasts.
    ///
    /// Any wait for the disk counts as uptime, just like a pause: no former incarnation can have voted during it.
    pub fn boot(&mut self, settings: &Settings, incarnation: Incarnation, now: Now, tap: &mut impl Tap) {
        let Incarnation { host, epoch, entropy, same_shard } = incarnation;
        let config = feederwide_controller::Config {
            site: self.config.site.clone(),
            method: settings.method,
            policy: settings.policy,
            keys: self.config.keys.clone(),
            link_rate_bit_s: settings.link_rate_bit_s,
            epoch,
            host,
            same_shard,
            is_advisory: settings.devices.is_none(),
        };
        let saved = self.records.durable().iter().map(|(&slot, record)| (slot, record.to_vec())).collect();
        let since = self.since.unwrap_or(now.instant);
        let mut controller =
            tap.boot(&self.config.site, saved, |saved| Controller::boot(config, saved, entropy, since));
        if let Some(Supervising { supervisor, .. }) = &mut self.supervising {
            for position in 0..self.config.site.equipment().count() {
                controller.on_device_condition(now.instant, position, DeviceCondition::Unknown);
            }
            supervisor.probe();
        }
        self.running = Some(Running { controller, epoch, is_caught_up: false, doubts: Doubts::default() });
        // An overtaken one may find its place only once the controller has the newest.
        let held = self.held.clone();
        for record in held.iter().chain(held.unrecorded()) {
            // The controller refuses one that is outdated, and nobody is waiting for that answer.
            let _ = self.give(record.clone(), settings, now, tap);
        }
    }

    /// Gives a forecast to the controller, if that is running.
    pub fn give(
        &mut self,
        record: ForecastRecord,
        settings: &Settings,
        now: Now,
        tap: &mut impl Tap,
    ) -> Result<(), ForecastError> {
        let Some(Running { controller, .. }) = &mut self.running else { return Ok(()) };
        controller.set_wall_clock(now.instant, settings.clock, now.wall);
        let (kind, session) = (record.kind, record.forecast.session);
        let taken = controller.on_forecast(now.instant, record);
        if kind == ForecastKind::Real && taken.is_ok() {
            self.held.note_taken(session);
        }
        tap.given_forecast(&self.config.site, kind, session, taken.as_ref().err());
        taken
    }
}

/// What tells one controller of a bus from all others.
pub(crate) struct Incarnation {
    pub host: HostId,
    pub epoch: Epoch,
    pub entropy: [u8; 16],
    /// Its neighbours in the same shard.
    pub same_shard: Vec<BusId>,
}
