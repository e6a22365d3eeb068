//! Inputs in and outputs out, and which controller is polled next.

use crate::bus::{Bus, Incarnation, Running};
use crate::disk::Disk;
use crate::held::HELD_SLOT;
use crate::shard::{Guard, Shard, clock_epoch};
use crate::{Config, ForecastKind, Now, Output, Record, Refusal, Settings, Status, Tap, Terms};
use feederwide_controller::{
    Action, Address, Controller, DeviceCondition, Fingerprint, ForecastError, Phase, Slot, Ticket,
    WIRE_VERSION, addressee, version_of,
};
use feederwide_failover::{self as failover, Failover};
use feederwide_model::{BusId, Epoch, Forecast, HostId, Instant, Site, Train};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// How often a host that stands in for another looks whether the moment is right to hand back.
const HANDBACK_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// One run of one machine's process.
///
/// After the boot, after any batch of inputs, and at the time of [`wake`](Self::wake), call
/// [`wake_controllers`](Self::wake_controllers), and then [`step`](Self::step) until it returns `false`.
pub struct Host<T = ()> {
    /// What looks into its controllers.
    pub tap: T,
    pub(crate) settings: Settings,
    pub(crate) write_delay: Option<Duration>,
    /// In the order of their numbers. A bus's *place* is its index here.
    pub(crate) buses: Vec<Bus>,
    /// By their homes.
    pub(crate) shards: BTreeMap<HostId, Shard>,
    pub(crate) disk: Disk,
    pub(crate) failover: Failover,
    pub(crate) number: HostId,
    /// The places of the controllers that have had an input since they were last polled.
    dirty: VecDeque<usize>,
    timers: BTreeSet<(Instant, usize)>,
    /// The places of the controllers that wait for a save.
    saving: BTreeSet<usize>,
    /// When the leases and shards are next to be looked after.
    review_due: Instant,
    handback_check_due: Instant,
    /// Whether a shard is running while one of its controllers is not.
    has_boots_pending: bool,
    has_seen_second_copy: bool,
    pub(crate) entropy: blake3::OutputReader,
    /// Room for a controller's actions, kept to save allocations.
    actions: Vec<Action>,
}

impl<T: Tap> Host<T> {
    /// Starts a process. `saved` is what the disk holds, and may be old or damaged. `entropy` must be random.
    pub fn boot(
        config: Config,
        mut saved: BTreeMap<BusId, BTreeMap<Slot, Record>>,
        (entropy, tap): ([u8; 32], T),
        now: Now,
        out: &mut Vec<Output>,
    ) -> Self {
        let mut entropy = blake3::Hasher::new_keyed(&entropy).finalize_xof();
        let nonce = u64::from_le_bytes(draw(&mut entropy));
        let bus =
            |bus: &crate::BusConfig| Bus::new(bus.clone(), saved.remove(&bus.site.bus).unwrap_or_default());
        let mut host = Self {
            tap,
            settings: config.settings,
            write_delay: config.write_delay,
            buses: config.buses.iter().map(bus).collect(),
            shards: BTreeMap::new(),
            disk: Disk::default(),
            failover: Failover::boot(config.failover.clone(), nonce, clock_epoch(now), now.instant),
            number: config.failover.host,
            dirty: VecDeque::new(),
            timers: BTreeSet::new(),
            saving: BTreeSet::new(),
            review_due: now.instant,
            handback_check_due: now.instant,
            has_boots_pending: false,
            has_seen_second_copy: false,
            entropy,
            actions: Vec::new(),
        };
        host.reload(config, now, out);
        host
    }

    /// Takes any bytes at all. Those that are not refused here are still to be authenticated.
    pub fn on_datagram(&mut self, now: Instant, datagram: &[u8]) -> Result<(), Refusal> {
        if failover::sender_of(datagram).is_some() {
            self.failover.on_datagram(datagram, now);
            self.review_due = now;
            return Ok(());
        }
        let Address { to, from } = addressee(datagram).ok_or(Refusal::Stray)?;
        let place = self.place_of(to).ok_or(Refusal::Stray)?;
        let Bus { config, running, .. } = &mut self.buses[place];
        let port = config.site.neighbours.iter().position(|&other| other == from).ok_or(Refusal::Stray)?;
        if version_of(datagram) != Some(WIRE_VERSION) {
            return Err(Refusal::OtherVersion);
        }
        if let Some(Running { controller, .. }) = running {
            controller.on_datagram(now, port, datagram);
            self.tap.given_datagram(&config.site, controller, port);
            self.input(place);
        }
        Ok(())
    }

    /// Takes one bus's share of a forecast. Unless it is refused, it is safe once all the writes so far are durable.
    pub fn on_forecast(
        &mut self,
        now: Now,
        bus: BusId,
        (forecast, kind, trees): (Forecast, ForecastKind, &[Fingerprint]),
        out: &mut Vec<Output>,
    ) -> Result<(), ForecastError> {
        let place =
            self.place_of(bus).ok_or_else(|| ForecastError::Invalid("the host has no such bus".into()))?;
        self.input(place);
        let bus = &mut self.buses[place];
        bus.give((forecast.clone(), kind, trees), &self.settings, now, &mut self.tap)?;
        if bus.held.take(forecast, kind, now.wall) {
            bus.write_held(&mut self.disk, now.instant, out);
        }
        if let (ForecastKind::Real(_), Some(shard)) = (kind, self.shards.get_mut(&bus.config.home)) {
            shard.forecast_at = Some(now.instant);
            if shard.is_displaced() {
                self.review_due = now.instant;
            }
        }
        Ok(())
    }

    /// This many of the writes since the boot are durable.
    pub fn on_synced(&mut self, now: Instant, writes: u64) {
        self.disk.on_synced(writes, now);
        for place in std::mem::take(&mut self.saving) {
            let Some(Running { controller, saves, .. }) = &mut self.buses[place].running else { continue };
            while let Some((_, ticket)) = saves.pop_front_if(|(write, _)| *write <= writes) {
                controller.on_saved(now, ticket);
            }
            if !saves.is_empty() {
                self.saving.insert(place);
            }
            self.input(place);
        }
        if self.has_boots_pending {
            self.review_due = now;
        }
    }

    /// All of a bus's devices have taken an order.
    pub fn on_devices_confirmed(&mut self, now: Instant, bus: BusId, (epoch, ticket): (Epoch, Ticket)) {
        if let Some(running) =
            self.place_of(bus).and_then(|place| self.input(place)).filter(|own| own.epoch == epoch)
        {
            running.controller.on_devices_confirmed(now, ticket);
        }
    }

    /// Takes news of the device at this position among a bus's own.
    pub fn on_device_condition(
        &mut self,
        now: Instant,
        bus: BusId,
        device: usize,
        condition: DeviceCondition,
    ) {
        let Some(place) = self.place_of(bus) else { return };
        self.buses[place].conditions.insert(device, condition);
        if let Some(running) = self.input(place) {
            running.controller.on_device_condition(now, device, condition);
        }
    }

    /// Marks the controllers whose timers have run out. It is not part of a step, so that a busy host's steps come to an end.
    pub fn wake_controllers(&mut self, now: Instant) {
        while let Some(&(_, place)) = self.timers.first().filter(|(due, _)| *due <= now) {
            self.timers.pop_first();
            if let Some(running) = self.input(place) {
                running.timer = None;
            }
        }
    }

    /// Does one thing that is due, and appends what follows from it. Returns whether there was any.
    ///
    /// Read the clocks anew for each step, since the process may be paused between two.
    pub fn step(&mut self, now: Now, out: &mut Vec<Output>) -> bool {
        if self.review_due <= now.instant {
            self.review(now, out);
            return true;
        }
        let Some(place) = self.dirty.pop_front() else { return false };
        self.poll(place, now, out);
        true
    }

    /// When to step again, if no input comes first.
    pub fn wake(&self) -> Instant {
        self.timers.first().map_or(self.review_due, |&(due, _)| due.min(self.review_due))
    }

    fn place_of(&self, bus: BusId) -> Option<usize> {
        self.buses.binary_search_by_key(&bus, |own| own.config.site.bus).ok()
    }

    /// Lends a controller for an input, if it is running. It will then be polled.
    fn input(&mut self, place: usize) -> Option<&mut Running> {
        let running = self.buses[place].running.as_mut()?;
        if !running.is_dirty {
            running.is_dirty = true;
            self.dirty.push_back(place);
        }
        Some(running)
    }

    /// Starts over with what is due, after the buses' places have changed.
    pub(crate) fn reschedule(&mut self) {
        (self.dirty, self.timers) = Default::default();
        self.saving = (0..self.buses.len()).collect();
        for (place, bus) in self.buses.iter_mut().enumerate() {
            let Some(running) = &mut bus.running else { continue };
            (running.is_dirty, running.timer) = (true, None);
            self.dirty.push_back(place);
        }
        (self.review_due, self.has_boots_pending) = (Instant::default(), true);
    }

    fn poll(&mut self, place: usize, now: Now, out: &mut Vec<Output>) {
        let Bus { config, running: Some(running), .. } = &mut self.buses[place] else { return };
        running.is_dirty = false;
        if let Some(due) = running.timer.take() {
            self.timers.remove(&(due, place));
        }
        let (home, shard) = (config.home, &self.shards[&config.home]);
        if !shard.may_act(now.instant) {
            return;
        }
        if let Some(rival) = running.controller.rival() {
            let had_caught_up = running.is_caught_up;
            return self.give_way(home, rival, had_caught_up, now.instant, out);
        }
        if self.has_seen_second_copy && shard.guard == Guard::Witnesses {
            running.controller.set_sole_until(shard.confirmed_at().unwrap_or_default());
        }
        let mut actions = std::mem::take(&mut self.actions);
        running.controller.set_wall_clock(now.instant, self.settings.clock, now.wall);
        running.timer = running.controller.poll(now.instant, &mut actions);
        self.timers.extend(running.timer.map(|due| (due, place)));
        self.tap.polled(&config.site, &running.controller, &mut actions);
        if !running.is_caught_up && running.controller.is_caught_up() {
            running.is_caught_up = true;
            self.tell_terms(place, out);
        }
        actions.drain(..).for_each(|action| self.carry_out(place, action, now.instant, out));
        self.actions = actions;
    }

    fn carry_out(&mut self, place: usize, action: Action, now: Instant, out: &mut Vec<Output>) {
        let Site { bus, ref neighbours, .. } = self.buses[place].config.site;
        match action {
            Action::Transmit { port, host, datagram, copies, gap } => {
                let train = Train { payload_bytes: datagram.len(), copies, gap };
                out.push(Output::ToBus {
                    address: Address { to: neighbours[port], from: bus },
                    host,
                    datagram,
                    train,
                });
            }
            Action::Save { ticket, slot, record } => {
                self.copy(place, slot, &record, now);
                let own = &mut self.buses[place];
                own.write(slot, record.into(), &mut self.disk, now, out);
                own.running
                    .as_mut()
                    .expect("it has just been polled")
                    .saves
                    .push_back((own.last_write, ticket));
                self.saving.insert(place);
            }
            Action::Command { ticket, order, already_released } => {
                let epoch = self.buses[place].running.as_ref().expect("it has just been polled").epoch;
                out.push(Output::Command { bus, ticket: (epoch, ticket), order, already_released });
            }
            Action::ProbeDevices => out.push(Output::ProbeDevices(bus)),
            Action::Report(event) => out.push(Output::Report(bus, event)),
        }
    }

    /// Has a controller's record copied to the shard's other candidates. That of a bus on the shard's border leaves with
    /// the next step, and so before the vote that it may hold.
    fn copy(&mut self, place: usize, slot: Slot, record: &[u8], now: Instant) {
        let Bus { config, running: Some(running), .. } = &self.buses[place] else { return };
        if self.shards[&config.home].guard != Guard::Standbys {
            return;
        }
        let is_inside =
            |&other| self.place_of(other).is_some_and(|place| self.buses[place].config.home == config.home);
        let is_border = !config.site.neighbours.iter().all(is_inside);
        let copy = running.controller.standby_copy(slot, record);
        self.failover.copy(config.home, (config.site.bus, slot.0), &copy, is_border, now);
        if is_border {
            self.review_due = now;
        }
    }

    /// A neighbour follows a higher epoch than that of a shard which runs here.
    fn give_way(
        &mut self,
        home: HostId,
        rival: Epoch,
        had_caught_up: bool,
        now: Instant,
        out: &mut Vec<Output>,
    ) {
        let shard = self.shards.get_mut(&home).expect("every bus has its shard");
        if shard.guard == Guard::Standbys {
            self.failover.outbid(home, rival, now);
        } else {
            shard.displace(rival, had_caught_up);
            self.has_seen_second_copy |= had_caught_up;
            out.push(Output::Stopped(home));
        }
        self.review_due = now;
    }

    /// Lets the failover do all that is due, and starts and stops shards to match.
    fn review(&mut self, now: Now, out: &mut Vec<Output>) {
        self.brief_failover(now.instant, out);
        let mut actions = Vec::new();
        self.review_due = self.failover.poll(now.instant, &mut actions);
        self.has_seen_second_copy |= self.failover.has_seen_second_copy();
        if self.has_boots_pending {
            self.boot_controllers(now);
        }
        let mut next = self.shards.keys().next().copied();
        while let Some(home) = next {
            self.follow_lease(home, now, out);
            next = self.shards.keys().copied().find(|&other| other > home);
        }
        for action in actions {
            match action {
                failover::Action::Transmit { to, datagram, copies, gap } => {
                    let train = Train { payload_bytes: datagram.len(), copies, gap };
                    out.push(Output::ToHost { host: to, datagram, train });
                }
                failover::Action::Store { shard, key: (bus, slot), record } => {
                    // A host may send only the controllers' records of the shard that it runs.
                    let bus = self.place_of(bus).map(|place| &mut self.buses[place]);
                    if let Some(bus) = bus.filter(|bus| bus.config.home == shard && Slot(slot) != HELD_SLOT) {
                        bus.write(Slot(slot), record.into(), &mut self.disk, now.instant, out);
                    }
                }
                failover::Action::Start { .. } | failover::Action::Stop { .. } => {}
            }
        }
    }

    fn brief_failover(&mut self, now: Instant, out: &mut Vec<Output>) {
        self.disk.check(now);
        self.failover.set_has_working_disk(self.disk.works());
        if let Some(bus) = self.buses.first().filter(|_| self.disk.needs_trial()) {
            bus.write_held(&mut self.disk, now, out);
        }
        let is_check_due = self.handback_check_due <= now;
        if is_check_due {
            self.handback_check_due = now + HANDBACK_CHECK_INTERVAL;
        }
        let is_settled = |&place: &usize| {
            self.buses[place].running.as_ref().is_some_and(|own| own.controller.is_settled(now))
        };
        for (&home, shard) in self.shards.iter().filter(|&(&home, _)| home != self.number) {
            self.failover.set_settled(home, is_check_due && shard.places.iter().all(is_settled));
        }
    }

    fn follow_lease(&mut self, home: HostId, now: Now, out: &mut Vec<Output>) {
        let (shard, lease) =
            (self.shards.get_mut(&home).expect("it is a key"), self.failover.lease(home, now.instant));
        let has_stopped = shard.stop_unless_under(lease);
        let is_news = shard.set_lease(lease, now.instant);
        let started = shard.start_if_due(now);
        if has_stopped || started.is_some() {
            shard.places.iter().for_each(|&place| self.buses[place].running = None);
        }
        out.extend(has_stopped.then_some(Output::Stopped(home)));
        out.extend(started.map(|epoch| Output::Started(home, epoch)));
        if started.is_some() {
            (self.has_boots_pending, self.review_due) = (true, now.instant);
        }
        if is_news || started.is_some() {
            for place in shard.places.clone() {
                self.tell_terms(place, out);
                if self.has_seen_second_copy {
                    self.input(place);
                }
            }
        }
    }

    /// A controller takes its records to be durable, so it waits until they are.
    fn boot_controllers(&mut self, now: Now) {
        self.has_boots_pending = false;
        for place in 0..self.buses.len() {
            let bus = &mut self.buses[place];
            let Some(epoch) = self.shards[&bus.config.home].epoch().filter(|_| bus.running.is_none()) else {
                continue;
            };
            if !self.disk.is_durable(bus.last_write) {
                self.has_boots_pending = true;
                continue;
            }
            let incarnation = Incarnation { host: self.number, epoch, entropy: draw(&mut self.entropy) };
            bus.boot(&self.settings, incarnation, now, &mut self.tap);
            for (forecast, kind) in bus.held.all() {
                // The controller refuses one that is outdated, and nobody is waiting for that answer.
                let _ = bus.give((forecast, kind, &[]), &self.settings, now, &mut self.tap);
            }
            for (slot, record) in bus.records.clone() {
                self.copy(place, slot, &record, now.instant);
            }
            self.input(place);
        }
    }

    fn tell_terms(&self, place: usize, out: &mut Vec<Output>) {
        let bus = self.buses[place].config.site.bus;
        out.push(Output::Terms(bus, self.terms(bus)));
    }

    /// What may be done to a bus's devices.
    pub fn terms(&self, bus: BusId) -> Terms {
        let Some(Bus { config, running, .. }) = self.place_of(bus).map(|place| &self.buses[place]) else {
            return Terms::ENDED;
        };
        let shard = &self.shards[&config.home];
        if self.write_delay.is_none() && shard.guard != Guard::Standbys {
            return Terms::UNLIMITED;
        }
        shard.terms(running.as_ref().is_some_and(|running| running.is_caught_up))
    }

    /// The sites of a shard.
    pub fn sites(&self, home: HostId) -> impl Iterator<Item = &Site> {
        let places = self.shards.get(&home).into_iter().flat_map(|shard| &shard.places);
        places.map(|&place| &self.buses[place].config.site)
    }

    /// The status of one bus, if its controller is running here, or of all whose controllers are.
    pub fn bus_statuses(
        &self,
        only: Option<BusId>,
        now: Instant,
    ) -> impl Iterator<Item = (&Site, feederwide_controller::Status)> {
        let chosen = self.buses.iter().filter(move |bus| only.is_none_or(|only| only == bus.config.site.bus));
        chosen.filter_map(move |bus| {
            let (shard, controller): (_, &Controller) =
                (&self.shards[&bus.config.home], &bus.running.as_ref()?.controller);
            let mut status = (shard.may_act(now) || shard.is_displaced()).then(|| controller.status(now))?;
            if shard.is_displaced() {
                (status.phase, status.applied, status.held_up_by) = (Phase::Displaced, None, None);
            }
            Some((&bus.config.site, status))
        })
    }

    /// A snapshot for operators.
    pub fn status(&self, now: Instant) -> Status {
        let has_standbys = self.shards.values().any(|shard| shard.guard == Guard::Standbys);
        let failover = has_standbys.then(|| self.failover.status(now));
        let has_waited = |shard: &Shard| {
            self.write_delay
                .is_none_or(|delay| shard.leased_since().is_some_and(|since| since + delay <= now))
        };
        let is_ready = |shard: &Shard| {
            !shard.is_displaced()
                && shard.epoch().map_or(shard.guard == Guard::Standbys, |_| has_waited(shard))
        };
        Status {
            is_ready: !self.has_boots_pending
                && self.shards.values().all(is_ready)
                && failover.as_ref().is_none_or(|failover| failover.stopped().next().is_none()),
            epoch: self
                .buses
                .iter()
                .filter_map(|bus| Some(bus.running.as_ref()?.epoch))
                .max()
                .unwrap_or_default(),
            has_seen_second_copy: self.has_seen_second_copy,
            has_working_disk: self.disk.works(),
            held_sessions: self
                .buses
                .iter()
                .filter(|bus| bus.running.is_none())
                .map(|bus| bus.held.sessions())
                .collect(),
            failover,
        }
    }
}

pub(crate) fn draw<const BYTES: usize>(entropy: &mut blake3::OutputReader) -> [u8; BYTES] {
    let mut bytes = [0; BYTES];
    entropy.fill(&mut bytes);
    bytes
}
