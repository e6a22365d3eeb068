//! Releasing a device onto a [`Bridge`], and not onto its fallback.
//!
//! Its setpoint is switched off as in any release, so the neighbours may go on. To all else a bridge is something in force:
//! it runs under the revert timer, no successor renews it, and any other release waits for it to end.
//! At the first trouble the device is released in the plain way.

use super::{DeviceVisits, Goal, Progress};
use crate::{Change, Reading, Turn};
use feederwide_controller::Lingering;
use feederwide_model::timings::DEADLINE;
use feederwide_model::{Bridge, DeviceTiming, Instant, Setpoint, tolerance};
use std::time::Duration;

/// A curve, or a cap where there is no fallback cap, takes as long to write as some readings. A slower device gets neither.
const QUICK_READING: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug)]
pub(super) struct Bridging {
    wanted: Bridge,
    /// Once it has been written: when it ends, if no setpoint has come. That outlasts the wait for a neighbour's lost device.
    until: Option<Instant>,
}

impl DeviceVisits {
    /// Releases the device, which is to get the `next` setpoint as soon as the neighbours have released too.
    pub fn release_for(&mut self, next: Setpoint) {
        let can_slow = self.found.has_spare_ramp && !self.has_refused_bridge;
        let wanted = self.bridge_to(next).filter(|&bridge| bridge != Bridge::default() || can_slow);
        self.assign(Goal::Release, false);
        self.bridging = wanted.map(|wanted| Bridging { wanted, until: None });
    }

    fn bridge_to(&self, next: Setpoint) -> Option<Bridge> {
        let Goal::Hold(_, held) = self.goal() else { return None };
        if self.progress != Progress::Held || self.lasts.is_none() || !self.lapse.is_as_configured() {
            return None;
        }
        let Bridge { cap_mw, q } = Bridge::between(&self.device, held, next);
        let cap_mw = cap_mw.map(|cap_mw| self.adjusted.read.map_or(cap_mw, |shed_mw| shed_mw.min(cap_mw)));
        if self.found.reading_time <= QUICK_READING && !self.has_refused_bridge {
            return Some(Bridge { cap_mw, q });
        }
        // Absorbing is what makes room for its sun, and only the slow fallback curve would keep that up.
        let keeps_room = q >= 0.0 || held.slope > 0.0;
        Some(Bridge { cap_mw: self.device.fallback_mw.and(cap_mw).filter(|_| keeps_room), q: 0.0 })
    }

    /// What lingers in it, if it `may_hold` this.
    pub(super) fn with_any_bridge(&self, may_hold: Lingering, &Turn { now, terms, .. }: &Turn) -> Lingering {
        let may_have_one = self.bridged_at.is_some_and(|at| self.lapse.may_have_unrenewed(at, now, terms));
        if may_hold == Lingering::Ordered && may_have_one { Lingering::OrderedOrBridged } else { may_hold }
    }

    /// The bridge that it has been given.
    pub(super) fn bridge(&self) -> Option<Bridge> {
        self.bridging.and_then(|Bridging { wanted, until }| until.and(Some(wanted)))
    }

    /// When a visit must end that, should its timer be too long to.
    pub(super) fn bridge_due(&self, now: Instant) -> Option<Instant> {
        self.bridging?.until.filter(|&until| until > now)
    }

    /// Brings the end of that forward.
    pub fn shorten_bridge(&mut self, by: Duration, now: Instant) {
        if let Some(Bridging { until: Some(until), .. }) = &mut self.bridging {
            *until = now + (*until - now).saturating_sub(by);
        }
    }

    /// Whether it has that, and no part of a setpoint.
    pub(super) fn is_on_bridge(&self, reading: &Reading) -> bool {
        self.bridge().zip(reading.bridge).is_some_and(|(wanted, found)| {
            found.cap_mw <= wanted.cap_mw.map(|cap_mw| cap_mw + tolerance::DEVICE_MW)
        })
    }

    /// The write that begins or renews the bridge, if one is due. `done` is the one that `reading` came from.
    pub(super) fn keep_bridging(
        &mut self,
        reading: &Reading,
        done: Option<Change>,
        &Turn { now, terms, .. }: &Turn,
    ) -> Option<Change> {
        let Bridging { wanted, until } = self.bridging?;
        let is_as_left =
            until.map_or(reading.contents.is_whole, |until| now < until && self.is_on_bridge(reading));
        let is_ours = self.mark == Some(reading.contents.holder) && self.permit.allows_change(terms, now);
        if reading.is_polled || !is_as_left || !is_ours || !self.orders_allow(Change::Bridge(wanted)) {
            self.bridging = None;
            // What it then shows is nobody else's doing.
            if self.progress == Progress::Held {
                self.progress = Progress::Met;
            }
            return None;
        }
        self.bridging =
            Some(Bridging { wanted, until: until.or(Some(now + (DEADLINE - DeviceTiming::ANSWER_TIME))) });
        // Its timer must end it in time, also if this host is lost just after the renewal.
        let held_until = now + self.timer().longest_hold();
        let is_due = until
            .is_none_or(|until| done.is_none() && self.renewals.due(terms) <= now && held_until <= until);
        is_due.then_some(Change::Bridge(wanted))
    }
}
