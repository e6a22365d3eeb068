//! How the iteration follows what its connections hold, and has them [give way](crate::strategy::Narrower).

use super::Iteration;
use crate::pace::Urgency;
use crate::voting::Dispatch;
use feederwide_agreement::Agreement;
use feederwide_model::{Bid, Instant, Narrowing, Port, SessionId, Site};

impl Iteration {
    /// Takes the limits of the newest commit from the `agreement`.
    pub fn review_connections(&mut self, site: &Site, agreement: &Agreement<Dispatch>) {
        if !self.devices.has_connections() {
            return;
        }
        let allotments = agreement.own_part().map_or(&[][..], |(_, plan)| &plan.allotments);
        // A tree that has lost every disk has no commit either.
        let may_have_commit = agreement.committed() > SessionId(0) || agreement.presumably_holds().is_none();
        let is_open = agreement.committed() < self.session;
        let is_other_tree =
            std::mem::replace(&mut self.devices.hears_of_narrowing, self.strategy.takes_advice)
                != self.strategy.takes_advice;
        if self.devices.set_committed(allotments, may_have_commit, is_open) || (is_other_tree && is_open) {
            self.pose_again(site);
        }
    }

    /// Takes any step that is due in an open session, and asks for one if it `has_stepped`. Returns when to come back.
    pub(super) fn narrow(
        &mut self,
        site: &Site,
        has_stepped: bool,
        urgency: Urgency,
        now: Instant,
    ) -> Option<Instant> {
        if urgency != Urgency::SessionOpen || !self.knows_of_connections() {
            return None;
        }
        let (can_narrow, is_infeasible) = (self.can_narrow(), self.solver.miss().is_some());
        let lacks = self.solver.lacks_room().map(|lacks| lacks && has_stepped);
        let has_asked = self.narrower.ask(site, lacks, can_narrow, is_infeasible);
        let crossing = self.strategy.time.crossing.unwrap_or_default();
        // A hurried vote waits for no further step.
        let is_too_late = self.devices.narrowing > 0 && self.solver.approach().is_hurried();
        if is_too_late || self.must_declare_former_limits(site) {
            self.narrower.take_last_step();
        }
        if let Some(steps) = self.narrower.take_steps(site, has_asked, crossing, now) {
            self.devices.narrowing = steps;
            self.needs_step = true;
            if self.devices.has_connections() {
                self.pose_again(site);
            }
        }
        if has_asked {
            self.needs_step = true;
            self.note_withdrawn_guess(now);
        }
        if self.narrower.take_answer(now) {
            self.solver.reclaim_room();
            self.needs_step = true;
        }
        self.narrower.answered_at()
    }

    pub(super) fn narrowing_for(&self, site: &Site, port: Port) -> Narrowing {
        match self.knows_of_connections() {
            true => self.narrower.advice(site, port, self.can_narrow(), self.solver.source_impedance_pu()),
            false => Narrowing::default(),
        }
    }

    /// A balanced vote proves only the excess that the solver has declared for the tubes. If that has not done by the first
    /// review, a connection whose former limits lie outside its tube takes its floors, where the tube holds them again.
    fn must_declare_former_limits(&self, site: &Site) -> bool {
        let is_outside = |(place, bid): &(usize, Bid)| {
            let p = self.solver.setpoints()[*place].p;
            !bid.tube(p).covers(&bid.proved(p))
        };
        self.strategy.has_reviewed()
            && !self.names_ranges(site)
            && self.solved_problem().is_some_and(|problem| problem.bids.iter().any(is_outside))
    }

    fn knows_of_connections(&self) -> bool {
        self.devices.has_connections() || self.narrower.knows_of_any()
    }

    fn can_narrow(&self) -> bool {
        self.problem.iter().flat_map(|problem| &problem.bids).any(|(_, bid)| bid.can_narrow())
    }
}
