//! Shards that go back to their homes, or away from one that is drained or cut off.

use super::*;

/// The home of a whole tree has been away, and has just started again.
fn with_a_returning_home() -> Fleet {
    let mut fleet = Fleet::new(chains(&[2, 1, 1]), &[0, 0, 1, 2], true);
    fleet.run_session(1);
    fleet.kill(0);
    fleet.run_for(40);
    fleet.start(0);
    fleet
}

/// A first run finds the moment of the handback.
#[test]
#[should_panic(expected = "it stays in doubt")]
fn known_issue_a_session_that_is_issued_as_its_whole_tree_is_handed_back_stays_in_doubt() {
    let (mut first, mut fleet) = (with_a_returning_home(), with_a_returning_home());
    let is_back = |_: &usize| {
        first.step();
        !first.statuses(0).is_empty()
    };
    let steps = (0..5000).find(is_back).unwrap();
    (2..steps).for_each(|_| fleet.step());
    fleet.run_session(2);
    fleet.run_for(120);
    let phases = Vec::from_iter(fleet.statuses(0).iter().map(|status| status.phase));
    assert!(!phases.contains(&Phase::InDoubt), "it stays in doubt: {phases:?}");
}

/// Five machines with clients of IEEE 2030.5 under this timer. Only its home serves the middle one.
fn with_a_lonely_client(revert_s: u64) -> Fleet {
    let mut devices = feederwide_sim::DeviceOptions::default();
    devices.timing.revert = Duration::from_secs(revert_s);
    devices.set_poll(Duration::from_secs(2));
    let mut fleet = Fleet::with_devices(chains(&[5]), &[0, 1, 2, 3, 4], true, devices);
    for machine in 0..5 {
        fleet.machines[machine].config.settings.devices = Some(devices.timing);
        fleet.start(machine);
    }
    fleet.run_for(30 + 2 * revert_s);
    fleet.run_session(1);
    assert_eq!(fleet.held(0..5), [Some(1)]);
    [0, 1, 3, 4].into_iter().for_each(|other| _ = fleet.machines[other].out_of_reach.insert(2));
    fleet
}

#[test]
fn a_drain_does_not_let_the_only_host_stop_that_serves_a_live_client() {
    let mut fleet = with_a_lonely_client(180);
    fleet.rig.drain(2);
    for second in 0..400 {
        fleet.run_for(1);
        assert!(!fleet.rig.drain(2), "it may be stopped after {second} s");
    }
}

#[test]
#[should_panic(expected = "it is still needed")]
fn known_issue_a_client_that_dies_after_the_holdover_holds_up_a_drain() {
    let mut fleet = with_a_lonely_client(900);
    fleet.rig.drain(2);
    fleet.run_for(400);
    assert!(!fleet.rig.drain(2), "its client is alive");
    fleet.machines[2].out_of_reach.insert(2);
    fleet.run_for(1800);
    assert!(fleet.rig.drain(2), "it is still needed");
}

#[test]
#[should_panic(expected = "it has fallen back")]
fn known_issue_a_client_that_no_standby_reaches_falls_back_once_its_host_has_lost_the_lease() {
    let mut fleet = with_a_lonely_client(30);
    fleet.run_for(120);
    assert_eq!(fleet.held([2]), [Some(1)]);
    fleet.machines[2].is_cut = true;
    fleet.run_for(120);
    assert_eq!(fleet.held([2]), [Some(1)], "it has fallen back");
}
