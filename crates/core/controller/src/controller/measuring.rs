//! How a controller takes in what is measured.

use super::Controller;
use crate::corrections::Conditions;
use crate::iteration::Iteration;
use crate::voting::Voting;
use feederwide_model::{Correction, Instant, Measurement, SessionId, Terminals};

impl Controller {
    /// Takes a reading of the bus's meter, whatever its numbers.
    pub fn on_measurement(&mut self, now: Instant, measurement: Measurement) {
        self.overloads.measure(&self.site, measurement, self.voting.proved_current(&self.site), now);
        self.corrections.read_meter(&self.site, measurement, now);
    }

    /// Takes what the device at this position measures, with NaN for a power that it does not. Returns whether the controller must be polled.
    pub fn on_terminals(&mut self, now: Instant, device: usize, terminals: Terminals) -> bool {
        self.corrections.read_terminals(&self.site, device, terminals, now)
    }

    /// Holds the rounds that are due. Returns when the next begins.
    pub(super) fn correct_if_due(&mut self, now: Instant) -> Option<Instant> {
        if self.corrections.is_dormant() || self.voting.agreement.has_ring() {
            return None;
        }
        self.voting.agreement.view().into_iter().for_each(|tree| self.corrections.note_tree(tree));
        let (session, time) = (self.iteration.session(), || self.tree_wide.clock().best_guess(now));
        if self.corrections.window_end(session, time, now).is_some_and(|end| end <= now) {
            self.corrections.begin_round(&self.site, conditions(&self.iteration, &self.voting)?, now);
        }
        self.corrections.advance(&self.site, &mut self.links, now);
        self.corrections.window_end(session, time, now)
    }

    /// Just before the bus takes up a forecast for `session`: the correction for that, if it is a new one.
    pub(super) fn freeze_correction(&mut self, session: SessionId, now: Instant) -> Correction {
        let (last, trees) = (self.iteration.session(), self.voting.agreement.trees());
        // A forecast can come before the news of the change that it is meant for.
        if self.corrections.estimates.tree.is_some_and(|tree| !trees.is_empty() && !trees.contains(&tree)) {
            self.corrections.estimates.outdate();
        }
        if session > last && !self.corrections.is_dormant() {
            self.corrections.begin_session(
                &self.site,
                [last, session],
                conditions(&self.iteration, &self.voting),
                now,
            );
        }
        self.corrections.estimates.correction(&self.site, session.issued())
    }
}

fn conditions<'a>(iteration: &'a Iteration, voting: &Voting) -> Option<Conditions<'a>> {
    let told = voting.agreement.applying().map_or(&[][..], |(_, plan)| &plan.setpoints);
    let told = |place: usize| told.get(place).copied().flatten();
    let devices = iteration.devices();
    Some(Conditions {
        forecast: iteration.forecast()?,
        devices: devices.readiness().enumerate().map(|(place, is_ready)| (is_ready, told(place))).collect(),
        positions: devices.sure_positions(),
    })
}
