//! Whether a unit ignores what it is asked in the first moment of a connection, as some makes do.
//!
//! To wait for every silent unit would slow each session's probe. So only one that has never answered is tried with a wait,
//! now and then. It may just have come up at that moment, so it must also fail once more without.

use std::time::Duration;

const WAIT: Duration = Duration::from_millis(1500);

/// One in this many tries waits, beginning with the second.
const TRIES_APART: u32 = 8;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Greeting {
    /// It has never answered, in this many tries.
    Unknown(u32),
    /// It has answered once, after a wait.
    Suspected,
    Late,
    Prompt,
}

impl Greeting {
    /// How long to wait in this attempt of a request, counted from 1. A gateway that `is_answering` others is prompt.
    pub fn wait(self, attempt: u32, is_answering: bool) -> Option<Duration> {
        let waits = match self {
            Self::Unknown(tries) => tries % TRIES_APART == 1 && !is_answering,
            Self::Suspected => attempt > 1,
            Self::Late => true,
            Self::Prompt => false,
        };
        waits.then_some(WAIT)
    }

    pub fn note(&mut self, has_waited: bool, is_answered: bool) {
        *self = match *self {
            Self::Unknown(tries) if !is_answered => Self::Unknown(tries.wrapping_add(1)),
            unchanged if !is_answered => unchanged,
            _ if !has_waited => Self::Prompt,
            Self::Unknown(_) => Self::Suspected,
            _ => Self::Late,
        };
    }
}
