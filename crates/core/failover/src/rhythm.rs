//! How often a host writes to the other members. `journal/quiet-leases.md` and `journal/scattered-outages.md` have the measurements.
//!
//! A lease runs from the newest stamp that a majority has granted. If a host asks the members in turn, that stamp is never
//! older than the turns of a majority. So it can ask each less often than it must when it asks all at once. That leaves
//! less for lost datagrams, so it is done only while the lease has time to spare.
//!
//! Between sessions a host *rests*: it asks for long leases, and two hosts that both rest take their turns more slowly still.
//! The one with the higher number then writes half-way between the other's messages, so that neither keeps a grant back for long.

use crate::group::SIZE;
use crate::peer::Peer;
use crate::seat::Seat;
use crate::{Failover, Group};
use feederwide_model::timings::{HOST_HEARTBEAT, LEASE, LONGEST_DELAY};
use feederwide_model::{HostId, Instant};
use std::time::Duration;

/// The turns of a majority and one more take this long.
const MAJORITY_TURNS: Duration = Duration::from_millis(800);

/// It asks so many together, and so wakes less often.
const AT_ONCE: u32 = 2;

/// The longest time between two messages to another host, unless both rest.
pub(crate) const HEARTBEAT: Duration = Duration::from_millis(1200);

/// If they do, their turns are so many times as far apart.
const RARER_AT_REST: u32 = 4;

/// The longest time between two messages then.
pub const HEARTBEAT_AT_REST: Duration = HEARTBEAT.saturating_mul(RARER_AT_REST);

/// A host is busy for this long after it has copied a record, since its devices may wait for renewals.
pub(crate) const AFTER_A_COPY: Duration = Duration::from_secs(3);

/// A lease has time to spare while it has this much left.
pub const LEAST_LEFT: Duration = Duration::from_millis(2750);

const _: () = assert!(
    MAJORITY_TURNS.as_micros() + 2 * LONGEST_DELAY.as_micros() < LEASE.as_micros(),
    "a lease outlasts a jump to the slowest round trip, and one datagram that is lost just then"
);

/// From the most messages to the fewest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Rhythm {
    /// Every [`HOST_HEARTBEAT`].
    Pressed,
    /// Likewise to the hosts that get its copies. The others of a large group take turns.
    Busy,
    /// All take turns.
    Quiet,
    Resting,
}

/// Whether the members of this group may ever take turns. A smaller one has too few to spare.
pub(crate) fn takes_turns(group: &Group) -> bool {
    group.has_standbys() && group.vacant == 0 && group.members().count() >= SIZE
}

impl Failover {
    /// Lets the host rest until then. A successor must wait twice as long for it, so it should wake before a session begins.
    pub fn set_rest_until(&mut self, until: Instant) {
        self.rest_until = until;
    }

    /// Whether it rests.
    pub fn is_resting(&self) -> bool {
        self.rhythm == Rhythm::Resting
    }

    /// The oldest confirmation of a lease that outlasts the short term, or never.
    pub fn long_leases_confirmed_at(&self) -> Instant {
        let leases = self.seats.iter().filter_map(|seat| seat.member.lease(Instant::default()));
        let long = leases.filter(|lease| lease.confirmed_at + LEASE < lease.expires);
        long.map(|lease| lease.confirmed_at).min().unwrap_or(Instant::NEVER)
    }

    /// The rhythm that is due, and when that will change if no datagram comes.
    pub(crate) fn choose_rhythm(&self, now: Instant) -> (Rhythm, Instant) {
        let own = self.seat(self.own.host).map(|seat| seat.member.group()).filter(|group| takes_turns(group));
        let Some(own) = own else { return (Rhythm::Pressed, Instant::NEVER) };
        // The turns go by its own group, so they suit no lease that others grant.
        let has_same_members = |group: &Group| {
            takes_turns(group)
                && group.seats() == own.seats()
                && group.members().all(|host| own.includes(host))
        };
        let time_to_spare = |seat: &Seat| {
            let lease = seat.lease(now).filter(|_| has_same_members(seat.member.group()));
            lease.map_or(Duration::ZERO, |lease| (lease.expires - now).saturating_sub(LEAST_LEFT))
        };
        let claimed =
            self.seats.iter().filter(|seat| seat.home() == self.own.host || seat.member.claim(now).is_some());
        let spare = claimed.map(time_to_spare).min().unwrap_or_default();
        let may_rest = || {
            // A successor would need too long for its claim.
            let slow = self.peers.iter().filter(|peer| peer.is_slow(now)).count();
            self.seats.iter().all(|seat| seat.member.group().rests())
                && !self.is_clock_just_set()
                && slow < SIZE / 2
        };
        match now < self.busy_until {
            _ if spare.is_zero() => (Rhythm::Pressed, Instant::NEVER),
            true if own.seats() == SIZE => (Rhythm::Pressed, Instant::NEVER),
            true => (Rhythm::Busy, Instant::NEVER),
            false if now < self.rest_until && may_rest() => {
                (Rhythm::Resting, self.rest_until.min(now + spare))
            }
            false => (Rhythm::Quiet, Instant::NEVER),
        }
    }

    /// Whether `peer` is to hear from this host every [`HOST_HEARTBEAT`].
    pub(crate) fn is_pressing(&self, peer: &Peer, now: Instant) -> bool {
        let gets_copies =
            || self.seats.iter().any(|seat| seat.running.is_some() && seat.has_candidate(peer.host));
        match self.rhythm {
            Rhythm::Pressed => true,
            Rhythm::Busy if gets_copies() => true,
            // It has just started.
            _ => peer.is_heard(now) && !peer.is_up(now),
        }
    }

    /// When this host next writes to `peer`, unless there is news, and how often.
    pub(crate) fn next_turn(&self, peer: &Peer, now: Instant) -> (Instant, Duration) {
        let own = self.seat(self.own.host).filter(|_| !self.is_pressing(peer, now));
        let Some(group) = own.map(|seat| seat.member.group()) else {
            return (now + HOST_HEARTBEAT, HOST_HEARTBEAT);
        };
        let live = self.peers.iter().filter(|peer| peer.is_up(now) && group.includes(peer.host));
        let live = Vec::from_iter(live.map(|peer| peer.host));
        let is_rare = self.is_resting() && (peer.is_at_rest(now) || !peer.is_heard(now));
        let (period, phase) = turn_of(peer.host, &live, group.quorums().to_keep);
        let [period_us, phase_us] =
            [period, phase].map(|span| (span * if is_rare { RARER_AT_REST } else { 1 }).as_micros() as u64);
        let wait_us = if is_rare && peer.leads {
            period_us
        } else {
            period_us - (now.as_micros() + phase_us) % period_us
        };
        (now + Duration::from_micros(wait_us), Duration::from_micros(period_us))
    }
}

/// The period and the phase of a `host`'s turn, among the other members that are `live`. Any other host shares the first turn.
/// A `quorum` counts the holder, so as many of the others leave one to spare.
fn turn_of(host: HostId, live: &[HostId], quorum: usize) -> (Duration, Duration) {
    let Some(place) = live.iter().position(|&other| other == host) else {
        return (HEARTBEAT, Duration::ZERO);
    };
    let turns = (live.len() as u32).div_ceil(AT_ONCE);
    let absent = turns * AT_ONCE - live.len() as u32;
    let period = (MAJORITY_TURNS * turns / (quorum as u32 + absent).div_ceil(AT_ONCE))
        .clamp(HOST_HEARTBEAT, HEARTBEAT);
    (period, period * (place as u32 / AT_ONCE) / turns)
}
