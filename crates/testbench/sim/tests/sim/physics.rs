//! A commit counts on what devices can do, and not on what they may be told.

use crate::obedience::{assert_limits_hold, losing, small_case};
use crate::{changed, passed, problem_of, script, with_script};
use feederwide_grid::Case;
use feederwide_model::{ControlMode, Curve, DeviceId, FlowLimit, Jumps, Limit, Power, Resolution, Setpoint};
use feederwide_record::Record;
use feederwide_sim::{DeviceOptions, Options};

/// Device 0 at bus 2 and device 1 at bus 3 share a line of 200 kVA with a load of 50 kW.
fn fork(devices: [&str; 2], ranges: [&str; 2]) -> Case {
    let buses = "bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu\n0,,,,,1,1
                 1,0,0.1,0.07,0.2,0.95,1.05\n2,1,0.05,0.03,,0.95,1.05\n3,1,0.05,0.03,,0.95,1.05";
    let ([first, second], [of_first, of_second]) = (devices, ranges);
    let devices =
        format!("device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq\n0,2,{first}\n1,3,{second}");
    small_case(Some(buses), &devices, &format!("1,,50,10,,\n2,0,{of_first}\n3,1,{of_second}"))
}

const PLANT: &str = "solar,250,,-15,100,50";
const LOAD: &str = "flex,120,0,200,100,0";
const HUNGRY_BATTERY: &str = "battery,300,,120,10,50";

fn told(record: &Record, session: u32, device: u64) -> Setpoint {
    let mut rows = record.setpoints.iter();
    rows.find(|row| (row.session.0, row.device) == (session, DeviceId(device)))
        .expect("it is served")
        .setpoint
}

#[test]
fn a_plant_is_counted_on_for_no_more_than_its_sun() {
    for range in ["20,,0,100", "20,,40,100"] {
        let case = fork([PLANT, HUNGRY_BATTERY], [range, "0,,-300,300"]);
        for case in [case.clone().unbalanced(1), case] {
            assert_limits_hold(&case, &Options::default());
        }
    }
}

#[test]
fn a_plant_with_a_curve_keeps_a_limit_above_its_sun_as_its_cap() {
    let case = fork([PLANT, HUNGRY_BATTERY], ["20,,0,100", "0,,-300,300"]).with_curves();
    let Setpoint { p, cap, .. } = told(&passed(&case, &Options::default()).record, 1, 0);
    assert_eq!((p, cap), (0.02, Some(0.1)));
}

#[test]
fn a_silent_device_goes_on_drawing_although_its_forecast_bars_that() {
    for (device, range) in [(LOAD, "-100,,0,0"), ("battery,120,,200,100,50", "-100,,0,120")] {
        assert_limits_hold(&fork([device, HUNGRY_BATTERY], [range, "0,,-300,300"]), &losing(0, 2));
    }
}

#[test]
fn a_silent_inverter_keeps_the_room_of_the_setpoint_that_it_still_holds() {
    let case = fork(["solar,250,,-15,10,50", "battery,250,,35,10,50"], ["200,,0,200", "0,,0,200"])
        .with_solar_fallback(0.01);
    let bound = FlowLimit { export_max_mw: Some(0.16), ..FlowLimit::default() };
    let case = changed(case, 1..=3, |conditions| {
        conditions.flow_limits = [(1, bound)].into();
        conditions.loads[0].p = 2.0;
    });
    let lost = script("who = { devices = [0] }; session = 1; after_s = 299", "'unreachable'");
    let record = passed(&case, &with_script(&lost)).record;
    let found = problem_of(&case, 2).assess(&[told(&record, 1, 0).power(), told(&record, 2, 1).power()]);
    assert!(found.worst_excess <= 1.0, "{found}");
    assert!(told(&record, 3, 1).p > 0.18, "the room is free once the setpoint has run out");
}

#[test]
fn a_target_is_met_beside_a_silent_battery_that_does_what_it_prefers() {
    let case = fork(["battery,120,,80,100,50", "battery,300,,80,50,50"], ["-60,,-50,120", "0,,-300,300"]);
    let target = FlowLimit { target_mw: Some(0.15), ..FlowLimit::default() };
    let case = changed(case, 1..=3, |conditions| conditions.flow_limits = [(0, target)].into());
    let other = told(&passed(&case, &losing(0, 2)).record, 3, 1).power();
    let found =
        problem_of(&case, 3).with_fixed([(0, -0.06)]).problem().assess(&[Power { p: -0.06, q: 0.0 }, other]);
    assert!(found.worst_excess <= 1.0, "{found}");
}

fn with_steps_of_100_w() -> Options {
    let devices = DeviceOptions { resolution: Resolution::uniform(1e-4), ..DeviceOptions::default() };
    Options { devices, ..Options::default() }
}

#[test]
fn a_device_whose_range_lies_between_two_steps_is_served() {
    for (device, range, gives_w, told_w) in [
        (PLANT, "123.456,,123.456,123.456", 123_456.0, 123_500.0),
        (PLANT, "150,,20.07,20.07", 20_000.0, 20_000.0),
        (LOAD, "-40.07,,-40.07,-40.07", -40_000.0, -40_000.0),
    ] {
        let case = fork([device, HUNGRY_BATTERY], [range, "0,,-300,300"]);
        let setpoint = told(&passed(&case, &with_steps_of_100_w()).record, 1, 0);
        assert_eq!([setpoint.p, setpoint.told_p()].map(|mw| (mw * 1e6).round()), [gives_w, told_w]);
    }
}

/// The load may stop. The voltage then rises, and the inverter's fallback curve pulls the other branch's down.
#[test]
fn a_fallback_curve_is_in_the_range_where_a_voltage_may_pass_its_limit() {
    let buses = "bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu\n0,,,,,1.02,1.02
                 1,0,0.003,0.08,,0.95,1.05\n2,1,0.15,0.05,,0.95,1.05\n3,1,0.4,0.08,,0.95,1.05";
    let devices = "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq,control
                   0,2,flex,300,0,200,100,0,fixed\n1,2,solar,600,,-15,10,50,curve\n2,3,flex,300,0,200,10,0,fixed";
    let rows = "1,,20,5,,\n2,,-420,0,,\n2,0,-300,,-300,0\n2,1,60,,0,60\n3,2,-300,,-300,0";
    let case = small_case(Some(buses), devices, rows);
    let lost = script("who = { devices = [0, 1] }; session = 1; after_s = 100", "'unreachable'");
    let record = passed(&case, &with_script(&lost)).record;
    let mut exposed = record.exposed.iter().filter(|row| row.session.0 == 2).map(|row| row.violation);
    let high = exposed.find(|one| (one.bus.0, one.limit) == (2, Limit::VoltageHigh)).unwrap();
    let (bus, inverter) = case.network().devices()[1];
    let q = Curve::fallback(&case.sites()[bus], &inverter).at(1.05 + high.excess());
    let row = record.assumed.iter().find(|row| (row.session.0, row.device) == (2, Some(inverter.id)));
    let range = row.unwrap().range.unwrap().of(&inverter);
    assert!(q < -0.05 && range.contains(Power { p: 0.06, q }), "{q} is outside {range:?}");
}

#[test]
fn a_silent_battery_with_a_curve_may_have_been_shedding() {
    let case = fork(["battery,30,0,50,100,50", PLANT], ["0,,-25,25", "20,,0,20"])
        .with_each_bus(|spec| spec.devices.iter_mut().for_each(|one| one.control = ControlMode::Curve));
    let range = passed(&case, &losing(0, 2)).record.assumed[0].range.unwrap();
    assert!(range.of(&case.network().devices()[0].1).contains(Power { p: 0.025, q: 0.0 }), "{range:?}");
}

/// OpenDSS's loads may draw a further current of 0.02 pu.
#[test]
fn a_bound_on_import_keeps_room_for_loads_that_jump() {
    let jumps = Jumps { peaks: None, own_mva: 0.0, pushes_pu: [0.0; 2], headroom: 0.0, current_pu: 0.02 };
    let case = fork([PLANT, HUNGRY_BATTERY], ["20,,0,20", "0,,-300,300"])
        .with_each_bus(|spec| spec.jumps = Some(Box::new(jumps.clone())));
    let bound = FlowLimit { import_max_mw: Some(0.15), ..FlowLimit::default() };
    let case = changed(case, 1..=3, |conditions| conditions.flow_limits = [(0, bound)].into());
    let net_mw = 0.05 - 0.02 - told(&passed(&case, &Options::default()).record, 1, 1).p;
    assert!((0.12..0.131).contains(&net_mw), "no room is kept: {net_mw}");
}

/// Its line could not carry all that it prefers, but it has published a limit of 5 kW.
#[test]
fn a_limited_load_that_could_overload_its_own_line_is_expected_at_its_limit() {
    let devices = "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq
                   0,2,battery,70,0,300,150,30\n1,2,flex,70,0,55,3000,100";
    let case = small_case(None, devices, "2,,5,1,,\n2,0,0,,0,70\n2,1,-60,,-70,-10");
    let range = crate::record_of(&case, &crate::obedience::taking_at_most(0.005)).assumed[0].range.unwrap();
    assert_eq!(range.expected_mw, -0.005, "it is not expected at its limit");
}
