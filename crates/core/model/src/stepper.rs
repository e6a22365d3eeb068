//! Regulators and switched capacitors that their own bus commands.

use crate::{Connection, DeviceId, Phases};
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;
use std::time::Duration;

/// Far wider than any regulator's range. A number outside it was surely meant as a count of steps.
pub(crate) const TAP_RANGE_PU: RangeInclusive<f64> = 0.7..=1.3;

/// Where a stepper stands, in whole steps.
pub type Position = i16;

/// Equipment that moves in whole steps, wears with each, and stays where it is left.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Stepper {
    /// Its number, which no device has.
    pub id: DeviceId,
    /// What it is.
    pub kind: StepperKind,
    /// The phases whose taps move together, or where the capacitor is connected.
    pub connection: Connection,
    /// What one step adds: to the turns of a regulator, which are 1 in position 0, or to the Mvar of a capacitor.
    pub step: f64,
    /// The lowest position that it may be ordered to.
    pub lowest: Position,
    /// The highest.
    pub highest: Position,
    /// The position that it has in its bus's [`Wiring`](crate::Wiring).
    pub position: Position,
    /// The price of one step.
    pub wear: f64,
    /// The longest time from an order for a step until its indicator shows that, if it is known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub travel_s: Option<f64>,
}

/// What a stepper changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display, strum::EnumString)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum StepperKind {
    /// The ratio of the branch that feeds its bus.
    Regulator,
    /// The shunt of its bus.
    Capacitor,
}

impl Stepper {
    /// A regulator's turns in this position.
    pub(crate) fn turns(&self, position: Position) -> f64 {
        1.0 + self.step * f64::from(position)
    }

    /// Its `travel_s`.
    pub fn travel(&self) -> Option<Duration> {
        self.travel_s.and_then(|travel_s| Duration::try_from_secs_f64(travel_s).ok())
    }

    /// Whether it has this position.
    pub fn has(&self, position: Position) -> bool {
        (self.lowest..=self.highest).contains(&position)
    }

    /// Checks that it fits a bus with these phases.
    pub fn check(&self, phases: &Phases, is_source: bool) -> Result<(), &'static str> {
        let is_regulator = self.kind == StepperKind::Regulator;
        let is_to_ground = self.connection.legs().iter().all(|(_, to)| to.is_none());
        let has_turns =
            [self.lowest, self.highest].iter().all(|&end| TAP_RANGE_PU.contains(&self.turns(end)));
        let checks = [
            (phases.has(self.connection), "a stepper is not connected to its phases"),
            (self.step > 0.0 && self.wear >= 0.0, "a stepper needs a step above 0, and a wear of at least 0"),
            (
                self.travel_s.is_none_or(|it| (0.0..=3600.0).contains(&it)),
                "a stepper's travel_s must be from 0 to 3600",
            ),
            (self.has(self.position), "a stepper's position must be from its lowest to its highest"),
            (!(is_regulator && is_source), "a source has no regulator"),
            (!is_regulator || is_to_ground, "a regulator's connection must be like 1, 120 or 123"),
            (!is_regulator || has_turns, "a regulator's turns must stay within 0.7 to 1.3"),
        ];
        checks.into_iter().find(|(holds, _)| !holds).map_or(Ok(()), |(_, fault)| Err(fault))
    }
}
