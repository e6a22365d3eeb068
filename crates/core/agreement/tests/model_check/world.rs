//! The buses of a tree, the links between them, and every step that they can take.

use crate::bus::{Bus, Plan};
use crate::history::History;
use crate::scenario::{Bug, Disk, Scenario, buses_in};
use feederwide_agreement::{Message, MessageTiming, Stance, Verdict};
use feederwide_model::{Instant, SessionId};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

/// The start, a moment between the centre's giving up and the deadline, the deadline, and that of a late bus. The first
/// incarnations booted at 0, so that a restarted bus can tell them from buses that have restarted too.
/// The last is six minutes after any boot.
const CLOCK_MS: [u64; 5] = [10_000, 69_500, 70_000, 130_000, 490_000];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Delivers the message at this place in a link's queue. Those ahead of it are lost or come too late.
    Deliver {
        from: usize,
        to: usize,
        place: usize,
    },
    /// Delivers the newest message of a link once more.
    Duplicate {
        from: usize,
        to: usize,
    },
    /// The current incarnations at the two ends of a link meet.
    Handshake {
        parent: usize,
        child: usize,
    },
    Sync(usize),
    Confirm(usize),
    /// The devices that can go dark do so, or answer again.
    Flap,
    /// The bus finds that out.
    Probe(usize),
    /// The bus learns the tree's time.
    Date(usize),
    Forecast(usize, SessionId),
    Broadcast(SessionId),
    Provisional(usize),
    Move(usize),
    Restart(usize, Disk),
    /// All the buses of the shard restart.
    RestartShard(Disk),
    /// The bus restarts with its changed site.
    Install(usize),
    /// A former incarnation that is still running gets a forecast.
    FormerForecast(SessionId),
    /// Its devices' confirmation of an order reaches it.
    FormerConfirm,
    /// Its lease is renewed, since the new one has yet to catch up.
    FormerProbe,
    Tick,
    /// The deadline passes while the machine is paused.
    Pause,
}

/// Most steps change one bus, so states share the rest, and do not hash it again.
#[derive(Clone, Debug)]
pub struct Shared<T>(Arc<T>, u64);

impl<T: Hash> Shared<T> {
    fn new(value: T) -> Self {
        let mut hasher = DefaultHasher::new();
        value.hash(&mut hasher);
        Self(Arc::new(value), hasher.finish())
    }
}

impl<T> Deref for Shared<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T> Hash for Shared<T> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.1.hash(state);
    }
}

impl<T> PartialEq for Shared<T> {
    fn eq(&self, other: &Self) -> bool {
        self.1 == other.1
    }
}

#[derive(Clone, Debug, Hash)]
struct Datagram(Message<Plan, ()>, MessageTiming, Instant);

/// One direction of a link, as the link layer presents it: newest wins, and the newest arrives in the end.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Wire {
    joined: bool,
    queue: Vec<Shared<Datagram>>,
}

/// An incarnation that runs on after its bus has restarted.
#[derive(Clone, Debug, PartialEq, Hash)]
struct Former {
    index: usize,
    bus: Shared<Bus>,
    /// The neighbours that have not accepted the new one yet.
    neighbours: Vec<usize>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct World {
    pub buses: Vec<Shared<Bus>>,
    former: Option<Former>,
    /// Two for each link, found by [`wire`].
    wires: Vec<Wire>,
    pub history: Shared<History>,
    ticks: usize,
    moves_left: u8,
    restarts_left: u8,
    flaps_left: u8,
}

fn wire(scenario: &Scenario, from: usize, to: usize) -> usize {
    let link = scenario.links().position(|link| link == (from.min(to), from.max(to)));
    2 * link.expect("the buses are adjacent") + usize::from(from > to)
}

impl World {
    pub fn new(scenario: &Scenario) -> Self {
        let mut world = Self {
            buses: (0..scenario.buses()).map(|index| Shared::new(Bus::new(scenario, index))).collect(),
            former: None,
            wires: vec![Wire::default(); 2 * scenario.links().count()],
            history: Shared::new(History::default()),
            ticks: 0,
            moves_left: scenario.moves,
            restarts_left: scenario.restarts,
            flaps_left: scenario.flaps,
        };
        world.poll_all(scenario);
        if !scenario.from_boot {
            world.settle(scenario);
        }
        (1..=scenario.history).for_each(|session| world.run_session(scenario, SessionId(session)));
        world
    }

    pub fn now(&self) -> Instant {
        Instant::from_micros(1000 * CLOCK_MS[self.ticks])
    }

    fn port(&self, scenario: &Scenario, bus: usize, towards: usize) -> Option<usize> {
        self.buses[bus].network(scenario).port(bus, towards)
    }

    /// The links that the buses at both ends know of.
    pub fn links(&self, scenario: &Scenario) -> impl Iterator<Item = (usize, usize)> {
        scenario.links().filter(|&(a, b)| self.port(scenario, a, b).and(self.port(scenario, b, a)).is_some())
    }

    pub fn is_too_late_to_commit(&self) -> bool {
        self.ticks >= 1
    }

    /// Whether the deadline has passed, but not by the clock of the machine that was paused.
    pub fn has_just_woken(&self) -> bool {
        self.ticks == 2 && self.buses.iter().any(|bus| bus.lost > Duration::ZERO)
    }

    /// The steps that a fair world takes sooner or later.
    pub fn due_steps(&self, scenario: &Scenario) -> Vec<Step> {
        let mut steps = Vec::new();
        for (parent, child) in self.links(scenario) {
            for (from, to) in [(parent, child), (child, parent)] {
                let places = 0..self.wires[wire(scenario, from, to)].queue.len();
                steps.extend(places.map(|place| Step::Deliver { from, to, place }));
            }
            let is_joined = self.wires[wire(scenario, parent, child)].joined
                && !self.is_former(parent, child)
                && !self.is_former(child, parent);
            steps.extend((!is_joined).then_some(Step::Handshake { parent, child }));
        }
        for (index, bus) in self.buses.iter().enumerate() {
            steps.extend(bus.is_writing().then_some(Step::Sync(index)));
            steps.extend(bus.has_orders().then_some(Step::Confirm(index)));
            steps.extend((bus.is_dark != bus.is_lingering).then_some(Step::Probe(index)));
            steps.extend(bus.lacks_time().then_some(Step::Date(index)));
            steps.extend(bus.is_outdated(scenario).then_some(Step::Install(index)));
        }
        steps
    }

    /// The steps that may or may not ever be taken.
    pub fn optional_steps(&self, scenario: &Scenario) -> Vec<Step> {
        let mut steps = Vec::new();
        // A restart loses a forecast's time of arrival. The promises assume that some other bus had it as soon.
        let has_restarts = scenario.restarts > 0 || scenario.has_change();
        let forecasts_arrive = self.ticks == 0 || (!has_restarts && self.ticks < 3);
        let unsent = |bus: &Bus| {
            Vec::from_iter(
                scenario.open_sessions().filter(|at| forecasts_arrive && !bus.forecasts.contains(at)),
            )
        };
        for (index, bus) in self.buses.iter().enumerate() {
            for session in unsent(bus) {
                let step = if scenario.broadcast {
                    Step::Broadcast(session)
                } else {
                    Step::Forecast(index, session)
                };
                steps.extend((!steps.contains(&step)).then_some(step));
            }
            let may_assume = scenario.provisional && bus.agreement.awaits_forecast(self.now());
            steps.extend(may_assume.then_some(Step::Provisional(index)));
            steps.extend((self.moves_left > 0).then_some(Step::Move(index)));
            if self.restarts_left > 0 {
                steps.extend(bus.disks(scenario).into_iter().map(|disk| Step::Restart(index, disk)));
            }
            let is_idle = |&to: &usize| {
                self.wires[wire(scenario, index, to)] == Wire { joined: true, queue: Vec::new() }
            };
            steps.extend(
                bus.network(scenario)
                    .neighbours(index)
                    .filter(is_idle)
                    .map(|to| Step::Duplicate { from: index, to }),
            );
        }
        if self.restarts_left > 0 && scenario.shard != 0 {
            let has = |disk: &Disk| {
                buses_in(scenario.shard).all(|bus| self.buses[bus].disks(scenario).contains(disk))
            };
            steps.extend(
                [Disk::Current, Disk::Backup(0), Disk::Copy(None)]
                    .into_iter()
                    .filter(has)
                    .map(Step::RestartShard),
            );
        }
        if let Some(former) = &self.former {
            steps.extend(unsent(&former.bus).into_iter().map(Step::FormerForecast));
            steps.extend(former.bus.has_orders().then_some(Step::FormerConfirm));
            steps.extend((self.ticks == 2 && !former.neighbours.is_empty()).then_some(Step::FormerProbe));
        }
        steps.extend((self.flaps_left > 0).then_some(Step::Flap));
        let last_tick = if has_restarts { 2 } else { 3 };
        steps.extend(
            (scenario.deadline && self.ticks < last_tick || self.has_just_woken()).then_some(Step::Tick),
        );
        steps.extend((scenario.pause && self.ticks == 0).then_some(Step::Pause));
        steps
    }

    pub fn take(&mut self, scenario: &Scenario, step: Step) {
        let now = self.now();
        match step {
            Step::Deliver { from, to, place } => self.deliver(scenario, from, to, place),
            Step::Duplicate { from, to } => {
                self.send(scenario, from, to);
                self.deliver(scenario, from, to, 0);
            }
            Step::Handshake { parent, child } => self.shake_hands(scenario, parent, child),
            Step::Sync(bus) => self.input(scenario, bus, |bus| bus.finish_write(scenario)),
            Step::Confirm(bus) => self.input(scenario, bus, Bus::confirm_order),
            Step::Flap => {
                self.flaps_left = self.flaps_left.saturating_sub(1);
                buses_in(scenario.dark).for_each(|bus| self.input(scenario, bus, |bus| bus.is_dark ^= true));
            }
            Step::Probe(bus) => self.input(scenario, bus, Bus::probe),
            Step::Date(bus) => self.input(scenario, bus, |bus| bus.learn_time(now)),
            Step::Forecast(bus, session) => {
                let issued = self.begin(scenario, session);
                self.input(scenario, bus, |bus| bus.take_forecast(scenario, session, now, issued));
            }
            Step::Broadcast(session) => {
                for bus in 0..scenario.buses() {
                    if !self.buses[bus].forecasts.contains(&session) {
                        self.take(scenario, Step::Forecast(bus, session));
                    }
                }
            }
            Step::FormerForecast(session) => {
                let issued = self.begin(scenario, session);
                self.run_former(scenario, |bus| bus.take_forecast(scenario, session, now, issued));
            }
            Step::FormerConfirm => self.run_former(scenario, Bus::confirm_order),
            Step::FormerProbe => self.run_former(scenario, |bus| bus.agreement.set_sole(Some(now))),
            Step::Provisional(bus) => {
                self.input(scenario, bus, |bus| bus.take_provisional_forecast(scenario, now))
            }
            Step::Move(bus) => {
                self.moves_left -= 1;
                self.input(scenario, bus, Bus::move_setpoints);
            }
            Step::Restart(bus, disk) => {
                self.restarts_left -= 1;
                self.restart(scenario, bus, disk, false);
            }
            Step::RestartShard(disk) => {
                buses_in(scenario.shard).for_each(|bus| self.restart(scenario, bus, disk, false));
                self.restarts_left -= 1;
                self.poll_all(scenario);
            }
            Step::Install(bus) => self.restart(scenario, bus, Disk::Current, true),
            Step::Pause => {
                self.ticks = 2;
                let lost = self.now() - now;
                for index in 0..scenario.buses() {
                    let lost = if scenario.is_on_machine(index) { lost } else { Duration::ZERO };
                    self.input(scenario, index, |bus| bus.lost = lost);
                }
            }
            Step::Tick => {
                self.ticks += 1;
                self.run_former(scenario, |_| {});
                self.poll_all(scenario);
            }
        }
    }

    /// Returns when the session began.
    fn begin(&mut self, scenario: &Scenario, session: SessionId) -> Instant {
        let mut history = History::clone(&self.history);
        for bus in 0..self.buses.len() {
            let story = history.story(scenario, bus, session);
            if story.began.is_none() {
                let catching_up =
                    (0..self.buses.len()).filter(|&bus| !self.buses[bus].agreement.is_caught_up());
                (story.began, story.catching_up) = (Some(self.now()), catching_up.map(|bus| 1 << bus).sum());
            }
        }
        let began = history.story(scenario, 0, session).began.expect("it has begun");
        self.history = Shared::new(history);
        began
    }

    /// Whether it is the former incarnation of `bus` that `neighbour` talks to.
    fn is_former(&self, bus: usize, neighbour: usize) -> bool {
        self.former
            .as_ref()
            .is_some_and(|former| former.index == bus && former.neighbours.contains(&neighbour))
    }

    /// As [`input`](Self::input), for the former incarnation. It shares its devices with the new one.
    fn run_former(&mut self, scenario: &Scenario, input: impl FnOnce(&mut Bus)) {
        let Some(Former { index, bus, neighbours }) = self.former.clone() else { return };
        let (mut bus, mut history) = (Bus::clone(&bus), History::clone(&self.history));
        let mut current = Bus::clone(&self.buses[index]);
        bus.following = current.following;
        input(&mut bus);
        let ports = bus.run(scenario, self.now(), &mut history);
        let following = bus.following.take();
        if bus.has_lease {
            current.following = following;
        }
        (self.buses[index], self.history) = (Shared::new(current), Shared::new(history));
        self.former = Some(Former { index, bus: Shared::new(bus), neighbours: neighbours.clone() });
        let told = neighbours.into_iter().filter(|&neighbour| {
            scenario.networks[0].port(index, neighbour).is_some_and(|port| ports.contains(&port))
        });
        told.for_each(|neighbour| self.send(scenario, index, neighbour));
    }

    /// Gives every bus a forecast, with no faults and no change from then on.
    pub fn run_session(&mut self, scenario: &Scenario, session: SessionId) {
        (0..scenario.buses()).for_each(|bus| self.take(scenario, Step::Forecast(bus, session)));
        self.settle(scenario);
    }

    /// Lets time pass without a forecast, until no bus waits for one.
    pub fn wait_out(&mut self, scenario: &Scenario) {
        self.ticks = CLOCK_MS.len() - 1;
        self.poll_all(scenario);
        self.settle(scenario);
    }

    pub fn settle(&mut self, scenario: &Scenario) {
        for _ in 0..10_000 {
            let mut steps = self.due_steps(scenario).into_iter();
            let Some(step) = steps.find(|step| !matches!(step, Step::Install(_))) else { return };
            self.take(scenario, step);
        }
        panic!("the buses never fall silent");
    }

    fn poll_all(&mut self, scenario: &Scenario) {
        (0..scenario.buses()).for_each(|bus| self.input(scenario, bus, |_| {}));
    }

    /// Hands `bus` an input, lets it act, and sends what it has to say.
    fn input(&mut self, scenario: &Scenario, index: usize, input: impl FnOnce(&mut Bus)) {
        let (mut bus, mut history) = (Bus::clone(&self.buses[index]), History::clone(&self.history));
        input(&mut bus);
        let ports = bus.run(scenario, self.now(), &mut history);
        if self.restarts_left == 0 {
            bus.discard_backups();
        }
        let before = std::mem::replace(&mut self.buses[index], Shared::new(bus));
        if history != *self.history {
            self.history = Shared::new(history);
        }
        if let Some(former) = self.former.as_mut().filter(|former| former.index == index)
            && self.buses[index].agreement.message(0).released > before.agreement.message(0).released
        {
            let mut bus = Bus::clone(&former.bus);
            bus.has_lease = scenario.bug == Some(Bug::NoLease);
            former.bus = Shared::new(bus);
        }
        for (port, neighbour) in self.buses[index].network(scenario).neighbours(index).enumerate() {
            let message = self.buses[index].agreement.message(port);
            let is_overlooked =
                scenario.bug == Some(Bug::AgeIsNoNews) && only_dates(message, before.agreement.message(port));
            if ports.contains(&port) && !is_overlooked && !self.is_former(index, neighbour) {
                self.send(scenario, index, neighbour);
            }
        }
    }

    fn send(&mut self, scenario: &Scenario, from: usize, to: usize) {
        let former = self.former.as_ref().filter(|_| self.is_former(from, to));
        let sender = former.map_or(&self.buses[from], |former| &former.bus);
        let (agreement, port, now) = (
            &sender.agreement,
            self.port(scenario, from, to).expect("a bus sends on its own links"),
            self.now(),
        );
        let wire = &mut self.wires[wire(scenario, from, to)];
        if wire.joined {
            if wire.queue.len() >= scenario.in_flight && scenario.bug != Some(Bug::NoFence) {
                wire.queue.remove(0);
            }
            wire.queue.push(Shared::new(Datagram(
                agreement.message(port).clone(),
                agreement.timing(port, sender.clock(now)),
                now,
            )));
        }
    }

    fn deliver(&mut self, scenario: &Scenario, from: usize, to: usize, place: usize) {
        let datagram =
            self.wires[wire(scenario, from, to)].queue.drain(..=place).next_back().expect("it was sent");
        let Datagram(mut message, mut timing, sent_at) = Datagram::clone(&datagram);
        let Some(port) = self.port(scenario, to, from) else { return };
        let own = self.buses[to].agreement.message(port).versions;
        if let (Some(Bug::SureRefusal), Some(Verdict::Refused(refusal))) =
            (scenario.bug, &mut message.verdict)
        {
            refusal.is_sure = true;
        }
        match (scenario.bug, &mut message.recovery_reply) {
            (Some(Bug::HastyRelease), _) => message.released = message.outcomes.committed(),
            // A bus that knows of a commit would take that for a refutation, and only stay out.
            (Some(Bug::TrustedDisk), Some(recovery_reply))
                if message.outcomes.committed().max(self.buses[to].agreement.committed()) == SessionId(0) =>
            {
                recovery_reply.voted = SessionId(0)
            }
            (Some(Bug::TimekeeperInShard), _) => {
                if let Some(Verdict::Proposed(proposal)) = &mut message.verdict {
                    proposal.is_for_relay = false;
                }
            }
            (Some(Bug::NoStances), _) => message.stance = Stance::Passive,
            (Some(Bug::NoAges), _) => timing = MessageTiming::default(),
            (Some(Bug::UntaggedVotes), _) => {
                message.session = message.session.max(self.buses[to].agreement.session());
            }
            (Some(Bug::UntaggedFailures), _) => message.versions.session = own.session,
            (Some(Bug::UntaggedCommits), _) => message.versions.commit = own.session,
            _ => {}
        }
        // What has waited out a pause looks new.
        let sent_at = sent_at.min(self.buses[to].clock(self.now()));
        let hear = |bus: &mut Bus| bus.agreement.hear(port, message, timing, sent_at);
        if self.is_former(to, from) {
            self.run_former(scenario, hear)
        } else {
            self.input(scenario, to, hear)
        }
    }

    /// What the former incarnation sent can still arrive, until the handshake.
    fn restart(&mut self, scenario: &Scenario, bus: usize, disk: Disk, is_install: bool) {
        let former = scenario.second_copy.then(|| (self.buses[bus].clone(), self.wires.clone()));
        let neighbours = Vec::from_iter(self.buses[bus].network(scenario).neighbours(bus));
        for &neighbour in &neighbours {
            self.wires[wire(scenario, bus, neighbour)].joined = false;
            self.wires[wire(scenario, neighbour, bus)] = Wire::default();
        }
        let now = self.now();
        self.history = Shared::new(History {
            restarted: self.history.restarted | 1 << bus,
            ..History::clone(&self.history)
        });
        // A tree that has lost every disk must be told that an overtaken session is old. It looks newly installed.
        let most_restarted =
            usize::from(scenario.restarts) + buses_in(scenario.shard).count().saturating_sub(1);
        let may_forget_all = scenario.lossy_disks && most_restarted >= scenario.buses();
        let begun = self.history.stories().filter(|(_, story)| story.began.is_some() || may_forget_all);
        // Sessions are issued in order, so one that has reached no bus yet is still older than one that has.
        let missed = (1..=begun.last().map_or(0, |(session, _)| session.0)).map(SessionId).collect();
        self.input(scenario, bus, |bus| {
            if is_install {
                bus.install(scenario);
            }
            bus.restart(scenario, disk, now, missed);
            if is_install && !scenario.cold_installs {
                bus.agreement.on_site_changed();
            }
        });
        if let Some((former, wires)) = former {
            self.wires = wires;
            self.former = Some(Former { index: bus, bus: former, neighbours });
            // No higher incarnation is to come, so the new one has only to catch up.
            self.input(scenario, bus, |bus| bus.agreement.set_sole(Some(Instant::from_micros(u64::MAX))));
            if scenario.bug != Some(Bug::UnconfirmedFailures) {
                self.run_former(scenario, |bus| bus.agreement.set_sole(Some(Instant::default())));
            }
        }
        if self.restarts_left == 0 {
            self.poll_all(scenario);
        }
    }

    fn shake_hands(&mut self, scenario: &Scenario, parent: usize, child: usize) {
        if let Some(former) = self.former.as_mut().filter(|former| [parent, child].contains(&former.index)) {
            former.neighbours.retain(|neighbour| ![parent, child].contains(neighbour));
        }
        for (from, to) in [(parent, child), (child, parent)] {
            let wire = &mut self.wires[wire(scenario, from, to)];
            wire.joined = true;
            wire.queue.retain(|_| scenario.bug == Some(Bug::NoFence));
            self.send(scenario, from, to);
        }
        for (bus, other) in [(parent, child), (child, parent)] {
            if !self.buses[other].agreement.is_caught_up() {
                let port = self.port(scenario, bus, other).expect("both ends know of the link");
                self.input(scenario, bus, |bus| bus.agreement.on_peer_restarted(port));
            }
        }
    }
}

/// Whether all that is new in a `message` follows from knowing when the session began.
fn only_dates(message: &Message<Plan, ()>, before: &Message<Plan, ()>) -> bool {
    let mut before = before.clone();
    (before.dated, before.versions.first_fresh) = (message.dated, message.versions.first_fresh);
    *message == before
}
