//! Hosts whose revert timers differ. Each must wait out the other's.

use super::*;

/// The middle machine alone has this revert time.
fn with_one_long_timer(revert_s: u64) -> Fleet {
    let mut fleet = with_a_lonely_site(30);
    let mut config = fleet.config(2, true);
    config.settings.devices.as_mut().unwrap().revert = Duration::from_secs(revert_s);
    fleet.reload(2, config);
    fleet.run_for(20);
    fleet.run_session(3);
    assert_eq!(fleet.held(0..5), [Some(3)]);
    fleet
}

/// Every step of the fleet checks the second promise.
#[test]
fn a_longer_timer_that_was_found_outlasts_a_reload() {
    let mut fleet = Fleet::new(chains(&[5]), &[0, 1, 2, 3, 4], false);
    let restart = |fleet: &mut Fleet, revert_s| {
        fleet.machines[2].config.settings.devices.as_mut().unwrap().revert = Duration::from_secs(revert_s);
        fleet.start(2);
    };
    restart(&mut fleet, 180);
    fleet.run_session(1);
    restart(&mut fleet, 30);
    fleet.run_for(2);
    fleet.machines[2].out_of_reach.insert(2);
    let mut config = fleet.machines[2].config.clone();
    config.buses[0].revision += 1;
    fleet.reload(2, config);
    fleet.run_for(20);
    fleet.run_session(2);
    fleet.run_for(200);
    assert!(has_gone_without_the_middle_device(&fleet, 2));
}

#[test]
fn and_a_takeover() {
    let mut fleet = with_standbys();
    let restart = |fleet: &mut Fleet, revert_s| {
        for machine in 0..5 {
            fleet.machines[machine].config.settings.devices.as_mut().unwrap().revert =
                Duration::from_secs(revert_s);
            fleet.start(machine);
        }
    };
    restart(&mut fleet, 180);
    fleet.run_for(20);
    fleet.run_session(2);
    restart(&mut fleet, 30);
    fleet.run_for(12);
    fleet.machines.iter_mut().for_each(|machine| _ = machine.out_of_reach.insert(2));
    fleet.machines[2].is_cut = true;
    fleet.run_for(15);
    fleet.machines[2].is_cut = false;
    fleet.run_session(3);
    fleet.run_for(300);
    assert!(has_gone_without_the_middle_device(&fleet, 3));
}

/// The home is heard throughout, and hands over since its bundle is behind. Every step of the fleet checks the second promise.
#[test]
fn a_standby_waits_out_the_longer_timer_of_a_home_that_hands_over() {
    let mut fleet = with_one_long_timer(120);
    for machine in [0, 1, 3, 4] {
        let mut config = fleet.config(machine, true);
        config.failover.revisions.insert(HostId(2), 2);
        fleet.reload(machine, config);
    }
    // Only a commit ends the home's holdover, and with that its renewals.
    fleet.run_for(20);
    assert!(fleet.statuses(2).is_empty());
    fleet.run_session(4);
    fleet.run_for(80);
    assert!(has_gone_without_the_middle_device(&fleet, 4));
}

fn commit_after_a_home_with_a_long_timer_dies(fault: impl Fn(&mut Fleet, usize)) {
    let mut fleet = with_one_long_timer(900);
    fleet.kill(2);
    [0, 1, 3, 4].into_iter().for_each(|machine| fault(&mut fleet, machine));
    fleet.run_for(560);
    fleet.run_session(4);
    fleet.run_for(900);
    assert!(has_gone_without_the_middle_device(&fleet, 4));
}

#[test]
fn and_that_of_a_home_that_has_died() {
    commit_after_a_home_with_a_long_timer_dies(|_, _| {});
}

#[test]
fn even_if_the_standby_restarts() {
    commit_after_a_home_with_a_long_timer_dies(Fleet::start);
}

#[test]
fn or_loses_its_disk_while_a_witness_remembers() {
    commit_after_a_home_with_a_long_timer_dies(|fleet, machine| {
        let mut groups = fleet.machines[2].config.failover.groups.iter();
        if groups.any(|group| group.home == HostId(2) && group.standbys.contains(&HostId(machine as u32))) {
            fleet.wipe(machine);
            fleet.start(machine);
        }
    });
}

/// The bundle of a fleet of four, whose hosts have kept their numbers.
fn without_machine_2(fleet: &mut Fleet, machine: usize) -> Config {
    let homes = std::mem::replace(&mut fleet.homes, vec![0, 1, 2, 2, 3]);
    let mut config = fleet.config(machine - usize::from(machine > 2), true);
    fleet.homes = homes;
    let kept = |host: HostId| HostId(host.0 + u32::from(host.0 >= 2));
    let failover = &mut config.failover;
    for Group { home, standbys, witnesses, .. } in &mut failover.groups {
        standbys.iter_mut().chain(witnesses).chain([home]).for_each(|host| *host = kept(*host));
    }
    failover.host = kept(failover.host);
    failover.keys = failover.keys.iter().map(|(&host, &key)| (kept(host), key)).collect();
    failover.revisions = failover.revisions.iter().map(|(&host, &revision)| (kept(host), revision)).collect();
    config.buses.iter_mut().for_each(|bus| bus.home = kept(bus.home));
    config
}

/// Its bus goes to its first standby, whose own device is then out of reach too.
#[test]
fn and_that_of_a_home_that_has_been_retired() {
    for restarts in [false, true] {
        let mut fleet = with_one_long_timer(300);
        fleet.kill(2);
        fleet.run_for(20);
        fleet.homes[2] = 3;
        for machine in [0, 1, 3, 4] {
            fleet.machines[machine].out_of_reach.insert(3);
            let config = without_machine_2(&mut fleet, machine);
            fleet.reload(machine, config);
        }
        fleet.run_for(1);
        [0, 1, 3, 4].into_iter().filter(|_| restarts).for_each(|machine| fleet.start(machine));
        fleet.run_for(60);
        fleet.run_session(4);
        fleet.run_for(300);
        assert!(has_gone_without_the_middle_device(&fleet, 4) && fleet.held([3]) == [None]);
    }
}

#[test]
#[should_panic(expected = "hold different sessions")]
fn known_issue_a_standby_that_loses_its_disk_forgets_the_longer_timer_of_a_dead_home() {
    commit_after_a_home_with_a_long_timer_dies(|fleet, machine| {
        fleet.wipe(machine);
        fleet.start(machine);
    });
}
