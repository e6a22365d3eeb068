//! The queue of a host's modem, which all its links share.

use feederwide_model::{Instant, Train, sending_time};
use std::time::Duration;

/// A datagram that would wait longer than this is dropped. Cellular modems have queues of seconds.
const LONGEST_WAIT: Duration = Duration::from_secs(2);

/// One direction of a modem: first come, first served. The times it is given must not go backwards.
#[derive(Clone, Copy, Debug)]
pub struct ModemQueue {
    rate_bit_s: u64,
    idle_from: Instant,
}

impl ModemQueue {
    /// An empty one.
    pub fn new(rate_bit_s: u64) -> Self {
        Self { rate_bit_s, idle_from: Instant::default() }
    }

    /// Queues a train. Returns how long its first copy takes to get through, and the copies that have found room.
    pub fn pass(&mut self, now: Instant, train: Train) -> Option<(Duration, Train)> {
        let (wait, each) = (self.idle_from - now, sending_time(train.payload_bytes, self.rate_bit_s));
        let fitting = 1 + LONGEST_WAIT.checked_sub(wait)?.as_micros() / each.as_micros();
        let copies = fitting.min(train.copies.into()) as u16;
        self.idle_from = now + wait + each * copies.into();
        Some((wait + each, Train { copies, gap: train.gap.max(each), ..train }))
    }
}
