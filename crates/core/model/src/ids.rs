//! Identifiers, each a type of its own so that they cannot be mixed up.

use serde::{Deserialize, Serialize};
use std::fmt;

macro_rules! identifier {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

identifier! {
    /// A bus, by its number in the case.
    BusId(u64)
}
identifier! {
    /// A controllable device, by its number in the case.
    DeviceId(u64)
}
identifier! {
    /// A forecast session, by the number that the client gave it. They count from 1; 0 stands for "before the first".
    Session(u32)
}
identifier! {
    /// A session as the controllers order it: by its *era*, in the high half, and then by its number.
    ///
    /// These only ever rise. A new era begins whenever the client's numbers go down.
    SessionId(u64)
}
identifier! {
    /// The rank of an incarnation, that is of one run of a bus's controller. Of two that are alive at once, the
    /// neighbours accept the one with the higher epoch.
    Epoch(u64)
}
identifier! {
    /// One of the hosts that may run a bus's controller. Only the hosts know what address a number stands for.
    HostId(u32)
}

impl SessionId {
    /// The client's number for it.
    pub fn number(self) -> Session {
        Session(self.0 as u32)
    }

    /// The session with that `number` in the same era.
    pub fn with_number(self, number: Session) -> Self {
        Self(self.0 >> 32 << 32 | u64::from(number.0))
    }

    /// The session with that `number` in the next era.
    pub fn in_next_era(self, number: Session) -> Self {
        Self(self.0.saturating_add(1 << 32)).with_number(number)
    }
}

/// One of a bus's links, as an index into [`Site::neighbours`](crate::Site::neighbours).
pub type Port = usize;
