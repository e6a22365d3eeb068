//! Between two sessions, the search for trees that no proof covers any more. Their limits can stay broken until a new one.

use anyhow::Result;
use feederwide_client::ask_all_within;
use feederwide_model::{Fingerprint, SessionId};
use feederwide_node::briefing::SessionOutcome;
use feederwide_publish::{Fleet, READING_TIME, Route, Verdict};
use std::collections::{BTreeMap, BTreeSet};
use std::iter::zip;
use std::time::{Duration, Instant};

/// Each round costs every host a connection.
const ASK_EVERY: Duration = Duration::from_secs(30);

/// What has passed after so long, as a restart does, needs no session.
const MUST_LAST: Duration = Duration::from_secs(5);

/// While none of a tree's hosts runs a bus, so many of them are asked this often, to see when they are back.
const LOOKOUTS: usize = 5;
const LOOK_OUT_EVERY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Vigil {
    due: Option<Instant>,
    /// Each tree that has lately been dark, and when it last was. Its buses need a while to find that they have no setpoints.
    dark: BTreeMap<Fingerprint, Instant>,
    looked_at: Option<Instant>,
    /// Those of the last round.
    suspects: BTreeSet<Fingerprint>,
    /// Those that have committed a repair, and have not been seen to settle. Another would only disturb their devices.
    repaired: BTreeSet<Fingerprint>,
    /// Those that have been given a session since they knew of none. A tree that no table has rows for would never take one.
    tried_blank: BTreeSet<Fingerprint>,
}

impl Vigil {
    /// Whether it is time for a round.
    pub fn is_due(&mut self) -> bool {
        *self.due.get_or_insert_with(|| Instant::now() + MUST_LAST) <= Instant::now()
            || (!self.dark.is_empty() && self.looked_at.is_none_or(|at| at.elapsed() >= LOOK_OUT_EVERY))
    }

    /// Takes in how a repair of these `trees` has ended. One that some tree has not committed is tried again.
    pub fn note_repair(&mut self, trees: BTreeSet<Fingerprint>, verdict: &Verdict) {
        self.suspects.clear();
        self.dark.retain(|tree, _| !trees.contains(tree));
        if verdict.outcome() >= SessionOutcome::Committed {
            self.repaired.extend(trees);
            self.due = None;
        } else {
            self.due = Some(Instant::now() + ASK_EVERY);
        }
    }

    /// Returns the trees that are unsettled now, and were so in the round before, or dark. Only hosts whose newest session is one of
    /// the service's `own` count, since a repair would undo one that was published by hand.
    pub fn round(
        &mut self,
        fleet: &Fleet,
        route: &Route,
        own: &BTreeSet<SessionId>,
    ) -> Result<BTreeSet<Fingerprint>> {
        let is_full = self.due.is_none_or(|due| due <= Instant::now());
        let hosts = Vec::from_iter(zip(fleet.trees_by_host(), route.clients.iter().cloned()));
        let (asked, limit) =
            if is_full { (hosts, READING_TIME) } else { (self.lookouts(hosts), LOOK_OUT_EVERY) };
        let (trees, clients): (Vec<_>, Vec<_>) = asked.into_iter().unzip();
        let briefings = ask_all_within(limit, clients, |client| client.briefing(None, Duration::ZERO))?;
        let mut dark = if is_full { fleet.trees() } else { self.dark.keys().copied().collect() };
        let (mut unsettled, mut blank) = (BTreeSet::new(), BTreeSet::new());
        for (trees, briefing) in zip(trees, briefings) {
            let Ok(briefing) = briefing else { continue };
            // A tree that has lost every disk stays dark until it gets a session.
            if briefing.issued_unix_ms == 0 {
                blank.extend(&briefing.unsettled_trees & &trees);
                continue;
            }
            dark = &dark - &trees;
            if own.contains(&(briefing.issued_unix_ms, briefing.session).into()) {
                unsettled.extend(&briefing.unsettled_trees & &trees);
            }
        }
        let now = *self.looked_at.insert(Instant::now());
        self.repaired.retain(|tree| !dark.contains(tree));
        self.tried_blank.retain(|tree| !is_full || dark.contains(tree));
        self.dark.extend(dark.into_iter().map(|tree| (tree, now)));
        self.dark.retain(|_, at| now < *at + ASK_EVERY);
        let is_back = |tree: &&Fingerprint| self.dark.contains_key(tree);
        let mut returned = BTreeSet::from_iter(unsettled.iter().filter(is_back).copied());
        returned.extend(blank.into_iter().filter(|&tree| self.tried_blank.insert(tree)));
        if !is_full {
            return Ok(returned);
        }
        self.repaired.retain(|tree| unsettled.contains(tree));
        let unsettled = &unsettled - &self.repaired;
        let lasting = &(&unsettled & &self.suspects) | &returned;
        let is_suspicious = lasting.is_empty() && !unsettled.is_empty();
        self.due = Some(Instant::now() + if is_suspicious { MUST_LAST } else { ASK_EVERY });
        self.suspects = unsettled;
        Ok(lasting)
    }

    /// A few of the `hosts` of each dark tree.
    fn lookouts<T>(&self, mut hosts: Vec<(BTreeSet<Fingerprint>, T)>) -> Vec<(BTreeSet<Fingerprint>, T)> {
        let mut wanted = BTreeMap::from_iter(self.dark.keys().map(|&tree| (tree, LOOKOUTS)));
        hosts.retain(|(trees, _)| {
            let counts = wanted.iter_mut().filter(|(tree, count)| trees.contains(tree) && **count > 0);
            counts.map(|(_, count)| *count -= 1).count() > 0
        });
        hosts
    }
}
