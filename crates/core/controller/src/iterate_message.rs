//! What neighbours tell each other about their iterates.

use feederwide_model::Session;
use feederwide_solver::Message;

/// The value of the iterate lane.
#[derive(Clone, Copy, Debug, PartialEq)]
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
    pub fn iterate(self) -> Option<(Session, Message)> {
        match self {
            Self::Iterate(session, message) => Some((session, message)),
            Self::Unknown | Self::Cold | Self::Paused => None,
        }
    }

    /// Nothing for `Unknown`, a zero for `Cold`, two for `Paused`, and otherwise the session as a varint and then the message.
    pub fn encode(&self, out: &mut [u8; Self::MAX_BYTES]) -> usize {
        let mut tag = |session: Session| postcard::to_slice(&session, out).expect("a session fits").len();
        match self {
            Self::Unknown => 0,
            Self::Cold => tag(Session(0)),
            Self::Paused => {
                out[..2].fill(0);
                2
            }
            Self::Iterate(session, message) => {
                let start = tag(*session);
                out[start..start + Message::BYTES].copy_from_slice(&message.to_bytes());
                start + Message::BYTES
            }
        }
    }

    pub const MAX_BYTES: usize = 5 + Message::BYTES;

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        if bytes.is_empty() {
            return Some(Self::Unknown);
        }
        match postcard::take_from_bytes(bytes).ok()? {
            (Session(0), []) => Some(Self::Cold),
            (Session(0), [0]) => Some(Self::Paused),
            (Session(0), _) => None,
            (session, rest) => Some(Self::Iterate(session, Message::from_bytes(rest.try_into().ok()?)?)),
        }
    }
}
