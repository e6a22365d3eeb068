//! What restarts and lost disks must not do to a commit.

use crate::{at_bus, events, passed, script, with_script};
use feederwide_channel::Profile;
use feederwide_grid::Case;
use feederwide_grid::generate::{Recipe, Shape, generate};
use feederwide_model::Session;
use feederwide_record::{EventRow, Kind, Record};
use feederwide_sim::Options;
use std::collections::BTreeSet;

fn chain(buses: usize, sessions: usize) -> Case {
    let shape = Shape::Chain;
    generate(&Recipe { buses, depth: buses - 1, shape, sessions, start_hour: 12.0, ..Recipe::default() })
        .unwrap()
}

/// The records of some seeds, each of which passes every check.
fn records(case: &Case, faults: &[String]) -> impl Iterator<Item = Record> {
    let options = Options { links: Profile::Bursty, ..with_script(&faults.concat()) };
    (1..=5).map(move |seed| passed(case, &Options { seed, ..options.clone() }).record)
}

fn in_second_session(record: &Record, kind: Kind) -> impl Iterator<Item = &EventRow> {
    events(record, kind).filter(|row| row.session == Some(Session(2)))
}

fn assert_second_commit_is_not_disowned(case: &Case, faults: &[String]) {
    for record in records(case, faults) {
        assert!(in_second_session(&record, Kind::Release).count() > 0);
        assert_eq!(in_second_session(&record, Kind::Failed).count(), 0);
    }
}

const WIPE: &str = "'kill', disk = 'empty'";
const OPEN_SWITCH: &str = "'old_bundle', change = 'switch', is_forced = true";

/// Buses 0 and 1 commit behind a cut and lose their disks. For 10 s they then take themselves for the whole tree.
#[test]
fn a_search_of_part_of_the_tree_does_not_let_the_centre_decide_again() {
    let faults = [
        at_bus(1, "session = 2; on = 'converged'; for_s = 8", "'cut', neighbour = 2, direction = 'out'"),
        at_bus("0, 1", "session = 2; after_s = 3; for_s = 2", WIPE),
        at_bus(1, "session = 2; after_s = 4; for_s = 11", OPEN_SWITCH),
    ];
    for record in records(&chain(4, 3), &faults) {
        let releases = in_second_session(&record, Kind::Release);
        assert_eq!(BTreeSet::from_iter(releases.map(|row| row.candidate)).len(), 1);
    }
}

/// The leaves take the decision and lose their disks, while the centre hears nothing.
#[test]
fn a_forgotten_session_stays_so_when_the_tree_changes_and_changes_back() {
    let faults = [
        script("session = 2; on = 'converged'; for_s = 70; who = 'centre'", "'cut', direction = 'in'"),
        at_bus("0, 2", "session = 2; after_s = 10; for_s = 2", WIPE),
        at_bus(
            2,
            "session = 2; after_s = 200; for_s = 110",
            "'old_bundle', change = 'limit', is_forced = true",
        ),
        script("session = 3; for_s = 20; who = 'centre'", "'forecast', delivery = 'late'"),
    ];
    assert_second_commit_is_not_disowned(&chain(3, 4), &faults);
}

fn assert_nothing_is_dropped(options: &Options) {
    let record = passed(&chain(8, 3), options).record;
    let applied_s = |bus| in_second_session(&record, Kind::Apply).find(|row| row.bus == bus).unwrap().time_s;
    assert!(
        in_second_session(&record, Kind::Release).all(|row| row.time_s <= applied_s(row.bus)),
        "released again"
    );
    assert_eq!(record.fallbacks, []);
}

#[test]
fn buses_that_lose_their_disks_together_leave_their_setpoints_in_force() {
    for buses in ["3", "5, 6, 7", "0, 1, 2, 3, 4, 5, 6"] {
        assert_nothing_is_dropped(&with_script(&at_bus(
            buses,
            "session = 2; after_s = 100; for_s = 2",
            WIPE,
        )));
    }
}

#[test]
fn a_bus_that_loses_its_disk_as_it_applies_leaves_its_setpoints_in_force() {
    let unheard = at_bus(7, "session = 2; on = 'release'; for_s = 1", "'cut', direction = 'out'");
    let wiped = at_bus(7, "session = 2; on = 'apply'; for_s = 2", WIPE);
    assert_nothing_is_dropped(&with_script(&(unheard + &wiped)));
}

/// Bus 6 has heard bus 7 release, but has not saved that, since bus 5 does not hear it.
#[test]
#[should_panic(expected = "released again")]
fn known_issue_a_bus_that_loses_its_disk_as_its_waiting_neighbour_restarts_drops_its_setpoints() {
    let faults = [
        at_bus(6, "session = 2; on = 'release'; for_s = 40", "'cut', neighbour = 5, direction = 'out'"),
        at_bus(6, "session = 2; on = 'release'; after_s = 10; for_s = 2", "'kill'"),
        at_bus(7, "session = 2; on = 'apply'; after_s = 10; for_s = 2", WIPE),
    ];
    assert_nothing_is_dropped(&with_script(&faults.concat()));
}

#[test]
fn a_bus_that_is_killed_as_it_applies_leaves_its_setpoints_in_force() {
    for bus in 0..8 {
        let unheard = at_bus(bus, "session = 2; on = 'release'; for_s = 1", "'cut', direction = 'out'");
        let killed = at_bus(bus, "session = 2; on = 'apply'; for_s = 2", "'kill', disk = 'power_loss'");
        assert_nothing_is_dropped(&with_script(&(unheard + &killed)));
    }
}

/// The second session's commit has got half way to the ends of the chain, and then every controller is down for `for_s`.
/// Nobody can tell the disks from old ones, so no bus goes on with that changeover.
#[test]
fn a_tree_that_restarts_in_a_changeover_changes_nothing_until_the_next_commit() {
    assert_nothing_changes_after_a_restart_in_a_changeover(Options::default());
}

#[test]
fn nor_does_one_whose_hosts_have_direct_links() {
    let layout = feederwide_channel::LinkLayout::Real;
    assert_nothing_changes_after_a_restart_in_a_changeover(Options {
        layout,
        machines: Some(4),
        ..Options::default()
    });
}

fn assert_nothing_changes_after_a_restart_in_a_changeover(options: Options) {
    let case = chain(12, 3);
    let calm = passed(&case, &options).record;
    let after_s = in_second_session(&calm, Kind::Release).nth(6).unwrap().time_s - 300.0;
    for for_s in [3.0, 12.0, 25.0] {
        let kill =
            script(&format!("session = 2; who = 'all'; after_s = {after_s}; for_s = {for_s}"), "'kill'");
        let trial = passed(&case, &Options { faults: with_script(&kill).faults, ..options.clone() });
        let changes = [Kind::Release, Kind::Apply].map(|kind| in_second_session(&trial.record, kind));
        assert!(changes.into_iter().flatten().all(|row| row.time_s < 300.0 + after_s + for_s));
        assert_eq!(trial.summary.sessions[2].outcome, feederwide_sim::Verdict::Applied);
    }
}

/// Every bus restarts, and then hears nobody until long after the deadline.
#[test]
fn a_session_that_only_joining_buses_knew_of_is_reported_in_time() {
    let faults = [
        script("session = 1; who = 'all'; after_s = 290; for_s = 500", "'cut'"),
        script("session = 1; who = 'all'; after_s = 295; for_s = 1", "'kill'"),
    ];
    let record = passed(&chain(4, 4), &with_script(&faults.concat())).record;
    assert_eq!(in_second_session(&record, Kind::InDoubt).filter(|row| row.time_s < 361.0).count(), 4);
}

#[test]
fn one_slow_commit_does_not_cost_a_deep_tree_its_next_session() {
    let recipe = Recipe {
        buses: 200,
        depth: 199,
        shape: Shape::Chain,
        sessions: 3,
        start_hour: 2.0,
        ..Recipe::default()
    };
    let (case, slow) = (generate(&recipe).unwrap(), "'delay', by_s = 2.4, jitter_s = 1");
    let after_s = crate::unchecked(&case, &Options::default()).1.sessions[1].decided_s.unwrap() + 1.0;
    let fault = script(&format!("session = 2; who = 'all'; after_s = {after_s}; for_s = 250"), slow);
    assert_eq!(
        crate::unchecked(&case, &with_script(&fault)).1.sessions[2].reason,
        None,
        "the centre gave up early"
    );
}

/// Both clocks of every machine stand still from just after the forecast.
#[test]
#[should_panic(expected = "after its forecast was issued")]
fn known_issue_a_tree_whose_clocks_all_stand_still_commits_late() {
    let stop = |effect| script("session = 2; who = 'all'; after_s = 0.01; for_s = 100", effect);
    let behind =
        script("session = 2; who = 'all'; after_s = 0.01; for_s = 200", "'wall_clock', ahead_s = -100");
    passed(
        &chain(4, 3),
        &with_script(&[stop("'pause'"), stop("'clock_step', by_s = -100"), behind].concat()),
    );
}

/// Only the paused bus 3 recalls the commit. The others have saved an old bundle's tree as theirs.
#[test]
fn a_commit_that_is_set_aside_does_not_look_passed_over() {
    let faults = [
        at_bus(3, "session = 2; after_s = 5; for_s = 400", "'pause'"),
        at_bus("0, 1, 2", "session = 2; after_s = 6; for_s = 2", WIPE),
        at_bus("0, 1, 2", "session = 2; after_s = 70; for_s = 10", OPEN_SWITCH),
    ];
    assert_second_commit_is_not_disowned(&chain(4, 4), &faults);
}

/// Before the time of issue, just after it, and at the commit whenever that comes. The hosts' clocks may be a little behind.
#[test]
fn a_tree_that_loses_every_disk_commits_a_session_once_although_the_clients_clock_is_ahead() {
    let early = script("session = 2; who = 'all'", "'wrong_issue_time', ahead_s = 8");
    let behind = script("session = 1; who = 'all'; after_s = 100", "'wall_clock', ahead_s = -1.5");
    let one_ahead = script("session = 1; who = 'centre'; after_s = 100", "'wall_clock', ahead_s = 2.5");
    let case = crate::sunny(12, 4, 3);
    for clocks in ["", &behind, &one_ahead] {
        for when in ["after_s = 3", "after_s = 6.5", "after_s = 8.5", "on = 'apply'; after_s = 0.5"] {
            let wipe =
                script(&format!("session = 2; who = 'all'; {when}; for_s = 1"), "'kill', disk = 'empty'");
            passed(&case, &Options { links: Profile::Lan, ..with_script(&format!("{early}{clocks}{wipe}")) });
        }
    }
}

/// The forecast says that it is older than every boot.
#[test]
fn verify_accepts_doubt_of_a_forecast_that_is_dated_before_the_fleets_start() {
    let backdated = script("session = 1; who = 'all'; for_s = 1", "'wrong_issue_time', ahead_s = -30");
    passed(&crate::sunny(12, 4, 2), &Options { links: Profile::Lan, ..with_script(&backdated) });
}

#[test]
fn verify_accepts_doubt_of_a_forecast_that_is_dated_before_a_restart_of_the_whole_tree() {
    let faults = script("session = 1; who = 'all'; after_s = 280; for_s = 5", "'kill'")
        + &script("session = 2; who = 'all'", "'wrong_issue_time', ahead_s = -30");
    assert_eq!(passed(&crate::sunny(12, 4, 3), &with_script(&faults)).summary.sessions[1].in_doubt, 12);
}

/// Four machines of five are paused with their clocks, which stay behind through sessions 3 and 4.
#[test]
fn clocks_that_are_mostly_behind_cost_only_the_sessions_until_they_are_set() {
    let pause = |machine: u32| {
        let (keys, by_s) =
            (format!("session = 2; who = {{ machine = {machine} }}; after_s = 100"), 15 + 5 * machine);
        script(&format!("{keys}; for_s = {by_s}"), "'pause'")
            + &script(&format!("{keys}; for_s = {by_s}"), &format!("'clock_step', by_s = -{by_s}"))
            + &script(&format!("{keys}; for_s = 700"), &format!("'wall_clock', ahead_s = -{by_s}"))
    };
    let wipe = script("session = 3; who = { machine = 1 }; after_s = 100; for_s = 5", WIPE);
    let faults = String::from_iter((0..4).map(pause)) + &wipe;
    for failover in [false, true] {
        let options = Options { failover, ..crate::on_machines(5, &faults) };
        let trial = feederwide_sim::trial(&crate::sunny(12, 4, 5), &options).unwrap();
        assert!(trial.findings.is_empty(), "{:?}", trial.findings);
        let applied = trial.summary.sessions.iter().map(|session| session.decided_s.is_some());
        assert_eq!(Vec::from_iter(applied), [true, true, false, false, true]);
    }
}
