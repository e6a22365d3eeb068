//! The visits to one regulator or capacitor.
//!
//! An order is a position, but real controls take only "raise" and "lower", and a repeat of those would move twice. So
//! each step rests on a reading, and no other is sent until that one has shown in a reading, or never can. An order is
//! pursued once: a step that fails is not repeated, and a move by anyone else is not undone.
//!
//! A stepper has no register to mark. So each step waits for the lease to be confirmed, as the [`Permit`] of a device
//! that has been found changed does.

use crate::permit::Permit;
use crate::status::Reporter;
use crate::{
    Answer, Cause, DeviceState, DeviceStatus, Failure, Output, Reading, Request, Terms, Turn, Writes,
};
use feederwide_controller::DeviceCondition;
use feederwide_model::{DeviceId, DeviceTiming, Instant, Position, Session};
use std::time::Duration;

/// A step that has failed voids a session's proof. So no other is proposed for this long. After two in a row, none is
/// until it has been seen to move: if it is the indicator that is stuck, each would move it further unseen.
const REST_AFTER_FAILURE: Duration = Duration::from_secs(30 * 60);

/// The time between readings while a step is under way.
const WATCH: Duration = Duration::from_millis(500);

#[derive(Clone, Debug)]
pub(crate) struct StepperVisits {
    timing: DeviceTiming,
    /// The order, until it has been met or given up.
    goal: Option<(Session, Position)>,
    /// The step that is under way: from where, and by when it must show.
    step: Option<(Position, Instant)>,
    /// The last reading, if no step of any incarnation can have followed it.
    resting_at: Option<Position>,
    stuck_until: Instant,
    /// Where it stood when the last step did not show, unless it has been found elsewhere since.
    stuck_at: Option<Position>,
    permit: Permit,
    /// The request that the driver has, and since when.
    asked: Option<(Request, Instant)>,
    answer: Option<Answer>,
    read_due: Instant,
    /// Whether an order or a probe has come since it was last asked for a reading.
    needs_reading: bool,
    awaits_lease: bool,
    /// Whether it has no order, and no step of any incarnation can still be under way.
    is_still: bool,
    reporter: Reporter,
}

impl StepperVisits {
    pub fn new(position: usize, id: DeviceId, timing: DeviceTiming, now: Instant) -> Self {
        Self {
            timing,
            goal: None,
            step: None,
            resting_at: None,
            stuck_until: now,
            stuck_at: None,
            permit: Permit::default(),
            asked: None,
            answer: None,
            read_due: now,
            needs_reading: false,
            awaits_lease: false,
            is_still: false,
            reporter: Reporter::new(position, id, now),
        }
    }

    /// A release is no `goal`: the stepper stays where it is.
    pub fn assign(&mut self, goal: Option<(Session, Position)>) {
        (self.goal, self.needs_reading) = (goal, true);
        self.permit.lost();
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
        self.awaits_lease || matches!(self.asked, Some((Request::Step { .. }, _)))
    }

    pub fn status(&self, now: Instant) -> DeviceStatus {
        let state = if self.is_still { DeviceState::Following } else { DeviceState::Unconfirmed };
        DeviceStatus { state, ..self.reporter.status(now) }
    }

    pub fn poll(&mut self, turn: &mut Turn) -> Option<Instant> {
        let (now, terms) = (turn.now, turn.terms);
        let formers_settled_at = terms.formers_settled_at(self.timing);
        let is_alone = |at| formers_settled_at.is_some_and(|settled_at| settled_at <= at);
        let mut request = None;
        if let Some(answer) = self.answer.take() {
            let (asked, since) = self.asked.take().expect("a request has one answer");
            self.note_step(asked, &answer, now);
            match answer {
                Ok(reading) => {
                    self.take_reading(&reading, since, is_alone(since), turn);
                    request = self.next_step(&reading, terms, now);
                }
                Err(Failure { cause: Cause::Outdated, .. }) => self.needs_reading = true,
                Err(Failure { cause: Cause::Faulty(problem) | Cause::Inexpressible(problem), .. }) => {
                    self.step.take_if(|(_, due)| *due <= since).inspect(|_| self.goal = None);
                    self.permit.lost();
                    (self.read_due, self.awaits_lease) = (now + DeviceTiming::RETRY_AFTER, false);
                    // Its own control, or someone's hand, may be moving it unseen.
                    self.reporter.status.position = None;
                    self.report(DeviceCondition::OutOfReach, Some(problem), turn);
                }
            }
        }
        let is_unblocked = self.awaits_lease && self.permit.allows_change(terms, now);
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
            && *until < terms.change_until
        {
            *until = terms.change_until;
            turn.out.push(Output::Extend(self.reporter.position, *until));
        }
        let is_stepping = self.step.is_some() || matches!(self.asked, Some((Request::Step { .. }, _)));
        self.is_still = self.goal.is_none() && !is_stepping && is_alone(now);
        self.asked.is_none().then_some(self.read_due)
    }

    fn note_step(&mut self, asked: Request, answer: &Answer, now: Instant) {
        let is_unsent = matches!(answer, Err(Failure { writes: Writes::None, .. }));
        if let (Request::Step { from, .. }, false) = (asked, is_unsent) {
            (self.step, self.resting_at) = (Some((from, now + self.timing.write_delay)), None);
        }
    }

    /// The reading was `asked` for at a time when former incarnations could no longer move it, if this one `is_alone`.
    fn take_reading(&mut self, reading: &Reading, asked: Instant, is_alone: bool, turn: &mut Turn) {
        let (at, now) = (reading.contents.position, turn.now);
        self.permit.found(reading.contents, now);
        if self.stuck_at.take_if(|stuck_at| *stuck_at != at).is_some() {
            self.stuck_until = self.stuck_until.min(now + REST_AFTER_FAILURE);
        }
        if let Some((from, _)) = self.step.take_if(|(from, due)| *from != at || *due <= asked) {
            let is_nearer = |(_, goal): (_, Position)| goal.abs_diff(at) < goal.abs_diff(from);
            if at == from || !self.goal.is_none_or(is_nearer) {
                (self.goal, self.stuck_until) = (None, now + REST_AFTER_FAILURE);
            }
            if at == from && self.stuck_at.replace(at).is_some() {
                self.stuck_until = Instant::NEVER;
            }
        }
        self.resting_at = (is_alone && self.step.is_none()).then_some(at);
        let is_fresh = self.resting_at.is_some() && !self.needs_reading;
        self.goal.take_if(|(_, goal)| is_fresh && (*goal == at || reading.is_local));
        let problem = if reading.is_local {
            Some("it is not under remote control")
        } else {
            (now < self.stuck_until).then_some("it has not taken a step, and is left where it is for now")
        };
        let condition =
            if problem.is_some() { DeviceCondition::Fixed(at) } else { DeviceCondition::Movable(at) };
        self.reporter.status.position = Some(at);
        self.reporter.status.drops_idle_connections = reading.drops_idle;
        self.read_due = now + if self.resting_at.is_some() { self.timing.renewal_interval() } else { WATCH };
        self.report(condition, problem.map(Into::into), turn);
    }

    fn next_step(&mut self, reading: &Reading, terms: Terms, now: Instant) -> Option<Request> {
        let wanted = self.goal.filter(|_| self.resting_at.is_some() && !self.needs_reading);
        self.awaits_lease = wanted.is_some() && !self.permit.allows_change(terms, now);
        let ((session, goal), from) = (wanted.filter(|_| !self.awaits_lease)?, reading.contents.position);
        let to = if goal > from { from + 1 } else { from - 1 };
        Some(Request::Step { session, from, to, until: terms.change_until })
    }

    fn report(&mut self, condition: DeviceCondition, problem: Option<String>, turn: &mut Turn) {
        if !self.needs_reading {
            self.reporter.tell(condition, turn.out);
        }
        self.reporter.end_visit(problem, turn.now, turn.out);
    }
}
