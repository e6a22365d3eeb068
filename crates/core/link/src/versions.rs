//! The versions of the wire format, and which of them two ends use.

use serde::{Deserialize, Serialize};

/// The newest version that this build speaks.
pub const WIRE_VERSION: u8 = 6;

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

    /// Those of a host with which a test bench stands in for the next release. In its further version, every struct has
    /// one more field, which this build's own versions cannot read. See journal/formats.md.
    pub const REHEARSAL: Self = Self { newest: WIRE_VERSION + 1, ..Self::OWN };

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
