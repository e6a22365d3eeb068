//! Machines that fail, and the standbys that take over.

use crate::{
    at_bus, checked, clean_sweep, endings, events, on_machines, on_threads, passed, record_of, script, sunny,
    unchecked, verdicts, with_plant, with_script,
};
use feederwide_controller::Action;
use feederwide_grid::progress::UNWATCHED;
use feederwide_record::Kind;
use feederwide_sim::Verdict::{Applied, Failed};
use feederwide_sim::{
    Bug, Faults, MachineStatus, Options, Summary, Trial, Verdict, record_in_view, small_failover_scenario,
    trial,
};
use std::collections::{BTreeMap, BTreeSet};

const MACHINES: usize = 20;

fn with_standbys(script: &str) -> Options {
    on_machines(MACHINES, script)
}

/// A script with a fault at one machine.
fn fault(machine: usize, keys: &str, kind: &str) -> String {
    script(&format!("who = {{ machine = {machine} }}; {keys}"), kind)
}

fn kill_for_good(machines: impl IntoIterator<Item = usize>) -> String {
    machines.into_iter().map(|machine| fault(machine, "session = 2", "'kill'")).collect()
}

/// How three sessions end, in a run that passes every check.
fn endings_with(script: &str) -> Vec<Verdict> {
    endings(&sunny(100, 20, 3), &with_standbys(script))
}

/// Each takeover as its shard's home and its new host.
fn takeovers(summary: &Summary) -> Vec<(u32, u32)> {
    summary.takeovers.iter().map(|takeover| (takeover.home.0, takeover.host.0)).collect()
}

#[test]
fn a_dead_machine_stops_its_tree_only_without_standbys() {
    let (case, options) = (sunny(100, 20, 3), with_standbys(&kill_for_good([7])));
    assert_eq!(endings(&case, &options), [Applied; 3]);
    let (_, alone) = unchecked(&case, &Options { failover: false, ..options });
    assert_eq!(verdicts(&alone.sessions), [Applied, Failed, Failed]);
}

#[test]
fn a_machine_that_fails_in_any_way_is_replaced_within_the_session_and_gets_its_buses_back() {
    let case = sunny(100, 20, 3);
    let ways =
        ["'kill', disk = 'empty'", "'pause'", "'cut'", "'cut', direction = 'in'", "'cut', direction = 'out'"];
    for way in ways {
        let script = fault(7, "session = 2; after_s = 0.5; for_s = 100", way);
        let summary = passed(&case, &with_standbys(&script)).summary;
        assert_eq!(verdicts(&summary.sessions), [Applied; 3], "{way}");
        assert_eq!(takeovers(&summary), [(7, 9), (7, 7)], "{way}");
    }
}

/// The vote that is committed may have been cast an instant before the death.
#[test]
fn a_machine_that_dies_just_after_voting_leaves_its_votes_with_its_standby() {
    let case = sunny(100, 20, 2);
    let script = &fault(7, "session = 2; on = 'release'", "'kill'");
    assert_eq!(endings(&case, &with_standbys(script)), [Applied; 2]);

    // Saves that the simulator cannot copy stand for copies that never arrive.
    fn garble_votes(_: &feederwide_model::Site, actions: &mut Vec<Action>) {
        for action in actions {
            if let Action::Save { record, slot, .. } = action
                && slot.is_of_agreement()
            {
                record.clear();
            }
        }
    }
    let without_copies = Options { bug: Some(Bug::Actions(garble_votes)), ..with_standbys(script) };
    assert_ne!(verdicts(&unchecked(&case, &without_copies).1.sessions), [Applied; 2]);
}

/// The first standby gets no copy at all from the home, so it has only what the other standbys pass on.
#[test]
fn votes_whose_copies_missed_one_standby_come_from_the_others() {
    let script = fault(7, "session = 2", "'cut_path', machine = 9")
        + &fault(7, "session = 2; on = 'release'", "'kill'");
    let (_, summary) = unchecked(&sunny(100, 20, 2), &with_standbys(&script));
    assert_eq!((verdicts(&summary.sessions), takeovers(&summary)), (vec![Applied; 2], vec![(7, 9)]));
}

#[test]
fn a_home_and_two_of_its_standbys_may_die_together() {
    assert_eq!(endings_with(&kill_for_good([7, 9, 1])), [Applied; 3]);
}

#[test]
fn a_cut_between_two_live_machines_costs_no_session_and_no_takeover() {
    let case = sunny(100, 20, 7);
    // Among three or four, the only standby of one side may be the far end of the cut.
    for machines in [3, 4, MACHINES] {
        for way in ["both", "in", "out"] {
            let script = fault(1, "session = 2; after_s = 0.5", &format!("'cut_path', direction = '{way}'"));
            let (_, summary) = unchecked(&case, &on_machines(machines, &script));
            assert_eq!(verdicts(&summary.sessions), [Applied; 7], "{machines} machines, {way}");
            assert_eq!(takeovers(&summary), [], "{machines} machines, {way}");
        }
    }
}

/// It dies while the votes come in, as it decides, as the decision leaves it, and when that has come back.
#[test]
fn a_session_outlives_the_centres_machine() {
    let case = sunny(100, 20, 2);
    let after_deciding =
        [0.0, 0.01, 0.1, 0.2, 0.4].map(|after_s| format!("on = 'converged'\nafter_s = {after_s}"));
    for when in after_deciding.iter().map(String::as_str).chain(["after_s = 1.5", "on = 'decide'"]) {
        let script = script(&format!("session = 2; who = 'centre'; {when}"), "'kill', disk = 'empty'");
        assert_eq!(endings(&case, &on_machines(8, &script)), [Applied; 2], "{when}");
    }
}

#[test]
fn six_adjacent_machines_may_die_together() {
    assert_eq!(endings_with(&kill_for_good(5..11)), [Applied; 3]);
}

#[test]
fn a_shard_without_a_majority_stops_and_its_tree_fails_safely() {
    // These are four of the group of machine 8, which is itself alive.
    let trial = trial(&sunny(100, 20, 3), &with_standbys(&kill_for_good([2, 6, 12, 14]))).unwrap();
    assert!(trial.findings.iter().all(|finding| matches!(finding, feederwide_sim::Finding::NoRecovery(..))));
    assert_eq!(trial.summary.sessions[2].outcome, Failed);
}

#[test]
fn loss_and_delay_alone_never_cost_a_lease() {
    for links in ["field", "uniform", "bursty", "radio"] {
        let options = Options { links: links.parse().unwrap(), faults: Faults::None, ..with_standbys("") };
        let (record, summary) = unchecked(&sunny(40, 8, 6), &options);
        assert_eq!(takeovers(&summary), [], "{links}");
        assert_eq!(events(&record, Kind::Crash).count(), 0, "{links}");
    }
}

#[test]
fn one_seed_gives_one_record_whatever_the_threads() {
    let (case, options) = (sunny(300, 20, 2), on_machines(40, &kill_for_good([7, 20])));
    let on = |threads| on_threads(threads, || unchecked(&case, &options));
    assert!(on(1) == on(4));
}

#[test]
fn a_short_sweep_with_standbys_finds_nothing() {
    let totals = clean_sweep(0..200, small_failover_scenario);
    assert!(totals.applied > 600 && totals.takeovers > 200, "{totals:?}");
}

#[test]
fn a_viewer_sees_the_takeover_and_does_not_change_the_run() {
    let (case, folder) = (sunny(100, 20, 3), tempfile::tempdir().unwrap());
    let options = with_standbys(&kill_for_good([7]));
    // The numbers of live machines and of running controllers.
    let mut seen = Vec::new();
    let mut viewer = |_, machines: BTreeMap<_, MachineStatus>| {
        seen.push((machines.len(), machines.values().map(|machine| machine.buses.len()).sum::<usize>()));
    };
    let viewed = record_in_view(&case, &options, folder.path(), UNWATCHED, Some(&mut viewer)).unwrap();
    assert_eq!(viewed, with_plant(&case, &options).0);
    seen.dedup();
    assert!(matches!(seen[..], [.., (20, 100), (19, 90..100), (19, 100)]), "{seen:?}");
}

/// The takeovers of a run of three sessions that passes every check, and how its sessions ended.
fn takeovers_and_verdicts(script: &str) -> (Vec<(u32, u32)>, Vec<Verdict>) {
    let Trial { record, summary, .. } = passed(&sunny(100, 20, 3), &with_standbys(script));
    assert_eq!(record.fallbacks.len(), 0, "every device keeps its setpoints");
    (takeovers(&summary), verdicts(&summary.sessions))
}

#[test]
fn a_machine_whose_disk_fails_hands_over_within_the_session_and_gets_its_buses_back_only_once_it_works() {
    for kind in ["'disk_full'", "'disk_slow', sync_s = 5"] {
        let script = fault(7, "session = 1\nafter_s = 200\nfor_s = 500", kind);
        assert_eq!(takeovers_and_verdicts(&script), (vec![(7, 9), (7, 7)], vec![Applied; 3]), "{kind}");
    }
}

#[test]
fn a_standby_whose_disk_is_full_leaves_a_takeover_to_the_next() {
    let script = fault(9, "session = 1\nafter_s = 200", "'disk_full'")
        + &fault(7, "session = 2\nafter_s = 100", "'kill'");
    assert_eq!(takeovers_and_verdicts(&script), (vec![(9, 11), (7, 1)], vec![Applied; 3]));
}

#[test]
fn a_standby_hands_back_although_its_disk_is_full_or_it_is_cut_from_the_shards_neighbours() {
    let away = fault(7, "session = 1; after_s = 100; for_s = 100", "'kill'");
    let later = |kind: &str| fault(9, "session = 1; after_s = 150", kind);
    let cuts = [6, 8].map(|machine| later(&format!("'cut_path', machine = {machine}"))).concat();
    for trouble in [later("'disk_full'"), cuts] {
        let (_, summary) = unchecked(&sunny(100, 20, 2), &with_standbys(&(away.clone() + &trouble)));
        assert_eq!(takeovers(&summary).iter().rfind(|(home, _)| *home == 7), Some(&(7, 7)), "{trouble}");
    }
}

/// Of its group of seven, the home hears only two standbys for 200 s.
#[test]
fn a_home_gets_its_buses_back_only_once_it_hears_a_majority() {
    let cut = |machine| {
        fault(7, "session = 1; after_s = 50; for_s = 200", &format!("'cut_path', machine = {machine}"))
    };
    let script = [5, 13, 15, 19].map(cut).concat();
    assert_eq!(takeovers_and_verdicts(&script), (vec![(7, 9), (7, 7)], vec![Applied; 3]));
}

#[test]
fn a_home_gets_its_buses_back_only_once_it_has_the_new_bundle() {
    let script = fault(7, "session = 1\nafter_s = 100\nfor_s = 100", "'kill'")
        + &fault(7, "session = 1\nafter_s = 150\nfor_s = 300", "'old_bundle'");
    assert_eq!(takeovers_and_verdicts(&script), (vec![(7, 9), (7, 7)], vec![Applied; 3]));
}

#[test]
fn a_running_home_refuses_an_older_bundle_even_during_a_session() {
    let script = fault(7, "session = 2\nafter_s = 2\nfor_s = 200", "'old_bundle'");
    assert_eq!(takeovers_and_verdicts(&script), (vec![], vec![Applied; 3]));
}

#[test]
fn a_running_home_whose_bundle_is_behind_leaves_its_buses_to_a_standby() {
    let script = fault(7, "session = 1\nafter_s = 280\nfor_s = 200", "'old_bundle', is_forced = true");
    assert_eq!(takeovers_and_verdicts(&script), (vec![(7, 9), (7, 7)], vec![Applied; 3]));
}

#[test]
fn a_mistyped_number_or_switching_costs_at_most_its_own_session() {
    let typo = &script("session = 2; who = 'all'", "'mistyped_number'");
    let again = &script("session = 2; for_s = 1; who = 'all'", "'forecast', delivery = 'twice'");
    let switch = |after_s: f64| {
        script(&format!("session = 2; after_s = {after_s}; for_s = 100; who = 'centre'"), "'switch'")
    };
    let takeover = fault(7, "session = 2\nafter_s = 250", "'kill'");
    let scripts = [
        (typo.to_owned() + &takeover, Applied),
        (typo.to_owned() + again + &takeover, Applied),
        (typo.to_owned() + again + &fault(7, "session = 2\nafter_s = 0.5", "'kill'"), Applied),
        (switch(0.4), Failed),
        (switch(100.0), Applied),
    ];
    for (script, second) in scripts {
        assert_eq!(endings_with(&script), [Applied, second, Applied], "{script}");
    }
    // Without a fault the decision comes after 0.5 to 1.5 s, as the links' delays fall. Only one from before the switch may stand.
    for after_s in [0.6, 0.8, 1.0] {
        let sessions = checked(&sunny(100, 20, 3), &with_standbys(&switch(after_s)));
        assert_eq!([sessions[0].outcome, sessions[2].outcome], [Applied; 2], "{after_s}");
        let was_decided = sessions[1].decided_s.is_some_and(|decided_s| decided_s < after_s);
        assert_eq!(sessions[1].outcome == Failed, !was_decided, "{after_s}");
    }
}

#[test]
fn nothing_commits_while_the_home_and_all_its_standbys_have_bundles_for_another_network() {
    let script = script("session = 1; who = 'centre'; after_s = 100; for_s = 350", "'switch'")
        + &script("session = 1; who = 'centre'; after_s = 200", "'kill'");
    assert_eq!(endings_with(&script), [Applied, Failed, Applied]);
}

/// Machine 0 gains leases before the forecast, but its controllers wait for its disk. The others restart after it.
#[test]
fn a_shard_that_has_waited_for_its_disk_since_before_a_forecast_knows_that_it_has_not_voted() {
    let full = |machine| fault(machine, "session = 1\nafter_s = 100\nfor_s = 255", "'disk_full'");
    let kill = |machine, when| fault(machine, &format!("{when}\nfor_s = 15"), "'kill'");
    let script = [0, 1, 2].map(full).concat()
        + &kill(0, "session = 1\nafter_s = 120")
        + &kill(1, "session = 1\nafter_s = 200")
        + &kill(2, "session = 2\nafter_s = 2");
    let case = sunny(30, 6, 3);
    let doubts = (1..=16).filter_map(|seed| {
        let Trial { record, summary, .. } = passed(&case, &Options { seed, ..on_machines(3, &script) });
        assert_eq!(verdicts(&summary.sessions), [Applied, Failed, Applied]);
        let buses = |kind| {
            let rows = events(&record, kind).filter(|row| (300.0..400.0).contains(&row.time_s));
            BTreeSet::from_iter(rows.map(|row| row.bus))
        };
        // The standbys race for the leases. If machine 2 wins them all, the whole tree does restart after the forecast.
        let killed = events(&record, Kind::Crash).filter(|row| (302.0..303.0).contains(&row.time_s));
        let doubters = buses(Kind::InDoubt);
        (killed.count() < case.sites().len())
            .then(|| (doubters.len(), (&doubters - &buses(Kind::Converged)).len()))
    });
    let (in_doubt, without_a_vote): (Vec<_>, Vec<_>) = doubts.unzip();
    assert!(without_a_vote.len() >= 4, "{without_a_vote:?}");
    assert!(without_a_vote.iter().all(|&count| count == 0), "{without_a_vote:?}");
    assert!(in_doubt.contains(&0), "{in_doubt:?}");
}

#[test]
fn a_reload_keeps_the_lease_and_restarts_only_the_bus_that_has_changed() {
    let script = fault(7, "session = 1\nafter_s = 100\nfor_s = 9", "'old_bundle', is_forced = true");
    assert_eq!(takeovers_and_verdicts(&script), (vec![], vec![Applied; 3]));
    let record = record_of(&sunny(100, 20, 3), &with_standbys(&script));
    let restarted = Vec::from_iter(events(&record, Kind::Restart).map(|row| row.bus));
    assert!(matches!(restarted[..], [first, second] if first == second), "{restarted:?}");
}

#[test]
fn a_disk_that_fills_between_sessions_costs_none_even_at_the_centre() {
    let script = script("who = 'centre'; session = 1; after_s = 280", "'disk_full'");
    let (_, summary) = unchecked(&sunny(100, 20, 2), &with_standbys(&script));
    assert!(matches!(summary.takeovers[..], [only] if only.time_s < 300.0), "{:?}", summary.takeovers);
    assert_eq!(verdicts(&summary.sessions), [Applied; 2]);
}

/// No host stands by for a whole network, so this one has two trees. The first is on machines 1 and 2.
#[test]
fn a_wrong_wall_clock_costs_nothing_although_its_host_has_taken_over_the_whole_tree() {
    for ahead_s in [-500, 500] {
        let script = fault(1, "session = 1\nafter_s = 100", "'disk_full'")
            + &fault(2, "session = 1\nafter_s = 200", &format!("'wall_clock', ahead_s = {ahead_s}"));
        let (case, options) = (crate::hosts::chains(&[4, 4]), on_machines(3, &script));
        assert!(options.machine_of(&case).unwrap()[..4].iter().all(|&machine| machine > 0));
        let summary = passed(&case, &options).summary;
        assert_eq!((verdicts(&summary.sessions), takeovers(&summary)), (vec![Applied; 8], vec![(1, 2)]));
    }
}

#[test]
fn without_standbys_a_reload_does_not_wait_for_a_full_disk() {
    let script = at_bus(5, "session = 2", "'disk_full'")
        + &at_bus(5, "session = 2; after_s = 100; for_s = 50", "'old_bundle'");
    let record = record_of(&sunny(30, 6, 3), &with_script(&script));
    assert_eq!(events(&record, Kind::Restart).count(), 2);
    assert_eq!(record.fallbacks.len(), 0);
}

/// Its standby commits the next session, whose forecast waits for it too. It wakes too deaf to hear of that.
#[test]
fn a_machine_whose_clock_stood_still_through_a_takeover_does_no_harm() {
    let script = fault(7, "session = 1; after_s = 200; for_s = 250", "'pause'")
        + &fault(7, "session = 1; after_s = 200; for_s = 250", "'clock_step', by_s = -250")
        + &fault(7, "session = 1; after_s = 200; for_s = 260", "'cut', direction = 'in'");
    assert_eq!(endings_with(&script), [Applied; 3]);
}

/// The home is back in the middle of session 2, and the devices are out of reach for a moment just as it is applied.
#[test]
fn a_standby_hands_back_only_once_its_devices_have_confirmed_the_new_setpoints() {
    let script = fault(7, "session = 1\nafter_s = 100\nfor_s = 190", "'kill'")
        + &fault(7, "session = 2\non = 'release'\nfor_s = 3", "'unreachable'");
    let Trial { record, summary, .. } = passed(&sunny(100, 20, 3), &with_standbys(&script));
    assert_eq!(verdicts(&summary.sessions), [Applied; 3]);
    assert_eq!(takeovers(&summary), [(7, 9), (7, 7)]);
    let mut since_handback =
        events(&record, Kind::Release).filter(|event| event.time_s >= summary.takeovers[1].time_s);
    assert!(since_handback.all(|event| event.time_s > 600.0), "the home released session 2 again");
}
