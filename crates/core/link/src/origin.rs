//! What a datagram proves about its sender.

use feederwide_model::HostId;

/// The host that has written an authentic datagram. Whoever has the socket learns from this where that host is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Origin {
    /// The host.
    pub host: HostId,
    /// Whether the datagram is no replay, and the newest of its kind from there.
    pub is_fresh: bool,
}
