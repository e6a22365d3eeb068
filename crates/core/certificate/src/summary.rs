//! A summary is its own wire form, so what a bus saves, compares and sends is one and the same.
//!
//! Its first byte tells whether it has [balanced](Contents) or [unbalanced](unbalanced::Contents) contents.

use crate::contents::{Contents, Halves};
use crate::range::RangeHalf;
use crate::wire::{Reader, Writer};
use crate::{Obstacle, unbalanced};
use feederwide_model::SubtreeVote;
use serde::{Deserialize, Serialize, Serializer};
use std::fmt;
use std::sync::Arc;

/// All that the rest of a tree needs to know about the frozen setpoints on one side of a line.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Deserialize)]
#[serde(try_from = "Vec<u8>")]
pub struct Summary(Arc<[u8]>);

// The documents quote this.
const _: () = assert!(Summary::MAX_BYTES == 817);

impl Summary {
    /// No wire form is longer than this.
    pub const MAX_BYTES: usize = unbalanced::Contents::MAX_BYTES;

    /// Nor is that of a balanced feeder longer than this, unless it has a range half. Most of those sent towards the source are a quarter as long.
    pub const MAX_BALANCED_BYTES: usize = 359;

    /// The wire form, which loses nothing.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Takes one summary off the front of `bytes`, unless they are malformed.
    pub fn decode(bytes: &mut &[u8]) -> Option<Self> {
        let mut input = Reader(bytes);
        if unbalanced::Contents::is_marked(bytes) {
            unbalanced::Contents::read(&mut input)?;
        } else {
            Contents::read(&mut input)?;
        }
        let length = bytes.len() - input.0.len();
        Some(Self(bytes.split_off(..length)?.into()))
    }

    /// What a balanced downstream summary says, if the squared voltage at its top is `v`.
    pub fn subtree_at(&self, v: f64) -> Option<SubtreeVote> {
        let Contents { halves, range, .. } = Contents::of(self)?;
        let Halves::Downstream(primal, dual) = halves else { return None };
        Some(SubtreeVote {
            flow: primal.flow_at(v),
            v_range: primal.v_range(),
            v_range_for_ranges: match range {
                Some(RangeHalf::Downstream(half)) => half.v_range(),
                _ => primal.v_range(),
            },
            gradient: dual.main.gradient(),
        })
    }

    /// The summary that `write` rounds for the wire. Fails if it holds a number that the wire cannot carry.
    pub(crate) fn written(max_bytes: usize, write: impl FnOnce(&mut Writer)) -> Result<Self, Obstacle> {
        let mut bytes = Vec::with_capacity(max_bytes);
        write(&mut Writer(&mut bytes));
        assert!(bytes.len() <= max_bytes, "a summary outgrew its wire form");
        let mut unread = bytes.as_slice();
        let summary = Self::decode(&mut unread).ok_or(Obstacle::Residual)?;
        assert!(unread.is_empty(), "a summary is read as it was written");
        Ok(summary)
    }
}

/// What a balanced summary says, in the notation of `docs/develop/certificate.md`.
impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match Contents::of(self).map(|contents| contents.halves) {
            Some(Halves::Downstream(primal, dual)) => write!(f, "{primal}{dual}"),
            Some(Halves::Upstream(primal, dual)) => write!(f, "{primal}{dual}"),
            None => writeln!(f, "an unbalanced summary"),
        }
    }
}

impl Serialize for Summary {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl TryFrom<Vec<u8>> for Summary {
    type Error = &'static str;

    fn try_from(bytes: Vec<u8>) -> Result<Self, Self::Error> {
        let mut rest = bytes.as_slice();
        Self::decode(&mut rest).filter(|_| rest.is_empty()).ok_or("a malformed summary")
    }
}
