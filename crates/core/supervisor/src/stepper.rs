//! The visits to one regulator or capacitor.
//!
//! An order is a position, but real controls take only "raise" and "lower", and a repeat of those would move twice. So
//! each step rests on a reading, and no other is sent until that one has shown in a reading, or never can. An order is
//! pursued once: only a step that got no answer is repeated, and a move by anyone else is not undone.
//!
//! A step that was accepted and does not show has met a jam or a frozen indicator, and no register tells which. The
//! position is then doubted until someone else is seen to change it. The next commit is for the position that is shown,
//! and one *step back* makes that true in both cases. If that one shows, the first was only dropped, and it is sent again.
//! If the first shows after all, it was only slow, and the step back is given as long.
//!
//! Each step is saved before it is sent, and so is the doubt. So the next supervisor waits for a step that may be under way.
//!
//! One that falls silent under remote control holds its position, so sessions go on with that. With a step
//! under way that it has not answered, it may stand at either end.
//!
//! A stepper has no register to mark. So each step waits for the lease to be confirmed, as the [`Permit`] of a device
//! that has been found changed does. But without standbys the lease may hang on one neighbour, while every other device takes its
//! setpoint of the commit. So a lease that was held as the order came is enough for all its steps, unless a rival is heard of.

use crate::permit::Permit;
use crate::record::{Move, StepRecord};
use crate::status::Reporter;
use crate::{
    Answer, Cause, DeviceRecord, DeviceState, DeviceStatus, Failure, Output, Reading, Request, Terms, Turn,
    Writes,
};
use feederwide_controller::DeviceCondition;
use feederwide_model::timings::DEADLINE;
use feederwide_model::{DeviceTiming, Instant, Position, Session, Stepper, StepperKind};
use std::time::Duration;

/// A step that has failed voids a session's proof. So no other is proposed for this long.
const REST_AFTER_FAILURE: Duration = Duration::from_secs(30 * 60);

/// A position is doubted too after this many steps in a row that got no answer, and did not show.
const MOST_MISSES: u8 = 3;

const DOUBTED: &str =
    "it has not taken a step, or does not show it, so it gets no other until it is seen to move";

/// The `travel_s` that a step is given if nobody knows whether it was sent, and the case has none. A tap changer takes 3 to 10 s.
const USUAL_TRAVEL: Duration = Duration::from_secs(30);

/// The time between readings while a step is under way.
const WATCH: Duration = Duration::from_millis(500);

/// A step listens this long for the lease, or for a rival, before it goes by the lease that its order came under.
const LISTENING: Duration = Duration::from_secs(2);

/// It must then be sent within this time, and that long after the lease was last held at the latest.
const SENT_WITHIN: Duration = Duration::from_secs(4);
const LICENCE: Duration = DEADLINE;

#[derive(Clone, Debug)]
pub(crate) struct StepperVisits {
    stepper: Stepper,
    timing: DeviceTiming,
    /// The order, until it has been met or given up.
    goal: Option<(Session, Position)>,
    /// The last step, until a reading has shown what became of it.
    step: Option<Step>,
    /// The step that is to be sent next, and whether it has been saved.
    intent: Option<(Move, bool)>,
    /// For how long a step may go on that a former incarnation has left no record of.
    unrecorded_travel: Duration,
    /// The last reading, if no step of any incarnation can have followed it.
    resting_at: Option<Position>,
    /// See [`StepRecord::parked_at`].
    parked_at: Option<Position>,
    /// See [`StepRecord::has_leapt`].
    has_leapt: bool,
    stuck_until: Instant,
    /// The steps that have not shown since it was last seen to move.
    misses: u8,
    doubted_at: Option<Position>,
    /// The accepted step that has raised the doubt, until a step back has been sent.
    unseen: Option<Step>,
    /// That step from then on, and how much later the step back was sent, until either has shown.
    taken_back: Option<(Step, Duration)>,
    /// See [`StepRecord::unfinished`]. It is pursued only if the controller orders it again.
    unfinished: Option<(Session, Position)>,
    /// See [`StepRecord::met`].
    met: Option<(Session, Position)>,
    permit: Permit,
    /// The request that the driver has, and since when.
    asked: Option<(Request, Instant)>,
    answer: Option<Answer>,
    read_due: Instant,
    /// Whether an order or a probe has come since it was last asked for a reading.
    needs_reading: bool,
    /// Since when a step has been waiting for the lease.
    blocked_since: Option<Instant>,
    /// The terms under which the lease was last held and when, if that still counts.
    licence: Option<(Terms, Instant)>,
    /// When the connection was opened over which it was last read for its order, and when that last had to be done anew.
    /// It is never idle meanwhile, so that is the trace of a pause which no clock shows.
    connected_at: Option<Instant>,
    reconnected_at: Option<Instant>,
    /// Whether it has no order, and no step of any incarnation can still be under way.
    is_still: bool,
    pub reporter: Reporter,
}

#[derive(Clone, Copy, Debug)]
struct Step {
    session: Session,
    from: Position,
    to: Position,
    /// By when it must show.
    due: Instant,
    reply: Reply,
    /// Whether the stepper has failed to answer since then.
    is_overdue: bool,
}

impl Step {
    fn new(Move { session, from, to }: Move, due: Instant, reply: Reply) -> Self {
        Self { session, from, to, due, reply, is_overdue: false }
    }

    fn moves(self) -> Move {
        Move { session: self.session, from: self.from, to: self.to }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Reply {
    Accepted,
    Refused,
    Lost,
}

impl StepperVisits {
    pub fn new(position: usize, stepper: Stepper, timing: DeviceTiming, now: Instant) -> Self {
        Self {
            stepper,
            timing,
            goal: None,
            step: None,
            intent: None,
            unrecorded_travel: stepper.travel().unwrap_or_default(),
            resting_at: None,
            parked_at: None,
            has_leapt: false,
            stuck_until: now,
            misses: 0,
            doubted_at: None,
            unseen: None,
            taken_back: None,
            unfinished: None,
            met: None,
            permit: Permit::default(),
            asked: None,
            answer: None,
            read_due: now,
            needs_reading: false,
            blocked_since: None,
            licence: None,
            connected_at: None,
            reconnected_at: None,
            is_still: false,
            reporter: Reporter::new(position, stepper.id, now),
        }
    }

    pub fn recall(&mut self, record: DeviceRecord, now: Instant) {
        if let Some(StepRecord {
            doubted_at,
            open,
            is_accepted,
            unseen,
            taken_back,
            unfinished,
            parked_at,
            met,
            has_leapt,
        }) = record.steps
        {
            (self.parked_at, self.met, self.has_leapt) = (parked_at, met, has_leapt);
            let reply = if is_accepted { Reply::Accepted } else { Reply::Lost };
            let travel = self.stepper.travel().or((!is_accepted).then_some(USUAL_TRAVEL)).unwrap_or_default();
            self.step = open.map(|open| Step::new(open, now + self.timing.write_delay + travel, reply));
            self.unseen = unseen.map(|first| Step::new(first, now, Reply::Accepted));
            self.taken_back =
                taken_back.map(|first| (Step::new(first, now, Reply::Accepted), Duration::ZERO));
            (self.doubted_at, self.unfinished, self.unrecorded_travel) =
                (doubted_at, unfinished, Duration::ZERO);
        }
        self.reporter.recall(record);
    }

    pub fn on_saved(&mut self) {
        if let Some((_, is_saved @ false)) = &mut self.intent {
            (*is_saved, self.needs_reading) = (true, true);
        }
    }

    /// A step back counts as sent from when it is meant to be, since it must not be sent twice.
    fn record(&self) -> StepRecord {
        let [unseen, taken_back] =
            [self.unseen, self.taken_back.map(|(first, _)| first)].map(|step| step.map(Step::moves));
        let intent = self.intent.map(|(step, _)| step);
        let unseen_left = unseen.filter(|_| intent.is_none());
        StepRecord {
            doubted_at: self.doubted_at,
            parked_at: self.parked_at,
            met: self.met,
            has_leapt: self.has_leapt,
            open: intent.or(self.step.map(Step::moves)),
            is_accepted: self.step.is_some_and(|step| step.reply != Reply::Lost),
            unseen: unseen_left,
            taken_back: if intent.is_some() { unseen } else { taken_back },
            unfinished: self
                .unfinished
                .or(self.goal)
                .filter(|_| self.doubted_at.is_some() && unseen_left.is_none()),
        }
    }

    /// A release is no `goal`: the stepper stays where it is.
    pub fn assign(&mut self, goal: Option<(Session, Position)>) {
        self.met = self.met.filter(|&met| Some(met) == goal);
        let (goal, unfinished) = (goal.filter(|_| self.met.is_none()), self.unfinished.take());
        if std::mem::replace(&mut self.goal, goal).or(unfinished) != goal {
            self.spare_if_doubted();
        }
        (self.needs_reading, self.connected_at) = (true, None);
        self.permit.lost();
    }

    /// A doubted stepper takes only an order that a step back meets. That of the unseen step's own session is proved beyond it.
    fn spare_if_doubted(&mut self) {
        let is_back =
            |(session, goal)| self.unseen.is_some_and(|step| step.session != session && step.from == goal);
        self.goal = self.goal.filter(|&goal| self.doubted_at.is_none() || is_back(goal));
    }

    pub fn probe(&mut self) {
        (self.reporter.told, self.needs_reading) = (None, true);
    }

    pub fn on_answer(&mut self, answer: Answer) {
        self.answer = Some(answer);
    }

    pub fn has_met_goal(&self) -> bool {
        self.is_still
    }

    pub fn awaits_lease(&self) -> bool {
        self.blocked_since.is_some() || matches!(self.asked, Some((Request::Step { .. }, _)))
    }

    pub fn status(&self, now: Instant) -> DeviceStatus {
        let is_lost = self.reporter.status.position.is_none();
        let state = if self.is_still && !is_lost { DeviceState::Following } else { DeviceState::Unconfirmed };
        DeviceStatus { state, ..self.reporter.status(now) }
    }

    pub fn poll(&mut self, turn: &mut Turn) -> Option<Instant> {
        let (now, terms) = (turn.now, turn.terms);
        let held = (now < terms.change_until).then_some((terms, now));
        self.licence = held.or(self.licence).filter(|&(_, at)| terms.is_unrivalled && now < at + LICENCE);
        let former_terms = self.licence.filter(|_| self.goal.is_some()).map_or(terms, |(held, _)| held);
        let formers_settled_at =
            former_terms.formers_settled_at(self.timing).map(|at| at + self.unrecorded_travel);
        let is_alone = |at| formers_settled_at.is_some_and(|settled_at| settled_at <= at);
        let mut request = None;
        if let Some(answer) = self.answer.take() {
            let (asked, since) = self.asked.take().expect("a request has one answer");
            let intent = self.intent.take();
            self.note_step(asked, &answer, now);
            match answer {
                Ok(reading) if self.is_incredible(&reading) => {
                    let problem = format!(
                        "it shows position {}, outside its range, although nothing has stepped it there. Mend its \
                         indicator, or confirm the position by switching it to local control for a minute",
                        reading.contents.position
                    );
                    self.has_leapt = true;
                    self.lose_sight(problem, since, turn);
                }
                Ok(reading) => {
                    self.take_reading(&reading, since, is_alone(since), turn);
                    request = self.next_step(&reading, intent, terms, now);
                }
                Err(Failure { cause: Cause::Outdated | Cause::Interrupted, .. }) => self.needs_reading = true,
                Err(Failure {
                    cause:
                        Cause::Faulty(problem)
                        | Cause::Unanswered(problem)
                        | Cause::Inexpressible(problem)
                        | Cause::Stranger(problem)
                        | Cause::Unready { problem, .. },
                    ..
                }) => self.lose_sight(problem, since, turn),
            }
        }
        let is_unblocked = self.blocked_since.is_some()
            && self.intent.is_none()
            && self.may_step_until(terms, now).is_some();
        if self.asked.is_none()
            && request.is_none()
            && (self.needs_reading || is_unblocked || self.read_due <= now)
        {
            (request, self.needs_reading) = (Some(Request::Read), false);
        }
        if let Some(request) = request {
            self.asked = Some((request, now));
            turn.out.push(Output::Request(self.reporter.position, request));
        }
        if let Some((Request::Step { until, .. }, _)) = &mut self.asked
            && *until != terms.change_until
            && (self.licence.is_none() || *until < terms.change_until)
        {
            *until = terms.change_until;
            turn.out.push(Output::Extend(self.reporter.position, *until));
        }
        if self.reporter.record.steps.is_some() || is_alone(now) {
            self.reporter.record.steps = Some(self.record());
            self.reporter.save(turn.out);
        }
        let is_busy = self.step.map_or(self.goal.is_some(), |step| !step.is_overdue);
        self.is_still = !is_busy && !matches!(self.asked, Some((Request::Step { .. }, _))) && is_alone(now);
        let listened_at = self.blocked_since.map(|since| since + LISTENING).filter(|&at| now < at);
        self.asked.is_none().then(|| listened_at.map_or(self.read_due, |at| at.min(self.read_due)))
    }

    /// A request that was made at `asked` has not shown where it stands.
    fn lose_sight(&mut self, problem: String, asked: Instant, turn: &mut Turn) {
        self.step.iter_mut().for_each(|step| step.is_overdue |= step.due <= asked);
        self.permit.lost();
        (self.read_due, self.blocked_since) = (turn.now + DeviceTiming::RETRY_AFTER, None);
        self.reporter.status.position = None;
        self.report(self.condition_when_silent(), Some(problem), turn);
    }

    /// A case may allow less than the equipment has. But only local control or a step of its own takes it beyond that.
    fn is_incredible(&self, reading: &Reading) -> bool {
        let at = reading.contents.position;
        let has_leapt =
            self.parked_at.is_some_and(|last| last != at) && self.step.is_none_or(|step| step.to != at);
        has_leapt && !reading.is_local && !self.stepper.has(at) && self.doubted_at.is_none()
    }

    /// One that is not known to be under remote control may be moving unseen.
    fn condition_when_silent(&self) -> DeviceCondition {
        let Some(at) = self.parked_at.filter(|_| !self.has_leapt) else { return DeviceCondition::OutOfReach };
        match (self.step, self.doubted_at) {
            (Some(Step { reply: Reply::Lost, from, to, .. }), None) => DeviceCondition::Between(from, to),
            (Some(Step { reply: Reply::Lost, .. }), Some(_)) => DeviceCondition::OutOfReach,
            (Some(Step { reply: Reply::Accepted, to, .. }), None) => DeviceCondition::Fixed(to),
            _ => DeviceCondition::Fixed(at),
        }
    }

    fn note_step(&mut self, asked: Request, answer: &Answer, now: Instant) {
        let Request::Step { session, from, to, .. } = asked else { return };
        let reply = match answer.as_ref().map_err(|failure| failure.writes) {
            Ok(_) => Reply::Accepted,
            Err(Writes::None) => return,
            Err(Writes::Settled) => Reply::Refused,
            Err(Writes::InDoubt) => Reply::Lost,
        };
        let due = now + self.timing.write_delay + self.stepper.travel().unwrap_or_default();
        self.step = Some(Step::new(Move { session, from, to }, due, reply));
        self.resting_at = None;
        self.taken_back =
            self.unseen.take().filter(|_| reply != Reply::Refused).map(|first| (first, due - first.due));
    }

    /// Whether the step back keeps to the stepper's range. A switch has no position beyond its own.
    fn may_take_back(&self, Step { from, to, .. }: Step) -> bool {
        let Stepper { kind, lowest, highest, .. } = self.stepper;
        self.stepper.has(from.saturating_sub(to - from))
            || (kind, lowest, highest) == (StepperKind::Capacitor, 0, 1)
    }

    /// The stepper shows `at`, and this step has shown or never can.
    fn end_step(&mut self, step @ Step { from, to, reply, .. }: Step, at: Position, now: Instant) {
        let is_missed = at == from && reply != Reply::Refused;
        self.misses = if is_missed { self.misses + 1 } else { 0 };
        let is_repeated = is_missed && reply == Reply::Lost && self.misses < MOST_MISSES;
        if self.doubted_at.is_some() && (at == from || at == to) {
            // The first step would fail again after each rest, so the doubt goes with it.
            self.doubted_at = Some(at);
            self.taken_back.take_if(|_| at == to);
            if self.goal.take_if(|(_, goal)| *goal == at || (at == from && !is_repeated)).is_some() {
                self.misses = 0;
            }
            return;
        }
        if is_missed && !is_repeated {
            (self.doubted_at, self.misses) = (Some(at), 0);
            self.unseen = Some(step).filter(|&step| reply == Reply::Accepted && self.may_take_back(step));
            self.spare_if_doubted();
        }
        let is_nearer = |(_, goal): (_, Position)| goal.abs_diff(at) < goal.abs_diff(from);
        if !is_missed && (at == from || !self.goal.is_none_or(is_nearer)) {
            (self.goal, self.stuck_until) = (None, now + REST_AFTER_FAILURE);
        }
    }

    /// The reading was `asked` for at a time when former incarnations could no longer move it, if this one `is_alone`.
    fn take_reading(&mut self, reading: &Reading, asked: Instant, is_alone: bool, turn: &mut Turn) {
        let (at, now) = (reading.contents.position, turn.now);
        self.permit.found(reading.contents, now);
        let former = std::mem::replace(&mut self.connected_at, self.goal.and(reading.connected_at));
        if former.is_some() && former < self.connected_at {
            self.reconnected_at = self.connected_at;
        }
        (self.parked_at, self.has_leapt) = ((!reading.is_local).then_some(at), false);
        if let Some(step) = self.step.take_if(|step| step.from != at || step.due <= asked) {
            self.end_step(step, at, now);
        }
        if self.doubted_at.take_if(|doubted_at| *doubted_at != at).is_some() {
            (self.unseen, self.stuck_until) = (None, now + REST_AFTER_FAILURE);
            let late = self.taken_back.take().filter(|(first, _)| at == first.to);
            // A control that was busy may have ignored the step back, so it is no miss if that never shows.
            self.step = late.map(|(first, gap)| {
                let due = now + gap + self.timing.write_delay + self.stepper.travel().unwrap_or_default();
                Step { from: at, to: first.from, due, reply: Reply::Refused, ..first }
            });
        }
        self.resting_at = (is_alone && self.step.is_none()).then_some(at);
        let is_fresh = self.resting_at.is_some() && !self.needs_reading;
        let ended = self
            .goal
            .take_if(|(_, goal)| is_fresh && ((*goal == at && self.unseen.is_none()) || reading.is_local));
        self.met = ended.or(self.met);
        let may_travel = !is_alone && !self.unrecorded_travel.is_zero();
        let is_unsure = self.misses > 0 || self.doubted_at.is_some();
        let (condition, problem) = if self.step.is_some() || (is_unsure && self.goal.is_some()) || may_travel
        {
            (DeviceCondition::Unknown, self.doubted_at.map(|_| DOUBTED))
        } else if self.doubted_at.is_some() {
            (DeviceCondition::Doubted(at), Some(DOUBTED))
        } else if reading.is_local {
            (DeviceCondition::Fixed(at), Some("it is not under remote control"))
        } else if now < self.stuck_until {
            (DeviceCondition::Fixed(at), Some("it has not taken a step, and is left where it is for now"))
        } else {
            (DeviceCondition::Movable(at), None)
        };
        self.reporter.status.position = Some(at);
        self.reporter.status.drops_idle_connections = reading.drops_idle;
        self.read_due = now + if self.resting_at.is_some() { self.timing.visit_interval() } else { WATCH };
        self.report(condition, problem.map(Into::into), turn);
    }

    fn next_step(
        &mut self,
        reading: &Reading,
        intent: Option<(Move, bool)>,
        terms: Terms,
        now: Instant,
    ) -> Option<Request> {
        let wanted = self.goal.filter(|_| self.resting_at.is_some() && !self.needs_reading);
        let until = self.may_step_until(terms, now);
        // The wait is kept through the saving of the step.
        let is_confirmed = self.permit.allows_change(terms, now);
        self.blocked_since = wanted.filter(|_| !is_confirmed).map(|_| self.blocked_since.unwrap_or(now));
        let ((session, goal), until, from) = (wanted?, until?, reading.contents.position);
        let is_up = self.unseen.map_or(goal > from, |step| step.to < from);
        let to = if is_up { from + 1 } else { from - 1 };
        let step = Move { session, from, to };
        let is_saved = intent == Some((step, true));
        self.intent = Some((step, is_saved));
        if !is_saved {
            // The repeat of a step has the same record as the step.
            self.reporter.save_again();
        }
        self.blocked_since.take_if(|_| is_saved);
        is_saved.then_some(Request::Step { session, from, to, until })
    }

    /// Until when a step may be sent that rests on a reading of just now, if at all.
    fn may_step_until(&self, terms: Terms, now: Instant) -> Option<Instant> {
        let has_listened = self.blocked_since.is_some_and(|since| since + LISTENING <= now);
        let is_unpaused = self.licence.is_some_and(|(held, _)| self.reconnected_at < Some(held.confirmed_at));
        let licensed = (is_unpaused && has_listened).then_some(now + SENT_WITHIN);
        self.permit.allows_change(terms, now).then_some(terms.change_until).or(licensed)
    }

    fn report(&mut self, condition: DeviceCondition, problem: Option<String>, turn: &mut Turn) {
        if !self.needs_reading {
            self.reporter.tell(condition, turn.out);
        }
        self.reporter.end_visit(problem, turn.now, turn.out);
    }
}
