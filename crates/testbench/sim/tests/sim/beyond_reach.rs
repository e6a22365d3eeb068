//! What devices do that no session can command.

use crate::obedience::{SOLAR_AND_BATTERY, losing, small_case};
use crate::{changed, on_machines, passed, script, with_plant};
use feederwide_grid::Case;
use feederwide_model::{Measurement, Power, Terminals};
use feederwide_plant::{Mode, Readings};
use feederwide_sim::{Options, Simulation};
use std::time::Duration;

/// An installer has set it to absorb at a power factor of 0.95, which its host has never been able to read.
#[test]
#[should_panic(expected = "it is outside its range")]
fn known_issue_an_inverter_that_was_never_reached_is_proved_without_its_own_power_factor() {
    let case = small_case(None, SOLAR_AND_BATTERY, "1,,30,10,,\n2,,5,1,,\n2,0,30,,0,30\n2,1,0,,-40,40");
    let range = passed(&case, &losing(0, 1)).record.assumed[0].range.unwrap();
    let range = range.of(&case.network().devices()[0].1);
    assert!(range.contains(Power { p: 0.03, q: 0.0 }), "{range:?}");
    assert!(range.contains(Power { p: 0.03, q: -0.0098 }), "it is outside its range: {range:?}");
}

/// The load beside the last bus's plant stops as its site is lost. Its fallback would keep its line's rating.
fn losing_a_site_as_its_load_stops(kind: &str) -> (Case, Options) {
    let buses = "bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu\n0,,,,,1,1\n1,0,0.01,0.01,,0.9,1.1
                 2,1,0.01,0.01,,0.9,1.1\n3,2,0.01,0.01,,0.9,1.1\n4,3,0.01,0.01,0.11,0.9,1.1";
    let devices = "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq\n0,4,solar,200,0,-15,10,0\n1,1,solar,20,0,-15,10,0";
    let case = small_case(Some(buses), devices, "1,,300,0,,\n4,,100,0,,\n4,0,180,,0,180\n1,1,10,,0,10");
    let case = changed(case.with_solar_fallback(0.01), 2..=3, |all| all.loads[4] = Power { p: 0.0, q: 0.0 });
    let machine = on_machines(5, "").machine_of(&case).unwrap()[4];
    let fault = script(&format!("who = {{ machines = [{machine}] }}; session = 1; after_s = 290"), kind);
    (case, on_machines(5, &fault))
}

fn lose_a_site_as_its_load_stops(kind: &str) {
    let (case, options) = losing_a_site_as_its_load_stops(kind);
    let (summary, _) = with_plant(&case, &options);
    let outside_s: f64 = summary.plant.excursions.iter().map(|total| total.duration_s).sum();
    assert!(outside_s < 60.0, "the limit stays broken for {outside_s} s");
}

#[test]
fn a_dead_site_s_fallbacks_keep_its_own_limits() {
    lose_a_site_as_its_load_stops("'site_dead'");
}

#[test]
#[should_panic(expected = "the limit stays broken")]
fn known_issue_a_site_without_a_meter_that_is_cut_off_holds_setpoints_that_break_its_own_limits() {
    lose_a_site_as_its_load_stops("'site_cut_off'");
}

/// The plant's fallback exports less, so it relieves an export and a high voltage, and nothing else.
#[test]
fn a_site_that_is_cut_off_drops_a_setpoint_that_it_measures_to_break_a_limit() {
    let (case, options) = losing_a_site_as_its_load_stops("'site_cut_off'");
    let trials = [(-0.18, 1.0, true), (-0.1, 1.11, true), (-0.11, 1.101, false), (0.18, 0.88, false)];
    for (flow_mw, v_pu, is_dropped) in trials {
        let folder = tempfile::tempdir().unwrap();
        let mut simulation = Simulation::new(&case, &options, folder.path()).unwrap();
        simulation.advance(Duration::from_secs(320)).unwrap();
        let mut readings = Readings::none(&case);
        let plant = case.network().devices_at(4).start;
        readings.buses[4] = Some(Measurement::balanced(1.0, f64::abs(flow_mw), flow_mw));
        readings.devices[plant] = Some(Terminals { power: Power { p: 0.18, q: 0.0 }, v_pu: Some(v_pu) });
        assert!(matches!(simulation.modes()[plant], Mode::Setpoint(..)));
        for _ in 0..40 {
            simulation.measure(&readings);
            simulation.advance(Duration::from_secs(1)).unwrap();
        }
        assert_eq!(simulation.modes()[plant] == Mode::Fallback, is_dropped, "{flow_mw}, {v_pu}");
    }
}
