//! Waiting for a turn on the host's [`Uplink`](crate::Uplink).
//!
//! No datagram waits, only the link: it writes one when its turn comes. So what leaves is the newest value, with every
//! acknowledgement that is owed by then, and a value that has been acknowledged meanwhile does not leave at all.

use crate::LANES;
use feederwide_model::Instant;
use std::time::Duration;

/// How long each lane's value lets others go first, on a link that takes turns.
pub type Patience = [Duration; LANES];

/// That of a value which has been sent before. Most have arrived, and their acknowledgements are waiting in turn.
pub(crate) const RETRY_PATIENCE: Duration = Duration::from_millis(400);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Turn {
    #[default]
    Unasked,
    /// To come before those of later times.
    Asked(Instant),
    Given,
}
