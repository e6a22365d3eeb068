//! A machine's end of one link, between two buses or between two machines.

use super::HANDLING;
use super::faults::Faults;
use crate::engine::Input;
use feederwide_channel::Channel;
use feederwide_model::{HostId, Instant, Train};
use rand::Rng;
use std::time::Duration;

#[derive(Debug)]
pub(crate) struct Wire {
    /// The indices in the case of the buses at this end and at the other, unless it joins two machines.
    pub buses: Option<(usize, usize)>,
    /// The machines that can be at the other end.
    pub ends: Vec<End>,
    /// The direction away from this actor.
    pub channel: Channel,
    /// Whether both ends always run on the same machine, so that cutting the machine off does not cut it.
    pub is_internal: bool,
    /// All that this actor has offered to the link, every copy and its headers included.
    pub sent_bytes: u64,
    pub impairment: Impairment,
}

/// One machine at the other end of a wire.
#[derive(Clone, Copy, Debug)]
pub(crate) struct End {
    pub host: HostId,
    /// The index of this link among that machine's wires.
    pub wire: u32,
}

/// What the active faults do to a wire, apart from its loss.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Impairment {
    /// Whether nothing arrives.
    pub is_deaf: bool,
    /// What is added to the delay of the direction away from this machine.
    pub detour: Detour,
    pub is_duplicating: bool,
    pub is_recorded: bool,
}

/// A delay on top of a link's profile.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Detour {
    pub least_s: f64,
    pub jitter_s: f64,
}

impl Wire {
    pub fn new(buses: Option<(usize, usize)>, ends: Vec<End>, channel: Channel, is_internal: bool) -> Self {
        Self { buses, ends, channel, is_internal, sent_bytes: 0, impairment: Impairment::default() }
    }

    /// Sends a train to one of its ends, and tells `arrives` when that gets what.
    ///
    /// Every copy is charged and drawn, but only the first to arrive is delivered unless a fault asks for all.
    pub(super) fn send(
        &mut self,
        now: Instant,
        (to, bytes, train): (End, Vec<u8>, Train),
        (faults, random): (&mut Faults, &mut impl Rng),
        mut arrives: impl FnMut(Instant, Input),
    ) {
        let (handling, wire) = (faults.slowed(HANDLING) + self.impairment.detour.draw(random), to.wire);
        self.sent_bytes += train.wire_bytes();
        if faults.is_cut_from(to.host) {
            return;
        }
        if self.impairment.is_recorded {
            faults.overhear(to, &bytes);
        }
        if self.impairment.is_duplicating {
            self.channel.send_each(now, train, |at| {
                for delay in [handling, handling + Duration::from_millis(random.random_range(0..3000))] {
                    arrives(at + delay, Input::Datagram { wire, bytes: bytes.clone() });
                }
            });
        } else if let Some(at) = self.channel.send(now, train) {
            arrives(at + handling, Input::Datagram { wire, bytes });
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
