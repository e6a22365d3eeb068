//! Real power gives way between sessions, when the plant is not as it was forecast.

use crate::obedience::small_case;
use feederwide_grid::Case;
use feederwide_model::{METER_INTERVAL, Session};
use feederwide_plant::{Plant, Readings};
use feederwide_sim::{Options, Simulation};

/// Two weak lines with one device at the end, which has these columns and these rows of the forecast.
fn with_one(device: &str, forecast: &str) -> Case {
    let devices = format!("device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq\n0,2,{device}");
    small_case(None, &devices, forecast).with_curves()
}

/// The readings of the last minute of a session for `case`, in a plant that is as `real`, and whether the device ever shed.
fn in_the_loop(case: &Case, real: &Case) -> (Vec<Readings>, bool) {
    let folder = tempfile::tempdir().unwrap();
    let mut simulation = Simulation::new(case, &Options::default(), folder.path()).unwrap();
    let (mut plant, mut has_shed) = (Plant::new(real), false);
    let mut all = Vec::from_iter((0..290).map(f64::from).map(|time_s| {
        plant.forecast(time_s, Session(1));
        plant.steer(time_s, 0, simulation.modes()[0]);
        plant.shed(time_s, 0, simulation.shed_mw()[0]);
        let mut readings = plant.readings();
        // A meter that never changes counts as frozen.
        readings.buses.iter_mut().flatten().for_each(|reading| reading.v_pu += 1e-9 * time_s);
        simulation.measure(&readings);
        simulation.advance(METER_INTERVAL).unwrap();
        has_shed |= time_s > 120.0 && simulation.shed_mw()[0].is_some();
        readings
    }));
    assert_eq!(simulation.devices()[0].problem, None);
    (all.split_off(230), has_shed)
}

fn assert_within(readings: &[Readings], of: fn(&Readings) -> f64, band: std::ops::Range<f64>) {
    let values = Vec::from_iter(readings.iter().map(of));
    assert!(values.iter().all(|value| band.contains(value)), "{values:?}");
}

fn voltage(readings: &Readings) -> f64 {
    readings.devices[0].unwrap().v_pu.unwrap()
}

fn device_kw(readings: &Readings) -> f64 {
    1e3 * readings.devices[0].unwrap().power.p
}

const BATTERY: &str = "battery,20,,60,3000,100";
const LOAD: &str = "flex,20,0,170,3000,0";
const SOLAR: &str = "solar,48,,-15,150,30";

#[test]
fn a_battery_or_a_load_relieves_a_line_that_imports_too_much() {
    for (device, range, [planned, real]) in
        [(BATTERY, "0,,-20,20", [40, 55]), (LOAD, "-15,,-15,-2", [25, 40])]
    {
        let [case, real] = [planned, real].map(|kw| with_one(device, &format!("2,,{kw},0,,\n2,0,{range}")));
        assert_within(&in_the_loop(&case, &real).0, |at| at.buses[2].unwrap().i_pu / 0.05, 0.98..1.01);
        assert!(!in_the_loop(&case, &case).1);
    }
}

#[test]
fn a_load_keeps_the_least_that_its_forecast_gives_it() {
    let [case, real] = [25, 48].map(|kw| with_one(LOAD, &format!("2,,{kw},0,,\n2,0,-15,,-15,-9")));
    assert_within(&in_the_loop(&case, &real).0, device_kw, -9.001..-8.999);
}

#[test]
fn sun_that_was_not_planned_for_is_shed_down_to_the_voltage_limit() {
    let [case, real] = [10, 46].map(|kw| with_one(SOLAR, &format!("1,,3,1,,\n2,0,{kw},,0,{kw}")));
    assert_within(&in_the_loop(&case, &real).0, voltage, 1.044..1.05);
    assert!(!in_the_loop(&real, &real).1, "it sheds at a proved point that lies on the limit");
}

#[test]
fn a_battery_holds_up_a_low_voltage() {
    let [case, real] = [20, 260].map(|kw| with_one(BATTERY, &format!("1,,{kw},0,,\n2,0,0,,-20,20")));
    let unrated = |case: Case| {
        case.with_each_bus(|spec| spec.feed.iter_mut().for_each(|(_, line)| line.i_max_pu = None))
    };
    let readings = in_the_loop(&unrated(case), &unrated(real)).0;
    assert_within(&readings, device_kw, 3.0..15.0);
    assert_within(&readings, voltage, 0.945..0.954);
}
