//! A summary is its own wire form, so what a bus saves, compares and sends is one and the same.

use super::dual::Form;
use super::primal::Side;
use crate::wire::{Reader, Writer};
use feederwide_model::MOST_PHASES;
use serde::{Deserialize, Serialize, Serializer};

/// All that the rest of an unbalanced tree needs to know about the frozen setpoints on one side of a line.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Deserialize)]
#[serde(try_from = "Vec<u8>")]
pub struct Summary(Vec<u8>);

/// What a summary says.
pub struct Contents {
    pub primal: Side,
    /// Nothing, if no lower bound on this side's cost was found.
    pub dual: Option<Form>,
}

/// The first byte holds these flags and the number of phases. No balanced summary has the first flag.
const UNBALANCED: u8 = 0x80;
const TOWARDS_SOURCE: u8 = 0x10;
const HAS_BOUND: u8 = 0x20;
const PHASES: u8 = 0x0f;

impl Summary {
    /// No wire form is longer than this.
    pub const MAX_BYTES: usize = 1 + Side::MAX_BYTES + Form::MAX_BYTES;

    /// Whether `bytes` claim to be this kind of summary, and not a balanced one.
    pub fn is_marked(bytes: &[u8]) -> bool {
        bytes.first().is_some_and(|first| first & UNBALANCED != 0)
    }

    /// Rounds `contents` for the wire, unless it holds a number that the wire cannot carry.
    pub(super) fn of(contents: &Contents, is_towards_source: bool, size_mva: f64) -> Option<Self> {
        let mut bytes = Vec::with_capacity(Self::MAX_BYTES);
        let mut out = Writer(&mut bytes);
        let flags =
            (TOWARDS_SOURCE * u8::from(is_towards_source)) | (HAS_BOUND * u8::from(contents.dual.is_some()));
        out.byte(UNBALANCED | flags | contents.primal.phases() as u8);
        contents.primal.write(&mut out);
        contents.dual.iter().for_each(|form| form.write(&mut out, size_mva));
        bytes.shrink_to_fit();
        bytes.try_into().ok()
    }

    /// What it says, unless it is for the other direction or for another number of phases.
    pub(super) fn contents(&self, is_towards_source: bool, phases: usize) -> Option<Contents> {
        let fits = (self.0[0] & TOWARDS_SOURCE != 0) == is_towards_source
            && usize::from(self.0[0] & PHASES) == phases;
        read(&self.0).filter(|_| fits)
    }
}

fn read(bytes: &[u8]) -> Option<Contents> {
    let mut input = Reader(bytes);
    let first = input.byte().filter(|first| first & !(TOWARDS_SOURCE | HAS_BOUND | PHASES) == UNBALANCED)?;
    let phases = Some(usize::from(first & PHASES)).filter(|phases| (1..=MOST_PHASES).contains(phases))?;
    let primal = Side::read(&mut input, phases)?;
    let dual = if first & HAS_BOUND == 0 { None } else { Some(Form::read(&mut input, phases)?) };
    input.0.is_empty().then_some(Contents { primal, dual })
}

impl Serialize for Summary {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl TryFrom<Vec<u8>> for Summary {
    type Error = &'static str;

    fn try_from(bytes: Vec<u8>) -> Result<Self, Self::Error> {
        read(&bytes).map(|_| Self(bytes)).ok_or("a malformed summary")
    }
}

// The documents quote this.
const _: () = assert!(Summary::MAX_BYTES == 766);
