//! The means of what a bus's sensors have read since the last round, and which of them can be believed.

use super::SensorFault;
use super::circuit::{Doubts, Injection, beyond};
use feederwide_model::{
    ACCURACY_SHARE, ControlMode, Device, DeviceKind, DeviceRange, Instant, MOST_PHASES, Measurement, Power,
    Setpoint, Site, Terminals,
};
use std::time::Duration;

/// A reading stands for the time since the one before it, up to this.
const LONGEST_GAP: Duration = Duration::from_secs(15);

/// A client of IEEE 2030.5 may post only every five minutes. A reading that stands still for longer is frozen.
const FROZEN_WINDOWS: u8 = 6;

#[derive(Clone, Copy, Debug, Default)]
struct Mean {
    sum: f64,
    covered_s: f64,
    last: Option<f64>,
    has_changed: bool,
}

impl Mean {
    fn add(&mut self, value: Option<f64>, weight_s: f64) {
        let Some(value) = value.filter(|value| value.is_finite()) else { return };
        (self.sum, self.covered_s) = (self.sum + weight_s * value, self.covered_s + weight_s);
        self.has_changed |= self.last.replace(value).is_some_and(|last| last != value);
    }

    /// Nothing unless readings cover half of this time.
    fn over(&self, span_s: f64) -> Option<f64> {
        (self.covered_s > span_s / 2.0).then(|| self.sum / self.covered_s)
    }
}

/// A device's own meter, or the bus's.
#[derive(Clone, Debug, Default)]
pub(super) struct Sensor {
    /// A meter's, by the places of the bus's phases. A device has only the first.
    voltages: [Mean; MOST_PHASES],
    p: Mean,
    q: Mean,
    i: Mean,
    read_at: Instant,
    /// For how many windows before this one it has not changed.
    still_windows: u8,
    /// Whether it is a meter that gives only one voltage for all phases.
    is_lumped: bool,
    /// Whether it is a connection's, whose readings are means of five minutes.
    pub is_slow: bool,
    /// Whether it has ever given a voltage.
    pub has_voltage: bool,
}

impl Sensor {
    fn weight_s(&mut self, now: Instant) -> f64 {
        let before = self.read_at;
        self.read_at = before.max(now);
        (now - before).min(LONGEST_GAP).as_secs_f64()
    }

    /// Whether it has given another reading than the last of the window before.
    pub fn has_changed(&self) -> bool {
        self.voltages.iter().chain([&self.p, &self.q, &self.i]).any(|mean| mean.has_changed)
    }

    /// Whether its reading is not too old to be believed.
    pub fn is_live(&self) -> bool {
        self.has_changed() || self.stands()
    }

    fn stands(&self) -> bool {
        self.is_slow && self.still_windows < FROZEN_WINDOWS
    }

    /// Forgets its means.
    pub fn begin(&mut self, now: Instant) {
        self.still_windows = if self.has_changed() { 0 } else { self.still_windows.saturating_add(1) };
        self.read_at = now;
        for mean in self.voltages.iter_mut().chain([&mut self.p, &mut self.q, &mut self.i]) {
            *mean = Mean { last: mean.last, ..Mean::default() };
        }
    }

    pub fn read_terminals(&mut self, Terminals { power, v_pu }: Terminals, now: Instant) {
        let weight_s = self.weight_s(now);
        self.voltages[0].add(v_pu, weight_s);
        self.p.add(Some(power.p), weight_s);
        self.q.add(Some(power.q), weight_s);
        self.has_voltage |= v_pu.is_some_and(f64::is_finite);
    }

    /// A meter's phases A, B and C are those with the lowest digit first.
    pub fn read_meter(&mut self, site: &Site, reading: Measurement, now: Instant) {
        let weight_s = self.weight_s(now);
        let digits = site.wiring.as_ref().map_or(&[][..], |wiring| wiring.phases.digits());
        self.is_lumped = reading.each_phase().count() != digits.len();
        if self.is_lumped {
            self.voltages[0].add(Some(reading.v_pu), weight_s);
        }
        for (mean, own) in self.voltages.iter_mut().zip(digits).filter(|_| !self.is_lumped) {
            let rank = digits.iter().filter(|other| *other < own).count();
            mean.add(reading.each_phase().nth(rank).map(|phase| phase.v_pu), weight_s);
        }
        self.p.add(Some(reading.p), weight_s);
        self.i.add(Some(reading.i_pu), weight_s);
        self.has_voltage = true;
    }

    /// A meter's current and real power.
    pub fn flow(&self, span_s: f64) -> Option<[f64; 2]> {
        Some([self.i.over(span_s)?, self.p.over(span_s)?])
    }

    pub fn is_lumped(&self) -> bool {
        self.is_lumped
    }

    /// No real voltage stays the very same, so such a one is left out.
    pub fn voltages(&self, span_s: f64) -> [Option<f64>; MOST_PHASES] {
        self.voltages.map(|mean| mean.over(span_s).filter(|_| mean.has_changed || self.stands()))
    }

    /// What the readings show by themselves.
    pub fn fault(&self, device: Option<&Device>, span_s: f64) -> Option<SensorFault> {
        let [p, q] = [self.p, self.q].map(|mean| mean.over(span_s).unwrap_or(0.0));
        let is_beyond = |device| Terminals { power: Power { p, q }, v_pu: None }.is_absurd(device);
        if device.is_some_and(is_beyond) {
            Some(SensorFault::Absurd)
        } else if !self.has_voltage {
            None
        } else if self.voltages[0].over(span_s).is_none() {
            Some(SensorFault::Silent)
        } else {
            (!self.has_changed() && self.still_windows >= FROZEN_WINDOWS).then_some(SensorFault::Frozen)
        }
    }

    /// What `device` has injected. If its meter is not `believed`, that is anything that its `range` allows.
    pub fn injection(
        &self,
        device: &Device,
        range: DeviceRange,
        told: Option<Setpoint>,
        believed: bool,
        span_s: f64,
    ) -> Injection {
        let [p, q] = [self.p, self.q].map(|mean| mean.over(span_s).filter(|_| believed));
        let DeviceRange { p_ref, p_min, p_max } = device.within_sun(range);
        let [low, high] =
            [p_min.min(p_ref).clamp(-device.most_p(), 0.0), p_max.max(p_ref).clamp(0.0, device.most_p())];
        let told = told.unwrap_or(device.fallback(range).into());
        let Some(p) = p else {
            let p = low.midpoint(high);
            let q = q.unwrap_or(device.q_per_p.map_or(told.q, |ratio| ratio * p));
            return (Power { p, q }, Doubts { unmeasured: ((high - low) / 2.0) as f32, ..Doubts::default() });
        };
        let due_q = device.q_per_p.map_or(told.q, |ratio| ratio * p);
        let on_curve = self.voltages[0].over(span_s).filter(|_| told.slope > 0.0);
        let (q, on_curve) = (q.unwrap_or(due_q), on_curve.map_or(due_q, |v_pu| told.curve().at(v_pu)));
        let counted = |miss: f64| if miss.abs() > ACCURACY_SHARE * device.s_max_mva { miss } else { 0.0 };
        let missed_q = counted(beyond(q - due_q.midpoint(on_curve), (due_q - on_curve).abs() / 2.0));
        // A connection is told no power.
        let missed_p = if device.is_connection() { 0.0 } else { counted(p - told.p) };
        let shaded = if device.kind == DeviceKind::Solar { (-missed_p).max(0.0) } else { 0.0 };
        let may_shed = device.kind != DeviceKind::Solar && device.control == ControlMode::Curve;
        let shed = if may_shed { missed_p.max(0.0) } else { 0.0 };
        let suspected = (missed_p + shaded - shed).hypot(missed_q) as f32;
        (Power { p, q }, Doubts { unmeasured: 0.0, suspected, shaded: shaded as f32, shed: shed as f32 })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_connection_s_reading_stands_until_its_next_is_overdue() {
        let believed_minutes = [false, true].map(|is_slow| {
            let (mut sensor, mut now) = (Sensor { is_slow, ..Sensor::default() }, Instant::default());
            let has_voltage = |_: &u8| {
                sensor.begin(now);
                for _ in 0..6 {
                    now = now + Duration::from_secs(10);
                    sensor.read_terminals(Terminals { power: Power::default(), v_pu: Some(1.05) }, now);
                }
                sensor.is_live() && sensor.voltages(60.0)[0].is_some()
            };
            (0..10).filter(has_voltage).count()
        });
        assert_eq!(believed_minutes, [0, 5]);
    }
}
