//! A line's meter.

use crate::*;
use feederwide_sunspec::{Meter, MeterSetup};
use sunspec::models::{model201::Model201, model211::Model211};

const METER: usize = BASE + 4;

fn rig_of(models: &[(u16, u16)]) -> Rig {
    let rig = Rig::new();
    rig.served().words = only(models);
    rig
}

/// Its voltage, its loading in kVA, and whether its unit has others.
fn read(rig: &Rig, base_v: f64) -> (f64, f64, bool) {
    let setup = MeterSetup { base_v, is_reversed: false, is_balanced: true };
    let mut meter = at_once(Meter::discover(Box::new(rig.clone()), setup)).unwrap();
    let read = at_once(meter.read(Box::new(rig.clone()))).unwrap();
    ((read.v_pu * 100.0).round() / 100.0, (read.i_pu * 1e3).round(), meter.is_one_of_several)
}

#[test]
fn a_meter_has_no_more_phases_than_its_model() {
    for (model, phases) in [(201, 1.0), (202, 2.0), (203, 3.0)] {
        let rig = rig_of(&[(model, 105)]);
        rig.put(METER, Model201::APH_A, 100);
        assert_eq!(read(&rig, 250.0).1, phases * 25.0, "model {model}");
    }
}

#[test]
fn only_the_phases_that_have_a_voltage_count() {
    let phases = || [(Model201::PH_VPH_A, 1), (Model201::PH_VPH_B, 2), (Model201::PH_VPH_C, 3)];
    for wired in [&[0, 1, 2][..], &[0, 1], &[0, 2], &[1]] {
        let rig = rig_of(&[(203, 105)]);
        rig.put(METER, Model201::PH_V, 40 * wired.len() as i32);
        for (_, (volts, amperes)) in
            phases().into_iter().enumerate().filter(|(phase, _)| wired.contains(phase))
        {
            rig.put(METER, volts, 120);
            rig.served().words[METER + amperes] = 50;
        }
        assert_eq!(read(&rig, 120.0), (1.0, 6.0 * wired.len() as f64, false), "{wired:?}");
    }
}

#[test]
fn a_meter_without_a_neutral_gives_its_voltage_between_phases() {
    let rig = rig_of(&[(204, 105)]);
    rig.put(METER, Model201::PPV, 400);
    rig.put(METER, Model201::APH_A, 100);
    assert_eq!(read(&rig, 231.0), (1.0, 69.0, false));
}

#[test]
fn the_first_of_several_meters_is_read() {
    for second in [201, 203] {
        let rig = rig_of(&[(203, 105), (1, 66), (second, 105)]);
        rig.put(METER, Model201::APH_A, 40);
        assert_eq!(read(&rig, 250.0), (0.0, 30.0, true));
    }
}

#[test]
fn a_meter_may_give_floats() {
    let rig = rig_of(&[(213, 124)]);
    for (address, value) in [(at(METER, Model211::PH_V), 255_f32), (at(METER, Model211::APH_A), 40.0)] {
        rig.served().words[address - 1..][..2]
            .copy_from_slice(&[(value.to_bits() >> 16) as u16, value.to_bits() as u16]);
    }
    assert_eq!(read(&rig, 250.0), (1.02, 30.0, false));
}

#[test]
fn each_phase_has_its_own_voltage_and_direction() {
    let rig = rig_of(&[(203, 105)]);
    let put = |first: usize, values: [i16; 3]| {
        rig.served().words[first..][..3].copy_from_slice(&values.map(i16::cast_unsigned))
    };
    let setup = MeterSetup { base_v: 100.0, is_reversed: false, is_balanced: false };
    let mut meter = at_once(Meter::discover(Box::new(rig.clone()), setup)).unwrap();
    let mut read = || {
        let phases = at_once(meter.read(Box::new(rig.clone()))).unwrap().each_phase();
        Vec::from_iter(phases.map(|phase| (phase.v_pu, (phase.p * 1e3).round())))
    };
    put(at(METER, Model201::PH_VPH_A), [110, 100, 100]);
    put(at(METER, Model201::APH_A), [100, 90, 90]);
    rig.put(METER, Model201::W, -29_000);
    assert_eq!(read(), [(1.1, -11.0), (1.0, -9.0), (1.0, -9.0)]);
    rig.put(METER, Model201::W, 7000);
    assert_eq!(read(), [(1.1, 0.0), (1.0, 0.0), (1.0, 0.0)], "the total tells no direction");
    put(at(METER, Model201::WPH_A), [-11_000, 9000, 9000]);
    assert_eq!(read(), [(1.1, -11.0), (1.0, 9.0), (1.0, 9.0)]);
    rig.put(METER, Model201::PH_VPH_C, 0);
    assert_eq!(read()[2].0, 0.0, "it has lost its supply");
}
