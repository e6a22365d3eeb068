//! How long ago a silent device's cap was read, if only a record from the disk tells.
//!
//! That is the difference of two readings of the host's wall clock, either of which may be wrong. So both are held against the
//! tree's time as soon as that is known: the record's stamp when it is saved, and its age before the bus votes on it.

use crate::device_records::Visited;
use crate::schedule::Task;
use crate::{Host, Now, Output, Tap};
use feederwide_model::timings::{CLOCK_ERROR, HORIZON};
use feederwide_model::{DeviceId, Instant, UnixTime};
use std::time::Duration;

/// A cap that has been taken from a record, and that no supervisor has read since.
#[derive(Clone, Copy)]
pub(crate) struct RecalledCap {
    pub device: DeviceId,
    pub position: usize,
    pub visited: Visited,
    /// The last time at which the record is known to have been kept up.
    pub stamp: Option<UnixTime>,
    /// What it has been aged by, and when.
    pub aged: (Duration, Instant),
}

impl RecalledCap {
    /// Returns by how much it has been aged too little, if that is more than clocks differ by.
    fn catch_up(&mut self, now: Now) -> Option<Duration> {
        let stamp = self.stamp.filter(|&stamp| stamp - now.wall <= HORIZON);
        let (age, (before, at)) = (self.visited.age_of(stamp, now), self.aged);
        let missing = age.saturating_sub(before.saturating_add(now.instant - at));
        (missing > CLOCK_ERROR).then(|| {
            self.aged = (age, now.instant);
            missing
        })
    }

    /// The same for a new supervisor. One of an `earlier` may not have had the tree's time yet, so its polls date nothing.
    pub fn after(self, earlier: &[Self]) -> Self {
        let same = earlier.iter().find(|earlier| earlier.device == self.device);
        same.map_or(self, |&earlier| Self { position: self.position, ..earlier })
    }
}

impl<T: Tap> Host<T> {
    fn tree_time(&self, place: usize, now: Instant) -> Option<UnixTime> {
        self.buses[place].running.as_ref()?.controller.agreed_time(now)
    }

    /// For a record of the bus at `place` that is saved now.
    pub(crate) fn stamp(&mut self, place: usize, now: Instant) -> UnixTime {
        let time = self.tree_time(place, now);
        self.buses[place].has_unchecked_stamp |= time.is_none();
        time.filter(|&time| time < self.last_step.wall).unwrap_or(self.last_step.wall)
    }

    /// Before the controller at `place` is polled.
    pub(crate) fn review_cap_ages(&mut self, place: usize, now: Instant, out: &mut Vec<Output>) {
        let bus = &self.buses[place];
        let is_due = bus.has_unchecked_stamp || !bus.recalled_caps.is_empty();
        let Some(wall) = is_due.then(|| self.tree_time(place, now)).flatten() else { return };
        let (bus, mut has_aged) = (&mut self.buses[place], false);
        if let Some(own) = &mut bus.supervising {
            for cap in &mut bus.recalled_caps {
                let Some(missing) = cap.catch_up(Now { instant: now, wall }) else { continue };
                own.supervisor.age_recalled_cap(cap.position, missing);
                has_aged = true;
            }
        }
        if has_aged {
            self.schedule.mark(Task::Supervisor(place));
            self.poll_supervisor(place, now, out);
        }
        if std::mem::take(&mut self.buses[place].has_unchecked_stamp) {
            self.take_stamps_back(place, wall, now, out);
        }
    }

    /// None of the bus's records was saved after this `time`.
    fn take_stamps_back(&mut self, place: usize, time: UnixTime, now: Instant, out: &mut Vec<Output>) {
        let mut must_save = false;
        for device in self.buses[place].config.site.equipment() {
            let stamp = self.devices.get_mut(&device).and_then(|record| record.saved_at.as_mut());
            if let Some(stamp) = stamp.filter(|stamp| **stamp - time > CLOCK_ERROR) {
                (*stamp, must_save) = (time, true);
            }
        }
        if must_save {
            self.save_devices(place, now, out);
        }
    }
}
