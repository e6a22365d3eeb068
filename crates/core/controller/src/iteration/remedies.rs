//! Carries out what the [strategy](crate::strategy) decides.

use super::Iteration;
use crate::pace::Urgency;
use crate::steppers::Steering;
use crate::strategy::{Remedy, Situation, Strategy, TimeLeft};
use crate::voting::{Dispatch, Failing};
use feederwide_agreement::Agreement;
use feederwide_model::tolerance::DEADLINE;
use feederwide_model::{Instant, Port, Site};

impl Iteration {
    pub fn time_left(&self) -> &TimeLeft {
        &self.strategy.time
    }

    /// Takes what the `agreement` knows of the tree's newest session.
    pub fn follow(&mut self, agreement: &Agreement<Dispatch>) {
        let time = &mut self.strategy.time;
        (time.deadline, time.is_caught_up) = (agreement.time_at_age(DEADLINE), agreement.is_caught_up());
    }

    /// A port on which every iterate has come late, for much of the session.
    pub fn congested(&self) -> Option<Port> {
        self.time_scaler.congested()
    }

    pub fn strategy(&self) -> &Strategy {
        &self.strategy
    }

    /// Takes what the last attempt to vote has found.
    pub fn set_failing(&mut self, site: &Site, failing: Failing, now: Instant) {
        self.strategy.set_failing(failing, self.situation(site), now);
    }

    /// When it next acts on that.
    pub fn shortfall_due(&self, urgency: Urgency) -> Option<Instant> {
        self.strategy.advice_due().filter(|_| urgency == Urgency::SessionOpen)
    }

    /// Applies those that are due in an open session. Returns when the next is.
    pub(super) fn apply_remedies(&mut self, site: &Site, urgency: Urgency, now: Instant) -> Option<Instant> {
        if urgency != Urgency::SessionOpen {
            return None;
        }
        let situation = self.situation(site);
        while let Some(remedy) = self.strategy.take_remedy(situation, now) {
            self.apply(remedy, site);
        }
        self.strategy.next_remedy_at(situation)
    }

    fn situation<'a>(&self, site: &'a Site) -> Situation<'a> {
        Situation {
            site,
            has_ranges: self.has_ranges(),
            names_ranges: self.names_ranges(site),
            time_scale: self.time_scale,
        }
    }

    fn apply(&mut self, remedy: Remedy, site: &Site) {
        match remedy {
            Remedy::NarrowEdges if !self.solver.narrow_edges() => return,
            Remedy::NarrowEdges | Remedy::ReviewRanges { is_late: false } => {}
            Remedy::StopWaiting | Remedy::HoldRoom => {}
            Remedy::ResetMultipliers => {
                // A tree that has time for a second try has it for the news that a range is gone.
                if self.devices.take_in_those_that_answer() {
                    self.pose_again(site);
                }
                self.solver.reset_multipliers()
            }
            Remedy::ReviewRanges { is_late: true } => self.keep_to_parts(site),
        }
        self.needs_step = true;
    }

    /// One swing can set off the search for the nearest miss, which then diverges. So a session gets a second attempt before that counts.
    pub(super) fn must_start_over(&self) -> bool {
        self.solver.has_lost_its_way() && self.strategy.restarts() == 0 && !self.is_deep()
    }

    /// After it has taken back a guess in an open session.
    pub(super) fn note_withdrawn_guess(&mut self, now: Instant) {
        if self.solver.miss().is_some() {
            self.strategy.refute_guesses(now);
        }
    }

    /// Begins the session again without its guesses, if any bus has found that they leave it no solution.
    pub(super) fn go_back_if_refuted(&mut self, site: &Site, urgency: Urgency, now: Instant) {
        let Some(problem) = self.problem.as_ref().filter(|_| self.strategy.take_going_back()) else { return };
        if urgency == Urgency::SessionOpen {
            for one in &problem.left_out {
                self.devices.take_in(one);
            }
            self.devices.steppers.iter_mut().for_each(Steering::retreat);
            self.devices.correction =
                self.eased_correction(site, self.strategy.restarts()).unwrap_or(self.devices.correction);
        }
        self.solver.go_back(now);
        self.pose_again(site);
        self.resume(now);
    }

    fn has_ranges(&self) -> bool {
        self.problem.as_ref().filter(|_| !self.devices.is_assuming).is_some_and(|problem| {
            !problem.left_out.is_empty()
                || problem.half_circles().next().is_some()
                || !self.spreads.own().is_none()
        })
    }

    /// Turns to one part of each battery with two rates.
    fn keep_to_parts(&mut self, site: &Site) {
        let Some(problem) = self.problem.as_ref().filter(|problem| problem.half_circles().next().is_some())
        else {
            return;
        };
        for device in problem.half_circles() {
            self.devices.keep_to_part_near(device, self.solver.setpoints()[device]);
        }
        self.pose_again(site);
    }
}
