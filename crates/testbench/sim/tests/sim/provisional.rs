//! Buses whose forecasts do not come, on a case that has provisional ones.

use crate::{changed, checked, on_machines, passed, script, sunny, verdicts, with_script};
use feederwide_grid::Case;
use feederwide_record::verify;
use feederwide_sim::Verdict::{Applied, Failed};
use feederwide_sim::{Options, Outcome};

fn case() -> Case {
    sunny(40, 8, 3).with_persistence_forecasts()
}

fn never(who: &str) -> String {
    script(&format!("who = {who}"), "'forecast', delivery = 'never'")
}

fn provisional(sessions: &[Outcome]) -> Vec<usize> {
    sessions.iter().map(|session| session.provisional).collect()
}

#[test]
fn none_is_used_without_a_fault() {
    assert_eq!(provisional(&checked(&case(), &Options::default())), [0; 3]);
}

#[test]
fn any_buses_can_do_without_their_forecasts_but_only_in_a_session_that_has_provisional_ones() {
    let case = case();
    let all_but_the_last = Vec::from_iter(case.sites()[..39].iter().map(|site| site.bus.0));
    let most = format!("{{ buses = {all_but_the_last:?} }}");
    for (who, count) in [("'centre'", 1), ("{ buses = [0] }", 1), (&most, 39)] {
        let sessions = checked(&case, &with_script(&never(who)));
        assert_eq!(verdicts(&sessions), [Failed, Applied, Applied], "{who}");
        assert_eq!(provisional(&sessions), [0, count, count], "{who}");
    }
}

#[test]
fn a_machine_without_forecasts_carries_on_also_when_a_standby_takes_it_over() {
    let script =
        never("{ machine = 2 }") + &script("session = 2; who = { machine = 2 }; after_s = 1", "'kill'");
    let sessions = checked(&case(), &on_machines(8, &script));
    assert_eq!(verdicts(&sessions), [Failed, Applied, Applied]);
    assert!(sessions[1].provisional > 1);
}

#[test]
#[should_panic(expected = "a limit is passed")]
fn known_issue_a_provisional_forecast_is_proved_in_place_of_the_real_one() {
    let unloaded =
        changed(sunny(40, 8, 2), [2], |session| (1..40).for_each(|bus| session.scale_load(bus, 0.0)));
    let (case, fed) = (unloaded.with_persistence_forecasts(), Vec::from_iter(1..40));
    let lost = script(&format!("session = 2; who = {{ buses = {fed:?} }}"), "'forecast', delivery = 'never'");
    let (options, trial) = (with_script(&lost), passed(&case, &with_script(&lost)));
    let verdict = verify(&case, &trial.record, &trial.summary.allowances(&options)).unwrap();
    assert!(verdict.sessions[1].real_voltage_excess_pu.unwrap() <= 1e-3, "a limit is passed");
}

/// The trial checks each session's setpoints against whichever forecast the committed vote names.
#[test]
fn the_record_is_right_whenever_the_real_forecast_comes() {
    for late_s in [2.0, 3.2, 3.5, 4.0, 4.5, 5.0, 30.0, 70.0, 310.0] {
        let keys = format!("session = 2; who = {{ share = 0.3 }}; for_s = {late_s}");
        let sessions = checked(&case(), &with_script(&script(&keys, "'forecast', delivery = 'late'")));
        assert_eq!(verdicts(&sessions), [Applied; 3], "{late_s}");
        assert!(late_s > 3.0 || sessions[1].provisional == 0, "{late_s}");
        assert!(late_s < 30.0 || sessions[1].provisional == 12, "{late_s}");
    }
}

/// The bus wakes with its clocks 40 s behind, and has the forecast before it has heard any neighbour.
#[test]
fn a_bus_that_has_refused_the_real_forecast_does_not_solve_on_the_provisional_one() {
    let at_leaf = |keys: &str, kind| crate::at_bus(39, &format!("session = 1; {keys}"), kind);
    let woken = at_leaf("after_s = 259; for_s = 40", "'pause'")
        + &at_leaf("after_s = 259; for_s = 40", "'clock_step', by_s = -40")
        + &at_leaf("after_s = 259; for_s = 200", "'wall_clock', ahead_s = -40")
        + &at_leaf("after_s = 250; for_s = 52", "'cut'");
    for restart in [String::new(), at_leaf("after_s = 301; for_s = 1", "'kill'")] {
        let sessions = checked(&case(), &with_script(&(woken.clone() + &restart)));
        assert_eq!(provisional(&sessions), [0; 3], "{restart}");
        assert_eq!(sessions[2].outcome, Applied);
    }
}
