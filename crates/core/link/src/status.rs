//! What an operator can see of one link.

use feederwide_model::BusId;
use serde::{Deserialize, Serialize};

/// One end's view of a link. Counters start from zero at boot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkStatus {
    /// The bus at the other end.
    pub neighbour: BusId,
    /// Whether the handshake is done and the neighbour has been heard lately.
    pub up: bool,
    /// Whether either end has lately waited in vain for the other. With standbys, they then forward its datagrams.
    pub suspect: bool,
    /// The time since anything fresh came from the neighbour.
    pub silent_s: Option<f64>,
    /// The mean time that urgent news takes to cross.
    pub delay_ms: Option<f64>,
    /// The share of the neighbour's datagrams of which no copy arrived.
    pub loss_share: f64,
    /// The traffic so far.
    pub counters: Counters,
}

/// Traffic at one end of a link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// Datagrams sent, every copy counted.
    pub sent: u64,
    /// Their bytes, with IP and UDP headers.
    pub sent_bytes: u64,
    /// Authentic datagrams received, each counted once.
    pub received: u64,
    /// Dropped as further copies or replays of a datagram already received.
    pub duplicate: u64,
    /// Dropped as unreadable, or from a host that speaks none of the same versions.
    pub malformed: u64,
    /// Dropped as forged, under an unknown key, or from a former incarnation of either end.
    pub unauthentic: u64,
}
