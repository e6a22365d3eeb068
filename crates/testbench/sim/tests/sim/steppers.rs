//! Regulators and capacitors that their own bus commands.

use crate::devices::with_steps_of;
use crate::{at_bus, breaches, clean_sweep, record_of, script, sunny, unchecked, with_script};
use feederwide_grid::{Case, Conditions, Problem};
use feederwide_model::{Connection, DeviceId, Policy, Position, Session, Stepper, StepperKind};
use feederwide_record::{Allowances, FaultTimes, PositionRow, Record, verify};
use feederwide_sim::Verdict::{self, Applied, Failed};
use feederwide_sim::{Options, small_failover_scenario, small_scenario};

pub const REGULATOR: Stepper = Stepper {
    id: DeviceId(900),
    kind: StepperKind::Regulator,
    connection: Connection::Wye,
    step: 0.00625,
    lowest: -16,
    highest: 16,
    position: 0,
    wear: 1e-4,
    travel_s: None,
};

/// A feeder whose sessions are all alike, with `stepper` at its head and the ratio there times `turns`.
fn feeder(stepper: Stepper, turns: f64, sessions: usize) -> Case {
    with_stepper(sunny(30, 8, 1).unbalanced(2), stepper, turns, sessions)
}

pub fn with_stepper(case: Case, stepper: Stepper, turns: f64, sessions: usize) -> Case {
    let (network, conditions) = case.into_parts();
    let head = network.sites()[1].bus;
    Case::new(network, vec![conditions[0].clone(); sessions]).with_each_bus(|spec| {
        if let Some(own) = spec.phases.as_mut().filter(|_| spec.bus == head) {
            own.ratio = vec![turns, 0.0, 0.0, 0.0, turns, 0.0, 0.0, 0.0, turns];
            own.steppers.push(stepper);
        }
    })
}

fn least_cost(case: &Case, position: Position) -> Option<f64> {
    let conditions =
        Conditions { positions: [(REGULATOR.id, position)].into(), ..case.conditions(Session(1)).clone() };
    let problem = Problem::new(case.network(), &case.network().trees()[0], &conditions);
    Some(feederwide_central::optimum(&problem).ok()??.cost)
}

/// The session of each step and where it ended, and each session's verdict, of a run that passes every check.
fn steps(case: &Case, options: &Options) -> (Vec<(u32, Position)>, Vec<Verdict>) {
    let (record, summary) = unchecked(case, options);
    assert_eq!(verify(case, &record, &summary.allowances(options)).unwrap().breaches, []);
    let steps = record.positions.iter().filter(|row| row.time_s.is_some());
    (steps.map(|row| (row.session.0, row.position)).collect(), crate::verdicts(&summary.sessions))
}

#[test]
fn each_kind_walks_to_the_position_that_a_central_solver_finds_cheapest() {
    let capacitor = Stepper { kind: StepperKind::Capacitor, step: 0.004, wear: 0.0, ..REGULATOR };
    for (stepper, turns) in [(REGULATOR, 1.01), (REGULATOR, 0.96), (capacitor, 1.0)] {
        let case = feeder(stepper, turns, 20);
        let cost = |&position: &Position| least_cost(&case, position).unwrap_or(f64::INFINITY);
        let best = (-16..=16).min_by(|a, b| cost(a).total_cmp(&cost(b))).unwrap();
        let (steps, _) = steps(&case, &Options::default());
        assert!(best.abs() > 1 && steps.last().unwrap().1.abs_diff(best) <= 1, "{best}: {steps:?}");
    }
}

#[test]
fn a_step_that_would_not_pay_for_its_wear_is_not_taken() {
    let case = feeder(Stepper { wear: 100.0, ..REGULATOR }, 1.01, 4);
    assert_eq!(steps(&case, &Options::default()), (vec![], vec![Applied; 4]));
}

#[test]
fn failed_sessions_lead_out_of_positions_in_which_none_is_feasible() {
    for (turns, way) in [(1.1, -1), (0.9, 1)] {
        let case = feeder(REGULATOR, turns, 14);
        let needed = (0..).find(|count| least_cost(&case, way * count).is_some()).unwrap() as usize;
        let (steps, verdicts) = steps(&case, &Options::default());
        let first = verdicts.iter().position(|&verdict| verdict == Applied).expect("a commit");
        let at_first = steps.iter().filter(|(session, _)| *session as usize == first + 1).count();
        assert!(needed > 1 && at_first >= needed && first <= needed + 1, "{needed}: {steps:?}");
    }
}

#[test]
fn a_step_beyond_the_last_feasible_position_costs_no_session() {
    let case = feeder(REGULATOR, 1.01 * (1.0 - 15.0 * REGULATOR.step), 4);
    let edge = (-16..=16).find(|&position| least_cost(&case, position).is_some()).unwrap();
    let (steps, verdicts) = steps(&case, &Options::default());
    assert_eq!((edge, steps, verdicts), (0, vec![], vec![Applied; 4]));
}

#[test]
fn an_outage_leaves_no_steps_to_catch_up_on() {
    let script = &at_bus(20, "session = 2; after_s = 0.01; for_s = 1190", "'kill'");
    let (steps, verdicts) = steps(&feeder(REGULATOR, 0.96, 6), &with_script(script));
    assert_eq!(verdicts[1..5], [Failed; 4]);
    assert!(matches!(steps[..], [(6, -1)] | [(6, -1), (6, -2)]), "{steps:?}");
}

#[test]
fn one_that_is_out_of_reach_is_held_where_it_was_even_through_a_restart() {
    let lost = script("session = 1; who = { devices = [900] }; after_s = 200; for_s = 690", "'unreachable'")
        + &at_bus(1, "session = 2; after_s = 100; for_s = 1", "'kill'");
    let (steps, verdicts) = steps(&feeder(REGULATOR, 0.96, 5), &with_script(&lost));
    assert_eq!(verdicts, [Applied; 5]);
    assert!(!steps.is_empty() && steps.iter().all(|&(session, _)| session > 3), "{steps:?}");
}

/// Its bus has never read it, so it may stand anywhere.
#[test]
fn one_that_has_never_answered_is_proved_for_all_its_positions() {
    let capacitor = Stepper { kind: StepperKind::Capacitor, step: 0.05, lowest: 0, highest: 1, ..REGULATOR };
    let lost = script("session = 1; who = { devices = [900] }; for_s = 500", "'unreachable'");
    let options = with_script(&format!("lead_in_s = 120.0\nfrom_boot = true\n{lost}"));
    for stepper in [capacitor, Stepper { lowest: -2, highest: 1, ..REGULATOR }, REGULATOR] {
        let case = feeder(stepper, 1.0, 3);
        let (mut record, summary) = unchecked(&case, &options);
        let found = |record: &Record| verify(&case, record, &summary.allowances(&options)).unwrap().breaches;
        assert_eq!((crate::verdicts(&summary.sessions), found(&record)), (vec![Applied; 3], vec![]));
        let committed = record.positions.iter().filter(|row| row.time_s.is_none());
        let whole = Some([stepper.lowest, stepper.highest]);
        assert_eq!(Vec::from_iter(committed.map(|row| row.range)), [whole, whole, None]);
        if stepper == REGULATOR {
            record.exposed.clear();
            assert!(found(&record).iter().any(|one| one.detail.contains("the proof fails for what")));
        }
    }
}

#[test]
fn a_step_on_a_vote_or_one_too_many_is_caught() {
    let case = feeder(REGULATOR, 0.96, 3);
    let caught = |record: &Record, words: &str| {
        let breaches = breaches(&case, record);
        assert!(breaches.iter().any(|breach| breach.detail.contains(words)), "{breaches:?}");
    };
    let options = Options { bug: Some(crate::planted_bugs::APPLIES_ITS_VOTES), ..Options::default() };
    caught(&record_of(&case, &options), "moved before its bus applied");

    let mut record = record_of(&case, &Options::default());
    let last = record.positions.pop().unwrap();
    caught(&record, "stayed at");
    let elsewhere =
        Allowances { faults: true, fault_times: Some(FaultTimes::default()), ..Allowances::default() };
    assert!(
        verify(&case, &record, &elsewhere)
            .unwrap()
            .breaches
            .iter()
            .any(|one| one.detail.contains("stayed at"))
    );
    record.positions.extend([last, PositionRow { position: last.position + 1, ..last }]);
    caught(&record, "no step towards");
}

#[test]
fn a_short_sweep_finds_nothing() {
    for scenario in [small_scenario, small_failover_scenario] {
        let totals = clean_sweep(0..30, |seed| {
            let (case, options) = scenario(seed);
            (case.unbalanced(seed).with_steppers(seed), options)
        });
        assert!(totals.steps > 30, "{totals:?}");
    }
}

/// Its second session moves a regulator to where the cost of the later forecasts cannot be proved.
#[test]
fn unproved_sessions_lead_back_from_the_positions_that_cause_them() {
    let (case, _) = small_scenario(20204710);
    let (network, mut conditions) = case.unbalanced(20204710).with_steppers(20204710).into_parts();
    conditions.resize(16, conditions[4].clone());
    let (_, verdicts) = steps(&Case::new(network, conditions), &Options::default());
    assert!(verdicts[8..].iter().filter(|&&verdict| verdict == Applied).count() >= 6, "{verdicts:?}");
}

/// With such coarse registers no cost can be proved, and the limits only two positions down.
#[test]
fn neither_a_retreat_nor_the_way_back_keeps_it_where_every_session_fails() {
    let options = Options { policy: Policy::SafeButUnproved, ..with_steps_of(10e-3) };
    for (seed, turns) in [(2, 1.12), (2, 1.125), (8, 1.12)] {
        let stepper = Stepper { step: 0.04, lowest: -4, highest: 4, ..REGULATOR };
        let case = with_stepper(sunny(3, 2, 1).unbalanced(seed), stepper, turns, 9);
        let (steps, verdicts) = steps(&case, &options);
        assert_eq!(verdicts[5..], [Applied; 4], "{seed} {turns}: {steps:?}");
    }
}
