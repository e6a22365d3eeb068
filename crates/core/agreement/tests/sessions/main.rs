//! Whole sessions on trees too long for the model check: when things happen, and what the buses then say.

mod tree;

use feederwide_agreement::{CostGap, Event, Failure, Intake, Phase, Reason, SLOTS};
use feederwide_model::{BusId, SessionId};
use proptest::prelude::*;
use std::time::Duration;
use tree::{Report, Tree, UNPROVED};

/// When each bus first reported something of this kind.
fn times(tree: &Tree, is_wanted: impl Fn(&Report) -> bool) -> Vec<Option<f64>> {
    let first = |bus: &tree::Bus| bus.reports.iter().find(|(_, event)| is_wanted(event)).map(|&(at, _)| at);
    tree.buses.iter().map(first).collect()
}

/// When the last bus applied `session`, if all did.
fn applied_at(tree: &Tree, session: u128) -> Option<f64> {
    let applies =
        |event: &Report| matches!(event, Event::Applied { commit, .. } if commit.session.0 == session);
    times(tree, applies).into_iter().try_fold(0.0, |last: f64, at| Some(last.max(at?)))
}

fn failed_at(tree: &Tree, session: u128, reason: Reason<&'static str>) -> Vec<Option<f64>> {
    times(tree, |event| *event == Event::Failed(Failure { session: SessionId(session), reason }))
}

fn doubters(tree: &Tree) -> usize {
    times(tree, |event| matches!(event, Event::InDoubt { .. })).into_iter().flatten().count()
}

fn distances(parents: &[usize], from: usize) -> Vec<usize> {
    let mut hops = vec![usize::MAX - 1; parents.len() + 1];
    hops[from] = 0;
    for (&parent, child) in (0..parents.len()).flat_map(|_| parents.iter().zip(1..)) {
        (hops[parent], hops[child]) = (hops[parent].min(hops[child] + 1), hops[child].min(hops[parent] + 1));
    }
    hops
}

proptest! {
    #[test]
    fn the_buses_find_the_centre_and_each_links_slack(picks in prop::collection::vec(0..4usize, 0..30)) {
        let parents: Vec<_> = picks.iter().enumerate().map(|(last, back)| last.saturating_sub(*back)).collect();
        let hops: Vec<_> = (0..=parents.len()).map(|bus| distances(&parents, bus)).collect();
        let radius_at = |bus: usize| *hops[bus].iter().max().unwrap();
        let centre = (0..hops.len()).min_by_key(|&bus| radius_at(bus)).unwrap();
        let tree = Tree::new(&parents, Duration::ZERO);

        prop_assert!((0..hops.len()).all(|bus| tree.status(bus).is_centre == (bus == centre)));
        for (&a, b) in parents.iter().zip(1..) {
            let (inner, outer) = if hops[centre][a] < hops[centre][b] { (a, b) } else { (b, a) };
            let beyond = (0..hops.len()).filter(|&bus| hops[outer][bus] < hops[inner][bus]);
            let slack = radius_at(centre) - beyond.map(|bus| hops[centre][bus]).max().unwrap();
            prop_assert_eq!(tree.agreement(outer).inward(), Some(tree.port(outer, inner)));
            prop_assert_eq!(usize::from(tree.agreement(outer).slack(tree.port(outer, inner))), slack);
            prop_assert_eq!(usize::from(tree.agreement(inner).slack(tree.port(inner, outer))), slack);
        }
    }
}

#[test]
fn a_session_takes_one_diameter_and_three_hops() {
    let tree = Tree::chain_at(201, 100.0);
    assert_eq!(applied_at(&tree, 1), Some(20.3));
    assert_eq!(doubters(&tree), 0);
}

#[test]
fn a_bus_on_its_own_commits_at_once() {
    let mut tree = Tree::chain(1);
    tree.forecast_all(1);
    assert_eq!(applied_at(&tree, 1), Some(0.0));
}

/// A chain whose first bus becomes sound `at` this time. Among 201 buses, its vote and the commit then need 20.2 s.
fn sound_at(buses: usize, at: f64, deviation: Duration) -> Tree {
    let mut tree = Tree::new(&(0..buses - 1).collect::<Vec<_>>(), deviation);
    tree.buses[0].obstacle = Some("hot");
    tree.run_session(1, at);
    tree.solve(0, None);
    tree.run_until(100.0);
    tree
}

#[test]
fn the_centre_commits_only_while_the_margin_is_left() {
    assert_eq!(applied_at(&sound_at(201, 38.7, Duration::ZERO), 1), Some(58.9));
    let late = sound_at(201, 38.9, Duration::ZERO);
    assert_eq!(
        failed_at(&late, 1, Reason::Blocked { obstacle: "hot", bus: BusId(0) }),
        vec![Some(60.0); 201]
    );
    assert_eq!(doubters(&late), 0);
}

#[test]
fn unsteady_links_widen_the_margin() {
    let deviation = Duration::from_millis(150);
    assert!(applied_at(&sound_at(201, 25.0, deviation), 1).is_some());
    assert_eq!(applied_at(&sound_at(201, 35.0, deviation), 1), None);
}

#[test]
fn a_short_tree_leaves_room_for_stalls_that_it_has_not_seen() {
    let commits = |at| applied_at(&sound_at(3, at, Duration::ZERO), 1).is_some();
    assert_eq!([49.0, 51.0].map(commits), [true, false]);
}

#[test]
fn the_deadline_runs_from_the_first_forecast_anywhere() {
    let mut tree = Tree::chain(101);
    _ = tree.forecast(0, 1);
    tree.run_until(52.0);
    tree.run_session(1, 200.0);
    assert_eq!(failed_at(&tree, 1, Reason::NoForecast(BusId(1)))[..51], [Some(60.0); 51]);
    assert_eq!(times(&tree, |event| matches!(event, Event::Released { .. })), vec![None; 101]);
}

#[test]
fn a_stale_forecast_fails_at_once_unless_it_is_older_than_the_whole_tree() {
    for (age_s, by_s, phase, reason) in
        [(100, 201.0, Phase::Failed, Reason::OutOfTime), (300, 211.0, Phase::InDoubt, Reason::Forgotten)]
    {
        let mut tree = Tree::chain(5);
        tree.run_until(200.0);
        (0..5).for_each(|bus| _ = tree.aged_forecast(bus, 1, Duration::from_secs(age_s)));
        tree.run_until(by_s);
        let statuses: Vec<_> =
            (0..5).map(|bus| tree.status(bus)).map(|status| (status.phase, status.reason)).collect();
        assert_eq!(statuses, [(phase, Some(reason)); 5]);
    }
}

/// Its successor could still commit until the deadline, if the forecast came ten seconds before its time of issue.
#[test]
fn a_centre_that_gives_up_early_shows_no_failure_while_a_commit_is_possible() {
    let mut tree = Tree::new(&Vec::from_iter(0..40), Duration::from_secs(1));
    tree.buses[20].obstacle = Some("blocked");
    tree.run_session(1, 49.0);
    assert!(tree.agreement(20).is_session_over(), "the centre has given up");
    assert!((0..=40).all(|bus| tree.status(bus).phase != Phase::Failed));
    tree.run_until(59.0);
    assert!((0..=40).all(|bus| tree.status(bus).phase != Phase::Failed));
    tree.run_until(61.0);
    assert!((0..=40).all(|bus| tree.status(bus).phase == Phase::Failed));
}

#[test]
fn every_bus_names_a_centre_without_a_forecast() {
    let mut tree = Tree::chain(21);
    tree.forecast_all_but(10, 1);
    tree.run_until(100.0);
    assert_eq!(failed_at(&tree, 1, Reason::NoForecast(BusId(10))), vec![Some(60.0); 21]);
}

#[test]
fn every_other_bus_names_one_that_stays_down() {
    for dead in [0, 4, 10] {
        let mut tree = Tree::chain(21);
        tree.crash(dead);
        tree.forecast_all_but(dead, 1);
        tree.run_until(100.0);
        let reason = Reason::Silent(BusId(dead as u64));
        assert_eq!(failed_at(&tree, 1, reason).iter().flatten().count(), 20);
        assert!((0..21).filter(|&bus| bus != dead).all(|bus| tree.status(bus).reason == Some(reason)));
    }
}

#[test]
fn a_silence_noticed_after_the_centre_gave_up_is_still_named() {
    let mut tree = Tree::chain(21);
    tree.buses[3].obstacle = Some("hot");
    tree.run_session(1, 55.0);
    tree.crash(0);
    tree.run_until(100.0);
    assert_eq!(failed_at(&tree, 1, Reason::Silent(BusId(0)))[1..], [Some(60.0); 20]);
}

#[test]
fn a_centre_that_comes_back_too_late_is_named() {
    let mut tree = Tree::chain_at(21, 0.5);
    tree.crash(10);
    tree.run_until(100.0);
    assert_eq!(doubters(&tree), 20);
    tree.restart(10);
    tree.run_until(110.0);
    assert_eq!(failed_at(&tree, 1, Reason::Silent(BusId(10))).iter().flatten().count(), 20);
}

#[test]
fn an_overtaken_session_fails_and_the_newer_one_commits() {
    let mut tree = Tree::chain(21);
    tree.forecast_all_but(3, 1);
    tree.run_until(5.0);
    tree.forecast_all(2);
    assert_eq!(tree.forecast(3, 2), Intake::Repeated);
    assert_eq!(tree.forecast(3, 1), Intake::Outdated);
    tree.run_until(100.0);
    assert!(applied_at(&tree, 2).is_some());
    assert_eq!(failed_at(&tree, 1, Reason::Superseded), vec![Some(60.0); 21]);
}

#[test]
fn a_newer_forecast_does_not_spoil_a_commit_on_its_way() {
    let mut tree = Tree::chain_at(101, 6.0);
    tree.run_session(2, 100.0);
    assert_eq!(applied_at(&tree, 1), Some(10.3));
    assert!(applied_at(&tree, 2).is_some());
}

#[test]
fn a_side_branch_saves_its_votes_for_when_they_are_needed() {
    // A chain of 201 with one more leaf beside its centre. The centre needs that leaf's vote only after 10 s.
    let mut tree = Tree::new(&(0..200).chain([99]).collect::<Vec<_>>(), Duration::ZERO);
    tree.forecast_all(1);
    for step in 1..=50 {
        tree.run_until(f64::from(step) / 10.0);
        [0, 201].into_iter().for_each(|leaf| tree.solve(leaf, None));
    }
    assert!(tree.status(0).votes > 20 && tree.status(201).votes == 2);
    tree.run_until(100.0);
    assert_eq!(applied_at(&tree, 1), Some(20.3));
}

#[test]
fn a_restless_solver_has_slots_left_at_the_end() {
    let mut tree = Tree::chain(9);
    tree.buses[4].obstacle = Some("hot");
    tree.forecast_all(1);
    for step in 1..5800 {
        tree.run_until(f64::from(step) / 100.0);
        (0..4).for_each(|bus| tree.solve(bus, None));
    }
    assert!((0..4).all(|bus| (100..usize::from(SLOTS) - 1).contains(&tree.status(bus).votes)));
}

#[test]
fn a_bus_cut_off_from_the_commit_doubts_and_then_catches_up() {
    let mut tree = Tree::chain_at(21, 1.0);
    tree.cut(2, 3);
    tree.run_until(70.0);
    let phases = [2, 3, 4].map(|bus| tree.status(bus).phase);
    assert_eq!((phases, doubters(&tree)), ([Phase::InDoubt, Phase::Released, Phase::Applied], 3));
    tree.heal();
    tree.run_until(100.0);
    assert_eq!(applied_at(&tree, 1), Some(70.5));
}

#[test]
fn any_one_bus_can_restart_at_any_time_and_the_session_commits() {
    for (bus, tenths) in (0..9).flat_map(|bus| (0..12).map(move |tenths| (bus, tenths))) {
        let mut tree = Tree::chain_at(9, f64::from(tenths) / 10.0);
        tree.crash(bus);
        tree.run_until(3.0);
        tree.restart(bus);
        tree.run_until(5.0);
        assert!(applied_at(&tree, 1).is_some(), "bus {bus} at {tenths}00 ms");
        assert!(tree.status(bus).age >= Some(Duration::from_secs(5)));
    }
}

#[test]
fn a_wiped_bus_withdraws_the_vote_that_it_cannot_honour() {
    let mut tree = Tree::chain(9);
    tree.buses[8].obstacle = Some("hot");
    tree.run_session(1, 1.0);
    tree.wipe(1);
    tree.restart(1);
    tree.run_until(2.0);
    tree.solve(8, None);
    tree.run_until(10.0);
    assert_eq!(tree.status(4).commit, None);
    _ = tree.forecast(1, 1);
    tree.run_until(20.0);
    assert!(applied_at(&tree, 1).is_some());
}

#[test]
fn a_bus_wiped_after_a_commit_stays_under_local_control_until_the_next() {
    let mut tree = Tree::chain_at(5, 10.0);
    tree.wipe(1);
    tree.restart(1);
    tree.run_until(100.0);
    assert_eq!([0, 1].map(|bus| tree.status(bus).phase), [Phase::Applied, Phase::LocalControl]);
    tree.run_session(2, 110.0);
    assert!(applied_at(&tree, 2).is_some());
}

#[test]
fn a_commit_gets_past_a_bus_that_was_wiped_after_voting() {
    let mut tree = Tree::chain_at(21, 1.0);
    tree.wipe(4);
    tree.run_until(3.0);
    tree.restart(4);
    tree.run_until(10.0);
    let unapplied: Vec<_> = (0..21).filter(|&bus| tree.status(bus).phase != Phase::Applied).collect();
    assert_eq!(unapplied, [4]);
}

#[test]
fn a_centre_that_restarts_with_a_neighbour_decides_only_if_it_cannot_have_decided() {
    for (has_voted, phase) in [(false, Phase::Applied), (true, Phase::InDoubt)] {
        let mut tree = Tree::chain(9);
        tree.buses[4].obstacle = Some("hot");
        tree.buses[8].obstacle = (!has_voted).then_some("hot");
        tree.run_session(1, 2.0);
        [4, 5].into_iter().for_each(|bus| tree.crash(bus));
        [4, 5].into_iter().for_each(|bus| tree.restart(bus));
        tree.run_until(4.0);
        [4, 8].into_iter().for_each(|bus| tree.solve(bus, None));
        tree.run_until(100.0);
        assert_eq!(
            (tree.status(0).phase, tree.status(0).reason),
            (phase, has_voted.then_some(Reason::Forgotten))
        );
        tree.run_session(2, 110.0);
        assert!(applied_at(&tree, 2).is_some());
    }
}

/// What each bus has put on record of `session`, in order.
fn recorded(tree: &Tree, session: u128) -> Vec<Vec<&'static str>> {
    let name = |(_, event): &(f64, Report)| match *event {
        Event::Forecast(SessionId(number)) => (number == session).then_some("forecast"),
        Event::Failed(failure) => (failure.session.0 == session).then_some("failed"),
        Event::InDoubt { session: SessionId(number), .. } => (number == session).then_some("in doubt"),
        _ => None,
    };
    tree.buses.iter().map(|bus| bus.reports.iter().filter_map(name).collect()).collect()
}

#[test]
fn a_bus_that_cannot_catch_up_answers_for_a_forecast_if_one_neighbour_has_stayed_up() {
    let mut tree = Tree::chain_at(5, 10.0);
    [0, 1, 2].into_iter().for_each(|bus| tree.crash(bus));
    [0, 2].into_iter().for_each(|bus| tree.restart(bus));
    tree.run_until(11.0);
    tree.forecast_all_but(1, 2);
    assert_eq!(recorded(&tree, 2)[2], ["forecast"]);
    tree.run_until(100.0);
    assert!(!tree.agreement(2).is_caught_up());
    assert_eq!([0, 2].map(|bus| tree.status(bus).phase), [Phase::InDoubt, Phase::Failed]);
    assert_eq!(failed_at(&tree, 2, Reason::Silent(BusId(1)))[2], Some(71.0));
    assert_eq!(recorded(&tree, 2)[0], ["forecast", "in doubt"], "bus 0 has heard from nobody");
}

/// The centre does not hear bus 2 release for session 1. Both restart in session 2, in which the ends have voted.
#[test]
fn a_changeover_behind_a_session_in_doubt_is_finished_if_each_restarted_bus_is_next_to_a_survivor() {
    let released_s =
        times(&Tree::chain_at(4, 10.0), |event| matches!(event, Event::Released { .. }))[2].unwrap();
    let mut tree = Tree::chain_at(4, released_s + 0.05);
    tree.cut(1, 2);
    tree.run_until(10.0);
    tree.run_session(2, 20.0);
    [1, 2].into_iter().for_each(|bus| tree.crash(bus));
    tree.heal();
    assert_eq!(applied_at(&tree, 1), None);
    [1, 2].into_iter().for_each(|bus| tree.restart(bus));
    tree.run_until(100.0);
    assert_eq!(tree.status(0).phase, Phase::InDoubt);
    assert!(applied_at(&tree, 1).is_some(), "the changeover is unfinished");
}

#[test]
fn a_forecast_that_is_older_than_every_bus_is_on_record_and_in_doubt() {
    for (is_on_disk, is_sent_again, down_s) in [(false, true, 47.0), (true, true, 47.0), (true, false, 1.0)] {
        let mut tree = Tree::chain(5);
        (0..5).filter(|_| is_on_disk).for_each(|bus| tree.save_forecast(bus, 1));
        (0..5).for_each(|bus| tree.crash(bus));
        tree.run_until(down_s);
        (0..5).for_each(|bus| tree.restart(bus));
        (0..5)
            .filter(|_| is_sent_again)
            .for_each(|bus| _ = tree.aged_forecast(bus, 1, Duration::from_secs(47)));
        tree.run_until(60.0);
        assert_eq!(recorded(&tree, 1), [["forecast", "in doubt"]; 5]);
    }
}

/// Bus 0 never gets the forecast, so only the stamp of its boot can tell the others whether the session can have been committed.
#[test]
fn a_forecast_from_before_the_boot_has_failed_if_any_bus_has_stayed_up() {
    for (restarted, outcome) in [(0..3, "in doubt"), (1..3, "failed")] {
        let mut tree = Tree::chain(3);
        tree.run_until(10.0);
        restarted.clone().for_each(|bus| tree.crash(bus));
        tree.run_until(57.0);
        restarted.for_each(|bus| tree.restart(bus));
        (1..3).for_each(|bus| _ = tree.aged_forecast(bus, 1, Duration::from_secs(47)));
        tree.run_until(70.0);
        assert_eq!(recorded(&tree, 1)[1..], [["forecast", outcome]; 2]);
    }
}

/// As when a second copy of bus 0 has had the forecast too, and takes over after the first has voted.
#[test]
fn a_neighbour_that_saw_a_vote_outweighs_a_forecast_that_looks_new() {
    let mut tree = Tree::chain(9);
    tree.buses[8].obstacle = Some("hot");
    tree.run_session(1, 1.0);
    tree.wipe(0);
    tree.restart(0);
    tree.buses[0].obstacle = Some("hot");
    _ = tree.forecast(0, 1);
    tree.run_until(2.0);
    tree.cut(0, 1);
    tree.run_until(100.0);
    assert!(!recorded(&tree, 1)[0].contains(&"failed"));
}

/// Its wall clock is behind and its monotonic clock has jumped, so that an old forecast looks newer than its boot.
#[test]
fn a_vote_on_a_restarted_neighbours_disk_outweighs_a_forecast_that_looks_new() {
    let mut tree = Tree::chain_at(3, 10.0);
    [0, 1].into_iter().for_each(|bus| tree.crash(bus));
    tree.wipe(2);
    tree.buses[2].obstacle = Some("hot");
    (0..3).for_each(|bus| tree.restart(bus));
    _ = tree.forecast(2, 1);
    tree.buses[2].has_full_disk = true;
    tree.run_until(100.0);
    assert!(applied_at(&tree, 1).is_some() && !recorded(&tree, 1)[2].contains(&"failed"));
}

/// A chain whose centre has setpoints that are safe but unproved, after this many seconds of a session.
fn unproved_until(buses: usize, seconds: f64) -> Tree {
    let mut tree = Tree::chain(buses);
    tree.solve(buses / 2, Some(UNPROVED));
    tree.run_session(1, seconds);
    tree
}

fn gaps(tree: &Tree) -> Vec<Option<f64>> {
    (0..tree.buses.len())
        .map(|bus| tree.status(bus).commit.unwrap().unproved.and_then(CostGap::share))
        .collect()
}

#[test]
fn unproved_setpoints_are_committed_as_late_as_is_safe_and_every_bus_knows_their_gap() {
    for buses in [3, 301] {
        let tree = unproved_until(buses, 61.0);
        let lead_s = tree.status(buses / 2).lead.as_secs_f64();
        let decided_s = times(&tree, |event| matches!(event, Event::Decided(_)))[buses / 2].unwrap();
        assert!((57.5..58.5).contains(&(decided_s + lead_s)), "{decided_s} + {lead_s}");
        assert!(applied_at(&tree, 1).unwrap() < 60.0);
        assert_eq!(gaps(&tree), vec![Some(0.25); buses]);
    }
}

#[test]
fn a_proof_that_comes_before_the_last_resort_is_committed_unmarked() {
    let mut tree = unproved_until(3, 47.0);
    tree.solve(1, None);
    tree.run_until(47.9);
    assert_eq!(gaps(&tree), [None; 3]);
}

#[test]
fn setpoints_that_have_become_unsafe_are_no_last_resort() {
    let mut tree = unproved_until(3, 47.0);
    tree.solve(1, Some("unsafe"));
    tree.run_until(61.0);
    let reason = Reason::Blocked { obstacle: "unsafe", bus: BusId(1) };
    assert!(failed_at(&tree, 1, reason).iter().all(Option::is_some));
}
