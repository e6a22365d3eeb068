//! Which hosts stand by for which. `journal/failover-groups.md` has the arithmetic behind the sizes.

use feederwide_model::HostId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// A majority of seven outlives three hosts, and so must a candidate. A smaller group has lost its majority by then, so
/// it does with two standbys, and shows each host less of the network.
const fn standbys_among(members: usize) -> usize {
    if members >= 7 { 3 } else { 2 }
}

/// The other members of a group, as steps from its home in the list of hosts, with the standbys first.
///
/// Half lie on each side, so a cut through the network leaves every home with a majority on its own side.
const STEPS: [isize; 6] = [1, -2, 3, -3, -1, 2];

/// Adjacent machines often fail together, so in a large enough fleet a step skips one.
const STRIDE: isize = 2;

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

impl Group {
    /// With fewer hosts than this, the loss of one leaves no majority.
    pub const LEAST_HOSTS: usize = 3;

    /// One group for each of `hosts`, which must be listed so that hosts near each other in the tree are adjacent.
    ///
    /// For example, in a list of 100 the standbys of host 50 are hosts 52, 46 and 56, and its witnesses are 44, 48
    /// and 54. A step that would leave the list goes on at its other end, so that even the first host keeps a majority when
    /// the feeder after it loses power. Such a member is far away, and so only a witness.
    pub fn plan(hosts: &[HostId]) -> Vec<Self> {
        let count = hosts.len().cast_signed();
        let stride = if count >= STRIDE * (STEPS.len().cast_signed() + 1) { STRIDE } else { 1 };
        let group = |(place, &home): (usize, &HostId)| {
            let mut places = STEPS.map(|step| place.cast_signed() + step * stride);
            places.sort_by_key(|place| !(0..count).contains(place));
            let mut seen = BTreeSet::from([home]);
            let others = places.map(|place| hosts[place.rem_euclid(count).cast_unsigned()]);
            let mut standbys = Vec::from_iter(others.into_iter().filter(|&host| seen.insert(host)));
            let witnesses = standbys.split_off(standbys_among(hosts.len()).min(standbys.len()));
            Self { home, standbys, witnesses, vacant: 0, refill: None }
        };
        hosts.iter().enumerate().map(group).collect()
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

    fn survives(group: &Group, is_up: impl Fn(&HostId) -> bool) -> bool {
        group.members().filter(&is_up).count() >= group.quorums().to_gain
            && group.candidates().any(|host| is_up(&host))
    }

    #[test]
    fn any_three_hosts_may_fail_together() {
        for count in 7..20 {
            let groups = plan(count);
            for draw in 0..count.pow(3) {
                let down = [draw % count, draw / count % count, draw / count / count];
                let is_up = |host: &HostId| !down.contains(&host.0);
                assert!(groups.iter().all(|group| survives(group, is_up)), "{down:?} of {count}");
            }
        }
    }

    #[test]
    fn a_section_of_any_length_may_lose_power_if_twelve_hosts_remain() {
        let groups = plan(40);
        for (first, length) in (0..40).flat_map(|first| (1..=28).map(move |length| (first, length))) {
            let is_up = |host: &HostId| !(first..first + length).contains(&host.0);
            let mut supplied = groups.iter().filter(|group| is_up(&group.home));
            assert!(supplied.all(|group| survives(group, is_up)), "{length} from {first}");
        }
    }

    #[test]
    fn any_six_adjacent_hosts_may_fail_together() {
        for first in 0..=94 {
            let is_up = |host: &HostId| !(first..first + 6).contains(&host.0);
            for group in plan(100) {
                assert!(survives(&group, is_up), "{first}: {group:?}");
            }
        }
    }
}
