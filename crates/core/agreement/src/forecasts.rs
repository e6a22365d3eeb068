//! Which forecasts a bus has had.

use crate::Intake;
use feederwide_model::{Fingerprint, SessionId};
use std::cmp::Ordering;

/// How many sessions of each kind a bus remembers.
const REMEMBERED: usize = 128;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Forecasts {
    pub real: Received,
    /// Those that the controller has begun to solve on.
    pub provisional: Received,
    /// The trees that the one being solved is meant for.
    pub trees: Vec<Fingerprint>,
    /// Real ones that came after their sessions had ended without them, until they are on record.
    pub belated: Vec<SessionId>,
}

impl Forecasts {
    /// The session that the controller is solving, on a real or a provisional forecast.
    pub fn solving(&self) -> SessionId {
        self.real.newest().max(self.provisional.newest())
    }

    /// Those that it remembers, of either kind.
    pub fn sessions(&self) -> impl Iterator<Item = SessionId> {
        self.real.iter().chain(self.provisional.iter())
    }

    /// Whether the bus has a forecast for `session` that is meant for `tree`.
    pub fn name(&self, session: SessionId, tree: Fingerprint) -> bool {
        self.solving() == session && self.trees.contains(&tree)
    }

    /// What is to be done with a real forecast for `session`.
    pub fn intake(&self, session: SessionId) -> Intake {
        match session.cmp(&self.real.newest()) {
            _ if session < self.provisional.newest() => Intake::Outdated,
            Ordering::Greater => Intake::Newest,
            Ordering::Equal => Intake::Repeated,
            Ordering::Less => Intake::Outdated,
        }
    }
}

/// The newest sessions for which a bus has had a forecast.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Received {
    /// Oldest first.
    sessions: Vec<SessionId>,
}

impl Received {
    /// The newest, or 0.
    pub fn newest(&self) -> SessionId {
        self.sessions.last().copied().unwrap_or_default()
    }

    pub fn iter(&self) -> impl Iterator<Item = SessionId> {
        self.sessions.iter().copied()
    }

    pub fn contains(&self, session: SessionId) -> bool {
        self.sessions.binary_search(&session).is_ok()
    }

    /// Notes a forecast. Returns whether it is the first for its session, and not too old to tell.
    pub fn insert(&mut self, session: SessionId) -> bool {
        let Err(place) = self.sessions.binary_search(&session) else { return false };
        if session > SessionId(0) {
            self.sessions.insert(place, session);
            self.sessions.drain(..self.sessions.len().saturating_sub(REMEMBERED));
        }
        self.contains(session)
    }
}
