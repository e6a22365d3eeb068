//! One device whose meter is wrong.

use crate::Readings;
use feederwide_grid::Case;
use feederwide_grid::generate::Sampler;
use feederwide_model::{Power, Terminals};
use std::collections::VecDeque;

/// A late sensor is this many readings behind.
const LATE_READINGS: usize = 120;

/// How far the voltage of another phase is from its own.
const PHASE_DIFFERENCE_PU: (f64, f64) = (0.01, 0.055);

/// What is wrong with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumString, strum::Display, strum::VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum SensorDefect {
    /// It gives nothing after its first two minutes.
    Lost,
    /// Its readings are two minutes old.
    Late,
    /// It repeats its first reading.
    Stuck,
    /// Its voltage and its powers are ten times too large.
    Scaled,
    /// Its powers have the wrong sign.
    Reversed,
    /// Its voltage is another phase's.
    OtherPhase,
    /// All its readings are another device's.
    OtherHouse,
}

pub(crate) struct BadSensor {
    defect: SensorDefect,
    /// By device index.
    pub device: usize,
    other: usize,
    offset_pu: f64,
    /// The oldest first.
    past: VecDeque<Terminals>,
}

impl BadSensor {
    /// Nothing if the case has no device.
    pub fn new(case: &Case, defect: SensorDefect, seed: u64) -> Option<Self> {
        let (count, mut sampler) = (case.network().devices().len(), Sampler::new(seed, 34));
        let device = (count > 0).then(|| sampler.index(0..count))?;
        let other = (device + sampler.index(1..count.max(2))) % count;
        let offset_pu =
            sampler.pick(&[-1.0, 1.0]) * sampler.between(PHASE_DIFFERENCE_PU.0, PHASE_DIFFERENCE_PU.1);
        Some(Self { defect, device, other, offset_pu, past: VecDeque::new() })
    }

    pub fn distort(&mut self, readings: &mut Readings) {
        let Some(right @ Terminals { power, v_pu }) = readings.devices[self.device] else { return };
        if self.past.is_empty() || matches!(self.defect, SensorDefect::Late | SensorDefect::Lost) {
            self.past.push_back(right);
            self.past.drain(..self.past.len().saturating_sub(LATE_READINGS));
        }
        let times = |factor: f64| Power { p: factor * power.p, q: factor * power.q };
        readings.devices[self.device] = match self.defect {
            SensorDefect::Lost => Some(right).filter(|_| self.past.len() < LATE_READINGS),
            SensorDefect::Late | SensorDefect::Stuck => Some(self.past[0]),
            SensorDefect::Scaled => {
                Some(Terminals { power: times(10.0), v_pu: v_pu.map(|v_pu| 10.0 * v_pu) })
            }
            SensorDefect::Reversed => Some(Terminals { power: times(-1.0), v_pu }),
            SensorDefect::OtherPhase => {
                Some(Terminals { power, v_pu: v_pu.map(|v_pu| v_pu + self.offset_pu) })
            }
            SensorDefect::OtherHouse => readings.devices[self.other],
        };
    }
}
