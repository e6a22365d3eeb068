//! The state machine of one host: its part in every group, and its traffic with every other member.

use crate::beat::Terms;
use crate::deposit::Pieces;
use crate::group::SIZE;
use crate::handover::{Condition, Fitness};
use crate::lease::{LeaseTiming, Member, Process, RefillNews};
use crate::pace::Pace;
use crate::peer::{Arrival, Peer};
use crate::remark::Remark;
use crate::replication::Fragment;
use crate::rhythm::{self, Rhythm};
use crate::seat::{Notes, Seat};
use crate::timers::is_longer;
use crate::wall_clock::WallClock;
use crate::wire::{self, Body, Forward, HostState, LeaseNews, Message, Moment};
use crate::{Copied, CopyRoom, Group, Lease, RecordKey, Refill, Unclaimed};
use feederwide_link::{Key, LinkKeys, Origin, WireVersions};
use feederwide_model::timings::{HOLDOVER, HOST_HEARTBEAT, LEASE};
use feederwide_model::{DeviceTiming, Epoch, HostId, Instant, MAX_PAYLOAD_BYTES, Train, UnixTime};
use std::collections::BTreeMap;
use std::time::Duration;

/// While a claim waits for its majority it is repeated this often, since the first copy to arrive is what counts. A larger
/// group than of seven gets no more datagrams in all.
const CLAIM_INTERVAL: Duration = Duration::from_millis(100);

/// A process that is this late for its own timer was not running, or its clock has jumped.
const STALL: Duration = Duration::from_millis(100);

/// What one host is told when the fleet is provisioned.
#[derive(Clone, Debug, Default)]
pub struct Config {
    /// This host.
    pub host: HostId,
    /// Every group that it is a member of.
    pub groups: Vec<Group>,
    /// The key that it shares with each other member of those groups.
    pub keys: BTreeMap<HostId, LinkKeys>,
    /// The last change of each shard that it can run. One that is missing has had none.
    pub revisions: BTreeMap<HostId, u64>,
    /// What the path to another host can carry, if that is limited.
    pub rate_bit_s: Option<u64>,
}

impl Config {
    fn revision(&self, shard: HostId) -> u64 {
        self.revisions.get(&shard).copied().unwrap_or_default()
    }
}

/// One request to the host. Carry them out in the order given.
#[derive(Clone, Debug)]
pub enum Action {
    /// Send a train of identical datagrams to another host.
    Transmit {
        /// The host.
        to: HostId,
        /// The UDP payload.
        datagram: Vec<u8>,
        /// How it is repeated.
        train: Train,
    },
    /// Put another host's record on this host's disk. All of a shard's come as this host gains its lease.
    Store {
        /// The shard that the record is said to belong to.
        shard: HostId,
        /// Which record.
        key: RecordKey,
        /// Its new content.
        record: Vec<u8>,
    },
}

/// The failover of one host, for one run of its process.
///
/// Call [`poll`](Self::poll) after the boot, after any batch of inputs, and at the time it last returned. Ask for a
/// shard's [`lease`](Self::lease) each time before its controllers act, because the process may have been paused. When a
/// lease is new, [`copy`](Self::copy) all the records that they start from.
#[derive(Clone, Debug)]
pub struct Failover {
    pub(crate) own: Process,
    pub(crate) seats: Vec<Seat>,
    pub(crate) peers: Vec<Peer>,
    pub(crate) takeovers: u64,
    pub(crate) rejected: u64,
    /// The seed of the next new peer's secret.
    secret: Key,
    /// The wire versions that it speaks. Set them before it is first configured.
    pub speaks: WireVersions,
    pub(crate) pace: Pace,
    has_working_disk: bool,
    is_drained: bool,
    pub(crate) device_timing_s: [u16; 2],
    holdover_s: Option<u16>,
    /// The longest revert timer that it has found running in a device. The others are told of it as if it were its own.
    found_revert_s: u16,
    /// The timings of hosts that have been retired, and until when a device may still have them.
    pub(crate) retired: BTreeMap<HostId, ([u16; 2], Instant)>,
    wall_clock: WallClock,
    booted_at: Instant,
    /// The wall clock then, in milliseconds.
    boot_epoch: Epoch,
    wake: Instant,
    pub(crate) busy_until: Instant,
    pub(crate) rest_until: Instant,
    /// It asks for long leases until then, even if it cannot rest.
    long_until: Instant,
    /// As of the last poll.
    pub(crate) rhythm: Rhythm,
    /// Whether that was a quiet one, and it has had nothing but bare beats since.
    is_undisturbed: bool,
    stores: Vec<Action>,
    notes: Vec<(HostId, Vec<u8>)>,
    pub(crate) deposit: Pieces,
    origin: Option<Origin>,
}

impl Failover {
    /// Starts a process, which is in no group until it is [configured](Self::configure). `seed` must be random.
    ///
    /// `clock_epoch` is the wall clock in milliseconds. Epochs are never below it, which keeps them rising when a whole
    /// group has restarted and forgotten them. A wrong clock costs only another try; see [`outbid`](Self::outbid).
    pub fn boot(host: HostId, seed: [u8; 32], clock_epoch: Epoch, now: Instant) -> Self {
        let Key(name) = Key(seed).derive(&"nonce");
        let nonce = u64::from_le_bytes(std::array::from_fn(|index| name[index]));
        Self {
            own: Process { host, nonce },
            seats: Vec::new(),
            peers: Vec::new(),
            takeovers: 0,
            rejected: 0,
            secret: Key(seed),
            speaks: WireVersions::OWN,
            pace: Pace::default(),
            has_working_disk: true,
            is_drained: false,
            device_timing_s: [0; 2],
            holdover_s: None,
            found_revert_s: 0,
            retired: BTreeMap::new(),
            wall_clock: WallClock::default(),
            booted_at: now,
            boot_epoch: clock_epoch,
            wake: now,
            busy_until: now,
            rest_until: now,
            long_until: now,
            rhythm: Rhythm::Pressed,
            is_undisturbed: false,
            stores: Vec::new(),
            notes: Vec::new(),
            deposit: Pieces::new(),
            origin: None,
        }
    }

    /// Takes its groups, keys or revisions. It keeps its leases.
    pub fn configure(&mut self, config: &Config, now: Instant) {
        let host = config.host;
        assert_eq!(host, self.own.host, "a host keeps its number");
        let (mut seats, mut peers) = (std::mem::take(&mut self.seats), std::mem::take(&mut self.peers));
        for group in config.groups.iter().flat_map(Group::divided) {
            let has_key = |member| member == host || config.keys.contains_key(&member);
            assert!(group.members().all(has_key), "host {host} needs a key for each member");
            let revision = config.revision(group.home);
            let kept = seats.extract_if(.., |seat| seat.fits(&group)).next();
            self.seats.push(match kept {
                Some(seat) => seat.regrouped(group, revision, now),
                None => Seat::new(Member::new(self.own, group, LeaseTiming::STANDARD, now), revision, now),
            });
        }
        for (&other, &keys) in &config.keys {
            let kept = peers.extract_if(.., |peer| peer.host == other).next();
            let mut peer = kept.unwrap_or_else(|| {
                self.secret = self.secret.derive(&"next");
                Peer::new(host, other, keys, self.secret.derive(&"peer"), self.speaks, now)
            });
            peer.set_keys(keys);
            peer.may_be_quiet = self.seats.iter().any(|seat| rhythm::takes_turns(seat.member.group()));
            seats.iter().for_each(|dropped| peer.outbox.forget(dropped.home()));
            // It may be a candidate only from now on, and have told of its new bundle already.
            if peer.takes_copies(now) {
                self.seats.iter_mut().for_each(|seat| seat.copy_all_to(other, Duration::ZERO, now));
            }
            self.peers.push(peer);
        }
        peers.iter().for_each(|gone| self.recall_device_timing(gone.host, gone.state.device_timing_s, now));
        self.pace.path_bit_s = config.rate_bit_s;
    }

    /// From when it grants and claims leases.
    fn ready_at(&self) -> Instant {
        let waits = self.seats.iter().map(|seat| seat.member.group().longest_grant(LeaseTiming::STANDARD));
        self.booted_at + waits.fold(LeaseTiming::STANDARD.grant, Duration::max)
    }

    /// By then it has heard from all that started with it, and no longer from its predecessor.
    fn started_at(&self) -> Instant {
        self.ready_at() + LeaseTiming::STANDARD.grant
    }

    /// Whether `config` is from before a change that this host has taken, of a shard that it can run under both, or of the
    /// seats of a group that it is in under both. Those only fall vacant, until they are refilled.
    pub fn is_newer_than(&self, config: &Config) -> bool {
        let is_reseated = |group: &Group| {
            self.seat(group.home).is_some_and(|seat| seat.member.group().seating() > group.seating())
        };
        if config.groups.iter().any(is_reseated) {
            return true;
        }
        let mut own = config.groups.iter().filter(|group| group.rank_of(config.host).is_some());
        own.any(|group| self.seat(group.home).is_some_and(|seat| seat.revision > config.revision(group.home)))
    }

    /// The refills that are known to be in effect, with the homes of their groups.
    pub fn refills_in_effect(&self) -> impl Iterator<Item = (HostId, &Refill)> {
        self.seats.iter().filter_map(|seat| Some((seat.home(), seat.member.refill_in_effect()?)))
    }

    /// Takes the word of a former process that a refill `was_in_effect`, as it would another member's.
    pub fn recall_refills(&mut self, was_in_effect: impl Fn(HostId, &Refill) -> bool) {
        for seat in &mut self.seats {
            let refill =
                seat.member.group().refill.as_ref().filter(|refill| was_in_effect(seat.home(), refill));
            if let Some(&Refill { number, .. }) = refill {
                seat.member.on_refill_news(self.own.host, RefillNews { number, is_in_effect: true });
            }
        }
    }

    /// Since when every other host that can run a shard has been heard without a break, or `now` if one is silent.
    pub fn all_heard_since(&self, shard: HostId, now: Instant) -> Instant {
        self.other_candidates(shard).map(|peer| peer.up_since(now).unwrap_or(now)).max().unwrap_or_default()
    }

    /// This host's place among those that can run a shard.
    pub fn rank(&self, shard: HostId) -> Option<usize> {
        self.seat(shard)?.member.group().rank_of(self.own.host)
    }

    /// The host that holds a shard's lease, as far as this one can tell.
    pub fn holder(&self, shard: HostId, now: Instant) -> Option<HostId> {
        self.seat(shard)?.member.holder(now)
    }

    /// When another host was last heard to hold a shard's lease, and to have had time to mark its devices.
    pub fn rival_heard_at(&self, shard: HostId) -> Option<Instant> {
        self.seat(shard)?.rival_at
    }

    /// Since when every other host that can run a shard is known to have left its devices to this one, if they all are.
    pub fn all_deferred_at(&self, shard: HostId, now: Instant) -> Option<Instant> {
        self.seat(shard)?.all_deferred_at(self.own.host, now)
    }

    /// Whether another process has used this host's name, later than a former one's datagrams could still be under way.
    pub fn has_seen_second_copy(&self) -> bool {
        self.peers.iter().filter_map(|peer| peer.heard_other_copy_at).any(|at| at > self.started_at())
    }

    /// The lease under which a shard's controllers were started, if it still holds at `now`.
    pub fn lease(&self, shard: HostId, now: Instant) -> Option<Lease> {
        self.seat(shard)?.lease(now)
    }

    /// Without standbys: the lease that this host has from one of its witnesses.
    pub fn lease_from(&self, witness: HostId, now: Instant) -> Option<Lease> {
        let mut own = self.seats.iter().filter(|seat| seat.home() == self.own.host);
        own.find(|seat| seat.member.group().includes(witness))?.lease(now)
    }

    /// Takes any bytes at all. What is not authentic is counted, and has no other effect.
    ///
    /// Returns a link's datagram if another host asks this one to [forward](Self::forward) that. Copies stay in memory
    /// until a takeover, apart from those of which the host says that each `is_stored_at_once`.
    pub fn on_datagram(
        &mut self,
        datagram: &[u8],
        is_stored_at_once: impl Fn(RecordKey) -> bool,
        now: Instant,
    ) -> Option<Forward> {
        self.notice_stall(now);
        self.is_undisturbed &= wire::is_beat(datagram) && now < self.wake;
        let place =
            wire::sender_of(datagram).and_then(|host| self.peers.iter().position(|peer| peer.host == host));
        match place.and_then(|place| Some((place, self.peers[place].open(datagram)?))) {
            Some((place, Body::Message(message))) => self.hear(place, &message, is_stored_at_once, now),
            Some((place, Body::Forward(echo, forward))) => {
                return self.peers[place]
                    .is_new_forward(datagram, echo, self.own.nonce, now)
                    .then_some(forward);
            }
            Some((place, Body::Refills(refills))) => {
                let peer = &mut self.peers[place];
                for (home, news) in refills {
                    peer.asks_of_refills |= !news.is_in_effect;
                    let seats = self.seats.iter_mut().filter(|seat| seat.home() == home);
                    seats.for_each(|seat| seat.member.on_refill_news(peer.host, news));
                }
            }
            // A true beat cannot be read either, if a message that says something else has overtaken it.
            None => self.rejected += u64::from(place.is_none() || !wire::is_beat(datagram)),
        }
        None
    }

    /// That of the last authentic message since the last call. One that a newer has overtaken tells nothing.
    pub fn take_origin(&mut self) -> Option<Origin> {
        self.origin.take()
    }

    /// Wraps a datagram from one of a shard's buses for up to three other candidates that are heard. Send each to its host, once.
    ///
    /// This is the way round a cut between two live hosts. A shard's standbys have the addresses and the keys of its links
    /// already, so they learn nothing new. Each passes it on once, and the link drops the duplicates.
    ///
    /// ```text
    /// holder ─────────╳─────────► the neighbour's host
    ///    └──────► standby ──────────────┘
    /// ```
    pub fn forward(&self, shard: HostId, forward: Forward, now: Instant) -> Vec<(HostId, Vec<u8>)> {
        let is_usable = |peer: &&Peer| peer.is_heard(now) && Some(peer.host) != forward.host;
        // A witness may stand by for the other end.
        let has_standby = self.other_candidates(shard).any(|peer| is_usable(&peer));
        let is_asked = |peer: &&Peer| {
            let seat = self.seat(shard).filter(|seat| seat.member.group().has_standbys());
            seat.is_some_and(|seat| {
                if has_standby {
                    seat.has_candidate(peer.host)
                } else {
                    seat.member.group().includes(peer.host)
                }
            })
        };
        let usable = self.peers.iter().filter(is_usable).filter(is_asked).take(SIZE / 2);
        let wrapped = usable.filter_map(|peer| Some((peer.host, peer.wrap(forward.clone())?)));
        // Links leave room for this, unless all their counters are near their ends.
        wrapped.filter(|(_, bytes)| bytes.len() <= MAX_PAYLOAD_BYTES).collect()
    }

    /// Whether `host` is another member of one of its groups.
    pub fn has_peer(&self, host: HostId) -> bool {
        self.peers.iter().any(|peer| peer.host == host)
    }

    /// Copies come only from a holder. These `notes`, of up to 768 bytes each, go from any host to a shard's other candidates:
    /// in any order, and again to each that restarts or has been out of touch. They replace the last ones, and only those
    /// that differ are sent. If they `are_copied` too, a holder sends none.
    pub fn set_notes(&mut self, shard: HostId, notes: Vec<Vec<u8>>, are_copied: bool) {
        if let Some(seat) = self.seat_mut(shard) {
            (seat.notes, seat.are_notes_copied) = (Notes::new(notes.into_iter().collect()), are_copied);
        }
    }

    /// Those that have come since the last call, each with its shard.
    pub fn take_notes(&mut self) -> Vec<(HostId, Vec<u8>)> {
        std::mem::take(&mut self.notes)
    }

    /// Bounds what is kept of a shard's copies.
    pub fn set_copy_room(&mut self, shard: HostId, room: CopyRoom) {
        self.seat_mut(shard).into_iter().for_each(|seat| seat.inbox.room = room);
    }

    /// Copies a record of a shard that runs here. It leaves `by` then, and takes all earlier ones along.
    pub fn copy(&mut self, shard: HostId, key: RecordKey, copied: Copied, by: Instant) {
        if let Some(running) = self.seat_mut(shard).and_then(|seat| seat.running.as_mut()) {
            running.stream.push(key, copied, by);
            self.busy_until = by + rhythm::AFTER_A_COPY;
        }
    }

    /// Whether a shard runs here, and every other host that can run it has acknowledged all the copies so far of a
    /// `slot` whose records are stored at once.
    pub fn has_copied_all(&self, shard: HostId, slot: u32, now: Instant) -> bool {
        let running = self.seat(shard).and_then(|seat| seat.running.as_ref());
        running.filter(|running| !running.is_leaving()).is_some_and(|running| {
            let has_them = |peer: &Peer| running.has_delivered(shard, running.stream.end_of(slot), peer);
            self.other_candidates(shard).all(|peer| peer.is_heard(now) && has_them(peer))
        })
    }

    /// Says whether all of a shard's controllers are between sessions. Only then is it handed back to its home.
    pub fn set_settled(&mut self, shard: HostId, is_settled: bool) {
        if let Some(running) = self.seat_mut(shard).and_then(|seat| seat.running.as_mut()) {
            running.is_settled = is_settled;
        }
    }

    /// Says what the longest revert timer is that this host has found running in a device, and may still be.
    pub fn set_found_revert(&mut self, revert: Duration) {
        self.found_revert_s = revert.as_secs_f64().ceil() as u16;
    }

    /// Says whether a shard that runs here has devices yet to be marked. A former holder keeps those up meanwhile.
    pub fn set_marking(&mut self, shard: HostId, is_marking: bool) {
        if let Some(running) = self.seat_mut(shard).and_then(|seat| seat.running.as_mut()) {
            running.is_marking = is_marking;
        }
    }

    /// Says which devices of a shard that runs here it has failed to mark.
    pub fn set_unclaimed(&mut self, shard: HostId, unclaimed: Unclaimed) {
        if let Some(running) = self.seat_mut(shard).and_then(|seat| seat.running.as_mut()) {
            running.unclaimed = unclaimed;
        }
    }

    /// Those of the other host that was [last heard](Self::rival_heard_at) to hold it.
    pub fn rival_unclaimed(&self, shard: HostId) -> Option<&Unclaimed> {
        self.seat(shard).map(|seat| &seat.rival_unclaimed)
    }

    /// Says whether this host may still be renewing setpoints in each shard's devices, with or without the lease.
    pub fn set_keeps_devices(&mut self, keeps_devices: impl Fn(HostId) -> bool) {
        self.seats.iter_mut().for_each(|seat| seat.keeps_devices = keeps_devices(seat.home()));
    }

    /// Says whether this host has records of each shard's devices.
    pub fn set_has_records(&mut self, has_records: impl Fn(HostId) -> bool) {
        self.seats.iter_mut().for_each(|seat| seat.has_records = has_records(seat.home()));
    }

    /// Asks the members of a shard's group for a renewal now, and not with the next heartbeat.
    pub fn renew_now(&mut self, shard: HostId, now: Instant) {
        if let Some(seat) = self.seats.iter().find(|seat| seat.home() == shard) {
            seat.hurry(&mut self.peers, now);
        }
    }

    /// A neighbour or a device follows this higher epoch. Gives up the lease, so that the next has a higher one yet.
    pub fn outbid(&mut self, shard: HostId, epoch: Epoch, now: Instant) {
        let credible = Epoch::highest_credible(self.wall_clock.corrected(now));
        if let Some(seat) = self.seat_mut(shard) {
            seat.member.learn_of(epoch.min(credible));
            seat.member.release(now);
        }
    }

    /// Takes a reading of this host's wall clock, and returns it as the clocks of the hosts that it hears correct it.
    pub fn correct_wall_clock(&mut self, own: UnixTime, now: Instant) -> UnixTime {
        self.wall_clock.correct(own, now)
    }

    /// If this host hears only one other: how far that one's wall clock is ahead. `None` if its own has just been set,
    /// and has yet to be compared again.
    pub fn second_opinion(&self) -> Option<Duration> {
        if self.has_standbys() { self.wall_clock.second_opinion } else { Some(Duration::ZERO) }
    }

    /// Whether its own has been set since the start, and no other has borne that out or corrected it yet.
    pub fn is_clock_just_set(&self) -> bool {
        self.wall_clock.is_just_set()
    }

    /// How far the only other clock is behind.
    pub fn other_clock_behind(&self) -> Duration {
        self.wall_clock.other_behind
    }

    /// Whether its groups have standbys.
    pub fn has_standbys(&self) -> bool {
        self.seats.iter().any(|seat| seat.member.group().has_standbys())
    }

    /// By how many seconds the correction has found the clock to be ahead.
    pub fn wall_clock_error_s(&self) -> f64 {
        0.0 - self.wall_clock.correction_us as f64 / 1e6
    }

    /// Says whether this host's saves become durable in good time. If not, it leaves its shards to hosts whose saves do.
    pub fn set_has_working_disk(&mut self, has_working_disk: bool) {
        self.has_working_disk = has_working_disk;
    }

    /// Says whether this host is to run a shard only if no other that can save is in service.
    pub fn set_drained(&mut self, is_drained: bool) {
        self.is_drained = is_drained;
    }

    pub(crate) fn condition(&self) -> Condition {
        Condition::new(self.has_working_disk, self.is_drained)
    }

    /// Gives the timings of this host's devices, which a successor must wait out.
    pub fn set_device_timing(&mut self, DeviceTiming { revert, write_delay, holdover }: DeviceTiming) {
        self.holdover_s =
            (!holdover.is_zero() && holdover < HOLDOVER).then(|| holdover.as_secs_f64().ceil() as u16);
        self.device_timing_s = [revert, write_delay].map(|span| span.as_secs_f64().ceil() as u16);
    }

    /// Appends what is to be done now, and returns when to be polled again if no input comes first.
    pub fn poll(&mut self, now: Instant, out: &mut Vec<Action>) -> Instant {
        self.notice_stall(now);
        out.append(&mut self.stores);
        self.retired.retain(|_, &mut (_, until)| now < until);
        // Witnesses alone are too few: a wrong clock would mislead its neighbours, and so count twice in its tree.
        if self.has_standbys() {
            let heard = self.peers.iter().filter(|peer| peer.is_heard(now));
            self.wall_clock.compare(heard.filter_map(|peer| peer.wall));
        }
        let started_at = self.started_at();
        let lease_due =
            (0..self.seats.len()).filter_map(|seat| self.advance_lease(seat, started_at, now, out)).min();
        let copies_due =
            self.seats.iter_mut().filter_map(|seat| seat.send_copies(&mut self.peers, now)).min();
        self.seats.iter_mut().for_each(|seat| seat.pool_copies(&mut self.peers, now));
        self.seats.iter_mut().for_each(|seat| seat.send_notes(&mut self.peers, now));
        self.peers.iter_mut().for_each(|peer| peer.send_deposits(&self.deposit, now));
        self.seats.iter_mut().for_each(|seat| seat.relay_copies(&mut self.peers, now));
        let rhythm_due = self.follow_rhythm(now);
        (0..self.peers.len()).for_each(|place| self.send_if_due(place, now, out));
        self.wake = self
            .peers
            .iter()
            .map(|peer| peer.due(self.pace))
            .chain(lease_due)
            .chain(copies_due)
            .fold(rhythm_due, Instant::min);
        self.wake
    }

    /// Whether the datagrams since the last poll have only renewed leases that had time to spare. Then they need no poll.
    pub fn is_undisturbed(&self) -> bool {
        self.is_undisturbed && self.peers.iter().all(|peer| self.wake <= peer.due(self.pace))
    }

    /// Brings the next messages forward, if the rhythm has quickened. Returns when it may next do so.
    fn follow_rhythm(&mut self, now: Instant) -> Instant {
        let (rhythm, due) = self.choose_rhythm(now);
        let before = std::mem::replace(&mut self.rhythm, rhythm);
        self.is_undisturbed = rhythm >= Rhythm::Quiet;
        if rhythm == Rhythm::Resting {
            self.long_until = now + LEASE;
        }
        // A short claim would take the place of long ones that have yet to be answered, just as the lease runs low.
        let wants_long = now < self.long_until.min(self.rest_until);
        self.seats.iter_mut().for_each(|seat| seat.member.wants_long = wants_long);
        for place in (0..self.peers.len()).filter(|_| rhythm < before) {
            let is_pressing = before == Rhythm::Resting || self.is_pressing(&self.peers[place], now);
            self.peers[place].send_within(if is_pressing { HOST_HEARTBEAT } else { rhythm::HEARTBEAT });
        }
        due
    }

    fn notice_stall(&mut self, now: Instant) {
        let lateness = now - self.wake;
        if lateness > STALL {
            self.seats.iter_mut().for_each(|seat| seat.member.on_stall(lateness));
            self.wake = now;
        }
    }

    fn hear(
        &mut self,
        place: usize,
        message: &Message,
        is_stored_at_once: impl Fn(RecordKey) -> bool,
        now: Instant,
    ) {
        let peer = &mut self.peers[place];
        let (revisions, has_same_terms) =
            (peer.state.revisions.clone(), peer.terms() == Terms::of(&message.news));
        let arrival = peer.receive(message, self.own.nonce, now);
        let origin = Origin { host: peer.host, is_fresh: arrival != Arrival::Stale };
        self.origin = (arrival != Arrival::Overtaken).then_some(origin);
        self.is_undisturbed &= arrival == Arrival::Newest
            && has_same_terms
            && message.copies.is_empty()
            && message.acks.is_empty();
        if arrival == Arrival::First {
            peer.outbox.clear();
            peer.deposits.begin_anew();
        }
        if arrival != Arrival::Stale {
            peer.take_acks(message, now);
        }
        let has_changed = arrival == Arrival::First || peer.state.revisions != revisions;
        for seat in self.seats.iter_mut().filter(|_| has_changed) {
            // Until it took its new bundle, the peer dropped the records of any bus that the old one lacked.
            let is_revised = peer.state.revisions.get(&seat.home()) != revisions.get(&seat.home());
            if arrival == Arrival::First || is_revised {
                seat.copy_all_to(peer.host, Duration::ZERO, now);
                seat.noted.remove(&peer.host);
            }
        }
        let credible = Epoch::highest_credible(self.wall_clock.corrected(now));
        self.seats.iter_mut().for_each(|seat| seat.hear(peer, message, arrival, credible, now));
        if arrival == Arrival::Stale {
            return;
        }
        if !message.news.silent_timings_s.is_empty() {
            self.adopt_hearsay(now);
        }
        let peer = &mut self.peers[place];
        for fragment in peer.open_copies(message, now) {
            let Some(fragment) = peer.deposits.take(fragment) else { continue };
            let shard = fragment.shard;
            let is_standing_by = |seat: &&mut Seat| {
                let are_candidates = seat.has_candidate(self.own.host) && seat.has_candidate(peer.host);
                seat.home() == shard && are_candidates
            };
            let Some(seat) = self.seats.iter_mut().find(is_standing_by) else { continue };
            if fragment.epoch == Fragment::OF_NOTE {
                self.notes.push((shard, fragment.bytes));
                continue;
            }
            seat.inbox.take(fragment, now, |key, record| {
                let store = || Action::Store { shard, key, record: record.to_vec() };
                self.stores.extend(is_stored_at_once(key).then(store));
            });
        }
    }

    /// Claims, renews or gives up one shard's lease.
    fn advance_lease(
        &mut self,
        index: usize,
        started_at: Instant,
        now: Instant,
        out: &mut Vec<Action>,
    ) -> Option<Instant> {
        let condition = self.condition();
        let seat = &mut self.seats[index];
        // Most seats are a witness's, which has nothing to do but answer.
        if !seat.has_candidate(self.own.host) && seat.running.is_none() && seat.member.claim(now).is_none() {
            return None;
        }
        let (home, own) = (seat.home(), Fitness { condition, revision: seat.revision });
        let handover_due = seat.hand_over(&self.peers, own, now);
        let peer = |host| self.peers.iter().find(|peer| peer.host == host);
        // Hosts that start together become ready together, but hear of it a little later.
        let is_starting = now < started_at;
        let is_up =
            |peer: &Peer| (peer.is_up(now) && !peer.is_overdue(now)) || (is_starting && peer.is_heard(now));
        let is_up = |host| peer(host).is_some_and(is_up);
        let fitness = |host| peer(host).map_or(own, |peer| peer.fitness(home));
        let least_epoch = Epoch(self.boot_epoch.0.saturating_add((now - self.booted_at).as_millis() as u64));
        // One that has lost the devices' records gets them back only from a holder, so it lets another take over first.
        let due = match is_starting
            && !seat.has_records
            && seat.has_other_records
            && seat.member.claim(now).is_none()
            && seat.running.is_none()
        {
            true => Some(started_at),
            false => seat.member.poll(is_up, fitness, least_epoch, now),
        };
        let has_started = seat.follow_lease(&mut self.peers, now);
        if let Some(running) = seat.running.as_ref().filter(|_| has_started) {
            let records = seat.inbox.take_records(running.epoch);
            out.extend(records.into_iter().map(|(key, record)| Action::Store { shard: home, key, record }));
        }
        self.takeovers += u64::from(has_started && home != self.own.host);
        due.into_iter().chain(handover_due).min()
    }

    fn send_if_due(&mut self, place: usize, now: Instant, out: &mut Vec<Action>) {
        if now < self.peers[place].due(self.pace) {
            return;
        }
        let (to, process) = (self.peers[place].host, self.peers[place].process());
        let is_up = |host| self.peers.iter().any(|peer| peer.host == host && peer.is_up(now));
        let shared = Vec::from_iter(self.seats.iter().filter(|seat| seat.member.group().includes(to)));
        let shared = || shared.iter().copied();
        let run_by_both = Vec::from_iter(
            shared().filter(|seat| seat.has_candidate(to) && seat.has_candidate(self.own.host)),
        );
        let run_by_both = run_by_both.iter().copied();
        let news = LeaseNews {
            state: HostState {
                is_ready: now >= self.ready_at(),
                has_working_disk: self.condition() == Condition::Well,
                device_timing_s: [self.device_timing_s[0].max(self.found_revert_s), self.device_timing_s[1]],
                holdover_s: self.holdover_s,
                revisions: run_by_both.clone().map(|seat| (seat.home(), seat.revision)).collect(),
            },
            wall: self.wall_clock.own(now),
            claims: shared().filter_map(|seat| Some((seat.home(), seat.member.claim(now)?))).collect(),
            grants: shared()
                .filter_map(|seat| Some((seat.home(), seat.member.grant_for(process?)?)))
                .collect(),
            kept: shared()
                .filter(|seat| {
                    seat.keeps_devices && process.and_then(|it| seat.member.grant_for(it)).is_some()
                })
                .map(Seat::home)
                .collect(),
            marking: run_by_both
                .clone()
                .filter(|seat| seat.running.as_ref().is_some_and(|running| running.is_marking))
                .map(Seat::home)
                .collect(),
            stuck: run_by_both.clone().filter(|seat| seat.inbox.is_stuck(now)).map(Seat::home).collect(),
            outbid: run_by_both
                .clone()
                .filter_map(|seat| {
                    Some((
                        seat.home(),
                        seat.member.outbids(process?, self.peers[place].claim_to(seat.home())?)?,
                    ))
                })
                .collect(),
            remarks: (shared()
                .filter(|seat| seat.has_candidate(to))
                .flat_map(|seat| seat.remarks_for(&self.peers[place], &self.peers, now)))
            .chain((self.condition() == Condition::Drained).then_some(Remark::Drained))
            .collect(),
            silent_timings_s: (self.peers.iter().filter(|peer| !peer.is_heard(now)))
                .map(|peer| (peer.host, peer.state.device_timing_s))
                .filter(|&(host, timing_s)| {
                    is_longer(timing_s, self.peers[place].state.device_timing_s)
                        && shared().any(|seat| seat.has_candidate(host) && seat.has_candidate(to))
                })
                .collect(),
            unclaimable: run_by_both
                .filter(|seat| !seat.member.hears_quorum(is_up))
                .map(Seat::home)
                .collect(),
            is_resting: self.is_resting() && !self.peers[place].is_overdue(now),
        };
        let turn = self.next_turn(&self.peers[place], now);
        let claimed = shared().filter(|seat| seat.member.is_claiming(now));
        let claim_interval =
            claimed.map(|seat| CLAIM_INTERVAL * (seat.member.group().seats() / SIZE).max(1) as u32).min();
        let peer = &mut self.peers[place];
        let (datagram, train) = peer.send(Moment { nonce: self.own.nonce, at: now }, news, turn, self.pace);
        self.pace.turn.take_if(|host| *host == to);
        claim_interval.into_iter().for_each(|interval| peer.send_by(now + interval));
        out.push(Action::Transmit { to, datagram, train });
        let refills =
            Vec::from_iter(shared().filter_map(|seat| Some((seat.home(), seat.member.refill_news(now)?))));
        if std::mem::take(&mut peer.asks_of_refills) || refills.iter().any(|(_, news)| !news.is_in_effect) {
            let datagram = peer.envelope.seal(&Body::Refills(refills));
            let train = Train { payload_bytes: datagram.len(), copies: 1, ..train };
            out.push(Action::Transmit { to, datagram, train });
        }
    }

    pub(crate) fn seat(&self, shard: HostId) -> Option<&Seat> {
        self.seats.iter().find(|seat| seat.home() == shard)
    }

    pub(crate) fn seat_mut(&mut self, shard: HostId) -> Option<&mut Seat> {
        self.seats.iter_mut().find(|seat| seat.home() == shard)
    }

    pub(crate) fn other_candidates(&self, shard: HostId) -> impl Iterator<Item = &Peer> {
        let seat = self.seat(shard);
        self.peers.iter().filter(move |peer| seat.is_some_and(|seat| seat.has_candidate(peer.host)))
    }
}
