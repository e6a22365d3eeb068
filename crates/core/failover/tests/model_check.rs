//! Checks the shipped lease, [`Member`], in every reachable state of a small group, with Stateright.
//!
//! Time passes in ticks of one second, and a lease lasts two. A member acts only when the search lets it, so every
//! pause is covered. A message is either delivered at once or held back, and one that is held back can be delivered
//! any number of times, at any later moment. A member that restarts forgets everything. Every member takes every other
//! to be up, so standbys claim far more eagerly than they really would.
//!
//! The home's clock may also stand still. It then keeps a lease that has passed to another, and the search shows that.
//! But the lease is never *confirmed* again, and writes to devices rest on that.
//!
//! The witness may be retired, and its seat refilled. Each candidate then takes any version of the group at any time.
//!
//! The deep searches, listed in `journal/failover.md`, run with
//! `cargo test --release -p feederwide-failover --test model_check -- --ignored --nocapture --test-threads 1`.

use feederwide_failover::lease::{Claim, Grant, Lease, LeaseTiming, Member, Process, RefillNews, Stage};
use feederwide_failover::{Group, Refill, Term};
use feederwide_model::{Epoch, HostId, Instant};
use stateright::{Checker, Model, Property};
use std::collections::BTreeSet;
use std::time::Duration;

const TICK: Duration = Duration::from_secs(1);
const TIMING: LeaseTiming =
    LeaseTiming { lease: Duration::from_secs(2), grant: Duration::from_secs(2), stagger: Duration::ZERO };

const LONG: Option<[Term; 3]> = Some([Term::Long; 3]);

/// Marks the nonce of a second copy of the home.
const COPY: u64 = 1 << 32;

const ONE_HOLDER: &str = "no two processes hold the lease at once";
const RISING_EPOCHS: &str = "each holder has a higher epoch than the last";
const RISING_BY_CLOCKS: &str =
    "with right wall clocks, each lease is won with a higher epoch than all before";
const NEVER_CONFIRMED: &str = "no claim that leaves after a takeover renews the former lease";
const TAKEOVER: &str = "a second lease is won";

/// The bounds of one search. Host 0 is the home, host 1 its standby, and the rest are witnesses.
#[derive(Clone, Copy, Debug, Default)]
struct Scenario {
    witnesses: u32,
    ticks: u8,
    /// How many messages may be held back, in all.
    delays: u8,
    restarts: u8,
    /// How often a holder may give up its lease, as for a handback.
    releases: u8,
    /// Whether a process that is replaced stays alive, cut off from all the others.
    zombies: bool,
    /// Whether the two candidates cannot hear each other at all, so that only the witnesses keep them apart.
    apart: bool,
    /// Whether the home may be a paused virtual machine during a tick.
    stops: bool,
    /// Whether host 2 is retired, and host 3 may take its seat.
    retirement: bool,
    /// Whether the standby has just had the refill, and the home can take only that. Otherwise a refill is in effect at once,
    /// as it is for a host that has heard of it from one whose bundle then goes back.
    keeps_bundles: bool,
    /// Whether there is no standby, and a second copy of the home takes its part.
    copies: bool,
    /// Whether a claim's epoch is at least the wall clock. Otherwise only the members' memories keep epochs rising.
    clocks: bool,
    /// The term in each member's version of the group, if holders may begin and cease to rest at any time. A short lease then
    /// lasts for one tick.
    rests: Option<[Term; 3]>,
    bug: Option<Bug>,
}

/// A mistake in how [`Member`] is used, to show that the search finds it.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    /// A member grants as soon as it has restarted.
    NoWaitAfterRestart,
    /// It waits out only a short grant, as release 0.4.0 would.
    ShortWaitAfterRestart,
    /// A short grant is taken for a long one.
    LongByAsking,
    /// A grant counts from when it arrives, and not from when the claim left.
    StampOnArrival,
    /// The first round does not tell the highest epoch, and the second always seems to have a higher one.
    EpochUntold,
    /// A seat is refilled although its retired member is still on.
    RetiredStaysOn,
    /// Two copies of the home need only a majority, as standbys do.
    MajorityOfCopies,
    /// The wall clocks stand still.
    ClocksStuck,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Message {
    from: Process,
    to: Process,
    stamp: Instant,
    claim: Option<Claim>,
    grant: Option<Grant>,
    refill: Option<RefillNews>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    now: Instant,
    /// For how long the home's clock has stood still.
    lost: Duration,
    members: Vec<(Process, Member)>,
    zombies: Vec<Member>,
    held_back: BTreeSet<Message>,
    left: Budget,
    /// The last process to win the lease, with the number of its claim and its epoch.
    last_holder: Option<(Process, u32, Epoch)>,
    /// Once the home's clock has stood still: the standby's first lease since, and what that clock showed then.
    takeover: Option<(Epoch, Instant)>,
    /// Whether host 2 has been switched off, and host 3 given its seat.
    is_refilled: bool,
    has_epoch_fallen: bool,
    /// With clocks: each claim that has won, with its epoch, in their order.
    winners: Vec<(Process, u32, Epoch)>,
    has_changed_hands: bool,
}

/// What is left of the scenario's bounds.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Budget {
    ticks: u8,
    delays: u8,
    restarts: u8,
    releases: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Tick,
    StoppedTick,
    Poll(usize),
    Send(usize, usize),
    HoldBack(usize, usize),
    Deliver(Message),
    Restart(usize),
    Release(usize),
    Rest(usize),
    Refill,
    Regroup(usize, Option<u32>),
}

impl Scenario {
    /// The group of three in which the third seat has this member, or none.
    fn group_with(&self, member: Option<u32>) -> Group {
        let (witnesses, vacant) = (Vec::from_iter(member.map(HostId)), member.is_none().into());
        let refill = (member == Some(3) && self.keeps_bundles).then(|| Refill {
            number: 1,
            newcomers: witnesses.clone(),
            former_seats: 3,
        });
        Group { home: HostId(0), standbys: vec![HostId(1)], witnesses, vacant, refill, term: Term::Short }
    }

    fn member(&self, host: usize, nonce: u64, booted: Instant) -> (Process, Member) {
        let is_copy = self.copies && host == 1;
        let own = if is_copy {
            Process { host: HostId(0), nonce: nonce | COPY }
        } else {
            Process { host: HostId(host as u32), nonce }
        };
        if self.retirement && (host == 3 || (host == 1 && self.keeps_bundles)) {
            return (own, Member::new(own, self.group_with(Some(3)), TIMING, booted));
        }
        let mut witnesses: Vec<_> = (2..2 + self.witnesses).map(HostId).collect();
        let standbys = match (self.copies, self.bug) {
            (false, _) => vec![HostId(1)],
            (true, Some(Bug::MajorityOfCopies)) => vec![witnesses.remove(0)],
            (true, _) => Vec::new(),
        };
        let term = match self.rests {
            Some(_) if self.bug == Some(Bug::ShortWaitAfterRestart) && nonce > 0 => Term::Short,
            Some(terms) => terms[host],
            None => Term::Short,
        };
        (
            own,
            Member::new(
                own,
                Group { term, ..Group::new(HostId(0), standbys, witnesses) },
                self.timing(),
                booted,
            ),
        )
    }

    fn timing(&self) -> LeaseTiming {
        if self.rests.is_some() { LeaseTiming { lease: TICK, grant: TICK, ..TIMING } } else { TIMING }
    }

    fn least_epoch(&self, now: Instant) -> Epoch {
        if self.clocks && self.bug != Some(Bug::ClocksStuck) {
            Epoch(now.as_micros() / 1000)
        } else {
            Epoch(1)
        }
    }

    fn is_on(&self, world: &World, host: usize) -> bool {
        match host {
            2 if self.retirement => !world.is_refilled || self.bug == Some(Bug::RetiredStaysOn),
            3 if self.retirement => world.is_refilled,
            _ => true,
        }
    }

    fn deliver(&self, world: &mut World, message: Message) {
        let to = if message.to.nonce >= COPY { 1 } else { message.to.host.0 as usize };
        let (now, (process, member)) = (world.clock(message.to.host), &mut world.members[to]);
        if let Some(news) = message.refill {
            member.on_refill_news(message.from.host, news);
        }
        if let Some(mut claim) = message.claim {
            if let (Some(Bug::EpochUntold), Stage::Chosen(epoch)) = (self.bug, &mut claim.stage) {
                *epoch = Epoch(message.stamp.as_micros());
            }
            member.on_claim(message.from, claim, message.stamp, now);
        }
        if let Some(mut grant) = message.grant.filter(|_| *process == message.to) {
            match self.bug {
                Some(Bug::LongByAsking) => grant.is_long = member.wants_long,
                Some(Bug::StampOnArrival) => grant.stamp = now,
                Some(Bug::EpochUntold) => grant.highest = grant.highest.map(|_| Epoch(0)),
                _ => {}
            }
            member.on_grant(message.from, grant, now);
        }
    }
}

impl World {
    fn clock(&self, host: HostId) -> Instant {
        let lost = if host == HostId(0) { self.lost } else { Duration::ZERO };
        Instant::from_micros(self.now.as_micros() - lost.as_micros() as u64)
    }

    /// Each process that believes in its lease, with the number of its claim.
    fn leases(&self) -> Vec<(Process, u32, Lease)> {
        let lease = |(process, member): &(Process, Member)| {
            let now = self.clock(process.host);
            Some((*process, member.claim(now)?.number, member.lease(now)?))
        };
        self.members.iter().filter_map(lease).collect()
    }

    fn is_former_lease_confirmed(&self) -> bool {
        let home = self.members[0].1.lease(self.clock(HostId(0)));
        (home.zip(self.takeover))
            .is_some_and(|(lease, (epoch, at))| lease.epoch <= epoch && lease.confirmed_at > at)
    }

    fn compose(&self, from: usize, to: usize) -> Option<Message> {
        let ((from, sender), to) = (&self.members[from], self.members[to].0);
        let stamp = self.clock(from.host);
        let (claim, grant) = (sender.claim(stamp), sender.grant_for(to));
        let refill = sender.refill_news(stamp);
        let message = Message { from: *from, to, stamp, claim, grant, refill };
        (claim.is_some() || grant.is_some() || refill.is_some()).then_some(message)
    }

    fn note_holder(&mut self, has_clocks: bool) {
        for (process, number, Lease { epoch, .. }) in self.leases() {
            let holder = (process, number, epoch);
            // A home that wakes may finish a claim on old grants. That it is never confirmed is the next property.
            let has_woken = process.host == HostId(0) && self.lost > Duration::ZERO;
            if has_clocks && !has_woken && !self.winners.contains(&holder) {
                self.winners.push(holder);
            }
            if let Some(last) = self.last_holder.replace(holder).filter(|&last| last != holder) {
                self.has_epoch_fallen |= epoch <= last.2;
                self.has_changed_hands = true;
            }
            if self.lost > Duration::ZERO && process.host != HostId(0) {
                self.takeover.get_or_insert((epoch, self.clock(HostId(0))));
            }
        }
    }

    fn holders(&self) -> usize {
        self.leases().len() + self.zombies.iter().filter(|member| member.lease(self.now).is_some()).count()
    }
}

impl Model for Scenario {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let members = (0..2 + self.witnesses as usize + usize::from(self.retirement))
            .map(|host| self.member(host, 0, Instant::default()));
        let Self { ticks, delays, restarts, releases, .. } = *self;
        vec![World {
            now: Instant::default() + TIMING.grant,
            members: members.collect(),
            zombies: Vec::new(),
            held_back: BTreeSet::new(),
            left: Budget { ticks, delays, restarts, releases },
            last_holder: None,
            takeover: None,
            lost: Duration::ZERO,
            is_refilled: self.keeps_bundles,
            has_epoch_fallen: false,
            winners: Vec::new(),
            has_changed_hands: false,
        }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.extend([Step::Tick, Step::Poll(0), Step::Poll(1), Step::Release(0), Step::Release(1)]);
        steps.extend(self.stops.then_some(Step::StoppedTick));
        steps.extend(self.rests.iter().flat_map(|_| [Step::Rest(0), Step::Rest(1)]));
        let deliverable =
            world.held_back.iter().filter(|message| self.is_on(world, message.to.host.0 as usize));
        steps.extend(deliverable.copied().map(Step::Deliver));
        if self.retirement {
            steps.extend((!world.is_refilled).then_some(Step::Refill));
            for member in [Some(2), None].into_iter().chain(world.is_refilled.then_some(Some(3))) {
                steps.extend([Step::Regroup(0, member), Step::Regroup(1, member)]);
            }
        }
        let on = || (0..world.members.len()).filter(|&host| self.is_on(world, host));
        for from in on() {
            steps.push(Step::Restart(from));
            let others = on().filter(|&to| to != from && !(self.apart && from + to == 1));
            steps.extend(others.flat_map(|to| [Step::Send(from, to), Step::HoldBack(from, to)]));
        }
    }

    fn next_state(&self, before: &World, step: Step) -> Option<World> {
        let (mut world, now) = (before.clone(), before.now);
        let clock = |host: usize| before.clock(HostId(host as u32));
        match step {
            Step::Tick => (world.left.ticks, world.now) = (before.left.ticks.checked_sub(1)?, now + TICK),
            Step::StoppedTick => {
                world.left.ticks = before.left.ticks.checked_sub(1)?;
                (world.now, world.lost) = (now + TICK, before.lost + TICK);
            }
            Step::Poll(host) => {
                _ = world.members[host].1.poll(|_| true, |_| true, self.least_epoch(now), clock(host))
            }
            Step::Send(from, to) => self.deliver(&mut world, before.compose(from, to)?),
            Step::HoldBack(from, to) => {
                world.left.delays = before.left.delays.checked_sub(1)?;
                world.held_back.insert(before.compose(from, to)?);
            }
            Step::Deliver(message) => self.deliver(&mut world, message),
            Step::Restart(host) => {
                world.left.restarts = before.left.restarts.checked_sub(1)?;
                let booted = if self.bug == Some(Bug::NoWaitAfterRestart) { Instant::default() } else { now };
                let reborn = self.member(host, world.members[host].0.nonce + 1, booted);
                let (_, former) = std::mem::replace(&mut world.members[host], reborn);
                world
                    .zombies
                    .extend(Some(former).filter(|former| self.zombies && former.lease(now).is_some()));
            }
            Step::Rest(host) => {
                before.members[host].1.claim(clock(host)).filter(|claim| claim.stage > Stage::Asking)?;
                world.members[host].1.wants_long ^= true;
            }
            Step::Refill => (world.is_refilled, world.members[3]) = (true, self.member(3, 0, now)),
            Step::Regroup(host, member) if self.keeps_bundles && (host, member) != (0, Some(3)) => {
                return None;
            }
            Step::Regroup(host, member) => {
                world.members[host].1.regroup(self.group_with(member), clock(host))
            }
            Step::Release(host) => {
                world.left.releases = before.left.releases.checked_sub(1)?;
                before.members[host].1.lease(clock(host))?;
                world.members[host].1.release(clock(host));
            }
        }
        world.note_holder(self.clocks);
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_HOLDER, |_, world: &World| world.holders() <= 1),
            // A member that restarts or is replaced forgets the epochs too. Then only the wall clock or a neighbour can raise them.
            Property::always(RISING_EPOCHS, |scenario: &Self, world: &World| {
                !world.has_epoch_fallen
                    || world.is_refilled
                    || world.lost > Duration::ZERO
                    || world.left.restarts < scenario.restarts
            }),
            Property::always(RISING_BY_CLOCKS, |_, world: &World| {
                world.winners.is_sorted_by(|a, b| a.2 < b.2)
            }),
            Property::always(NEVER_CONFIRMED, |_, world: &World| !world.is_former_lease_confirmed()),
            Property::sometimes(TAKEOVER, |_, world: &World| world.has_changed_hands),
        ]
    }
}

/// The properties that are broken. It also fails if the lease never changes hands, since the search would be vacuous.
fn broken(scenario: Scenario) -> Vec<&'static str> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let checker = scenario.checker().threads(threads).spawn_dfs().join();
    println!("{scenario:?}: {} states", checker.unique_state_count());
    assert!(checker.discovery(TAKEOVER).is_some());
    [ONE_HOLDER, RISING_EPOCHS, RISING_BY_CLOCKS, NEVER_CONFIRMED]
        .into_iter()
        .filter(|name| checker.discovery(name).is_some())
        .collect()
}

fn three() -> Scenario {
    Scenario { witnesses: 1, ticks: 2, apart: true, ..Scenario::default() }
}

macro_rules! searches {
    ($($(#[$attribute:meta])* $name:ident: { $($field:ident: $value:expr),* } breaks $broken:expr;)*) => {$(
        #[test]
        $(#[$attribute])*
        fn $name() {
            let expected: &[&str] = &$broken;
            assert_eq!(broken(Scenario { $($field: $value,)* ..three() }), expected);
        }
    )*};
}

searches! {
    pauses_and_loss: { apart: false } breaks [];
    a_late_message: { delays: 1 } breaks [];
    a_handback: { ticks: 3, releases: 1 } breaks [];
    a_restart_beside_the_former_process: { ticks: 4, restarts: 1, zombies: true } breaks [];
    two_copies_and_one_witness: { copies: true, ticks: 3, restarts: 1 } breaks [];
    two_copies_and_two_witnesses: { copies: true, witnesses: 2 } breaks [];
    known_issue_a_home_whose_clock_stands_still: { ticks: 3, stops: true, releases: 1 } breaks [ONE_HOLDER];
    a_seat_is_vacated_and_refilled: { retirement: true } breaks [];
    a_retired_host_is_left_on: { retirement: true, keeps_bundles: true, bug: Some(Bug::RetiredStaysOn) } breaks [];
    epochs_rise_across_a_restart: { ticks: 3, restarts: 1, clocks: true } breaks [];
    epochs_rise_across_a_refill: { retirement: true, clocks: true } breaks [];
    epochs_rise_across_a_pause: { stops: true, clocks: true } breaks [ONE_HOLDER];
    a_long_lease_and_a_restart_beside_the_former_process: { rests: LONG, ticks: 1, restarts: 1, zombies: true } breaks [];
    a_long_lease_beside_a_member_that_grants_none: { rests: Some([Term::Long, Term::Changing, Term::Short]), ticks: 1 } breaks [];

    a_restart_with_stuck_clocks: { ticks: 3, restarts: 1, clocks: true, bug: Some(Bug::ClocksStuck) } breaks [RISING_BY_CLOCKS];
    two_copies_need_only_a_majority: { copies: true, witnesses: 2, ticks: 0, bug: Some(Bug::MajorityOfCopies) } breaks [ONE_HOLDER, RISING_EPOCHS];
    granting_straight_after_a_restart: { ticks: 0, restarts: 1, bug: Some(Bug::NoWaitAfterRestart) } breaks [ONE_HOLDER];
    waiting_out_only_a_short_grant: { rests: LONG, ticks: 1, restarts: 1, bug: Some(Bug::ShortWaitAfterRestart) } breaks [ONE_HOLDER];
    taking_a_short_grant_for_long: { rests: LONG, ticks: 1, bug: Some(Bug::LongByAsking) } breaks [ONE_HOLDER, RISING_EPOCHS];
    counting_a_lease_from_its_arrival: { bug: Some(Bug::StampOnArrival) } breaks [ONE_HOLDER, RISING_EPOCHS];
    known_issue_a_retired_host_is_left_on_and_a_bundle_goes_back: { retirement: true, bug: Some(Bug::RetiredStaysOn) } breaks [ONE_HOLDER];
    not_asking_for_the_epoch: { bug: Some(Bug::EpochUntold) } breaks [RISING_EPOCHS];

    #[ignore] deep_pauses_and_loss: { ticks: 4, apart: false } breaks [];
    #[ignore] deep_restart: { ticks: 3, restarts: 1, zombies: true, apart: false } breaks [];
    #[ignore] deep_two_late_messages: { delays: 2 } breaks [];
    #[ignore] deep_late_message_and_handback: { ticks: 3, delays: 1, releases: 1 } breaks [];
    #[ignore] deep_late_message_and_restart: { ticks: 3, delays: 1, restarts: 1, zombies: true } breaks [];
    #[ignore] deep_long_leases: { rests: LONG } breaks [];
    #[ignore] deep_long_lease_and_restart: { rests: LONG, restarts: 1, zombies: true } breaks [];
    #[ignore] deep_long_lease_and_a_clock_that_stands_still: { rests: LONG, stops: true } breaks [ONE_HOLDER];
    #[ignore] deep_long_lease_and_late_message: { rests: LONG, ticks: 1, delays: 1 } breaks [];
    #[ignore] deep_refill: { ticks: 3, retirement: true } breaks [];
    #[ignore] deep_two_restarts: { ticks: 4, restarts: 2, zombies: true } breaks [];
}

/// A search that is long enough for this is too large, so the steps are given.
#[test]
fn a_member_that_has_forgotten_the_takeover_does_not_confirm_the_former_lease() {
    use Step::{Poll, Restart, Send, StoppedTick, Tick};
    let round = |host| [Poll(host), Send(host, 2), Send(2, host)];
    let pause = [StoppedTick; 2];
    let steps =
        [&round(0)[..], &round(0), &pause, &round(1), &round(1), &[Restart(2)], &pause, &[Tick], &round(0)];
    let scenario = Scenario { ticks: 5, stops: true, restarts: 1, ..three() };
    let take = |world, step| scenario.next_state(&world, step).expect("the step is possible");
    let world = steps.concat().into_iter().fold(scenario.init_states().remove(0), take);
    assert!(world.takeover.is_some() && !world.is_former_lease_confirmed());
}
