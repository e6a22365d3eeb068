//! The versions of the wire format, and which of them two ends use.

use serde::{Deserialize, Serialize};

/// The newest version that this build speaks.
pub const WIRE_VERSION: u8 = 7;

/// The versions that one host speaks. It says so inside its authenticated handshakes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WireVersions {
    /// The first.
    pub oldest: u8,
    /// The last.
    pub newest: u8,
}

impl WireVersions {
    /// Those of this build. A release keeps the newest of the one before, or fleets could not go over host by host.
    pub const OWN: Self = Self { oldest: 6, newest: WIRE_VERSION };

    /// Those of release 0.4.0. A test bench holds a host of this build to them, to mix two versions in one fleet.
    pub const LAST_RELEASE: Self = Self { oldest: 6, newest: 6 };

    /// The newest that both speak.
    pub fn common(self, other: Self) -> Option<u8> {
        Some(self.newest.min(other.newest)).filter(|&version| version >= self.oldest.max(other.oldest))
    }

    /// All of them.
    pub fn all(self) -> std::ops::RangeInclusive<u8> {
        self.oldest..=self.newest
    }
}

impl Default for WireVersions {
    fn default() -> Self {
        Self::OWN
    }
}

impl std::fmt::Display for WireVersions {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { oldest, newest } = self;
        if oldest == newest { write!(f, "{newest}") } else { write!(f, "{oldest} to {newest}") }
    }
}
