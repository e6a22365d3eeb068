//! Changes the devices over from one committed session to the next.
//!
//! Two neighbours cannot switch at one instant over a lossy link. So each first *releases* its old setpoints,
//! and applies the new ones only when every neighbour has said that it has released too. In between, a bus
//! applies no session at all, and neighbours never apply different ones.
//!
//! A bus that has released for a session once never needs to again: whatever its devices hold is of that session or a
//! later one. So a restarted bus leaves them as they are, if its disk or a neighbour says that it has. All the buses of a
//! machine can lose their disks together, and so each link also tells when the whole side behind it has released.

use crate::{Commit, Event, Order, Output, Payload, Receipt, RecoveryReply, Vote};
use feederwide_model::{Fingerprint, SessionId};

/// How far the devices have got. The sessions only ever rise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Switch {
    /// The devices have confirmed that they follow nothing older than this.
    released: SessionId,
    /// Whether an order to release awaits confirmation.
    releasing: bool,
    /// Whether this incarnation has given one at all.
    has_released: bool,
    /// Whether it has given one for want of supply, and applied nothing since.
    has_abandoned: bool,
    /// This incarnation has told the devices to follow this session.
    ordered: SessionId,
    /// They have confirmed this one, or a former incarnation has applied it.
    confirmed: SessionId,
    /// By the neighbours' account, a former incarnation has released for this.
    recalled: SessionId,
    /// Likewise all the buses round it, if they were in this tree.
    recalled_of_side: (SessionId, Fingerprint),
    /// The newest commit that the bus had heard of when it caught up. A former incarnation may have heard of it too.
    doubted: SessionId,
}

impl Switch {
    /// Devices carry on through a restart, so they need no release for what they had `applied`. But the disk may be
    /// old, so that session is not taken to be in force until this incarnation has ordered it again.
    pub fn restore(applied: SessionId) -> Self {
        Self { released: applied, confirmed: applied, ..Self::default() }
    }

    /// Takes what a neighbour knows of the releases of former incarnations.
    pub fn recall(&mut self, reply: RecoveryReply) {
        self.recalled = self.recalled.max(reply.released);
        self.recalled_of_side = self.recalled_of_side.max(reply.side_released);
    }

    /// Whether that includes a release for `commit`, which this incarnation has not made.
    ///
    /// The commit's `tree` is given if this bus is known to have been in it.
    pub fn recalls(&self, commit: Commit, tree: Option<Fingerprint>) -> bool {
        let is_recalled = self.recalled == commit.session
            || tree.is_some_and(|tree| self.recalled_of_side == (commit.session, tree));
        is_recalled && !self.makes_way_for(commit.session)
    }

    /// Takes such a release for its own.
    pub fn inherit(&mut self, commit: Commit) {
        self.released = commit.session;
    }

    pub fn doubt(&mut self, session: SessionId) {
        self.doubted = session;
    }

    pub fn doubted(&self) -> SessionId {
        self.doubted
    }

    /// Whether the devices have been told to make way for `session`, or never need to be.
    pub fn makes_way_for(&self, session: SessionId) -> bool {
        self.releasing || self.released >= session
    }

    pub fn released(&self) -> SessionId {
        self.released
    }

    pub fn ordered(&self) -> SessionId {
        self.ordered
    }

    /// The session that this incarnation has told the devices to follow, unless they have released it.
    pub fn applying(&self) -> Option<SessionId> {
        (self.ordered == self.released && self.ordered > SessionId(0) && !self.has_abandoned)
            .then_some(self.ordered)
    }

    /// Drops whatever the devices hold, although no commit needs that.
    pub fn abandon<P: Payload>(&mut self, out: &mut Vec<Output<P>>) {
        if !std::mem::replace(&mut self.has_abandoned, true) && !std::mem::replace(&mut self.releasing, true)
        {
            out.push(Output::Command { receipt: Receipt::Released(None), order: Order::Release });
        }
    }

    pub fn has_abandoned(&self) -> bool {
        self.has_abandoned
    }

    /// Makes way for `commit`, which must be durable here. Without one, it only drops what former incarnations have left.
    pub fn release<P: Payload>(&mut self, commit: Option<Commit>, out: &mut Vec<Output<P>>) {
        if !commit.map_or(self.has_released, |commit| self.makes_way_for(commit.session)) {
            (self.releasing, self.has_released) = (true, true);
            out.push(Output::Command { receipt: Receipt::Released(commit), order: Order::Release });
        }
    }

    pub fn on_released(&mut self, session: SessionId) {
        self.released = self.released.max(session);
        self.releasing = false;
    }

    /// Whether `commit` is yet to be applied, and this bus and all its `neighbours` have released for it.
    pub fn is_due(&self, commit: Commit, neighbours: impl Iterator<Item = SessionId>) -> bool {
        self.ordered < commit.session
            && !self.releasing
            && neighbours.chain([self.released]).all(|released| released == commit.session)
    }

    /// Applies this bus's `vote` in a `commit` that [is due](Self::is_due).
    pub fn apply<P: Payload>(
        &mut self,
        commit: Commit,
        vote: &Vote<P::Summary, P::Setpoints>,
        out: &mut Vec<Output<P>>,
    ) {
        let session = commit.session;
        assert_eq!(vote.session, session, "a bus applies its vote in the committed session");
        assert_eq!(self.released, session, "devices follow no session that they have not made way for");
        (self.ordered, self.has_abandoned) = (session, false);
        out.push(Output::Report(Event::Applied { commit, vote: vote.id, setpoints: vote.setpoints.clone() }));
        let order = Order::Apply { session, setpoints: vote.setpoints.clone() };
        out.push(Output::Command { receipt: Receipt::Applied(session), order });
    }

    pub fn on_applied(&mut self, session: SessionId) {
        self.confirmed = self.confirmed.max(session);
    }

    pub fn confirmed(&self) -> SessionId {
        self.confirmed
    }
}
