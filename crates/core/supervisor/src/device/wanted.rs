//! What a device should hold. That follows from its goal, the operator's orders, shedding and its present steps, and from
//! nothing that it has been found with, or that this host may do about it.

use crate::shedding::Shedding;
use crate::{Cap, Restraint, Values};
use feederwide_model::{Device, DeviceKind, Levels, Power, Resolution, Session, Setpoint};

/// What the controller has ordered, or what stands in for that until it has.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Goal {
    /// Find what a former incarnation left in force. The device knows that better than a disk that may be old.
    Adopt,
    /// Renew what was found, for as long as the device holds it. It is never put in force, since it may be stale.
    Keep(Values),
    /// There is nothing to keep, and no order yet.
    Leave,
    Hold(Session, Setpoint),
    Release,
}

impl Goal {
    /// What a `restraint` leaves of it, on the steps that the device has now. Steps in per cent move with its `WMax`.
    pub fn under(self, restraint: Option<Restraint>, steps: Resolution) -> Self {
        match self {
            _ if restraint.is_some_and(Restraint::bars_setpoints) => Self::Release,
            Self::Hold(session, setpoint) => {
                let cap = setpoint.cap.map(|mw| on_a_step(mw, steps.p));
                let p = cap.map_or_else(|| on_a_step(setpoint.p, steps.p), |_| setpoint.p);
                Self::Hold(session, Setpoint { p, q: on_a_step(setpoint.q, steps.q), cap, ..setpoint })
            }
            Self::Keep(values) => Self::Keep(Values { p: on_a_step(values.p, steps.p), ..values }),
            Self::Adopt | Self::Leave | Self::Release => self,
        }
    }

    /// What registers hold for it, with any real power `in_place` of its own.
    pub fn values(self, in_place: Option<f64>, steps: Resolution) -> Option<Values> {
        match self {
            Self::Hold(_, setpoint) => Some(Values::of(setpoint, in_place, steps)),
            Self::Keep(values) => Some(Values { p: in_place.unwrap_or(values.p), ..values }),
            Self::Adopt | Self::Leave | Self::Release => None,
        }
    }

    /// What `device` sheds from. One that is found without a cap does not show how much of its sun was proved.
    pub fn to_shed(self, device: &Device) -> Option<Setpoint> {
        match self {
            Self::Hold(_, setpoint) => Some(setpoint),
            Self::Keep(Values { p, curve }) => {
                let found = Setpoint::from(Power { p, q: curve.map_or(0.0, |curve| curve.0[1].q) });
                let is_solar = device.kind == DeviceKind::Solar;
                Some(if is_solar { Setpoint { p: 0.0, cap: Some(p), ..found } } else { found })
            }
            Self::Adopt | Self::Leave | Self::Release => None,
        }
    }
}

/// The value itself if it is one of the levels, and otherwise the next towards 0.
fn on_a_step(value: f64, levels: Option<Levels>) -> f64 {
    match levels.filter(|levels| levels.count(value).is_none()) {
        Some(Levels { step, least, most }) if (least..=most).contains(&value) => {
            (value / step).trunc() * step
        }
        Some(Levels { least, most, .. }) => value.clamp(least, most),
        None => value,
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Wanted {
    /// Whatever it has may run out.
    AsFound,
    /// A session's setpoint, whose real power may have been lowered.
    Setpoint(Values),
    /// No setpoint, but its [`parking`].
    Parked,
    Released,
    /// Nothing of ours, and so no fallback either.
    HandedBack,
}

impl Wanted {
    pub fn of(
        device: &Device,
        goal: Goal,
        restraint: Option<Restraint>,
        shedding: &Shedding,
        steps: Resolution,
    ) -> Self {
        let (goal, cap) = (goal.under(restraint, steps), restraint.and_then(Restraint::cap));
        let parked = cap.map(|cap| Values::of(parking(device, cap, steps).into(), None, steps));
        match (goal, goal.values(None, steps)) {
            _ if restraint == Some(Restraint::HandBack) => Self::HandedBack,
            // What a former holder has parked must not outlast the order.
            (Goal::Keep(found), _) if parked.is_some_and(|parked| found.are(parked, steps)) => Self::Parked,
            (_, Some(values)) => {
                let shed_mw = shedding.power(values.p, steps.p).unwrap_or(values.p);
                let p = cap.and_then(|cap| cap.replace(shed_mw, steps.p)).unwrap_or(shed_mw);
                Self::Setpoint(Values { p, ..values })
            }
            _ if cap.is_some() => Self::Parked,
            (Goal::Release, _) => Self::Released,
            _ => Self::AsFound,
        }
    }
}

/// What keeps a device without a setpoint within `cap`: that and its fallback cap, or 0 if its power is no mere limit.
pub(super) fn parking(device: &Device, cap: Cap, steps: Resolution) -> Power {
    if device.kind != DeviceKind::Solar {
        return Power::default();
    }
    let bounds = [cap.export_mw, device.fallback_mw, steps.p.map(|levels| levels.most)];
    let export_mw = Some(bounds.into_iter().flatten().fold(device.most_p(), f64::min));
    let p = Cap { export_mw, ..cap }.replace(f64::MAX, steps.p).unwrap_or_default();
    Power { p, q: device.q_per_p.unwrap_or(0.0) * p }
}
