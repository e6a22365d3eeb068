//! What neighbours tell each other about their iterates.

use crate::formulation::Message;
use crate::store;
use feederwide_model::Session;

/// A balanced feeder's iterates fit this.
const TYPICAL_BYTES: usize = 80;

/// The value of the iterate lane.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum IterateMessage {
    /// The sender has just booted, and cannot yet speak for what lies behind it.
    Unknown,
    /// Nothing on the sender's side has an iterate, so there is nothing to wait for.
    Cold,
    /// The sender has stopped stepping, so its last iterate is growing stale. Any other message ends the pause.
    Paused,
    /// The sender's side of the line, as solved for this session's forecast.
    Iterate(Session, Message),
}

impl IterateMessage {
    pub fn iterate(&self) -> Option<(Session, &Message)> {
        match self {
            Self::Iterate(session, message) => Some((*session, message)),
            Self::Unknown | Self::Cold | Self::Paused => None,
        }
    }

    /// Nothing for `Unknown`, a zero for `Cold`, two for `Paused`, and otherwise the session as a varint and then the message.
    pub fn encode(&self) -> Vec<u8> {
        match self {
            Self::Unknown => Vec::new(),
            Self::Cold => vec![0],
            Self::Paused => vec![0, 0],
            Self::Iterate(session, message) => {
                let mut bytes = store::encode(session, Vec::with_capacity(TYPICAL_BYTES));
                message.encode(&mut bytes);
                bytes
            }
        }
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        if bytes.is_empty() {
            return Some(Self::Unknown);
        }
        match postcard::take_from_bytes(bytes).ok()? {
            (Session(0), []) => Some(Self::Cold),
            (Session(0), [0]) => Some(Self::Paused),
            (Session(0), _) => None,
            (session, rest) => Some(Self::Iterate(session, Message::decode(rest)?)),
        }
    }
}
