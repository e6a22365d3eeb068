//! Devices' own meters, which lag and err as real ones do. A line's meter only has noise on its voltage.

use crate::bad_sensor::BadSensor;
use crate::{Readings, SensorDefect};
use feederwide_grid::Case;
use feederwide_grid::generate::Sampler;
use feederwide_model::{Power, Terminals};

/// No meter takes longer to show a value, in seconds.
const LONGEST_LAG_S: f64 = 3.0;

/// The greatest lasting error of a power, as a share of it, and of a voltage.
const GAIN_ERROR: f64 = 0.02;
const OFFSET_PU: f64 = 0.005;

/// The standard deviation of the noise on a power, as a share of the rating, and on a voltage.
const NOISE_SHARE: f64 = 0.005;
const NOISE_PU: f64 = 0.001;

/// The meters of all the devices of a case.
pub struct Sensors {
    sampler: Sampler,
    /// By device index.
    sensors: Vec<Sensor>,
    as_of_s: f64,
    bad: Option<BadSensor>,
    /// Its own, so that the devices' errors do not depend on which lines have meters.
    meter_noise: Sampler,
}

struct Sensor {
    rating_mva: f64,
    lag_s: f64,
    gain: f64,
    offset_pu: f64,
    shown: Power,
}

impl Sensors {
    /// The same seed gives the same errors.
    pub fn new(case: &Case, seed: u64) -> Self {
        let mut sampler = Sampler::new(seed, 32);
        let sensors = case.network().devices().iter().map(|(_, device)| Sensor {
            rating_mva: device.s_max_mva,
            lag_s: sampler.between(0.1, LONGEST_LAG_S),
            gain: 1.0 + sampler.between(-GAIN_ERROR, GAIN_ERROR),
            offset_pu: sampler.between(-OFFSET_PU, OFFSET_PU),
            shown: Power::default(),
        });
        Self {
            sensors: sensors.collect(),
            sampler,
            as_of_s: 0.0,
            bad: None,
            meter_noise: Sampler::new(seed, 35),
        }
    }

    /// The same, of which one that the seed draws has any `defect`.
    pub fn with_defect(self, case: &Case, defect: Option<SensorDefect>, seed: u64) -> Self {
        Self { bad: defect.and_then(|defect| BadSensor::new(case, defect, seed)), ..self }
    }

    /// The index of that one's device.
    pub fn bad_device(&self) -> Option<usize> {
        self.bad.as_ref().map(|bad| bad.device)
    }

    /// What they show at this time, of what exact meters would read. Call it about once a second.
    pub fn read(&mut self, time_s: f64, mut exact: Readings) -> Readings {
        let elapsed_s = time_s - std::mem::replace(&mut self.as_of_s, time_s);
        for (sensor, terminals) in self.sensors.iter_mut().zip(&mut exact.devices) {
            let Some(Terminals { power, v_pu }) = terminals else { continue };
            let share = 1.0 - (-elapsed_s / sensor.lag_s).exp();
            for (shown, value) in [(&mut sensor.shown.p, &mut power.p), (&mut sensor.shown.q, &mut power.q)] {
                *shown += share * (*value - *shown);
                *value = sensor.gain * *shown + NOISE_SHARE * sensor.rating_mva * self.sampler.normal();
            }
            *v_pu = v_pu.map(|v_pu| v_pu + sensor.offset_pu + NOISE_PU * self.sampler.normal());
        }
        for meter in exact.buses.iter_mut().flatten() {
            let noise_pu = NOISE_PU * self.meter_noise.normal();
            meter.v_pu += noise_pu;
            meter.phases.iter_mut().flatten().flatten().for_each(|phase| phase.v_pu += noise_pu);
        }
        self.bad.iter_mut().for_each(|bad| bad.distort(&mut exact));
        exact
    }
}
