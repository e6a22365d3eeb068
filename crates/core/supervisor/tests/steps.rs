//! Every order of events at one stepper, within a few faults: no step is taken twice, or after a confirmed release.
//!
//! The agreement's own model check shows that a bus orders only what was committed, and only after its neighbours' release.

use feederwide_controller::{DeviceCondition, Order, Ticket};
use feederwide_model::{DeviceId, DeviceTiming, Instant, Position, Session};
use feederwide_supervisor::{Contents, Failure, Output, Reading, Request, Supervisor, Terms};
use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

const TICK: Duration = Duration::from_secs(1);
const TIMING: DeviceTiming =
    DeviceTiming { revert: Duration::from_secs(30), write_delay: Duration::from_secs(2) };
const TICKS: u32 = 10;
const FAULTS: u8 = 2;

/// The positions that the bus orders in turn. It has no order at first, and a release between two.
const GOALS: [Option<Position>; 4] = [None, Some(2), None, Some(1)];

#[derive(Clone, Debug)]
struct World {
    now: Instant,
    supervisor: Supervisor,
    booted: Instant,
    request: Option<Request>,
    position: Position,
    /// The steps that have been sent and not taken: the direction, and the last moment for it.
    under_way: Vec<(Position, Instant)>,
    /// How far the orders have come.
    stage: usize,
    /// Where the stepper may move to: the last position ordered, until a release has been confirmed.
    licence: Option<Position>,
    faults: u8,
}

fn supervisor(now: Instant) -> Supervisor {
    Supervisor::new(&[], &[DeviceId(0)], TIMING, now)
}

impl World {
    fn new() -> Self {
        let now = Instant::default();
        Self {
            now,
            supervisor: supervisor(now),
            booted: now,
            request: None,
            position: 0,
            under_way: Vec::new(),
            stage: 0,
            licence: None,
            faults: FAULTS,
        }
    }

    fn order(&mut self) {
        let apply = |goal| Order::Apply {
            session: Session(self.stage as u32),
            setpoints: Vec::new(),
            positions: vec![goal],
        };
        self.supervisor.command(Ticket(0), &GOALS[self.stage].map_or(Order::Release, apply), &[]);
        self.licence = GOALS[self.stage].or(self.licence);
    }

    fn answer(&mut self, is_lost: bool) {
        let request = self.request.take().unwrap();
        if let Request::Step { from, to, .. } = request {
            self.under_way.push((to - from, self.now + TIMING.write_delay));
        }
        let contents = Contents { position: self.position, ..Contents::default() };
        let reading = Reading { contents, ..Reading::default() };
        self.supervisor.on_answer(0, if is_lost { Err(Failure::silence(request)) } else { Ok(reading) });
    }

    fn take_step(&mut self, index: usize) {
        let to = self.position + self.under_way.remove(index).0;
        let is_nearer = |goal: Position| goal.abs_diff(to) < goal.abs_diff(self.position);
        assert!(self.licence.is_some_and(is_nearer), "a step to {to} in {self:#?}");
        self.position = to;
    }

    /// The world after `event`, and after the poll that follows it.
    fn after(&self, faults: u8, event: impl FnOnce(&mut Self)) -> Option<Self> {
        let mut next = Self { faults: self.faults.checked_sub(faults)?, ..self.clone() };
        event(&mut next);
        let mut outputs = Vec::new();
        let (change_until, confirmed_at, former_until) = (Instant::NEVER, Instant::NEVER, Some(next.booted));
        let terms = Terms { change_until, confirmed_at, former_until, ..Terms::RENEW_ONLY };
        next.supervisor.poll(next.now, terms, &mut outputs);
        for output in outputs {
            match output {
                Output::Request(_, request) => next.request = Some(request),
                Output::Confirmed(_) => next.licence = GOALS[next.stage],
                Output::Extend(..) | Output::Cap(..) | Output::Condition(..) | Output::Problem(..) => {}
            }
        }
        Some(next)
    }

    fn successors(&self) -> Vec<Self> {
        let restart = |world: &mut Self| {
            (world.supervisor, world.booted, world.request) = (supervisor(world.now), world.now, None);
            world.order();
        };
        let mut all = vec![self.after(1, Self::order), self.after(1, restart)];
        if self.request.is_some() {
            all.push(self.after(0, |world| world.answer(false)));
            all.push(self.after(1, |world| world.answer(true)));
        }
        for index in 0..self.under_way.len() {
            all.push(self.after(0, |world| world.take_step(index)));
            all.push(self.after(1, |world| _ = world.under_way.remove(index)));
        }
        let is_prompt =
            self.request.is_none() && self.under_way.iter().all(|&(_, due)| self.now + TICK < due);
        if is_prompt && self.now < Instant::default() + TICKS * TICK {
            all.push(self.after(0, |world| world.now = world.now + TICK));
        }
        if GOALS.get(self.stage + 1).is_some_and(|next| next.is_none() || self.licence.is_none()) {
            all.push(self.after(0, |world| {
                world.stage += 1;
                world.order();
            }));
        }
        all.into_iter().flatten().collect()
    }
}

#[test]
fn every_step_is_towards_the_position_in_force() {
    let start = World::new();
    let (mut pending, mut seen, hasher, mut has_come_back) =
        (vec![start], HashSet::new(), RandomState::new(), false);
    while let Some(world) = pending.pop() {
        has_come_back |= world.faults == 0 && world.under_way.iter().any(|&(direction, _)| direction < 0);
        pending.extend(
            world.successors().into_iter().filter(|next| seen.insert(hasher.hash_one(format!("{next:?}")))),
        );
    }
    println!("{} states", seen.len());
    assert!(has_come_back, "the search should reach the last order");
}

#[test]
fn nobody_knows_where_a_stepper_stands_that_has_stopped_answering() {
    for is_local in [true, false] {
        let (now, mut outputs) = (Instant::default() + 10 * TICK, Vec::new());
        let terms = Terms { former_until: Some(Instant::default()), ..Terms::RENEW_ONLY };
        let mut supervisor = supervisor(now);
        for answer in [Ok(Reading { is_local, ..Reading::default() }), Err(Failure::silence(Request::Read))] {
            supervisor.probe();
            supervisor.poll(now, terms, &mut outputs);
            supervisor.on_answer(0, answer);
            supervisor.poll(now, terms, &mut outputs);
        }
        let told = outputs.iter().rfind(|output| matches!(output, Output::Condition(..)));
        assert_eq!(told, Some(&Output::Condition(0, DeviceCondition::OutOfReach)));
        assert_eq!(supervisor.statuses(now)[0].position, None);
    }
}

/// Orders a step up whenever that is offered, of a stepper whose indicator stands still. After 15,000 s it shows another
/// position. The first `lost` steps get no answer. Returns the steps that were sent, and the condition, just before that and at the end.
fn with_frozen_indicator(lost: u32) -> [(u32, DeviceCondition); 2] {
    let mut world = World::new();
    let (mut steps, mut told, mut before) = (0, DeviceCondition::Unknown, None);
    for second in 0..20_000 {
        let (now, mut outputs) = (Instant::default() + second * TICK, Vec::new());
        if second % 300 == 0 && matches!(told, DeviceCondition::Movable(_)) {
            let order = Order::Apply {
                session: Session(second),
                setpoints: Vec::new(),
                positions: vec![world.position + 1],
            };
            world.supervisor.command(Ticket(0), &order, &[]);
        }
        if second == 15_000 {
            before = Some((steps, told));
            world.position = 5;
        }
        let (change_until, confirmed_at, former_until) = (Instant::NEVER, Instant::NEVER, Some(world.booted));
        world.supervisor.poll(
            now,
            Terms { change_until, confirmed_at, former_until, ..Terms::RENEW_ONLY },
            &mut outputs,
        );
        for output in outputs {
            match output {
                Output::Request(_, request) => {
                    steps += u32::from(request != Request::Read);
                    world.request = Some(request);
                    world.answer(request != Request::Read && steps <= lost);
                }
                Output::Condition(_, condition) => told = condition,
                _ => {}
            }
        }
    }
    [before.unwrap(), (steps, told)]
}

#[test]
fn a_stepper_whose_step_does_not_show_gets_no_other_until_it_is_seen_to_move() {
    let [before, (steps, _)] = with_frozen_indicator(0);
    assert!(before.0 == 1 && steps > 1, "{before:?}, {steps}");
}

/// A step that gets no answer may never have arrived, so only its repeats tell anything of the indicator.
#[test]
fn a_frozen_indicator_is_doubted() {
    for (lost, steps) in [(0, 1), (1, 2), (9, 3)] {
        assert_eq!(with_frozen_indicator(lost)[0], (steps, DeviceCondition::Doubted(0)));
    }
}
