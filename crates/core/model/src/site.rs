//! The part of the network that never changes and that one controller is told about.

use crate::{
    BusId, DeviceId, DeviceRange, Jumps, Port, PositionRange, Power, Softness, Stepper, Wiring, tolerance,
};
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;

/// A bus with its devices and the line that feeds it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Site {
    /// This bus.
    pub bus: BusId,
    /// The line from the parent. A source has none.
    pub line: Option<Line>,
    /// The adjacent buses: the parent first, if there is one, then the children.
    pub neighbours: Vec<BusId>,
    /// The lowest allowed voltage magnitude. A source is held at `v_min_pu` = `v_max_pu`.
    pub v_min_pu: f64,
    /// The highest allowed voltage magnitude.
    pub v_max_pu: f64,
    /// The margins and the prices of those limits, and of the line's rating.
    #[serde(default, skip_serializing_if = "Softness::is_default")]
    pub softness: Softness,
    /// The controllable devices at this bus.
    pub devices: Vec<Device>,
    /// The circuit of its phases, if the feeder is unbalanced. The impedance in `line` is then only their mean.
    #[serde(default)]
    pub wiring: Option<Box<Wiring>>,
    /// In a case from OpenDSS, how heavy loads narrow its limits.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub jumps: Option<Box<Jumps>>,
    /// The revision in which the fleet's register last changed what it says of this bus, if it ever has. That makes it
    /// another site, so hosts that disagree about a serial number, an address or a timer commit nothing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub registered_at: Option<u64>,
    /// Whether its sessions use the records as they are, whatever is measured.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_uncorrected: bool,
    /// Whether its [fingerprint](crate::Fingerprint::of_hosted) leaves out its shard, as that of bundle 2 did.
    #[serde(skip)]
    pub omits_shard: bool,
}

impl Site {
    /// A source at 1 pu, with no lines and no devices.
    pub fn new(bus: BusId) -> Self {
        let (neighbours, softness, devices, wiring, jumps, registered_at) = Default::default();
        Self {
            bus,
            line: None,
            neighbours,
            v_min_pu: 1.0,
            v_max_pu: 1.0,
            softness,
            devices,
            wiring,
            jumps,
            registered_at,
            is_uncorrected: false,
            omits_shard: false,
        }
    }

    /// The link towards the source, unless this is the source.
    pub fn parent_port(&self) -> Option<Port> {
        self.line.map(|_| 0)
    }

    /// Whether any of its devices follows a volt-var curve.
    pub fn has_curves(&self) -> bool {
        self.devices.iter().any(Device::has_curve)
    }

    /// The regulators and capacitors that it commands.
    pub fn steppers(&self) -> &[Stepper] {
        self.wiring.as_ref().map_or(&[], |wiring| &wiring.steppers)
    }

    /// Those of its steppers whose positions a session does not know.
    pub fn position_ranges(&self) -> &[PositionRange] {
        self.wiring.as_ref().map_or(&[], |wiring| &wiring.position_ranges)
    }

    /// All that its host drives: the devices, and then the steppers.
    pub fn equipment(&self) -> impl Iterator<Item = DeviceId> {
        self.devices.iter().map(|device| device.id).chain(self.steppers().iter().map(|stepper| stepper.id))
    }

    /// The links away from the source.
    pub fn child_ports(&self) -> std::ops::Range<Port> {
        usize::from(self.line.is_some())..self.neighbours.len()
    }
}

/// A line, or a transformer taken as one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Line {
    /// Resistance.
    pub r_pu: f64,
    /// Reactance.
    pub x_pu: f64,
    /// The current limit, if there is one.
    pub i_max_pu: Option<f64>,
}

/// What sort of equipment a device is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum DeviceKind {
    /// A solar inverter. Its available energy is paid for whether it is taken or not.
    Solar,
    /// A battery.
    Battery,
    /// A flexible load.
    Flex,
    /// A whole site that cannot be dispatched, and is given [limits](crate::Envelope) on its export and import.
    Connection,
}

/// What a device does between sessions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum ControlMode {
    /// It is held at the proved point.
    #[default]
    Fixed,
    /// It follows a volt-var curve through that point, and takes all the sun unless it is curtailed.
    // Gains an answer to clouds. With margins and meters, 2,000 buses under broken clouds were outside their voltage
    // limits for 116 millionths of the time, against 10,416 with fixed setpoints; that was before curves had a dead
    // band. Off since curves alone can do harm: with a forecast that was 10% wrong, a line went 17.9% over its rating,
    // against 1.6%. Turn it on for real inverters, together with margins and a forecast of high sun. See
    // journal/weather.md.
    Curve,
    /// It is held at the proved point with no revert timer, and so stays there until it is seen to let go.
    // Gains the makes that have no timer, or none that works: four of the seven whose controls are published. Off since
    // such a device keeps its neighbours' devices out for as long as it is silent. Turn it on where `probe` asks for it.
    // See journal/devices-without-timers.md.
    Untimed,
}

impl ControlMode {
    pub(crate) fn is_fixed(&self) -> bool {
        *self == Self::Fixed
    }
}

/// A controllable device. Its cost is `cost_p (p - p_ref) + cost_pp (p - p_ref)² + cost_qq q²`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Device {
    /// This device.
    pub id: DeviceId,
    /// What it is.
    pub kind: DeviceKind,
    /// The radius of its circle, `p² + q² <= s_max²`.
    pub s_max_mva: f64,
    /// If given, `q = q_per_p * p`. Otherwise `q` is free within the circle.
    pub q_per_p: Option<f64>,
    /// If `q` is free and the device cannot absorb all that its circle allows, the least `q`; at most 0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub q_min_mvar: Option<f64>,
    /// Likewise the greatest; at least 0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub q_max_mvar: Option<f64>,
    /// If `q` is free, a least power factor. Only a device publishes one, so no case has it.
    #[serde(skip)]
    pub cone: Option<crate::Cone>,
    /// The linear cost of leaving the preferred injection.
    pub cost_p: f64,
    /// The quadratic cost of leaving the preferred injection; at least 0.
    pub cost_pp: f64,
    /// The quadratic cost of reactive power; at least 0.
    pub cost_qq: f64,
    /// The most that it injects while it has no setpoint. Without this it has no cap.
    // Gains sessions that would fail because a lost inverter, uncapped, breaks a limit by itself. How many was not
    // measured. Off since the right cap depends on the line, and it curtails the device whenever that has no setpoint.
    // Set it for a plant that can break a limit alone. See journal/devices.md, "Caps".
    #[serde(default)]
    pub fallback_mw: Option<f64>,
    /// The most that a connection imports while it has no limits from a session. Without this its import is never limited.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fallback_import_mw: Option<f64>,
    /// What it does between sessions.
    #[serde(default, skip_serializing_if = "ControlMode::is_fixed")]
    pub control: ControlMode,
    /// Whether all that it measures is ignored, since an operator knows its sensor to be wrong.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_sensor_off: bool,
}

impl Device {
    /// The ratings that can be solved for, in MVA. A smaller one is lost in the tolerance.
    pub const RATINGS_MVA: RangeInclusive<f64> = tolerance::DEVICE_MW..=1e3;
    /// The ratios that `q_per_p` can have. At a steeper one, the last digit of `p` moves `q` by more than the tolerance.
    pub const RATIOS: RangeInclusive<f64> = -1e3..=1e3;

    /// A device that can take any setpoint within its rating, at no cost.
    pub const fn new(id: DeviceId, kind: DeviceKind, s_max_mva: f64) -> Self {
        Self {
            id,
            kind,
            s_max_mva,
            q_per_p: None,
            q_min_mvar: None,
            q_max_mvar: None,
            cone: None,
            cost_p: 0.0,
            cost_pp: 0.0,
            cost_qq: 0.0,
            fallback_mw: None,
            fallback_import_mw: None,
            control: ControlMode::Fixed,
            is_sensor_off: false,
        }
    }

    /// The cost an hour of injecting `setpoint` when `p_ref` is preferred.
    pub fn cost(&self, p_ref: f64, setpoint: Power) -> f64 {
        let shift = setpoint.p - p_ref;
        (self.cost_p + self.cost_pp * shift) * shift + self.cost_qq * setpoint.q * setpoint.q
    }

    /// The most real power that its rating allows.
    pub fn most_p(&self) -> f64 {
        self.s_max_mva / self.q_per_p.unwrap_or(0.0).hypot(1.0)
    }

    /// The least and the greatest `q` of a device whose `q` is free, at the real power `p`. They always enclose 0.
    pub fn q_range(&self, p: f64) -> (f64, f64) {
        let room = (self.s_max_mva.powi(2) - p * p).max(0.0).sqrt();
        let within = |limit: Option<f64>| limit.map_or(room, |limit| limit.abs().min(room));
        (-within(self.q_min_mvar), within(self.q_max_mvar))
    }

    /// The same, within its least power factor. Unlike those, these do not hold at a lower real power too.
    pub fn q_range_at(&self, p: f64) -> (f64, f64) {
        self.cone.map_or(self.q_range(p), |cone| cone.narrow(self.q_range(p), p))
    }

    /// How far `q` is from what its power factor or its limits on reactive power allow. At most 0 if they allow it.
    pub fn q_excess(&self, Power { p, q }: Power) -> f64 {
        let (least, most) = self.q_per_p.map_or(self.q_range(0.0), |ratio| (ratio * p, ratio * p));
        let (least, most) = self.cone.map_or((least, most), |cone| cone.narrow((least, most), p));
        (least - q).max(q - most)
    }

    /// The part of `range` that it can give. A solar plant has no more than its sun, whatever it may be told.
    pub fn within_sun(&self, range: DeviceRange) -> DeviceRange {
        let sun_mw = if self.kind == DeviceKind::Solar { range.p_ref.max(0.0) } else { f64::INFINITY };
        DeviceRange { p_min: range.p_min.min(sun_mw), p_max: range.p_max.min(sun_mw), ..range }
    }

    /// What it injects when it is left to itself: its preferred power, capped, and within its rating. Only a setpoint could
    /// hold it to the bounds of `range`.
    pub fn fallback(&self, range: DeviceRange) -> Power {
        let capped = range.p_ref.min(self.fallback_mw.unwrap_or(f64::INFINITY));
        let p =
            capped.min(self.most_p()).max(-self.most_p().min(self.fallback_import_mw.unwrap_or(f64::MAX)));
        Power { p, q: self.q_per_p.unwrap_or(0.0) * p }
    }

    /// The same device and range, with the [`fallback`](Self::fallback) as the only injection that they allow.
    /// This is how a device that is left out of a session appears in that session's problem.
    pub fn fixed_at_fallback(self, range: DeviceRange) -> (Self, DeviceRange) {
        self.fixed_at(range, self.fallback(range).p)
    }

    /// Likewise with the real power `p`.
    pub fn fixed_at(self, range: DeviceRange, p: f64) -> (Self, DeviceRange) {
        let device = Self { q_per_p: self.q_per_p.or(Some(0.0)), ..self };
        (device, DeviceRange { p_min: p, p_max: p, ..range })
    }

    /// `wanted`, scaled down to its rating if it is beyond that.
    pub fn within_circle(&self, wanted: Power) -> Power {
        let share = (self.s_max_mva / wanted.p.hypot(wanted.q)).min(1.0);
        Power { p: share * wanted.p, q: share * wanted.q }
    }

    /// The nearest that it can come to `wanted` within `range`, with real power first.
    pub fn nearest(&self, range: DeviceRange, wanted: Power) -> Power {
        let p = wanted.p.min(range.p_max).max(range.p_min);
        let (least, most) = self.q_range_at(p);
        Power { p, q: self.q_per_p.map_or(wanted.q.min(most).max(least), |ratio| ratio * p) }
    }
}
