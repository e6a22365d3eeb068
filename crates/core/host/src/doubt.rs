//! What a controller may not say until it knows again that it has no successor.
//!
//! With standbys, a machine whose clock has stood still wakes with a lease that may have passed to a successor. Its neighbours follow
//! that one, and the devices have its mark. That leaves two ways to do harm. It could answer a neighbour that has
//! restarted, and so forgotten the successor. And news of a session that has waited out the pause could make it call that
//! session failed, although the successor has committed it. Both wait for a renewal that was asked for after the cause arose.
//!
//! Without standbys, the devices are the only evidence of a forgotten successor. So the first waits until they have been read.

use crate::shard::Guard;
use crate::{Host, Tap};
use feederwide_controller::{Action, EventKind};
use feederwide_model::{Instant, Port, SessionId};
use std::collections::BTreeSet;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    /// The neighbour on this port has restarted.
    Restart(Port),
    /// The controller has heard of some session after this one.
    SessionAfter(SessionId),
}

/// One controller's doubts. They last no longer than a lease or a visit, which bounds what is withheld.
#[derive(Default)]
pub(crate) struct Doubts {
    causes: Vec<(Cause, Instant)>,
    withheld: Vec<Action>,
    /// Its newest session at the last poll.
    session: SessionId,
}

impl Doubts {
    /// Notes the controller's newest session. The next heartbeat clears that doubt, long before an ordinary deadline.
    pub fn note_session(&mut self, session: SessionId, now: Instant) {
        let before = std::mem::replace(&mut self.session, session);
        self.causes.extend((session > before).then_some((Cause::SessionAfter(before), now)));
    }

    pub fn note_restart(&mut self, port: Port, now: Instant) {
        self.causes.push((Cause::Restart(port), now));
    }

    /// Whether the report of a failure is waiting.
    pub fn withholds_failure(&self) -> bool {
        self.withheld.iter().any(|action| matches!(action, Action::Report(_)))
    }

    /// Takes out of `actions` what must wait, and puts back what no longer must. Returns whether any doubt remains.
    pub fn sift(&mut self, actions: &mut Vec<Action>, confirmed_at: Instant) -> bool {
        if self.causes.is_empty() {
            return false;
        }
        self.causes.retain(|&(_, since)| confirmed_at <= since);
        actions.splice(..0, self.withheld.drain(..));
        let causes = BTreeSet::from_iter(self.causes.iter().map(|&(cause, _)| cause));
        let must_wait = |action: &mut Action| match action {
            Action::Transmit { port, .. } | Action::HandOver(port) => causes.contains(&Cause::Restart(*port)),
            Action::Report(event) if event.kind == EventKind::Failed => {
                causes.iter().any(|&cause| matches!(cause, Cause::SessionAfter(known) if event.id > known))
            }
            _ => false,
        };
        self.withheld.extend(actions.extract_if(.., must_wait));
        !self.causes.is_empty()
    }
}

impl<T: Tap> Host<T> {
    /// The neighbour on `port` has restarted.
    pub(crate) fn doubt_lease(&mut self, place: usize, port: Port, now: Instant) {
        let bus = &mut self.buses[place];
        if let Some(running) =
            bus.running.as_mut().filter(|_| self.shards[bus.shard].guard == Guard::Standbys)
        {
            running.doubts.note_restart(port, now);
            self.failover.renew_now(bus.config.home, now);
            self.review_due = now;
        }
    }
}
