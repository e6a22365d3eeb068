//! The short form of a message that says what the last one did, with new stamps.
//!
//! Nearly all do: they renew the same leases. A *beat* leaves out all that the receiver can take from the last message,
//! and its tag covers the whole message all the same. So a receiver that fills in anything else cannot be misled. It drops the
//! beat like a forged one, and answers in full, upon which so does the sender.

use crate::wire::{LeaseNews, Message, Moment};
use feederwide_model::{Instant, UnixTime};

/// A wall clock that has moved less than this against the monotonic one is told as if it had not.
const WALL_TOLERANCE_US: u64 = 100_000;

/// What a message has of its own.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Beat {
    /// The low bits of its stamp, and of the one that it echoes.
    pub stamps: [[u8; 4]; 2],
    pub held: u16,
    pub terms: Terms,
    pub acks: Vec<u32>,
    pub batch: u32,
    pub copies: Vec<u8>,
}

/// What changes each time that a host begins or ceases to rest. Wire 6 has none of it.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Terms {
    pub is_resting: bool,
    /// For all its claims, and for all its grants. A message in which those differ goes in full.
    pub claims_long: bool,
    pub grants_long: bool,
}

impl Terms {
    pub fn of(news: &LeaseNews) -> Self {
        Self {
            is_resting: news.is_resting,
            claims_long: news.claims.iter().any(|(_, claim)| claim.is_long),
            grants_long: news.grants.iter().any(|(_, grant)| grant.is_long),
        }
    }
}

impl Beat {
    pub fn of(message: &Message) -> Option<Self> {
        let stamps = [message.stamp, message.echo?].map(|stamp| (stamp.at.as_micros() as u32).to_le_bytes());
        Some(Self {
            stamps,
            held: message.held,
            terms: Terms::of(&message.news),
            acks: message.acks.clone(),
            batch: message.batch,
            copies: message.copies.clone(),
        })
    }

    /// The message that it stands for, after the `last`. Grants of the echoed stamp move on with that.
    pub fn after(self, last: &Message) -> Option<Message> {
        let (Self { stamps: [stamp, echo], held, terms, acks, batch, copies }, last_echo) =
            (self, last.echo?);
        let (stamp, echo, mut news) =
            (nearest(last.stamp, stamp)?, nearest(last_echo, echo)?, last.news.clone());
        let passed_us = stamp.at.as_micros().wrapping_sub(last.stamp.at.as_micros()).cast_signed();
        news.wall = UnixTime::from_micros(news.wall.as_micros().saturating_add(passed_us));
        for (_, grant) in news.grants.iter_mut().filter(|(_, grant)| grant.stamp == last_echo.at) {
            grant.stamp = echo.at;
        }
        news.is_resting = terms.is_resting;
        news.claims.iter_mut().for_each(|(_, claim)| claim.is_long = terms.claims_long);
        news.grants.iter_mut().for_each(|(_, grant)| grant.is_long = terms.grants_long);
        Some(Message { stamp, echo: Some(echo), held, news, acks, batch, copies, ..*last })
    }
}

fn nearest(last: Moment, low_bits: [u8; 4]) -> Option<Moment> {
    let step_us = u32::from_le_bytes(low_bits).wrapping_sub(last.at.as_micros() as u32).cast_signed();
    Some(Moment { at: Instant::from_micros(last.at.as_micros().checked_add_signed(step_us.into())?), ..last })
}

/// What a host has been saying to another.
#[derive(Clone, Debug, Default)]
pub(crate) struct Said {
    /// The last message, and the stamp of the first that said the same.
    last: Option<(Message, Instant)>,
}

impl Said {
    /// Notes a message, and rounds its wall clock. Returns its beat, if that will do for a receiver that has `echoed` this stamp.
    pub fn shorten(&mut self, message: &mut Message, echoed: Option<Instant>) -> Option<Beat> {
        let beat = Beat::of(message);
        let since = self.last.as_ref().and_then(|(last, since)| {
            let expected = beat.clone()?.after(last)?;
            if expected.news.wall.as_micros().abs_diff(message.news.wall.as_micros()) < WALL_TOLERANCE_US {
                message.news.wall = expected.news.wall;
            }
            (expected == *message).then_some(*since)
        });
        self.last = Some((message.without_copies(), since.unwrap_or(message.stamp.at)));
        beat.filter(|_| since.is_some() && echoed >= since)
    }

    /// The receiver may lack what it has been told, so messages go in full until it has echoed one.
    pub fn forget(&mut self) {
        self.last = None;
    }
}
