//! The lease of a host without standbys, which the hosts next to it grant.

use super::*;

/// Machine 1 has buses in both trees. The first has two more machines, or none.
#[test]
fn a_dead_host_in_one_tree_costs_nothing_in_another() {
    for homes in [[0, 1, 1, 3, 1, 1, 2, 2], [1, 1, 1, 1, 1, 0, 2, 2]] {
        let mut fleet = Fleet::new(chains(&[4, 4]), &homes, false);
        fleet.run_session(1);
        fleet.kill(if homes[0] == 0 { 2 } else { 0 });
        fleet.run_for(10);
        fleet.run_session(2);
        assert_eq!(fleet.held(FIRST), [Some(2)], "{homes:?}");
        fleet.start(1);
        fleet.run_for(20);
        fleet.run_session(3);
        assert_eq!((fleet.held(FIRST), fleet.held(4..5)), (vec![Some(3)], vec![Some(1)]), "{homes:?}");
    }
}

/// Its neighbour in the second tree follows the higher epoch of its former process.
#[test]
fn nor_does_it_if_the_shared_host_restarts_before_its_clock_is_set() {
    let mut fleet = Fleet::new(chains(&[4, 4]), &[1, 1, 1, 1, 0, 1, 2, 2], false);
    fleet.run_session(1);
    fleet.kill(2);
    fleet.began_unix_s -= 1000.0;
    fleet.start(1);
    fleet.step();
    fleet.began_unix_s += 1000.0;
    fleet.run_for(20);
    fleet.run_session(2);
    assert_eq!((fleet.held(FIRST), fleet.held(4..6)), (vec![Some(2)], vec![Some(1)]));
}

/// Machine 0 does not grant, as if a second copy of machine 1 had its word. The links work.
#[test]
fn a_bus_whose_host_lacks_the_lease_does_not_vote_and_says_so() {
    let mut fleet = Fleet::new(chains(&[4, 4]), &[0, 0, 1, 1, 1, 1, 2, 2], false);
    fleet.run_session(1);
    let mut stingy = fleet.machines[0].config.clone();
    stingy.failover.groups.retain(|group| group.home == HostId(0));
    let right = fleet.machines[0].config.clone();
    fleet.reload(0, stingy);
    fleet.run_for(10);
    fleet.run_session(2);
    assert_eq!((fleet.held(FIRST), fleet.held(SECOND)), (vec![Some(1)], vec![Some(2)]));
    for status in fleet.statuses(0) {
        assert_eq!((status.phase, status.cause), (Phase::Failed, Some(Cause::NoLease)));
    }
    fleet.reload(0, right);
    fleet.run_session(3);
    assert_eq!(fleet.held(0..8), [Some(3)]);
}

#[test]
fn a_release_that_waits_for_a_new_lease_lets_no_timer_run_out() {
    let fleet = after_losing_the_lease(0);
    assert_eq!((fleet.statuses(1)[0].phase, fleet.held([4])), (Phase::Released, vec![Some(1)]));
}

#[test]
#[should_panic(expected = "it has a setpoint")]
fn known_issue_a_lease_that_is_lost_after_a_release_leaves_the_devices_released() {
    assert_ne!(after_losing_the_lease(1).held([4]), [None], "it has a setpoint");
}

/// So many `steps` from just before its release for session 2, machine 1 loses its only adjacent host for one that is cut off.
fn after_losing_the_lease(steps: usize) -> Fleet {
    let in_session_2 = || {
        let mut fleet = Fleet::new(chains(&[7]), &[0, 0, 0, 0, 1, 1, 2], false);
        let old = &mut fleet.machines[1].config;
        old.adjacent.remove(&BusId(6));
        old.failover.groups[0].witnesses = vec![HostId(0)];
        fleet.start(1);
        fleet.run_for(30);
        fleet.run_session(1);
        fleet.publish(2, fleet.wall());
        fleet
    };
    let (mut twin, mut fleet) = (in_session_2(), in_session_2());
    twin.step();
    while twin.held([4]) == [Some(1)] {
        twin.step();
        fleet.step();
    }
    (0..steps).for_each(|_| fleet.step());
    let mut new = fleet.config(1, false);
    new.adjacent.remove(&BusId(3));
    fleet.machines[2].is_cut = true;
    fleet.reload(1, new);
    fleet.run_for(40);
    fleet
}

/// Machine 1 gets a new neighbour, which is down.
#[test]
fn a_reload_that_adds_an_adjacent_host_does_not_cost_the_lease() {
    let mut fleet = Fleet::new(chains(&[4]), &[0, 1, 1, 2], false);
    fleet.kill(2);
    let (new, mut old) = (fleet.config(1, false), fleet.config(1, false));
    old.adjacent.remove(&BusId(3));
    fleet.machines[1].config = old;
    fleet.start(1);
    fleet.run_for(30);
    let is_ready = |fleet: &Fleet| fleet.rig.status(1).unwrap().is_ready;
    assert!(is_ready(&fleet));
    fleet.reload(1, new);
    fleet.run_for(20);
    assert!(is_ready(&fleet));
    fleet.kill(0);
    fleet.run_for(10);
    assert!(!is_ready(&fleet));
}

/// Machine 1 has a set of buses next to machine 0, and one next to machine 2. That one is cut off, and a reload joins the sets.
#[test]
fn sets_of_buses_that_a_reload_joins_keep_their_leases_but_get_none_from_each_other() {
    let mut fleet = Fleet::new(chains(&[4, 4]), &[0, 0, 1, 1, 1, 1, 2, 2], false);
    fleet.run_session(1);
    fleet.machines[2].is_cut = true;
    fleet.run_for(10);
    fleet.case = chains(&[8]);
    fleet.reload(1, fleet.config(1, false));
    fleet.restart_device(2);
    fleet.run_for(10);
    assert_eq!(fleet.held([2]), [Some(1)], "machine 0 still vouches for it");
    fleet.restart_device(5);
    fleet.run_for(20);
    assert_eq!(fleet.held([5]), [None], "a second copy may have the word of machine 2");
}
