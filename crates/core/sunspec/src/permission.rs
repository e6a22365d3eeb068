//! Until when a request may write. That changes while it is under way, as the lease is renewed or put in doubt.

use crate::Line;
use feederwide_model::Instant;
use feederwide_model::timings::LEASE;
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// Goes with one request. Its clones share what they are told.
#[derive(Clone, Default)]
pub struct Permission {
    /// What has taken the place of the request's `until`.
    until: Arc<Mutex<Option<Instant>>>,
    /// When the lease was confirmed, if that has been said. The end of a long lease does not tell.
    confirmed_at: Arc<Mutex<Option<Instant>>>,
    /// Without standbys the lease may hang on one neighbour, whose death must not keep a commit from every device here.
    /// So it is enough to listen for as long as a live one would take to tell of a second copy.
    is_content_with_silence: bool,
}

impl Permission {
    /// How long that is: two heartbeats between hosts.
    pub const SILENCE: Duration = Duration::from_secs(1);

    /// For a request of a host with or without standbys.
    pub fn new(has_standbys: bool) -> Self {
        Self { is_content_with_silence: !has_standbys, ..Self::default() }
    }

    /// Lets the request write until then, and no longer.
    pub fn set(&self, until: Instant) {
        *self.until.lock().expect("no holder panics") = Some(until);
    }

    /// Says when the lease was last confirmed. Do so before the request is made, and before each [`set`](Self::set).
    pub fn confirm(&self, at: Instant) {
        *self.confirmed_at.lock().expect("no holder panics") = Some(at);
    }

    /// Until when a request with this `until` may write.
    pub fn or(&self, until: Instant) -> Instant {
        self.until.lock().expect("no holder panics").unwrap_or(until)
    }

    /// Whether the lease of a request with this `until` has been confirmed by a question asked after `since`.
    pub fn is_confirmed(&self, since: Instant, until: Instant, now: Instant) -> bool {
        (self.or(until) > since + LEASE
            && self.confirmed_at.lock().expect("no holder panics").is_none_or(|at| at > since))
            || (self.is_content_with_silence && now >= since + Self::SILENCE)
    }

    /// Waits until the lease of a request with this `until` has been confirmed by a question asked after `since`, or for the
    /// time that a connection may be idle. Returns whether it has, unless the lease has ended.
    pub(crate) async fn await_confirmation(
        &self,
        line: &dyn Line,
        since: Instant,
        until: Instant,
    ) -> Option<bool> {
        const LONGEST_IDLE: Duration = Duration::from_secs(1);
        const POLL_INTERVAL: Duration = Duration::from_millis(10);
        let began = line.now().instant;
        loop {
            let (now, expires) = (line.now().instant, self.or(until));
            let is_confirmed = self.is_confirmed(since, until, now);
            if is_confirmed || now >= expires.min(began + LONGEST_IDLE) {
                return (now < expires).then_some(is_confirmed);
            }
            line.sleep(POLL_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_late_end_of_a_long_lease_is_no_confirmation() {
        let at = |seconds| Instant::default() + Duration::from_secs(seconds);
        let permission = Permission::new(true);
        for (confirmed_s, counts) in [(19, false), (21, true)] {
            permission.confirm(at(confirmed_s));
            assert_eq!(permission.is_confirmed(at(20), at(confirmed_s) + 2 * LEASE, at(22)), counts);
        }
    }
}
