//! Functions without timers, in per cent, and of model 124.

use super::*;
use sunspec::models::{model124::Model124, model802::Model802};

const UNTIMED: Device = Device { control: ControlMode::Untimed, ..DEVICE };

fn told(kw: f64, kvar: f64) -> Change {
    Change::Hold(Session(1), Power { p: kw / 1e3, q: kvar / 1e3 }.into(), None)
}

impl Visits {
    fn visit_unmarked(&mut self, change: Change) -> Reading {
        let holder = self.read().unwrap().contents.holder;
        self.answer(Request::Write { change, holder, until: Instant::NEVER }).unwrap()
    }
}

impl Rig {
    /// Model 123 with no timers. Its limit is on, and it shows no values until they have been written.
    pub fn without_timers() -> (Self, usize) {
        let (rig, _, controls) = Self::of_model_123();
        rig.put(controls, Model123::W_MAX_LIM_PCT_RVRT_TMS, -1);
        rig.put(controls, Model123::V_AR_PCT_RVRT_TMS, -1);
        rig.put(controls, Model123::W_MAX_LIM_PCT, -1);
        rig.put(controls, Model123::W_MAX_LIM_ENA, 1);
        rig.put(controls, Model123::V_AR_W_MAX_PCT, 0x8000);
        rig.put(controls, Model123::V_AR_MAX_PCT, 0x8000);
        rig.put(controls, Model123::V_AR_PCT_MOD, 1);
        (rig, controls)
    }

    /// A battery of 5 kW by model 124, behind an inverter with model 123. Returns where the former begins.
    fn of_model_124() -> (Self, usize) {
        let rig = Self::of_model_123().0;
        let storage = rig.add(124, 24);
        rig.put(storage, Model124::W_CHA_MAX, 5000);
        rig.put(storage, Model124::IN_OUT_W_RTE_RVRT_TMS, 30);
        (rig, storage)
    }
}

#[test]
fn a_device_without_timers_is_driven_only_if_its_case_says_so() {
    let (rig, controls) = Rig::without_timers();
    let cause = rig.unit(DEVICE).read().unwrap_err().cause;
    assert!(matches!(&cause, Cause::Faulty(problem) if problem.contains("`untimed`")), "{cause:?}");
    assert!(!rig.unit(Device { q_per_p: Some(0.0), ..UNTIMED }).read().unwrap().contents.is_whole);

    let mut unit = rig.unit(UNTIMED);
    let contents = unit.visit_unmarked(told(4.0, -2.0)).contents;
    let values = [at(controls, Model123::W_MAX_LIM_PCT), at(controls, Model123::V_AR_W_MAX_PCT)];
    assert_eq!(values.map(|address| rig.served().words[address].cast_signed()), [40, -20]);
    assert_eq!((contents.is_whole, contents.lasts), (true, None));
    assert!(!unit.visit_unmarked(Change::Release).contents.is_in_force);
}

#[test]
fn the_timers_that_an_untimed_device_does_have_are_stopped() {
    let rig = Rig::new();
    rig.served().words[at(CONTROLS, Model704::VAR_SET_RVRT_TMS) - 1..][..2].fill(ABSENT);
    let mut unit = rig.unit(UNTIMED);
    unit.visit_unmarked(Change::Claim(Claim(0)));
    assert!(unit.visit_unmarked(hold()).contents.is_whole);
    assert_eq!(rig.word(Model704::W_SET_RVRT_TMS), 0);
}

#[test]
fn an_untimed_limit_is_released_to_its_cap_and_no_setpoint_is_taken_for_that() {
    for (is_older, fallback_mw) in [(true, Some(0.003)), (false, Some(0.003)), (true, None), (false, None)] {
        let rig = if is_older { Rig::without_timers().0 } else { Rig::new() };
        if !is_older {
            rig.put(CONTROLS, Model704::W_SET_ENA, -1);
        }
        let mut unit = rig.unit(Device { fallback_mw, ..UNTIMED });
        for change in [Change::Release, Change::Fallback, told(1.0, 0.0), Change::Release, told(8.0, 0.0)] {
            let cap_mw = unit.visit_unmarked(change).cap_mw.unwrap().min(0.01);
            assert!(cap_mw > fallback_mw.unwrap_or(0.01) - 1e-9, "{change:?}: {cap_mw}");
        }
        let Reading { contents, cap_mw, lacks_fallback, fallback_problem, .. } =
            unit.visit_unmarked(Change::Release);
        assert_eq!((contents.is_in_force, lacks_fallback, fallback_problem), (false, false, None));
        let is_kept =
            |wanted: f64| [contents.values.p, cap_mw.unwrap()].iter().all(|mw| (mw - wanted).abs() < 1e-9);
        assert!(fallback_mw.is_none_or(is_kept));
    }
}

#[test]
fn setpoints_in_per_cent_are_shares_of_what_their_modes_name() {
    // Of `WMax`, of the most var, of those available, which cannot be used, and of `VAMax`.
    for (found, mode, per_cent) in [(0, 0, -20), (1, 1, -50), (2, 0, -20), (3, 3, -10)] {
        let rig = Rig::new();
        for address in [at(CONTROLS, Model704::W_SET), at(CONTROLS, Model704::VAR_SET)] {
            rig.served().words[address - 1] = 0x8000;
        }
        rig.put(CONTROLS, Model704::W_SET_MOD, 1);
        rig.put(CONTROLS, Model704::VAR_SET_MOD, found);
        rig.put(RATINGS, Model702::VA_MAX, 20_000);
        rig.put(RATINGS, Model702::VAR_MAX_INJ_RTG, 4000);
        rig.put(RATINGS, Model702::VAR_MAX_ABS_RTG, 4000);
        rig.put(RATINGS, Model702::VAR_SF, 0);
        assert!(rig.unit(BATTERY).visit(told(-3.0, -2.0)).contents.is_whole);
        assert_eq!([rig.word(Model704::W_SET_MOD), rig.word(Model704::VAR_SET_MOD)], [0, mode]);
        assert_eq!(
            [rig.word(Model704::W_SET_PCT), rig.word(Model704::VAR_SET_PCT)].map(u16::cast_signed),
            [-30, per_cent]
        );
    }
}

#[test]
fn a_battery_is_held_between_the_two_limits_of_model_124_which_never_cross() {
    let (rig, storage) = Rig::of_model_124();
    let points = [
        at(storage, Model124::OUT_W_RTE),
        at(storage, Model124::IN_W_RTE),
        at(storage, Model124::STOR_CTL_MOD),
    ];
    let (mut unit, of) =
        (rig.unit(BATTERY), |words: &Vec<u16>| points.map(|address| words[address].cast_signed()));
    for (kw, expected) in [(2.0, [40, -40, 3]), (-4.0, [-80, 80, 3]), (1.0, [20, -20, 3])] {
        assert!(unit.visit(told(kw, 1.0)).contents.is_whole);
        assert_eq!(of(&rig.served().words), expected);
        let able = unit.capability();
        assert_eq!(
            [able.p_min, able.p_max],
            [-0.005, 0.005],
            "its setpoint is no limit for the next session"
        );
    }
    assert!(rig.served().history.iter().map(of).all(|[out, into, _]| out + into >= 0));
    rig.put(storage, Model124::IN_W_RTE, 100);
    assert!(!unit.read().unwrap().contents.is_whole);
    assert!(!unit.visit(Change::Release).contents.is_in_force && of(&rig.served().words)[2] == 0);
}

#[test]
fn a_battery_s_charge_comes_from_model_802_or_else_124_and_its_power_from_802_at_need() {
    let (rig, storage) = Rig::of_model_124();
    let bank = rig.add(802, 62);
    rig.put(storage, Model124::CHA_STATE, 25);
    rig.put(bank, Model802::SOC_SF, 1);
    rig.put(bank, Model802::W, -2000);
    for (counts, soc) in [(5, 0.5), (-1, 0.25), (11, 0.25)] {
        rig.put(bank, Model802::SOC, counts);
        let reading = rig.unit(BATTERY).read().unwrap();
        assert_eq!((reading.soc, reading.terminals.unwrap().power.p), (Some(soc), -0.002));
        assert!(reading.conflict.unwrap().contains("ChaGriSet"));
    }
}

#[test]
fn an_untimed_device_keeps_its_reactive_power_while_its_real_power_cannot_be_released() {
    let (rig, controls) = Rig::without_timers();
    let [real, reactive] = [at(controls, Model123::W_MAX_LIM_ENA), at(controls, Model123::V_AR_PCT_ENA)];
    let mut unit = rig.unit(UNTIMED);
    unit.visit_unmarked(told(4.0, -2.0));
    rig.served().rule = Box::new(move |span| !span.contains(&real));
    unit.read().unwrap();
    assert!(unit.write(Change::Release).is_err());
    let served = rig.served();
    assert_eq!([served.words[real], served.words[reactive]], [1, 1]);
}
