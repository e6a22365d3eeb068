//! The setpoints that a device's registers can express.
//!
//! A register holds a whole number of steps. With steps of 100 W, a device can be told 1.2 kW or 1.3 kW, and nothing
//! between. So controllers round *before* they vote, and the proof is about what the device will really be told.

use crate::{Cone, Corner, Curve, Device, DeviceKind, DeviceRange, HalfCircle, Power, tolerance};
use serde::{Deserialize, Serialize};

/// A value this close to a level, in steps, differs from it only by floating-point error.
const SAME_LEVEL: f64 = 1e-6;

/// A range that holds no level may still use one that lies this far outside it. It is within the published tolerance.
const RANGE_SLACK_MW: f64 = 0.49 * tolerance::DEVICE_MW;

/// An upper limit of less than this share of the rating says "off". It holds even if no more sun than that is forecast.
const OFF_SHARE: f64 = 0.01;

/// The values of one register, in MW or Mvar: the multiples of `step` from `least` to `most`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Levels {
    /// The distance between two levels; above 0.
    pub step: f64,
    /// No level is below this.
    pub least: f64,
    /// No level is above this.
    pub most: f64,
}

/// The levels of a device's two setpoints. A setpoint without levels can take any value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Resolution {
    /// Of real power.
    pub p: Option<Levels>,
    /// Of reactive power. They do not matter to a device whose `q` follows from its `p`.
    pub q: Option<Levels>,
    /// Whether the device can hold only a fixed `q`, whatever its case says.
    pub lacks_curves: bool,
    /// Whether, without a setpoint, it may follow another curve than the fallback that its site gives it.
    #[serde(default)]
    pub keeps_other_curve: bool,
    /// Whether a curve that is not the node's sets its reactive power while it has no setpoint.
    #[serde(default)]
    pub has_foreign_curve: bool,
    /// What the device can really give, which may be less than its registers take and its case says.
    pub capability: Capability,
    /// The least power factor that it publishes.
    #[serde(default)]
    pub cone: Option<Cone>,
    /// Of a battery, the lower of its two rates in VA.
    #[serde(default)]
    pub half_circle: Option<HalfCircle>,
    /// The least and the greatest reactive power at the ends of a session's curve, if its case limits those.
    #[serde(default)]
    pub curve_ends: Option<(f64, f64)>,
}

/// The limits that a device publishes, in MW, Mvar and MVA. Each pair encloses 0.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Capability {
    /// The least real power.
    pub p_min: f64,
    /// The greatest.
    pub p_max: f64,
    /// The least reactive power.
    pub q_min: f64,
    /// The greatest.
    pub q_max: f64,
    /// The radius of its circle.
    pub s_max: f64,
}

/// No limits.
impl Default for Capability {
    fn default() -> Self {
        Self { p_min: f64::MIN, p_max: f64::MAX, q_min: f64::MIN, q_max: f64::MAX, s_max: f64::MAX }
    }
}

impl Capability {
    /// Whether it can give this, within the tolerance.
    pub fn allows(self, Power { p, q }: Power) -> bool {
        let excesses =
            [self.p_min - p, p - self.p_max, self.q_min - q, q - self.q_max, p.hypot(q) - self.s_max];
        excesses.iter().all(|&excess| excess <= tolerance::DEVICE_MW)
    }

    /// `device` and its `range` within these limits, unless those leave it nothing.
    pub fn confine(self, mut device: Device, range: DeviceRange) -> Option<(Device, DeviceRange)> {
        let (mut p_min, mut p_max) = (range.p_min.max(self.p_min), range.p_max.min(self.p_max));
        if self.s_max < device.s_max_mva {
            device.s_max_mva = self.s_max;
            (p_min, p_max) = (p_min.max(-device.most_p()), p_max.min(device.most_p()));
        }
        match device.q_per_p {
            None => {
                let (least, most) = device.q_range(0.0);
                device.q_min_mvar = if self.q_min > least { Some(self.q_min) } else { device.q_min_mvar };
                device.q_max_mvar = if self.q_max < most { Some(self.q_max) } else { device.q_max_mvar };
            }
            Some(0.0) => {}
            Some(ratio) => {
                let (one, other) = (self.q_min / ratio, self.q_max / ratio);
                (p_min, p_max) = (p_min.max(one.min(other)), p_max.min(one.max(other)));
            }
        }
        (p_min <= p_max && device.s_max_mva > 0.0).then_some((device, DeviceRange { p_min, p_max, ..range }))
    }
}

impl Levels {
    /// Every multiple of `step`.
    pub fn unbounded(step: f64) -> Self {
        Self { step, least: f64::MIN, most: f64::MAX }
    }

    /// The number of steps that make `value`, if it is one of the levels.
    pub fn count(self, value: f64) -> Option<f64> {
        self.within(value, value).map(|(level, _)| (level / self.step).round())
    }

    /// The lowest and the highest level from `low` to `high`, if there is any.
    fn within(self, low: f64, high: f64) -> Option<(f64, f64)> {
        let first = (low.max(self.least) / self.step - SAME_LEVEL).ceil();
        let last = (high.min(self.most) / self.step + SAME_LEVEL).floor();
        (first <= last && !(low + high).is_nan()).then_some((first * self.step, last * self.step))
    }

    /// The multiples of the step on either side of `value`.
    fn around(self, value: f64) -> [f64; 2] {
        let steps = value / self.step;
        [steps.floor() * self.step, steps.ceil() * self.step]
    }
}

impl Resolution {
    /// Steps of the same size for both setpoints.
    pub fn uniform(step: f64) -> Self {
        let levels = Some(Levels::unbounded(step));
        Self { p: levels, q: levels, ..Self::default() }
    }

    /// Whether its published limits and rates allow this, within the tolerance.
    pub fn allows(self, power: Power) -> bool {
        self.capability.allows(power) && self.half_circle.is_none_or(|half| half.allows(power))
    }

    /// Of the convex [parts](HalfCircle) of a [confined](Self::confine) device, the one that comes nearest to `wanted`, with
    /// its range [narrowed](Self::narrow). Most devices are all one part.
    pub fn nearest_part(
        self,
        device: Device,
        range: DeviceRange,
        wanted: Power,
    ) -> Option<(Device, DeviceRange)> {
        let narrowed = |(part, range): (Device, DeviceRange)| {
            Some((part, self.narrow(&part, range).filter(|_| range.p_min <= range.p_max)?))
        };
        let Some(half) = self.half_circle.filter(|_| device.q_per_p.is_none()) else {
            return narrowed((device, range));
        };
        let distance = |(part, range): &(Device, DeviceRange)| {
            let nearest = part.nearest(*range, part.within_circle(wanted));
            (nearest.p - wanted.p).hypot(nearest.q - wanted.q)
        };
        let parts = half.parts(device, range).into_iter().filter_map(narrowed);
        parts.min_by(|one, other| distance(one).total_cmp(&distance(other)))
    }

    /// `device` and its `range` within all that it publishes, unless that leaves it nothing. That is convex, so a battery
    /// with a [`HalfCircle`] cannot do all of it.
    pub fn confine(self, device: Device, range: DeviceRange) -> Option<(Device, DeviceRange)> {
        let range = self.half_circle.map_or(range, |half| half.cut(&device, range));
        let mut able = self.capability;
        // A register in per cent of something small ends before the device does.
        let is_short = |levels: &Levels| levels.most < device.s_max_mva - tolerance::DEVICE_MW;
        if let Some(levels) = self.q.filter(is_short).filter(|_| device.q_per_p.is_none()) {
            (able.q_min, able.q_max) = (able.q_min.max(levels.least), able.q_max.min(levels.most));
        }
        let Some(cone) = self.cone.filter(|_| device.q_per_p.is_none()) else {
            return able.confine(device, range);
        };
        // One that may draw power has a cone each way, and the two are not convex. It gets what all of its range allows.
        let may_draw = device.kind != DeviceKind::Solar && range.p_min.max(able.p_min) < 0.0;
        let (least, most) = cone.q_range(if may_draw { -range.p_max.min(able.p_max) } else { range.p_max });
        let able = Capability { q_min: able.q_min.max(least), q_max: able.q_max.min(most), ..able };
        if may_draw {
            return able.confine(device, range);
        }
        Capability { p_min: 0.0, ..able }.confine(Device { cone: Some(cone), ..device }, range)
    }

    /// A `range` that lies between two levels, widened to the one nearer to 0. No setpoint could keep it, and without one the
    /// device would heed none of it. Any other is left as it is.
    pub fn reaching_a_level(self, device: &Device, range: DeviceRange) -> DeviceRange {
        let Some(levels) = self.p.filter(|_| self.narrow(device, range).is_none()) else { return range };
        let level = (range.p_min / levels.step).trunc() * levels.step;
        DeviceRange { p_min: range.p_min.min(level), p_max: range.p_max.max(level), ..range }
    }

    /// `range` with both ends moved inwards to the nearest level in the device's circle, unless it holds none.
    /// A device whose cap can be [lifted](Self::lifted_cap) keeps the upper end.
    pub fn narrow(self, device: &Device, range: DeviceRange) -> Option<DeviceRange> {
        let Some(levels) = self.p else { return Some(range) };
        let reach = device.most_p();
        let within = |slack| levels.within(range.p_min.max(-reach) - slack, range.p_max.min(reach) + slack);
        if self.lifted_cap(device, range).is_some() {
            return Some(DeviceRange {
                p_min: within(0.0).map_or(range.p_max, |(least, _)| least.min(range.p_max)),
                ..range
            });
        }
        let (p_min, p_max) = within(0.0).or_else(|| within(RANGE_SLACK_MW))?;
        Some(DeviceRange { p_min, p_max, ..range })
    }

    /// What a solar plant is told in place of its sun, which then sets its output and so need not be a level.
    ///
    /// If it [may go uncapped](Device::may_be_uncapped), that is the highest level within its rating. If no level lies in its
    /// range, it is the next above.
    pub fn lifted_cap(self, device: &Device, range: DeviceRange) -> Option<f64> {
        if device.kind != DeviceKind::Solar || range.p_max != range.p_ref {
            return None;
        }
        let most = device.most_p().min(self.capability.p_max);
        let (_, highest) = self.p.map_or(Some((0.0, most)), |levels| levels.within(0.0, most))?;
        let is_off = range.p_max < OFF_SHARE * device.s_max_mva;
        if device.may_be_uncapped(range) && !is_off {
            return (highest >= range.p_ref).then_some(highest);
        }
        let (next, _) = self.p?.within(range.p_min - RANGE_SLACK_MW, most)?;
        (range.p_min > 0.0 && next > range.p_max + RANGE_SLACK_MW).then_some(next)
    }

    /// The setpoint nearest to `wanted` that the device can be told, within its circle and within a range that
    /// [`narrow`](Self::narrow) has returned.
    pub fn round(self, device: &Device, range: DeviceRange, wanted: Power) -> Power {
        if self == Self::default() {
            return wanted;
        }
        let choices = self.p.map_or([wanted.p; 2], |levels| levels.around(wanted.p));
        let [down, up] =
            choices.map(|p| self.with_level_q(device, device.nearest(range, Power { p, ..wanted })));
        let distance = |setpoint: Power| (setpoint.p - wanted.p).hypot(setpoint.q - wanted.q);
        if distance(up) < distance(down) { up } else { down }
    }

    /// `curve` with the reactive power of its outer corners on the nearest level within its limits. No proof rests on those.
    pub fn round_ends(self, curve: Curve) -> Curve {
        let Some(levels @ Levels { step, least, most }) = self.q else { return curve };
        let limited = self.curve_ends.and_then(|(low, high)| levels.within(low, high));
        let (least, most) = limited.unwrap_or((least, most));
        let rounded = |end: Corner| Corner { q: ((end.q / step).round() * step).clamp(least, most), ..end };
        let [first, second, third, last] = curve.0;
        Curve([rounded(first), second, third, rounded(last)])
    }

    /// Moves `q` to the nearest level that keeps the setpoint in the circle and the limits.
    fn with_level_q(self, device: &Device, Power { p, q }: Power) -> Power {
        let Some(levels) = self.q.filter(|_| device.q_per_p.is_none()) else { return Power { p, q } };
        let (least, most) = device.q_range_at(p);
        let (least, most) = levels.within(least, most).unwrap_or_default();
        Power { p, q: ((q / levels.step).round() * levels.step).clamp(least, most) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DeviceId, DeviceKind};

    const INVERTER: Device = Device::new(DeviceId(0), DeviceKind::Solar, 5.0);

    fn range(p_min: f64, p_max: f64) -> DeviceRange {
        DeviceRange { p_ref: p_max, p_min, p_max }
    }

    fn rounded(resolution: Resolution, p_max: f64, (p, q): (f64, f64)) -> (f64, f64) {
        let range = resolution.narrow(&INVERTER, range(0.0, p_max)).unwrap();
        let Power { p, q } = resolution.round(&INVERTER, range, Power { p, q });
        (p, q)
    }

    #[test]
    fn the_nearest_level_is_taken_unless_it_is_outside_the_range_or_the_circle() {
        let whole = Resolution::uniform(1.0);
        assert_eq!(rounded(whole, 4.0, (1.7, -0.6)), (2.0, -1.0));
        assert_eq!(rounded(whole, 3.9, (3.9, 0.0)), (3.0, 0.0));
        assert_eq!(rounded(whole, 9.0, (2.0, 4.58)), (2.0, 4.0));
        assert_eq!(rounded(whole, 9.0, (4.6, 1.9)), (4.0, 2.0));
    }

    #[test]
    fn a_register_s_own_bounds_count() {
        let levels = Some(Levels { step: 0.5, least: -1.0, most: 2.0 });
        assert_eq!(
            rounded(Resolution { p: levels, q: levels, ..Resolution::default() }, 4.0, (3.0, -3.0)),
            (2.0, -1.0)
        );
    }

    #[test]
    fn a_range_between_two_levels_holds_none_unless_it_is_within_tolerance_of_one() {
        let range = |p_min, p_max| DeviceRange { p_ref: 1.0, p_min, p_max };
        assert_eq!(Resolution::uniform(1e-4).narrow(&INVERTER, range(1.1e-4, 1.9e-4)), None);
        assert!(Resolution::uniform(1e-4).narrow(&INVERTER, range(1.004e-4, 1.9e-4)).is_some());
    }

    #[test]
    fn an_inverter_with_a_curve_keeps_an_upper_limit_that_says_off() {
        let inverter = Device { control: crate::ControlMode::Curve, ..INVERTER };
        for resolution in [Resolution::default(), Resolution::uniform(0.1)] {
            let caps =
                [-0.01, 0.0, 0.001, 2.0].map(|p_max| resolution.lifted_cap(&inverter, range(-0.01, p_max)));
            assert_eq!(caps, [None, None, None, Some(5.0)]);
            assert_eq!(
                resolution.lifted_cap(&inverter, DeviceRange { p_ref: 2.001, ..range(0.0, 2.0) }),
                None
            );
        }
    }

    #[test]
    fn only_a_level_has_a_count() {
        let levels = Levels { step: 1e-4, least: 0.0, most: 1.0 };
        assert_eq!(
            [3e-4, 3.1e-4, -1e-4, f64::NAN].map(|value| levels.count(value)),
            [Some(3.0), None, None, None]
        );
    }
}
