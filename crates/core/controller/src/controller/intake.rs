//! How a controller takes in forecasts.
//!
//! [`admission`](crate::admission) says which are in time and in order. Beyond that:
//!
//! 1. A neighbour's word of a session waits for as long as that lies beyond the [`HORIZON`].
//! 2. A controller whose own session lay beyond it has been [misled](Controller::misled_since) by wrong clocks. Its host
//!    starts it anew without its records, which to the agreement is only a lost disk. The successor follows no neighbour
//!    into that session, and tells them that it is void.

use super::Controller;
use crate::admission::{Compared, Standpoint};
use crate::tree_wide::SessionHeader;
use crate::voting::Objection;
use crate::{ClockId, ForecastError, ForecastKind, ForecastRecord, Forecasts};
use feederwide_agreement::{Arrival, Clocks, Intake};
use feederwide_model::timings::{HORIZON, SURE_LEAP};
use feederwide_model::{Epoch, Forecast, Instant, Port, Session, SessionId, UnixTime};
use std::time::Duration;

/// Whether `session` was published no later than the `void` one. Neighbours keep each other reminded of a void for good,
/// so it must say nothing of the right sessions that follow it, although their times are earlier.
fn covers(void: SessionId, session: SessionId) -> bool {
    session <= void && session.number() <= void.number()
}

impl Controller {
    /// Gives a reading of the host's wall clock. Call it after the boot, and whenever that clock may have been set.
    ///
    /// The controller does not rely on it alone, but on the median of several hosts' clocks.
    pub fn set_wall_clock(&mut self, now: Instant, clock: ClockId, reading: UnixTime) {
        self.links.iter_mut().for_each(|link| link.refuse_above(Epoch::highest_credible(reading)));
        if let Some(leap) =
            self.tree_wide.set_wall_clock(clock, reading, now).filter(|&leap| leap > SURE_LEAP)
        {
            self.voting.agreement.on_clock_leap(now, leap);
        }
    }

    /// Says how far `ahead` or `behind` the wall clock of some other host is. That counts only if the tree has no other.
    /// With `None`, such a tree does without the time.
    pub fn set_second_opinion(&mut self, now: Instant, ahead: Option<Duration>, behind: Duration) {
        self.tree_wide.set_second_opinion(ahead, behind, now);
    }

    /// Takes this bus's share of a forecast. A real one that is stale is not solved, but may still be answered for.
    ///
    /// The controller does not save it. Its host keeps the [`Forecasts`] that were not refused, and
    /// [gives them again](Self::on_held_forecast) after each boot.
    pub fn on_forecast(&mut self, now: Instant, record: ForecastRecord) -> Result<(), ForecastError> {
        let taken =
            self.check_order(&record, now).and_then(|()| self.take_forecast(now, now, record.clone()));
        taken.inspect_err(|_| self.on_refused_forecast(&record))
    }

    /// Keeps the provisional forecast from standing in for a real one which has been refused.
    pub fn on_refused_forecast(&mut self, record: &ForecastRecord) {
        self.forecasts.note_refused(record);
        self.is_resumed_contradicted |= record.contradicts(self.resumed);
    }

    /// Just after the boot: learns from the forecasts that its host has `held` which were refused or superseded.
    pub fn recall(&mut self, held: &Forecasts) {
        self.forecasts.recall(held);
    }

    /// What it knows of the sessions now, and of the time as that was `at` some instant.
    pub fn standpoint(&self, at: Instant) -> Standpoint {
        let (clock, heard_at) = (self.tree_wide.clock(), self.voting.agreement.heard_at());
        let Clocks { own, agreed, .. } = clock.read(at);
        let compared = agreed.zip(clock.earliest(at)).map(|(agreed, earliest)| Compared {
            agreed,
            earliest,
            earliest_once_heard: clock.earliest(at.max(heard_at)).unwrap_or(earliest),
        });
        Standpoint {
            newest: self.session(),
            known_for: at - heard_at,
            is_from_the_disk: self.session() == self.resumed,
            own,
            time: self.time(at),
            compared,
            borne_out: clock.borne_out(at),
        }
    }

    fn check_order(&self, record: &ForecastRecord, now: Instant) -> Result<(), ForecastError> {
        let standpoint = self.standpoint(now);
        if standpoint.is_misdated(record) { Err(standpoint.refusal_of_older(record)) } else { Ok(()) }
    }

    /// Takes a forecast that `arrived` at the host earlier. One that [awaits the clocks](ForecastError::awaits_clocks) is to be given again.
    pub fn on_held_forecast(
        &mut self,
        now: Instant,
        arrived: Instant,
        record: ForecastRecord,
    ) -> Result<(), ForecastError> {
        let (given, newest) = (record.session(), self.session());
        self.is_resumed_contradicted |= record.contradicts(self.resumed);
        // It may be left from when all clocks were ahead. By the time that those are compared, the neighbours have told of that.
        if record.kind == ForecastKind::Real && given > newest && given.number() < newest.number() {
            if self.tree_wide.clock().read(now).agreed.is_none() {
                return Err(ForecastError::Undated);
            } else if self.tree_wide.voids().any(|void| covers(void, given)) {
                return Err(ForecastError::Stale { given: given.number(), current: newest.number() });
            }
        }
        if let Err(why @ ForecastError::SeemsStale(_)) = self.check_order(&record, now) {
            return Err(why);
        }
        self.take_forecast(now, arrived, record)
    }

    fn take_forecast(
        &mut self,
        now: Instant,
        arrived: Instant,
        record: ForecastRecord,
    ) -> Result<(), ForecastError> {
        let record = record.fitted_to(&self.site)?;
        if record.kind == ForecastKind::Provisional {
            self.forecasts.keep(record, self.time(now));
            return Ok(());
        }
        self.check_not_early(&record, arrived)?;
        let standpoint = self.standpoint(now);
        if standpoint.compared.is_some() && standpoint.is_disproved_by(&record) {
            self.misled_by = Some(self.session());
            return Ok(());
        }
        if record.is_current_at(self.time(arrived)) {
            self.tree_wide.note_client_agrees();
        }
        self.take_up(record, now)
    }

    /// Whether a real forecast had been issued when it `arrived`, by what is known of the time now.
    pub fn check_not_early(&self, record: &ForecastRecord, arrived: Instant) -> Result<(), ForecastError> {
        // Refusing it would only leave the provisional rows in its place.
        if self.is_provisional() && record.session() == self.iteration.session() {
            return Ok(());
        }
        self.standpoint(arrived).check_not_early(record)
    }

    /// The tree's time, or the best guess while that is not known.
    pub fn time(&self, now: Instant) -> UnixTime {
        self.tree_wide.clock().best_guess(now)
    }

    /// Acts on what a neighbour has said, as far as that is of sessions which can have been issued.
    pub(super) fn pass_on(&mut self, port: Port, now: Instant) {
        if self.voting.has_early_message(port) || self.iteration.has_early_message(port) {
            let horizon = || SessionId::new(self.tree_wide.clock().best_guess(now + HORIZON), Session(0));
            let credible =
                |session| session <= horizon() && self.tree_wide.voids().all(|void| void != session);
            self.voting.pass_on(port, credible);
            self.iteration.pass_on(port, credible);
        }
    }

    /// Whether the iterate from the disk may be of a misdated session, which only this host's clock makes the newest.
    pub(super) fn may_have_resumed_void(&self, now: Instant) -> bool {
        let clock = self.tree_wide.clock();
        let awaits_other_clock = clock.machine().is_some() && clock.borne_out(now).is_none();
        self.is_resumed_contradicted && self.session() == self.resumed && awaits_other_clock
    }

    /// Just after the boot: names the session that has [misled](Self::misled_since) the former incarnation.
    pub fn set_void(&mut self, session: SessionId) {
        self.tree_wide.set_void(session);
    }

    /// A bus that has missed the forecast which disproves its session goes by a neighbour's word, if all clocks bear that out.
    /// One that has the session from its disk cannot tell when it heard of it, and needs no clock. That holds only once: a
    /// neighbour may still have the commit, and would give it to every successor.
    pub(super) fn heed_voids(&mut self) {
        let (session, agreement) = (self.session(), &self.voting.agreement);
        let is_from_the_future = || {
            let Clocks { own, agreed, .. } = self.tree_wide.clock().read(agreement.heard_at());
            agreed.is_some_and(|time| session.issued() - time.max(own) > HORIZON)
        };
        self.misled_by = self.tree_wide.voids().find_map(|void| {
            let is_from_a_disk = (void == session && session == self.resumed)
                || (!agreement.is_caught_up() && [session, agreement.committed()].contains(&void));
            if is_from_a_disk && self.tree_wide.own_void() != Some(void) {
                Some(void)
            } else {
                // The void's number may have been wrong too, so it alone tells nothing of another session.
                let is_void =
                    void == session || (covers(void, session) && self.tree_wide.is_contradicted(session));
                (is_void && is_from_the_future()).then_some(session)
            }
        });
    }

    /// A session of its own that has turned out to be from the future, and since when it has voted in only one.
    ///
    /// It then does nothing more. Its host must erase its records, and boot a successor as of that time.
    pub fn misled_since(&self) -> Option<(SessionId, Instant)> {
        let agreement = &self.voting.agreement;
        let refuted = agreement.is_refuted().then(|| agreement.committed());
        Some((self.misled_by.or(refuted)?, agreement.heard_at()))
    }

    fn take_up(&mut self, record: ForecastRecord, now: Instant) -> Result<(), ForecastError> {
        let session = record.session();
        let ForecastRecord { forecast, issued, trees, edition, is_first, .. } = record;
        if is_first {
            self.tree_wide.set_first(session, now);
        }
        let header = SessionHeader::of(session, &forecast, issued, edition);
        let was_used_before_boot = self.forecasts.hold_number_of(session, None, self.session());
        if was_used_before_boot || self.voting.agreement.is_number_taken(session) {
            if session.is_namesake_of(self.session()) {
                self.contested = self.session();
            }
            return Err(ForecastError::Conflicting(forecast.session));
        }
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
        let correction = self.freeze_correction(header.session, now);
        self.iteration.set_correction(header.session, correction);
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
            if self.tree_wide.is_first(self.voting.agreement.session()) {
                self.voting.agreement.hear_that_session_is_first();
            }
        }
        Some(self.tree_wide.wake())
    }

    pub(super) fn objection(&self) -> Option<Objection> {
        let neighbours = &self.site.neighbours;
        let mismatch = self.tree_wide.mismatch();
        let solver = self.iteration.solver();
        let cause = if solver.could_be_relieved() { Objection::Stranded } else { Objection::Infeasible };
        let violation = solver.violation(self.site.bus).map(cause);
        let infeasible = violation.or(solver.is_hopeless().then_some(Objection::NoSolution));
        let congested = self.iteration.congested().map(|port| Objection::Congested(neighbours[port]));
        mismatch
            .map(|(parameter, port)| Objection::Mismatch(parameter, neighbours[port]))
            .or(infeasible.or(congested).filter(|_| !self.voting.agreement.is_session_over()))
    }
}
