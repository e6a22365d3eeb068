//! The simulated machine around one controller: its clock, disk, links and devices.

mod candidacy;
mod clock;
mod devices;
mod disk;
mod driver;
mod faults;
mod inspector;
mod machine;
mod visits;
mod wire;

pub(crate) use candidacy::{Candidacy, Notice};
pub(crate) use driver::DriverNews;
pub(crate) use inspector::IterateDigest;
pub(crate) use machine::Machine;
pub(crate) use visits::Remote;
pub(crate) use wire::Wire;

use crate::engine::{EventQueue, Input, Origin};
use crate::log::{Entry, HostEvent};
use crate::{Bug, DeviceOptions};
use clock::{Clock, unix_time};
use devices::Devices;
use disk::Disk;
use driver::Driver;
use faults::Faults;
use feederwide_channel::Profile;
use feederwide_controller::{
    Action, ClockId, Config, Controller, DeviceCondition, EventKind, ForecastKind, Forecasts, Status,
};
use feederwide_model::{Epoch, Fingerprint, Forecast, HostId, Instant, Port, Session, Train};
use feederwide_plant::Meter;
use feederwide_record::ChargeRow;
use inspector::{Inspector, SavedIterates};
use rand::Rng;
use rand_pcg::Pcg64Mcg;
use std::time::Duration;

/// What a healthy host takes to handle a datagram. It is added to every link's delay, so that `lan` has one too.
pub(crate) const HANDLING: Duration = Duration::from_micros(100);

/// What a healthy disk takes to sync.
const SYNC_MICROS: std::ops::Range<u64> = 1000..2000;

/// The datagrams that a socket holds for a controller that is not reading them.
const SOCKET_DATAGRAMS: usize = 256;

pub(crate) struct Host {
    place: Place,
    /// `None` while it is dead.
    controller: Option<Controller>,
    /// It lives and dies with the controller.
    driver: Option<Driver>,
    /// Counts the controller's deaths.
    incarnation: u32,
    clock: Clock,
    clock_id: ClockId,
    /// When the controller wants to be polled.
    timer: Option<Instant>,
    /// The earliest [`Input::Wake`] in the event queue. A timer that moves later needs no new one.
    alarm: Option<Instant>,
    /// Whether the controller has had an input since it was last polled.
    dirty: bool,
    /// Inputs that came while the controller was paused or busy.
    backlog: Vec<Input>,
    /// The newest forecasts, which the forecast client offers again after a restart.
    forecasts: Forecasts,
    /// The newest session in which the solver ran faster than usual, and its fastest time scale in it.
    sped_up: (Session, u32),
    wires: Vec<Wire>,
    disk: Disk,
    /// Only those of the host on the home machine are used.
    devices: Devices,
    meter: Meter,
    faults: Faults,
    /// Only runs with faults have one, since it costs time.
    inspector: Option<Box<Inspector>>,
    random: Pcg64Mcg,
    origin: Origin,
    /// Only runs with standbys have one.
    candidacy: Option<Candidacy>,
    config: Config,
}

/// Which host this is, in what kind of world.
#[derive(Clone, Copy)]
pub(crate) struct Place {
    /// Its number in the engine.
    pub actor: u32,
    /// Its bus's index in the case.
    pub bus: usize,
    pub tree: Option<Fingerprint>,
    pub links: Profile,
    pub devices: DeviceOptions,
    pub bug: Option<Bug>,
    pub is_inspected: bool,
}

impl Host {
    pub fn new(
        place: Place,
        config: Config,
        wires: Vec<Wire>,
        meter: Meter,
        random: Pcg64Mcg,
        candidacy: Option<Candidacy>,
    ) -> Self {
        Self {
            place,
            controller: None,
            driver: None,
            incarnation: 0,
            clock: Clock::showing(Instant::default(), Instant::default()),
            clock_id: ClockId::of_host(&place.bus.to_string()),
            timer: None,
            alarm: None,
            dirty: false,
            backlog: Vec::new(),
            forecasts: Forecasts::default(),
            sped_up: (Session(0), 1),
            wires,
            disk: Disk::default(),
            devices: Devices::new(config.site.devices.len(), place.devices.timing.revert),
            meter,
            faults: Faults::default(),
            inspector: place.is_inspected.then(Box::default),
            random,
            origin: Origin::new(place.actor),
            candidacy,
            config,
        }
    }

    pub fn bus(&self) -> usize {
        self.place.bus
    }

    pub fn machine(&self) -> HostId {
        self.config.host
    }

    pub fn wires(&self) -> &[Wire] {
        &self.wires
    }

    /// With standbys, all the actors of its bus.
    pub fn candidates(&self) -> &[u32] {
        self.candidacy.as_ref().map_or(&[], |candidacy| &candidacy.candidates)
    }

    /// Lets it check a boot from an iterate that another of its bus's actors has saved.
    pub fn share_saved_iterates(&mut self, saved: &SavedIterates) {
        self.inspector.iter_mut().for_each(|inspector| inspector.saved = saved.clone());
    }

    /// Boots a controller, unless that has to wait for a lease.
    pub fn power_on(&mut self, now: Instant, queue: &mut EventQueue) {
        if self.candidacy.is_none() {
            self.config.epoch = Epoch((now.as_micros() / 1000).max(self.config.epoch.0 + 1));
            self.boot(now, queue);
        }
    }

    /// What a status client would see, if the controller is running.
    pub fn status(&self, now: Instant) -> Option<Status> {
        let controller = self.controller.as_ref().filter(|_| !self.faults.now.paused)?;
        Some(controller.status(self.clock.read(now)))
    }

    /// Starts an incarnation of the controller, on a clock that has nothing to do with that of the last.
    fn boot(&mut self, now: Instant, queue: &mut EventQueue) {
        self.clock = Clock::showing(Instant::from_micros(self.random.random_range(0..1 << 36)), now);
        self.clock.set_skew(self.faults.now.skew_ppm, now);
        let mut saved = self.disk.contents();
        if let Some(Bug::Boot(tamper)) = self.place.bug {
            tamper(&mut saved);
        }
        let mut controller =
            Controller::boot(self.config.clone(), saved, self.random.random(), self.clock.read(now));
        if let Some(inspector) = &mut self.inspector {
            inspector.booted(&controller, &self.disk.contents(), self.wires.len());
        }
        let devices = self.config.site.devices.len();
        for device in 0..devices {
            controller.on_device_condition(self.clock.read(now), device, DeviceCondition::Unknown);
        }
        self.controller = Some(controller);
        self.driver = Some(Driver::new(devices, self.place.devices, now));
        self.dirty = true;
        self.set_alarm(now, queue);
        for record in self.forecasts.clone().iter() {
            self.schedule(now, Input::Forecast(Box::new(record.clone())), queue);
        }
    }

    /// Reads the batteries, and narrows their ranges as a node does with the readings in a forecast.
    pub fn narrowed(&mut self, mut forecast: Forecast, now: Instant, queue: &mut EventQueue) -> Forecast {
        for (nth, charge) in self.meter.read(now.as_secs_f64(), &forecast) {
            forecast.ranges[nth] = charge.narrow(forecast.ranges[nth]);
            let (session, device) = (forecast.session, self.config.site.devices[nth].id);
            self.log(now, HostEvent::Metered(ChargeRow { session, device, soc: charge.soc }), queue);
        }
        forecast
    }

    /// Takes one input. [`react`](Self::react) follows the last input of each instant.
    pub fn take(&mut self, now: Instant, input: Input, queue: &mut EventQueue) {
        match input {
            Input::Wake => self.alarm = self.alarm.filter(|&alarm| alarm > now),
            Input::FaultBegins(scheduled) => self.begin_fault(scheduled, now, queue),
            Input::FaultEnds(scheduled) => self.end_fault(scheduled, now, queue),
            Input::Datagram { port, .. } if self.wires[port as usize].deaf => {}
            Input::Datagram { port, ref bytes } => {
                self.faults.overhear(self.place.actor, port, bytes);
                self.offer(now, input, queue);
            }
            Input::Forecast(ref record) => {
                self.forecasts.keep(*record.clone(), unix_time(now, 0.0));
                self.offer(now, input, queue);
            }
            Input::Notice(notice) => self.take_notice(*notice, now, queue),
            Input::Remote(remote) => self.take_remote(*remote, now, queue),
            Input::Synced { incarnation } | Input::Driver { incarnation, .. }
                if incarnation != self.incarnation => {}
            Input::Synced { .. } | Input::Driver { .. } => self.offer(now, input, queue),
        }
    }

    /// Lets the controller act on its inputs and its timer, if it can.
    pub fn react(&mut self, now: Instant, queue: &mut EventQueue) {
        self.follow_lease(now, queue);
        self.run_controller(now, queue);
        self.run_devices(now, queue);
        let observations =
            self.inspector.as_mut().map(|inspector| std::mem::take(&mut inspector.observations));
        observations
            .into_iter()
            .flatten()
            .for_each(|seen| self.log(now, HostEvent::Observation(seen), queue));
    }

    fn run_controller(&mut self, now: Instant, queue: &mut EventQueue) {
        if self.controller.is_none() || self.faults.now.paused {
            return;
        }
        if now < self.faults.busy_until {
            return self.set_alarm(self.faults.busy_until, queue);
        }
        std::mem::take(&mut self.backlog).into_iter().for_each(|input| self.deliver(now, input, queue));
        if self.dirty || self.timer.is_some_and(|timer| timer <= self.clock.read(now)) {
            self.poll(now, queue);
        }
        if let Some(timer) = self.timer {
            // A controller that asks for the very time it was polled at must not stop time.
            self.set_alarm(self.clock.when(timer, now).max(now + Duration::from_micros(1)), queue);
        }
    }

    pub fn schedule(&mut self, at: Instant, input: Input, queue: &mut EventQueue) {
        self.origin.schedule(at, input, queue);
    }

    fn offer(&mut self, now: Instant, input: Input, queue: &mut EventQueue) {
        if self.controller.is_none() {
            return;
        }
        if !self.faults.now.paused && now >= self.faults.busy_until && self.backlog.is_empty() {
            self.deliver(now, input, queue);
        } else if self.backlog.len() < SOCKET_DATAGRAMS || !matches!(input, Input::Datagram { .. }) {
            self.backlog.push(input);
        }
    }

    fn deliver(&mut self, now: Instant, input: Input, queue: &mut EventQueue) {
        let Some(controller) = &mut self.controller else { return };
        let reading = self.clock.read(now);
        self.dirty = true;
        match input {
            Input::Datagram { port, bytes } => {
                controller.on_datagram(reading, port as Port, &bytes);
                self.inspector
                    .iter_mut()
                    .for_each(|inspector| inspector.given_datagram(controller, port as Port));
            }
            Input::Forecast(mut record) => {
                if let (Some(Bug::Forecast(tamper)), ForecastKind::Real) = (self.place.bug, record.kind) {
                    tamper(&mut record.forecast);
                }
                match (&mut self.inspector, record.kind) {
                    (Some(inspector), ForecastKind::Real) => {
                        inspector.given_forecast(record.forecast.session)
                    }
                    (Some(inspector), ForecastKind::Provisional) => {
                        inspector.given_provisional(record.forecast.session)
                    }
                    (None, _) => {}
                }
                controller.set_wall_clock(
                    reading,
                    self.clock_id,
                    unix_time(now, self.faults.now.wall_clock_error_s),
                );
                // Refusing a forecast that comes out of order is the controller's job, and no error of the run.
                let _ = controller.on_forecast(reading, *record);
            }
            Input::Driver { news: DriverNews::Confirmed(ticket), .. } => {
                controller.on_devices_confirmed(reading, ticket)
            }
            Input::Driver { news: DriverNews::Condition(device, condition), .. } => {
                controller.on_device_condition(reading, device, condition)
            }
            Input::Synced { .. } => {
                self.disk.finish_sync(&mut self.random, |ticket| controller.on_saved(reading, ticket));
                self.begin_sync(now, queue);
            }
            other => unreachable!("{other:?} is for the host"),
        }
    }

    fn poll(&mut self, now: Instant, queue: &mut EventQueue) {
        let Some(controller) = &mut self.controller else { return };
        let mut actions = std::mem::take(&mut queue.actions);
        let solves_before = controller.solves();
        let reading = self.clock.read(now);
        controller.set_wall_clock(reading, self.clock_id, unix_time(now, self.faults.now.wall_clock_error_s));
        self.timer = controller.poll(reading, &mut actions);
        queue.work.solves += controller.solves() - solves_before;
        self.dirty = false;
        if let Some(Bug::Actions(tamper)) = self.place.bug {
            tamper(&self.config.site, &mut actions);
        }
        if let Some(inspector) = &mut self.inspector {
            inspector.polled(controller, &actions);
        }
        let (session, time_scale) = (controller.iterate().0, controller.time_scale());
        if time_scale > 1 && (session, time_scale) > self.sped_up {
            self.sped_up = (session, time_scale);
            self.log(now, HostEvent::SpedUp(session, time_scale), queue);
        }
        for action in actions.drain(..) {
            // A report can set off the controller's death, which leaves the other actions undone.
            if self.controller.is_some() {
                self.perform(now, action, queue);
            }
        }
        queue.actions = actions;
        self.brief_machine(now, queue);
        self.begin_sync(now, queue);
        if let Some(factor) = self.faults.now.slowdown {
            self.faults.busy_until = now + HANDLING.mul_f64(factor);
        }
    }

    fn perform(&mut self, now: Instant, action: Action, queue: &mut EventQueue) {
        match action {
            Action::Transmit { port, datagram, copies, gap, host } => {
                let train = Train { payload_bytes: datagram.len(), copies, gap };
                queue.work.datagrams += u64::from(copies);
                self.transmit(now, (port, host), datagram, train, queue);
            }
            Action::Save { ticket, slot, record } => {
                self.copy(slot, &record, now, queue);
                self.disk.save(ticket, slot, record);
            }
            Action::Command { ticket, order, already_released } => {
                self.command((order, already_released), ticket, now, queue)
            }
            Action::ProbeDevices => self.driver.iter_mut().for_each(|driver| driver.probe(now)),
            Action::Report(event) => {
                let (kind, session) = (event.kind, event.session);
                queue.work.votes += u64::from(kind == EventKind::Converged);
                self.log(now, HostEvent::Report(Box::new(event)), queue);
                self.set_off_faults(kind, session, now, queue);
            }
        }
    }

    /// Sends to the neighbour on the machine named, or else on every machine that can run it.
    fn transmit(
        &mut self,
        now: Instant,
        (port, host): (Port, Option<HostId>),
        mut bytes: Vec<u8>,
        train: Train,
        queue: &mut EventQueue,
    ) {
        let (wire, origin) = (&mut self.wires[port], &mut self.origin);
        for index in 0..wire.ends.len() {
            let (machine, peer) = wire.ends[index];
            if host.is_none_or(|host| host == machine) {
                let bytes = if host.is_some() { std::mem::take(&mut bytes) } else { bytes.clone() };
                let arrives = |at, input| origin.post(at, peer, input, queue);
                wire.send(now, (peer, bytes, train), (&mut self.faults, &mut self.random), arrives);
            }
        }
    }

    fn begin_sync(&mut self, now: Instant, queue: &mut EventQueue) {
        if !self.faults.now.disk_full && self.disk.begin_sync() {
            let healthy = Duration::from_micros(self.random.random_range(SYNC_MICROS));
            let takes = self.faults.slowed(healthy).max(self.faults.now.sync);
            self.schedule(now + takes, Input::Synced { incarnation: self.incarnation }, queue);
        }
    }

    fn set_alarm(&mut self, at: Instant, queue: &mut EventQueue) {
        if self.alarm.is_none_or(|alarm| at < alarm) {
            self.alarm = Some(at);
            self.schedule(at, Input::Wake, queue);
        }
    }

    fn log(&self, at: Instant, what: HostEvent, queue: &mut EventQueue) {
        queue.log.push(Entry { at, bus: self.bus(), what });
    }
}
