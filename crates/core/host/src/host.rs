//! A host's state, and its inputs.

use crate::block::Block;
use crate::bus::{Bus, Running};
use crate::capping::Cappings;
use crate::clocks::ClockWatch;
use crate::copies::Strays;
use crate::copying::is_stored_at_once;
use crate::device_records::{DeviceRecords, SavedDevices};
use crate::disk::Disk;
use crate::orders::Orders;
use crate::other_hosts::OtherHosts;
use crate::parting::Partings;
use crate::rest::Timetable;
use crate::schedule::{Schedule, Task};
use crate::shard::{Shard, clock_epoch};
use crate::uplink::Queue;
use crate::{Asker, BusConfig, Config, Now, Output, Record, Refusal, Settings, Tap};
use feederwide_controller::{
    Action, Address, Controller, FRAMING, Forecasts, LinkKeys, Origin, Slot, addressee, version_of,
};
use feederwide_failover::{Failover, sender_of};
use feederwide_model::{BusId, HostId, Instant, Measurement, Train};
use feederwide_supervisor::{Answer, Supervisor};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A poll goes over every port. So a bus lets datagrams gather for a millisecond for each so many of its neighbours.
const PORTS_PER_MILLISECOND: usize = 64;

/// One run of one machine's process.
///
/// After the boot, after any batch of inputs, and at the time of [`next_timer`](Self::next_timer), call
/// [`wake`](Self::wake), and then [`step`](Self::step) until it returns `false`.
pub struct Host<T = ()> {
    /// What looks into its controllers.
    pub tap: T,
    pub(crate) number: HostId,
    pub(crate) settings: Settings,
    pub(crate) own_key: LinkKeys,
    /// In the order of their numbers. A bus's *place* is its index here.
    pub(crate) buses: Vec<Bus>,
    /// Their numbers, apart from the rest so that a search stays in the cache.
    pub(crate) bus_numbers: Vec<BusId>,
    /// The forecasts that buses had yet to put on record when they left the bundle. Nobody else may have them. But for these,
    /// a bus that comes back is a new one: with its old records, it would doubt the last session that it had applied.
    pub(crate) unrecorded: BTreeMap<BusId, Forecasts>,
    pub(crate) shards: Vec<Shard>,
    pub(crate) blocks: Vec<Block>,
    /// By place: from when a bus in a block has use for a step.
    pub(crate) steps_wanted: Vec<Instant>,
    /// The places of the buses whose turn to vote is yet to come, last first.
    pub(crate) wave: Vec<usize>,
    pub(crate) clocks: ClockWatch,
    pub(crate) failover: Failover,
    pub(crate) disk: Disk,
    pub(crate) timetable: Timetable,
    pub(crate) strays: Strays,
    pub(crate) partings: Partings,
    /// The buses whose neighbours on other hosts have had new incarnations since the last review.
    pub(crate) newly_followed: BTreeSet<BusId>,
    pub(crate) orders: Orders,
    pub(crate) cappings: Cappings,
    pub(crate) devices: DeviceRecords,
    /// The buses that have a write of those pending.
    pub(crate) saving_devices: Vec<BusId>,
    /// What this process has last saved of other hosts, and the bus that has it.
    pub(crate) other_hosts: Option<(BusId, OtherHosts)>,
    pub(crate) schedule: Schedule,
    /// The places of the buses that may have writes pending.
    pub(crate) saving: Vec<usize>,
    /// When the leases and shards are next to be looked after.
    pub(crate) review_due: Instant,
    /// When the other hosts were last told of its buses and their devices.
    pub(crate) checked_at: Option<Instant>,
    /// Whether a shard may be running while one of its controllers is not.
    pub(crate) has_boots_pending: bool,
    /// Whether any controller of this process has.
    pub(crate) has_caught_up: bool,
    pub(crate) has_seen_second_copy: bool,
    pub(crate) booted_at: Instant,
    pub(crate) is_drained: bool,
    /// The clocks at the last step.
    pub(crate) last_step: Now,
    /// When there was last a sign of a pause: the wall clock leapt ahead of the monotonic one, or a second copy was first heard of.
    pub(crate) woke_at: Option<Instant>,
    /// Other hosts' datagrams, which leave with the next review.
    pub(crate) forwards: Vec<Output>,
    pub(crate) queue: Queue,
    pub(crate) entropy: Entropy,
    /// Room for a controller's actions, kept to save allocations.
    pub(crate) actions: Vec<Action>,
}

/// A stream of random bytes, stretched from a seed. The secrets of links and of hosts come from it, so two clones of a
/// running virtual machine share those.
pub(crate) struct Entropy(blake3::OutputReader);

impl Entropy {
    pub fn draw<const BYTES: usize>(&mut self) -> [u8; BYTES] {
        let mut bytes = [0; BYTES];
        self.0.fill(&mut bytes);
        bytes
    }
}

impl<T: Tap> Host<T> {
    /// Starts a process. `saved` is what the disk holds, and may be old or damaged. `seed` must be random.
    pub fn boot(
        config: Config,
        mut saved: BTreeMap<BusId, BTreeMap<Slot, Record>>,
        seed: [u8; 32],
        tap: T,
        now: Now,
        out: &mut Vec<Output>,
    ) -> Self {
        let mut entropy = Entropy(blake3::Hasher::new_keyed(&seed).finalize_xof());
        let other_hosts = Vec::from_iter(
            saved.iter_mut().filter_map(|(&bus, records)| Some((bus, records.remove(&Slot::Host)?))),
        );
        let orders = Orders::open(&mut saved);
        // A bus that has been switched out may have an older record of a device that has moved since.
        let numbers = BTreeSet::from_iter(config.buses.iter().map(|bus| bus.site.bus));
        let (own, former): (Vec<_>, Vec<_>) = saved.keys().partition(|bus| numbers.contains(bus));
        let open = |bus: &BusId| SavedDevices::open(*bus, saved[bus].get(&Slot::Devices)).records();
        let devices = former.into_iter().chain(own).flat_map(open).collect();
        let bus = |bus: &BusConfig| Bus::new(bus.clone(), saved.remove(&bus.site.bus).unwrap_or_default());
        let mut host = Self {
            tap,
            number: config.failover.host,
            settings: config.settings,
            own_key: config.own_key,
            buses: config.buses.iter().map(bus).collect(),
            bus_numbers: Vec::new(),
            unrecorded: BTreeMap::new(),
            shards: Vec::new(),
            blocks: Vec::new(),
            steps_wanted: Vec::new(),
            wave: Vec::new(),
            clocks: ClockWatch::new(now),
            failover: Failover::boot(config.failover.host, entropy.draw(), clock_epoch(now), now.instant),
            disk: Disk::default(),
            timetable: Timetable::default(),
            strays: Strays::default(),
            partings: Partings::new(now.instant),
            newly_followed: BTreeSet::new(),
            orders,
            cappings: Cappings::default(),
            devices,
            saving_devices: Vec::new(),
            other_hosts: None,
            schedule: Schedule::default(),
            saving: Vec::new(),
            review_due: now.instant,
            checked_at: None,
            has_boots_pending: false,
            has_caught_up: false,
            has_seen_second_copy: false,
            booted_at: now.instant,
            is_drained: false,
            last_step: now,
            woke_at: None,
            forwards: Vec::new(),
            queue: Queue::default(),
            entropy,
            actions: Vec::new(),
        };
        host.reload(config, now, out);
        host.recall_deposits();
        host.recall_order_time(now.instant);
        other_hosts.iter().for_each(|(bus, record)| host.recall_other_hosts(*bus, record, now.instant));
        host
    }

    /// Takes any bytes at all. Returns their origin if they are authentic, and no mere copy.
    pub fn on_datagram(&mut self, now: Instant, datagram: &[u8]) -> Result<Option<Origin>, Refusal> {
        if sender_of(datagram).is_some() {
            let is_of_devices = |(_, slot)| Slot::numbered(slot).is_some_and(is_stored_at_once);
            let forward = self.failover.on_datagram(datagram, is_of_devices, now);
            if let Some(onward) = forward.and_then(|forward| self.onward(forward)) {
                self.queue.uplink.on_sent(Train::single(datagram.len()).wire_bytes(), false, now);
                self.forwards.push(onward);
            }
            self.failover.take_echoes().for_each(|echo| self.queue.uplink.on_echo(echo, now));
            if !self.failover.is_undisturbed() || self.shards.iter().any(|it| !it.awaiting_lease.is_empty()) {
                self.review_due = now;
            }
            return Ok(self.failover.take_origin());
        }
        let Address { to, from } = addressee(datagram).ok_or(Refusal::Stray)?;
        if let Some((_, notice)) = self.partings.notices.get_mut(&Address { to: from, from: to }) {
            self.review_due = now;
            return Ok(notice.on_datagram(now, datagram));
        }
        let place = self.place_of(to).ok_or(Refusal::Stray)?;
        let deference = self.deference(place, from, now);
        let Bus { config, shard, running, .. } = &mut self.buses[place];
        let port = config.site.neighbours.iter().position(|&other| other == from).ok_or(Refusal::Stray)?;
        if version_of(datagram) != Some(FRAMING) {
            return Err(Refusal::OtherVersion);
        }
        let mut origin = None;
        if let Some(Running { controller, is_caught_up, .. }) =
            running.as_mut().filter(|_| self.shards[*shard].may_act(now))
        {
            controller.set_deference(port, deference);
            let has_restarted = controller.on_datagram(now, port, datagram);
            origin = controller.take_origin(port);
            // Even a controller that has only just booted may have a successor, but its own shard cannot have heard that.
            let (is_caught_up, shard) = (*is_caught_up, *shard);
            self.tap.given_datagram(&config.site, controller, port);
            // Most datagrams of a train are copies, which change nothing.
            if origin.is_some() {
                let wait_ms = (config.site.neighbours.len() / PORTS_PER_MILLISECOND) as u64;
                self.schedule.mark_within(Task::Controller(place), Duration::from_millis(wait_ms), now);
            }
            if controller.take_clock_jump() && !self.is_in_shard(from, shard) {
                self.share_clock_jump(place, now);
            }
            if has_restarted && (is_caught_up || !self.is_in_shard(from, shard)) {
                self.doubt_lease(place, port, now);
                self.note_incarnation(place, port, now);
            }
        }
        Ok(origin)
    }

    /// The other buses have timed their neighbours' clocks by the same clock. One whose neighbour is down would never
    /// find that out, and would pass on a false reading of that neighbour's clock.
    fn share_clock_jump(&mut self, seen_at: usize, now: Instant) {
        for place in (0..self.buses.len()).filter(|&place| place != seen_at) {
            self.tell_controller(place, |controller| controller.on_clock_jump(now));
        }
    }

    /// This many of the writes since the boot are durable.
    pub fn on_synced(&mut self, now: Instant, writes: u64) {
        self.disk.on_synced(writes, now);
        self.note_devices_saved(writes);
        self.saving.retain(|&place| {
            let Bus { records, running, .. } = &mut self.buses[place];
            records.on_synced(writes, |ticket| {
                let running = running.as_mut().expect("tickets are dropped with their controller");
                running.controller.on_done(ticket);
                self.schedule.mark(Task::Controller(place));
            });
            records.has_pending()
        });
        if self.has_boots_pending {
            self.review_due = now;
        }
    }

    /// Takes a device's answer to a request. One for a supervisor that has stopped since is dropped.
    pub fn on_answer(&mut self, asker: Asker, mut answer: Answer) {
        if asker.epoch == Asker::OF_FIRST_CAPPING {
            return self.hear_left_device(asker, &answer);
        }
        let Some(place) = self.place_of(asker.bus).filter(|_| !asker.only_caps()) else {
            let is_taken = match asker.only_caps() {
                true => self.cappings.on_answer(asker, answer),
                false => self.partings.on_answer(asker, answer),
            };
            if is_taken {
                self.review_due = self.last_step.instant;
            }
            return;
        };
        if self.buses[place].supervising.as_ref().is_some_and(|own| own.epoch == asker.epoch) {
            let Bus { running, config, .. } = &mut self.buses[place];
            if config.site.devices.get(asker.position).is_some_and(|device| device.is_sensor_off) {
                answer.iter_mut().for_each(|reading| reading.terminals = None);
            }
            if let (Ok(reading), Some(running)) = (&answer, running)
                && let Some(mut terminals) = reading.terminals
            {
                terminals.v_pu = terminals.v_pu.zip(config.referral).map(|(v_pu, referral)| v_pu * referral);
                if reading.lacks_q_meter {
                    terminals.power.q = f64::NAN;
                }
                if running.controller.on_terminals(self.last_step.instant, asker.position, terminals) {
                    self.schedule.mark(Task::Controller(place));
                }
            }
            self.tell_supervisor(place, |supervisor| supervisor.on_answer(asker.position, answer));
        }
    }

    /// Takes a reading of a bus's meter, which was asked for at `read_at`.
    pub fn on_measurement(&mut self, read_at: Instant, bus: BusId, measurement: Measurement) {
        if let Some(place) = self.place_of(bus) {
            self.tell_controller(place, |controller| controller.on_measurement(read_at, measurement));
            self.measure_in_holdover(place, measurement, read_at);
        }
    }

    /// Takes note of the timers that have run out. That is no part of a step, so that a busy host's steps come to an end.
    pub fn wake(&mut self, now: Instant) {
        self.schedule.wake(now);
    }

    /// Does one thing that is due, and appends what follows from it. Returns whether there was any.
    ///
    /// Read the clocks anew for each step, since the process may be paused between two.
    pub fn step(&mut self, now: Now, out: &mut Vec<Output>) -> bool {
        let before = std::mem::replace(&mut self.last_step, now);
        if now.shows_pause_since(before) {
            (self.woke_at, self.review_due) = (Some(now.instant), now.instant);
        }
        self.share_lost_time(now);
        let now = self.corrected(now);
        let sender = if self.review_due > now.instant { self.give_uplink_turn(now.instant) } else { None };
        if self.review_due <= now.instant {
            self.review(now, out);
            return true;
        }
        let voter =
            sender.or_else(|| Some(Task::Controller(self.next_voter()?)).map(|it| self.schedule.take(it)));
        let Some(task) = voter.or_else(|| self.schedule.next()) else { return false };
        let timer = match task {
            Task::Start(index) => {
                self.go_on_starting(index, now);
                None
            }
            Task::Controller(place) if self.is_starting(place) => None,
            Task::Controller(place) => {
                let timer = self.poll_controller(place, now, out);
                self.note_polled(place, now.instant);
                timer
            }
            Task::Block(index) => self.poll_block(index, now.instant),
            Task::Supervisor(place) => self.poll_supervisor(place, now.instant, out),
        };
        self.schedule.set_timer(task, timer);
        true
    }

    /// When to wake it, if no input comes first.
    pub fn next_timer(&self) -> Option<Instant> {
        let review_due = Some(self.review_due).filter(|&due| due < Instant::NEVER);
        let turn = self.queue.next_turn(self.last_step.instant);
        self.schedule.next_timer().into_iter().chain(review_due).chain(turn).chain(self.reading_due()).min()
    }

    /// Gives a bus's controller an input, if it is running, and has it polled.
    pub(crate) fn tell_controller(&mut self, place: usize, input: impl FnOnce(&mut Controller)) {
        if let Some(running) = &mut self.buses[place].running {
            input(&mut running.controller);
            self.schedule.mark(Task::Controller(place));
        }
    }

    /// Likewise its supervisor.
    pub(crate) fn tell_supervisor(&mut self, place: usize, input: impl FnOnce(&mut Supervisor)) {
        if let Some(supervising) = &mut self.buses[place].supervising {
            input(&mut supervising.supervisor);
            self.schedule.mark(Task::Supervisor(place));
        }
    }

    pub(crate) fn is_in_shard(&self, bus: BusId, shard: usize) -> bool {
        self.place_of(bus).is_some_and(|place| self.buses[place].shard == shard)
    }

    pub(crate) fn place_of(&self, bus: BusId) -> Option<usize> {
        self.bus_numbers.binary_search(&bus).ok()
    }
}
