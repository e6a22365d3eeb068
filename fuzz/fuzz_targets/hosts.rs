//! A host whose peer holds the right keys and has gone bad: its messages are edited, and its copies made up.
//!
//! The two honest hosts must not panic or spin, or be given a record without bound.
//! Once the liar is off, one of them must gain each lease.

#![no_main]

use arbitrary::Arbitrary;
use feederwide_failover::{Action, Config, Failover, Group};
use feederwide_fuzz::{Edit, KEY, edited, sealed};
use feederwide_link::{Key, KeyExchange};
use feederwide_model::{Epoch, HostId, Instant};
use std::sync::LazyLock;
use std::time::Duration;

const STEP: Duration = Duration::from_millis(250);
const LIAR: usize = 0;
const RECORD_BYTES_MAX: usize = 1 << 20;
const BEAT: u8 = 0x69;
/// The first byte and two small numbers.
const HEADER_BYTES: usize = 3;

#[derive(Arbitrary, Debug)]
struct Attack<'a> {
    start: u8,
    /// For each of the liar's next datagrams, the copies that it is given and what is done to it then.
    tampering: Vec<(Option<Copies<'a>>, Vec<Edit<'a>>)>,
}

#[derive(Arbitrary, Debug)]
enum Copies<'a> {
    Bytes(&'a [u8]),
    /// A stream that begins anew, with each of these frames in one fragment.
    Frames(u16, Vec<&'a [u8]>),
}

impl Copies<'_> {
    fn bytes(&self) -> Vec<u8> {
        match *self {
            Self::Bytes(bytes) => bytes.into(),
            Self::Frames(beginning, ref frames) => {
                let fragment = |(number, frame)| (LIAR, u64::from(u32::MAX), beginning, number, true, frame);
                postcard::to_allocvec(&Vec::from_iter((u32::from(beginning)..).zip(frames).map(fragment))).unwrap()
            }
        }
    }
}

#[derive(Clone)]
struct Fleet {
    hosts: Vec<Failover>,
    now: Instant,
}

/// Three hosts at each step from their start until they have their leases.
static HONEST: LazyLock<Vec<Fleet>> = LazyLock::new(|| {
    let (numbers, now) = ([0, 1, 2].map(HostId), Instant::default());
    let boot = |host: HostId| {
        let keys =
            numbers.into_iter().filter(|&other| other != host).map(|other| (other, KEY.into())).collect();
        let mut failover = Failover::boot(host, [host.0 as u8; 32], Epoch(1), now);
        failover.configure(&Config { host, groups: Group::plan(&numbers), keys, ..Config::default() }, now);
        failover
    };
    let mut fleet = Fleet { hosts: numbers.map(boot).into(), now };
    let next = |_| {
        fleet.step(|_, datagram| Some(datagram));
        fleet.clone()
    };
    (0..40).map(next).collect()
});

impl Fleet {
    fn step(&mut self, mut tamper: impl FnMut(HostId, Vec<u8>) -> Option<Vec<u8>>) {
        self.now = self.now + STEP;
        for from in 0..self.hosts.len() {
            let mut actions = Vec::new();
            assert!(self.hosts[from].poll(self.now, &mut actions) > self.now, "the host would never rest");
            self.hosts[from].status(self.now);
            for action in actions {
                match action {
                    Action::Store { record, .. } => assert!(record.len() <= RECORD_BYTES_MAX),
                    Action::Transmit { to, datagram, .. } => {
                        let datagram = if from == LIAR { tamper(to, datagram) } else { Some(datagram) };
                        self.hosts[to.0 as usize].on_datagram(
                            &datagram.unwrap_or_default(),
                            |_| true,
                            self.now,
                        );
                    }
                }
            }
        }
    }

    fn honest_holders(&self, shard: u32) -> usize {
        self.hosts[1..].iter().filter(|host| host.lease(HostId(shard), self.now).is_some()).count()
    }
}

/// The key of the liar's copies for host 1 or 2, from the secrets that the two have drawn for each other.
static COPY_KEYS: LazyLock<[Key; 2]> = LazyLock::new(|| {
    [1, 2].map(|to: u8| {
        let exchange = |own: u8, other: u8, nth_peer| {
            let secret =
                (0..nth_peer).fold(Key([own; 32]), |secret, _| secret.derive(&"next")).derive(&"peer");
            KeyExchange::new(secret, KEY.into(), own.into(), other.into())
        };
        exchange(0, to, to).key_for(&exchange(to, 0, 1).request())
    })
});

fn tampered(to: HostId, datagram: &[u8], copies: Option<&Copies>, edits: &[Edit]) -> Vec<u8> {
    // One that cannot be read has both ends send their next messages in full.
    if datagram[0] == BEAT {
        return edited(datagram, edits);
    }
    let (key, (header, rest)) = (KEY.derive(&"hosts"), datagram.split_at(HEADER_BYTES));
    let mut body = key.open(header, rest).expect("the page describes the datagram");
    if let Some(copies) = copies {
        assert_eq!(body.pop(), Some(0), "an honest message ends with its copies, and has none");
        body = postcard::to_extend(&sealed(COPY_KEYS[to.0 as usize - 1], &[], &copies.bytes()), body).unwrap();
    }
    sealed(key, header, &edited(&body, edits))
}

libfuzzer_sys::fuzz_target!(|attack: Attack| {
    let mut fleet = HONEST[usize::from(attack.start) % HONEST.len()].clone();
    let mut tampering = attack.tampering.iter();
    while tampering.len() > 0 {
        fleet.step(|to, datagram| {
            tampering.next().map(|(copies, edits)| tampered(to, &datagram, copies.as_ref(), edits))
        });
    }
    let has_recovered = (0..200).any(|_| {
        fleet.step(|_, _| None);
        (0..3).all(|shard| fleet.honest_holders(shard) == 1)
    });
    assert!(has_recovered);
});
