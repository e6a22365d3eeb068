//! Any bytes into one end of a link: as they are from a stranger, and properly sealed from a neighbour gone bad.

#![no_main]

use arbitrary::Arbitrary;
use feederwide_fuzz::{KEY, data_key, hello_key, sealed};
use feederwide_link::{Address, FRAMING, Identity, Key, KeyExchange, LANES, Link, Received, WIRE_VERSION, addressee};
use feederwide_model::{BusId, Instant};
use std::sync::LazyLock;
use std::time::Duration;

/// One byte of epoch, and the name.
const THEIR_INCARNATION: [u8; 17] = [9; 17];
const THEIR_KEY: Key = Key([5; 32]);
/// To bus 1, from bus 2.
const HELLO_HEADER: [u8; 3] = [FRAMING << 4, 1, 2];

#[derive(Arbitrary, Debug)]
enum Step<'a> {
    Stranger(&'a [u8]),
    Hello(&'a [u8]),
    Data { sequence: u64, body: &'a [u8] },
    Offer { lane: u8, latency_budget_ms: u8 },
    Wait { millis: u16 },
}

fn hello(body: &[u8]) -> Vec<u8> {
    sealed(hello_key(), &HELLO_HEADER, body)
}

fn data(sequence: u64, body: &[u8]) -> Vec<u8> {
    let header = postcard::to_allocvec(&(FRAMING << 4 | 1, 1u8, 2u8, sequence)).unwrap();
    sealed(data_key(THEIR_KEY), &header, body)
}

/// An end whose first hello has been answered.
static JOINED: LazyLock<Link> = LazyLock::new(|| {
    let (now, address) = (Instant::default(), Address { from: BusId(1), to: BusId(2) });
    let mut link = Link::new(address, KEY.into(), Some(2_000_000), Identity::default(), now);
    let first = link.poll(now).expect("a link begins with a hello").datagram;
    let first = hello_key().open(&first[..3], &first[3..]).expect("it is authentic");
    // After the incarnation come a byte each of host and attempt, and four of stamp.
    let (incarnation, request) = (&first[1..18], &first[24..72]);
    let mut exchange = KeyExchange::new(Key([1; 32]), KEY.into(), 2, 1);
    let reply = exchange.reply(postcard::from_bytes(request).unwrap(), THEIR_KEY);
    let head = [&[0][..], &THEIR_INCARNATION, &[0, 1], &[0; 4], &[0; 48]].concat();
    let echo = [&[1], &request[..8], &[0; 4], &postcard::to_allocvec(&reply).unwrap()].concat();
    let answer = hello(&[&head, &echo, &[1][..], incarnation, &[WIRE_VERSION; 2]].concat());
    assert_eq!(link.receive(&answer, &mut Vec::new(), now), Some(Received::NewIncarnation));
    link.clone().receive(&data(1, b"\0\0\0\0\x01\x20\0\x01\0"), &mut Vec::new(), now).expect("data is read");
    link
});

libfuzzer_sys::fuzz_target!(|steps: Vec<Step>| {
    let (mut now, mut link, room) = (Instant::default(), JOINED.clone(), &mut Vec::new());
    for step in steps {
        match step {
            Step::Stranger(bytes) => {
                let before = (link.wake(), link.status(now).counters.received);
                addressee(bytes);
                assert_eq!(link.receive(bytes, room, now), None);
                assert_eq!((link.wake(), link.status(now).counters.received), before);
            }
            Step::Hello(body) => drop(link.receive(&hello(body), room, now)),
            Step::Data { sequence, body } => drop(link.receive(&data(sequence, body), room, now)),
            Step::Offer { lane, latency_budget_ms } => {
                link.offer(
                    usize::from(lane) % LANES,
                    b"value",
                    Duration::from_millis(latency_budget_ms.into()),
                    now,
                );
            }
            Step::Wait { millis } => now = now + Duration::from_millis(millis.into()),
        }
        if let Some(train) = link.poll(now) {
            assert!(train.copies > 0 && train.gap * train.copies.into() <= Duration::from_millis(54));
        }
        assert!(link.wake() > now, "the link would spin");
        assert!(
            link.one_way_delay().is_some_and(|delay| delay.mean_s >= 0.0 && delay.variance_s2 >= 0.0)
        );
    }
});
