//! The probe, of devices that store what is written and do nothing else.

use super::*;
use feederwide_sunspec::{Dial, Finding, Verdict, probe};

/// The user interrupts the wait with this number.
struct Probed(Rig, Option<u32>);

impl Dial for Probed {
    fn connect(&mut self) -> Pending<'_, Result<Box<dyn Line>, Fault>> {
        Box::pin(async { Ok(Box::new(self.0.clone()) as _) })
    }

    fn wait(&mut self, length: Duration) -> Pending<'_, Result<(), Fault>> {
        self.0.wait(length);
        let is_interrupted = self.1 == Some(0);
        self.1 = self.1.and_then(|waits| waits.checked_sub(1));
        Box::pin(async move { if is_interrupted { Err(Fault::Interrupted) } else { Ok(()) } })
    }
}

fn tested(rig: &Rig, interruption: Option<u32>) -> Vec<Finding> {
    at_once(probe(&mut Probed(rig.clone(), interruption), None, Some(Duration::from_secs(10))))
}

fn assert_finds(findings: &[Finding], verdict: Verdict, text: &str) {
    assert!(
        findings.iter().any(|one| one.verdict == verdict && one.finding.contains(text)),
        "{text}: {findings:#?}"
    );
}

#[test]
fn it_names_the_settings_that_a_device_needs_and_writes_nothing() {
    let (rig, controls) = Rig::without_timers();
    rig.put(controls, Model123::V_AR_PCT_MOD, -1);
    let findings = at_once(probe(&mut Probed(rig.clone(), None), None, None));
    assert_finds(&findings, Verdict::Note, "`untimed`");
    assert_finds(&findings, Verdict::Note, "`q_per_p`");
    assert_finds(&findings, Verdict::Ok, "WMaxLimPct, in steps of 0.1 kW, with no revert timer");
    assert!(rig.served().history.is_empty() && findings.iter().all(|one| one.verdict != Verdict::Stop));

    rig.served().words = only(&[(103, 50)]);
    assert_finds(&tested(&rig, None), Verdict::Stop, "lacks both model 704 and model 123");
}

#[test]
fn a_test_finds_a_dead_timer_an_ignored_setpoint_and_a_wrong_sign() {
    let rig = Rig::new();
    let measured = rig.add(701, 153);
    rig.put(measured, Model701::W, 8000);
    rig.put(measured, Model701::VAR, 2000);
    let findings = tested(&rig, None);
    for text in [
        "past a timer of 10 s",
        "told 4 kW, and gave 8 kW",
        "told -2 kvar, and gave 2 kvar, which is the opposite",
    ] {
        assert_finds(&findings, Verdict::Stop, text);
    }
}

#[test]
fn a_test_leaves_every_register_as_it_was_wherever_it_is_interrupted_or_refused() {
    let with_a_power_factor = || {
        let rig = Rig::new();
        rig.put(CONTROLS, Model704::PFW_INJ_ENA, 1);
        rig
    };
    let endings = (0..4).map(|wait| (Some(wait), None)).chain((0..4).map(|write| (None, Some(write))));
    for (interruption, refused) in endings {
        for rig in [with_a_power_factor(), Rig::without_timers().0] {
            let (before, mut writes) = (rig.served().words.clone(), 0..);
            rig.served().rule = Box::new(move |_| writes.next() != refused);
            tested(&rig, interruption);
            assert!(rig.served().words == before, "{interruption:?} {refused:?}");
            assert!(interruption.or(refused) == Some(0) || !rig.served().history.is_empty());
        }
    }
}

#[test]
fn a_device_that_cannot_be_put_back_is_reported_and_one_under_a_setpoint_is_left_alone() {
    let (rig, mut writes) = (Rig::new(), 0..);
    rig.served().rule = Box::new(move |_| writes.next() < Some(4));
    assert_finds(&tested(&rig, None), Verdict::Stop, "It had WSetRvrtTms = 30");

    let rig = Rig::new();
    rig.unit(DEVICE).visit(hold());
    rig.served().history.clear();
    assert_finds(&tested(&rig, None), Verdict::Stop, "under a setpoint");
    assert!(rig.served().history.is_empty());
}

#[test]
fn a_test_lifts_neither_an_installer_s_limit_nor_a_fallback_cap() {
    let (limited, controls) = Rig::without_timers();
    limited.put(controls, Model123::W_MAX_LIM_PCT, 70);
    let capped = [0, -1].map(|w_set_switch| {
        let rig = Rig::new();
        rig.put(CONTROLS, Model704::W_SET_ENA, w_set_switch);
        rig.put(CONTROLS, Model704::W_MAX_LIM_PCT_RVRT_TMS, 30);
        rig.unit(Device { fallback_mw: Some(0.002), ..DEVICE }).visit(Change::Fallback);
        rig.served().history.clear();
        rig
    });
    for rig in capped.into_iter().chain([limited]) {
        assert_finds(&tested(&rig, None), Verdict::Stop, "the test would lift");
        assert!(rig.served().history.is_empty());
    }
}

#[test]
fn a_test_lifts_no_limit_on_charging() {
    use sunspec::models::model124::Model124;
    let (rig, _, storage) = older::storage();
    rig.put(storage, Model124::OUT_W_RTE, 100);
    rig.put(storage, Model124::STOR_CTL_MOD, 1);
    let (kind, timer) = (Some(DeviceKind::Battery), Some(Duration::from_secs(10)));
    let findings = at_once(probe(&mut Probed(rig.clone(), None), kind, timer));
    assert_finds(&findings, Verdict::Stop, "the test would lift");
    assert!(rig.served().history.is_empty());
}
