//! How a controller takes in forecasts.

use super::Controller;
use crate::tree_wide::SessionHeader;
use crate::voting::Objection;
use crate::{ClockId, ForecastError, ForecastKind, ForecastRecord, LONGEST_LEAD};
use feederwide_agreement::{Arrival, Clocks, Intake, Place};
use feederwide_model::{Forecast, Instant, Session, SessionId, UnixTime};
use std::time::Duration;

/// A number may skip this many, and one more for each second since the last forecast.
const SKIP_MAX: u32 = 100;

/// A running controller is polled for every heartbeat, so a wall clock that is set back cannot feign a longer leap of
/// the monotonic one. A shorter leap brings a report of failure forward only to when the centre has stopped deciding.
const SURE_LEAP: Duration = Duration::from_secs(9);

impl Controller {
    /// Gives a reading of the host's wall clock. Call it after the boot, and whenever that clock may have been set.
    ///
    /// The controller does not rely on it alone, but on the median of several hosts' clocks.
    pub fn set_wall_clock(&mut self, now: Instant, clock: ClockId, reading: UnixTime) {
        if let Some(leap) =
            self.tree_wide.set_wall_clock(clock, reading, now).filter(|&leap| leap > SURE_LEAP)
        {
            self.voting.agreement.on_clock_leap(now, leap);
        }
    }

    /// Says how far `ahead` the wall clock of some other host is. That counts only if the tree has no other.
    /// With `None`, such a tree does without the time.
    pub fn set_second_opinion(&mut self, now: Instant, ahead: Option<Duration>) {
        self.tree_wide.set_second_opinion(ahead, now);
    }

    /// Takes this bus's share of a forecast. A real one that is stale is not solved, but is still answered for.
    ///
    /// The controller does not save it. Its host keeps the [`Forecasts`](crate::Forecasts) that were not refused, and
    /// gives them again after each boot.
    pub fn on_forecast(&mut self, now: Instant, record: ForecastRecord) -> Result<(), ForecastError> {
        let record = record.fitted_to(&self.site)?;
        if record.kind == ForecastKind::Real {
            self.take_real(&record, now).inspect_err(|why| {
                if matches!(why, ForecastError::FromTheFuture(_) | ForecastError::Implausible { .. }) {
                    self.doubted = Some(Box::new(record.clone()));
                }
            })?;
        }
        self.forecasts.keep(record, self.tree_wide.clock().best_guess(now));
        Ok(())
    }

    fn take_real(&mut self, record: &ForecastRecord, now: Instant) -> Result<(), ForecastError> {
        let given = record.forecast.session;
        self.check_plausible(given, now)?;
        match self.place(record, now) {
            Place::In(session) => self.take_up(session, record.clone(), now),
            Place::Unknown => Ok(()),
            Place::Overtaken => Err(ForecastError::Stale { given, current: self.session() }),
        }
    }

    /// Takes a refused forecast after all once the neighbours announce it, and returns it for the host to keep.
    ///
    /// A machine whose clocks have stood still takes every forecast to be from the future, until its neighbours tell it
    /// the time. And a controller that has just started cannot know that the client has insisted on a number.
    pub(super) fn take_up_if_announced(&mut self, now: Instant) -> Option<ForecastRecord> {
        let ForecastRecord { issued, forecast, .. } = self.doubted.as_deref()?;
        let header = self.tree_wide.newest_header(self.voting.agreement.session())?;
        let is_announced = (header.session.number(), header.issued) == (forecast.session, *issued);
        let is_due = is_announced && self.check_not_early(*issued, now).is_ok();
        let record = *self.doubted.take_if(|_| is_due)?;
        self.on_forecast(now, record.clone()).is_ok().then_some(record)
    }

    /// Takes up the newest real forecast, if what the bus has learnt since it came shows that it is for a newer session.
    pub(super) fn take_up_if_renumbered(&mut self, now: Instant) {
        let Some(record) = self.forecasts.iter().find(|record| record.kind == ForecastKind::Real) else {
            return;
        };
        let is_current = self.newest_real == self.voting.agreement.session()
            && self.newest_real.number() == record.forecast.session;
        if !is_current
            && let Place::In(session) = self.place(record, now)
            && session > self.newest_real
            && session >= self.voting.agreement.session()
        {
            // It has been answered for, so nobody is waiting for a refusal.
            let _ = self.take_up(session, record.clone(), now);
        }
    }

    fn place(&self, record: &ForecastRecord, now: Instant) -> Place {
        let agreement = &self.voting.agreement;
        let last = self.tree_wide.newest_header(agreement.session());
        agreement.place(
            record.forecast.session,
            record.issued,
            last.map(|last| (last.session, last.issued)),
            now,
        )
    }

    /// Refuses a number that skips so far that it is probably mistyped, unless the client has insisted on it. This only
    /// keeps the numbers in the records meaningful, and no promise rests on it.
    fn check_plausible(&mut self, given: Session, now: Instant) -> Result<(), ForecastError> {
        let newest = self.voting.agreement.session();
        let highest = self.highest_number.max(newest.number());
        self.highest_number = highest.max(given);
        let Some(last) = self.tree_wide.newest_header(newest) else { return Ok(()) };
        let since_s = (self.tree_wide.clock().best_guess(now) - last.issued).as_secs();
        let limit = Session(
            highest.0.saturating_add(SKIP_MAX).saturating_add(since_s.try_into().unwrap_or(u32::MAX)),
        );
        if given <= limit { Ok(()) } else { Err(ForecastError::Implausible { given, limit }) }
    }

    fn take_up(
        &mut self,
        session: SessionId,
        record: ForecastRecord,
        now: Instant,
    ) -> Result<(), ForecastError> {
        let ForecastRecord { forecast, issued, trees, .. } = record;
        let header = SessionHeader::of(session, &forecast, issued);
        self.check_not_early(issued, now)?;
        match self.voting.agreement.on_forecast(now, session, &trees, Arrival::Real(issued)) {
            Intake::Newest => {
                self.newest_real = session;
                self.solve(forecast, header, now);
                Ok(())
            }
            Intake::Repeated
                if self.iteration.forecast() == Some(&forecast)
                    && self.tree_wide.header() == Some(header)
                    && self.voting.agreement.trees() == trees =>
            {
                Ok(())
            }
            Intake::Repeated => Err(ForecastError::Conflicting(forecast.session)),
            Intake::Outdated => Err(ForecastError::Stale {
                given: forecast.session,
                current: self.iteration.session().number(),
            }),
        }
    }

    pub(super) fn solve(&mut self, forecast: Forecast, header: SessionHeader, now: Instant) {
        self.tree_wide.set_header(header, now);
        let committed = self.voting.agreement.committed();
        self.iteration.set_forecast(
            &self.site,
            header.session,
            forecast,
            committed,
            self.voting.unproved(),
            now,
        );
        self.checkpoint_due = Some(now);
    }

    /// Refuses a forecast only if the tree's time and the host's own clock both put it in the future.
    fn check_not_early(&self, issued: UnixTime, now: Instant) -> Result<(), ForecastError> {
        let Clocks { own, agreed, .. } = self.tree_wide.clock().read(now);
        match agreed.map(|agreed| issued - agreed.max(own)) {
            Some(lead) if lead > LONGEST_LEAD => Err(ForecastError::FromTheFuture(lead)),
            _ => Ok(()),
        }
    }

    /// Exchanges what the whole tree has in common, and tells the agreement what has changed.
    pub(super) fn exchange_tree_wide(&mut self, now: Instant) -> Option<Instant> {
        let agreement = &self.voting.agreement;
        if let Some(tree) =
            agreement.view().filter(|view| !self.is_provisional() && agreement.trees().contains(view))
        {
            self.tree_wide.set_named(self.newest_real, tree, now);
        }
        let has_changed =
            self.tree_wide.tell(&self.site, &mut self.links, self.voting.agreement.session(), now);
        if has_changed {
            self.voting.agreement.set_clocks(now, self.tree_wide.clock().read(now));
            self.voting.agreement.set_objection(self.objection());
            if let Some(header) = self.tree_wide.newest_header(self.voting.agreement.session()) {
                self.voting.agreement.hear_time_of_issue(header.session, header.issued);
            }
        }
        Some(self.tree_wide.wake())
    }

    pub(super) fn objection(&self) -> Option<Objection> {
        let neighbours = &self.site.neighbours;
        let mismatch = self.tree_wide.mismatch();
        let violation = self.iteration.solver().violation(self.site.bus);
        mismatch
            .map(|(parameter, port)| Objection::Mismatch(parameter, neighbours[port]))
            .or(violation.filter(|_| !self.voting.agreement.is_session_over()).map(Objection::Infeasible))
    }
}
