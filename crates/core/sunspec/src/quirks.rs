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

#[derive(Default)]
pub(crate) struct Quirks {
    pub longest_read: LongestRead,
    /// Whether it takes single registers only by function 6, once it has taken one either way.
    pub needs_function_6: Option<bool>,
    /// Whether it takes a write that spans points which it may not let be written, once that has been tried.
    pub takes_spans: Option<bool>,
    /// Likewise one that reaches on to the value of reactive power.
    pub takes_whole_setpoints: Option<bool>,
    /// Likewise one of a limit together with the value that this reverts to.
    pub takes_pairs: Option<bool>,
    /// Likewise a slow `WRmp`.
    pub takes_ramps: Option<bool>,
    /// Likewise the [receipt](crate::ramp) for that.
    pub takes_receipts: Option<bool>,
    /// Likewise a setpoint as the value to revert to.
    pub takes_revert_values: Option<bool>,
    pub latch: Latch,
}

/// A device that starts up refuses reads just as one does that has a limit, and short reads can make it too slow. So a limit
/// is believed for this long after it has been found once, twice and more often in a row.
const BELIEVED_FOR: [Duration; 3] = [Duration::ZERO, Duration::from_secs(60), Duration::from_secs(600)];

/// The longest read that a unit is taken to answer.
#[derive(Clone, Copy, Default)]
pub(crate) struct LongestRead {
    words: u16,
    until: Instant,
    /// An index into [`BELIEVED_FOR`].
    confirmations: usize,
}

impl LongestRead {
    pub fn at(self, now: Instant) -> u16 {
        if now < self.until { self.words } else { MOST_WORDS }
    }

    /// A reading that `began` then has come down to this many `words`.
    pub fn note(&mut self, words: u16, began: Instant) {
        if words == MOST_WORDS {
            *self = Self::default();
        } else if self.until <= began {
            let confirmations = (self.confirmations + 1).min(BELIEVED_FOR.len() - 1);
            *self = Self { words, until: began + BELIEVED_FOR[self.confirmations], confirmations };
        }
    }
}

/// Whether a device takes a new limit only when that is switched on.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Latch {
    #[default]
    Unseen,
    /// It has been above its limit since then, when it gave this many MW.
    Suspected(Instant, f64),
    Seen,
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
