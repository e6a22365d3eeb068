//! Connections, which get limits on their export and import.

use crate::{breaches, clean_sweep, passed, script, with_script};
use feederwide_channel::{LinkLayout, Profile};
use feederwide_grid::Case;
use feederwide_grid::generate::{Recipe, generate, generate_region};
use feederwide_model::{Allotment, Ground, Limit, Power, Session};
use feederwide_record::{KeptRow, Record, Served, verify};
use feederwide_sim::{Options, as_shipped, small_failover_scenario, small_scenario};
use std::collections::BTreeMap;
use std::time::Duration;

/// Some streets at noon, whose homes are within `margin_mw` of their forecasts.
fn streets(share: f64, margin_mw: f64, sessions: usize) -> Case {
    let recipe = Recipe { buses: 160, depth: 16, sessions, start_hour: 11.5, seed: 1, ..Recipe::default() };
    generate_region(&recipe, 1).unwrap().with_connections(share, margin_mw, 1)
}

fn real(options: Options) -> Options {
    Options { machines: Some(3), layout: LinkLayout::Real, ..options }
}

fn allotments(record: &Record, session: u32) -> impl Iterator<Item = Allotment> {
    record.envelopes.iter().filter(move |row| row.session == Session(session)).map(|row| row.allotment)
}

#[test]
fn homes_that_poll_every_five_minutes_share_their_streets_with_dispatched_devices() {
    let (case, options) = (streets(0.8, 0.0005, 3), real(Options::default()));
    let trial = passed(&case, &options);
    let verdict = verify(&case, &trial.record, &trial.summary.allowances(&options)).unwrap();
    assert!(Served::total(&verdict.served).share() > 0.97 && !trial.record.setpoints.is_empty());
    assert!(trial.summary.sessions.iter().all(|session| session.left_out == 0));
    assert!(allotments(&trial.record, 3).any(|one| one.ground == Ground::Shared));
    assert!(allotments(&trial.record, 3).any(|one| one.limits.export_mw > 0.004));
    assert!(trial.record.exposed.iter().all(|row| row.session < Session(3)), "{:?}", trial.record.exposed);
}

#[test]
fn verify_finds_the_corner_at_which_wider_limits_break_a_street() {
    let case = streets(1.0, 0.0005, 1);
    let mut record = passed(&case, &real(Options::default())).record;
    for row in &mut record.envelopes {
        let (_, device) = case.network().devices()[case.network().device_index(row.device).unwrap()];
        row.allotment.terms.held.most = device.unlimited();
    }
    let found = breaches(&case, &record);
    assert!(found.iter().any(|breach| breach.detail.contains("or a connection may do")), "{found:?}");
}

#[test]
fn verify_finds_a_client_that_keeps_what_was_not_proved_and_a_limit_below_its_floor() {
    let case = streets(1.0, 0.0005, 2);
    let record = passed(&case, &real(Options::default())).record;
    let is_found = |spoil: fn(&mut Record), words: &str| {
        let mut spoilt = record.clone();
        spoil(&mut spoilt);
        breaches(&case, &spoilt).iter().any(|breach| breach.detail.contains(words))
    };
    assert!(is_found(|record| record.kept[0].limits.export_mw += 0.001, "has not proved"));
    assert!(is_found(|record| record.envelopes[0].allotment.limits.export_mw = 0.0, "below its floors"));
}

#[test]
fn floors_that_cannot_be_kept_whatever_the_homes_do_are_marked_where_they_fail() {
    let record = passed(&streets(1.0, 1.0, 1), &real(Options::default())).record;
    assert!(record.exposed.iter().any(|row| row.violation.limit == Limit::Current));
    assert!(allotments(&record, 1).any(|one| one.ground == Ground::Floor));
}

#[test]
fn a_silent_client_falls_back_on_its_floors_and_delays_nobody() {
    let case = streets(1.0, 0.0005, 5);
    let sunniest = |&(index, _): &(usize, _)| (1e6 * case.conditions(Session(1)).ranges[index].p_ref) as i64;
    let (_, &(_, device)) = case.network().devices().iter().enumerate().max_by_key(sunniest).unwrap();
    let script =
        script(&format!("who = {{ devices = [{}] }}; session = 2; for_s = 9000", device.id), "'unreachable'");
    let trial = passed(&case, &real(with_script(&script)));
    let last = trial.record.kept.iter().rfind(|row| row.device == device.id).unwrap();
    assert_eq!((last.session, last.limits), (None, device.floors()));
    assert!(trial.summary.sessions.iter().all(|session| session.applied_s.is_some_and(|s| s < 20.0)));
}

#[test]
fn connections_keep_every_promise_through_faults_and_orders() {
    let totals = clean_sweep(0..16, |seed| {
        let (case, options) =
            if seed % 4 == 0 { small_failover_scenario(seed) } else { small_scenario(seed) };
        let case =
            if seed % 3 == 0 { case.unbalanced(seed) } else { case }.with_connections(0.8, 0.0005, seed);
        let options = Options { orders: seed % 2 == 0, ..as_shipped(&case, options) };
        (case, options)
    });
    assert!(totals.applied > 30, "{totals:?}");
}

/// The second session fails, as its loads are `times` as large. Returns the worst excesses of a voltage and of a current, in
/// tolerances: under the first session's limits, under those that are kept in the end, and at the floors.
fn excesses_after_a_failure(times: f64) -> [[f32; 2]; 3] {
    let mut case = streets(1.0, 0.0005, 2);
    (0..160).for_each(|bus| case.conditions_mut(Session(2)).scale_load(bus, times));
    let record = passed(&case, &real(Options::default())).record;
    assert!(allotments(&record, 2).next().is_none());
    let first = BTreeMap::from_iter(record.envelopes.iter().map(|row| (row.device, row.allotment.limits)));
    let last = BTreeMap::from_iter(record.kept.iter().map(|row| (row.device, row.limits)));
    let problem = case.problem(&case.network().trees()[0], Session(2));
    [first, last, BTreeMap::new()].map(|limits| {
        let powers = problem.devices().map(|(_, device, range)| {
            let own = limits.get(&device.id).copied().unwrap_or(device.floors());
            Power { p: range.p_ref.clamp(-own.import_mw, own.export_mw), q: 0.0 }
        });
        let violations = problem.violations(&Vec::from_iter(powers));
        [false, true].map(|is_current| {
            let of_kind = violations.iter().filter(|one| (one.limit == Limit::Current) == is_current);
            of_kind.map(|one| f32::from(one.tolerances())).fold(0.0, f32::max)
        })
    })
}

#[test]
fn a_session_that_fails_even_at_the_floors_leaves_no_more_excess_than_those() {
    let [before, after, at_floors] = excesses_after_a_failure(-10.0);
    assert!(before[0] > at_floors[0] + 1.0, "{before:?} {at_floors:?}");
    assert!((0..2).all(|kind| after[kind] <= at_floors[kind] + 1.0), "{after:?} {at_floors:?}");
}

#[test]
fn a_session_that_fails_for_its_loads_takes_no_export_that_relieves_those() {
    for times in [5.0, 8.0] {
        let [before, after, at_floors] = excesses_after_a_failure(times);
        assert!(
            at_floors[1] > before[1] && (0..2).all(|kind| after[kind] <= before[kind]),
            "{before:?} {after:?}"
        );
    }
}

/// Its vote proves only the excess that the solver has declared.
#[test]
fn a_balanced_tree_commits_beside_old_limits_that_are_far_too_high() {
    let recipe = Recipe { buses: 12, depth: 8, sessions: 2, start_hour: 12.0, seed: 1, ..Recipe::default() };
    let case = generate(&recipe).unwrap().with_connections(1.0, 0.0005, 1);
    let script = script("who = 'all'; session = 1; after_s = 295; for_s = 2", "'kill', disk = 'empty'");
    let record = passed(&case, &real(with_script(&script))).record;
    assert!(allotments(&record, 2).any(|one| one.terms.held.most.export_mw > 2.0 * one.limits.export_mw));
}

#[test]
fn limits_rise_only_in_the_session_after_a_hurried_one() {
    let script = script("who = { machine = 0 }; session = 1; for_s = 25", "'pause'");
    let record = passed(&streets(1.0, 0.0005, 2), &real(with_script(&script))).record;
    let have_risen = |session| allotments(&record, session).filter(|one| one.terms.narrowing < 2).count();
    assert!(have_risen(2) > 3 * have_risen(1), "{} and {}", have_risen(1), have_risen(2));
}

#[test]
fn a_tree_that_has_lost_every_disk_allows_for_the_limits_that_its_clients_keep() {
    let case = streets(1.0, 0.0005, 3);
    let script = script("who = 'all'; session = 2; after_s = 280; for_s = 2", "'kill', disk = 'empty'");
    let record = passed(&case, &real(with_script(&script))).record;
    assert!(allotments(&record, 3).any(|one| one.terms.held.most.export_mw > 0.004));
}

#[test]
#[should_panic(expected = "too wide for any proof")]
fn known_issue_connections_whose_floors_may_collapse_a_balanced_voltage_fail_every_session() {
    let case = small_scenario(750077).0.with_connections(1.0, 1.0, 750077);
    let first = &passed(&case, &Options::default()).summary.sessions[0];
    assert!(first.applied_s.is_some(), "{:?}", first.reason);
}

#[test]
#[should_panic(expected = "although the floors keep that")]
fn known_issue_a_distant_connection_keeps_limits_that_expose_a_voltage() {
    let case = small_scenario(771356).0.unbalanced(771356).with_connections(1.0, 0.0005, 771356);
    passed(&case, &Options { links: Profile::Lan, ..Options::default() });
}

#[test]
#[should_panic(expected = "have risen again")]
fn known_issue_a_restart_brings_back_the_limits_that_a_failed_session_has_taken() {
    let mut case = streets(1.0, 0.0005, 2);
    (0..160).for_each(|bus| case.conditions_mut(Session(2)).scale_load(bus, -10.0));
    let script = script("who = 'all'; session = 2; after_s = 130; for_s = 2", "'kill', disk = 'intact'");
    let mut options = real(with_script(&script));
    options.devices.set_poll(Duration::from_secs(60));
    let (record, mut last) = (passed(&case, &options).record, BTreeMap::new());
    let has_risen = |row: &&KeptRow| {
        let former_mw = last.insert(row.device, row.limits.export_mw);
        row.time_s > 430.0 && former_mw.is_some_and(|mw| row.limits.export_mw > mw)
    };
    let risen = record.kept.iter().filter(has_risen).count();
    assert_eq!(risen, 0, "{risen} limits have risen again");
}
