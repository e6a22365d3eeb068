//! How one device moves.
//!
//! It heads for its setpoint, as far as it physically can and no faster than its ramp limit. Without a setpoint it
//! heads for its preferred injection, corrected by the default volt-var and volt-watt curves of IEEE 1547-2018
//! (category B) and held under any cap, and follows that with a first-order lag. A device that is left out of the
//! sessions heads for its preferred injection under its cap. What a proof assumes of it plays no part here.
//!
//! A device in [`ControlMode::Curve`] takes its reactive power from its setpoint's curve, or else from its fallback
//! curve, with the response times that the driver sets. That has priority over real power, which rises only slowly
//! while the device is released.

use crate::Defect;
use crate::local::{BASELINE_RESPONSE_S, Baseline, LocalCurves};
use crate::store::Store;
use feederwide_grid::Case;
use feederwide_grid::planning::SunReading;
use feederwide_model::{
    Bridge, CURVE_RESPONSE_S, ControlMode, Device, DeviceId, DeviceKind, DeviceRange, Envelope,
    FALLBACK_RESPONSE_S, Power, RELEASED_RAMP_SHARE, Session, Setpoint, VOLT_VAR_SHARE,
};
use feederwide_record::What;
use serde::{Deserialize, Serialize};

/// The time constant of local control.
const LOCAL_LAG_S: f64 = 5.0;

/// Closer than this share of its rating to its target, a device is at rest. What is left must not matter to a limit.
const AT_REST_SHARE: f64 = 1e-5;

/// An inverter that delivers less than its sun, by this share of its rating, is curtailed.
const CURTAILED_SHARE: f64 = 1e-3;

/// What a device is steering by.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    /// Local control, after a release.
    Local,
    /// Local control under these settings, between one session's setpoint and the next.
    Bridge(Bridge),
    /// Its fallback: it is left out, or its revert timer has run out. Only a setpoint ends this.
    Fallback,
    /// A session's setpoint.
    Setpoint(Session, Setpoint),
}

impl Mode {
    /// Changes to `mode`, if that is a change. Only a setpoint ends a fallback.
    pub fn take_up(&mut self, mode: Self) -> bool {
        let is_change = *self != mode && (*self, mode) != (Self::Fallback, Self::Local);
        if is_change {
            *self = mode;
        }
        is_change
    }

    /// The time in which a device with a curve makes 90% of a step along it.
    pub fn response_s(self) -> f64 {
        if matches!(self, Self::Setpoint(..)) { CURVE_RESPONSE_S } else { FALLBACK_RESPONSE_S }
    }

    fn is_released(self) -> bool {
        matches!(self, Self::Local | Self::Bridge(_))
    }

    /// A voltage that its curve does not answer.
    pub(crate) fn neutral_pu(self) -> f64 {
        if let Self::Setpoint(_, setpoint) = self { setpoint.v_pu } else { 1.0 }
    }

    /// Where a sound `device` with this `range` comes to rest, at a voltage that no curve answers.
    pub fn resting_power(self, device: Device, range: DeviceRange, shed_mw: Option<f64>) -> Power {
        let unit = Unit::new(device, range, LocalCurves::default(), None);
        Unit { mode: self, shed_mw, v_pu: self.neutral_pu(), ..unit }.target()
    }

    /// What the record is told when a device takes up this mode.
    pub fn observed_at(self, device: DeviceId) -> What {
        match self {
            Self::Local | Self::Bridge(_) => What::Released(device),
            Self::Fallback => What::FellBack(device),
            Self::Setpoint(session, setpoint) => What::Told { session, device, setpoint },
        }
    }
}

/// A device in motion.
#[derive(Clone, Debug)]
pub(crate) struct Unit {
    device: Device,
    range: DeviceRange,
    local: LocalCurves,
    /// The share of its rating that volt-watt allows it at present.
    cap_share: f64,
    pub mode: Mode,
    /// The cap below its setpoint that it is held to.
    pub shed_mw: Option<f64>,
    /// What its registers keep it to without a setpoint: a limit for an inverter, and 0 for any other that is to stay idle.
    pub bound_mw: Option<f64>,
    /// What it keeps to, if it is a connection.
    pub limits: Envelope,
    /// What it injects at `as_of_s`.
    pub output: Power,
    as_of_s: f64,
    /// The voltage magnitude that it last measured.
    pub v_pu: f64,
    /// Its energy, if it is a battery with a capacity.
    pub store: Option<Store>,
    pub defect: Option<Defect>,
    /// Whether a power cut has stopped it.
    pub is_off: bool,
    pub dead_time_s: f64,
    /// When the dead time after its last change of mode is over.
    moves_from_s: f64,
}

impl Unit {
    /// The device with this index, as session 1 finds it. With a `baseline` it is left for good to the curves of that.
    pub fn of(case: &Case, device: usize, baseline: Option<Baseline>) -> Self {
        let (range, store) =
            (case.conditions(Session(1)).ranges[device], case.storage(device).map(Store::new));
        let (bus, model) = case.network().devices()[device];
        let local = LocalCurves::of(baseline, &case.sites()[bus], &model);
        if baseline.is_none() {
            return Self::new(model, range, local, store);
        }
        let model = Device { control: ControlMode::Curve, fallback_mw: None, ..model };
        Self { mode: Mode::Fallback, ..Self::new(model, range, local, store) }
    }

    fn new(device: Device, range: DeviceRange, local: LocalCurves, store: Option<Store>) -> Self {
        let mut unit = Self {
            device,
            range,
            local,
            cap_share: 1.0,
            mode: if device.is_connection() { Mode::Fallback } else { Mode::Local },
            shed_mw: None,
            bound_mw: None,
            limits: device.floors(),
            output: Power::default(),
            as_of_s: 0.0,
            v_pu: 1.0,
            store,
            defect: None,
            is_off: false,
            dead_time_s: 0.0,
            moves_from_s: f64::MIN,
        };
        unit.output = unit.target();
        unit
    }

    /// Nothing unless it is a solar plant. A real meter knows that it is curtailed from its cap and its rating.
    pub fn read_sun(&self, device: usize, clear_sky: f64) -> Option<SunReading> {
        let is_curtailed = self.output.p < self.range.p_ref - CURTAILED_SHARE * self.device.s_max_mva;
        let reading = SunReading { device, p: self.output.p, clear_sky, is_curtailed };
        (self.device.kind == DeviceKind::Solar).then_some(reading)
    }

    /// As [`set_range`](Self::set_range), but an inverter also takes up a rise of its sun at once, unless it is released
    /// with a slow ramp.
    pub fn follow_range(&mut self, range: DeviceRange) {
        let rise = range.p_ref - self.range.p_ref;
        self.set_range(range);
        let is_slowed = self.device.control == ControlMode::Curve && self.mode.is_released();
        if self.device.kind == DeviceKind::Solar && !is_slowed {
            let p = self.output.p + rise.min(self.way_to_go().0).max(0.0);
            self.output = self.possible(Power { p, ..self.output });
        }
    }

    /// A cloud does not wait for a ramp, so the output is cut to the new range at once.
    pub fn set_range(&mut self, range: DeviceRange) {
        self.range = range;
        // A site does what it wants at once.
        self.output = if self.device.is_connection() { self.target() } else { self.possible(self.output) };
    }

    pub fn is_connection(&self) -> bool {
        self.device.is_connection()
    }

    pub fn set_limits(&mut self, limits: Envelope) {
        self.limits = limits;
        self.set_range(self.range);
    }

    /// Takes up `mode` at this time. Returns whether that is a change.
    pub fn steer(&mut self, time_s: f64, mode: Mode) -> bool {
        let mut next = self.mode;
        let is_change = next.take_up(mode);
        if is_change {
            self.advance(time_s);
            self.mode = next;
            if self.dead_time_s > 0.0 {
                self.moves_from_s = time_s + self.dead_time_s;
            }
        }
        is_change
    }

    pub fn advance(&mut self, time_s: f64) {
        let idle_s = (time_s.min(self.moves_from_s) - self.as_of_s).max(0.0);
        self.as_of_s += idle_s;
        if let Some(store) = self.store.as_mut().filter(|_| idle_s > 0.0) {
            store.discharge(self.output.p * idle_s);
        }
        let elapsed_s = (time_s - self.as_of_s).max(0.0);
        self.as_of_s += elapsed_s;
        if self.device.kind == DeviceKind::Solar {
            self.cap_share += (self.local.cap_share(self.v_pu) - self.cap_share)
                * made_good(elapsed_s, BASELINE_RESPONSE_S);
        }
        let (dp, dq, distance) = self.way_to_go();
        let (p_before, ramp_mva_s) = (self.output.p, self.ramp_share_s() * self.device.s_max_mva);
        if self.device.control == ControlMode::Curve {
            self.output = self.along_curve(dp, dq, elapsed_s);
        } else if distance > 0.0 {
            let wanted = if !self.mode.is_released() { 1.0 } else { 1.0 - (-elapsed_s / LOCAL_LAG_S).exp() };
            let share = wanted.min(ramp_mva_s * elapsed_s / distance);
            self.output = Power { p: self.output.p + share * dp, q: self.output.q + share * dq };
        }
        if let Some(store) = &mut self.store {
            // A lag delivers as much as a ramp that takes twice its time constant.
            let lag_s = if !self.mode.is_released() { 0.0 } else { 2.0 * LOCAL_LAG_S };
            let moving_s = (distance / ramp_mva_s).max(lag_s).min(elapsed_s);
            store.discharge(self.output.p * elapsed_s - (self.output.p - p_before) * moving_s / 2.0);
            self.output = self.possible(self.output);
        }
    }

    /// Where a device in [`ControlMode::Curve`] is after `elapsed_s`, if it had `dp` and `dq` to go.
    fn along_curve(&self, dp: f64, dq: f64, elapsed_s: f64) -> Power {
        let rise_share_s = if self.mode.is_released() { RELEASED_RAMP_SHARE } else { self.ramp_share_s() };
        let response_s =
            if self.mode == Mode::Fallback { self.local.response_s } else { self.mode.response_s() };
        let reach = |share_s: f64| share_s * self.device.s_max_mva * elapsed_s;
        self.possible(Power {
            p: self.output.p + dp.clamp(-reach(self.ramp_share_s()), reach(rise_share_s)),
            q: self.output.q + dq * made_good(elapsed_s, response_s),
        })
    }

    /// For how long its energy lets it go on as it is.
    pub fn lasts_s(&self) -> f64 {
        self.store.map_or(f64::INFINITY, |store| store.lasts_s(self.output.p))
    }

    pub fn is_at_rest(&self) -> bool {
        self.way_to_go().2 <= AT_REST_SHARE * self.device.s_max_mva
    }

    /// The ramp limit, as a share of the rating each second.
    fn ramp_share_s(&self) -> f64 {
        match self.device.kind {
            DeviceKind::Solar | DeviceKind::Battery | DeviceKind::Connection => 0.2,
            DeviceKind::Flex => 0.05,
        }
    }

    fn way_to_go(&self) -> (f64, f64, f64) {
        let target = self.target();
        let (dp, dq) = (target.p - self.output.p, target.q - self.output.q);
        (dp, dq, (dp * dp + dq * dq).sqrt())
    }

    fn target(&self) -> Power {
        if self.device.is_connection() {
            return self.possible(Power { p: self.range.p_ref, q: 0.0 });
        }
        let slope = |from: f64, to: f64| ((self.v_pu - from) / (to - from)).clamp(0.0, 1.0);
        let own_p = self.device.fallback_mw.map_or(self.range.p_ref, |cap| cap.min(self.range.p_ref));
        let own_p = match self.bound_mw {
            Some(mw) if self.device.kind == DeviceKind::Solar => own_p.min(mw),
            Some(0.0) => 0.0,
            _ => own_p,
        };
        let local = || Power {
            p: own_p.min(self.device.s_max_mva * (1.0 - slope(1.06, 1.10))),
            q: self.device.s_max_mva * VOLT_VAR_SHARE * (slope(0.98, 0.92) - slope(1.02, 1.08)),
        };
        let wanted = match self.mode {
            Mode::Setpoint(_, setpoint) => {
                // An order's cap may be in another register than the setpoint.
                let most_mw =
                    self.bound_mw.filter(|_| self.device.kind == DeviceKind::Solar).unwrap_or(f64::MAX);
                Power {
                    p: self.shed_mw.unwrap_or(setpoint.told_p()).min(most_mw),
                    q: setpoint.curve().at(self.v_pu),
                }
            }
            Mode::Bridge(bridge) => Power {
                p: bridge.cap_mw.map_or(own_p, |cap| cap.min(self.range.p_ref)),
                q: if self.device.has_curve() {
                    bridge.curve(self.local.volt_var).at(self.v_pu)
                } else {
                    bridge.q
                },
            },
            _ if self.device.control == ControlMode::Curve => {
                let p = own_p.min(self.cap_share * self.device.s_max_mva);
                Power { p, q: self.local.volt_var.at(self.v_pu) }
            }
            Mode::Local => local(),
            Mode::Fallback => Power { p: own_p, q: 0.0 },
        };
        self.possible(self.defect.map_or(wanted, |defect| defect.distort(wanted, self.range)))
    }

    /// The real power that it physically can inject. It knows nothing of a bound that only the forecast sets, such as a
    /// limit on an inverter's export, or a ban on a load. A load that neither wants nor may take anything is unplugged.
    fn ability(&self) -> DeviceRange {
        let (DeviceRange { p_ref, p_min, .. }, rating) = (self.range, self.device.most_p());
        let (p_min, p_max) = match self.device.kind {
            DeviceKind::Solar => (p_min.min(p_ref), p_ref),
            DeviceKind::Flex if p_min.min(p_ref) >= 0.0 => (0.0, rating),
            DeviceKind::Battery | DeviceKind::Flex => (-rating, rating),
            DeviceKind::Connection => (-self.limits.import_mw, self.limits.export_mw),
        };
        DeviceRange { p_ref, p_min: p_min.clamp(-rating, 0.0), p_max: p_max.clamp(0.0, rating) }
    }

    /// The nearest that it can come to `wanted`. An empty battery does not discharge, nor a full one charge.
    fn possible(&self, mut wanted: Power) -> Power {
        if self.is_off {
            return Power::default();
        }
        if self.device.has_curve() {
            let (least, most) = self.device.q_range(0.0);
            wanted.q = wanted.q.clamp(least, most);
            let room = (self.device.s_max_mva.powi(2) - wanted.q.powi(2)).max(0.0).sqrt();
            wanted.p = wanted.p.clamp(-room, room);
        }
        let nearest = self.device.nearest(self.ability(), wanted);
        match self.store {
            Some(store) if store.lasts_s(nearest.p) == 0.0 => {
                self.device.nearest(DeviceRange { p_min: 0.0, p_max: 0.0, ..self.range }, wanted)
            }
            _ => nearest,
        }
    }
}

/// The share of a step that a first-order lag makes in `elapsed_s`, if it makes 90% in `response_s`.
fn made_good(elapsed_s: f64, response_s: f64) -> f64 {
    1.0 - 0.1f64.powf(elapsed_s / response_s)
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_model::Charge;

    fn inverter() -> Unit {
        let device = Device::new(DeviceId(0), DeviceKind::Solar, 1.0);
        Unit::new(device, DeviceRange { p_ref: 0.8, p_min: 0.0, p_max: 0.8 }, LocalCurves::default(), None)
    }

    #[test]
    fn it_ramps_to_a_setpoint() {
        let mut unit = inverter();
        unit.mode = Mode::Setpoint(Session(1), Power { p: 0.3, q: 0.0 }.into());
        unit.advance(2.0);
        assert!((unit.output.p - 0.4).abs() < 1e-12 && !unit.is_at_rest());
        unit.advance(9.0);
        assert!((unit.output.p - 0.3).abs() < 1e-12 && unit.is_at_rest());
    }

    #[test]
    fn a_battery_counts_its_ramp_and_stops_when_it_is_empty() {
        let store = Store::new(feederwide_grid::Storage {
            charge: Charge { capacity_mwh: 1.0, soc: 0.5 },
            one_way: 1.0,
            due_hour: None,
        });
        let range = DeviceRange { p_ref: 0.0, p_min: -1.0, p_max: 1.0 };
        let battery = Device::new(DeviceId(0), DeviceKind::Battery, 1.0);
        let mut unit = Unit::new(battery, range, LocalCurves::default(), Some(store));
        let total = |unit: &Unit| unit.store.unwrap().total;
        unit.mode = Mode::Setpoint(Session(1), Power { p: 1.0, q: 0.0 }.into());
        unit.advance(902.5);
        assert!((total(&unit).lowest_soc - 0.25).abs() < 1e-12 && total(&unit).cut_off == 0);
        unit.advance(2000.0);
        assert_eq!((total(&unit).lowest_soc, total(&unit).cut_off, unit.output.p), (0.0, 1, 0.0));
    }

    #[test]
    fn without_a_setpoint_it_knows_its_rating_but_no_limit_on_its_export() {
        let left_out = |p_ref| {
            let mut unit = Unit { mode: Mode::Fallback, ..inverter() };
            unit.set_range(DeviceRange { p_ref, p_min: 0.0, p_max: 0.3 });
            unit.advance(9.0);
            unit.output.p
        };
        assert_eq!([0.8, 1.2].map(left_out), [0.8, 1.0]);
    }

    #[test]
    fn left_alone_it_opposes_a_high_voltage() {
        let mut unit = inverter();
        unit.v_pu = 1.08;
        (1..100).for_each(|second| unit.advance(f64::from(second)));
        assert!((unit.output.p - 0.5).abs() < 1e-6 && (unit.output.q + 0.44).abs() < 1e-6);
    }

    #[test]
    fn no_bound_of_a_forecast_makes_sun_or_stops_a_load() {
        let device = |kind| Device::new(DeviceId(0), kind, 1.0);
        let told = Mode::Setpoint(Session(1), Power { p: 0.9, q: 0.0 }.into());
        let dull = DeviceRange { p_ref: 0.2, p_min: 0.0, p_max: 0.9 };
        assert_eq!(told.resting_power(device(DeviceKind::Solar), dull, None).p, 0.2);
        let barred = DeviceRange { p_ref: -0.5, p_min: 0.0, p_max: 0.0 };
        assert_eq!(Mode::Fallback.resting_power(device(DeviceKind::Flex), barred, None).p, -0.5);
        assert_eq!(told.resting_power(device(DeviceKind::Battery), barred, None).p, 0.9);
    }
}
