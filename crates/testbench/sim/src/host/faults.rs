//! How faults begin and end at a host.
//!
//! Every fault belongs to one bus and is set off by the clock or by that bus's own events, so faults need no
//! contact between regions.

use super::{Detour, HANDLING, Host};
use crate::engine::{Agenda, Input};
use crate::log::{HostEvent, Outage};
use feederwide_controller::EventKind;
use feederwide_faults::{Delivery, Direction, DiskDamage, Effect, Strike, Trigger};
use feederwide_model::tolerance::DEADLINE;
use feederwide_model::{Forecast, Instant, Session};
use rand::Rng;
use std::time::Duration;

/// The most datagrams that one host records for a replay.
const RECORDING_DATAGRAMS: usize = 512;

#[derive(Debug, Default)]
pub(super) struct Faults {
    pub now: Conditions,
    /// Until when a straggler is busy with its last poll.
    pub busy_until: Instant,
    strikes: Vec<(Strike, Stage)>,
    /// Datagrams to be replayed, each with the host and port it was for.
    recording: Vec<(u32, u32, Vec<u8>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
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
    pub disk_full: bool,
    pub sync: Duration,
    pub duplicating: bool,
    pub recording: bool,
}

impl Faults {
    /// Notes a datagram that is on its way to `host`.
    pub fn overhear(&mut self, host: u32, port: u32, bytes: &[u8]) {
        if self.now.recording && self.recording.len() < RECORDING_DATAGRAMS {
            self.recording.push((host, port, bytes.to_vec()));
        }
    }

    fn active(&self) -> impl Iterator<Item = Effect> {
        self.strikes.iter().filter(|(_, stage)| *stage == Stage::Active).map(|(strike, _)| strike.effect)
    }

    fn conditions(&self) -> Conditions {
        let mut all = Conditions::default();
        for effect in self.active() {
            match effect {
                Effect::Kill { .. } => all.dead = true,
                Effect::Pause {} => all.paused = true,
                Effect::Straggle { factor } => all.slowdown = Some(factor),
                Effect::ClockSkew { ppm } => all.skew_ppm = ppm,
                Effect::DiskFull {} => all.disk_full = true,
                Effect::DiskSlow { sync_s } => all.sync = all.sync.max(Duration::from_secs_f64(sync_s)),
                Effect::Duplicate {} => all.duplicating = true,
                Effect::Replay {} => all.recording = true,
                Effect::ClockStep { .. }
                | Effect::Cut { .. }
                | Effect::Loss { .. }
                | Effect::Delay { .. }
                | Effect::Forecast { .. } => {}
            }
        }
        all
    }
}

impl Conditions {
    fn outage(&self) -> Option<Outage> {
        self.dead.then_some(Outage::Kill).or(self.paused.then_some(Outage::Pause))
    }
}

impl Host {
    pub fn plan_faults(&mut self, strikes: &[Strike]) {
        if strikes.iter().any(|strike| strike.effect == Effect::Kill { disk: DiskDamage::Old }) {
            self.disk.keep_backups();
        }
        if !strikes.iter().any(|strike| matches!(strike.effect, Effect::Kill { .. })) {
            self.disk.make_write_only();
        }
        self.faults.strikes = strikes.iter().map(|&strike| (strike, Stage::Dormant)).collect();
    }

    /// Sends a session's forecast on its way, and sets off the faults that wait for the session.
    pub fn start_session(&mut self, forecast: &Forecast, now: Instant, agenda: &mut Agenda) {
        let mut waits = vec![Duration::ZERO];
        for index in 0..self.faults.strikes.len() {
            let (strike, _) = self.faults.strikes[index];
            match strike.effect {
                _ if strike.session != forecast.session => {}
                Effect::Forecast { delivery: Delivery::Late } => waits = Vec::from_iter(strike.lasts),
                Effect::Forecast { delivery: Delivery::Twice } => {
                    waits.push(strike.lasts.unwrap_or_default())
                }
                Effect::Forecast { delivery: Delivery::Never } => waits.clear(),
                _ if strike.on == Trigger::Start => {
                    self.schedule(now + strike.after, Input::FaultBegins(index), agenda)
                }
                _ => self.faults.strikes[index].1 = Stage::Armed(now + DEADLINE),
            }
        }
        for wait in waits {
            self.schedule(now + wait, Input::Forecast(Box::new(forecast.clone()), now), agenda);
        }
    }

    /// The controller has just reported an event. A fault with no wait strikes before its next action.
    pub(super) fn set_off_faults(
        &mut self,
        kind: EventKind,
        session: Session,
        now: Instant,
        agenda: &mut Agenda,
    ) {
        let Some(trigger) = Trigger::pulled_by(kind) else { return };
        for index in 0..self.faults.strikes.len() {
            let (strike, stage) = self.faults.strikes[index];
            if (strike.on, strike.session) == (trigger, session)
                && matches!(stage, Stage::Armed(until) if now <= until)
            {
                self.faults.strikes[index].1 = Stage::Dormant;
                if strike.after.is_zero() {
                    self.begin_fault(index, now, agenda);
                } else {
                    self.schedule(now + strike.after, Input::FaultBegins(index), agenda);
                }
            }
        }
    }

    pub(super) fn begin_fault(&mut self, index: usize, now: Instant, agenda: &mut Agenda) {
        let (strike, _) = self.faults.strikes[index];
        match strike.effect {
            Effect::Kill { disk } => self.kill(disk),
            Effect::ClockStep { by_s } => self.clock.step(by_s, now),
            _ => {}
        }
        if let Some(lasts) = strike.lasts {
            self.schedule(now + lasts, Input::FaultEnds(index), agenda);
        }
        self.enter(index, Stage::Active, now, agenda);
    }

    pub(super) fn end_fault(&mut self, index: usize, now: Instant, agenda: &mut Agenda) {
        self.enter(index, Stage::Dormant, now, agenda);
        if !self.faults.now.recording {
            self.replay(now, agenda);
        }
        if self.controller.is_none() && !self.faults.now.dead {
            self.boot(now, agenda);
        }
        self.begin_sync(now, agenda);
    }

    fn kill(&mut self, damage: DiskDamage) {
        self.controller = None;
        self.incarnation += 1;
        self.timer = None;
        self.backlog.clear();
        self.disk.crash(damage, &mut self.random);
    }

    /// Moves a strike on, and brings the host into line with the faults that are active then.
    fn enter(&mut self, index: usize, stage: Stage, now: Instant, agenda: &mut Agenda) {
        let before = self.faults.now;
        self.faults.strikes[index].1 = stage;
        self.faults.now = self.faults.conditions();
        self.clock.set_skew(self.faults.now.skew_ppm, now);
        self.impair_wires();
        if before.outage() != self.faults.now.outage() {
            let changes = [before.outage().map(HostEvent::Up), self.faults.now.outage().map(HostEvent::Down)];
            changes.into_iter().flatten().for_each(|change| self.log(now, change, agenda));
        }
    }

    fn impair_wires(&mut self) {
        for (wire, &other) in self.wires.iter_mut().zip(&self.config.site.neighbours) {
            let mut loss = self.place.links.loss();
            (wire.deaf, wire.detour) = (false, Detour::default());
            for effect in self.faults.active() {
                match effect {
                    Effect::Loss { share } => loss = loss.max(share),
                    Effect::Cut { neighbour, direction } if neighbour.is_none_or(|only| only == other) => {
                        wire.deaf |= direction != Direction::Out;
                        loss = if direction == Direction::In { loss } else { 1.0 };
                    }
                    Effect::Delay { neighbour, by_s, jitter_s }
                        if neighbour.is_none_or(|only| only == other) =>
                    {
                        wire.detour.least_s += by_s;
                        wire.detour.jitter_s += jitter_s;
                    }
                    _ => {}
                }
            }
            wire.channel.set_loss(loss);
        }
    }

    fn replay(&mut self, now: Instant, agenda: &mut Agenda) {
        for (host, port, bytes) in std::mem::take(&mut self.faults.recording) {
            let delay = self.place.links.floor()
                + HANDLING
                + Duration::from_millis(self.random.random_range(0..2000));
            self.cause(now + delay, host, Input::Datagram { port, bytes }, agenda);
        }
    }
}
