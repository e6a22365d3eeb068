//! Keeping each device's record across restarts, reloads and takeovers.
//!
//! A record belongs to the device, and moves with it among the host's buses. On the disk, each bus has those of its own.

use crate::bus::Bus;
use crate::cap_ages::RecalledCap;
use crate::{BusConfig, FormerSite, Host, Now, Output, Record, Tap};
use feederwide_controller::{Records, Slot};
use feederwide_model::{BusId, DeviceId, Fingerprint, Instant, SessionId, Site, UnixTime};
use feederwide_supervisor::{DeviceRecord, Supervisor};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// By device, also of those that are switched out.
pub(crate) type DeviceRecords = BTreeMap<DeviceId, DeviceRecord>;

/// The last that was written of one bus's devices.
#[derive(Default)]
pub(crate) struct SavedDevices {
    records: DeviceRecords,
    /// The number of that write, until it is durable.
    pending: Option<u64>,
}

impl SavedDevices {
    /// Nothing, if the record is missing or damaged.
    pub fn open(bus: BusId, record: Option<&Record>) -> Self {
        let records = record.and_then(|record| Records::of_bus(bus).open(Slot::Devices, record));
        Self { records: records.unwrap_or_default(), pending: None }
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    pub fn records(&self) -> DeviceRecords {
        self.records.clone()
    }
}

fn share_of(site: &Site, all: &DeviceRecords) -> DeviceRecords {
    site.equipment().filter_map(|id| Some((id, all.get(&id)?.clone()))).collect()
}

/// Tells a bus's site from any other that it has had, and from the same before a change that has been undone.
pub(crate) fn edition_of(config: &BusConfig) -> Fingerprint {
    Fingerprint::of(&config.site).plus(Fingerprint(config.revision))
}

/// The signs of when a bus's devices were last visited.
#[derive(Clone, Copy)]
pub(crate) struct Visited {
    /// When a supervisor of this process was last polled.
    pub polled_at: Option<Instant>,
    /// The last session that any holder has applied.
    pub applied: SessionId,
}

impl Visited {
    /// When `record` was last known to be kept up. A disk from before the bus's last change, which is its `revision`,
    /// cannot tell which caps the devices have been given meanwhile.
    fn stamp_of(self, record: &DeviceRecord, revision: u64) -> Option<UnixTime> {
        let time_of = |unix_ms: u64| UnixTime::from_micros((unix_ms as i64).saturating_mul(1000));
        record.saved_at.max(Some(time_of(self.applied.issued_ms()))).filter(|&at| at >= time_of(revision))
    }

    /// For how long a record with this `stamp` may have been out of date.
    pub fn age_of(self, stamp: Option<UnixTime>, now: Now) -> Duration {
        let ages = [stamp.map(|at| now.wall - at), self.polled_at.map(|at| now.instant - at)];
        ages.into_iter().flatten().min().unwrap_or(Duration::MAX)
    }
}

/// Gives a new supervisor the records of its devices.
pub(crate) fn recall(
    supervisor: &mut Supervisor,
    config: &BusConfig,
    all: &DeviceRecords,
    visited: Visited,
    now: Now,
) -> Vec<RecalledCap> {
    let mut caps = Vec::new();
    for (position, id) in config.site.equipment().enumerate() {
        let named = config.serials.get(&id);
        let is_of_it = |record: &&DeviceRecord| {
            config.site.devices.get(position).is_none_or(|it| record.is_of(it, named))
        };
        let Some(mut record) = all.get(&id).filter(is_of_it).cloned() else { continue };
        record.keeps_no_other_curve &= record.site == edition_of(config);
        let stamp = visited.stamp_of(&record, config.revision);
        let age = visited.age_of(stamp, now);
        let aged = (age, now.instant);
        caps.extend(record.cap_mw.map(|_| RecalledCap { device: id, position, visited, stamp, aged }));
        supervisor.recall(position, record, now.instant);
        // The settings cannot show that one without a serial has been replaced by another.
        supervisor.age_recalled_cap(
            position,
            if named.is_some_and(String::is_empty) { Duration::MAX } else { age },
        );
    }
    caps
}

impl<T: Tap> Host<T> {
    /// The serial number that a device must give, unless the settings name one.
    pub fn serial_of(&self, device: DeviceId) -> Option<&str> {
        self.devices.get(&device)?.serial.as_deref()
    }

    /// All that it knows of its devices.
    pub fn device_records(&self) -> &BTreeMap<DeviceId, DeviceRecord> {
        &self.devices
    }

    /// What its driver has last noted of a device.
    pub fn memo_of(&self, device: DeviceId) -> Option<&[u8]> {
        self.devices.get(&device)?.memo.as_deref()
    }

    /// Whether the records of a bus's devices have turned out to come from an old disk. Standbys would have given it newer ones.
    pub fn is_record_old(&self, bus: BusId) -> bool {
        self.place_of(bus).map(|place| &self.buses[place]).is_some_and(|bus| {
            self.shards[bus.shard].guard != crate::shard::Guard::Standbys
                && bus.running.as_ref().is_some_and(|running| running.controller.has_old_disk())
        })
    }

    /// Whether its record of a device is on the disk as it stands.
    pub fn is_record_durable(&self, device: DeviceId) -> bool {
        let mut saving = self.saving_devices.iter().filter_map(|&bus| self.place_of(bus));
        !saving.any(|place| self.buses[place].saved_devices.records.contains_key(&device))
    }

    /// After a reload: forgets the devices that have left the host, and saves the others with the buses that have them now.
    pub(crate) fn share_out_devices(
        &mut self,
        former_sites: &[FormerSite],
        now: Instant,
        out: &mut Vec<Output>,
    ) {
        let sites =
            self.buses.iter().map(|bus| &bus.config.site).chain(former_sites.iter().map(|one| &one.site));
        let kept = BTreeSet::from_iter(sites.flat_map(Site::equipment));
        self.devices.retain(|device, _| kept.contains(device));
        for place in 0..self.buses.len() {
            let bus = &self.buses[place];
            if share_of(&bus.config.site, &self.devices) != bus.saved_devices.records {
                self.save_devices(place, now, out);
            }
        }
    }

    pub(crate) fn save_devices(&mut self, place: usize, now: Instant, out: &mut Vec<Output>) {
        let bus = &mut self.buses[place];
        let (number, records) = (bus.config.site.bus, share_of(&bus.config.site, &self.devices));
        let record = Records::of_bus(number).seal(Slot::Devices, &records);
        let pending = Some(self.disk.write(number, Slot::Devices, record.into(), now, out));
        if std::mem::replace(&mut bus.saved_devices, SavedDevices { records, pending }).pending.is_none() {
            self.saving_devices.push(number);
        }
        self.copy_devices(place, now);
    }

    /// This many of the host's writes are durable.
    pub(crate) fn note_devices_saved(&mut self, writes: u64) {
        for number in std::mem::take(&mut self.saving_devices) {
            let Some(place) = self.place_of(number) else { continue };
            let Bus { saved_devices, config, .. } = &mut self.buses[place];
            if saved_devices.pending.take_if(|pending| *pending <= writes).is_none() {
                self.saving_devices.extend(saved_devices.pending.map(|_| number));
            } else if !config.site.steppers().is_empty() {
                self.tell_supervisor(place, Supervisor::on_saved);
            }
        }
    }

    pub(crate) fn copy_devices(&mut self, place: usize, now: Instant) {
        let Bus { config, saved_devices: SavedDevices { records, .. }, .. } = &self.buses[place];
        if !records.is_empty() {
            self.copy(
                place,
                Slot::Devices,
                &Records::of_bus(config.site.bus).seal(Slot::Devices, records),
                now,
            );
        }
    }

    /// Takes the holder's copy for the bus at `place`.
    pub(crate) fn store_devices(
        &mut self,
        place: usize,
        record: &Record,
        now: Instant,
        out: &mut Vec<Output>,
    ) {
        let Bus { config, supervising, running, .. } = &self.buses[place];
        // It is a former holder's, and this host's supervisor knows better by now.
        if supervising.is_some() && running.is_some() {
            return;
        }
        let copied = SavedDevices::open(config.site.bus, Some(record)).records;
        for (device, mut record) in share_of(&config.site, &copied) {
            if let Some(own) = self.devices.get(&device) {
                record.keep_newer_memo_of(own);
                // A cap has made this host doubt that hand-back, and the copy is from before.
                record.is_handed_back &= own.is_handed_back || own.saved_at < record.saved_at;
            }
            self.put_device(device, record);
        }
        self.buses[place].recalled_caps.clear();
        self.save_devices(place, now, out);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_model::{Capability, Device, DeviceKind, DeviceTiming, HostId};

    const MINUTE: Duration = Duration::from_secs(60);

    /// Whether a controller is told a battery's cap and its limits, when the record has been through a disk and this `change`.
    fn recalled(age: Duration, change: impl FnOnce(&mut BusConfig)) -> [bool; 2] {
        let (id, bus, now) = (DeviceId(7), BusId(1), Instant::default());
        let limits = Capability { p_min: -0.005, ..Capability::default() };
        let mut record = DeviceRecord::default();
        (record.make, record.serial) = (Some((DeviceKind::Battery, 0.04)), Some("SN-7".into()));
        (record.cap_mw, record.cap_age_s, record.limits) = (Some(0.008), 120, Some(limits));
        let sealed = Records::of_bus(bus).seal(Slot::Devices, &DeviceRecords::from([(id, record)]));
        let mut config = BusConfig {
            referral: None,
            site: Site { devices: vec![Device::new(id, DeviceKind::Battery, 0.04)], ..Site::new(bus) },
            revision: 0,
            keys: Vec::new(),
            home: HostId(0),
            shrunk_at: None,
            moved_in: BTreeMap::new(),
            earlier_timing: DeviceTiming::NONE,
            serials: BTreeMap::new(),
            planning: None,
        };
        change(&mut config);
        let wall = UnixTime::from_micros(age.as_micros() as i64);
        let (visited, at) = (Visited { polled_at: None, applied: SessionId(0) }, Now { instant: now, wall });
        let mut supervisor = Supervisor::new(&config.site.devices, &[], DeviceTiming::default(), now);
        recall(&mut supervisor, &config, &SavedDevices::open(bus, Some(&sealed.into())).records, visited, at);
        let facts = supervisor.facts().last().unwrap();
        [facts.cap_mw == Some(0.008), facts.limits == limits]
    }

    #[test]
    fn a_record_outlasts_a_change_of_its_bus_unless_the_device_is_replaced() {
        let other = Device::new(DeviceId(999), DeviceKind::Battery, 0.04);
        assert_eq!(recalled(MINUTE, |config| config.site.v_max_pu += 0.001), [true; 2]);
        assert_eq!(recalled(MINUTE, |config| config.site.devices.insert(0, other)), [true; 2]);
        assert_eq!(
            recalled(MINUTE, |config| config.serials = [(DeviceId(7), "SN-7".into())].into()),
            [true; 2]
        );
        assert_eq!(
            recalled(MINUTE, |config| config.serials = [(DeviceId(7), "SN-8".into())].into()),
            [false; 2]
        );
        assert_eq!(recalled(MINUTE, |config| config.site.devices[0].s_max_mva *= 2.0), [false; 2]);
    }

    /// The disk is from before a change of the cap and its undoing.
    #[test]
    fn a_saved_cap_is_not_believed_after_a_later_revision() {
        assert_eq!(recalled(MINUTE, |config| config.revision = 1), [false, true]);
    }

    #[test]
    fn a_cap_is_forgotten_a_quarter_of_an_hour_after_it_was_read() {
        assert_eq!([12, 13].map(|minutes| recalled(minutes * MINUTE, |_| {})), [[true; 2], [false, true]]);
    }
}
