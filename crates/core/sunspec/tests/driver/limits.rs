//! The limits that a device publishes.

use crate::*;

#[test]
fn a_reading_has_the_limits_of_model_702_and_an_installer_s_limit() {
    let rig = Rig::new();
    for (address, value) in [
        (at(RATINGS, Model702::VAR_SF), 2),
        (at(RATINGS, Model702::VAR_MAX_ABS), 44),
        (at(RATINGS, Model702::VAR_MAX_INJ), 50),
        (at(RATINGS, Model702::VAR_MAX_INJ_RTG), 30),
        (at(RATINGS, Model702::W_MAX), 8000),
        (at(RATINGS, Model702::W_CHA_RTE_MAX), 6000),
    ] {
        rig.served().words[address] = value;
    }
    let battery = Device { kind: DeviceKind::Battery, ..DEVICE };
    let expected = Capability { p_min: -0.006, p_max: 0.008, q_min: -0.0044, q_max: 0.003, s_max: 0.01 };
    assert_eq!(rig.unit(battery).read().unwrap().resolution.capability, expected);
    rig.served().words[at(CONTROLS, Model704::W_MAX_LIM_PCT_ENA)] = 1;
    rig.served().words[at(CONTROLS, Model704::W_MAX_LIM_PCT)] = 50;
    let reading = rig.unit(battery).read().unwrap();
    // Half of `WMax` is half of the nameplate once that has risen again.
    assert_eq!((reading.resolution.capability.p_max, reading.cap_mw), (0.004, Some(0.005)));
}

#[test]
fn a_load_takes_no_more_than_its_size_or_its_rate_of_charge() {
    let (rig, load) = (Rig::new(), Device { kind: DeviceKind::Flex, ..DEVICE });
    for (size, charge, p_min) in [(8000, 6000, -0.006), (4000, 6000, -0.004), (0, 6000, -0.006)] {
        rig.served().words[at(RATINGS, Model702::W_MAX)] = size;
        rig.served().words[at(RATINGS, Model702::W_CHA_RTE_MAX)] = charge;
        assert_eq!(rig.unit(load).read().unwrap().resolution.capability.p_min, p_min);
    }
}

#[test]
fn a_load_whose_nameplate_has_no_rate_of_charge_still_takes_power() {
    let (rig, load) = (Rig::new(), Device { kind: DeviceKind::Flex, ..DEVICE });
    rig.served().words[at(RATINGS, Model702::W_CHA_RTE_MAX)] = 0;
    for (rated, p_min) in [(0, -0.01), (6000, 0.0)] {
        rig.served().words[at(RATINGS, Model702::W_CHA_RTE_MAX_RTG)] = rated;
        assert_eq!(rig.unit(load).read().unwrap().resolution.capability.p_min, p_min);
    }
}

#[test]
fn a_battery_and_a_load_keep_to_their_rates_in_va() {
    let (rig, load) = (Rig::new(), Device { kind: DeviceKind::Flex, ..DEVICE });
    let able = |device, charge_w, charge_va, discharge_va| {
        rig.served().words[at(RATINGS, Model702::W_CHA_RTE_MAX)] = charge_w;
        rig.served().words[at(RATINGS, Model702::VA_CHA_RTE_MAX_RTG)] = charge_va;
        rig.served().words[at(RATINGS, Model702::VA_DIS_CHA_RTE_MAX)] = discharge_va;
        rig.unit(device).read().unwrap().resolution
    };
    let whole = able(BATTERY, ABSENT, ABSENT, ABSENT);
    for rate in [0, 10_000, 12_000] {
        assert_eq!(able(BATTERY, ABSENT, rate, rate), whole, "{rate}");
    }
    assert_eq!(able(BATTERY, ABSENT, 5000, 5000).capability, Capability { s_max: 0.005, ..whole.capability });
    assert_eq!(able(load, ABSENT, 5000, 1000).capability.s_max, 0.005);
    assert_eq!(able(DEVICE, ABSENT, 5000, 5000).capability.s_max, 0.01);
    let gives =
        |able: feederwide_model::Resolution, p: f64, q: f64| able.allows(Power { p: p / 1e6, q: q / 1e6 });
    let slow_charge = able(BATTERY, 3000, 5000, 8000);
    assert!(gives(slow_charge, -3000.0, 4000.0) && gives(slow_charge, 8000.0, 0.0));
    let nearly_full = able(BATTERY, 500, 500, ABSENT);
    assert!(
        gives(nearly_full, 0.0, 9000.0) && gives(nearly_full, -500.0, 0.0),
        "it keeps its reactive power"
    );
    let slow_discharge = able(BATTERY, ABSENT, ABSENT, 5000);
    assert!(gives(slow_discharge, 3500.0, -3500.0) && gives(slow_discharge, -10_000.0, 0.0));
    for (p, q) in (-50..=50).flat_map(|p| (-50..=50).map(move |q| (200.0 * p as f64, 200.0 * q as f64))) {
        for (able, rates) in [(slow_charge, [5000.0, 8000.0]), (slow_discharge, [10_000.0, 5000.0])] {
            assert!(!gives(able, p, q) || p.hypot(q) <= rates[usize::from(p >= 0.0)] + 1.0, "{p}, {q}");
        }
    }
}

#[test]
fn a_battery_with_a_low_rate_of_charge_in_va_is_charged() {
    let rig = Rig::new();
    rig.served().words[at(RATINGS, Model702::VA_CHA_RTE_MAX)] = 4000;
    let able = rig.unit(BATTERY).read().unwrap().resolution;
    assert!(able.allows(Power { p: -0.004, q: 0.0 }), "it can charge at 4 kVA");
}

/// A setpoint in force that the limits do not allow voids the proof.
#[test]
fn a_charging_battery_still_follows_when_its_rate_of_discharge_in_va_falls() {
    let rig = Rig::new();
    rig.served().words[at(RATINGS, Model702::VA_DIS_CHA_RTE_MAX)] = 500;
    let able = rig.unit(BATTERY).read().unwrap().resolution;
    assert!(able.allows(Power { p: -0.002, q: -0.002 }), "it is within both rates");
}

#[test]
fn a_reading_has_the_limits_of_model_121() {
    let (settings, controls) = (BASE + 4, BASE + 4 + 30 + 2);
    let mut words = vec![0; controls + 24 + 2];
    words[BASE..settings].copy_from_slice(&[0x5375, 0x6e53, 121, 30]);
    words[controls - 2..controls].copy_from_slice(&[123, 24]);
    words[controls + 24] = 0xffff;
    for (address, value) in [
        (at(settings, Model121::W_MAX), 800),
        (at(settings, Model121::W_MAX_SF), 1),
        (at(settings, Model121::VA_MAX), 9000),
        (at(settings, Model121::V_AR_MAX_Q1), 30),
        (at(settings, Model121::V_AR_MAX_SF), 2),
    ] {
        words[address] = value;
    }
    // Makes differ in the sign that they give it, and some do not implement it.
    for (absorbed, q_min) in [(-44, -0.0044), (44, -0.0044), (i16::MIN, f64::MIN)] {
        let rig = Rig::new();
        words[at(settings, Model121::V_AR_MAX_Q4)] = absorbed.cast_unsigned();
        rig.served().words = words.clone();
        let expected = Capability { p_min: f64::MIN, p_max: 0.008, q_min, q_max: 0.003, s_max: 0.009 };
        assert_eq!(rig.unit(DEVICE).read().unwrap().resolution.capability, expected);
    }
}

#[test]
fn a_battery_gives_up_no_charging_for_reactive_power_that_its_case_does_not_allow() {
    let few = Device { q_min_mvar: Some(-0.001), q_max_mvar: Some(0.001), ..BATTERY };
    for device in [Device { q_per_p: Some(0.0), ..BATTERY }, few] {
        let rig = Rig::new();
        rig.served().words[at(RATINGS, Model702::VA_CHA_RTE_MAX)] = 4000;
        let able = rig.unit(device).read().unwrap().resolution.capability;
        assert!(able.allows(Power { p: -0.002, q: 0.0 }), "{device:?}");
    }
}

#[test]
fn the_status_shows_the_cap_that_is_kept_under_a_lowered_w_max() {
    let rig = Rig::new();
    rig.put(RATINGS, Model702::W_MAX, 5000);
    let mut bench = supervised::Bench::starting_at(&rig, Device { fallback_mw: Some(0.002), ..DEVICE });
    bench.supervisor.command(feederwide_controller::Ticket(0), &feederwide_controller::Order::Release, &[]);
    bench.run(40.0);
    assert_eq!(bench.status().fallback_kw.map(f64::round), Some(2.0));
}
