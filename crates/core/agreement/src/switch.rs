//! Changes the devices over from one committed session to the next.
//!
//! Two neighbours cannot switch at one instant over a lossy link. So each first *releases* its old setpoints,
//! and applies the new ones only when every neighbour has said that it has released too. In between, a bus
//! applies no session at all, and neighbours never apply different ones.

use crate::{Commit, Event, Order, Output, Payload, Receipt, Vote};
use feederwide_model::SessionId;

/// How far the devices have got. Both sessions only ever rise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Switch {
    /// The devices have confirmed that they follow nothing older than this.
    released: SessionId,
    /// Whether an order to release awaits confirmation.
    releasing: bool,
    /// This incarnation has told the devices to follow this session.
    ordered: SessionId,
}

impl Switch {
    /// Devices carry on through a restart, so they need no release for what they had `applied`. But the disk may be
    /// old, so that session is not taken to be in force until this incarnation has ordered it again.
    pub fn restore(applied: SessionId) -> Self {
        Self { released: applied, releasing: false, ordered: SessionId(0) }
    }

    pub fn released(&self) -> SessionId {
        self.released
    }

    pub fn ordered(&self) -> SessionId {
        self.ordered
    }

    /// The session that this incarnation has told the devices to follow, unless they have released it.
    pub fn applying(&self) -> Option<SessionId> {
        (self.ordered == self.released && self.ordered > SessionId(0)).then_some(self.ordered)
    }

    /// Makes way for `commit`, which must be durable here.
    pub fn release<P: Payload>(&mut self, commit: Commit, out: &mut Vec<Output<P>>) {
        if self.released < commit.session && !self.releasing {
            self.releasing = true;
            out.push(Output::Command { receipt: Receipt::Released(commit), order: Order::Release });
        }
    }

    pub fn on_released(&mut self, session: SessionId) {
        self.released = self.released.max(session);
        self.releasing = false;
    }

    /// Applies this bus's `vote` in `commit`, if it and all its `neighbours` have released.
    pub fn apply<P: Payload>(
        &mut self,
        commit: Commit,
        vote: &Vote<P::Summary, P::Setpoints>,
        mut neighbours: impl Iterator<Item = SessionId>,
        out: &mut Vec<Output<P>>,
    ) {
        let session = commit.session;
        assert_eq!(vote.session, session, "a bus applies its vote in the committed session");
        assert!(self.ordered <= self.released, "devices follow no session that they have not made way for");
        if self.released == session
            && self.ordered < session
            && neighbours.all(|released| released == session)
        {
            self.ordered = session;
            out.push(Output::Report(Event::Applied {
                commit,
                vote: vote.id,
                setpoints: vote.setpoints.clone(),
            }));
            let order = Order::Apply { session, setpoints: vote.setpoints.clone() };
            out.push(Output::Command { receipt: Receipt::Applied(session), order });
        }
    }
}
