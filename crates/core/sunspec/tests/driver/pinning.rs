//! Devices of models 123 and 124 under an operator's cap. They have no values to revert to.

use crate::orders::export_cap;
use crate::supervised::Bench;
use crate::*;
use feederwide_controller::{Order, Ticket};
use feederwide_supervisor::{DeviceState, Restraint};
use sunspec::models::model124::Model124;

/// The addresses of the switch, the value and the timer of real power.
type Points = [usize; 3];

/// Of 10 kW, and as yet unclaimed.
fn older(device: Device) -> (Rig, Points) {
    let (rig, settings, controls) = Rig::of_model_123();
    rig.put(settings, Model121::V_AR_MAX_Q1, 4000);
    rig.put(settings, Model121::V_AR_MAX_Q4, -4000);
    rig.put(controls, Model123::W_MAX_LIM_PCT_RVRT_TMS, 0);
    if device.kind == DeviceKind::Solar {
        let switch = at(controls, Model123::W_MAX_LIM_ENA);
        return (
            rig,
            [switch, at(controls, Model123::W_MAX_LIM_PCT), at(controls, Model123::W_MAX_LIM_PCT_RVRT_TMS)],
        );
    }
    let rates = rig.add(124, 24);
    rig.put(rates, Model124::W_CHA_MAX, 10_000);
    rig.put(rates, Model124::CHA_GRI_SET, 1);
    let switch = at(rates, Model124::STOR_CTL_MOD);
    (rig, [switch, at(rates, Model124::OUT_W_RTE), at(rates, Model124::IN_OUT_W_RTE_RVRT_TMS)])
}

/// The per cent that it is held to, and whether that is for good.
fn held(words: &[u16], [switch, value, timer]: Points) -> Option<(u16, bool)> {
    (words[switch] != 0).then_some((words[value], words[timer] == 0))
}

fn all_kinds() -> [Device; 4] {
    let fixed = |device| Device { q_per_p: Some(0.0), ..device };
    [DEVICE, fixed(DEVICE), BATTERY, fixed(BATTERY)]
}

/// Every series of four of these: a session, a release, three caps, a lifting, and a restart with an empty disk.
#[test]
fn a_cap_has_no_timer_and_a_setpoint_always_has_one() {
    for (device, series) in
        all_kinds().into_iter().flat_map(|it| (0..7_usize.pow(4)).step_by(3).map(move |n| (it, n)))
    {
        let (rig, points) = older(device);
        let mut bench = Bench::starting_at(&rig, device);
        let (mut is_applied, mut cap_pct, steps) =
            (false, None, [1, 7, 49, 343].map(|unit| series / unit % 7));
        for step in steps {
            let former_pct = cap_pct;
            rig.served().history.clear();
            match step {
                0 => bench.apply(Power { p: 0.004, q: if device.q_per_p.is_some() { 0.0 } else { 0.001 } }),
                1 => bench.supervisor.command(Ticket(0), &Order::Release, &[]),
                2..=4 => cap_pct = Some([0, 20, 60][step - 2]),
                5 => cap_pct = None,
                _ => {
                    bench = Bench::starting_at(&rig, device);
                    bench.supervisor.command(Ticket(0), &Order::Release, &[]);
                }
            }
            is_applied = step == 0 || (is_applied && step != 1 && step != 6);
            bench.restrain(cap_pct.and_then(|pct: u16| export_cap(f64::from(pct) / 1e4)));
            let rest_pct = cap_pct.map(|pct| if device.kind == DeviceKind::Solar { pct } else { 0 });
            let wanted_pct = if is_applied { cap_pct.into_iter().chain([40]).min() } else { rest_pct };
            let (status, served) = (bench.status(), rig.served());
            let what = format!("{:?}, {:?}, {step} of {steps:?}: {status:?}", device.kind, device.q_per_p);
            assert_eq!(
                held(&served.words, points),
                wanted_pct.map(|pct| (pct, Some(pct) == rest_pct)),
                "{what}"
            );
            assert_eq!(
                status.order.is_some_and(|it| it.is_lasting),
                cap_pct.is_some() && wanted_pct == rest_pct,
                "{what}"
            );
            assert_eq!((status.failures, status.state == DeviceState::Following), (0, is_applied), "{what}");
            for found in served.history.iter().map(|words| held(words, points)) {
                assert_ne!(found, Some((40, true)), "{what}");
                let most_pct = former_pct.zip(cap_pct).map(|(former, new)| former.max(new));
                assert!(most_pct.is_none_or(|most| found.is_some_and(|(pct, _)| pct <= most)), "{what}");
            }
        }
    }
}

#[test]
fn a_successor_marks_such_a_device_and_leaves_its_cap_without_a_timer() {
    for device in all_kinds() {
        let (rig, points) = older(device);
        let mut former = Bench::starting_at(&rig, device);
        former.restrain(export_cap(0.0));
        let mark = former.unit.read().unwrap().contents.holder;
        rig.served().history.clear();
        let mut successor = Bench::starting_at(&rig, device);
        successor.restrain(export_cap(0.0));
        successor.run(20.0);
        assert!(rig.served().history.iter().all(|words| held(words, points) == Some((0, true))));
        assert!(![mark, Claim(0)].contains(&former.unit.read().unwrap().contents.holder));
        let late = Request::Write { change: hold(), holder: mark, until: Instant::NEVER };
        assert_eq!(former.unit.answer(late), Err(Failure { cause: Cause::Outdated, writes: Writes::None }));
    }
}

#[test]
fn a_cap_that_has_ended_meanwhile_is_taken_out_without_a_session() {
    for (device, restraint) in
        all_kinds().into_iter().flat_map(|it| [(it, None), (it, Some(Restraint::HandBack))])
    {
        let (rig, points) = older(device);
        Bench::starting_at(&rig, device).restrain(export_cap(0.0));
        Bench::starting_at(&rig, device).restrain(restraint);
        assert_eq!(held(&rig.served().words, points), None, "{device:?}");
    }
}

#[test]
fn a_device_that_refuses_to_go_without_its_timer_is_held_to_a_cap_by_its_host() {
    let (rig, points @ [_, _, timer]) = older(DEVICE);
    rig.served().objection = Box::new(move |call| {
        let is_zero = matches!(call, Call::WriteMany { address, words } if usize::from(*address) == timer && words == &[0]);
        is_zero.then_some(CallError::Exception(3))
    });
    let mut bench = Bench::starting_at(&rig, DEVICE);
    bench.restrain(export_cap(0.002));
    bench.run(60.0);
    assert_eq!(held(&rig.served().words, points), Some((20, false)));
    assert!(!bench.status().order.unwrap().is_lasting && bench.status().failures <= 1);
}

/// That must end with its timer, or it could stand beside a later session.
#[test]
#[should_panic(expected = "its cap ends with its timer")]
fn known_issue_a_setpoint_below_the_cap_leaves_such_a_device_with_none() {
    let mut bench = Bench::starting_at(&older(DEVICE).0, DEVICE);
    bench.restrain(export_cap(0.005));
    bench.apply(setpoint());
    assert!(bench.status().order.unwrap().is_lasting, "its cap ends with its timer");
}

#[test]
fn a_cap_leaves_the_reactive_power_of_a_device_with_a_fixed_power_factor_as_it_was() {
    for is_on in [0, 1] {
        let ((rig, _), controls) = (older(DEVICE), Rig::of_model_123().2);
        let points = [at(controls, Model123::V_AR_PCT_ENA), at(controls, Model123::V_AR_PCT_RVRT_TMS)];
        rig.put(controls, Model123::V_AR_PCT_ENA, is_on.into());
        let mut bench = Bench::starting_at(&rig, Device { q_per_p: Some(0.0), ..DEVICE });
        for has_setpoint in [false, true] {
            if has_setpoint {
                bench.apply(Power { p: 0.004, q: 0.0 });
            }
            bench.restrain(export_cap(0.002));
            bench.run(10.0);
            bench.restrain(None);
            assert_eq!(points.map(|address| rig.served().words[address]), [is_on, 0]);
        }
    }
}

/// Whether a limit without a timer outlasts the first contact, beside a timer of reactive power of this length.
fn keeps_an_installer_s_limit(device: Device, other_timer_s: i32) -> bool {
    let (rig, points @ [switch, value, _]) = older(device);
    rig.put(Rig::of_model_123().2, Model123::V_AR_PCT_RVRT_TMS, other_timer_s);
    rig.served().words[switch] = 1;
    rig.served().words[value] = 70;
    Bench::starting_at(&rig, device).run(10.0);
    held(&rig.served().words, points).is_some()
}

#[test]
fn an_installer_s_limit_beside_a_timer_of_reactive_power_is_no_pinned_cap() {
    for device in all_kinds() {
        assert_eq!([0, 10, 60, 600].map(|timer_s| keeps_an_installer_s_limit(device, timer_s)), [true; 4]);
    }
}

/// After a lost disk, a pinned cap that has since been lifted looks just the same, and must end.
#[test]
#[should_panic(expected = "its limit is switched off")]
fn known_issue_an_installer_s_limit_beside_a_timer_as_long_as_a_claim_passes_for_a_pinned_cap() {
    assert!(keeps_an_installer_s_limit(DEVICE, 30), "its limit is switched off");
}

#[test]
fn a_cap_that_was_pinned_under_other_timers_is_known_by_the_memo() {
    let (rig, points) = older(DEVICE);
    let mut former = Bench::starting_at(&rig, DEVICE);
    former.restrain(export_cap(0.0));
    let mut unit = rig.unit(DEVICE);
    unit.unit.timing.revert = Duration::from_secs(120);
    unit.unit.recall(&former.unit.read().unwrap().memo.unwrap());
    let holder = unit.read().unwrap().contents.holder;
    unit.answer(Request::Write { change: Change::Fallback, holder, until: Instant::NEVER }).unwrap();
    assert_eq!(held(&rig.served().words, points), None);
}
