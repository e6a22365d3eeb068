//! What a client has said that it can do, and so how a setpoint is put to it.
//!
//! Only controls of the device itself are used. A limit on export also counts the customer's load, which no session commands.

use crate::inbound::{Capabilities, Quantity, Settings};
use feederwide_model::{Capability, Cone, Device, DeviceKind, HalfCircle, Levels, Resolution};
use sep2_common::packages::der::{DERControlType as Modes, DOEControlType as AustralianModes};
use serde::{Deserialize, Serialize};
use std::time::Duration;

pub(crate) const W_PER_MW: f64 = 1e6;

/// The nominal voltage of a simulated client.
pub(crate) const IDEAL_V: f64 = 230.0;

/// Shares are in hundredths of a per cent.
const WHOLE: f64 = 10_000.0;

/// Shares of more than this many times the rating in the case would be steps too coarse for a session to prove.
const LARGEST_BASE: f64 = 10.0;

/// The contents of a `DERCapability` or a `DERSettings`, in W, var, VA and V.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Ratings {
    modes: Option<u32>,
    australian_modes: Option<u32>,
    max_w: f32,
    charge_w: Option<f32>,
    discharge_w: Option<f32>,
    max_va: Option<f32>,
    max_var: Option<f32>,
    absorbed_var: Option<f32>,
    nominal_v: Option<f32>,
    #[serde(skip)]
    pub further: Further,
    /// `setGradW`, in hundredths of a per cent of `setMaxW` a second. 0 is no limit.
    #[serde(skip)]
    pub gradient: u16,
}

/// The ratings that release 0.3.0 does not know, and that are therefore saved apart from the rest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Further {
    /// Of charge and of discharge.
    rates_va: [Option<f32>; 2],
    /// While it injects reactive power, and while it absorbs that.
    least_factors: [Option<f32>; 2],
}

fn size(quantity: Quantity) -> f32 {
    quantity.amount().abs() as f32
}

impl From<Capabilities> for Ratings {
    fn from(rated: Capabilities) -> Self {
        Self {
            gradient: 0,
            modes: Some(rated.modes_supported.0),
            australian_modes: rated.doe_modes_supported.map(|modes| modes.0),
            max_w: size(rated.rtg_max_w),
            charge_w: rated.rtg_max_charge_rate_w.map(size),
            discharge_w: rated.rtg_max_discharge_rate_w.map(size),
            max_va: rated.rtg_max_v_a.map(size),
            max_var: rated.rtg_max_var.map(size),
            absorbed_var: rated.rtg_max_var_neg.map(size),
            nominal_v: rated.rtg_v_nom.map(size),
            further: Further {
                rates_va: [rated.rtg_max_charge_rate_v_a, rated.rtg_max_discharge_rate_v_a]
                    .map(|it| it.map(size)),
                least_factors: [rated.rtg_min_p_f_over_excited, rated.rtg_min_p_f_under_excited]
                    .map(|it| it.map(size)),
            },
        }
    }
}

impl From<Settings> for Ratings {
    fn from(set: Settings) -> Self {
        // A curve's voltages are shares of that reference, and its readings are taken as shares of the nominal voltage.
        let has_other_reference = set.set_v_ref.is_some_and(|own| Some(size(own)) != set.set_v_nom.map(size))
            || set.set_v_ref_ofs.is_some_and(|offset| size(offset) > 0.0);
        let usable = has_other_reference.then_some(!Modes::OpModVoltVar.bits());
        Self {
            gradient: set.set_grad_w.unwrap_or(0),
            modes: set.modes_enabled.map(|modes| modes.0 & usable.unwrap_or(!0)).or(usable),
            australian_modes: set.doe_modes_enabled.map(|modes| modes.0),
            max_w: size(set.set_max_w),
            charge_w: set.set_max_charge_rate_w.map(size),
            discharge_w: set.set_max_discharge_rate_w.map(size),
            max_va: set.set_max_v_a.map(size),
            max_var: set.set_max_var.map(size),
            absorbed_var: set.set_max_var_neg.map(size),
            nominal_v: set.set_v_nom.map(size),
            further: Further {
                rates_va: [set.set_max_charge_rate_v_a, set.set_max_discharge_rate_v_a]
                    .map(|it| it.map(size)),
                least_factors: [set.set_min_p_f_over_excited, set.set_min_p_f_under_excited]
                    .map(|it| it.map(size)),
            },
        }
    }
}

/// A client sends these as it starts, and not again to a standby.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Nameplate {
    pub rated: Option<Ratings>,
    pub set: Option<Ratings>,
}

/// How a power is written.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Scale {
    /// In units of this power of ten.
    Absolute(i8),
    /// As a share of this many W or var.
    ShareOf(f64),
}

/// The least power of ten with which 16 bits reach a device's rating.
pub(crate) fn exponent_for(device: &Device) -> i8 {
    (0..6).find(|&exponent| Scale::Absolute(exponent).levels().most >= device.s_max_mva).unwrap_or(6)
}

impl Scale {
    pub fn absolute(device: &Device) -> Self {
        Self::Absolute(exponent_for(device))
    }

    /// Clients differ in which of their ratings a share is of, so the `others` must be the same.
    fn share_of(device: &Device, base: Option<f32>, others: &[Option<f32>]) -> Option<Self> {
        let base = base.filter(|&base| base > 0.0 && others.iter().flatten().all(|&other| other == base));
        base.map(f64::from)
            .filter(|&base| base <= LARGEST_BASE * device.s_max_mva * W_PER_MW)
            .map(Self::ShareOf)
    }

    pub fn levels(self) -> Levels {
        let (step_w, count) = match self {
            Self::Absolute(exponent) => (10f64.powi(exponent.into()), f64::from(i16::MAX)),
            Self::ShareOf(base) => (base / WHOLE, WHOLE),
        };
        let step = step_w / W_PER_MW;
        Levels { step, least: -count * step, most: count * step }
    }

    /// The number of steps that is nearest to this many MW or Mvar.
    pub fn count(self, value: f64) -> i16 {
        let Levels { step, least, most } = self.levels();
        (value.clamp(least, most) / step).round() as i16
    }
}

/// How one device is driven.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Dialect {
    pub real: Scale,
    pub reactive: Option<Scale>,
    /// Whether its reactive power is always given as a volt-var curve.
    pub has_curves: bool,
    pub capability: Capability,
    cone: Option<Cone>,
    half_circle: Option<HalfCircle>,
    pub nominal_v: Option<f64>,
}

impl Dialect {
    pub fn resolution(self) -> Resolution {
        Resolution {
            p: Some(self.real.levels()),
            q: self.reactive.map(Scale::levels),
            lacks_curves: !self.has_curves,
            capability: self.capability,
            cone: self.cone,
            half_circle: self.half_circle,
            ..Resolution::default()
        }
    }
}

impl Nameplate {
    /// Of a device that takes every control.
    pub fn ideal(device: &Device) -> Self {
        let max_w = (device.s_max_mva * W_PER_MW).ceil() as f32;
        let all = Ratings { modes: Some(!0), australian_modes: Some(!0), max_w, ..Ratings::default() };
        let all =
            Ratings { max_var: device.has_curve().then_some(max_w), nominal_v: Some(IDEAL_V as f32), ..all };
        Self { rated: Some(all), set: Some(all) }
    }

    /// As it has last reported it.
    pub fn gradient(self) -> Option<u16> {
        self.set.map(|set| set.gradient)
    }

    /// How long that takes it from one end of its range to the other.
    pub fn ramp_time(self, device: &Device) -> Duration {
        let span = if device.kind == DeviceKind::Battery { 2.0 * WHOLE } else { WHOLE };
        let gradient = self.gradient().filter(|&gradient| gradient > 0);
        gradient.map_or(Duration::ZERO, |gradient| Duration::from_secs_f64(span / f64::from(gradient)))
    }

    /// Whether it speaks CSIP-AUS.
    pub fn is_australian(self) -> bool {
        self.rated.is_some_and(|rated| rated.australian_modes.is_some())
    }

    /// The voltage that its readings are shares of.
    pub fn nominal_v(self) -> Option<f64> {
        let given = self.set.and_then(|set| set.nominal_v).or(self.rated?.nominal_v);
        given.filter(|&volts| volts > 0.0).map(f64::from)
    }

    /// For a connection: a mode that one of its limits needs, and that its client says it lacks. It need not say.
    pub fn lacking_limit(self, device: &Device) -> Option<&'static str> {
        let modes = [self.rated, self.set]
            .into_iter()
            .filter_map(|it| it?.australian_modes)
            .fold(!0, |all, own| all & own);
        let lacks = |mode: AustralianModes| modes & u32::from(mode.bits()) == 0;
        let limits_import = device.floors().import_mw < device.most_p();
        (lacks(AustralianModes::OpModExpLimW).then_some("opModExpLimW"))
            .or((limits_import && lacks(AustralianModes::OpModImpLimW)).then_some("opModImpLimW"))
    }

    /// For a client that cannot be driven: what a share is taken to be of.
    pub fn likely_base(self, device: &Device) -> Scale {
        let given = [self.set, self.rated].into_iter().flatten().map(|it| f64::from(it.max_w));
        Scale::ShareOf(given.into_iter().find(|&max_w| max_w > 0.0).unwrap_or(device.s_max_mva * W_PER_MW))
    }

    /// Or why it cannot be driven.
    pub fn dialect(self, device: &Device) -> Result<Dialect, &'static str> {
        let rated = self
            .rated
            .ok_or("its client has not sent its DERCapability. A restart of the client sends it")?;
        let set =
            self.set.ok_or("its client has not sent its DERSettings. A restart of the client sends them")?;
        let enabled =
            |modes: fn(Ratings) -> Option<u32>| modes(rated).unwrap_or(0) & modes(set).unwrap_or(!0);
        let takes = |mode: Modes| enabled(|it| it.modes) & mode.bits() != 0;
        let limits_generation =
            enabled(|it| it.australian_modes) & u32::from(AustralianModes::OpModGenLimW.bits()) != 0;
        let limit = |of: fn(Ratings) -> Option<f32>| of(set).or(of(rated));
        let (max_w, rates_w) = (Some(set.max_w), [limit(|it| it.charge_w), limit(|it| it.discharge_w)]);
        let (max_var, absorbed_var) = (limit(|it| it.max_var), limit(|it| it.absorbed_var));

        let is_solar = device.kind == DeviceKind::Solar;
        let real = match is_solar {
            true if limits_generation => Scale::absolute(device),
            true => Scale::share_of(device, max_w, &[])
                .filter(|_| takes(Modes::OpModMaxLimW))
                .ok_or("it has neither opModGenLimW nor opModMaxLimW enabled")?,
            false if takes(Modes::OpModTargetW) => Scale::absolute(device),
            false => Scale::share_of(device, max_w, &rates_w).filter(|_| takes(Modes::OpModFixedW)).ok_or(
                "it has neither opModTargetW enabled, nor opModFixedW with both its rates equal to setMaxW",
            )?,
        };
        let nominal_v = self.nominal_v();
        let share_of_var = Scale::share_of(device, max_var, &[absorbed_var]);
        let has_curves =
            device.has_curve() && takes(Modes::OpModVoltVar) && nominal_v.and(share_of_var).is_some();
        let reactive = match device.q_per_p {
            Some(_) => None,
            None if has_curves => share_of_var,
            None if takes(Modes::OpModTargetVar) => Some(Scale::absolute(device)),
            None => share_of_var.filter(|_| takes(Modes::OpModFixedVar)),
        };

        let least = |limits: &[Option<f32>]| {
            limits.iter().flatten().map(|&limit| f64::from(limit) / W_PER_MW).fold(f64::MAX, f64::min)
        };
        let [charge_w, discharge_w] = rates_w.map(|rate| rate.filter(|_| !is_solar));
        let barred = |mode: Modes| {
            (!is_solar && rated.modes.unwrap_or(0) & mode.bits() != 0 && !takes(mode)).then_some(0.0)
        };
        let no_var = (reactive.is_none() && device.q_per_p.is_none()).then_some(0.0);
        let capability = Capability {
            p_min: -least(&[max_w, charge_w, barred(Modes::ChargeMode)]),
            p_max: least(&[max_w, discharge_w, barred(Modes::DischargeMode)]),
            q_min: -least(&[absorbed_var.or(max_var), no_var]),
            q_max: least(&[max_var, no_var]),
            s_max: least(&[limit(|it| it.max_va)]),
        };
        // A rate of 0 in VA is that of a client which fills in what it lacks. A bar shows in the rate in W.
        let rates_va = [limit(|it| it.further.rates_va[0]), limit(|it| it.further.rates_va[1])];
        let (capability, half_circle) =
            capability.with_rates(device, rates_va.map(|rate| least(&[rate.filter(|&va| va > 0.0)])));
        let factors = [limit(|it| it.further.least_factors[0]), limit(|it| it.further.least_factors[1])];
        let cone = Cone::of_factors(factors.map(|factor| factor.map(f64::from)));
        Ok(Dialect { real, reactive, has_curves, capability, cone, half_circle, nominal_v })
    }
}
