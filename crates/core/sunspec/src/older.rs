//! The limits that a device publishes outside models 702 and 704. They count whichever model it is driven by.
//!
//! | model | limits |
//! | --- | --- |
//! | 120 and 121 | the nameplate and the settings, with the least power factor |
//! | 124 and 802 | a battery's rates of charge and discharge |
//! | 123, beside 704 or 124 | `WMaxLimPct`, unless it only mirrors what the driver has written to model 704 |
//!
//! Many makes serve these only for older clients, and give 0 for what they lack. So a rating of 0 is taken as none.

use crate::Fault;
use crate::connection::Connection;
use crate::control::WATTS_PER_MEGAWATT;
use crate::models::Models;
use crate::quantity::{self, Quantity};
use feederwide_model::{Capability, Cone, Device, DeviceKind};
use sunspec::models::{model120::Model120, model121::Model121, model123::Model123};
use sunspec::models::{model124::Model124, model802::Model802};

/// The least of some ratings, in MW, Mvar or MVA. Makes differ in the sign that they give to absorbed reactive power.
fn least<const N: usize>(ratings: [Option<f64>; N]) -> f64 {
    let sizes = ratings.into_iter().flatten().filter(|&rating| rating != 0.0);
    sizes.map(|rating| rating.abs() / WATTS_PER_MEGAWATT).fold(f64::MAX, f64::min)
}

pub(crate) struct OlderRatings {
    pub capability: Capability,
    pub cone: Option<Cone>,
    /// `VAChaMax` of model 124.
    pub charge_mva: f64,
    /// `WMax` of model 121.
    pub w_max: Option<f64>,
    /// What that may rise to, by model 120.
    pub w_rated: Option<f64>,
}

impl OlderRatings {
    pub async fn read(unit: &mut Connection, models: &Models, device: &Device) -> Result<Self, Fault> {
        use {Model120 as Plate, Model121 as Set};
        let (plate, set) = (models.at(), models.at());
        let settings = [
            Quantity::unsigned(set, Set::W_MAX, Set::W_MAX_SF),
            Quantity::unsigned(set, Set::VA_MAX, Set::VA_MAX_SF),
            Quantity::signed(set, Set::V_AR_MAX_Q1, Set::V_AR_MAX_SF),
            Quantity::signed(set, Set::V_AR_MAX_Q2, Set::V_AR_MAX_SF),
            Quantity::signed(set, Set::V_AR_MAX_Q3, Set::V_AR_MAX_SF),
            Quantity::signed(set, Set::V_AR_MAX_Q4, Set::V_AR_MAX_SF),
        ];
        let nameplate = [
            Quantity::unsigned(plate, Plate::W_RTG, Plate::W_RTG_SF),
            Quantity::unsigned(plate, Plate::VA_RTG, Plate::VA_RTG_SF),
            Quantity::signed(plate, Plate::V_AR_RTG_Q1, Plate::V_AR_RTG_SF),
            Quantity::signed(plate, Plate::V_AR_RTG_Q4, Plate::V_AR_RTG_SF),
            Quantity::unsigned(plate, Plate::MAX_CHA_RTE, Plate::MAX_CHA_RTE_SF),
            Quantity::unsigned(plate, Plate::MAX_DIS_CHA_RTE, Plate::MAX_DIS_CHA_RTE_SF),
            Quantity::signed(plate, Plate::V_AR_RTG_Q2, Plate::V_AR_RTG_SF),
            Quantity::signed(plate, Plate::V_AR_RTG_Q3, Plate::V_AR_RTG_SF),
        ];
        let [w_max, va_max, q1, q2, q3, q4] = quantity::read(unit, settings).await?;
        let [w_rated, va_rated, q1_rated, q4_rated, charge, discharge, q2_rated, q3_rated] =
            quantity::read(unit, nameplate).await?;
        let (w_max, is_solar) = (w_max.filter(|&watts| watts > 0.0), device.kind == DeviceKind::Solar);
        // The second and the third quadrant are those of consumption.
        let [q2, q3, q2_rated, q3_rated] =
            [q2, q3, q2_rated, q3_rated].map(|vars| vars.filter(|_| !is_solar));
        // Where nothing newer tells, settings that are filled in can say that it has no reactive power.
        let is_sole = w_max.is_some() && models.count(&[702]) == 0;
        let unless_none = |setting, most: f64| if is_sole && setting == Some(0.0) { 0.0 } else { most };
        let size = least([w_max, w_rated]);
        let mut able = Capability {
            p_min: if is_solar { f64::MIN } else { -size },
            p_max: size,
            q_min: -unless_none(q4, least([q4, q3, q4_rated, q3_rated])),
            q_max: unless_none(q1, least([q1, q2, q1_rated, q2_rated])),
            s_max: least([va_max, va_rated]),
        };
        let [most_in, most_out, charge_mva] =
            if is_solar { [f64::MAX; 3] } else { storage_rates(unit, models).await? };
        if !is_solar {
            able.p_min = able.p_min.max(-most_in.min(least([charge])));
            able.p_max = able.p_max.min(most_out.min(least([discharge])));
        }
        let cone = cone(unit, models, is_solar).await?;
        Ok(Self { capability: able, cone, charge_mva, w_max, w_rated: w_rated.filter(|&watts| watts > 0.0) })
    }
}

/// Of the least power factors. A battery or a load keeps to the higher of those at which it gives and takes real power.
async fn cone(unit: &mut Connection, models: &Models, is_solar: bool) -> Result<Option<Cone>, Fault> {
    use {Model120 as Plate, Model121 as Set};
    let settings = [Set::PF_MIN_Q1, Set::PF_MIN_Q2, Set::PF_MIN_Q3, Set::PF_MIN_Q4];
    let settings =
        quantity::read(unit, settings.map(|it| Quantity::signed(models.at(), it, Set::PF_MIN_SF))).await?;
    let rated = [Plate::PF_RTG_Q1, Plate::PF_RTG_Q2, Plate::PF_RTG_Q3, Plate::PF_RTG_Q4];
    let rated =
        quantity::read(unit, rated.map(|it| Quantity::signed(models.at(), it, Plate::PF_RTG_SF))).await?;
    let of = |quadrant: usize| {
        let factor = settings[quadrant - 1].filter(|&factor| factor != 0.0).or(rated[quadrant - 1]);
        factor.map(f64::abs).filter(|&factor| factor <= 1.0)
    };
    let both =
        |(giving, taking)| of(giving).into_iter().chain(of(taking).filter(|_| !is_solar)).reduce(f64::max);
    Ok(Cone::of_factors([(1, 2), (4, 3)].map(both)))
}

/// The most that a battery or a load charges and discharges, in MW, and the first in MVA.
async fn storage_rates(unit: &mut Connection, models: &Models) -> Result<[f64; 3], Fault> {
    use {Model124 as Storage, Model802 as Bank};
    let (storage, bank) = (models.at(), models.at());
    // The limits of model 124 are then the driver's own setpoint, as shares of `WChaMax`.
    let is_driven = models.count(&[704]) == 0;
    let points = [
        Quantity::unsigned(storage, Storage::W_CHA_MAX, Storage::W_CHA_MAX_SF),
        Quantity::state(storage, Storage::STOR_CTL_MOD).filter(|_| !is_driven),
        Quantity::signed(storage, Storage::IN_W_RTE, Storage::IN_OUT_W_RTE_SF),
        Quantity::signed(storage, Storage::OUT_W_RTE, Storage::IN_OUT_W_RTE_SF),
        Quantity::unsigned(bank, Bank::W_CHA_RTE_MAX, Bank::W_CHA_DIS_CHA_MAX_SF),
        Quantity::unsigned(bank, Bank::W_DIS_CHA_RTE_MAX, Bank::W_CHA_DIS_CHA_MAX_SF),
        Quantity::unsigned(storage, Storage::VA_CHA_MAX, Storage::VA_CHA_MAX_SF),
    ];
    let [full, modes, in_pct, out_pct, bank_in, bank_out, in_va] = quantity::read(unit, points).await?;
    let limit = |bit: u16, per_cent: Option<f64>| match (full.filter(|&watts| watts > 0.0), modes, per_cent) {
        (Some(full), Some(modes), Some(per_cent)) if modes as u16 & bit != 0 => {
            per_cent.max(0.0) / 100.0 * full / WATTS_PER_MEGAWATT
        }
        _ => f64::MAX,
    };
    Ok([
        least([full, bank_in]).min(limit(1, in_pct)),
        least([bank_out, full.filter(|_| is_driven)]).min(limit(2, out_pct)),
        least([in_va]),
    ])
}

/// `WMaxLimPct` of model 123, in a device that is driven by model 704 or 124.
pub(crate) struct OlderLimit {
    points: [Option<Quantity>; 3],
    w_max_mw: f64,
}

/// What has been seen of an [`OlderLimit`].
///
/// One that equals the driver's own may be a mirror, or a foreign limit that the setpoint has been fitted to. So it
/// counts, unless it has been seen to change with the driver's own, or has the same revert timer.
#[derive(Default)]
pub(crate) struct Mirroring {
    /// What the last reading found, if there was one.
    last: Option<Option<f64>>,
    pub is_mirror: bool,
}

impl OlderLimit {
    pub fn of(models: &Models, w_max_mw: f64) -> Self {
        let at = models.at();
        let points = [
            Quantity::state(at, Model123::W_MAX_LIM_ENA),
            Quantity::unsigned(at, Model123::W_MAX_LIM_PCT, Model123::W_MAX_LIM_PCT_SF),
            Quantity::state(at, Model123::W_MAX_LIM_PCT_RVRT_TMS),
        ];
        Self { points, w_max_mw }
    }

    /// The limit in MW, if it is in force and foreign. `own` has the value and the timer of each of the driver's that is on.
    pub async fn read(
        &self,
        unit: &mut Connection,
        own: &[(f64, i32)],
        seen: &mut Mirroring,
    ) -> Result<Option<f64>, Fault> {
        let [switch, per_cent, timer_s] = quantity::read(unit, self.points).await?;
        let limit = per_cent.filter(|_| switch == Some(1.0)).map(|per_cent| per_cent / 100.0 * self.w_max_mw);
        let has_changed = seen.last.replace(limit).is_some_and(|last| last != limit);
        // A mirror may count whole per cent.
        let is_alike = |limit: f64, own_mw: f64| (limit - own_mw.max(0.0)).abs() <= self.w_max_mw / 100.0;
        let twin = own.iter().find(|&&(own_mw, _)| limit.is_some_and(|limit| is_alike(limit, own_mw)));
        seen.is_mirror = twin.is_some_and(|&(_, own_s)| {
            seen.is_mirror || has_changed || (own_s > 0 && timer_s == Some(own_s.into()))
        });
        Ok(limit.filter(|_| !seen.is_mirror))
    }
}
