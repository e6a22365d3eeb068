//! What has passed the node's sockets.

use feederwide_controller::{FRAMING, addressee, version_of};
use feederwide_model::HEADER_BYTES;
use serde::{Deserialize, Serialize};
use std::io;

/// A node's traffic in this incarnation. What its links made of the datagrams is in each bus's status.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WireCounters {
    /// Sent over UDP.
    pub sent: u64,
    /// Refused by the kernel or for a name that has not resolved, and so lost.
    pub unsent: u64,
    /// Received over UDP.
    pub received: u64,
    /// Received, but for no link of this node.
    pub stray: u64,
    /// Received for a link of this node, but in another version of the format.
    pub other_version: u64,
    /// Delivered between two of the node's own controllers.
    pub internal: u64,
    /// The bytes of those that were sent, with their UDP and IPv4 headers.
    #[serde(default)]
    pub sent_bytes: u64,
    /// Likewise of those that were received.
    #[serde(default)]
    pub received_bytes: u64,
}

impl WireCounters {
    /// Takes the length that the socket has sent.
    pub(super) fn note_sent(&mut self, outcome: io::Result<usize>) {
        match outcome {
            Ok(length) => {
                self.sent += 1;
                self.sent_bytes += (length + HEADER_BYTES) as u64;
            }
            Err(_) => self.unsent += 1,
        }
    }

    pub(super) fn note_received(&mut self, length: usize) {
        self.received += 1;
        self.received_bytes += (length + HEADER_BYTES) as u64;
    }

    /// The claim cannot be authenticated, so it is logged ever more rarely.
    pub(super) fn refuse_version(&mut self, datagram: &[u8]) {
        self.other_version += 1;
        if self.other_version.is_power_of_two() {
            let neighbour = addressee(datagram).map(|address| address.from.0);
            let (theirs, ours, count) = (version_of(datagram), FRAMING, self.other_version);
            let message = "a neighbour speaks another version of the wire format";
            tracing::error!(neighbour, theirs, ours, count, "{message}");
        }
    }
}
