//! An operator's orders, as they bear on one device. `docs/operate/orders.md` is the manual.

use feederwide_controller::tagged;
use feederwide_model::{ACCURACY_SHARE, Capability, Device, DeviceKind, KW_PER_MW, Levels};
use serde::{Deserialize, Serialize};

/// What the orders in force ask of a device.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Restraint {
    /// Its real power stays within this, with or without a setpoint.
    Cap(Cap),
    /// It is handed back, so it gets no setpoint, but it stays within this.
    CapOnly(Cap),
    /// It gets no setpoint, and keeps no fallback cap or curve of ours.
    HandBack,
}

impl Restraint {
    /// It gets no setpoint any more, but must keep the fallback cap of its case for now.
    pub const BEFORE_HAND_BACK: Self = Self::CapOnly(Cap { export_mw: None, import_mw: None });

    /// The bounds that it sets, if any.
    pub fn cap(self) -> Option<Cap> {
        match self {
            Self::Cap(cap) | Self::CapOnly(cap) => Some(cap),
            Self::HandBack => None,
        }
    }

    /// Whether the device gets no session's setpoint.
    pub(crate) fn bars_setpoints(self) -> bool {
        !matches!(self, Self::Cap(_))
    }

    /// Whether it bounds the real power either way.
    pub fn has_bound(self) -> bool {
        self.cap().is_some_and(|cap| cap != Cap::default())
    }
}

/// A host may have lost an order for a device, so it loosens no cap that it finds there and cannot explain.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Doubt {
    /// The tightest cap that this process has known to stand, even if that has ended since.
    pub known: Option<Cap>,
}

impl Doubt {
    /// Whether that is as tight as this [cap](crate::Reading::tighter_cap_mw).
    pub fn explains(self, kind: DeviceKind, found_mw: f64) -> bool {
        let bound = |cap: Cap| if kind == DeviceKind::Flex { cap.import_mw } else { cap.export_mw };
        self.known.and_then(bound).is_some_and(|mw| mw < found_mw)
    }
}

/// Bounds on real power, in MW. They enclose 0.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Cap {
    /// The most that may be injected.
    pub export_mw: Option<f64>,
    /// The most that may be drawn.
    pub import_mw: Option<f64>,
}

impl Cap {
    /// With each bound multiplied by this.
    pub fn times(self, factor: f64) -> Self {
        let [export_mw, import_mw] = [self.export_mw, self.import_mw].map(|bound| Some(bound? * factor));
        Self { export_mw, import_mw }
    }

    /// The tighter bound of the two, each way.
    pub fn and(self, other: Self) -> Self {
        let least = |a: Option<f64>, b| a.into_iter().chain(b).reduce(f64::min);
        Self {
            export_mw: least(self.export_mw, other.export_mw),
            import_mw: least(self.import_mw, other.import_mw),
        }
    }

    /// Whether this real power is within it.
    pub fn allows(self, mw: f64) -> bool {
        self.replace(mw, None).is_none()
    }

    fn clamp(self, mw: f64) -> f64 {
        mw.min(self.export_mw.unwrap_or(f64::MAX)).max(0.0 - self.import_mw.unwrap_or(f64::MAX))
    }

    /// What a device with these `levels` is told in place of `mw`, if that is beyond it.
    pub(crate) fn replace(self, mw: f64, levels: Option<Levels>) -> Option<f64> {
        const ROUNDING: f64 = 1e-9;
        let bound = Some(self.clamp(mw)).filter(|bound| (bound - mw).abs() > ROUNDING)?;
        Some(levels.map_or(bound, |Levels { step, .. }| (bound / step * (1.0 + ROUNDING)).trunc() * step))
    }

    pub(crate) fn narrow(self, able: Capability) -> Capability {
        Capability { p_min: self.clamp(able.p_min), p_max: self.clamp(able.p_max), ..able }
    }

    /// Whether a measurement is within it, as far as the device's meter can tell.
    pub(crate) fn is_met_by(self, device: &Device, kw: f64) -> bool {
        let mw = kw / KW_PER_MW;
        (self.clamp(mw) - mw).abs() <= ACCURACY_SHARE * device.s_max_mva
    }
}

tagged! {
    struct Cap { 0 export_mw, 1 import_mw };
}

/// Whether a device does as the orders say, from the least that can be known to the most.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::IntoStaticStr,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Compliance {
    /// This host does not drive it: it stands by, or only advises.
    NotDriven,
    /// It has yet to read the order back, or has a meter and has yet to measure under the cap.
    Pending,
    /// It does not answer, or refuses the order.
    Unreachable,
    /// It has read the cap back, and measures more.
    Exceeding,
    /// It has read the cap back, and measures nothing.
    Unmeasured,
    /// It has read the cap back and is measured within it, or has read back that nothing of ours is left in it.
    Complied,
}

/// How a device stands under the orders in force.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct OrderStatus {
    /// As of the last visit.
    pub compliance: Compliance,
    /// The most that it may inject. One that is handed back has neither bound.
    pub export_kw: Option<f64>,
    /// The most that it may draw.
    pub import_kw: Option<f64>,
    /// Whether the device itself would keep the order if no host reached it any more.
    pub is_lasting: bool,
    /// Whether that keeps it from its committed setpoint, so that the proof is void.
    pub overrides_setpoint: bool,
}
