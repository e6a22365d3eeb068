//! Identifiers, each a type of its own so that they cannot be mixed up.

use crate::UnixTime;
use crate::tolerance::DEADLINE;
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
    /// Tells apart two tables that a client has sent under one session and time of issue. 0 stands for a client that names none.
    Edition(u64)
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

/// A session as the controllers order it: by its time of issue in milliseconds, and then by its number.
///
/// It follows from the forecast alone, so every bus gives a forecast the same one. They are not consecutive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "(u64, Session)", into = "(u64, Session)")]
pub struct SessionId(pub u128);

impl SessionId {
    /// Later than any other.
    pub const MAX: Self = Self(u128::MAX >> 32);

    /// The session of a forecast with this `number` that was `issued` at this time.
    pub fn new(issued: UnixTime, number: Session) -> Self {
        Self::from((issued.as_micros().max(0).cast_unsigned() / 1000, number))
    }

    /// The client's number for it.
    pub fn number(self) -> Session {
        Session(self.0 as u32)
    }

    /// Its time of issue, rounded down to a millisecond.
    pub fn issued(self) -> UnixTime {
        UnixTime::from_micros((self.0 >> 32).saturating_mul(1000).try_into().unwrap_or(i64::MAX))
    }

    /// The same in milliseconds since the start of 1970.
    pub fn issued_ms(self) -> u64 {
        (self.0 >> 32) as u64
    }

    /// Whether the two have one number, and times of issue that differ by less than the deadline. The client then
    /// means one session by both.
    pub fn is_namesake_of(self, other: Self) -> bool {
        self != other
            && self.number() == other.number()
            && self.min(other) > Self(0)
            && self.max(other).issued() - self.min(other).issued() < DEADLINE
    }

    /// Whether a namesake among the `known` sessions holds this one's number, now that `latest` is in force.
    ///
    /// A number that was typed one too high is the next session's right one, so it is free again once it is in force.
    /// So it is once a lower number has taken its place, but not if the client has counted on from it.
    pub fn is_number_held(self, known: &[Self], latest: Self) -> bool {
        let has_skipped_one = |session: Self| {
            let before = known.iter().filter(|&&other| other < session).max();
            before.is_some_and(|before| before.number().0.checked_add(2) == Some(session.number().0))
        };
        let is_free = |session: Self| {
            session <= latest && latest.number() <= session.number() && has_skipped_one(session)
        };
        known.iter().any(|&session| self.is_namesake_of(session) && !is_free(session))
    }
}

impl From<(u64, Session)> for SessionId {
    fn from((issued_ms, number): (u64, Session)) -> Self {
        Self(u128::from(issued_ms) << 32 | u128::from(number.0))
    }
}

impl From<SessionId> for (u64, Session) {
    fn from(session: SessionId) -> Self {
        (session.issued_ms(), session.number())
    }
}

/// One of a bus's links, as an index into [`Site::neighbours`](crate::Site::neighbours).
pub type Port = usize;

impl Epoch {
    /// The highest epoch to take another host's word for, at a host whose wall clock shows `wall`.
    ///
    /// A false one must never be the last, or nobody could gain the lease again. So this limit rises with the time. It lies
    /// far above all that even a wrong clock can give.
    pub fn highest_credible(wall: crate::UnixTime) -> Self {
        Self((1 << 62) + wall.as_micros().max(0).cast_unsigned() / 1000)
    }
}
