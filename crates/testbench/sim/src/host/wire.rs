//! A host's end of one link.

use feederwide_channel::Channel;
use rand::Rng;
use std::time::Duration;

#[derive(Debug)]
pub(crate) struct Wire {
    /// The host at the other end.
    pub peer: u32,
    /// What that host calls this link.
    pub peer_port: u32,
    /// The direction away from this host.
    pub channel: Channel,
    /// All that this host has offered to the link, every copy and its headers included.
    pub sent_bytes: u64,
    /// Whether a fault keeps the other direction from arriving.
    pub deaf: bool,
    /// What faults add to the delay of the direction away from this host.
    pub detour: Detour,
}

/// A delay on top of a link's profile.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Detour {
    pub least_s: f64,
    pub jitter_s: f64,
}

impl Detour {
    /// Uses no random number without jitter, so that runs without this fault do not depend on it.
    pub fn draw(self, random: &mut impl Rng) -> Duration {
        let jitter_s = if self.jitter_s > 0.0 { random.random_range(0.0..self.jitter_s) } else { 0.0 };
        Duration::from_secs_f64(self.least_s + jitter_s)
    }
}
