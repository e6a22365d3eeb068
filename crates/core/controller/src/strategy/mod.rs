//! Decides how a bus goes about its session: which remedies it tries, and when.
//!
//! [`Strategy`] is a pure state machine. It is told what the proof has found and how much [time is left](TimeLeft). It answers
//! with an [`Approach`] for the solver, and with [`Remedy`]s that the iteration carries out once. Nothing here bears on safety.

mod bounds;
mod branches;
mod findings;
mod guesses;
mod ladder;
mod narrowing;
mod time_left;
pub(crate) mod timetable;

pub(crate) use narrowing::Narrower;
pub(crate) use time_left::TimeLeft;

use bounds::Bounds;
use branches::Branches;
use feederwide_certificate::{Obstacle, Tactics};
use feederwide_model::{Approach, Instant, LATE, RoomPlan, RoomPrice, Site};
use findings::Change;
use guesses::Attempt;
use ladder::Ladder;
use std::time::Duration;
use timetable::{INSISTING, LAST_RESORT, REVIEWS, SECOND_TRY, THIRD_TRY};

/// A remedy costs some of the bound, or time. So one is given up after it has proved so many sessions in a row.
const REMEMBERED_SESSIONS: u8 = 6;

/// A deep tree has no time to ask for wider regions, so each bus takes half of the steps at once. More would mark more limits.
const UNASKED_WIDENING: u8 = Approach::MOST_SHORTFALL / 2;

/// Something that the iteration does once, in a session that stays open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Remedy {
    /// A margin that holds comes to rest a corner's width inside its edge, which can cost more than 1% of an optimum near zero.
    NarrowEdges,
    /// At rest, one limit can bear all of the multiplier, and there may be no lower bound at such uneven prices.
    /// While the multipliers rise, all the limits that are near share it.
    ResetMultipliers,
    /// The next of the [`REVIEWS`]. A [`LATE`] one also turns to one part of each battery with two rates.
    ReviewRanges { is_late: bool },
    /// Too little time is left for a vote to [wait for answers](Strategy::waits_for_answers).
    StopWaiting,
    /// Ranges that a deep tree learns of from now on are too far off to be answered, so it [holds](RoomPlan::Held) its room.
    HoldRoom,
}

/// What decides which remedies are of any use to a bus.
#[derive(Clone, Copy)]
pub(crate) struct Situation<'a> {
    pub site: &'a Site,
    /// Whether ranges or half circles bear on it.
    pub has_ranges: bool,
    /// Whether its votes name all ranges, and so wait for a round trip even if none is withdrawn.
    pub names_ranges: bool,
    /// How many times as fast as the clock its solver runs.
    pub time_scale: u32,
}

/// One bus's strategy.
#[derive(Clone, Debug)]
pub(crate) struct Strategy {
    pub time: TimeLeft,
    /// Whether every host of the tree knows all the [advice](feederwide_model::Advice). One of release 0.4.0 does not.
    pub takes_advice: bool,
    attempt: Attempt,
    tried: Tried,
    shortfall: Branches<{ Approach::MOST_SHORTFALL }>,
    widening: Branches<{ Tactics::MOST_WIDENING }>,
    /// Its one step ends the insisting on room.
    room: Ladder,
    bounds: Bounds,
    /// What stood in the way of the last attempt to vote.
    obstacle: Option<Obstacle>,
    changes: Vec<Change>,
    /// Whether this session was still open after [`LAST_RESORT`].
    is_slow: bool,
    /// Whether that calls for no retreat: the one before was as slow and was committed, or the steppers are searching.
    may_be_slow: bool,
}

/// The remedies of one session so far.
#[derive(Clone, Copy, Debug, Default)]
struct Tried {
    has_narrowed: bool,
    resets: usize,
    has_stopped_waiting: bool,
    holds_room: bool,
    /// Whether it is over, and the next is being rehearsed.
    is_rehearsing: bool,
    /// The place of the last of the [`REVIEWS`].
    review: usize,
}

impl Strategy {
    pub fn new(now: Instant) -> Self {
        Self {
            time: TimeLeft::new(now),
            takes_advice: false,
            attempt: Attempt::default(),
            tried: Tried::default(),
            shortfall: Branches::from(now + INSISTING),
            widening: Branches::default(),
            room: Ladder::default(),
            bounds: Bounds::default(),
            obstacle: None,
            changes: Vec::new(),
            is_slow: false,
            may_be_slow: false,
        }
    }

    /// It is told whether the last session `was_committed`, and whether the steppers are searching for other positions.
    pub fn begin_session(&mut self, was_committed: bool, is_searching: bool, now: Instant) {
        self.may_be_slow = (std::mem::take(&mut self.is_slow) && was_committed) || is_searching;
        self.time.begin_session(now);
        let lacked_bound = self.obstacle.take() == Some(Obstacle::NoLowerBound);
        if self.is_one_way() {
            self.bounds.go_on();
        } else {
            self.bounds.begin_session(was_committed || lacked_bound);
        }
        self.widening.begin_session(was_committed);
        (self.tried, self.attempt, self.changes) = Default::default();
    }

    /// For each forecast of the session, a provisional one too.
    pub fn begin_forecast(&mut self, now: Instant) {
        self.shortfall = Branches::from(now + INSISTING);
        self.room = Ladder::default();
        self.bounds.ladder.follow(None, now);
        self.tried.has_narrowed = false;
    }

    /// Takes whether the tree of an open session waits for a bus. When that ends, it tries anew for the whole room.
    pub fn set_waiting(&mut self, is_waiting: bool, is_open: bool, now: Instant) {
        if self.time.is_waiting() && !is_waiting && is_open {
            self.time.resume(now);
            self.tried.review = 0;
        }
        self.time.set_waiting(is_waiting);
    }

    /// Takes the first remedy of an open session that is due.
    pub fn take_remedy(&mut self, situation: Situation, now: Instant) -> Option<Remedy> {
        let (_, remedy) = self.pending(situation).find(|(due, _)| *due <= now)?;
        match remedy {
            Remedy::NarrowEdges => self.tried.has_narrowed = true,
            Remedy::ResetMultipliers => self.tried.resets += 1,
            Remedy::StopWaiting => self.tried.has_stopped_waiting = true,
            Remedy::HoldRoom => self.tried.holds_room = true,
            Remedy::ReviewRanges { .. } => self.tried.review += 1,
        }
        Some(remedy)
    }

    /// When the next one is.
    pub fn next_remedy_at(&self, situation: Situation) -> Option<Instant> {
        self.pending(situation).map(|(due, _)| due).min()
    }

    /// The next remedy of each kind, with its time. A deep tree would not come to rest again after most.
    fn pending(&self, situation: Situation) -> impl Iterator<Item = (Instant, Remedy)> + use<> {
        let (Situation { site, has_ranges, .. }, time, tried) = (situation, self.time, self.tried);
        let narrows = !tried.has_narrowed && !time.is_deep && site.softness.has_margin();
        // Once the cost has been found wanting, nothing is gained by waiting.
        let narrowing = if self.bounds.has_climbed() { Duration::ZERO } else { SECOND_TRY };
        let resets: &[_] = if site.wiring.is_some() { &[SECOND_TRY, THIRD_TRY] } else { &[SECOND_TRY] };
        let reset = resets.get(tried.resets).filter(|_| time.is_ample(SECOND_TRY));
        let last_wait = time.last_ample_age().filter(|_| situation.names_ranges && self.waits_for_answers());
        let holds = self.room_plan(site) == RoomPlan::Rehearsed;
        let review = REVIEWS.get(tried.review + 1).filter(|_| has_ranges);
        [
            last_wait.map(|age| (time.of_tree(age), Remedy::StopWaiting)),
            holds.then(|| (time.of_tree(REVIEWS[1]), Remedy::HoldRoom)),
            narrows.then_some((narrowing, Remedy::NarrowEdges)),
            reset.map(|&age| (age, Remedy::ResetMultipliers)),
            review.map(|&next| (time.postponed(next), Remedy::ReviewRanges { is_late: next == LATE })),
        ]
        .into_iter()
        .flatten()
        .map(move |(age, remedy)| (time.at_age(age), remedy))
    }

    /// When the steppers of an open session give up their new positions.
    pub fn retreat_at(&self) -> Instant {
        self.time.at_age(LAST_RESORT)
    }

    /// Notes whether that time `has_come`, and returns whether they are to retreat.
    pub fn is_too_late_to_step(&mut self, has_come: bool) -> bool {
        self.is_slow |= has_come;
        self.is_slow && !self.may_be_slow
    }

    /// Whether a vote waits until the whole tree knows of the same ranges. If not, the centre does without their credit.
    pub fn waits_for_answers(&self) -> bool {
        !self.time.is_deep && !self.tried.has_stopped_waiting
    }

    /// Its session is over, and what it has tried there does not bind the next. Returns whether that is news.
    ///
    /// If it has ended for want of a proof of its cost, the centre now has time to tell all of the next way to a bound.
    pub fn begin_rehearsal(&mut self) -> bool {
        if matches!(self.obstacle.take(), Some(Obstacle::NoLowerBound | Obstacle::CostGap))
            && self.takes_advice
        {
            self.bounds.pass_over();
        }
        !std::mem::replace(&mut self.tried, Tried { is_rehearsing: true, ..Tried::default() }).is_rehearsing
    }

    /// Whether the farthest buses must vote before most news has come. A tree that has yet to form is not taken for such a one.
    fn is_one_way(&self) -> bool {
        self.time.is_deep && self.time.crossing.is_some()
    }

    fn room_plan(&self, site: &Site) -> RoomPlan {
        // A bus that has just restarted may be in the middle of a session.
        let is_early = self.time.deadline.is_some() && !self.tried.holds_room;
        match self.time.is_deep && site.wiring.is_some() {
            true if !is_early && !self.tried.is_rehearsing => RoomPlan::Held,
            true => RoomPlan::Rehearsed,
            false => RoomPlan::Anew,
        }
    }

    fn room_price(&self) -> RoomPrice {
        let insists = !self.time.is_deep && self.time.settles_within(INSISTING) && self.room.step == 0;
        match REVIEWS[self.tried.review] {
            age if age < INSISTING && insists => RoomPrice::Insistent,
            age if age > LATE && self.time.settles_within(age) => RoomPrice::Cheap,
            _ => RoomPrice::Usual,
        }
    }

    /// What the solver is to do.
    pub fn approach(&self, site: &Site) -> Approach {
        // Without a margin, a rating on the trunk of a middling tree is missed by a little for many crossings.
        let is_short_of_time = site.wiring.is_some() && self.time.last_ample_age() == Some(Duration::ZERO);
        Approach {
            room_price: self.room_price(),
            shortfall: if REVIEWS[self.tried.review] < LAST_RESORT {
                self.shortfall.steps(None)
            } else {
                Approach::MOST_SHORTFALL
            },
            room_plan: self.room_plan(site),
            ..if self.is_one_way() || is_short_of_time { Approach::ONE_WAY } else { Approach::PATIENT }
        }
    }

    /// Whether the session has reached its first review of the ranges.
    pub fn has_reviewed(&self) -> bool {
        self.tried.review > 0
    }

    /// The tactics that its findings call for.
    pub fn tactics(&self, site: &Site) -> Tactics {
        let way = self.bounds.way().1;
        // A curve's dead band would widen too.
        let unasked = if self.time.is_deep && !site.has_curves() { UNASKED_WIDENING } else { 0 };
        Tactics {
            widening: self.widening.steps(None).max(unasked),
            stiffens_legs: way.stiffens_legs && self.is_one_way(),
            narrows_regions: way.narrows_regions && gains_by_narrow_regions(site) && !self.time.is_deep,
            ..way
        }
    }

    /// The steps of advice that those depend on.
    pub fn steps_for_votes(&self) -> [u8; 2] {
        [self.widening.steps(None), self.bounds.ladder.step]
    }

    /// How often it has begun again.
    pub fn restarts(&self) -> u8 {
        self.attempt.restarts
    }

    /// A guess has been taken back during the search for the nearest miss.
    pub fn refute_guesses(&mut self, now: Instant) {
        if self.takes_advice {
            self.attempt.refute();
            self.note("begins again without its guesses", None, now);
        }
    }

    /// Whether the bus is now to begin again without its guesses.
    pub fn take_going_back(&mut self) -> bool {
        self.attempt.take_restart()
    }
}

/// Whether the errors of its legs' tangents count against a margin or a declared excess, and not only against a limit's tolerance.
fn gains_by_narrow_regions(site: &Site) -> bool {
    site.wiring.is_some() && (site.softness.has_margin() || site.softness.is_best_effort)
}
