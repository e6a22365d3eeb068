//! What a device measures. Nothing here writes.
//!
//! | model | read |
//! | --- | --- |
//! | 701, or else 101 to 103, or else 111 to 113 | `W`, `Var`, its state, and the voltage over the nominal one of model 702 or 121 |
//! | 802, without those or for a hybrid's battery | `W` |
//! | 713 and 802 | whether a battery has a fault |
//! | 713, or else 802, or else 124 | a battery's state of charge |
//! | 123, without 701 | whether it has been disconnected |

use crate::Fault;
use crate::connection::Connection;
use crate::control::WATTS_PER_MEGAWATT;
use crate::models::Models;
use crate::quantity::{self, Quantity};
use crate::service::{KnownPoints, State};
use feederwide_model::{DeviceKind, Power, Terminals};
use feederwide_supervisor::Service;
use std::ops::RangeInclusive;
use sunspec::EnumValue;
use sunspec::models::{model101::Model101, model111::Model111, model121::Model121};
use sunspec::models::{model123::Model123, model701::Model701, model702::Model702};
use sunspec::models::{model124::Model124, model713::Model713, model802::Model802};
use sunspec::models::{model713, model802};

/// An inverter trips long before it leaves these. A ratio beyond them is of two voltages that are not meant alike.
const PLAUSIBLE_PU: RangeInclusive<f64> = 0.7..=1.35;

/// Where a device keeps what it measures, and its [`State`].
pub(crate) struct Sensors {
    quantities: [Option<Quantity>; 12],
    /// Of a battery: its two states, its real power, and three states of charge in per cent.
    bank: [Option<Quantity>; 6],
    /// Whether model 124 moves a battery behind an inverter that has solar inputs too.
    is_hybrid: bool,
    /// By the number of an older model.
    phases: Option<u16>,
    has_switch: bool,
}

/// As in a [`Reading`](feederwide_supervisor::Reading).
#[derive(Default)]
pub(crate) struct Measured {
    pub terminals: Option<Terminals>,
    pub lacks_q_meter: bool,
    pub service: Service,
    pub soc: Option<f64>,
}

impl Sensors {
    pub fn of(models: &Models) -> Self {
        use {Model101 as Old, Model111 as Floats, Model701 as New};
        let (new, old, floats) = (models.at(), models.like(&[101, 102, 103]), models.like(&[111, 112, 113]));
        let (signed, unsigned) = (Quantity::signed, Quantity::unsigned);
        let watts = signed(new, New::W, New::W_SF).or(Quantity::signed(old, Old::W, Old::W_SF));
        let vars = signed(new, New::VAR, New::VAR_SF).or(Quantity::signed(old, Old::V_AR, Old::V_AR_SF));
        let to_neutral =
            unsigned(new, New::LNV, New::V_SF).or(Quantity::unsigned(old, Old::PH_VPH_A, Old::V_SF));
        let between =
            unsigned(new, New::LLV, New::V_SF).or(Quantity::unsigned(old, Old::PP_VPH_AB, Old::V_SF));
        let connection = Quantity::state(new, New::CONN_ST);
        let quantities = [
            watts.or(Quantity::float(floats, Floats::W)).or(Quantity::signed(
                models.at(),
                Model802::W,
                Model802::W_SF,
            )),
            vars.or(Quantity::float(floats, Floats::V_AR)),
            to_neutral.or(Quantity::float(floats, Floats::PH_VPH_A)),
            between.or(Quantity::float(floats, Floats::PP_VPH_AB)),
            Quantity::unsigned(models.at(), Model702::V_NOM, Model702::V_SF),
            Quantity::unsigned(models.at(), Model702::V_NOM_RTG, Model702::V_SF),
            Quantity::unsigned(models.at(), Model121::V_REF, Model121::V_REF_SF),
            Quantity::state(new, New::AC_TYPE),
            Quantity::state(new, New::INV_ST),
            connection.or(Quantity::state(models.at(), Model123::CONN)),
            Quantity::state(old, Old::ST).or(Quantity::state(floats, Floats::ST)),
            Quantity::state(new, New::ST),
        ];
        let is_hybrid = models.count(&[704]) == 0 && models.count(&[160]) > 0;
        Self {
            quantities,
            is_hybrid,
            bank: [
                Quantity::state(models.at(), Model713::STA),
                Quantity::state(models.at(), Model802::STATE),
                Quantity::signed(models.at(), Model802::W, Model802::W_SF).filter(|_| is_hybrid),
                Quantity::unsigned(models.at(), Model713::SOC, Model713::PCT_SF),
                Quantity::unsigned(models.at(), Model802::SOC, Model802::SOC_SF),
                Quantity::unsigned(models.at(), Model124::CHA_STATE, Model124::CHA_STATE_SF),
            ],
            phases: models.first_of(&[101, 102, 103, 111, 112, 113]).map(|id| id % 10),
            has_switch: connection.is_none(),
        }
    }

    /// A device need not have any of these points. But one that has them and cannot be read may have tripped unseen.
    pub async fn read(
        &self,
        device: &mut Connection,
        kind: DeviceKind,
        known: &mut KnownPoints,
    ) -> Result<Measured, Fault> {
        let [watts, vars, to_neutral, between, set, rated, older, wiring, states @ ..] =
            quantity::read(device, self.quantities).await?;
        let [inverter, connection, older_state, is_on] = states.map(|state| state.map(|state| state as u16));
        let is_battery = kind == DeviceKind::Battery;
        let [status, bank_state, bank_watts, charges @ ..] =
            if is_battery { quantity::read(device, self.bank).await? } else { [None; 6] };
        // A bank may show that it is disconnected while it only idles.
        let has_bank_fault = status == Some(model713::Sta::Error.to_repr().into())
            || bank_state == Some(model802::State::Fault.to_repr().into());
        let watts = if is_battery && self.is_hybrid { bank_watts } else { watts };
        let power = watts.map(|watts| Power {
            p: watts / WATTS_PER_MEGAWATT,
            q: vars.unwrap_or(0.0) / WATTS_PER_MEGAWATT,
        });
        let nominal = [set, rated, older].into_iter().flatten().find(|&volts| volts > 0.0);
        let phases = wiring.map(|ac_type| ac_type as u16 + 1).or(self.phases);
        let v_pu = nominal.and_then(|nominal| per_unit(to_neutral, between, nominal, phases));
        let state = State { inverter, connection, is_switch: self.has_switch, older: older_state, is_on };
        let service = state.service(kind, known);
        Ok(Measured {
            soc: charges
                .into_iter()
                .flatten()
                .map(|percent| percent / 100.0)
                .find(|soc| (0.0..=1.0).contains(soc)),
            terminals: power.map(|power| Terminals { power, v_pu }),
            lacks_q_meter: vars.is_none(),
            service: if has_bank_fault { Service::Out } else { service },
        })
    }
}

/// SunSpec does not say whether the nominal voltage is to neutral or between phases, and makes differ. The two are at
/// least √3 apart, so only one of them can be plausible.
fn per_unit(to_neutral: Option<f64>, between: Option<f64>, nominal: f64, phases: Option<u16>) -> Option<f64> {
    let ratio = match phases {
        Some(2) => Some(2.0),
        Some(3) => Some(3_f64.sqrt()),
        _ => None,
    };
    let between =
        between.filter(|&volts| volts > 0.0).or(to_neutral.zip(ratio).map(|(volts, ratio)| volts * ratio));
    let plausible = [to_neutral, between]
        .into_iter()
        .flatten()
        .map(|volts| volts / nominal)
        .filter(|pu| PLAUSIBLE_PU.contains(pu));
    plausible.min_by(|a, b| (a - 1.0).abs().total_cmp(&(b - 1.0).abs()))
}
