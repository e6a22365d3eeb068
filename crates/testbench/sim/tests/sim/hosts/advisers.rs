//! Standbys that only advise, beside a home that drives its devices.

use super::*;

/// Machine 1 drives its device, and holds session 1.
fn stand_by_without_a_driver(case: Case, advisers: &[usize]) -> Fleet {
    let mut fleet = Fleet::new(case, &[0, 1, 2], true);
    for &machine in advisers {
        fleet.machines[machine].config.settings.devices = None;
        fleet.start(machine);
    }
    fleet.run_for(60);
    fleet.run_session(1);
    assert_eq!(fleet.held([1]), [Some(1)]);
    fleet
}

#[test]
fn a_standby_that_only_advises_commits_nothing_for_a_home_that_drives() {
    let case = chains(&[3]).with_each_bus(|spec| spec.devices.retain(|device| device.id == DeviceId(1)));
    let case = crate::changed(case, 1..=4, |all| all.ranges.truncate(1));
    let mut fleet = stand_by_without_a_driver(case, &[0, 2]);
    fleet.kill(1);
    fleet.run_for(30);
    fleet.run_session(2);
    let ends = [0, 2].into_iter().flat_map(|machine| fleet.statuses(machine));
    let ends = Vec::from_iter(ends.map(|status| (status.phase, status.cause)));
    assert_eq!(ends, [(Phase::Failed, Some(Cause::DifferentSettings)); 3]);
    fleet.start(1);
    fleet.run_for(60);
    fleet.run_session(3);
    assert_eq!(fleet.held([1]), [Some(3)]);
}

#[test]
fn nor_does_it_after_losing_its_disk() {
    commit_after_advisers_lose_their_disks(|first| vec![first]);
}

#[test]
#[should_panic(expected = "nothing is driven")]
fn known_issue_a_standby_that_only_advises_commits_for_a_home_that_drives_once_every_member_has_lost_its_disk()
 {
    commit_after_advisers_lose_their_disks(|_| vec![0, 2]);
}

/// `wiped` is given the first standby.
fn commit_after_advisers_lose_their_disks(wiped: impl Fn(usize) -> Vec<usize>) {
    let case = chains(&[3]).with_each_bus(|spec| spec.devices.retain(|device| device.id == DeviceId(1)));
    let case = crate::changed(case, 1..=4, |all| all.ranges.truncate(1));
    let mut fleet = stand_by_without_a_driver(case, &[0, 2]);
    let first = first_standby(&fleet, 1);
    fleet.kill(1);
    fleet.run_for(30);
    for machine in wiped(first) {
        fleet.wipe(machine);
        fleet.start(machine);
    }
    fleet.run_for(120);
    fleet.run_session(2);
    let is_applied = fleet.statuses(first).iter().any(|status| status.phase == Phase::Applied);
    assert!(!is_applied || fleet.held([1]) == [Some(2)], "it shows `applied`, and nothing is driven");
}

/// The home dies at each step of a session, up to its release. Every step of the fleet checks the second promise.
#[test]
fn a_standby_that_only_advises_confirms_no_release_that_it_has_not_made() {
    let adviser = first_standby(&Fleet::new(chains(&[3]), &[0, 1, 2], true), 1);
    let start = || {
        let mut fleet = stand_by_without_a_driver(chains_without(&[3], Some(adviser)), &[adviser]);
        fleet.publish(2, fleet.wall());
        fleet
    };
    let (mut ahead, mut steps) = (start(), 0_usize);
    while ahead.held([1]) == [Some(1)] {
        ahead.step();
        steps += 1;
    }
    for steps in steps.saturating_sub(4)..steps {
        let mut fleet = start();
        (0..steps).for_each(|_| fleet.step());
        fleet.kill(1);
        fleet.run_for(90);
        fleet.start(1);
        fleet.run_for(150);
        fleet.run_session(3);
        assert_eq!(fleet.held([1]), [Some(3)]);
    }
}
