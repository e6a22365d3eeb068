//! Remembering across reloads and restarts which caps and curves the devices may have been given.
//!
//! Only changed buses are saved, since any bundle of the fleet knows what the others have.

use crate::{BusConfig, Host, Output, Record, Tap};
use feederwide_controller::{Fallbacks, Slot};
use feederwide_model::{BusId, DeviceId, Instant};
use std::collections::BTreeMap;

#[derive(Default)]
pub(crate) struct Given {
    /// Also of devices that have left the host.
    all: BTreeMap<DeviceId, Fallbacks>,
    saved: BTreeMap<BusId, Vec<(DeviceId, Fallbacks)>>,
}

impl Given {
    pub fn recall(&mut self, bus: BusId, record: &Record) {
        let saved = Fallbacks::open(bus, record).unwrap_or_default();
        for (device, Fallbacks { caps_mw, band }) in saved.clone() {
            self.all.entry(device).or_default().note(caps_mw, band);
        }
        self.saved.insert(bus, saved);
    }
}

impl<T: Tap> Host<T> {
    /// Notes what a new `config` gives its devices, and adds what it has forgotten to its earlier caps and bands.
    pub(crate) fn complete_fallbacks(&mut self, config: &mut BusConfig, now: Instant, out: &mut Vec<Output>) {
        let BusConfig { site, revision, earlier_caps, earlier_bands, .. } = config;
        for device in &site.devices {
            let known = self.given.all.entry(device.id).or_default();
            for &cap_mw in known.caps_mw.iter().filter(|&&cap_mw| Some(cap_mw) != device.fallback_mw) {
                if !earlier_caps.contains(&(device.id, cap_mw)) {
                    earlier_caps.push((device.id, cap_mw));
                }
            }
            if let Some([low, high]) =
                known.band.filter(|&[low, high]| low > site.v_min_pu || high < site.v_max_pu)
            {
                match earlier_bands.iter_mut().find(|(id, _)| *id == device.id) {
                    Some((_, band)) => *band = [band[0].max(low), band[1].min(high)],
                    None => earlier_bands.push((device.id, [low, high])),
                }
            }
            known.note(device.fallback_mw, device.has_curve().then_some([site.v_min_pu, site.v_max_pu]));
        }
        let mut saved = self.given.saved.get(&site.bus).cloned().unwrap_or_default();
        saved.retain(|(id, _)| site.devices.iter().all(|device| device.id != *id));
        saved.extend(site.devices.iter().map(|device| (device.id, self.given.all[&device.id].clone())));
        saved.retain(|(_, known)| *known != Fallbacks::default());
        if *revision > 0 && self.given.saved.insert(site.bus, saved.clone()).unwrap_or_default() != saved {
            self.disk.write(site.bus, Slot::Fallbacks, Fallbacks::seal(&saved, site.bus).into(), now, out);
        }
    }
}
