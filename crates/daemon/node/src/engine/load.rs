//! Whether the event loop keeps up with its controllers.

use feederwide_model::Instant;
use feederwide_model::timings::PERIOD;
use std::time::Duration;

/// A host within its capacity comes to the end of its work many times in a session.
const LONGEST_BUSY: Duration = Duration::from_secs(5);

const OVERLOADED: &str = "this host is short of processor time: give it fewer buses, or a faster core";

#[derive(Default)]
pub(super) struct Load {
    busy_since: Option<Instant>,
    overloaded_at: Option<Instant>,
}

impl Load {
    /// A turn of the loop has ended, and may have left work undone.
    pub fn note_turn(&mut self, is_done: bool, now: Instant) {
        if now >= *self.busy_since.get_or_insert(now) + LONGEST_BUSY {
            if !self.was_overloaded(now) {
                tracing::warn!("{OVERLOADED}");
            }
            self.overloaded_at = Some(now);
        }
        self.busy_since.take_if(|_| is_done);
    }

    /// The `reason` that a bus gives for a session, with what the bus cannot know.
    pub fn explain(&self, reason: String, now: Instant) -> String {
        if self.was_overloaded(now) { format!("{reason}; {OVERLOADED}") } else { reason }
    }

    fn was_overloaded(&self, now: Instant) -> bool {
        self.overloaded_at.is_some_and(|at| now < at + PERIOD)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_host_that_has_lately_had_no_rest_blames_its_processor() {
        let (mut load, at) = (Load::default(), |s| Instant::default() + Duration::from_secs(s));
        let is_blamed = |load: &Load, s| load.explain("late".into(), at(s)).contains("processor");
        (0..20).for_each(|s| load.note_turn(s % 4 == 0, at(s)));
        assert!(!is_blamed(&load, 20));
        (20..30).for_each(|s| load.note_turn(false, at(s)));
        assert!(is_blamed(&load, 60) && !is_blamed(&load, 330));
    }
}
