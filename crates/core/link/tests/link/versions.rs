//! Ends that speak different wire versions.

use crate::pair::{KEY, Pair, URGENT};
use feederwide_channel::Profile;
use feederwide_link::WireVersions;
use std::time::Duration;

const SETTLED: Duration = Duration::from_secs(30);

fn restart(pair: &mut Pair, end: usize, oldest: u8, newest: u8) {
    pair.speaks[end] = WireVersions { oldest, newest };
    pair.restart(end, KEY.into());
    pair.run(SETTLED);
}

#[test]
fn a_value_reaches_each_incarnation_in_the_newest_version_that_both_speak() {
    let mut pair = Pair::settled(Profile::Lan);
    restart(&mut pair, 0, 6, 8);
    let now = pair.clock(0);
    pair.ends[0].link.offer_in(0, |version| vec![version], URGENT, now);
    pair.run(SETTLED);
    for (oldest, newest) in [(7, 9), (6, 7), (5, 6)] {
        restart(&mut pair, 1, oldest, newest);
    }
    assert_eq!(pair.values(1), [[7], [8], [7], [6]]);
}

#[test]
fn ends_with_no_version_in_common_do_not_join() {
    let mut pair = Pair::settled(Profile::Lan);
    restart(&mut pair, 1, 8, 9);
    let status = pair.ends[1].link.status(pair.clock(1));
    assert!(!status.up && status.counters.malformed > 0, "{status:?}");
}

#[test]
fn a_replay_from_before_an_upgrade_does_not_lower_the_version() {
    let mut pair = Pair::settled(Profile::Lan);
    restart(&mut pair, 0, 6, 7);
    let recorded = pair.ends[1].tap.clone();
    restart(&mut pair, 1, 6, 7);
    recorded.iter().for_each(|datagram| pair.deliver(0, datagram));
    pair.run(SETTLED);
    assert_eq!(pair.ends.each_ref().map(|end| end.link.wire_version()), [Some(7); 2]);
}
