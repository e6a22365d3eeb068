//! Tells devices that have put off their release whether they may take the next setpoints in place of the old.

use super::Voting;
use super::report::committed;
use crate::{Action, EventKind, Ticket};
use feederwide_agreement::{Receipt, Sequel};
use feederwide_model::Instant;
use feederwide_model::timings::{DEADLINE, LEAST_COMMIT_LEAD};

#[derive(Clone, Copy, Debug)]
pub(super) struct PutOff {
    ticket: Ticket,
    receipt: Receipt,
    /// What the devices have been told. Only a [`Sequel::Release`] can follow that.
    told: Option<Sequel>,
}

impl Voting {
    pub fn on_put_off(&mut self, ticket: Ticket, receipt: Receipt, stake: u16) {
        self.put_off = Some(PutOff { ticket, receipt, told: None });
        self.agreement.set_stake(stake);
    }

    /// The save or order with this `ticket` is done.
    pub fn end_put_off(&mut self, ticket: Ticket) {
        if self.put_off.take_if(|put_off| put_off.ticket == ticket).is_some() {
            self.agreement.set_stake(0);
        }
    }

    pub(super) fn review_put_off(&mut self, now: Instant, out: &mut Vec<Action>) {
        let Some(PutOff { ticket, receipt, told }) = self.put_off else { return };
        // The centre's lead time allows for no wait.
        let is_late = self.agreement.time_at_age(DEADLINE - LEAST_COMMIT_LEAD).is_some_and(|at| at <= now);
        let sequel = match (self.agreement.sequel(receipt), told) {
            (Some(Sequel::Release), None | Some(Sequel::InPlace(_) | Sequel::GoFirst)) => Sequel::Release,
            (Some(sequel), None) => sequel,
            (None, None) if is_late => Sequel::GoFirst,
            _ => return,
        };
        self.put_off = Some(PutOff { ticket, receipt, told: Some(sequel) });
        if let (Sequel::InPlace(_), Some((commit, vote))) = (sequel, self.agreement.applicable()) {
            out.push(Action::Report(committed(EventKind::Overwrite, commit, Some(vote))));
        } else {
            self.agreement.set_stake(0);
        }
        out.push(Action::Sequel(ticket, sequel));
    }
}
