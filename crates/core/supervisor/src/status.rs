//! What is known of each device, and when the controller and the log are told of it.

use crate::ability::enclosing;
use crate::{Delivery, DeviceRecord, Output};
use feederwide_controller::{DeviceCondition, DeviceFacts, Lingering};
use feederwide_model::{DeviceId, Instant, KW_PER_MW, Position, Power};
use serde::{Deserialize, Serialize};
use strum::{IntoStaticStr, VariantArray};

/// Whether a device is doing as it was told.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    IntoStaticStr,
    VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum DeviceState {
    /// It has read back its setpoint.
    Following,
    /// It has read back that it is under local control.
    Released,
    /// It has not taken its newest order, or an earlier write may still be under way. A release waits for it.
    #[default]
    Unconfirmed,
    /// It has not taken its newest order, but any revert timer has run out, so it is under local control.
    Lapsed,
}

/// One device.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DeviceStatus {
    /// The device.
    pub device: DeviceId,
    /// How the last visit left it.
    pub state: DeviceState,
    /// The time since that visit. A device that something else has changed since is only found at the next.
    pub age_s: f64,
    /// What went wrong at the last visit.
    pub problem: Option<String>,
    /// What its measurements say of its setpoint. Without one, this is absent or `unverified`.
    #[serde(default)]
    pub delivery: Option<Delivery>,
    /// Why sessions count on it for less, after it has missed a setpoint.
    #[serde(default)]
    pub delivery_problem: Option<String>,
    /// Why it would not keep its `fallback_kw` while it has no setpoint.
    pub fallback_problem: Option<String>,
    /// The step of its real-power register, while it is in reach. Its setpoints are multiples of this.
    pub step_kw: Option<f64>,
    /// The real power that it measured at the last visit, if it measures any.
    pub p_kw: Option<f64>,
    /// Likewise its reactive power.
    pub q_kvar: Option<f64>,
    /// Likewise its voltage.
    pub v_pu: Option<f64>,
    /// Likewise a battery's state of charge, from 0 to 1.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub soc: Option<f64>,
    /// The real power that it is held to in place of its setpoint's, by shedding or by an order.
    pub shed_kw: Option<f64>,
    /// The real power that its last reading showed it held to or under: by a setpoint, shedding, an order or its fallback cap.
    /// It is absent if nothing of the node's holds it, or if it did not answer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub held_kw: Option<f64>,
    /// How it stands under an operator's orders, if it has any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub order: Option<crate::OrderStatus>,
    /// The real power, or the cap on it, of a setpoint from before this incarnation that it still follows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kept_kw: Option<f64>,
    /// The cap below its rating that it was last found to keep, while it has no setpoint.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fallback_kw: Option<f64>,
    /// The limits that a connection's client has said that it follows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub limits: Option<crate::LimitsStatus>,
    /// Where a regulator or capacitor was last found.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub position: Option<Position>,
    /// Whether it closes a connection that is left idle, once that has been tested. Only that stops the late write of a
    /// machine whose clocks stood still.
    #[serde(default)]
    pub drops_idle_connections: Option<bool>,
    /// Whether it was found with a setpoint from before this incarnation, and has had no order since.
    #[serde(default)]
    pub was_found_following: bool,
    /// The visits that went wrong in this incarnation.
    pub failures: u64,
}

impl DeviceStatus {
    pub(crate) fn set_measured(&mut self, reading: Option<&crate::Reading>) {
        let terminals = reading.and_then(|reading| reading.terminals);
        self.soc = reading.and_then(|reading| reading.soc);
        self.p_kw = terminals.map(|terminals| terminals.power.p * KW_PER_MW);
        self.q_kvar = terminals.map(|terminals| terminals.power.q * KW_PER_MW);
        self.v_pu = terminals.and_then(|terminals| terminals.v_pu);
    }
}

/// Puts out what the visits to a device or a stepper find, but only changes, so that a dead one cannot fill a log.
#[derive(Clone, Debug)]
pub(crate) struct Reporter {
    /// Among its bus's equipment.
    pub position: usize,
    pub status: DeviceStatus,
    /// What the controller was last told, unless it has asked again since.
    pub told: Option<DeviceFacts>,
    pub record: DeviceRecord,
    /// The controller is told of a change with the answer to its next probe.
    pub has_long_timer: bool,
    pub is_polled: bool,
    /// Of a connection.
    pub client: Option<feederwide_controller::Client>,
    lingering: Option<Lingering>,
    outlasts_wait: bool,
    is_handed_back: bool,
    /// Where a slow ramp may have it.
    ramping: Option<[Power; 2]>,
    /// As the host last got it.
    saved: DeviceRecord,
    visited_at: Instant,
}

impl Reporter {
    pub fn new(position: usize, device: DeviceId, now: Instant) -> Self {
        Self {
            position,
            status: DeviceStatus { device, ..DeviceStatus::default() },
            told: None,
            record: DeviceRecord::default(),
            has_long_timer: false,
            is_polled: false,
            client: None,
            lingering: None,
            outlasts_wait: false,
            is_handed_back: false,
            ramping: None,
            saved: DeviceRecord::default(),
            visited_at: now,
        }
    }

    pub fn recall(&mut self, record: DeviceRecord) {
        (self.saved, self.record) = (record.clone(), record);
    }

    /// One that has gone beyond its setpoint may go beyond its cap too.
    pub fn facts(&self, condition: DeviceCondition) -> DeviceFacts {
        let (seen, limits) = (self.record.learnt.seen, self.record.limits.unwrap_or_default());
        let cap_mw = self.record.cap_mw.filter(|_| seen.is_none() && !self.record.conduct.ignores_cap);
        DeviceFacts {
            condition,
            cap_mw,
            limits,
            seen: seen
                .into_iter()
                .chain(self.record.conduct.power)
                .chain(self.ramping)
                .reduce(|one, other| other.into_iter().fold(one, |ends, end| enclosing(ends, end, 0.0))),
            has_foreign_curve: self.record.has_foreign_curve,
            rests_idle: self.record.rests_idle && seen.is_none(),
            lingering: self.lingering,
            outlasts_wait: self.outlasts_wait,
            has_long_timer: self.has_long_timer,
            is_polled: self.is_polled,
            is_handed_back: self.is_handed_back,
            is_cleared: self.record.is_handed_back || self.record.keeps_no_other_curve,
            client: self.client,
        }
    }

    pub fn tell(&mut self, condition: DeviceCondition, out: &mut Vec<Output>) {
        let facts = self.facts(condition);
        if self.told.replace(facts) != Some(facts) {
            out.push(Output::Facts(self.position, facts));
        }
    }

    /// Tells what is known of it, without answering a probe.
    pub fn tell_again(&mut self, out: &mut Vec<Output>) {
        match self.told {
            Some(told) => self.tell(told.condition, out),
            None => out.push(Output::Facts(self.position, self.facts(DeviceCondition::Unknown))),
        }
    }

    /// Sets those [facts](DeviceFacts) that can change while the device is silent.
    pub fn set_prospects(
        &mut self,
        lingering: Option<Lingering>,
        outlasts_wait: bool,
        is_handed_back: bool,
        out: &mut Vec<Output>,
    ) {
        // The end of a hand-back is told with the next visit, since this would pass for the answer to a probe.
        let is_news = (self.lingering, self.outlasts_wait) != (lingering, outlasts_wait)
            || (is_handed_back && !self.is_handed_back);
        (self.lingering, self.outlasts_wait, self.is_handed_back) =
            (lingering, outlasts_wait, is_handed_back);
        self.told.filter(|_| is_news).into_iter().for_each(|told| self.tell(told.condition, out));
    }

    /// Likewise.
    pub fn set_ramping(&mut self, reach: Option<[Power; 2]>, out: &mut Vec<Output>) {
        let is_news = std::mem::replace(&mut self.ramping, reach) != reach;
        self.told.filter(|_| is_news).into_iter().for_each(|told| self.tell(told.condition, out));
    }

    pub fn save_again(&mut self) {
        self.saved = DeviceRecord::default();
    }

    pub fn save(&mut self, out: &mut Vec<Output>) {
        if self.saved != self.record {
            self.saved.clone_from(&self.record);
            out.push(Output::Record(self.position, self.record.clone().into()));
        }
    }

    pub fn end_visit(&mut self, problem: Option<String>, now: Instant, out: &mut Vec<Output>) {
        if problem.is_some() != self.status.problem.is_some() {
            out.push(Output::Problem(self.position, problem.clone()));
        }
        self.status.failures += u64::from(problem.is_some());
        (self.status.problem, self.visited_at) = (problem, now);
    }

    pub fn status(&self, now: Instant) -> DeviceStatus {
        DeviceStatus { age_s: (now - self.visited_at).as_secs_f64(), ..self.status.clone() }
    }
}
