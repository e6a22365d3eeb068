//! What a reading says: whose setpoint the device holds, and whether that is the goal's.

use super::*;

impl DeviceVisits {
    pub(super) fn take_reading(
        &mut self,
        reading: &Reading,
        asked: Instant,
        change: Option<Change>,
        turn: &mut Turn,
    ) {
        let is_unexplained = self.keeps_unexplained_cap(reading);
        self.note_found(reading);
        self.adjusted.is_cut &= change.is_none();
        self.found.is_unfinished = self.must_finish(reading, turn);
        let (contents, is_driven) = (reading.contents, self.found.is_driven);
        if let Some(change) = change {
            self.note_writes(change, Writes::Settled, turn);
            self.note_replaced(change);
            if self.permitted_until.take().is_some() && self.is_effect_of(change, reading) {
                self.permit.left(contents);
            }
            if matches!(change, Change::Hold(..) | Change::Park(_) | Change::Renew | Change::Bridge(_)) {
                // It may have been parked under another host's claim.
                let lasts = if self.is_parking { contents.lasts } else { self.lasts };
                self.renewals.schedule(asked, lasts.unwrap_or_default(), reading, self.timing);
                self.renewals.close = self.close_renewals(reading).map(|interval| asked + interval);
                self.lapse.set_untimed(contents.lasts.is_none());
            }
        }
        // A device that restarts may keep its setpoint, and forget its timer. That is started again as soon as it is marked.
        if is_driven
            && contents.lasts.is_none()
            && self.own.is_some_and(|(_, values)| reading.has_values(values))
        {
            self.lapse.set_untimed(true);
            self.renewals.schedule(asked, Duration::ZERO, reading, self.timing);
        }
        if change == Some(Change::Claim(contents.holder)) {
            self.marked_at = Some(Instant::default());
        }
        let was_marked = self.mark == Some(self.holder);
        let shows_successor = was_marked
            && self.device.has_timer()
            && contents.holder == mark_after(self.holder, self.timing, None);
        let is_new_successor = shows_successor && !self.is_marked_over;
        self.is_marked_over = (self.is_marked_over || shows_successor) && self.mark != Some(contents.holder);
        self.permit.found(contents, turn.now);
        self.fitness.doubt.clone_from(&reading.doubt);
        self.fitness.note_reading(reading.reading_time, self.timing, turn.now);
        if matches!(change, Some(Change::Rehearse(_))) {
            self.fitness.note_rehearsal(true, self.timing, turn.now);
        }
        self.note_ramp(reading, turn);
        if is_driven {
            self.conduct.note_driven(turn.now + self.ramping.time());
            self.lapse.note_in_force(asked, contents.lasts, turn.terms);
            if self.reporter.status.state == DeviceState::Lapsed {
                self.reporter.status.state = DeviceState::Unconfirmed;
            }
        }
        self.recognise(reading, turn);
        self.note_handed_back(reading, asked, turn.terms);
        self.note_finished(reading, change);
        self.bridged_at.take_if(|_| contents.is_whole || !is_driven);
        self.reporter.status.drops_idle_connections = reading.drops_idle;
        self.reporter.status.fallback_problem.clone_from(&reading.fallback_problem);
        if change.is_none() {
            self.reporter.status.set_measured(Some(reading));
            self.note_measured(turn.now);
            let measured = reading
                .terminals
                .filter(|at| !at.is_absurd(&self.device))
                .and_then(|at| Measured::new(at, reading.lacks_q_meter));
            self.ability.note_reading(&self.device, reading.service, measured, turn.now);
            if let Some(power) = measured.map(Measured::power) {
                let (known, is_free) = (&mut self.reporter.record.conduct, self.restrained.cap().is_none());
                self.conduct.note(known, &self.device, power, reading.cap_mw, is_free, turn.now);
            }
        }
        let limits = Some(self.own_limits());
        // An order may be lifted at any time, and its cap then gives way to the case's.
        let least_mw = self.device.fallback_mw.unwrap_or(self.device.s_max_mva);
        let may_rise =
            self.device.kind == DeviceKind::Solar && (self.restrained.cap().is_some() || reading.lacks_cap);
        let cap_mw = reading.cap_mw.map(|mw| if may_rise { mw.max(least_mw) } else { mw });
        let record = &mut self.reporter.record;
        (record.make, record.limits) = (Some((self.device.kind, self.device.s_max_mva)), limits);
        (record.cap_mw, record.cap_age_s) = (cap_mw, 0);
        record.has_foreign_curve = reading.resolution.has_foreign_curve;
        record.keeps_no_other_curve = !reading.resolution.keeps_other_curve;
        record.rests_idle = reading.rests_idle;
        record.set_memo(reading.memo.clone());
        record.is_untimed = !self.device.has_timer();
        record.serial = reading.serial.clone().or(record.serial.take());
        (self.read_at, self.recalled_age, self.is_unread) = (turn.now, Duration::ZERO, false);
        if let Some(setpoint) = self.goal().to_shed(&self.device) {
            // Only the first reading of a visit moves the cap, so that every visit ends.
            if change.is_none() {
                self.shedding.poll = reading.poll;
                self.shedding.step(setpoint, self.counted_on().capability, reading.terminals, turn.now);
            }
        }
        if self.needs_reading || is_new_successor {
            // A reading from before an order is no evidence for it, and a successor may change the terms.
            self.stage = Stage::Resting { until: turn.now };
            return;
        }
        if is_unexplained {
            return self.fail_at(None, unexplained::UNEXPLAINED.into(), asked, turn);
        }
        if turn.terms.is_holdover
            && change.is_none()
            && self.found.is_following
            && self.strains_limit(reading, turn.now)
        {
            self.disown();
        }
        let for_orders = self.write_for_orders(reading, asked, change, turn);
        match for_orders.or_else(|| self.write_for_goal(reading, change, turn)) {
            None => self.rest_at(reading, asked, turn),
            Some((next, right)) if Some(next) != change => {
                self.is_parking = for_orders.is_some() && matches!(next, Change::Park(_) | Change::Renew);
                self.write(next, right, reading, turn)
            }
            Some(_) if for_orders.is_some() => {
                self.fail_at(None, "it does not keep the order that is written to it".into(), asked, turn)
            }
            Some(_) => self.fail_at(change, "it does not keep what is written to it".into(), asked, turn),
        }
    }

    /// An inverter that nothing holds may be at its rating. That counts once a cap is to bring it down.
    fn note_ramp(&mut self, reading: &Reading, turn: &mut Turn) {
        let Contents { values, is_in_force, .. } = reading.contents;
        let free_mw = (self.device.kind == DeviceKind::Solar).then(|| self.device.most_p());
        let q = values.curve.filter(|_| is_in_force).map_or(0.0, |curve| curve.0[1].q);
        let real = reading.held_mw.or(free_mw).into_iter().chain(reading.unconfirmed_mw.iter().copied());
        let power = |p: f64| Power { p, q: self.device.q_per_p.map_or(q, |ratio| ratio * p) };
        self.ramping.set_time(reading.ramp_time);
        self.ramping.note(real.map(|mw| power(mw.min(self.device.most_p()))), turn.now);
        self.reporter.record.ramp_s = self.ramping.time().as_secs_f64().ceil() as u32;
        self.reporter.set_ramping(self.ramping.reach(turn.now), turn.out);
    }

    fn note_found(&mut self, reading: &Reading) {
        let counts = |levels: Option<Levels>, mw: f64| levels.map(|levels| (mw / levels.step).round());
        let (before, now, mw) = (self.found.resolution.p, reading.resolution.p, reading.contents.values.p);
        let is_as_before =
            self.permit.contents().is_some_and(|last| counts(before, last.values.p) == counts(now, mw));
        // The same share of another `WMax` is still our setpoint.
        if self.found.is_following && before != now && is_as_before {
            self.adjusted = Adjusted { read: Some(mw), written: Some(mw), is_due: true, is_cut: false };
        }
        self.found = Found {
            resolution: reading.resolution,
            lacks_cap: reading.lacks_cap,
            has_spare_ramp: reading.has_spare_ramp,
            cap_mw: reading.cap_mw,
            limit_mw: reading.limit_mw,
            held_mw: reading.held_mw,
            rests_idle: reading.rests_idle,
            is_polled: reading.is_polled,
            is_pending: reading.pending.is_some(),
            is_adjusting: matches!(reading.pending, Some(Change::Adjust(_))),
            conflict: reading.conflict.clone(),
            reading_time: reading.reading_time,
            ..Found::default()
        };
        self.reporter.is_polled = reading.is_polled;
        self.note_compliance(reading);
        let is_only_parked = self.is_parked(reading) && !reading.may_follow_session;
        self.found.is_driven =
            reading.contents.is_in_force && !is_only_parked && !self.reporter.record.is_handed_back;
    }

    /// Whether a write has done what it should, and nothing else has happened to the device meanwhile.
    fn is_effect_of(&self, change: Change, reading: &Reading) -> bool {
        let (Some(before), after) = (self.permit.contents(), reading.contents) else { return false };
        let holds = |values| after.holder == before.holder && reading.holds(values);
        match change {
            Change::Claim(holder) => after == Contents { holder, lasts: after.lasts, ..before },
            Change::Hold(_, setpoint, shed_mw) => holds(Values::of(setpoint, shed_mw, reading.resolution)),
            Change::Park(power) => holds(Values::of(power.into(), None, reading.resolution)),
            Change::Adjust(p) => holds(Values { p, ..before.values }),
            Change::Release | Change::Fallback | Change::Rehearse(_) => {
                after.holder == before.holder && !after.is_in_force
            }
            Change::Bridge(_) => {
                after.holder == before.holder && (!after.is_in_force || self.is_on_bridge(reading))
            }
            Change::Renew => false,
        }
    }

    /// Notes whose setpoint the device holds.
    fn recognise(&mut self, reading: &Reading, turn: &mut Turn) {
        let Contents { holder, lasts, values, is_whole, .. } = reading.contents;
        let is_in_force = self.found.is_driven;
        if self.goal() == Goal::Adopt
            && (holder != Claim::default() || (is_whole && is_in_force && !self.device.has_timer()))
        {
            (self.ordered, self.holder, self.lasts) = (Goal::Keep(values), holder, lasts);
            // What it reverts to may be for other orders than the present ones.
            self.adjusted.is_due = !self.may_be_parked_at_its_cap(reading)
                && self.device.has_timer()
                && reading.is_whole_but_for_cap
                && !reading.is_half
                && !is_whole;
        }
        if matches!(self.goal(), Goal::Adopt | Goal::Keep(_) | Goal::Leave)
            && self.has_former_parking(reading)
        {
            (self.ordered, self.progress) = (Goal::Release, Progress::Met);
        }
        if self.mark == Some(holder) && self.holder != holder {
            (self.holder, self.lasts) = (holder, lasts);
            // A former incarnation that renews without a lease may have read the device just before.
            if is_in_force && turn.terms.renew_until > turn.terms.change_until {
                self.lapse.expect_write(turn.now + DeviceTiming::ANSWER_TIME);
            }
        }
        let is_marked = self.mark == Some(holder);
        let has_setpoint = is_in_force && !self.is_on_bridge(reading);
        self.lapse.note_found(is_marked && !self.is_mark_blind, has_setpoint, turn.now, turn.terms);
        // Marks come round, so without the lease a mark is ours only if it has been so without a break.
        self.marked_at = is_marked.then(|| self.marked_at.unwrap_or(turn.now));
        let is_ours = self
            .marked_at
            .is_some_and(|at| at < turn.terms.confirmed_at || has_own_marks(self.timing, self.rank));
        let is_unbroken = turn.now < self.own_until && (is_ours || self.own == Some((holder, values)));
        self.found.is_following = self.follows(reading);
        self.note_adjusted(reading);
        let is_own = self.found.is_following && (is_unbroken || (is_marked && !turn.terms.is_holdover));
        self.own = (is_own && (is_ours || is_unbroken)).then_some((holder, values));
        // A device that polls could not show a successor's mark, so its setpoint is not held over.
        self.own_until = if is_own && !reading.is_polled { turn.now + self.timing.revert } else { turn.now };
        let is_met = self.found.is_following || (self.goal() == Goal::Release && !has_setpoint);
        if is_in_force && !is_met && (self.progress == Progress::Held || self.may_hold.is_none()) {
            self.may_hold = Some(Lingering::Unknown);
        }
        match self.goal() {
            Goal::Keep(_) if is_met && self.mark == Some(holder) => self.progress = Progress::Held,
            _ if is_met => {}
            // It has changed under our mark, so this is a late write. No order may come to put that right.
            Goal::Keep(_) | Goal::Leave if is_in_force && self.progress == Progress::Held => {
                (self.ordered, self.progress) = (Goal::Release, Progress::Met)
            }
            Goal::Keep(_) | Goal::Leave if !is_in_force && self.mark == Some(holder) => {
                (self.ordered, self.progress) = (Goal::Leave, Progress::Held)
            }
            // Our mark may yet make it whole, if its timers are unequal. It is judged, and renewed, only then.
            Goal::Keep(_) if is_in_force && !is_whole && self.mark != Some(holder) => {}
            Goal::Keep(_) if reading.is_half && is_marked => {
                (self.ordered, self.progress) = (Goal::Release, Progress::Met)
            }
            // No timer ends what a former incarnation has left unfinished.
            Goal::Adopt | Goal::Leave
                if !self.device.has_timer() && (reading.is_half || reading.is_whole_but_for_cap) =>
            {
                (self.ordered, self.progress) = (Goal::Release, Progress::Met)
            }
            Goal::Adopt | Goal::Keep(_) | Goal::Leave => self.ordered = Goal::Leave,
            Goal::Hold(..) | Goal::Release if self.progress == Progress::Held => {
                self.progress = Progress::Met;
                let may_be_successor = turn.terms.is_holdover && (is_in_force || !is_marked);
                self.report(DeviceState::Unconfirmed, (!may_be_successor).then(|| CHANGED.into()), turn);
            }
            Goal::Hold(..) | Goal::Release => {}
        }
    }

    fn follows(&self, reading: &Reading) -> bool {
        let goal = self.goal();
        // A mark that was cut short has changed nothing but some timers, and completing it needs the lease.
        let is_half_marked = matches!(goal, Goal::Keep(_))
            && reading.partial_claim == Some(mark_after(self.holder, self.timing, self.rank))
            && self.mark != Some(self.holder);
        let is_whole = reading.contents.is_whole
            || is_half_marked
            || self.found.is_unfinished
            || (self.adjusted.is_due && reading.is_whole_but_for_cap);
        let has = |mw| goal.values(mw, reading.resolution).is_some_and(|values| reading.has_values(values));
        is_whole
            && (has(self.adjusted.read) || has(self.adjusted.written))
            && reading.contents.holder == self.holder
            && !self.has_own_parking(reading)
            && self.replacing != Replacing::Due
    }

    fn note_adjusted(&mut self, reading: &Reading) {
        let holds =
            |mw| self.goal().values(mw, reading.resolution).is_some_and(|values| reading.holds(values));
        let (has_written, has_wanted) = (holds(self.adjusted.written), holds(self.lowered()));
        if has_written {
            self.adjusted.read = self.adjusted.written;
        }
        self.adjusted.is_due &=
            self.found.is_following && (self.needs_reading || !has_wanted || reading.lacks_cap);
    }
}
