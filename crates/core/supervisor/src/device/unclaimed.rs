//! Capping a device without the lease, and without a claim on it.
//!
//! Such a host cannot tell whether another drives the device, nor whether that one knows more of the orders. So all that it
//! does is to [park](super::restraint) it. That belongs to no session, keeps no setpoint up, and leaves any claim as it is.
//!
//! | the device | it is parked |
//! | --- | --- |
//! | is held within the cap by anyone | not, so a tighter cap is never loosened |
//! | has no setpoint | at once |
//! | has a setpoint beyond the cap | once for each time that the operator delivers the order. One from the disk may have been lifted |
//! | shows that another host drives it beyond the cap | not until the next delivery, or its power would swing between the two |

use super::DeviceVisits;
use crate::{Change, Reading, Turn};
use feederwide_model::Instant;
use std::time::Duration;

/// For this long after its delivery, an order is taken to be newer than whatever another host knows.
const NEWS_LASTS: Duration = Duration::from_secs(60);

/// A device that is freed once may have restarted. Twice in this time, it is another host's doing.
const FREED_AGAIN: Duration = Duration::from_secs(60);

/// What has happened since the operator last delivered the order to this process.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Attempt {
    delivered_at: Option<Instant>,
    has_succeeded: bool,
    /// If the last reading found it parked by this host: when its timer runs out.
    parked_until: Option<Instant>,
    freed_at: Option<Instant>,
    /// Since when every reading has found a setpoint that may be beyond the cap.
    driven_since: Option<Instant>,
    has_given_way: bool,
}

impl Attempt {
    pub fn note_delivery(&mut self, at: Instant) -> bool {
        let is_news = self.delivered_at < Some(at);
        if is_news {
            *self = Self { delivered_at: Some(at), ..Self::default() };
        }
        is_news
    }

    fn may_override(&self, now: Instant) -> bool {
        !self.has_succeeded && self.delivered_at.is_some_and(|at| now < at + NEWS_LASTS)
    }
}

impl DeviceVisits {
    /// `done` is the write that `reading` came from, and was `asked` for then.
    pub(super) fn change_without_claim(
        &mut self,
        reading: &Reading,
        asked: Instant,
        done: Option<Change>,
        turn: &Turn,
    ) -> Option<Change> {
        let has_parking_values = self.has_parking_values(reading);
        let is_held = self.restrained.is_read_back || self.is_held_lower(reading);
        let is_driven = reading.contents.is_in_force && !has_parking_values && !is_held;
        self.note_attempt(reading, [is_held, is_driven], done.map(|_| asked), turn.now);
        // Nothing but a release would end it in a device without a timer, and none follows a hand-back that is on record.
        let is_for_good = !self.device.has_timer();
        // Without standbys, only a second copy of this host could know more.
        let is_sole = is_for_good && !turn.terms.is_holdover && !self.attempt.has_succeeded;
        let must_leave = self.attempt.has_given_way
            || (is_for_good && self.restrained.bars_setpoints())
            || ((is_driven || is_for_good) && !is_sole && !self.attempt.may_override(turn.now))
            || self.is_held_lower(reading)
            || (is_held && !has_parking_values);
        if must_leave {
            return None;
        }
        self.claim_for_timer(reading).or_else(|| self.keep_parked(reading, done, turn))
    }

    fn note_attempt(
        &mut self,
        reading: &Reading,
        [is_held, is_driven]: [bool; 2],
        written_at: Option<Instant>,
        now: Instant,
    ) {
        let (is_parked, lasts) = (self.is_parked(reading), reading.contents.lasts.unwrap_or_default());
        let attempt = &mut self.attempt;
        let is_freed = !is_held && attempt.parked_until > Some(now);
        attempt.driven_since = is_driven.then(|| attempt.driven_since.unwrap_or(now));
        let is_renewed = attempt.driven_since.is_some_and(|at| at + lasts + self.timing.write_delay < now);
        attempt.has_given_way |= (is_renewed && !attempt.may_override(now))
            || (is_freed
                && (is_driven || attempt.freed_at.replace(now).is_some_and(|at| now < at + FREED_AGAIN)));
        attempt.has_succeeded |= is_held;
        attempt.parked_until = written_at.map(|at| at + lasts).or(attempt.parked_until).filter(|_| is_parked);
    }
}
