//! A simulated machine around the shipped [`Host`]: its clocks, disk, links and devices.

mod atlas;
mod by_hand;
mod client;
mod clock;
mod copies;
mod devices;
mod disk;
mod driver;
mod faults;
mod inspector;
mod limited;
mod operator;
mod outages;
mod outputs;
mod polling;
mod register_map;
mod tap;
mod wire;

pub(crate) use atlas::Atlas;
pub use by_hand::{BusStatus, DiskContents};
pub(crate) use clock::unix_time;
pub(crate) use copies::FormerCopy;
pub(crate) use devices::Equipment;
pub(crate) use driver::{Question, Reply};
pub(crate) use faults::hits_other_buses;
pub(crate) use inspector::{IterateDigest, SavedIterates};
pub use limited::LimitedClient;
pub(crate) use polling::Exchange;
pub(crate) use register_map::has_revert_values;
pub(crate) use wire::Link;

use crate::costs::Usage;
use crate::engine::{EventQueue, Input};
use crate::log::{HostEvent, Observation, Outage};
use crate::{Bug, Digests, Options, Plight};
use client::Client;
use clock::Clock;
use disk::Disk;
use faults::{EARLIER_CHANGE, Faults, meant};
use feederwide_channel::{LinkLayout, ModemQueue, Profile};
use feederwide_controller::{ForecastKind, ForecastRecord, Forecasts, Slot};
use feederwide_faults::{DiskDamage, Effect, ScheduledFault};
use feederwide_grid::Case;
use feederwide_host::{Asker, Config, Host, Now, Record};
use feederwide_model::{BusId, DeviceId, Epoch, Forecast, HostId, Instant, Session, Site};
use feederwide_supervisor::{Answer, Failure, Reading, Request};
use rand::Rng;
use rand_pcg::Pcg64Mcg;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use tap::Probe;
use wire::{End, Wire};

/// What a healthy machine takes to handle a datagram. It is added to every link's delay, so that `lan` has one too.
pub(crate) const HANDLING: Duration = Duration::from_micros(100);

/// What a healthy disk takes to sync.
const SYNC_MICROS: std::ops::Range<u64> = 1000..2000;

/// The datagrams that a socket holds, for each of its buses, while the process is not reading them.
const SOCKET_DATAGRAMS: usize = 256;

pub(crate) struct Machine {
    /// Its place in the list of hosts.
    number: HostId,
    /// Whether it is there for a second copy of the host with that number.
    pub is_spare: bool,
    /// The next two counts of the process that has moved to the spare machine, if one has.
    former: Option<(u32, u32)>,
    /// The bundle that is installed. Its buses are in the order of their numbers.
    config: Config,
    /// All that any of its bundles has, in that order too. A bus's *place* is its index here.
    buses: Vec<Bus>,
    pub wires: BTreeMap<Link, Wire>,
    /// What all those share, if the profile has modems.
    uplink: Option<ModemQueue>,
    downlink: Option<ModemQueue>,
    atlas: Arc<Atlas>,
    pub world: World,
    pub digests: Digests,
    pub usage: Usage,
    /// `None` while it is dead.
    process: Option<Process>,
    /// Counts the times that its drivers have ended, with the process or at a reload.
    incarnation: u32,
    deaths: u32,
    clock: Clock,
    /// The earliest [`Input::Wake`] in the event queue. A timer that moves later needs no new one.
    alarm: Option<Instant>,
    faults: Faults,
    /// In a rig, what takes the place of those.
    plight: Plight,
    operator: operator::Operator,
    /// The devices that have not answered its last request.
    silent: std::collections::BTreeSet<DeviceId>,
    clients: BTreeMap<DeviceId, polling::PollingClient>,
    random: Pcg64Mcg,
}

/// All that is lost when a machine dies.
struct Process {
    host: Host<Probe>,
    /// Those of the bundle that it has last read.
    buses: Vec<BusId>,
    /// Inputs that came while it was paused or busy.
    backlog: Vec<Input>,
    /// The buses whose shard has started and whose controller has yet to, each with the shard and its epoch.
    starting: BTreeMap<usize, (HostId, Epoch)>,
    /// That with which each shard last started. A bus that joins it is taken over under that.
    epochs: BTreeMap<HostId, Epoch>,
    /// The bus of each write that is not durable yet.
    unsynced: VecDeque<usize>,
    /// How many of those the sync under way covers.
    syncing: usize,
    synced: u64,
    /// The requests that have yet to be answered.
    open: Vec<(Asker, Request)>,
    drivers: driver::Drivers,
    servers: polling::Servers,
}

/// What all the machines of a run have in common.
#[derive(Clone, Copy)]
pub(crate) struct World {
    pub links: Profile,
    pub layout: LinkLayout,
    /// What is added to the delay of each link.
    pub delay: Duration,
    pub seed: u64,
    pub has_upgrades: bool,
    pub has_standbys: bool,
    /// A record follows one copy of each host, so in a run the other must not win its buses back.
    pub ends_former_copies: bool,
    pub request_time: Duration,
    pub poll: Option<Duration>,
    /// How often the client of a connection polls.
    pub connection_poll: Duration,
    pub resolution: feederwide_model::Resolution,
    pub bug: Option<Bug>,
}

impl World {
    pub fn of(options: &Options) -> Self {
        Self {
            links: options.links,
            layout: options.layout,
            delay: Duration::ZERO,
            seed: options.seed,
            has_upgrades: options.upgrades,
            has_standbys: options.failover,
            ends_former_copies: true,
            request_time: options.devices.request_time,
            poll: options.devices.poll,
            connection_poll: options.connection_poll(),
            resolution: options.devices.resolution,
            bug: options.bug,
        }
    }
}

/// One bus that a machine can run.
#[derive(Default)]
pub(crate) struct Bus {
    id: BusId,
    /// As the case has them.
    neighbours: Vec<BusId>,
    /// Its index in the case.
    index: usize,
    /// Only its home has its devices.
    equipment: Option<Equipment>,
    /// Only runs with faults are inspected, since that costs time.
    saved_iterates: Option<SavedIterates>,
    disk: Disk,
    client: Client,
    /// Faults that stand for changes of its site have raised its revision to this.
    least_revision: u64,
    /// Why its controller is not running here, as far as this machine has put that on record.
    outage: Option<Outage>,
}

impl Bus {
    pub fn new(
        site: &Site,
        index: usize,
        equipment: Option<Equipment>,
        saved_iterates: Option<SavedIterates>,
    ) -> Self {
        Self {
            id: site.bus,
            neighbours: site.neighbours.clone(),
            index,
            equipment,
            saved_iterates,
            ..Self::default()
        }
    }

    /// A bus that any of these `faults` gives an old bundle has been changed before, in the bundles of all its machines.
    pub fn revised_for(self, faults: &[ScheduledFault]) -> Self {
        let has_changed = faults.iter().any(|fault| matches!(fault.effect, Effect::OldBundle { .. }));
        Self { least_revision: if has_changed { EARLIER_CHANGE } else { 0 }, ..self }
    }

    /// What a host that starts finds on the disk, which must hold the forecasts that were confirmed.
    fn read_disk(&self, bug: Option<Bug>, queue: &mut EventQueue) -> BTreeMap<Slot, Record> {
        let mut saved = self.disk.contents().clone();
        saved.retain(|&slot, _| slot != Slot::Forecasts || !matches!(bug, Some(Bug::LostForecasts)));
        let held = saved.get(&Slot::Forecasts).and_then(|record| Forecasts::open(self.id, record));
        if let Some(lost) = self.client.lost(&held.unwrap_or_default()) {
            let what = "lost a forecast that it had confirmed".to_owned();
            queue.log(
                self.index,
                HostEvent::Observation(Observation::Wrong(meant(lost.forecast.session), what)),
            );
        }
        saved
    }
}

impl Machine {
    pub fn new(
        number: HostId,
        config: Config,
        mut buses: Vec<Bus>,
        atlas: Arc<Atlas>,
        world: World,
        scheduled_faults: &[ScheduledFault],
        random: Pcg64Mcg,
    ) -> Self {
        let may_roll_back =
            scheduled_faults.iter().any(|fault| fault.effect.disk_damage() == Some(DiskDamage::Old));
        for bus in &mut buses {
            if may_roll_back {
                bus.disk.keep_backups();
            }
            bus.outage = world.has_standbys.then_some(Outage::Lease);
        }
        Self {
            number,
            is_spare: false,
            former: None,
            config,
            buses,
            wires: BTreeMap::new(),
            uplink: world.links.uplink(),
            downlink: world.links.downlink(),
            atlas,
            world,
            digests: Digests::default(),
            usage: Usage::default(),
            process: None,
            incarnation: 0,
            deaths: 0,
            clock: Clock::showing(Instant::default(), Instant::default()),
            alarm: None,
            plight: Plight::default(),
            operator: Default::default(),
            silent: Default::default(),
            clients: BTreeMap::new(),
            faults: Faults::new(scheduled_faults),
            random,
        }
    }

    /// The machines that it can cause events for.
    pub fn peers(&self) -> impl Iterator<Item = u32> {
        let adjacent = self.config.buses.iter().flat_map(|bus| &bus.site.neighbours);
        let candidates = adjacent.flat_map(|bus| &self.atlas.candidates[bus]);
        candidates.chain(self.config.failover.keys.keys()).map(|host| host.0)
    }

    fn find_place(&self, bus: BusId) -> Option<usize> {
        self.buses.binary_search_by_key(&bus, |own| own.id).ok()
    }

    fn place_of(&self, bus: BusId) -> usize {
        self.find_place(bus).expect("the machine has its host's buses")
    }

    /// The home that its bundle gives `bus`, if that has the bus.
    fn shard_of(&self, bus: BusId) -> Option<HostId> {
        let nth = self.config.buses.binary_search_by_key(&bus, |own| own.site.bus).ok()?;
        Some(self.config.buses[nth].home)
    }

    /// What a status client would see of the host, unless that is dead or frozen.
    pub fn status(&self, now: Instant) -> Option<feederwide_host::Status> {
        Some(self.answering_host()?.status(self.clock.read(now)))
    }

    /// Likewise of the controllers that it runs.
    pub fn controllers(&self, now: Instant) -> impl Iterator<Item = feederwide_controller::Status> {
        let buses = self.answering_host().map(|host| host.bus_statuses(None, self.clock.read(now)));
        buses.into_iter().flatten().map(|bus| bus.controller)
    }

    /// Likewise of their devices.
    pub fn device_statuses(&self, now: Instant) -> impl Iterator<Item = feederwide_supervisor::DeviceStatus> {
        let buses = self.answering_host().map(|host| host.bus_statuses(None, self.clock.read(now)));
        buses.into_iter().flatten().flat_map(|bus| bus.devices)
    }

    fn answering_host(&self) -> Option<&Host<Probe>> {
        self.process.as_ref().filter(|_| !self.faults.now.paused).map(|process| &process.host)
    }

    /// Starts a process, on a clock that has nothing to do with that of the last.
    pub fn boot(&mut self, queue: &mut EventQueue) {
        let now = queue.now;
        self.clock = Clock::showing(Instant::from_micros(self.random.random_range(0..1 << 36)), now);
        self.clock.set_skew(self.faults.now.skew_ppm, now);
        let saved = self.buses.iter().map(|bus| (bus.id, bus.read_disk(self.world.bug, queue))).collect();
        let (probe, reading) = (Probe::new(&self.buses, self.world.bug), self.read(now));
        let mut config = self.bundle();
        if self.world.has_upgrades && (self.world.seed ^ u64::from(self.deaths)).is_multiple_of(2) {
            config.settings.speaks = feederwide_controller::WireVersions::LAST_RELEASE;
        }
        let host = Host::boot(config, saved, self.random.random(), probe, reading, &mut queue.outputs);
        let buses = self.config.buses.iter().map(|bus| bus.site.bus).collect();
        let (backlog, starting, unsynced, drivers) = Default::default();
        self.process = Some(Process {
            host,
            buses,
            backlog,
            starting,
            unsynced,
            syncing: 0,
            synced: 0,
            epochs: BTreeMap::new(),
            open: Vec::new(),
            drivers,
            servers: BTreeMap::new(),
        });
        self.carry_out_all(queue);
        self.record_absences(queue);
        // Real machines do not start in the same instant, so their heartbeats are not in step.
        let offset = if self.world.has_standbys { self.random.random_range(0..100_000) } else { 0 };
        self.set_alarm(now + Duration::from_micros(offset), queue);
        self.offer_forecasts_again(queue);
    }

    fn offer_forecasts_again(&self, queue: &mut EventQueue) {
        for bus in &self.buses {
            for record in bus.client.unconfirmed().cloned().map(Box::new) {
                queue.schedule(queue.now, Input::Forecast(bus.id, record));
            }
        }
    }

    /// Sets off the faults that begin with a session, and sends its forecasts to every machine that can run this one's buses.
    pub fn start_session(&mut self, case: &Case, session: Session, queue: &mut EventQueue) {
        self.faults.arm(session, queue);
        let (now, issued) = (queue.now, unix_time(queue.now, 0.0));
        for bus in &mut self.buses {
            let Some(equipment) = &mut bus.equipment else { continue };
            let (forecast, charges) = equipment.narrowed(case, &self.atlas.offers, bus.index, session, queue);
            let record = |kind, forecast| {
                ForecastRecord::new(
                    &case.sites()[bus.index],
                    kind,
                    issued,
                    Vec::from_iter(equipment.tree),
                    forecast,
                )
            };
            let mut send = |at, record: &ForecastRecord| {
                for &host in &self.atlas.candidates[&bus.id] {
                    queue.post(at, host, Input::Forecast(bus.id, Box::new(record.clone())));
                }
            };
            let mut real = record(ForecastKind::Real, forecast);
            real.forecast.session = self.faults.number_of(bus.index, session);
            real.is_first = [session, real.forecast.session] == [Session(1); 2];
            real.issued = unix_time(now, self.faults.issue_error_s(bus.index, session));
            self.faults
                .forecast_waits(bus.index, session)
                .into_iter()
                .for_each(|wait| send(now + wait, &real));
            // The first session has no period before it, so its provisional forecast comes at the last moment.
            let ahead = if session == Session(1) { 1 } else { session.0 + 1 }..=session.0 + 1;
            for mut forecast in ahead.filter_map(|number| case.provisional_at(Session(number), bus.index)) {
                charges.iter().for_each(|reading| reading.pose(&mut forecast, true));
                let session = self.faults.number_of(bus.index, forecast.session);
                send(now, &record(ForecastKind::Provisional, Forecast { session, ..forecast }));
            }
        }
    }

    /// Takes one input. [`react`](Self::react) follows the last input of each instant.
    pub fn take(&mut self, input: Input, queue: &mut EventQueue) {
        match input {
            Input::Wake => self.alarm = self.alarm.filter(|&alarm| alarm > queue.now),
            Input::FaultBegins(scheduled) => self.begin_fault(scheduled, queue),
            Input::FaultEnds(scheduled) => self.end_fault(scheduled, queue),
            Input::Install(bundle) => {
                self.config = *bundle;
                self.fit_wires();
                self.offer(Input::Reload, queue);
            }
            Input::FormerCopy(copy) => self.carry_on(copy.map(|copy| *copy), queue),
            Input::Reconnect { incarnation } => {
                self.faults.is_isolated &= incarnation != self.incarnation;
                self.fit_wires();
            }
            Input::Operator(newer) => self.hear_operator(newer, queue),
            Input::Revert(place) => self.note_device_changes(place, queue),
            Input::Request { from, incarnation, call } => self.serve(from, incarnation, *call, queue),
            Input::Polling(device, exchange) => self.exchange(device, *exchange, queue),
            Input::CutOff { bus, position, begins } => self.device(bus, position).cut_off(begins),
            Input::Downlink { link, bytes, copies } => self.pass_downlink(link, bytes, copies, queue),
            Input::Datagram { link, ref bytes } => {
                let impairment = self.wire(link).impairment;
                if !impairment.is_deaf {
                    if impairment.is_recorded {
                        self.faults.overhear(End { machine: queue.host, link }, bytes);
                    }
                    self.offer(input, queue);
                }
            }
            Input::Forecast(bus, ref record) => {
                let place = self.place_of(bus);
                self.buses[place].client.on_sent(record, unix_time(queue.now, 0.0));
                if !self.faults.now.cut_off {
                    self.offer(input, queue);
                }
            }
            // A machine that is paused or busy asks its meters nothing.
            Input::Measurement(..) if self.faults.is_stalled(queue.now) => {}
            Input::Measurement(bus, _) if self.is_cut_off_from(self.atlas.home_of(bus)) => {}
            Input::Synced { deaths } if deaths != self.deaths => {
                if self.former.is_some_and(|(_, former)| former == deaths) {
                    queue.post(queue.now, self.atlas.spares[&self.number], input);
                }
            }
            Input::SlowReading { incarnation, .. } | Input::Answer { incarnation, .. }
                if incarnation != self.incarnation =>
            {
                if self.former.is_some_and(|(former, _)| former == incarnation) {
                    queue.post(queue.now, self.atlas.spares[&self.number], input);
                }
            }
            _ => self.offer(input, queue),
        }
    }

    /// Lets the host act on its inputs and its timers, if it can.
    pub fn react(&mut self, queue: &mut EventQueue) {
        let now = queue.now;
        let Some(process) = self.process.as_mut().filter(|_| !self.faults.now.paused) else { return };
        if now < self.faults.busy_until {
            return self.set_alarm(self.faults.busy_until, queue);
        }
        std::mem::take(&mut process.backlog).into_iter().for_each(|input| self.deliver(input, queue));
        let (reading, mut has_stepped) = (self.read(now), false);
        if let Some(process) = &mut self.process {
            process.host.wake(reading.instant);
        }
        // A report can set off the machine's death, or a pause.
        while let Some(process) = self.process.as_mut().filter(|_| !self.faults.now.paused)
            && process.host.step(reading, &mut queue.outputs)
        {
            self.carry_out_all(queue);
            has_stepped = true;
        }
        if has_stepped && self.faults.now.slowdown.is_some() {
            self.faults.busy_until = now + self.faults.slowed(HANDLING);
        }
        self.begin_sync(queue);
        if let Some(timer) = self.process.as_ref().and_then(|process| process.host.next_timer()) {
            // A host that asks for the very time it was polled at must not stop time.
            self.set_alarm(self.clock.when(timer, now).max(now + Duration::from_micros(1)), queue);
        }
    }

    fn read(&self, now: Instant) -> Now {
        Now { instant: self.clock.read(now), wall: unix_time(now, self.faults.now.wall_clock_error_s) }
    }

    fn offer(&mut self, input: Input, queue: &mut EventQueue) {
        let Some(Process { backlog, .. }) = &mut self.process else { return };
        let has_room = backlog.len() < SOCKET_DATAGRAMS * self.buses.len();
        if !self.faults.is_stalled(queue.now) && backlog.is_empty() {
            self.deliver(input, queue);
        } else if has_room || !matches!(input, Input::Datagram { .. }) {
            backlog.push(input);
        }
    }

    fn deliver(&mut self, input: Input, queue: &mut EventQueue) {
        let reading = self.read(queue.now);
        let bundle = matches!(input, Input::Reload).then(|| self.bundle());
        let Some(process) = &mut self.process else { return };
        match input {
            Input::Datagram { bytes, .. } => _ = process.host.on_datagram(reading.instant, &bytes),
            Input::Forecast(bus, mut record) => {
                if let (Some(Bug::Forecast(tamper)), ForecastKind::Real) = (self.world.bug, record.kind) {
                    tamper(&mut record.forecast);
                }
                // Refusing a forecast that comes out of order is the host's job, and no error of the run.
                let taken = process.host.on_forecast(reading, bus, *record.clone(), &mut queue.outputs);
                self.carry_out_all(queue);
                let place = self.place_of(bus);
                // The tap sees only what a controller refuses, and a home may have none.
                if let Err(why) = &taken
                    && self.shard_of(bus).is_none_or(|home| home == self.number)
                {
                    queue.log(
                        self.buses[place].index,
                        HostEvent::Refused(meant(record.forecast.session), why.clone()),
                    );
                }
                if let Some(process) = self.process.as_ref().filter(|_| taken.is_ok()) {
                    let client = &mut self.buses[place].client;
                    client.on_taken(*record, process.synced + process.unsynced.len() as u64);
                    client.on_synced(process.synced);
                }
            }
            Input::Measurement(bus, read) => process.host.on_measurement(reading.instant, bus, *read),
            // It has waited behind a reload.
            Input::Answer { incarnation, .. } | Input::SlowReading { incarnation, .. }
                if incarnation != self.incarnation => {}
            Input::Answer { reply, .. } => {
                self.note_silence(reply.0, &reply.1, queue);
                self.take_reply(reply.0, reply.1, queue)
            }
            Input::SlowReading { call, .. } => self.end_reading(call.0, call.1, queue),
            Input::Synced { .. } => {
                process.synced += process.syncing as u64;
                for place in process.unsynced.drain(..std::mem::take(&mut process.syncing)) {
                    let disk = &mut self.buses[place].disk;
                    disk.sync_next(&mut self.random);
                    process.host.tap.look_at_disk(place, disk);
                }
                process.host.on_synced(reading.instant, process.synced);
                self.buses.iter_mut().for_each(|bus| bus.client.on_synced(process.synced));
            }
            Input::Reload => {
                let bundle = bundle.expect("it has just been read");
                if process.host.is_newer_than(&bundle) && !self.faults.forces_old_bundle() {
                    return;
                }
                for (place, bus) in self.buses.iter_mut().enumerate() {
                    if process.buses.binary_search(&bus.id).is_err() {
                        process.host.tap.abandon_disk(place, &bus.disk);
                        bus.client.on_crash(DiskDamage::Empty);
                    }
                }
                for bus in
                    bundle.buses.iter().filter(|bus| process.buses.binary_search(&bus.site.bus).is_err())
                {
                    let place = self.buses.partition_point(|own| own.id < bus.site.bus);
                    process
                        .starting
                        .extend(process.epochs.get(&bus.home).map(|&epoch| (place, (bus.home, epoch))));
                }
                process.buses = bundle.buses.iter().map(|bus| bus.site.bus).collect();
                process.host.reload(bundle, reading, &mut queue.outputs);
                self.carry_out_all(queue);
                self.record_stops(queue);
                self.restart_drivers();
            }
            _ => unreachable!("that input is for the machine"),
        }
    }

    /// Gives the host a device's answer.
    fn answer(&mut self, asker: Asker, answer: Answer) {
        let process = self.process.as_mut().expect("only a live process gets answers");
        process.open.retain(|&(other, _)| other != asker);
        let slowed = |found: Reading| Reading {
            reading_time: found.reading_time.max(self.plight.reading_time),
            ..found
        };
        process.host.on_answer(asker, answer.map(slowed));
    }

    /// As in a node, a reload interrupts every request, and no answer to one comes later.
    fn restart_drivers(&mut self) {
        let Some(process) = &mut self.process else { return };
        self.incarnation += 1;
        process.drivers.leave(|_| true);
        for (asker, request) in std::mem::take(&mut process.open) {
            process.host.on_answer(asker, Err(Failure::interruption(request)));
        }
    }

    /// Begins a sync of all that waits, unless nothing does or one is under way.
    fn begin_sync(&mut self, queue: &mut EventQueue) {
        let Some(process) = self.process.as_mut().filter(|_| !self.faults.now.disk_full) else { return };
        if process.syncing == 0 && !process.unsynced.is_empty() {
            process.syncing = process.unsynced.len();
            self.usage.syncs += 1;
            let healthy = Duration::from_micros(self.random.random_range(SYNC_MICROS));
            let takes = self.faults.slowed(healthy).max(self.faults.now.sync);
            queue.schedule(queue.now + takes, Input::Synced { deaths: self.deaths });
        }
    }

    fn set_alarm(&mut self, at: Instant, queue: &mut EventQueue) {
        if self.alarm.is_none_or(|alarm| at < alarm) {
            self.alarm = Some(at);
            queue.schedule(at, Input::Wake);
        }
    }
}
