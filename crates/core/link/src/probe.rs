//! Asks the neighbour to confirm that it still accepts this incarnation.
//!
//! A *probe* is a data datagram whose stamp the neighbour echoes at once. An echo shows that the neighbour had accepted
//! no higher incarnation of this bus when the probe was *sent*. That stays true however long the echo has waited, in
//! the network or in the socket of a frozen process.

use crate::timing::Stamp;
use feederwide_model::Instant;
use std::time::Duration;

#[derive(Clone, Debug, Default)]
pub(crate) struct Probes {
    /// Since when an echo has been awaited.
    pub asked_at: Option<Instant>,
    /// When a probe is next to be sent.
    pub due: Option<Instant>,
    tries: u32,
    /// When the newest probe that has been echoed was sent.
    pub confirmed_at: Option<Instant>,
}

impl Probes {
    /// Probes until one is echoed, unless that is under way already.
    pub fn ask(&mut self, now: Instant) {
        if self.asked_at.is_none() {
            (self.asked_at, self.due, self.tries) = (Some(now), Some(now), 0);
        }
    }

    /// Probes a new incarnation of the neighbour at once, if an echo is awaited.
    pub fn start_over(&mut self, now: Instant) {
        if self.asked_at.take().is_some() {
            self.ask(now);
        }
    }

    /// Whether the datagram that leaves now is a probe. `retry_wait` is given the number of tries so far.
    pub fn take_due(&mut self, now: Instant, retry_wait: impl FnOnce(u32) -> Duration) -> bool {
        let is_due = self.due.is_some_and(|due| due <= now);
        if is_due {
            self.tries = self.tries.saturating_add(1);
            self.due = Some(now + retry_wait(self.tries));
        }
        is_due
    }

    pub fn hear_echo(&mut self, echo: Stamp, now: Instant) {
        // Stamps are whole milliseconds, so this is at most one early.
        let age_ms = u64::from(Stamp::at(now).lag_behind(echo).0);
        let Some(sent_ms) = (now.as_micros() / 1000).checked_sub(age_ms) else { return };
        let sent_at = Instant::from_micros(sent_ms * 1000);
        self.confirmed_at = self.confirmed_at.max(Some(sent_at));
        if self.asked_at.is_some_and(|asked_at| asked_at < sent_at + Duration::from_millis(1)) {
            (self.asked_at, self.due) = (None, None);
        }
    }
}
