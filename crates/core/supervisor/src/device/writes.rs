//! The write that the goal needs, the right to make it, and what follows from one.

use super::*;

impl DeviceVisits {
    /// The real power that is wanted in place of the setpoint's own.
    pub(super) fn lowered(&self) -> Option<f64> {
        let Wanted::Setpoint(wanted) = self.wanted() else { return None };
        (self.goal().values(None, self.found.resolution)?.p != wanted.p).then_some(wanted.p)
    }

    /// The first of the changes that the device needs. Only what is in force is released, so a device that refuses
    /// writes meets a release once it has reverted.
    fn needed_change(&self, reading: &Reading) -> Option<Change> {
        let (holder, is_in_force) = (reading.contents.holder, self.found.is_driven);
        match self.goal() {
            _ if self.bridging.is_some() => None,
            Goal::Release if is_in_force => Some(Change::Release),
            _ if self.mark != Some(holder) => {
                // A successor is overtaken in its turn, so that it can see that.
                let own = self.mark.filter(|_| !self.is_marked_over);
                Some(Change::Claim(own.unwrap_or(mark_after(holder, self.timing, self.rank))))
            }
            Goal::Hold(session, setpoint) if !self.found.is_following => {
                Some(Change::Hold(session, setpoint, self.lowered()))
            }
            _ if is_in_force => None,
            _ if reading.lacks_fallback => Some(Change::Fallback),
            _ => self
                .fitness
                .rehearsal(self.polled_at)
                .filter(|_| self.goal() == Goal::Release)
                .map(Change::Rehearse),
        }
    }

    /// For a device that follows its setpoint. Nothing waits for this, so unless a change is permitted it only sheds less.
    /// That goes back towards what was committed, and needs no more than a renewal does. Nor does what an order has made due.
    fn needed_adjustment(
        &self,
        reading: &Reading,
        done: Option<Change>,
        &Turn { now, terms, .. }: &Turn,
    ) -> Option<Change> {
        let (is_permitted, has_lease) = (self.permit.allows_change(terms, now), now < terms.change_until);
        let (Wanted::Setpoint(wanted), true) = (self.wanted(), self.found.is_following) else { return None };
        let from_mw = self.goal().values(self.adjusted.read, reading.resolution)?.p;
        let sheds = from_mw != wanted.p && (is_permitted || self.shedding.gives_way(wanted.p, from_mw));
        if self.found.is_unfinished {
            return Some(Change::Adjust(from_mw));
        }
        // The cap that a former incarnation has left may be that of an order which this one has missed.
        let must_wait = matches!(self.goal(), Goal::Keep(_))
            && self.device.kind == DeviceKind::Solar
            && reading.tighter_cap_mw.is_some()
            && !has_lease;
        let is_needed =
            self.adjusted.is_due || (done.is_none() && (sheds || (reading.lacks_cap && is_permitted)));
        let must_wait = must_wait || self.replacing == Replacing::Awaited;
        (is_needed && !must_wait && reading.pending.is_none()).then_some(Change::Adjust(wanted.p))
    }

    /// The write that the goal needs, if any may be made. `done` is the one that `reading` came from.
    pub(super) fn write_for_goal(
        &mut self,
        reading: &Reading,
        done: Option<Change>,
        turn: &Turn,
    ) -> Option<(Change, Right)> {
        let (now, terms) = (turn.now, turn.terms);
        let needed = self.keep_bridging(reading, done, turn).or_else(|| self.needed_change(reading));
        let needed = needed.filter(|&change| self.orders_allow(change) && reading.pending != Some(change));
        let follows = self.found.is_following;
        let is_permitted = self.permit.allows_change(terms, now);
        self.blocked_since = needed.filter(|_| !is_permitted).map(|_| self.blocked_since.unwrap_or(now));
        let renew_until = self.renew_own_until(now, terms);
        let may_renew = now < renew_until && self.renewals.allow(self.timer(), terms);
        let is_renewal_due = self.renewals.due(terms) <= now || reading.has_unfetched_renewal;
        let renewal = Right::Renewal(renew_until);
        Some(match needed.or_else(|| self.needed_adjustment(reading, done, turn)) {
            // One that has had no effect is not made again, but reported.
            Some(change) if is_permitted || Some(change) == done => (change, Right::Lease),
            Some(change @ Change::Adjust(_)) if may_renew => (change, renewal),
            Some(Change::Release) if may_renew && self.permit.allows_release_without_lease(terms) => {
                (Change::Release, renewal)
            }
            _ if !follows && done != Some(Change::Release) && self.may_release_half(reading, turn) => {
                (Change::Release, Right::Renewal(self.renew_until(now, terms)))
            }
            _ if follows && done != Some(Change::Renew) && is_renewal_due && may_renew => {
                (Change::Renew, renewal)
            }
            _ => return None,
        })
    }

    /// Ends a visit that has nothing to write.
    pub(super) fn rest_at(&mut self, reading: &Reading, asked: Instant, turn: &mut Turn) {
        let state = match self.found {
            Found { is_following: true, .. } => DeviceState::Following,
            Found { is_driven: true, .. } if !self.is_on_bridge(reading) => DeviceState::Unconfirmed,
            _ if self.may_rest_on_setpoint(reading, asked, turn.terms) => DeviceState::Unconfirmed,
            _ => self.state_when_released(asked, turn.terms),
        };
        self.rest(state, asked, turn)
    }

    /// A setpoint that a lifted cap had lowered reads just like one that has reverted to that cap. Only a write or its timer ends it.
    fn may_rest_on_setpoint(&self, reading: &Reading, asked: Instant, terms: Terms) -> bool {
        matches!(self.goal(), Goal::Hold(..) | Goal::Release)
            && self.blocked_since.is_some()
            && reading.kept_cap.is_some()
            && reading.lacks_cap
            && !self.lapse.has_lapsed(asked, terms)
    }

    /// Until when a write may be made that needs no lease. That rests on the mark, which a device without a timer lacks.
    pub(super) fn renew_until(&self, read_at: Instant, terms: Terms) -> Instant {
        if self.device.has_timer() { terms.renew_until.min(read_at + READING_LASTS) } else { read_at }
    }

    /// The same for one that keeps up a setpoint.
    pub(super) fn renew_own_until(&self, read_at: Instant, terms: Terms) -> Instant {
        self.renew_until(read_at, terms).min(if terms.is_holdover { self.own_until } else { Instant::NEVER })
    }

    pub(super) fn state_when_released(&mut self, asked: Instant, terms: Terms) -> DeviceState {
        let is_settled = match self.bridging {
            Some(_) => self.lapse.is_settled(asked, terms),
            None => self.lapse.note_released(asked, terms),
        };
        match self.goal() {
            Goal::Hold(..) => DeviceState::Unconfirmed,
            Goal::Release if !is_settled => DeviceState::Unconfirmed,
            _ => DeviceState::Released,
        }
    }

    pub(super) fn write(&mut self, change: Change, right: Right, reading: &Reading, turn: &mut Turn) {
        match change {
            Change::Claim(holder) if self.mark == Some(holder) => {}
            Change::Claim(holder) => {
                let may_be_shared = self.is_moved || !has_own_marks(self.timing, self.rank);
                (self.mark, self.is_mark_blind) = (Some(holder), may_be_shared && !self.found.is_driven)
            }
            Change::Hold(_, _, mw) => {
                (self.adjusted, self.restrained.parked_at) =
                    (Adjusted { read: mw, written: mw, ..Adjusted::default() }, None)
            }
            Change::Adjust(_) if self.found.is_unfinished => {}
            Change::Adjust(_) => (self.adjusted.written, self.restrained.parked_at) = (self.lowered(), None),
            Change::Park(power) => self.restrained.parked_at = Some(power),
            Change::Renew | Change::Release | Change::Bridge(_) | Change::Fallback | Change::Rehearse(_) => {}
        }
        match change {
            Change::Park(power) if !matches!(self.ordered, Goal::Hold(..) | Goal::Release) => {
                self.reporter.record.parked_at = Some(power)
            }
            Change::Hold(..) => self.reporter.record.parked_at = None,
            _ => {}
        }
        // It needs time to come down to a new cap too.
        if self.found.lacks_cap && matches!(change, Change::Fallback | Change::Park(_)) {
            self.conduct.note_new_cap(turn.now + self.ramping.time());
        }
        // A visit can end without a report, and `assign` must not take the device for lapsed after this write.
        if matches!(change, Change::Hold(..)) {
            self.reporter.status.state = DeviceState::Unconfirmed;
            if self.lasts.is_none() {
                self.lapse.set_untimed(true);
            }
        }
        self.stage = Stage::Asking { since: turn.now, change: Some(change) };
        let until = match right {
            Right::Lease => turn.terms.change_until,
            Right::Renewal(until) | Right::Order(until) => until,
        };
        self.permitted_until = matches!(right, Right::Lease).then_some(until);
        self.renewing_until = matches!((change, right), (Change::Renew, Right::Renewal(_))).then_some(until);
        let request = Request::Write { change, holder: reading.contents.holder, until };
        turn.out.push(Output::Request(self.reporter.position, request));
    }

    pub(super) fn note_writes(&mut self, change: Change, writes: Writes, turn: &Turn) {
        if writes == Writes::None || self.is_mark_of_released(change) || matches!(change, Change::Rehearse(_))
        {
            return;
        }
        if matches!(change, Change::Bridge(_)) {
            self.bridged_at = Some(turn.now);
        }
        if writes == Writes::InDoubt {
            self.doubted_at = turn.now;
            self.lapse.expect_write(turn.now);
        }
        if !matches!(change, Change::Release | Change::Fallback) {
            self.lapse.note_timer_started(turn.now);
            let delay = if writes == Writes::InDoubt { self.timing.write_delay } else { Duration::ZERO };
            // Parking keeps no setpoint up, and may go on for ever.
            if !self.is_parking {
                self.renewals.count(self.timer().longest_hold() + delay, turn.now, turn.terms);
            }
        }
    }

    /// The timings, with the length that the timer has while the setpoint is ours.
    pub(super) fn timer(&self) -> DeviceTiming {
        DeviceTiming { revert: self.lasts.unwrap_or_default(), ..self.timing }
    }

    /// Such a write puts nothing in force, however late it lands.
    pub(super) fn is_mark_of_released(&self, change: Change) -> bool {
        let was_released = self.permit.contents().is_some() && !self.found.is_driven;
        matches!(change, Change::Claim(_)) && was_released
    }
}
