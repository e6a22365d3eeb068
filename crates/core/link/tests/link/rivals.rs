//! Two incarnations of one end. The harness runs one at a time, as if the other were frozen.

use crate::pair::{KEY, Pair, URGENT, millis};
use feederwide_channel::Profile;
use feederwide_link::Link;
use feederwide_model::{Epoch, HostId};

/// Replaces end 0 with an incarnation of epoch 5, and returns the former one.
fn replace(pair: &mut Pair) -> Link {
    let former = pair.restart_as(0, KEY.into(), Epoch(5));
    pair.run(millis(3000));
    former
}

#[test]
fn a_former_incarnation_that_wakes_learns_of_its_rival() {
    for has_news in [false, true] {
        let mut pair = Pair::settled(Profile::Field);
        pair.ends[0].link = replace(&mut pair);
        if has_news {
            pair.offer(0, 0, b"stale", URGENT);
            pair.run(millis(5000));
            assert_eq!(pair.ends[0].link.rival(), Some(Epoch(5)));
        }
        pair.run(millis(25_000));
        assert_eq!(pair.ends[0].link.rival(), Some(Epoch(5)));
        assert!(pair.values(1).is_empty());
    }
}

#[test]
fn a_lower_epoch_is_refused_even_if_it_starts_later() {
    let mut pair = Pair::settled(Profile::Field);
    replace(&mut pair);
    let higher = pair.restart_as(0, KEY.into(), Epoch(4));
    pair.offer(0, 0, b"lower", URGENT);
    pair.run(millis(3000));
    assert_eq!(pair.ends[0].link.rival(), Some(Epoch(5)));

    pair.ends[0].link = higher;
    pair.offer(0, 0, b"higher", URGENT);
    pair.run(millis(3000));
    assert_eq!(pair.values(1), [b"higher"]);
    assert!(pair.ends[0].link.rival().is_none());
}

#[test]
fn a_displaced_end_is_not_accepted_by_a_neighbour_that_has_forgotten_its_rival() {
    let mut pair = Pair::settled(Profile::Lan);
    pair.ends[0].link = replace(&mut pair);
    pair.offer(0, 0, b"stale", URGENT);
    pair.run(millis(5000));
    pair.restart(1, KEY.into());
    pair.run(millis(15_000));
    assert!(pair.ends[1].link.heard_at().is_none());
    assert!(pair.ends[0].link.rival().is_some());
}

#[test]
fn every_reply_to_a_new_incarnation_goes_to_its_host() {
    let mut pair = Pair::settled(Profile::Lan);
    pair.ends[1].hosts.clear();
    replace(&mut pair);
    assert!(pair.ends[1].hosts.len() >= 2 && pair.ends[1].hosts.iter().all(|host| *host == Some(HostId(5))));
}

#[test]
fn a_higher_end_leaves_the_neighbour_to_a_lower_one_for_as_long_as_it_is_told() {
    let mut pair = Pair::settled(Profile::Lan);
    pair.restart_as(0, KEY.into(), Epoch(5));
    pair.ends[0].link.set_deference(millis(10_000));
    pair.run(millis(9900));
    assert_eq!(pair.ends[1].link.accepted_epoch(), Some(Epoch(0)));
    pair.run(millis(2500));
    assert_eq!(pair.ends[1].link.accepted_epoch(), Some(Epoch(5)));
}
