//! Buses whose forecasts do not come, on a case that has provisional ones.

use crate::{checked, sunny, verdicts, with_script};
use feederwide_grid::Case;
use feederwide_sim::Verdict::{Applied, Failed};
use feederwide_sim::{Options, Outcome};

fn case() -> Case {
    sunny(40, 8, 3).with_persistence_forecasts()
}

fn never(who: &str) -> String {
    format!("[[fault]]\nwho = {who}\ndo = {{ kind = 'forecast', delivery = 'never' }}\n")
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
    for (who, count) in [
        ("'centre'".to_owned(), 1),
        ("{ buses = [0] }".to_owned(), 1),
        (format!("{{ buses = {all_but_the_last:?} }}"), 39),
    ] {
        let sessions = checked(&case, &with_script(&never(&who)));
        assert_eq!(verdicts(&sessions), [Failed, Applied, Applied], "{who}");
        assert_eq!(provisional(&sessions), [0, count, count], "{who}");
    }
}

#[test]
fn a_machine_without_forecasts_carries_on_also_when_a_standby_takes_it_over() {
    let lost = "[[fault]]\nsession = 2\nwho = { machine = 2 }\nafter_s = 1\ndo = { kind = 'kill' }\n";
    let script = never("{ machine = 2 }") + lost;
    let sessions = checked(&case(), &Options { machines: Some(8), failover: true, ..with_script(&script) });
    assert_eq!(verdicts(&sessions), [Failed, Applied, Applied]);
    assert!(sessions[1].provisional > 1);
}

/// The trial checks each session's setpoints against whichever forecast the committed vote names.
#[test]
fn the_record_is_right_whenever_the_real_forecast_comes() {
    for late_s in [2.0, 3.2, 3.5, 4.0, 4.5, 5.0, 30.0, 70.0, 310.0] {
        let late = "do = { kind = 'forecast', delivery = 'late' }";
        let script = format!("[[fault]]\nsession = 2\nwho = {{ share = 0.3 }}\nfor_s = {late_s}\n{late}");
        let sessions = checked(&case(), &with_script(&script));
        assert_eq!(verdicts(&sessions), [Applied; 3], "{late_s}");
        assert!(late_s > 3.0 || sessions[1].provisional == 0, "{late_s}");
        assert!(late_s < 30.0 || sessions[1].provisional == 12, "{late_s}");
    }
}
