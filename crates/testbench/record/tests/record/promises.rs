//! A faultless run passes, and each way of breaking a promise, planted in it, is found.

use crate::script::{BUS, REASON, Script};
use crate::{with_fault, with_faults, with_standbys};
use feederwide_model::{BusId, Session, Setpoint};
use feederwide_record::Kind::{Apply, Decide, Failed, Release};
use feederwide_record::Promise::{Adjacent, Converged, Cost, Recovery, SafeFailure};
use feederwide_record::{
    Allowances, AssumedRow, EventRow, ExcursionRow, FallbackRow, Figures, Hit, Kind, Promise, Record,
    StoppedClock, TreeAllowances, Verdict, verify,
};

/// Sessions 1 and 2 commit and session 3 fails; then `plant` changes the record.
fn verdict_with(allowances: Allowances, plant: impl FnOnce(&mut Record)) -> Verdict {
    Script::new().verdict(allowances, plant)
}

fn in_tree(own: TreeAllowances) -> Allowances {
    let source = Script::new().case.network().trees()[0].source;
    Allowances { by_tree: [(source, own)].into(), ..with_faults() }
}

#[track_caller]
fn assert_found(promise: Promise, words: &str, plant: impl FnOnce(&mut Record)) {
    let breaches = verdict_with(Allowances::default(), plant).breaches;
    let is_found = breaches.iter().any(|breach| breach.promise == promise && breach.detail.contains(words));
    assert!(is_found, "{breaches:#?}");
}

fn is(row: &EventRow, kind: Kind, session: u32) -> bool {
    row.bus == BUS && row.kind == kind && row.session == Some(Session(session))
}

fn last(record: &mut Record, kind: Kind, session: u32) -> &mut EventRow {
    record.events.iter_mut().rfind(|row| is(row, kind, session)).unwrap()
}

fn add(record: &mut Record, time_s: f64, kind: Kind, session: u32) {
    record.events.push(EventRow::new(time_s, BUS, kind, Some(Session(session))));
}

/// The holder of `bus` is paused at 290 s, and a standby starts.
fn add_pause(record: &mut Record, bus: BusId, started_s: f64, woken_s: f64) {
    for (time_s, kind, reason) in [
        (290.0, Kind::Crash, "pause"),
        (started_s, Kind::Restart, "host 1"),
        (woken_s, Kind::Restart, "pause"),
    ] {
        record
            .events
            .push(EventRow { reason: Some(reason.into()), ..EventRow::new(time_s, bus, kind, None) });
    }
}

fn remove(record: &mut Record, kind: Kind, session: u32) {
    record.events.retain(|row| !is(row, kind, session));
}

fn delay(record: &mut Record, by_s: f64, kinds: &[Kind], session: u32) {
    let events = record.events.iter_mut().filter(|row| row.session == Some(Session(session)));
    events.filter(|row| kinds.contains(&row.kind)).for_each(|row| row.time_s += by_s);
    for row in record.setpoints.iter_mut().filter(|row| row.session == Session(session)) {
        row.time_s = row.time_s.map(|time_s| time_s + by_s);
    }
}

#[test]
fn a_faultless_run_passes_with_its_figures() {
    let verdict = verdict_with(Allowances::default(), |_| {});
    assert_eq!(verdict.breaches, []);
    let seconds = Vec::from_iter(verdict.sessions.iter().map(|row| row.seconds));
    assert_eq!(seconds, [Some(12.0), Some(12.0), None]);
    assert_eq!(verdict.sessions[2].reason.as_deref(), Some(REASON));
    assert_eq!(verdict.longest_changeover_s, 1.0);
    let figures = Figures::of(&verdict.sessions).unwrap();
    assert_eq!((figures.on_time, figures.p50_s, figures.p99_s), (2, 12.0, f64::INFINITY));
}

#[test]
fn a_vote_for_another_candidate_does_not_count() {
    assert_found(Converged, "had not recorded", |record| last(record, Kind::Converged, 2).candidate = None);
}

#[test]
fn a_vote_after_the_decision_does_not_count() {
    assert_found(Converged, "had not recorded", |record| last(record, Kind::Converged, 2).time_s = 310.5);
}

#[test]
fn two_candidates_cannot_both_be_applied() {
    assert_found(Converged, "different candidates", |record| last(record, Apply, 2).candidate = Some(9));
}

#[test]
fn news_cannot_outrun_the_links() {
    let breaches = verdict_with(Allowances { min_delay_s: 2.0, ..Allowances::default() }, |_| {}).breaches;
    assert!(breaches[0].detail.contains("sooner than the votes"), "{breaches:?}");
}

#[test]
fn setpoints_must_keep_the_limits_of_network_and_devices() {
    let scale =
        |by: f64| move |record: &mut Record| record.setpoints.iter_mut().for_each(|row| row.setpoint.p *= by);
    assert_found(Converged, "outside its range", scale(1.01));
    assert_found(Converged, "pu too high", scale(3.0));
    assert_found(Converged, "the current to bus", scale(3.0));
}

#[test]
fn each_device_has_exactly_one_setpoint() {
    assert_found(Converged, "lacks", |record| record.setpoints.truncate(record.setpoints.len() - 1));
    assert_found(Converged, "two different", |record| {
        record.setpoints.push(record.setpoints[0]);
        record.setpoints[0].setpoint.q += 1e-9;
    });
}

#[test]
fn a_neighbour_must_have_released_first() {
    assert_found(Adjacent, "applied another", |record| remove(record, Release, 2));
}

#[test]
fn clock_error_excuses_only_so_much() {
    let overlap = |by_s: f64| {
        move |record: &mut Record| {
            last(record, Release, 2).time_s = 312.0 + by_s;
            last(record, Apply, 2).time_s = 312.0 + by_s;
        }
    };
    let allowances = Allowances { clock_error_s: 0.1, ..Allowances::default() };
    assert_eq!(verdict_with(allowances.clone(), overlap(0.05)).breaches, []);
    assert_eq!(verdict_with(allowances, overlap(0.15)).breaches[0].promise, Adjacent);
}

/// A standby boots into the session in force, and at once learns that a newer one is committed.
#[test]
fn clock_error_does_not_reorder_the_steps_of_one_bus() {
    let takeover = |record: &mut Record| {
        add(record, 304.0, Kind::Crash, 0);
        add(record, 310.8, Kind::Restart, 0);
        let resumed = EventRow { time_s: 310.9, ..last(record, Apply, 1).clone() };
        record.events.push(resumed);
    };
    for clock_error_s in [0.0, 0.2, 1.0, 5.0] {
        let verdict = verdict_with(Allowances { clock_error_s, ..with_faults() }, takeover);
        assert_eq!((verdict.breaches, verdict.longest_changeover_s), (Vec::new(), 1.0));
    }
}

/// The neighbours apply session 2 from 312 s on. The bus takes up session 1 again for a moment, which is shorter than
/// the clocks' error.
#[test]
fn a_brief_overlap_is_excused_only_if_the_clocks_could_explain_it() {
    let breaks_adjacency = |released_s: f64| {
        let plant = |record: &mut Record| {
            last(record, Apply, 2).time_s = 320.0;
            let resumed = EventRow { time_s: released_s - 0.1, ..last(record, Apply, 1).clone() };
            record.events.push(resumed);
            add(record, released_s, Release, 2);
        };
        let breaches = verdict_with(Allowances { clock_error_s: 1.0, ..with_faults() }, plant).breaches;
        breaches.iter().any(|breach| breach.promise == Adjacent)
    };
    assert_eq!([312.05, 312.9, 313.05, 318.0].map(breaks_adjacency), [false, false, true, true]);
}

#[test]
fn a_commit_must_be_decided_and_applied_by_the_deadline() {
    let commit = [Decide, Release, Apply];
    assert_found(SafeFailure, "committed after", |record| delay(record, 59.0, &commit, 2));
    assert_found(SafeFailure, "not applied everywhere", |record| delay(record, 49.0, &[Apply], 2));
}

/// Session 1 is applied at 12 s, and session 2 is issued at 300 s.
#[test]
fn with_standbys_a_machines_fault_excuses_a_late_apply_only_where_it_can_have_caused_it() {
    let is_excused = |hit: &[u32], takeover_s: Option<f64>| {
        let verdict = verdict_with(with_standbys(hit, 0.0..900.0), |record| {
            delay(record, 49.0, &[Apply], 2);
            for site in Script::new().case.sites() {
                let start = takeover_s.map(|time_s| EventRow::new(time_s, site.bus, Kind::Restart, None));
                record.events.extend(start.map(|row| EventRow { reason: Some("host 1".into()), ..row }));
            }
        });
        !verdict.breaches.iter().any(|breach| breach.detail.contains("not applied everywhere"))
    };
    assert!(is_excused(&[0], None) && is_excused(&[1], Some(0.5)), "it runs the buses");
    assert!(is_excused(&[0], Some(290.0)) && is_excused(&[4], Some(290.0)), "they change hands");
    assert!(is_excused(&[2, 3, 4], None), "no majority is left");
    assert!(!is_excused(&[5, 6, 7], None) && !is_excused(&[5], Some(290.0)), "it is not in the group");
    assert!(!is_excused(&[1, 2], None), "the rest are a majority");
    assert!(!is_excused(&[0], Some(0.5)), "a standby has long taken its place");
}

#[test]
fn faults_excuse_a_late_arrival_but_not_a_late_decision() {
    let verdict = verdict_with(with_faults(), |record| delay(record, 49.0, &[Apply], 2));
    assert!(verdict.breaches.is_empty() && verdict.sessions[1].late);
    let verdict = verdict_with(with_faults(), |record| delay(record, 59.0, &[Decide, Release, Apply], 2));
    assert!(verdict.breaches[0].detail.contains("committed after"));
}

#[test]
fn a_fault_excuses_a_late_apply_or_a_missing_failure_only_in_its_own_time() {
    let late = |record: &mut Record| delay(record, 49.0, &[Apply], 2);
    let doubts = |record: &mut Record| {
        add(record, 601.0, Kind::Converged, 3);
        last(record, Failed, 3).kind = Kind::InDoubt;
    };
    let count = |from_s, plant: &dyn Fn(&mut Record)| {
        verdict_with(with_fault(Hit::Host, BUS, from_s), plant).breaches.len()
    };
    assert_eq!([count(310.0, &late), count(100.0, &late), count(400.0, &late)], [0, 1, 1]);
    assert_eq!([count(610.0, &doubts), count(310.0, &doubts)], [0, 1]);
}

#[test]
fn a_commit_shows_late_only_through_a_fault_beside_the_centre_and_then_until_that_ends() {
    let case = Script::new().case;
    let (network, centre) = (case.network(), case.network().trees()[0].centre);
    let is_far = |&bus: &usize| bus != centre && network.links(centre).iter().all(|&(near, _)| near != bus);
    let far = (0..case.sites().len()).find(is_far).unwrap();
    let count = |bus: usize, by_s| {
        let allowances = with_fault(Hit::Host, case.sites()[bus].bus, 330.0);
        let verdict = verdict_with(allowances, |record| delay(record, by_s, &[Release, Apply], 2));
        verdict.breaches.iter().filter(|breach| breach.detail.contains("first showed")).count()
    };
    assert_eq!([count(centre, 60.0), count(far, 60.0), count(centre, 200.0)], [0, 1, 1]);
}

#[test]
fn a_pause_puts_a_report_off_only_until_the_bus_wakes() {
    let count = |resumed_s: f64, reported_s: f64| {
        let plant = |record: &mut Record| {
            last(record, Failed, 3).time_s = reported_s;
            for (time_s, kind) in [(610.0, Kind::Crash), (resumed_s, Kind::Restart)] {
                record.events.push(EventRow {
                    reason: Some("pause".into()),
                    ..EventRow::new(time_s, BUS, kind, None)
                });
            }
        };
        verdict_with(with_faults(), plant).breaches.len()
    };
    assert_eq!([count(700.0, 700.5), count(700.0, 702.0), count(620.0, 662.0)], [0, 1, 1]);
}

#[test]
fn namesakes_excuse_doubt_without_a_vote_only_at_a_bus_that_has_restarted() {
    let count = |restarted: BusId, voted_s: f64| {
        let plant = |record: &mut Record| {
            record.events.push(EventRow::new(voted_s, BusId(9), Kind::Converged, Some(Session(3))));
            record.events.push(EventRow::new(605.0, restarted, Kind::Crash, None));
            record.events.push(EventRow::new(610.0, restarted, Kind::Restart, None));
            add(record, 640.0, Kind::InDoubt, 3);
        };
        verdict_with(in_tree(TreeAllowances { namesakes: vec![Session(3)], ..Default::default() }), plant)
            .breaches
            .len()
    };
    assert_eq!([count(BUS, 603.0), count(BusId(7), 603.0), count(BUS, 645.0)], [0, 1, 1]);
}

#[test]
fn an_open_switch_excuses_doubt_without_a_vote_only_at_a_bus_that_has_not_voted_since_its_start() {
    let count = |restarted: BusId, time_s: f64| {
        let plant = |record: &mut Record| {
            record.events.extend(
                [Kind::Crash, Kind::Restart].map(|kind| EventRow::new(time_s, restarted, kind, None)),
            );
            add(record, 640.0, Kind::InDoubt, 3);
        };
        verdict_with(in_tree(TreeAllowances { undatable: vec![Session(3)], ..Default::default() }), plant)
            .breaches
            .len()
    };
    assert_eq!(
        [count(BUS, 610.0), count(BusId(7), 610.0), count(BUS, 303.0), count(BUS, 290.0)],
        [0, 1, 0, 1]
    );
}

#[test]
fn a_vote_at_the_instant_of_a_start_is_not_that_of_a_controller_that_had_died_before() {
    let is_found = |crashed_s: f64| {
        let plant = |record: &mut Record| {
            add(record, 303.0, Kind::Converged, 2);
            record.events.push(EventRow::new(crashed_s, BUS, Kind::Crash, None));
            record.events.push(EventRow::new(303.0, BUS, Kind::Restart, None));
            add(record, 640.0, Kind::InDoubt, 3);
        };
        let verdict = verdict_with(
            in_tree(TreeAllowances { undatable: vec![Session(3)], ..Default::default() }),
            plant,
        );
        verdict.breaches.iter().any(|breach| breach.detail.contains("without having voted"))
    };
    assert!(is_found(302.5) && !is_found(303.0));
}

#[test]
fn a_start_with_no_crash_waives_a_report_only_after_a_fault_of_that_host() {
    let is_found = |allowances| {
        let plant = |record: &mut Record| {
            remove(record, Failed, 3);
            add(record, 630.0, Kind::Restart, 0);
        };
        verdict_with(allowances, plant)
            .breaches
            .iter()
            .any(|breach| breach.detail.contains("reported nothing"))
    };
    assert!(!is_found(with_fault(Hit::Host, BUS, 620.0)) && !is_found(with_faults()));
    assert!(
        is_found(with_fault(Hit::Host, BusId(7), 620.0)) && is_found(with_fault(Hit::Device, BUS, 620.0))
    );
    assert!(is_found(with_fault(Hit::Host, BUS, 640.0)) && is_found(Allowances::default()));
}

/// The bus applies session 2 at 312 s.
#[test]
fn a_woken_holder_may_repeat_a_release_only_while_it_has_a_successor_and_believes_in_its_lease() {
    let is_found = |started_s: f64, woken_s: f64| {
        let verdict = verdict_with(with_faults(), |record| {
            add_pause(record, BUS, started_s, woken_s);
            add(record, 400.0, Release, 2);
        });
        verdict.breaches.iter().any(|breach| breach.detail.contains("no newer session"))
    };
    assert!(!is_found(295.0, 396.0));
    assert!(is_found(295.0, 394.0) && is_found(280.0, 396.0) && is_found(410.0, 396.0));
}

/// The bus applies session 2 at 312 s, and has no device that could tell which holder did.
#[test]
fn a_woken_holders_apply_excuses_one_release_and_none_of_the_successors_own_apply() {
    let bus = Script::new().case.sites().iter().find(|site| site.devices.is_empty()).unwrap().bus;
    let is_found = |moves: &[(f64, Kind)]| {
        let verdict = verdict_with(with_faults(), |record| {
            add_pause(record, bus, 300.0, 311.0);
            let rows = moves.iter().map(|&(time_s, kind)| EventRow::new(time_s, bus, kind, Some(Session(2))));
            record.events.extend(rows);
        });
        verdict.breaches.iter().any(|breach| breach.detail.contains("no newer session"))
    };
    assert!(!is_found(&[(320.0, Release), (321.0, Apply)]));
    assert!(is_found(&[(320.0, Release), (321.0, Apply), (330.0, Release)]));
    assert!(is_found(&[(320.0, Release), (330.0, Release)]));
}

/// Session 3 is issued at 600 s, and only one bus has restarted.
#[test]
fn a_false_date_excuses_doubt_without_a_vote_only_if_it_is_before_every_start() {
    let count = |(session, backdated_s)| {
        let plant = |record: &mut Record| {
            add(record, 580.0, Kind::Crash, 0);
            add(record, 590.0, Kind::Restart, 0);
            add(record, 640.0, Kind::InDoubt, 3);
        };
        let (backdated_s, started_s) = ([(Session(session), backdated_s)].into(), Some(-10.0));
        let allowances = in_tree(TreeAllowances { backdated_s, ..Default::default() });
        verdict_with(Allowances { started_s, ..allowances }, plant).breaches.len()
    };
    assert_eq!([(3, 611.0), (3, 609.0), (3, 30.0), (2, 611.0)].map(count), [0, 1, 1, 1]);
}

#[test]
fn a_bus_is_out_of_touch_only_after_a_restart_and_a_wait() {
    let is_excused = |restart: Option<(f64, BusId)>, reason: &str, allowances| {
        let plant = |record: &mut Record| {
            let kinds = [Kind::Crash, Kind::Restart];
            record.events.extend(
                restart
                    .iter()
                    .flat_map(|&(at_s, bus)| kinds.map(|kind| EventRow::new(at_s, bus, kind, None))),
            );
            add(record, 660.0, Kind::InDoubt, 3);
            record.events.last_mut().unwrap().reason = Some(reason.to_owned());
        };
        let breaches = verdict_with(allowances, plant).breaches;
        !breaches.iter().any(|breach| breach.detail.contains("without having voted"))
    };
    let reason = feederwide_controller::OUT_OF_TOUCH;
    assert!(is_excused(Some((590.0, BUS)), reason, with_faults()));
    assert!(!is_excused(Some((590.0, BUS)), "bus 7 is down or cut off", with_faults()));
    assert!(!is_excused(
        Some((590.0, BUS)),
        reason,
        Allowances { fault_times: Some(Default::default()), ..with_faults() }
    ));
    // Its own crash keeps nobody away, and nor does a lost device.
    let faults = [
        (Hit::Host, BusId(7), 589.0),
        (Hit::Host, BUS, 620.0),
        (Hit::Host, BUS, 589.0),
        (Hit::Device, BusId(7), 620.0),
    ];
    let excused =
        faults.map(|(hit, bus, at_s)| is_excused(Some((590.0, BUS)), reason, with_fault(hit, bus, at_s)));
    assert_eq!(excused, [true, true, false, false]);
    // Another bus has restarted, or this one too late, or so early that it has voted since.
    for restart in [None, Some((590.0, BusId(7))), Some((601.5, BUS)), Some((610.0, BUS)), Some((290.0, BUS))]
    {
        assert!(!is_excused(restart, reason, with_faults()), "{restart:?}");
    }
    // Only a leap of its own clock shortens the wait, by no more than its size, and only if it is too short to notice.
    let after_leap = |(bus, at_s, by_s)| {
        let clock_leaps = vec![feederwide_record::ClockLeap { bus, at_s, by_s }];
        is_excused(Some((604.0, BUS)), reason, Allowances { clock_leaps, ..with_faults() })
    };
    assert!(after_leap((BUS, 620.0, 4.0)));
    for leap in [(BUS, 620.0, 2.0), (BusId(7), 620.0, 4.0), (BUS, 602.0, 4.0), (BUS, 620.0, 10.0)] {
        assert!(!after_leap(leap), "{leap:?}");
    }
}

#[test]
fn namesakes_excuse_no_doubt_before_the_vote_in_a_committed_session() {
    let plant = |record: &mut Record| {
        add(record, 300.1, Kind::Crash, 0);
        add(record, 300.2, Kind::Restart, 0);
        add(record, 300.3, Kind::InDoubt, 2);
    };
    let verdict =
        verdict_with(in_tree(TreeAllowances { namesakes: vec![Session(2)], ..Default::default() }), plant);
    assert!(verdict.breaches.iter().any(|breach| breach.detail.contains("without having voted")));
}

#[test]
fn a_bus_that_logs_a_forecast_again_owes_the_report_that_its_kill_had_excused() {
    let plant = |record: &mut Record| {
        remove(record, Failed, 3);
        add(record, 604.0, Kind::Forecast, 3);
        add(record, 605.0, Kind::Crash, 0);
        add(record, 610.0, Kind::Restart, 0);
        add(record, 611.0, Kind::Forecast, 3);
    };
    let verdict = verdict_with(with_faults(), plant);
    assert!(verdict.breaches.iter().any(|breach| breach.detail.contains("reported nothing")));
}

#[test]
fn an_excursion_is_excused_only_while_some_device_lacks_its_setpoint() {
    let source = Script::new().case.network().trees()[0].source;
    let count = |start_s: f64, duration_s: f64, fallback_s: Option<f64>| {
        let plant = |record: &mut Record| {
            let (session, device) = (Session(1), record.setpoints[0].device);
            record.excursions.push(ExcursionRow {
                start_s,
                duration_s,
                source,
                session,
                voltage_pu: 0.01,
                current_share: 0.0,
                buses: [Some(source), None],
            });
            record.fallbacks.extend(fallback_s.map(|time_s| FallbackRow { time_s, device }));
        };
        verdict_with(with_faults(), plant).breaches.len()
    };
    assert_eq!(
        [count(50.0, 200.0, None), count(50.0, 200.0, Some(40.0)), count(50.0, 200.0, Some(240.0))],
        [1, 0, 1]
    );
    assert_eq!([count(5.0, 20.0, None), count(5.0, 200.0, None)], [0, 1]);
}

#[test]
fn a_failure_must_be_reported_and_in_time() {
    assert_found(SafeFailure, "never reported", |record| remove(record, Failed, 3));
    assert_found(SafeFailure, "reported nothing", |record| last(record, Failed, 3).time_s = 661.5);
}

#[test]
fn a_report_may_be_late_by_just_the_time_that_its_clock_stood_still() {
    let is_excused = |bus, from_s: f64, for_s: f64| {
        let stopped_clocks = vec![StoppedClock { bus, from_s, until_s: from_s + for_s }];
        let late = |record: &mut Record| last(record, Failed, 3).time_s = 662.5;
        verdict_with(Allowances { stopped_clocks, ..with_faults() }, late).breaches.is_empty()
    };
    assert!(is_excused(BUS, 610.0, 1.6));
    assert!(!is_excused(BUS, 610.0, 1.4) && !is_excused(BUS, 590.0, 1.6));
    assert!(!is_excused(BusId(BUS.0 + 1), 610.0, 1.6));
}

#[test]
fn only_a_bus_that_was_down_may_stay_silent() {
    let silent_after_outage = |restart_s: f64| {
        move |record: &mut Record| {
            remove(record, Failed, 3);
            add(record, 500.0, Kind::Crash, 0);
            add(record, restart_s, Kind::Restart, 0);
        }
    };
    assert_eq!(verdict_with(with_faults(), silent_after_outage(700.0)).breaches, []);
    assert_eq!(verdict_with(with_faults(), silent_after_outage(550.0)).breaches.len(), 1);
}

#[test]
fn outcomes_must_agree_with_each_other() {
    assert_found(SafeFailure, "committed session as failed", |record| add(record, 359.0, Failed, 2));
    assert_found(SafeFailure, "without having voted", |record| add(record, 660.0, Kind::InDoubt, 3));
}

#[test]
fn doubt_without_a_vote_needs_every_bus_to_have_restarted_since_the_forecast() {
    let breaches_after = |reason: &str, restart_s: f64, spared: Option<BusId>| {
        let plant = |record: &mut Record| {
            let buses = Script::new().case.sites().iter().map(|site| site.bus).collect::<Vec<_>>();
            for bus in buses.into_iter().filter(|&bus| Some(bus) != spared) {
                record.events.push(EventRow::new(restart_s - 1.0, bus, Kind::Crash, None));
                let restart = EventRow::new(restart_s, bus, Kind::Restart, None);
                record.events.push(EventRow { reason: Some(reason.into()), ..restart });
            }
            add(record, 640.0, Kind::InDoubt, 3);
        };
        verdict_with(with_faults(), plant).breaches.len()
    };
    let breaches = |restart_s, spared| breaches_after("kill", restart_s, spared);
    assert_eq!([breaches(620.0, None), breaches_after("pause", 620.0, None)], [0, 1]);
    assert_eq!([breaches(620.0, Some(BusId(7))), breaches(590.0, None), breaches(645.0, None)], [1, 1, 1]);
}

#[test]
fn only_a_session_that_is_named_as_withheld_may_have_no_rows() {
    let breaches = |allowances: Allowances, spared: Option<Kind>| {
        let is_kept = |row: &EventRow| row.session != Some(Session(3)) || Some(row.kind) == spared;
        verdict_with(allowances, |record| record.events.retain(is_kept)).breaches.len()
    };
    let named = Allowances { withheld: vec![Session(3)], ..with_faults() };
    assert_eq!(breaches(named.clone(), None), 0);
    assert_eq!(breaches(with_faults(), None), 1);
    assert_eq!(breaches(Allowances { faults: false, ..named.clone() }, None), 1);
    assert_eq!(breaches(named, Some(Failed)), 1);
}

#[test]
fn setpoints_are_kept_until_a_newer_commit() {
    assert_found(SafeFailure, "no newer session", |record| add(record, 660.0, Release, 2));
    for (restart_s, reason) in [(100.0, "kill"), (670.0, "kill"), (650.0, "pause")] {
        assert_found(SafeFailure, "no newer session", |record| {
            for (time_s, kind) in [(restart_s - 1.0, Kind::Crash), (restart_s, Kind::Restart)] {
                record
                    .events
                    .push(EventRow { reason: Some(reason.into()), ..EventRow::new(time_s, BUS, kind, None) });
            }
            add(record, 660.0, Release, 2)
        });
    }
}

/// The bus applies session 2 at 312 s.
#[test]
fn a_successor_may_release_only_what_a_woken_holder_has_told_no_device() {
    let case = Script::new().case;
    let site = case.sites().iter().find(|site| !site.devices.is_empty()).unwrap();
    let is_found = |started_s: f64, woken_s: f64, told_s: Option<f64>| {
        let verdict = verdict_with(with_faults(), |record| {
            add_pause(record, site.bus, started_s, woken_s);
            for row in record.setpoints.iter_mut().filter(|row| row.session == Session(2)) {
                if site.devices.iter().any(|device| device.id == row.device) {
                    row.time_s = told_s;
                }
            }
            record.events.push(EventRow::new(320.0, site.bus, Release, Some(Session(2))));
        });
        verdict.breaches.iter().any(|breach| breach.detail.contains("no newer session"))
    };
    assert!(!is_found(300.0, 311.0, None) && !is_found(300.0, 311.0, Some(330.0)));
    assert!(is_found(300.0, 311.0, Some(312.0)) && is_found(300.0, 311.0, Some(320.0)));
    assert!(is_found(280.0, 311.0, None) && is_found(300.0, 305.0, None));
}

#[test]
fn a_restart_must_not_bring_back_anything_stale() {
    assert_found(Recovery, "went back", |record| add(record, 400.0, Apply, 1));
    assert_found(Recovery, "was not applying", |record| record.setpoints[0].time_s = Some(400.0));
    assert_found(Recovery, "another vote", |record| last(record, Apply, 2).vote = Some(1));
}

#[test]
fn wasting_the_sun_costs_too_much() {
    assert_found(Cost, "over the optimum", |record| {
        for Setpoint { p, .. } in record.setpoints.iter_mut().map(|row| &mut row.setpoint) {
            *p = p.min(0.9 * *p);
        }
    });
}

#[test]
fn a_provisional_forecast_needs_a_fault_and_is_what_the_setpoints_are_judged_against() {
    let assume = |session, bus| AssumedRow::new(Session(session), bus, None);
    assert_found(Converged, "was not held up", |record| record.assumed.push(assume(2, BUS)));

    // The script's setpoints answer the real forecast, and so are outside some provisional ranges.
    let script = Script::new();
    let everywhere = script.case.sites().iter().map(|site| assume(2, site.bus));
    let verdict = verdict_with(with_faults(), |record| record.assumed.extend(everywhere));
    assert!(verdict.breaches.iter().any(|breach| breach.detail.contains("limits are broken")), "{verdict:?}");
    let row = &verdict.sessions[1];
    assert_eq!(row.provisional, 60);
    assert!(row.real_voltage_excess_pu.is_some_and(|excess| excess < 1e-6), "{row:?}");

    let mut record = script.record(script.entries());
    record.assumed.push(assume(1, BUS));
    let error = verify(&script.case, &record, &with_faults()).unwrap_err().to_string();
    assert!(error.contains("no provisional forecast for session 1"), "{error}");
}
