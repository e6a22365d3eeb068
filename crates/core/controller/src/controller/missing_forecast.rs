//! What a controller does when its neighbours are in a session whose forecast it has not been given.
//!
//! An older session's forecast must never stand in, since that would put stale values into a newer session. But a client
//! may have sent a *provisional* forecast for this very session, one period early. After [`WAIT`] the bus solves on that,
//! with the prices, the jump factor, the edition and the tree that its neighbours announce. Its votes say so, and the proof is then for that forecast.
//!
//! A bus that has refused the real forecast of that very session knows better, and does not use the provisional one.
//!
//! If the real forecast still comes, it replaces the provisional one at once. A vote that is on its way to the centre
//! stays valid, so it is the committed vote that tells which of the two the setpoints rest on.

use super::Controller;
use crate::ForecastRecord;
use crate::tree_wide::SessionHeader;
use feederwide_agreement::Arrival;
use feederwide_model::{Forecast, Instant};
use std::time::Duration;

/// How long a bus waits for its own forecast after it has heard of a session. `journal/forecasts.md` has
/// what that costs.
const WAIT: Duration = Duration::from_secs(3);

impl Controller {
    /// Whether the forecast that it is solving is a provisional one.
    pub(super) fn is_provisional(&self) -> bool {
        self.iteration.session() > self.newest_real
    }

    /// Starts on the provisional forecast if the real one is overdue.
    pub(super) fn use_provisional_if_due(&mut self, now: Instant) {
        let Some((_, record, header)) = self.next_provisional(now).filter(|&(due, ..)| due <= now) else {
            return;
        };
        let forecast = Forecast {
            energy_price: header.energy_price,
            loss_price: header.loss_price,
            jump_factor: header.jump_factor,
            ..record.forecast.clone()
        };
        let trees = Vec::from_iter(self.tree_wide.named_in(header.session));
        let _ = self.voting.agreement.on_forecast(
            now,
            header.session,
            &trees,
            Arrival::Provisional(header.issued),
        );
        self.solve(forecast, header, now);
    }

    /// When that will be, with the record and the header that it needs.
    pub(super) fn next_provisional(
        &mut self,
        now: Instant,
    ) -> Option<(Instant, &ForecastRecord, SessionHeader)> {
        if !self.voting.agreement.awaits_forecast(now) || self.contested == self.session() {
            return None;
        }
        let session = self.voting.agreement.session();
        self.waiting_since.take_if(|(awaited, _)| *awaited != session);
        let due = self.waiting_since.get_or_insert((session, now)).1 + WAIT;
        self.tree_wide.named_in(session)?;
        let header = self.tree_wide.newest_header(session).filter(|header| header.session == session)?;
        self.site.check_jump_factor(header.jump_factor).ok()?;
        let record = self.forecasts.stand_in(session, header.issued)?;
        Some((due.max(now), record, header))
    }
}
