//! One bus that a host can run: its records, and its controller and supervisor while they run.

use crate::cap_ages::RecalledCap;
use crate::device_records::{DeviceRecords, SavedDevices, Visited, recall};
use crate::doubt::Doubts;
use crate::holdover::Unreported;
use crate::inbox::Inbox;
use crate::records::Records;
use crate::{BusConfig, Now, Record, Settings, Tap};
use feederwide_controller::{Controller, Followed, Slot, commit_revision, last_applied};
use feederwide_model::{BusId, DeviceTiming, Epoch, HostId, Instant, SessionId};
use feederwide_supervisor::Supervisor;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub(crate) struct Bus {
    pub config: BusConfig,
    /// The index of its shard among the host's.
    pub shard: usize,
    /// The index of its component among that shard's.
    pub component: usize,
    /// The index of its block among the host's, if it is in one.
    pub block: Option<usize>,
    /// By port: the place and the port at the other end, if the link is direct.
    pub direct: Box<[Option<(usize, feederwide_model::Port)>]>,
    pub records: Records,
    pub inbox: Inbox,
    pub followed: Followed,
    pub saved_devices: SavedDevices,
    /// Whether those may have a stamp that is ahead of the tree's time.
    pub has_unchecked_stamp: bool,
    pub recalled_caps: Vec<RecalledCap>,
    pub unreported: Unreported,
    /// Since when it has been this host's to run. After a reload, its predecessor acted until then under the same lease.
    pub since: Option<Instant>,
    pub running: Option<Running>,
    /// A bus without devices has none, and nor has a host that only advises.
    pub supervising: Option<Supervising>,
    /// The supervisor that has held over until this host regained the lease, until the next one starts.
    pub held_over: Option<Supervisor>,
    /// Whether the supervisor that a reload has just stopped had shut out all former holders.
    pub was_sole_holder: bool,
    /// Whether a reload has given it a new neighbour as it applied a session, and it has not caught up since. Its setpoints are then
    /// surely for the former network, and that neighbour's host may get power only once they have gone.
    /// Likewise if it has been given another bus's device, since that bus waits only for the timer.
    pub must_let_lapse: bool,
    /// Whether a reload has stopped its controller for a later revision of its site, and the next has yet to be told.
    pub has_new_site: bool,
    /// The [`Controller::legacy`] of the holder that has handed its shard over, until a controller has been told.
    pub inherited: Option<SessionId>,
    /// The timings that the host last drove devices with, before a reload.
    pub former_timing: Option<DeviceTiming>,
    /// The [`Supervisor::found_revert`] of its last supervisor, and when that was last polled.
    pub found: (Duration, Instant),
}

/// One incarnation of a bus's controller.
pub(crate) struct Running {
    pub controller: Box<Controller>,
    pub epoch: Epoch,
    pub is_caught_up: bool,
    /// Whether a neighbour has restarted since then, and may have forgotten a second copy that this host knows of. Nothing
    /// tells what that copy has done, so this one must not answer as a survivor.
    pub must_start_anew: bool,
    pub doubts: Doubts,
    /// The slots that it has booted from, and that have yet to be copied.
    pub uncopied: BTreeSet<Slot>,
}

/// One incarnation of a bus's supervisor.
pub(crate) struct Supervising {
    pub supervisor: Supervisor,
    pub epoch: Epoch,
}

impl Bus {
    pub fn new(config: BusConfig, mut records: BTreeMap<Slot, Record>) -> Self {
        let inbox = Inbox::open(config.site.bus, &mut records);
        let followed =
            records.remove(&Slot::Followed).and_then(|record| Followed::open(config.site.bus, &record));
        let saved_devices = SavedDevices::open(config.site.bus, records.remove(&Slot::Devices).as_ref());
        Self {
            config,
            saved_devices,
            has_unchecked_stamp: true,
            recalled_caps: Vec::new(),
            followed: followed.unwrap_or_default(),
            records: Records::new(records),
            inbox,
            unreported: Unreported::default(),
            shard: 0,
            component: 0,
            block: None,
            direct: Box::default(),
            supervising: None,
            held_over: None,
            was_sole_holder: false,
            must_let_lapse: false,
            has_new_site: false,
            inherited: None,
            former_timing: None,
            found: Default::default(),
            since: None,
            running: None,
        }
    }

    /// Drops its controller and its supervisor, which leaves the devices as they are.
    pub fn stop(&mut self) {
        self.stop_controller();
        (self.supervising, self.held_over, self.was_sole_holder) = (None, None, false);
    }

    pub fn stop_controller(&mut self) {
        (self.since, self.running) = (None, None);
        self.records.drop_tickets();
    }

    /// The longest timer that its supervisors have found in a device, unless that has long run out since the last one.
    pub fn found_revert(&self, now: Instant) -> Duration {
        let (revert, polled_at) = self.found;
        if !revert.is_zero() && now < polled_at + revert + revert { revert } else { Duration::ZERO }
    }

    /// Starts a supervisor, if it needs one and has none.
    pub fn supervise(
        &mut self,
        settings: &Settings,
        epoch: Epoch,
        devices: &DeviceRecords,
        Now { instant: now, wall }: Now,
    ) {
        let site = &self.config.site;
        let commit = self.records.durable().get(&Slot::Commit).map(|record| &record[..]);
        let has_lost_device =
            self.inbox.held.tell_of_removed_device(site, self.config.shrunk_at, commit, wall);
        let is_needed = self.supervising.is_none() && (has_lost_device || site.equipment().next().is_some());
        // A host needs no driver once its last device is gone, but must still wait for that one's timer, or a removed neighbour's.
        let former_timing = site.equipment().next().is_none().then(|| self.former_timing.unwrap_or_default());
        if let Some(timing) = settings.devices.or(former_timing).filter(|_| is_needed) {
            let mut supervisor = Supervisor::new(&site.devices, site.steppers(), timing, now);
            supervisor.allow_by_case(site);
            self.held_over.take().into_iter().for_each(|earlier| supervisor.follow(earlier, now));
            if has_lost_device {
                supervisor.wait_for_removed(
                    self.was_sole_holder,
                    timing.max(self.config.earlier_timing),
                    now,
                );
            }
            supervisor.recall_revert(self.found_revert(now));
            let (applied, revision) = last_applied(site.bus, commit);
            let polled_at = Some(self.found.1).filter(|&at| at != Instant::default());
            let visited = Visited { polled_at, applied };
            let recalled =
                recall(&mut supervisor, &self.config, devices, visited, Now { instant: now, wall });
            self.recalled_caps = recalled.into_iter().map(|cap| cap.after(&self.recalled_caps)).collect();
            for (position, device) in site.devices.iter().enumerate() {
                let moved_in = self.config.moved_in.get(&device.id);
                if moved_in.is_some_and(|&it| it > revision || applied == SessionId(0)) {
                    supervisor.set_moved(position, self.config.earlier_timing);
                }
            }
            // A host that is started into a move has had no reload to tell it of that.
            let known = commit_revision(site.bus, commit).map(|newest| newest.max(revision));
            self.must_let_lapse |= !self.running.as_ref().is_some_and(|running| running.is_caught_up)
                && known.is_some_and(|known| self.config.moved_in.values().any(|&it| it > known));
            self.supervising = Some(Supervising { supervisor, epoch });
        }
    }

    /// The positions of the moved devices that the newest commit shows their former hosts to have left.
    pub fn arrived_devices(&self) -> Vec<usize> {
        let (site, moved_in) = (&self.config.site, &self.config.moved_in);
        let commit = self.records.durable().get(&Slot::Commit).filter(|_| !moved_in.is_empty());
        let revision = commit_revision(site.bus, commit.map(|record| &record[..]));
        let has_arrived =
            |&at: &usize| moved_in.get(&site.devices[at].id).is_some_and(|&it| Some(it) <= revision);
        (0..site.devices.len()).filter(has_arrived).collect()
    }

    /// Its devices may hold its home's setpoints, and this host cannot release them. So it waits them out like removed ones.
    pub fn wait_without_driver(&mut self, timing: DeviceTiming, epoch: Epoch, now: Instant) {
        if self.supervising.is_none() && !self.config.site.devices.is_empty() {
            let mut supervisor = Supervisor::new(&[], &[], timing, now);
            supervisor.wait_for_undriven(&self.config.site.devices, timing, now);
            supervisor.recall_revert(self.found_revert(now));
            self.supervising = Some(Supervising { supervisor, epoch });
        }
    }

    /// Starts a controller from the records, and gives it the held forecasts.
    ///
    /// Any wait for the disk counts as uptime, just like a pause: no former incarnation can have voted during it.
    pub fn boot(&mut self, settings: &Settings, incarnation: Incarnation, now: Now, tap: &mut impl Tap) {
        let Incarnation { host, epoch, entropy, same_shard } = incarnation;
        let config = feederwide_controller::Config {
            site: self.config.site.clone(),
            revision: self.config.revision,
            method: settings.method,
            policy: settings.policy,
            keys: self.config.keys.clone(),
            speaks: settings.speaks,
            link_rate_bit_s: settings.link_rate_bit_s,
            epoch,
            host,
            same_shard,
            inner_links: settings.inner_links,
            is_advisory: settings.devices.is_none(),
        };
        let saved = self.records.durable().iter().map(|(&slot, record)| (slot, record.to_vec())).collect();
        let since = self.since.unwrap_or(now.instant);
        let mut controller =
            tap.boot(&self.config.site, saved, |saved| Controller::boot(config, saved, entropy, since));
        controller.set_planning_rows(self.config.planning.clone());
        controller.refuse_below(&self.followed);
        self.inherited.take().into_iter().for_each(|session| controller.inherit(session));
        if std::mem::take(&mut self.has_new_site) {
            controller.on_site_changed();
        }
        if let Some(Supervising { supervisor, .. }) =
            self.supervising.as_mut().filter(|_| settings.devices.is_some())
        {
            (0..)
                .zip(supervisor.facts())
                .for_each(|(position, facts)| controller.on_device(now.instant, position, facts));
            supervisor.probe();
        }
        controller.set_wall_clock(now.instant, settings.clock, now.wall);
        self.running = Some(Running {
            uncopied: BTreeSet::new(),
            controller: Box::new(controller),
            epoch,
            is_caught_up: false,
            must_start_anew: false,
            doubts: Doubts::default(),
        });
        self.give_held(settings, now, tap);
    }
}

/// What tells one controller of a bus from all others.
pub(crate) struct Incarnation {
    pub host: HostId,
    pub epoch: Epoch,
    pub entropy: [u8; 16],
    /// Its neighbours in the same shard.
    pub same_shard: Vec<BusId>,
}
