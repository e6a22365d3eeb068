//! Every order of events at one stepper, within a few faults: no step is taken twice, or after a confirmed release.
//!
//! The agreement's own model check shows that a bus orders only what was committed, and only after its neighbours' release.

use feederwide_controller::{DeviceCondition, Order, Ticket};
use feederwide_model::{
    Connection, DeviceId, DeviceTiming, Instant, Position, Session, Stepper, StepperKind,
};
use feederwide_supervisor::{Contents, DeviceRecord, Failure, Output, Reading, Request, Supervisor, Terms};
use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

const TICK: Duration = Duration::from_secs(1);
const TIMING: DeviceTiming = DeviceTiming {
    revert: Duration::from_secs(30),
    write_delay: Duration::from_secs(2),
    ..DeviceTiming::NONE
};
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
    under_way: Vec<Sent>,
    /// How far the orders have come.
    stage: usize,
    /// Where the stepper may move to: the last position ordered, until a release has been confirmed.
    licence: Option<Position>,
    /// A step that was accepted and dropped, until another is sent or the disk is lost.
    dropped: Option<Sent>,
    /// Whether a step back has been taken, and no reading has been lost since, nor an accepted step.
    must_return: bool,
    /// What the disk has, and what is on its way there.
    saved: DeviceRecord,
    unsaved: Option<DeviceRecord>,
    faults: u8,
}

/// A step that has been sent and not taken.
#[derive(Clone, Copy, Debug)]
struct Sent {
    direction: Position,
    /// The last moment for it.
    due: Instant,
    stage: usize,
    /// Whether it was accepted since the disk was last lost, and none was taken back before.
    may_be_taken_back: bool,
    was_accepted: bool,
    is_back: bool,
}

const REGULATOR: Stepper = Stepper {
    id: DeviceId(0),
    kind: StepperKind::Regulator,
    connection: Connection::Wye,
    step: 0.01,
    lowest: -16,
    highest: 16,
    position: 0,
    wear: 0.0,
    travel_s: None,
};

fn supervisor(now: Instant) -> Supervisor {
    Supervisor::new(&[], &[REGULATOR], TIMING, now)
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
            dropped: None,
            must_return: false,
            saved: DeviceRecord::default(),
            unsaved: None,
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
            let (direction, due, stage) = (to - from, self.now + TIMING.write_delay, self.stage);
            // A frozen indicator would have given the same readings, and this step would then be the one that is nearer.
            let undoes = |first: Sent| first.direction == -direction && first.stage < stage;
            let is_back = self.dropped.take().is_some_and(undoes) && GOALS[stage] == Some(self.position);
            let may_be_taken_back = !is_lost && !is_back && !self.must_return;
            self.under_way.push(Sent {
                direction,
                due,
                stage,
                may_be_taken_back,
                was_accepted: !is_lost,
                is_back,
            });
        } else {
            self.must_return &= !is_lost;
        }
        let contents = Contents { position: self.position, ..Contents::default() };
        let reading = Reading { contents, ..Reading::default() };
        self.supervisor.on_answer(0, if is_lost { Err(Failure::silence(request)) } else { Ok(reading) });
    }

    fn take_step(&mut self, index: usize) {
        let Sent { direction, is_back, .. } = self.under_way.remove(index);
        let to = self.position + direction;
        let is_nearer = |goal: Position| goal.abs_diff(to) < goal.abs_diff(self.position);
        let is_back = is_back && self.licence == Some(self.position);
        assert!(self.licence.is_some_and(is_nearer) || is_back, "a step to {to} in {self:#?}");
        (self.position, self.must_return) = (to, self.must_return || is_back);
    }

    fn drop_step(&mut self, index: usize) {
        let sent = self.under_way.remove(index);
        self.dropped = Some(sent).filter(|sent| sent.may_be_taken_back);
        // The supervisor must repeat a step that got no answer.
        self.must_return &= !sent.was_accepted;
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
                Output::Confirmed(_) => {
                    next.licence = GOALS[next.stage];
                    assert!(
                        !next.must_return || next.licence == Some(next.position),
                        "no return in {next:#?}"
                    );
                }
                Output::Record(_, record) => next.unsaved = Some(*record),
                Output::Extend(..) | Output::Facts(..) | Output::Problem(..) | Output::PutOff(..) => {}
            }
        }
        Some(next)
    }

    fn successors(&self) -> Vec<Self> {
        let restart = |world: &mut Self| {
            (world.supervisor, world.booted, world.request) = (supervisor(world.now), world.now, None);
            world.supervisor.recall(0, world.saved.clone(), world.now);
            world.unsaved = None;
            world.order();
        };
        let lose_disk = |world: &mut Self| {
            (world.saved, world.dropped) = (DeviceRecord::default(), None);
            world.under_way.iter_mut().for_each(|sent| sent.may_be_taken_back = false);
            restart(world);
        };
        let mut all = vec![self.after(1, Self::order), self.after(1, restart), self.after(1, lose_disk)];
        if self.unsaved.is_some() {
            all.push(self.after(0, |world| {
                world.saved = world.unsaved.take().unwrap();
                world.supervisor.on_saved();
            }));
        }
        if self.request.is_some() {
            all.push(self.after(0, |world| world.answer(false)));
            all.push(self.after(1, |world| world.answer(true)));
        }
        for index in 0..self.under_way.len() {
            all.push(self.after(0, |world| world.take_step(index)));
            all.push(self.after(1, |world| world.drop_step(index)));
        }
        let is_prompt = self.request.is_none()
            && self.unsaved.is_none()
            && self.under_way.iter().all(|sent| self.now + TICK < sent.due);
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
    let mut has_returned = false;
    while let Some(world) = pending.pop() {
        has_returned |= world.must_return && world.licence == Some(world.position);
        has_come_back |=
            world.faults == 0 && world.under_way.iter().any(|sent| sent.direction < 0 && !sent.is_back);
        pending.extend(
            world.successors().into_iter().filter(|next| seen.insert(hasher.hash_one(format!("{next:?}")))),
        );
    }
    println!("{} states", seen.len());
    assert!(has_come_back, "the search should reach the last order");
    assert!(has_returned, "and the end of a step back");
}

#[test]
fn a_stepper_that_stops_answering_is_held_unless_it_was_under_its_own_control() {
    for (is_local, condition) in [(true, DeviceCondition::OutOfReach), (false, DeviceCondition::Fixed(0))] {
        let (now, mut outputs) = (Instant::default() + 10 * TICK, Vec::new());
        let terms = Terms { former_until: Some(Instant::default()), ..Terms::RENEW_ONLY };
        let mut supervisor = supervisor(now);
        for answer in [Ok(Reading { is_local, ..Reading::default() }), Err(Failure::silence(Request::Read))] {
            supervisor.probe();
            supervisor.poll(now, terms, &mut outputs);
            supervisor.on_answer(0, answer);
            supervisor.poll(now, terms, &mut outputs);
        }
        let told = outputs.iter().rfind(|output| matches!(output, Output::Facts(..)));
        assert_eq!(told, Some(&Output::Facts(0, condition.into())));
        assert_eq!(supervisor.statuses(now)[0].position, None);
        assert_eq!(supervisor.statuses(now)[0].state, feederwide_supervisor::DeviceState::Unconfirmed);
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
                Output::Facts(_, facts) => told = facts.condition,
                Output::Record(..) => world.supervisor.on_saved(),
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

/// What is wrong with a stepper.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    Jammed,
    FrozenIndicator,
    DropsOneStep,
    GoesOnlyDown,
}

#[derive(Clone, Copy, PartialEq)]
enum Disk {
    Kept,
    Lost,
}

/// Runs eight sessions, of which each orders a step up if that is offered, and else the position that is shown. The node
/// restarts at this second, and may lose its disk. Returns for each session how far the stepper ends from its order, and the steps sent.
fn errors_with(defect: Defect, restart: Option<(u32, Disk)>) -> (Vec<Position>, u32) {
    let (mut supervisor, mut booted) = (supervisor(Instant::default()), Instant::default());
    let (mut position, mut steps, mut ordered, mut told) = (0, 0, 0, DeviceCondition::Unknown);
    let (mut errors, mut record) = (Vec::new(), DeviceRecord::default());
    for second in 0..8 * 300 {
        let (now, mut outputs) = (Instant::default() + second * TICK, Vec::new());
        if let Some((_, disk)) = restart.filter(|&(at, _)| at == second) {
            (supervisor, booted) = (self::supervisor(now), now);
            supervisor.recall(
                0,
                if disk == Disk::Kept { record.clone() } else { DeviceRecord::default() },
                now,
            );
        }
        if second % 300 == 10 {
            ordered = match told {
                DeviceCondition::Movable(at) => at + Position::from(second < 1000),
                DeviceCondition::Doubted(at) | DeviceCondition::Fixed(at) => at,
                _ => panic!("{told:?} at {second} s"),
            };
            let order =
                Order::Apply { session: Session(second), setpoints: Vec::new(), positions: vec![ordered] };
            supervisor.command(Ticket(0), &order, &[]);
        } else if second % 300 == 40 {
            errors.push(position - ordered);
        }
        let (change_until, confirmed_at, former_until) = (Instant::NEVER, Instant::NEVER, Some(booted));
        supervisor.poll(
            now,
            Terms { change_until, confirmed_at, former_until, ..Terms::RENEW_ONLY },
            &mut outputs,
        );
        for output in outputs {
            if let Output::Request(_, Request::Step { from, to, .. }) = output {
                steps += 1;
                position += match defect {
                    Defect::Jammed => 0,
                    Defect::DropsOneStep if steps == 1 => 0,
                    Defect::GoesOnlyDown => (to - from).min(0),
                    _ => to - from,
                };
            }
            let shown = if defect == Defect::FrozenIndicator { 0 } else { position };
            let contents = Contents { position: shown, ..Contents::default() };
            match output {
                Output::Request(..) => {
                    supervisor.on_answer(0, Ok(Reading { contents, ..Reading::default() }))
                }
                Output::Facts(_, facts) => told = facts.condition,
                Output::Record(_, saved) => {
                    record = *saved;
                    supervisor.on_saved();
                }
                _ => {}
            }
        }
    }
    (errors, steps)
}

#[test]
fn one_step_back_puts_a_stepper_with_a_frozen_indicator_where_it_shows() {
    assert_eq!(errors_with(Defect::FrozenIndicator, None), (vec![0; 8], 2));
}

#[test]
fn a_bus_that_has_forgotten_a_frozen_indicator_does_not_let_the_stepper_drift() {
    assert_eq!(errors_with(Defect::FrozenIndicator, Some((500, Disk::Lost))), (vec![0; 8], 4));
}

#[test]
fn a_restart_forgets_neither_a_doubt_nor_its_step_back() {
    for (defect, errors) in [(Defect::FrozenIndicator, [0; 8]), (Defect::Jammed, [-1, 0, 0, 0, 0, 0, 0, 0])] {
        for second in [50, 100, 305, 400, 700] {
            assert_eq!(
                errors_with(defect, Some((second, Disk::Kept))),
                (errors.to_vec(), 2),
                "{defect:?} {second}"
            );
        }
    }
}

#[test]
fn a_step_back_costs_no_commit_if_the_step_was_not_taken() {
    let only_the_first = vec![-1, 0, 0, 0, 0, 0, 0, 0];
    assert_eq!(errors_with(Defect::Jammed, None), (only_the_first.clone(), 2));
    assert_eq!(errors_with(Defect::DropsOneStep, None), (only_the_first, 3));
}

#[test]
fn a_stepper_that_goes_only_one_way_is_stepped_back_only_once() {
    assert_eq!(errors_with(Defect::GoesOnlyDown, None), (vec![-1, -1, 0, 0, 0, 0, 0, 0], 3));
}

#[test]
#[should_panic(expected = "away from where it is proved")]
fn known_issue_a_stepper_that_goes_only_one_way_is_stepped_back_for_good() {
    let (errors, _) = errors_with(Defect::GoesOnlyDown, None);
    assert_eq!(errors[1], 0, "the step back leaves it away from where it is proved");
}

#[test]
#[should_panic(expected = "away from where it is proved")]
fn known_issue_a_lost_disk_before_the_step_back_leaves_a_frozen_indicator_wrong() {
    let (errors, _) = errors_with(Defect::FrozenIndicator, Some((100, Disk::Lost)));
    assert_eq!(errors[7], 0, "it stays away from where it is proved");
}

/// The only witness stops as the commit arrives, and the lease ends 3 s later. A pause then shows only in the connection.
#[test]
fn without_standbys_a_commit_s_steps_need_no_further_word_of_a_neighbour_unless_there_is_a_rival_or_a_pause()
{
    let at = |tenths: u64| Instant::default() + Duration::from_millis(100 * tenths);
    for (is_unrivalled, paused_at, position) in
        [(true, 900, 3), (false, 900, 0), (true, 310, 0), (true, 330, 1)]
    {
        let mut world = World::new();
        for now in (0..900).map(at) {
            if now == at(300) {
                let order = Order::Apply { session: Session(1), setpoints: Vec::new(), positions: vec![3] };
                world.supervisor.command(Ticket(0), &order, &[]);
            }
            let (confirmed_at, former_until) = (now.min(at(280)), Some(world.booted));
            let change_until = confirmed_at + 5 * TICK;
            let unheld = Terms { is_unrivalled, ..Terms::RENEW_ONLY };
            let terms = if now < change_until {
                Terms { change_until, confirmed_at, former_until, ..unheld }
            } else {
                unheld
            };
            let mut outputs = Vec::new();
            world.supervisor.poll(now, terms, &mut outputs);
            for output in outputs {
                match output {
                    Output::Request(_, request) => {
                        if let Request::Step { to, until, .. } = request {
                            assert!(now < until);
                            world.position = to;
                        }
                        let contents = Contents { position: world.position, ..Contents::default() };
                        let connected_at = [paused_at, 300, 0].map(at).into_iter().find(|&at| at <= now);
                        world
                            .supervisor
                            .on_answer(0, Ok(Reading { contents, connected_at, ..Reading::default() }));
                    }
                    Output::Record(..) => world.supervisor.on_saved(),
                    _ => {}
                }
            }
        }
        assert_eq!(world.position, position);
    }
}
