//! What a host knows of one other host that shares a group with it, and when to send to it.

use crate::lease::{Claim, Grant, Process};
use crate::replication::Outbox;
use crate::wire::{Body, Direction, HostState, MAX_DATAGRAM_BYTES, Message, Stamp, encoded_len};
use feederwide_link::LinkKeys;
use feederwide_model::{HEADER_BYTES, HostId, Instant};
use std::time::Duration;

/// The time between two messages when nothing is urgent. Each renews the sender's leases.
pub(crate) const HEARTBEAT: Duration = Duration::from_millis(500);

/// A round trip that takes longer than this leaves a lease too little time for a heartbeat that is lost...
const SLOW_ROUND_TRIP: Duration = Duration::from_millis(3250);

/// ...so on such a path heartbeats are sent this often.
const SLOW_PATH_HEARTBEAT: Duration = Duration::from_millis(125);

/// A host counts as down once no message has come for this long: the longest delay, and one heartbeat that is lost.
const DOWN_AFTER: Duration = Duration::from_secs(3);

/// A message that echoes an older stamp than this is a replay, or comes from a host that cannot hear this one.
const FRESH_FOR: Duration = Duration::from_secs(6);

/// Acknowledgements are sent early when this many are owed, so that they always fit a datagram.
const ACKS_PER_MESSAGE: usize = 24;

/// The rate to keep to where none is configured.
const ASSUMED_RATE_BIT_S: u64 = 20_000_000;

#[derive(Clone, Debug)]
pub(crate) struct Peer {
    pub host: HostId,
    pub outbox: Outbox,
    /// As of its newest message.
    pub state: HostState,
    /// When its newest message that was meant for another process of this host came.
    pub heard_other_copy_at: Option<Instant>,
    pub inbound: Direction,
    pub outbound: Direction,
    /// The newest stamp from its present process.
    stamp: Option<Stamp>,
    heard_at: Option<Instant>,
    /// Since when it has been ready, and heard without a break, and its state has been the same.
    up_since: Option<Instant>,
    /// The age of the stamp that its newest message echoed.
    round_trip: Duration,
    acks: Vec<u32>,
    due: Instant,
    /// When the last datagrams will have left.
    free_at: Instant,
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

/// What a host has to say about leases.
pub(crate) struct LeaseNews {
    pub state: HostState,
    pub claims: Vec<(HostId, Claim)>,
    pub grants: Vec<(HostId, Grant)>,
}

impl Peer {
    pub fn new(own: HostId, host: HostId, keys: LinkKeys, now: Instant) -> Self {
        Self {
            host,
            outbox: Outbox::default(),
            state: HostState::default(),
            heard_other_copy_at: None,
            inbound: Direction::new(host, own, keys),
            outbound: Direction::new(own, host, keys),
            stamp: None,
            heard_at: None,
            up_since: None,
            round_trip: Duration::ZERO,
            acks: Vec::new(),
            due: now,
            free_at: now,
        }
    }

    pub fn set_keys(&mut self, own: HostId, keys: LinkKeys) {
        (self.inbound, self.outbound) =
            (Direction::new(self.host, own, keys), Direction::new(own, self.host, keys));
    }

    /// Its present process, once that has been heard.
    pub fn process(&self) -> Option<Process> {
        self.stamp.map(|stamp| Process { host: self.host, nonce: stamp.nonce })
    }

    /// Whether messages have been getting through both ways.
    pub fn is_heard(&self, now: Instant) -> bool {
        self.heard_at.is_some_and(|heard_at| now < heard_at + DOWN_AFTER)
    }

    /// For how long it has been heard and ready to grant leases, if it is.
    pub fn up_for(&self, now: Instant) -> Option<Duration> {
        self.up_since(now).map(|since| now - since)
    }

    pub fn up_since(&self, now: Instant) -> Option<Instant> {
        self.up_since.filter(|_| self.is_heard(now))
    }

    /// Takes an authentic message, at the process with `own_nonce`.
    pub fn receive(&mut self, message: &Message, own_nonce: u64, now: Instant) -> Arrival {
        let is_fresh = message.echo.is_some_and(|echo| echo.nonce == own_nonce && now < echo.at + FRESH_FOR);
        let is_same_process = self.stamp.is_some_and(|known| known.nonce == message.stamp.nonce);
        // A replay from a former process must not displace a live one.
        let is_newest = match self.stamp {
            Some(known) if is_same_process => message.stamp.at > known.at,
            _ => is_fresh || !self.is_heard(now),
        };
        if is_newest {
            self.stamp = Some(message.stamp);
            self.round_trip = message.echo.filter(|_| is_fresh).map_or(Duration::ZERO, |echo| now - echo.at);
            if is_same_process
                && message.echo.is_some_and(|echo| echo.nonce != own_nonce)
                && self.heard_at.is_some()
            {
                self.heard_other_copy_at = Some(now);
            }
            if !is_same_process {
                (self.heard_at, self.acks) = (None, Vec::new());
            }
        }
        match (is_fresh, is_newest) {
            (false, _) => Arrival::Stale,
            (true, false) => Arrival::Overtaken,
            (true, true) => self.note_newest(message.state, now),
        }
    }

    fn note_newest(&mut self, state: HostState, now: Instant) -> Arrival {
        // A short silence changes nothing: what was lost meanwhile is sent again anyway.
        let is_first = self.heard_at.is_none_or(|heard_at| now >= heard_at + FRESH_FOR);
        let is_unchanged = !is_first && state == self.state;
        self.up_since = self.up_since.filter(|_| is_unchanged).or(Some(now)).filter(|_| state.is_ready);
        (self.heard_at, self.state) = (Some(now), state);
        if is_first { Arrival::First } else { Arrival::Newest }
    }

    /// Whether it is worth queueing copies for it. If not, it gets them all when it is next heard.
    pub fn takes_copies(&self, now: Instant) -> bool {
        self.heard_at.is_some_and(|heard_at| now < heard_at + FRESH_FOR)
    }

    pub fn owe_ack(&mut self, batch: u32, now: Instant) {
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

    /// When the next message is to be sent.
    pub fn due(&self) -> Instant {
        self.due.max(self.free_at)
    }

    /// The next datagram, filled up with copies of records. Returns also whether it has any.
    pub fn compose(&mut self, stamp: Stamp, leases: LeaseNews) -> (Vec<u8>, bool) {
        let (LeaseNews { state, claims, grants }, now) = (leases, stamp.at);
        let (echo, acks) = (self.stamp, std::mem::take(&mut self.acks));
        let mut message =
            Message { stamp, echo, state, claims, grants, acks, batch: u32::MAX, fragments: Vec::new() };
        let room = MAX_DATAGRAM_BYTES.saturating_sub(self.outbound.overhead() + encoded_len(&message) + 1);
        if !self.takes_copies(now) {
            self.outbox.clear();
        }
        (message.batch, message.fragments) = self.outbox.next_batch(room, now);
        self.due = if self.outbox.has_unsent() { now } else { now + self.heartbeat(now) };
        let has_records = !message.fragments.is_empty();
        (self.outbound.seal(&Body::Message(message)), has_records)
    }

    fn heartbeat(&self, now: Instant) -> Duration {
        if self.round_trip > SLOW_ROUND_TRIP && self.is_heard(now) { SLOW_PATH_HEARTBEAT } else { HEARTBEAT }
    }

    /// Notes that copies of a datagram are leaving. Returns the time from one to the next.
    pub fn occupy(
        &mut self,
        datagram: &[u8],
        copies: u16,
        rate_bit_s: Option<u64>,
        now: Instant,
    ) -> Duration {
        let bits = 8 * (datagram.len() + HEADER_BYTES) as u64;
        let gap = Duration::from_micros(
            (bits * 1_000_000).div_ceil(rate_bit_s.unwrap_or(ASSUMED_RATE_BIT_S).max(1)),
        );
        self.free_at = now + gap * copies.into();
        gap
    }
}
