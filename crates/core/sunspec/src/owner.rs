//! An owner's limit in an inverter that is handed back, and whose setpoints go into that same limit.
//!
//! An operator's cap has no other place there. So it takes that one, is no looser than the owner's, and gives it back as it ends.

use crate::Fault;
use crate::connection::{Connection, Register, Snapshot};
use crate::control::Control;
use crate::writer::Writer;
use feederwide_model::Device;
use feederwide_supervisor::Restraint;
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum OwnersLimit {
    /// Any limit may be the driver's.
    #[default]
    Unknown,
    /// It has been found off under a hand-back, so any later one is the owner's.
    Absent,
    Found(Setting),
    Displaced(Setting),
    Restored(Setting),
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Setting {
    /// What the [`registers`] held.
    values: Vec<i32>,
    mw: f64,
}

/// What a hand-back does with the limit, in place of switching it off.
pub(crate) enum Handling {
    Restore(Snapshot),
    Leave,
}

/// In the order in which they are put back.
fn registers(limit: &Control) -> Vec<Register> {
    let reversion = limit.reversion.into_iter().flatten();
    let settings = limit.settings.iter().map(|&(register, _)| register);
    let others = settings.filter(|register| reversion.clone().all(|other| other != *register));
    [limit.value]
        .into_iter()
        .chain(reversion.clone())
        .chain(others)
        .chain(limit.timer)
        .chain([limit.enable])
        .collect()
}

impl OwnersLimit {
    pub async fn note(
        &mut self,
        unit: &mut Connection,
        limit: &Control,
        device: &Device,
        restraint: Option<Restraint>,
    ) -> Result<(), Fault> {
        let values = Vec::from_iter(unit.snapshot(&registers(limit)).await?.into_iter().map(|(_, it)| it));
        let state = limit.read(unit).await?;
        let is_on = values.last() == Some(&limit.on) && limit.levels.count(state.value).is_some();
        let found = is_on.then_some(Setting { values, mw: state.value });
        let known = self.setting().cloned();
        *self = match (std::mem::take(self), restraint) {
            (_, None | Some(Restraint::Cap(_))) => Self::Unknown,
            (displaced @ Self::Displaced(_), _) => displaced,
            (restored @ Self::Restored(_), Some(Restraint::HandBack)) if found == known => restored,
            (Self::Unknown, Some(Restraint::HandBack)) if is_on => Self::Unknown,
            (_, Some(Restraint::HandBack)) => found.map_or(Self::Absent, Self::Found),
            (Self::Unknown, Some(Restraint::CapOnly(_))) => Self::Unknown,
            (_, Some(Restraint::CapOnly(cap))) => {
                // Another host may have parked it already.
                let bounds = [cap.export_mw, device.fallback_mw, Some(limit.levels.most)];
                let above_mw = state.value - bounds.into_iter().flatten().fold(device.most_p(), f64::min);
                let step = limit.levels.step;
                let may_be_ours = above_mw > -step && (above_mw < step || state.timer_s > 0);
                let setting = if is_on && may_be_ours { known } else { found };
                setting.map_or(Self::Unknown, Self::Displaced)
            }
        };
        Ok(())
    }

    fn setting(&self) -> Option<&Setting> {
        match self {
            Self::Unknown | Self::Absent => None,
            Self::Found(setting) | Self::Displaced(setting) | Self::Restored(setting) => Some(setting),
        }
    }

    /// The most that the inverter may be given while a cap stands in its place.
    pub fn displaced_mw(&self) -> Option<f64> {
        if let Self::Displaced(setting) = self { Some(setting.mw) } else { None }
    }

    pub fn handling(&self, limit: &Control) -> Option<Handling> {
        match self {
            Self::Displaced(Setting { values, .. }) => {
                Some(Handling::Restore(registers(limit).into_iter().zip(values.iter().copied()).collect()))
            }
            Self::Restored(_) => Some(Handling::Leave),
            Self::Unknown | Self::Absent | Self::Found(_) => None,
        }
    }

    pub fn note_lowered(&mut self, counts: i32, mw: f64) {
        if let Self::Displaced(setting) = self
            && mw < setting.mw
        {
            (setting.values[0], setting.mw) = (counts, mw);
        }
    }

    pub fn note_restored(&mut self) {
        if let Self::Displaced(setting) = self {
            *self = Self::Restored(setting.clone());
        }
    }
}

/// Only a write of its switch ends the timer that the driver has started.
pub(crate) async fn restore(
    writer: &mut Writer<'_>,
    limit: &Control,
    values: &Snapshot,
) -> Result<(), Fault> {
    for &(register, value) in values.iter().filter(|(register, _)| *register != limit.enable) {
        writer.ensure(register, value).await?;
        if Some(register) == limit.timer {
            writer.timer_s = value;
        }
    }
    limit.enable(writer).await?;
    limit.give_keeper_back(writer).await
}
