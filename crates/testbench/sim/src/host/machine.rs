//! With standbys: the part of a machine that holds leases and copies records, around the shipped [`Failover`].

use super::candidacy::{Expiry, Notice};
use super::clock::Clock;
use super::faults::{Faults, Stage};
use super::{SOCKET_DATAGRAMS, Wire};
use crate::engine::{EventQueue, Input, Origin};
use feederwide_channel::Profile;
use feederwide_controller::Slot;
use feederwide_failover::{Action, Config, Failover, Status};
use feederwide_faults::{Effect, ScheduledFault};
use feederwide_model::{BusId, Epoch, HostId, Instant, Session, Train};
use rand::Rng;
use rand_pcg::Pcg64Mcg;
use std::collections::BTreeMap;
use std::time::Duration;

pub(crate) struct Machine {
    origin: Origin,
    /// `None` while the machine is dead.
    failover: Option<Failover>,
    clock: Clock,
    /// The earliest [`Input::Wake`] in the event queue.
    alarm: Option<Instant>,
    /// Inputs that have not been handed over, because the machine is paused.
    backlog: Vec<Input>,
    /// The shards that it runs.
    running: BTreeMap<HostId, Running>,
    /// The shard and actor of each bus that it can run.
    buses: BTreeMap<BusId, (HostId, u32)>,
    links: Profile,
    wires: Vec<Wire>,
    faults: Faults,
    random: Pcg64Mcg,
    config: Config,
}

struct Running {
    expiry: Expiry,
    /// How many of its controllers have a session under way.
    unsettled: usize,
}

impl Machine {
    pub fn new(
        actor: u32,
        config: Config,
        buses: BTreeMap<BusId, (HostId, u32)>,
        (links, wires): (Profile, Vec<Wire>),
        scheduled_faults: &[ScheduledFault],
        random: Pcg64Mcg,
    ) -> Self {
        Self {
            origin: Origin::new(actor),
            failover: None,
            clock: Clock::showing(Instant::default(), Instant::default()),
            alarm: None,
            backlog: Vec::new(),
            running: BTreeMap::new(),
            buses,
            links,
            wires,
            faults: Faults::new(scheduled_faults),
            random,
            config,
        }
    }

    pub fn wires(&self) -> &[Wire] {
        &self.wires
    }

    /// What a status client would see, if the machine is running.
    pub fn status(&self, now: Instant) -> Option<Status> {
        let failover = self.failover.as_ref().filter(|_| !self.faults.now.paused)?;
        Some(failover.status(self.clock.read(now)))
    }

    /// Starts a process, on a clock that has nothing to do with that of the last.
    pub fn boot(&mut self, now: Instant, queue: &mut EventQueue) {
        self.clock = Clock::showing(Instant::from_micros(self.random.random_range(0..1 << 30)), now);
        self.clock.set_skew(self.faults.now.skew_ppm, now);
        let clock_epoch = Epoch(now.as_micros() / 1000);
        self.failover = Some(Failover::boot(
            self.config.clone(),
            self.random.random(),
            clock_epoch,
            self.clock.read(now),
        ));
        // Real machines do not start in the same instant, so their heartbeats are not in step.
        let offset = Duration::from_micros(self.random.random_range(0..100_000));
        self.set_alarm(now + offset, queue);
    }

    /// Sets off the faults that begin with a session.
    pub fn start_session(&mut self, session: Session, now: Instant, queue: &mut EventQueue) {
        for (index, at) in self.faults.arm(session, now) {
            self.origin.schedule(at, Input::FaultBegins(index), queue);
        }
    }

    /// Takes one input. [`react`](Self::react) follows the last input of each instant.
    pub fn take(&mut self, now: Instant, input: Input, queue: &mut EventQueue) {
        match input {
            Input::Wake => self.alarm = self.alarm.filter(|&alarm| alarm > now),
            Input::FaultBegins(index) => self.begin_fault(index, now, queue),
            Input::FaultEnds(index) => self.end_fault(index, now, queue),
            Input::Datagram { port, ref bytes } => {
                if !self.wires[port as usize].deaf && self.backlog.len() < SOCKET_DATAGRAMS {
                    self.faults.overhear(self.origin.actor, port, bytes);
                    self.backlog.push(input);
                }
            }
            _ => self.backlog.push(input),
        }
    }

    /// Lets the failover act on its inputs and its timer, if it can.
    pub fn react(&mut self, now: Instant, queue: &mut EventQueue) {
        let Some(failover) = &mut self.failover else { return self.backlog.clear() };
        if self.faults.now.paused {
            return;
        }
        let reading = self.clock.read(now);
        self.backlog.drain(..).for_each(|input| deliver(input, failover, &mut self.running, reading));
        let mut actions = Vec::new();
        let wake = failover.poll(reading, &mut actions);
        actions.into_iter().for_each(|action| self.perform(action, now, queue));
        self.publish_leases(now);
        self.set_alarm(self.clock.when(wake, now).max(now + Duration::from_micros(1)), queue);
    }

    fn perform(&mut self, action: Action, now: Instant, queue: &mut EventQueue) {
        match action {
            Action::Transmit { to, datagram, copies, gap } => {
                let train = Train { payload_bytes: datagram.len(), copies, gap };
                queue.work.failover_bytes += train.wire_bytes();
                let wire =
                    self.wires.iter_mut().find(|wire| wire.ends[0].0 == to).expect("it sends to peers only");
                let (peer, origin) = (wire.ends[0].1, &mut self.origin);
                let arrives = |at, input| origin.post(at, peer, input, queue);
                wire.send(now, (peer, datagram, train), (&mut self.faults, &mut self.random), arrives);
            }
            Action::Start { shard, epoch } => {
                let expiry = Expiry::default();
                let unsettled = self.tell_hosts(shard, || Notice::Start(epoch, expiry.clone()), now, queue);
                self.running.insert(shard, Running { expiry, unsettled });
            }
            Action::Stop { shard } => {
                self.running.remove(&shard).into_iter().for_each(|running| running.expiry.set(now));
                self.tell_hosts(shard, || Notice::Stop, now, queue);
            }
            Action::Store { key: (bus, slot), record, .. } => {
                let store = Input::Notice(Box::new(Notice::Store(Slot(slot), record)));
                self.origin.post(now, self.buses[&bus].1, store, queue);
            }
        }
    }

    /// Returns how many hosts were told.
    fn tell_hosts(
        &mut self,
        shard: HostId,
        notice: impl Fn() -> Notice,
        now: Instant,
        queue: &mut EventQueue,
    ) -> usize {
        let hosts = self.buses.values().filter(|(of, _)| *of == shard);
        hosts
            .clone()
            .for_each(|&(_, actor)| self.origin.post(now, actor, Input::Notice(Box::new(notice())), queue));
        hosts.count()
    }

    /// Lets the hosts see when, in true time, this machine's clock will say that their leases have ended.
    fn publish_leases(&self, now: Instant) {
        for (&shard, running) in &self.running {
            let lease =
                self.failover.as_ref().and_then(|failover| failover.lease(shard, self.clock.read(now)));
            running.expiry.set(lease.map_or(now, |lease| self.clock.when(lease.expires, now)));
        }
    }

    fn begin_fault(&mut self, index: usize, now: Instant, queue: &mut EventQueue) {
        let scheduled = self.faults.scheduled(index);
        match scheduled.effect {
            Effect::Kill { .. } => self.failover = None,
            Effect::ClockStep { by_s } => self.clock.step(by_s, now),
            _ => {}
        }
        if let Some(lasts) = scheduled.lasts {
            self.origin.schedule(now + lasts, Input::FaultEnds(index), queue);
        }
        self.enter(index, Stage::Active, now);
    }

    fn end_fault(&mut self, index: usize, now: Instant, queue: &mut EventQueue) {
        self.enter(index, Stage::Dormant, now);
        self.faults.replay(now + self.links.min_delay(), &mut self.random, &mut self.origin, queue);
        if self.failover.is_none() && !self.faults.now.dead {
            self.running.clear();
            self.boot(now, queue);
        }
    }

    fn enter(&mut self, index: usize, stage: Stage, now: Instant) {
        self.faults.enter(index, stage);
        self.clock.set_skew(self.faults.now.skew_ppm, now);
        self.wires.iter_mut().for_each(|wire| self.faults.impair(wire, None, self.links));
        if self.failover.is_some() {
            self.publish_leases(now);
        }
    }

    fn set_alarm(&mut self, at: Instant, queue: &mut EventQueue) {
        if self.alarm.is_none_or(|alarm| at < alarm) {
            self.alarm = Some(at);
            self.origin.schedule(at, Input::Wake, queue);
        }
    }
}

fn deliver(input: Input, failover: &mut Failover, running: &mut BTreeMap<HostId, Running>, reading: Instant) {
    let notice = match input {
        Input::Datagram { bytes, .. } => return failover.on_datagram(&bytes, reading),
        Input::Notice(notice) => *notice,
        other => unreachable!("{other:?} is for a host"),
    };
    match notice {
        Notice::Copy { shard, key, record, is_urgent } => {
            failover.copy(shard, key, &record, is_urgent, reading)
        }
        Notice::Outbid(shard, epoch) => failover.outbid(shard, epoch, reading),
        Notice::Settled(shard, is_settled) => {
            if let Some(Running { unsettled, .. }) = running.get_mut(&shard) {
                *unsettled = if is_settled { *unsettled - 1 } else { *unsettled + 1 };
                failover.set_settled(shard, *unsettled == 0);
            }
        }
        other => unreachable!("{other:?} is for a host"),
    }
}
