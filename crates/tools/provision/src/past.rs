//! What only a fleet's bundles can tell of its past, and so is carried over when it is changed or provisioned anew.

use crate::numbering::{Serials, serials_in};
use crate::outline::{Outlines, last_sites};
use crate::untimed::{Legacy, is_untimed_in};
use anyhow::{Context, Result, ensure};
use feederwide_grid::Case;
use feederwide_model::{BusId, ControlMode, DeviceId, Site, UnixTime};
use feederwide_node::{CONFIG_FILE, DevicesConfig, SITES_FILE, Timers};
use serde::Deserialize;
use serde::de::IgnoredAny;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::ErrorKind;
use std::path::Path;

/// The past of some bundles' devices and buses.
#[derive(Clone, Debug, Default)]
pub struct Past {
    /// The bus that first fed each bus. A meter that names no parent is on that line.
    first_parents: BTreeMap<BusId, BusId>,
    /// The devices in each bundle of a fleet that is being replaced, by the name of its host.
    devices_on: BTreeMap<String, BTreeSet<DeviceId>>,
    /// Those that had been moved there. Their former hosts may not have got that change.
    moved: BTreeSet<DeviceId>,
    /// Whether there may have been a fleet whose bundles are lost.
    is_unknown: bool,
    /// The longest timers of the hosts that can drive each device.
    timers: BTreeMap<DeviceId, Timers>,
    /// The devices without a revert timer, on hosts that drive their devices.
    pub(crate) untimed: BTreeSet<DeviceId>,
    /// By the names of the hosts.
    pub(crate) legacies: BTreeMap<String, Legacy>,
    /// Those in the register of a fleet that is being replaced.
    pub serials: Serials,
}

/// What every version of a bundle says of those.
#[derive(Deserialize)]
struct AnyPart {
    sites: Vec<AnySite>,
    registered: Option<DevicesConfig>,
    #[serde(default)]
    first_parents: BTreeMap<BusId, BusId>,
    #[serde(default)]
    moved_in: BTreeMap<DeviceId, u64>,
    #[serde(default)]
    earlier_timers: BTreeMap<BusId, Timers>,
    #[serde(default)]
    former_sites: Vec<AnyFormerSite>,
    #[serde(default)]
    handed_back_at: BTreeMap<DeviceId, UnixTime>,
    #[serde(default)]
    released: BTreeSet<DeviceId>,
    #[serde(default)]
    inherited_untimed: BTreeSet<DeviceId>,
}

impl AnyPart {
    fn legacy(&self) -> Legacy {
        let sites = self.sites.iter().chain(self.former_sites.iter().map(|former| &former.site));
        let untimed = sites.flat_map(|site| &site.devices).filter(|it| it.control == ControlMode::Untimed);
        Legacy {
            had: untimed.map(|it| it.id).chain(self.inherited_untimed.iter().copied()).collect(),
            released: self.released.clone(),
            handed_back_at: self.handed_back_at.clone(),
        }
    }
}

#[derive(Deserialize)]
struct AnyFormerSite {
    site: AnySite,
}

#[derive(Deserialize)]
struct AnySite {
    bus: BusId,
    line: Option<IgnoredAny>,
    /// With a line, the first is the parent.
    neighbours: Vec<BusId>,
    devices: Vec<AnyDevice>,
}

#[derive(Deserialize)]
struct AnyDevice {
    id: DeviceId,
    #[serde(default)]
    control: ControlMode,
}

impl Past {
    /// Nothing shows whether there was a fleet before, so any host may be driving any device.
    pub fn unknown() -> Self {
        Self { is_unknown: true, ..Self::default() }
    }

    /// That of the bundles in `dir`, unless it holds none.
    pub fn read(dir: &Path) -> Result<Option<Self>> {
        let mut all = None::<Self>;
        for entry in fs::read_dir(dir).with_context(|| format!("reading {}", dir.display()))? {
            let entry = entry?;
            let path = entry.path().join(SITES_FILE);
            let part = match fs::read(&path) {
                Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
                    continue;
                }
                read => read.and_then(|bytes| Ok(serde_json::from_slice::<AnyPart>(&bytes)?)),
            };
            let part = part.with_context(|| format!("reading {}", path.display()))?;
            let past = all.get_or_insert_default();
            // A retired host's buses may since have been added elsewhere.
            if entry.file_name().to_string_lossy().starts_with('.') {
                continue;
            }
            let devices = part.sites.iter().flat_map(|site| &site.devices).map(|device| device.id);
            past.devices_on.insert(entry.file_name().to_string_lossy().into(), devices.collect());
            past.moved.extend(part.moved_in.keys());
            past.serials.extend(part.registered.iter().flat_map(serials_in));
            let has_settings = entry.path().join(CONFIG_FILE).exists();
            let own = if has_settings { Timers::read(&entry.path())? } else { Timers::default() };
            let legacy = part.legacy();
            past.untimed.extend(if own == Timers::default() { &part.inherited_untimed } else { &legacy.had });
            past.legacies.insert(entry.file_name().to_string_lossy().into(), legacy);
            for site in part.sites.iter().chain(part.former_sites.iter().map(|former| &former.site)) {
                for timers in part.earlier_timers.get(&site.bus).into_iter().chain([&own]) {
                    past.note_timers(site.devices.iter().map(|device| device.id), *timers);
                }
            }
            let fed = part.sites.iter().filter(|site| site.line.is_some());
            past.note_parents(
                fed.filter_map(|site| Some((site.bus, *site.neighbours.first()?))),
                &part.first_parents,
            );
        }
        Ok(all)
    }

    /// Refuses a new fleet for a `case` that lacks a device without a revert timer. Its host may be no part of that fleet.
    pub fn check_untimed_are_kept(&self, case: &Case) -> Result<()> {
        let lost = self.untimed.iter().filter(|&&id| !is_untimed_in(case, id));
        let list = Vec::from_iter(lost.map(DeviceId::to_string)).join(",");
        ensure!(
            list.is_empty(),
            "device {list} has no revert timer, and a fleet without it would leave it its last setpoint for \
             good. Take it out of the present fleet with `change` first"
        );
        Ok(())
    }

    /// Its first parents, and those of the `old` shares.
    pub(crate) fn first_parents_with(&self, old: &Outlines) -> BTreeMap<BusId, BusId> {
        let mut all = Self { first_parents: self.first_parents.clone(), ..Self::default() };
        let first = old.values().flat_map(|was| was.first_parents.clone()).collect();
        let present =
            last_sites(old).into_iter().filter_map(|(bus, was)| Some((bus, parent_of(was.site())?)));
        all.note_parents(present, &first);
        all.first_parents
    }

    /// Whether a fleet is being replaced in which another host than this one may be driving this device.
    pub(crate) fn is_new_to(&self, host: &str, device: DeviceId) -> bool {
        let is_own = self.devices_on.get(host).is_some_and(|own| own.contains(&device));
        self.is_unknown || self.moved.contains(&device) || (!self.devices_on.is_empty() && !is_own)
    }

    /// A host with these timers can drive these devices.
    pub(crate) fn note_timers(&mut self, devices: impl Iterator<Item = DeviceId>, timers: Timers) {
        devices.for_each(|device| self.timers.entry(device).or_default().raise(timers));
    }

    pub(crate) fn longest_timers(&self) -> Timers {
        let mut longest = Timers::default();
        self.timers.values().for_each(|&timers| longest.raise(timers));
        longest
    }

    pub(crate) fn timers_of(&self, device: DeviceId) -> Timers {
        self.timers.get(&device).copied().unwrap_or_default()
    }

    fn note_parents(
        &mut self,
        present: impl Iterator<Item = (BusId, BusId)>,
        first: &BTreeMap<BusId, BusId>,
    ) {
        for (bus, parent) in present {
            self.first_parents.entry(bus).or_insert(parent);
        }
        self.first_parents.extend(first);
    }
}

pub(crate) fn parent_of(site: &Site) -> Option<BusId> {
    site.parent_port().map(|port| site.neighbours[port])
}
