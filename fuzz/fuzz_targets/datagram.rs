//! Any bytes into one end of a link: as they are from a stranger, and properly tagged from a neighbour gone bad.

#![no_main]

use arbitrary::Arbitrary;
use feederwide_fuzz::KEY;
use feederwide_link::{Address, Identity, Key, LANES, Link, Received, addressee};
use feederwide_model::{BusId, Instant};
use std::time::Duration;

/// One byte of epoch, and the name.
const THEIR_INCARNATION: [u8; 17] = [9; 17];
/// To bus 1, from bus 2.
const INBOUND: [u8; 2] = [1, 2];

#[derive(Arbitrary, Debug)]
enum Step<'a> {
    Stranger(&'a [u8]),
    Hello(&'a [u8]),
    Data(&'a [u8]),
    Offer { lane: u8, latency_budget_ms: u8 },
    Wait { millis: u16 },
}

fn sealed(kind: u8, body: &[u8], context: &[u8]) -> Vec<u8> {
    feederwide_fuzz::sealed(&[&[kind][..], &INBOUND, body].concat(), context)
}

fn hello(body: &[u8]) -> Vec<u8> {
    sealed(0x30, body, b"\x05hello")
}

/// Answers the link's first hello, and returns the context of the key for data.
fn shake_hands(link: &mut Link, now: Instant) -> Vec<u8> {
    let first = link.poll(now).expect("a link begins with a hello").datagram;
    // After the incarnation come a byte each of host and attempt, and four of stamp. At the end are two absent options,
    // a flag and the tag.
    let (incarnation, challenge) = (&first[4..21], &first[27..first.len() - 11]);
    let head = [&[0][..], &THEIR_INCARNATION, &[0, 1], &[0; 4], &[0]].concat();
    let answer = [&head[..], &[1], challenge, &[0; 4], &[1], incarnation, &[0]].concat();
    assert!(matches!(link.receive(&hello(&answer), now), Some(Received::NewIncarnation(_))));
    [&b"\x04data"[..], &INBOUND, &THEIR_INCARNATION, incarnation].concat()
}

libfuzzer_sys::fuzz_target!(|steps: Vec<Step>| {
    let mut now = Instant::default();
    let address = Address { from: BusId(1), to: BusId(2) };
    let mut link = Link::new(address, Key(KEY).into(), Some(2_000_000), Identity::default(), now);
    let context = shake_hands(&mut link, now);
    for step in steps {
        match step {
            Step::Stranger(bytes) => {
                let before = (link.wake(), link.status(now).counters.received);
                addressee(bytes);
                assert_eq!(link.receive(bytes, now), None);
                assert_eq!((link.wake(), link.status(now).counters.received), before);
            }
            Step::Hello(body) => drop(link.receive(&hello(body), now)),
            Step::Data(body) => drop(link.receive(&sealed(0x31, body, &context), now)),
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
