//! Holds one device to its newest order.
//!
//! Every setpoint is written with a revert timer, and so is a *lease*: left alone, the device falls back on local
//! control by a known time. A release is met when the device reads back as released, or when it cannot be read and
//! its lease is over. A device that has been seen to outstay its lease gets no such benefit of the doubt.

use super::discovery::{Controls, discover};
use super::modbus::Connection;
use super::{Assignment, Fault};
use crate::SunSpecUnit;
use crate::devices::{DeviceState, DeviceStatuses};
use feederwide_model::{Device, DeviceId, Power};
use std::time::Duration;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, timeout};

const WATTS_PER_MEGAWATT: f64 = 1e6;

/// One visit: connecting, discovery, and all its reads and writes.
const VISIT_TIME: Duration = Duration::from_secs(20);

/// A write that we have given up on, as in a gateway's queue, is assumed to land within this time or never.
const STRAGGLE_TIME: Duration = Duration::from_secs(2);

/// Visits for each length of the revert timer, so that one or two can fail.
const VISITS_PER_LEASE: u32 = 4;

/// How much slower than ours a device's clock may run.
const SLOW_CLOCK: f64 = 1.05;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Goal {
    /// Keep up whatever a former incarnation of the node left in force. The device knows that better than a disk that
    /// may be old.
    Adopt,
    Hold(Power),
    Release,
}

pub(super) struct Supervisor {
    device: Device,
    unit: SunSpecUnit,
    revert: Duration,
    statuses: DeviceStatuses,
    goal: Goal,
    /// When the timer has surely run out, unless the device is known to be released.
    lease_ends: Option<Instant>,
    /// Whether this visit has written anything that may restart the timer.
    has_renewed: bool,
    has_outstayed: bool,
}

impl Supervisor {
    pub fn new(device: Device, unit: SunSpecUnit, revert: Duration, statuses: DeviceStatuses) -> Self {
        statuses.note(device.id, DeviceState::Unconfirmed, None);
        let mut supervisor = Self {
            device,
            unit,
            revert,
            statuses,
            goal: Goal::Adopt,
            lease_ends: None,
            has_renewed: false,
            has_outstayed: false,
        };
        // A former incarnation may have written just before it ended.
        supervisor.extend_lease();
        supervisor
    }

    /// A visit is never cut short by a new order, so that writes land in the order given.
    pub async fn run(
        mut self,
        mut assignments: watch::Receiver<Option<Assignment>>,
        done: mpsc::UnboundedSender<(DeviceId, Assignment)>,
    ) {
        let mut unmet = None;
        loop {
            if assignments.has_changed().unwrap_or(false) {
                unmet = *assignments.borrow_and_update();
                self.goal = unmet.map_or(self.goal, |assignment| assignment.goal);
            }
            let began = Instant::now();
            let outcome = timeout(VISIT_TIME, self.visit()).await.unwrap_or(Err(Fault::Silent));
            if std::mem::take(&mut self.has_renewed) {
                self.extend_lease();
            }
            let state = self.state_after(&outcome, began);
            self.statuses.note(self.device.id, state, outcome.as_ref().err().map(Fault::to_string));
            if outcome.is_ok() || (self.goal == Goal::Release && state == DeviceState::Lapsed) {
                // Nobody listens once the node is shutting down.
                let _ = unmet.take().map(|assignment| done.send((self.device.id, assignment)));
            }
            if outcome.is_err() {
                sleep(STRAGGLE_TIME).await;
            } else if let Ok(changed) = timeout(self.revert / VISITS_PER_LEASE, assignments.changed()).await {
                let Ok(()) = changed else { return };
                assignments.mark_changed();
            }
        }
    }

    fn state_after(&self, outcome: &Result<(), Fault>, began: Instant) -> DeviceState {
        match outcome {
            Ok(()) if self.goal == Goal::Release => DeviceState::Released,
            Ok(()) => DeviceState::Following,
            Err(_) if self.is_lease_over(began) && !self.has_outstayed => DeviceState::Lapsed,
            Err(_) => DeviceState::Unconfirmed,
        }
    }

    fn extend_lease(&mut self) {
        self.lease_ends = Some(Instant::now() + STRAGGLE_TIME + self.revert.mul_f64(SLOW_CLOCK));
    }

    fn is_lease_over(&self, now: Instant) -> bool {
        self.lease_ends.is_none_or(|end| end <= now)
    }

    /// Each visit connects and discovers afresh: scale factors can change, and so can the device behind an address.
    async fn visit(&mut self) -> Result<(), Fault> {
        let connection = Connection::open(self.unit).await?;
        let controls = discover(&connection, self.unit.unit, &self.device).await?;
        if self.goal == Goal::Adopt {
            self.goal = held(&connection, &controls).await?.map_or(Goal::Release, Goal::Hold);
        }
        match self.goal {
            Goal::Hold(setpoint) => self.hold(&connection, &controls, setpoint).await,
            _ => self.release(&connection, &controls).await,
        }
    }

    async fn hold(&mut self, device: &Connection, controls: &Controls, setpoint: Power) -> Result<(), Fault> {
        self.has_renewed = true;
        for (control, megawatts) in controls.all().zip([setpoint.p, setpoint.q]) {
            control.prepare(device, megawatts * WATTS_PER_MEGAWATT, self.revert.as_secs() as i32).await?;
        }
        for control in controls.all() {
            control.enable(device).await?;
        }
        Ok(())
    }

    /// Only what is in force is written to, so a device that refuses writes is released once it has reverted.
    async fn release(&mut self, device: &Connection, controls: &Controls) -> Result<(), Fault> {
        let mut outcome = Ok(());
        for control in controls.all() {
            let asked = Instant::now();
            if control.is_enabled(device).await? {
                self.has_outstayed |= self.is_lease_over(asked);
                outcome = outcome.and(control.disable(device).await);
            }
        }
        if outcome.is_ok() {
            (self.lease_ends, self.has_outstayed) = (None, false);
        }
        outcome
    }
}

/// The setpoint in force, if the whole of one is.
async fn held(device: &Connection, controls: &Controls) -> Result<Option<Power>, Fault> {
    let watts = controls.real.held(device).await?;
    let vars = match &controls.reactive {
        Some(control) => control.held(device).await?,
        None => Some(0.0),
    };
    Ok(watts.zip(vars).map(|(p, q)| Power { p: p / WATTS_PER_MEGAWATT, q: q / WATTS_PER_MEGAWATT }))
}
