//! What a stranger on the wire can and cannot do.

use crate::pair::{KEY, Pair, URGENT, millis};
use feederwide_channel::Profile;
use feederwide_link::{FRAMING, Key, LinkKeys};

const NEW_KEY: Key = Key([9; 32]);
const ROTATION: [LinkKeys; 4] = [
    LinkKeys { current: KEY, also_accepted: None },
    LinkKeys { current: KEY, also_accepted: Some(NEW_KEY) },
    LinkKeys { current: NEW_KEY, also_accepted: Some(KEY) },
    LinkKeys { current: NEW_KEY, also_accepted: None },
];

#[test]
fn no_altered_or_shortened_datagram_is_taken() {
    let mut pair = Pair::settled(Profile::Lan);
    pair.ends[0].channel.set_loss(1.0);
    pair.offer(0, 0, b"genuine", URGENT);
    pair.run(millis(1));
    let (hello, data) = (pair.ends[0].tap[0].clone(), pair.ends[0].tap.last().unwrap().clone());
    let received = |pair: &Pair| pair.ends[1].link.status(pair.now).counters.received;
    let before = received(&pair);
    for genuine in [&hello, &data] {
        for bit in 0..8 * genuine.len() {
            let mut forged = genuine.clone();
            forged[bit / 8] ^= 1 << (bit % 8);
            pair.deliver(1, &forged);
            pair.deliver(1, &genuine[..bit / 8]);
        }
    }
    assert_eq!(received(&pair), before);
    pair.deliver(1, &data);
    assert_eq!(pair.values(1), [b"genuine"]);
}

/// Each end is played everything that either ever sent, including values that never arrived the first time.
#[test]
fn replays_bring_back_no_former_incarnation_and_none_of_its_values() {
    let mut pair = Pair::settled(Profile::Field);
    for end in [0, 1, 0, 0, 1] {
        pair.ends[end].channel.set_loss(1.0);
        pair.offer(end, 0, b"from a former incarnation", URGENT);
        pair.run(millis(1000));
        pair.restart(end, KEY.into());
        pair.ends[end].channel.set_loss(0.02);
        pair.run(millis(10_000));
    }
    let incarnations = |pair: &Pair| pair.ends.each_ref().map(|end| end.incarnations_seen);
    let before = incarnations(&pair);
    for datagram in [pair.ends[0].tap.clone(), pair.ends[1].tap.clone()].concat() {
        (0..2).for_each(|end| pair.deliver(end, &datagram));
        pair.run(millis(50));
    }
    assert_eq!(incarnations(&pair), before);

    (0..2).for_each(|end| pair.offer(end, 0, b"present", URGENT));
    pair.run(millis(3000));
    (0..2).for_each(|end| assert_eq!(pair.values(end), [b"present"]));
}

#[test]
fn no_datagram_shows_its_value() {
    let mut pair = Pair::settled(Profile::Lan);
    pair.offer(0, 0, b"a customer's load", URGENT);
    pair.run(millis(1));
    assert_eq!(pair.values(1), [b"a customer's load"]);
    assert!(!pair.ends[0].tap.concat().windows(8).any(|bytes| bytes == b"customer"));
}

/// A snapshot of a running machine repeats its keys and its sequence numbers. If it repeated the key stream too, values
/// that are partly alike would be partly alike on the wire.
#[test]
fn two_clones_of_an_end_share_no_key_stream() {
    let pair = Pair::settled(Profile::Lan);
    let [first, second] = [0, 1].map(|last| {
        let mut clone = pair.ends[0].link.clone();
        clone.offer(0, &[&[0; 64][..], &[last]].concat(), URGENT, pair.clock(0));
        clone.poll(pair.clock(0)).unwrap().datagram
    });
    assert!(first.iter().zip(&second).filter(|(a, b)| a == b).count() < 16);
}

#[test]
fn an_end_that_restarts_at_any_step_of_a_rotation_rejoins() {
    for (restarted, other) in ROTATION.windows(2).flat_map(|two| [(two[0], two[1]), (two[1], two[0])]) {
        let mut pair = Pair::settled(Profile::Lan);
        pair.ends[1].link.set_keys(other);
        pair.restart(0, restarted);
        (0..2).for_each(|end| pair.offer(end, 0, b"value", URGENT));
        pair.run(millis(100));
        (0..2).for_each(|end| assert_eq!(pair.values(end), [b"value"]));
    }
}

#[test]
fn an_end_with_another_key_is_never_heard() {
    let mut pair = Pair::settled(Profile::Lan);
    pair.restart(0, Key([8; 32]).into());
    pair.offer(0, 0, b"stranger", URGENT);
    pair.run(millis(30_000));
    let status = pair.ends[1].link.status(pair.clock(1));
    assert!(pair.values(1).is_empty() && !status.up && status.counters.unauthentic > 0);
}

#[test]
fn keys_rotate_without_losing_a_datagram() {
    let mut pair = Pair::settled(Profile::Lan);
    for &keys in &ROTATION[1..] {
        for rolled in 0..2 {
            pair.ends[rolled].link.set_keys(keys);
            (0..2).for_each(|end| pair.offer(end, 0, b"value", URGENT));
            pair.run(millis(1));
        }
    }
    assert_eq!([pair.values(0).len(), pair.values(1).len()], [6, 6]);

    pair.restart(0, KEY.into());
    pair.run(millis(10_000));
    assert_eq!(pair.ends[1].incarnations_seen, 1, "the old key still opens the link");
}

#[test]
fn a_flood_of_replayed_hellos_does_not_crowd_out_news_on_a_slow_link() {
    let mut pair = Pair::settled(Profile::Radio);
    for _ in 0..10 {
        pair.restart(1, KEY.into());
        pair.run(millis(5000));
    }
    let recording = pair.ends[1].tap.clone();
    pair.offer(0, 0, b"news", millis(20));
    let hellos = recording.iter().filter(|datagram| datagram[0] == FRAMING << 4);
    for hello in hellos.cycle().take(3000) {
        pair.deliver(0, hello);
        pair.run(millis(1));
    }
    assert_eq!(pair.values(1), [b"news"]);
}
