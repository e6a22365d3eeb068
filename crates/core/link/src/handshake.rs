//! Finds the neighbour's present incarnation, and fences off its former ones, without trusting any disk.
//!
//! Each end has a random name for its incarnation, and a challenge. It accepts a new incarnation of its neighbour only from a
//! hello that echoes its *current* challenge, and then changes the challenge. So an incarnation that is accepted was
//! running after the previous one had been accepted: incarnations are accepted in order, and a replayed hello can never
//! bring an old one back.
//!
//! ```text
//! restarted end                        its neighbour
//!   hello(incarnation b, challenge 1)       ->
//!                                    <-  hello(incarnation a, challenge 7, echo 1)      b accepts a
//!   hello(incarnation b, echo 7, accepted a) ->                                         a accepts b
//!                                    <-  data, under a key for (a, b)
//! ```

use crate::keys::{Key, Tag};
use crate::timing::Stamp;
use crate::wire::{Hello, Incarnation};
use feederwide_model::Instant;
use std::time::Duration;

/// The least time between two hellos. On a link that is up it is a retry's, which bounds what replays can provoke.
const SPACING: Duration = Duration::from_millis(20);
const FIRST_RETRY: Duration = Duration::from_millis(250);
const LONGEST_RETRY: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub(crate) struct Handshake {
    /// The seed of this incarnation's challenges.
    secret: Key,
    incarnation: Incarnation,
    /// How many incarnations of the neighbour have been accepted.
    accepted_count: u64,
    accepted: Option<Incarnation>,
    /// Whether the accepted incarnation has accepted this one.
    mutual: bool,
    echo: Option<(u64, Stamp)>,
    attempt: u32,
    retry: Duration,
    due: Option<Instant>,
    quiet_until: Instant,
    /// The tags of the last few hellos, to drop their other copies unverified.
    recent: [Tag; 4],
}

/// A new incarnation of the neighbour, with a first measurement of the link each way.
pub(crate) struct Accepted {
    pub incarnation: Incarnation,
    pub lag_in: Stamp,
    pub lag_out: Stamp,
}

impl Handshake {
    /// `secret` must be new for each incarnation and link.
    pub fn new(secret: Key, now: Instant) -> Self {
        let name = blake3::keyed_hash(&secret.0, b"life");
        Self {
            secret,
            incarnation: std::array::from_fn(|index| name.as_bytes()[index]),
            accepted_count: 0,
            accepted: None,
            mutual: false,
            echo: None,
            attempt: 0,
            retry: FIRST_RETRY,
            due: Some(now),
            quiet_until: now,
            recent: [0; 4],
        }
    }

    pub fn incarnation(&self) -> Incarnation {
        self.incarnation
    }

    pub fn is_mutual(&self) -> bool {
        self.mutual
    }

    pub fn is_copy(&self, tag: Tag) -> bool {
        self.recent.contains(&tag)
    }

    /// Takes an authentic hello, which may still be a replay.
    pub fn hear(&mut self, hello: &Hello, tag: Tag, now: Instant) -> Option<Accepted> {
        self.recent.rotate_right(1);
        self.recent[0] = tag;
        let lag_in = Stamp::at(now).lag_behind(hello.stamp);
        self.echo = Some((hello.challenge, lag_in));

        let answer =
            hello.echo.filter(|echo| self.accepted != Some(hello.incarnation) && echo.0 == self.challenge());
        if answer.is_some() {
            (self.accepted, self.mutual, self.retry) = (Some(hello.incarnation), false, FIRST_RETRY);
            self.accepted_count += 1;
        }
        if self.accepted == Some(hello.incarnation) && hello.accepted == Some(self.incarnation) {
            self.confirm();
        } else {
            self.due = Some(now.max(self.quiet_until));
        }
        answer.map(|(_, lag_out)| Accepted { incarnation: hello.incarnation, lag_in, lag_out })
    }

    /// The accepted incarnation has shown that it accepts this one.
    pub fn confirm(&mut self) {
        if !self.mutual {
            (self.mutual, self.due) = (true, None);
        }
    }

    /// When the next hello is to be sent.
    pub fn due(&self) -> Option<Instant> {
        self.due
    }

    pub fn next_hello(&mut self, now: Instant) -> Hello {
        self.attempt = self.attempt.wrapping_add(1);
        self.quiet_until = now + if self.mutual { FIRST_RETRY } else { SPACING };
        self.due = (!self.mutual).then(|| now + self.retry);
        self.retry = (self.retry * 3 / 2).min(LONGEST_RETRY);
        let Self { incarnation, attempt, echo, accepted, .. } = *self;
        Hello { incarnation, attempt, stamp: Stamp::at(now), challenge: self.challenge(), echo, accepted }
    }

    fn challenge(&self) -> u64 {
        self.secret.tag(&self.accepted_count.to_le_bytes())
    }
}
