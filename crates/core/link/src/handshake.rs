//! Finds the neighbour's present incarnation, and fences off its former ones, without trusting any disk.
//!
//! Each end has a [request](crate::noise) for the other's key. It accepts a new incarnation of its neighbour only from a
//! hello with the reply to its *current* request, which that uses up. So a replayed hello is never accepted.
//!
//! ```text
//! restarted end                                its neighbour
//!   join(incarnation b, request 1)          ->
//!                                           <-  join(incarnation a, request 7, reply 1)       b accepts a
//!   join(incarnation b, reply 7, accepted a) ->                                               a accepts b
//!                                           <-  data, under a's key for b
//! ```
//!
//! An end hands out its key for an incarnation only until that has accepted it, and sends data only from then on. So
//! whoever steals the link's key can never fetch a key under which anything has been sent.
//!
//! Two incarnations of a bus can be alive at once, as when a frozen machine is replaced and then wakes up. All
//! neighbours must prefer the same one, so incarnations are ordered by their epochs, and an end never accepts one that
//! is lower than the one it has. It tells the lower one so, which is then *displaced*, and silent for good:
//!
//! ```text
//! former end                                   its neighbour, which has accepted b
//!   join(incarnation z)                     ->
//!                                           <-  answer(accepted b)                            z is displaced
//! ```
//!
//! Epochs come from wall clocks, so a neighbour that has lost its disk can accept a successor with a *lower* one. The higher
//! end has then missed what those two did, and must not come back as if it had been there. It is displaced too, if it has
//! lost the incarnation that it knew. That tells it from the neighbour, which sees just the same of it.
//! If it has never known one, it cannot tell a successor from a dead predecessor, and gives its host time to find that out.

use crate::delays::Stamp;
use crate::keys::{Key, LinkKeys};
use crate::noise::{KeyExchange, KeyRequest};
use crate::versions::WireVersions;
use crate::wire::{Address, Echo, Hello, Incarnation, Purpose};
use feederwide_model::{Epoch, HostId, Instant};
use std::cmp::Ordering;
use std::time::Duration;

/// The least time between two hellos. On a link that is up it is a retry's, which bounds what replays can provoke.
const SPACING: Duration = Duration::from_millis(20);
pub(crate) const FIRST_RETRY: Duration = Duration::from_millis(250);
const LONGEST_RETRY: Duration = Duration::from_secs(2);

/// Which incarnation of its bus a link end belongs to. All the links of one controller are given the same.
#[derive(Clone, Copy, Debug, Default)]
pub struct Identity {
    /// Its rank among the incarnations of the bus.
    pub epoch: Epoch,
    /// The host that it runs on, which neighbours send their datagrams to.
    pub host: HostId,
    /// Random bytes that have never been used before.
    pub entropy: [u8; 16],
    /// The versions of the wire format that its host speaks.
    pub speaks: WireVersions,
}

#[derive(Clone, Debug)]
pub(crate) struct Handshake {
    exchange: Box<KeyExchange>,
    incarnation: Incarnation,
    host: HostId,
    pub speaks: WireVersions,
    accepted: Option<Incarnation>,
    /// Whether the accepted incarnation has accepted this one.
    mutual: bool,
    /// The epoch of another incarnation of this bus that the neighbour has accepted in its place.
    rival: Option<Epoch>,
    /// Whether the accepted incarnation has been asked after, and has not answered.
    pub is_unanswered: bool,
    /// For how long it leaves the neighbour to a lower incarnation of this bus.
    pub deference: Duration,
    /// When it first heard of one, and the highest incarnation of the neighbour that has told of one.
    deferring: Option<(Instant, Incarnation)>,
    /// An incarnation above this is not accepted, since no successor could outrank it.
    pub highest_credible: Epoch,
    attempt: u32,
    retry: Duration,
    /// This end's own hello, a join.
    own: Outgoing,
    /// Its answer to an incarnation that it will not accept.
    answer: Outgoing,
    /// The tags of the last few hellos, to drop their other copies unverified.
    recent: [u64; 4],
}

/// A hello that is to be sent.
#[derive(Clone, Debug, Default)]
struct Outgoing {
    due: Option<Instant>,
    sent_at: Instant,
    quiet_until: Instant,
    heard: Option<Box<Heard>>,
    /// The host of the hello that it replies to, if it does.
    to: Option<HostId>,
}

/// What is needed of a hello to echo it.
#[derive(Clone, Copy, Debug)]
struct Heard {
    incarnation: Incarnation,
    request: KeyRequest,
    lag: Stamp,
    has_accepted_us: bool,
}

impl Outgoing {
    fn reply_to(&mut self, host: HostId, now: Instant) {
        (self.due, self.to) = (Some(now.max(self.quiet_until)), Some(host));
    }
}

/// A new incarnation of the neighbour, with a first measurement of the link each way.
pub(crate) struct Accepted {
    pub host: HostId,
    pub lag_in: Stamp,
    pub lag_out: Stamp,
    /// The keys of the data that it sends, and of the data that it is sent.
    pub key_in: Key,
    pub key_out: Key,
}

impl Handshake {
    pub fn new(address: Address, keys: LinkKeys, identity: Identity, now: Instant) -> Self {
        // Clones of a machine draw the same entropy, but the controllers that they start get different epochs.
        let seed =
            Key(blake3::derive_key("feederwide 3 incarnation", &identity.entropy)).derive(&identity.epoch);
        // The name tells apart those with equal epochs.
        let Key(name) = seed.derive(&("name", address.from));
        let name = std::array::from_fn(|index| name[index]);
        let secret = seed.derive(&("link", address));
        Self {
            exchange: Box::new(KeyExchange::new(secret, keys, address.from.0, address.to.0)),
            incarnation: Incarnation { epoch: identity.epoch, name },
            host: identity.host,
            speaks: identity.speaks,
            accepted: None,
            mutual: false,
            rival: None,
            is_unanswered: false,
            deference: Duration::ZERO,
            deferring: None,
            highest_credible: Epoch(u64::MAX),
            attempt: 0,
            retry: FIRST_RETRY,
            own: Outgoing { due: Some(now), ..Outgoing::default() },
            answer: Outgoing::default(),
            recent: [0; 4],
        }
    }

    pub fn set_keys(&mut self, keys: LinkKeys) {
        self.exchange.set_keys(keys);
    }

    /// Whether data may be sent.
    pub fn is_mutual(&self) -> bool {
        self.mutual && self.rival.is_none()
    }

    /// Acts as if it had accepted the lowest incarnation with this epoch.
    pub fn refuse_below(&mut self, epoch: Epoch) {
        self.accepted.get_or_insert(Incarnation { epoch, name: ANY_NAME });
    }

    pub fn accepted_epoch(&self) -> Option<Epoch> {
        self.accepted.map(|accepted| accepted.epoch)
    }

    pub fn rival(&self) -> Option<Epoch> {
        self.rival
    }

    pub fn is_copy(&self, tag: u64) -> bool {
        self.recent.contains(&tag)
    }

    /// Takes an authentic hello, which may still be a replay.
    pub fn hear(&mut self, hello: &Hello, tag: u64, now: Instant) -> Option<Accepted> {
        self.recent.rotate_right(1);
        self.recent[0] = tag;
        let lag_in = Stamp::at(now).lag_behind(hello.stamp);
        let (incarnation, host) = (hello.incarnation, hello.host);
        let has_accepted_us = hello.accepted == Some(self.incarnation);
        let heard =
            Some(Box::new(Heard { incarnation, request: hello.request, lag: lag_in, has_accepted_us }));
        // Only a hello that echoes the current request is known not to be a replay from before the last acceptance.
        let echo = hello.echo.filter(|echo| echo.request_id == self.exchange.request().id());
        let higher =
            hello.accepted.filter(|accepted| echo.is_some() && keeps_out(*accepted, self.incarnation));
        self.rival = self.rival.max(higher.map(|higher| higher.epoch));
        if hello.purpose == Purpose::Answer
            || self.rival.is_some()
            || incarnation.epoch > self.highest_credible
        {
            return None;
        }
        if self.accepted.is_some_and(|accepted| keeps_out(accepted, incarnation)) {
            self.answer.heard = heard;
            self.answer.reply_to(host, now);
            return None;
        }

        let other = hello.accepted.filter(|other| !has_accepted_us && other.name != ANY_NAME);
        if let Some(other) = other
            && self.is_unanswered
            && self.mutual
            && Some(incarnation) > self.accepted
        {
            // It may be a replay. A hello without a key for it brings a fresh one.
            self.rival = echo.and(Some(other.epoch));
            self.own.heard = None;
            self.own.reply_to(host, now);
            return None;
        }
        if other.is_some() && self.defers_to(incarnation, now) {
            // Without this end's key the neighbour cannot accept it. The next join brings another hello.
            return None;
        }

        self.own.heard = heard;
        let accepted = echo.filter(|_| Some(incarnation) > self.accepted).and_then(|echo| {
            let (key_in, key_out) = (self.exchange.take(&echo.reply?)?, self.exchange.key_for(&incarnation));
            Some(Accepted { host, lag_in, lag_out: echo.lag, key_in, key_out })
        });
        if accepted.is_some() {
            (self.accepted, self.mutual, self.retry) = (Some(incarnation), false, FIRST_RETRY);
        }
        if self.accepted == Some(incarnation) && has_accepted_us {
            self.confirm();
        } else {
            self.own.reply_to(host, now);
        }
        accepted
    }

    /// Whether a `neighbour` that follows another incarnation of this bus is not to be joined yet. One that is outranked by
    /// any that was heard meanwhile waits twice as long, and no longer, since that may have been a replay.
    fn defers_to(&mut self, neighbour: Incarnation, now: Instant) -> bool {
        let (since, highest) = self.deferring.get_or_insert((now, neighbour));
        *highest = neighbour.max(*highest);
        now - *since < self.deference.saturating_mul(if neighbour < *highest { 2 } else { 1 })
    }

    /// The accepted incarnation has shown that it accepts this one.
    pub fn confirm(&mut self) {
        if !self.mutual {
            (self.mutual, self.own.due) = (true, None);
        }
    }

    /// When the next hello is to be sent. `in_doubt_from` is when the neighbour's silence will need an explanation:
    /// it may have accepted another incarnation of this bus, or have moved to another host.
    pub fn due(&self, in_doubt_from: Option<Instant>) -> Option<Instant> {
        let inquiry = in_doubt_from.map(|from| from.max(self.own.sent_at + LONGEST_RETRY));
        [self.own.due, self.answer.due, inquiry].into_iter().flatten().min().filter(|_| self.rival.is_none())
    }

    /// The hello that is due, and the host that it is for if it is a reply.
    pub fn next_hello(&mut self, now: Instant) -> (Hello, Option<HostId>) {
        let (purpose, outgoing) = if self.answer.due.is_some_and(|due| due <= now) {
            (self.answer.due, self.answer.quiet_until) = (None, now + FIRST_RETRY);
            (Purpose::Answer, &mut self.answer)
        } else {
            let is_unanswered =
                if self.mutual { self.own.due.is_none() } else { self.retry == LONGEST_RETRY };
            self.own.quiet_until = now + if self.mutual { FIRST_RETRY } else { SPACING };
            self.own.due = (!self.mutual).then(|| now + self.retry);
            self.retry = (self.retry * 3 / 2).min(LONGEST_RETRY);
            (if is_unanswered { Purpose::Inquiry } else { Purpose::Join }, &mut self.own)
        };
        outgoing.sent_at = now;
        let (heard, to) = (outgoing.heard.as_deref().copied(), outgoing.to.take());
        self.attempt = self.attempt.wrapping_add(1);
        let Self { incarnation, host, attempt, accepted, speaks, .. } = *self;
        let (request, echo) = (self.exchange.request(), heard.map(|heard| self.echo(heard)));
        (
            Hello {
                purpose,
                incarnation,
                host,
                attempt,
                stamp: Stamp::at(now),
                request,
                echo,
                accepted,
                speaks,
            },
            to,
        )
    }

    fn echo(&mut self, heard: Heard) -> Echo {
        let may_have_key = match Some(heard.incarnation).cmp(&self.accepted) {
            Ordering::Less => false,
            Ordering::Equal => !self.mutual,
            Ordering::Greater => true,
        };
        let key = (may_have_key && !heard.has_accepted_us).then(|| self.exchange.key_for(&heard.incarnation));
        let reply = key.and_then(|key| self.exchange.reply(heard.request, key));
        Echo { request_id: heard.request.id(), lag: heard.lag, reply }
    }
}

/// Stands for the one incarnation with some epoch that a former run of this end had accepted.
const ANY_NAME: [u8; 16] = [0; 16];

/// An end accepts only one incarnation with each epoch, since the epoch is all that its disk keeps. Two machines whose
/// clocks were never set can start with the same.
fn keeps_out(accepted: Incarnation, other: Incarnation) -> bool {
    let is_tie = accepted.epoch == other.epoch && ![other.name, ANY_NAME].contains(&accepted.name);
    accepted.epoch > other.epoch || is_tie
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_model::BusId;

    const NOW: Instant = Instant::from_micros(0);

    fn end(from: u64, entropy: u8) -> Handshake {
        let identity =
            Identity { epoch: Epoch(entropy.into()), entropy: [entropy; 16], ..Identity::default() };
        Handshake::new(Address { from: BusId(from), to: BusId(1 - from) }, Key([7; 32]).into(), identity, NOW)
    }

    fn shake_hands(a: &mut Handshake, b: &mut Handshake) {
        while !(a.is_mutual() && b.is_mutual()) {
            b.hear(&a.next_hello(NOW).0, 0, NOW);
            a.hear(&b.next_hello(NOW).0, 0, NOW);
        }
    }

    #[test]
    fn an_incarnation_with_an_incredible_epoch_does_not_keep_its_successor_out() {
        let (mut victim, mut liar) = (end(0, 1), end(1, 200));
        victim.highest_credible = Epoch(100);
        for _ in 0..5 {
            liar.hear(&victim.next_hello(NOW).0, 0, NOW);
            victim.hear(&liar.next_hello(NOW).0, 0, NOW);
        }
        assert_eq!(victim.accepted_epoch(), None);
        shake_hands(&mut victim, &mut end(1, 2));
    }

    /// The thief has the link's key, so it can read the names in recorded hellos and make requests of its own.
    #[test]
    fn no_key_that_data_has_gone_under_is_handed_out_again() {
        let (mut victim, mut former, mut present) = (end(0, 1), end(1, 1), end(1, 2));
        shake_hands(&mut victim, &mut former);
        shake_hands(&mut victim, &mut present);
        for incarnation in [former.incarnation, present.incarnation] {
            victim.hear(&Hello { incarnation, ..end(1, 9).next_hello(NOW).0 }, 0, NOW);
            assert_eq!(victim.next_hello(NOW).0.echo.map(|echo| echo.reply), Some(None));
        }
    }
}
