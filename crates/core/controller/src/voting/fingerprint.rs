//! Which network a bus votes on, when the network can change while controllers run.
//!
//! A change restarts only the controllers whose sites it alters. The others hear new heights from their neighbours, and
//! may find the centre somewhere else. While that news spreads, buses disagree about where the centre is.
//!
//! So each height travels with the [`Fingerprint`] of the same side of the link, and every bus can add up the fingerprint
//! of the whole tree as it sees it. Three rules then keep the old network and the new one apart:
//!
//! 1. A bus merges only votes that were cast on its own fingerprint. A commit stands on a vote of every bus, and each
//!    counts its own site, so all of them saw the same tree, with the same centre.
//! 2. A bus votes on one fingerprint in each session. So the old tree and the new one cannot both commit it.
//! 3. The forecast names the trees that it is for, and a bus votes on no other. So a tree commits nothing while a host in
//!    it still runs an old bundle, even if all the links are up.

use super::Objection;
use feederwide_link::Link;
use feederwide_model::{Fingerprint, Port, Session, Site};

/// What one bus knows of its tree's fingerprint.
#[derive(Clone, Debug)]
pub(super) struct TreeView {
    /// Of the bus itself, and of every side that has been heard.
    sum: Fingerprint,
    sides: Vec<Side>,
    /// The newest session that the bus has voted in, and on what.
    voted: Option<(Session, Fingerprint)>,
}

#[derive(Clone, Debug, Default)]
struct Side {
    /// Of all that lies beyond the port.
    heard: Fingerprint,
    /// Of the rest of the tree, as the neighbour was last told.
    told: Option<Fingerprint>,
    is_acknowledged: bool,
}

impl TreeView {
    pub fn new(site: &Site, voted: Option<(Session, Fingerprint)>) -> Self {
        let sides = vec![Side::default(); site.neighbours.len()];
        Self { sum: Fingerprint::of(site), sides, voted }
    }

    /// The whole tree's, once the bus has caught up.
    pub fn whole(&self) -> Fingerprint {
        self.sum
    }

    /// Takes the fingerprint of all that lies beyond `port`. Returns whether it is news.
    pub fn hear(&mut self, port: Port, side: Fingerprint) -> bool {
        let before = std::mem::replace(&mut self.sides[port].heard, side);
        self.sum = self.sum.minus(before).plus(side);
        side != before
    }

    /// Whether the neighbour has not been told this bus's side as it is now.
    pub fn has_news_for(&self, port: Port) -> bool {
        self.sides[port].told != Some(self.own_side(port))
    }

    /// What to append to a message that has a height. It is left out once it has arrived, to keep votes short.
    pub fn tell(&mut self, port: Port, link: &Link) -> Option<Fingerprint> {
        let (is_news, own) = (self.has_news_for(port), self.own_side(port));
        let side = &mut self.sides[port];
        side.is_acknowledged =
            !is_news && (side.is_acknowledged || link.unanswered_since(super::AGREEMENT_LANE).is_none());
        side.told = Some(own);
        side.told.filter(|_| !side.is_acknowledged)
    }

    pub fn on_new_incarnation(&mut self, port: Port) {
        self.sides[port].told = None;
    }

    /// Why the bus may not vote on this tree in `session`.
    pub fn objection(&self, session: Session, trees: &[Fingerprint]) -> Option<Objection> {
        let is_unexpected = !trees.contains(&self.sum);
        let has_changed = self.voted.is_some_and(|(of, tree)| of == session && tree != self.sum);
        is_unexpected.then_some(Objection::OtherNetwork).or(has_changed.then_some(Objection::NetworkChanged))
    }

    pub fn note_vote(&mut self, session: Session) {
        self.voted = Some((session, self.sum));
    }

    fn own_side(&self, port: Port) -> Fingerprint {
        self.sum.minus(self.sides[port].heard)
    }
}
