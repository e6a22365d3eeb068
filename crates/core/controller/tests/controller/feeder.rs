//! The harness: a chain of buses from a source, whose links, disks and devices each take one tick.

use feederwide_controller::{
    Action, ClockId, Config, Controller, Event, EventKind, ForecastError, ForecastKind, ForecastRecord,
    Forecasts, Key, Method, Order, Phase, Slot, Status, Ticket,
};
use feederwide_model::{
    BusId, Device, DeviceId, DeviceKind, DeviceRange, Edition, Epoch, Fingerprint, Forecast, HostId, Instant,
    Line, Port, Power, Session, Site, UnixTime,
};
use std::collections::BTreeMap;
use std::time::Duration;

pub const BUSES: usize = 6;
const TICK: Duration = Duration::from_millis(1);

pub struct Bus {
    pub controller: Controller,
    pub disk: BTreeMap<Slot, Vec<u8>>,
    pub events: Vec<Event>,
    /// The session that its devices were last given, unless they have been released.
    pub following: Option<Session>,
    /// Whether all that it sends is lost.
    pub muted: bool,
    /// The neighbour whose datagrams do not reach it.
    pub deaf_to: Option<usize>,
    /// The saves that its disk is sitting on, if it has stalled.
    pub stalled: Option<Vec<Ticket>>,
    /// What it starts with the next time.
    pub config: Config,
    /// The name of its host, and by how much that host's wall clock is ahead.
    pub clock: (String, f64),
    /// For how long its monotonic clock has stood still, in all.
    stood_still: Duration,
    is_paused: bool,
    /// The forecast that last awaited the clocks, and when that came.
    early: Option<(ForecastRecord, Instant)>,
}

pub struct Feeder {
    pub now: Instant,
    pub buses: Vec<Bus>,
    pub tick: Duration,
    /// The trees that forecasts name, if not that of the sites which the buses have been given.
    pub named_trees: Option<Vec<Fingerprint>>,
    boots: u128,
    /// When each session's forecast was first offered.
    issued: BTreeMap<Session, UnixTime>,
}

fn site(bus: usize) -> Site {
    let battery = Device {
        cost_p: 40.0,
        cost_pp: 200.0,
        cost_qq: 20.0,
        ..Device::new(DeviceId(bus as u64), DeviceKind::Battery, 0.2)
    };
    let adjacent = [bus.checked_sub(1), Some(bus + 1).filter(|next| *next < BUSES)];
    let (v_min_pu, v_max_pu) = if bus == 0 { (1.0, 1.0) } else { (0.9, 1.1) };
    Site {
        line: (bus > 0).then_some(Line { r_pu: 0.01, x_pu: 0.01, i_max_pu: None }),
        neighbours: adjacent.into_iter().flatten().map(|other| BusId(other as u64)).collect(),
        v_min_pu,
        v_max_pu,
        devices: vec![battery],
        ..Site::new(BusId(bus as u64))
    }
}

pub fn forecast(session: u32) -> Forecast {
    Forecast {
        session: Session(session),
        energy_price: 50.0 + 5.0 * f64::from(session),
        loss_price: 20.0,
        load: Power { p: 0.3, q: 0.1 },
        ranges: vec![DeviceRange { p_ref: 0.0, p_min: -0.15, p_max: 0.15 }],
        ..Forecast::default()
    }
}

/// The port on which `bus` hears the adjacent bus `other`.
pub fn port(bus: usize, other: usize) -> Port {
    usize::from(bus > 0 && other > bus)
}

fn config(bus: usize) -> Config {
    let site = site(bus);
    let keys = site.neighbours.iter().map(|other| Key([other.0.max(site.bus.0) as u8; 32]).into()).collect();
    Config {
        site,
        revision: 0,
        method: Method::Curvature,
        policy: Default::default(),
        keys,
        link_rate_bit_s: None,
        speaks: Default::default(),
        epoch: Epoch(0),
        host: HostId(0),
        same_shard: Vec::new(),
        inner_links: feederwide_controller::InnerLinks::Datagrams,
        is_advisory: true,
    }
}

pub fn boot(bus: usize, disk: &BTreeMap<Slot, Vec<u8>>, entropy: u128, now: Instant) -> Controller {
    boot_with(&config(bus), disk, entropy, now)
}

fn boot_with(config: &Config, disk: &BTreeMap<Slot, Vec<u8>>, entropy: u128, now: Instant) -> Controller {
    let config = Config { epoch: Epoch(entropy as u64), ..config.clone() };
    let saved = disk.clone().into_iter().filter(|(slot, _)| *slot != Slot::Forecasts).collect();
    Controller::boot(config, saved, entropy.to_le_bytes(), now)
}

/// What a wall clock that is `ahead_s` wrong shows.
pub fn wall_clock(now: Instant, ahead_s: f64) -> UnixTime {
    UnixTime::from_secs_f64(1.8e9 + now.as_secs_f64() + ahead_s)
}

impl Bus {
    /// What its host keeps for it.
    pub fn forecasts(&self) -> Forecasts {
        self.disk
            .get(&Slot::Forecasts)
            .and_then(|record| Forecasts::open(self.config.site.bus, record))
            .unwrap_or_default()
    }

    /// Gives a forecast as a host does. One that is given again `arrived` earlier.
    fn give(
        &mut self,
        record: ForecastRecord,
        arrived: Option<Instant>,
        now: Instant,
    ) -> Result<(), ForecastError> {
        let is_early = |why: &ForecastError| matches!(why, ForecastError::FromTheFuture(_));
        let (own_now, own_arrived) = (self.monotonic(now), arrived.map(|at| self.monotonic(at)));
        let controller = self.read_wall_clock(now);
        let taken = match own_arrived {
            Some(arrived) => controller.on_held_forecast(own_now, arrived, record.clone()),
            None => controller.on_forecast(own_now, record.clone()),
        };
        if taken.as_ref().is_err_and(|why| why.awaits_clocks() || is_early(why)) {
            self.early = Some((record.clone(), arrived.unwrap_or(now)));
        }
        if arrived.is_none() && matches!(taken, Err(ForecastError::Undated)) {
            assert_eq!(
                self.controller.status(own_now).clock_error_s,
                None,
                "it knows the time, so it can date a forecast"
            );
        }
        if matches!(taken, Ok(()) | Err(ForecastError::Undated)) {
            let mut kept = self.forecasts();
            kept.keep(record, wall_clock(now, 0.0));
            self.disk.insert(Slot::Forecasts, kept.seal(self.config.site.bus));
            return Ok(());
        }
        taken
    }

    fn poll(&mut self, now: Instant, out: &mut Vec<Action>) -> Option<Instant> {
        if self.is_paused {
            return None;
        }
        if let Some((record, arrived)) = self.early.take() {
            let _ = self.give(record, Some(arrived), now);
        }
        let own_now = self.monotonic(now);
        self.read_wall_clock(now).poll(own_now, out).map(|wake| wake + self.stood_still)
    }

    fn monotonic(&self, now: Instant) -> Instant {
        Instant::default() + (now - Instant::default()).saturating_sub(self.stood_still)
    }

    fn read_wall_clock(&mut self, now: Instant) -> &mut Controller {
        let (host, ahead_s) = &self.clock;
        self.controller.set_wall_clock(
            self.monotonic(now),
            ClockId::of_host(host),
            wall_clock(now, *ahead_s),
        );
        &mut self.controller
    }
}

impl Feeder {
    /// A feeder that has applied this many sessions, and has settled.
    pub fn after(sessions: u32) -> Self {
        let now = Instant::default();
        let new_bus = |bus| Bus {
            controller: boot(bus, &BTreeMap::new(), 0, now),
            disk: BTreeMap::new(),
            events: Vec::new(),
            following: None,
            muted: false,
            deaf_to: None,
            stalled: None,
            config: config(bus),
            clock: (bus.to_string(), 0.0),
            stood_still: Duration::ZERO,
            is_paused: false,
            early: None,
        };
        let mut feeder = Self {
            now,
            buses: (0..BUSES).map(new_bus).collect(),
            tick: TICK,
            named_trees: None,
            boots: 0,
            issued: BTreeMap::new(),
        };
        feeder.run(1.0);
        for session in 1..=sessions {
            feeder.run_session(session, 70.0);
            assert!(feeder.is_applying(session));
        }
        feeder
    }

    pub fn offer(&mut self, session: u32, buses: impl IntoIterator<Item = usize>) {
        for bus in buses {
            match self.give(bus, forecast(session)) {
                // Until it has heard other clocks, it cannot tell that its own is behind.
                Err(ForecastError::SeemsEarly(_))
                    if self.buses[bus].clock.1 < 0.0 && self.status(bus).clock_error_s.is_none() => {}
                taken => taken.unwrap(),
            }
        }
    }

    /// Offers `session` to every bus, and runs for this long.
    pub fn run_session(&mut self, session: u32, seconds: f64) {
        self.offer(session, 0..BUSES);
        self.run(seconds);
    }

    pub fn offer_to_all_but(&mut self, session: u32, skipped: usize) {
        self.offer(session, (0..BUSES).filter(|&bus| bus != skipped));
    }

    /// Gives one bus any forecast, with the time at which its session was first offered.
    pub fn give(&mut self, bus: usize, forecast: Forecast) -> Result<(), ForecastError> {
        let issued = self.issue(forecast.session);
        self.give_issued(bus, ForecastKind::Real, forecast, issued)
    }

    /// Gives one bus its usual forecast, as a part of this table.
    pub fn give_edition(&mut self, bus: usize, session: u32, edition: Edition) -> Result<(), ForecastError> {
        let (issued, trees) = (self.issue(Session(session)), self.provisioned_trees());
        let bus = &mut self.buses[bus];
        let record =
            ForecastRecord::new(&bus.config.site, ForecastKind::Real, issued, trees, forecast(session));
        bus.give(ForecastRecord { edition, ..record }, None, self.now)
    }

    pub fn give_issued(
        &mut self,
        bus: usize,
        kind: ForecastKind,
        forecast: Forecast,
        issued: UnixTime,
    ) -> Result<(), ForecastError> {
        let (trees, bus) =
            (self.named_trees.clone().unwrap_or(self.provisioned_trees()), &mut self.buses[bus]);
        let record = ForecastRecord::new(&bus.config.site, kind, issued, trees, forecast);
        bus.give(record, None, self.now)
    }

    fn provisioned_trees(&self) -> Vec<Fingerprint> {
        let sites = Vec::from_iter(self.buses.iter().map(|bus| bus.config.site.clone()));
        Fingerprint::of_trees(&sites).into_iter().flatten().collect()
    }

    /// Of the sites that the buses have been given, whether they have started with them or not.
    pub fn provisioned(&self) -> Fingerprint {
        self.buses.iter().map(|bus| Fingerprint::of(&bus.config.site)).reduce(Fingerprint::plus).unwrap()
    }

    /// When `session` was issued, which is now unless it was earlier.
    pub fn issue(&mut self, session: Session) -> UnixTime {
        *self.issued.entry(session).or_insert(wall_clock(self.now, 0.0))
    }

    /// Offers `session` to every bus, and says whether all apply it soon.
    pub fn commits(&mut self, session: u32) -> bool {
        self.run_session(session, 5.0);
        self.is_applying(session)
    }

    pub fn restart_with_empty_disk(&mut self, bus: usize) {
        self.buses[bus].disk.clear();
        self.restart(bus);
    }

    pub fn status(&self, bus: usize) -> Status {
        self.buses[bus].controller.status(self.buses[bus].monotonic(self.now))
    }

    pub fn restart(&mut self, bus: usize) {
        self.boots += 1;
        let own_now = self.buses[bus].monotonic(self.now);
        self.buses[bus].controller =
            boot_with(&self.buses[bus].config, &self.buses[bus].disk, self.boots, own_now);
        let held = self.buses[bus].forecasts();
        self.buses[bus].controller.recall(&held);
        for record in held.iter() {
            let _ = self.buses[bus].give(record.clone(), Some(self.now), self.now);
        }
    }

    pub fn is_applying(&self, session: u32) -> bool {
        let mut statuses = self.buses.iter().map(|bus| bus.controller.status(bus.monotonic(self.now)));
        statuses.all(|status| status.phase == Phase::Applied && status.session == Session(session))
    }

    pub fn reported(&self, bus: usize, kind: EventKind, session: u32) -> Option<&Event> {
        self.buses[bus].events.iter().find(|event| event.kind == kind && event.session == Session(session))
    }

    pub fn reporters(&self, kind: EventKind, session: u32) -> Vec<usize> {
        (0..BUSES).filter(|&bus| self.reported(bus, kind, session).is_some()).collect()
    }

    /// Why `bus` says that `session` has failed.
    pub fn failure(&self, bus: usize, session: u32) -> &str {
        self.reported(bus, EventKind::Failed, session).and_then(|event| event.reason.as_deref()).unwrap()
    }

    pub fn run(&mut self, seconds: f64) {
        self.watch(seconds, |_| {});
    }

    /// Runs while these `buses` and their monotonic clocks stand still.
    pub fn pause(&mut self, buses: &[usize], seconds: f64) {
        let since = self.now;
        buses.iter().for_each(|&bus| self.buses[bus].is_paused = true);
        self.run(seconds);
        for &bus in buses {
            self.buses[bus].is_paused = false;
            self.buses[bus].stood_still += self.now - since;
        }
    }

    /// Makes the monotonic clocks of these `buses` jump forward by all that they have lost in pauses.
    pub fn leap(&mut self, buses: &[usize]) {
        buses.iter().for_each(|&bus| self.buses[bus].stood_still = Duration::ZERO);
    }

    /// Runs, and shows the feeder to `check` after every tick.
    pub fn watch(&mut self, seconds: f64, mut check: impl FnMut(&Self)) {
        let stop = self.now + Duration::from_secs_f64(seconds);
        while self.now < stop {
            let mut actions = vec![Vec::new(); BUSES];
            let polled = self.buses.iter_mut().zip(&mut actions);
            let wake = polled.filter_map(|(bus, out)| bus.poll(self.now, out)).fold(stop, Instant::min);
            check(self);
            self.now = if actions.iter().all(Vec::is_empty) { wake } else { self.now + self.tick };
            for (bus, actions) in actions.into_iter().enumerate() {
                actions.into_iter().for_each(|action| self.perform(bus, action));
            }
        }
    }

    fn perform(&mut self, index: usize, action: Action) {
        let bus = &mut self.buses[index];
        match action {
            Action::Transmit { .. } if bus.muted => {}
            Action::Transmit { port: out, datagram, .. } => {
                let other = bus.config.site.neighbours[out].0 as usize;
                let other = &mut self.buses[other];
                let back = other.config.site.neighbours.iter().position(|bus| *bus == BusId(index as u64));
                if let Some(port) = back.filter(|_| !other.is_paused && other.deaf_to != Some(index)) {
                    _ = other.controller.on_datagram(other.monotonic(self.now), port, &datagram);
                }
            }
            Action::Save { ticket, slot, record } => match &mut bus.stalled {
                Some(tickets) => tickets.push(ticket),
                None => {
                    bus.disk.insert(slot, record);
                    bus.controller.on_done(ticket);
                }
            },
            Action::Command { ticket, order, .. } => {
                bus.following = if let Order::Apply { session, .. } = order { Some(session) } else { None };
                bus.controller.on_done(ticket)
            }
            Action::Sequel(..)
            | Action::Shed(_)
            | Action::Allow(_)
            | Action::Limit(..)
            | Action::ProbeDevices
            | Action::HandOver(_)
            | Action::AwaitTurn(..) => {}
            Action::Report(event) => {
                let mut held = bus.forecasts();
                if held.note_report(&event) {
                    bus.disk.insert(Slot::Forecasts, held.seal(bus.config.site.bus));
                }
                bus.events.push(event);
            }
        }
    }
}
