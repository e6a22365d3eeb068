//! Sections that are switched out, and lines that are switched in.

use super::*;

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

/// The bundle of a machine once the buses of a chain from `first` on have been switched out.
pub(super) fn switched_out(fleet: &Fleet, machine: usize, first: u64, has_standbys: bool) -> Config {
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

/// Buses 2 to 4 have been rewired and put back, and session 2 is committed before any host has either bundle.
fn behind_an_undone_change(has_standbys: bool) -> (Fleet, Vec<Config>) {
    let mut fleet = Fleet::new(chains(&[6]), &[0, 1, 1, 1, 2, 2], has_standbys);
    fleet.run_session(1);
    fleet.run_session(2);
    let mut configs = Vec::from_iter((0..3).map(|machine| fleet.config(machine, has_standbys)));
    let buses = configs.iter_mut().flat_map(|config| &mut config.buses);
    buses.filter(|bus| (2..5).contains(&bus.site.bus.0)).for_each(|bus| bus.revision = 2);
    (fleet, configs)
}

fn assert_keeps(fleet: &mut Fleet, session: u32) {
    for _ in 0..3000 {
        fleet.step();
        assert_eq!(fleet.held(0..6), [Some(session)], "the setpoints are kept");
    }
}

/// The revision is saved at once, and the next commit has it.
#[test]
fn a_bundle_that_only_undoes_a_missed_change_releases_nothing() {
    for has_standbys in [false, true] {
        let (mut fleet, configs) = behind_an_undone_change(has_standbys);
        configs.into_iter().enumerate().for_each(|(machine, config)| fleet.reload(machine, config));
        assert_keeps(&mut fleet, 2);
        assert!(fleet.statuses(1).iter().all(|status| status.phase == Phase::Applied));
        fleet.start(1);
        assert_keeps(&mut fleet, 2);
        fleet.run_session(3);
        fleet.kill(1);
        fleet.wipe(1);
        fleet.start(1);
        assert_keeps(&mut fleet, 3);
    }
}

#[test]
fn nor_does_it_cost_the_session_under_way() {
    for steps in (0..40).step_by(3) {
        let (mut fleet, configs) = behind_an_undone_change(false);
        fleet.publish(3, fleet.wall());
        (0..steps).for_each(|_| fleet.step());
        configs.into_iter().enumerate().for_each(|(machine, config)| fleet.reload(machine, config));
        fleet.run_for(60);
        assert_eq!(fleet.held(0..6), [Some(3)], "{steps}");
    }
}

/// With an old disk, it could have been in another tree meanwhile.
#[test]
#[should_panic(expected = "the setpoints are kept")]
fn known_issue_a_host_that_restarts_into_such_a_bundle_releases() {
    let (mut fleet, mut configs) = behind_an_undone_change(false);
    fleet.machines[1].config = configs.remove(1);
    fleet.start(1);
    assert_keeps(&mut fleet, 2);
}
