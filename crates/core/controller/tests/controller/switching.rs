//! The network changes, and only the controllers whose sites change are restarted.

use crate::feeder::{BUSES, Feeder, forecast};
use feederwide_controller::{EventKind, Key, Phase, Slot};
use feederwide_model::{BusId, Fingerprint, Session};
use std::collections::BTreeSet;
use std::ops::Range;

/// The chain 0-1-2-3-4-5 has its centre at bus 2. Feeding bus 4 from bus 0 moves that to bus 0: 3-2-1-0-4-5.
const REWIRED: [(usize, &[u64]); 3] = [(3, &[2]), (4, &[0, 5]), (0, &[1, 4])];

/// A bus that cannot tell whether it has been rewired releases within this time, unless a forecast names its tree.
const PATIENCE_S: f64 = 361.0;

/// Changes what a bus starts with the next time. A link's key is named after the bus that it feeds.
fn rewire(feeder: &mut Feeder, (bus, neighbours): (usize, &[u64])) {
    let last = feeder.buses.iter().map(|bus| bus.config.revision).max().unwrap();
    let config = &mut feeder.buses[bus].config;
    config.revision = last + 1;
    config.site.neighbours = neighbours.iter().copied().map(BusId).collect();
    config.keys = neighbours.iter().map(|&other| Key([other.max(bus as u64) as u8; 32]).into()).collect();
}

fn switch(feeder: &mut Feeder, changes: &[(usize, &[u64])]) {
    for &change in changes {
        rewire(feeder, change);
        feeder.restart(change.0);
    }
}

/// A feeder after one session, whose forecasts name its tree both before and after the `changes`. So it is not they that
/// keep the two apart.
fn naming_both(changes: &[(usize, &[u64])]) -> Feeder {
    let (mut feeder, mut wanted) = (Feeder::after(1), Feeder::after(0));
    changes.iter().for_each(|&change| rewire(&mut wanted, change));
    feeder.named_trees = Some(vec![feeder.provisioned(), wanted.provisioned()]);
    feeder
}

#[test]
fn the_centre_moves_and_the_next_session_commits_while_the_others_keep_their_setpoints() {
    let mut feeder = Feeder::after(1);
    switch(&mut feeder, &REWIRED);
    feeder.watch(1.0, |feeder| assert!([1, 2, 5].iter().all(|&bus| feeder.status(bus).applied.is_some())));
    assert!((0..BUSES).all(|bus| feeder.status(bus).tree == Some(feeder.provisioned())));
    assert!(feeder.commits(2));
    assert_eq!([1, 2].map(|session| feeder.reporters(EventKind::Decide, session)), [[2], [0]]);
}

#[test]
fn after_a_change_only_the_rewired_buses_release_for_a_lost_disk() {
    for lost in [&[1][..], &[1, 2], &[1, 2, 3], &[4, 5]] {
        let mut feeder = Feeder::after(1);
        feeder.buses.iter_mut().for_each(|bus| bus.events.clear());
        lost.iter().for_each(|&bus| feeder.buses[bus].disk.clear());
        switch(&mut feeder, &REWIRED);
        lost.iter().for_each(|&bus| feeder.restart(bus));
        feeder.run(70.0);
        assert_eq!(feeder.reporters(EventKind::Release, 1), [0, 3, 4], "{lost:?}");
        assert!(feeder.commits(2));
    }
}

#[test]
fn a_bus_that_was_rewired_before_the_commit_does_not_release_for_a_lost_disk() {
    let mut feeder = Feeder::after(1);
    switch(&mut feeder, &REWIRED);
    assert!(feeder.commits(2));
    feeder.buses[4].events.clear();
    feeder.buses[4].disk.clear();
    feeder.buses[2].config.site.devices[0].s_max_mva *= 2.0;
    switch(&mut feeder, &[(2, &[1, 3])]);
    feeder.run(1.0);
    feeder.restart(4);
    feeder.run(70.0);
    assert!(feeder.reported(4, EventKind::Release, 2).is_none());
}

/// Bus 4 is rewired, and its leaf is not. They share a host, whose backup is from before that. Bus 4 answers before it has caught up.
#[test]
fn a_leaf_that_learns_of_the_commit_only_after_it_has_caught_up_does_not_release_for_it() {
    for ticks in 0..4 {
        let mut feeder = Feeder::after(0);
        let name_tree = |feeder: &mut Feeder| {
            feeder.run(1.0);
            feeder.named_trees = feeder.status(0).tree.map(|tree| vec![tree]);
        };
        for (bus, other) in [(4, 5), (5, 4)] {
            feeder.buses[bus].config.same_shard = vec![BusId(other)];
            feeder.restart(bus);
        }
        name_tree(&mut feeder);
        assert!(feeder.commits(1));
        let disks = [4, 5].map(|bus| (bus, feeder.buses[bus].disk.clone()));
        switch(&mut feeder, &REWIRED);
        feeder.run(70.0);
        name_tree(&mut feeder);
        assert!(feeder.commits(2));
        for (bus, disk) in disks {
            feeder.buses[bus].disk = disk;
            feeder.restart(bus);
        }
        feeder.run(ticks as f64 * feeder.tick.as_secs_f64());
        feeder.buses[5].muted = true;
        feeder.run(2.0);
        feeder.buses[5].muted = false;
        feeder.run(70.0);
        assert_eq!([4, 5].map(|bus| feeder.buses[bus].following), [Some(Session(2)); 2], "{ticks}");
        assert!(feeder.commits(3));
    }
}

/// A rewired feeder that has committed session 2. Each disk but that of bus `current` is back at session 1.
fn restored_to_before_a_change(current: usize) -> Feeder {
    let mut feeder = Feeder::after(1);
    let disks = Vec::from_iter(feeder.buses.iter().map(|bus| bus.disk.clone()));
    switch(&mut feeder, &REWIRED);
    assert!(feeder.commits(2));
    for (bus, disk) in disks.into_iter().enumerate().filter(|&(bus, _)| bus != current) {
        feeder.buses[bus].disk = disk;
    }
    feeder.buses.iter_mut().for_each(|bus| bus.events.clear());
    feeder
}

#[test]
fn a_tree_that_is_restored_to_before_a_change_releases_nothing_if_one_disk_is_current() {
    for current in 0..BUSES {
        let mut feeder = restored_to_before_a_change(current);
        (0..BUSES).for_each(|bus| feeder.restart(bus));
        feeder.run(5.0);
        assert_eq!([1, 2].map(|session| feeder.reporters(EventKind::Release, session)), [[]; 2], "{current}");
    }
}

/// The second change gives bus 2 a larger device, and alters no other site.
#[test]
fn a_later_commit_on_one_disk_keeps_the_setpoints_although_the_network_has_changed_again() {
    for current in 0..BUSES {
        let mut feeder = restored_to_before_a_change(current);
        feeder.buses[2].config.site.devices[0].s_max_mva *= 2.0;
        rewire(&mut feeder, (2, &[1, 3]));
        (0..BUSES).for_each(|bus| feeder.restart(bus));
        feeder.buses[2].controller.on_site_changed();
        feeder.run(70.0);
        let released = [1, 2].map(|session| feeder.reporters(EventKind::Release, session)).concat();
        assert_eq!(released, [2], "bus {current} has the commit");
        assert!(feeder.commits(3));
    }
}

/// The same, but the second change takes bus 5 from the tree. That alters no site in it but bus 4's.
#[test]
fn a_later_commit_on_one_disk_keeps_the_setpoints_although_the_tree_has_lost_a_bus() {
    let mut feeder = Feeder::after(1);
    let disks = Vec::from_iter(feeder.buses.iter().map(|bus| bus.disk.clone()));
    switch(&mut feeder, &REWIRED);
    assert!(feeder.commits(2));
    for (bus, disk) in disks.into_iter().enumerate().filter(|&(bus, _)| bus != 1) {
        feeder.buses[bus].disk = disk;
    }
    feeder.buses.iter_mut().for_each(|bus| bus.events.clear());
    rewire(&mut feeder, (4, &[0]));
    (0..5).for_each(|bus| feeder.restart(bus));
    feeder.buses[4].controller.on_site_changed();
    feeder.run(70.0);
    let released = [1, 2].map(|session| feeder.reporters(EventKind::Release, session)).concat();
    assert_eq!(released, [4], "only bus 4 has changed since the commit");
}

/// Bus 4 is changed for session 2. Then only the other tree commits session 3, and its bus 2 is moved to this one.
#[test]
fn a_later_commit_keeps_the_setpoints_although_a_moved_bus_tells_of_a_newer_one() {
    let mut feeder = two_trees();
    let disk = feeder.buses[4].disk.clone();
    feeder.buses[4].config.site.devices[0].s_max_mva *= 2.0;
    switch(&mut feeder, &[(4, &[3, 5])]);
    assert!(feeder.commits(2));
    feeder.offer(3, 0..3);
    feeder.run(70.0);
    switch(&mut feeder, &[(1, &[0]), (2, &[5]), (5, &[4, 2])]);
    feeder.run(2.0);
    feeder.buses[4].disk = disk;
    feeder.restart(4);
    feeder.run(70.0);
    let following = feeder.buses.iter().map(|bus| bus.following.map(|session| session.0));
    assert_eq!(Vec::from_iter(following), [Some(3), None, None, Some(2), Some(2), None]);
    assert!(feeder.commits(4));
}

/// The same, but the other tree goes on to commit session 4 without bus 2, and then its bus 1 is moved too.
#[test]
fn a_later_commit_keeps_the_setpoints_although_moved_buses_tell_of_two_newer_ones() {
    let mut feeder = two_trees();
    let disk = feeder.buses[4].disk.clone();
    feeder.buses[4].config.site.devices[0].s_max_mva *= 2.0;
    switch(&mut feeder, &[(4, &[3, 5])]);
    assert!(feeder.commits(2));
    feeder.offer(3, 0..3);
    feeder.run(70.0);
    switch(&mut feeder, &[(1, &[0]), (2, &[5]), (5, &[4, 2])]);
    feeder.run(2.0);
    feeder.offer(4, 0..2);
    feeder.run(70.0);
    assert_eq!(feeder.reporters(EventKind::Apply, 4), [0, 1]);
    switch(&mut feeder, &[(0, &[]), (1, &[2]), (2, &[5, 1])]);
    feeder.buses[0].controller.on_site_changed();
    feeder.run(2.0);
    feeder.buses[4].disk = disk;
    // Bus 5 alone has session 2 then, and it hears of both the others.
    feeder.buses[3].disk.clear();
    (3..BUSES).for_each(|bus| feeder.restart(bus));
    feeder.run(70.0);
    let following = feeder.buses.iter().map(|bus| bus.following.map(|session| session.0));
    assert_eq!(
        Vec::from_iter(following),
        [None, None, None, Some(2), Some(2), None],
        "bus 4 keeps session 2"
    );
    assert!(feeder.commits(5));
}

/// Bus 2 gets a smaller device under this `revision`, and loses its disk. The commit has revision 3.
fn assert_release_after_a_change(revision: u64) {
    let mut feeder = Feeder::after(1);
    switch(&mut feeder, &REWIRED);
    assert!(feeder.commits(2));
    feeder.buses[2].events.clear();
    feeder.buses[2].config.site.devices[0].s_max_mva /= 2.0;
    feeder.buses[2].config.revision = revision;
    feeder.restart_with_empty_disk(2);
    feeder.run(70.0);
    assert_eq!(feeder.buses[2].following, None, "it releases with revision {revision}");
}

#[test]
fn a_bus_that_is_changed_after_the_commit_releases_although_it_has_lost_its_disk() {
    assert_release_after_a_change(4);
}

/// That takes bundles from a backup, and a wrong clock.
#[test]
fn a_bus_that_is_changed_under_a_used_revision_releases_too() {
    assert_release_after_a_change(3);
    assert_release_after_a_change(1);
}

/// Bus 2 and those behind it are moved to the other tree, apply session 2 there, and are moved back with these `disks`.
/// Their own tree has had only session 1. Returns what the devices hold, from bus 1 on.
/// If it `is_back_first`, the branch gets those disks only after its return. If that `is_restored`, it is made by putting
/// every bundle back, and not by a change.
fn held_after_a_return(disks: &[&str], is_back_first: bool, is_restored: bool) -> Vec<Option<u32>> {
    let (moved, before_5) = (2..2 + disks.len(), if disks.len() == 2 { &[4][..] } else { &[] });
    let mut feeder = split_before(moved.end);
    assert!(feeder.commits(1));
    let old = Vec::from_iter(feeder.buses.iter().map(|bus| bus.disk.clone()));
    let bundles = [1, 2, 5].map(|bus| (bus, feeder.buses[bus].config.clone()));
    switch(&mut feeder, &[(1, &[0]), (2, &[5, 3]), (5, &[before_5, &[2]].concat())]);
    feeder.run(1.0);
    feeder.offer(2, 2..BUSES);
    feeder.run(70.0);
    assert_eq!(feeder.reporters(EventKind::Apply, 2), [2, 3, 4, 5]);
    let move_back = |feeder: &mut Feeder| {
        if !is_restored {
            return switch(feeder, &[(1, &[0, 2]), (2, &[1, 3]), (5, before_5)]);
        }
        for (bus, config) in bundles.clone() {
            feeder.buses[bus].config = config;
            feeder.restart(bus);
        }
    };
    if is_back_first {
        move_back(&mut feeder);
        feeder.run(5.0);
    }
    for (bus, &kind) in moved.clone().zip(disks) {
        match kind {
            "old" => feeder.buses[bus].disk = old[bus].clone(),
            "empty" => feeder.buses[bus].disk.clear(),
            "running" => continue,
            _ => {}
        }
        feeder.restart(bus);
    }
    if !is_back_first {
        move_back(&mut feeder);
    }
    feeder.run(70.0);
    let held = Vec::from_iter(feeder.buses[1..moved.end].iter().map(|bus| {
        let order =
            bus.events.iter().rfind(|event| matches!(event.kind, EventKind::Apply | EventKind::Release));
        order.filter(|order| order.kind == EventKind::Apply).map(|order| order.session.0)
    }));
    assert!(feeder.commits(3));
    held
}

/// Until one end of such a line has released, neither may show its setpoints as applied.
fn assert_no_bus_vouches_beside_another_session(feeder: &Feeder) {
    for (bus, own) in feeder.buses.iter().enumerate().filter(|(_, own)| own.following.is_some()) {
        let mut others =
            own.config.site.neighbours.iter().filter_map(|other| feeder.buses[other.0 as usize].following);
        if others.any(|theirs| Some(theirs) != own.following) {
            assert!(feeder.status(bus).applied.is_none(), "bus {bus} shows setpoints beside another session");
        }
    }
}

fn assert_one_session(held: &[Option<u32>], disks: &[&str]) {
    let agree = |pair: &[Option<u32>]| pair[0].zip(pair[1]).is_none_or(|(one, other)| one == other);
    assert!(held.windows(2).all(agree), "adjacent buses hold different sessions: {held:?} with {disks:?}");
}

#[test]
fn a_bus_that_comes_back_from_another_tree_gives_up_that_trees_session_whatever_its_disk() {
    let kinds = ["sound", "old", "empty"];
    for disks in kinds.into_iter().flat_map(|one| kinds.map(|other| [one, other])) {
        let held = held_after_a_return(&disks, false, false);
        assert_ne!(held[1], Some(2), "{disks:?}");
        assert_one_session(&held, &disks);
    }
}

fn assert_one_session_after_any_return(is_restored: bool) {
    for mix in 0..4 * 4 * 4 {
        let disks = [mix / 16, mix / 4 % 4, mix % 4].map(|kind| ["running", "sound", "old", "empty"][kind]);
        for is_back_first in [false, true] {
            assert_one_session(&held_after_a_return(&disks, is_back_first, is_restored), &disks);
        }
    }
}

#[test]
fn a_branch_that_comes_back_from_another_tree_holds_one_session_whatever_its_disks() {
    assert_one_session_after_any_return(false);
}

#[test]
fn so_does_a_branch_that_comes_back_because_every_bundle_is_restored() {
    assert_one_session_after_any_return(true);
}

/// The rewired buses cannot tell whether session 2 was committed. The next forecast fails, if there is one.
#[test]
fn rewired_buses_that_have_lost_the_commit_keep_their_setpoints_unless_no_forecast_comes() {
    for (is_empty, is_published) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut feeder = Feeder::after(1);
        let disks = Vec::from_iter(feeder.buses.iter().map(|bus| bus.disk.clone()));
        switch(&mut feeder, &REWIRED);
        assert!(feeder.commits(2));
        for (bus, disk) in feeder.buses.iter_mut().zip(disks) {
            bus.disk = if is_empty { Default::default() } else { disk };
        }
        (0..BUSES).for_each(|bus| feeder.restart(bus));
        feeder.run(300.0);
        assert_eq!(under_local_control(&feeder), []);
        if is_published {
            feeder.offer_to_all_but(3, 5);
        }
        feeder.run(600.0);
        assert_eq!(under_local_control(&feeder), if is_published { &[][..] } else { &[0, 3, 4] });
        assert!(feeder.commits(4));
    }
}

/// The client still names the former network, so the operator may be waiting for a release.
#[test]
fn a_forecast_for_another_network_does_not_keep_a_rewired_bus_from_releasing() {
    let mut feeder = Feeder::after(1);
    feeder.named_trees = Some(vec![feeder.provisioned()]);
    REWIRED.into_iter().for_each(|change| rewire(&mut feeder, change));
    (0..BUSES).for_each(|bus| feeder.restart(bus));
    feeder.run(100.0);
    feeder.run_session(2, PATIENCE_S - 100.0);
    assert_eq!(under_local_control(&feeder), [0, 3, 4]);
}

#[test]
fn a_bus_whose_host_has_seen_the_change_releases_at_once_without_a_survivor() {
    let mut feeder = Feeder::after(1);
    (0..BUSES).for_each(|bus| feeder.restart(bus));
    feeder.run(5.0);
    for change @ (bus, _) in REWIRED {
        switch(&mut feeder, &[change]);
        feeder.buses[bus].controller.on_site_changed();
    }
    feeder.run(1.0);
    assert_eq!(under_local_control(&feeder), [0, 3, 4]);
}

fn under_local_control(feeder: &Feeder) -> Vec<usize> {
    Vec::from_iter((0..BUSES).filter(|&bus| feeder.buses[bus].following.is_none()))
}

/// Bus 2 is moved to the other tree. Then come the bundles from before that, as on a standby that has missed the change.
#[test]
fn old_bundles_release_nothing_unless_they_join_different_sessions() {
    for (newest, releasers) in [(2, &[][..]), (3, &[1, 2])] {
        let mut feeder = two_trees();
        let old = [1, 2, 5].map(|bus| (bus, feeder.buses[bus].config.clone()));
        switch(&mut feeder, &[(1, &[0]), (2, &[5]), (5, &[4, 2])]);
        assert!(feeder.commits(2));
        feeder.offer(newest, 0..2);
        feeder.run(5.0);
        feeder.buses.iter_mut().for_each(|bus| bus.events.clear());
        for (bus, config) in old {
            feeder.buses[bus].config = config;
            feeder.restart(bus);
        }
        feeder.run(70.0);
        let released = [newest, 2].map(|session| feeder.reporters(EventKind::Release, session));
        assert_eq!(Vec::from_iter(BTreeSet::from_iter(released.concat())), releasers);
    }
}

/// Buses 2 and 3 are moved to the other tree, and then only the first commits session 3. Every bundle is put back, and the buses
/// from 0 on restart with these `disks`. Returns what their devices hold.
/// If it `is_changed`, the old bundles come with a later change of bus 0. Bus 5 may have been changed again before session 2.
fn held_after_old_bundles_join_two_sessions(
    disks: [&str; 4],
    is_changed: bool,
    has_two_revisions: bool,
) -> Vec<Option<u32>> {
    let mut feeder = split_before(4);
    assert!(feeder.commits(1));
    let old = Vec::from_iter(feeder.buses.iter().map(|bus| (bus.config.clone(), bus.disk.clone())));
    for change @ (bus, _) in [(1, &[0][..]), (2, &[5, 3]), (5, &[4, 2])] {
        rewire(&mut feeder, change);
        feeder.buses[bus].config.revision = 10 + u64::from(bus == 5 && has_two_revisions);
        feeder.restart(bus);
    }
    assert!(feeder.commits(2));
    feeder.offer(3, 0..2);
    feeder.run(5.0);
    for (bus, kind) in [0, 1, 2, 3, 5].into_iter().zip(disks.into_iter().chain(["sound"])) {
        feeder.buses[bus].config = old[bus].0.clone();
        if is_changed && bus == 0 {
            feeder.buses[0].config.site.devices[0].s_max_mva *= 2.0;
            feeder.buses[0].config.revision = 12;
        }
        match kind {
            "old" => feeder.buses[bus].disk = old[bus].1.clone(),
            "empty" => feeder.buses[bus].disk.clear(),
            _ => {}
        }
        feeder.restart(bus);
    }
    feeder.watch(PATIENCE_S, assert_no_bus_vouches_beside_another_session);
    let held = Vec::from_iter(feeder.buses[..4].iter().map(|bus| bus.following.map(|session| session.0)));
    assert!(feeder.commits(4));
    held
}

#[test]
fn old_bundles_join_no_sessions_although_one_is_on_no_disk_if_the_other_end_has_its_disk() {
    let kinds = ["old", "empty"];
    for disks in kinds.into_iter().flat_map(|one| kinds.map(|other| [one, other, "sound", "sound"])) {
        assert_one_session(&held_after_old_bundles_join_two_sessions(disks, false, true), &disks);
    }
}

#[test]
fn old_bundles_join_no_sessions_if_one_is_on_no_disk_and_both_ends_have_lost_theirs() {
    let disks = ["empty", "empty", "empty", "sound"];
    assert_one_session(&held_after_old_bundles_join_two_sessions(disks, false, true), &disks);
}

#[test]
fn a_later_change_does_not_hide_that_old_bundles_join_two_sessions_if_one_end_has_its_disk() {
    for other in ["sound", "old", "empty"] {
        for disks in [["sound", "sound", other, "sound"], ["sound", other, "sound", "sound"]] {
            assert_one_session(&held_after_old_bundles_join_two_sessions(disks, true, true), &disks);
        }
    }
}

#[test]
fn a_later_change_does_not_hide_that_old_bundles_join_two_sessions_of_one_revision() {
    let kinds = ["sound", "old", "empty"];
    for disks in kinds.into_iter().flat_map(|one| kinds.map(|other| ["sound", one, other, "sound"])) {
        assert_one_session(&held_after_old_bundles_join_two_sessions(disks, true, false), &disks);
    }
}

#[test]
fn two_later_changes_do_not_hide_old_bundles_if_both_ends_have_lost_their_disks() {
    let disks = ["sound", "empty", "empty", "sound"];
    assert_one_session(&held_after_old_bundles_join_two_sessions(disks, true, true), &disks);
}

/// Two changes cut the chain into three trees. Buses 1 and 2 commit session 2, those behind them session 3, and bus 0 may commit
/// session 4. The old bundles come with a later change of bus 5, and both ends of the line from 2 to 3 lose their disks.
fn assert_one_session_after_three_trees_are_joined(has_third_commit: bool) {
    let mut feeder = Feeder::after(1);
    let old = Vec::from_iter(feeder.buses.iter().map(|bus| bus.config.clone()));
    for changes in [[(0, &[][..]), (1, &[2])], [(2, &[1]), (3, &[4])]] {
        let source = &mut feeder.buses[changes[1].0].config.site;
        (source.line, source.v_min_pu, source.v_max_pu) = (None, 1.0, 1.0);
        let revision = changes[1].0 as u64;
        for change @ (bus, _) in changes {
            rewire(&mut feeder, change);
            feeder.buses[bus].config.revision = revision;
            feeder.restart(bus);
        }
        feeder.run(5.0);
    }
    for (session, tree) in [(2, 1..3), (3, 3..6)].into_iter().chain(has_third_commit.then_some((4, 0..1))) {
        feeder.offer(session, tree.clone());
        feeder.run(70.0);
        assert_eq!(feeder.reporters(EventKind::Apply, session), Vec::from_iter(tree));
    }
    feeder.buses.iter_mut().zip(old).for_each(|(bus, config)| bus.config = config);
    feeder.buses[5].config.site.devices[0].s_max_mva *= 2.0;
    feeder.buses[5].config.revision = 4;
    [2, 3].into_iter().for_each(|bus| feeder.buses[bus].disk.clear());
    [0, 1, 2, 3, 5].into_iter().for_each(|bus| feeder.restart(bus));
    feeder.watch(PATIENCE_S, assert_no_bus_vouches_beside_another_session);
    let held = Vec::from_iter(feeder.buses.iter().map(|bus| bus.following.map(|session| session.0)));
    assert!(feeder.commits(5));
    assert_one_session(&held, &["sound", "sound", "empty", "empty", "sound", "sound"]);
}

#[test]
fn old_bundles_that_join_three_trees_join_no_sessions_if_only_two_have_committed() {
    assert_one_session_after_three_trees_are_joined(false);
}

#[test]
fn a_third_commit_does_not_hide_that_old_bundles_join_two_sessions() {
    assert_one_session_after_three_trees_are_joined(true);
}

/// The move of buses 2 and 3 is undone by old bundles that come with a later change, and then made again by those from between.
/// Bus 2 then gets an old disk. Bus 4 may restart too, or bus 5 lose its disk.
fn held_after_two_restores(restarts: bool, is_wiped: bool) -> [Option<u32>; 2] {
    let mut feeder = split_before(4);
    assert!(feeder.commits(1));
    let bundles = |feeder: &Feeder| [1, 2, 5].map(|bus| (bus, feeder.buses[bus].config.clone()));
    let before = bundles(&feeder);
    switch(&mut feeder, &[(1, &[0]), (2, &[5, 3]), (5, &[4, 2])]);
    assert!(feeder.commits(2));
    let (moved, disk) = (bundles(&feeder), feeder.buses[2].disk.clone());
    feeder.buses[0].config.site.devices[0].s_max_mva *= 2.0;
    switch(&mut feeder, &[(0, &[1])]);
    for (bus, config) in before {
        feeder.buses[bus].config = config;
        feeder.restart(bus);
    }
    feeder.offer(3, 0..4);
    feeder.run(70.0);
    assert_eq!(feeder.reporters(EventKind::Apply, 3), [0, 1, 2, 3]);
    feeder.buses[2].disk = disk;
    if restarts {
        feeder.restart(4);
    }
    if is_wiped {
        feeder.buses[5].disk.clear();
    }
    for (bus, config) in moved {
        feeder.buses[bus].config = config;
        feeder.restart(bus);
    }
    feeder.watch(PATIENCE_S, assert_no_bus_vouches_beside_another_session);
    let held = [5, 2].map(|bus| feeder.buses[bus].following.map(|session| session.0));
    assert!(feeder.commits(4));
    held
}

#[test]
fn bundles_that_are_put_back_twice_join_no_sessions() {
    for (restarts, is_wiped) in [(false, false), (true, false), (false, true), (true, true)] {
        let disks = [if is_wiped { "empty" } else { "sound" }, "old"];
        assert_one_session(&held_after_two_restores(restarts, is_wiped), &disks);
    }
}

#[test]
fn old_bundles_join_no_sessions_although_the_ends_of_the_line_have_lost_their_disks() {
    let kinds = ["sound", "old", "empty"];
    for disks in kinds.into_iter().flat_map(|one| kinds.map(|other| ["sound", one, other, "sound"])) {
        assert_one_session(&held_after_old_bundles_join_two_sessions(disks, false, true), &disks);
    }
}

/// Bus 4 has its vote but not the commit, as a standby may, and bus 5 comes back beside it with an old bundle.
#[test]
fn a_neighbours_old_bundle_costs_a_bus_no_setpoints() {
    let mut feeder = Feeder::after(1);
    feeder.buses[4].events.clear();
    feeder.buses[4].disk.remove(&Slot::Commit);
    feeder.buses[5].config.site.devices[0].s_max_mva *= 2.0;
    [4, 5].into_iter().for_each(|bus| feeder.restart(bus));
    feeder.run(70.0);
    assert!(feeder.reported(4, EventKind::Release, 1).is_none());
    assert!(feeder.status(4).applied.is_some());
}

/// Bus 0 is changed for session 2, and then gets its old bundle back. So the tree of session 1 is whole again, and has made
/// no later commit. Buses 4 and 5 come back with their disks of that time, and session 4 is for yet another tree.
#[test]
fn old_disks_apply_nothing_over_a_commit_of_a_tree_that_has_been_changed_back() {
    for is_published_first in [false, true] {
        let mut feeder = Feeder::after(1);
        let (old, disks) = (feeder.buses[0].config.clone(), [4, 5].map(|bus| feeder.buses[bus].disk.clone()));
        feeder.buses[0].config.site.devices[0].s_max_mva *= 2.0;
        switch(&mut feeder, &[(0, &[1])]);
        assert!(feeder.commits(2));
        feeder.named_trees = Some(vec![feeder.provisioned()]);
        feeder.buses[0].config = old;
        feeder.restart(0);
        feeder.run(1.0);
        if is_published_first {
            feeder.run_session(3, 1.0);
        }
        for (bus, disk) in [4, 5].into_iter().zip(disks) {
            (feeder.buses[bus].disk, feeder.buses[bus].events) = (disk, Vec::new());
            feeder.restart(bus);
        }
        feeder.run(1.0);
        feeder.named_trees = Some(vec![Fingerprint(1)]);
        feeder.run_session(4, 70.0);
        let applied = [4, 5].map(|bus| feeder.reported(bus, EventKind::Apply, 1).is_some());
        assert_eq!(applied, [false; 2], "{is_published_first}");
        feeder.named_trees = None;
        assert!(feeder.commits(5));
    }
}

/// Bus 5 is cut off, but its host misses the change. So it has not voted in session 2 when some of the others come back
/// with their disks and bundles of session 1.
#[test]
fn old_disks_apply_nothing_over_a_commit_that_a_survivor_had_no_part_in() {
    for first in 1..4 {
        let mut feeder = Feeder::after(1);
        let old = Vec::from_iter(feeder.buses.iter().map(|bus| (bus.config.clone(), bus.disk.clone())));
        switch(&mut feeder, &[(4, &[3])]);
        let sites = feeder.buses[..5].iter().map(|bus| Fingerprint::of(&bus.config.site));
        feeder.named_trees = Some(Vec::from_iter(sites.reduce(Fingerprint::plus)));
        feeder.run(2.0);
        feeder.run_session(2, 70.0);
        for (bus, (config, disk)) in old.into_iter().enumerate().take(5).skip(first) {
            (feeder.buses[bus].config, feeder.buses[bus].disk) = (config, disk);
            feeder.restart(bus);
        }
        feeder.run(70.0);
        let following = Vec::from_iter(feeder.buses[..5].iter().map(|bus| bus.following));
        assert_eq!(following, [Some(Session(2)); 5], "{first}");
        feeder.named_trees = None;
        assert!(feeder.commits(3));
    }
}

/// The same, but session 2 is committed with bus 4's bundle from before bus 5 was joined, so its revision is the lower.
#[test]
fn old_disks_apply_nothing_over_a_commit_that_was_made_with_older_bundles() {
    // Below the revision of session 1, and equal to it.
    for revision in [0, 2] {
        let mut feeder = Feeder::after(0);
        switch(&mut feeder, &[(4, &[3, 5]), (5, &[4])]);
        feeder.run(2.0);
        feeder.run_session(1, 70.0);
        let old = Vec::from_iter(feeder.buses.iter().map(|bus| (bus.config.clone(), bus.disk.clone())));
        rewire(&mut feeder, (4, &[3]));
        feeder.buses[4].config.revision = revision;
        feeder.restart(4);
        let sites = feeder.buses[..5].iter().map(|bus| Fingerprint::of(&bus.config.site));
        feeder.named_trees = Some(Vec::from_iter(sites.reduce(Fingerprint::plus)));
        feeder.run(2.0);
        feeder.run_session(2, 70.0);
        assert_eq!(feeder.reporters(EventKind::Apply, 2), [0, 1, 2, 3, 4]);
        for (bus, (config, disk)) in old.into_iter().enumerate().take(5).skip(1) {
            (feeder.buses[bus].config, feeder.buses[bus].disk) = (config, disk);
            feeder.restart(bus);
        }
        feeder.run(70.0);
        let held = Vec::from_iter(feeder.buses[..5].iter().map(|bus| bus.following.map(|session| session.0)));
        assert_one_session(&held, &["sound", "old", "old", "old", "old"]);
        assert_eq!(held, [Some(2); 5]);
        feeder.named_trees = None;
        assert!(feeder.commits(3));
    }
}

/// Every order of the three restarts, at every tick of a session, with several gaps between them.
#[test]
fn a_change_in_the_middle_of_a_session_never_has_it_committed_twice() {
    let orders = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];
    for (order, gap_ms) in orders.into_iter().flat_map(|order| [0.0, 3.0, 200.0].map(|gap| (order, gap))) {
        for start_ms in (0..40).chain((40..400).step_by(15)) {
            let mut feeder = naming_both(&REWIRED);
            feeder.run_session(2, f64::from(start_ms) / 1e3);
            for step in order {
                switch(&mut feeder, &REWIRED[step..=step]);
                feeder.run(gap_ms / 1e3);
                feeder.offer(2, [REWIRED[step].0]);
            }
            feeder.watch(70.0, assert_neighbours_agree);
            let events = feeder.buses.iter().flat_map(|bus| &bus.events);
            let mut candidates: Vec<_> = events
                .filter(|event| event.session == Session(2))
                .filter_map(|event| event.candidate)
                .collect();
            candidates.dedup();
            assert!(candidates.len() <= 1, "{order:?} {gap_ms} {start_ms}: {candidates:?}");
            assert!(feeder.commits(3), "{order:?} {gap_ms} {start_ms}");
        }
    }
}

/// Bus 1 takes the centre's decision unheard. It is then removed, and added again on the centre's host.
#[test]
fn a_bus_that_comes_back_on_the_centres_host_does_not_let_it_decide_again() {
    let host = |feeder: &mut Feeder, shard: Range<usize>| {
        for bus in shard.clone() {
            feeder.buses[bus].config.same_shard = shard.clone().map(|other| BusId(other as u64)).collect();
            feeder.restart(bus);
        }
        feeder.run(1.0);
        feeder.status(0).tree.map(|tree| vec![tree])
    };
    let mut feeder = Feeder::after(0);
    feeder.named_trees = host(&mut feeder, 2..BUSES);
    assert!(feeder.commits(1));
    feeder.offer(2, 0..BUSES);
    while feeder.reported(2, EventKind::Converged, 2).is_none() {
        feeder.run(0.001);
    }
    feeder.buses[1].muted = true;
    feeder.run(1.0);
    assert_eq!(feeder.reporters(EventKind::Release, 2), [1]);
    feeder.buses[1].muted = false;
    feeder.buses[1].disk.clear();
    let new_trees = host(&mut feeder, 1..BUSES);
    feeder.offer(2, [1]);
    feeder.run(70.0);
    assert_eq!(feeder.reporters(EventKind::Release, 2), [1], "it was decided again");
    assert_eq!(feeder.reporters(EventKind::Failed, 2), []);
    feeder.named_trees = new_trees;
    assert!(feeder.commits(3));
    feeder.run(70.0);
    assert_eq!(feeder.reporters(EventKind::Failed, 2), []);
}

fn assert_neighbours_agree(feeder: &Feeder) {
    let applied = |bus: usize| feeder.status(bus).applied.map(|applied| applied.session);
    for (bus, own) in feeder.buses.iter().enumerate() {
        let others = own.config.site.neighbours.iter().filter_map(|other| applied(other.0 as usize));
        others.for_each(|theirs| assert!(applied(bus).is_none_or(|own| own == theirs)));
    }
}

/// Makes two trees of the chain, with buses 0 to 2 and 3 to 5. Then bus 2 is to be moved, and fed from bus 5.
fn two_trees() -> Feeder {
    let mut feeder = two_trees_without_a_commit();
    assert!(feeder.commits(1));
    feeder
}

fn two_trees_without_a_commit() -> Feeder {
    split_before(3)
}

fn split_before(bus: usize) -> Feeder {
    let mut feeder = Feeder::after(0);
    let source = &mut feeder.buses[bus].config.site;
    (source.line, source.v_min_pu, source.v_max_pu) = (None, 1.0, 1.0);
    let behind = Vec::from_iter((bus as u64 + 1..BUSES as u64).take(1));
    switch(&mut feeder, &[(bus - 1, &[bus as u64 - 2]), (bus, &behind)]);
    feeder.run(1.0);
    feeder
}

#[test]
fn a_bus_that_is_moved_does_not_make_its_new_tree_release_for_the_commit_of_its_old_one() {
    for (restarts, shown) in [(false, Some(1)), (true, None)] {
        let mut feeder = two_trees();
        feeder.offer_to_all_but(2, 3);
        feeder.run(70.0);
        feeder.buses[4].events.clear();
        switch(&mut feeder, &[(1, &[0]), (2, &[5]), (5, &[4, 2])]);
        if restarts {
            // Its site is the same. But its disk may be old, so it cannot tell that it had no part in session 2.
            feeder.restart(4);
        }
        feeder.watch(70.0, assert_neighbours_agree);
        let applied = (0..BUSES).map(|bus| feeder.status(bus).applied.map(|applied| applied.session.0));
        assert_eq!(Vec::from_iter(applied), [Some(2), None, None, Some(1), shown, None]);
        let following = feeder.buses.iter().map(|bus| bus.following.map(|session| session.0));
        assert_eq!(Vec::from_iter(following), [Some(2), None, None, Some(1), Some(1), None]);
        assert!(feeder.buses[4].events.iter().all(|event| event.kind != EventKind::Release));
        assert!(feeder.commits(3));
    }
}

#[test]
fn a_bus_that_is_moved_and_loses_its_disk_does_not_report_its_new_trees_failure() {
    for (moved_after_s, has_forecast) in [(5.0, true), (5.0, false), (70.0, true), (70.0, false)] {
        let mut feeder = two_trees();
        let sites = Vec::from_iter(feeder.buses.iter().map(|bus| bus.config.site.clone()));
        feeder.named_trees = Some(Fingerprint::of_trees(&sites).into_iter().flatten().collect());
        feeder.offer_to_all_but(2, 3);
        feeder.run(moved_after_s);
        assert_eq!(feeder.reporters(EventKind::Apply, 2), [0, 1, 2]);
        feeder.buses[2].disk.retain(|&slot, _| has_forecast && slot == Slot::Forecasts);
        switch(&mut feeder, &[(1, &[0]), (2, &[5]), (5, &[4, 2])]);
        feeder.watch(70.0, |feeder| assert_ne!(feeder.status(2).phase, Phase::Failed));
        assert!(feeder.reported(2, EventKind::Failed, 2).is_none());
        assert_eq!(feeder.status(2).phase, Phase::InDoubt);
        assert_eq!(feeder.reported(2, EventKind::InDoubt, 2).is_some(), moved_after_s < 60.0);
        feeder.named_trees = None;
        assert!(feeder.commits(3));
    }
}

#[test]
fn a_moved_bus_without_a_disk_does_not_believe_its_new_tree_after_a_second_restart() {
    let mut feeder = two_trees();
    feeder.offer_to_all_but(2, 3);
    feeder.run(70.0);
    feeder.buses[2].disk.clear();
    switch(&mut feeder, &[(1, &[0]), (2, &[5]), (5, &[4, 2])]);
    feeder.run(5.0);
    feeder.restart(2);
    feeder.run(70.0);
    assert!(feeder.reported(2, EventKind::Failed, 2).is_none(), "its old tree has applied that session");
}

#[test]
#[should_panic(expected = "it does not report the failure")]
fn known_issue_a_moved_bus_without_a_disk_doubts_a_session_from_just_after_its_boot() {
    let mut feeder = two_trees();
    let sites = Vec::from_iter(feeder.buses.iter().map(|bus| bus.config.site.clone()));
    feeder.named_trees = Some(Fingerprint::of_trees(&sites).into_iter().flatten().collect());
    feeder.buses[2].disk.clear();
    switch(&mut feeder, &[(1, &[0]), (2, &[5]), (5, &[4, 2])]);
    feeder.run(2.0);
    feeder.run_session(2, 61.0);
    assert!(feeder.reported(2, EventKind::Failed, 2).is_some(), "it does not report the failure");
}

/// Bus 0 has run since its first start, and has committed with the tree that the forecast names.
#[test]
fn a_new_bus_fails_a_forecast_for_its_tree_from_before_a_join() {
    for wait_s in [13.0, 0.0] {
        let mut feeder = two_trees();
        let sites = Vec::from_iter(feeder.buses.iter().map(|bus| bus.config.site.clone()));
        feeder.named_trees = Some(Fingerprint::of_trees(&sites).into_iter().flatten().collect());
        feeder.buses[3].config.site.line = feeder.buses[4].config.site.line;
        switch(&mut feeder, &[(2, &[1, 3]), (3, &[2, 4])]);
        feeder.run(wait_s + 1.0);
        feeder.run_session(2, 70.0);
        assert_eq!(feeder.reporters(EventKind::Converged, 2), []);
        let doubt = feeder.reported(0, EventKind::InDoubt, 2);
        assert!(doubt.is_none(), "it doubts a session that it has not voted in");
        assert!(feeder.reported(0, EventKind::Failed, 2).is_some());
    }
}

/// Bus 1 is the centre of buses 0 to 2, and is about to decide when the other tree is joined to it.
#[test]
fn a_centre_that_gains_a_neighbour_fails_the_interrupted_session() {
    let mut feeder = two_trees();
    let sites = Vec::from_iter(feeder.buses.iter().map(|bus| bus.config.site.clone()));
    feeder.named_trees = Some(Fingerprint::of_trees(&sites).into_iter().flatten().collect());
    feeder.buses[1].stalled = Some(Vec::new());
    feeder.offer(2, 0..3);
    feeder.run(5.0);
    assert_eq!(feeder.reporters(EventKind::Converged, 2), [0, 2]);
    feeder.buses[1].stalled = None;
    feeder.buses[3].config.site.line = feeder.buses[4].config.site.line;
    switch(&mut feeder, &[(1, &[0, 2, 3]), (3, &[1, 4])]);
    feeder.run(70.0);
    assert!(feeder.reported(1, EventKind::InDoubt, 2).is_none(), "it has not voted");
    assert!((0..3).all(|bus| feeder.reported(bus, EventKind::Failed, 2).is_some()));
}

/// The same change, at each step of a commit, with the disk that the centre had before the session.
#[test]
fn a_centre_that_gains_a_neighbour_fails_no_commit() {
    let mut commits = 0;
    for (relayed, wiped) in
        [false, true].into_iter().flat_map(|it| [&[][..], &[0], &[0, 2]].map(|wiped| (it, wiped)))
    {
        for ticks in 0.. {
            let mut feeder = two_trees_without_a_commit();
            if relayed {
                feeder.buses[2].clock = feeder.buses[1].clock.clone();
            }
            assert!(feeder.commits(1));
            feeder.run(70.0);
            let sites = Vec::from_iter(feeder.buses.iter().map(|bus| bus.config.site.clone()));
            feeder.named_trees = Some(Fingerprint::of_trees(&sites).into_iter().flatten().collect());
            let backups = Vec::from_iter(feeder.buses.iter().map(|bus| bus.disk.clone()));
            feeder.offer(2, 0..3);
            while feeder.reported(1, EventKind::Converged, 2).is_none() {
                feeder.run(feeder.tick.as_secs_f64());
            }
            feeder.run(feeder.tick.as_secs_f64() * f64::from(ticks));
            let is_done = feeder.reporters(EventKind::Apply, 2) == [0, 1, 2];
            for &bus in wiped.iter().chain(&[1]) {
                feeder.buses[bus].disk = backups[bus].clone();
            }
            wiped.iter().for_each(|&bus| feeder.restart(bus));
            feeder.buses[3].config.site.line = feeder.buses[4].config.site.line;
            switch(&mut feeder, &[(1, &[0, 2, 3]), (3, &[1, 4])]);
            feeder.offer(2, 0..3);
            feeder.run(130.0);
            if !feeder.reporters(EventKind::Release, 2).is_empty() {
                commits += 1;
                let failed = feeder.reporters(EventKind::Failed, 2);
                assert!(
                    failed.iter().all(|&bus| bus > 2),
                    "{failed:?}, after {ticks} ticks, {relayed} {wiped:?}"
                );
            }
            if is_done {
                break;
            }
        }
    }
    assert!(commits > 0);
}

/// Bus 3 relays the decision of bus 2 to bus 4, which takes it, tells only bus 5, and loses its disk as that is cut off.
#[test]
fn a_restored_centre_fails_no_commit_that_a_timekeeper_beyond_a_relay_has_forgotten() {
    for hears_refusal in [true, false] {
        let mut feeder = Feeder::after(0);
        (0..4).for_each(|bus| feeder.buses[bus].clock.0 = "shared".into());
        (0..BUSES).for_each(|bus| feeder.restart(bus));
        feeder.run(20.0);
        feeder.run_session(1, 70.0);
        feeder.named_trees = Some(vec![feeder.provisioned()]);
        let backup = feeder.buses[2].disk.clone();
        feeder.offer(2, 0..BUSES);
        let tick_s = feeder.tick.as_secs_f64();
        while feeder.reported(2, EventKind::Converged, 2).is_none() {
            feeder.run(tick_s);
        }
        feeder.buses[3].deaf_to = Some(4);
        feeder.run(70.0);
        assert_eq!(feeder.reporters(EventKind::Apply, 2), [5]);
        feeder.buses[4].disk.clear();
        switch(&mut feeder, &[(4, &[3])]);
        feeder.buses[3].deaf_to = None;
        feeder.buses[2].deaf_to = (!hears_refusal).then_some(3);
        feeder.run(10.0);
        feeder.buses[2].deaf_to = None;
        feeder.buses[2].disk = backup;
        feeder.restart(2);
        feeder.offer(2, [2]);
        feeder.run(130.0);
        assert_eq!(feeder.reporters(EventKind::Failed, 2), [], "bus 5 has applied it");
    }
}

/// Buses 0 to 2 apply session 2, which the other tree has not had, and lose their disks or get old ones.
fn a_tree_is_wiped(has_backup: bool) -> Feeder {
    let mut feeder = two_trees();
    feeder.run(70.0);
    feeder.named_trees = Some(vec![feeder.status(2).tree.unwrap()]);
    let backups = Vec::from_iter(feeder.buses[..3].iter().map(|bus| bus.disk.clone()));
    feeder.offer(2, 0..3);
    feeder.run(1.0);
    assert_eq!(feeder.reporters(EventKind::Apply, 2), [0, 1, 2]);
    feeder.buses.iter_mut().for_each(|bus| bus.events.clear());
    for (bus, disk) in backups.into_iter().enumerate() {
        feeder.buses[bus].disk = if has_backup { disk } else { Default::default() };
        feeder.restart(bus);
    }
    feeder
}

/// Then the other tree is joined to them. The forecast may be repeated before that.
fn a_wiped_tree_is_joined(has_backup: bool, wait_s: f64, is_repeated_first: bool) -> Feeder {
    let mut feeder = a_tree_is_wiped(has_backup);
    feeder.run(wait_s);
    if is_repeated_first {
        feeder.offer(2, 0..3);
        feeder.run(5.0);
    }
    let site = feeder.buses[4].config.site.clone();
    let own = &mut feeder.buses[3].config.site;
    (own.line, own.v_min_pu, own.v_max_pu) = (site.line, site.v_min_pu, site.v_max_pu);
    switch(&mut feeder, &[(2, &[1, 3]), (3, &[2, 4])]);
    feeder.run(5.0);
    feeder
}

#[test]
fn a_wiped_tree_that_is_joined_to_another_does_not_fail_a_repeated_forecast() {
    for (has_backup, wait_s) in [false, true].into_iter().flat_map(|it| [0.0, 6.0, 70.0].map(|s| (it, s))) {
        for (restarted, given) in [(None, 0..3), (None, 0..1), (Some(0), 0..3), (Some(1), 2..3)] {
            let mut feeder = a_wiped_tree_is_joined(has_backup, wait_s, false);
            restarted.into_iter().for_each(|bus| feeder.restart(bus));
            feeder.run(2.0);
            feeder.offer(2, given);
            feeder.run(300.0);
            let failed = feeder.reporters(EventKind::Failed, 2);
            assert!(failed.iter().all(|&bus| bus > 2), "{failed:?}: {has_backup} {wait_s} {restarted:?}");
            feeder.named_trees = None;
            assert!(feeder.commits(3));
        }
    }
}

#[test]
fn the_bus_that_joins_a_wiped_tree_to_another_reports_its_doubt() {
    for (has_backup, wait_s) in [(false, 1.0), (false, 70.0), (true, 1.0), (true, 70.0)] {
        let mut feeder = a_wiped_tree_is_joined(has_backup, wait_s, true);
        feeder.offer(2, 0..3);
        feeder.run(300.0);
        assert!(feeder.reporters(EventKind::Failed, 2).iter().all(|&bus| bus > 2));
        assert!(feeder.reported(2, EventKind::Forecast, 2).is_some());
        assert!(feeder.reported(2, EventKind::InDoubt, 2).is_some(), "no answer: {has_backup} {wait_s}");
    }
}

/// Neither tree has committed before. The other one fails session 2, and its bus 5 is then moved to the wiped one.
#[test]
fn a_moved_bus_does_not_pass_a_saved_failure_off_as_its_new_trees() {
    let mut feeder = two_trees_without_a_commit();
    feeder.run(70.0);
    let sites = Vec::from_iter(feeder.buses.iter().map(|bus| bus.config.site.clone()));
    feeder.named_trees = Some(Fingerprint::of_trees(&sites).into_iter().flatten().collect());
    feeder.offer(2, 0..5);
    feeder.run(70.0);
    assert_eq!(feeder.reporters(EventKind::Apply, 2), [0, 1, 2]);
    (0..3).for_each(|bus| feeder.restart_with_empty_disk(bus));
    feeder.run(5.0);
    switch(&mut feeder, &[(4, &[3]), (5, &[2]), (2, &[1, 5])]);
    feeder.run(5.0);
    feeder.offer(2, 0..3);
    feeder.run(130.0);
    assert_eq!(feeder.reporters(EventKind::Failed, 2), [3, 4, 5]);
}

/// Each way joins the trees between buses 2 and 3, or parts them there. They were one at first, so old bundles join them too.
fn regroup(feeder: &mut Feeder, ways: &[&str], wait_s: f64) {
    let (whole, source) = (Feeder::after(0), two_trees_without_a_commit().buses[3].config.site.clone());
    for &way in ways {
        feeder.run(wait_s);
        match way {
            "join" => {
                feeder.buses[3].config.site = whole.buses[3].config.site.clone();
                switch(feeder, &[(2, &[1, 3]), (3, &[2, 4])]);
            }
            "part" => {
                feeder.buses[3].config.site = source.clone();
                switch(feeder, &[(2, &[1]), (3, &[4])]);
            }
            "old bundles" => [2, 3].into_iter().for_each(|bus| {
                feeder.buses[bus].config = whole.buses[bus].config.clone();
                feeder.restart(bus);
            }),
            _ => unreachable!("{way}"),
        }
    }
}

#[test]
fn a_wiped_tree_fails_no_repeated_forecast_however_it_has_been_joined_and_parted() {
    let histories: [&[&str]; 5] = [
        &["join", "part"],
        &["old bundles"],
        &["old bundles", "part"],
        &["join", "part", "old bundles"],
        &["old bundles", "part", "join"],
    ];
    for (has_backup, wait_s) in [false, true].into_iter().flat_map(|it| [0.0, 6.0, 70.0].map(|s| (it, s))) {
        for (ways, given) in histories.into_iter().flat_map(|ways| [(ways, 0..3), (ways, 1..2)]) {
            let mut feeder = a_tree_is_wiped(has_backup);
            regroup(&mut feeder, ways, wait_s);
            feeder.run(wait_s.min(5.0));
            feeder.offer(2, given);
            feeder.run(130.0);
            feeder.named_trees = None;
            feeder.run_session(3, 70.0);
            let failed = feeder.reporters(EventKind::Failed, 2);
            assert!(failed.iter().all(|&bus| bus > 2), "{failed:?}: {has_backup} {wait_s} {ways:?}");
            assert!(feeder.commits(4));
        }
    }
}

/// Only bus 0 gets the forecast again, and the other tree is joined to it for a second.
#[test]
#[should_panic(expected = "its log has no answer")]
fn known_issue_the_bus_that_joins_a_wiped_tree_and_parts_it_again_logs_no_answer() {
    let mut feeder = a_tree_is_wiped(true);
    feeder.offer(2, [0]);
    let (source, fed) = (feeder.buses[3].config.site.clone(), feeder.buses[4].config.site.clone());
    let own = &mut feeder.buses[3].config.site;
    (own.line, own.v_min_pu, own.v_max_pu) = (fed.line, fed.v_min_pu, fed.v_max_pu);
    switch(&mut feeder, &[(0, &[1, 3]), (3, &[0, 4])]);
    feeder.run(1.0);
    feeder.buses[3].config.site = source;
    switch(&mut feeder, &[(0, &[1]), (3, &[4])]);
    feeder.run(300.0);
    assert!(feeder.reported(0, EventKind::Forecast, 2).is_some());
    assert_eq!(feeder.status(0).phase, Phase::InDoubt);
    let answers = [EventKind::Apply, EventKind::Failed, EventKind::InDoubt];
    assert!(answers.iter().any(|&kind| feeder.reported(0, kind, 2).is_some()), "its log has no answer");
}

/// Having committed session 2 since its boot, bus 0 believes that its tree had not got to session 3 before.
#[test]
#[should_panic(expected = "it has applied that session")]
fn known_issue_a_wiped_tree_whose_clocks_go_back_fails_a_repeated_forecast_after_a_change() {
    let mut feeder = two_trees();
    feeder.run(70.0);
    feeder.named_trees = Some(vec![feeder.status(2).tree.unwrap()]);
    feeder.issue(Session(2));
    feeder.run(2.0);
    feeder.offer(3, 0..3);
    feeder.run(0.5);
    assert_eq!(feeder.reporters(EventKind::Apply, 3), [0, 1, 2]);
    feeder.buses.iter_mut().for_each(|bus| bus.clock.1 = -3.0);
    (0..3).for_each(|bus| feeder.restart_with_empty_disk(bus));
    feeder.run(0.2);
    feeder.offer(2, 0..3);
    feeder.run(10.0);
    switch(&mut feeder, &[(1, &[0]), (2, &[5]), (5, &[4, 2])]);
    feeder.run(2.0);
    feeder.offer(3, 0..3);
    feeder.run(130.0);
    assert!(feeder.reported(0, EventKind::Failed, 3).is_none(), "it has applied that session");
}

#[test]
fn a_moved_bus_reports_an_earlier_forecast_that_it_gets_after_the_change() {
    let mut feeder = two_trees();
    let sites = Vec::from_iter(feeder.buses.iter().map(|bus| bus.config.site.clone()));
    feeder.named_trees = Some(Fingerprint::of_trees(&sites).into_iter().flatten().collect());
    feeder.offer_to_all_but(2, 2);
    feeder.run(5.0);
    switch(&mut feeder, &[(1, &[0]), (2, &[5]), (5, &[4, 2])]);
    feeder.offer(2, [2]);
    feeder.run(130.0);
    let kinds = [EventKind::Failed, EventKind::InDoubt];
    assert!(kinds.iter().any(|&kind| feeder.reported(2, kind, 2).is_some()), "it never reports the session");
}

/// Bus 2 is moved and loses its disk, and bus 1 may come with it, but be down. Some of the new tree had the forecast,
/// whose client's clock may be ahead.
#[test]
fn a_moved_bus_without_a_disk_never_calls_its_old_trees_commit_failed() {
    for bits in 0..1 << 6 {
        let case @ [has_forecast, has_follower, restarts, is_first, is_late, is_ahead] =
            std::array::from_fn(|bit| bits & 1 << bit != 0);
        for given in [3..4, 4..6] {
            let mut feeder = if is_first { two_trees_without_a_commit() } else { two_trees() };
            if is_ahead {
                feeder.buses.iter_mut().for_each(|bus| bus.clock.1 = -8.0);
                feeder.run(100.0);
            }
            let sites = Vec::from_iter(feeder.buses.iter().map(|bus| bus.config.site.clone()));
            feeder.named_trees = Some(Fingerprint::of_trees(&sites).into_iter().flatten().collect());
            feeder.offer(2, (0..3).chain(given.clone()));
            let until_issue_s = if is_ahead { 8.0 } else { 0.0 };
            feeder.run(if is_late { 70.0 } else { until_issue_s + 2.0 });
            assert!(feeder.reported(2, EventKind::Apply, 2).is_some());
            feeder.buses[1].muted = has_follower;
            feeder.buses[2].disk.retain(|&slot, _| has_forecast && slot == Slot::Forecasts);
            if has_follower {
                switch(&mut feeder, &[(0, &[]), (1, &[2]), (2, &[5, 1]), (5, &[4, 2])]);
            } else {
                switch(&mut feeder, &[(1, &[0]), (2, &[5]), (5, &[4, 2])]);
            }
            feeder.run(5.0);
            if restarts {
                feeder.restart(2);
            }
            feeder.run(70.0);
            feeder.buses[1].muted = false;
            feeder.run(10.0);
            feeder.named_trees = None;
            if !feeder.commits(3) {
                feeder.run(until_issue_s);
            }
            assert!(feeder.is_applying(3));
            feeder.run(70.0);
            assert!(feeder.reported(2, EventKind::Failed, 2).is_none(), "{case:?} {given:?}");
        }
    }
}

/// The clocks of the new tree go 100 s back before bus 2 is moved there and loses its disk. They may be put right soon.
#[test]
fn a_moved_bus_without_a_disk_fails_no_commit_although_its_new_trees_clocks_are_behind() {
    for bits in 0..1 << 6 {
        let case @ [has_forecast, is_own_behind, is_put_right, is_first, is_late, all_restart] =
            std::array::from_fn(|bit| bits & 1 << bit != 0);
        for given in [3..4, 4..6] {
            let mut feeder = if is_first { two_trees_without_a_commit() } else { two_trees() };
            let sites = Vec::from_iter(feeder.buses.iter().map(|bus| bus.config.site.clone()));
            feeder.named_trees = Some(Fingerprint::of_trees(&sites).into_iter().flatten().collect());
            feeder.offer(2, (0..3).chain(given.clone()));
            feeder.run(if is_late { 70.0 } else { 2.0 });
            assert!(feeder.reported(2, EventKind::Apply, 2).is_some());
            feeder.buses[if is_own_behind { 2 } else { 3 }..].iter_mut().for_each(|bus| bus.clock.1 = -100.0);
            feeder.buses[2].disk.retain(|&slot, _| has_forecast && slot == Slot::Forecasts);
            switch(&mut feeder, &[(1, &[0]), (2, &[5]), (5, &[4, 2])]);
            (3..5).filter(|_| all_restart).for_each(|bus| feeder.restart(bus));
            feeder.run(if is_put_right { 5.0 } else { 200.0 });
            feeder.buses.iter_mut().for_each(|bus| bus.clock.1 = 0.0);
            feeder.run(70.0);
            feeder.named_trees = None;
            assert!(feeder.commits(3));
            feeder.run(70.0);
            assert!(feeder.reported(2, EventKind::Failed, 2).is_none(), "{case:?} {given:?}");
        }
    }
}

/// The new tree has never had that forecast. Bus 2 has kept it, or gets it again.
#[test]
fn a_moved_bus_without_a_disk_fails_no_commit_although_the_clocks_are_a_few_seconds_behind() {
    for behind_s in [2.5, 4.0, 8.0, 11.0, 13.0] {
        for repeated_s in [None, Some(1.0), Some(20.0)] {
            let mut feeder = two_trees();
            feeder.named_trees = Some(vec![feeder.status(2).tree.unwrap()]);
            feeder.offer(2, 0..3);
            feeder.run(1.0);
            assert!(feeder.reported(2, EventKind::Apply, 2).is_some());
            feeder.buses[2..].iter_mut().for_each(|bus| bus.clock.1 = -behind_s);
            feeder.buses[2].disk.retain(|&slot, _| repeated_s.is_none() && slot == Slot::Forecasts);
            switch(&mut feeder, &[(1, &[0]), (2, &[5]), (5, &[4, 2])]);
            if let Some(after_s) = repeated_s {
                feeder.run(after_s);
                let _ = feeder.give(2, forecast(2));
            }
            feeder.run(100.0);
            assert!(feeder.reported(2, EventKind::Failed, 2).is_none(), "{behind_s} {repeated_s:?}");
        }
    }
}

/// The new tree has never had that forecast, and the client repeats it when its time has come again.
#[test]
#[should_panic(expected = "its old tree has applied that session")]
fn known_issue_a_moved_bus_that_loses_its_disk_as_the_clocks_go_back_fails_a_repeated_forecast() {
    let mut feeder = two_trees();
    feeder.named_trees = Some(vec![feeder.status(2).tree.unwrap()]);
    feeder.offer(2, 0..3);
    feeder.run(70.0);
    assert!(feeder.reported(2, EventKind::Apply, 2).is_some());
    feeder.buses[2..].iter_mut().for_each(|bus| bus.clock.1 = -100.0);
    feeder.buses[2].disk.clear();
    switch(&mut feeder, &[(1, &[0]), (2, &[5]), (5, &[4, 2])]);
    feeder.run(35.0);
    feeder.offer(2, [2]);
    feeder.run(100.0);
    assert!(feeder.reported(2, EventKind::Failed, 2).is_none(), "its old tree has applied that session");
}

#[test]
fn neither_news_of_the_tree_nor_iterates_go_round_a_ring_for_ever() {
    let mut feeder = Feeder::after(1);
    switch(&mut feeder, &[(0, &[1, 5]), (5, &[0, 4])]);
    feeder.run(1.0);
    let state = |feeder: &Feeder| (feeder.status(2).tree.unwrap(), feeder.buses[2].controller.solves());
    let before = state(&feeder);
    feeder.watch(10.0, |feeder| assert_eq!(state(feeder), before));
}

#[test]
fn a_session_that_began_on_the_old_network_fails_by_name() {
    let mut feeder = Feeder::after(1);
    feeder.named_trees = Some(vec![feeder.provisioned()]);
    feeder.offer(2, 1..BUSES);
    feeder.run(1.0);
    feeder.buses[0].config.site.devices[0].s_max_mva *= 2.0;
    feeder.restart(0);
    feeder.offer(2, [0]);
    feeder.run(61.0);
    let reason = feeder.failure(3, 2);
    assert!(reason.contains("the network changed"), "{reason}");
    feeder.named_trees = None;
    assert!(feeder.commits(3));
}

#[test]
fn nothing_commits_while_any_bus_keeps_its_old_site() {
    // Bus 5 gets a larger device at the same time. No link tells of that.
    for late in [0, 3, 4, 5] {
        let mut feeder = Feeder::after(1);
        let mut wanted = Feeder::after(0);
        REWIRED.into_iter().for_each(|change| rewire(&mut wanted, change));
        wanted.buses[5].config.site.devices[0].s_max_mva *= 2.0;
        feeder.named_trees = Some(vec![wanted.provisioned()]);
        let install = |feeder: &mut Feeder, bus: usize| {
            feeder.buses[bus].config = wanted.buses[bus].config.clone();
            feeder.restart(bus);
        };
        let offer = |feeder: &mut Feeder, session| {
            feeder.run(1.0);
            feeder.offer(session, 0..BUSES);
            // A bus that restarts still knows which tree the forecast is for.
            feeder.run(1.0);
            for bus in [1, 2] {
                feeder.buses[bus].disk.remove(&Slot::Forecasts);
                feeder.restart(bus);
            }
            feeder.watch(70.0, assert_neighbours_agree);
        };
        [0, 3, 4, 5].into_iter().filter(|&bus| bus != late).for_each(|bus| install(&mut feeder, bus));
        offer(&mut feeder, 2);
        assert_eq!(feeder.reporters(EventKind::Release, 2), [], "bus {late} is late");
        install(&mut feeder, late);
        offer(&mut feeder, 3);
        assert!(feeder.is_applying(3), "bus {late} was late");
    }
}

#[test]
fn a_vote_that_was_still_being_saved_is_no_decision_when_its_bus_becomes_the_centre() {
    let changes: [(_, &[_]); _] = [(4, &[0]), (0, &[1, 4]), (3, &[2, 5]), (5, &[3])];
    let mut feeder = naming_both(&changes);
    feeder.buses[1].stalled = Some(Vec::new());
    feeder.run_session(2, 1.0);
    switch(&mut feeder, &changes);
    feeder.run(1.0);
    feeder.offer(2, [0, 3, 4, 5]);
    feeder.run(5.0);
    assert_eq!(feeder.status(1).is_centre, Some(true));
    for ticket in feeder.buses[1].stalled.take().unwrap() {
        feeder.buses[1].controller.on_done(ticket);
    }
    feeder.run(70.0);
    assert_eq!(feeder.reporters(EventKind::Release, 2), []);
    assert!(feeder.commits(3));
}

#[test]
fn a_forecast_that_names_the_new_tree_commits_although_it_came_before_the_bundles() {
    let (mut feeder, mut wanted) = (Feeder::after(1), Feeder::after(0));
    REWIRED.into_iter().for_each(|change| rewire(&mut wanted, change));
    feeder.named_trees = Some(vec![wanted.provisioned()]);
    feeder.offer(2, [1, 2, 5]);
    for change @ (bus, _) in REWIRED {
        switch(&mut feeder, &[change]);
        feeder.offer(2, [bus]);
        feeder.run(3.0);
    }
    assert!(feeder.is_applying(2));
}

/// Bus 2 is moved to the other tree, which alone commits session 2, and is moved back with an empty or an old disk.
#[test]
fn a_bus_that_is_moved_there_and_back_releases_the_other_trees_setpoints() {
    for is_empty in [true, false] {
        let mut feeder = two_trees();
        let backup = feeder.buses[2].disk.clone();
        switch(&mut feeder, &[(1, &[0]), (2, &[5]), (5, &[4, 2])]);
        feeder.run(1.0);
        feeder.offer(2, 2..BUSES);
        feeder.run(5.0);
        assert_eq!(feeder.reporters(EventKind::Apply, 2), [2, 3, 4, 5]);
        feeder.buses.iter_mut().for_each(|bus| bus.events.clear());
        feeder.buses[2].disk = if is_empty { Default::default() } else { backup };
        switch(&mut feeder, &[(1, &[0, 2]), (2, &[1]), (5, &[4])]);
        feeder.run(70.0);
        let [one, two] = [1, 2].map(|bus| feeder.buses[bus].following);
        assert!(
            one == Some(Session(1)) && two != Some(Session(2)),
            "{one:?} beside {two:?}, empty: {is_empty}"
        );
        feeder.buses[1].events.clear();
        feeder.restart(1);
        feeder.run(5.0);
        assert!(feeder.reported(1, EventKind::Release, 1).is_none(), "once is enough");
        assert!(feeder.commits(3));
    }
}

#[test]
fn a_new_line_joins_no_sessions_although_every_disk_is_lost() {
    let mut feeder = two_trees();
    feeder.offer(2, 0..3);
    feeder.run(5.0);
    feeder.buses.iter_mut().for_each(|bus| bus.disk.clear());
    switch(&mut feeder, &[(1, &[0]), (2, &[5]), (5, &[4, 2])]);
    [0, 3, 4].into_iter().for_each(|bus| feeder.restart(bus));
    feeder.watch(PATIENCE_S, assert_no_bus_vouches_beside_another_session);
    let following = Vec::from_iter(feeder.buses.iter().map(|bus| bus.following.map(|session| session.0)));
    // Bus 3 was rewired when the trees were made, and cannot tell when that was.
    assert_eq!(following, [Some(2), None, None, None, Some(1), None]);
    assert!(feeder.commits(3));
}

/// Bus 5 votes in session 2 and misses its commit. It is switched out for session 3, which hides that commit, and in again.
#[test]
fn a_bus_that_is_switched_out_after_its_vote_and_in_again_does_not_fail_that_session() {
    for restarts in [false, true] {
        let mut feeder = Feeder::after(1);
        feeder.offer(2, 0..BUSES);
        while feeder.reported(2, EventKind::Converged, 2).is_none() {
            feeder.run(0.001);
        }
        feeder.buses[5].deaf_to = Some(4);
        feeder.run(70.0);
        assert_eq!(feeder.reporters(EventKind::Release, 2), [0, 1, 2, 3, 4]);
        switch(&mut feeder, &[(4, &[3])]);
        feeder.offer(3, 0..5);
        feeder.run(70.0);
        assert_eq!(feeder.reporters(EventKind::Apply, 3), [0, 1, 2, 3, 4]);
        feeder.buses[5].deaf_to = None;
        switch(&mut feeder, &[(4, &[3, 5])]);
        if restarts {
            feeder.restart(5);
        }
        feeder.run(5.0);
        assert!(feeder.commits(4));
        feeder.run(70.0);
        assert_eq!(feeder.reporters(EventKind::Failed, 2), [], "its tree has applied that session");
    }
}
