//! With standbys: how a host starts and stops its controller as its machine gains and loses the lease.

use super::{HANDLING, Host};
use crate::engine::{EventQueue, Input};
use crate::log::{HostEvent, Outage};
use feederwide_controller::Slot;
use feederwide_faults::DiskDamage;
use feederwide_model::{Epoch, HostId, Instant};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// A host's place among those that can run its bus.
#[derive(Debug)]
pub(crate) struct Candidacy {
    pub shard: HostId,
    /// The actors of its machine. The first has the leases.
    pub machine: Range<u32>,
    /// All the actors of its bus. The first is on the home machine, and has the devices.
    pub candidates: Vec<u32>,
    /// Whether the bus has a neighbour in another shard.
    pub is_border: bool,
    pub lease: Option<Expiry>,
    /// Whether the last that this host put on record is that its controller runs.
    pub is_up_on_record: bool,
    /// What it last told its machine.
    pub is_settled: bool,
}

/// The true time at which a lease ends. A machine shares it with its hosts, which are always in the same region.
#[derive(Clone, Debug, Default)]
pub(crate) struct Expiry(Arc<AtomicU64>);

impl Expiry {
    pub fn set(&self, time: Instant) {
        self.0.store(time.as_micros(), Relaxed);
    }

    fn is_after(&self, now: Instant) -> bool {
        now.as_micros() < self.0.load(Relaxed)
    }
}

/// What a machine and its hosts tell each other, without delay.
#[derive(Debug)]
pub(crate) enum Notice {
    /// To a host: boot a controller.
    Start(Epoch, Expiry),
    /// To a host: its lease has ended.
    Stop,
    /// To a host: put the holder's record on the disk.
    Store(Slot, Vec<u8>),
    /// To the machine: copy this record to the other candidates.
    Copy { shard: HostId, key: feederwide_failover::RecordKey, record: Vec<u8>, is_urgent: bool },
    /// To the machine: one more of the shard's controllers is between sessions, or one fewer.
    Settled(HostId, bool),
    /// To the machine: a neighbour follows this epoch.
    Outbid(HostId, Epoch),
}

impl Host {
    /// Whether it is on its bus's home machine, as every host is without standbys.
    pub fn is_home(&self) -> bool {
        self.devices_actor() == self.place.actor
    }

    /// The actor that has the bus's devices.
    pub(super) fn devices_actor(&self) -> u32 {
        self.candidacy.as_ref().map_or(self.place.actor, |candidacy| candidacy.candidates[0])
    }

    /// The time between a standby and the devices, which it reaches over the network.
    pub(super) fn remote_delay(&self) -> Duration {
        self.place.links.min_delay() + HANDLING
    }

    pub(super) fn take_notice(&mut self, notice: Notice, now: Instant, queue: &mut EventQueue) {
        match notice {
            _ if self.faults.now.dead => {}
            Notice::Start(epoch, expiry) => self.start(epoch, expiry, now, queue),
            Notice::Store(slot, record) if !self.faults.now.disk_full => self.disk.put(slot, record),
            Notice::Store(..) | Notice::Stop => {}
            Notice::Copy { .. } | Notice::Settled(..) | Notice::Outbid(..) => {
                unreachable!("these are for a machine")
            }
        }
    }

    fn start(&mut self, epoch: Epoch, expiry: Expiry, now: Instant, queue: &mut EventQueue) {
        self.follow_lease(now, queue);
        let Some(candidacy) = self.candidacy.as_mut().filter(|_| expiry.is_after(now)) else { return };
        (candidacy.lease, candidacy.is_up_on_record, candidacy.is_settled) = (Some(expiry), true, false);
        let (shard, host) = (candidacy.shard, self.config.host);
        self.log(now, HostEvent::LeaseGained { shard, host }, queue);
        self.config.epoch = epoch;
        self.boot(now, queue);
        for (slot, record) in self.disk.contents() {
            self.copy(slot, &record, now, queue);
        }
    }

    /// Stops the controller if its lease is over, and puts on record whether it runs.
    pub(super) fn follow_lease(&mut self, now: Instant, queue: &mut EventQueue) {
        let Some(candidacy) = &mut self.candidacy else { return };
        let has_ended = candidacy.lease.take_if(|expiry| !expiry.is_after(now)).is_some();
        let is_up = self.controller.is_some() && !has_ended && !self.faults.now.paused;
        if std::mem::replace(&mut candidacy.is_up_on_record, is_up) != is_up {
            let down = HostEvent::Down(self.faults.now.outage().unwrap_or(Outage::Lease));
            self.log(now, if is_up { HostEvent::Up(Outage::Pause) } else { down }, queue);
        }
        if has_ended && self.controller.is_some() {
            self.kill(DiskDamage::Intact);
        }
    }

    /// Has the machine copy a record that the controller is saving.
    pub(super) fn copy(&mut self, slot: Slot, record: &[u8], now: Instant, queue: &mut EventQueue) {
        let Some((candidacy, controller)) = self.candidacy.as_ref().zip(self.controller.as_ref()) else {
            return;
        };
        let (key, record) = ((self.config.site.bus, slot.0), controller.standby_copy(slot, record));
        let copy = Notice::Copy { shard: candidacy.shard, key, record, is_urgent: candidacy.is_border };
        self.origin.post(now, candidacy.machine.start, Input::Notice(Box::new(copy)), queue);
    }

    /// Tells the machine what it needs to know after a poll of the controller.
    pub(super) fn brief_machine(&mut self, now: Instant, queue: &mut EventQueue) {
        let is_home = self.is_home();
        let Some((candidacy, controller)) = self.candidacy.as_mut().zip(self.controller.as_ref()) else {
            return;
        };
        let is_settled = !is_home && controller.is_settled(self.clock.read(now));
        let has_changed = std::mem::replace(&mut candidacy.is_settled, is_settled) != is_settled;
        let settled = has_changed.then_some(Notice::Settled(candidacy.shard, is_settled));
        let outbid = controller.rival().map(|rival| Notice::Outbid(candidacy.shard, rival));
        for notice in settled.into_iter().chain(outbid) {
            self.origin.post(now, candidacy.machine.start, Input::Notice(Box::new(notice)), queue);
        }
    }
}
