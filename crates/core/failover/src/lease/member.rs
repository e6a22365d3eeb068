//! One host's part in one group: it always grants, and if it is a candidate it claims when nobody else seems to.

use super::claimant::Claimant;
use super::grantor::Grantor;
use super::seating::Seating;
use super::{Claim, Grant, Lease, LeaseTiming, Process, RefillNews, Stage};
use crate::{Group, Quorums, Refill, Term};
use feederwide_model::{Epoch, HostId, Instant};
use std::cmp::Reverse;
use std::time::Duration;

/// One process's part in the lease of one shard.
///
/// Send [`claim`](Self::claim) to every other member again and again, each time with the time of sending as its
/// stamp, and send each its [`grant_for`](Self::grant_for). Call [`poll`](Self::poll) before sending.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Member {
    own: Process,
    group: Group,
    seating: Seating,
    timing: LeaseTiming,
    grantor: Grantor,
    claimant: Option<Claimant>,
    claims_made: u32,
    /// When this process last gave up a claim.
    released_at: Option<Instant>,
    /// The other host that was last heard to hold the lease, or to be about to, when, and for which term.
    rival: Option<(HostId, Instant, LeaseTiming)>,
    /// Whether its lease is to be renewed for the long term. Only a group with [`Term::Long`] heeds that.
    pub wants_long: bool,
}

impl Member {
    /// Starts a process, which neither grants nor claims for the first [`Group::longest_grant`].
    pub fn new(own: Process, group: Group, timing: LeaseTiming, now: Instant) -> Self {
        assert!(group.includes(own.host), "host {} is not in the group of {}", own.host, group.home);
        assert!(timing.lease <= timing.grant, "a holder must not outlast its grants");
        let ready_at = now + group.longest_grant(timing);
        let (grantor, mut seating) = (Grantor::new(timing, ready_at), Seating::default());
        if group.refill.is_some() {
            seating.silent_until = ready_at;
        }
        Self {
            own,
            group,
            seating,
            timing,
            grantor,
            claimant: None,
            claims_made: 0,
            released_at: None,
            rival: None,
            wants_long: false,
        }
    }

    /// The group.
    pub fn group(&self) -> &Group {
        &self.group
    }

    /// Takes another version of the group, and keeps its promise and its claim. Every majority of that version must meet
    /// every majority of the others.
    pub fn regroup(&mut self, group: Group, now: Instant) {
        if group.refill != self.group.refill {
            self.seating.silent_until = now + self.group.longest_grant(self.timing);
        }
        if let Some(claimant) = &mut self.claimant {
            claimant.count_only(|host| self.seating.counts(host, &group));
        }
        self.group = group;
    }

    /// Whether the grants of `host` count.
    pub fn counts(&self, host: HostId) -> bool {
        self.seating.counts(host, &self.group)
    }

    /// How many of those a claim needs.
    pub fn quorums(&self) -> Quorums {
        self.seating.quorums(&self.group)
    }

    /// What to tell the other members of the group's last refill, if it has had one.
    pub fn refill_news(&self, now: Instant) -> Option<RefillNews> {
        self.seating.news(&self.group, now)
    }

    /// That refill, if it is known to be in effect.
    pub fn refill_in_effect(&self) -> Option<&Refill> {
        self.group.refill.as_ref().filter(|_| self.seating.pending(&self.group).is_none())
    }

    /// Takes what a host says of that.
    pub fn on_refill_news(&mut self, from: HostId, news: RefillNews) {
        if self.group.includes(from) {
            self.seating.hear(from, news, self.own.host, &self.group);
        }
    }

    /// The lease, if this process holds it at `now`.
    pub fn lease(&self, now: Instant) -> Option<Lease> {
        self.claimant.as_ref()?.lease().filter(|lease| now < lease.expires)
    }

    /// Whether a member's grants will count only after the next renewal.
    pub fn has_waiting_grantor(&self) -> bool {
        self.claimant.as_ref().is_some_and(Claimant::has_waiting_grantor)
    }

    /// The host that holds the lease, as far as this one can tell.
    pub fn holder(&self, now: Instant) -> Option<HostId> {
        let rival = self.rival.filter(|&(_, heard_at, timing)| now < heard_at + timing.lease);
        self.lease(now).map(|_| self.own.host).or(rival.map(|(host, ..)| host))
    }

    /// What to tell the other members. A release is repeated for as long as any of them could still be bound.
    pub fn claim(&self, now: Instant) -> Option<Claim> {
        let released =
            self.released_at.filter(|&released_at| now < released_at + self.group.longest_grant(self.timing));
        let release =
            released.map(|_| Claim { number: self.claims_made, stage: Stage::Released, is_long: false });
        self.claimant.as_ref().map(|claimant| claimant.claim(self.asks_long())).or(release)
    }

    fn asks_long(&self) -> bool {
        self.wants_long && self.group.rests()
    }

    /// Whether a claim is waiting for its first lease.
    pub fn is_claiming(&self, now: Instant) -> bool {
        self.claimant.is_some() && self.lease(now).is_none()
    }

    /// What to tell `process`.
    pub fn grant_for(&self, process: Process) -> Option<Grant> {
        self.grantor.answer(process)
    }

    /// The epoch that keeps this process from ever granting a claim, if one does.
    pub fn outbids(&self, from: Process, claim: Claim) -> Option<Epoch> {
        self.grantor.outbids(from, claim)
    }

    /// Takes another host's claim, which left at `stamp` on that host's clock. Returns whether to answer at once.
    pub fn on_claim(&mut self, from: Process, claim: Claim, stamp: Instant, now: Instant) -> bool {
        let Some(their_rank) = self.group.rank_of(from.host) else { return false };
        let claim = Claim { is_long: claim.is_long && self.group.term != Term::Short, ..claim };
        let is_better = match claim.stage {
            Stage::Asking => Some(their_rank) < self.group.rank_of(self.own.host),
            Stage::Chosen(_) => true,
            Stage::Released => false,
        };
        match claim.stage {
            Stage::Asking => {}
            Stage::Chosen(_) => self.rival = Some((from.host, now, self.timing.of(claim.is_long))),
            Stage::Released => self.rival = self.rival.filter(|&(host, ..)| host != from.host),
        }
        // Two claims in their first round could each keep the other from a majority. A higher epoch shows that this
        // host's lease is over, whatever its clock says.
        let yields =
            |own: Stage| if own == Stage::Asking { is_better } else { is_better && claim.stage > own };
        if self.claimant.as_ref().is_some_and(|own| yields(own.claim(false).stage)) {
            self.release(now);
        }
        self.grantor.hear(from, claim, stamp, now)
    }

    /// Takes a member's answer to a claim of this process. A lease that has run out is never revived.
    pub fn on_grant(&mut self, from: Process, grant: Grant, now: Instant) {
        self.release_if_over(now);
        self.count(from, grant, now);
    }

    /// Gives up the claim and any lease. The controllers must have stopped before the next message is sent.
    pub fn release(&mut self, now: Instant) {
        if let Some(claimant) = self.claimant.take() {
            self.grantor.hear(self.own, Claim { stage: Stage::Released, ..claimant.claim(false) }, now, now);
            self.released_at = Some(now);
        }
    }

    /// Notes an epoch that was heard of in some other way, so that the next lease has a higher one.
    pub fn learn_of(&mut self, epoch: Epoch) {
        self.grantor.learn_of(epoch);
    }

    /// The process did not run for this long, or its clock jumped by as much. It cannot tell which, so it keeps its
    /// promise that much longer.
    pub fn on_stall(&mut self, span: Duration) {
        self.grantor.prolong(span);
    }

    /// Ends a claim that is over, or begins one that is due. Returns when that could next happen.
    ///
    /// `is_up` tells whether another host has been heard lately, and is past its own first [`Group::longest_grant`].
    /// `fitness` is asked of candidates, this one included, and counts before their ranks. A new claim gets at least `least_epoch`.
    pub fn poll<Fitness: Ord>(
        &mut self,
        is_up: impl Fn(HostId) -> bool,
        fitness: impl Fn(HostId) -> Fitness,
        least_epoch: Epoch,
        now: Instant,
    ) -> Option<Instant> {
        self.release_if_over(now);
        if self.claimant.is_none() {
            let due = self.claim_due(is_up, fitness, now)?;
            if now < due {
                return Some(due);
            }
            self.claims_made += 1;
            let mut claimant = Claimant::new(self.claims_made, least_epoch, self.timing, now);
            // The members' long grants run out at different times.
            claimant.ends = now + self.timing.of(self.group.term != Term::Short).lease;
            self.claimant = Some(claimant);
        }
        self.grant_to_self(now);
        self.claimant.as_ref().map(|claimant| claimant.ends)
    }

    fn release_if_over(&mut self, now: Instant) {
        if self.claimant.as_ref().is_some_and(|claimant| claimant.ends <= now) {
            self.release(now);
        }
    }

    /// Whether enough members are up to grant it the lease.
    pub fn hears_quorum(&self, is_up: impl Fn(HostId) -> bool) -> bool {
        let is_reachable = |&host: &HostId| self.counts(host) && (host == self.own.host || is_up(host));
        self.group.members().filter(is_reachable).count() >= self.quorums().to_gain
    }

    /// A host that cannot hear a majority must not claim: the members that hear *it* would be bound for nothing.
    fn claim_due<Fitness: Ord>(
        &self,
        is_up: impl Fn(HostId) -> bool,
        fitness: impl Fn(HostId) -> Fitness,
        now: Instant,
    ) -> Option<Instant> {
        self.group.rank_of(self.own.host)?;
        let free_from = [
            Some(self.grantor.bound_until()),
            self.released_at.map(|released_at| released_at + self.timing.stagger),
            self.rival.map(|(_, heard_at, timing)| heard_at + timing.grant),
        ];
        let free_from = free_from.into_iter().flatten().max()?;
        if now < free_from {
            return Some(free_from);
        }
        let place = |host| (Reverse(fitness(host)), self.group.rank_of(host));
        let preferred =
            self.group.candidates().filter(|&host| is_up(host) && place(host) < place(self.own.host));
        // The candidates have last heard a holder that rested at quite different times.
        let first = self.rival.map_or(self.timing.stagger, |(.., timing)| timing.stagger);
        let wait =
            (0..preferred.count()).map(|place| if place == 0 { first } else { self.timing.stagger }).sum();
        self.hears_quorum(is_up).then_some(free_from + wait)
    }

    fn grant_to_self(&mut self, now: Instant) {
        let Some(claimant) = &self.claimant else { return };
        self.grantor.hear(self.own, claimant.claim(self.asks_long()), now, now);
        if let Some(grant) = self.grantor.answer(self.own) {
            self.count(self.own, grant, now);
        }
    }

    fn count(&mut self, from: Process, grant: Grant, now: Instant) {
        let (counts, quorums) = (self.counts(from.host), self.quorums());
        if let Some(claimant) = self.claimant.as_mut().filter(|_| counts) {
            claimant.hear(from, grant, quorums, now);
        }
    }
}
