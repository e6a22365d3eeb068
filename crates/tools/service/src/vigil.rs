//! Between two sessions, the search for trees that no proof covers any more. Their limits can stay broken until a new one.

use anyhow::Result;
use feederwide_client::ask_all_within;
use feederwide_model::{Fingerprint, SessionId};
use feederwide_node::briefing::SessionOutcome;
use feederwide_publish::{Fleet, READING_TIME, Route, Verdict};
use std::collections::BTreeSet;
use std::iter::zip;
use std::time::{Duration, Instant};

/// Each round costs every host a connection.
const ASK_EVERY: Duration = Duration::from_secs(30);

/// What has passed after so long, as a restart does, needs no session.
const MUST_LAST: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Vigil {
    due: Option<Instant>,
    /// Those of the last round.
    suspects: BTreeSet<Fingerprint>,
    /// Those that have committed a repair, and have not been seen to settle. Another would only disturb their devices.
    repaired: BTreeSet<Fingerprint>,
}

impl Vigil {
    /// Whether it is time for a round.
    pub fn is_due(&mut self) -> bool {
        *self.due.get_or_insert_with(|| Instant::now() + MUST_LAST) <= Instant::now()
    }

    /// Takes in how a repair of these `trees` has ended. One that some tree has not committed is tried again.
    pub fn note_repair(&mut self, trees: BTreeSet<Fingerprint>, verdict: &Verdict) {
        self.suspects.clear();
        if verdict.outcome() >= SessionOutcome::Committed {
            self.repaired.extend(trees);
            self.due = None;
        } else {
            self.due = Some(Instant::now() + ASK_EVERY);
        }
    }

    /// Returns the trees that are unsettled now, and were so in the round before. Only hosts whose newest session is one of
    /// the service's `own` count, since a repair would undo one that was published by hand.
    pub fn round(
        &mut self,
        fleet: &Fleet,
        route: &Route,
        own: &BTreeSet<SessionId>,
    ) -> Result<BTreeSet<Fingerprint>> {
        let briefings = ask_all_within(READING_TIME, route.clients.iter().cloned(), |client| {
            client.briefing(None, Duration::ZERO)
        })?;
        let unsettled =
            BTreeSet::from_iter(zip(fleet.trees_by_host(), briefings).flat_map(|(trees, briefing)| {
                let briefing = briefing
                    .ok()
                    .filter(|briefing| own.contains(&(briefing.issued_unix_ms, briefing.session).into()));
                &briefing.unwrap_or_default().unsettled_trees & &trees
            }));
        self.repaired.retain(|tree| unsettled.contains(tree));
        let unsettled = &unsettled - &self.repaired;
        let lasting = &unsettled & &self.suspects;
        let is_suspicious = lasting.is_empty() && !unsettled.is_empty();
        self.due = Some(Instant::now() + if is_suspicious { MUST_LAST } else { ASK_EVERY });
        self.suspects = unsettled;
        Ok(lasting)
    }
}
