//! The ways in which makes depart from the standard, as far as one device has shown them.

use crate::connection::MOST_WORDS;
use feederwide_model::{Device, Instant, Terminals};
use feederwide_supervisor::Contents;
use std::time::Duration;

/// A device that is this share of its rating above its limit does not heed that, unless its power is falling.
const EXCESS_SHARE: f64 = 0.05;
/// It is falling if it has lost this share within this time.
const FALL_SHARE: f64 = 0.01;
const FALL_TIME: Duration = Duration::from_secs(4);

pub(crate) struct Quirks {
    /// The longest read that it is taken to answer.
    pub most_words: u16,
    /// Whether it takes single registers only by function 6, once it has taken one either way.
    pub needs_function_6: Option<bool>,
    /// Whether it takes a write that spans points which it may not let be written, once that has been tried.
    pub takes_spans: Option<bool>,
    /// Likewise one of a limit together with the value that this reverts to.
    pub takes_pairs: Option<bool>,
    pub latch: Latch,
}

/// Whether a device takes a new limit only when that is switched on.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Latch {
    Unseen,
    /// It has been above its limit since then, when it gave this many MW.
    Suspected(Instant, f64),
    Seen,
}

impl Default for Quirks {
    fn default() -> Self {
        Self {
            most_words: MOST_WORDS,
            needs_function_6: None,
            takes_spans: None,
            takes_pairs: None,
            latch: Latch::Unseen,
        }
    }
}

impl Latch {
    pub fn note(&mut self, device: &Device, contents: Contents, terminals: Terminals, now: Instant) {
        let p = terminals.power.p;
        let is_above = contents.is_whole && p > contents.values.p + EXCESS_SHARE * device.s_max_mva;
        *self = match *self {
            Self::Seen => Self::Seen,
            _ if !is_above => Self::Unseen,
            Self::Suspected(since, before) if p > before - FALL_SHARE * device.s_max_mva => {
                if now >= since + FALL_TIME { Self::Seen } else { *self }
            }
            _ => Self::Suspected(now, p),
        };
    }
}
