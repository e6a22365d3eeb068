//! What a host has sent lately, and what queue that can have made.

use super::{LEAST_RATE, time_for};
use feederwide_model::Instant;
use std::collections::VecDeque;
use std::time::Duration;

/// No echo is older than this.
const KEPT_FOR: Duration = Duration::from_secs(8);
/// What is sent within this time shares an entry, which bounds their number.
const GRAIN: Duration = Duration::from_millis(5);
/// No modem holds more than this.
const LONGEST_QUEUE: Duration = Duration::from_secs(4);

#[derive(Clone, Debug, Default)]
pub(super) struct Ledger {
    /// Oldest first.
    entries: VecDeque<Entry>,
    bytes: u64,
    /// When the slowest modem would have sent them all.
    slowest_free_at: Instant,
}

#[derive(Clone, Copy, Debug)]
struct Entry {
    at: Instant,
    bytes_before: u64,
    /// With this entry's bytes.
    slowest_free_at: Instant,
    is_stamped: bool,
}

impl Ledger {
    pub fn add(&mut self, bytes: u64, is_stamped: bool, now: Instant) {
        while self.entries.pop_front_if(|entry| entry.at + KEPT_FOR < now).is_some() {}
        let slowest_free_at =
            now + (self.slowest_free_at - now + time_for(bytes, LEAST_RATE)).min(LONGEST_QUEUE);
        match self.entries.back_mut().filter(|last| now < last.at + GRAIN) {
            Some(last) => {
                *last = Entry { slowest_free_at, is_stamped: last.is_stamped || is_stamped, ..*last }
            }
            None => self.entries.push_back(Entry {
                at: now,
                bytes_before: self.bytes,
                slowest_free_at,
                is_stamped,
            }),
        }
        (self.bytes, self.slowest_free_at) = (self.bytes + bytes, slowest_free_at);
    }

    fn count_until(&self, time: Instant) -> usize {
        self.entries.partition_point(|entry| entry.at <= time)
    }

    fn bytes_until(&self, time: Instant) -> u64 {
        self.entries.get(self.count_until(time)).map_or(self.bytes, |next| next.bytes_before)
    }

    pub fn bytes_between(&self, from: Instant, to: Instant) -> u64 {
        self.bytes_until(to).saturating_sub(self.bytes_until(from))
    }

    /// When the first datagram after this `time` left that will be echoed.
    pub fn stamp_after(&self, time: Instant) -> Option<Instant> {
        self.entries.range(self.count_until(time)..).find(|entry| entry.is_stamped).map(|entry| entry.at)
    }

    /// How long the slowest modem would have kept a datagram that left at this `time`.
    pub fn longest_queue(&self, time: Instant) -> Duration {
        let last = self.count_until(time).checked_sub(1);
        last.map_or(Duration::ZERO, |last| self.entries[last].slowest_free_at - time)
    }

    /// The rate of a modem that keeps it for the time of this `queue`. Whatever it has dropped counts as delivered.
    ///
    /// All that was sent from any earlier time on has left by then, and from the time at which the queue began, only just.
    pub fn rate_that_queues(&self, time: Instant, queue: Duration) -> f64 {
        let bytes = self.bytes_until(time);
        let rate = |from: &Entry| (bytes - from.bytes_before) as f64 / (time + queue - from.at).as_secs_f64();
        self.entries.range(..self.count_until(time)).map(rate).fold(0.0, f64::max)
    }
}
