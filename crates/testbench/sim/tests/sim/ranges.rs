//! Many silent devices on a feeder that sits on its limits.

use crate::{changed, checked, clean_sweep, passed, script, sunny, verdicts, with_script};
use feederwide_channel::LinkLayout;
use feederwide_grid::Case;
use feederwide_grid::generate::{Recipe, generate};
use feederwide_model::{Policy, Power};
use feederwide_record::{RecordedRange, verify};
use feederwide_sim::Verdict::{Applied, Failed};
use feederwide_sim::{Faults, Options, Trial, as_shipped, small_failover_scenario, small_scenario};

/// From the second session on.
fn losing(share: f64) -> Options {
    with_script(&script(
        &format!("who = {{ share = {share:?} }}; session = 1; after_s = 200"),
        "'unreachable'",
    ))
}

/// `verify` then holds the cost against an optimum that keeps the room which its own power flows call for.
fn assert_costly_room_is_kept(share: f64) {
    let (case, options) = (sunny(100, 15, 6).with_solar_fallback(0.0015), losing(share));
    let Trial { summary, record, .. } = passed(&case, &options);
    let last = verify(&case, &record, &summary.allowances(&options)).unwrap().sessions.pop().unwrap();
    assert!(
        last.gap_percent > Some(1.0) && last.gap_with_room_percent.unwrap() < 1.0,
        "no room is kept: {last:?}"
    );
}

#[test]
fn room_is_kept_although_it_costs_more_than_the_tolerance() {
    assert_costly_room_is_kept(0.15);
}

/// One of these inverters can raise its lateral by 0.25 pu. The limits there then keep no room for the smaller ones either.
#[test]
#[should_panic(expected = "no room is kept")]
fn known_issue_a_limit_that_cannot_have_all_its_room_keeps_none() {
    assert_costly_room_is_kept(0.1);
}

/// Once its cap has aged, one inverter can raise its lateral by over 0.22 pu.
#[test]
fn a_large_silent_inverter_on_a_weak_lateral_is_not_assumed_and_fails_no_session() {
    let Trial { summary, record, .. } = passed(&sunny(100, 15, 6).with_solar_fallback(0.0015), &losing(0.1));
    assert_eq!(verdicts(&summary.sessions), [Applied; 6]);
    assert!(record.assumed.iter().flat_map(|row| row.range).all(|range| !range.is_assumed));
}

#[test]
fn a_record_whose_range_is_needlessly_wide_is_rejected() {
    let (case, options) = (sunny(60, 8, 2).with_solar_fallback(0.0015), losing(0.2));
    let Trial { summary, mut record, .. } = passed(&case, &options);
    let is_capped = |range: RecordedRange| (range.p_mw[1] - 0.0015).abs() < 1e-5;
    let at = record.assumed.iter().position(|row| row.range.is_some_and(is_capped)).unwrap();
    let honest = record.assumed[at].range.unwrap();
    for forged in [
        RecordedRange { p_mw: [0.0, 0.002], ..honest },
        RecordedRange { p_mw: [-0.001, 0.0015], ..honest },
        RecordedRange { q_mvar: [-0.001, 0.001], ..honest },
        RecordedRange { to_held: Power { p: 0.1, q: 0.0 }, ..honest },
    ] {
        record.assumed[at].range = Some(forged);
        let breaches = verify(&case, &record, &summary.allowances(&options)).unwrap().breaches;
        assert!(breaches.iter().any(|breach| breach.detail.contains("is wider")), "{forged:?}: {breaches:?}");
    }
}

/// In the first run a device answers just after the forecast. In the second a site is taken over again.
#[test]
fn no_commit_is_credited_or_marked_for_a_range_that_was_withdrawn() {
    clean_sweep(133..134, small_scenario);
    clean_sweep(39200087..39200088, |seed| {
        let (case, options) = small_failover_scenario(seed);
        (case, Options { faults: Faults::RandomWithSites, layout: LinkLayout::Real, ..options })
    });
}

/// The centre comes back with a narrower range, and its neighbours still offer their votes from before.
#[test]
fn nor_is_one_that_a_restarted_centre_makes() {
    clean_sweep(472006224..472006225, |seed| {
        let (case, options) = small_failover_scenario(seed);
        let options = as_shipped(&case, options);
        (case, options)
    });
}

fn with_sites(case: Case, options: Options) -> (Case, Options) {
    let options = as_shipped(&case, options);
    (case, Options { faults: Faults::RandomWithSites, layout: LinkLayout::Real, ..options })
}

#[test]
fn an_exposed_limit_is_credited_only_for_room_that_it_leaves() {
    clean_sweep(473002076..473002077, |seed| {
        let (case, options) = small_failover_scenario(seed);
        with_sites(case, options)
    });
}

#[test]
fn no_vote_that_keeps_room_is_committed_beside_one_that_assumes_its_devices() {
    clean_sweep(474002048..474002049, |seed| {
        let (case, options) = small_failover_scenario(seed);
        with_sites(case.unbalanced(seed), options)
    });
}

#[test]
fn a_restart_that_withdraws_nothing_does_not_make_a_deep_tree_assume_its_devices() {
    let faults = script("who = { share = 0.05 }; session = 1; after_s = 200", "'unreachable'")
        + &script("who = { share = 0.01 }; session = 2; after_s = 5; for_s = 2", "'kill'");
    let Trial { summary, record, .. } =
        passed(&sunny(500, 300, 2).with_solar_fallback(0.0015), &with_script(&faults));
    assert_eq!(verdicts(&summary.sessions), [Applied; 2]);
    let ranges = Vec::from_iter(record.assumed.iter().flat_map(|row| row.range));
    assert!(!ranges.is_empty() && ranges.iter().all(|range| !range.is_assumed));
    assert!(summary.sessions[1].decided_s < Some(25.0), "{:?}", summary.sessions);
}

#[test]
fn an_inverter_is_still_expected_at_its_cap_after_a_long_silence() {
    let Trial { summary, record, .. } = passed(&sunny(100, 15, 6).with_solar_fallback(0.0015), &losing(0.3));
    assert_eq!(verdicts(&summary.sessions), [Applied; 6]);
    let last =
        Vec::from_iter(record.assumed.iter().filter(|row| row.session.0 == 6).flat_map(|row| row.range));
    assert!(last.iter().any(|range| range.p_mw[1] > 0.003), "the caps have aged");
    assert!(last.iter().all(|range| range.expected_mw <= 0.0015 && !range.is_assumed), "{last:?}");
}

#[test]
fn a_failure_says_whether_the_devices_that_are_out_of_reach_are_its_cause() {
    let recipe = Recipe { buses: 100, depth: 15, sessions: 3, start_hour: 17.8, ..Recipe::default() };
    let evening = generate(&recipe).unwrap();
    let case = changed(evening, [3], |third| (0..100).for_each(|bus| third.scale_load(bus, 2.0)));
    let sessions = checked(&case, &losing(0.9));
    assert_eq!(verdicts(&sessions), [Applied, Failed, Failed]);
    let reasons = [1, 2].map(|at| sessions[at].reason.as_ref().unwrap());
    assert!(reasons.iter().all(|reason| reason.contains("its limit")), "{reasons:?}");
    assert_eq!(reasons.map(|reason| reason.contains("out of reach")), [true, false], "{reasons:?}");
    let best_effort = Options { policy: Policy::BestEffort, ..losing(0.9) };
    assert_eq!(checked(&case, &best_effort)[1].outcome, Applied);
}
