//! With standbys: what a controller may not say until its lease has been confirmed again.
//!
//! A machine whose clock has stood still wakes with a lease that may have passed to a successor. Its neighbours follow
//! that one, and the devices have its mark. That leaves two ways to do harm. It could answer a neighbour that has
//! restarted, and so forgotten the successor. And a forecast that has waited out the pause could make it call a session
//! failed which the successor has committed. Both wait for a renewal that was asked for after the cause arose.

use crate::shard::Guard;
use crate::{Host, Tap};
use feederwide_controller::{Action, EventKind};
use feederwide_model::{Instant, Port, Session};

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Cause {
    /// The neighbour on this port has restarted.
    Restart(Port),
    /// The forecast of this session has come so late that its deadline could pass before the lease does.
    LateForecast(Session),
}

/// One controller's doubts. They last no longer than a lease, which bounds what is withheld.
#[derive(Default)]
pub(crate) struct Doubts {
    causes: Vec<(Cause, Instant)>,
    withheld: Vec<Action>,
}

impl Doubts {
    /// Takes out of `actions` what must wait, and puts back what no longer must. Returns whether any doubt remains.
    pub fn sift(&mut self, actions: &mut Vec<Action>, confirmed_at: Instant) -> bool {
        if self.causes.is_empty() {
            return false;
        }
        self.causes.retain(|&(_, since)| confirmed_at <= since);
        actions.splice(..0, self.withheld.drain(..));
        let must_wait = |action: &mut Action| {
            let cause = match action {
                Action::Transmit { port, .. } => Cause::Restart(*port),
                Action::Report(event) if event.kind == EventKind::Failed => {
                    Cause::LateForecast(event.session)
                }
                _ => return false,
            };
            self.causes.iter().any(|&(known, _)| known == cause)
        };
        self.withheld.extend(actions.extract_if(.., must_wait));
        !self.causes.is_empty()
    }
}

impl<T: Tap> Host<T> {
    pub(crate) fn doubt_lease(&mut self, place: usize, cause: Cause, now: Instant) {
        let bus = &mut self.buses[place];
        if let Some(running) =
            bus.running.as_mut().filter(|_| self.shards[bus.shard].guard == Guard::Standbys)
        {
            running.doubts.causes.push((cause, now));
            self.failover.renew_now(bus.config.home, now);
            self.review_due = now;
        }
    }
}
