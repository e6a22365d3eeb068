//! A site or device that falls silent costs only the devices next to it.

use crate::{on_machines, passed, script, unchecked, with_plant};
use feederwide_channel::{LinkLayout, Profile};
use feederwide_grid::Case;
use feederwide_grid::generate::{Recipe, generate, generate_region, region_depth};
use feederwide_model::{Policy, Session};
use feederwide_record::{AssumedRow, Served};
use feederwide_sim::{Options, Trial};
use std::collections::BTreeSet;

const MACHINES: usize = 14;

fn feeder(sessions: usize) -> Case {
    without_caps(sessions).with_solar_fallback(0.0015)
}

fn without_caps(sessions: usize) -> Case {
    generate(&Recipe { buses: 70, depth: 14, sessions, start_hour: 8.0, ..Recipe::default() }).unwrap()
}

/// The buses with a device that lacks the setpoint of `session` at its deadline.
fn unserved(case: &Case, options: &Options, trial: &Trial, session: u32) -> BTreeSet<usize> {
    let due_s = options.period.as_secs_f64() * f64::from(session - 1) + 60.0;
    let told = trial.record.setpoints.iter().filter(|row| row.session == Session(session));
    let told =
        BTreeSet::from_iter(told.filter(|row| row.time_s.is_some_and(|s| s <= due_s)).map(|row| row.device));
    let devices = case.network().devices().iter();
    devices.filter(|(_, device)| !told.contains(&device.id)).map(|&(bus, _)| bus).collect()
}

/// Runs a fault of these `machines`. No session may lose a device that is not at or next to one of their buses, and the last none.
fn assert_costs_only_neighbours(sessions: usize, machines: &[usize], keys: &str, kind: &str) {
    let case = feeder(sessions);
    let options =
        on_machines(MACHINES, &script(&format!("who = {{ machines = {machines:?} }}; {keys}"), kind));
    let (machine_of, trial) = (options.machine_of(&case).unwrap(), passed(&case, &options));
    let is_near = |bus: usize| {
        let mut near = case.network().links(bus).iter().map(|&(other, _)| other).chain([bus]);
        near.any(|bus| machines.contains(&machine_of[bus]))
    };
    for session in 1..=sessions {
        let mut lost = unserved(&case, &options, &trial, session as u32);
        lost.retain(|&bus| session == sessions || !is_near(bus));
        assert_eq!(lost, [].into(), "session {session}, {machines:?}, {keys}, {kind}");
    }
}

#[test]
fn a_site_may_go_dark_at_any_moment_of_a_session() {
    let case = feeder(3);
    let centre = on_machines(MACHINES, "").machine_of(&case).unwrap()[case.network().trees()[0].centre];
    for (machine, kind) in [(centre, "'site_dead'"), ((centre + 1) % MACHINES, "'site_cut_off'")] {
        for after_s in [0.0, 0.3, 0.6, 0.9, 1.2, 1.5, 1.8, 2.1] {
            assert_costs_only_neighbours(
                3,
                &[machine],
                &format!("session = 2; after_s = {after_s}; for_s = 200"),
                kind,
            );
        }
    }
}

#[test]
fn a_site_that_flaps_rejoins_in_the_next_session() {
    for (kind, for_s, gap_s) in [("'site_dead'", 37, 19), ("'site_cut_off'", 29, 23)] {
        let keys =
            format!("session = 1; after_s = 240; for_s = {for_s}; flaps = {{ times = 9, gap_s = {gap_s} }}");
        assert_costs_only_neighbours(4, &[5], &keys, kind);
    }
}

/// It returns well before a forecast, as that arrives, or so that it is handed its shards then.
#[test]
fn so_does_a_region_that_returns_with_old_disks() {
    for for_s in [400, 484, 489, 500] {
        let keys = format!("session = 1; after_s = 100; for_s = {for_s}");
        assert_costs_only_neighbours(4, &[3, 4, 5, 6], &keys, "'site_dead', disk = 'old'");
    }
}

#[test]
fn devices_that_are_lost_in_a_session_delay_no_bus_beyond_their_neighbours() {
    for after_s in [0.0, 0.3, 0.8] {
        let keys = format!("session = 2; after_s = {after_s}; for_s = 400");
        assert_costs_only_neighbours(4, &[5], &keys, "'unreachable'");
    }
}

#[test]
fn a_dark_region_that_cannot_keep_its_limits_is_blamed_and_with_best_effort_breaks_only_its_own() {
    let case = without_caps(3);
    let fault =
        script("who = { machines = [3, 4, 5, 6] }; session = 1; after_s = 100; for_s = 400", "'site_dead'");
    let options = on_machines(MACHINES, &fault);
    let reason = unchecked(&case, &options).1.sessions.remove(1).reason.unwrap_or_default();
    assert!(reason.contains("for want of devices that are out of reach"), "{reason}");

    let machine_of = options.machine_of(&case).unwrap();
    let record = passed(&case, &Options { policy: Policy::BestEffort, ..options }).record;
    let exceeding = record.exceeded.iter().map(|row| case.network().bus_index(row.violation.bus).unwrap());
    let machines = BTreeSet::from_iter(exceeding.map(|bus| machine_of[bus]));
    assert!(!machines.is_empty() && machines.is_subset(&[3, 4, 5, 6].into()), "{machines:?}");
}

/// The session expects its inverters at their fallbacks, and must not give their room to others.
#[test]
fn a_live_site_that_keeps_its_setpoints_breaks_no_limit() {
    let recipe =
        Recipe { buses: 600, depth: 30, sessions: 2, start_hour: 11.0, seed: 8, ..Recipe::default() };
    let case = generate(&recipe).unwrap().with_solar_fallback(0.0015);
    let fault = script("who = { machines = [3, 9] }; session = 1; after_s = 250", "'site_cut_off'");
    let (summary, _) = with_plant(&case, &Options { layout: LinkLayout::Real, ..on_machines(21, &fault) });
    assert!(summary.plant.bill.outside_s < 60.0, "{:?} {:?}", summary.plant.excursions, summary.sessions);
}

/// The most reactive power in a range of `session`, as a share of its device's rating, that no setpoint has had.
fn unexplained_share(case: &Case, trial: &Trial, session: u32) -> f64 {
    let rows = Vec::from_iter(trial.record.assumed.iter().filter(|row| row.session == Session(session)));
    let share = |row: &&AssumedRow| {
        let device = &case.network().devices()[case.network().device_index(row.device?)?].1;
        let told = trial.record.setpoints.iter().filter(|told| told.device == device.id);
        let told_q = told.map(|told| told.setpoint.q.abs()).fold(0.0, f64::max);
        let [least, most] = row.range?.q_mvar;
        Some((most.max(-least) - told_q) / device.s_max_mva)
    };
    rows.iter().filter_map(share).reduce(f64::max).expect("some device is left out")
}

/// Its standby hears of the commit before it has caught up, and so goes by what the vote says.
#[test]
fn a_site_that_dies_just_after_its_vote_is_proved_for_its_setpoints_and_not_for_its_ratings() {
    let case = feeder(3);
    for session in [1, 2] {
        let calm = passed(&case, &on_machines(MACHINES, "")).summary.sessions.remove(session - 1);
        let after_s = calm.decided_s.unwrap() - 0.001;
        let keys = format!("who = {{ machine = 5 }}; session = {session}; after_s = {after_s}");
        let trial = passed(&case, &on_machines(MACHINES, &script(&keys, "'site_dead'")));
        assert!(unexplained_share(&case, &trial, session as u32 + 1) < 0.01, "{keys}");
    }
}

/// Its hosts see what they would if their disks were old, and a later commit had given it any setpoint.
#[test]
#[should_panic(expected = "its range is its whole rating")]
fn known_issue_a_silent_device_has_its_whole_rating_as_its_range_after_a_restart_of_the_whole_tree() {
    let recipe = Recipe { buses: 12, depth: 4, sessions: 2, start_hour: 8.0, ..Recipe::default() };
    let case = generate(&recipe).unwrap();
    let (_, device) = case.network().devices().iter().find(|(_, one)| one.q_per_p.is_none()).unwrap();
    let keys = "session = 1; after_s = 290";
    let faults = script(&format!("who = {{ devices = [{}] }}; {keys}", device.id), "'unreachable'")
        + &script(&format!("who = 'all'; {keys}; for_s = 1"), "'kill'");
    let share = unexplained_share(&case, &passed(&case, &crate::with_script(&faults)), 2);
    assert!(share < 0.01, "its range is its whole rating: {share}");
}

/// Its standby has no copy of the iterate, and goes by the devices' records.
#[test]
fn a_dark_site_s_inverters_are_known_to_have_had_their_curves() {
    let case = feeder(4).with_curves();
    let fault = script("who = { machine = 5 }; session = 1; after_s = 100", "'site_dead'");
    assert!(unexplained_share(&case, &passed(&case, &on_machines(MACHINES, &fault)), 4) < 0.01);
}

/// The silent devices elsewhere include some of hosts that it stands by for, and which have never heard it.
#[test]
fn a_site_that_is_dark_from_the_first_start_widens_no_range() {
    let case = feeder(2);
    let faults = script("who = { machine = 5 }; session = 1", "'site_cut_off'")
        + &script("who = { share = 0.2 }; session = 1", "'unreachable'");
    let trial = passed(&case, &on_machines(MACHINES, &format!("lead_in_s = 60\nfrom_boot = true\n{faults}")));
    assert_eq!([1, 2].map(|session| unexplained_share(&case, &trial, session) < 0.01), [true; 2]);
}

/// The hosts that it stands by for have never heard it, so it may be holding over. Their marks show that it does not in their devices.
#[test]
fn nor_does_it_hold_up_the_next_changeover_of_other_sites() {
    let case = feeder(2);
    let fault = script("who = { machine = 5 }; session = 1", "'site_cut_off'");
    let options = on_machines(MACHINES, &format!("lead_in_s = 60\nfrom_boot = true\n{fault}"));
    let trial = passed(&case, &Options { links: Profile::Lan, ..options });
    let told = trial.record.setpoints.iter().filter(|row| row.session == Session(2));
    let after_s = told.filter_map(|row| row.time_s).fold(0.0, f64::max) - 300.0;
    let decided_s = trial.summary.sessions[1].decided_s.unwrap();
    assert!((decided_s..decided_s + 2.0).contains(&after_s), "{after_s} s, decided after {decided_s} s");
}

/// Before the fleet's first session there is nothing that it could hold over, also in the devices that take no mark.
#[test]
fn nor_does_it_make_buffers_round_their_silent_devices() {
    let case = feeder(2);
    let faults = script("who = { machine = 5 }; session = 1", "'site_cut_off'")
        + &script("who = { share = 0.2 }; session = 1", "'unreachable'");
    let served = |more: &str| {
        let options = on_machines(MACHINES, &format!("lead_in_s = 60\nfrom_boot = true\n{faults}{more}"));
        Served::total(&passed(&case, &options).summary.served)
    };
    assert_eq!(served("").left_out, 0);
    assert!(
        served(&script("who = 'all'; session = 1", "'mistyped_number'")).left_out > 0,
        "it has no such word"
    );
}

/// They are given the first forecast again, and find no trace of its commit. But they are younger than that forecast.
#[test]
fn hosts_that_are_wiped_after_the_first_commit_still_wait_for_a_site_that_holds_it_over() {
    let (case, others) = (feeder(3), Vec::from_iter((0..MACHINES).filter(|&machine| machine != 5)));
    let faults = script("who = { machine = 5 }; session = 1; after_s = 10; for_s = 500", "'site_cut_off'")
        + &script(
            &format!("who = {{ machines = {others:?} }}; session = 1; after_s = 11; for_s = 1"),
            "'kill', disk = 'empty'",
        )
        + &script("who = 'all'; session = 1; for_s = 30", "'forecast', delivery = 'twice'");
    let summary = passed(&case, &on_machines(MACHINES, &faults)).summary;
    assert!(
        summary.sessions[1].decided_s.is_some() && summary.served[1].devices.left_out > 0,
        "{:?}",
        summary.sessions
    );
}

/// The client does not count from 1, so its devices may hold anything. The proof needs more room for that than the 1% pays for.
fn a_dark_site_on_an_unbalanced_tree_is_proved(links: Profile, within_s: f64) {
    let (buses, depth) = (3000, region_depth(3000, 1));
    let recipe = Recipe { buses, depth, sessions: 1, start_hour: 18.25, seed: 41012, ..Recipe::default() };
    let fault = script("who = { machine = 9 }; session = 1", "'site_cut_off'")
        + &script("who = 'all'; session = 1", "'mistyped_number'");
    let options = Options { links, ..on_machines(25, &format!("lead_in_s = 40\n{fault}")) };
    let case = generate_region(&recipe, 1).unwrap();
    let trial = passed(&case, &options);
    assert!(unexplained_share(&case, &trial, 1) > 0.4, "no range is a whole rating");
    let session = &trial.summary.sessions[0];
    assert!(session.decided_s.is_some_and(|after_s| after_s < within_s), "{session:?}");
}

#[test]
fn a_dark_site_on_an_unbalanced_tree_needs_none_of_the_last_resorts() {
    a_dark_site_on_an_unbalanced_tree_is_proved(Options::default().links, 22.0);
}

/// Many branches of its trunk's block are equally long. If each set off a wave, the block would soon have no slots left.
#[test]
fn blocks_prove_a_dark_site_on_an_unbalanced_tree_within_ten_seconds() {
    a_dark_site_on_an_unbalanced_tree_is_proved(Profile::Bursty, 10.0);
}

/// The home dies in the instant in which its shard is handed back, twice, so the standby starts the controllers anew each time.
#[test]
fn a_standby_that_takes_a_dark_shard_back_from_a_handover_keeps_its_devices_ranges() {
    for gap_s in [20.125, 20.825, 20.925, 21.075, 21.225, 21.55, 21.6, 21.65, 21.7, 21.75, 21.8, 22.575] {
        let keys = format!(
            "session = 1; after_s = 240; for_s = {}; flaps = {{ times = 9, gap_s = {gap_s} }}",
            56.0 - gap_s
        );
        assert_costs_only_neighbours(4, &[5], &keys, "'site_dead'");
    }
}
