//! One end of a link of either kind.

use crate::direct::Direct;
use crate::remote::Remote;
use crate::{Address, Identity, Lane, LinkKeys, LinkStatus, OneWayDelay, Patience};
use feederwide_model::{Epoch, HostId, Instant};
use std::time::Duration;

/// One end of a link, for one incarnation of its controller.
///
/// [`offer`](Self::offer) values and [`receive`](Self::receive) datagrams at any time. Then call
/// [`poll`](Self::poll) until it returns nothing, and again at [`wake`](Self::wake). A [`Direct`] link has no datagrams.
#[derive(Clone, Debug)]
pub struct Link {
    end: End,
    /// The time between the sweeps that produce its values, if they come from sweeps.
    pub sweep_interval: Duration,
}

#[derive(Clone, Debug)]
enum End {
    Remote(Box<Remote>),
    Direct(Direct),
}

/// Identical datagrams, to be sent one now and then one every `gap`.
#[derive(Clone, Debug, PartialEq)]
pub struct Transmission {
    /// The UDP payload.
    pub datagram: Vec<u8>,
    /// At least one.
    pub copies: u16,
    /// The time from one to the next.
    pub gap: Duration,
    /// The host to send them to; `None` for every host that may run the neighbour.
    pub host: Option<HostId>,
    /// Whether the datagram had better go by other ways too: the path may be cut, or urgent news has just been held up on it.
    pub goes_round: bool,
}

/// What a datagram brought.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Received<'a> {
    /// The neighbour has a new incarnation, or its first. Nothing more will be taken from former ones, and every lane's
    /// value is sent to it afresh.
    NewIncarnation,
    /// A lane has a newer value.
    Update(Update<'a>),
}

/// A value that supersedes all before it on its lane.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Update<'a> {
    /// Its lane.
    pub lane: Lane,
    /// The value, which is authentic but otherwise unchecked.
    pub bytes: &'a [u8],
    /// The version that it is written in.
    pub wire_version: u8,
    /// An estimate of the time since the neighbour offered it.
    pub age: Duration,
    /// The part of that which is a delay beyond the least, or else a pause of the neighbour's clock that has yet to show.
    pub excess: Duration,
}

impl Link {
    /// The end that sends to `address`.
    pub fn new(
        address: Address,
        keys: LinkKeys,
        rate_bit_s: Option<u64>,
        identity: Identity,
        now: Instant,
    ) -> Self {
        let remote = Remote::new(address, keys, rate_bit_s, identity, now);
        Self { end: End::Remote(Box::new(remote)), sweep_interval: Duration::ZERO }
    }

    /// The end of a link to a `neighbour` in the same process.
    pub fn direct_to(neighbour: feederwide_model::BusId) -> Self {
        Self { end: End::Direct(Direct::new(neighbour)), sweep_interval: Duration::ZERO }
    }

    /// Whether it is such a link.
    #[inline]
    pub fn is_direct(&self) -> bool {
        matches!(self.end, End::Direct(_))
    }

    /// Its state, if it is.
    #[inline]
    pub fn direct(&mut self) -> Option<&mut Direct> {
        if let End::Direct(direct) = &mut self.end { Some(direct) } else { None }
    }

    /// Buys no copies to save less than this delay, however urgent a value is.
    pub fn set_least_latency_budget(&mut self, least: Duration) {
        if let End::Remote(remote) = &mut self.end {
            remote.least_latency_budget = least;
        }
    }

    /// Replaces the keys without interrupting the link.
    #[inline]
    pub fn set_keys(&mut self, keys: LinkKeys) {
        if let End::Remote(remote) = &mut self.end {
            remote.set_keys(keys);
        }
    }

    /// Before any datagram: accepts no incarnation of the neighbour with a lower epoch than this, and tells one so.
    #[inline]
    pub fn refuse_below(&mut self, epoch: Epoch) {
        if let End::Remote(remote) = &mut self.end {
            remote.refuse_below(epoch);
        }
    }

    /// Accepts no incarnation of the neighbour with a higher epoch than [this](Epoch::highest_credible).
    #[inline]
    pub fn refuse_above(&mut self, epoch: Epoch) {
        if let End::Remote(remote) = &mut self.end {
            remote.refuse_above(epoch);
        }
    }

    /// The least epoch that the neighbour must have.
    #[inline]
    pub fn accepted_epoch(&self) -> Option<Epoch> {
        match &self.end {
            End::Remote(remote) => remote.accepted_epoch(),
            End::Direct(_) => None,
        }
    }

    /// Says how long to wait before it joins a neighbour that follows another incarnation of this bus. At first it does not.
    #[inline]
    pub fn set_deference(&mut self, deference: Duration) {
        if let End::Remote(remote) = &mut self.end {
            remote.set_deference(deference);
        }
    }

    /// Sends hellos until the neighbour is next heard, to find out whether it has accepted another incarnation.
    #[inline]
    pub fn inquire(&mut self, now: Instant) {
        if let End::Remote(remote) = &mut self.end {
            remote.inquire(now);
        }
    }

    /// Replaces a lane's value. `latency_budget` is the mean delay above the link's minimum delay that it can afford; zero
    /// makes it urgent.
    #[inline]
    pub fn offer(&mut self, lane: Lane, bytes: &[u8], latency_budget: Duration, now: Instant) {
        match &mut self.end {
            End::Remote(remote) => remote.offer_in(lane, |_| bytes.to_vec(), latency_budget, now),
            End::Direct(direct) => direct.offer_bytes(lane, bytes),
        }
    }

    /// The same for a value that `write` gives in each wire version. A direct link only notes that there is one.
    #[inline]
    pub fn offer_in(
        &mut self,
        lane: Lane,
        write: impl Fn(u8) -> Vec<u8>,
        latency_budget: Duration,
        now: Instant,
    ) {
        match &mut self.end {
            End::Remote(remote) => remote.offer_in(lane, write, latency_budget, now),
            End::Direct(direct) => direct.offer(lane),
        }
    }

    /// Takes any bytes at all. What is not authentic and new is counted, and has no other effect.
    ///
    /// The datagram is decrypted into `body`.
    #[inline]
    pub fn receive<'a>(
        &mut self,
        datagram: &[u8],
        body: &'a mut Vec<u8>,
        now: Instant,
    ) -> Option<Received<'a>> {
        match &mut self.end {
            End::Remote(remote) => remote.receive(datagram, body, now),
            End::Direct(_) => None,
        }
    }

    /// That of the last authentic datagram since the last call.
    #[inline]
    pub fn take_origin(&mut self) -> Option<crate::Origin> {
        if let End::Remote(remote) = &mut self.end { remote.origin.take() } else { None }
    }

    /// Whether the datagrams since the last call have shown that either end's clock has jumped or stood still.
    #[inline]
    pub fn take_clock_jump(&mut self) -> bool {
        match &mut self.end {
            End::Remote(remote) => remote.take_clock_jump(),
            End::Direct(_) => false,
        }
    }

    /// For how long this end's clock has stood still while this incarnation of the neighbour ran on, unless that one's has leapt.
    #[inline]
    pub fn time_lost(&self) -> Duration {
        match &self.end {
            End::Remote(remote) => remote.time_lost(),
            End::Direct(_) => Duration::ZERO,
        }
    }

    /// Counts a value that was authentic, but that made no sense to the caller.
    #[inline]
    pub fn count_malformed(&mut self) {
        if let End::Remote(remote) = &mut self.end {
            remote.count_malformed();
        }
    }

    /// When [`poll`](Self::poll) next has something to send.
    #[inline]
    pub fn wake(&self) -> Instant {
        match &self.end {
            End::Remote(remote) => remote.wake(),
            End::Direct(_) => Instant::NEVER,
        }
    }

    /// The next train, if one is due and the last has left.
    #[inline]
    pub fn poll(&mut self, now: Instant) -> Option<Transmission> {
        match &mut self.end {
            End::Remote(remote) => remote.poll(now),
            End::Direct(_) => None,
        }
    }

    /// Has it send only in its turns on the host's uplink, or with `None` whenever it likes.
    pub fn set_patience(&mut self, patience: Option<&'static Patience>) {
        if let End::Remote(remote) = &mut self.end {
            remote.patience = patience;
        }
    }

    /// After a [`poll`](Self::poll): the time by which it wants a turn, if that is news. It sends nothing until it gets one.
    #[inline]
    pub fn ask_for_turn(&mut self, now: Instant) -> Option<Instant> {
        match &mut self.end {
            End::Remote(remote) => remote.ask_for_turn(now),
            End::Direct(_) => None,
        }
    }

    /// Lets the next poll send one train.
    pub fn give_turn(&mut self) {
        if let End::Remote(remote) = &mut self.end {
            remote.give_turn();
        }
    }

    /// Since when the neighbour has acknowledged nothing new on a lane, if it is behind at all.
    #[inline]
    pub fn unanswered_since(&self, lane: Lane) -> Option<Instant> {
        match &self.end {
            End::Remote(remote) => remote.unanswered_since(lane),
            End::Direct(_) => None,
        }
    }

    /// The epoch of another incarnation of this end's own bus, if the neighbour has accepted one in its place. This end is then silent.
    #[inline]
    pub fn rival(&self) -> Option<Epoch> {
        match &self.end {
            End::Remote(remote) => remote.rival(),
            End::Direct(_) => None,
        }
    }

    /// Says whether a whole tree waits for its few values. They get no more copies for that, but are acknowledged and repeated
    /// as soon as urgent ones.
    #[inline]
    pub fn set_pressed(&mut self, is_pressed: bool) {
        if let End::Remote(remote) = &mut self.end {
            remote.is_pressed = is_pressed;
        }
    }

    /// The wire version that it has agreed with the neighbour's last incarnation.
    #[inline]
    pub fn wire_version(&self) -> Option<u8> {
        match &self.end {
            End::Remote(remote) => remote.wire_version(),
            End::Direct(_) => None,
        }
    }

    /// When the neighbour was last heard, if ever. That lies for ever ahead while a direct link is connected.
    #[inline]
    pub fn heard_at(&self) -> Option<Instant> {
        match &self.end {
            End::Remote(remote) => remote.heard_at(),
            End::Direct(direct) => direct.heard_at,
        }
    }

    /// Whether the neighbour has been heard within [`SILENCE`](crate::SILENCE).
    #[inline]
    pub fn is_up(&self, now: Instant) -> bool {
        match &self.end {
            End::Remote(remote) => remote.is_up(now),
            End::Direct(direct) => direct.is_connected(),
        }
    }

    /// The least time that a datagram takes one way, once the neighbour has been heard. See also [`Direct::slow_hop`].
    #[inline]
    pub fn min_delay(&self) -> Option<Duration> {
        match &self.end {
            End::Remote(remote) => remote.min_delay(),
            End::Direct(direct) => Some(direct.slow_hop),
        }
    }

    /// The time that short, urgent news takes one way, once the neighbour has been heard.
    #[inline]
    pub fn one_way_delay(&self) -> Option<OneWayDelay> {
        match &self.end {
            End::Remote(remote) => remote.one_way_delay(),
            End::Direct(_) => Some(OneWayDelay::default()),
        }
    }

    /// A snapshot for operators.
    #[inline]
    pub fn status(&self, now: Instant) -> LinkStatus {
        match &self.end {
            End::Remote(remote) => remote.status(now),
            End::Direct(direct) => direct.status(now),
        }
    }
}
