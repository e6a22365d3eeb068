//! What has happened so far, kept outside the buses so that no fault can erase it, and checked as it grows.

use crate::bus::{BUSES, Plan};
use crate::scenario::{Scenario, buses_in, meant};
use feederwide_agreement::{Commit, Event, Reason, Request, VoteId};
use feederwide_model::tolerance::DEADLINE;
use feederwide_model::{Instant, SessionId};
use std::collections::{BTreeMap, BTreeSet};

/// A promise of the product, or a further property that the checker holds the protocol to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Promise {
    /// 1: a commit stands on a durable vote of every bus, and each applies just what was certified.
    Certified,
    /// 1: a commit that knows of a lingering device allows for its setpoint, and counts on no orders beside it.
    Buffered,
    /// No commit allows for just any setpoint in a lingering device, unless a disk or a copy was lost.
    Narrow,
    /// 1: a session has one commit at most.
    DecidedOnce,
    /// 2: adjacent buses never apply different sessions.
    Aligned,
    /// 3: a failed session is never committed, nor a commit made after the deadline.
    FailedForGood,
    /// 3: no bus drops the setpoints of a session for that one or an older one, unless its site has changed.
    Kept,
    /// 3: every bus that is caught up when a forecast is issued puts it on record, and answers for it by the deadline.
    Answered,
    /// 4: nothing from an older session enters a newer one, and no bus goes back to an older one.
    NothingStale,
    /// When all that was sent has arrived, every outcome is everywhere, and a new session commits.
    Recovers,
}

/// One session of one tree. The sets of buses are bit masks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Story {
    pub members: u8,
    pub began: Option<Instant>,
    /// Each bus's setpoints that it has durably voted for.
    converged: BTreeSet<(usize, u8)>,
    /// The votes that cover every bus.
    candidates: BTreeSet<(VoteId, Plan)>,
    /// Those of them that were cast after the deadline, by a centre whose clock had stood still.
    late: BTreeSet<VoteId>,
    /// The candidate that some bus has acted on.
    pub committed: Option<VoteId>,
    pub announced: [Option<Instant>; BUSES],
    /// The buses that had not caught up when it began.
    pub catching_up: u8,
    pub answered: u8,
    pub failed: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct History {
    pub stories: BTreeMap<(SessionId, u8), Story>,
    pub newest_applied: [SessionId; BUSES],
    /// The buses that have restarted, as a bit mask.
    pub restarted: u8,
    pub broken: Option<Promise>,
}

impl History {
    /// The sessions so far.
    pub fn stories(&self) -> impl Iterator<Item = (SessionId, &Story)> {
        self.stories.iter().map(|(&(session, _), story)| (session, story))
    }

    pub fn has_any_vote(&self) -> bool {
        self.stories().any(|(_, story)| story.voters() != 0)
    }

    /// Of the tree that `bus` belongs to, according to the forecast of `session`.
    pub fn story(&mut self, scenario: &Scenario, bus: usize, session: SessionId) -> &mut Story {
        let members = scenario.named_in(session).members(bus);
        self.stories.entry((meant(session), members)).or_insert_with(|| Story { members, ..Story::default() })
    }

    pub fn record(&mut self, scenario: &Scenario, bus: usize, event: &Event<Plan, ()>, now: Instant) {
        match *event {
            Event::Forecast(session) => {
                _ = self.story(scenario, bus, session).announced[bus].get_or_insert(now)
            }
            Event::Converged { session, vote, setpoints: plan, .. } => {
                let story = self.story(scenario, bus, session);
                story.converged.insert((bus, plan.setpoints[bus]));
                if (0..BUSES).all(|bus| (plan.setpoints[bus] != 0) == (story.members & 1 << bus != 0)) {
                    let is_new = story.candidates.insert((vote, plan));
                    let is_late = scenario.pause && story.began.is_some_and(|began| now - began >= DEADLINE);
                    story.late.extend((is_new && is_late).then_some(vote));
                }
            }
            Event::Decided(commit) => self.act_on(scenario, bus, commit),
            // A moved bus must release anyway. Without its disk, it does so for the commit of its new neighbours.
            Event::Released { commit, vote: None }
                if scenario.lossy_disks
                    && let Some(maker) = self.other_tree_of(bus, commit) =>
            {
                self.act_on(scenario, maker, commit)
            }
            Event::Released { commit, .. } | Event::Applied { commit, .. } => {
                self.story(scenario, bus, commit.session).answered |= 1 << bus;
                self.act_on(scenario, bus, commit);
            }
            Event::Failed(failure) => {
                let story = self.story(scenario, bus, failure.session);
                story.failed |= 1 << bus;
                story.answered |= 1 << bus;
                let is_committed = story.committed.is_some();
                self.demand(!is_committed, Promise::FailedForGood);
            }
            Event::InDoubt { session, reason } => {
                let story = self.story(scenario, bus, session);
                story.answered |= 1 << bus;
                let has_voted = story.voters() & 1 << bus != 0;
                let all_restarted =
                    scenario.networks.iter().any(|network| network.members(bus) & !self.restarted == 0);
                // To a bus that has not caught up, its first start looks just like a restart without its disk.
                let has_started = scenario.from_boot || self.restarted & 1 << bus != 0;
                self.demand(
                    has_voted
                        || all_restarted
                        || (reason == Some(Reason::OutOfTouch) && has_started)
                        || (scenario.namesakes && self.restarted & 1 << bus != 0 && self.has_any_vote())
                        || (scenario.second_copy && self.restarted & 1 << bus != 0)
                        || (scenario.doubter == Some(bus) && self.restarted & 1 << bus != 0),
                    Promise::Answered,
                );
            }
        }
    }

    /// A vote is asked for only on the bus's own newest forecast, and on summaries of the same session.
    /// The centre is asked only before the deadline.
    pub fn check_request(
        &mut self,
        scenario: &Scenario,
        bus: usize,
        request: &Request<'_, Plan>,
        forecast: Option<SessionId>,
        now: Instant,
    ) {
        let in_time =
            self.story(scenario, bus, request.session).began.is_some_and(|began| now - began < DEADLINE);
        self.demand(in_time || request.towards.is_some(), Promise::FailedForGood);
        let is_fresh = request.heard.iter().all(|(_, plan)| plan.session == request.session);
        self.demand(is_fresh && forecast == Some(request.session), Promise::NothingStale);
    }

    pub fn check_order(&mut self, scenario: &Scenario, bus: usize, session: SessionId, ordered: &Plan) {
        let certified = self.story(scenario, bus, session).plan().map(|plan| plan.setpoints[bus]);
        self.demand(
            ordered.session == session && certified == Some(ordered.setpoints[bus]),
            Promise::Certified,
        );
        self.demand(meant(session) >= self.newest_applied[bus], Promise::NothingStale);
        self.newest_applied[bus] = meant(session);
    }

    /// A bus of the tree that has made this `commit`, if that is not the tree of `bus`.
    fn other_tree_of(&self, bus: usize, commit: Commit) -> Option<usize> {
        let has_made = |story: &Story| story.committed == Some(commit.candidate);
        let (_, story) =
            self.stories().find(|&(session, story)| session == meant(commit.session) && has_made(story))?;
        buses_in(story.members).next().filter(|_| story.members & 1 << bus == 0)
    }

    fn act_on(&mut self, scenario: &Scenario, bus: usize, commit: Commit) {
        let story = self.story(scenario, bus, commit.session);
        let is_only = *story.committed.get_or_insert(commit.candidate) == commit.candidate;
        let is_certified = story.plan().is_some_and(|plan| {
            buses_in(story.members).all(|bus| story.converged.contains(&(bus, plan.setpoints[bus])))
        });
        let (failed, is_late) = (story.failed, story.late.contains(&commit.candidate));
        self.demand(is_only, Promise::DecidedOnce);
        self.demand(is_certified, Promise::Certified);
        self.demand(failed == 0 && !is_late, Promise::FailedForGood);
    }

    pub fn demand(&mut self, holds: bool, promise: Promise) {
        if !holds {
            self.broken.get_or_insert(promise);
        }
    }
}

impl Story {
    pub fn voters(&self) -> u8 {
        self.converged.iter().fold(0, |voters, &(bus, _)| voters | 1 << bus)
    }

    /// The committed setpoints.
    pub fn plan(&self) -> Option<Plan> {
        self.candidates.iter().find(|(vote, _)| Some(*vote) == self.committed).map(|&(_, plan)| plan)
    }
}
