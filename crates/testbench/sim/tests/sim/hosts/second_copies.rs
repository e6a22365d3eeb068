//! A host without standbys that runs twice.

use super::*;

#[test]
fn a_former_copy_that_is_heard_again_learns_that_it_is_displaced_before_it_takes_the_devices() {
    for phase_s in 0..8 {
        let mut fleet = Fleet::new(chains(&[2]), &[0, 1], false);
        fleet.run_session(1);
        fleet.run_for(phase_s);
        fleet.machines[1].is_cut = true;
        let copy = fleet.copy(1);
        fleet.run_for(8);
        (fleet.machines[1].is_cut, fleet.machines[copy].is_cut) = (false, true);
        fleet.run_for(60);
        assert_eq!(
            (fleet.statuses(1)[0].phase, fleet.held(0..2)),
            (Phase::Displaced, vec![Some(1)]),
            "{phase_s}"
        );
    }
}

#[test]
fn a_neighbour_that_has_restarted_does_not_believe_a_former_copy() {
    let mut fleet = Fleet::new(chains(&[2]), &[0, 1], false);
    fleet.run_session(1);
    fleet.machines[1].is_cut = true;
    let copy = fleet.copy(1);
    fleet.run_for(30);
    fleet.run_session(2);
    (fleet.machines[1].is_cut, fleet.machines[copy].is_cut) = (false, true);
    fleet.start(0);
    fleet.run_for(30);
    assert_eq!([0, 1].map(|machine| fleet.statuses(machine)[0].phase), [Phase::Joining, Phase::Displaced]);
    fleet.kill(copy);
    fleet.run_session(3);
    assert_eq!(fleet.held(0..2), [Some(3)]);
}

/// The successor helps to commit session 2 and dies. Its neighbour loses its disk, and then hears the former copy.
fn meet_a_former_copy_after_a_wipe(reaches_its_device: bool) {
    let mut fleet = Fleet::new(chains(&[2]), &[0, 1], false);
    fleet.run_session(1);
    fleet.machines[1].is_cut = true;
    fleet.machines[1].out_of_reach.extend((!reaches_its_device).then_some(1));
    let copy = fleet.copy(1);
    fleet.run_for(30);
    fleet.run_session(2);
    fleet.kill(copy);
    fleet.wipe(0);
    fleet.start(0);
    fleet.machines[1].is_cut = false;
    fleet.run_for(60);
    assert_eq!(fleet.statuses(1)[0].phase, Phase::Displaced, "the former copy is not believed");
}

#[test]
fn a_former_copy_that_finds_its_successor_s_mark_does_not_speak_for_a_wiped_neighbour() {
    meet_a_former_copy_after_a_wipe(true);
}

#[test]
#[should_panic(expected = "the former copy is not believed")]
fn known_issue_a_former_copy_that_finds_no_mark_is_believed_by_a_wiped_neighbour() {
    meet_a_former_copy_after_a_wipe(false);
}

/// Bus 0 has no device to show a successor's mark. Its host is cut off and replaced, and the neighbour is killed after
/// session 2, with its disk. Returns when that session was issued.
fn wipe_the_neighbour_of_two_copies() -> (Fleet, UnixTime) {
    let mut fleet = Fleet::new(chains_without(&[2], Some(0)), &[0, 1], false);
    fleet.run_session(1);
    fleet.machines[0].is_cut = true;
    fleet.copy(0);
    fleet.run_for(30);
    let issued = fleet.wall();
    fleet.run_session(2);
    fleet.wipe(1);
    fleet.run_for(10);
    (fleet, issued)
}

#[test]
fn a_wiped_bus_hears_both_copies_of_its_neighbour_before_it_believes_one() {
    for phase in 0..20 {
        let (mut fleet, issued) = wipe_the_neighbour_of_two_copies();
        (0..13 * phase).for_each(|_| fleet.step());
        fleet.start(1);
        fleet.machines[0].is_cut = false;
        fleet.give(1, ForecastKind::Real, 2, issued, false);
        fleet.run_for(70);
        let mut own = fleet.reports.iter().filter(|(bus, _)| *bus == BusId(1));
        assert!(own.all(|(_, event)| event.kind != EventKind::Failed), "{phase}");
    }
}

fn commit_beside_a_former_copy_that_is_cut_off(reaches_its_device: bool) {
    let mut fleet = Fleet::new(chains(&[2]), &[0, 1], false);
    fleet.machines[1].is_cut = true;
    fleet.machines[1].out_of_reach.extend((!reaches_its_device).then_some(1));
    fleet.copy(1);
    fleet.run_for(30);
    fleet.run_session(1);
    assert_eq!(fleet.statuses(0)[0].phase, Phase::Applied);
    assert_ne!(fleet.statuses(1)[0].phase, Phase::Failed, "a commit is never called failed");
}

#[test]
fn a_former_copy_that_is_cut_off_but_finds_its_successor_s_mark_calls_no_commit_failed() {
    commit_beside_a_former_copy_that_is_cut_off(true);
}

#[test]
#[should_panic(expected = "a commit is never called failed")]
fn known_issue_a_former_copy_that_is_cut_off_from_its_devices_too_calls_a_commit_failed() {
    commit_beside_a_former_copy_that_is_cut_off(false);
}

/// The first tree is wholly on machine 1, which has a witness in the second.
#[test]
fn a_former_copy_of_a_whole_tree_stops_at_its_successor_s_mark() {
    let mut fleet = Fleet::new(chains(&[4, 4]), &[1, 1, 1, 1, 0, 0, 1, 1], false);
    fleet.run_session(1);
    fleet.machines[1].is_cut = true;
    let copy = fleet.copy(1);
    fleet.run_for(60);
    assert_eq!(fleet.held(FIRST), [Some(1)]);
    fleet.run_session(2);
    assert_eq!(fleet.held(0..8), [Some(2)]);
    let phases = |fleet: &Fleet| Vec::from_iter(fleet.statuses(1)[FIRST].iter().map(|status| status.phase));
    assert_eq!(phases(&fleet), [Phase::InDoubt; 4]);
    fleet.kill(copy);
    fleet.machines[1].is_cut = false;
    fleet.run_for(30);
    fleet.run_session(3);
    fleet.run_session(4);
    assert_eq!(fleet.held(0..8), [Some(4)]);
}

/// Machine 1 has the whole of the first tree. Its neighbour in the second stays up, but session 2 cannot commit there.
#[test]
fn a_device_that_only_seems_to_have_a_successor_s_mark_leaves_no_doubt_behind() {
    let mut fleet = Fleet::new(chains(&[4, 4]), &[1, 1, 1, 1, 1, 0, 2, 2], false);
    fleet.run_session(1);
    [1, 4].into_iter().for_each(|bus| fleet.restart_device(bus));
    fleet.run_for(40);
    assert_eq!(fleet.held(0..8), [Some(1)]);
    fleet.kill(2);
    fleet.run_session(2);
    assert_eq!((fleet.held(FIRST), fleet.held(4..6)), (vec![Some(2)], vec![Some(1)]));
    assert_eq!(fleet.statuses(1)[4].phase, Phase::Failed);
}

#[test]
#[should_panic(expected = "the tree commits")]
fn known_issue_such_a_mark_makes_a_whole_tree_wait_for_a_host_in_another() {
    let mut fleet = Fleet::new(chains(&[4, 4]), &[1, 1, 1, 1, 1, 0, 0, 0], false);
    fleet.run_session(1);
    fleet.kill(0);
    fleet.restart_device(1);
    fleet.run_for(40);
    fleet.run_session(2);
    assert_eq!(fleet.held([0, 2, 3]), [Some(2)], "the tree commits");
}

fn in_session_2_with_a_driver() -> Fleet {
    let mut fleet = Fleet::with_request_time(chains(&[3]), &[0, 1, 1], false, Duration::from_millis(1));
    fleet.run_session(1);
    fleet.publish(2, fleet.wall());
    fleet
}

/// Whether a bus has given its devices the setpoints of session 2.
fn has_ordered(fleet: &Fleet, bus: u64) -> bool {
    let mut own = fleet.reports.iter().filter(|(at, _)| *at == BusId(bus));
    own.any(|(_, event)| {
        matches!(event.kind, EventKind::Apply | EventKind::Overwrite) && event.session == Session(2)
    })
}

/// Without standbys. Machine 1 is paused just before it writes session 2, and a second copy that cannot reach its device
/// helps to commit session 3. Every step of the fleet checks the second promise.
fn wake_a_replaced_machine_with_a_setpoint_in_hand(stops_wall_clock: bool, is_cut: bool) {
    let (mut ahead, mut fleet) = (in_session_2_with_a_driver(), in_session_2_with_a_driver());
    ahead.step();
    while !has_ordered(&ahead, 1) {
        ahead.step();
        fleet.step();
    }
    // What is on its way to it waits in its socket, and all that comes later is lost.
    let since = fleet.now();
    fleet.machines[1].is_paused = true;
    fleet.step();
    fleet.machines[1].is_cut = true;
    let copy = fleet.copy(1);
    fleet.machines[copy].out_of_reach.insert(1);
    fleet.run_for(60);
    fleet.run_session(3);
    assert_eq!((fleet.held([0]), fleet.held([1])), (vec![Some(3)], vec![None]));
    let lost_s = (fleet.now() - since).as_secs_f64();
    let woken = &mut fleet.machines[1];
    (woken.is_paused, woken.is_cut) = (false, is_cut);
    woken.wall_lag_s = if stops_wall_clock { lost_s } else { 0.0 };
    fleet.run_for(20);
}

#[test]
fn without_standbys_too_a_pause_that_the_wall_clock_shows_stops_a_setpoint_in_hand() {
    wake_a_replaced_machine_with_a_setpoint_in_hand(false, false);
}

#[test]
fn so_does_a_neighbour_that_has_heard_the_second_copy_if_no_clock_shows_the_pause() {
    wake_a_replaced_machine_with_a_setpoint_in_hand(true, false);
}

/// Machine 1 waits for a confirmation that never comes.
#[test]
fn without_standbys_the_death_of_the_only_neighbour_keeps_no_setpoint_in_hand_from_its_device() {
    let mut fleet = in_session_2_with_a_driver();
    while !(has_ordered(&fleet, 1) && has_ordered(&fleet, 2)) {
        fleet.step();
    }
    assert!(fleet.held([1, 2]).contains(&None), "the later one's setpoint is still in hand");
    fleet.kill(0);
    fleet.run_for(2);
    assert_eq!(fleet.held([1, 2]), [Some(2)]);
}

#[test]
#[should_panic(expected = "hold different sessions")]
fn known_issue_without_standbys_a_pause_that_no_clock_shows_and_a_cut_let_an_old_setpoint_through() {
    wake_a_replaced_machine_with_a_setpoint_in_hand(true, true);
}

/// Machine 1 is replaced so many `steps` into session 2, and its successor dies `after` more. The centre then loses its disk,
/// gets the forecast again, and hears the former copy.
fn lose_the_centre_with_a_young_successor(steps: usize, after: usize, reading_time: Duration) {
    let mut fleet = Fleet::new(chains(&[3]), &[0, 0, 1], false);
    fleet.machines[1].reading_time = reading_time;
    fleet.run_session(1);
    let issued = fleet.wall();
    fleet.publish(2, issued);
    (0..steps).for_each(|_| fleet.step());
    fleet.machines[1].is_cut = true;
    let copy = fleet.copy(1);
    fleet.publish(2, issued);
    (0..after).for_each(|_| fleet.step());
    fleet.kill(copy);
    fleet.wipe(0);
    fleet.run_for(6_u64.saturating_sub((fleet.wall() - issued).as_secs()));
    fleet.start(0);
    fleet.machines[1].is_cut = false;
    fleet.offer_to_all(2, issued, |_, _| {});
    fleet.run_for(70);
    let own = || fleet.reports.iter().map(|(_, event)| event).filter(|event| event.session == Session(2));
    let count = |kind| own().filter(|event| event.kind == kind).count();
    let (decisions, failures) = (count(EventKind::Decide), count(EventKind::Failed));
    assert!(decisions + failures.min(1) <= 1, "{decisions} commits, {failures} failures: {steps}, {after}");
}

#[test]
fn a_successor_takes_no_decision_before_a_device_shows_it() {
    for (steps, after) in (0..40).flat_map(|steps| [(steps, 30), (steps, 200)]) {
        lose_the_centre_with_a_young_successor(steps, after, Duration::ZERO);
    }
}

#[test]
fn a_former_copy_reads_its_devices_before_it_answers_a_wiped_neighbour() {
    for after in (250..600).step_by(10) {
        lose_the_centre_with_a_young_successor(0, after, Duration::from_secs(1));
    }
}

/// Machine 2 has a bus without a device in the first tree. Its bus in the second cannot catch up, and so marks nothing.
#[test]
fn a_device_that_waits_to_be_marked_holds_up_no_other_tree() {
    let mut fleet = Fleet::new(chains_without(&[2, 3], Some(1)), &[1, 2, 0, 1, 2], false);
    fleet.run_session(1);
    fleet.kill(0);
    [1, 2].into_iter().for_each(|machine| fleet.start(machine));
    fleet.run_for(30);
    fleet.run_session(2);
    assert_eq!(fleet.held([0]), [Some(2)]);
}
