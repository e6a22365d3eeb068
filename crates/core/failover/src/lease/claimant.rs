//! One claim, from its first round until its lease ends.
//!
//! A claim lasts only while a majority is known to be bound to it. So nobody else can hold the lease between its two
//! rounds, and the epoch that it chose in the first is still the highest. On slow paths the two rounds take longer
//! than one term, and the claim is then kept alive by the first round's later grants.

use super::{Claim, Grant, Lease, LeaseTiming, Process, Stage};
use crate::Quorums;
use feederwide_model::{Epoch, HostId, Instant};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Round {
    First,
    Second,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Claimant {
    number: u32,
    /// The epoch that this claim will have, unless a member knows of one as high.
    epoch: Epoch,
    /// Each member's newest grant, the newest first. No stamp of the second round is older than one of the first.
    grants: Vec<(Round, Instant, HostId)>,
    /// Until when each member's grants may be relied on, the latest first.
    promises: Vec<(Instant, HostId)>,
    timing: LeaseTiming,
    /// Each process that has granted it. One that first did so after the lease was won has the time of that.
    grantors: Vec<(Process, Option<Instant>)>,
    /// The latest round that a majority has granted.
    granted: Option<Round>,
    /// The newest stamp that a majority has granted, or else when the claim began.
    stamp: Instant,
    /// When the claim is over, and with it any lease.
    pub ends: Instant,
    /// When the first round began.
    began_at: Instant,
    /// When the second did.
    chosen_at: Option<Instant>,
}

impl Claimant {
    pub fn new(number: u32, epoch: Epoch, timing: LeaseTiming, now: Instant) -> Self {
        Self {
            number,
            epoch,
            grants: Vec::new(),
            promises: Vec::new(),
            timing,
            grantors: Vec::new(),
            granted: None,
            stamp: now,
            ends: now + timing.lease,
            began_at: now,
            chosen_at: None,
        }
    }

    /// Only the second round asks for the long term.
    pub fn claim(&self, wants_long: bool) -> Claim {
        let stage = if self.granted.is_some() { Stage::Chosen(self.epoch) } else { Stage::Asking };
        Claim { number: self.number, stage, is_long: wants_long && self.granted.is_some() }
    }

    /// Takes a member's grant.
    pub fn hear(&mut self, from: Process, grant: Grant, quorums: Quorums, now: Instant) {
        // A false stamp could end the claim at once, or keep it from ever ending.
        let round_began = if grant.highest.is_some() { Some(self.began_at) } else { self.chosen_at };
        let is_possible = round_began.is_some_and(|began| (began..=now).contains(&grant.stamp));
        if grant.number != self.number || !is_possible || !self.counts(from, now) {
            return;
        }
        if let Some(Epoch(highest)) = grant.highest.filter(|_| self.granted.is_none()) {
            self.epoch = self.epoch.max(Epoch(highest.saturating_add(1)));
        }
        let heard = (grant.highest.map_or(Round::Second, |_| Round::First), grant.stamp, from.host);
        match self.grants.iter_mut().find(|(.., host)| *host == from.host) {
            Some(known) => *known = heard.max(*known),
            None => self.grants.push(heard),
        }
        self.grants.sort_unstable_by(|a, b| b.cmp(a));
        let until = grant.stamp + self.timing.of(grant.is_long).lease;
        match self.promises.iter_mut().find(|(_, host)| *host == from.host) {
            Some((known, _)) => *known = until.max(*known),
            None => self.promises.push((until, from.host)),
        }
        self.promises.sort_unstable_by(|a, b| b.cmp(a));
        let quorum = if self.granted.is_none() { quorums.to_gain } else { quorums.to_keep };
        if let Some(&(round, stamp, _)) = self.grants.get(quorum - 1) {
            (self.granted, self.stamp, self.ends) = (Some(round), stamp, self.promises[quorum - 1].0);
            self.chosen_at.get_or_insert(now);
        }
    }

    /// Forgets the grants of hosts that have left the group, so that no seat counts twice.
    pub fn count_only(&mut self, counts: impl Fn(HostId) -> bool) {
        self.grants.retain(|&(.., host)| counts(host));
        self.promises.retain(|&(_, host)| counts(host));
    }

    /// A process that is new to a lease may have restarted and forgotten a successor, while this clock stood still. So it
    /// counts only once the others have renewed the lease since.
    fn counts(&mut self, from: Process, now: Instant) -> bool {
        if self.grantors.iter().all(|&(known, _)| known != from) {
            self.grantors.retain(|(known, _)| known.host != from.host);
            self.grantors.push((from, (self.granted == Some(Round::Second)).then_some(now)));
            self.grantors.sort_unstable();
        }
        self.grantors
            .iter()
            .any(|&(known, since)| known == from && since.is_none_or(|since| since < self.stamp))
    }

    /// Whether some process that has granted it does not [count](Self::counts) yet.
    pub fn has_waiting_grantor(&self) -> bool {
        self.grantors.iter().any(|&(_, since)| since >= Some(self.stamp))
    }

    /// The lease, if it has been won. It may have expired since.
    pub fn lease(&self) -> Option<Lease> {
        let lease = Lease { epoch: self.epoch, expires: self.ends, confirmed_at: self.stamp };
        (self.granted == Some(Round::Second)).then_some(lease)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    /// Hosts 0 and 1 grant both rounds before host 2 has answered, and host 1 then stops.
    #[test]
    #[should_panic(expected = "a majority grants it")]
    fn known_issue_a_new_lease_ends_with_a_member_that_stops_before_a_late_one_counts() {
        let (began, quorums) = (Instant::from_micros(60_000_000), Quorums { to_gain: 2, to_keep: 2 });
        let (mut claimant, first) =
            (Claimant::new(1, Epoch(1), LeaseTiming::STANDARD, began), Some(Epoch(0)));
        let won = [(0, 0, first), (1, 0, first), (0, 0, None), (1, 0, None)];
        for (host, after_ms, highest) in
            won.into_iter().chain([(2, 5, None), (0, 1000, None), (2, 1000, None)])
        {
            let (from, now) =
                (Process { host: HostId(host), nonce: 0 }, began + Duration::from_millis(after_ms));
            claimant.hear(from, Grant { number: 1, stamp: now, highest, is_long: false }, quorums, now);
        }
        assert!(claimant.stamp > began, "a majority grants it");
    }

    #[test]
    fn a_false_stamp_that_completes_the_majority_does_not_move_the_end_of_the_claim() {
        let (now, term) = (Instant::from_micros(60_000_000), Duration::from_secs(5));
        let mut claimant = Claimant::new(1, Epoch(1), LeaseTiming::STANDARD, now);
        for highest in [Some(Epoch(0)), None] {
            for (host, stamp) in
                [(0, now), (1, Instant::default()), (3, Instant::NEVER), (4, Instant::NEVER), (2, now)]
            {
                let (from, quorums) =
                    (Process { host: HostId(host), nonce: 0 }, Quorums { to_gain: 2, to_keep: 2 });
                claimant.hear(from, Grant { number: 1, stamp, highest, is_long: false }, quorums, now);
                assert_eq!(claimant.ends, now + term);
            }
        }
        assert!(claimant.lease().is_some());
    }
}
