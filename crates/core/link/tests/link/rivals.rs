//! Two incarnations of one end. The harness runs one at a time, as if the other were frozen.

use crate::pair::{KEY, Pair, URGENT, millis};
use feederwide_channel::Profile;
use feederwide_link::{Link, Rival};
use feederwide_model::{Epoch, HostId};

/// Replaces end 0 with an incarnation of epoch 5, and returns the former one.
fn replace(pair: &mut Pair) -> Link {
    let former = pair.restart_as(0, KEY.into(), Epoch(5));
    pair.run(millis(3000));
    former
}

#[test]
fn a_former_incarnation_that_wakes_learns_of_its_rival_and_then_of_its_silence() {
    for has_news in [false, true] {
        let mut pair = Pair::settled(Profile::Field);
        pair.ends[0].link = replace(&mut pair);
        if has_news {
            pair.offer(0, 0, b"stale", URGENT);
            pair.run(millis(5000));
            assert_eq!(pair.ends[0].link.rival(), Some(Rival { epoch: Epoch(5), is_silent: false }));
        }
        pair.run(millis(25_000));
        assert_eq!(pair.ends[0].link.rival(), Some(Rival { epoch: Epoch(5), is_silent: true }));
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
    assert_eq!(pair.ends[0].link.rival().map(|rival| rival.epoch), Some(Epoch(5)));

    pair.ends[0].link = higher;
    pair.offer(0, 0, b"higher", URGENT);
    pair.run(millis(3000));
    assert_eq!(pair.values(1), [b"higher"]);
    assert!(pair.ends[0].link.is_contested() && pair.ends[0].link.rival().is_none());
}

#[test]
fn a_rival_that_answers_is_never_called_silent() {
    let mut pair = Pair::settled(Profile::Field);
    let mut other = replace(&mut pair);
    for _ in 0..60 {
        std::mem::swap(&mut pair.ends[0].link, &mut other);
        pair.run(millis(2000));
        assert!(pair.ends[0].link.rival().is_none_or(|rival| !rival.is_silent));
    }
    assert!(other.rival().is_some());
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
    assert!(pair.ends[0].link.rival().is_some_and(|rival| rival.is_silent));
}

#[test]
fn every_reply_to_a_new_incarnation_goes_to_its_host() {
    let mut pair = Pair::settled(Profile::Lan);
    pair.ends[1].hosts.clear();
    replace(&mut pair);
    assert!(pair.ends[1].hosts.len() >= 2 && pair.ends[1].hosts.iter().all(|host| *host == Some(HostId(5))));
}

#[test]
fn an_echo_confirms_the_time_at_which_its_probe_was_sent_however_late_it_is_read() {
    let mut pair = Pair::settled(Profile::Lan);
    let asked_at = pair.clock(1);
    pair.ends[0].channel.set_loss(1.0);
    pair.ends[1].link.probe(asked_at);
    pair.run(millis(1));
    let echo = pair.ends[0].tap.last().unwrap().clone();
    pair.run(millis(60_000));
    assert_eq!(pair.ends[1].link.confirmed_at(), None);
    pair.deliver(1, &echo);
    assert_eq!(pair.ends[1].link.confirmed_at(), Some(asked_at));
}

#[test]
fn an_end_that_stood_down_for_another_link_s_sake_follows_up_on_its_own_rival_at_once() {
    let mut pair = Pair::settled(Profile::Lan);
    pair.ends[0].link = replace(&mut pair);
    let now = pair.clock(0);
    pair.ends[0].link.stand_down(now);
    // The first ask after 1 s, 8 s of probes, 3 s for which the last good answer stands, and a round trip.
    pair.run(millis(12_100));
    assert_eq!(pair.ends[0].link.rival(), Some(Rival { epoch: Epoch(5), is_silent: true }));
}
