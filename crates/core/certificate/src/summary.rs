//! A summary is its own wire form, so what a bus saves, compares and sends is one and the same.

use crate::wire::{Reader, Writer};
use crate::{dual, primal};
use serde::{Deserialize, Serialize, Serializer};
use std::fmt;

/// All that the rest of a tree needs to know about the frozen setpoints on one side of a line.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Deserialize)]
#[serde(try_from = "Vec<u8>")]
pub struct Summary {
    length: u8,
    bytes: [u8; Self::MAX_BYTES],
}

/// What a summary says.
#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "it lives on the stack for one call")]
pub enum Contents {
    /// A subtree and the line that feeds it, sent towards the source.
    Downstream(primal::Downstream, dual::Downstream),
    /// Everything but such a subtree, sent away from the source.
    Upstream(primal::Upstream, dual::Upstream),
}

const DOWNSTREAM: u8 = 0;
const UPSTREAM: u8 = 1;

impl Summary {
    /// No wire form is longer than this. Those sent towards the source are half as long.
    pub const MAX_BYTES: usize = 194;

    /// Appends the wire form, which loses nothing.
    pub fn encode(&self, out: &mut Vec<u8>) {
        out.extend(self.as_bytes());
    }

    /// Takes one summary off the front of `bytes`, unless they are malformed.
    pub fn decode(bytes: &mut &[u8]) -> Option<Self> {
        let mut reader = Reader(bytes);
        Contents::read(&mut reader)?;
        let (own, rest) = bytes.split_at(bytes.len() - reader.0.len());
        let mut summary = Self { length: own.len().try_into().ok()?, bytes: [0; Self::MAX_BYTES] };
        summary.bytes.get_mut(..own.len())?.copy_from_slice(own);
        *bytes = rest;
        Some(summary)
    }

    /// Rounds `contents` for the wire, unless it holds a number that the wire cannot carry.
    pub(crate) fn of(contents: &Contents) -> Option<Self> {
        let mut bytes = Vec::with_capacity(Self::MAX_BYTES);
        contents.write(&mut Writer(&mut bytes));
        assert!(bytes.len() <= Self::MAX_BYTES, "a summary outgrew its wire form");
        let mut unread = bytes.as_slice();
        let summary = Self::decode(&mut unread)?;
        assert!(unread.is_empty(), "a summary is read as it was written");
        Some(summary)
    }

    pub(crate) fn contents(&self) -> Contents {
        Contents::read(&mut Reader(self.as_bytes())).expect("a summary is checked when it is made")
    }

    fn as_bytes(&self) -> &[u8] {
        &self.bytes[..usize::from(self.length)]
    }
}

impl Contents {
    fn write(&self, out: &mut Writer) {
        match self {
            Self::Downstream(primal, dual) => {
                out.byte(DOWNSTREAM);
                primal.write(out);
                dual.write(out);
            }
            Self::Upstream(primal, dual) => {
                out.byte(UPSTREAM);
                primal.write(out);
                dual.write(out);
            }
        }
    }

    fn read(input: &mut Reader) -> Option<Self> {
        match input.byte()? {
            DOWNSTREAM => {
                Some(Self::Downstream(primal::Downstream::read(input)?, dual::Downstream::read(input)?))
            }
            UPSTREAM => Some(Self::Upstream(primal::Upstream::read(input)?, dual::Upstream::read(input)?)),
            _ => None,
        }
    }
}

impl fmt::Debug for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.contents().fmt(f)
    }
}

/// What the summary says, in the notation of `docs/certificate.md`.
impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.contents() {
            Contents::Downstream(primal, dual) => write!(f, "{primal}{dual}"),
            Contents::Upstream(primal, dual) => write!(f, "{primal}{dual}"),
        }
    }
}

impl Serialize for Summary {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.as_bytes())
    }
}

impl TryFrom<Vec<u8>> for Summary {
    type Error = &'static str;

    fn try_from(bytes: Vec<u8>) -> Result<Self, Self::Error> {
        let mut rest = bytes.as_slice();
        Self::decode(&mut rest).filter(|_| rest.is_empty()).ok_or("a malformed summary")
    }
}
