//! Finds the neighbour's present incarnation, and fences off its former ones, without trusting any disk.
//!
//! Each end has a challenge. It accepts a new incarnation of its neighbour only from a hello that echoes its *current*
//! challenge, and then changes the challenge. So a replayed hello is never accepted.
//!
//! ```text
//! restarted end                                its neighbour
//!   join(incarnation b, challenge 1)        ->
//!                                           <-  join(incarnation a, challenge 7, echo 1)      b accepts a
//!   join(incarnation b, echo 7, accepted a) ->                                                a accepts b
//!                                           <-  data, under a key for (a, b)
//! ```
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

use crate::keys::{Key, Tag};
use crate::timing::Stamp;
use crate::wire::{Address, Hello, Incarnation, Purpose, put};
use feederwide_model::{Epoch, HostId, Instant};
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
}

#[derive(Clone, Debug)]
pub(crate) struct Handshake {
    /// The seed of this incarnation's challenges.
    secret: Key,
    incarnation: Incarnation,
    host: HostId,
    /// How many incarnations of the neighbour have been accepted.
    accepted_count: u64,
    accepted: Option<Incarnation>,
    /// Whether the accepted incarnation has accepted this one.
    mutual: bool,
    /// The epoch of a higher incarnation of this bus that the neighbour has accepted.
    rival: Option<Epoch>,
    attempt: u32,
    retry: Duration,
    /// This end's own hello, a join.
    own: Outgoing,
    /// Its answer to an incarnation that it will not accept.
    answer: Outgoing,
    /// The tags of the last few hellos, to drop their other copies unverified.
    recent: [Tag; 4],
}

/// A hello that is to be sent.
#[derive(Clone, Copy, Debug, Default)]
struct Outgoing {
    due: Option<Instant>,
    sent_at: Instant,
    quiet_until: Instant,
    echo: Option<(u64, Stamp)>,
    /// The host of the hello that it replies to, if it does.
    to: Option<HostId>,
}

impl Outgoing {
    fn reply_to(&mut self, host: HostId, now: Instant) {
        (self.due, self.to) = (Some(now.max(self.quiet_until)), Some(host));
    }
}

/// A new incarnation of the neighbour, with a first measurement of the link each way.
pub(crate) struct Accepted {
    pub incarnation: Incarnation,
    pub host: HostId,
    pub lag_in: Stamp,
    pub lag_out: Stamp,
}

impl Handshake {
    pub fn new(address: Address, identity: Identity, now: Instant) -> Self {
        let derive = |context, bus| {
            let mut seed = Vec::new();
            put(&mut seed, &(identity.entropy, address.from, bus));
            blake3::derive_key(context, &seed)
        };
        // The name breaks ties between equal epochs, so it must be the same on all of the bus's links.
        let name = derive("feederwide 2 incarnation name", address.from);
        Self {
            secret: Key(derive("feederwide 2 link challenges", address.to)),
            incarnation: Incarnation {
                epoch: identity.epoch,
                name: std::array::from_fn(|index| name[index]),
            },
            host: identity.host,
            accepted_count: 0,
            accepted: None,
            mutual: false,
            rival: None,
            attempt: 0,
            retry: FIRST_RETRY,
            own: Outgoing { due: Some(now), ..Outgoing::default() },
            answer: Outgoing::default(),
            recent: [0; 4],
        }
    }

    pub fn incarnation(&self) -> Incarnation {
        self.incarnation
    }

    /// Whether data may be sent.
    pub fn is_mutual(&self) -> bool {
        self.mutual && self.rival.is_none()
    }

    pub fn rival(&self) -> Option<Epoch> {
        self.rival
    }

    pub fn is_copy(&self, tag: Tag) -> bool {
        self.recent.contains(&tag)
    }

    /// Takes an authentic hello, which may still be a replay.
    pub fn hear(&mut self, hello: &Hello, tag: Tag, now: Instant) -> Option<Accepted> {
        self.recent.rotate_right(1);
        self.recent[0] = tag;
        let lag_in = Stamp::at(now).lag_behind(hello.stamp);
        let echo = Some((hello.challenge, lag_in));
        // Only a hello that echoes the current challenge is known not to be a replay from before the last acceptance.
        let lag_out = hello.echo.filter(|echo| echo.0 == self.challenge()).map(|echo| echo.1);
        let higher = hello.accepted.filter(|accepted| lag_out.is_some() && *accepted > self.incarnation);
        self.rival = self.rival.max(higher.map(|higher| higher.epoch));
        if hello.purpose == Purpose::Answer || self.rival.is_some() {
            return None;
        }
        if Some(hello.incarnation) < self.accepted {
            self.answer.echo = echo;
            self.answer.reply_to(hello.host, now);
            return None;
        }

        self.own.echo = echo;
        let lag_out = lag_out.filter(|_| self.accepted != Some(hello.incarnation));
        if lag_out.is_some() {
            assert!(Some(hello.incarnation) > self.accepted, "a former incarnation is never accepted again");
            (self.accepted, self.mutual, self.retry) = (Some(hello.incarnation), false, FIRST_RETRY);
            self.accepted_count += 1;
        }
        if self.accepted == Some(hello.incarnation) && hello.accepted == Some(self.incarnation) {
            self.confirm();
        } else {
            self.own.reply_to(hello.host, now);
        }
        let (incarnation, host) = (hello.incarnation, hello.host);
        lag_out.map(|lag_out| Accepted { incarnation, host, lag_in, lag_out })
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
        let (echo, to) = (outgoing.echo, outgoing.to.take());
        self.attempt = self.attempt.wrapping_add(1);
        let Self { incarnation, host, attempt, accepted, .. } = *self;
        let (stamp, challenge) = (Stamp::at(now), self.challenge());
        (Hello { purpose, incarnation, host, attempt, stamp, challenge, echo, accepted }, to)
    }

    fn challenge(&self) -> u64 {
        self.secret.tag(&self.accepted_count.to_le_bytes())
    }
}
