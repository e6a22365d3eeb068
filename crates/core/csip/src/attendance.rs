//! Whether a client fetches its controls often enough to be given a setpoint.

use feederwide_model::Instant;
use std::time::Duration;

/// No client is asked to poll more rarely. Its bus and the adjacent ones wait for a poll at each changeover.
pub const LONGEST_POLL: Duration = Duration::from_secs(60);

/// That, and the time that a poll may be late.
const LONGEST_GAP: Duration = Duration::from_secs(75);

pub(crate) struct Attendance {
    /// A control lasts three quarters of the revert timer or more, and is renewed after one. This is the rest.
    pub longest_gap: Duration,
    opened_at: Instant,
    pub last_poll: Option<Instant>,
    /// The last gap that was too long, and when it ended.
    late: Option<(Duration, Instant)>,
}

impl Attendance {
    /// A client whose controls last for `lasts`. Nothing waits for that of a connection.
    pub fn new(lasts: Duration, is_connection: bool, now: Instant) -> Self {
        let longest_gap = if is_connection { lasts / 2 } else { LONGEST_GAP.min(lasts / 2) };
        Self { longest_gap, opened_at: now, last_poll: None, late: None }
    }

    pub fn note_poll(&mut self, now: Instant) {
        let gap = self.last_poll.replace(now).map(|last| now - last);
        self.late = gap.filter(|&gap| gap > self.longest_gap).map(|gap| (gap, now)).or(self.late);
        // A client may fetch twice in one round, so one short gap shows nothing.
        self.late.take_if(|(_, ended_at)| now - *ended_at > self.longest_gap / 2);
    }

    /// The gap, if it has lately left one that is too long.
    pub fn lateness(&self) -> Option<Duration> {
        self.late.map(|(gap, _)| gap)
    }

    /// Whether it has had the time to poll, and has not.
    pub fn is_overdue(&self, now: Instant) -> bool {
        now - self.last_poll.unwrap_or(self.opened_at) > self.longest_gap
    }

    /// Why it counts as out of reach.
    pub fn absence(&self, now: Instant) -> Option<String> {
        let Some(last) = self.last_poll else {
            let seconds = (now - self.opened_at).as_secs();
            return Some(format!(
                "its client has not fetched its controls in the {seconds} s that this node has served it"
            ));
        };
        let (seconds, most) = ((now - last).as_secs(), self.longest_gap.as_secs());
        (now - last > self.longest_gap)
            .then(|| format!("its client last fetched its controls {seconds} s ago, and must every {most} s"))
    }
}
