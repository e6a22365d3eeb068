//! Groups whose vacant seats have been filled.

use super::*;

/// Five machines restart once for each list of those that stay `off`. Machines 3 and 4 have got their seats in the group of machine 0 by
/// a refill, and then the `retired` have left that group.
fn restart_after_a_refill(retired: &[u32], off: &[&[usize]]) -> Fleet {
    let mut fleet = with_standbys();
    for machine in 0..5 {
        let config = &mut fleet.machines[machine].config;
        let Group { standbys, witnesses, vacant, refill, .. } = &mut config.failover.groups[0];
        *refill = Some(Refill { number: 1, newcomers: vec![HostId(3), HostId(4)], former_seats: 5 });
        [standbys, witnesses].into_iter().for_each(|hosts| hosts.retain(|host| !retired.contains(&host.0)));
        *vacant = retired.len();
        if retired.contains(&(machine as u32)) {
            config.failover.groups.remove(0);
            config.buses.retain(|bus| bus.home != HostId(0));
        }
    }
    for off in off {
        (0..5).for_each(|machine| fleet.kill(machine));
        (0..5).filter(|machine| !off.contains(machine)).for_each(|machine| fleet.start(machine));
        fleet.run_for(40);
    }
    fleet.run_session(2);
    fleet
}

#[test]
fn a_group_restarts_although_most_of_those_have_retired_that_it_had_before_a_refill() {
    for retired in [&[][..], &[2]] {
        assert_eq!(restart_after_a_refill(retired, &[&[]]).held(0..5), [Some(2)], "{retired:?}");
    }
}

#[test]
fn a_refilled_group_that_restarts_bears_as_many_failures_as_before() {
    assert_eq!(restart_after_a_refill(&[], &[&[], &[2]]).held(0..5), [Some(2)], "five hosts bear a failure");
}

/// The former member that is off could have its old bundle, and grant a lease together with the retired hosts.
#[test]
fn a_refill_that_has_never_been_in_effect_does_not_count_after_a_restart() {
    assert_eq!(restart_after_a_refill(&[], &[&[2], &[2]]).held([0]), [None]);
}
