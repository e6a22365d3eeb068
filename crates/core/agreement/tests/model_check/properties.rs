//! Presents a scenario to Stateright, with the promises as properties of every reachable state.

use crate::bus::Bus;
use crate::history::{Promise, Story};
use crate::scenario::{Scenario, buses_in, meant};
use crate::world::{Step, World};
use feederwide_agreement::{Reason, Stance};
use feederwide_model::SessionId;
use feederwide_model::tolerance::DEADLINE;
use stateright::{Model, Property};

pub const PROMISES: &str = "every promise is kept";

impl Model for Scenario {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::new(self)]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        steps.extend(world.due_steps(self));
        steps.extend(world.optional_steps(self));
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        next.take(self, step);
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(PROMISES, |scenario, world| broken_promise(scenario, world).is_none())]
    }
}

pub fn broken_promise(scenario: &Scenario, world: &World) -> Option<Promise> {
    let is_quiet = world.due_steps(scenario).is_empty();
    (world.history.broken)
        .or_else(|| (!is_aligned(scenario, world, true)).then_some(Promise::Aligned))
        .or_else(|| (!is_buffered(scenario, world)).then_some(Promise::Buffered))
        .or_else(|| (scenario.is_narrow && !is_narrow(world)).then_some(Promise::Narrow))
        .or_else(|| (!statuses_are_true(world)).then_some(Promise::NothingStale))
        .or_else(|| broken_by_namesakes(world).filter(|_| scenario.namesakes))
        .or_else(|| (!is_answered(world)).then_some(Promise::Answered))
        .or_else(|| (is_quiet && !comes_into_line(scenario, world)).then_some(Promise::Aligned))
        .or_else(|| if is_quiet { broken_in_recovery(scenario, world) } else { None })
}

/// A line that has just been switched in counts once both its ends have caught up, unless they `may_wait` for a forecast and one does.
fn is_aligned(scenario: &Scenario, world: &World, may_wait: bool) -> bool {
    let counts = |&(a, b): &(usize, usize)| {
        scenario.recloser
            || scenario.networks[0].port(a, b).is_some()
            || [a, b]
                .map(|bus| &world.buses[bus].agreement)
                .iter()
                .all(|end| end.is_caught_up() && !(may_wait && end.doubts_its_setpoints()))
    };
    let mut links = world.links(scenario).filter(counts);
    links.all(|(a, b)| world.buses[a].following.zip(world.buses[b].following).is_none_or(|(a, b)| a == b))
}

fn is_buffered(scenario: &Scenario, world: &World) -> bool {
    let plans = || world.history.stories().filter_map(|(_, story)| story.plan());
    plans().all(|plan| {
        let is_covered = |bus: usize| {
            let session = world.buses[bus].following.or(world.buses[bus].bridged_to);
            let held = plans().find(|held| Some(held.session) == session);
            let older =
                held.filter(|held| held.session < plan.session && held.stances[bus] == Stance::Active);
            older.is_none_or(|held| plan.covered[bus] & 1 << meant(held.session).0 != 0)
        };
        buses_in(scenario.dark).filter(|&bus| plan.stances[bus] == Stance::Lingering).all(|bus| {
            let mut neighbours = scenario.named_in(plan.session).neighbours(bus);
            is_covered(bus) && neighbours.all(|other| plan.stances[other] != Stance::Active)
        })
    })
}

/// A tree that has not committed the client's first session may never have heard of it, and then cannot tell that it is new.
fn is_narrow(world: &World) -> bool {
    let plans = Vec::from_iter(world.history.stories().filter_map(|(_, story)| story.plan()));
    plans.iter().all(|plan| plan.session != SessionId(1))
        || plans.iter().all(|plan| !plan.covered.contains(&u8::MAX))
}

/// If no forecast comes, the wait ends with a release wherever a line needs one.
fn comes_into_line(scenario: &Scenario, world: &World) -> bool {
    is_aligned(scenario, world, false) || {
        let mut later = world.clone();
        later.wait_out(scenario);
        is_aligned(scenario, &later, false)
    }
}

/// A client may take its setpoints from the status, so that must never show a session that the devices have left.
fn statuses_are_true(world: &World) -> bool {
    let is_true = |bus: &Bus| {
        let shown = bus.agreement.status(bus.clock(world.now())).applying;
        shown.is_none() || shown == bus.following
    };
    world.buses.iter().all(|bus| is_true(bus))
}

/// To the client the first two sessions are one.
fn broken_by_namesakes(world: &World) -> Option<Promise> {
    let stories = || world.history.stories().filter(|&(session, _)| session <= SessionId(2));
    match stories().filter(|(_, story)| story.committed.is_some()).count() {
        0 => None,
        1 => stories().any(|(_, story)| story.failed != 0).then_some(Promise::FailedForGood),
        _ => Some(Promise::DecidedOnce),
    }
}

/// Holds whatever the links do. A bus has until 60 s after its own forecast.
fn is_answered(world: &World) -> bool {
    world.history.stories().all(|(session, story)| {
        let was_ready = |bus: usize| story.catching_up & 1 << bus == 0;
        let is_on_record = |bus: usize| {
            story.announced[bus].is_some()
                || !(was_ready(bus) && world.buses[bus].has_fresh_forecast(session))
        };
        // One that cannot catch up answers for its newest forecast a minute after its boot.
        let keeps_silent = |index: usize| {
            let bus = &world.buses[index];
            bus.has_restarted()
                && !bus.agreement.is_caught_up()
                && bus.clock(world.now()) - bus.booted_at >= DEADLINE
                && bus.forecasts.contains(&session)
                && meant(bus.agreement.session()) == session
                && meant(bus.agreement.committed()) < session
                && story.answered & 1 << index == 0
        };
        buses_in(story.members).all(|bus| is_on_record(bus) && !keeps_silent(bus))
            && owing(world, session, story) & !story.answered == 0
    })
}

/// The buses that have been up since this session began, and whose deadline for it has passed.
fn owing(world: &World, session: SessionId, story: &Story) -> u8 {
    let is_due = |bus: usize| {
        story.announced[bus].is_some_and(|at| world.buses[bus].clock(world.now()) - at >= DEADLINE)
    };
    let buses =
        buses_in(story.members).filter(|&bus| is_due(bus) && world.buses[bus].has_fresh_forecast(session));
    buses.map(|bus| 1 << bus).sum()
}

/// For a world in which all that was sent has arrived.
fn broken_in_recovery(scenario: &Scenario, world: &World) -> Option<Promise> {
    let fresh = SessionId(scenario.history + scenario.sessions + 1);
    let mut healed = world.clone();
    healed.run_session(scenario, fresh);
    if world.buses.iter().any(|bus| bus.is_dark) {
        return broken_in_the_dark(scenario, healed, fresh);
    }
    let is_applied = healed.buses.iter().all(|bus| bus.following.map(meant) == Some(fresh));
    let has_recovered = is_applied && outcomes_have_spread(scenario, world);
    healed.history.broken.or((!has_recovered).then_some(Promise::Recovers))
}

/// The `fresh` session is applied at once by every bus but the buffers, and by those when the devices are back.
fn broken_in_the_dark(scenario: &Scenario, mut world: World, fresh: SessionId) -> Option<Promise> {
    let waiting = |world: &World| {
        Vec::from_iter(
            (0..scenario.buses()).filter(|&bus| world.buses[bus].following.map(meant) != Some(fresh)),
        )
    };
    let is_buffer =
        |bus| scenario.changed().neighbours(bus).chain([bus]).any(|near| scenario.dark & 1 << near != 0);
    if !is_buffered(scenario, &world) {
        return Some(Promise::Buffered);
    }
    if scenario.is_narrow && !is_narrow(&world) {
        return Some(Promise::Narrow);
    }
    let has_served_the_rest = waiting(&world).into_iter().all(is_buffer);
    world.take(scenario, Step::Flap);
    world.settle(scenario);
    world
        .history
        .broken
        .or((!has_served_the_rest || !waiting(&world).is_empty()).then_some(Promise::Recovers))
}

fn outcomes_have_spread(scenario: &Scenario, world: &World) -> bool {
    let has_spread = |(session, story): (SessionId, &Story)| {
        // A session may stay in doubt if a change has done away with the tree that it names. A lone bus has nobody to tell.
        let is_of_tree = |bus| scenario.named_in(session).tree(bus) == scenario.changed().tree(bus);
        story.members.count_ones() == 1
            || !buses_in(story.members).all(is_of_tree)
            || outcome_has_spread(scenario, world, session, story)
    };
    world.buses.iter().all(|bus| bus.agreement.is_caught_up()) && world.history.stories().all(has_spread)
}

/// Only what has happened in the session's own tree since it began excuses anything.
fn outcome_has_spread(scenario: &Scenario, world: &World, session: SessionId, story: &Story) -> bool {
    let buses = || buses_in(story.members).map(|bus| &*world.buses[bus]);
    let mut newer =
        world.history.stories().filter(|&(id, other)| id > session && other.members & story.members != 0);
    // A second copy, or a bus that is still catching up, stretches an earlier restart into the session.
    let is_struck = |&bus: &usize| {
        world.buses[bus].has_restarted_in(session)
            || (world.buses[bus].has_restarted()
                && (scenario.second_copy || story.catching_up & 1 << bus != 0))
    };
    let restarted: u8 = buses_in(story.members).filter(is_struck).map(|bus| 1 << bus).sum();
    let are_several = restarted.count_ones() > 1;
    // Only the restart of the centre *and* of a neighbour, one of them outside the shard, may leave a session's outcome
    // unknown, or that of a timekeeper which the decision reaches too late.
    let is_beyond_shard = restarted & !scenario.shard != 0 || scenario.shard == story.members;
    let may_forget = (are_several && is_beyond_shard) || (restarted != 0 && world.is_too_late_to_commit());
    let is_written_off =
        may_forget && buses().all(|bus| meant(bus.agreement.message(0).outcomes.forgotten) >= session);
    // A status tells only of the newest session. Without one that says so, a write-off waives only the reports.
    if is_written_off
        && buses().any(|bus| bus.agreement.status(world.now()).reason == Some(Reason::Forgotten))
    {
        return true;
    }
    if story.committed.is_some() {
        // A restarted bus cannot know which session it would drop. But none that could apply is kept waiting.
        let is_excused = |index: usize| {
            let bus = &world.buses[index];
            (bus.following.is_none() || is_struck(&index))
                && (are_several || (scenario.lossy_disks && restarted != 0))
                && !bus.agreement.can_apply()
        };
        // A commit cannot spread once every bus may have lost it.
        return newer.any(|(_, other)| other.committed.is_some())
            || (scenario.lossy_disks && restarted == story.members)
            || buses_in(story.members)
                .all(|bus| world.buses[bus].following.map(meant) == Some(session) || is_excused(bus));
    }
    let is_reported = is_written_off
        || world.has_just_woken()
        || owing(world, session, story) & !story.failed & !may_doubt(scenario, world, story) == 0;
    let could_commit = newer.next().is_none()
        && buses().all(|bus| bus.forecasts.contains(&session))
        && restarted != story.members
        && !(scenario.namesakes && session == SessionId(2))
        && story.began == Some(world.now());
    is_reported && !could_commit
}

/// The buses that may stay in doubt. Of a namesake, its voters and those that may have forgotten a vote for either.
/// In a tree that has changed, the voters: a failure that was found in another version of it is no proof to them.
fn may_doubt(scenario: &Scenario, world: &World, story: &Story) -> u8 {
    let forgetful =
        if scenario.namesakes && world.history.has_any_vote() { world.history.restarted } else { 0 };
    let has_changed =
        buses_in(story.members).any(|bus| scenario.networks[0].tree(bus) != scenario.changed().tree(bus));
    if scenario.namesakes || has_changed { story.voters() | forgetful } else { 0 }
}
