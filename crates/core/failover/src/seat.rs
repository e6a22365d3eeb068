//! One host's seat in the group of one shard: its part in the lease, and the copies that it sends or keeps.

use crate::cuts::CutOff;
use crate::handover::Handover;
use crate::lease::{LeaseTiming, Member, Process, Stage};
use crate::peer::{Arrival, Peer};
use crate::remark::Remark;
use crate::replication::{Fragment, Inbox, RECENT, Stream};
use crate::succession::Succession;
use crate::unclaimed::Unclaimed;
use crate::wire::Message;
use crate::{Group, Lease};
use feederwide_model::{Epoch, HostId, Instant, SessionId};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// A claim that lasts this long has been renewed by a majority. A shorter one may never win, or end before a device is marked.
const RIVAL_LASTS: Duration = LeaseTiming::STANDARD.grant;

/// For so long after a lease is first heard of, each renewal is answered within a twentieth of that.
const NEW_LEASE: Duration = Duration::from_millis(40);

/// An epoch that a grant makes this host choose must be credible to members whose clocks are behind, too.
const CLOCKS_DIFFER_MS: u64 = 10_000;

#[derive(Clone, Debug)]
pub(crate) struct Seat {
    pub member: Member,
    pub running: Option<Running>,
    pub inbox: Inbox,
    pub cut_off: BTreeMap<HostId, CutOff>,
    pub succession: Succession,
    pub revision: u64,
    pub revised_at: Instant,
    /// The stage of the claim at the last poll.
    told: Option<Stage>,
    /// Whether a member's grants did not count then.
    had_waiting_grantor: bool,
    /// The last claim of another candidate that was heard in its second round, and when it first was.
    rival: Option<((Process, u32), Instant)>,
    /// When one was last heard that had lasted for [`RIVAL_LASTS`], and whose host was no longer marking the devices.
    pub rival_at: Option<Instant>,
    /// Those that it had failed at.
    pub rival_unclaimed: Unclaimed,
    pub keeps_devices: bool,
    /// Whether this host has records of the shard's devices, and whether another candidate has said that it has.
    pub has_records: bool,
    pub has_other_records: bool,
    /// The number of the last claim whose second round each member has granted without keeping the devices, and when it first did.
    deferring: BTreeMap<HostId, (u32, Instant)>,
    /// When each other candidate last said that it could not gain the lease.
    pub unable_at: BTreeMap<HostId, Instant>,
    /// What the other candidates are to be told, and what has been queued for each.
    pub notes: Notes,
    pub noted: BTreeMap<HostId, Notes>,
    pub are_notes_copied: bool,
}

pub(crate) type Notes = Arc<BTreeSet<Vec<u8>>>;

/// The shard's controllers have been started here.
#[derive(Clone, Debug)]
pub(crate) struct Running {
    pub epoch: Epoch,
    pub is_settled: bool,
    pub is_marking: bool,
    pub unclaimed: Unclaimed,
    pub stream: Stream,
    pub handover: Handover,
    /// The session in the legacy of the holder just before.
    pub inherited: Option<SessionId>,
}

impl Seat {
    pub fn new(member: Member, revision: u64, now: Instant) -> Self {
        Self {
            member,
            running: None,
            inbox: Inbox::default(),
            cut_off: BTreeMap::new(),
            succession: Succession::default(),
            revision,
            revised_at: now,
            told: None,
            had_waiting_grantor: false,
            rival: None,
            rival_at: None,
            rival_unclaimed: Unclaimed::default(),
            keeps_devices: false,
            has_records: false,
            has_other_records: false,
            deferring: BTreeMap::new(),
            unable_at: BTreeMap::new(),
            notes: Notes::default(),
            noted: BTreeMap::new(),
            are_notes_copied: false,
        }
    }

    /// Whether it can go on in `group`, and so keep its lease. Without standbys, a seat is for one witness.
    pub fn fits(&self, group: &Group) -> bool {
        let old = self.member.group();
        old == group || (old.home == group.home && old.has_standbys() && group.has_standbys())
    }

    pub fn regrouped(mut self, group: Group, revision: u64, now: Instant) -> Self {
        self.member.regroup(group, now);
        if revision == self.revision {
            return self;
        }
        Self { revision, revised_at: now, ..self }
    }

    pub fn home(&self) -> HostId {
        self.member.group().home
    }

    /// The lease under which the shard was started, if it still holds and is not being given up.
    pub fn lease(&self, now: Instant) -> Option<Lease> {
        let started_under = self.running.as_ref().filter(|running| !running.is_leaving())?.epoch;
        self.member.lease(now).filter(|lease| lease.epoch == started_under)
    }

    /// When the last of the other candidates was found to have left the devices to the present claim, if all have.
    pub fn all_deferred_at(&self, own: HostId, now: Instant) -> Option<Instant> {
        let number = self.member.claim(now)?.number;
        let mut others = self.member.group().candidates().filter(|&host| host != own);
        others.try_fold(Instant::default(), |last, host| {
            self.deferring.get(&host).filter(|known| known.0 == number).map(|&(_, at)| last.max(at))
        })
    }

    pub fn has_candidate(&self, host: HostId) -> bool {
        self.member.group().rank_of(host).is_some()
    }

    /// Takes what a message from `peer` says of this shard's lease, apart from epochs that are above `credible`.
    pub fn hear(
        &mut self,
        peer: &mut Peer,
        message: &Message,
        arrival: Arrival,
        credible: Epoch,
        now: Instant,
    ) {
        let (from, home) = (Process { host: peer.host, nonce: message.stamp.nonce }, self.home());
        if arrival != Arrival::Stale
            && message.news.state.is_ready
            && message.news.unclaimable.contains(&home)
        {
            self.unable_at.insert(from.host, now);
        }
        if arrival == Arrival::First {
            self.cut_off.remove(&from.host);
        }
        if message.news.stuck.contains(&home) && arrival == Arrival::Newest {
            self.copy_all_to(from.host, RECENT, now);
        }
        if arrival != Arrival::Stale && message.news.has_remarks() {
            message.news.all_remarks().for_each(|remark| self.hear_remark(from.host, remark));
        }
        // A majority that has restarted with clocks that are behind can choose too low an epoch, or the same again. The lease
        // would then have no spare, and this standby could never say that it has left the devices.
        for &(_, epoch) in message.news.outbid.iter().filter(|(of, _)| *of == home) {
            let counts = arrival == Arrival::Newest && self.has_candidate(from.host);
            let is_higher = self.member.lease(now).is_some_and(|lease| lease.epoch <= epoch);
            if counts && is_higher && epoch.0 <= credible.0 - CLOCKS_DIFFER_MS {
                self.member.learn_of(epoch);
                self.member.release(now);
            }
        }
        for &(_, claim) in message.news.claims.iter().filter(|(of, _)| *of == home) {
            let counts = match claim.stage {
                // A release is true whenever it was sent, and may come from a holder that can no longer hear anybody.
                Stage::Released => true,
                Stage::Chosen(epoch) if epoch > credible => false,
                Stage::Asking | Stage::Chosen(_) => matches!(arrival, Arrival::Newest | Arrival::First),
            };
            if let Stage::Chosen(epoch) = claim.stage
                && counts
                && self.has_candidate(from.host)
            {
                self.succession.note_epoch(epoch);
                if self.rival.take_if(|(known, _)| *known != (from, claim.number)).is_some() {
                    self.rival_unclaimed.named.clear();
                }
                let (_, since) = *self.rival.get_or_insert(((from, claim.number), now));
                // A late member counts only once this host has renewed the lease, so that does not wait for a heartbeat.
                if now > since && now < since + NEW_LEASE {
                    peer.send_by(now + NEW_LEASE / 20);
                }
                if now >= since + RIVAL_LASTS && !message.news.marking.contains(&home) {
                    self.rival_at = Some(now);
                    self.rival_unclaimed.hear(home, peer.remarks());
                }
            }
            let has_holder = self.member.holder(now).is_some_and(|holder| holder != from.host)
                && self.rival.is_some_and(|(_, since)| now >= since + RIVAL_LASTS);
            if counts && claim.stage == Stage::Asking && has_holder && self.has_candidate(from.host) {
                self.cut_off.entry(from.host).or_default().claimed_at = now;
            }
            let is_informed = claim.stage == Stage::Released || peer.deposits.is_returned_to(from.nonce);
            if counts && is_informed && self.member.on_claim(from, claim, message.stamp.at, now) {
                peer.hurry(now);
                if let Stage::Chosen(epoch) = claim.stage {
                    self.inbox.forget_above(epoch);
                }
            }
        }
        for &(_, grant) in
            message.news.grants.iter().filter(|(of, _)| *of == home && arrival != Arrival::Stale)
        {
            let is_news = self.deferring.get(&from.host).is_none_or(|&(number, _)| number < grant.number);
            if grant.highest.is_none() && is_news && !message.news.kept.contains(&home) {
                self.deferring.insert(from.host, (grant.number, now));
            }
            if self.member.counts(from.host) {
                self.succession.note_grant(from.host, grant);
            }
            if grant.highest <= Some(Epoch(credible.0 - CLOCKS_DIFFER_MS)) {
                self.member.on_grant(from, grant, now);
            }
        }
    }

    fn hear_remark(&mut self, from: HostId, remark: Remark) {
        match remark {
            Remark::Legacy(shard, legacy) if shard == self.home() && self.has_candidate(from) => {
                self.succession.offered = Some(legacy)
            }
            Remark::Records(shard) => {
                self.has_other_records |= shard == self.home() && self.has_candidate(from)
            }
            _ => {}
        }
    }

    /// What to tell `peer` of this shard.
    pub fn remarks_for(&self, peer: &Peer, peers: &[Peer], now: Instant) -> impl Iterator<Item = Remark> {
        let host = peer.host;
        let has_released = self.member.claim(now).is_some_and(|claim| claim.stage == Stage::Released);
        let legacy = self.succession.left.filter(|_| has_released && self.has_candidate(host));
        let asker = Some(peer).filter(|peer| peer.is_leaving(self.home()) && peer.is_heard(now));
        let unclaimed = (self.running.iter().filter(move |_| self.has_candidate(host)))
            .flat_map(move |running| running.unclaimed.remarks(self.home(), asker.map(|peer| peer.sent)));
        let is_starting = !peer.state.is_ready && peer.is_heard(now);
        let records = (is_starting && self.has_records && self.has_candidate(host))
            .then_some(Remark::Records(self.home()));
        let holder = self.cut_off.get(&host).and_then(|_| self.heard_holder(peers, now));
        legacy
            .map(|legacy| Remark::Legacy(self.home(), legacy))
            .into_iter()
            .chain(holder.map(|holder| Remark::Holder(self.home(), holder)))
            .chain(unclaimed)
            .chain(records)
    }

    /// Starts or stops the shard to match the lease, and tells the group of a claim that has moved on. Returns whether it
    /// has started the shard.
    pub fn follow_lease(&mut self, peers: &mut [Peer], now: Instant) -> bool {
        let held = self.member.lease(now).map(|lease| lease.epoch);
        if self.running.take_if(|running| Some(running.epoch) != held).is_some() {
            peers.iter_mut().for_each(|peer| peer.outbox.forget(self.home()));
            self.noted.clear();
        }
        let started = held.filter(|_| self.running.is_none());
        if let Some((epoch, claim)) = started.zip(self.member.claim(now)) {
            let legacy = self.succession.inherit(claim.number, epoch, self.member.quorums().to_gain);
            self.running = Some(Running {
                epoch,
                stream: Stream::new(self.home(), epoch),
                is_settled: false,
                is_marking: false,
                unclaimed: Unclaimed::default(),
                handover: Handover::NotDue,
                inherited: legacy
                    .filter(|legacy| legacy.revision == self.revision)
                    .map(|legacy| legacy.session),
            });
        }
        let stage = self.member.claim(now).map(|claim| claim.stage);
        if std::mem::replace(&mut self.told, stage) != stage && stage.is_some() {
            self.hurry(peers, now);
        }
        // Until the next renewal, the lease would not outlast the loss of any other member. So that does not wait for a
        // heartbeat. Its stamp must be later than the grant.
        let is_waiting = self.member.has_waiting_grantor();
        if !std::mem::replace(&mut self.had_waiting_grantor, is_waiting) && is_waiting {
            let members = peers.iter_mut().filter(|peer| self.member.group().includes(peer.host));
            members.for_each(|peer| peer.send_by(now + Duration::from_millis(1)));
        }
        started.is_some()
    }

    /// Has the next message to each member of the group leave now.
    pub fn hurry(&self, peers: &mut [Peer], now: Instant) {
        peers
            .iter_mut()
            .filter(|peer| self.member.group().includes(peer.host))
            .for_each(|peer| peer.hurry(now));
    }

    /// Has every record sent, for a `host` that may have none, unless that was done `within` this time.
    pub fn copy_all_to(&mut self, host: HostId, within: Duration, now: Instant) {
        if self.has_candidate(host)
            && let Some(running) = &mut self.running
        {
            running.stream.begin_anew(within, now);
        }
    }

    /// Queues the copies that are due. Returns when the next are.
    pub fn send_copies(&mut self, peers: &mut [Peer], now: Instant) -> Option<Instant> {
        let (group, stream) = (self.member.group(), &mut self.running.as_mut()?.stream);
        if stream.due() <= now {
            let is_standby = |peer: &&mut Peer| group.rank_of(peer.host).is_some() && peer.takes_copies(now);
            let mut standbys = Vec::from_iter(peers.iter_mut().filter(is_standby));
            if standbys.iter().any(|peer| peer.outbox.backlog(group.home) > stream.backlog_max()) {
                stream.begin_anew(Duration::ZERO, now);
            }
            if stream.is_beginning() {
                standbys.iter_mut().for_each(|peer| peer.outbox.forget(group.home));
                self.noted.clear();
            }
            let (fragments, heard) =
                (stream.take_fragments(now), standbys.iter().filter(|peer| peer.is_heard(now)).count());
            standbys.into_iter().for_each(|peer| peer.send_fragments(&fragments, heard));
        }
        Some(stream.due())
    }

    /// A host gets them only once it has acknowledged all before, which bounds its queue.
    pub fn send_notes(&mut self, peers: &mut [Peer], now: Instant) {
        if (self.running.is_some() && self.are_notes_copied) || self.notes.is_empty() {
            return self.noted.clear();
        }
        for peer in peers.iter_mut() {
            let is_told = self.noted.get(&peer.host).is_some_and(|told| Arc::ptr_eq(told, &self.notes));
            let is_ready = || peer.takes_copies(now) && !peer.outbox.has_notes(self.home());
            if !is_told && self.has_candidate(peer.host) && is_ready() {
                let told = self.noted.insert(peer.host, Arc::clone(&self.notes)).unwrap_or_default();
                let new =
                    self.notes.difference(&told).filter_map(|note| Fragment::note(self.home(), note.clone()));
                peer.send_fragments(&Vec::from_iter(new), 1);
            }
        }
    }

    /// Passes the last copies from a holder that has fallen silent on to the other standbys.
    pub fn pool_copies(&mut self, peers: &mut [Peer], now: Instant) {
        self.inbox.forget_old(now);
        let holder = self.member.holder(now).filter(|_| self.inbox.has_recent());
        if !holder.is_some_and(|host| peers.iter().any(|peer| peer.host == host && !peer.is_up(now))) {
            return;
        }
        let fragments = Vec::from_iter(self.inbox.take_recent());
        let is_standby =
            |peer: &&mut Peer| !fragments.is_empty() && self.has_candidate(peer.host) && peer.is_up(now);
        peers.iter_mut().filter(is_standby).for_each(|peer| peer.send_fragments(&fragments, 1));
    }
}
