//! Which limits a bus offers its connections. They take no part in the changeover, so that waits for nobody.

use super::{Basis, Voting};
use crate::{Action, Cause};
use feederwide_agreement::Failure;
use feederwide_model::Allotment;

impl Voting {
    /// Those of the newest commit. If a later session has failed for a limit of the network that left these no room, they get
    /// their floors where that relieves it.
    pub(super) fn offer_limits(&mut self, Basis { site, iteration, .. }: Basis, out: &mut Vec<Action>) {
        if !iteration.devices().has_connections() || !self.agreement.is_caught_up() {
            return;
        }
        let committed = self.agreement.committed();
        if let Some(Failure { session, reason }) = self.agreement.failure()
            && (session, Cause::from(reason)) == (iteration.session(), Cause::Limit)
            && session > committed
            && iteration.devices().have_limits_given_way()
            && self.refuted_by.replace(session) != Some(session)
        {
            self.refuted.extend(iteration.straining_devices(site).map(|device| (device, committed)));
        }
        self.refuted.retain(|_, own| *own == committed);
        let part = self.agreement.own_part();
        let offered = Some((committed, part.map(|(commit, _)| commit.candidate), self.refuted.len()));
        if std::mem::replace(&mut self.offered, offered) != offered {
            let allotments = part.iter().flat_map(|(_, plan)| &plan.allotments);
            // An order may have left less than the floors.
            let stands = |one: &&Allotment| {
                !self.refuted.contains_key(&one.device)
                    || site
                        .devices
                        .get(one.device)
                        .is_some_and(|it| it.floors().max(one.limits) != one.limits)
            };
            let limits = allotments.filter(stands).map(|one| (one.device, one.limits));
            out.push(Action::Limit(committed.number(), limits.collect()));
        }
    }
}
