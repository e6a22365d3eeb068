//! Remembering which device has answered for each number, and which states it has shown, across restarts, reloads and takeovers.
//!
//! From a device alone, a swap of addresses looks like a replacement. So only a serial number in the settings lets
//! another device in.

use crate::bus::Bus;
use crate::{Asker, BusConfig, FormerSite, Host, Output, Tap};
use feederwide_controller::{Serials, ShownStates, Slot};
use feederwide_model::{DeviceId, Instant};
use feederwide_supervisor::Reading;
use std::collections::BTreeSet;

impl Bus {
    /// Whether `config` names another device than the one that last answered.
    pub fn is_replaced(&self, device: DeviceId, config: &BusConfig) -> bool {
        config.serials.0.get(&device).is_some_and(|named| self.serials.0.get(&device) != Some(named))
    }
}

impl<T: Tap> Host<T> {
    /// The serial number that a device must give to this asker, unless the settings name one.
    pub fn serial_of(&self, asker: Asker, device: DeviceId) -> Option<&str> {
        let own = self.place_of(asker.bus).map(|place| &self.buses[place].serials);
        own.unwrap_or(&self.former_serials).0.get(&device).map(String::as_str)
    }

    /// The points of state that the device with that number is known to have.
    pub fn states_shown_by(&self, asker: Asker, device: DeviceId) -> ShownStates {
        let shown = self.place_of(asker.bus).and_then(|place| self.buses[place].shown.get(&device));
        shown.copied().unwrap_or_default()
    }

    /// The device or stepper in this `position` of the bus at `place` has answered.
    pub(crate) fn note_identity(&mut self, place: usize, position: usize, reading: &Reading) {
        let Bus { config, serials, shown, .. } = &mut self.buses[place];
        let Some(device) = config.site.devices.get(position).map(|device| device.id) else { return };
        let is_new = |serial: &String| serials.0.insert(device, serial.clone()).as_ref() != Some(serial);
        let has_changed = shown.insert(device, reading.shown).unwrap_or_default() != reading.shown;
        if reading.serial.as_ref().is_some_and(is_new) || has_changed {
            self.unsaved_serials.insert(config.site.bus);
            self.review_due = self.last_step.instant;
        }
    }

    /// Before a reload, which may move devices or switch their buses out.
    pub(crate) fn gather_serials(&mut self) {
        self.former_serials.0.extend(self.buses.iter().flat_map(|bus| bus.serials.0.clone()));
        self.former_shown.extend(self.buses.iter().flat_map(|bus| bus.shown.clone()));
    }

    /// After it. Those of devices that have left the host are forgotten.
    pub(crate) fn share_out_serials(&mut self, former_sites: &[FormerSite]) {
        for Bus { config, serials, shown, .. } in &mut self.buses {
            let states =
                config.site.devices.iter().filter_map(|device| self.former_shown.remove_entry(&device.id));
            let has_other_states = std::mem::replace(shown, states.collect()) != *shown;
            let known = config.site.devices.iter().filter_map(|device| {
                let former = self.former_serials.0.remove(&device.id);
                Some((device.id, serials.0.get(&device.id).cloned().or(former)?))
            });
            let known = Serials(known.collect());
            if std::mem::replace(serials, known) != *serials || has_other_states {
                self.unsaved_serials.insert(config.site.bus);
            }
        }
        let switched_out = BTreeSet::from_iter(former_sites.iter().flat_map(|one| one.site.equipment()));
        self.former_serials.0.retain(|device, _| switched_out.contains(device));
        self.former_shown.retain(|device, _| switched_out.contains(device));
    }

    pub(crate) fn save_serials(&mut self, now: Instant, out: &mut Vec<Output>) {
        for bus in std::mem::take(&mut self.unsaved_serials) {
            let Some(place) = self.place_of(bus) else { continue };
            let Bus { serials, shown, .. } = &self.buses[place];
            self.disk.write(bus, Slot::Serials, serials.seal(shown, bus).into(), now, out);
            self.copy_serials(place, now);
        }
    }

    pub(crate) fn copy_serials(&mut self, place: usize, now: Instant) {
        let Bus { config, serials, shown, .. } = &self.buses[place];
        if !serials.0.is_empty() || shown.values().any(|&states| states != ShownStates::default()) {
            self.copy(place, Slot::Serials, &serials.seal(shown, config.site.bus), now);
        }
    }

    /// Takes the holder's record for the bus at `place`.
    pub(crate) fn store_serials(&mut self, place: usize, record: &[u8], now: Instant, out: &mut Vec<Output>) {
        let bus = self.bus_numbers[place];
        if let Some((serials, shown)) = Serials::open(bus, record) {
            (self.buses[place].serials, self.buses[place].shown) = (serials, shown);
            self.disk.write(bus, Slot::Serials, record.into(), now, out);
        }
    }
}
