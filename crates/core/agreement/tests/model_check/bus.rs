//! One bus as the checker sees it: the shipped protocol, with a disk, devices and a toy solver around it.

use crate::history::{History, Promise};
use crate::scenario::{Bug, Disk, Network, Scenario, buses_in, meant};
use feederwide_agreement::{
    Agreement, Arrival, Assessment, Boot, Clocks, Event, Intake, Order, Output, Payload, Reason, Receipt,
    Record, Request, Stance, VoteRate,
};
use feederwide_model::{BusId, Instant, Port, SessionId, UnixTime};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// The most buses in a model.
pub const BUSES: usize = 5;

/// Each version of a bus's setpoints has its own number, and a summary lists those of all buses behind it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Toy;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Plan {
    pub session: SessionId,
    /// By bus; 0 for a bus that is not covered.
    pub setpoints: [u8; BUSES],
    pub stances: [Stance; BUSES],
    /// For a bus that lingers, the sessions whose setpoints the proof allows for, as a bit mask.
    pub covered: [u8; BUSES],
    voter: usize,
}

impl Payload for Toy {
    type Summary = Plan;
    type Setpoints = Plan;
    type Obstacle = ();

    fn stance(plan: &Plan) -> Stance {
        plan.stances[plan.voter]
    }
}

type Saved = Record<Plan, Plan, ()>;

/// No waiting between votes, so that the checker alone decides when things happen.
const UNPACED: VoteRate = VoteRate {
    shortest: Duration::ZERO,
    longest: Duration::ZERO,
    burst: 99,
    refill: Duration::ZERO,
    hop: [Duration::ZERO; 2],
};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Store {
    slots: BTreeMap<u16, Saved>,
    /// The newest real forecast, and a newer provisional one that the bus is solving.
    forecast: Option<(SessionId, UnixTime)>,
    provisional: Option<(SessionId, UnixTime)>,
}

impl Store {
    fn solving(&self) -> Option<SessionId> {
        self.provisional.or(self.forecast).map(|(session, _)| session)
    }
}

/// Clocks stand still between ticks, yet stamps must tell the order of issues and boots. So each session has its own microsecond.
fn issue_stamp(at: Instant, session: SessionId) -> UnixTime {
    UnixTime::from_micros((at.as_micros() + meant(session).0 as u64) as i64 - 100)
}

fn reading(now: Instant) -> UnixTime {
    UnixTime::from_micros(now.as_micros() as i64)
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Bus {
    index: usize,
    pub agreement: Agreement<Toy>,
    /// Which of the scenario's networks its site is from.
    network: usize,
    incarnation: u8,
    pub booted_at: Instant,
    setpoints: u8,
    /// The sessions whose forecast this incarnation has been sent.
    pub forecasts: Vec<SessionId>,
    /// The sessions that began before this incarnation.
    missed: Vec<SessionId>,
    /// The stamp of its boot, until the agreement has been told the tree's time.
    untold_boot: Option<UnixTime>,
    store: Store,
    /// Every earlier state of the store, oldest first, if the scenario may restore one.
    backups: Vec<Store>,
    writing: Option<(u16, Saved)>,
    /// Each with the session that it bridges the devices to.
    orders: VecDeque<(Receipt, Order<Plan>, Option<SessionId>)>,
    /// The session that the devices may be following: from the order to apply until a release is confirmed.
    pub following: Option<SessionId>,
    /// Where devices can go dark: the session that they may be on a bridge to. That ends only with the next confirmed order.
    pub bridged_to: Option<SessionId>,
    /// Whether its orders reach the devices.
    pub has_lease: bool,
    /// Whether its devices are out of reach, and whether this incarnation has found them so.
    pub is_dark: bool,
    pub is_lingering: bool,
    /// What its next vote would count on and allow for.
    outlook: (Stance, u8),
    /// For how long its clock has stood still.
    pub lost: Duration,
}

impl Bus {
    pub fn new(scenario: &Scenario, index: usize) -> Self {
        Self {
            index,
            agreement: boot(scenario, &scenario.networks[0], index, &Store::default(), 0, Instant::default()),
            network: 0,
            incarnation: 0,
            booted_at: Instant::default(),
            setpoints: 1,
            forecasts: Vec::new(),
            missed: Vec::new(),
            untold_boot: Some(UnixTime::default()),
            store: Store::default(),
            backups: Vec::new(),
            writing: None,
            orders: VecDeque::new(),
            following: None,
            bridged_to: None,
            has_lease: true,
            is_dark: false,
            is_lingering: false,
            outlook: Default::default(),
            lost: Duration::ZERO,
        }
    }

    pub fn network(&self, scenario: &Scenario) -> &'static Network {
        &scenario.networks[self.network]
    }

    /// Whether it has yet to be given its changed site.
    pub fn is_outdated(&self, scenario: &Scenario) -> bool {
        self.network(scenario).site(self.index) != scenario.changed().site(self.index)
    }

    /// A restart must follow. The controller drops the iterate of its former site, and with it the forecast.
    pub fn install(&mut self, scenario: &Scenario) {
        self.network = scenario.networks.len() - 1;
        (self.store.forecast, self.store.provisional) = (None, None);
    }

    pub fn clock(&self, true_time: Instant) -> Instant {
        Instant::from_micros(true_time.as_micros() - self.lost.as_micros() as u64)
    }

    pub fn has_restarted(&self) -> bool {
        self.incarnation > 0
    }

    /// Whether it has restarted since `session` began.
    pub fn has_restarted_in(&self, session: SessionId) -> bool {
        self.has_restarted() && self.missed.contains(&session)
    }

    /// Whether this incarnation has been sent the forecast of `session`, and was up when that was issued.
    pub fn has_fresh_forecast(&self, session: SessionId) -> bool {
        self.forecasts.contains(&session) && !self.missed.contains(&session)
    }

    pub fn is_writing(&self) -> bool {
        self.writing.is_some()
    }

    pub fn has_orders(&self) -> bool {
        !self.orders.is_empty() && !self.is_dark
    }

    /// The disks that this bus could come back with.
    pub fn disks(&self, scenario: &Scenario) -> Vec<Disk> {
        let mut disks = vec![Disk::Current];
        disks.extend(self.is_writing().then_some(Disk::WriteLanded));
        if scenario.lossy_disks {
            disks.extend((0..self.backups.len()).map(Disk::Backup));
        }
        if scenario.takeovers {
            let ages = 0..self.backups.len();
            let lost =
                self.store.slots.keys().flat_map(|&slot| ages.clone().map(move |age| Some((slot, age))));
            disks.extend(lost.chain([None]).map(Disk::Copy));
        }
        disks
    }

    pub fn restart(&mut self, scenario: &Scenario, disk: Disk, now: Instant, missed: Vec<SessionId>) {
        self.untold_boot = Some(issue_stamp(now, SessionId(missed.len() as u128 + 1)));
        (self.missed, self.lost, self.booted_at) = (missed, Duration::ZERO, now);
        match disk {
            Disk::Current => {}
            Disk::WriteLanded => self.store.slots.extend(self.writing.take()),
            Disk::Copy(lost) => {
                self.store.slots.extend(self.writing.take());
                if let Some((slot, age)) = lost {
                    self.store.slots.remove(&slot);
                    self.store
                        .slots
                        .extend(self.backups[age].slots.get(&slot).map(|old| (slot, old.clone())));
                }
                self.store.slots.values_mut().for_each(Saved::drop_summary);
            }
            Disk::Backup(age) => {
                let restored = self.backups[age].clone();
                self.back_up(scenario);
                self.store = restored;
            }
        }
        self.incarnation += 1;
        self.is_lingering = false;
        self.setpoints = 10 * self.incarnation + 1;
        let legacy = self.agreement.legacy().filter(|_| scenario.heirs & 1 << self.index != 0);
        self.agreement =
            boot(scenario, self.network(scenario), self.index, &self.store, self.incarnation, now);
        legacy.into_iter().for_each(|session| self.agreement.inherit(session));
        self.forecasts = self.store.forecast.iter().map(|&(session, _)| meant(session)).collect();
        self.writing = None;
        self.orders.clear();
    }

    /// Old disks only multiply the states once no restart is left to use them.
    pub fn discard_backups(&mut self) {
        self.backups.clear();
    }

    pub fn take_forecast(&mut self, scenario: &Scenario, session: SessionId, now: Instant, issued: Instant) {
        self.forecasts.push(session);
        self.forecasts.sort_unstable();
        // Elsewhere a late forecast looks new, as if the wall clocks were wrong. A timekeeper needs them to be right.
        let issued = issue_stamp(if scenario.pause { issued.min(self.clock(now)) } else { now }, session);
        let now = self.clock(now);
        if self.agreement.is_number_taken(scenario.id_of(session)) {
            // The client is told, so the bus owes no answer.
            return self.missed.push(session);
        }
        self.take_up(scenario, scenario.id_of(session), issued, now);
    }

    fn take_up(&mut self, scenario: &Scenario, session: SessionId, issued: UnixTime, now: Instant) {
        if self.agreement.on_forecast(now, session, &scenario.trees(session), Arrival::Real(issued))
            == Intake::Newest
        {
            self.back_up(scenario);
            (self.store.forecast, self.store.provisional) = (Some((session, issued)), None);
        }
        tell_if_first(&mut self.agreement, scenario);
    }

    pub fn take_provisional_forecast(&mut self, scenario: &Scenario, now: Instant) {
        let session = self.agreement.session();
        let issued = issue_stamp(now, session);
        let _ =
            self.agreement.on_forecast(now, session, &scenario.trees(session), Arrival::Provisional(issued));
        self.back_up(scenario);
        self.store.provisional = Some((session, issued));
    }

    pub fn lacks_time(&self) -> bool {
        self.untold_boot.is_some()
    }

    pub fn learn_time(&mut self, now: Instant) {
        let (own, booted) = (reading(now), self.untold_boot.take());
        self.agreement.set_clocks(
            now,
            Clocks { own, agreed: Some(own), has_majority: true, booted, ..Clocks::default() },
        );
    }

    pub fn move_setpoints(&mut self) {
        self.setpoints += 1;
        self.agreement.on_setpoints_changed();
    }

    pub fn probe(&mut self) {
        self.is_lingering = self.is_dark;
        self.agreement.set_lingering(self.is_dark);
    }

    fn review_outlook(&mut self, scenario: &Scenario) {
        let bit = |session| 1 << meant(session).0;
        let covered = match self.agreement.may_hold().or(self.agreement.presumably_holds()) {
            Some(plans) => plans.iter().fold(0, |mask, plan| mask | bit(plan.session)),
            None if scenario.bug != Some(Bug::TrustedOrders) => u8::MAX,
            None => bit(self.agreement.committed()),
        };
        let outlook = match (self.is_lingering, self.agreement.is_buffer()) {
            (true, _) => (Stance::Lingering, covered),
            (false, true) => (Stance::Passive, 0),
            (false, false) => (Stance::Active, 0),
        };
        if std::mem::replace(&mut self.outlook, outlook) != outlook {
            self.agreement.on_setpoints_changed();
        }
    }

    pub fn finish_write(&mut self, scenario: &Scenario) {
        self.back_up(scenario);
        self.store.slots.extend(self.writing.take());
        if scenario.bug != Some(Bug::UnsyncedWrites) {
            self.agreement.on_done(Receipt::Saved);
        }
    }

    pub fn confirm_order(&mut self) {
        let (receipt, order, bridged_to) = self.orders.pop_front().expect("an order awaits confirmation");
        self.bridged_to = self.following.and(bridged_to);
        if order == Order::Release {
            self.following = None;
        }
        self.agreement.on_done(receipt);
    }

    /// Polls until the bus rests, and returns the ports on which it has news.
    pub fn run(&mut self, scenario: &Scenario, true_time: Instant, history: &mut History) -> Vec<Port> {
        let now = self.clock(true_time);
        if self.lacks_time() && !scenario.late_clock {
            self.learn_time(now);
        }
        let mut ports = Vec::new();
        loop {
            self.review_outlook(scenario);
            let outlook = self.outlook;
            let (index, setpoints, forecast) = (self.index, self.setpoints, self.store.solving());
            let certify = |request: Request<'_, Plan>| {
                history.check_request(scenario, index, &request, forecast, now);
                assess(index, setpoints, outlook, &request)
            };
            let mut outputs = Vec::new();
            self.agreement.poll(now, certify, &mut outputs);
            if outputs.is_empty() {
                return ports;
            }
            for output in outputs {
                ports.extend(self.carry_out(scenario, output, true_time, history));
            }
            if self.is_writing() && !scenario.slow_disks {
                self.finish_write(scenario);
            }
            while self.has_orders() && !scenario.slow_devices {
                self.confirm_order();
            }
        }
    }

    fn carry_out(
        &mut self,
        scenario: &Scenario,
        output: Output<Toy>,
        now: Instant,
        history: &mut History,
    ) -> Option<Port> {
        match output {
            Output::Tell(port) => return Some(port),
            Output::Save { receipt, slot, record } => {
                self.writing = Some((slot, *record));
                if scenario.bug == Some(Bug::UnsyncedWrites) {
                    self.agreement.on_done(receipt);
                }
            }
            Output::Command { .. } if !self.has_lease => {}
            Output::Command { receipt, order } => {
                if let Order::Apply { session, setpoints } = &order {
                    let site = self.network(scenario).site(self.index);
                    history
                        .demand(site == scenario.named_in(*session).site(self.index), Promise::NothingStale);
                    history.check_order(scenario, self.index, *session, setpoints);
                    self.following = Some(*session);
                }
                if let Receipt::Released(commit) = receipt {
                    let session = commit.map_or(SessionId(0), |commit| commit.session);
                    let may_drop =
                        |held| held < session || (held == session && scenario.may_forget_release(held));
                    let site = self.network(scenario).site(self.index);
                    // With every disk of its tree, it may have lost all commits since the change.
                    let members = self.network(scenario).members(self.index);
                    let is_lost = scenario.lossy_disks && members & !history.restarted == 0;
                    let is_rewired = |held| {
                        let former = if is_lost { &scenario.networks[0] } else { scenario.named_in(held) };
                        self.network > 0 && former.site(self.index) != site
                    };
                    let is_kept = self.following.is_none_or(|held| may_drop(held) || is_rewired(held));
                    history.demand(is_kept, Promise::Kept);
                }
                let next = self.agreement.follows(receipt).filter(|_| scenario.dark & 1 << self.index != 0);
                self.orders.push_back((receipt, order, next.map(|plan| plan.session)));
            }
            Output::Report(event) if self.is_durable(&event) => {
                if let Event::InDoubt { reason: Some(Reason::OutOfTouch), session } = event {
                    let named = scenario.named_in(session).tree(self.index);
                    let sees_tree = self.agreement.view().is_some_and(|view| view.has_buses_of(named));
                    history.demand(!sees_tree, Promise::Answered);
                }
                history.record(scenario, self.index, &event, now)
            }
            Output::Report(_) => {}
        }
        None
    }

    /// A vote goes down in history only if it really is on the disk.
    fn is_durable(&self, event: &Event<Plan, ()>) -> bool {
        let Event::Converged { vote, .. } = event else { return true };
        self.store.slots.values().any(|record| matches!(record, Record::Vote(saved) if saved.id == *vote))
    }

    fn back_up(&mut self, scenario: &Scenario) {
        if scenario.lossy_disks && !self.backups.contains(&self.store) {
            self.backups.push(self.store.clone());
        }
    }
}

fn boot(
    scenario: &Scenario,
    network: &Network,
    index: usize,
    store: &Store,
    incarnation: u8,
    now: Instant,
) -> Agreement<Toy> {
    let incarnation = if scenario.bug == Some(Bug::ReusedVoteNumbers) { 0 } else { incarnation };
    let real = store.forecast.map(|(session, issued)| (session, Arrival::Real(issued)));
    let provisional = store.provisional.map(|(session, issued)| (session, Arrival::Provisional(issued)));
    let shard = if scenario.shard & 1 << index == 0 { 0 } else { scenario.shard };
    let boot = Boot {
        has_instant_links: false,
        bus: BusId(index as u64),
        site: network.site(index),
        footing: network.site(index),
        revision: u64::from(network.site(index) != scenario.networks[0].site(index)),
        trees: store.solving().map(|session| scenario.trees(session)).unwrap_or_default(),
        same_shard: buses_in(shard).map(|bus| BusId(bus as u64)).collect(),
        neighbours: network.neighbours(index).map(|neighbour| BusId(neighbour as u64)).collect(),
        saved: store.slots.values().cloned().collect(),
        forecast: provisional.or(real),
        entropy: 1000 * index as u32 + 100 * u32::from(incarnation),
        rate: UNPACED,
    };
    let mut agreement = Agreement::boot(boot, now);
    agreement.set_clocks(now, Clocks { own: reading(now), ..Clocks::default() });
    agreement.set_machine(
        (scenario.is_on_machine(index) && scenario.bug != Some(Bug::SharedClock)).then_some([1; 4]),
    );
    tell_if_first(&mut agreement, scenario);
    agreement
}

/// The forecast says so, and a host gives that again after each boot.
fn tell_if_first(agreement: &mut Agreement<Toy>, scenario: &Scenario) {
    if agreement.session() == scenario.id_of(SessionId(1)) {
        agreement.hear_that_session_is_first();
    }
}

fn assess(
    index: usize,
    setpoints: u8,
    outlook: (Stance, u8),
    request: &Request<'_, Plan>,
) -> Assessment<Toy> {
    let mut plan = Plan {
        session: request.session,
        setpoints: [0; BUSES],
        stances: Default::default(),
        covered: [0; BUSES],
        voter: index,
    };
    (plan.stances[index], plan.covered[index]) = outlook;
    plan.setpoints[index] = setpoints;
    for (_, behind) in request.heard {
        plan.setpoints = std::array::from_fn(|bus| plan.setpoints[bus].max(behind.setpoints[bus]));
        plan.stances = std::array::from_fn(|bus| plan.stances[bus].max(behind.stances[bus]));
        plan.covered = std::array::from_fn(|bus| plan.covered[bus] | behind.covered[bus]);
    }
    Assessment::Sound { setpoints: plan, summary: request.towards.map(|_| plan) }
}
