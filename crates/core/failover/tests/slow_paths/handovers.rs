//! A shard that goes to a better host.

use super::*;

/// Its records change more often than they can be acknowledged.
#[test]
fn a_holder_that_never_stops_copying_hands_over_with_its_last_record() {
    for delay_ms in [300, 1500, 2000] {
        let mut fleet = Fleet::new(5, Duration::from_millis(delay_ms), None);
        fleet.run_for(Duration::from_secs(60));
        let mut last = Vec::new();
        for count in 0..400_u32 {
            fleet.host(0).set_has_working_disk(count < 100);
            if fleet.holders(0) == [0] {
                last = count.to_le_bytes().into();
                fleet.copy(0, 4, last.clone(), true);
            }
            fleet.run_for(Duration::from_millis(100));
        }
        let holders = fleet.holders(0);
        assert!(holders.len() == 1 && holders != [0], "{holders:?} at {delay_ms} ms");
        assert_eq!(fleet.records[&(holders[0], BusId(4))], last);
    }
}

#[test]
fn a_drained_host_runs_a_shard_only_if_no_other_can_save_and_two_do_not_pass_it_to_and_fro() {
    let mut fleet = Fleet::new(3, Duration::from_millis(50), None);
    fleet.run_for(Duration::from_secs(30));
    let mut holders_after = |change: fn(&mut Fleet)| {
        change(&mut fleet);
        fleet.run_for(Duration::from_secs(30));
        let stops = fleet.stops;
        fleet.run_for(Duration::from_secs(60));
        assert_eq!(fleet.stops, stops, "the shards keep moving");
        fleet.holders(0)
    };
    assert_eq!(holders_after(|fleet| fleet.host(2).set_has_working_disk(false)), [0]);
    assert_eq!(holders_after(|fleet| fleet.host(0).set_drained(true)), [1]);
    assert_eq!(holders_after(|fleet| fleet.host(1).set_drained(true)), [1]);
    assert_eq!(holders_after(|fleet| fleet.host(1).set_has_working_disk(false)), [0]);
    assert_eq!(holders_after(|fleet| fleet.host(2).set_has_working_disk(true)), [2]);
}

#[test]
fn no_shard_is_handed_to_a_home_that_has_died_as_its_wait_was_ending() {
    let mut fleet = Fleet::new(3, Duration::from_millis(50), None);
    fleet.run_for(Duration::from_secs(30));
    fleet.hosts[0] = None;
    fleet.run_for(Duration::from_secs(20));
    fleet.restart(0, Epoch(1));
    fleet.host(1).set_settled(HostId(0), true);
    fleet.run_for(Duration::from_secs(15));
    (fleet.hosts[0], fleet.stops) = (None, 0);
    fleet.run_for(Duration::from_secs(10));
    assert_eq!((fleet.holders(0), fleet.stops), (vec![1], 0));
}
