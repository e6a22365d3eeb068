//! A holder that is cut off from its first standby alone.

use super::*;

/// Returns that standby too. It has the records from before the cut, and `act` comes after.
fn cut_off(act: impl FnOnce(&mut Fleet)) -> (Fleet, u32) {
    let mut fleet = Fleet::new(7, Duration::from_millis(200), None);
    let standby = config(HostId(0), 7, 1).groups[0].standbys[0];
    fleet.run_for(Duration::from_secs(30));
    fleet.copy(0, 4, b"old".into(), false);
    fleet.run_for(Duration::from_secs(5));
    fleet.cut = Some([HostId(0), standby]);
    act(&mut fleet);
    fleet.run_for(Duration::from_secs(30));
    (fleet, standby.0)
}

#[test]
fn the_standby_takes_over_with_every_record() {
    let long = Vec::from_iter(ChaCha8Rng::seed_from_u64(1).random_iter::<u8>().take(5000));
    let (mut fleet, _) = cut_off(|fleet| fleet.copy(0, 4, long.clone(), false));
    fleet.copy(0, 5, b"a vote".into(), false);
    fleet.run_for(Duration::from_millis(100));
    fleet.hosts[0] = None;
    fleet.run_for(Duration::from_secs(20));
    let holder = fleet.holders(0)[0];
    assert!(fleet.records[&(holder, BusId(4))] == long);
    assert_eq!(fleet.records[&(holder, BusId(5))], b"a vote");
}

#[test]
fn the_standby_shows_the_shard_as_stopped_only_once_it_is() {
    let (mut fleet, standby) = cut_off(|_| {});
    let shown = |fleet: &mut Fleet| {
        let now = fleet.now;
        fleet.host(standby).status(now).shards[0].holder
    };
    for _ in 0..300 {
        fleet.run_for(Duration::from_millis(200));
        assert_eq!(shown(&mut fleet), Some(HostId(0)));
    }
    (0..7).filter(|&host| host != standby).take(4).for_each(|host| fleet.hosts[host as usize] = None);
    fleet.run_for(Duration::from_secs(10));
    assert_eq!(shown(&mut fleet), None);
}
