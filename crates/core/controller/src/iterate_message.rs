//! What neighbours tell each other about their iterates.

use crate::scenarios::SunSample;
use crate::wire::{Reader, Writer, version_6};
use feederwide_model::{Advice, Narrowing, SessionId};
use feederwide_solver::{Message, SpreadMessage};

/// A balanced feeder's iterates fit this.
const TYPICAL_BYTES: usize = 80;

/// The value of the iterate lane.
#[derive(Clone, Debug, PartialEq)]
#[expect(clippy::large_enum_variant, reason = "nearly all are the large one")]
pub(crate) enum IterateMessage {
    /// The sender has just booted, and cannot yet speak for what lies behind it.
    Unknown,
    /// Nothing on the sender's side has an iterate, so there is nothing to wait for.
    Cold,
    /// The sender has stopped stepping, so its last iterate is growing stale. Any other message ends the pause.
    Paused,
    /// The sender's side of the line, as solved for this session's forecast. It has a sample of the sun for as
    /// long as the sender may still switch to a prepared start. It ends with what the ranges can change at the cut.
    Iterate(SessionId, Message, Option<SunSample>, SpreadMessage),
}

/// How a value begins on the wire. In the last five kinds the solver's message follows.
pub(crate) enum Head {
    Unknown,
    Cold,
    Paused,
    Iterate(SessionId),
    SampledIterate(SessionId, [u8; SunSample::BYTES]),
    /// Only in version 6.
    SpreadIterateOf6(SessionId, Option<[u8; SunSample::BYTES]>, version_6::Spread),
    SpreadIterate(SessionId, Option<[u8; SunSample::BYTES]>, SpreadMessage),
    /// Only in a tree with connections.
    NarrowingIterate(SessionId, Option<[u8; SunSample::BYTES]>, SpreadMessage, Narrowing),
}

impl IterateMessage {
    pub fn iterate(&self) -> Option<(SessionId, &Message)> {
        match self {
            Self::Iterate(session, message, ..) => Some((*session, message)),
            Self::Unknown | Self::Cold | Self::Paused => None,
        }
    }

    pub fn encode(&self, wire_version: u8) -> Vec<u8> {
        let head = match *self {
            Self::Unknown => Head::Unknown,
            Self::Cold => Head::Cold,
            Self::Paused => Head::Paused,
            Self::Iterate(session, _, sample, ref spread)
                if !spread.is_empty() || spread.advice != Advice::default() =>
            {
                let sample = sample.map(SunSample::to_bytes);
                match wire_version {
                    6 => Head::SpreadIterateOf6(session, sample, version_6::Spread::of(spread)),
                    _ if spread.advice.narrowing != Narrowing::default() => {
                        Head::NarrowingIterate(session, sample, spread.clone(), spread.advice.narrowing)
                    }
                    _ => Head::SpreadIterate(session, sample, spread.clone()),
                }
            }
            Self::Iterate(session, _, None, _) => Head::Iterate(session),
            Self::Iterate(session, _, Some(sample), _) => Head::SampledIterate(session, sample.to_bytes()),
        };
        let mut out = Writer::after(Vec::with_capacity(TYPICAL_BYTES), wire_version);
        out.put(&head);
        if let Some((_, message)) = self.iterate() {
            message.encode(&mut out.bytes);
        }
        out.bytes
    }

    pub fn decode(bytes: &[u8], wire_version: u8, is_from_parent: bool) -> Option<Self> {
        let mut input = Reader::new(bytes, wire_version);
        let (session, sample, spread, rest) = match (input.take()?, input.rest) {
            (Head::Unknown, []) => return Some(Self::Unknown),
            (Head::Cold, []) => return Some(Self::Cold),
            (Head::Paused, []) => return Some(Self::Paused),
            (Head::Iterate(session), rest) => (session, None, SpreadMessage::default(), rest),
            (Head::SampledIterate(session, sample), rest) => {
                (session, Some(sample), SpreadMessage::default(), rest)
            }
            (Head::SpreadIterateOf6(session, sample, spread), rest) if wire_version == 6 => {
                (session, sample, spread.read(&Message::decode(rest)?, is_from_parent), rest)
            }
            (Head::SpreadIterate(session, sample, spread), rest) if wire_version > 6 => {
                (session, sample, spread, rest)
            }
            (Head::NarrowingIterate(session, sample, mut spread, narrowing), rest) if wire_version > 6 => {
                spread.advice.narrowing = narrowing;
                (session, sample, spread, rest)
            }
            _ => return None,
        };
        let sample = match sample {
            Some(bytes) => Some(SunSample::from_bytes(&bytes)?),
            None => None,
        };
        (session > SessionId(0)).then_some(Self::Iterate(session, Message::decode(rest)?, sample, spread))
    }
}
