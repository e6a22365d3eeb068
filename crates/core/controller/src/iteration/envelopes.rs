//! How the iteration follows what its connections hold, and has them [give way](crate::strategy::Narrower).

use super::Iteration;
use crate::pace::Urgency;
use crate::voting::Dispatch;
use feederwide_agreement::Agreement;
use feederwide_model::{Bid, Instant, Narrowing, Port, Reach, SessionId, Site, Terms};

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
        let (is_hurried, exposure) =
            (self.strategy.approach(site).is_hurried(), self.solver.spread().exposure);
        let [high, low, current] = exposure.0.map(|reach| is_hurried && reach != Reach::Kept);
        let [for_voltage, for_current] = self.solver.lacks_room();
        let lacks = [for_voltage || high || low, for_current || current].map(|lacks| lacks && has_stepped);
        let stride = match () {
            _ if is_hurried => Terms::MOST_NARROWING,
            // Each such finding costs the tree one of its few restarts.
            _ if self.solver.miss().is_some() => Terms::FALLING_FROM,
            _ => 1,
        };
        let has_asked = self.narrower.ask(site, lacks, self.can_narrow(), stride);
        // A hurried vote waits neither for room nor for a step. So no limit rises, and those near a mark take their floors.
        if is_hurried {
            self.narrower.take_at_least(Terms::FALLING_FROM - 1);
        }
        if self.must_declare_former_limits(site) {
            self.narrower.take_at_least(Terms::MOST_NARROWING);
        }
        let crossing = self.strategy.time.crossing.unwrap_or_default();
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

    /// The places of the devices whose expected power does not relieve the network's limits, by their prices.
    pub fn straining_devices(&self, site: &Site) -> impl Iterator<Item = usize> {
        let ranges = self.forecast().into_iter().flat_map(|forecast| &forecast.ranges);
        let all = site.devices.iter().zip(ranges).zip(self.solver.device_premiums(site)).enumerate();
        all.filter_map(|(place, ((device, range), premium))| {
            let premium = premium.p + device.q_per_p.unwrap_or(0.0) * premium.q;
            (premium * range.p_ref <= 0.0).then_some(place)
        })
    }

    fn knows_of_connections(&self) -> bool {
        self.devices.has_connections() || self.narrower.knows_of_any()
    }

    fn can_narrow(&self) -> bool {
        self.problem.iter().flat_map(|problem| &problem.bids).any(|(_, bid)| bid.can_narrow())
    }
}
