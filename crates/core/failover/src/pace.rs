//! Leases and copies on an uplink that cannot carry all. Leases never wait in the host's queue, and copies take turns in it.

use crate::Failover;
use feederwide_link::Echo;
use feederwide_model::timings::HOST_HEARTBEAT;
use feederwide_model::{HostId, sending_time};
use std::time::Duration;

/// Messages that come sooner than a heartbeat must leave the links and the copies all but this part of the uplink.
const PARTS_OF_THE_UPLINK: u64 = 4;

/// How fast messages may leave.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Pace {
    /// What the path to another host can carry, if that has been declared.
    pub path_bit_s: Option<u64>,
    /// Each other host's share of the uplink, if that has a limit.
    share_bit_s: Option<u64>,
    /// The host that may then be sent one datagram of copies.
    pub turn: Option<HostId>,
}

impl Pace {
    pub fn lets_copy_to(self, host: HostId) -> bool {
        self.share_bit_s.is_none() || self.turn == Some(host)
    }

    /// From a message of this size to the next to the same host.
    pub fn least_interval(self, bytes: usize) -> Duration {
        self.share_bit_s.map_or(Duration::ZERO, |share| sending_time(bytes, share).min(HOST_HEARTBEAT))
    }
}

impl Failover {
    /// Says what the host's uplink carries, if that has a limit. Copies then leave only [in their turns](Self::give_copies_turn).
    pub fn set_uplink_rate(&mut self, rate_bit_s: Option<u64>) {
        let shares = PARTS_OF_THE_UPLINK * self.peers.len().max(1) as u64;
        self.pace.share_bit_s = rate_bit_s.map(|rate_bit_s| rate_bit_s / shares);
    }

    /// Whether copies are waiting for a turn, and have used the last.
    pub fn awaits_turn(&self) -> bool {
        let mut ready = self.peers.iter().filter(|peer| peer.outbox.is_ready()).peekable();
        ready.peek().is_some() && ready.all(|peer| !self.pace.lets_copy_to(peer.host))
    }

    /// Lets one datagram of copies leave, for the host that has waited longest.
    pub fn give_copies_turn(&mut self) {
        let ready = self.peers.iter().filter(|peer| peer.outbox.is_ready());
        self.pace.turn = ready.min_by_key(|peer| peer.copies_sent_at).map(|peer| peer.host);
    }

    /// What the other hosts have said since the last call of when this one's datagrams arrived.
    pub fn take_echoes(&mut self) -> impl Iterator<Item = Echo> {
        self.peers.iter_mut().filter_map(|peer| peer.echo.take())
    }
}
