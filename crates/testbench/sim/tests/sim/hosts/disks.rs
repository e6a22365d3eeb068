//! Lost disks, and the copies that standbys keep.

use super::*;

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
            liar.on_datagram(&datagram, |_| false, fleet.now());
        }
        fleet.step();
        let mut actions = Vec::new();
        liar.poll(fleet.now(), &mut actions);
        if liar.lease(home, fleet.now()).is_some() && !std::mem::replace(&mut has_lied, true) {
            for (slot, bytes) in lies.into_iter().rev() {
                liar.copy(
                    home,
                    (BusId(0), slot),
                    feederwide_failover::Copied {
                        bytes: vec![0xAB; bytes],
                        like: slot,
                        is_stored_at_once: false,
                    },
                    fleet.now(),
                );
            }
        }
        for action in actions {
            let Action::Transmit { to, datagram, .. } = action else { continue };
            fleet.rig.inject(to.0 as usize, home, datagram);
        }
    }
    // Copies reach the disk with the takeover.
    fleet.run_for(10);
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

#[test]
fn adjacent_buses_that_have_lost_their_forecasts_do_not_stay_joining() {
    let mut fleet = with_standbys();
    for machine in [1, 2] {
        fleet.wipe(machine);
        fleet.run_for(8);
        fleet.start(machine);
        fleet.run_for(40);
    }
    (0..5).for_each(|machine| fleet.start(machine));
    fleet.run_for(30);
    let statuses = (0..5).flat_map(|machine| fleet.statuses(machine));
    assert_eq!(Vec::from_iter(statuses.map(|status| status.is_joining)), [false; 5]);
}
