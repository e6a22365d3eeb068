//! Each time that devices have got other numbers. Histories keep the numbers of their time, and are read through this.

use crate::{Division, Numbering, ROSTER_FILE, Renumbered, Roster};
use anyhow::Result;
use feederwide_grid::Names;
use feederwide_model::{BusId, DeviceId};
use feederwide_node::files;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

const FILE: &str = "renumberings.json";

/// A row of a history is stamped with its start, and covers at most this long.
const LONGEST_ROW_S: i64 = 3600;

/// From the oldest to the newest. The file lies beside the roster.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Renumberings(pub Vec<Renumbering>);

/// One of them.
#[derive(Clone, Serialize, Deserialize)]
pub struct Renumbering {
    /// When its bundles were written. The hosts get them later.
    pub unix_s: i64,
    /// By the former numbers.
    pub devices: BTreeMap<DeviceId, Former>,
}

/// The equipment that had a number.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Former {
    /// Its new one, if that is known.
    pub successor: Option<DeviceId>,
    /// Its bus, if that tells it from what has the number now.
    pub bus: Option<BusId>,
}

impl Renumberings {
    /// Those of the bundles in `dir`.
    pub fn read(dir: &Path) -> Result<Self> {
        let path = dir.join(FILE);
        Ok(if path.try_exists()? { files::read_json(&path)? } else { Self::default() })
    }

    /// The same, and what a `division` with these `names` has `renumbered` at this time.
    pub fn after(
        dir: &Path,
        renumbered: &Renumbered,
        division: &Division,
        names: &Names,
        unix_s: i64,
    ) -> Result<Self> {
        let mut all = Self::read(dir)?;
        let former_names = Numbering::read(dir, &[], None)?.names.unwrap_or_default();
        let mut successors = names.successors(&former_names);
        successors.extend(&renumbered.successors);
        let numbers = &renumbered.devices | &successors.keys().copied().collect();
        if numbers.is_empty() || !dir.join(ROSTER_FILE).exists() {
            return Ok(all);
        }
        let (roster, network): (Roster, _) =
            (files::read_json(&dir.join(ROSTER_FILE))?, division.case().network());
        let placed = roster.buses.iter().flat_map(|at| at.devices.iter().map(|&device| (device, at.bus)));
        let former = placed.filter(|(device, _)| numbers.contains(device)).map(|(device, bus)| {
            let present = network.device_index(device).map(|at| network.sites()[network.devices()[at].0].bus);
            (
                device,
                Former {
                    successor: successors.get(&device).copied(),
                    bus: Some(bus).filter(|_| present != Some(bus)),
                },
            )
        });
        all.0.push(Renumbering { unix_s, devices: former.collect() });
        Ok(all)
    }

    /// Saves them beside the bundles in `dir`, if there are any.
    pub fn write(&self, dir: &Path) -> Result<()> {
        if self.0.is_empty() { Ok(()) } else { Ok(files::write_json(&dir.join(FILE), self, files::PUBLIC)?) }
    }

    /// The present number of the equipment that was this `device` at this `bus` and time, unless that is not known.
    pub fn present(&self, device: DeviceId, bus: BusId, unix_s: i64) -> Option<DeviceId> {
        let ends_s = self.0.iter().skip(1).map(|next| next.unix_s).chain([i64::MAX]);
        self.0.iter().zip(ends_s).try_fold(device, |device, (renumbering, end_s)| {
            let is_former = |former: &&Former| match former.bus {
                Some(own) => unix_s + LONGEST_ROW_S < renumbering.unix_s || (own == bus && unix_s < end_s),
                None => unix_s < renumbering.unix_s,
            };
            renumbering.devices.get(&device).filter(is_former).map_or(Some(device), |former| former.successor)
        })
    }

    /// These `devices`, with every number that they have had.
    pub fn with_former(&self, devices: &BTreeSet<DeviceId>) -> BTreeSet<DeviceId> {
        self.0.iter().rev().fold(devices.clone(), |known, renumbering| {
            let is_known = |former: &Former| former.successor.is_some_and(|is| known.contains(&is));
            let earlier = renumbering.devices.iter().filter(|(_, former)| is_known(former));
            &known | &earlier.map(|(&was, _)| was).collect()
        })
    }
}
