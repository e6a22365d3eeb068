//! A session's bounds and targets for the real power at a source or on a line.

use crate::{at_bus, breaches, changed, endings, events, passed, problem_of, record_of, sunny, with_script};
use feederwide_grid::Case;
use feederwide_grid::generate::{Recipe, generate};
use feederwide_model::{DeviceKind, FlowLimit, Power};
use feederwide_record::{Kind, Promise};
use feederwide_sim::Verdict::{Applied, Failed};
use feederwide_sim::{Options, as_shipped, small_scenario, with_drawn_bounds};

/// Three sessions that are all like the first, balanced and not.
fn cases() -> [Case; 2] {
    [sunny(60, 8, 3), sunny(60, 8, 3).unbalanced(1)].map(|case| {
        let first = case.conditions(feederwide_model::Session(1)).clone();
        changed(case, 2..=3, |all| *all = first.clone())
    })
}

/// The real power that arrives at the bus with this index.
fn flow_mw(case: &Case, bus: usize, setpoints: &[Power]) -> f64 {
    let case = limited(case, bus, [FlowLimit { target_mw: Some(0.0), ..FlowLimit::default() }]);
    let problem = problem_of(&case, 1);
    problem.bounded_flows(&problem.power_flow(setpoints).unwrap()).next().unwrap().2
}

/// The source, and the bus after it that has the most sun. Each comes with its flow at the optimum, and without any sun.
fn places(case: &Case) -> [(usize, [f64; 2]); 2] {
    let problem = problem_of(case, 1);
    let free = feederwide_central::optimum(&problem).unwrap().unwrap().setpoints;
    let unlit = problem
        .devices()
        .zip(&free)
        .map(|((_, device, _), &at)| if device.kind == DeviceKind::Solar { Power::default() } else { at });
    let unlit = Vec::from_iter(unlit);
    let span = |bus| (bus, [&free, &unlit].map(|setpoints| flow_mw(case, bus, setpoints)));
    let heads = problem.lines().filter(|&(_, parent, _)| parent == 0).map(|(bus, ..)| span(bus));
    [span(0), heads.max_by(|(_, a), (_, b)| (a[1] - a[0]).total_cmp(&(b[1] - b[0]))).unwrap()]
}

/// With one of the `limits` at this bus in each session from the first.
fn limited(case: &Case, bus: usize, limits: impl IntoIterator<Item = FlowLimit>) -> Case {
    (1..).zip(limits).fold(case.clone(), |case, (session, limit)| {
        changed(case, [session], |all| all.flow_limits = [(bus, limit)].into())
    })
}

/// One that holds the flow at or above this.
fn at_least(mw: f64) -> FlowLimit {
    assert!(mw < 0.0, "it must export");
    FlowLimit { export_max_mw: Some(-mw), import_max_mw: Some(10.0), ..FlowLimit::default() }
}

fn target(mw: f64) -> FlowLimit {
    FlowLimit { target_mw: Some(mw), ..FlowLimit::default() }
}

/// So little load that every feeder exports.
fn exporting(case: Case) -> Case {
    changed(case, 1..=3, |all| (0..all.loads.len()).for_each(|bus| all.scale_load(bus, 0.1)))
}

#[test]
fn a_bound_on_export_and_a_target_are_met_at_the_least_cost() {
    for case in cases().map(exporting) {
        for (bus, [free_mw, _]) in places(&case) {
            let limits = [at_least(0.6 * free_mw), target(0.3 * free_mw), at_least(2.0 * free_mw)];
            let case = limited(&case, bus, limits);
            let binding = |session| {
                let optimum = feederwide_central::optimum(&problem_of(&case, session)).unwrap().unwrap();
                optimum.physical.binding().find(|name| ["export_max", "target"].contains(name))
            };
            assert_eq!([1, 2, 3].map(binding), [Some("export_max"), Some("target"), None], "bus {bus}");
            assert_eq!(endings(&case, &Options::default()), [Applied; 3], "bus {bus}");
        }
    }
}

#[test]
fn a_bound_that_cannot_be_kept_is_named_and_costs_no_later_session() {
    let dark = |case| {
        changed(case, 1..=3, |all| {
            all.ranges.iter_mut().for_each(|range| range.p_max = range.p_min.max(range.p_max.min(0.0)))
        })
    };
    for case in cases().map(dark) {
        let case = limited(&case, 0, [FlowLimit { import_max_mw: Some(0.0), ..FlowLimit::default() }]);
        let words = format!("the import at bus {} stays", case.sites()[0].bus);
        let blamed = feederwide_central::violation(&problem_of(&case, 1)).unwrap().unwrap();
        assert!(blamed.to_string().contains(&words), "{blamed}");
        assert_eq!(endings(&case, &Options::default()), [Failed, Applied, Applied]);
        let record = record_of(&case, &Options::default());
        let reasons = Vec::from_iter(events(&record, Kind::Failed).filter_map(|event| event.reason.clone()));
        assert!(!reasons.is_empty() && reasons.iter().all(|reason| reason.contains(&words)), "{reasons:?}");
    }
}

#[test]
fn verify_finds_a_commit_that_passes_a_bound_or_misses_a_target() {
    for case in cases().map(exporting) {
        let record = record_of(&case, &Options::default());
        for (bus, [free_mw, _]) in places(&case) {
            let found =
                breaches(&limited(&case, bus, [at_least(0.8 * free_mw), target(1.2 * free_mw)]), &record);
            for words in ["misses its export_max_kw", "misses its target_kw"] {
                let mut of_limits = found.iter().filter(|breach| breach.promise == Promise::Converged);
                assert!(of_limits.any(|breach| breach.to_string().contains(words)), "{found:?}");
            }
        }
    }
}

#[test]
fn a_bound_outlasts_a_restart_of_its_bus_in_the_session() {
    for case in cases().map(exporting) {
        for (bus, [free_mw, _]) in places(&case) {
            let options = with_script(&at_bus(
                case.sites()[bus].bus,
                "session = 2; after_s = 0.2; for_s = 3",
                "'kill'",
            ));
            assert_eq!(endings(&limited(&case, bus, [at_least(0.5 * free_mw); 3]), &options), [Applied; 3]);
        }
    }
}

#[test]
fn a_bound_holds_for_all_that_silent_devices_may_do_and_a_target_for_what_is_expected_of_them() {
    let options =
        with_script(&crate::script("who = { share = 0.05 }; session = 1; after_s = 200", "'unreachable'"));
    for case in [sunny(100, 12, 3), sunny(100, 12, 3).unbalanced(1)] {
        let [(source, [free_mw, _]), _] = places(&case);
        let limits = [at_least(0.5 * free_mw), at_least(0.5 * free_mw), target(0.3 * free_mw)];
        let trial = crate::passed(&limited(&case, source, limits), &options);
        assert_eq!(crate::verdicts(&trial.summary.sessions), [Applied; 3]);
        let ranges = Vec::from_iter(trial.record.assumed.iter().filter_map(|row| row.range));
        assert!(!ranges.is_empty() && ranges.iter().all(|range| !range.is_assumed), "{ranges:?}");
    }
}

#[test]
fn a_standby_keeps_the_bound_of_a_source_that_it_takes_over() {
    let script = crate::script("who = { machine = 0 }; session = 2; after_s = 0.2; for_s = 100", "'kill'");
    for case in cases().map(exporting) {
        let [(source, [free_mw, _]), _] = places(&case);
        let case = limited(&case, source, [0.9, 0.4, 0.6].map(|share| at_least(share * free_mw)));
        let trial = crate::passed(&case, &crate::on_machines(5, &script));
        assert_eq!(crate::verdicts(&trial.summary.sessions), [Applied; 3]);
        let mut starts = events(&trial.record, Kind::Restart);
        assert!(
            starts
                .any(|event| event.bus == case.sites()[source].bus && (300.0..360.0).contains(&event.time_s))
        );
    }
}

#[test]
#[should_panic(expected = "the cost is not proved")]
fn known_issue_a_bound_on_export_fails_if_losses_are_cheaper_than_curtailment() {
    let case = limited(&changed(sunny(60, 8, 1), [1], |all| all.loss_price = 10.0), 0, [at_least(-0.001)]);
    assert_eq!(endings(&case, &Options::default()), [Applied], "the cost is not proved");
}

/// An unbalanced feeder that may export nothing. Its last MWh of curtailment costs about 21.
fn curtailed_at(loss_price: f64) -> Case {
    let recipe = Recipe { buses: 60, depth: 8, sessions: 1, start_hour: 12.0, seed: 4, ..Recipe::default() };
    let case = changed(generate(&recipe).unwrap().unbalanced(4), [1], |all| all.loss_price = loss_price);
    limited(&case, 0, [at_least(-0.001)])
}

/// A deep tree has only the tactics of the first ten seconds.
#[test]
fn losses_that_cost_little_more_than_curtailment_need_no_late_tactics() {
    let session = passed(&curtailed_at(25.0), &Options::default()).summary.sessions.remove(0);
    assert!(session.outcome == Applied && session.decided_s < Some(10.0), "{session:?}");
}

#[test]
#[should_panic(expected = "the cost is not proved")]
fn known_issue_an_unbalanced_bound_on_export_fails_if_losses_are_cheaper_than_curtailment() {
    let session = passed(&curtailed_at(10.0), &Options::default()).summary.sessions.remove(0);
    assert_eq!(session.outcome, Applied, "{:?}", session.reason);
}

#[test]
fn drawn_bounds_hold_through_drawn_faults() {
    let totals = crate::clean_sweep(0..24, |seed| {
        let (case, options) = small_scenario(seed);
        let options = as_shipped(&case, options);
        (with_drawn_bounds(case, seed), options)
    });
    assert!(totals.applied > 50, "{totals:?}");
}
