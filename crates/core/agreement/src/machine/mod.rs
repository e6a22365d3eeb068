//! The state machine that joins the parts: inputs in `hear`, progress in `advance`, messages in `tell`.

mod advance;
mod buffers;
mod catch_up;
mod changeover;
mod hear;
mod holdings;
mod in_place;
mod invariants;
mod legacy;
mod namesakes;
mod refuted;
mod report;
mod rewiring;
mod sides;
mod status;
mod tell;
mod timekeeper;
mod turns;
mod version;

use crate::calendar::{Calendar, Clocks};
use crate::forecasts::Forecasts;
use crate::membership::{Membership, Saved};
use crate::open_sessions::OpenSessions;
use crate::peer::Peer;
use crate::recovery::Recovery;
use crate::switch::Switch;
use crate::timing::{PathDelay, Start};
use crate::topology::Topology;
use crate::votes::Votes;
use crate::{
    Arrival, Assessment, Boot, Commit, CommitRecord, CostGap, Informant, MachineId, Outcomes, Output,
    Payload, Receipt, Record, Request, VoteId,
};
use feederwide_model::{BusId, Fingerprint, Instant, Port, SessionId};
use std::time::Duration;
use timekeeper::Decision;

pub use in_place::Sequel;

/// One bus's share of the protocol, for one incarnation.
///
/// Hand it inputs with [`hear`](Self::hear) and the `on_` and `set_` methods. Call [`poll`](Self::poll) after
/// the boot, after any batch of inputs, and at the time that it last returned.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Agreement<P: Payload> {
    bus: BusId,
    peers: Vec<Peer<P>>,
    topology: Topology,
    has_instant_links: bool,
    recovery: Recovery,
    /// See [`inherit`](Self::inherit).
    inherited: Option<SessionId>,
    membership: Membership,
    machine: Option<MachineId>,
    calendar: Calendar,
    booted_at: Start,
    /// The newest session that the bus heard of before it first knew the tree's time.
    heard_undated: SessionId,
    /// See [`Past::undecided`](crate::open_sessions::Past::undecided).
    undecided: Option<(Informant, SessionId)>,
    /// See [`set_sole`](Self::set_sole).
    sole: Option<Instant>,
    /// See [`set_unsupplied`](Self::set_unsupplied).
    is_unsupplied: bool,
    /// See [`set_lacks_lease`](Self::set_lacks_lease).
    lacks_lease: bool,
    /// See [`set_unseen`](Self::set_unseen).
    is_unseen: bool,
    /// See [`set_lingering`](Self::set_lingering).
    is_lingering: bool,
    /// See [`set_stake`](Self::set_stake).
    stake: u16,
    is_slow_to_release: bool,
    /// See [`set_lacks_disk`](Self::set_lacks_disk).
    lacks_disk: bool,

    /// The newest session heard of, by forecast or from a neighbour.
    session: SessionId,
    /// When this incarnation first heard of it.
    heard_at: Start,
    /// When it began, by this bus's own forecast or by the account of a neighbour that knew of it first.
    own_start: Option<Start>,
    /// The earliest of that and the outer neighbours' accounts.
    start: Option<Start>,
    forecasts: Forecasts,
    /// The session of a vote that was found on the disk and offered again. Its forecast may be yet to come.
    recalled_vote: Option<SessionId>,
    votes: Votes<P::Summary, P::Setpoints>,
    /// How often the session has been [refined](Self::refine).
    refinements: u8,
    /// Why the last attempt to vote came to nothing.
    obstacle: Option<P::Obstacle>,
    /// At the centre: the gap of the last attempt, if that was [safe but unproved](Assessment::Unproved).
    unproved: Option<CostGap>,
    /// What the controller says will stop any vote.
    objection: Option<P::Obstacle>,

    /// The centre's decision to commit. It becomes an outcome when a timekeeper repeats it.
    decision: Option<Decision>,
    outcomes: Outcomes<P::Obstacle>,
    /// The tallest outer neighbour's vote in the newest commit, if this bus has had to be reminded of it.
    onward: Option<VoteId>,
    open_sessions: OpenSessions<P::Obstacle>,
    switch: Switch,
    /// The session that the client has called the fleet's first, or 0.
    first: SessionId,
    /// Whether it has known the age of that.
    has_dated_first: bool,

    commit_record: CommitRecord<P::Summary, P::Setpoints, P::Obstacle>,
    commit_record_unsaved: bool,
    /// The newest commit that is durable here.
    saved_commit: Option<Commit>,
    /// Likewise the newest session that is to be applied.
    saved_applied: SessionId,
    saving: Option<Record<P::Summary, P::Setpoints, P::Obstacle>>,
    receipts: Vec<Receipt>,

    /// Whether an input has arrived since the last poll.
    dirty: bool,
    wake_at: Option<Instant>,
}

impl<P: Payload> Agreement<P> {
    /// Starts an incarnation. The bus does not vote, drive its devices or report until its neighbours have answered,
    /// and it has been [told the time](Self::set_clocks).
    pub fn boot(boot: Boot<P>, now: Instant) -> Self {
        let (mut commit_record, mut votes) = (CommitRecord::default(), Vec::new());
        for record in boot.saved {
            match record {
                Record::Commit(saved) => commit_record = saved,
                Record::Vote(vote) => votes.push(vote),
            }
        }
        // A disk is input too, so what is read back must not be able to break an invariant.
        let committed = commit_record.commit.map(|commit| commit.session);
        commit_record.chosen.take_if(|vote| Some(vote.session) != committed);
        // A bus whose site has changed must release its devices, as if it had never applied anything.
        let has_other_footing =
            commit_record.chosen.as_ref().is_some_and(|vote| vote.footing != boot.footing);
        if has_other_footing || commit_record.is_before(boot.revision) {
            commit_record.applied = SessionId(0);
        }
        let votes = Votes::restore(votes, boot.footing, boot.entropy, boot.rate);
        // A bus applies only what all its neighbours have made way for.
        let released = commit_record.chosen.as_ref().map_or(SessionId(0), |_| commit_record.applied);
        let peer = |bus: &BusId| Peer { released, ..Peer::new(*bus, boot.same_shard.contains(bus)) };
        let newer_vote = votes.latest().filter(|vote| Some(vote.session) > committed);
        let mut outcomes = Outcomes { commit: commit_record.commit, ..Outcomes::default() };
        outcomes.add_failure(commit_record.failure);
        // A saved failure must not pass for that of whichever tree a neighbour is in.
        let saved_tree = commit_record.tree.filter(|_| outcomes.newest() > SessionId(0));
        // A commit without its own vote may be another tree's.
        let own_tree = commit_record.tree.filter(|_| committed.is_none() || commit_record.chosen.is_some());
        let disk = Saved {
            tree: newer_vote.map(|vote| vote.tree).or(own_tree),
            has_vote: commit_record.chosen.is_some() || votes.latest().is_some(),
            names_a_tree: commit_record.tree.is_some(),
            committed: commit_record.commit.map_or(SessionId(0), |commit| commit.session),
        };
        let membership = Membership {
            view: boot.site,
            version: newer_vote.map(|vote| vote.tree).or(saved_tree),
            revision: boot.revision,
            disk,
            ..Membership::default()
        };
        let mut agreement = Self {
            bus: boot.bus,
            peers: boot.neighbours.iter().map(peer).collect(),
            topology: Topology::default(),
            has_instant_links: boot.has_instant_links,
            recovery: Recovery::CatchingUp,
            inherited: None,
            membership,
            machine: None,
            calendar: Calendar::new(Clocks::default(), Start::at(now), false, now),
            booted_at: Start::at(now),
            heard_undated: SessionId(0),
            undecided: None,
            sole: None,
            is_unsupplied: false,
            lacks_lease: false,
            is_unseen: false,
            is_lingering: false,
            stake: 0,
            is_slow_to_release: false,
            lacks_disk: false,
            session: SessionId(0),
            heard_at: Start::at(now),
            own_start: None,
            start: None,
            forecasts: Forecasts { trees: boot.trees, ..Forecasts::default() },
            recalled_vote: None,
            votes,
            refinements: 0,
            obstacle: None,
            unproved: None,
            objection: None,
            decision: None,
            outcomes,
            onward: None,
            open_sessions: OpenSessions::new(),
            switch: Switch::restore(commit_record.applied),
            first: SessionId(0),
            has_dated_first: false,
            saved_applied: commit_record.applied,
            saved_commit: commit_record.commit,
            commit_record,
            commit_record_unsaved: false,
            saving: None,
            receipts: Vec::new(),
            dirty: true,
            wake_at: None,
        };
        let real = match boot.forecast {
            Some((session, Arrival::Real(_))) => session,
            _ => SessionId(0),
        };
        agreement.forecasts.real.insert(real);
        let mut sessions = [agreement.votes.session(), real, outcomes.newest()];
        sessions.sort_unstable();
        sessions.into_iter().for_each(|session| agreement.hear_of(session, now));
        match boot.forecast {
            Some((_, Arrival::Real(issued))) => {
                agreement.open_sessions.receive(real, &agreement.forecasts.trees, issued)
            }
            Some((session, Arrival::Provisional(issued))) => agreement.take_provisional(now, session, issued),
            None => {}
        }
        agreement
    }

    /// Does all that is due, and returns when to be polled again if no input comes first.
    ///
    /// `certify` is asked at most once, and only for the session of the newest forecast.
    pub fn poll(
        &mut self,
        now: Instant,
        certify: impl FnOnce(Request<'_, P::Summary>) -> Assessment<P>,
        out: &mut Vec<Output<P>>,
    ) -> Option<Instant> {
        if std::mem::take(&mut self.dirty) || self.wake_at.is_some_and(|wake_at| wake_at <= now) {
            self.advance(now, certify, out);
            self.votes.end_turn_if_done(self.session);
            self.tell(now, out);
            self.wake_at = self.next_wake(now);
            self.assert_invariants();
        }
        self.wake_at
    }

    /// Whether every neighbour has answered since the boot.
    pub fn is_caught_up(&self) -> bool {
        self.recovery.is_caught_up()
    }

    /// The newest session that this bus has heard of.
    pub fn session(&self) -> SessionId {
        self.session
    }

    /// The session that this incarnation last told the devices to follow, or 0.
    pub fn ordered(&self) -> SessionId {
        self.switch.ordered()
    }

    /// The newest session that this bus knows to be committed.
    pub fn committed(&self) -> SessionId {
        self.outcomes.committed()
    }

    /// When this incarnation first heard of that session. It has voted in no other since.
    pub fn heard_at(&self) -> Instant {
        self.heard_at.after(Duration::ZERO)
    }

    /// Whether the newest session is under way, and this bus has had no forecast with its number.
    pub fn awaits_forecast(&self, now: Instant) -> bool {
        self.forecasts.solving() < self.session
            && self.is_caught_up()
            && self.is_open(now)
            && self.forecasts.real.iter().all(|other| other.number() != self.session.number())
    }

    /// When that session reaches this `age`, if the bus knows when it began.
    pub fn time_at_age(&self, age: Duration) -> Option<Instant> {
        Some(self.start?.after(age))
    }

    /// Whether votes in that session can no longer change its outcome.
    pub fn is_session_over(&self) -> bool {
        self.outcomes.is_over(self.session)
    }

    /// The port towards the centre; `None` at the centre, and while catching up.
    pub fn inward(&self) -> Option<Port> {
        self.topology.inward().filter(|_| self.is_caught_up())
    }

    /// By how many slow hops the longest path from the centre over this link falls short of the tree's radius.
    ///
    /// Votes and decisions on a link without slack hold up the whole session. It is 0 until known.
    pub fn slack(&self, port: Port) -> u16 {
        let subtree = self.peers[port].subtree.filter(|_| self.is_caught_up());
        subtree.map_or(0, |subtree| self.topology.slack(port, subtree.slow_height))
    }

    /// About the slow hops on the tree's slowest path, once that is known.
    pub fn diameter(&self) -> Option<u16> {
        self.is_caught_up().then(|| self.topology.diameter())
    }

    /// Those from this bus to the centre, likewise.
    pub fn hops_to_centre(&self) -> Option<u16> {
        self.is_caught_up().then(|| self.topology.hops_to_centre())
    }

    /// The trees that the forecast being solved is meant for.
    pub fn trees(&self) -> &[Fingerprint] {
        &self.forecasts.trees
    }

    /// Whether this bus decides for its tree.
    pub fn is_centre(&self) -> bool {
        self.is_caught_up() && self.topology.inward().is_none()
    }

    fn peers_except(&self, excluded: Option<Port>) -> impl Iterator<Item = &Peer<P>> + Clone {
        self.peers.iter().enumerate().filter(move |&(port, _)| Some(port) != excluded).map(|(_, peer)| peer)
    }

    fn outer_peers(&self) -> impl Iterator<Item = &Peer<P>> {
        self.peers_except(self.topology.inward())
    }

    /// The path delay of the slowest path outward.
    fn path_delay(&self) -> PathDelay {
        let paths = self.outer_peers().map(|peer| PathDelay::over(&peer.link, peer.path_delay));
        PathDelay::longest(paths)
    }
}
