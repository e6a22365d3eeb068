//! What a host knows of one other host that shares a group with it, and when to send to it.

use crate::beat::{Said, Terms};
use crate::deposit::{Deposits, Pieces, Processes};
use crate::lease::{Claim, Process};
use crate::pace::Pace;
use crate::remark::Remark;
use crate::replication::{Fragment, Outbox, Secrecy};
use crate::rhythm::{self, HEARTBEAT_AT_REST};
use crate::wall_clock::Reading;
use crate::wire::{
    Body, Envelope, Forward, HELD_UNIT, HostState, LeaseNews, Message, Moment, encode, is_beat,
};
use feederwide_link::{Echo, Key, KeyExchange, LinkKeys, TAG_BYTES, WireVersions};
use feederwide_model::timings::HOST_HEARTBEAT;
use feederwide_model::{HostId, Instant, MAX_PAYLOAD_BYTES, Train, sending_time};
use std::collections::BTreeSet;
use std::time::Duration;

/// A round trip that takes longer than this leaves a lease too little time for a heartbeat that is lost...
const SLOW_ROUND_TRIP: Duration = Duration::from_millis(3250);

/// ...so on such a path heartbeats are sent this often.
const SLOW_PATH_HEARTBEAT: Duration = Duration::from_millis(125);

/// When the delay jumps, that round trip is measured too late to help. Its first half is a warning: a message that ends
/// one as long as this is answered without waiting for the heartbeat, which leaves a lease that much longer.
const SLOWING_ROUND_TRIP: Duration = Duration::from_secs(2);

/// A host counts as down once no message has come for this long: the longest delay, and one heartbeat that is lost.
const DOWN_AFTER: Duration = Duration::from_secs(3);

/// A message that echoes an older stamp than this is a replay, or comes from a host that cannot hear this one.
const FRESH_FOR: Duration = Duration::from_secs(6);

/// The time between two messages at rest, if one is lost between them.
const LONGEST_REST: Duration = HEARTBEAT_AT_REST.saturating_mul(2);

/// The copies of a datagram that a takeover waits for.
const URGENT_COPIES: u16 = 4;

/// A fragment is sent on at least this many datagrams in all, since it must reach one standby.
const FRAGMENT_COPIES: usize = 3;

/// Acknowledgements are sent early when this many are owed, so that they always fit a datagram.
const ACKS_PER_MESSAGE: usize = 24;

/// What fragments take beyond their own bytes: two lengths and a tag.
const COPIES_OVERHEAD_BYTES: usize = 3 + TAG_BYTES;

/// The most datagrams that one host may have forwarded within [`FRESH_FOR`].
const FORWARDS_MAX: usize = 1 << 16;

/// The rate to keep to where none is configured.
const ASSUMED_RATE_BIT_S: u64 = 20_000_000;

#[derive(Clone, Debug)]
pub(crate) struct Peer {
    pub host: HostId,
    pub outbox: Outbox,
    pub deposits: Deposits,
    /// Whether either host has a deposit. Hosts that share no shard agree on keys only then.
    has_deposits: bool,
    /// Its processes that have asked for a key, and so take fragments.
    keyed: Processes,
    /// As of its newest message.
    pub state: HostState,
    pub wall: Option<Reading>,
    /// When it last said that it has heard another live process of this host.
    pub heard_other_copy_at: Option<Instant>,
    /// Whether it has said that it does not know a refill to be in effect, and has had no answer.
    pub asks_of_refills: bool,
    /// Whether it may write to the members [in turn](rhythm).
    pub may_be_quiet: bool,
    /// Whether its newest message says that it rests.
    is_resting: bool,
    /// When it was first told since then that this host does not rest, upon which it answers at once.
    woken_at: Instant,
    /// Whether it has the lower number, and so sets the phase of their turns at rest.
    pub leads: bool,
    /// The time between two turns, as of the last.
    period: Duration,
    /// When the next message leaves if it is overdue by then.
    prod_at: Instant,
    /// How many messages it has been sent.
    pub sent: usize,
    /// When copies last came from it.
    copied_at: Option<Instant>,
    /// Whether its next message holds up a takeover.
    is_urgent: bool,
    pub envelope: Envelope,
    secrecy: Secrecy,
    said: Said,
    /// Its newest message, from which its beats are filled in.
    newest: Option<Message>,
    /// The copies of a datagram with fragments.
    fragment_copies: u16,
    /// The newest stamp from its present process.
    stamp: Option<Moment>,
    /// When that came.
    stamped_at: Instant,
    /// What its newest message has said of a datagram from this host, until that is taken.
    pub echo: Option<Echo>,
    /// When copies last left for it.
    pub copies_sent_at: Instant,
    /// The nonce of the process that that one has taken the place of.
    former: Option<u64>,
    pub heard_at: Option<Instant>,
    /// Since when it has been ready, and heard without a break, and its state has been the same.
    up_since: Option<Instant>,
    /// The age of the stamp that its newest message echoed.
    round_trip: Duration,
    acks: Vec<u32>,
    /// The echoes and tags of the forwards that are still fresh.
    forwarded: BTreeSet<(Instant, [u8; 8])>,
    due: Instant,
    /// When the last datagrams will have left.
    free_at: Instant,
    /// On a slow uplink, only copies make a message leave before this.
    spared_until: Instant,
}

/// What a message is worth.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Arrival {
    /// It may be a replay.
    Stale,
    /// It is recent, but a newer one came first.
    Overtaken,
    /// It is the newest.
    Newest,
    /// It is the newest, and the first from a process that has started or been out of touch.
    First,
}

impl Peer {
    pub fn new(
        own: HostId,
        host: HostId,
        keys: LinkKeys,
        secret: Key,
        speaks: WireVersions,
        now: Instant,
    ) -> Self {
        Self {
            host,
            outbox: Outbox::default(),
            deposits: Deposits::default(),
            has_deposits: false,
            keyed: Processes::default(),
            state: HostState::default(),
            wall: None,
            heard_other_copy_at: None,
            asks_of_refills: false,
            may_be_quiet: false,
            is_resting: false,
            woken_at: Instant::NEVER,
            leads: host < own,
            period: HOST_HEARTBEAT,
            prod_at: Instant::NEVER,
            sent: 0,
            copied_at: None,
            is_urgent: false,
            envelope: Envelope::new(own, host, keys, speaks),
            secrecy: Secrecy::new(KeyExchange::new(secret, keys, own.0.into(), host.0.into())),
            said: Said::default(),
            newest: None,
            fragment_copies: 1,
            stamp: None,
            stamped_at: now,
            echo: None,
            copies_sent_at: now,
            former: None,
            heard_at: None,
            up_since: None,
            round_trip: Duration::ZERO,
            acks: Vec::new(),
            forwarded: BTreeSet::new(),
            due: now,
            free_at: now,
            spared_until: now,
        }
    }

    pub fn set_keys(&mut self, keys: LinkKeys) {
        self.envelope.set_keys(keys);
        self.secrecy.set_keys(keys);
    }

    /// Its present process, once that has been heard.
    pub fn process(&self) -> Option<Process> {
        self.stamp.map(|stamp| Process { host: self.host, nonce: stamp.nonce })
    }

    /// Its claim to a shard, as of its newest message.
    pub fn claim_to(&self, shard: HostId) -> Option<Claim> {
        self.newest.as_ref()?.news.claims.iter().find(|(of, _)| *of == shard).map(|&(_, claim)| claim)
    }

    /// The device timings that it has last told of for a `silent` host.
    pub fn word_on(&self, silent: HostId) -> Option<[u16; 2]> {
        let told = &self.heard_at.and(self.newest.as_ref())?.news.silent_timings_s;
        told.iter().find(|(of, _)| *of == silent).map(|&(_, timing_s)| timing_s)
    }

    /// Those of its newest message.
    pub fn terms(&self) -> Terms {
        self.newest.as_ref().map(|newest| Terms::of(&newest.news)).unwrap_or_default()
    }

    /// Likewise.
    pub fn remarks(&self) -> impl Iterator<Item = Remark> {
        self.newest.iter().flat_map(|newest| newest.news.all_remarks())
    }

    /// Whether it waits to leave a shard's devices: it still keeps them up, or may be drained.
    pub fn is_leaving(&self, shard: HostId) -> bool {
        let news = self.newest.as_ref().map(|newest| &newest.news);
        news.is_some_and(|news| news.kept.contains(&shard) || !news.state.has_working_disk)
    }

    /// Whether messages have been getting through both ways.
    pub fn is_heard(&self, now: Instant) -> bool {
        let Some(heard_at) = self.heard_at else { return false };
        // Standbys need the shorter wait to pool their last copies.
        let was_busy = self.copied_at.is_some_and(|at| heard_at + HOST_HEARTBEAT < at + rhythm::AFTER_A_COPY);
        let rarer_by =
            if self.may_be_quiet && !was_busy { rhythm::HEARTBEAT - HOST_HEARTBEAT } else { Duration::ZERO };
        now < heard_at + self.longest_rest() + DOWN_AFTER + 2 * rarer_by
    }

    /// For how long it may keep silent beyond the usual.
    fn longest_rest(&self) -> Duration {
        let until_woken = self.woken_at - self.heard_at.unwrap_or_default();
        if self.is_resting { LONGEST_REST.min(until_woken) } else { Duration::ZERO }
    }

    /// When it is asked for a heartbeat.
    fn overdue_at(&self) -> Option<Instant> {
        self.heard_at.filter(|_| self.is_resting).map(|at| at + LONGEST_REST + HOST_HEARTBEAT)
    }

    pub fn is_overdue(&self, now: Instant) -> bool {
        self.overdue_at().is_some_and(|at| at <= now) && self.is_heard(now)
    }

    pub fn is_slow(&self, now: Instant) -> bool {
        self.round_trip > SLOWING_ROUND_TRIP && self.is_heard(now)
    }

    /// Whether it rests, and nothing waits to be sent to it or acknowledged.
    pub fn is_at_rest(&self, now: Instant) -> bool {
        self.is_resting && !self.is_overdue(now) && self.outbox.is_empty()
    }

    /// Whether it is heard, and ready to grant leases.
    pub fn is_up(&self, now: Instant) -> bool {
        self.up_since(now).is_some()
    }

    pub fn up_since(&self, now: Instant) -> Option<Instant> {
        self.up_since.filter(|_| self.is_heard(now))
    }

    /// The body of a datagram, if that is authentic.
    pub fn open(&mut self, datagram: &[u8]) -> Option<Body> {
        if !is_beat(datagram) {
            return self.envelope.open(datagram);
        }
        let message = self.newest.as_ref().and_then(|newest| self.envelope.open_beat(datagram, newest));
        if message.is_none() {
            // It may be from a former copy of that host, which must learn of its successor.
            self.said.forget();
        }
        message.map(Body::Message)
    }

    /// Queues fragments that go to so many `hosts`.
    pub fn send_fragments(&mut self, fragments: &[Fragment], hosts: usize) {
        for fragment in fragments {
            self.fragment_copies = FRAGMENT_COPIES.div_ceil(hosts.max(1)) as u16;
            self.outbox.push(fragment.clone());
        }
    }

    fn is_keyed(&self) -> bool {
        self.stamp.is_some_and(|stamp| self.keyed.has(stamp.nonce))
    }

    /// Queues what is due of its deposit, and of this host's `own`.
    pub fn send_deposits(&mut self, own: &Pieces, now: Instant) {
        self.has_deposits = !own.is_empty() || !self.deposits.kept.is_empty();
        if self.is_keyed() && self.takes_copies(now) {
            let fragments = self.deposits.next_fragments(own, &self.outbox);
            self.send_fragments(&fragments, 1);
        }
    }

    /// Takes those of a message that is not stale.
    pub fn take_acks(&mut self, message: &Message, now: Instant) {
        message.acks.iter().for_each(|&batch| self.outbox.acknowledge(batch));
        if self.stamp == Some(message.stamp) && self.takes_copies(now) {
            // A process that knows of deposits asks for a key as soon as it is asked for one.
            let takes_none = message.reply.is_some() && !self.is_keyed();
            self.deposits.note_return(message.stamp.nonce, &self.outbox, takes_none);
        }
    }

    /// Takes an authentic message, at the process with `own_nonce`.
    pub fn receive(&mut self, message: &Message, own_nonce: u64, now: Instant) -> Arrival {
        let is_of_rest = self.is_resting || message.news.is_resting;
        let rested =
            if is_of_rest { LONGEST_REST.min(HELD_UNIT * message.held.into()) } else { Duration::ZERO };
        let fresh_echo =
            message.echo.filter(|echo| echo.nonce == own_nonce && now < echo.at + rested + FRESH_FOR);
        let is_same_process = self.stamp.is_some_and(|known| known.nonce == message.stamp.nonce);
        let is_former = self.former == Some(message.stamp.nonce);
        // A replay from a former process must not displace a live one. Nor must a former copy that overhears the stamps.
        let is_newest = match self.stamp {
            Some(known) if is_same_process => message.stamp.at > known.at,
            _ if is_former => !self.is_heard(now),
            _ => fresh_echo.is_some() || !self.is_heard(now),
        };
        // A process that has been rolled back cannot echo anything until it is written to in its version. A replay can only
        // lower that until the next message.
        let common = message.speaks.common(self.envelope.speaks).unwrap_or(self.envelope.version);
        if is_newest || (!is_same_process && common < self.envelope.version) {
            self.envelope.version = common;
        }
        if !is_same_process || fresh_echo.is_none() {
            self.said.forget();
        }
        if is_newest {
            if !is_same_process {
                // Of two that have turned up together, either may be the later.
                let has_lasted = self.up_since.is_some_and(|since| since + FRESH_FOR <= now);
                self.former =
                    self.stamp.filter(|_| has_lasted && !is_former).map(|stamp| stamp.nonce).or(self.former);
            }
            let echoed_before = self.newest.as_ref().and_then(|newest| newest.echo);
            if let Some(echo) = fresh_echo.filter(|_| message.echo != echoed_before) {
                self.echo = Some(self.timing_of(message, echo.at));
            }
            self.stamped_at = now;
            (self.stamp, self.newest) = (Some(message.stamp), Some(message.without_copies()));
            self.wall = fresh_echo.map(|echo| Reading::new(message.news.wall, echo.at, now));
            self.round_trip = fresh_echo.map_or(Duration::ZERO, |echo| now - (echo.at + rested));
            if self.round_trip > SLOWING_ROUND_TRIP {
                self.send_by(self.free_at + SLOW_PATH_HEARTBEAT);
            }
            // It must have its first long grant before the short one ends.
            let was_resting = std::mem::replace(&mut self.is_resting, message.news.is_resting);
            if !(was_resting && self.is_resting && fresh_echo.is_some() && message.copies.is_empty()) {
                self.send_within(rhythm::HEARTBEAT);
            } else if self.leads && self.period > rhythm::HEARTBEAT {
                self.send_by(now + self.period / 2);
            }
            // A replay can make the sender echo a former process, but only a live one can prove itself.
            let names_another =
                message.is_echo_proved && message.echo.is_some_and(|echo| echo.nonce != own_nonce);
            if names_another && is_same_process && self.heard_at.is_some() {
                self.heard_other_copy_at = Some(now);
            }
            if !is_same_process {
                (self.heard_at, self.acks) = (None, Vec::new());
                self.secrecy.ask_again();
            }
            self.secrecy.hear(message);
            if message.request.is_some() {
                self.keyed.add(message.stamp.nonce);
            }
        }
        match (fresh_echo.is_some(), is_newest) {
            (false, _) => Arrival::Stale,
            (true, false) => Arrival::Overtaken,
            (true, true) => self.note_newest(message.news.state.clone(), now),
        }
    }

    fn timing_of(&self, message: &Message, sent_at: Instant) -> Echo {
        let held = HELD_UNIT * message.held.into();
        let arrived_us = message.stamp.at.as_micros().wrapping_sub(held.as_micros() as u64);
        let (host, process) = (self.host, message.stamp.nonce);
        Echo { host, process, sent_at, arrived_at: Instant::from_micros(arrived_us), held }
    }

    fn note_newest(&mut self, state: HostState, now: Instant) -> Arrival {
        // A short silence changes nothing: what was lost meanwhile is sent again anyway.
        let is_first = !self.takes_copies(now);
        let is_unchanged = !is_first && state == self.state;
        self.up_since = self.up_since.filter(|_| is_unchanged).or(Some(now)).filter(|_| state.is_ready);
        (self.heard_at, self.state) = (Some(now), state);
        (self.prod_at, self.woken_at) = (self.overdue_at().unwrap_or(Instant::NEVER), Instant::NEVER);
        if is_first { Arrival::First } else { Arrival::Newest }
    }

    /// The datagram that asks it to pass `forward` on.
    pub fn wrap(&self, forward: Forward) -> Option<Vec<u8>> {
        Some(self.envelope.seal(&Body::Forward(self.stamp?, forward)))
    }

    /// Whether an authentic request to forward is no replay, at the process with `own_nonce`.
    pub fn is_new_forward(&mut self, datagram: &[u8], echo: Moment, own_nonce: u64, now: Instant) -> bool {
        while self.forwarded.first().is_some_and(|&(at, _)| at + FRESH_FOR + LONGEST_REST <= now) {
            self.forwarded.pop_first();
        }
        let is_fresh =
            echo.nonce == own_nonce && echo.at <= now && now < echo.at + self.longest_rest() + FRESH_FOR;
        let has_room = self.forwarded.len() < FORWARDS_MAX;
        is_fresh
            && has_room
            && datagram.last_chunk().is_some_and(|&tag| self.forwarded.insert((echo.at, tag)))
    }

    /// Whether it is worth queueing copies for it. If not, it gets them all when it is next heard.
    pub fn takes_copies(&self, now: Instant) -> bool {
        self.heard_at.is_some_and(|heard_at| now < heard_at + self.longest_rest() + FRESH_FOR)
    }

    /// The fragments in a message that is not stale. They will be acknowledged.
    pub fn open_copies(&mut self, message: &Message, now: Instant) -> Vec<Fragment> {
        if message.copies.is_empty() {
            return Vec::new();
        }
        let fragments = self.secrecy.open(&message.copies, message.version);
        if fragments.is_some() {
            self.copied_at = Some(now);
            self.owe_ack(message.batch, now);
        } else if self.stamp == Some(message.stamp) {
            // Only the newest message tells which key is in use.
            self.secrecy.ask_again();
        }
        fragments.unwrap_or_default()
    }

    fn owe_ack(&mut self, batch: u32, now: Instant) {
        if self.acks.len() < ACKS_PER_MESSAGE && !self.acks.contains(&batch) {
            self.acks.push(batch);
        }
        if self.acks.len() >= ACKS_PER_MESSAGE / 2 {
            self.send_by(now);
        }
    }

    pub fn send_by(&mut self, time: Instant) {
        self.due = self.due.min(time);
    }

    /// Has its next message leave no later than this after the last.
    pub fn send_within(&mut self, interval: Duration) {
        self.send_by(self.free_at + interval);
    }

    pub fn hurry(&mut self, now: Instant) {
        self.send_by(now);
        self.is_urgent = true;
    }

    /// When the next message is to be sent.
    pub fn due(&self, pace: Pace) -> Instant {
        if pace.lets_copy_to(self.host) && self.outbox.is_ready() {
            return self.free_at;
        }
        self.due.min(self.prod_at).max(self.free_at).max(self.spared_until)
    }

    /// The next datagram, filled up with copies of records. The next `turn` is when another is due.
    pub fn send(
        &mut self,
        stamp: Moment,
        news: LeaseNews,
        (turn, period): (Instant, Duration),
        pace: Pace,
    ) -> (Vec<u8>, Train) {
        let (mut message, now) = (self.compose(stamp, news, pace.lets_copy_to(self.host)), stamp.at);
        if !message.news.is_resting {
            self.woken_at = self.woken_at.min(now);
        }
        let copied_bytes = message.copies.len();
        if copied_bytes > 0 {
            self.copies_sent_at = now;
        }
        self.sent = self.sent.wrapping_add(1);
        let copies = match (std::mem::take(&mut self.is_urgent), message.copies.is_empty()) {
            (true, _) => URGENT_COPIES,
            (false, false) => self.fragment_copies,
            (false, true) => 1,
        };
        let echo = self.newest.as_ref().and_then(|newest| newest.echo);
        let echoed = echo.filter(|echo| echo.nonce == stamp.nonce && self.is_heard(now)).map(|echo| echo.at);
        let datagram = match self.said.shorten(&mut message, echoed) {
            Some(beat) => self.envelope.seal_beat(beat, &message),
            None => self.envelope.seal(&Body::Message(message)),
        };
        let gap = sending_time(datagram.len(), pace.path_bit_s.unwrap_or(ASSUMED_RATE_BIT_S));
        self.free_at = now + gap * copies.into();
        self.spared_until = now + pace.least_interval(datagram.len() - copied_bytes);
        (self.due, self.period) = (self.next_heartbeat(turn, now), period);
        self.prod_at = Some(self.prod_at).filter(|&at| now < at).unwrap_or(Instant::NEVER);
        let train = Train { payload_bytes: datagram.len(), copies, gap };
        (datagram, train)
    }

    fn compose(&mut self, stamp: Moment, news: LeaseNews, may_copy: bool) -> Message {
        let Envelope { speaks, version, .. } = self.envelope;
        let needs_key = !news.state.revisions.is_empty() || self.has_deposits || self.is_keyed();
        let message = Message {
            speaks,
            version,
            stamp,
            echo: self.stamp,
            held: if version >= 7 {
                (stamp.at - self.stamped_at).div_duration_f32(HELD_UNIT) as u16
            } else {
                0
            },
            is_echo_proved: self.heard_at.is_some(),
            request: if needs_key { self.secrecy.request() } else { None },
            reply: self.secrecy.reply,
            news: news.in_version(version),
            acks: std::mem::take(&mut self.acks),
            batch: u32::MAX,
            copies: Vec::new(),
        };
        if !self.takes_copies(stamp.at) {
            self.outbox.clear();
        }
        let taken = || self.envelope.overhead() + encode(&message, version).len() + COPIES_OVERHEAD_BYTES;
        let has_copies = may_copy && !self.outbox.is_empty();
        let room = if has_copies { MAX_PAYLOAD_BYTES.saturating_sub(taken()) } else { 0 };
        let (batch, fragments) = self.outbox.next_batch(room, version, stamp.at);
        Message { batch, copies: self.secrecy.seal(fragments, version), ..message }
    }

    fn next_heartbeat(&self, turn: Instant, now: Instant) -> Instant {
        if self.round_trip > SLOW_ROUND_TRIP && self.is_heard(now) { now + SLOW_PATH_HEARTBEAT } else { turn }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_model::Epoch;

    const RECORD: &[u8] = b"a customer's load";

    /// A process of host 0 or 1, as the other host's peer.
    struct Process {
        nonce: u8,
        peer: Peer,
    }

    impl Process {
        fn new(host: u32, nonce: u8) -> Self {
            let (keys, secret) = (Key([7; 32]).into(), Key([nonce; 32]));
            Self {
                nonce,
                peer: Peer::new(
                    HostId(host),
                    HostId(1 - host),
                    keys,
                    secret,
                    WireVersions::OWN,
                    Instant::default(),
                ),
            }
        }

        /// Sends a message, with a record if it may. Returns whether it had one, and whether that was read.
        fn send(&mut self, to: &mut Self, now: &mut Instant) -> (bool, bool) {
            *now = *now + Duration::from_millis(100);
            let (shard, epoch, bytes) = (HostId(0), Epoch(1), RECORD.into());
            self.peer.outbox.push(Fragment {
                shard,
                epoch,
                beginning: 0,
                number: 0,
                ends_frame: true,
                bytes,
            });
            let state = HostState { revisions: [(HostId(0), 0)].into(), ..HostState::default() };
            let news = LeaseNews { state, ..LeaseNews::default() };
            let message = self.peer.compose(Moment { nonce: self.nonce.into(), at: *now }, news, true);
            let shows_record = message.copies.windows(RECORD.len()).any(|bytes| bytes == RECORD);
            assert!(!shows_record, "the shared key is enough to read a record");
            to.peer.receive(&message, to.nonce.into(), *now);
            (!message.copies.is_empty(), !to.peer.open_copies(&message, *now).is_empty())
        }
    }

    fn exchange(a: &mut Process, b: &mut Process, now: &mut Instant) -> [(bool, bool); 2] {
        [a.send(b, now), b.send(a, now)]
    }

    #[test]
    fn every_copy_can_be_read_from_the_first_on_whichever_end_has_restarted() {
        let (mut now, mut ends) = (Instant::default(), [Process::new(0, 1), Process::new(1, 2)]);
        for (nonce, host) in (3..).zip([0, 1, 1, 0]) {
            now = now + FRESH_FOR;
            ends[host as usize] = Process::new(host, nonce);
            let [a, b] = &mut ends;
            let sent = [(); 3].map(|()| exchange(a, b, &mut now));
            assert!(
                sent.as_flattened().iter().all(|(has_record, is_read)| has_record == is_read),
                "{sent:?}"
            );
            assert_eq!(sent[2], [(true, true); 2]);
        }
    }

    #[test]
    fn a_host_that_is_rolled_back_is_written_to_in_its_version_at_once() {
        let (mut now, mut ends) = (Instant::default(), [Process::new(0, 1), Process::new(1, 2)]);
        let [a, b] = &mut ends;
        let sent = [(); 3].map(|()| exchange(a, b, &mut now));
        assert_eq!((sent[2], a.peer.envelope.version), ([(true, true); 2], WireVersions::OWN.newest));

        let mut earlier = Process::new(1, 3);
        earlier.peer.envelope.speaks = WireVersions::LAST_RELEASE;
        let is_read = |by: &Process, of: &Process| {
            by.peer.envelope.open(&of.peer.envelope.seal(&Body::Refills(Vec::new())))
        };
        assert_eq!(is_read(&earlier, a), None);
        earlier.send(a, &mut now);
        assert!(is_read(&earlier, a).is_some());
    }

    #[test]
    fn a_second_copy_is_seen_but_a_replay_of_a_former_process_is_not_taken_for_one() {
        let (mut now, mut witness) = (Instant::default(), Process::new(0, 1));
        let [mut other, mut own] = [Process::new(1, 2), Process::new(1, 3)];
        for process in [&mut other, &mut own] {
            (0..3).for_each(|_| _ = exchange(&mut witness, process, &mut now));
        }
        // The witness no longer hears this process. The other has heard nothing new, just like a recording.
        now = now + FRESH_FOR;
        other.send(&mut witness, &mut now);
        witness.send(&mut own, &mut now);
        assert_eq!(own.peer.heard_other_copy_at, None);

        exchange(&mut witness, &mut other, &mut now);
        witness.send(&mut own, &mut now);
        assert_eq!(own.peer.heard_other_copy_at, Some(now));
    }

    #[test]
    fn a_host_gets_a_key_again_after_a_second_copy_has_taken_its_place() {
        let (mut now, mut holder) = (Instant::default(), Process::new(0, 1));
        let mut copies = [Process::new(1, 2), Process::new(1, 3)];
        for copy in [0, 1, 0] {
            now = now + DOWN_AFTER;
            let sent = [(); 3].map(|()| exchange(&mut holder, &mut copies[copy], &mut now));
            assert_eq!(sent[2], [(true, true); 2]);
        }
    }
}
