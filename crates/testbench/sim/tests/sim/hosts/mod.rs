//! Leases and copies, on whole hosts.

mod fleet;

use feederwide_controller::{Cause, EventKind, ForecastError, ForecastKind, Key, Phase, Records, Slot};
use feederwide_failover::{Action, Failover, Group, Refill};
use feederwide_grid::Case;
use feederwide_host::Config;
use feederwide_model::{
    BusId, ControlMode, DeviceId, DeviceKind, DeviceRange, DeviceTiming, Epoch, Forecast, HostId, Session,
    UnixTime,
};
use fleet::Fleet;
use std::ops::Range;
use std::time::Duration;

/// Chains of so many buses, with a battery at each.
pub fn chains(lengths: &[usize]) -> Case {
    chains_without(lengths, None)
}

/// The same, but for the battery at one bus.
fn chains_without(lengths: &[usize], bare: Option<usize>) -> Case {
    let mut buses = "bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu\n".to_owned();
    let mut devices = "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq\n".to_owned();
    let mut forecast = "session,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw\n".to_owned();
    for (bus, depth) in lengths.iter().flat_map(|&length| 0..length).enumerate() {
        let line = if depth == 0 { ",,,,1,1".into() } else { format!("{},0.01,0.01,,0.95,1.05", bus - 1) };
        buses += &format!("{bus},{line}\n");
        if bare != Some(bus) {
            devices += &format!("{bus},{bus},battery,50,,40,200,200\n");
        }
        for session in 1..=4 {
            forecast += &format!("{session},{bus},,100,20,,\n");
            if bare != Some(bus) {
                forecast += &format!("{session},{bus},{bus},0,,-40,40\n");
            }
        }
    }
    let sessions = "session,energy_price,loss_price\n1,45,50\n2,50,50\n3,55,50\n4,45,50\n".to_owned();
    let folder = tempfile::tempdir().unwrap();
    for (name, text) in
        [("buses", buses), ("devices", devices), ("forecast", forecast), ("sessions", sessions)]
    {
        std::fs::write(folder.path().join(format!("{name}.csv")), text).unwrap();
    }
    Case::read(folder.path()).unwrap()
}

const FIRST: Range<usize> = 0..4;
const SECOND: Range<usize> = 4..8;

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

/// Just before it would release its devices for session 2, machine 1 loses its only adjacent host for one that is cut off.
#[test]
#[should_panic(expected = "it has a setpoint")]
fn known_issue_a_release_that_waits_for_a_new_lease_lets_the_timers_run_out() {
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
    let mut new = fleet.config(1, false);
    new.adjacent.remove(&BusId(3));
    fleet.machines[2].is_cut = true;
    fleet.reload(1, new);
    fleet.run_for(40);
    assert_eq!(fleet.statuses(1)[0].phase, Phase::Released);
    assert_ne!(fleet.held([4]), [None], "it has a setpoint");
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

/// Five machines with standbys, that have applied session 1.
fn with_standbys() -> Fleet {
    let mut fleet = Fleet::new(chains(&[5]), &[0, 1, 2, 3, 4], true);
    fleet.run_session(1);
    fleet
}

fn first_standby(fleet: &Fleet, home: usize) -> usize {
    let mut groups = fleet.machines[home].config.failover.groups.iter();
    groups.find(|group| group.home == HostId(home as u32)).unwrap().standbys[0].0 as usize
}

fn cut_all(fleet: &mut Fleet, is_cut: bool) {
    fleet.machines.iter_mut().for_each(|machine| machine.is_cut = is_cut);
}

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

#[test]
fn in_a_split_network_every_bus_keeps_its_setpoints_and_reports_the_session() {
    let mut fleet = with_standbys();
    cut_all(&mut fleet, true);
    fleet.run_for(295);
    fleet.publish(2, fleet.wall());
    fleet.run_for(60);
    let shown = (0..5).flat_map(|machine| fleet.statuses(machine)).map(|it| (it.session, it.phase, it.cause));
    assert_eq!(Vec::from_iter(shown), [(Session(2), Phase::InDoubt, Some(Cause::NoLease)); 5]);
    assert_eq!(fleet.held(0..5), [Some(1)]);
    cut_all(&mut fleet, false);
    fleet.run_for(40);
    fleet.run_session(3);
    assert_eq!(fleet.held(0..5), [Some(3)]);
}

#[test]
#[should_panic(expected = "the setpoints are kept")]
fn known_issue_a_split_of_over_six_minutes_drops_the_setpoints() {
    let mut fleet = with_standbys();
    cut_all(&mut fleet, true);
    fleet.run_for(420);
    assert_eq!(fleet.held(0..5), [Some(1)], "the setpoints are kept");
}

#[test]
#[should_panic(expected = "the setpoints are kept")]
fn known_issue_a_host_that_restarts_in_a_split_drops_the_setpoints() {
    let mut fleet = with_standbys();
    cut_all(&mut fleet, true);
    fleet.run_for(20);
    fleet.start(2);
    fleet.run_for(60);
    assert_eq!(fleet.held([2]), [Some(1)], "the setpoints are kept");
}

#[test]
#[should_panic(expected = "the changeover is finished after 20 s")]
fn known_issue_a_split_in_a_changeover_leaves_it_unfinished() {
    for seconds in [3, 20] {
        let mut fleet = with_standbys();
        fleet.run_for(240);
        fleet.publish(2, fleet.wall());
        while !fleet.held(0..5).contains(&None) {
            fleet.step();
        }
        cut_all(&mut fleet, true);
        fleet.run_for(seconds);
        cut_all(&mut fleet, false);
        fleet.run_for(70);
        for status in (0..5).flat_map(|machine| fleet.statuses(machine)) {
            let is_held = fleet.held([status.bus.0 as usize]) != [None];
            assert!(is_held || status.lacks_setpoints, "a bus without setpoints voids the proof");
        }
        assert_eq!(fleet.held(0..5), [Some(2)], "the changeover is finished after {seconds} s");
    }
}

#[test]
fn a_forecast_that_slow_clocks_refused_is_not_taken_once_they_are_set() {
    let mut fleet = with_standbys();
    fleet.machines.iter_mut().for_each(|machine| machine.wall_lag_s = 15.0);
    fleet.run_for(60);
    fleet.publish(2, fleet.wall());
    fleet.run_for(1);
    assert!(fleet.reports.iter().all(|(_, event)| event.session != Session(2)));
    fleet.machines.iter_mut().for_each(|machine| machine.wall_lag_s = 0.0);
    fleet.run_for(62);
    assert_eq!(fleet.held(0..5), [Some(1)], "a refused forecast changes nothing");
}

#[test]
fn a_bus_that_cannot_date_a_forecast_yet_refuses_other_rows_for_it() {
    let mut fleet = Fleet::new(chains(&[3]), &[0, 1, 2], false);
    fleet.run_session(1);
    fleet.kill(2);
    (fleet.machines[2].is_cut, fleet.machines[2].wall_lag_s) = (true, -120.0);
    fleet.start(2);
    fleet.run_for(1);
    let issued = fleet.wall();
    fleet.give(2, ForecastKind::Real, 2, issued, false);
    let first = fleet.case.forecast_at(Session(2), 2);
    let other = Forecast { energy_price: first.energy_price + 1.0, ..first.clone() };
    assert_eq!(fleet.offer(2, issued, other), Err(ForecastError::Conflicting(Session(2))));
    assert_eq!(fleet.offer(2, issued, first), Ok(()));
    fleet.kill(2);
    fleet.machines[2].is_cut = false;
    fleet.start(2);
    (0..2).for_each(|bus| fleet.give(bus, ForecastKind::Real, 2, issued, false));
    fleet.run_for(62);
    assert_eq!(fleet.held(0..3), [Some(2)]);
}

#[test]
fn a_refusal_keeps_the_provisional_forecast_from_standing_in_after_a_restart_too() {
    for (is_refused, held) in [(false, 2), (true, 1)] {
        let mut fleet = Fleet::new(chains(&[3]), &[0, 1, 2], false);
        fleet.run_session(1);
        fleet.give(2, ForecastKind::Provisional, 2, fleet.wall(), false);
        fleet.run_for(10);
        let issued = fleet.wall();
        if is_refused {
            fleet.give(2, ForecastKind::Real, 2, issued, true);
        }
        fleet.run_for(1);
        fleet.kill(2);
        fleet.start(2);
        (0..2).for_each(|bus| fleet.give(bus, ForecastKind::Real, 2, issued, false));
        fleet.run_for(62);
        assert_eq!(fleet.held(0..3), [Some(held)]);
    }
}

/// Its standby cannot tell the two apart. Every step of the fleet checks the second promise.
#[test]
fn a_site_that_is_lost_with_its_devices_fails_sessions_until_those_have_surely_fallen_back() {
    for is_alive in [true, false] {
        let mut fleet = with_standbys();
        [0, 1, 3, 4].into_iter().for_each(|other| _ = fleet.machines[other].out_of_reach.insert(2));
        if is_alive {
            fleet.machines[2].is_cut = true
        } else {
            fleet.kill(2)
        }
        fleet.run_for(60);
        fleet.run_session(2);
        assert_eq!((fleet.held([0, 1, 3, 4]), fleet.held([2])), (vec![Some(1)], vec![is_alive.then_some(1)]));
        assert_eq!(fleet.statuses(0)[0].phase, Phase::Failed);
        fleet.run_for(380);
        fleet.run_session(3);
        assert_eq!((fleet.held([0, 1, 3, 4]), fleet.held([2])), (vec![Some(3)], vec![None]));
    }
}

/// Five machines with standbys and this revert time, that have applied session 2. Only its home reaches the middle device.
fn with_a_lonely_site(revert_s: u64) -> Fleet {
    let mut fleet = with_standbys();
    for machine in 0..5 {
        let mut config = fleet.config(machine, true);
        config.settings.devices.as_mut().unwrap().revert = Duration::from_secs(revert_s);
        fleet.reload(machine, config);
    }
    fleet.run_for(150);
    fleet.run_session(2);
    [0, 1, 3, 4].into_iter().for_each(|other| _ = fleet.machines[other].out_of_reach.insert(2));
    fleet
}

/// Each renewal is put off by a pause that is just too short for the device to revert, and a session is always waiting.
/// Every step of the fleet checks the second promise.
fn pause_a_lost_site_now_and_then(stops_wall_clock: bool) {
    for (revert_s, pause_s, run_s) in [(30, 5, 24), (4, 1, 2)] {
        let mut fleet = with_a_lonely_site(revert_s);
        fleet.machines[2].is_cut = true;
        let (began, mut held_s, mut published_s) = (fleet.now(), 0, 0);
        while fleet.held([0, 1, 3, 4]) != [Some(3)] {
            fleet.pause(2, pause_s);
            fleet.machines[2].wall_lag_s += if stops_wall_clock { pause_s as f64 } else { 0.0 };
            fleet.run_for(run_s);
            let past_s = (fleet.now() - began).as_secs();
            assert!(past_s < 600, "{revert_s}");
            held_s = if fleet.held([2]) == [Some(2)] { past_s } else { held_s };
            if past_s >= 460 && std::mem::replace(&mut published_s, past_s) == 0 {
                fleet.publish(3, fleet.wall());
            }
        }
        assert!(held_s > 340 && fleet.held([2]) == [None], "{revert_s}: {held_s}");
    }
}

#[test]
fn pauses_do_not_lengthen_a_holdover_beyond_the_successor_s_wait() {
    pause_a_lost_site_now_and_then(false);
}

#[test]
fn nor_do_pauses_that_no_clock_shows() {
    pause_a_lost_site_now_and_then(true);
}

/// Long pauses, of which any may let the device revert. Twenty of them outlast the successor's wait.
#[test]
fn nor_do_a_few_long_ones() {
    for (phase_s, pauses) in [(0, 6), (1, 6), (2, 6), (0, 20)] {
        let mut fleet = with_a_lonely_site(30);
        fleet.run_for(4 * phase_s);
        fleet.machines[2].is_cut = true;
        for _ in 0..pauses {
            fleet.pause(2, 12);
            fleet.machines[2].wall_lag_s += 12.0;
            fleet.run_for(12);
        }
        fleet.run_for(500 - 24 * pauses);
        fleet.run_session(3);
        assert_eq!((fleet.held([0, 1, 3, 4]), fleet.held([2])), (vec![Some(3)], vec![None]));
    }
}

#[test]
#[should_panic(expected = "the setpoints are kept")]
fn known_issue_a_pause_of_less_than_the_revert_time_drops_the_setpoints_of_a_holdover() {
    let mut fleet = with_standbys();
    cut_all(&mut fleet, true);
    for _ in 0..6 {
        fleet.pause(2, 12);
        fleet.run_for(12);
    }
    assert_eq!(fleet.held([2]), [Some(1)], "the setpoints are kept");
}

#[test]
#[should_panic(expected = "the setpoints are kept with a timer of 4 s")]
fn known_issue_a_short_revert_timer_ends_a_holdover_early() {
    for revert_s in [30, 4] {
        let mut fleet = with_a_lonely_site(revert_s);
        cut_all(&mut fleet, true);
        fleet.run_for(355);
        assert_eq!(fleet.held(0..5), [Some(2)], "the setpoints are kept with a timer of {revert_s} s");
    }
}

#[test]
#[should_panic(expected = "the setpoints are kept")]
fn known_issue_a_long_revert_timer_can_end_a_holdover_early() {
    for seconds in (0..60).step_by(4) {
        let mut fleet = with_a_lonely_site(240);
        fleet.run_for(seconds);
        cut_all(&mut fleet, true);
        fleet.run_for(355);
        assert_eq!(fleet.held(0..5), [Some(2)], "the setpoints are kept");
    }
}

/// The grants are in the machine's queue as it is paused, and they are the last that it gets.
fn read_a_renewal_after_a_pause(pause_s: u64) -> Fleet {
    let mut fleet = with_a_lonely_site(120);
    while fleet.rig.in_flight(2).is_empty() {
        fleet.step();
    }
    fleet.machines[2].is_paused = true;
    fleet.step();
    fleet.machines[2].is_cut = true;
    fleet.pause(2, pause_s);
    fleet
}

/// The longer pause can let the device revert.
#[test]
fn a_renewal_that_is_read_after_a_pause_does_not_lengthen_a_holdover() {
    for pause_s in [20, 70] {
        let mut fleet = read_a_renewal_after_a_pause(pause_s);
        fleet.run_for(370 - pause_s);
        assert!(fleet.held([2]) == [Some(2)] || pause_s == 70);
        fleet.run_for(250);
        fleet.run_session(3);
        assert_eq!((fleet.held([0, 1, 3, 4]), fleet.held([2])), (vec![Some(3)], vec![None]));
    }
}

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
    assert_eq!((fleet.held([0, 1, 3, 4]), fleet.held([2])), (vec![Some(2)], vec![None]));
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
    assert_eq!((fleet.held([0, 1, 3, 4]), fleet.held([2])), (vec![Some(3)], vec![None]));
}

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

#[test]
fn a_bus_that_has_lost_its_vote_lacks_setpoints_until_the_next_commit() {
    let mut fleet = Fleet::new(chains(&[5]), &[0, 1, 2, 3, 4], false);
    let lacking = |fleet: &Fleet| [3, 4].map(|machine| fleet.statuses(machine)[0].lacks_setpoints);
    fleet.run_session(1);
    assert_eq!(lacking(&fleet), [false; 2]);
    fleet.wipe(4);
    fleet.start(4);
    fleet.run_for(20);
    fleet.kill(0);
    fleet.run_session(2);
    assert_eq!(lacking(&fleet), [false, true]);
    fleet.start(0);
    fleet.run_for(70);
    fleet.run_session(3);
    assert_eq!(lacking(&fleet), [false; 2]);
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
    fleet.run_for(30);
    fleet.run_session(4);
    fleet.run_for(70);
    assert_eq!((fleet.held([0, 1, 3, 4]), fleet.held([2])), (vec![Some(4)], vec![None]));
}

fn commit_after_a_home_with_a_long_timer_dies(fault: impl Fn(&mut Fleet, usize)) {
    let mut fleet = with_one_long_timer(900);
    fleet.kill(2);
    [0, 1, 3, 4].into_iter().for_each(|machine| fault(&mut fleet, machine));
    fleet.run_for(560);
    fleet.run_session(4);
    fleet.run_for(900);
    assert_eq!((fleet.held([0, 1, 3, 4]), fleet.held([2])), (vec![Some(4)], vec![None]));
}

#[test]
fn and_that_of_a_home_that_has_died() {
    commit_after_a_home_with_a_long_timer_dies(|_, _| {});
}

#[test]
fn even_if_the_standby_restarts() {
    commit_after_a_home_with_a_long_timer_dies(Fleet::start);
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
        assert_eq!((fleet.held([0, 1, 4]), fleet.held([2, 3])), (vec![Some(4)], vec![None]));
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

/// Runs until some machine has started the controller of the middle bus.
fn await_middle_bus(fleet: &mut Fleet) {
    let end = fleet.now() + Duration::from_secs(30);
    while (0..5).flat_map(|machine| fleet.statuses(machine)).all(|status| status.bus != BusId(2)) {
        assert!(fleet.now() < end, "nobody runs the bus");
        fleet.step();
    }
}

#[test]
fn a_lease_that_is_regained_for_a_moment_does_not_end_a_holdover() {
    let mut fleet = with_standbys();
    for steps in [0, 0, 2, 10, 50] {
        cut_all(&mut fleet, true);
        fleet.run_for(70);
        assert_eq!(fleet.held(0..5), [Some(1)], "before a contact of {steps} steps");
        cut_all(&mut fleet, false);
        await_middle_bus(&mut fleet);
        (0..steps).for_each(|_| fleet.step());
    }
    cut_all(&mut fleet, true);
    fleet.run_for(355);
    assert_eq!(fleet.held(0..5), [Some(1)]);
}

/// A standby has the lease, but has not marked the device. The home is about to hear it.
fn with_an_unheard_successor() -> Fleet {
    let mut fleet = with_a_lonely_site(30);
    fleet.machines[2].is_cut = true;
    fleet.run_for(15);
    fleet.machines[2].is_cut = false;
    fleet
}

#[test]
fn nor_does_a_rival_that_is_heard_for_a_moment() {
    let mut fleet = with_an_unheard_successor();
    fleet.run_for(3);
    cut_all(&mut fleet, true);
    fleet.run_for(300);
    assert_eq!(fleet.held(0..5), [Some(2)]);
}

/// Every step of the fleet checks the second promise.
#[test]
fn a_successor_waits_out_a_holdover_unless_it_has_heard_of_its_end() {
    for seconds in [1, 3, 6, 7, 9] {
        let mut fleet = with_an_unheard_successor();
        fleet.publish(3, fleet.wall());
        fleet.run_for(seconds);
        fleet.machines[2].is_cut = true;
        fleet.run_for(100);
        let held = (fleet.held([0, 1, 3, 4]), fleet.held([2]));
        assert!(seconds < 9 || held == (vec![Some(3)], vec![None]), "{held:?}");
    }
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
    assert_eq!(fleet.held(0..5), [Some(2)]);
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

/// The middle home restarts, and its standby has just stopped the shard in order to hand it back.
fn hand_back(mut fleet: Fleet, reading_time: Duration) -> Fleet {
    fleet.kill(2);
    fleet.run_for(30);
    let runs_it =
        |fleet: &Fleet, machine| fleet.statuses(machine).iter().any(|status| status.bus == BusId(2));
    let standby = (0..5).find(|&machine| runs_it(&fleet, machine)).unwrap();
    fleet.machines[2].reading_time = reading_time;
    fleet.start(2);
    let end = fleet.now() + Duration::from_secs(60);
    while runs_it(&fleet, standby) {
        assert!(fleet.now() < end, "the shard is not handed back");
        fleet.step();
    }
    fleet
}

fn split_during_a_handback(reading_time: Duration, steps: impl Iterator<Item = usize>) {
    for steps in steps {
        let mut fleet = hand_back(with_standbys(), reading_time);
        (0..steps).for_each(|_| fleet.step());
        cut_all(&mut fleet, true);
        fleet.run_for(120);
        assert_eq!(fleet.held(0..5), [Some(1)], "after {steps} steps");
        cut_all(&mut fleet, false);
        fleet.run_for(60);
        fleet.run_session(2);
        assert_eq!(fleet.held(0..5), [Some(2)], "after {steps} steps");
    }
}

#[test]
fn a_split_during_a_handback_drops_no_setpoint() {
    split_during_a_handback(Duration::ZERO, (0..10).chain((10..400).step_by(30)));
}

#[test]
fn nor_does_it_if_the_devices_are_slow() {
    let steps = || (0..1000).step_by(50);
    split_during_a_handback(Duration::from_secs(4), steps());
    split_during_a_handback(
        Duration::from_secs(7),
        steps().filter(|&steps| steps != CLAIMS_AS_ITS_LEASE_ENDS),
    );
}

/// With readings of 7 s, a split after so many steps lets the home claim the device in the last moment of its lease.
const CLAIMS_AS_ITS_LEASE_ENDS: usize = 500;

/// The standby leaves the device to the home, which renews nothing.
#[test]
#[should_panic(expected = "after 500 steps")]
fn known_issue_a_home_that_claims_a_slow_device_as_its_lease_ends_drops_its_setpoint() {
    split_during_a_handback(Duration::from_secs(7), [CLAIMS_AS_ITS_LEASE_ENDS].into_iter());
}

/// The home cannot mark the device. Every step of the fleet checks the second promise.
#[test]
fn a_home_waits_for_the_standby_to_leave_a_device_that_only_that_reaches() {
    for seconds in [0, 1, 3, 5, 6, 7, 9] {
        let mut fleet = with_standbys();
        fleet.kill(2);
        fleet.machines[2].out_of_reach.insert(2);
        let mut fleet = hand_back(fleet, Duration::ZERO);
        fleet.publish(2, fleet.wall());
        fleet.run_for(seconds);
        fleet.machines[3].is_cut = true;
        fleet.run_for(100);
        let held = (fleet.held([0, 1, 3, 4]), fleet.held([2]));
        assert!(seconds > 1 || held == (vec![Some(1)], vec![Some(1)]), "{held:?}");
        assert!(seconds < 9 || held == (vec![Some(2)], vec![None]), "{held:?}");
    }
}

#[test]
#[should_panic(expected = "the setpoints are kept")]
fn known_issue_a_split_just_after_a_takeover_drops_the_setpoints() {
    let mut fleet = with_standbys();
    fleet.kill(2);
    await_middle_bus(&mut fleet);
    cut_all(&mut fleet, true);
    fleet.run_for(60);
    assert_eq!(fleet.held([2]), [Some(1)], "the setpoints are kept");
}

#[test]
fn a_device_that_was_left_out_already_holds_up_no_session_after_a_takeover() {
    let mut fleet = with_standbys();
    fleet.machines.iter_mut().for_each(|machine| _ = machine.out_of_reach.insert(2));
    fleet.run_for(60);
    fleet.run_session(2);
    fleet.kill(2);
    fleet.run_session(3);
    assert_eq!((fleet.held([0, 1, 3, 4]), fleet.held([2])), (vec![Some(3)], vec![None]));
}

#[test]
fn a_host_that_is_cut_off_leaves_its_devices_to_a_standby_that_has_marked_them() {
    let mut fleet = with_standbys();
    fleet.machines[2].is_cut = true;
    fleet.run_for(30);
    [0, 1, 3, 4].into_iter().for_each(|other| _ = fleet.machines[other].out_of_reach.insert(2));
    fleet.run_session(2);
    assert_eq!((fleet.held([0, 1, 3, 4]), fleet.held([2])), (vec![Some(2)], vec![None]));
}

/// For all that it knows, it has just woken from a pause in which a successor committed that session.
#[test]
fn a_failure_is_not_shown_until_the_lease_has_been_renewed() {
    let mut fleet = with_standbys();
    let issued = fleet.wall();
    fleet.run_for(70);
    fleet.machines[0].is_cut = true;
    fleet.publish(2, issued);
    let mut phases = Vec::new();
    for _ in 0..500 {
        fleet.step();
        phases.extend(fleet.statuses(0).iter().map(|status| status.phase));
    }
    phases.dedup();
    assert!(phases.contains(&Phase::InDoubt) && !phases.contains(&Phase::Failed), "{phases:?}");
}

/// The bundle from before the last bus of machine 2 was added.
fn without_last_bus(config: &Config) -> Config {
    let mut old = config.clone();
    let last = old.buses.pop().unwrap().site.bus;
    let parent = old.buses.last_mut().unwrap();
    assert_eq!((parent.site.neighbours.pop(), parent.keys.pop().is_some()), (Some(last), true));
    old.failover.revisions.insert(HostId(2), 0);
    old
}

/// The home takes its new bundle just before it gains the lease, or just after.
#[test]
fn a_home_that_missed_a_change_has_the_new_buss_records_although_their_holder_has_died() {
    for wait_s in [1, 9] {
        let mut fleet = Fleet::new(chains(&[6]), &[0, 0, 1, 1, 2, 2], true);
        let new = fleet.machines[2].config.clone();
        fleet.machines[2].config = without_last_bus(&new);
        fleet.wipe(2);
        fleet.start(2);
        fleet.run_for(30);
        fleet.run_session(1);
        let holder = (0..2).find(|&machine| fleet.statuses(machine).len() == 4).unwrap();
        fleet.kill(holder);
        fleet.run_for(wait_s);
        fleet.reload(2, new);
        fleet.step();
        assert!(fleet.rig.disk(2).contains_key(&BusId(5)), "{wait_s}");
        fleet.run_for(40);
        assert_eq!(fleet.held(0..6), [Some(1)], "{wait_s}");
    }
}

#[test]
fn a_standby_saves_no_copy_that_a_controller_could_not_have_made() {
    let mut fleet = Fleet::new(chains(&[3]), &[0, 1, 2], true);
    fleet.kill(0);
    let (home, mut liar) = (HostId(0), Failover::boot(HostId(0), [9; 32], Epoch(1), fleet.now()));
    liar.configure(&fleet.machines[0].config.failover, fleet.now());
    let lies = [(5, 10_000), (0, 100_000), (256, 100_000), (257, 100), (258, 100), (7, 100)];
    let mut has_lied = false;
    for _ in 0..3000 {
        for datagram in fleet.rig.in_flight(0) {
            liar.on_datagram(&datagram, |_, _, _| false, fleet.now());
        }
        fleet.step();
        let mut actions = Vec::new();
        liar.poll(fleet.now(), &mut actions);
        if liar.lease(home, fleet.now()).is_some() && !std::mem::replace(&mut has_lied, true) {
            for (slot, bytes) in lies.into_iter().rev() {
                liar.copy(home, (BusId(0), slot), &vec![0xAB; bytes], true, fleet.now());
            }
        }
        for action in actions {
            let Action::Transmit { to, datagram, .. } = action else { continue };
            fleet.rig.inject(to.0 as usize, home, datagram);
        }
    }
    let disk = fleet.rig.disk(first_standby(&fleet, 0));
    let saved = disk[&BusId(0)].iter().filter(|(_, record)| record.starts_with(&[0xAB; 9]));
    assert_eq!(Vec::from_iter(saved.map(|(&slot, _)| slot)), [Slot::Vote(7)]);
}

#[test]
fn a_record_of_any_length_on_the_disk_does_not_stop_its_host() {
    let mut fleet = Fleet::new(chains(&[3]), &[0, 1, 2], true);
    fleet.kill(0);
    let mut disk = fleet.rig.disk(0);
    disk.entry(BusId(0)).or_default().insert(Slot::Vote(5), vec![0; 51 << 20].into());
    fleet.rig.replace_disk(0, disk);
    fleet.start(0);
    fleet.run_for(40);
    fleet.run_session(1);
    assert_eq!(fleet.statuses(0)[0].applied.as_ref().map(|applied| applied.session), Some(Session(1)));
}

/// The battery is still connected, and each step checks that it does not hold session 1 beside session 2.
#[test]
fn a_removed_device_is_waited_out_after_a_reload_or_a_restart() {
    for (has_standbys, restarts) in [(false, false), (false, true), (true, false)] {
        let mut fleet = remove_a_battery(has_standbys);
        if restarts {
            fleet.start(1);
        }
        fleet.run_for(2);
        fleet.run_session(2);
        assert_eq!((fleet.held([0, 1, 3]), fleet.held([2])), (vec![Some(2)], vec![None]));
    }
}

/// The standby has marked the battery, so the dead home cannot be keeping its setpoint up.
#[test]
fn a_device_that_is_removed_while_its_home_is_dead_costs_no_session() {
    let mut fleet = Fleet::new(chains(&[4]), &[0, 1, 1, 2], true);
    fleet.run_session(1);
    fleet.kill(1);
    fleet.run_for(20);
    fleet.case = chains_without(&[4], Some(2));
    for machine in [0, 2] {
        fleet.reload(machine, fleet.config(machine, true));
    }
    fleet.run_for(2);
    fleet.run_session(2);
    assert_eq!((fleet.held([0, 1, 3]), fleet.held([2])), (vec![Some(2)], vec![None]));
}

/// The forecasts on the disks no longer name the battery.
#[test]
fn a_removed_device_is_waited_out_by_a_host_that_starts_after_the_next_forecast() {
    for (has_standbys, takes_over) in [(false, false), (true, false), (true, true)] {
        let mut fleet = remove_a_battery(has_standbys);
        fleet.publish(2, fleet.wall());
        fleet.step();
        if takes_over {
            fleet.kill(1)
        } else {
            fleet.start(1)
        }
        fleet.run_for(552);
        fleet.run_session(3);
        assert_eq!((fleet.held([0, 1, 3]), fleet.held([2])), (vec![Some(3)], vec![None]));
    }
}

#[test]
fn a_removed_device_is_forgotten_once_a_session_has_been_applied_without_it() {
    let mut fleet = remove_a_battery(true);
    fleet.run_session(2);
    fleet.kill(1);
    fleet.run_session(3);
    assert_eq!(fleet.held([0, 1, 3]), [Some(3)]);
}

#[test]
fn a_removed_device_is_waited_out_by_a_host_that_has_lost_its_disk() {
    let mut fleet = remove_a_battery(false);
    fleet.wipe(1);
    fleet.start(1);
    fleet.run_for(1);
    fleet.run_session(2);
    assert_eq!((fleet.held([0, 1, 3]), fleet.held([2])), (vec![Some(2)], vec![None]));
}

/// It was removed and added again, and no host got the bundle in between. So the sites of its neighbours are the same.
#[test]
fn a_tree_commits_after_a_bus_has_come_back_on_its_neighbours_host() {
    let mut fleet = Fleet::new(chains(&[4]), &[0, 0, 1, 2], false);
    fleet.run_session(1);
    fleet.homes[1] = 1;
    for machine in 0..3 {
        fleet.reload(machine, fleet.config(machine, false));
    }
    fleet.run_for(30);
    fleet.run_session(2);
    assert_eq!(fleet.held(0..4), [Some(2)]);
}

#[test]
fn a_removal_that_was_dated_by_a_wrong_clock_is_waited_out_and_then_forgotten() {
    for ahead_s in [-86_400.0, 86_400.0] {
        let mut fleet = remove_a_battery(true);
        fleet.shrunk_at.insert(BusId(2), UnixTime::from_secs_f64(fleet.began_unix_s + ahead_s));
        (0..3).for_each(|machine| fleet.reload(machine, fleet.config(machine, true)));
        fleet.wipe(1);
        fleet.start(1);
        fleet.run_for(1);
        fleet.run_session(2);
        fleet.run_for(600);
        fleet.run_session(3);
        fleet.kill(1);
        fleet.run_session(4);
        assert_eq!(fleet.held([0, 1, 3]), [Some(4)], "{ahead_s}");
    }
}

#[test]
fn a_host_that_loses_its_last_device_waits_for_it_although_it_only_advises_from_then_on() {
    remove_a_battery_and_its_driver(false, 30);
}

#[test]
fn a_host_that_restarts_without_its_driver_waits_for_its_last_device() {
    remove_a_battery_and_its_driver(true, 30);
}

#[test]
fn a_host_that_restarts_without_its_driver_waits_for_a_long_timer_too() {
    remove_a_battery_and_its_driver(true, 120);
}

fn remove_a_battery_and_its_driver(restarts: bool, revert_s: u64) {
    let mut fleet = Fleet::new(chains(&[4]), &[0, 0, 1, 2], false);
    let timing = fleet.machines[1].config.settings.devices.as_mut().unwrap();
    let earlier = DeviceTiming { revert: Duration::from_secs(revert_s), ..*timing };
    if *timing != earlier {
        *timing = earlier;
        fleet.start(1);
        fleet.run_for(25);
    }
    fleet.run_session(1);
    fleet.case = chains_without(&[4], Some(2));
    fleet.shrunk_at.insert(BusId(2), fleet.wall());
    for machine in 0..3 {
        let mut config = fleet.config(machine, false);
        config.settings.devices.take_if(|_| machine == 1);
        // The default timers need no note.
        if machine == 1 && earlier != DeviceTiming::default() {
            config.buses[0].earlier_timing = earlier;
        }
        fleet.reload(machine, config);
    }
    if restarts {
        fleet.start(1);
    }
    fleet.run_for(1);
    fleet.run_session(2);
    fleet.run_for(revert_s - 30);
    assert_eq!(fleet.held([1, 3]), [Some(2)]);
}

/// A chain of five, in which battery 1 is at bus 1 or bus 4.
fn with_moving_battery_not_at(bare: usize) -> Case {
    chains_without(&[5], Some(bare)).with_each_bus(|spec| {
        spec.devices.iter_mut().filter(|it| it.id == DeviceId(4)).for_each(|it| it.id = DeviceId(1))
    })
}

fn reload_with_moved_battery(fleet: &mut Fleet, machine: usize, has_standbys: bool) {
    let mut config = fleet.config(machine, has_standbys);
    for bus in config.buses.iter_mut().filter(|bus| bus.site.bus == BusId(4)) {
        (bus.revision, bus.moved_in) = (1, [(DeviceId(1), 1)].into());
    }
    fleet.reload(machine, config);
}

/// The battery of bus 1 goes to bus 4. Its new host reloads first, and cannot reach it.
#[test]
fn a_moved_device_is_waited_out_however_late_its_former_host_reloads() {
    for (has_standbys, restarts) in [(false, false), (false, true), (true, false)] {
        let mut fleet = Fleet::new(with_moving_battery_not_at(4), &[0, 0, 1, 1, 2], has_standbys);
        fleet.run_session(1);
        fleet.case = with_moving_battery_not_at(1);
        fleet.shrunk_at.insert(BusId(1), fleet.wall());
        fleet.move_device(DeviceId(1), 4);
        fleet.machines[2].out_of_reach.insert(2);
        for (machine, seconds) in [(2, 60), (1, 0), (0, 1)] {
            reload_with_moved_battery(&mut fleet, machine, has_standbys);
            if restarts {
                fleet.start(machine);
            }
            fleet.run_for(seconds);
        }
        assert_eq!(fleet.held([4]), [Some(1)]);
        fleet.run_session(2);
        fleet.run_for(30);
        assert_eq!((fleet.held(0..4), fleet.held([4])), (vec![Some(2)], vec![None]));
        // That wait does not come again, even after a restart.
        fleet.start(2);
        fleet.run_for(90);
        fleet.publish(3, fleet.wall());
        fleet.run_for(15);
        assert_eq!(fleet.held([3]), [Some(3)]);
    }
}

/// Bus 4 goes from machine 0 to machine 2, which cannot reach its battery. Machine 0 is the last to get its new bundle.
fn provision_anew(moved_in: &[(DeviceId, u64)]) -> Fleet {
    let mut fleet = Fleet::new(chains_without(&[6], Some(5)), &[0, 1, 1, 1, 0, 2], false);
    fleet.run_session(1);
    fleet.homes[4] = 2;
    fleet.machines[2].out_of_reach.insert(2);
    for (machine, seconds) in [(2, 0), (1, 90), (0, 1)] {
        let (mut config, key) = (fleet.config(machine, false), Key([8; 32]).into());
        config.failover.keys.values_mut().for_each(|old| *old = key);
        for bus in &mut config.buses {
            bus.keys.fill(key);
            bus.moved_in.extend(moved_in.iter().copied());
        }
        fleet.machines[machine].config = config;
        fleet.wipe(machine);
        fleet.start(machine);
        fleet.run_for(seconds);
    }
    fleet.run_for(4);
    assert_eq!(fleet.held([4]), [Some(1)]);
    fleet.run_session(2);
    fleet.run_for(30);
    assert_eq!((fleet.held(0..4), fleet.held([4])), (vec![Some(2)], vec![None]));
    fleet
}

#[test]
fn a_new_fleet_waits_out_a_device_that_has_come_from_another_host() {
    let mut fleet = provision_anew(&[(DeviceId(4), 0)]);
    // That wait does not come again, even after a restart.
    fleet.start(2);
    fleet.run_for(90);
    fleet.publish(3, fleet.wall());
    fleet.run_for(15);
    assert_eq!(fleet.held([3]), [Some(3)]);
}

#[test]
#[should_panic(expected = "hold different sessions")]
fn known_issue_a_new_fleet_without_the_old_bundles_does_not_wait_for_a_former_host() {
    provision_anew(&[]);
}

/// The battery of bus 1 goes to bus 4, whose host reloads first.
#[test]
fn a_moved_device_shows_released_only_once_its_former_host_has_left_it() {
    let mut fleet = Fleet::new(with_moving_battery_not_at(4), &[0, 0, 1, 1, 2], false);
    fleet.run_session(1);
    fleet.case = with_moving_battery_not_at(1);
    fleet.move_device(DeviceId(1), 4);
    reload_with_moved_battery(&mut fleet, 2, false);
    let shows_released = |fleet: &Fleet| {
        let buses = fleet.rig.bus_statuses(2);
        buses
            .first()
            .is_some_and(|(_, devices)| devices[0].state == feederwide_supervisor::DeviceState::Released)
    };
    for _ in 0..300 {
        fleet.run_for(1);
        assert!(!shows_released(&fleet), "its former host will restore its setpoint");
    }
    (0..2).for_each(|machine| reload_with_moved_battery(&mut fleet, machine, false));
    fleet.run_for(45);
    assert!(shows_released(&fleet) && fleet.held([4]) == [None]);
}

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
#[should_panic(expected = "nothing is driven")]
fn known_issue_a_standby_that_only_advises_and_loses_its_disk_commits_for_a_home_that_drives() {
    let case = chains(&[3]).with_each_bus(|spec| spec.devices.retain(|device| device.id == DeviceId(1)));
    let case = crate::changed(case, 1..=4, |all| all.ranges.truncate(1));
    let mut fleet = stand_by_without_a_driver(case, &[0, 2]);
    let first = first_standby(&fleet, 1);
    fleet.kill(1);
    fleet.run_for(30);
    fleet.wipe(first);
    fleet.start(first);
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

#[test]
fn commits_in_quick_succession_do_not_begin_that_wait_again() {
    let mut fleet = Fleet::new(chains(&[5]), &[0, 0, 1, 1, 2], false);
    fleet.run_session(1);
    fleet.machines[2].out_of_reach.insert(2);
    let mut config = fleet.config(2, false);
    (config.buses[0].revision, config.buses[0].moved_in) = (1, [(DeviceId(4), 1)].into());
    fleet.reload(2, config);
    for session in 2..5 {
        fleet.run_for(25);
        fleet.publish(session, fleet.wall());
    }
    fleet.run_for(15);
    assert_eq!(fleet.held([3]), [Some(4)]);
}

/// The battery of bus 1 goes to bus 4, whose host cannot reach it. The former host runs with a timer of 180 s.
fn move_from_a_host_with_a_long_timer(is_timer_in_its_bundle: bool) {
    let mut fleet = Fleet::new(with_moving_battery_not_at(4), &[0, 0, 1, 1, 2], false);
    let former = DeviceTiming { revert: Duration::from_secs(180), ..DeviceTiming::default() };
    let noted = if is_timer_in_its_bundle { former } else { DeviceTiming::default() };
    fleet.machines[0].config.settings.devices = Some(former);
    fleet.start(0);
    fleet.run_session(1);
    fleet.case = with_moving_battery_not_at(1);
    fleet.move_device(DeviceId(1), 4);
    fleet.machines[2].out_of_reach.insert(2);
    for machine in 0..3 {
        let mut config =
            Config { settings: fleet.machines[machine].config.settings, ..fleet.config(machine, false) };
        for bus in config.buses.iter_mut().filter(|bus| bus.site.bus == BusId(4)) {
            (bus.revision, bus.moved_in, bus.earlier_timing) = (1, [(DeviceId(1), 1)].into(), noted);
        }
        fleet.reload(machine, config);
    }
    fleet.run_for(10);
    fleet.run_session(2);
    fleet.run_for(180);
    assert_eq!((fleet.held(0..4), fleet.held([4])), (vec![Some(2)], vec![None]));
}

#[test]
fn a_moved_device_is_waited_out_by_its_former_hosts_timer() {
    move_from_a_host_with_a_long_timer(true);
}

#[test]
#[should_panic(expected = "hold different sessions")]
fn known_issue_a_timer_that_was_raised_only_on_the_former_host_is_not_waited_out() {
    move_from_a_host_with_a_long_timer(false);
}

/// Takes the battery of bus 2 out of the case, while it holds session 1.
fn remove_a_battery(has_standbys: bool) -> Fleet {
    let mut fleet = Fleet::new(chains(&[4]), &[0, 1, 1, 2], has_standbys);
    fleet.run_session(1);
    fleet.case = chains_without(&[4], Some(2));
    fleet.shrunk_at.insert(BusId(2), fleet.wall());
    for machine in 0..3 {
        fleet.reload(machine, fleet.config(machine, has_standbys));
    }
    fleet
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
    own.any(|(_, event)| (event.kind, event.session) == (EventKind::Apply, Session(2)))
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
    while !has_ordered(&fleet, 2) {
        fleet.step();
    }
    assert_eq!(fleet.held([2]), [None], "the setpoint is still in hand");
    fleet.kill(0);
    fleet.run_for(2);
    assert_eq!(fleet.held([1, 2]), [Some(2)]);
}

#[test]
#[should_panic(expected = "hold different sessions")]
fn known_issue_without_standbys_a_pause_that_no_clock_shows_and_a_cut_let_an_old_setpoint_through() {
    wake_a_replaced_machine_with_a_setpoint_in_hand(true, true);
}

/// The inverter of bus 1 is lost, and a reload changes its price and scales its rating. Returns the uncapped devices.
fn lose_an_inverter_in_a_reload(growth: f64) -> Vec<DeviceId> {
    let with_inverters = |price, growth| {
        let case = chains(&[2]).with_each_bus(|spec| {
            spec.devices.iter_mut().for_each(|device| device.kind = DeviceKind::Solar);
            spec.devices.iter_mut().for_each(|device| device.cost_p = price);
            spec.devices.iter_mut().for_each(|device| device.s_max_mva *= growth);
        });
        let sunny = |range: &mut DeviceRange| (range.p_min, range.p_ref) = (0.0, 0.04);
        crate::changed(case, 1..=3, |all| all.ranges.iter_mut().for_each(sunny)).with_solar_fallback(0.01)
    };
    let mut fleet = Fleet::new(with_inverters(10.0, 1.0), &[0, 1], false);
    fleet.run_session(1);
    fleet.machines[1].out_of_reach.insert(1);
    fleet.case = with_inverters(20.0, growth);
    for machine in 0..2 {
        fleet.reload(machine, fleet.config(machine, false));
    }
    fleet.run_for(60);
    fleet.run_session(2);
    let applied = fleet.statuses(1).remove(0).applied.unwrap();
    assert_eq!((applied.session, fleet.held([1])), (Session(2), vec![None]));
    proved_uncapped(&fleet)
}

/// The inverter of bus 1, if session 2 has left it out and has not counted on a cap of 10 kW.
fn proved_uncapped(fleet: &Fleet) -> Vec<DeviceId> {
    let left_out = fleet.reports.iter().rev().find_map(|(_, event)| event.left_out.first());
    left_out.filter(|one| one.range.p_mw[1] > 0.011).map(|_| DeviceId(1)).into_iter().collect()
}

#[test]
fn a_lost_inverter_is_still_proved_at_its_cap_after_a_reload_has_changed_its_bus() {
    assert_eq!(lose_an_inverter_in_a_reload(1.0), []);
}

#[test]
fn an_inverter_of_another_rating_is_not_proved_at_the_cap_of_the_one_that_it_replaced() {
    assert_eq!(lose_an_inverter_in_a_reload(2.0), [DeviceId(1)]);
}

/// Bus 3 is to be fed from bus 1 of the other chain, and its host has no power until that switch closes. On its old bundle
/// it would then restore its last setpoints. Only the revision of a later change shows that the line is new.
#[test]
fn a_bus_lets_its_setpoints_lapse_while_it_waits_for_a_new_neighbour() {
    for (revision, held) in [(1, None), (0, Some(1))] {
        let mut fleet = Fleet::new(chains(&[2, 2]), &[0, 1, 2, 2], false);
        fleet.run_session(1);
        fleet.kill(2);
        fleet.run_for(60);
        fleet.case = chains(&[2, 2]).with_each_bus(|spec| {
            spec.feed.iter_mut().filter(|_| spec.bus == BusId(3)).for_each(|(parent, _)| *parent = BusId(1))
        });
        let mut config = fleet.config(1, false);
        config.buses[0].revision = revision;
        fleet.reload(1, config);
        fleet.run_for(32);
        assert_eq!((fleet.held([0]), fleet.held([1])), (vec![Some(1)], vec![held]));
        let shown = fleet.rig.bus_statuses(1).into_iter();
        let states = Vec::from_iter(shown.flat_map(|(_, devices)| devices).map(|device| device.state));
        assert_eq!(states == [feederwide_supervisor::DeviceState::Released], held.is_none());
    }
}

/// As after a start on an old bundle. What it has found may have been committed on the new network.
#[test]
fn but_not_if_it_had_only_found_them() {
    for is_alone in [true, false] {
        let mut fleet = Fleet::new(chains(&[2, 2]), &[0, 1, 2, 2], false);
        fleet.run_session(1);
        (usize::from(!is_alone)..3).for_each(|machine| fleet.kill(machine));
        fleet.wipe(1);
        fleet.start(1);
        fleet.run_for(5);
        fleet.case = chains(&[2, 2]).with_each_bus(|spec| {
            spec.feed.iter_mut().filter(|_| spec.bus == BusId(3)).for_each(|(parent, _)| *parent = BusId(1))
        });
        let mut config = fleet.config(1, false);
        config.buses[0].revision = 1;
        fleet.reload(1, config);
        fleet.run_for(60);
        assert_eq!(fleet.held([1]), [Some(1)], "{is_alone}");
    }
}

/// A chain of two with inverters that have 40 kW of sun, this cap and this upper limit of the voltage.
fn with_inverters(cap_mw: Option<f64>, v_max_pu: f64, control: ControlMode) -> Case {
    let case = chains(&[2]).with_each_bus(|spec| {
        spec.v_max_pu = if spec.feed.is_some() { v_max_pu } else { spec.v_max_pu };
        for device in &mut spec.devices {
            (device.kind, device.fallback_mw, device.control) = (DeviceKind::Solar, cap_mw, control);
        }
    });
    let sunny = |range: &mut DeviceRange| (range.p_min, range.p_ref) = (0.0, 0.04);
    crate::changed(case, 1..=3, |all| all.ranges.iter_mut().for_each(sunny))
}

/// Restarts machine 1 without its inverter, and returns the uncapped devices of the next session, if that is applied.
fn unsure_caps_after_a_restart(fleet: &mut Fleet) -> Option<Vec<DeviceId>> {
    fleet.machines[1].out_of_reach.insert(1);
    fleet.start(1);
    fleet.run_for(60);
    fleet.run_session(2);
    let applied = fleet.statuses(1).remove(0).applied;
    applied.filter(|applied| applied.session == Session(2)).map(|_| proved_uncapped(fleet))
}

#[test]
fn an_inverter_without_a_serial_may_have_been_replaced_at_any_start() {
    for (serial, unsure) in [("", vec![DeviceId(1)]), ("3006120417", vec![])] {
        let mut fleet = Fleet::new(with_inverters(Some(0.01), 1.05, ControlMode::Fixed), &[0, 1], false);
        fleet.run_session(1);
        let (mut disk, form) = (fleet.rig.disk(1), Records::of_bus(BusId(1)));
        let saved = disk.get_mut(&BusId(1)).unwrap().get_mut(&Slot::Devices).unwrap();
        let mut records: std::collections::BTreeMap<DeviceId, feederwide_supervisor::DeviceRecord> =
            form.open(Slot::Devices, saved).unwrap();
        records.get_mut(&DeviceId(1)).unwrap().serial = Some(serial.into());
        *saved = form.seal(Slot::Devices, &records).into();
        fleet.rig.replace_disk(1, disk);
        fleet.machines[1].config.buses[0].serials = [(DeviceId(1), serial.into())].into();
        assert_eq!(unsure_caps_after_a_restart(&mut fleet), Some(unsure));
    }
}

/// A change has been made and undone before any host had it.
#[test]
fn a_commit_after_an_undone_change_outlives_a_lost_disk() {
    let mut fleet = Fleet::new(chains(&[4]), &[0, 1, 1, 2], false);
    fleet.run_session(1);
    let mut config = fleet.config(1, false);
    config.buses.iter_mut().for_each(|bus| bus.revision = 2);
    fleet.reload(1, config);
    fleet.run_for(30);
    fleet.run_session(2);
    fleet.wipe(1);
    fleet.start(1);
    fleet.run_for(60);
    assert_eq!(fleet.held(0..4), [Some(2)]);
}

/// The bundle of a machine once the buses of a chain from `first` on have been switched out.
fn switched_out(fleet: &Fleet, machine: usize, first: u64, has_standbys: bool) -> Config {
    let section = (first..fleet.homes.len() as u64).map(BusId).collect();
    fleet.changed_config(&[fleet.case.clone().without_supply_at(section)], machine, has_standbys)
}

/// With the former sites in its bundle, it has a second way to release them, which must not hide the first.
#[test]
fn a_host_releases_the_buses_that_a_reload_switches_out() {
    for (has_standbys, has_former_sites) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut fleet = Fleet::new(chains(&[5]), &[0, 0, 0, 1, 2], has_standbys);
        fleet.run_session(1);
        for machine in 0..3 {
            let mut config = switched_out(&fleet, machine, 2, has_standbys);
            config.former_sites.retain(|_| has_former_sites);
            fleet.reload(machine, config);
        }
        fleet.run_for(1);
        let held = (fleet.held([0]), fleet.held(2..5));
        assert_eq!(held, (vec![Some(1)], vec![None]), "{has_standbys} {has_former_sites}");
    }
}

/// Only machine 0 gets its new bundle, and the section's first machine then dies.
#[test]
fn a_standby_that_takes_over_a_switched_out_bus_is_told_so_too() {
    let mut fleet = with_standbys();
    fleet.reload(0, switched_out(&fleet, 0, 1, true));
    fleet.kill(1);
    fleet.run_for(40);
    assert_eq!(fleet.held(1..5), [None]);
}

/// It may be left without buses, and its clock may be behind its last start.
#[test]
fn a_host_that_restarts_with_its_new_bundle_says_farewell() {
    for (homes, first) in [([0, 0, 1, 1], 2), ([2, 0, 1, 1], 1)] {
        for wall_lag_s in [0.0, 200.0] {
            let mut fleet = Fleet::new(chains(&[4]), &homes, false);
            fleet.run_session(1);
            fleet.machines[0].config = switched_out(&fleet, 0, first, false);
            fleet.machines[0].wall_lag_s = wall_lag_s;
            fleet.start(0);
            fleet.run_for(5);
            assert_eq!(fleet.held(2..4), [None], "the section is released: {homes:?} {wall_lag_s}");
            fleet.machines[0].wall_lag_s = 0.0;
            fleet.reload(0, fleet.config(0, false));
            fleet.run_for(30);
            fleet.run_session(2);
            assert_eq!(fleet.held(0..4), [Some(2)], "{homes:?} {wall_lag_s}");
        }
    }
}

/// It may be left without buses.
#[test]
fn a_host_that_restarts_releases_its_own_switched_out_devices() {
    for (homes, machine) in [([0, 0, 0, 0], 0), ([0, 0, 1, 1], 1)] {
        let mut fleet = Fleet::new(chains(&[4]), &homes, false);
        fleet.run_session(1);
        fleet.machines[machine].config = switched_out(&fleet, machine, 2, false);
        fleet.start(machine);
        fleet.run_for(1);
        assert_eq!((fleet.held([0]), fleet.held(2..4)), (vec![Some(1)], vec![None]), "{homes:?}");
    }
}

/// The timers would take at least 22 s. The host of the section's last bus stays down, and no other was running when it was switched out.
#[test]
fn whoever_gains_the_lease_releases_the_switched_out_devices() {
    let mut fleet = with_standbys();
    for machine in 0..5 {
        fleet.machines[machine].config = switched_out(&fleet, machine, 2, true);
        fleet.start(machine);
    }
    fleet.kill(fleet.homes[4]);
    fleet.run_for(20);
    assert_eq!(fleet.held(2..5), [None]);
}

/// It has missed the change that switched the section back in. Without standbys, it is a second copy.
#[test]
fn a_host_that_starts_with_a_stale_bundle_releases_nothing() {
    for has_standbys in [false, true] {
        let mut fleet = Fleet::new(chains(&[5]), &[0, 1, 2, 2, 2], has_standbys);
        fleet.run_session(1);
        let (present, mut stale) = (fleet.config(2, has_standbys), switched_out(&fleet, 2, 3, has_standbys));
        stale.failover = present.failover;
        stale.failover.revisions.clear();
        fleet.machines[2].config = stale;
        if has_standbys {
            fleet.kill(2);
            fleet.run_for(20);
            fleet.start(2);
        } else {
            let copy = fleet.copy(2);
            fleet.machines[copy].is_cut = true;
        }
        for _ in 0..3000 {
            fleet.step();
            assert_eq!(fleet.held(3..5), [Some(1)], "{has_standbys}");
        }
    }
}

/// Another machine drives the devices by now.
#[test]
#[should_panic(expected = "a device in use is released")]
fn known_issue_a_host_whose_stale_bundle_leaves_it_no_bus_releases_devices_in_use() {
    let mut fleet = Fleet::new(chains(&[4]), &[0, 0, 1, 1], false);
    fleet.run_session(1);
    fleet.machines[1].config = switched_out(&fleet, 1, 2, false);
    let copy = fleet.copy(1);
    fleet.machines[copy].is_cut = true;
    for _ in 0..300 {
        fleet.step();
        assert_eq!(fleet.held(2..4), [Some(1)], "a device in use is released");
    }
}

/// The home of bus 0 dies before it reloads. The section's buses stay where they are, with the old bundles.
#[test]
fn a_standby_says_farewell_only_once_it_runs_the_former_parent() {
    let mut fleet = with_standbys();
    let standbys = fleet.machines[0].config.failover.groups[0].standbys.clone();
    for machine in standbys.iter().map(|host| host.0 as usize) {
        let (old, mut config) = (fleet.config(machine, true), switched_out(&fleet, machine, 1, true));
        config.buses.extend(old.buses.into_iter().filter(|bus| bus.site.bus.0 > 0));
        config.former_links.retain(|link| link.home == HostId(0));
        config.unsupplied.clear();
        config.former_sites.clear();
        config.failover = old.failover;
        fleet.reload(machine, config);
    }
    fleet.run_for(20);
    assert_eq!(fleet.held(0..5), [Some(1)]);
    fleet.kill(0);
    fleet.run_for(20);
    assert_eq!(fleet.held(1..5), [None]);
}

/// A copy of machine 0 that is cut off still says farewell, when the change has been undone with the old bundle.
#[test]
fn a_stale_farewell_releases_nothing() {
    let mut fleet = Fleet::new(chains(&[4]), &[0, 0, 1, 1], false);
    let old = fleet.machines[0].config.clone();
    fleet.run_session(1);
    fleet.machines[0].is_cut = true;
    fleet.reload(0, switched_out(&fleet, 0, 2, false));
    fleet.machines[0].out_of_reach.insert(0);
    fleet.run_for(5);
    fleet.machines[0].config = old;
    fleet.copy(0);
    fleet.run_for(60);
    fleet.run_session(2);
    assert_eq!(fleet.held(0..4), [Some(2)]);
    fleet.machines[0].is_cut = false;
    fleet.run_for(60);
    assert_eq!(fleet.held(0..4), [Some(2)]);
}

/// At any moment of a session.
#[test]
fn a_section_that_is_switched_out_and_quickly_in_again_rejoins() {
    for (before, out_for) in [(0, 1), (3, 5), (10, 2), (25, 10), (60, 50)] {
        let mut fleet = Fleet::new(chains(&[5]), &[0, 0, 1, 1, 2], false);
        fleet.run_session(1);
        fleet.publish(2, fleet.wall());
        (0..before).for_each(|_| fleet.step());
        fleet.reload(0, switched_out(&fleet, 0, 2, false));
        (0..out_for).for_each(|_| fleet.step());
        fleet.reload(0, fleet.config(0, false));
        fleet.run_for(70);
        fleet.run_session(3);
        assert_eq!(fleet.held(0..5), [Some(3)], "{before} {out_for}");
    }
}

/// Only machine 0 is reloaded. The section's first machine may be cut off for a while.
#[test]
fn a_section_whose_hosts_keep_their_bundles_is_told_that_it_is_switched_out() {
    for cut_s in [0, 100] {
        let mut fleet = Fleet::new(chains(&[6]), &[0, 0, 1, 1, 2, 3], false);
        fleet.run_session(1);
        fleet.machines[1].is_cut = true;
        fleet.reload(0, switched_out(&fleet, 0, 2, false));
        fleet.run_for(cut_s);
        assert_eq!(fleet.held(2..6), [Some(1)]);
        fleet.machines[1].is_cut = false;
        fleet.run_for(if cut_s == 0 { 1 } else { 40 });
        assert_eq!((fleet.held([0]), fleet.held(2..6)), (vec![Some(1)], vec![None]), "{cut_s}");
        for status in (1..4).flat_map(|machine| fleet.statuses(machine)) {
            assert_eq!((status.phase, status.applied.is_some()), (Phase::LocalControl, false));
        }
        fleet.start(2);
        fleet.run_for(40);
        assert_eq!(fleet.held(2..6), [None], "{cut_s}");
        fleet.reload(0, fleet.config(0, false));
        fleet.run_for(30);
        fleet.run_session(2);
        assert_eq!(fleet.held(0..6), [Some(2)], "{cut_s}");
    }
}
