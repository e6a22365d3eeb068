//! How faults begin and end at a host.
//!
//! Every fault belongs to one bus or one machine, and is set off by the clock or by that bus's own events, so faults
//! need no contact between regions.

use super::wire::Detour;
use super::{HANDLING, Host, Wire};
use crate::engine::{EventQueue, Input, Origin};
use crate::log::{HostEvent, Outage};
use feederwide_channel::Profile;
use feederwide_controller::EventKind;
use feederwide_controller::{ForecastKind, ForecastRecord};
use feederwide_faults::{Delivery, Direction, DiskDamage, Effect, ScheduledFault, Trigger};
use feederwide_model::tolerance::DEADLINE;
use feederwide_model::{BusId, Forecast, Instant, Session};
use rand::Rng;
use std::time::Duration;

/// The most datagrams that one host records for a replay.
const RECORDING_DATAGRAMS: usize = 512;

#[derive(Debug, Default)]
pub(super) struct Faults {
    pub now: Conditions,
    /// Until when a straggler is busy with its last poll.
    pub busy_until: Instant,
    scheduled_faults: Vec<(ScheduledFault, Stage)>,
    /// Datagrams to be replayed, each with the host and port it was for.
    recording: Vec<(u32, u32, Vec<u8>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    Dormant,
    /// Its trigger sets it off until this time.
    Armed(Instant),
    Active,
}

/// What the active faults add up to, apart from what they do to each link.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Conditions {
    pub dead: bool,
    pub paused: bool,
    pub slowdown: Option<f64>,
    pub skew_ppm: f64,
    pub wall_clock_error_s: f64,
    pub disk_full: bool,
    pub sync: Duration,
    pub duplicating: bool,
    pub recording: bool,
}

impl Faults {
    pub fn new(scheduled_faults: &[ScheduledFault]) -> Self {
        Self {
            scheduled_faults: scheduled_faults.iter().map(|&scheduled| (scheduled, Stage::Dormant)).collect(),
            ..Self::default()
        }
    }

    pub fn scheduled(&self, index: usize) -> ScheduledFault {
        self.scheduled_faults[index].0
    }

    /// Arms the scheduled faults that wait for an event of `session`. Returns those that wait for a time, with that time.
    pub fn arm(&mut self, session: Session, now: Instant) -> Vec<(usize, Instant)> {
        let mut timed = Vec::new();
        for (index, (scheduled, stage)) in self.scheduled_faults.iter_mut().enumerate() {
            match scheduled.on {
                _ if scheduled.session != session || matches!(scheduled.effect, Effect::Forecast { .. }) => {}
                Trigger::Start => timed.push((index, now + scheduled.after)),
                _ => *stage = Stage::Armed(now + DEADLINE),
            }
        }
        timed
    }

    /// After what waits the forecast of `session` arrives: usually once, at once.
    fn forecast_waits(&self, session: Session) -> Vec<Duration> {
        let mut waits = vec![Duration::ZERO];
        for (scheduled, _) in
            self.scheduled_faults.iter().filter(|(scheduled, _)| scheduled.session == session)
        {
            match scheduled.effect {
                Effect::Forecast { delivery: Delivery::Late } => waits = Vec::from_iter(scheduled.lasts),
                Effect::Forecast { delivery: Delivery::Twice } => {
                    waits.push(scheduled.lasts.unwrap_or_default())
                }
                Effect::Forecast { delivery: Delivery::Never } => waits.clear(),
                _ => {}
            }
        }
        waits
    }

    /// Moves a scheduled fault on.
    pub fn enter(&mut self, index: usize, stage: Stage) {
        self.scheduled_faults[index].1 = stage;
        self.now = self.conditions();
    }

    /// Brings a wire into line with the active faults. It leads to the bus `other`, or else to a machine.
    pub fn impair(&self, wire: &mut Wire, other: Option<BusId>, links: Profile) {
        let mut loss = links.loss();
        (wire.deaf, wire.detour) = (false, Detour::default());
        let is_spared = wire.is_internal;
        for scheduled in self.active().filter(|scheduled| !(is_spared && scheduled.is_machine_wide())) {
            match scheduled.effect {
                Effect::Loss { share } => loss = loss.max(share),
                Effect::Cut { neighbour, direction } if neighbour.is_none() || neighbour == other => {
                    wire.deaf |= direction != Direction::Out;
                    loss = if direction == Direction::In { loss } else { 1.0 };
                }
                Effect::Delay { neighbour, by_s, jitter_s } if neighbour.is_none() || neighbour == other => {
                    wire.detour.least_s += by_s;
                    wire.detour.jitter_s += jitter_s;
                }
                _ => {}
            }
        }
        wire.channel.set_loss(loss);
    }

    /// Once the recording has ended, delivers it all again, some time after `earliest`.
    pub fn replay(
        &mut self,
        earliest: Instant,
        random: &mut impl Rng,
        origin: &mut Origin,
        queue: &mut EventQueue,
    ) {
        if self.now.recording {
            return;
        }
        for (actor, port, bytes) in std::mem::take(&mut self.recording) {
            let delay = HANDLING + Duration::from_millis(random.random_range(0..2000));
            origin.post(earliest + delay, actor, Input::Datagram { port, bytes }, queue);
        }
    }

    /// How long something takes that a healthy machine does in the time given.
    pub fn slowed(&self, healthy: Duration) -> Duration {
        self.now.slowdown.map_or(healthy, |factor| healthy.mul_f64(factor))
    }

    /// Notes a datagram that is on its way to `host`.
    pub fn overhear(&mut self, host: u32, port: u32, bytes: &[u8]) {
        if self.now.recording && self.recording.len() < RECORDING_DATAGRAMS {
            self.recording.push((host, port, bytes.to_vec()));
        }
    }

    fn active(&self) -> impl Iterator<Item = ScheduledFault> {
        self.scheduled_faults
            .iter()
            .filter(|(_, stage)| *stage == Stage::Active)
            .map(|&(scheduled, _)| scheduled)
    }

    fn conditions(&self) -> Conditions {
        let mut all = Conditions::default();
        for scheduled in self.active() {
            match scheduled.effect {
                Effect::Kill { .. } => all.dead = true,
                Effect::Pause {} => all.paused = true,
                Effect::Straggle { factor } => all.slowdown = Some(factor),
                Effect::ClockSkew { ppm } => all.skew_ppm = ppm,
                Effect::WallClock { ahead_s } => all.wall_clock_error_s = ahead_s,
                Effect::DiskFull {} => all.disk_full = true,
                Effect::DiskSlow { sync_s } => all.sync = all.sync.max(Duration::from_secs_f64(sync_s)),
                Effect::Duplicate {} => all.duplicating = true,
                Effect::Replay {} => all.recording = true,
                Effect::ClockStep { .. }
                | Effect::Cut { .. }
                | Effect::Loss { .. }
                | Effect::Delay { .. }
                | Effect::Unreachable {}
                | Effect::Forecast { .. } => {}
            }
        }
        all
    }
}

impl Conditions {
    pub fn outage(&self) -> Option<Outage> {
        self.dead.then_some(Outage::Kill).or(self.paused.then_some(Outage::Pause))
    }
}

impl Host {
    pub fn plan_faults(&mut self, scheduled_faults: &[ScheduledFault]) {
        if scheduled_faults.iter().any(|scheduled| scheduled.effect == Effect::Kill { disk: DiskDamage::Old })
        {
            self.disk.keep_backups();
        }
        if self.candidacy.is_none()
            && !scheduled_faults.iter().any(|scheduled| matches!(scheduled.effect, Effect::Kill { .. }))
        {
            self.disk.make_write_only();
        }
        self.faults = Faults::new(scheduled_faults);
    }

    /// Sets off the faults that begin with a session, and arms those that wait for an event of it.
    pub fn start_session(&mut self, session: Session, now: Instant, queue: &mut EventQueue) {
        for (index, at) in self.faults.arm(session, now) {
            self.schedule(at, Input::FaultBegins(index), queue);
        }
    }

    /// Sends a session's forecast on its way to every machine that can run the bus.
    pub fn send_forecast(&mut self, forecast: &Forecast, now: Instant, queue: &mut EventQueue) {
        let record = self.record(ForecastKind::Real, forecast, now);
        for wait in self.faults.forecast_waits(forecast.session) {
            self.post_to_candidates(now + wait, || Input::Forecast(record.clone()), queue);
        }
    }

    /// Likewise for a provisional forecast, which no fault holds up.
    pub fn send_provisional_forecast(&mut self, forecast: &Forecast, now: Instant, queue: &mut EventQueue) {
        let record = self.record(ForecastKind::Provisional, forecast, now);
        self.post_to_candidates(now, || Input::Forecast(record.clone()), queue);
    }

    fn record(&self, kind: ForecastKind, forecast: &Forecast, now: Instant) -> Box<ForecastRecord> {
        let (issued, trees) = (super::unix_time(now, 0.0), Vec::from_iter(self.place.tree));
        Box::new(ForecastRecord::new(&self.config.site, kind, issued, trees, forecast.clone()))
    }

    fn post_to_candidates(&mut self, at: Instant, input: impl Fn() -> Input, queue: &mut EventQueue) {
        let actors =
            if self.candidacy.is_some() { self.candidates().to_vec() } else { vec![self.place.actor] };
        actors.into_iter().for_each(|actor| self.origin.post(at, actor, input(), queue));
    }

    /// The controller has just reported an event. A fault with no wait hits before its next action.
    pub(super) fn set_off_faults(
        &mut self,
        kind: EventKind,
        session: Session,
        now: Instant,
        queue: &mut EventQueue,
    ) {
        let Some(trigger) = Trigger::pulled_by(kind) else { return };
        for index in 0..self.faults.scheduled_faults.len() {
            let (scheduled, stage) = self.faults.scheduled_faults[index];
            if (scheduled.bus, scheduled.on, scheduled.session) == (self.place.bus, trigger, session)
                && matches!(stage, Stage::Armed(until) if now <= until)
            {
                self.faults.scheduled_faults[index].1 = Stage::Dormant;
                let machine = self
                    .candidacy
                    .as_ref()
                    .filter(|_| scheduled.is_machine_wide())
                    .map(|own| own.machine.clone());
                for actor in machine.unwrap_or_default().filter(|&actor| actor != self.place.actor) {
                    self.origin.post(now + scheduled.after, actor, Input::FaultBegins(index), queue);
                }
                if scheduled.after.is_zero() {
                    self.begin_fault(index, now, queue);
                } else {
                    self.schedule(now + scheduled.after, Input::FaultBegins(index), queue);
                }
            }
        }
    }

    pub(super) fn begin_fault(&mut self, index: usize, now: Instant, queue: &mut EventQueue) {
        let (scheduled, _) = self.faults.scheduled_faults[index];
        match scheduled.effect {
            Effect::Kill { disk } => self.kill(disk),
            Effect::ClockStep { by_s } => self.clock.step(by_s, now),
            _ => {}
        }
        if let Some(lasts) = scheduled.lasts {
            self.schedule(now + lasts, Input::FaultEnds(index), queue);
        }
        self.enter(index, Stage::Active, now, queue);
    }

    pub(super) fn end_fault(&mut self, index: usize, now: Instant, queue: &mut EventQueue) {
        self.enter(index, Stage::Dormant, now, queue);
        self.faults.replay(now + self.place.links.min_delay(), &mut self.random, &mut self.origin, queue);
        if self.controller.is_none() && !self.faults.now.dead {
            self.power_on(now, queue);
        }
        self.begin_sync(now, queue);
    }

    pub(super) fn kill(&mut self, damage: DiskDamage) {
        (self.controller, self.driver) = (None, None);
        self.incarnation += 1;
        self.timer = None;
        self.backlog.clear();
        self.disk.crash(damage, &mut self.random);
    }

    /// Moves a scheduled fault on, and brings the host into line with the faults that are active then.
    fn enter(&mut self, index: usize, stage: Stage, now: Instant, queue: &mut EventQueue) {
        let before = self.faults.now;
        self.faults.enter(index, stage);
        self.cut_off_device(self.faults.scheduled(index), stage == Stage::Active, now, queue);
        self.clock.set_skew(self.faults.now.skew_ppm, now);
        for (wire, &other) in self.wires.iter_mut().zip(&self.config.site.neighbours) {
            self.faults.impair(wire, Some(other), self.place.links);
        }
        if self.candidacy.is_some() {
            self.follow_lease(now, queue);
        } else if before.outage() != self.faults.now.outage() {
            let changes = [before.outage().map(HostEvent::Up), self.faults.now.outage().map(HostEvent::Down)];
            changes.into_iter().flatten().for_each(|change| self.log(now, change, queue));
        }
    }
}
