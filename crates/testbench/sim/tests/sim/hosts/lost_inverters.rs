//! What an inverter that is out of reach is proved at, across reloads and restarts.

use super::*;

/// The inverter of bus 1 is lost, and a reload changes its price and scales its rating. Returns the uncapped devices.
fn lose_an_inverter_in_a_reload(growth: f64) -> Vec<DeviceId> {
    let with_inverters = |price, growth| {
        let case = chains(&[2]).with_each_bus(|spec| {
            spec.devices.iter_mut().for_each(|device| device.kind = DeviceKind::Solar);
            spec.devices.iter_mut().for_each(|device| device.cost_p = price);
            spec.devices.iter_mut().for_each(|device| device.s_max_mva *= growth);
        });
        let sunny = |range: &mut DeviceRange| (range.p_min, range.p_ref) = (0.0, 0.04);
        crate::changed(case, 1..=3, |all| all.ranges.iter_mut().for_each(sunny)).with_solar_fallback(0.01)
    };
    let mut fleet = Fleet::new(with_inverters(10.0, 1.0), &[0, 1], false);
    fleet.run_session(1);
    fleet.machines[1].out_of_reach.insert(1);
    fleet.case = with_inverters(20.0, growth);
    for machine in 0..2 {
        fleet.reload(machine, fleet.config(machine, false));
    }
    fleet.run_for(60);
    fleet.run_session(2);
    let applied = fleet.statuses(1).remove(0).applied.unwrap();
    assert_eq!((applied.session, fleet.held([1])), (Session(2), vec![None]));
    proved_uncapped(&fleet)
}

/// The inverter of bus 1, if session 2 has left it out and has not counted on a cap of 10 kW.
fn proved_uncapped(fleet: &Fleet) -> Vec<DeviceId> {
    let left_out = fleet.reports.iter().rev().find_map(|(_, event)| event.left_out.first());
    left_out.filter(|one| one.range.p_mw[1] > 0.011).map(|_| DeviceId(1)).into_iter().collect()
}

#[test]
fn a_lost_inverter_is_still_proved_at_its_cap_after_a_reload_has_changed_its_bus() {
    assert_eq!(lose_an_inverter_in_a_reload(1.0), []);
}

#[test]
fn an_inverter_of_another_rating_is_not_proved_at_the_cap_of_the_one_that_it_replaced() {
    assert_eq!(lose_an_inverter_in_a_reload(2.0), [DeviceId(1)]);
}

/// A chain of two with inverters that have 40 kW of sun, this cap and this upper limit of the voltage.
fn with_inverters(cap_mw: Option<f64>, v_max_pu: f64, control: ControlMode) -> Case {
    with_inverters_in(chains(&[2]), cap_mw, v_max_pu, control)
}

fn with_inverters_in(case: Case, cap_mw: Option<f64>, v_max_pu: f64, control: ControlMode) -> Case {
    let case = case.with_each_bus(|spec| {
        spec.v_max_pu = if spec.feed.is_some() { v_max_pu } else { spec.v_max_pu };
        for device in &mut spec.devices {
            (device.kind, device.fallback_mw, device.control) = (DeviceKind::Solar, cap_mw, control);
        }
    });
    let sunny = |range: &mut DeviceRange| (range.p_min, range.p_ref) = (0.0, 0.04);
    crate::changed(case, 1..=3, |all| all.ranges.iter_mut().for_each(sunny))
}

/// Restarts machine 1 without its inverter, and returns the uncapped devices of the next session, if that is applied.
fn unsure_caps_after_a_restart(fleet: &mut Fleet) -> Option<Vec<DeviceId>> {
    fleet.machines[1].out_of_reach.insert(1);
    fleet.start(1);
    fleet.run_for(60);
    fleet.run_session(2);
    let applied = fleet.statuses(1).remove(0).applied;
    applied.filter(|applied| applied.session == Session(2)).map(|_| proved_uncapped(fleet))
}

#[test]
fn an_inverter_without_a_serial_may_have_been_replaced_at_any_start() {
    for (serial, unsure) in [("", vec![DeviceId(1)]), ("3006120417", vec![])] {
        let mut fleet = Fleet::new(with_inverters(Some(0.01), 1.05, ControlMode::Fixed), &[0, 1], false);
        fleet.run_session(1);
        note_serial(&mut fleet, 1, serial);
        assert_eq!(unsure_caps_after_a_restart(&mut fleet), Some(unsure));
    }
}

/// The middle of three hosts is off for so long, and its inverter is then silent. Its clock lags by so much before and after.
fn unsure_caps_after_an_outage(off_s: u64, [before_s, after_s]: [f64; 2]) -> Option<Vec<DeviceId>> {
    let case = with_inverters_in(chains_without(&[3], Some(2)), Some(0.01), 1.05, ControlMode::Fixed);
    let mut fleet = Fleet::new(case, &[0, 1, 2], false);
    fleet.machines[1].wall_lag_s = before_s;
    fleet.wipe(1);
    fleet.start(1);
    fleet.run_for(30);
    fleet.run_session(1);
    fleet.kill(1);
    fleet.run_for(off_s);
    fleet.machines[1].wall_lag_s = after_s;
    unsure_caps_after_a_restart(&mut fleet)
}

#[test]
fn one_wrong_clock_does_not_prolong_the_belief_in_a_cap() {
    for lags_s in [[0.0, 0.0], [0.0, 960.0], [0.0, 1e6], [-3600.0, 0.0], [-600.0, 0.0]] {
        assert_eq!(unsure_caps_after_an_outage(960, lags_s), Some(vec![DeviceId(1)]), "{lags_s:?}");
        assert_eq!(unsure_caps_after_an_outage(60, lags_s), Some(vec![]), "{lags_s:?}");
    }
}

#[test]
fn a_cap_that_was_too_old_at_the_start_does_not_come_back_with_a_reload() {
    let mut fleet = Fleet::new(with_inverters(Some(0.01), 1.05, ControlMode::Fixed), &[0, 1], false);
    fleet.run_session(1);
    fleet.kill(1);
    fleet.run_for(960);
    fleet.machines[1].out_of_reach.insert(1);
    fleet.start(1);
    fleet.run_for(30);
    let mut config = fleet.config(1, false);
    config.settings.link_rate_bit_s = Some(3_000_000);
    fleet.reload(1, config);
    fleet.run_for(60);
    fleet.run_session(2);
    assert_eq!(proved_uncapped(&fleet), [DeviceId(1)]);
}

/// Kills the machine of bus 1, and gives its inverter a serial in the record and in the bundle.
fn note_serial(fleet: &mut Fleet, machine: usize, serial: &str) {
    let (mut disk, form) = (fleet.rig.disk(machine), Records::of_bus(BusId(1)));
    let saved = disk.get_mut(&BusId(1)).unwrap().get_mut(&Slot::Devices).unwrap();
    let mut records: std::collections::BTreeMap<DeviceId, feederwide_supervisor::DeviceRecord> =
        form.open(Slot::Devices, saved).unwrap();
    records.get_mut(&DeviceId(1)).unwrap().serial = Some(serial.into());
    *saved = form.seal(Slot::Devices, &records).into();
    fleet.rig.replace_disk(machine, disk);
    let mut buses = fleet.machines[machine].config.buses.iter_mut();
    buses.find(|bus| bus.site.bus == BusId(1)).unwrap().serials = [(DeviceId(1), serial.into())].into();
}

/// One host has both buses, so that no other can tell it of the hand-back.
#[test]
#[should_panic(expected = "it is proved at a cap that is gone")]
fn known_issue_an_old_disk_brings_back_the_cap_of_a_silent_inverter_that_was_handed_back() {
    let case = with_inverters(Some(0.01), 1.05, ControlMode::Fixed);
    let mut fleet = Fleet::with_request_time(case, &[0, 0], false, Duration::from_millis(5));
    fleet.run_session(1);
    let old = fleet.rig.disk(0);
    orders::give(&mut fleet, 1, &orders::order(&[1], feederwide_host::Demand::HandBack, orders::FOR_GOOD));
    fleet.run_for(10);
    assert_eq!(fleet.rig.bound_mw(DeviceId(1)), None);
    fleet.machines[0].missed_buses.insert(1);
    fleet.rig.replace_disk(0, old);
    note_serial(&mut fleet, 0, "3006120417");
    fleet.start(0);
    fleet.run_for(60);
    fleet.run_session(2);
    let left_out = fleet.reports.iter().rev().find_map(|(_, event)| event.left_out.first()).unwrap();
    assert!(left_out.range.p_mw[1] > 0.039, "it is proved at a cap that is gone");
}

/// The standby is paused so many `steps` after the home's start.
fn wipe_a_home_beside_a_paused_standby(steps: usize, pause_s: u64) {
    let case = with_inverters_in(chains_without(&[3], Some(2)), Some(0.01), 1.05, ControlMode::Fixed);
    let mut fleet = Fleet::new(case, &[0, 1, 2], true);
    fleet.run_session(1);
    fleet.machines.iter_mut().for_each(|machine| _ = machine.out_of_reach.insert(1));
    fleet.wipe(1);
    fleet.start(1);
    (0..steps).for_each(|_| fleet.step());
    fleet.pause(first_standby(&fleet, 1), pause_s);
    fleet.run_for(90);
    fleet.run_session(2);
    assert_eq!(fleet.held([0]), [Some(2)], "{steps}");
    assert_eq!(proved_uncapped(&fleet), [], "the cap is forgotten: {steps}");
}

#[test]
fn a_home_with_an_empty_disk_does_not_run_without_its_standby_s_records() {
    (150..300).step_by(25).for_each(|steps| wipe_a_home_beside_a_paused_standby(steps, 3));
}

#[test]
#[should_panic(expected = "the cap is forgotten")]
fn known_issue_it_does_if_the_standby_is_silent_for_long() {
    wipe_a_home_beside_a_paused_standby(150, 20);
}
