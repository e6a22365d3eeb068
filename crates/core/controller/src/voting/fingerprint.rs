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
//! 3. If the forecast names the trees that it is for, a bus votes on no other. So a tree commits nothing while a host in
//!    it still runs an old bundle, even if all the links are up.

use super::Objection;
use crate::store::encode;
use feederwide_link::Link;
use feederwide_model::{Port, Session, Site};
use serde::{Deserialize, Serialize};

/// A hash of some buses' sites. It is the sum of their own hashes, so it can be added up along a tree in any order.
///
/// It guards against mistakes and not against lies, so four bytes are enough.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Fingerprint(pub u32);

impl Fingerprint {
    /// Of one bus, with its line, its neighbours and its devices.
    pub fn of(site: &Site) -> Self {
        let hash = blake3::hash(&encode(site, Vec::new()));
        Self(u32::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index])))
    }

    /// Of these buses and the other ones together.
    pub fn plus(self, other: Self) -> Self {
        Self(self.0.wrapping_add(other.0))
    }

    fn minus(self, other: Self) -> Self {
        Self(self.0.wrapping_sub(other.0))
    }
}

/// What one bus knows of its tree's fingerprint.
#[derive(Clone, Debug)]
pub(super) struct TreeView {
    /// Of the bus itself, and of every side that has been heard.
    sum: Fingerprint,
    sides: Vec<Side>,
    /// The newest session that the bus has voted in, and on what.
    voted: Option<(Session, Fingerprint)>,
    /// The trees that a session's forecast is for.
    expected: Option<(Session, Vec<Fingerprint>)>,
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
        Self { sum: Fingerprint::of(site), sides, voted, expected: None }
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

    pub fn expect(&mut self, session: Session, trees: Vec<Fingerprint>) {
        self.expected = Some((session, trees));
    }

    /// Why the bus may not vote on this tree in `session`.
    pub fn objection(&self, session: Session) -> Option<Objection> {
        let is_unexpected =
            self.expected.as_ref().is_some_and(|(of, trees)| *of == session && !trees.contains(&self.sum));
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
