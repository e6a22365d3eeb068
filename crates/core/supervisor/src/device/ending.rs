//! How a visit ends, well or badly, and what the controller and the operator are told then.

use super::*;
use feederwide_model::timings::DEADLINE;

impl DeviceVisits {
    pub(super) fn take_failure(
        &mut self,
        failure: Failure,
        asked: Instant,
        change: Option<Change>,
        turn: &mut Turn,
    ) {
        (self.permitted_until, self.bridging) = (None, None);
        if let Cause::Unready { memo, serial, .. } = &failure.cause {
            self.found.is_polled = true;
            let record = &mut self.reporter.record;
            record.make = Some((self.device.kind, self.device.s_max_mva));
            record.set_memo(Some(memo.clone()));
            record.serial = serial.clone().or(record.serial.take());
        }
        self.has_refused_bridge |= matches!(
            (change, &failure.cause),
            (Some(Change::Bridge(_)), Cause::Faulty(_) | Cause::Unanswered(_))
        );
        if let Some(change) = change {
            self.note_writes(change, failure.writes, turn);
            self.note_unfinished(change, failure.writes, turn.now);
            self.note_cut(change, &failure);
            if self.found.lacks_cap && failure.writes == Writes::InDoubt {
                self.reporter.record.cap_mw = None;
            }
            if self.is_mark_of_released(change) {
                self.lapse.note_released(asked, turn.terms);
            }
        }
        if matches!(failure.cause, Cause::Stranger(_)) {
            self.reporter.record.cap_mw = None;
        }
        let is_unanswered = matches!(failure.cause, Cause::Unanswered(_));
        match failure.cause {
            Cause::Interrupted => self.stage = Stage::Resting { until: turn.now },
            Cause::Outdated if self.cuts + 1 < MOST_CUTS => {
                (self.stage, self.cuts) = (Stage::Resting { until: turn.now }, self.cuts + 1)
            }
            Cause::Outdated => self.fail_at(change, CUT.into(), asked, turn),
            Cause::Faulty(_) | Cause::Unanswered(_) | Cause::Inexpressible(_)
                if matches!(change, Some(Change::Rehearse(_))) && !self.needs_reading =>
            {
                // The next setpoint will be one that its registers can express.
                self.fitness.note_rehearsal(
                    matches!(failure.cause, Cause::Inexpressible(_)),
                    self.timing,
                    turn.now,
                );
                let state = self.state_when_released(asked, turn.terms);
                self.rest(state, asked, turn);
            }
            Cause::Inexpressible(problem) => {
                self.tell(DeviceCondition::Ready(self.counted_on()), turn);
                self.fail(problem, asked, turn);
            }
            // It can still take setpoints.
            Cause::Faulty(problem) | Cause::Unanswered(problem)
                if change == Some(Change::Fallback) && !self.needs_reading =>
            {
                self.reporter.status.fallback_problem =
                    Some(format!("its fallback is not in force: {problem}"));
                let state = self.state_when_released(asked, turn.terms);
                self.rest(state, asked, turn);
            }
            Cause::Faulty(problem)
            | Cause::Unanswered(problem)
            | Cause::Stranger(problem)
            | Cause::Unready { problem, .. } => {
                if self.reporter.status.problem.as_deref().is_none_or(|problem| problem == DERATED) {
                    self.lapse.note_lost(asked);
                }
                if change.is_none() {
                    self.reporter.status.set_measured(None);
                    (self.reporter.status.delivery, self.found.held_mw) = (None, None);
                    self.reporter.record.set_age(self.recalled_age + (turn.now - self.read_at));
                    self.lapse.note_missed(asked);
                    self.permit.lost();
                    self.fitness.note_lost();
                }
                // A write follows a reading that may have shown a setpoint, which is judged as of then.
                let asked = if change.is_none() { turn.now } else { asked };
                self.fail_at(change, problem, asked, turn);
                if is_unanswered && matches!(change, Some(Change::Hold(..))) {
                    self.fitness.note_unanswered();
                }
            }
        }
    }

    /// Ends a visit in which the device could not be read, or has not taken this change.
    pub(super) fn fail_at(
        &mut self,
        change: Option<Change>,
        problem: String,
        asked: Instant,
        turn: &mut Turn,
    ) {
        if let Some(Change::Hold(_, setpoint, _)) = change {
            self.fitness.note_refused(setpoint, &problem);
        }
        let is_early = self.awaits_first_poll(turn.now);
        self.tell(if is_early { DeviceCondition::Unknown } else { DeviceCondition::OutOfReach }, turn);
        self.fail(problem, asked, turn);
    }

    /// Whether a client has not had the time to poll since this process began to run. A session that can spare that time waits,
    /// since it would leave out a sound device, and often for its whole rating.
    fn awaits_first_poll(&self, now: Instant) -> bool {
        let since = self.lapse.woke_at();
        self.found.is_polled
            && self.read_at <= since
            && now < since + self.first_poll()
            && self.first_poll() < DEADLINE / 4
    }

    /// Ends a visit that has failed.
    fn fail(&mut self, problem: String, asked: Instant, turn: &mut Turn) {
        self.is_failing = true;
        let has_lapsed = self.lapse.has_lapsed(asked, turn.terms);
        if has_lapsed {
            self.lapse.forget_timer();
        }
        let is_met = self.has_met_goal() || (has_lapsed && self.goal() == Goal::Release);
        self.progress = if is_met { Progress::Met } else { Progress::Unmet };
        // While it owes an order, the wait for its answer counts as the pause.
        let paused_from = match self.stage {
            Stage::Asking { since, change: None } if self.restrained.is_cap_owed() => since,
            _ => turn.now,
        };
        (self.stage, self.blocked_since) =
            (Stage::Retrying { at: paused_from + DeviceTiming::RETRY_AFTER }, None);
        let state = if has_lapsed { DeviceState::Lapsed } else { DeviceState::Unconfirmed };
        self.report(state, Some(problem), turn);
    }

    /// Ends a visit in which the device has answered.
    pub(super) fn rest(&mut self, state: DeviceState, asked: Instant, turn: &mut Turn) {
        let now = turn.now;
        self.is_failing = false;
        if matches!(
            (self.goal(), state),
            (Goal::Hold(..), DeviceState::Following) | (Goal::Release, DeviceState::Released)
        ) {
            self.progress = Progress::Held;
        }
        let is_stuck = state == DeviceState::Unconfirmed
            && matches!(self.goal(), Goal::Hold(..) | Goal::Release)
            && self.blocked_since.is_some_and(|since| since + LEASE_WAIT <= now);
        if state == DeviceState::Following {
            self.fitness.note_taken();
        }
        let miss = self.judge_delivery(state, now);
        self.reporter.record.limits = Some(self.own_limits());
        let unfit = self.fitness.problem();
        let condition = if unfit.is_some()
            || self.ability.is_left_out(&self.device)
            || self.restrained.bars_setpoints()
        {
            DeviceCondition::OutOfReach
        } else {
            DeviceCondition::Ready(self.counted_on())
        };
        self.tell(condition, turn);
        let capability = self.ability.in_service(&self.device, self.found.resolution.capability);
        let able = Resolution { capability, ..self.found.resolution };
        let problem = match (state, self.goal()) {
            (DeviceState::Following, Goal::Hold(_, held)) if let Goal::Hold(_, proved) = self.ordered => {
                let is_off = (proved.p.abs() - held.told_p().abs()).max((proved.q - held.q).abs())
                    > tolerance::DEVICE_MW;
                (!able.allows(proved.power()))
                    .then_some(DERATED)
                    .or(is_off.then_some(RESTEPPED))
                    .map(String::from)
            }
            // Its real power may be a lifted cap, which need not fit the circle.
            (DeviceState::Following, Goal::Keep(Values { p, curve })) => {
                self.reporter.status.was_found_following = true;
                let parts =
                    [Power { p, q: 0.0 }, Power { p: 0.0, q: curve.map_or(0.0, |curve| curve.0[1].q) }];
                let derated = parts.iter().any(|&part| !able.allows(part)).then_some(DERATED);
                derated.or((self.goal() != self.ordered).then_some(RESTEPPED)).map(String::from)
            }
            (DeviceState::Following, _) => None,
            _ => unfit,
        };
        let problem = problem.or_else(|| self.delivery_problem(state, miss));
        self.report(state, is_stuck.then(|| NO_LEASE.into()).or(problem), turn);

        if self.may_be_left_with_half(now) {
            self.doubted_at = now;
        }
        let since_doubt = now - self.doubted_at.max(turn.terms.all_heard_since);
        let longest_rest = match self.found {
            Found { is_pending: true, .. } => PENDING_REST,
            Found { is_polled: true, .. } => DeviceTiming::RETRY_AFTER.min(self.timing.visit_interval()),
            _ => self.timing.visit_interval(),
        };
        let watch = since_doubt.mul_f64(WATCH_SHARE).max(CLOSEST_WATCH).min(longest_rest);
        let renewal =
            Some(self.renewals.due(turn.terms)).filter(|&due| state == DeviceState::Following && due > now);
        let settled = self.lapse.settled_at(turn.terms).filter(|&settled_at| settled_at > asked);
        let dues =
            [renewal, settled, self.judge.reading_due(now), self.restraint_due(turn), self.bridge_due(now)];
        self.stage = Stage::Resting { until: dues.into_iter().flatten().fold(now + watch, Instant::min) };
    }

    /// Holds what this visit has measured against the setpoint. That of the visit which writes it begins the count.
    fn judge_delivery(&mut self, state: DeviceState, now: Instant) -> Option<Miss> {
        let (goal, steps) = (self.goal(), self.found.resolution);
        let proved_mw = match goal {
            _ if state != DeviceState::Following => None,
            Goal::Hold(_, setpoint) => Some(setpoint.p),
            // Its real power may be a lifted cap.
            Goal::Keep(_) if self.device.control == ControlMode::Curve => Some(0.0),
            Goal::Keep(values) => Some(values.p),
            Goal::Adopt | Goal::Leave | Goal::Release => None,
        };
        let told = proved_mw.zip(goal.values(None, steps)).map(|(proved_mw, own)| {
            let p = self.restrained.cap().and_then(|cap| cap.replace(own.p, steps.p)).unwrap_or(own.p);
            let shed_mw = self.adjusted.read.filter(|&mw| self.shedding.gives_way(p, mw));
            Told { values: Values { p, ..own }, proved_mw, shed_mw }
        });
        let (device, measured) = (&self.device, self.ability.measured);
        let had_missed = self.judge.delivery() == Delivery::Missed;
        let miss = self.judge.see(device, told, measured, now);
        miss.into_iter().for_each(|miss| self.ability.note_miss(device, miss, !had_missed, now));
        if let Some(told) = told.filter(|_| had_missed && self.judge.delivery() == Delivery::Verified) {
            self.ability.note_arrived(device, told.values.p);
        }
        if miss.is_some() {
            self.note_miss();
        }
        let is_measured = measured.is_some_and(|at| at.q.is_some());
        self.reporter.status.delivery = match self.judge.delivery() {
            Delivery::Verified if !is_measured => Some(Delivery::Unverified),
            delivery => told.map(|_| delivery),
        };
        self.reporter.status.delivery_problem = self.ability.problem(&self.device, now);
        miss
    }

    /// A mode of its own counts only unless the measurements show it to be harmless.
    fn delivery_problem(&self, state: DeviceState, miss: Option<Miss>) -> Option<String> {
        let is_unverified = self.reporter.status.delivery == Some(Delivery::Unverified);
        match (miss, self.found.conflict.clone()) {
            (Some(miss), Some(conflict)) => Some(format!("{miss}: {conflict}")),
            (Some(miss), None) => Some(miss.to_string()),
            (None, conflict) => conflict.filter(|_| is_unverified && state == DeviceState::Following),
        }
    }

    /// What it can do, whatever the orders are.
    pub(super) fn own_limits(&self) -> Capability {
        self.ability.counted_on(&self.device, self.found.resolution.capability)
    }

    pub(super) fn counted_on(&self) -> Resolution {
        Resolution {
            capability: self.restrained.standing_cap().unwrap_or_default().narrow(self.own_limits()),
            ..self.found.resolution
        }
    }

    pub(super) fn tell(&mut self, condition: DeviceCondition, turn: &mut Turn) {
        let levels = self.found.resolution.p.filter(|_| condition != DeviceCondition::OutOfReach);
        self.reporter.status.step_kw = levels.map(|levels| levels.step * KW_PER_MW);
        self.reporter.record.learnt = self.ability.learnt;
        self.reporter.tell(condition, turn.out);
    }

    pub(super) fn report(&mut self, state: DeviceState, problem: Option<String>, turn: &mut Turn) {
        (self.reporter.status.state, self.cuts) = (state, 0);
        self.reporter.end_visit(problem, turn.now, turn.out);
    }
}
