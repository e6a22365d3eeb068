//! The groups of a fleet with standbys, as hosts come and go.
//!
//! Hosts get their bundles in any order, and one that is down may come back with any older bundle. So all the versions
//! of a group must be safe beside each other: every majority of one must meet every majority of another.
//!
//! | when | the group | which is safe |
//! | --- | --- | --- |
//! | a host is added | it gets a group of its own, and joins no other | always |
//! | a member is retired | its seat stays, vacant, so a claim needs as many grants as before | always: each new majority is an old one |
//! | the groups are refilled | another host takes the seat. If there is none, the seat is given up | once the former member is off: two majorities share a seat, and only one of its occupants is alive. Also while it is on, unless a member that has had the new bundle goes back to an old one: until enough have, the hosts count the seat as vacant |
//! | the groups are planned afresh, first step | its new members join, and a claim needs all but a minority of either group: 10 of 13 | always: that holds a majority of the old group, and one of the new |
//! | second step | its old members leave | once no host will run a bundle from before the first step |

use feederwide_failover::{Group, Refill, Term};
use feederwide_model::HostId;

/// Lets the members of a `planned` group for the same home take the vacant seats.
pub(crate) fn refill(group: &mut Group, planned: &Group) {
    let newcomers =
        Vec::from_iter(planned.members().filter(|&host| !group.includes(host)).take(group.vacant));
    let former_seats = group.seats();
    let standbys = planned.standbys.len().saturating_sub(group.standbys.len()).min(newcomers.len());
    group.standbys.extend(&newcomers[..standbys]);
    group.witnesses.extend(&newcomers[standbys..]);
    group.vacant = Group::LEAST_HOSTS.saturating_sub(group.members().count());
    if !newcomers.is_empty() || group.seats() != former_seats {
        let number = group.refill.as_ref().map_or(1, |last| last.number + 1);
        group.refill = Some(Refill { number, newcomers, former_seats });
    }
}

/// The version between a `group` and the `next`. Its old standbys stay, and its vacant seats only raise its quorum.
pub(crate) fn joint(group: &Group, next: &Group) -> Group {
    let term = if group.term == next.term { group.term } else { Term::Changing };
    let mut joint = Group { vacant: 0, term, ..group.clone() };
    joint.witnesses.extend(next.members().filter(|&host| !group.includes(host)));
    let members = joint.seats();
    let quorum = members + 1 - group.quorums().to_gain.min(next.quorums().to_gain);
    joint.vacant = (2 * (quorum - 1)).saturating_sub(members);
    succeeding(group, joint)
}

/// The `next` version, numbered so that a running host refuses to go back to the `former`.
pub(crate) fn succeeding(former: &Group, next: Group) -> Group {
    let number = former.refill.as_ref().map_or(1, |last| last.number + 1);
    Group { refill: Some(Refill { number, newcomers: Vec::new(), former_seats: next.seats() }), ..next }
}

/// Takes the hosts that are retired out of a group. A witness takes the place of a standby.
pub(crate) fn vacate(group: &mut Group, is_retired: impl Fn(HostId) -> bool) {
    let (members, standbys) = (group.members().count(), group.standbys.len());
    group.standbys = group.members().skip(1).filter(|&host| !is_retired(host)).collect();
    group.witnesses = group.standbys.split_off(standbys.min(group.standbys.len()));
    group.vacant += members - group.members().count();
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    /// Whether the hosts that are `on` can be divided so that each version of a group has a majority to itself.
    fn can_split(versions: [&Group; 2], on: &[HostId]) -> bool {
        let seated = |group: &Group| Vec::from_iter(group.members().filter(|host| on.contains(host)));
        let [a, b] = versions.map(seated);
        let [needs_a, needs_b] = versions.map(|group| group.quorums().to_gain);
        let either = a.len() + b.iter().filter(|host| !a.contains(host)).count();
        a.len() >= needs_a && b.len() >= needs_b && either >= needs_a + needs_b
    }

    #[test]
    fn a_joint_group_meets_the_old_and_the_new_and_bears_as_many_failures() {
        use rand::seq::SliceRandom;
        for seed in 0..500 {
            let mut random = StdRng::seed_from_u64(seed);
            let fleet = Vec::from_iter((0..random.random_range(4..40)).map(HostId));
            let mut old = Group::plan(&fleet[..random.random_range(4..=fleet.len())]).remove(0);
            let retired = HostId(random.random_range(1..40));
            vacate(&mut old, |host| host == retired);
            let mut left = Vec::from_iter(fleet.iter().copied().filter(|&host| host != retired));
            left[1..].shuffle(&mut random);
            let new = Group::plan(&left).remove(0);
            let both = joint(&old, &new);
            assert!(
                [&old, &both, &new].iter().all(|other| !can_split([other, &both], &fleet)),
                "seed {seed}"
            );
            let borne = |group: &Group| group.members().count() - group.quorums().to_gain;
            assert!(borne(&both) >= borne(&old).min(borne(&new)), "seed {seed}");
            let outlasts = |asker: &Group, member: &Group| asker.rests() && member.term == Term::Short;
            let is_safe = |other: &Group| !outlasts(&both, other) && !outlasts(other, &both);
            assert!(is_safe(&old) && is_safe(&new), "seed {seed}: a long lease outlasts a restart's wait");
        }
    }

    #[test]
    fn no_two_versions_of_a_group_have_majorities_that_do_not_meet() {
        for seed in 0..2000 {
            let mut random = StdRng::seed_from_u64(seed);
            let mut fleet = Vec::from_iter((0..random.random_range(3..12)).map(HostId));
            // A retired host stays on until the groups are refilled.
            let (mut on, mut versions) = (fleet.clone(), vec![Group::plan(&fleet).remove(0)]);
            for newcomer in (100..112).map(HostId) {
                let mut group = versions[versions.len() - 1].clone();
                match random.random_range(0..4) {
                    0 => [&mut fleet, &mut on].into_iter().for_each(|hosts| hosts.push(newcomer)),
                    1 => {
                        on.clone_from(&fleet);
                        refill(&mut group, &Group::plan(&fleet)[0]);
                        assert_eq!(group.members().count(), fleet.len().min(group.seats()), "seed {seed}");
                    }
                    _ if fleet.len() > 1 => {
                        let retired = fleet.remove(random.random_range(1..fleet.len()));
                        vacate(&mut group, |host| host == retired);
                    }
                    _ => {}
                }
                assert!(!versions.iter().any(|old| can_split([old, &group], &on)), "seed {seed}: {group:?}");
                versions.push(group);
            }
        }
    }
}
