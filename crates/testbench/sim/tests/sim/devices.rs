//! Devices with coarse registers, and devices out of reach.

use crate::{
    at_bus, changed, checked, endings, events, on_machines, passed, script, sunny, verdicts, with_script,
};
use feederwide_grid::Case;
use feederwide_model::{DeviceId, DeviceKind, DeviceTiming, Resolution, Session, Setpoint};
use feederwide_record::Kind;
use feederwide_sim::Verdict::Applied;
use feederwide_sim::{DeviceOptions, Options, Outcome, Summary, Trial};
use std::time::Duration;

fn capped(sessions: usize) -> Case {
    sunny(60, 8, sessions).with_solar_fallback(1.5e-3)
}

/// The solar device with the most sun, and the number of its bus.
fn largest_solar(case: &Case) -> (DeviceId, u64) {
    let devices = case.network().devices().iter().zip(&case.conditions(Session(1)).ranges);
    let solar = devices.filter(|((_, device), _)| device.kind == DeviceKind::Solar);
    let (&(bus, device), _) = solar.max_by(|a, b| a.1.p_ref.total_cmp(&b.1.p_ref)).unwrap();
    (device.id, case.sites()[bus].bus.0)
}

/// A script in which that device goes out of reach, with these further keys.
fn losing_it(case: &Case, keys: &str) -> String {
    let (device, _) = largest_solar(case);
    script(&format!("who = {{ devices = [{device}] }}; {keys}"), "'unreachable'")
}

/// A script with a fault at its bus.
fn at_its_bus(case: &Case, keys: &str, kind: &str) -> String {
    at_bus(largest_solar(case).1, keys, kind)
}

pub fn with_steps_of(step_mw: f64) -> Options {
    let devices = DeviceOptions { resolution: Resolution::uniform(step_mw), ..DeviceOptions::default() };
    Options { devices, ..Options::default() }
}

fn left_out(sessions: &[Outcome]) -> Vec<usize> {
    sessions.iter().map(|session| session.left_out).collect()
}

#[test]
fn every_setpoint_is_a_whole_number_of_steps_and_still_right() {
    const STEP_MW: f64 = 25e-6;
    let case = sunny(60, 8, 3);
    let Trial { summary, record, .. } = passed(&case, &with_steps_of(STEP_MW));
    assert_eq!(verdicts(&summary.sessions), [Applied; 3]);
    for row in record.setpoints {
        let is_whole = |value: f64| (value / STEP_MW - (value / STEP_MW).round()).abs() < 1e-6;
        let (_, device) = case.network().devices()[case.network().device_index(row.device).unwrap()];
        let Setpoint { p, q, .. } = row.setpoint;
        assert!(is_whole(p) && (device.q_per_p.is_some() || is_whole(q)), "{row:?}");
    }
}

/// The load at the source makes 1% of the cost so much that only the limits can stand in the way.
#[test]
fn a_step_that_would_break_a_voltage_limit_is_rounded_the_other_way() {
    let balanced = changed(sunny(30, 6, 6), 1..=6, |session| session.loads[0].p = 5.0);
    assert_eq!(endings(&balanced, &with_steps_of(200e-6)), [Applied; 6]);
    let unbalanced = balanced.unbalanced(8);
    for seed in 1..=6 {
        assert_eq!(endings(&unbalanced, &Options { seed, ..with_steps_of(200e-6) }), [Applied; 6]);
    }
}

#[test]
fn a_device_lost_as_the_forecast_arrives_is_left_out_in_time_and_rejoins_by_itself() {
    let case = capped(4);
    let options = with_script(&losing_it(&case, "session = 2\nfor_s = 400"));
    let Trial { summary: Summary { sessions, .. }, record, .. } = passed(&case, &options);
    assert_eq!((verdicts(&sessions), left_out(&sessions)), (vec![Applied; 4], vec![0, 1, 1, 0]));
    let applied_s = |session: usize| sessions[session - 1].applied_s.unwrap();
    // The timer of 30 s was last renewed up to 7.5 s before the device was lost.
    assert!(applied_s(2) > 22.5, "its bus waits for the revert timer: {sessions:?}");
    let mut applies = events(&record, Kind::Apply).filter(|row| row.session == Some(Session(2)));
    let own_apply = applies.find(|row| row.bus.0 == largest_solar(&case).1).unwrap();
    assert!((322.5..own_apply.time_s).contains(&record.fallbacks[0].time_s), "{:?}", record.fallbacks);
    assert!(applied_s(3) < 15.0, "but only once: {sessions:?}");
}

#[test]
fn a_long_revert_timer_delays_only_the_buses_around_the_device() {
    let case = capped(3);
    let timing = DeviceTiming { revert: Duration::from_secs(120), ..DeviceTiming::default() };
    let devices = DeviceOptions { timing, ..DeviceOptions::default() };
    let trial = passed(&case, &Options { devices, ..with_script(&losing_it(&case, "session = 2")) });
    assert_eq!(verdicts(&trial.summary.sessions), [Applied; 3]);
    let applies = crate::events(&trial.record, feederwide_record::Kind::Apply);
    let bus = case.sites().iter().find(|site| site.bus.0 == largest_solar(&case).1).unwrap();
    assert_eq!(applies.filter(|row| row.time_s % 300.0 > 60.0).count(), 1 + bus.neighbours.len());
}

#[test]
fn a_device_lost_after_the_vote_misses_its_setpoint_and_is_left_out_next_time() {
    let case = capped(3);
    let options = with_script(&losing_it(&case, "session = 2\non = 'release'"));
    let Trial { summary, record, .. } = passed(&case, &options);
    assert_eq!(left_out(&summary.sessions), [0, 0, 1]);
    let untold =
        record.setpoints.iter().filter(|row| row.time_s.is_none()).map(|row| (row.session, row.device));
    assert_eq!(Vec::from_iter(untold), [(Session(2), largest_solar(&case).0)]);
}

#[test]
fn a_restart_applies_the_committed_vote_without_the_device_although_it_is_back() {
    let case = capped(3);
    let script = losing_it(&case, "session = 1\nafter_s = 200\nfor_s = 115")
        + &at_its_bus(&case, "session = 2; on = 'release'; for_s = 20", "'kill'");
    let sessions = checked(&case, &with_script(&script));
    assert_eq!((verdicts(&sessions), left_out(&sessions)), (vec![Applied; 3], vec![0, 1, 0]));
}

#[test]
fn devices_fall_back_while_their_controller_is_down_for_long() {
    let case = capped(2);
    let fell_back = |for_s: u32| {
        let script = at_its_bus(&case, &format!("session = 1; after_s = 100; for_s = {for_s}"), "'kill'");
        let Trial { summary, record, .. } = passed(&case, &with_script(&script));
        assert_eq!(verdicts(&summary.sessions), [Applied; 2]);
        record.fallbacks.iter().any(|row| row.device == largest_solar(&case).0)
    };
    assert_eq!([20, 40].map(fell_back), [false, true]);
}

/// A new incarnation cannot know when its predecessor last wrote to a device, unless that device was left out.
#[test]
fn a_takeover_late_in_a_session_does_not_wait_for_a_device_that_the_last_one_left_out() {
    let case = capped(3);
    let script = losing_it(&case, "session = 1")
        + &at_its_bus(&case, "session = 3; for_s = 25", "'forecast', delivery = 'late'")
        + &at_its_bus(&case, "session = 3; after_s = 20", "'kill'");
    let sessions = checked(&case, &on_machines(8, &script));
    assert_eq!((verdicts(&sessions), left_out(&sessions)), (vec![Applied; 3], vec![1; 3]));
    assert!(sessions[2].applied_s > Some(25.0), "{sessions:?}");
}

fn answering_in(millis: u64, options: Options) -> Options {
    Options {
        devices: DeviceOptions { request_time: Duration::from_millis(millis), ..options.devices },
        ..options
    }
}

/// At 600 ms a request, a setpoint takes longer than one term of the lease.
#[test]
fn slow_devices_get_their_setpoints() {
    let options = answering_in(600, Options { failover: true, ..Options::default() });
    assert_eq!(endings(&capped(2), &options), [Applied; 2]);
}

#[test]
fn the_driver_keeps_curves_and_caps_through_faults() {
    crate::clean_sweep(0..8, |seed| {
        let (case, options) = feederwide_sim::small_scenario(seed);
        (case.with_curves().with_solar_fallback(0.002), answering_in(200, options))
    });
}

#[test]
fn a_short_sweep_with_untimed_devices_finds_nothing() {
    let totals = crate::clean_sweep(0..24, |seed| {
        let (case, options) = feederwide_sim::small_failover_scenario(seed);
        (case.with_untimed_devices(seed), if seed % 4 == 0 { answering_in(20, options) } else { options })
    });
    assert!(totals.applied > 50 && totals.takeovers > 10, "{totals:?}");
}

#[test]
fn a_short_sweep_with_faults_between_registers_finds_nothing() {
    for scenario in [feederwide_sim::small_scenario, feederwide_sim::small_failover_scenario] {
        crate::clean_sweep(0..15, |seed| {
            let (case, options) = scenario(seed);
            (case, answering_in(200, options))
        });
    }
}

#[test]
#[should_panic(expected = "never got its setpoint")]
fn known_issue_a_device_is_lost_after_the_vote() {
    let case = capped(2);
    let Trial { record, .. } = passed(&case, &with_script(&losing_it(&case, "session = 2\non = 'release'")));
    assert!(record.setpoints.iter().all(|row| row.time_s.is_some()), "a device never got its setpoint");
}
