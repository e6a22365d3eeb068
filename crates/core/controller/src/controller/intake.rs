//! How a controller takes in forecasts, and which session numbers it believes.

use super::Controller;
use crate::tree_wide::SessionHeader;
use crate::voting::Objection;
use crate::{ClockId, ForecastError, ForecastKind, ForecastRecord, LONGEST_LEAD};
use feederwide_agreement::Intake;
use feederwide_model::{Fingerprint, Forecast, Instant, Port, Session, UnixTime};

/// The most forecasts that can wait for the tree's time. A flood pushes out the oldest.
const UNDATED_MAX: usize = 256;

/// A forecast that came before the tree's time was known.
#[derive(Clone, Copy, Debug)]
pub(super) struct Undated {
    session: Session,
    issued: UnixTime,
    /// Whether the host's own clock put it after the boot. If the monotonic clock jumps during the wait, an old
    /// forecast can come to look new by the tree's time.
    looked_new: bool,
}

impl Controller {
    /// Gives a reading of the host's wall clock. Call it after the boot, and whenever that clock may have been set.
    ///
    /// The controller does not rely on it alone, but on the median of several hosts' clocks.
    pub fn set_wall_clock(&mut self, now: Instant, clock: ClockId, reading: UnixTime) {
        self.tree_wide.set_wall_clock(clock, reading, now);
    }

    /// Takes this bus's share of a forecast. A real one that is stale is not solved, but is still answered for.
    ///
    /// The controller does not save it. Its host keeps the [`Forecasts`](crate::Forecasts) that were not refused, and
    /// gives them again after each boot.
    pub fn on_forecast(&mut self, now: Instant, record: ForecastRecord) -> Result<(), ForecastError> {
        let record = record.fitted_to(&self.site)?;
        if record.kind == ForecastKind::Provisional {
            self.forecasts.keep(record, self.tree_wide.clock().best_guess(now));
            return Ok(());
        }
        let ForecastRecord { forecast, issued, trees, .. } = record;
        self.check_session_number(forecast.session, now)?;
        let header = SessionHeader::of(&forecast, issued);
        // The agreement alone decides which forecast is solved, so this is the gate that its model check covers.
        match self.offer_to_agreement(header, now)? {
            Intake::Newest => {
                self.newest_real = forecast.session;
                self.solve(forecast, header, trees, now);
                Ok(())
            }
            Intake::Repeated
                if self.iteration.forecast() == Some(&forecast)
                    && self.tree_wide.header() == Some(header)
                    && self.trees == trees =>
            {
                Ok(())
            }
            Intake::Repeated => Err(ForecastError::Conflicting(forecast.session)),
            Intake::Outdated => {
                Err(ForecastError::Stale { given: forecast.session, current: self.iteration.session() })
            }
        }
    }

    pub(super) fn solve(
        &mut self,
        forecast: Forecast,
        header: SessionHeader,
        trees: Vec<Fingerprint>,
        now: Instant,
    ) {
        self.trees = trees;
        self.tree_wide.set_header(header, now);
        self.iteration.set_forecast(&self.site, forecast, now);
        self.checkpoint_due = Some(now);
    }

    fn check_session_number(&self, given: Session, now: Instant) -> Result<(), ForecastError> {
        let is_corroborated = |(_, theirs)| self.session_limit.corroborates(given, theirs);
        match self.limit_exceeded_by(given, now) {
            Some(limit) if !self.voting.held_back().any(is_corroborated) => {
                Err(ForecastError::Implausible { given, limit })
            }
            _ => Ok(()),
        }
    }

    fn limit_exceeded_by(&self, session: Session, now: Instant) -> Option<Session> {
        self.session_limit.exceeded_by(session, self.voting.agreement.session(), &self.tree_wide, now)
    }

    fn offer_to_agreement(&mut self, header: SessionHeader, now: Instant) -> Result<Intake, ForecastError> {
        let SessionHeader { session, issued, .. } = header;
        self.date_forecasts(now);
        let (clock, agreement) = (self.tree_wide.clock(), &mut self.voting.agreement);
        // Clocks that were reported while this bus was paused can seem to be behind. So a forecast is refused as being from
        // the future only if the host's own clock says so too.
        let unless_behind = |time| if issued - time > LONGEST_LEAD { clock.own(now).max(time) } else { time };
        match clock.agreed(now).map(unless_behind) {
            Some(time) if issued - time > LONGEST_LEAD => Err(ForecastError::FromTheFuture(issued - time)),
            Some(time) => Ok(agreement.on_aged_forecast(now, session, time - issued)),
            None => {
                if self.undated.iter().all(|waiting| waiting.session != session) {
                    let looked_new = clock.best_guess(now) - issued <= now - self.booted_at;
                    self.undated.push_back(Undated { session, issued, looked_new });
                }
                if self.undated.len() > UNDATED_MAX {
                    self.undated.pop_front();
                }
                Ok(agreement.on_undated_forecast(now, session))
            }
        }
    }

    /// Once the tree's time is known, tells the agreement how old the forecasts are that came before that.
    fn date_forecasts(&mut self, now: Instant) {
        let Some(time) = self.tree_wide.clock().agreed(now) else { return };
        for Undated { session, issued, looked_new } in self.undated.drain(..) {
            let may_be_new = looked_new && issued - time <= LONGEST_LEAD;
            self.voting.agreement.date_forecast(now, session, time - issued, may_be_new);
        }
    }

    /// Lets the agreement hear the message from `port`, unless its session is implausible.
    ///
    /// A message that could end the catching up also waits for the clocks on that side. So a bus that has caught up
    /// always knows the tree's time, and has dated its forecasts.
    pub(super) fn pass_on_if_admissible(&mut self, port: Port, now: Instant) {
        let Some(message) = self.voting.held_back_on(port) else { return };
        let awaits_clocks = message.subtree.is_some() && !self.tree_wide.clock().has_heard(port);
        if !awaits_clocks && self.limit_exceeded_by(message.session, now).is_none() {
            self.voting.pass_on(port, now);
        }
    }

    /// Exchanges what the whole tree has in common, and acts on all that was waiting for it.
    pub(super) fn exchange_tree_wide(&mut self, now: Instant) -> Option<Instant> {
        let has_changed = self.tree_wide.tell(&mut self.links, self.voting.agreement.session(), now);
        if has_changed || self.voting.held_back().next().is_some() {
            self.date_forecasts(now);
            (0..self.links.len()).for_each(|port| self.pass_on_if_admissible(port, now));
            self.tree_wide.tell(&mut self.links, self.voting.agreement.session(), now);
            self.voting.agreement.set_objection(self.objection(now));
        }
        Some(self.tree_wide.wake())
    }

    pub(super) fn objection(&self, now: Instant) -> Option<Objection> {
        let neighbours = &self.site.neighbours;
        let implausible = (self.voting.held_back())
            .find(|&(_, session)| self.limit_exceeded_by(session, now).is_some())
            .map(|(port, session)| Objection::ImplausibleSession(neighbours[port], session));
        let mismatch = self.tree_wide.mismatch();
        let violation = self.iteration.solver().violation(self.site.bus);
        implausible
            .or(mismatch.map(|(parameter, port)| Objection::Mismatch(parameter, neighbours[port])))
            .or(violation.filter(|_| !self.voting.agreement.is_session_over()).map(Objection::Infeasible))
    }
}
