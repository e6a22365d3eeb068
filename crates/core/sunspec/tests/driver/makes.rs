//! Devices that depart from the standard, or use its freedoms.

use crate::*;
use sunspec::models::model1::Model1;

fn problem(answer: Answer) -> String {
    let Cause::Faulty(problem) = answer.unwrap_err().cause else { panic!("it is not faulty") };
    problem
}

#[test]
fn a_device_that_refuses_long_reads_is_read_and_driven_all_the_same() {
    let outcome = |most_words: u16| {
        let rig = Rig::new();
        let measured = rig.add(701, 153);
        rig.put(measured, Model701::INV_ST, 6);
        rig.put(measured, Model701::W, 7);
        let low_words =
            [Model704::W_SET, Model704::W_SET_RVRT, Model704::VAR_SET].map(|wide| at(CONTROLS, wide));
        rig.served().objection = Box::new(move |call| {
            let &Call::Read { address, count, .. } = call else { return None };
            let splits_a_point = low_words.contains(&usize::from(address + count));
            (count > most_words || splits_a_point).then_some(CallError::Exception(3))
        });
        let mut unit = rig.unit(CURVED);
        (unit.read().unwrap(), unit.write(hold()).unwrap(), rig.served().history.len())
    };
    let whole = outcome(125);
    assert!(whole.0.terminals.is_some());
    for most_words in 2..125 {
        assert_eq!(outcome(most_words), whole, "{most_words}");
    }
}

#[test]
fn its_longest_read_is_remembered() {
    let rig = Rig::new();
    rig.add(701, 153);
    let (sender, refused) = std::sync::mpsc::channel();
    rig.served().objection = Box::new(move |call| {
        let is_long = matches!(call, Call::Read { count: 86.., .. });
        (is_long && sender.send(()).is_ok()).then_some(CallError::ILLEGAL_ADDRESS)
    });
    let mut unit = rig.unit(DEVICE);
    assert_eq!([(); 4].map(|()| unit.read().map(|_| refused.try_iter().count())), [2, 2, 0, 0].map(Ok));
}

#[test]
fn no_read_that_fails_is_dropped() {
    let full = || {
        let rig = Rig::new();
        for (id, length) in [(1, 66), (701, 153), (120, 26), (121, 30), (123, 24), (124, 24), (712, 12)] {
            rig.add(id, length);
        }
        rig
    };
    let rig = full();
    rig.unit(BATTERY).read().unwrap();
    let requests = rig.served().requests;
    for (failing, error) in
        (0..requests).flat_map(|nth| [(nth, CallError::Timeout), (nth, CallError::Exception(6))])
    {
        let (rig, count) = (full(), std::cell::Cell::new(0));
        rig.served().objection =
            Box::new(move |_| (count.replace(count.get() + 1) == failing).then(|| error.clone()));
        assert!(rig.unit(BATTERY).read().is_err(), "request {failing}");
    }
}

#[test]
fn a_state_that_is_never_given_is_a_problem() {
    let rig = Rig::new();
    let measured = rig.add(701, 153);
    rig.served().objection = Box::new(move |call| {
        let is_inside = matches!(*call, Call::Read { address, .. } if (measured..measured + 153).contains(&address.into()));
        is_inside.then_some(CallError::ILLEGAL_ADDRESS)
    });
    assert!(problem(rig.unit(BATTERY).read()).contains("cannot read its state"));
}

#[test]
fn zeros_end_the_list_of_models() {
    let rig = Rig::new();
    let end = rig.served().words.len() - 2;
    rig.served().words.truncate(end);
    rig.served().words.resize(1 << 16, 0);
    assert!(rig.unit(DEVICE).read().is_ok() && rig.served().requests < 10);
}

#[test]
fn a_device_that_takes_only_function_6_is_driven() {
    let (rig, ..) = Rig::of_model_123();
    rig.served().objection =
        Box::new(|call| matches!(call, Call::WriteMany { .. }).then_some(CallError::Exception(1)));
    let mut unit = rig.unit(DEVICE);
    assert!(unit.visit(hold()).contents.is_whole);
    assert!(!unit.visit(Change::Release).contents.is_in_force);
}

#[test]
fn a_device_is_not_taken_for_other_equipment_in_its_unit() {
    let rig = Rig::new();
    for (serial, watts) in [(b"A1", 1000), (b"B2", 5000)] {
        let common = rig.add(1, 66);
        rig.served().words[common + usize::from(Model1::SN.offset)] = u16::from_be_bytes(*serial);
        rig.put(rig.add(701, 153), Model701::W, watts);
    }
    rig.put(rig.add(121, 30), Model121::W_MAX, 100);
    let reading = rig.unit(DEVICE).read().unwrap();
    assert_eq!((reading.serial.unwrap(), reading.terminals.unwrap().power.p), ("A1".into(), 0.001));
    assert_eq!(reading.resolution.capability.p_max, 0.01);
    rig.add(704, 65);
    assert!(problem(rig.unit(DEVICE).read()).contains("several devices"));
}

#[test]
fn zeros_for_its_size_are_points_that_it_lacks() {
    let rig = Rig::new();
    for point in [Model702::W_MAX, Model702::W_MAX_RTG, Model702::VA_MAX] {
        rig.put(RATINGS, point, 0);
    }
    rig.put(RATINGS, Model702::W_DIS_CHA_RTE_MAX_RTG, 5000);
    let reading = rig.unit(BATTERY).read().unwrap();
    assert!(
        reading.resolution.capability.allows(Power { p: 0.005, q: 0.0 }) && reading.cap_mw == Some(0.005)
    );
    assert!(rig.unit(DEVICE).read().unwrap().cap_mw >= Some(0.01), "without a setpoint it gives its sun");
    rig.put(RATINGS, Model702::W_MAX_RTG, 10_000);
    assert_eq!(rig.unit(BATTERY).capability().p_max, 0.0, "beside a nameplate, it is a limit");
}

#[test]
fn the_voltage_is_right_whichever_the_nominal_one_means() {
    let (one, split, three, absent) = (0, 1, 2, i32::from(ABSENT));
    for (wiring, to_neutral, between, nominal, expected) in [
        (one, 253, absent, 230, Some(1.1)),
        (split, 132, 264, 240, Some(1.1)),
        (split, 132, absent, 240, Some(1.1)),
        (split, 132, 264, 120, Some(1.1)),
        (three, 254, 440, 400, Some(1.1)),
        (three, 254, 0, 400, Some(1.1)),
        (three, 207, 359, 230, Some(0.9)),
        (absent, 120, absent, 240, None),
        (three, 0, 0, 400, None),
    ] {
        let rig = Rig::new();
        let measured = rig.add(701, 153);
        rig.put(measured, Model701::AC_TYPE, wiring);
        rig.put(measured, Model701::LNV, to_neutral);
        rig.put(measured, Model701::LLV, between);
        rig.put(RATINGS, Model702::V_NOM_RTG, nominal);
        rig.put(RATINGS, Model702::V_SF, 0);
        let v_pu = rig.unit(DEVICE).read().unwrap().terminals.unwrap().v_pu;
        assert_eq!(
            v_pu.map(|v_pu| (v_pu * 100.0).round() / 100.0),
            expected,
            "{to_neutral}, {between}, {nominal}"
        );
    }
}

#[test]
fn a_limit_is_switched_off_and_on_only_for_an_inverter_that_does_not_heed_it() {
    for (fall_w, is_switched) in [(0, true), (100, false)] {
        let (rig, _, controls) = Rig::of_model_123();
        let (measured, mut unit) = (rig.add(701, 153), rig.unit(DEVICE));
        let uncapped = Setpoint { cap: Some(0.01), ..setpoint() };
        unit.visit(Change::Hold(Session(1), uncapped, None));
        rig.served().history.clear();
        for second in 0..10 {
            rig.put(measured, Model701::W, 9000 - second * fall_w);
            assert!(unit.visit(Change::Adjust(0.005)).contents.is_whole);
            rig.wait(Duration::from_secs(1));
        }
        let was_off =
            rig.served().history.iter().any(|words| words[at(controls, Model123::W_MAX_LIM_ENA)] == 0);
        assert_eq!(was_off, is_switched);
    }
}

#[test]
fn a_passing_refusal_does_not_shorten_the_reads_of_later_visits() {
    for refusals in 1..12 {
        let (rig, left) = (Rig::new(), std::cell::Cell::new(refusals));
        let mut unit = rig.unit(DEVICE);
        let mut requests = || (unit.read().is_ok(), std::mem::take(&mut rig.served().requests));
        let usual = requests();
        rig.served().objection = Box::new(move |call| {
            let is_of_model = matches!(*call, Call::Read { address, .. } if usize::from(address) == CONTROLS);
            (is_of_model && left.replace(left.get() - 1) > 0).then_some(CallError::ILLEGAL_ADDRESS)
        });
        assert_ne!(requests(), usual);
        rig.served().objection = Box::new(|_| None);
        assert_eq!(requests(), usual, "{refusals}");
    }
}

#[test]
fn any_refusal_by_the_unit_leads_to_the_next_base_address() {
    for code in 1..=4 {
        let rig = Rig::new();
        rig.served().words.drain(..BASE);
        rig.served().objection = Box::new(move |call| {
            matches!(call, Call::Read { address: 40_000.., .. }).then_some(CallError::Exception(code))
        });
        assert!(rig.unit(DEVICE).read().is_ok(), "{code}");
    }
}
