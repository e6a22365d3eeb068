//! The claims by which hosts tell who holds a device.

use super::*;

/// In a split the home regains its lease for a moment, and its new mark is lost. Its first standby takes over, and then
/// loses the device. That one's timer is lowered before the stage `lowered_at`. Every step checks the second promise.
fn lose_a_mark_beside_a_standby_with(revert_s: u64, lowered_at: usize) {
    let mut fleet = with_standbys();
    let lower = |fleet: &mut Fleet, stage| {
        if stage == lowered_at {
            let mut config = fleet.config(3, true);
            config.settings.devices.as_mut().unwrap().revert = Duration::from_secs(revert_s);
            fleet.reload(3, config);
        }
    };
    lower(&mut fleet, 0);
    fleet.run_for(20);
    fleet.run_session(2);
    lower(&mut fleet, 1);
    fleet.run_for(20);
    cut_all(&mut fleet, true);
    fleet.run_for(20);
    fleet.machines[2].loses_marks = true;
    let home_and_witnesses = [2, 1, 4];
    home_and_witnesses.into_iter().for_each(|machine| fleet.machines[machine].is_cut = false);
    await_middle_bus(&mut fleet);
    fleet.run_for(2);
    assert_eq!(fleet.mark(2), 30, "its new mark is lost");
    (0..5).for_each(|machine| fleet.machines[machine].is_cut = machine == 2);
    lower(&mut fleet, 2);
    fleet.run_for(25);
    assert!(fleet.held([2]) == [Some(2)] && fleet.mark(2) < 30, "the standby has marked it");
    [0, 1, 3, 4].into_iter().for_each(|other| _ = fleet.machines[other].out_of_reach.insert(2));
    fleet.run_for(20);
    fleet.publish(3, fleet.wall());
    fleet.run_for(100);
    assert_eq!((fleet.held([0, 1, 3, 4]), fleet.held([2])), (vec![Some(3)], vec![None]));
}

#[test]
fn a_home_does_not_take_the_mark_of_a_standby_with_a_short_timer_for_its_own() {
    [26, 22].into_iter().for_each(|revert_s| lose_a_mark_beside_a_standby_with(revert_s, 0));
}

/// It tells of the 30 s that it has found in its own device.
#[test]
fn nor_while_that_timer_has_only_just_been_lowered() {
    lose_a_mark_beside_a_standby_with(26, 1);
}

#[test]
fn nor_if_it_is_lowered_while_the_home_is_cut_off() {
    lose_a_mark_beside_a_standby_with(26, 2);
}

/// The standby gives it the home's mark and values again, while the home is not looking. Every step checks the second promise.
#[test]
fn a_device_that_restarts_during_a_takeover_is_still_waited_out() {
    let mut fleet = with_a_lonely_site(22); // with a longer timer, hosts share no marks
    fleet.machines.iter_mut().for_each(|machine| machine.out_of_reach.clear());
    fleet.machines[2].is_cut = true;
    fleet.machines[2].out_of_reach.insert(2);
    (0..3).for_each(|_| fleet.restart_device(2)); // the mark that follows this timer is the home's
    fleet.run_for(15);
    fleet.machines[2].out_of_reach.clear();
    fleet.run_for(20);
    [0, 1, 3, 4].into_iter().for_each(|other| _ = fleet.machines[other].out_of_reach.insert(2));
    fleet.run_for(20);
    fleet.publish(3, fleet.wall());
    fleet.run_for(100);
    assert_eq!(held_round_the_middle(&fleet), [Some(3), None, Some(2)]);
}

/// The home wakes cut off, after its shard has been started so often elsewhere, and the holder then loses the device.
/// Every step of the fleet checks the second promise.
fn wake_a_home_after_starts_elsewhere(mut fleet: Fleet, starts: usize) {
    fleet.machines[2].is_cut = true;
    for start in 0..starts {
        let runs_it = |&machine: &usize| fleet.statuses(machine).iter().any(|status| status.bus == BusId(2));
        if start > 0 {
            let holder = [0, 1, 3, 4].into_iter().find(runs_it).unwrap();
            fleet.start(holder);
        }
        fleet.pause(2, 25);
        fleet.machines[2].wall_lag_s += 25.0;
    }
    [0, 1, 3, 4].into_iter().for_each(|other| _ = fleet.machines[other].out_of_reach.insert(2));
    fleet.run_for(20);
    fleet.publish(3, fleet.wall());
    fleet.run_for(100);
    assert_eq!((fleet.held([0, 1, 3, 4]), fleet.held([2])), (vec![Some(3)], vec![None]));
}

#[test]
fn a_paused_holder_never_finds_its_mark_again() {
    (1..=10).for_each(|starts| wake_a_home_after_starts_elsewhere(with_standbys(), starts));
}

fn with_timers_of(revert_s: u64) -> Fleet {
    let mut fleet = with_a_lonely_site(revert_s);
    fleet.machines.iter_mut().for_each(|machine| machine.out_of_reach.clear());
    fleet
}

#[test]
fn nor_does_it_with_a_timer_of_24_s() {
    (1..=5).for_each(|starts| wake_a_home_after_starts_elsewhere(with_timers_of(24), starts));
}

#[test]
#[should_panic(expected = "hold different sessions")]
fn known_issue_with_a_short_revert_timer_a_paused_holder_finds_its_mark_again() {
    wake_a_home_after_starts_elsewhere(with_timers_of(22), 3);
}

/// Its holders die one after the other, at any time between two renewals.
#[test]
fn a_device_outlasts_takeovers_on_the_shortest_marks_of_ranks() {
    for seconds in 0..6 {
        let mut fleet = with_timers_of(23);
        for _ in 0..6 {
            let runs_it = |&machine: &usize| fleet.statuses(machine).iter().any(|it| it.bus == BusId(2));
            let holder = (0..5).find(runs_it).unwrap();
            fleet.kill(holder);
            fleet.run_for(20 + seconds);
            assert_eq!(fleet.held(0..5), [Some(2)]);
            if holder != 2 {
                fleet.start(holder);
                fleet.run_for(20);
            }
        }
    }
}
