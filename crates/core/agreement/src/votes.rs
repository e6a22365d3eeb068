//! A bus's own votes, and when to cast the next.
//!
//! There are no rounds. A bus votes at once when news arrives on its longest path, so that it crosses the tree
//! without waiting for a tick, and takes along whatever its other outer neighbours said last. Lesser changes wait
//! for an interval that grows with the session's age, and with the time that a side branch has to spare.

use crate::timing::Start;
use crate::{OfferedVote, SLOTS};
use feederwide_model::{BusId, Fingerprint, Instant, SessionId};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::time::Duration;

/// Names one of a bus's votes. Each incarnation counts on from a random number, so incarnations do not share names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct VoteId(pub u32);

impl fmt::Display for VoteId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A vote as the next bus inward remembers it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct VoteRef {
    /// The vote.
    pub id: VoteId,
    /// The vote of the voter's tallest outer neighbour that it stands on. If the voter loses its disk, this copy
    /// still takes a commit to most of the buses beyond.
    pub onward: Option<VoteId>,
}

/// A bus's setpoints, frozen together with one vote of each outer neighbour.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Vote<S, V> {
    /// The session voted in.
    pub session: SessionId,
    /// The version of the tree that it is for.
    pub tree: Fingerprint,
    /// The bus's [footing](crate::Boot::footing). The setpoints mean nothing to a bus whose line, neighbours or devices
    /// have changed, or that drives its devices now and only advised then.
    pub footing: Fingerprint,
    /// This vote.
    pub id: VoteId,
    /// Its slot on the disk, which is also its place among the session's votes.
    pub slot: u16,
    /// The outer neighbours' votes that it stands on, in the order of their bus numbers.
    pub used: Vec<(BusId, VoteRef)>,
    /// The next bus inward, which is the only other neighbour. The centre has none.
    pub inward: Option<BusId>,
    /// The last commit before this session, if the bus was sure that none could come between. It is 0 in a tree that seemed new.
    pub follows: Option<SessionId>,
    /// What the devices are to do if it is committed.
    pub setpoints: V,
    /// Whether it is the centre's vote, and so a decision to commit.
    pub is_decision: bool,
    /// What the next bus inward is told. The centre has none. Nor has a standby's copy of a vote, which can therefore
    /// be applied, but not offered again. The same goes for the record of a vote that stays in its process.
    pub summary: Option<S>,
}

impl<S, V> Vote<S, V> {
    /// Whether `bus` was a neighbour at the time.
    pub(crate) fn was_next_to(&self, bus: BusId) -> bool {
        self.inward == Some(bus) || self.vote_of(bus).is_some()
    }

    /// The vote of `neighbour` that this one stands on.
    pub fn vote_of(&self, neighbour: BusId) -> Option<VoteRef> {
        let place = self.used.binary_search_by_key(&neighbour, |&(bus, _)| bus).ok()?;
        Some(self.used[place].1)
    }
}

/// How often a bus votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct VoteRate {
    /// The interval between votes in a young session, and between attempts that come to nothing.
    pub shortest: Duration,
    /// The interval between votes in an old session, on the tree's longest paths.
    pub longest: Duration,
    /// The number of votes that a session may have at once.
    pub burst: u16,
    /// Each vote beyond those needs the session to be this much older, so that the slots last to the deadline.
    pub refill: Duration,
    /// A vote is taken to need between these times for a hop: one sync of a disk, and one crossing of a usual link.
    pub hop: [Duration; 2],
}

impl Default for VoteRate {
    fn default() -> Self {
        Self {
            shortest: Duration::from_millis(20),
            longest: Duration::from_millis(500),
            burst: 55,
            refill: Duration::from_millis(300),
            hop: [Duration::from_millis(2), Duration::from_millis(60)],
        }
    }
}

impl VoteRate {
    /// The time to spare on a side branch that is `slack` hops short of the longest path, if all links have this `delay`.
    /// A vote that it casts at that age gets to the centre together with the first of the longest path.
    pub(crate) fn spare_time(&self, slack: u16, delay: Duration) -> Duration {
        delay.clamp(self.hop[0], self.hop[1]) * slack.into()
    }

    /// Waiting an eighth of the time already spent costs a session at most that share.
    /// Votes within the `spare` time would only replace each other, so most of what is left of that is let pass.
    fn interval(&self, age: Duration, spare: Duration) -> Duration {
        (age / 8).clamp(self.shortest, self.longest + spare / 10).max(spare.saturating_sub(age) * 2 / 3)
    }
}

/// How much has changed since a bus last tried to vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Change {
    None,
    /// The bus's own setpoints.
    Own,
    /// The vote of an outer neighbour other than the tallest.
    Lateral,
    /// The vote of the tallest outer neighbour.
    Tallest,
}

/// Whether a bus may vote. The buses of a block take turns, from the outermost inward, so that each votes once for all that has changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Turn {
    /// It is in no block, and goes by its own timers.
    Any,
    Waiting,
    /// That lasts until it has a vote on offer, and no change to put in another.
    Own,
}

/// The durable votes of the newest session that this bus has voted in.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Votes<S, V> {
    /// In the order they were cast.
    cast: Vec<Vote<S, V>>,
    /// Whether the last of them is on offer to the next bus inward.
    standing: bool,
    footing: Fingerprint,
    first_id: VoteId,
    next_id: VoteId,
    pub change: Change,
    pub turn: Turn,
    /// When the bus last tried to vote in this session, and whether it did.
    attempt: Option<(Instant, bool)>,
    pub rate: VoteRate,
}

impl<S: Clone, V> Votes<S, V> {
    /// Keeps the newest session among the `saved` votes. Older ones linger in slots that it has not reused.
    pub fn restore(mut saved: Vec<Vote<S, V>>, footing: Fingerprint, entropy: u32, rate: VoteRate) -> Self {
        let newest = saved.iter().map(|vote| vote.session).max();
        saved.retain(|vote| Some(vote.session) == newest);
        saved.sort_by_key(|vote| vote.slot);
        Self {
            standing: saved.last().is_none_or(|vote| vote.footing == footing),
            cast: saved,
            footing,
            first_id: VoteId(entropy),
            next_id: VoteId(entropy),
            change: Change::Own,
            turn: Turn::Any,
            attempt: None,
            rate,
        }
    }

    /// The newest session voted in, or 0.
    pub fn session(&self) -> SessionId {
        self.latest().map_or(SessionId(0), |vote| vote.session)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Vote<S, V>> {
        self.cast.iter()
    }

    pub fn latest(&self) -> Option<&Vote<S, V>> {
        self.cast.last()
    }

    /// The bus's footing, as it is now.
    pub fn footing(&self) -> Fingerprint {
        self.footing
    }

    pub fn count(&self, session: SessionId) -> usize {
        if self.session() == session { self.cast.len() } else { 0 }
    }

    /// Whether this incarnation has drawn up the vote with this `id`.
    pub fn has_drafted(&self, id: VoteId) -> bool {
        id.0.wrapping_sub(self.first_id.0) < self.next_id.0.wrapping_sub(self.first_id.0)
    }

    pub fn find(&self, session: SessionId, id: VoteId) -> Option<&Vote<S, V>> {
        self.cast.iter().rfind(|vote| vote.session == session && vote.id == id)
    }

    /// The vote on offer in `session`, from a bus with this `tallest` outer neighbour.
    pub fn offered_vote(&self, session: SessionId, tallest: Option<BusId>) -> Option<OfferedVote<S>> {
        let vote = self.latest().filter(|vote| self.standing && vote.session == session)?;
        let onward = tallest.and_then(|bus| vote.vote_of(bus)).map(|cited| cited.id);
        Some(OfferedVote { vote: VoteRef { id: vote.id, onward }, summary: vote.summary.clone()? })
    }

    /// Takes the latest vote off offer. It is kept, since it may have been committed already.
    pub fn withdraw(&mut self) {
        self.standing = false;
    }

    pub fn begin_session(&mut self) {
        (self.change, self.attempt) = (Change::Own, None);
        if self.turn == Turn::Own {
            self.turn = Turn::Waiting;
        }
    }

    /// Returns whether this is more than was known.
    pub fn note(&mut self, change: Change) -> bool {
        let more = change > self.change;
        self.change = self.change.max(change);
        more
    }

    /// When to try next in `session`, unless nothing has changed or the slots are used up.
    pub fn due(&self, session: SessionId, start: Start, is_leaf: bool, spare: Duration) -> Option<Instant> {
        let slot = self.next_slot(session);
        if self.change == Change::None || self.turn == Turn::Waiting || slot >= SLOTS {
            return None;
        }
        let affordable = self.affordable_at(session, start, 0);
        let Some((tried, voted)) = self.attempt else { return Some(affordable) };
        let wait = match (self.change, voted && self.standing) {
            (Change::Tallest, _) | (Change::Lateral, false) => Duration::ZERO,
            (_, false) => self.rate.shortest,
            (_, true) if self.turn == Turn::Own => Duration::ZERO,
            (_, true) if is_leaf => self.rate.interval(start.age(tried), spare),
            // Longer than a leaf's, so that votes passing through are not doubled by votes just ahead of them.
            (_, true) => self.rate.interval(start.age(tried), spare) * 3 / 2,
        };
        Some(affordable.max(tried + wait))
    }

    /// From when the [refill](VoteRate::refill) covers the next vote in `session`, and so many `more`.
    pub fn affordable_at(&self, session: SessionId, start: Start, more: u16) -> Instant {
        let slot = self.next_slot(session).saturating_add(more);
        start.after(self.rate.refill * slot.saturating_sub(self.rate.burst).into())
    }

    /// Ends its turn, unless it has yet to put a vote on offer in `session`, or a change in a vote.
    pub fn end_turn_if_done(&mut self, session: SessionId) {
        if self.turn == Turn::Own && self.change == Change::None && self.standing && self.session() == session
        {
            self.turn = Turn::Waiting;
        }
    }

    /// Whether the session's last attempt came to nothing.
    pub fn has_abstained(&self) -> bool {
        matches!(self.attempt, Some((_, false)))
    }

    /// Notes an attempt that came to nothing.
    pub fn abstain(&mut self, now: Instant) {
        (self.change, self.attempt) = (Change::None, Some((now, false)));
    }

    /// Draws up a vote, which counts once it has been saved and [added](Self::add).
    pub fn draft(
        &mut self,
        now: Instant,
        session: SessionId,
        tree: Fingerprint,
        (mut used, inward): (Vec<(BusId, VoteRef)>, Option<BusId>),
        setpoints: V,
        summary: Option<S>,
    ) -> Vote<S, V> {
        let id = self.next_id;
        self.next_id = VoteId(id.0.wrapping_add(1));
        (self.change, self.attempt) = (Change::None, Some((now, true)));
        used.sort_unstable();
        let slot = self.next_slot(session);
        assert!((1..SLOTS).contains(&slot), "a vote has a slot, and it is not that of the commit record");
        let is_decision = summary.is_none();
        let (footing, follows) = (self.footing, None);
        Vote { session, tree, footing, id, slot, used, inward, follows, setpoints, is_decision, summary }
    }

    pub fn add(&mut self, vote: Vote<S, V>) {
        assert!(vote.session >= self.session(), "a bus never votes in an older session than before");
        assert_eq!(vote.slot, self.next_slot(vote.session), "no vote overwrites another of its session");
        if vote.session != self.session() {
            self.cast = Vec::new();
        }
        // Only the latest is ever offered.
        if let Some(former) = self.cast.last_mut() {
            former.summary = None;
        }
        self.cast.reserve_exact(1);
        self.cast.push(vote);
        self.standing = true;
    }

    fn next_slot(&self, session: SessionId) -> u16 {
        self.latest().filter(|vote| vote.session == session).map_or(1, |vote| vote.slot.saturating_add(1))
    }
}
