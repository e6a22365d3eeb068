//! The hosts of one run, a stretch of time at a time: from the first boot until the last outcome has reached every live bus.

use crate::changes::{Changes, DueRelease};
use crate::costs::Usage;
use crate::engine::{Engine, Input};
use crate::log::{Entry, HostEvent};
use crate::machine::{Link, unix_time};
use crate::meters::{Erratic, note_false_reading};
use crate::view::{self, Viewer};
use crate::{Error, HostCost, Options, Traffic, Work, orders, placement};
use feederwide_controller::{EventKind, Phase};
use feederwide_faults::LeadIn;
use feederwide_grid::Case;
use feederwide_model::tolerance::DEADLINE;
use feederwide_model::{DeviceId, Instant, METER_INTERVAL, Session};
use feederwide_plant::{Plant, Readings, Sensors};
use feederwide_record::FalseReading;
use std::borrow::Cow;
use std::collections::BTreeSet;
use std::time::Duration;

/// The most virtual time between two hand-overs of the log, which bounds the memory that it takes.
pub(crate) const LONGEST_STRETCH: Duration = Duration::from_secs(5);

/// The longest wait for the controllers to find their centres, and for the last outcome to reach them all.
const LONGEST_WAIT: Duration = Duration::from_secs(900);

/// All that happened in a stretch of time. How a run is cut into stretches does not change it.
pub(crate) struct Stretch {
    pub from: Instant,
    /// The session whose forecasts were issued at its start.
    pub begins: Option<Session>,
    pub log: Vec<Entry>,
}

/// Its times count from the first forecast.
pub(crate) struct Run<'a> {
    /// The forecasts. Those that have not been issued may still be changed.
    pub posed: Cow<'a, Case>,
    /// What each session that has ended cost the links and the hosts.
    pub costs: Vec<(Traffic, Work)>,
    /// What they have cost each machine, if those have several buses.
    pub host_costs: Option<Vec<HostCost>>,
    /// Those that switching calls for.
    pub releases: Vec<DueRelease>,
    period: Duration,
    engine: Engine,
    /// The engine's time at the first forecast.
    origin: Instant,
    /// What happened in the lead-in. It goes on record first, at time 0.
    lead_in: Vec<Entry>,
    /// How many sessions have been issued.
    issued: u32,
    /// When a bus last put a forecast on record. It has until its own deadline to answer for that.
    last_forecast: Instant,
    /// The links' totals at the start of the open session, and at the start of its last fifth.
    bytes_at_start: Vec<u64>,
    bytes_at_tail: Vec<u64>,
    pub(crate) erratic: Option<Erratic<'a>>,
    pub(crate) sensors: Option<Sensors>,
    /// For each device, the extremes that its sensor has shown.
    pub(crate) false_readings: Vec<Vec<FalseReading>>,
    /// A device that has been taken to miss its setpoint on the word of its bad sensor, and in which session.
    pub(crate) misjudged: Option<(DeviceId, Session)>,
}

impl<'a> Run<'a> {
    /// Boots the hosts, and lets them find their centres.
    pub fn boot(case: &'a Case, options: &Options, viewer: &mut Option<Viewer>) -> Result<Self, Error> {
        let (mut engine, bundles) = placement::engine(case, options)?;
        engine.visit(|machine, queue| {
            if !machine.is_spare {
                machine.boot(queue);
                machine.start_clients(queue);
            }
        });
        let early_faults = options.lead_in(case)?;
        let awaits_fleet = early_faults.is_none_or(|lead_in| !lead_in.is_from_boot);
        while awaits_fleet && !is_ready(&mut engine, case) && engine.now() - Instant::default() < LONGEST_WAIT
        {
            let until = engine.now() + LONGEST_STRETCH;
            view::run_until(&mut engine, until, viewer);
        }
        let mut lead_in = Vec::new();
        if let Some(LeadIn { span, .. }) = early_faults {
            engine.visit(|machine, queue| machine.lead_in(span, queue));
            let until = engine.now() + span;
            lead_in = view::run_until(&mut engine, until, viewer);
            // A home's first start is on no other record either, and would excuse what only a restart may.
            let mut started = BTreeSet::new();
            lead_in.retain(|entry| match entry.what {
                HostEvent::LeaseGained { shard, host, .. } => {
                    awaits_fleet || !started.insert(entry.bus) || shard != host
                }
                _ => true,
            });
        }
        // Finding the centres is no session's work.
        engine.take_work();
        engine.visit(|machine, _| machine.usage = Usage::default());
        let Changes { installs, releases } = Changes::plan(case, options, bundles, engine.now())?;
        engine.visit(|_, queue| {
            let machine = queue.host;
            for (at, bundle) in installs.get(&machine).into_iter().flatten() {
                queue.schedule(*at, Input::Install(Box::new(bundle.clone())));
            }
        });
        for (place, order) in orders::drawn(case, options)?.iter().enumerate() {
            for (after, order) in orders::messages(order, unix_time(engine.now(), 0.0)) {
                engine.visit(|machine, queue| {
                    if !machine.is_spare {
                        queue.schedule(
                            queue.now + after,
                            Input::Operator(Some(Box::new((place, order.clone())))),
                        );
                    }
                });
            }
        }
        Ok(Self {
            posed: Cow::Borrowed(case),
            costs: Vec::new(),
            host_costs: options.shares_hosts().then(Vec::new),
            releases,
            period: options.period,
            origin: engine.now(),
            engine,
            issued: 0,
            lead_in,
            last_forecast: Instant::default(),
            bytes_at_start: Vec::new(),
            bytes_at_tail: Vec::new(),
            erratic: Erratic::new(case, options),
            sensors: options.sensors(case),
            false_readings: vec![Vec::new(); case.network().devices().len()],
            misjudged: None,
        })
    }

    /// When the hosts were booted.
    pub fn started_s(&self) -> f64 {
        -self.origin.as_secs_f64()
    }

    pub fn digests(&self) -> crate::Digests {
        self.engine.digests()
    }

    pub fn now(&self) -> Instant {
        self.shown(self.engine.now())
    }

    /// The first session that has not been issued, unless all have.
    pub fn next_session(&self) -> Option<Session> {
        Some(Session(self.issued + 1)).filter(|&session| self.posed.has_session(session))
    }

    /// The session that the next stretch begins with.
    pub fn due_session(&self) -> Option<Session> {
        self.next_session().filter(|_| self.now() == self.end_of_period())
    }

    /// Runs for at most this long. Nothing if the last period is over and no live bus awaits an outcome.
    pub fn next_stretch(&mut self, most: Duration, viewer: &mut Option<Viewer>) -> Option<Stretch> {
        let last_period_ends = Instant::default() + self.period * self.posed.sessions().len() as u32;
        let earliest_end = last_period_ends + (DEADLINE + LONGEST_STRETCH).saturating_sub(self.period);
        let is_open =
            |phase| !matches!(phase, Phase::Idle | Phase::Applied | Phase::LocalControl | Phase::Failed);
        let mut end = self.now() + if self.erratic.is_some() { most.min(METER_INTERVAL) } else { most };
        if self.now() < earliest_end {
            end = end.min(earliest_end);
        } else {
            let is_awaited =
                self.now() < self.last_forecast + DEADLINE || count_buses(&mut self.engine, is_open) > 0;
            if !is_awaited || self.now() >= earliest_end + LONGEST_WAIT {
                return None;
            }
        }
        let stretch = self.stretch(end, viewer);
        let now_s = self.now().as_secs_f64();
        if let Some(readings) = self.erratic.as_mut().map(|erratic| erratic.read(now_s)) {
            self.engine.visit(|machine, queue| machine.measure(&self.posed, readings, queue));
        }
        Some(stretch)
    }

    /// Runs towards `end`, but not past the end of a period.
    pub fn stretch(&mut self, end: Instant, viewer: &mut Option<Viewer>) -> Stretch {
        let (from, begins) = (self.now(), self.due_session());
        if let Some(session) = begins {
            self.issue(session);
        }
        let (period_ends, tail) = (self.end_of_period(), self.period / 5);
        let tail_begins = Instant::default() + (self.period * self.issued).saturating_sub(tail);
        let marks = [tail_begins, period_ends, from + LONGEST_STRETCH];
        let until = marks.into_iter().filter(|&mark| mark > from).fold(end, Instant::min);
        let mut log = view::run_until(&mut self.engine, self.origin + (until - Instant::default()), viewer);
        log.splice(..0, self.lead_in.drain(..));
        for entry in &mut log {
            entry.at = self.shown(entry.at);
            if matches!(&entry.what, HostEvent::Report(event) if event.kind == EventKind::Forecast) {
                self.last_forecast = entry.at;
            }
        }
        if until == tail_begins {
            self.bytes_at_tail = self.link_bytes();
        }
        if until == period_ends {
            let bytes = self.link_bytes();
            let traffic = Traffic::between(&self.bytes_at_start, &self.bytes_at_tail, &bytes, tail);
            self.costs.push((traffic, self.engine.take_work()));
            if let Some(costs) = &mut self.host_costs {
                *costs =
                    HostCost::of_all(&Vec::from_iter(self.engine.machines().map(|machine| &machine.usage)));
            }
        }
        Stretch { from, begins, log }
    }

    /// The meters read this now.
    pub fn measure(&mut self, readings: &Readings) {
        self.engine.visit(|machine, queue| machine.measure(&self.posed, readings, queue));
    }

    /// Any sensors read `plant`, which has been given all that has happened.
    pub fn sense(&mut self, plant: &mut Plant) {
        let now_s = self.now().as_secs_f64();
        let Some(sensors) = &mut self.sensors else { return };
        let readings = sensors.read(now_s, plant.readings_at(now_s));
        let (devices, bad) = (self.posed.network().devices(), sensors.bad_device());
        for (((_, device), shown), extremes) in
            devices.iter().zip(&readings.devices).zip(&mut self.false_readings)
        {
            shown.iter().for_each(|shown| note_false_reading(extremes, device.id, now_s, shown.power));
        }
        if let Some(bad) = bad.map(|bad| devices[bad].1.id).filter(|_| self.misjudged.is_none()) {
            let mut statuses = self.device_statuses().into_iter();
            let is_doubted = statuses.any(|own| {
                let is_beyond_limits = own.problem.is_some_and(|why| why.contains("beyond its limits"));
                own.device == bad && (own.delivery_problem.is_some() || is_beyond_limits)
            });
            self.misjudged = is_doubted.then_some((bad, Session(self.issued)));
        }
        self.measure(&readings);
    }

    /// What the running hosts say of their buses.
    pub fn statuses(&mut self) -> Vec<feederwide_controller::Status> {
        let now = self.engine.now();
        let mut all = Vec::from_iter(self.engine.machines().flat_map(|machine| machine.controllers(now)));
        all.sort_by_key(|status| status.bus);
        all
    }

    /// What the running hosts say of their devices.
    pub fn device_statuses(&mut self) -> Vec<feederwide_supervisor::DeviceStatus> {
        let now = self.engine.now();
        self.engine.machines().flat_map(|machine| machine.device_statuses(now)).collect()
    }

    fn issue(&mut self, session: Session) {
        self.engine.visit(|machine, queue| machine.start_session(&self.posed, session, queue));
        (self.issued, self.bytes_at_start) = (session.0, self.link_bytes());
    }

    fn end_of_period(&self) -> Instant {
        Instant::default() + self.period * self.issued
    }

    /// The bytes so far on each link, both ways together.
    fn link_bytes(&mut self) -> Vec<u64> {
        let mut bytes = vec![None; self.posed.sites().len()];
        let network = self.posed.network();
        (0..bytes.len()).for_each(|bus| bytes[bus] = network.parent(bus).map(|_| 0));
        for (link, wire) in self.engine.machines().flat_map(|machine| &machine.wires) {
            if let &Link::Buses { own, other } = link {
                let child = network.bus_index(own).max(network.bus_index(other)).expect("it is of the case");
                *bytes[child].get_or_insert(0) += wire.sent_bytes;
            }
        }
        bytes.into_iter().flatten().collect()
    }

    fn shown(&self, time: Instant) -> Instant {
        Instant::default() + (time - self.origin)
    }
}

/// Whether every controller has caught up, and could confirm a release at once.
fn is_ready(engine: &mut Engine, case: &Case) -> bool {
    let now = engine.now();
    engine
        .machines()
        .all(|machine| machine.is_spare || machine.status(now).is_some_and(|status| status.is_ready))
        && count_buses(engine, |phase| phase != Phase::Joining) == case.sites().len()
}

/// How many running controllers are in such a phase.
fn count_buses(engine: &mut Engine, is_such: impl Fn(Phase) -> bool) -> usize {
    let now = engine.now();
    let statuses =
        engine.machines().filter(|machine| !machine.is_spare).flat_map(|machine| machine.controllers(now));
    statuses.filter(|status| is_such(status.phase)).count()
}
