//! Sessions at a stepper that is slow or defective. None may be shown as sound while it stands elsewhere.

use feederwide_controller::{DeviceCondition, Order, Ticket};
use feederwide_model::{
    Connection, DeviceId, DeviceTiming, Instant, Position, Session, Stepper, StepperKind,
};
use feederwide_supervisor::{Contents, DeviceRecord, Failure, Output, Reading, Request, Supervisor, Terms};
use std::time::Duration;

const TIMING: DeviceTiming = DeviceTiming {
    revert: Duration::from_secs(30),
    write_delay: Duration::from_secs(2),
    ..DeviceTiming::NONE
};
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
const SWITCH: Stepper = Stepper { kind: StepperKind::Capacitor, lowest: 0, highest: 1, ..REGULATOR };

/// Times are in seconds.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    /// Each step takes this long.
    Slow(u32),
    /// The same, and it ignores commands meanwhile.
    Busy(u32),
    LateIndicator(u32),
    /// It ignores commands until then.
    JammedUntil(u32),
    FrozenUntil(u32),
    EndOfTravel,
    GoesOnlyDown,
    /// It drops its first step, and its third gets lost on the way.
    LosesTheReturn,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Upset {
    None,
    /// The order in force is repeated every second.
    Reloads,
    /// At this second, a new supervisor gets the order in force.
    Restart(u32),
}

#[derive(Debug, Default)]
struct Outcome {
    commits: usize,
    /// Those that the stepper was not at, some time after their first 10 s.
    wrong: usize,
    /// Those of which that was so while the status showed nothing amiss.
    wrong_unseen: usize,
    lowest: Position,
    was_doubted: bool,
}

/// Runs twelve sessions. The first orders a step up, and the others the position that is shown.
fn run(stepper: Stepper, defect: Defect, upset: Upset, period_s: u32) -> Outcome {
    let at = |second: u32| Instant::default() + Duration::from_secs((60 + second).into());
    let (mut supervisor, mut booted) = (Supervisor::new(&[], &[stepper], TIMING, at(0)), Instant::default());
    let (mut told, mut doubt, mut outcome) = (DeviceCondition::Unknown, None, Outcome::default());
    let mut record = DeviceRecord::default();
    // The true position at each second, and the steps that are under way.
    let (mut history, mut under_way, mut steps) = (Vec::new(), Vec::<(u32, Position)>::new(), 0);
    // For each commit: its second, its position, whether that was doubted, and whether it has been wrong, and unseen.
    let mut commits = Vec::<(u32, Position, bool, [bool; 2])>::new();
    for second in 0..12 * period_s {
        let mut position = history.last().copied().unwrap_or(0);
        position += under_way.extract_if(.., |(due, _)| *due <= second).map(|(_, by)| by).sum::<Position>();
        history.push(if stepper == SWITCH { position.clamp(0, 1) } else { position });
        let mut is_ordered = upset == Upset::Reloads;
        if upset == Upset::Restart(second) {
            (supervisor, booted) = (Supervisor::new(&[], &[stepper], TIMING, at(second)), at(second));
            supervisor.recall(0, record.clone(), booted);
            (told, is_ordered) = (DeviceCondition::Unknown, true);
        }
        if let DeviceCondition::Movable(shown)
        | DeviceCondition::Fixed(shown)
        | DeviceCondition::Doubted(shown) = told
            && second % period_s == 10
        {
            commits.push((second, shown + Position::from(commits.is_empty()), doubt.is_some(), [false; 2]));
            is_ordered = true;
        }
        if let Some(&(session, goal, ..)) = commits.last().filter(|_| is_ordered) {
            let positions = vec![doubt.unwrap_or(goal)];
            supervisor.command(
                Ticket(0),
                &Order::Apply { session: Session(session), setpoints: Vec::new(), positions },
                &[],
            );
        }
        let shown = match defect {
            Defect::LateIndicator(lag) => history[second.saturating_sub(lag) as usize],
            Defect::FrozenUntil(end) if second < end => 0,
            _ => history[second as usize],
        };
        let (change_until, confirmed_at, former_until) = (Instant::NEVER, Instant::NEVER, Some(booted));
        let terms = Terms { change_until, confirmed_at, former_until, ..Terms::RENEW_ONLY };
        for _ in 0..6 {
            let mut outputs = Vec::new();
            supervisor.poll(at(second), terms, &mut outputs);
            for output in outputs {
                let contents = Contents { position: shown, ..Contents::default() };
                let mut answer = Ok(Reading { contents, ..Reading::default() });
                if let Output::Request(_, request @ Request::Step { from, to, .. }) = output {
                    steps += 1;
                    let takes_s = match defect {
                        Defect::Slow(takes_s) => Some(takes_s),
                        Defect::Busy(takes_s) => under_way.is_empty().then_some(takes_s),
                        Defect::JammedUntil(end) if second < end => None,
                        Defect::EndOfTravel if to > 0 => None,
                        Defect::GoesOnlyDown if to > from => None,
                        Defect::LosesTheReturn if steps == 1 || steps == 3 => {
                            answer = if steps == 3 { Err(Failure::silence(request)) } else { answer };
                            None
                        }
                        _ => Some(1),
                    };
                    under_way.extend(takes_s.map(|takes_s| (second + takes_s, to - from)));
                }
                match output {
                    Output::Request(..) => supervisor.on_answer(0, answer),
                    Output::Facts(_, facts) => told = facts.condition,
                    Output::Record(_, saved) => {
                        record = *saved;
                        supervisor.on_saved();
                    }
                    _ => {}
                }
                doubt = match told {
                    DeviceCondition::Doubted(shown) => Some(shown),
                    DeviceCondition::Movable(shown) | DeviceCondition::Fixed(shown) => {
                        doubt.filter(|&at| at == shown)
                    }
                    _ => doubt,
                };
            }
        }
        let position = history[second as usize];
        outcome.was_doubted |= doubt.is_some();
        outcome.lowest = outcome.lowest.min(position);
        if let Some((since, goal, was_doubted, [is_wrong, is_unseen])) = commits.last_mut()
            && second > *since + 10
            && position != *goal
        {
            *is_wrong = true;
            *is_unseen |= !*was_doubted && supervisor.statuses(at(second))[0].position == Some(*goal);
        }
    }
    let count = |kind: usize| commits.iter().filter(|(.., kinds)| kinds[kind]).count();
    Outcome { commits: commits.len(), wrong: count(0), wrong_unseen: count(1), ..outcome }
}

/// Both kinds of stepper, with sessions that are close together or five minutes apart.
fn each(defect: impl Fn(u32) -> Defect) -> impl Iterator<Item = Outcome> {
    [(REGULATOR, 30), (REGULATOR, 300), (SWITCH, 30), (SWITCH, 300)]
        .into_iter()
        .map(move |(stepper, period_s)| run(stepper, defect(period_s), Upset::None, period_s))
}

#[test]
fn nothing_is_committed_between_a_step_that_shows_after_its_step_back_was_sent_and_that() {
    for halves in [3, 5] {
        for (defect, wrong) in
            [(Defect::Slow as fn(_) -> _, 2), (Defect::Busy, 2), (Defect::LateIndicator, 0)]
        {
            for outcome in each(|period_s| defect(period_s * halves / 2)) {
                assert_eq!(
                    (outcome.commits, outcome.wrong, outcome.wrong_unseen),
                    (11, wrong, 0),
                    "{:?}",
                    defect(halves)
                );
            }
        }
    }
}

#[test]
fn other_defects_cost_no_session_and_at_most_the_first_commit() {
    use Defect::*;
    let (frozen, jammed) = ([75, 750, u32::MAX].map(FrozenUntil), [20, 60, 600, u32::MAX].map(JammedUntil));
    for (defects, wrong) in
        [(&frozen[..], 0), (&[LateIndicator(15)], 0), (&jammed, 1), (&[Slow(15), EndOfTravel], 1)]
    {
        for outcome in defects.iter().flat_map(|&defect| each(move |_| defect)) {
            assert_eq!((outcome.commits, outcome.wrong, outcome.wrong_unseen), (12, wrong, 0), "{defects:?}");
        }
    }
}

#[test]
fn a_step_back_that_shows_is_undone_despite_reloads_or_a_lost_command() {
    for (defect, upset) in [(Defect::EndOfTravel, Upset::Reloads), (Defect::LosesTheReturn, Upset::None)] {
        let outcome = run(REGULATOR, defect, upset, 300);
        assert_eq!((outcome.wrong, outcome.lowest), (1, -1), "{defect:?}");
    }
}

#[test]
fn no_step_back_leaves_the_range() {
    for defect in [Defect::JammedUntil(20), Defect::GoesOnlyDown] {
        assert_eq!(run(Stepper { lowest: 0, ..REGULATOR }, defect, Upset::None, 300).lowest, 0);
    }
}

#[test]
#[should_panic(expected = "away from where it is proved")]
fn known_issue_a_frozen_indicator_stays_wrong_at_the_end_of_the_range() {
    let outcome = run(Stepper { lowest: 0, ..REGULATOR }, Defect::FrozenUntil(u32::MAX), Upset::None, 300);
    assert_eq!(outcome.wrong, 0, "it stays away from where it is proved");
}

#[test]
fn a_restart_neither_repeats_nor_undoes_a_step_that_shows_later_than_the_write_delay() {
    for defect in [Defect::LateIndicator(15), Defect::Slow(15), Defect::Busy(15)] {
        for (second, travel_s) in (11..50).flat_map(|second| [(second, None), (second, Some(15.0))]) {
            let outcome = run(Stepper { travel_s, ..REGULATOR }, defect, Upset::Restart(second), 300);
            assert_eq!((outcome.commits, outcome.wrong_unseen), (12, 0), "{defect:?} {second} {travel_s:?}");
        }
    }
}

#[test]
fn after_an_empty_disk_nothing_is_counted_on_until_a_step_could_have_shown() {
    let (boot, stepper) = (Instant::default(), Stepper { travel_s: Some(15.0), ..REGULATOR });
    let mut supervisor = Supervisor::new(&[], &[stepper], TIMING, boot);
    let is_known_at = |second: &u64| {
        let (now, mut outputs) = (boot + Duration::from_secs(*second), Vec::new());
        let terms = Terms { former_until: Some(boot), ..Terms::RENEW_ONLY };
        supervisor.poll(now, terms, &mut outputs);
        supervisor.on_answer(0, Ok(Reading::default()));
        supervisor.poll(now, terms, &mut outputs);
        outputs.contains(&Output::Facts(0, DeviceCondition::Movable(0).into()))
    };
    assert_eq!((0..60).find(is_known_at), Some(17));
}

#[test]
fn a_step_within_the_travel_time_raises_no_doubt() {
    for (travel_s, doubted) in [(None, true), (Some(15.0), false)] {
        let outcome = run(Stepper { travel_s, ..REGULATOR }, Defect::Slow(15), Upset::None, 300);
        assert_eq!(outcome.was_doubted, doubted);
    }
}

#[test]
fn the_step_back_is_waited_for_however_late_the_first_step_shows() {
    for defect in [Defect::LateIndicator as fn(_) -> _, Defect::Slow, Defect::Busy] {
        for defect in (800..3300).step_by(67).map(defect) {
            for stepper in [REGULATOR, SWITCH] {
                assert_eq!(run(stepper, defect, Upset::None, 300).wrong_unseen, 0, "{defect:?}");
            }
        }
    }
}
