//! Presents a scenario to Stateright, with the promises as properties of every reachable state.

use crate::bus::Bus;
use crate::history::{Promise, Story};
use crate::scenario::{Scenario, buses_in, meant};
use crate::world::{Step, World};
use feederwide_agreement::Reason;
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
        .or_else(|| (!is_aligned(scenario, world)).then_some(Promise::Aligned))
        .or_else(|| (!statuses_are_true(world)).then_some(Promise::NothingStale))
        .or_else(|| broken_by_namesakes(world).filter(|_| scenario.namesakes))
        .or_else(|| (!is_answered(world)).then_some(Promise::Answered))
        .or_else(|| if is_quiet { broken_in_recovery(scenario, world) } else { None })
}

/// A line that has just been switched in counts once both its ends have caught up.
fn is_aligned(scenario: &Scenario, world: &World) -> bool {
    let counts = |&(a, b): &(usize, usize)| {
        scenario.recloser
            || scenario.networks[0].port(a, b).is_some()
            || [a, b].iter().all(|&bus| world.buses[bus].agreement.is_caught_up())
    };
    let mut links = world.links(scenario).filter(counts);
    links.all(|(a, b)| world.buses[a].following.zip(world.buses[b].following).is_none_or(|(a, b)| a == b))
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
    let is_applied = healed.buses.iter().all(|bus| bus.following.map(meant) == Some(fresh));
    // The session that a change interrupts may stay in doubt.
    let have_spread = scenario.has_change() || outcomes_have_spread(scenario, world);
    healed.history.broken.or((!is_applied || !have_spread).then_some(Promise::Recovers))
}

fn outcomes_have_spread(scenario: &Scenario, world: &World) -> bool {
    let statuses: Vec<_> = world.buses.iter().map(|bus| bus.agreement.status(world.now())).collect();
    // Only the restart of the centre *and* of a neighbour, one of them outside the shard, may leave a session's outcome
    // unknown, or that of a timekeeper which the decision reaches too late.
    let restarted = world.buses.iter().filter(|bus| bus.has_restarted()).count();
    let is_beyond_shard = world.history.restarted & !scenario.shard != 0
        || buses_in(scenario.shard).count() == world.buses.len();
    let may_forget = (restarted > 1 && is_beyond_shard) || (restarted > 0 && world.is_too_late_to_commit());
    let is_forgotten = |reason| may_forget && reason == Some(Reason::Forgotten);
    let newest_commit = world.history.stories().filter(|(_, story)| story.committed.is_some()).last();
    // A commit cannot spread once every bus may have lost it.
    let is_remembered = |_: &_| !scenario.lossy_disks || restarted < world.buses.len();
    let is_applied = newest_commit.filter(is_remembered).is_none_or(|(session, _)| {
        // A restarted bus cannot know which session it would drop. But none that could apply is kept waiting.
        let is_excused = |bus: &Bus| {
            (bus.following.is_none() || bus.has_restarted())
                && (scenario.lossy_disks || restarted > 1)
                && !bus.agreement.can_apply()
        };
        world.buses.iter().all(|bus| bus.following.map(meant) == Some(session) || is_excused(bus))
    });
    // A status tells only of the newest session. That an older one was written off shows in the outcomes.
    let is_written_off = |session: SessionId| {
        may_forget && world.buses.iter().all(|bus| bus.agreement.message(0).outcomes.forgotten >= session)
    };
    let failures_are_reported = (world.history.stories()).all(|(session, story)| {
        story.committed.is_some()
            || is_written_off(session)
            || world.has_just_woken()
            || owing(world, session, story) & !story.failed & !may_doubt_namesake(scenario, world, story) == 0
    });
    let commits_if_it_can = world.history.stories().last().is_none_or(|(session, story)| {
        let is_complete = world.buses.iter().all(|bus| bus.forecasts.contains(&session));
        let has_an_age = restarted < world.buses.len();
        let is_refused = scenario.namesakes && session == SessionId(2);
        story.committed.is_some()
            || is_refused
            || !is_complete
            || !has_an_age
            || story.began != Some(world.now())
    });
    world.buses.iter().all(|bus| bus.agreement.is_caught_up())
        && (statuses.iter().any(|status| is_forgotten(status.reason))
            || (is_applied && failures_are_reported && commits_if_it_can))
}

/// The buses that may stay in doubt of a namesake: its voters, and those that may have forgotten a vote for either.
fn may_doubt_namesake(scenario: &Scenario, world: &World, story: &Story) -> u8 {
    let forgetful = if world.history.has_any_vote() { world.history.restarted } else { 0 };
    if scenario.namesakes { story.voters() | forgetful } else { 0 }
}
