//! When an order counts as met, and what sessions are told meanwhile.

use crate::{CANCELLED, Rig, STARTED, all, seconds};
use feederwide_controller::DeviceCondition;
use feederwide_csip::Setup;
use feederwide_model::DeviceTiming;
use feederwide_supervisor::{Cap, Compliance, DeviceState, Restraint};

#[test]
fn a_setpoint_is_confirmed_only_by_the_client_and_no_vote_waits_for_that() {
    let mut rig = Rig::settled();
    rig.apply(0.005, -0.001);
    rig.facts = DeviceCondition::Unknown.into();
    rig.supervisor.probe();
    rig.run(1);
    assert!(matches!(rig.facts.condition, DeviceCondition::Ready(_)));
    rig.run(58);
    let list = rig.poll();
    rig.run(3);
    assert_eq!(all(&list, "value"), ["-1000", "5000"]);
    assert_eq!((rig.is_confirmed, rig.status().failures), (false, 0));
    rig.respond(all(&list, "mRID")[0], STARTED);
    rig.run(1);
    assert!(rig.is_confirmed);
}

#[test]
fn a_client_that_polls_once_a_minute_never_runs_out_of_controls() {
    let mut rig = Rig::following();
    for _ in 0..20 {
        rig.run(57);
        assert_eq!((rig.status().state, rig.status().failures), (DeviceState::Following, 0));
        let (polled_s, list) = (rig.unix_s(), rig.obey());
        let starts = all(&list, "start");
        assert!(starts.len() <= 4 && polled_s - starts.last().unwrap().parse::<i64>().unwrap() <= 46);
    }
}

#[test]
fn a_release_is_confirmed_by_the_report_and_not_by_the_poll() {
    let mut rig = Rig::following();
    rig.release();
    let list = rig.poll();
    rig.run(10);
    assert_eq!(all(&list, "currentStatus"), ["2"]);
    rig.respond(all(&list, "mRID")[0], CANCELLED);
    rig.run(1);
    assert!(!rig.is_confirmed, "the client may not have told its inverter yet");
    rig.run(2);
    assert!(rig.is_confirmed);
}

#[test]
fn a_client_that_confirms_no_release_lingers_until_its_control_has_ended() {
    for is_polling in [false, true] {
        let mut rig = Rig::following();
        rig.release();
        for after_s in (20..=180).step_by(20) {
            rig.run(20);
            is_polling.then(|| rig.poll());
            assert!(!rig.is_confirmed && (after_s != 100 || rig.facts.lingering.is_some()));
        }
        rig.run(100);
        assert!(rig.is_confirmed);
    }
}

#[test]
fn a_successor_supersedes_the_control_that_it_cannot_name_even_with_a_shorter_timer() {
    let mut former = Rig::following();
    let old = former.poll();
    let mut rig =
        Rig::start(Setup { timing: DeviceTiming::default(), ..former.setup }, former.memo, former.now);
    rig.run(6);
    rig.release();
    let cover = rig.poll();
    rig.run(10);
    assert!(!rig.is_confirmed);
    let number = |xml, name| all(xml, name)[0].parse::<i64>().unwrap();
    let end = |xml| number(xml, "start") + number(xml, "duration");
    assert!(number(&cover, "creationTime") > number(&old, "creationTime") && end(&cover) > end(&old));
    assert_eq!(all(&cover, "value"), ["0", "3000"]);
    rig.obey();
    assert!(rig.is_confirmed);
}

#[test]
fn a_successor_has_repeated_the_setpoint_before_it_answers_the_first_poll() {
    let former = Rig::following();
    let mut rig = Rig::start(former.setup, former.memo, former.now);
    rig.apply(0.005, 0.0);
    assert_eq!(all(&rig.poll(), "value"), ["0", "5000"]);
}

/// One poll finds no server, and the next is held until the successor has repeated the setpoint.
#[test]
fn a_control_outlasts_one_missed_poll_and_a_successor_s_first_answer() {
    let bare = Rig::following();
    let mut rig = Rig::start(Setup { timing: DeviceTiming::default(), ..bare.setup }, bare.memo, bare.now);
    rig.apply(0.005, 0.0);
    for poll in 0..40 {
        let (polled_s, list) = (rig.unix_s(), rig.obey());
        let number = |name| all(&list, name).last().unwrap().parse::<i64>().unwrap();
        assert!(
            poll == 0 || polled_s - number("start") <= 3,
            "it has run for {} s",
            polled_s - number("start")
        );
        rig.run(7);
    }
    let mut unreached = Rig::start(rig.setup, rig.memo.clone(), rig.now);
    unreached.apply(0.005, 0.0);
    unreached.run(11);
    assert!(unreached.supervisor.owes_client(unreached.now.instant), "a poll may just have come");
    unreached.run(2);
    assert!(!unreached.supervisor.owes_client(unreached.now.instant));
    let mut successor = Rig::start(rig.setup, rig.memo, rig.now);
    successor.apply(0.005, 0.0);
    assert!(successor.supervisor.owes_client(successor.now.instant));
    let asked = successor.now.instant;
    successor.obey();
    assert!(successor.now.instant - asked <= seconds(2 + 3));
    assert!(!successor.supervisor.owes_client(successor.now.instant));
}

#[test]
#[should_panic(expected = "it has fallen back")]
fn known_issue_a_restarted_node_that_lacks_the_commit_lets_a_client_s_setpoint_run_out() {
    let former = Rig::following();
    let mut rig = Rig::start(former.setup, former.memo, former.now);
    for _ in 0..4 {
        rig.obey();
        rig.run(57);
    }
    assert_eq!(rig.status().state, DeviceState::Following, "it has fallen back");
}

#[test]
fn a_host_without_the_lease_renews_nothing() {
    let mut rig = Rig::following();
    let before = rig.poll();
    rig.is_holdover = true;
    for _ in 0..4 {
        rig.run(55);
        assert!(all(&rig.poll(), "mRID").iter().all(|mrid| before.contains(mrid)));
    }
}

#[test]
fn a_client_that_polls_too_rarely_is_left_out_but_gets_and_loses_an_operator_s_cap() {
    let mut rig = Rig::settled();
    rig.run(200);
    assert!(rig.problem().contains("and must every 75 s"));
    rig.restrain(Some(Restraint::Cap(Cap { export_mw: Some(0.001), import_mw: None })));
    assert_eq!(all(&rig.ask("GET", "/derp/1/dderc", "").1, "value"), ["1000"]);
    rig.restrain(None);
    assert_eq!(all(&rig.ask("GET", "/derp/1/dderc", "").1, "value"), ["1000"], "a session may count on it");
    rig.obey();
    rig.obey();
    assert_eq!(rig.facts.condition, DeviceCondition::OutOfReach);
    assert_eq!(all(&rig.ask("GET", "/derp/1/dderc", "").1, "value"), ["3000"]);
    rig.run(57);
    rig.obey();
    assert!(matches!(rig.facts.condition, DeviceCondition::Ready(_)));
}

#[test]
fn an_operator_s_cap_counts_only_once_the_client_has_it() {
    let mut rig = Rig::following();
    rig.restrain(Some(Restraint::Cap(Cap { export_mw: Some(0.001), import_mw: None })));
    rig.run(50);
    assert_eq!(
        (rig.status().order.unwrap().compliance, rig.facts.cap_mw),
        (Compliance::Pending, Some(0.003))
    );
    assert!(!rig.status().order.unwrap().is_lasting);
    assert_eq!(all(&rig.obey(), "value").last(), Some(&"1000"));
    rig.obey();
    let order = rig.status().order.unwrap();
    assert_eq!((order.compliance, order.is_lasting), (Compliance::Unmeasured, true));
    assert_eq!(rig.facts.cap_mw, Some(0.003), "no proof rests on what may be lifted");
    assert_eq!(rig.status().failures, 0);
}

#[test]
fn the_status_says_why_a_client_does_not_follow() {
    for (status, lag_s, why) in
        [(4, 0, "opted out"), (7, 0, "overrides"), (253, 0, "invalid"), (1, 600, "s behind")]
    {
        let mut rig = Rig::settled();
        rig.apply(0.005, 0.0);
        rig.client_lag_s = lag_s;
        for _ in 0..2 {
            assert_eq!(rig.problem(), "", "one refusal is only tried again");
            let list = rig.poll();
            rig.respond(all(&list, "mRID").last().unwrap(), status);
            rig.run(5);
        }
        assert!(rig.problem().contains(why), "{}", rig.problem());
        assert_eq!((rig.facts.condition, rig.is_confirmed), (DeviceCondition::OutOfReach, false));
        assert_eq!(all(&rig.poll(), "currentStatus")[..2], ["2", "2"]);
    }
}

#[test]
fn a_control_stays_cancelled_for_as_long_as_a_clock_that_was_set_back_could_bring_it_round() {
    let mut rig = Rig::following();
    rig.now.wall = rig.now.wall - seconds(600);
    rig.release();
    for _ in 0..12 {
        rig.run(60);
        assert_eq!((all(&rig.poll(), "currentStatus"), rig.is_confirmed), (vec!["2"], false));
    }
    rig.obey();
    rig.run(2);
    assert!(rig.is_confirmed);
}

/// A bus that is switched out gets a new server, which cannot offer the release before the next poll.
#[test]
fn a_release_awaits_a_client_that_has_yet_to_poll() {
    let before = Rig::following();
    let mut rig = Rig::start(before.setup, before.memo, before.now);
    rig.release();
    rig.run(59);
    assert!(rig.supervisor.awaits_client());
    rig.obey();
    rig.run(3);
    assert!(!rig.supervisor.awaits_client());
}
