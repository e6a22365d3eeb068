//! How faults begin and end at a machine.
//!
//! Every fault belongs to one bus or one machine, and is set off by the clock or by that bus's own events, so faults
//! need no contact between regions.

use super::wire::{End, Impairment};
use super::{Bus, HANDLING, Machine, Wire};
use crate::Bug;
use crate::engine::{EventQueue, Input};
use crate::log::{HostEvent, Outage};
use feederwide_channel::Profile;

use feederwide_faults::{Change, Delivery, Direction, DiskDamage, Effect, ScheduledFault, Trigger};
use feederwide_host::{BusConfig, Config};
use feederwide_model::tolerance::DEADLINE;
use feederwide_model::{BusId, HostId, Instant, Session};
use rand::Rng;
use std::time::Duration;

/// The most datagrams that one machine records for a replay.
const RECORDING_DATAGRAMS: usize = 512;

/// The revision of the change that an old bundle is from before. It takes as many bytes as a real one.
pub(super) const EARLIER_CHANGE: u64 = 1 << 40;

/// By how much a mistyped session number is too high.
const TYPO: u32 = 1_000_000;

/// The session of the case that a number stands for, mistyped or not. The record and its checks know only these.
pub(super) fn meant(Session(number): Session) -> Session {
    Session(number % TYPO)
}

/// Whether a fault at one bus is felt at all the others of its host. An old bundle differs only at that bus.
pub(crate) fn hits_other_buses(fault: &ScheduledFault) -> bool {
    fault.is_machine_wide() && !matches!(fault.effect, Effect::OldBundle { .. })
}

#[derive(Debug, Default)]
pub(super) struct Faults {
    pub now: Conditions,
    /// Until when a straggler is busy with its last poll.
    pub busy_until: Instant,
    /// Whether the machine runs a former copy, and that is cut off.
    pub is_isolated: bool,
    all: Vec<(ScheduledFault, Stage)>,
    /// Datagrams to be replayed, each with where it went.
    recording: Vec<(End, Vec<u8>)>,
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
    pub wall_clock_error_s: f64,
    pub disk_full: bool,
    pub sync: Duration,
    pub recording: bool,
    /// Whether its modem is dead.
    pub cut_off: bool,
    has_cut_path: bool,
}

impl Faults {
    pub fn new(scheduled_faults: &[ScheduledFault]) -> Self {
        let all = scheduled_faults.iter().map(|&scheduled| (scheduled, Stage::Dormant)).collect();
        Self { all, ..Self::default() }
    }

    /// Schedules the faults of `session` that wait for a time, and arms those that wait for an event.
    pub fn arm(&mut self, session: Session, queue: &mut EventQueue) {
        for (index, (scheduled, stage)) in self.all.iter_mut().enumerate() {
            match scheduled.on {
                _ if scheduled.session != session || matches!(scheduled.effect, Effect::Forecast { .. }) => {}
                Trigger::Start if *stage == Stage::Active => {}
                Trigger::Start => queue.schedule(queue.now + scheduled.after, Input::FaultBegins(index)),
                _ => *stage = Stage::Armed(queue.now + DEADLINE),
            }
        }
    }

    /// After what waits the forecast of `session` arrives at the bus with this index in the case: usually once, at once.
    pub fn forecast_waits(&self, bus: usize, session: Session) -> Vec<Duration> {
        let mut waits = vec![Duration::ZERO];
        for scheduled in self.at(bus, session) {
            let Effect::Forecast { delivery } = scheduled.effect else { continue };
            match delivery {
                Delivery::Late => waits = Vec::from_iter(scheduled.lasts),
                Delivery::Twice => waits.push(scheduled.lasts.unwrap_or_default()),
                Delivery::Never => waits.clear(),
            }
        }
        waits
    }

    /// The number that this forecast bears.
    pub fn number_of(&self, bus: usize, session: Session) -> Session {
        let is_mistyped = self.at(bus, session).any(|fault| fault.effect == Effect::MistypedNumber {});
        if is_mistyped { Session(session.0 + TYPO) } else { session }
    }

    /// By how many seconds its time of issue is too late.
    pub fn issue_error_s(&self, bus: usize, session: Session) -> f64 {
        let error_s = |fault: &ScheduledFault| match fault.effect {
            Effect::WrongIssueTime { ahead_s } => Some(ahead_s),
            _ => None,
        };
        self.at(bus, session).find_map(error_s).unwrap_or(0.0)
    }

    fn at(&self, bus: usize, session: Session) -> impl Iterator<Item = &ScheduledFault> {
        let all = self.all.iter().map(|(scheduled, _)| scheduled);
        all.filter(move |scheduled| (scheduled.bus, scheduled.session) == (bus, session))
    }

    /// Brings a wire into line with the active faults. Unless it joins two hosts, it has `ends`: the index in the case of
    /// its own bus, and the other bus.
    pub fn impair(&self, wire: &mut Wire, ends: Option<(usize, BusId)>, links: Profile) {
        let other = ends.map(|(_, other)| other);
        let (mut loss, mut impairment) = (0.0_f64, Impairment::default());
        let is_hit = |scheduled: &ScheduledFault| {
            scheduled.is_machine_wide() || ends.is_some_and(|(own, _)| own == scheduled.bus)
        };
        for scheduled in self.active().filter(is_hit) {
            match scheduled.effect {
                Effect::Duplicate {} => impairment.is_duplicating = true,
                Effect::Replay {} => impairment.is_recorded = true,
                _ if wire.is_internal && scheduled.is_machine_wide() => {}
                Effect::Loss { share } => loss = loss.max(share),
                Effect::Cut { neighbour, direction } if neighbour.is_none() || neighbour == other => {
                    impairment.is_deaf |= direction != Direction::Out;
                    loss = if direction == Direction::In { loss } else { 1.0 };
                }
                Effect::Delay { neighbour, by_s, jitter_s } if neighbour.is_none() || neighbour == other => {
                    impairment.delay_s += by_s;
                    impairment.jitter_s += jitter_s;
                }
                _ => {}
            }
        }
        if (self.is_isolated || self.now.cut_off) && !wire.is_internal {
            (impairment.is_deaf, loss) = (true, 1.0);
        }
        wire.impairment = Impairment { loss, ..impairment };
        wire.channel.set_loss(loss.max(links.loss()));
    }

    pub fn forces_old_bundle(&self) -> bool {
        self.active().any(|scheduled| matches!(scheduled.effect, Effect::OldBundle { is_forced: true, .. }))
    }

    /// Whether nothing that this machine sends reaches `host`.
    pub fn is_cut_from(&self, host: HostId) -> bool {
        let cut = Effect::CutPath { machine: Some(host.0 as usize), direction: Direction::Out };
        self.now.has_cut_path && self.active().any(|scheduled| scheduled.effect == cut)
    }

    /// Whether the process cannot take an input now.
    pub fn is_stalled(&self, now: Instant) -> bool {
        self.now.paused || now < self.busy_until
    }

    /// How long something takes that a healthy machine does in the time given.
    pub fn slowed(&self, healthy: Duration) -> Duration {
        self.now.slowdown.map_or(healthy, |factor| healthy.mul_f64(factor))
    }

    /// Notes a datagram that is on a wire that is being recorded.
    pub fn overhear(&mut self, to: End, bytes: &[u8]) {
        if self.recording.len() < RECORDING_DATAGRAMS {
            self.recording.push((to, bytes.to_vec()));
        }
    }

    fn active(&self) -> impl Iterator<Item = ScheduledFault> {
        self.all.iter().filter(|(_, stage)| *stage == Stage::Active).map(|&(scheduled, _)| scheduled)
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
                Effect::Replay {} => all.recording = true,
                Effect::CutPath { .. } => all.has_cut_path = true,
                Effect::SiteCutOff {} => all.cut_off = true,
                Effect::ClockStep { .. }
                | Effect::PowerCut { .. }
                | Effect::SiteDead { .. }
                | Effect::Duplicate {}
                | Effect::OldBundle { .. }
                | Effect::Switch {}
                | Effect::SwitchOut { .. }
                | Effect::MoveDevice { .. }
                | Effect::SecondCopy { .. }
                | Effect::MistypedNumber {}
                | Effect::WrongIssueTime { .. }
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

impl Machine {
    /// Begins the faults that are in force this long before the first forecast.
    pub fn lead_in(&mut self, span: Duration, queue: &mut EventQueue) {
        for (index, (scheduled, _)) in
            self.faults.all.iter_mut().enumerate().filter(|(_, (one, _))| one.leads_in())
        {
            scheduled.lasts = scheduled.lasts.map(|lasts| lasts + span);
            queue.schedule(queue.now, Input::FaultBegins(index));
        }
    }

    /// The controller of the bus with this index in the case has just pulled a trigger. A fault with no wait hits before
    /// the host's next output.
    pub(super) fn set_off_faults(
        &mut self,
        bus: usize,
        on: Trigger,
        session: Session,
        queue: &mut EventQueue,
    ) {
        for index in 0..self.faults.all.len() {
            let (scheduled, stage) = self.faults.all[index];
            if (scheduled.bus, scheduled.on, scheduled.session) == (bus, on, session)
                && matches!(stage, Stage::Armed(until) if queue.now <= until)
            {
                self.faults.all[index].1 = Stage::Dormant;
                if scheduled.after.is_zero() {
                    self.begin_fault(index, queue);
                } else {
                    queue.schedule(queue.now + scheduled.after, Input::FaultBegins(index));
                }
            }
        }
    }

    pub(super) fn begin_fault(&mut self, index: usize, queue: &mut EventQueue) {
        let (scheduled, _) = self.faults.all[index];
        if scheduled.on != Trigger::Start {
            let hits_all = !self.world.has_standbys && hits_other_buses(&scheduled);
            for bus in self.buses.iter().filter(|bus| hits_all || bus.index == scheduled.bus) {
                queue.log(bus.index, HostEvent::Triggered(Box::new(scheduled)));
            }
        }
        match scheduled.effect {
            Effect::Kill { disk } => self.crash(disk),
            Effect::SecondCopy { disk, heard_after_s } => self.replace(disk, heard_after_s, queue),
            Effect::ClockStep { by_s } => {
                self.clock.step(by_s, queue.now);
                let now = queue.now;
                let has_controller = |&(place, bus): &(usize, &Bus)| {
                    bus.outage.is_none() || (bus.outage == Some(Outage::Pause) && self.is_running(place, now))
                };
                for (_, bus) in self.buses.iter().enumerate().filter(has_controller) {
                    let step = if by_s < 0.0 { HostEvent::ClockStopped } else { HostEvent::ClockLeapt };
                    queue.log(bus.index, step(Duration::from_secs_f64(by_s.abs())));
                }
            }
            _ => {}
        }
        if let Some(lasts) = scheduled.lasts {
            queue.schedule(queue.now + lasts, Input::FaultEnds(index));
        }
        self.enter(index, Stage::Active, queue);
    }

    pub(super) fn crash(&mut self, disk: DiskDamage) {
        (self.process, self.incarnation, self.deaths) = (None, self.incarnation + 1, self.deaths + 1);
        self.operator.on_crash(disk);
        for bus in &mut self.buses {
            bus.disk.crash(disk, &mut self.random);
            bus.client.on_crash(disk);
        }
    }

    pub(super) fn end_fault(&mut self, index: usize, queue: &mut EventQueue) {
        self.enter(index, Stage::Dormant, queue);
        if matches!(self.faults.all[index].0.effect, Effect::SecondCopy { .. }) {
            queue.post(queue.now, self.atlas.spares[&self.number], Input::FormerCopy(None));
        }
        // Once a recording has ended, all of it is delivered again.
        if !self.faults.now.recording {
            let earliest = queue.now + self.world.links.min_delay() + HANDLING;
            for (End { machine, link }, bytes) in std::mem::take(&mut self.faults.recording) {
                let delay = Duration::from_millis(self.random.random_range(0..2000));
                queue.post(earliest + delay, machine, Input::Datagram { link, bytes });
            }
        }
        if self.process.is_none() && !self.faults.now.dead {
            self.boot(queue);
        } else if self.faults.all[index].0.effect == (Effect::SiteCutOff {}) {
            self.offer_forecasts_again(queue);
        }
    }

    /// Moves a scheduled fault on, and brings the machine into line with the faults that are active then.
    fn enter(&mut self, index: usize, stage: Stage, queue: &mut EventQueue) {
        let (scheduled, _) = self.faults.all[index];
        self.faults.all[index].1 = stage;
        if scheduled.effect == (Effect::Switch {}) {
            let place = self.place_of_fault(scheduled);
            let since_ms = (queue.now - Instant::default()).as_millis() as u64;
            self.buses[place].least_revision = EARLIER_CHANGE + 1 + since_ms;
        }
        self.faults.now = self.faults.conditions();
        self.cut_off_device(scheduled, stage == Stage::Active, queue);
        self.clock.set_skew(self.faults.now.skew_ppm, queue.now);
        if scheduled.device.is_none() {
            self.fit_wires();
        }
        self.record_outages(queue);
        if matches!(scheduled.effect, Effect::OldBundle { .. } | Effect::Switch {}) {
            queue.schedule(queue.now, Input::Reload);
        }
    }

    pub(super) fn place_of_fault(&self, scheduled: ScheduledFault) -> usize {
        self.buses.iter().position(|bus| bus.index == scheduled.bus).expect("it has the buses of its faults")
    }

    /// What its bundle says at present.
    pub(super) fn bundle(&self) -> Config {
        let mut config = self.config.clone();
        for bus in &mut config.buses {
            bus.revision = bus.revision.max(self.buses[self.place_of(bus.site.bus)].least_revision);
        }
        for scheduled in self.faults.active() {
            let id = self.buses[self.place_of_fault(scheduled)].id;
            let Some(bus) = config.buses.iter_mut().find(|bus| bus.site.bus == id) else { continue };
            match scheduled.effect {
                Effect::OldBundle { change, .. } => {
                    undo(change, bus);
                    bus.revision = 0;
                    config.failover.revisions.remove(&bus.home);
                }
                Effect::Switch {} => undo(Change::Switch, bus),
                _ => {}
            }
        }
        if let Some(Bug::Bundle(tamper)) = self.world.bug {
            tamper(&mut config);
        }
        config
    }
}

/// Where the bus has no device, or no second balanced line, its limit changes instead.
fn undo(change: Change, BusConfig { site, keys, .. }: &mut BusConfig) {
    match change {
        Change::Device if !site.devices.is_empty() => {
            site.devices.reverse();
            site.devices.iter_mut().for_each(|device| device.s_max_mva *= 2.0);
        }
        Change::Switch if site.wiring.is_none() && site.neighbours.len() > 1 => {
            site.neighbours.pop();
            keys.pop();
        }
        _ => site.v_max_pu = site.v_max_pu.next_up(),
    }
}
