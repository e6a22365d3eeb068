//! Starting a shard's controllers, a few in each step, so that no size of shard costs a lease or a device's renewal.
//!
//! All are booted, and then their saved records are copied. None is polled before that is done, so the copies leave
//! before a saved vote is offered again.

use crate::bus::Incarnation;
use crate::review::CHECK_INTERVAL;
use crate::schedule::Task;
use crate::shard::Guard;
use crate::{Host, Now, Tap};
use feederwide_model::Instant;

/// A step begins nothing more once it has read or copied so many records.
const RECORDS_PER_STEP: usize = 2048;

/// Setting a controller up takes about as long as reading so many.
const RECORDS_PER_BOOT: usize = 8;

/// What comes next, by its index among the shard's buses.
#[derive(Clone, Copy)]
pub(crate) enum Starting {
    Booting(usize),
    Copying(usize),
}

impl<T: Tap> Host<T> {
    /// Starts the supervisors that are missing, and the first of the controllers.
    pub(crate) fn begin_starts(&mut self, now: Now) {
        if !std::mem::take(&mut self.has_boots_pending) {
            return;
        }
        for index in 0..self.shards.len() {
            if self.shards[index].starting.is_some() {
                self.has_boots_pending = true;
                continue;
            }
            if self.shards[index].epoch().is_some() {
                self.shards[index]
                    .places
                    .clone()
                    .into_iter()
                    .for_each(|place| self.supervise_if_due(place, now));
                self.shards[index].starting = Some(Starting::Booting(0));
                self.start_some(index, now);
            }
        }
    }

    /// Takes a further step, and after the last has the polls made up for that have been passed over.
    pub(crate) fn go_on_starting(&mut self, index: usize, now: Now) {
        self.start_some(index, now);
        if self.shards[index].starting.is_none() {
            self.shards[index].places.iter().for_each(|&place| self.schedule.mark(Task::Controller(place)));
            (0..self.blocks.len()).for_each(|block| self.schedule.mark(Task::Block(block)));
            self.review_due = now.instant;
        }
    }

    pub(crate) fn is_starting(&self, place: usize) -> bool {
        self.shards[self.buses[place].shard].starting.is_some()
    }

    fn start_some(&mut self, index: usize, now: Now) {
        let mut records = 0;
        while let Some(stage) = self.shards[index].starting {
            if records >= RECORDS_PER_STEP {
                return self.schedule.mark(Task::Start(index));
            }
            let (Starting::Booting(at) | Starting::Copying(at)) = stage;
            self.shards[index].starting = match (stage, self.shards[index].places.get(at).copied()) {
                (Starting::Booting(_), Some(place)) => {
                    records += self.boot_if_due(place, now);
                    Some(Starting::Booting(at + 1))
                }
                (Starting::Booting(_), None) => Some(Starting::Copying(0)),
                (Starting::Copying(_), Some(place)) => {
                    let copied = self.copy_next_saved(place, now.instant);
                    records += copied.unwrap_or(0);
                    Some(Starting::Copying(at + usize::from(copied.is_none())))
                }
                (Starting::Copying(_), None) => None,
            };
        }
    }

    /// Returns how many records that has taken, unless none was left.
    fn copy_next_saved(&mut self, place: usize, now: Instant) -> Option<usize> {
        let bus = &mut self.buses[place];
        let slot = bus.running.as_mut()?.uncopied.pop_first()?;
        let record = bus.records.newest(slot).cloned();
        Some(1 + record.map_or(0, |record| self.copy(place, slot, &record, now)))
    }

    fn supervise_if_due(&mut self, place: usize, now: Now) {
        let bus = &mut self.buses[place];
        let Some(epoch) = self.shards[bus.shard].epoch().filter(|_| bus.running.is_none()) else { return };
        bus.since.get_or_insert(now.instant);
        bus.supervise(&self.settings, epoch, &self.devices, now);
        if self.failover.lacks_driver_of(bus.config.home, now.instant) {
            bus.wait_without_driver(
                self.failover.others_device_timing(bus.config.home, now.instant),
                epoch,
                now.instant,
            );
        }
        self.schedule.mark(Task::Supervisor(place));
    }

    /// A controller starts from durable records only, so it waits for those that are pending. Its supervisor keeps the devices
    /// up meanwhile. Without standbys nobody else could report for it, so it waits only for votes and outcomes, and
    /// not for a disk that has stalled.
    ///
    /// Returns the work that it has taken, in records.
    fn boot_if_due(&mut self, place: usize, now: Now) -> usize {
        let bus = &mut self.buses[place];
        let is_due = bus.running.is_none() && bus.since.is_some();
        let Some(epoch) = self.shards[bus.shard].epoch().filter(|_| is_due) else { return 0 };
        let must_wait = match self.shards[bus.shard].guard {
            Guard::Standbys => bus.records.has_pending(),
            Guard::Witnesses | Guard::Nobody => {
                bus.records.has_pending_agreement() && self.disk.works(now.instant)
            }
        };
        if must_wait {
            self.review_due = self.review_due.min(now.instant + CHECK_INTERVAL);
            self.has_boots_pending = true;
            self.disconnect(place, now.instant);
            return 0;
        }
        let (shard, mut same_shard) = (bus.shard, bus.config.site.neighbours.clone());
        same_shard.retain(|&other| self.is_in_shard(other, shard));
        let incarnation = Incarnation { host: self.number, epoch, entropy: self.entropy.draw(), same_shard };
        let bus = &mut self.buses[place];
        bus.boot(&self.settings, incarnation, now, &mut self.tap);
        self.schedule.mark(Task::Controller(place));
        if let Some(running) = bus.running.as_mut().filter(|_| self.shards[shard].guard == Guard::Standbys) {
            running.uncopied = running.controller.slots_for_standbys().collect();
        }
        let records = RECORDS_PER_BOOT + bus.records.durable().len();
        self.copy_orders(place, now.instant);
        self.copy_devices(place, now.instant);
        self.connect(place, now.instant);
        records
    }
}
