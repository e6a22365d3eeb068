//! Faults that take a machine away together with its devices.

use crate::{on_machines, passed, script};
use feederwide_grid::Case;
use feederwide_grid::generate::{Recipe, generate};
use feederwide_grid::progress::UNWATCHED;
use feederwide_model::DeviceId;
use feederwide_plant::Stage;
use feederwide_record::{Kind, verify};
use feederwide_sim::{Faults, Options, Trial, record, trial};

/// The fault begins at this time, in the first session.
const FROM_S: f64 = 100.0;

fn case() -> Case {
    generate(&Recipe { buses: 28, depth: 6, sessions: 4, start_hour: 8.0, ..Recipe::default() }).unwrap()
}

/// A run in which machine 1 of seven has this fault, and the devices of that machine.
fn with_fault(keys: &str) -> (Trial, Vec<DeviceId>) {
    let case = case();
    let script = format!("[[fault]]\nsession = 1\nafter_s = {FROM_S}\nwho = {{ machines = [1] }}\n{keys}");
    let faults = Faults::Scripted(script.parse().unwrap());
    let options = Options { faults, machines: Some(7), failover: true, ..Options::default() };
    let machine_of = options.machine_of(&case).unwrap();
    let own = case.network().devices().iter().filter(|(bus, _)| machine_of[*bus] == 1);
    let (trial, own) = (trial(&case, &options).unwrap(), Vec::from_iter(own.map(|(_, device)| device.id)));
    assert_eq!(trial.findings, []);
    assert!(!own.is_empty());
    (trial, own)
}

/// When the first of these devices fell back, and when one next got a setpoint.
fn gap_s((trial, devices): &(Trial, Vec<DeviceId>)) -> (f64, f64) {
    let fallen =
        trial.record.fallbacks.iter().filter(|row| devices.contains(&row.device)).map(|row| row.time_s);
    let told = trial.record.setpoints.iter().filter(|row| devices.contains(&row.device));
    let told = told.filter_map(|row| row.time_s).filter(|&time_s| time_s > FROM_S);
    (fallen.fold(f64::INFINITY, f64::min), told.fold(f64::INFINITY, f64::min))
}

#[test]
fn no_standby_reaches_the_devices_of_a_dark_site_and_only_a_live_home_renews_them() {
    let dead = gap_s(&with_fault("for_s = 600\ndo = { kind = 'site_dead' }"));
    let cut_off = gap_s(&with_fault("for_s = 600\ndo = { kind = 'site_cut_off' }"));
    for (fell_back_s, told_s) in [dead, cut_off] {
        assert!(
            fell_back_s < FROM_S + 600.0 && (FROM_S + 600.0..960.0).contains(&told_s),
            "{dead:?} {cut_off:?}"
        );
    }
    let revert_s = Options::default().devices.timing.revert.as_secs_f64();
    assert!(dead.0 <= FROM_S + revert_s && cut_off.0 > FROM_S + revert_s, "{dead:?} {cut_off:?}");
}

#[test]
fn a_site_that_flaps_dies_each_time() {
    let (trial, _) =
        with_fault("for_s = 50\nflaps = { times = 3, gap_s = 150 }\ndo = { kind = 'site_dead' }");
    for time_s in [FROM_S, FROM_S + 200.0, FROM_S + 400.0] {
        assert!(
            trial.record.events.iter().any(|row| row.kind == Kind::Crash && row.time_s == time_s),
            "{time_s}"
        );
    }
}

#[test]
fn the_simulator_and_verify_count_the_same_devices_and_none_of_a_dark_site() {
    for kind in ["site_dead", "site_cut_off"] {
        let (trial, devices) = with_fault(&format!("for_s = 300\ndo = {{ kind = '{kind}' }}"));
        let hidden = Vec::from_iter(trial.summary.served.iter().map(|row| row.devices.hidden as usize));
        assert_eq!(hidden, [0, devices.len(), 0, 0]);
        assert_eq!(trial.summary.served[0].devices.share(), 1.0);
        let allowances = trial.summary.allowances(&Options { faults: Faults::Random, ..Options::default() });
        assert_eq!(verify(&case(), &trial.record, &allowances).unwrap().served, trial.summary.served);
    }
}

#[test]
fn a_power_cut_stops_the_load_and_its_pickup_breaks_limits_but_no_promise() {
    let recipe = Recipe { buses: 28, depth: 6, sessions: 3, start_hour: 20.0, ..Recipe::default() };
    let (case, folder) = (generate(&recipe).unwrap(), tempfile::tempdir().unwrap());
    let run = |keys: &str| {
        let script = format!("[[fault]]\nsession = 1\nafter_s = {FROM_S}\nwho = {{ buses = [0] }}\n{keys}");
        let options = Options { faults: Faults::Scripted(script.parse().unwrap()), ..Options::default() };
        (record(&case, &options, folder.path(), UNWATCHED).unwrap(), options)
    };
    let (for_good, _) = run("do = { kind = 'power_cut' }");
    let (restored, options) = run("for_s = 100\ndo = { kind = 'power_cut', pickup = 2.5, pickup_s = 150 }");
    assert_eq!(trial(&case, &options).unwrap().findings, []);
    assert!(for_good.plant.bill.money < restored.plant.bill.money / 8.0);
    assert_eq!(for_good.served[1].devices.reachable, 0);
    let pickup = restored.plant.excursions.iter().find(|total| total.stage == Stage::PowerCut).unwrap();
    assert!((149.0..=151.0).contains(&pickup.duration_s), "{pickup:?}");
}

#[test]
fn a_device_that_is_lost_in_the_lead_in_is_left_out_of_the_first_session_and_returns_in_time() {
    let script = "lead_in_s = 120\n[[fault]]\nsession = 1\nfor_s = 400\nwho = { devices = [0] }\ndo = { kind = 'unreachable' }";
    let options = Options { faults: Faults::Scripted(script.parse().unwrap()), ..Options::default() };
    let trial = trial(&case(), &options).unwrap();
    assert_eq!(trial.findings, []);
    assert_eq!(Vec::from_iter(trial.summary.sessions.iter().map(|session| session.left_out)), [1, 1, 0, 0]);
}

/// The record has a change of hands only if the home has ever run its buses.
#[test]
fn a_site_that_is_dark_from_the_boot_never_starts_its_controllers() {
    let recipe = Recipe { buses: 30, depth: 6, sessions: 1, start_hour: 8.0, ..Recipe::default() };
    let case = generate(&recipe).unwrap();
    let has_run_at_home = |keys: &str| {
        let fault = script("who = { machine = 3 }; session = 1", "'site_cut_off'");
        let trial = passed(&case, &on_machines(7, &format!("lead_in_s = 40\n{keys}\n{fault}")));
        trial.record.events.iter().any(|row| row.kind == Kind::Crash)
    };
    assert_eq!(["", "from_boot = true"].map(has_run_at_home), [true, false]);
}
