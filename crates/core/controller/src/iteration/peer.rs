//! What the iteration has heard from one neighbour, and has said to it.

use super::ITERATE_LANE;
use crate::iterate_message::IterateMessage;
use crate::pace::{Pace, Urgency};
use crate::staleness;
use feederwide_link::Link;
use feederwide_model::{Instant, SessionId};
use std::time::Duration;

#[derive(Clone, Debug)]
pub(super) struct IteratePeer {
    /// The most that the neighbour has told this incarnation: a later `Unknown` takes nothing back.
    pub heard: Option<IterateMessage>,
    /// Whether that is an iterate which the bus has taken into its own session.
    pub is_taken: bool,
    /// Its last message, with its age and when it came, until that has been acted on.
    pub early: Option<(IterateMessage, Duration, Instant)>,
    /// Whether it has said that nothing on its side has an iterate.
    pub was_cold: bool,
    /// Since when the neighbour has been paused, if it is.
    pub paused_since: Option<Instant>,
    carried: Carried,
    pub said: IterateMessage,
    pub said_at: Instant,
    /// Before this the port takes no iterate, however large its news.
    pub free_at: Instant,
    /// When the solver's present message is to go, if it is worth sending.
    pub due: Option<(Instant, f64)>,
}

/// What the link carries.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Carried {
    Said,
    /// That holds back what is said.
    Paused,
    /// What was said before the pause is out of date.
    Unknown,
}

impl IteratePeer {
    /// Begins by saying that this bus knows nothing.
    pub fn new(link: &mut Link, now: Instant) -> Self {
        offer(&IterateMessage::Unknown, link, Duration::ZERO, now);
        Self {
            heard: None,
            is_taken: false,
            early: None,
            was_cold: false,
            paused_since: None,
            carried: Carried::Said,
            said: IterateMessage::Unknown,
            said_at: now,
            free_at: now,
            due: None,
        }
    }

    pub fn say(
        &mut self,
        iterate_message: IterateMessage,
        link: &mut Link,
        latency_budget: Duration,
        now: Instant,
    ) {
        if self.carried != Carried::Paused {
            self.carried = Carried::Said;
            offer(&iterate_message, link, latency_budget, now);
        }
        (self.said, self.said_at) = (iterate_message, now);
    }

    /// Tells the neighbour if this bus, which is in `session`, has paused or resumed.
    pub fn set_paused(&mut self, is_paused: bool, session: SessionId, link: &mut Link, now: Instant) {
        if (self.carried == Carried::Paused) == is_paused {
            return;
        }
        self.carried = match &self.said {
            _ if is_paused => Carried::Paused,
            IterateMessage::Iterate(tag, ..) if *tag < session => Carried::Unknown,
            IterateMessage::Cold if session > SessionId(0) => Carried::Unknown,
            _ => Carried::Said,
        };
        let urgency = if is_paused { Urgency::BetweenSessions } else { Urgency::SessionOpen };
        offer(self.on_link(), link, Pace::of(link).iterate_latency_budget(f64::INFINITY, urgency), now);
    }

    pub fn on_link(&self) -> &IterateMessage {
        match self.carried {
            Carried::Said => &self.said,
            Carried::Paused => &IterateMessage::Paused,
            Carried::Unknown => &IterateMessage::Unknown,
        }
    }

    pub fn expiry(&self, link: &Link) -> Option<Instant> {
        staleness::expiry(link, ITERATE_LANE, self.paused_since)
    }

    pub fn is_stale(&self, link: &Link, now: Instant) -> bool {
        self.expiry(link).is_some_and(|expiry| expiry <= now)
    }

    pub fn is_ahead_of(&self, session: SessionId) -> bool {
        self.heard.as_ref().and_then(IterateMessage::iterate).is_some_and(|(theirs, _)| theirs > session)
    }
}

fn offer(iterate_message: &IterateMessage, link: &mut Link, latency_budget: Duration, now: Instant) {
    link.offer_in(ITERATE_LANE, |version| iterate_message.encode(version), latency_budget, now);
}
