//! Which hosts stand by for which. `journal/failover-groups.md` has the arithmetic behind the sizes.

use feederwide_model::HostId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// A majority of seven outlives three hosts, and so must a candidate. A smaller group has lost its majority by then, so
/// it does with two standbys, and shows each host less of the network.
const fn standbys_among(members: usize) -> usize {
    if members >= SIZE { 3 } else { 2 }
}

/// The members of a group, in a fleet that has as many hosts.
const SIZE: usize = 7;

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
    /// The list is dealt into sets of seven, and a group stays within its home's set. So its members lie a seventh of the
    /// list apart, and yet a host renews leases with only six others. For example, in a list of 70 the standbys of host 30
    /// are hosts 40, 10 and 60, and its witnesses are 0, 20 and 50. The hosts that are left over make some sets larger.
    pub fn plan(hosts: &[HostId]) -> Vec<Self> {
        let sets = (hosts.len() / SIZE).max(1);
        let group = |(index, &home): (usize, &HostId)| {
            let set = Vec::from_iter(hosts.iter().copied().skip(index % sets).step_by(sets));
            let (place, count) = ((index / sets).cast_signed(), set.len().cast_signed());
            let distance = |sevenths: usize| (sevenths * set.len().max(SIZE) + SIZE / 2) / SIZE;
            let mut places =
                STEPS.map(|step| place + step.signum() * distance(step.unsigned_abs()).cast_signed());
            if sets == 1 {
                // A step round the end of the list leads furthest from the home's devices.
                places.sort_by_key(|place| !(0..count).contains(place));
            }
            let mut seen = BTreeSet::from([home]);
            let others = places.map(|place| set[place.rem_euclid(count).cast_unsigned()]);
            let mut standbys = Vec::from_iter(others.into_iter().filter(|&host| seen.insert(host)));
            let witnesses = standbys.split_off(standbys_among(hosts.len()).min(standbys.len()));
            Self { home, standbys, witnesses, vacant: 0, refill: None }
        };
        hosts.iter().enumerate().map(group).collect()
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

    #[test]
    fn groups_are_as_large_as_the_fleet_allows_and_no_host_holds_many_shards() {
        for count in 3..60 {
            let groups = plan(count);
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
    fn in_a_large_fleet_a_host_has_six_or_seven_peers_and_four_shards() {
        for count in [42, 48, 333, 1000] {
            let groups = plan(count);
            for host in (0..count).map(HostId) {
                let own = Vec::from_iter(groups.iter().filter(|group| group.includes(host)));
                let known = BTreeSet::from_iter(own.iter().flat_map(|group| group.members()));
                assert!(known.len() <= if count % 7 == 0 { 7 } else { 8 }, "{host} of {count}: {known:?}");
                assert_eq!(own.iter().filter(|group| group.rank_of(host).is_some()).count(), 4);
            }
        }
    }
}
