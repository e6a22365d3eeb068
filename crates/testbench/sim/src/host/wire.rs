//! An actor's end of one link, between two buses or between two machines.

use super::HANDLING;
use super::faults::Faults;
use crate::engine::Input;
use feederwide_channel::Channel;
use feederwide_model::{HostId, Instant, Train};
use rand::Rng;
use std::time::Duration;

#[derive(Debug)]
pub(crate) struct Wire {
    /// The actors that can be at the other end, with their machines. Without standbys there is one.
    pub ends: Vec<(HostId, u32)>,
    /// What they call this link.
    peer_port: u32,
    /// The direction away from this actor.
    pub channel: Channel,
    /// Whether both ends always run on the same machine, so that cutting the machine off does not cut it.
    pub is_internal: bool,
    /// All that this actor has offered to the link, every copy and its headers included.
    pub sent_bytes: u64,
    /// Whether a fault keeps the other direction from arriving.
    pub deaf: bool,
    /// What faults add to the delay of the direction away from this actor.
    pub detour: Detour,
}

/// A delay on top of a link's profile.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Detour {
    pub least_s: f64,
    pub jitter_s: f64,
}

impl Wire {
    pub fn new(ends: Vec<(HostId, u32)>, peer_port: usize, channel: Channel, is_internal: bool) -> Self {
        let (peer_port, detour) = (peer_port as u32, Detour::default());
        Self { ends, peer_port, channel, is_internal, sent_bytes: 0, deaf: false, detour }
    }

    /// Sends a train to the actor `to`, and tells `arrives` when it gets what.
    ///
    /// Every copy is charged and drawn, but only the first to arrive is delivered unless a fault asks for all.
    pub(super) fn send(
        &mut self,
        now: Instant,
        (to, bytes, train): (u32, Vec<u8>, Train),
        (faults, random): (&mut Faults, &mut impl Rng),
        mut arrives: impl FnMut(Instant, Input),
    ) {
        let (handling, port) = (faults.slowed(HANDLING) + self.detour.draw(random), self.peer_port);
        self.sent_bytes += train.wire_bytes();
        faults.overhear(to, port, &bytes);
        if faults.now.duplicating {
            self.channel.send_each(now, train, |at| {
                for delay in [handling, handling + Duration::from_millis(random.random_range(0..3000))] {
                    arrives(at + delay, Input::Datagram { port, bytes: bytes.clone() });
                }
            });
        } else if let Some(at) = self.channel.send(now, train) {
            arrives(at + handling, Input::Datagram { port, bytes });
        }
    }
}

impl Detour {
    /// Uses no random number without jitter, so that runs without this fault do not depend on it.
    fn draw(self, random: &mut impl Rng) -> Duration {
        let jitter_s = if self.jitter_s > 0.0 { random.random_range(0.0..self.jitter_s) } else { 0.0 };
        Duration::from_secs_f64(self.least_s + jitter_s)
    }
}
