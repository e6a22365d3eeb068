//! The harness: two ends with unrelated clocks, and a tap on the wire between them.

use feederwide_channel::{Channel, Profile};
use feederwide_link::{Address, Identity, Key, Lane, Link, LinkKeys, Received, WireVersions};
use feederwide_model::{BusId, Epoch, HostId, Instant, Train};
use std::collections::BTreeMap;
use std::time::Duration;

pub const KEY: Key = Key([7; 32]);
pub const URGENT: Duration = Duration::ZERO;

pub fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// A value as one end received it.
#[derive(Clone, Debug)]
pub struct Delivery {
    pub at: Instant,
    pub bytes: Vec<u8>,
    pub age: Duration,
}

pub struct End {
    pub link: Link,
    /// The channel that it sends on.
    pub channel: Channel,
    /// How far its clock is ahead of the harness's.
    pub clock_ahead: Duration,
    pub deliveries: Vec<Delivery>,
    pub incarnations_seen: usize,
    /// Every datagram that it has sent, in all its incarnations.
    pub tap: Vec<Vec<u8>>,
    /// The host that each of those was for.
    pub hosts: Vec<Option<HostId>>,
    /// How many of them were to go by other ways too.
    pub sent_round: usize,
}

pub struct Pair {
    pub now: Instant,
    pub ends: [End; 2],
    /// What each end speaks from its next restart on.
    pub speaks: [WireVersions; 2],
    profile: Profile,
    boots: u64,
    /// Keyed by arrival, then by the receiving end and the datagram's place in the sender's tap.
    in_flight: BTreeMap<(Instant, usize, usize), Vec<u8>>,
}

fn address(end: usize) -> Address {
    Address { from: BusId(10_000 + end as u64), to: BusId(10_001 - end as u64) }
}

impl Pair {
    /// Two ends that have known each other for five minutes.
    pub fn settled(profile: Profile) -> Self {
        let now = Instant::default();
        let ends = [0, 1].map(|end| {
            // The second clock's stamps wrap round after 100 s.
            let clock_ahead = millis(end as u64 * ((1 << 32) - 100_000));
            let (address, rate_bit_s) = (address(end), profile.rate_bit_s());
            End {
                link: Link::new(address, KEY.into(), rate_bit_s, Identity::default(), now + clock_ahead),
                channel: Channel::new(profile, 1, address.from, address.to),
                clock_ahead,
                deliveries: Vec::new(),
                incarnations_seen: 0,
                tap: Vec::new(),
                hosts: Vec::new(),
                sent_round: 0,
            }
        });
        let mut pair =
            Self { now, ends, speaks: Default::default(), profile, boots: 0, in_flight: BTreeMap::new() };
        pair.run(Duration::from_secs(300));
        pair
    }

    pub fn clock(&self, end: usize) -> Instant {
        self.now + self.ends[end].clock_ahead
    }

    pub fn restart(&mut self, end: usize, keys: LinkKeys) {
        self.boots += 1;
        self.restart_as(end, keys, Epoch(self.boots));
    }

    /// Returns the end that it replaces. The new one runs on the host that has its epoch's number.
    pub fn restart_as(&mut self, end: usize, keys: LinkKeys, epoch: Epoch) -> Link {
        let entropy = u128::from(self.now.as_micros() << 16 | epoch.0).to_le_bytes();
        let identity = Identity { speaks: self.speaks[end], epoch, host: HostId(epoch.0 as u32), entropy };
        let link = Link::new(address(end), keys, self.profile.rate_bit_s(), identity, self.clock(end));
        std::mem::replace(&mut self.ends[end].link, link)
    }

    pub fn offer(&mut self, end: usize, lane: Lane, bytes: &[u8], latency_budget: Duration) {
        let now = self.clock(end);
        self.ends[end].link.offer(lane, bytes, latency_budget, now);
    }

    pub fn deliver(&mut self, end: usize, datagram: &[u8]) {
        let (at, now) = (self.now, self.clock(end));
        let end = &mut self.ends[end];
        match end.link.receive(datagram, &mut Vec::new(), now) {
            Some(Received::NewIncarnation) => end.incarnations_seen += 1,
            Some(Received::Update(news)) => {
                end.deliveries.push(Delivery { at, bytes: news.bytes.to_vec(), age: news.age });
            }
            None => {}
        }
    }

    pub fn values(&self, end: usize) -> Vec<&[u8]> {
        self.ends[end].deliveries.iter().map(|delivery| &delivery.bytes[..]).collect()
    }

    /// The bytes sent so far by both ends' present incarnations.
    pub fn bytes_sent(&self) -> u64 {
        self.ends.iter().map(|end| end.link.status(self.now).counters.sent_bytes).sum()
    }

    pub fn run(&mut self, span: Duration) {
        let stop = self.now + span;
        while self.now < stop {
            (0..2).for_each(|end| self.send(end));
            let wakes = (0..2).map(|end| self.now + (self.ends[end].link.wake() - self.clock(end)));
            self.now = wakes.chain(self.in_flight.keys().next().map(|key| key.0)).fold(stop, Instant::min);
            while let Some(entry) = self.in_flight.first_entry().filter(|entry| entry.key().0 <= self.now) {
                let ((_, end, _), datagram) = entry.remove_entry();
                self.deliver(end, &datagram);
            }
        }
    }

    fn send(&mut self, from: usize) {
        let clock = self.clock(from);
        let end = &mut self.ends[from];
        while let Some(train) = end.link.poll(clock) {
            let (payload_bytes, copies, gap) = (train.datagram.len(), train.copies, train.gap);
            end.channel.send_each(self.now, Train { payload_bytes, copies, gap }, |at| {
                self.in_flight.insert((at, 1 - from, end.tap.len()), train.datagram.clone());
            });
            end.sent_round += usize::from(train.goes_round);
            end.hosts.push(train.host);
            end.tap.push(train.datagram);
        }
    }
}
