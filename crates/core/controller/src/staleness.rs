//! The bound on the age of what a solver step uses. `journal/asynchrony.md` has the options that were weighed.
//!
//! A bus sends an iterate only when it has changed, so an old message can still be the neighbour's newest. The *age*
//! of a neighbour's iterate is therefore the time since it was last known to be up to date. It grows from
//!
//! - the last datagram from that neighbour, of which even an idle link brings one every 8 s, or
//! - the moment at which the neighbour said that it has *paused*, if that is earlier.
//!
//! A bus takes no step while any iterate is older than [`STALENESS`], and tells its other neighbours that it has
//! paused. So does a bus that lacks the forecast which a neighbour has.
//!
//! For example, if bus 5 of a chain dies, bus 4 pauses within 20 s, bus 3 another 20 s later, and so on. A short outage
//! thus stops nobody, and one of five minutes stops the nearest 15 hops, which resume as fast as news travels.

use feederwide_link::{Lane, Link, SILENCE};
use feederwide_model::Instant;
use std::time::Duration;

/// The greatest age of a neighbour's iterate that a step may use. It allows for one lost heartbeat.
pub const STALENESS: Duration = SILENCE;

/// A bus also pauses once a neighbour has acknowledged none of its iterates for this long, so that it never runs far
/// ahead of one that cannot hear it.
pub const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(10);

/// When the iterate that came over `link` becomes too old to step with, unless more is heard first.
pub(crate) fn expiry(link: &Link, lane: Lane, paused_since: Option<Instant>) -> Option<Instant> {
    let aged = link.heard_at().into_iter().chain(paused_since).map(|since| since + STALENESS);
    aged.chain(link.unanswered_since(lane).map(|since| since + ACKNOWLEDGEMENT_TIMEOUT)).min()
}
