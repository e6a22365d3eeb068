//! Tells a section that it has been switched out, although its hosts may have no new bundle.
//!
//! Its buses would otherwise see only a cut link, and keep their setpoints beside the sessions that the rest commit.
//! Each passes the news on to its children, and keeps its devices released for as long as its parent says so.

use crate::overloads::OVERLOAD_LANE;
use feederwide_link::{Address, Identity, Link, LinkKeys, Transmission};
use feederwide_model::{Epoch, Instant};
use std::time::Duration;

/// The value that says so. It shares the lane of the overloads, of which such a section has none.
pub(crate) const UNSUPPLIED: &[u8] = b"unsupplied";

/// What is left of the link to a child that has been switched out. It says nothing else, and takes nothing.
#[derive(Clone, Debug)]
pub struct OutageNotice(Link);

impl OutageNotice {
    /// A new incarnation of the end that sends to `address`.
    pub fn new(
        address: Address,
        keys: LinkKeys,
        rate_bit_s: Option<u64>,
        identity: Identity,
        now: Instant,
    ) -> Self {
        let mut link = Link::new(address, keys, rate_bit_s, identity, now);
        link.offer(OVERLOAD_LANE, UNSUPPLIED, Duration::ZERO, now);
        Self(link)
    }

    /// Takes any bytes that claim to come from the child.
    pub fn on_datagram(&mut self, now: Instant, datagram: &[u8]) -> Option<crate::Origin> {
        self.0.receive(datagram, &mut Vec::new(), now);
        self.0.take_origin()
    }

    /// The higher epoch that the child follows, if it does.
    pub fn rival(&self) -> Option<Epoch> {
        self.0.rival()
    }

    /// The next train, if one is due.
    pub fn poll(&mut self, now: Instant) -> Option<Transmission> {
        self.0.poll(now)
    }

    /// When one will be.
    pub fn wake(&self) -> Instant {
        self.0.wake()
    }
}
