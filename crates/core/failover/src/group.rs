//! Which hosts stand by for which. `journal/scattered-outages.md` has the arithmetic behind the sizes.

use crate::lease::LeaseTiming;
use feederwide_model::HostId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::time::Duration;

/// A majority of seven outlives three hosts, and so must a candidate. A smaller group has lost its majority by then, so
/// it does with two standbys, and shows each host less of the network.
const fn standbys_among(members: usize) -> usize {
    if members >= SIZE { 3 } else { 2 }
}

/// The least members of a group, in a fleet that has as many hosts.
pub(crate) const SIZE: usize = 7;

/// No fleet is large enough to give a host more peers than a group of this size does, or more shards to stand by for.
const LARGEST: usize = 21;
const MOST_STANDBYS: usize = 5;

/// Groups are planned for this share of the hosts being dark at random...
const DARK_SHARE: f64 = 0.2;

/// ...with at most this chance that any has lost its majority, and half of it that any has lost all its candidates.
const RISK: f64 = 0.06;

/// The other members of a group, in sevenths of the way round its set from its home, with the standbys first.
const STEPS: [isize; SIZE - 1] = [1, -2, 3, -3, -1, 2];

/// The hosts that decide among themselves who runs one shard.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Group {
    /// The host that runs the shard whenever it can. A shard is known by its home.
    pub home: HostId,
    /// The hosts that can run it in the home's place, in order of preference.
    pub standbys: Vec<HostId>,
    /// The hosts that only grant leases.
    pub witnesses: Vec<HostId>,
    /// How many members have been retired and not replaced. A majority is one of all the seats, these included, since a
    /// host with an old bundle still counts on them.
    #[serde(default)]
    pub vacant: usize,
    /// The last time that vacant seats were filled or given up.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub refill: Option<Refill>,
    /// How long its leases may be.
    #[serde(default, skip_serializing_if = "Term::is_short")]
    pub term: Term,
}

/// Whether a group's leases may be [long](crate::lease). Release 0.4.0 would not wait those out after a restart, and it
/// refuses a bundle that names any term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Term {
    /// They never are.
    #[default]
    Short,
    /// The group is being changed to or from the next. A member grants long leases and waits them out, but asks for none.
    Changing,
    /// They are while the holder rests.
    Long,
}

impl Term {
    fn is_short(&self) -> bool {
        *self == Self::Short
    }
}

/// A change of a group's seats. A retired host that is still on could make a majority with members that have missed it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Refill {
    /// Counts the group's refills, from 1.
    pub number: u32,
    /// The hosts that got seats.
    pub newcomers: Vec<HostId>,
    /// How many seats there were before.
    pub former_seats: usize,
}

/// Orders the versions of one group: each change of its members gives it a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Seating {
    refills: u32,
    vacant: usize,
}

impl Group {
    /// With fewer hosts than this, the loss of one leaves no majority.
    pub const LEAST_HOSTS: usize = 3;

    /// One group for each of `hosts`, which must be listed so that those that tend to fail together are adjacent.
    ///
    /// The list is dealt into sets like cards, and a group stays within its home's set. So its members are spread over the
    /// list, and yet a host renews leases with few others. A tree needs every group, so more hosts need larger ones: up to 20
    /// have groups of [seven](Self::plan_sevens), and among more a group is its whole set, of up to `LARGEST`.
    pub fn plan(hosts: &[HostId]) -> Vec<Self> {
        let count = hosts.len();
        let term = if count >= SIZE { Term::Long } else { Term::Short };
        let groups = if count < 3 * SIZE {
            Self::plan_sevens(hosts)
        } else {
            let is_enough =
                |&standbys: &usize| count as f64 * DARK_SHARE.powi(standbys as i32 + 1) <= RISK / 2.0;
            let standbys = (standbys_among(SIZE)..MOST_STANDBYS).find(is_enough).unwrap_or(MOST_STANDBYS);
            let fewest = count.div_ceil(LARGEST);
            let sets = (fewest..=count / SIZE).rfind(|&sets| are_safe(count, sets)).unwrap_or(fewest);
            Self::deal(hosts, sets, standbys, true)
        };
        groups.into_iter().map(|group| Self { term, ..group }).collect()
    }

    /// Groups of seven with short leases, as every fleet of release 0.4.0 has.
    ///
    /// For example, in a list of 70 the standbys of host 30 are hosts 40, 10 and 60, and its witnesses are 0, 20 and 50. The
    /// hosts that are left over make some sets larger.
    pub fn plan_sevens(hosts: &[HostId]) -> Vec<Self> {
        Self::deal(hosts, (hosts.len() / SIZE).max(1), standbys_among(hosts.len()), false)
    }

    fn deal(hosts: &[HostId], sets: usize, standbys: usize, takes_whole_set: bool) -> Vec<Self> {
        let group = |(index, &home): (usize, &HostId)| {
            let set = Vec::from_iter(hosts.iter().copied().skip(index % sets).step_by(sets));
            let (place, count) = ((index / sets).cast_signed(), set.len().cast_signed());
            let distance = |sevenths: usize| (sevenths * set.len().max(SIZE) + SIZE / 2) / SIZE;
            let mut places =
                STEPS.map(|step| place + step.signum() * distance(step.unsigned_abs()).cast_signed());
            if sets == 1 && !takes_whole_set {
                // A step round the end of the list leads furthest from the home's devices.
                places.sort_by_key(|place| !(0..count).contains(place));
            }
            let mut seen = BTreeSet::from([home]);
            let others = places.map(|place| set[place.rem_euclid(count).cast_unsigned()]);
            let rest = set.iter().copied().filter(|_| takes_whole_set);
            let mut others = Vec::from_iter(others.into_iter().chain(rest).filter(|&host| seen.insert(host)));
            let witnesses = others.split_off(standbys.min(others.len()));
            Self::new(home, others, witnesses)
        };
        hosts.iter().enumerate().map(group).collect()
    }

    /// With short leases, and no change behind it.
    pub fn new(home: HostId, standbys: Vec<HostId>, witnesses: Vec<HostId>) -> Self {
        Self { home, standbys, witnesses, vacant: 0, refill: None, term: Term::Short }
    }

    /// Whether its holder may ask for long leases.
    pub fn rests(&self) -> bool {
        self.term == Term::Long
    }

    /// For how long a member can be bound, and so waits after its start.
    pub fn longest_grant(&self, timing: LeaseTiming) -> Duration {
        timing.of(self.term != Term::Short).grant
    }

    /// Whether some host can run the shard while only these are up.
    pub fn survives(&self, is_up: impl Fn(HostId) -> bool) -> bool {
        self.members().filter(|&host| is_up(host)).count() >= self.quorums().to_gain
            && self.candidates().any(is_up)
    }

    /// The hosts that can run the shard, in order of preference.
    pub fn candidates(&self) -> impl Iterator<Item = HostId> + Clone + '_ {
        std::iter::once(self.home).chain(self.standbys.iter().copied())
    }

    /// Every host of the group.
    pub fn members(&self) -> impl Iterator<Item = HostId> + Clone + '_ {
        self.candidates().chain(self.witnesses.iter().copied())
    }

    /// The number of its members and of its vacant seats.
    pub fn seats(&self) -> usize {
        self.members().count().saturating_add(self.vacant)
    }

    /// Which version of the group this is.
    pub fn seating(&self) -> Seating {
        Seating { refills: self.refill.as_ref().map_or(0, |refill| refill.number), vacant: self.vacant }
    }

    /// The place of `host` among the candidates: 0 for the home, and `None` for a witness or a stranger.
    pub fn rank_of(&self, host: HostId) -> Option<usize> {
        self.candidates().position(|candidate| candidate == host)
    }

    /// Whether `host` is a member.
    pub fn includes(&self, host: HostId) -> bool {
        self.members().any(|member| member == host)
    }

    /// Whether any host but the home can run the shard.
    pub fn has_standbys(&self) -> bool {
        !self.standbys.is_empty()
    }

    /// The groups that have a lease each. Without standbys there is [one for each witness](crate::lease::Joint).
    pub(crate) fn divided(&self) -> Vec<Self> {
        let pair = |&witness| Self { witnesses: vec![witness], ..self.clone() };
        if self.has_standbys() { vec![self.clone()] } else { self.witnesses.iter().map(pair).collect() }
    }

    /// How many members must grant a claim. Every set that can gain a lease meets every set that can keep one.
    ///
    /// Without standbys the only rival is a second copy of the home, which grants its own claim too. So the two sets
    /// must meet in a witness. All of them are needed to gain the lease, as they are for a session, and one to keep it.
    pub fn quorums(&self) -> Quorums {
        let members = self.seats();
        if self.has_standbys() {
            Quorums { to_gain: members / 2 + 1, to_keep: members / 2 + 1 }
        } else {
            Quorums { to_gain: members, to_keep: members.min(2) }
        }
    }
}

/// Whether so many `sets` of these `hosts` keep their majorities, both if [`DARK_SHARE`] of the hosts go dark at random, and if
/// three sevenths in a row do.
fn are_safe(hosts: usize, sets: usize) -> bool {
    let (size, larger) = (hosts / sets, hosts % sets);
    let risk = (sets - larger) as f64 * chance_of_no_majority(size)
        + larger as f64 * chance_of_no_majority(size + 1);
    risk <= RISK && (hosts / SIZE * 3).div_ceil(sets) <= (size - 1) / 2
}

/// The lower tail of the binomial distribution of the members that are up.
fn chance_of_no_majority(members: usize) -> f64 {
    let none_up = DARK_SHARE.powi(members as i32);
    let next = |chance: &mut f64, up: usize| {
        let one_more = *chance * (members - up) as f64 / (up + 1) as f64 * (1.0 - DARK_SHARE) / DARK_SHARE;
        Some(std::mem::replace(chance, one_more))
    };
    (0..=members / 2).scan(none_up, next).sum()
}

/// Numbers of members, the claimant included.
#[derive(Clone, Copy, Debug)]
pub struct Quorums {
    /// For the first round of a claim.
    pub to_gain: usize,
    /// For its second round, and for each renewal.
    pub to_keep: usize,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn plan(count: u32) -> Vec<Group> {
        Group::plan(&Vec::from_iter((0..count).map(HostId)))
    }

    fn sevens(count: u32) -> Vec<Group> {
        Group::plan_sevens(&Vec::from_iter((0..count).map(HostId)))
    }

    /// The share of the draws in which every shard of the first `tree` hosts runs.
    fn availability(groups: &[Group], tree: usize, dark_share: f64) -> f64 {
        use rand::{Rng, SeedableRng};
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let runs = (0..2000).filter(|_| {
            let is_dark = Vec::from_iter(groups.iter().map(|_| random.random_bool(dark_share)));
            groups.iter().take(tree).all(|group| group.survives(|host| !is_dark[host.0 as usize]))
        });
        runs.count() as f64 / 2000.0
    }

    #[test]
    fn a_tree_runs_while_hosts_are_dark_at_random() {
        for count in [21, 22, 25, 50, 78, 100, 333, 1000] {
            let shares = [0.1, 0.2].map(|dark| availability(&plan(count), 333, dark));
            assert!(shares[0] > 0.995 && shares[1] > 0.9, "{count} hosts: {shares:?}");
        }
        assert!(availability(&sevens(1000), 333, 0.1) < 0.75);
    }

    #[test]
    fn no_fleet_gives_a_host_more_than_twenty_peers_or_six_shards() {
        for count in (21..130).chain([333, 1000, 1499]) {
            let (groups, mut shards) = (plan(count), vec![0; count as usize]);
            for group in &groups {
                let members = BTreeSet::from_iter(group.members());
                let is_closed = group.members().all(|host| groups[host.0 as usize].includes(group.home));
                assert!(is_closed && members.len() == group.seats() && members.len() <= 21, "{group:?}");
                group.candidates().for_each(|host| shards[host.0 as usize] += 1);
            }
            assert!(shards.iter().all(|&held| held <= 6), "{count} hosts: {shards:?}");
        }
    }

    #[test]
    fn groups_are_as_large_as_the_fleet_allows_and_no_host_holds_many_shards() {
        for count in 3..60 {
            let groups = sevens(count);
            for group in &groups {
                assert_eq!(BTreeSet::from_iter(group.members()).len(), count.min(7) as usize, "{group:?}");
                let held = groups.iter().filter(|other| other.rank_of(group.home).is_some()).count();
                let most = 5.min(count as usize - usize::from(count > 4));
                assert!(held <= most, "host {} of {count} holds {held} shards", group.home);
            }
        }
    }

    #[test]
    fn any_three_hosts_may_fail_together() {
        for count in 7..20 {
            let groups = plan(count);
            for draw in 0..count.pow(3) {
                let down = [draw % count, draw / count % count, draw / count / count];
                let is_up = |host: HostId| !down.contains(&host.0);
                assert!(groups.iter().all(|group| group.survives(is_up)), "{down:?} of {count}");
            }
        }
    }

    #[test]
    fn any_run_of_three_sevenths_of_the_fleet_may_fail_together() {
        for count in (7..60).chain([100, 333]) {
            let (groups, length) = (plan(count), if count < 14 { count * 3 / 7 } else { count / 7 * 3 });
            for first in 0..=count - length {
                let is_up = |host: HostId| !(first..first + length).contains(&host.0);
                assert!(groups.iter().all(|group| group.survives(is_up)), "{length} of {count} from {first}");
            }
        }
    }

    #[test]
    fn among_sevens_a_host_has_six_or_seven_peers_and_four_shards() {
        for count in [42, 48, 333, 1000] {
            let groups = sevens(count);
            for host in (0..count).map(HostId) {
                let own = Vec::from_iter(groups.iter().filter(|group| group.includes(host)));
                let known = BTreeSet::from_iter(own.iter().flat_map(|group| group.members()));
                assert!(known.len() <= if count % 7 == 0 { 7 } else { 8 }, "{host} of {count}: {known:?}");
                assert_eq!(own.iter().filter(|group| group.rank_of(host).is_some()).count(), 4);
            }
        }
    }
}
