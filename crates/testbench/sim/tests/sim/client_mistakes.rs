//! Forecasts with a wrong number, or a wrong time of issue.

use crate::{at_bus, endings, events, on_machines, passed, script, sunny, unchecked, verdicts, with_script};
use feederwide_model::Session;
use feederwide_record::{Kind, Record};
use feederwide_sim::Verdict::{Applied, Failed, Withheld};
use feederwide_sim::{Options, Summary};
use std::collections::BTreeSet;
use std::time::Duration;

fn every(period_s: u64, options: Options) -> Options {
    Options { period: Duration::from_secs(period_s), ..options }
}

fn typo() -> String {
    script("session = 2; who = 'all'", "'mistyped_number'")
}

fn misdated(keys: &str, ahead_s: i32) -> String {
    script(keys, &format!("'wrong_issue_time', ahead_s = {ahead_s}"))
}

#[test]
fn buses_that_restart_as_the_numbers_go_down_send_nothing_stale() {
    let restart = script("session = 2; after_s = 299; for_s = 2; who = { buses = [2, 3, 4, 5] }", "'kill'");
    assert_eq!(endings(&sunny(6, 5, 4), &with_script(&(typo() + &restart))), [Applied; 4]);
}

#[test]
fn a_bus_that_gets_a_mistyped_forecast_and_the_next_as_it_restarts_disowns_no_commit() {
    let wipe = at_bus(8, "session = 2; after_s = 5; for_s = 10.2", "'kill', disk = 'empty'");
    let late = at_bus(8, "session = 3; for_s = 3", "'forecast', delivery = 'late'");
    assert_eq!(endings(&sunny(12, 4, 3), &every(15, with_script(&(typo() + &wipe + &late))))[2], Applied);
}

#[test]
fn a_reload_with_a_clock_that_is_behind_does_not_bring_back_a_mistyped_forecast() {
    let behind = at_bus(8, "session = 2; after_s = 100; for_s = 450", "'wall_clock', ahead_s = -23");
    let reload = at_bus(8, "session = 3; after_s = 100; for_s = 20", "'old_bundle'");
    assert_eq!(endings(&sunny(12, 4, 4), &with_script(&(typo() + &behind + &reload))), [Applied; 4]);
}

#[test]
fn a_number_that_only_a_bus_that_is_cut_off_has_costs_no_later_session() {
    let faults = at_bus(0, "session = 2", "'mistyped_number'")
        + &at_bus(0, "session = 2; for_s = 1", "'forecast', delivery = 'twice'")
        + &at_bus(0, "session = 2; for_s = 13", "'cut'");
    assert_eq!(endings(&sunny(30, 8, 3), &every(10, with_script(&faults)))[2], Applied);
}

#[test]
fn a_forecast_that_comes_just_after_the_news_of_the_next_session_is_recorded() {
    let case = sunny(6, 5, 3);
    for late_ms in (0..500).step_by(20) {
        let late_s = 20.0 + f64::from(late_ms) / 1000.0;
        let faults =
            script(&format!("session = 2; for_s = {late_s}; who = 'all'"), "'forecast', delivery = 'late'")
                + &script(
                    "session = 3; for_s = 5; who = { buses = [1, 2, 3, 4, 5] }",
                    "'forecast', delivery = 'late'",
                );
        let (record, _) = unchecked(&case, &every(20, with_script(&faults)));
        assert_eq!(events(&record, Kind::Forecast).filter(|row| row.session == Some(Session(2))).count(), 6);
    }
}

#[test]
fn a_forecast_from_the_future_comes_back_with_no_restart_or_takeover() {
    // Its time comes 5 s after session 4 is issued, and its number is too high as well.
    let future = typo() + &misdated("session = 2; who = 'all'", 605);
    let kill = |keys| script(&format!("who = {{ machine = 1 }}; {keys}"), "'kill'");
    let case = sunny(12, 4, 5);
    for options in [
        with_script(&(future.clone() + &kill("session = 1; after_s = 299; for_s = 2"))),
        on_machines(5, &(future.clone() + &kill("session = 2; after_s = 100"))),
        on_machines(5, &(future.clone() + &kill("session = 3; after_s = 100"))),
    ] {
        assert_eq!(endings(&case, &options), [Applied, Withheld, Applied, Applied, Applied]);
    }
}

#[test]
fn a_tree_loses_no_session_when_all_clocks_have_been_ahead_for_a_while() {
    // The false times of issue come round during the run.
    let clocks =
        script("session = 1; after_s = 100; for_s = 600; who = 'all'", "'wall_clock', ahead_s = 1000");
    let client = misdated("session = 2; who = 'all'", 1000) + &misdated("session = 3; who = 'all'", 1000);
    let restart = script("session = 6; after_s = 250; for_s = 20; who = { machine = 1 }", "'kill'");
    let faults = clocks + &client + &restart;
    for options in [with_script(&faults), on_machines(5, &faults)] {
        assert_eq!(endings(&sunny(12, 4, 8), &options), [Applied; 8]);
    }
}

#[test]
fn a_host_that_starts_with_the_clients_wrong_clock_costs_no_later_session() {
    let faults = at_bus(3, "session = 1; after_s = 100; for_s = 300", "'wall_clock', ahead_s = 3600")
        + &at_bus(3, "session = 1; after_s = 299; for_s = 2", "'kill'")
        + &misdated("session = 2; who = 'all'", 3600);
    let (record, summary) = unchecked(&sunny(12, 4, 4), &with_script(&faults));
    assert_eq!(verdicts(&summary.sessions)[2..], [Applied; 2]);
    assert!(events(&record, Kind::Forecast).filter(|row| row.session == Some(Session(2))).count() <= 1);
}

#[test]
fn two_times_of_issue_commit_nothing_even_with_provisional_forecasts() {
    let case = sunny(12, 4, 3).with_persistence_forecasts();
    for (bus, ahead_s) in [(0, 5), (3, -5), (8, -100)] {
        let faults = misdated(&format!("session = 2; who = {{ buses = [{bus}] }}"), ahead_s);
        let trial = passed(&case, &with_script(&faults));
        assert_eq!(verdicts(&trial.summary.sessions), [Applied, Failed, Applied], "{faults}");
    }
}

#[test]
fn a_host_that_restarts_in_a_session_from_the_future_costs_no_later_session() {
    let faults =
        script("session = 1; after_s = 100; for_s = 400; who = 'all'", "'wall_clock', ahead_s = 3600")
            + &misdated("session = 2; who = 'all'", 3600)
            + &at_bus(3, "session = 2; after_s = 290; for_s = 9.99", "'kill'");
    assert_eq!(endings(&sunny(12, 4, 3), &with_script(&faults)), [Applied; 3]);
}

/// To both hosts this looks just like an old forecast and a clock that is behind, which must not be committed.
#[test]
#[should_panic(expected = "the clock has cost a session")]
fn known_issue_of_two_hosts_one_clock_that_is_ahead_fails_every_session() {
    let ahead = at_bus(1, "session = 1; after_s = 100; for_s = 1000", "'wall_clock', ahead_s = 100");
    let (_, summary) = unchecked(&sunny(2, 1, 2), &with_script(&ahead));
    assert!(verdicts(&summary.sessions) == [Applied; 2], "the clock has cost a session");
}

/// The two hosts see just what they do in the test above.
#[test]
fn of_two_hosts_one_clock_that_is_behind_gets_no_late_forecast_committed() {
    let behind = at_bus(0, "session = 1; after_s = 100; for_s = 1000", "'wall_clock', ahead_s = -100");
    let late = script("session = 2; for_s = 100; who = 'all'", "'forecast', delivery = 'late'");
    assert_eq!(endings(&sunny(2, 1, 3), &with_script(&(behind + &late))), [Applied, Failed, Applied]);
}

/// One clock of two is behind from session 1 on, and `session` comes 70 s late. Both hosts may restart at `restart_s`.
/// Returns how long after its issue both have reported it as failed.
fn late_among_two_clocks(behind_s: u32, session: u32, restart_s: Option<u32>) -> f64 {
    let behind = format!("'wall_clock', ahead_s = -{behind_s}");
    let mut faults = at_bus(0, "session = 1; after_s = 5; for_s = 1000", &behind)
        + &script(&format!("session = {session}; for_s = 70; who = 'all'"), "'forecast', delivery = 'late'");
    if let Some(after_s) = restart_s {
        faults += &script(&format!("session = 1; after_s = {after_s}; for_s = 1; who = 'all'"), "'kill'");
    }
    let record = passed(&sunny(2, 1, 5), &with_script(&faults)).record;
    let reports =
        Vec::from_iter(events(&record, Kind::Failed).filter(|row| row.session == Some(Session(session))));
    assert_eq!(reports.len(), 2, "it was refused, and not reported");
    reports[1].time_s - 300.0 * f64::from(session - 1)
}

#[test]
fn of_two_hosts_one_clock_that_is_behind_leaves_no_late_forecast_unreported() {
    assert!(late_among_two_clocks(200, 1, None) < 71.0, "both clocks had agreed");
    assert!(late_among_two_clocks(200, 3, Some(100)) < 71.0, "the client's has agreed with the later");
    assert!(late_among_two_clocks(2000, 3, Some(400)) < 71.0, "the earlier is before the last session");
    assert!(late_among_two_clocks(200, 3, Some(400)) < 301.0, "the next forecast agrees with the later");
}

/// To both hosts this looks just like a forecast from the future, and a clock that is further ahead still.
#[test]
#[should_panic(expected = "the report waits")]
fn known_issue_two_hosts_that_have_started_with_different_clocks_put_off_a_late_forecast() {
    assert!(late_among_two_clocks(200, 3, Some(400)) < 71.0, "the report waits");
}

#[test]
fn a_forecast_that_is_confirmed_while_no_controller_runs_is_reported_although_the_next_overtakes_it() {
    let split: String = (0..5)
        .map(|machine| {
            script(
                &format!("session = 1; after_s = 100; for_s = 600; who = {{ machine = {machine} }}"),
                "'cut'",
            )
        })
        .collect();
    let record = passed(&sunny(12, 4, 4), &on_machines(5, &split)).record;
    for session in [2, 3].map(Session) {
        let reports = [Kind::Failed, Kind::InDoubt].into_iter().flat_map(|kind| events(&record, kind));
        let reporters = reports.filter(|row| row.session == Some(session)).map(|row| row.bus);
        assert_eq!(BTreeSet::from_iter(reporters).len(), 12, "session {session}");
    }
}

/// All the clocks are this far ahead in session 2, and right again before session 3.
fn all_ahead_once(ahead_s: i32) -> String {
    let clocks = format!("'wall_clock', ahead_s = {ahead_s}");
    script("session = 1; after_s = 100; for_s = 300; who = 'all'", &clocks)
        + &misdated("session = 2; who = 'all'", ahead_s)
}

#[test]
fn buses_that_miss_the_first_right_forecast_do_not_keep_their_tree_from_reporting() {
    for buses in ["3", "1, 2, 3, 4, 5, 6, 7, 8"] {
        let missed = format!("session = 3; who = {{ buses = [{buses}] }}");
        let faults = all_ahead_once(3600) + &script(&missed, "'forecast', delivery = 'never'");
        let (record, summary) = unchecked(&sunny(12, 4, 4), &with_script(&faults));
        assert_eq!(verdicts(&summary.sessions)[3], Applied);
        let reports =
            events(&record, Kind::Failed).filter(|row| row.session == Some(Session(3)) && row.time_s < 661.0);
        assert_eq!(reports.count(), 12, "every bus reports it");
    }
}

#[test]
fn a_false_time_of_issue_just_after_a_right_one_costs_no_session() {
    let late = at_bus(3, "session = 3; for_s = 15", "'forecast', delivery = 'late'");
    for faults in [301, 310, 319].map(all_ahead_once).into_iter().chain([all_ahead_once(310) + &late]) {
        for options in [with_script(&faults), on_machines(5, &faults)] {
            assert_eq!(endings(&sunny(12, 4, 4), &options), [Applied; 4], "{faults}");
        }
    }
}

/// It has missed the forecast that showed the mistake, and is back when the false time has just come.
#[test]
fn a_host_that_comes_back_with_a_session_from_the_future_takes_no_survivor_along() {
    for back_s in [700, 790, 850] {
        let keys = format!("session = 2; after_s = 150; for_s = {}; who = {{ machine = 1 }}", back_s - 450);
        let options = on_machines(5, &(all_ahead_once(500) + &script(&keys, "'kill'")));
        assert_eq!(endings(&sunny(12, 4, 4), &options), [Applied; 4], "{back_s}");
    }
}

/// It keeps the void commit, since it is in a later session by the time that it hears of that.
#[test]
fn a_bus_that_is_away_until_after_the_false_time_does_not_make_its_neighbours_erase_for_ever() {
    for outage in ["'pause'", "'cut'"] {
        let faults = all_ahead_once(500)
            + &at_bus(3, "session = 3", "'forecast', delivery = 'never'")
            + &at_bus(3, "session = 2; after_s = 150; for_s = 500", outage);
        let (_, summary) = unchecked(&sunny(12, 4, 5), &with_script(&faults));
        assert_eq!(verdicts(&summary.sessions)[4], Applied, "{outage}");
    }
}

/// The false time is 10 s after session 3, and a bus has restarted 5 s before that one.
fn restart_just_before_a_false_time() -> (Record, Summary) {
    let restart = at_bus(3, "session = 2; after_s = 293; for_s = 2", "'kill'");
    unchecked(&sunny(12, 4, 4), &with_script(&(all_ahead_once(310) + &restart)))
}

#[test]
fn a_bus_that_restarts_just_before_a_false_time_keeps_no_other_from_reporting() {
    let (record, summary) = restart_just_before_a_false_time();
    assert_eq!(verdicts(&summary.sessions)[3], Applied);
    let reports = [Kind::Failed, Kind::Apply].into_iter().flat_map(|kind| events(&record, kind));
    assert_eq!(reports.filter(|row| row.session == Some(Session(3)) && row.time_s < 661.0).count(), 12);
}

#[test]
fn a_bus_that_restarts_just_before_a_false_time_takes_the_right_forecast() {
    let (_, summary) = restart_just_before_a_false_time();
    assert!(verdicts(&summary.sessions)[2] == Applied, "the right forecast is refused");
}

/// The false time is this far `ahead_s` of session 3. The hosts are killed 7 s before that one.
fn outage_before_a_false_time(ahead_s: i32, who: &str, for_s: u32) -> String {
    all_ahead_once(300 + ahead_s)
        + &script(&format!("session = 2; after_s = 293; for_s = {for_s}; who = {who}"), "'kill'")
}

#[test]
fn a_host_that_is_back_just_before_or_after_a_false_time_takes_the_right_forecast() {
    for (ahead_s, for_s) in [(1, 2), (15, 8), (15, 25)] {
        let faults = outage_before_a_false_time(ahead_s, "{ machine = 1 }", for_s);
        for options in [with_script(&faults), on_machines(5, &faults)] {
            assert_eq!(endings(&sunny(12, 4, 4), &options)[2], Applied, "{faults}");
        }
    }
}

/// The standby has taken the right forecast, but its copies are from the false session.
#[test]
fn so_does_a_standby_that_takes_over_just_after_a_false_time() {
    let kill = script("session = 2; after_s = 297; for_s = 1; who = { machine = 1 }", "'kill'");
    for seed in 0..4 {
        let options = Options { seed, ..on_machines(5, &(all_ahead_once(302) + &kill)) };
        assert_eq!(endings(&sunny(12, 4, 4), &options)[2], Applied, "{seed}");
    }
}

#[test]
fn so_does_a_whole_tree_that_restarts_just_before_a_false_time() {
    let faults = outage_before_a_false_time(10, "'all'", 2);
    assert_eq!(endings(&sunny(12, 4, 4), &with_script(&faults))[2], Applied);
}

/// To every bus this looks just like a right session, and then an older forecast with a mistyped number.
#[test]
#[should_panic(expected = "the right forecast is not taken")]
fn known_issue_a_whole_tree_that_restarts_misses_a_forecast_that_comes_at_a_false_time() {
    let faults = outage_before_a_false_time(2, "'all'", 2);
    let (_, summary) = unchecked(&sunny(12, 4, 4), &with_script(&faults));
    assert!(verdicts(&summary.sessions)[2] == Applied, "the right forecast is not taken");
}

#[test]
fn the_earlier_of_two_sessions_from_the_future_is_not_taken_again_and_reported_as_failed() {
    for (ahead_s, outage) in [
        (319, "after_s = 288; for_s = 5; who = { machine = 1 }"),
        (597, "after_s = 290; for_s = 270; who = { machine = 3 }"),
        (606, "after_s = 4; for_s = 589; who = { machine = 4 }"),
        (640, "after_s = 4; for_s = 630; who = { machine = 4 }"),
    ] {
        let clocks = format!("'wall_clock', ahead_s = {ahead_s}");
        let faults = script("session = 1; after_s = 100; for_s = 680; who = 'all'", &clocks)
            + &misdated("session = 2; who = 'all'", ahead_s)
            + &misdated("session = 3; who = 'all'", ahead_s)
            + &script(&format!("session = 2; {outage}"), "'kill', disk = 'power_loss'");
        let (record, summary) = unchecked(&sunny(12, 4, 5), &on_machines(5, &faults));
        assert_eq!(verdicts(&summary.sessions)[3..], [Applied; 2], "{ahead_s}");
        assert_eq!(events(&record, Kind::Failed).count(), 0, "{ahead_s}");
    }
}

/// Every host that has erased its records for the session has restarted since, so only their neighbours' echoes call it void.
#[test]
fn a_host_that_comes_back_with_a_session_from_the_future_takes_none_along_that_has_restarted() {
    for back_s in [790, 850] {
        let keys = format!("session = 2; after_s = 150; for_s = {}; who = {{ machine = 1 }}", back_s - 450);
        let mut faults = all_ahead_once(500) + &script(&keys, "'kill'");
        for machine in [0, 2, 3, 4] {
            let keys = format!(
                "session = 3; after_s = {}; for_s = 2; who = {{ machine = {machine} }}",
                60 + 25 * machine
            );
            faults += &script(&keys, "'kill'");
        }
        assert_eq!(endings(&sunny(12, 4, 4), &on_machines(5, &faults)), [Applied; 4], "{back_s}");
    }
}
