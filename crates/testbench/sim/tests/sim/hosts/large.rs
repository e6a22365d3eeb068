//! Hosts with many buses.

use super::*;
use feederwide_controller::Controller;
use feederwide_host::{Host, Now, Tap};
use feederwide_model::{Instant, Site};
use feederwide_sim::{Options, Rig};

struct Boots(usize);

impl Tap for Boots {
    fn boot(
        &mut self,
        _: &Site,
        saved: Vec<(Slot, Vec<u8>)>,
        boot: impl FnOnce(Vec<(Slot, Vec<u8>)>) -> Controller,
    ) -> Controller {
        self.0 += 1;
        boot(saved)
    }
}

#[test]
fn no_step_boots_more_than_a_few_hundred_buses() {
    let config = Rig::bundle(&chains(&[10; 150]), &[0; 1500], &Options::default(), &[], 0);
    let now = Now { instant: Instant::default(), wall: UnixTime::from_secs_f64(1.8e9) };
    let mut host = Host::boot(config, Default::default(), [1; 32], Boots(0), now, &mut Vec::new());
    let mut boots = Vec::new();
    while host.step(now, &mut Vec::new()) {
        boots.push(std::mem::take(&mut host.tap.0));
    }
    assert_eq!(boots.iter().sum::<usize>(), 1500);
    assert!(boots.iter().all(|&count| count <= 300));
}

#[test]
fn a_shard_that_has_started_in_many_steps_is_handed_back_whole() {
    let homes = Vec::from_iter((0..350).map(|bus| if bus % 5 == 0 { 1 + bus / 5 % 4 } else { 0 }));
    let mut fleet = Fleet::new(chains(&[5; 70]), &homes, true);
    fleet.run_session(1);
    fleet.wipe(0);
    fleet.run_for(15);
    fleet.start(0);
    fleet.run_for(30);
    assert_eq!(fleet.statuses(0).len(), 280);
    let applied = (0..5).flat_map(|machine| fleet.statuses(machine)).filter_map(|status| status.applied);
    assert_eq!(applied.count(), 350);
}
