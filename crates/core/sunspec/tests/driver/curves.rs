//! Curves and fixed power factors, and what a device is measured to do under them.

use crate::supervised::Bench;
use crate::*;
use feederwide_supervisor::{Delivery, DeviceState};

/// It measures 1 kW at 1 pu. Returns where model 701 begins.
fn measuring() -> (Rig, usize) {
    let rig = Rig::new();
    let measured = rig.add(701, 153);
    rig.put(RATINGS, Model702::V_NOM, 200);
    rig.put(RATINGS, Model702::V_SF, 0);
    rig.put(measured, Model701::LNV, 200);
    rig.put(measured, Model701::W, 1000);
    (rig, measured)
}

fn sloped(device: &Device) -> Setpoint {
    Setpoint::from(Power { p: 0.001, q: 0.0 }).with_curve(device, 1.0, 0.2)
}

#[test]
fn each_end_of_a_curve_keeps_to_its_own_limit() {
    let device = Device { q_min_mvar: Some(-0.001), q_max_mvar: Some(0.004), ..CURVED };
    let mut bench = Bench::starting_at(&Rig::new(), device);
    bench.apply(sloped(&device));
    let [first, .., last] = bench.unit.read().unwrap().contents.values.curve.unwrap().0;
    assert_eq!([first.q, last.q].map(|q| (q * 1e6).round()), [4000.0, -1000.0]);
    assert_eq!(bench.status().state, DeviceState::Following);
}

#[test]
fn an_inverter_may_lag_on_its_way_back_along_its_curve_but_not_stay_at_an_end() {
    for is_stuck in [false, true] {
        let (rig, measured) = measuring();
        let mut bench = Bench::starting_at(&rig, CURVED);
        bench.apply(sloped(&CURVED));
        let mut has_missed = false;
        // The voltage, the reactive power and the seconds of a spell of sun and a cloud.
        for (volts, vars, seconds) in [(210, -4400, 16), (200, -2000, 8), (200, 0, 8)].repeat(8) {
            rig.put(measured, Model701::LNV, volts);
            rig.put(measured, Model701::VAR, if is_stuck { 4400 } else { vars });
            bench.run(seconds.into());
            has_missed |= bench.status().delivery == Some(Delivery::Missed);
        }
        assert_eq!(has_missed, is_stuck);
        rig.put(measured, Model701::VAR, -4400);
        bench.run(70.0);
        assert_eq!(bench.status().delivery, Some(Delivery::Missed));
    }
}

#[test]
fn a_fixed_power_factor_that_is_off_and_unmeasured_is_a_problem() {
    let (rig, measured) = measuring();
    rig.put(measured, Model701::VAR, i16::MIN.into());
    let mut bench = Bench::starting_at(&rig, Device { q_per_p: Some(-0.5), ..DEVICE });
    bench.apply(Power { p: 0.001, q: -0.0005 });
    bench.run(10.0);
    assert_eq!(bench.status().delivery, Some(Delivery::Unverified));
    assert!(bench.status().problem.unwrap().contains("power factor"));
    rig.put(measured, Model701::VAR, -500);
    bench.run(10.0);
    assert_eq!((bench.status().delivery, bench.status().problem), (Some(Delivery::Verified), None));
}
