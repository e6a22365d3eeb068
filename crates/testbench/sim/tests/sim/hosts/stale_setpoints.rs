//! Setpoints that outlast a move, a new fleet or an undone switch, and then stand beside those of another session.

use super::*;

/// The battery of bus 1 goes to bus 4 of another tree, whose only neighbour is dead.
fn move_to_a_bus_that_cannot_catch_up(restarts: bool) {
    let without = |bare| {
        chains_without(&[3, 2], Some(bare)).with_each_bus(|spec| {
            spec.devices.iter_mut().filter(|it| it.id == DeviceId(4)).for_each(|it| it.id = DeviceId(1))
        })
    };
    let mut fleet = Fleet::new(without(4), &[0, 0, 0, 1, 2], false);
    fleet.run_session(1);
    fleet.kill(1);
    fleet.case = without(1);
    fleet.shrunk_at.insert(BusId(1), fleet.wall());
    fleet.move_device(DeviceId(1), 4);
    fleet.reload(0, fleet.config(0, false));
    let mut config = fleet.config(2, false);
    (config.buses[0].revision, config.buses[0].moved_in) = (1, [(DeviceId(1), 1)].into());
    if restarts {
        fleet.machines[2].config = config;
        fleet.start(2);
    } else {
        fleet.reload(2, config);
    }
    fleet.run_for(2);
    fleet.run_session(2);
    assert_eq!(fleet.held([0, 2]), [Some(2)]);
    assert_eq!(fleet.held([4]), [None], "it keeps its former host's setpoint");
}

#[test]
fn a_host_that_is_reloaded_into_a_move_and_cannot_catch_up_lets_the_setpoint_lapse() {
    move_to_a_bus_that_cannot_catch_up(false);
}

#[test]
fn a_host_that_is_restarted_into_a_move_and_cannot_catch_up_lets_the_setpoint_lapse() {
    move_to_a_bus_that_cannot_catch_up(true);
}

/// Bus 4 goes from machine 0 to machine 2, which cannot reach its battery. Without the old bundles, every device counts as moved.
fn replace_a_fleet_whose_timer_was(revert_s: u64) {
    let mut fleet = Fleet::new(chains_without(&[6], Some(5)), &[0, 1, 1, 1, 0, 2], false);
    fleet.machines[0].config.settings.devices.as_mut().unwrap().revert = Duration::from_secs(revert_s);
    fleet.start(0);
    fleet.run_session(1);
    assert_eq!(fleet.held(0..5), [Some(1)]);
    fleet.homes[4] = 2;
    fleet.machines[2].out_of_reach.insert(2);
    for machine in 0..3 {
        let mut config = fleet.config(machine, false);
        for bus in &mut config.buses {
            bus.moved_in.extend((0..5).map(|device| (DeviceId(device), 0)));
        }
        fleet.machines[machine].config = config;
        fleet.wipe(machine);
    }
    (0..3).for_each(|machine| fleet.start(machine));
    fleet.run_for(5);
    fleet.run_session(2);
    fleet.run_for(2 * revert_s);
    assert_eq!((fleet.held(0..3), fleet.held([4])), (vec![Some(2)], vec![None]));
}

#[test]
fn a_new_fleet_without_the_old_bundles_waits_out_a_timer_like_its_own() {
    replace_a_fleet_whose_timer_was(30);
}

#[test]
#[should_panic(expected = "buses 3 and 4 hold different sessions")]
fn known_issue_a_new_fleet_without_the_old_bundles_does_not_wait_out_a_longer_timer() {
    replace_a_fleet_whose_timer_was(180);
}

/// Bus 3 is fed from bus 1 for a while, and bus 2 misses session 3. The switch goes back two minutes after the disks.
#[test]
#[should_panic(expected = "buses 2 and 3 hold different sessions")]
fn known_issue_a_switch_that_is_undone_with_old_bundles_and_old_disks_joins_two_sessions() {
    let mut fleet = Fleet::new(chains(&[2, 2]), &[0, 1, 2, 3], false);
    fleet.run_session(1);
    let old = [0, 1, 2, 3].map(|machine| (fleet.config(machine, false), fleet.rig.disk(machine)));
    let switched = chains(&[2, 2]).with_each_bus(|spec| {
        spec.feed.iter_mut().filter(|_| spec.bus == BusId(3)).for_each(|(parent, _)| *parent = BusId(1))
    });
    for machine in 0..4 {
        fleet.reload(machine, fleet.changed_config(std::slice::from_ref(&switched), machine, false));
    }
    fleet.case = switched;
    // In that network's order, buses 2 and 3 have changed places.
    fleet.homes.swap(2, 3);
    [(2, 3), (3, 2)].into_iter().for_each(|(device, bus)| fleet.move_device(DeviceId(device), bus));
    fleet.run_for(90);
    fleet.run_session(2);
    let issued = fleet.wall();
    (0..3).for_each(|bus| fleet.give(bus, ForecastKind::Real, 3, issued, false));
    fleet.run_for(62);
    assert_eq!((fleet.held(0..3), fleet.held([3])), (vec![Some(3)], vec![Some(2)]));

    for (machine, (config, disk)) in old.into_iter().enumerate() {
        fleet.machines[machine].config = config;
        fleet.rig.replace_disk(machine, disk);
    }
    (0..4).for_each(|machine| fleet.start(machine));
    fleet.run_for(120);
    fleet.case = chains(&[2, 2]);
    (2..4).for_each(|bus| fleet.move_device(DeviceId(bus as u64), bus));
    fleet.step();
}

/// A tree loses every disk as a battery falls silent with the setpoint of session 1, whose forecast `is_repeated` or not.
/// The `next` session comes 10 s later.
fn lose_every_disk_beside_a_silent_battery(is_repeated: bool, next: u32) {
    let mut fleet = Fleet::new(chains(&[4]), &[0, 0, 1, 1], false);
    let issued = fleet.wall();
    fleet.publish(1, issued);
    fleet.run_for(30);
    fleet.machines[0].missed_buses.insert(1);
    (0..2).for_each(|machine| fleet.wipe(machine));
    (0..2).for_each(|machine| fleet.start(machine));
    if is_repeated {
        fleet.offer_to_all(1, issued, |_, _| {});
    }
    fleet.run_for(10);
    fleet.publish(next, fleet.wall());
    fleet.run_for(5);
    assert_eq!(fleet.held([1]), [Some(1)]);
    let mut own = fleet.reports.iter().filter(|(bus, _)| *bus == BusId(1)).map(|(_, event)| event);
    let vote = own.rfind(|event| (event.kind, event.session) == (EventKind::Converged, Session(next)));
    let [least, most] = vote.unwrap().left_out[0].range.p_mw;
    assert!(least < -0.04 && most > 0.04, "it has room only from {least} to {most}");
}

#[test]
fn a_tree_that_has_lost_every_disk_keeps_room_for_a_silent_device_s_old_setpoint() {
    [false, true].into_iter().for_each(|is_repeated| lose_every_disk_beside_a_silent_battery(is_repeated, 2));
}

#[test]
fn it_keeps_that_room_if_the_client_counts_from_1_again() {
    lose_every_disk_beside_a_silent_battery(false, 1);
}

/// Machine 2 is cut off and renews session 1, while the others lose their disks. The `next` session comes two minutes later.
fn lose_every_other_disk_beside_a_site_that_holds_over(next: u32) {
    let mut fleet = Fleet::new(chains(&[4]), &[0, 0, 1, 2], true);
    fleet.run_session(1);
    fleet.machines[2].is_cut = true;
    for machine in 0..2 {
        fleet.machines[machine].missed_buses.insert(3);
        fleet.wipe(machine);
        fleet.start(machine);
    }
    fleet.run_for(120);
    fleet.reports.clear();
    fleet.publish(next, fleet.wall());
    fleet.run_for(20);
    assert_eq!(fleet.held([3]), [Some(1)]);
    let mut own = fleet.reports.iter().filter(|(bus, _)| *bus == BusId(3)).map(|(_, event)| event);
    let vote = own.rfind(|event| (event.kind, event.session) == (EventKind::Converged, Session(next)));
    let [least, most] = vote.unwrap().left_out[0].range.p_mw;
    assert!(least < -0.04 && most > 0.04, "it has room only from {least} to {most}");
}

#[test]
fn it_keeps_room_for_the_setpoint_of_a_site_that_holds_over_too() {
    lose_every_other_disk_beside_a_site_that_holds_over(2);
}

#[test]
fn and_for_a_site_that_holds_over_if_the_client_counts_from_1_minutes_later() {
    lose_every_other_disk_beside_a_site_that_holds_over(1);
}
