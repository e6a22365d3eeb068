//! An operator's cap in an inverter of model 704 that has no values to revert to.

use crate::orders::{export_cap, make};
use crate::supervised::Bench;
use crate::*;
use feederwide_controller::{Order, Ticket};
use feederwide_supervisor::{DeviceState, Restraint};

fn without_revert_values(installed_pct: Option<u16>, takes_receipts: bool) -> Rig {
    let rig = make(true);
    rig.put(CONTROLS, Model704::W_SET_ENA_RVRT, ABSENT.into());
    rig.put(CONTROLS, Model704::W_MAX_LIM_PCT_ENA_RVRT, ABSENT.into());
    rig.put(CONTROLS, Model704::W_MAX_LIM_PCT_RVRT, ABSENT.into());
    rig.put(CONTROLS, Model704::W_MAX_LIM_PCT, installed_pct.unwrap_or(0).into());
    rig.put(CONTROLS, Model704::W_MAX_LIM_PCT_ENA, installed_pct.is_some().into());
    rig.served().rule =
        Box::new(move |span| takes_receipts || !receipts().iter().any(|at| span.contains(at)));
    rig
}

fn receipts() -> [usize; 2] {
    [at(CONTROLS, Model704::PFW_INJ_RVRT_TMS), at(CONTROLS, Model704::PFW_ABS_RVRT_TMS)]
}

/// The per cent that it keeps to once nobody renews anything.
fn lasting_pct(words: &[u16]) -> Option<u16> {
    let is_on = words[at(CONTROLS, Model704::W_MAX_LIM_PCT_ENA)] == 1;
    (is_on && words[at(CONTROLS, Model704::W_MAX_LIM_PCT_RVRT_TMS)] == 0)
        .then_some(words[at(CONTROLS, Model704::W_MAX_LIM_PCT)])
}

/// Every series of four of these: a session, a release, two caps, a lifting, a hand-back, and a restart. That loses the disk
/// if the device takes receipts.
#[test]
fn the_cap_lasts_under_any_setpoint_and_the_limit_is_given_back() {
    let makes = [(None, true), (None, false), (Some(50), true), (Some(50), false)];
    for ((installed_pct, takes_receipts), series) in
        makes.into_iter().flat_map(|it| (0..7_usize.pow(4)).step_by(3).map(move |n| (it, n)))
    {
        let rig = without_revert_values(installed_pct, takes_receipts);
        let mut bench = Bench::starting_at(&rig, DEVICE);
        let (mut is_applied, mut cap_pct, mut hands_back) = (false, None, false);
        let steps = [1, 7, 49, 343].map(|unit| series / unit % 7);
        for step in steps {
            let former_pct = cap_pct;
            rig.served().history.clear();
            match step {
                0 => bench.apply(setpoint()),
                1 => bench.supervisor.command(Ticket(0), &Order::Release, &[]),
                2 | 3 => (cap_pct, hands_back) = (Some([20, 60][step - 2]), false),
                4 | 5 => (cap_pct, hands_back) = (None, step == 5),
                _ => {
                    let memo = bench.unit.read().unwrap().memo.filter(|_| !takes_receipts);
                    bench = Bench::starting_at(&rig, DEVICE);
                    memo.iter().for_each(|memo| bench.unit.unit.recall(memo));
                    bench.supervisor.command(Ticket(0), &Order::Release, &[]);
                }
            }
            is_applied = step == 0 || (is_applied && step != 1 && step != 6);
            let cap = cap_pct.and_then(|pct: u16| export_cap(f64::from(pct) / 1e4));
            bench.restrain(cap.or(hands_back.then_some(Restraint::HandBack)));
            let (status, served) = (bench.status(), rig.served());
            let what = format!("{installed_pct:?}, {takes_receipts}, {step} of {steps:?}: {status:?}");
            assert_eq!(lasting_pct(&served.words), cap_pct.into_iter().chain(installed_pct).min(), "{what}");
            assert!(cap_pct.is_none() || status.order.unwrap().is_lasting, "{what}");
            assert!(cap_pct.is_some() || receipts().map(|at| served.words[at]) == [0; 2], "{what}");
            let follows = status.state == DeviceState::Following;
            assert_eq!((status.failures, follows), (0, is_applied && !hands_back), "{what}");
            let most_pct = former_pct.zip(cap_pct).map(|(former, new)| former.max(new));
            for found in served.history.iter().map(|words| lasting_pct(words)) {
                let mut bounds = most_pct.into_iter().chain(installed_pct);
                assert!(bounds.all(|most| found.is_some_and(|pct| pct <= most)), "{what}");
            }
        }
    }
}

#[test]
fn a_limit_that_someone_lowers_under_the_cap_is_theirs() {
    for takes_receipts in [true, false] {
        let rig = without_revert_values(None, takes_receipts);
        let mut bench = Bench::starting_at(&rig, DEVICE);
        bench.restrain(export_cap(0.006));
        rig.put(CONTROLS, Model704::W_MAX_LIM_PCT, 30);
        bench.run(10.0);
        bench.restrain(None);
        assert_eq!(lasting_pct(&rig.served().words), Some(30), "{takes_receipts}");
    }
}

#[test]
fn sessions_keep_to_the_step_below_the_cap() {
    let mut bench = Bench::starting_at(&without_revert_values(None, true), DEVICE);
    bench.restrain(export_cap(0.00405));
    assert!((bench.unit.capability().p_max - 0.004).abs() < 1e-9);
}
