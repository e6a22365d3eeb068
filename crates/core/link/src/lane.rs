//! One lane, each way: the newest value, repeated until it is acknowledged.

use crate::turn::RETRY_PATIENCE;
use feederwide_model::Instant;
use std::time::Duration;

/// How many lanes a link has.
pub const LANES: usize = 6;

/// The wire version that brought each. A neighbour without that could not read a datagram with the lane's value, and gets none.
pub(crate) const LANES_SINCE: [u8; LANES] = [6, 6, 6, 6, 6, 7];

/// A lane's index, below [`LANES`]. When several have something to send, the one whose latency budget ends first goes first.
pub type Lane = usize;

/// Counts the values that one incarnation has offered on one lane, from 1.
pub(crate) type Version = u64;

/// The sending side.
#[derive(Clone, Debug, Default)]
pub(crate) struct Outbox {
    /// The value in each wire version that this end speaks, oldest first. The neighbour may restart with any of them.
    pub forms: Vec<Vec<u8>>,
    pub version: Version,
    pub latency_budget: Duration,
    pub offered_at: Instant,
    /// How often this version has been sent to the neighbour's present incarnation.
    pub tries: u32,
    /// When it is to be sent next; `None` once it is acknowledged.
    pub due: Option<Instant>,
    /// A version that the neighbour has yet to reach, and when it was offered.
    awaited: Option<(Version, Instant)>,
    /// Whether the neighbour has answered since a value was last found to be held up.
    has_answered: bool,
}

impl Outbox {
    pub fn offer(&mut self, forms: impl Iterator<Item = Vec<u8>>, latency_budget: Duration, now: Instant) {
        self.forms.clear();
        self.forms.extend(forms);
        self.version += 1;
        (self.latency_budget, self.offered_at) = (latency_budget, now);
        self.start_over(now);
    }

    /// Sends the value, if there is one, as if for the first time.
    pub fn start_over(&mut self, now: Instant) {
        if self.version > 0 {
            // A value that replaces an unsent one keeps its place in the queue.
            self.due = self.due.filter(|_| self.tries == 0).or(Some(now));
            self.tries = 0;
            self.awaited.get_or_insert((self.version, now));
        }
    }

    /// Keeps the value from the neighbour's present incarnation.
    pub fn withhold(&mut self) {
        (self.due, self.awaited) = (None, None);
    }

    /// When its latency budget runs out, if it is waiting to be sent.
    pub fn waiting_until(&self, now: Instant) -> Option<Instant> {
        self.due.filter(|due| *due <= now).map(|due| due + self.latency_budget)
    }

    /// On a link that takes turns: the time that decides its place in the host's queue, if it is to be sent at all.
    pub fn turn_by(&self, patience: Duration) -> Option<Instant> {
        let patience = if self.tries == 0 { patience } else { patience + RETRY_PATIENCE };
        self.due.map(|due| due + patience + self.latency_budget.min(RETRY_PATIENCE))
    }

    pub fn acknowledge(&mut self, version: Version) {
        if version == self.version {
            (self.due, self.awaited, self.has_answered) = (None, None, true);
        } else if self.awaited.is_some_and(|(awaited, _)| version >= awaited) {
            (self.awaited, self.has_answered) = (Some((self.version, self.offered_at)), true);
        }
    }

    /// As it is sent: whether it has just turned out to be held up, for want of the answer that is due within this `wait`.
    pub fn take_held_up(&mut self, wait: Duration, now: Instant) -> bool {
        let is_overdue = self.tries > 0 || self.unanswered_since().is_some_and(|since| since + wait <= now);
        is_overdue && std::mem::take(&mut self.has_answered)
    }

    pub fn unanswered_since(&self) -> Option<Instant> {
        self.awaited.map(|(_, since)| since)
    }
}

/// The receiving side, for one incarnation of the neighbour.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Inbox {
    version: Version,
    pub changed_at: Instant,
    pub owes_ack: bool,
}

impl Inbox {
    /// Whether `version` is news. It is acknowledged either way, since the last acknowledgement may be lost.
    pub fn take(&mut self, version: Version, now: Instant) -> bool {
        let is_news = version > self.version;
        if is_news {
            (self.version, self.changed_at) = (version, now);
        }
        self.owes_ack = true;
        is_news
    }

    pub fn take_ack(&mut self) -> Option<Version> {
        std::mem::take(&mut self.owes_ack).then_some(self.version)
    }
}
