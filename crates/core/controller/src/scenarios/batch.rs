//! The value of the scenario lane.

use super::scenario::{EMPTY, SCENARIOS};
use feederwide_model::Session;
use feederwide_solver::Message;

/// The solver's messages for some of the scenarios that were made from one session's forecast.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Batch {
    pub session: Session,
    pub messages: [Option<Message>; SCENARIOS.len()],
}

impl Batch {
    /// The session and a mask of the scenarios present, as varints, and then their messages.
    pub fn encode(&self) -> Vec<u8> {
        let bits = self.messages.iter().enumerate().map(|(at, message)| u16::from(message.is_some()) << at);
        let mut bytes = postcard::to_allocvec(&(self.session, bits.sum::<u16>())).expect("numbers serialise");
        self.messages.iter().flatten().for_each(|message| message.encode(&mut bytes));
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let ((session, mask), mut rest): ((Session, u16), _) = postcard::take_from_bytes(bytes).ok()?;
        let mut batch = Self { session, ..Self::default() };
        for (at, slot) in batch.messages.iter_mut().enumerate().filter(|(at, _)| mask & 1 << at != 0) {
            let length = if at == EMPTY { rest.len() } else { Message::BALANCED_BYTES };
            let (message, after) = rest.split_at_checked(length)?;
            (*slot, rest) = (Some(Message::decode(message)?), after);
        }
        rest.is_empty().then_some(batch)
    }
}
