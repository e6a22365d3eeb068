//! What devices are steered by between two sessions' setpoints.

use crate::obedience::small_case;
use crate::{checked, passed, script, with_script};
use feederwide_channel::Profile;
use feederwide_grid::Case;
use feederwide_model::Session;
use feederwide_plant::{Mode, Plant};
use feederwide_sim::{Options, Simulation};
use std::time::Duration;

const STEP_S: f64 = 0.05;

/// Three inverters in a row, with 8 kW of sun and a fallback cap of 1.5 kW.
fn row_of_inverters() -> Case {
    let buses = "bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu\n0,,,,,1,1\n1,0,0.03,0.02,1,0.95,1.05
                 2,1,0.03,0.02,1,0.95,1.05\n3,2,0.03,0.02,1,0.95,1.05";
    let devices = "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq
                   0,1,solar,10,,-15,1000,20\n3,2,solar,10,,-15,1000,20\n6,3,solar,10,,-15,1000,20";
    let forecast = "3,,50,20,,\n1,0,8,,0,8\n2,3,8,,0,8\n3,6,8,,0,8";
    small_case(Some(buses), devices, forecast).with_solar_fallback(1.5e-3)
}

/// Without the SunSpec driver, and with it.
fn both_drivers(options: Options) -> [Options; 2] {
    let mut by_registers = options.clone();
    by_registers.devices.request_time = Duration::from_millis(5);
    [options, by_registers]
}

/// The modes at each step of the first 120 s of session 2.
fn modes_in_session_2(case: &Case, options: &Options) -> Vec<Vec<Mode>> {
    let folder = tempfile::tempdir().unwrap();
    let mut simulation = Simulation::new(case, options, folder.path()).unwrap();
    simulation.advance(Duration::from_secs(299)).unwrap();
    let step = |_| {
        simulation.advance(Duration::from_secs_f64(STEP_S)).unwrap();
        simulation.modes().to_vec()
    };
    (0..(121.0 / STEP_S) as u32).map(step).collect()
}

/// The kW and kvar of `device` at each of those steps, in the plant.
fn outputs(case: &Case, steps: &[Vec<Mode>], device: usize) -> Vec<[f64; 2]> {
    let mut plant = Plant::new(case);
    (0..).zip(&steps[0]).for_each(|(device, &mode)| plant.steer(0.0, device, mode));
    let step = |(step, modes): (u32, &Vec<Mode>)| {
        let time_s = 299.0 + f64::from(step) * STEP_S;
        plant.forecast(time_s, Session(2));
        (0..).zip(modes).for_each(|(device, &mode)| plant.steer(time_s, device, mode));
        let power = plant.readings().devices[device].unwrap().power;
        [1e3 * power.p, 1e3 * power.q]
    };
    (0..).zip(steps).map(step).collect()
}

fn assert_steady(outputs: &[[f64; 2]]) {
    let [first, last] = [outputs[0], outputs[outputs.len() - 1]];
    assert!(first[0] > 7.9 && first[1] > 0.2, "{first:?}");
    for (nth, at) in outputs.iter().flat_map(|at| at.iter().enumerate()) {
        let [least, most] = [first[nth].min(last[nth]), first[nth].max(last[nth])];
        assert!((least - 0.002..most + 0.002).contains(at), "{at} between {first:?} and {last:?}");
    }
}

#[test]
fn inverters_stay_between_their_old_and_new_powers() {
    for case in [row_of_inverters(), row_of_inverters().with_curves()] {
        for options in both_drivers(Options::default()) {
            let steps = modes_in_session_2(&case, &options);
            assert!(steps.iter().flatten().any(|mode| matches!(mode, Mode::Bridge(_))));
            (0..3).for_each(|device| assert_steady(&outputs(&case, &steps, device)));
            passed(&case, &options);
        }
    }
}

#[test]
fn so_does_one_that_waits_for_a_neighbours_lost_device() {
    let (case, lost) = (row_of_inverters(), script("who = { devices = [0] }; session = 2", "'unreachable'"));
    for options in both_drivers(with_script(&lost)) {
        let steps = modes_in_session_2(&case, &options);
        let bridged_s = |device: usize| {
            STEP_S * steps.iter().filter(|modes| matches!(modes[device], Mode::Bridge(_))).count() as f64
        };
        assert!(bridged_s(1) > 30.0 && bridged_s(2) < 2.0, "{} s", bridged_s(1));
        assert_steady(&outputs(&case, &steps, 1));
        passed(&case, &options);
    }
}

/// Bus 2 has an inverter, a battery and the device that is lost. Both adjacent buses have an inverter.
#[test]
fn a_lost_device_holds_up_the_adjacent_buses_but_no_device_of_its_own() {
    let buses = "bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu\n0,,,,,1,1\n1,0,0.03,0.02,1,0.95,1.05
                 2,1,0.03,0.02,1,0.95,1.05\n3,2,0.03,0.02,1,0.95,1.05";
    let devices = "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq
                   0,1,solar,10,,-15,1000,20\n1,2,solar,10,,-15,1000,20\n2,2,battery,10,,10,9000,900
                   3,2,solar,10,,-15,1000,20\n4,3,solar,10,,-15,1000,20";
    let forecast = "3,,50,20,,\n1,0,8,,0,8\n2,1,8,,0,8\n2,2,0,,-5,5\n2,3,8,,0,8\n3,4,8,,0,8";
    let case = small_case(Some(buses), devices, forecast);
    let lost = script("who = { devices = [3] }; session = 2", "'unreachable'");
    for options in both_drivers(Options { links: Profile::Lan, ..with_script(&lost) }) {
        let steps = modes_in_session_2(&case, &options);
        let told_s = |device: usize| {
            let is_told = |modes: &Vec<Mode>| matches!(modes[device], Mode::Setpoint(Session(2), _));
            STEP_S * steps.iter().position(is_told).unwrap() as f64
        };
        let told_s = [0, 1, 2, 4].map(told_s);
        assert_eq!(told_s.map(|time_s| time_s < 8.0), [false, true, true, false], "{told_s:?}");
        assert!(steps.iter().all(|modes| matches!(modes[2], Mode::Setpoint(..))), "the battery has dropped");
        passed(&case, &options);
    }
}

/// The cut falls at each moment of a changeover in turn.
#[test]
fn a_changeover_that_a_cut_holds_up_ends_at_the_fallback() {
    let case = row_of_inverters();
    let is_held_up = |options: &Options| {
        let steps = modes_in_session_2(&case, options);
        let waiting = (0..3).filter(|&device| !matches!(steps[steps.len() - 1][device], Mode::Setpoint(..)));
        let ends = Vec::from_iter(waiting.map(|device| outputs(&case, &steps, device)));
        assert!(ends.iter().all(|all| all[all.len() / 3][0] > 7.9 && all[all.len() - 1][0] < 1.51));
        passed(&case, options);
        !ends.is_empty()
    };
    let cut_at = |step| {
        let keys = format!(
            "who = {{ buses = [3] }}; session = 2; after_s = {}; for_s = 200",
            0.05 * f64::from(step)
        );
        both_drivers(with_script(&script(&keys, "'cut', direction = 'both'")))
    };
    assert!((0..30).flat_map(cut_at).filter(is_held_up).count() >= 2);
}

#[test]
fn a_long_timer_bridges_too() {
    let case = row_of_inverters();
    for mut options in both_drivers(Options::default()) {
        options.devices.timing.revert = Duration::from_secs(120);
        assert_steady(&outputs(&case, &modes_in_session_2(&case, &options), 1));
    }
}

/// Batteries of these ratings at buses 1 to 3, and a load beyond them. Returns whether each keeps a setpoint throughout.
fn are_held_throughout(ratings_kva: [u32; 3]) -> [[bool; 3]; 2] {
    let buses = "bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu\n0,,,,,1,1\n1,0,0.03,0.02,1,0.95,1.05
                 2,1,0.03,0.02,1,0.95,1.05\n3,2,0.03,0.02,1,0.95,1.05";
    let rows = (1..).zip(ratings_kva).map(|(bus, kva)| format!("\n{bus},{bus},battery,{kva},,10,9000,900"));
    let devices =
        String::from("device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq") + &String::from_iter(rows);
    let case = small_case(Some(buses), &devices, "3,,50,20,,\n1,1,0,,-5,5\n2,2,0,,-5,5\n3,3,0,,-5,5");
    both_drivers(Options::default()).map(|options| {
        passed(&case, &options);
        let steps = modes_in_session_2(&case, &options);
        [0, 1, 2].map(|device| {
            assert!(matches!(steps[steps.len() - 1][device], Mode::Setpoint(Session(2), _)));
            steps.iter().all(|modes| matches!(modes[device], Mode::Setpoint(..)))
        })
    })
}

#[test]
fn of_adjacent_batteries_the_larger_is_never_without_a_setpoint() {
    assert_eq!(are_held_throughout([20, 10, 30]), [[true, false, true]; 2]);
    assert_eq!(are_held_throughout([10, 30, 20]), [[false, true, false]; 2]);
}

/// The 3 s are what one poll took in release 0.4.0 to be confirmed.
#[test]
fn no_bus_waits_for_a_client_s_poll_to_change_in_place() {
    const POLL_S: f64 = 10.0;
    let buses = "bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu\n0,,,,,1,1\n1,0,0.03,0.02,1,0.95,1.05
                 2,1,0.03,0.02,1,0.95,1.05\n3,2,0.03,0.02,1,0.95,1.05";
    let devices = "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq
                   1,1,battery,10,,10,9000,900\n2,2,battery,20,,10,9000,900\n3,3,battery,30,,10,9000,900";
    let case = small_case(Some(buses), devices, "3,,50,20,,\n1,1,0,,-5,5\n2,2,0,,-5,5\n3,3,0,,-5,5");
    for seed in 0..20 {
        let mut options = Options { seed, links: Profile::Lan, ..Options::default() };
        options.devices.set_poll(Duration::from_secs_f64(POLL_S));
        for session in checked(&case, &options) {
            let took_s = session.applied_s.unwrap() - session.decided_s.unwrap();
            assert!(
                took_s < POLL_S + 3.0,
                "seed {seed}: the last bus applied {took_s} s after the commit, over one poll"
            );
        }
    }
}
