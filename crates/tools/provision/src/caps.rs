//! The caps that devices have been given. An inverter that was lost meanwhile may still keep any of them.

use anyhow::{Context, Result};
use feederwide_model::DeviceId;
use feederwide_node::{Part, SITES_FILE};
use serde::Deserialize;
use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::path::Path;

/// Each cap that some bundles give a device, or say that it had before, in MW.
#[derive(Clone, Debug, Default)]
pub struct Caps(BTreeMap<DeviceId, Vec<f64>>);

/// What every version of a bundle says of caps. An upgrade provisions anew from bundles that nothing else reads.
#[derive(Deserialize)]
struct AnyPart {
    sites: Vec<AnySite>,
    #[serde(default)]
    earlier_caps: BTreeMap<DeviceId, Vec<f64>>,
}

#[derive(Deserialize)]
struct AnySite {
    devices: Vec<AnyDevice>,
}

#[derive(Deserialize)]
struct AnyDevice {
    id: DeviceId,
    fallback_mw: Option<f64>,
}

impl Caps {
    /// Those of the bundles in `dir`, unless it holds none.
    pub fn read(dir: &Path) -> Result<Option<Self>> {
        let mut all = None::<Self>;
        for entry in fs::read_dir(dir).with_context(|| format!("reading {}", dir.display()))? {
            let path = entry?.path().join(SITES_FILE);
            let part = match fs::read(&path) {
                Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
                    continue;
                }
                read => read.and_then(|bytes| Ok(serde_json::from_slice::<AnyPart>(&bytes)?)),
            };
            let part = part.with_context(|| format!("reading {}", path.display()))?;
            let devices = part.sites.iter().flat_map(|site| &site.devices);
            let present = devices.map(|device| (device.id, device.fallback_mw));
            all.get_or_insert_default().note(present, &part.earlier_caps);
        }
        Ok(all)
    }

    /// These, and those of a `part`.
    pub(crate) fn with(mut self, part: &Part) -> Self {
        let devices = part.sites.iter().flat_map(|site| &site.devices);
        self.note(devices.map(|device| (device.id, device.fallback_mw)), &part.earlier_caps);
        self
    }

    pub(crate) fn of(&self, device: DeviceId) -> &[f64] {
        self.0.get(&device).map_or(&[], Vec::as_slice)
    }

    /// The `earlier` ones include those of devices that are switched out, and so are not `present`.
    fn note(
        &mut self,
        present: impl Iterator<Item = (DeviceId, Option<f64>)>,
        earlier: &BTreeMap<DeviceId, Vec<f64>>,
    ) {
        let earlier = earlier.iter().flat_map(|(&device, caps)| caps.iter().map(move |&cap| (device, cap)));
        for (device, cap_mw) in present.filter_map(|(device, cap_mw)| Some((device, cap_mw?))).chain(earlier)
        {
            let caps = self.0.entry(device).or_default();
            caps.push(cap_mw);
            caps.sort_by(f64::total_cmp);
            caps.dedup();
        }
    }
}
