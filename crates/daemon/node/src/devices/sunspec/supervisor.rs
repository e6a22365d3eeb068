//! Holds one device to its newest order.
//!
//! Every setpoint is written with a revert timer, so a device that is left alone falls back on local control by a
//! known time. A release is met when the device reads back as released, or when it cannot be read and its timer has run
//! out. A device that has been seen to outstay its timer gets no such benefit of the doubt.
//!
//! Three things could undo a release after it was confirmed, and each has its defence:
//!
//! | what could write | defence |
//! | --- | --- |
//! | a write of ours that got no answer, as in a gateway's queue | it counts as under way for the write delay |
//! | a former incarnation that changes the device | it needs a lease, which we wait out, with the write delay |
//! | a former incarnation that is cut off, and renews its setpoint | it reads the device first, and stops if the setpoint or the timer's length is not its own. We *claim* the device by changing that length |

use super::controls::Controls;
use super::discovery::discover;
use super::modbus::{Connection, LEASE_WAIT, Permit};
use super::{Assignment, Fault};
use crate::devices::{DeviceState, Inbox, Lease, Visit};
use crate::{SunSpecConfig, SunSpecUnit, clock};
use feederwide_controller::DeviceCondition;
use feederwide_model::{BusId, Device, DeviceId, DeviceTiming, Instant, Power, Resolution};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::{sleep, timeout};

/// One visit: connecting, discovery, and all its reads and writes.
const VISIT_TIME: Duration = Duration::from_secs(20);

/// A write can land later than the write delay allows for. So after one that may be under way, the device is read again
/// every second, and then after this share of the time since. A write that is 40 s late is found within 5 s.
const WATCH_SHARE: f64 = 0.125;
const CLOSEST_WATCH: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Goal {
    /// Find what a former incarnation of the node left in force. The device knows that better than a disk that may be old.
    Adopt,
    /// Renew this adopted setpoint for as long as the device holds it. It is never written, since it may be stale.
    Keep(Power),
    /// There is nothing to keep, and no order yet.
    Leave,
    Hold(Power),
    Release,
}

pub(super) struct Supervisor {
    device: Device,
    unit: SunSpecUnit,
    timing: DeviceTiming,
    lease: Lease,
    inbox: Inbox,
    /// What its registers could express when they were last read.
    resolution: Resolution,
    /// Why it would not keep its fallback cap, as of the last visit that could tell.
    fallback_problem: Option<String>,
    goal: Goal,
    /// Whether the device has met the goal before, so that a difference is someone else's doing.
    has_met_goal: bool,
    /// When it was found changed, until that has been put right. Nothing is renewed meanwhile.
    changed_at: Option<Instant>,
    /// The length that its timer has while its setpoint is ours.
    timer_s: i32,
    /// The length that it has from the claim on, once that is chosen.
    claiming_s: Option<i32>,
    is_claimed: bool,
    /// Until when a write that we did not see land may still be sent or be under way.
    unsettled_until: Instant,
    /// When the last such write was sent, or the start.
    doubted_at: Instant,
    /// The latest time at which our writes may have started its timer, unless it is known to have been released since.
    timer_started_by: Option<Instant>,
    renewal_due: Instant,
    /// Whether this visit has written anything that may restart the timer.
    has_renewed: bool,
    has_outstayed: bool,
}

impl Supervisor {
    pub fn new(device: Device, config: &SunSpecConfig, bus: BusId, inbox: Inbox) -> Self {
        inbox.report(device.id, Visit::NOT_YET);
        let now = clock::now();
        Self {
            device,
            unit: config.unit_of(device.id).expect("a checked bundle has a unit for each device"),
            timing: config.timing(),
            lease: inbox.lease(bus).clone(),
            inbox,
            resolution: Resolution::default(),
            fallback_problem: None,
            goal: Goal::Adopt,
            has_met_goal: false,
            changed_at: None,
            timer_s: config.revert_s.into(),
            claiming_s: None,
            is_claimed: false,
            unsettled_until: now,
            doubted_at: now,
            timer_started_by: Some(now),
            renewal_due: now,
            has_renewed: false,
            has_outstayed: false,
        }
    }

    /// A visit is never cut short by a new order, so that writes land in the order given.
    pub async fn run(
        mut self,
        mut assignments: watch::Receiver<Option<Assignment>>,
        probe: Arc<Notify>,
        done: mpsc::UnboundedSender<(DeviceId, Assignment)>,
    ) {
        let mut unmet = None;
        loop {
            if assignments.has_changed().unwrap_or(false) {
                unmet = *assignments.borrow_and_update();
                (self.goal, self.has_met_goal) =
                    (unmet.map_or(self.goal, |assignment| assignment.goal), false);
            }
            let (began, had_begun) = (clock::now(), self.lease.terms().former_until.is_some());
            let outcome = self.visit().await;
            let state = self.state_after(&outcome, began);
            self.report(state, outcome.as_ref().err());
            if self.is_met_by(state) {
                self.has_met_goal = outcome.is_ok();
                // Nobody listens once the node is shutting down.
                let _ = unmet.take().map(|assignment| done.send((self.device.id, assignment)));
            }
            if outcome.is_err() {
                sleep(DeviceTiming::RETRY_AFTER).await;
                continue;
            }
            tokio::select! {
                changed = assignments.changed() => {
                    let Ok(()) = changed else { return };
                    assignments.mark_changed();
                }
                () = probe.notified() => {}
                () = self.lease.begun(), if !had_begun => {}
                () = sleep(self.pause(began)) => {}
            }
        }
    }

    fn report(&self, state: DeviceState, fault: Option<&Fault>) {
        let condition = match fault {
            // After these it can still take the next session's setpoint.
            None | Some(Fault::NoLease | Fault::Changed | Fault::Inexpressible { .. }) => {
                DeviceCondition::Ready(self.resolution)
            }
            Some(_) => DeviceCondition::OutOfReach,
        };
        let (problem, fallback_problem) = (fault.map(Fault::to_string), self.fallback_problem.clone());
        self.inbox.report(self.device.id, Visit { condition, state, problem, fallback_problem });
    }

    /// The time to the next visit, after one that `began` then and went well.
    fn pause(&self, began: Instant) -> Duration {
        let now = clock::now();
        let watch = (now - self.doubted_at).mul_f64(WATCH_SHARE).max(CLOSEST_WATCH);
        let renewal = matches!(self.goal, Goal::Keep(_) | Goal::Hold(_)).then_some(self.renewal_due);
        let settled = self.settled_at().filter(|&settled_at| settled_at > began);
        let due = [renewal, settled].into_iter().flatten().map(|time| time - now);
        due.fold(watch.min(self.timing.renewal_interval()), Duration::min)
    }

    fn state_after(&mut self, outcome: &Result<DeviceState, Fault>, began: Instant) -> DeviceState {
        let is_settled = self.settled_at().is_some_and(|settled_at| settled_at <= began);
        match *outcome {
            Ok(DeviceState::Released) if is_settled => {
                (self.timer_started_by, self.has_outstayed) = (None, false);
                DeviceState::Released
            }
            Ok(DeviceState::Released) if self.goal == Goal::Release => DeviceState::Unconfirmed,
            Ok(state) => state,
            Err(Fault::NoLease) => DeviceState::Unconfirmed,
            Err(_) if is_settled && self.is_timer_out(began) && !self.has_outstayed => DeviceState::Lapsed,
            Err(_) => DeviceState::Unconfirmed,
        }
    }

    fn is_met_by(&self, state: DeviceState) -> bool {
        match self.goal {
            Goal::Release => matches!(state, DeviceState::Released | DeviceState::Lapsed),
            _ => state == DeviceState::Following,
        }
    }

    /// When the last write of any former incarnation will have landed, once that is known.
    fn formers_settled_at(&self) -> Option<Instant> {
        self.lease.terms().former_until.map(|until| until + self.timing.write_delay)
    }

    /// From when a reading of the device can be relied on, because no write is under way.
    fn settled_at(&self) -> Option<Instant> {
        self.formers_settled_at().map(|formers| formers.max(self.unsettled_until))
    }

    fn is_timer_out(&self, now: Instant) -> bool {
        let is_out = |started: Instant| started + self.timing.longest_hold() <= now;
        self.timer_started_by
            .is_none_or(|ours| self.formers_settled_at().is_some_and(|formers| is_out(ours.max(formers))))
    }

    /// Each visit connects and discovers afresh: scale factors can change, and so can the device behind an address.
    async fn visit(&mut self) -> Result<DeviceState, Fault> {
        let connection = Connection::open(self.unit, self.lease.clone()).await?;
        let outcome = timeout(VISIT_TIME, self.pursue_goal(&connection)).await.unwrap_or(Err(Fault::Silent));
        // The connection is reset as it is dropped, so from now on the kernel repeats nothing.
        let mut landed_by = clock::now();
        if connection.has_write_in_doubt() {
            (self.doubted_at, landed_by) = (landed_by, landed_by + self.timing.write_delay);
            self.unsettled_until = self.unsettled_until.max(landed_by);
        }
        if std::mem::take(&mut self.has_renewed) && connection.has_written() {
            self.timer_started_by = self.timer_started_by.max(Some(landed_by));
        }
        outcome
    }

    async fn pursue_goal(&mut self, device: &Connection) -> Result<DeviceState, Fault> {
        let controls = discover(device, self.unit.unit, &self.device).await?;
        self.resolution = controls.resolution();
        if self.goal == Goal::Adopt {
            self.adopt(device, &controls).await?;
        }
        if self.goal == Goal::Release {
            self.release(device, &controls).await?;
        }
        self.claim_if_due(device, &controls).await?;
        let state = match self.goal {
            Goal::Hold(setpoint) => self.hold(device, &controls, setpoint).await,
            Goal::Release => Ok(DeviceState::Released),
            Goal::Keep(setpoint) => self.keep(device, &controls, setpoint).await,
            Goal::Adopt | Goal::Leave => look(device, &controls).await,
        }?;
        self.see_to_cap(device, &controls, state).await;
        Ok(state)
    }

    /// A setpoint reverts to the cap by itself. A device without one has no timer running, so its cap must stand.
    async fn see_to_cap(&mut self, device: &Connection, controls: &Controls, state: DeviceState) {
        self.fallback_problem = controls.cap_problem.map(|problem| problem.to_string());
        if state == DeviceState::Released
            && self.formers_settled_at().is_some()
            && let Err(fault) = controls.keep_cap(device).await
        {
            self.fallback_problem = Some(format!("its cap is not in force: {fault}"));
        }
    }

    async fn keep(
        &mut self,
        device: &Connection,
        controls: &Controls,
        setpoint: Power,
    ) -> Result<DeviceState, Fault> {
        if self.renew(device, controls, setpoint).await? {
            return Ok(DeviceState::Following);
        }
        self.goal = Goal::Leave;
        look(device, controls).await
    }

    async fn adopt(&mut self, device: &Connection, controls: &Controls) -> Result<(), Fault> {
        let timer_s = controls.real.timer_s(device).await?;
        let mut held = [Some(0.0); 2];
        for (control, held) in controls.of_setpoint().zip(&mut held) {
            *held = control.held(device, timer_s).await?.map(|(quantity, _)| quantity);
        }
        self.goal = Goal::Leave;
        if let ([Some(p), Some(q)], 1..) = (held, timer_s) {
            (self.goal, self.timer_s) = (Goal::Keep(Power { p, q }), timer_s);
        }
        Ok(())
    }

    /// Gives the timer a length that a former incarnation does not know as its own: `revert_s`, or a second less.
    async fn claim_if_due(&mut self, device: &Connection, controls: &Controls) -> Result<(), Fault> {
        let terms = self.lease.terms();
        if self.is_claimed || terms.former_until.is_none() || !terms.renews_for_ever() {
            return Ok(());
        }
        let (revert_s, found_s) = (self.timing.revert.as_secs() as i32, controls.real.timer_s(device).await?);
        let timer_s = *self.claiming_s.get_or_insert(revert_s - i32::from(found_s == revert_s));
        if controls.is_any_in_force(device).await? {
            // A node that is cut off must still get to its renewal.
            if !self.lease.acquire(LEASE_WAIT).await {
                return Ok(());
            }
            self.has_renewed = true;
            for control in controls.all() {
                control.set_timer(device, timer_s).await?;
            }
        }
        (self.timer_s, self.is_claimed) = (timer_s, true);
        // A former incarnation may have read the device just before.
        self.unsettled_until =
            self.unsettled_until.max(clock::now() + DeviceTiming::ANSWER_TIME + self.timing.write_delay);
        Ok(())
    }

    /// Whether the device holds `setpoint`. If so, and if it is time, its timer is restarted.
    async fn renew(
        &mut self,
        device: &Connection,
        controls: &Controls,
        setpoint: Power,
    ) -> Result<bool, Fault> {
        let began = clock::now();
        for (control, megawatts) in controls.holding(setpoint) {
            let held = control.held(device, self.timer_s).await?;
            let Some((_, read_at)) = held.filter(|&(held, _)| control.is_same(held, megawatts)) else {
                return Ok(false);
            };
            if self.renewal_due <= began {
                self.has_renewed = true;
                control.enable(device, Permit::Renewal { read_at }).await?;
            }
        }
        if self.renewal_due <= began {
            self.renewal_due = began + self.timing.renewal_interval();
        }
        Ok(true)
    }

    async fn hold(
        &mut self,
        device: &Connection,
        controls: &Controls,
        setpoint: Power,
    ) -> Result<DeviceState, Fault> {
        let counts = controls
            .holding(setpoint)
            .map(|(control, value)| Ok::<_, Fault>((control, control.counts_of(value)?)));
        let counts: Vec<_> = counts.collect::<Result<_, _>>()?;
        if self.changed_at.is_none() {
            if self.renew(device, controls, setpoint).await? {
                return Ok(DeviceState::Following);
            }
            if self.has_met_goal {
                self.note_change();
            }
        }
        self.rule_out_successor().await?;
        self.has_renewed = true;
        // A separate cap is lifted only once the setpoint is in force.
        let (setpoint_counts, cap_counts) = counts.split_at(controls.of_setpoint().count());
        let began = clock::now();
        for stage in [setpoint_counts, cap_counts] {
            for &(control, counts) in stage {
                control.prepare(device, counts, self.timer_s).await?;
            }
            for (control, _) in stage {
                control.enable(device, Permit::Change).await?;
            }
        }
        (self.changed_at, self.renewal_due) = (None, began + self.timing.renewal_interval());
        Ok(DeviceState::Following)
    }

    /// Only what is in force is written to, so a device that refuses writes is released once it has reverted.
    async fn release(&mut self, device: &Connection, controls: &Controls) -> Result<(), Fault> {
        let mut outcome = Ok(());
        for control in controls.all() {
            let asked = clock::now();
            if control.is_in_force(device).await? {
                if self.has_met_goal && self.changed_at.is_none() {
                    self.note_change();
                }
                self.has_outstayed |= self.is_timer_out(asked);
                self.rule_out_successor().await?;
                outcome = outcome.and(control.release(device).await);
            }
        }
        self.changed_at = self.changed_at.filter(|_| outcome.is_err());
        outcome
    }

    async fn rule_out_successor(&self) -> Result<(), Fault> {
        match self.changed_at {
            Some(changed_at) if !self.lease.acquire_since(changed_at, LEASE_WAIT).await => {
                Err(Fault::NoLease)
            }
            _ => Ok(()),
        }
    }

    fn note_change(&mut self) {
        self.changed_at = Some(clock::now());
        self.report(DeviceState::Unconfirmed, Some(&Fault::Changed));
    }
}

/// The state of a device for which we have no setpoint.
async fn look(device: &Connection, controls: &Controls) -> Result<DeviceState, Fault> {
    Ok(if controls.is_any_in_force(device).await? { DeviceState::Unconfirmed } else { DeviceState::Released })
}
