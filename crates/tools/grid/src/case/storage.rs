//! `storage.csv`: what batteries lose, and what cars need by when.

use super::read::{expect_blank, open, unknown};
use super::write::{number, optional, row, write_if_any};
use super::{Case, DEVICES, Layout};
use feederwide_model::{Charge, DeviceId, DeviceKind, DeviceRange, KW_PER_MW};
use feederwide_table::{InputError, Table};
use std::collections::BTreeMap;
use std::io;
use std::path::Path;

pub(super) const STORAGE: Layout<4> = ("storage.csv", ["device", "round_trip", "need_kwh", "due_hour"]);

/// A case's sessions are five minutes apart, and the first begins at hour 0 of its outlook.
pub const SESSIONS_AN_HOUR: f64 = 12.0;

/// A row of the file.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Listed {
    round_trip: f64,
    need_mwh: Option<f64>,
    due_hour: Option<f64>,
}

/// A battery, or a car that is being charged.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Storage {
    /// For a car, the energy that it needs, and the share of that which it has got.
    pub charge: Charge,
    /// The share of the energy that is left after charging, and again after discharging.
    pub one_way: f64,
    /// For a car, the hour of the day by which it needs its energy.
    pub due_hour: Option<f64>,
}

impl Storage {
    /// The same at another state of charge.
    pub fn at(self, soc: f64) -> Self {
        Self { charge: Charge { soc, ..self.charge }, ..self }
    }

    /// See [`Charge::ahead`].
    pub fn ahead(self) -> Self {
        Self { charge: self.charge.ahead(), ..self }
    }

    /// For a battery, [`Charge::narrow`], less what discharging loses. A car draws no more in a session than it still needs.
    pub fn narrow(self, range: DeviceRange) -> DeviceRange {
        if self.due_hour.is_none() {
            let delivered = Charge { capacity_mwh: self.one_way * self.charge.capacity_mwh, ..self.charge };
            let (range, most) = (self.charge.narrow(range), delivered.narrow(range).p_max.max(0.0));
            return DeviceRange { p_min: range.p_min.min(most), p_max: range.p_max.min(most), ..range };
        }
        let least = (self.charge.soc - 1.0) * self.charge.capacity_mwh * SESSIONS_AN_HOUR;
        let [p_ref, p_min, p_max] = [range.p_ref, range.p_min, range.p_max].map(|p| p.max(least));
        DeviceRange { p_ref, p_min, p_max }
    }
}

impl Case {
    /// The device with this index at the start, if it is a battery with a capacity or, in a case with an outlook, a car.
    pub fn storage(&self, device: usize) -> Option<Storage> {
        let listed = self.storage.get(&self.network.devices()[device].1.id);
        let need_mwh = listed.filter(|_| !self.outlook.is_empty()).and_then(|own| own.need_mwh);
        Some(Storage {
            charge: self.charge(device).or(need_mwh.map(|capacity_mwh| Charge { capacity_mwh, soc: 0.0 }))?,
            one_way: listed.map_or(1.0, |own| own.round_trip.sqrt()),
            due_hour: listed.and_then(|own| own.due_hour),
        })
    }

    /// A car may draw its whole rating from the first session in which it may draw anything, until it is due.
    pub(super) fn with_waiting_cars(mut self) -> Self {
        for (index, (_, device)) in self.network.devices().iter().enumerate() {
            let Some(due_hour) = self.storage(index).and_then(|car| car.due_hour) else { continue };
            let Some(first) = self.conditions.iter().position(|own| own.ranges[index].p_min < 0.0) else {
                continue;
            };
            let hours = 24.0 - (first as f64 / SESSIONS_AN_HOUR - due_hour).rem_euclid(24.0);
            for own in self.conditions[first..].iter_mut().take((hours * SESSIONS_AN_HOUR).round() as usize) {
                own.ranges[index] =
                    DeviceRange { p_ref: -device.most_p(), p_min: -device.most_p(), p_max: 0.0 };
            }
        }
        self
    }

    pub(super) fn read_storage(&self, folder: &Path) -> Result<BTreeMap<DeviceId, Listed>, InputError> {
        let (path, mut all) = (folder.join(STORAGE.0), BTreeMap::new());
        if super::is_absent(&path) {
            return Ok(all);
        }
        let mut table: Table<4> = open(&path, &STORAGE.1[..1], &STORAGE.1[1..])?;
        while let Some([device, round_trip, need, due]) = table.next_row()? {
            let id = DeviceId(device.integer()?);
            if self.unsupplied_devices.contains_key(&id) {
                continue;
            }
            let index = self.network.device_index(id).ok_or_else(|| unknown(device, DEVICES.0))?;
            let (need_mwh, due_hour) = match self.network.devices()[index].1.kind {
                DeviceKind::Solar => return Err(device.error("which is solar, and so stores nothing")),
                DeviceKind::Connection => {
                    return Err(device.error("which is a connection, and so cannot be planned"));
                }
                DeviceKind::Battery => expect_blank(&[need, due], "a battery").map(|()| (None, None))?,
                DeviceKind::Flex => (Some(need.positive()? / KW_PER_MW), Some(due.within(0.0..=24.0)?)),
            };
            let round_trip = round_trip.optional(|cell| cell.within(0.1..=1.0))?.unwrap_or(1.0);
            if all.insert(id, Listed { round_trip, need_mwh, due_hour }).is_some() {
                return Err(device.error("which is repeated"));
            }
        }
        Ok(all)
    }

    pub(super) fn write_storage(&self, folder: &Path) -> io::Result<()> {
        let present = self.storage.iter().filter(|(id, _)| self.network.device_index(**id).is_some());
        let rows = present.map(|(id, own)| {
            row![
                id,
                number(own.round_trip),
                optional(own.need_mwh.map(|mwh| mwh * KW_PER_MW)),
                optional(own.due_hour)
            ]
        });
        write_if_any(folder, STORAGE, rows)
    }
}
