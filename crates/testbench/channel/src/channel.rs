//! One direction of one link.

use crate::Profile;
use crate::spells::Spells;
use feederwide_model::{BusId, HEADER_BYTES, HostId, Instant, MAX_PAYLOAD_BYTES, Train};
use rand::{RngCore, SeedableRng};
use rand_pcg::Pcg64Mcg;

/// A datagram that would wait longer than this for its turn is dropped.
const QUEUE_NANOS: u64 = 100_000_000;

/// The number of values of a `u32`.
const SPAN: f64 = (1_u64 << 32) as f64;

/// One direction of one link. The times it is given must not go backwards.
///
/// A whole [`Train`] is decided when it is sent, so that no host needs a timer for each copy. A train sent
/// while an earlier one is still leaving waits for the link time of all that one's copies.
#[derive(Clone, Debug)]
pub struct Channel {
    profile: Profile,
    random: Pcg64Mcg,
    spells: Option<Spells>,
    /// A datagram is lost if a random `u32` falls below this.
    lost_below: u64,
    idle_from_nanos: u64,
}

impl Channel {
    /// The direction `from` one bus `to` its neighbour, in the run that has this `seed`.
    pub fn new(profile: Profile, seed: u64, from: BusId, to: BusId) -> Self {
        let mix = |state: u64, bus: BusId| Pcg64Mcg::seed_from_u64(state).next_u64() ^ bus.0;
        let random = Pcg64Mcg::seed_from_u64(mix(mix(seed, from), to));
        let mut channel = Self { profile, random, spells: None, lost_below: 0, idle_from_nanos: 0 };
        channel.set_loss(profile.loss());
        channel
    }

    /// The direction `from` one host `to` another, for their leases and copies.
    pub fn between_hosts(profile: Profile, seed: u64, from: HostId, to: HostId) -> Self {
        let [from, to] = [from, to].map(|host| BusId(!u64::from(host.0)));
        Self::new(profile, seed, from, to)
    }

    /// Loses this share of datagrams from now on, in place of the profile's. A share of 1 cuts the direction.
    pub fn set_loss(&mut self, share: f64) {
        self.lost_below = (share * SPAN) as u64;
    }

    /// Sends a train, and returns when the first of its copies arrives, if any does.
    pub fn send(&mut self, now: Instant, train: Train) -> Option<Instant> {
        let profile = self.profile;
        let mut first = u64::MAX;
        // Copies leave in order, so only one with a shorter delay than all before it can arrive first.
        let mut shortest = (true, f64::INFINITY);
        self.draw(now, train, |leaves, quantile, congested| {
            if (congested, quantile) < shortest {
                shortest = (congested, quantile);
                first = first.min(leaves + profile.delay_micros(quantile, congested));
            }
        });
        (first != u64::MAX).then_some(Instant::from_micros(first))
    }

    /// Sends a train, and tells `arrives` when each copy that is not lost arrives.
    pub fn send_each(&mut self, now: Instant, train: Train, mut arrives: impl FnMut(Instant)) {
        let profile = self.profile;
        self.draw(now, train, |leaves, quantile, congested| {
            arrives(Instant::from_micros(leaves + profile.delay_micros(quantile, congested)));
        });
    }

    /// Queues a train. For each copy that survives, tells `survivor` the microsecond at which it has left, the
    /// quantile of its delay, and whether it met congestion.
    fn draw(&mut self, now: Instant, train: Train, mut survivor: impl FnMut(u64, f64, bool)) {
        if train.payload_bytes > MAX_PAYLOAD_BYTES {
            return;
        }
        let now_nanos = now.as_micros() * 1000;
        let bits = (train.payload_bytes + HEADER_BYTES) as u64 * 8;
        let each_nanos = self.profile.rate_bit_s().map_or(0, |rate| (bits * 1_000_000_000).div_ceil(rate));
        let gap_nanos = train.gap.as_nanos() as u64;
        let mut spells = self.spells_at(now_nanos);
        self.idle_from_nanos = self.idle_from_nanos.max(now_nanos);
        let mut left_nanos = self.idle_from_nanos;
        for copy in 0..u64::from(train.copies) {
            let offered_nanos = now_nanos + copy * gap_nanos;
            if left_nanos > offered_nanos + QUEUE_NANOS {
                continue;
            }
            left_nanos = left_nanos.max(offered_nanos) + each_nanos;
            self.idle_from_nanos += each_nanos;
            let draw = self.random.next_u64();
            if draw >> 32 >= self.lost_below {
                let congested = spells.as_mut().is_some_and(|spells| spells.advance(left_nanos));
                survivor(left_nanos.div_ceil(1000), f64::from(draw as u32) / SPAN, congested);
            }
        }
    }

    /// A copy of the spells as of now, for a train to look ahead with.
    fn spells_at(&mut self, now_nanos: u64) -> Option<Spells> {
        if !self.profile.has_spells() {
            return None;
        }
        let random = &mut self.random;
        let spells =
            self.spells.get_or_insert_with(|| Spells::starting(Pcg64Mcg::from_rng(random), now_nanos));
        spells.advance(now_nanos);
        Some(spells.clone())
    }
}
