//! Giving a running fleet the groups that a new one would get, in the two steps that `regroup` shows to be safe.

use crate::outline::Outlines;
use crate::regroup::{joint, succeeding};
use crate::{Host, Inquiry};
use anyhow::{Context, Result, ensure};
use feederwide_failover::Group;
use feederwide_model::HostId;
use std::collections::BTreeMap;

/// What a change does to the groups, beyond following hosts that come and go.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Grouping {
    /// Nothing.
    #[default]
    Keep,
    /// It fills their vacant seats. The operator vouches that every host that an earlier change retired is off for good.
    Refill,
    /// It takes the first step to groups that are planned afresh, unless that has been taken.
    Begin,
    /// It takes the second.
    Finish,
}

/// By home: the groups that the second step will bring.
pub(crate) type NextGroups = BTreeMap<HostId, Group>;

pub(crate) fn next_groups_in(old: &Outlines) -> NextGroups {
    let next = old.values().filter_map(|share| share.next_group.clone());
    next.map(|group| (group.home, group)).collect()
}

/// Makes each of the `groups` joint that is not as `planned`.
pub(crate) fn begin(groups: &mut [Group], planned: Vec<Group>) -> NextGroups {
    let mut next = NextGroups::new();
    for planned in planned {
        let group = &mut groups[planned.home.0 as usize];
        if planned != (Group { refill: None, ..group.clone() }) {
            *group = joint(group, &planned);
            next.insert(planned.home, planned);
        }
    }
    next
}

pub(crate) fn finish(groups: &mut [Group], next: NextGroups) {
    for (home, next) in next {
        groups[home.0 as usize] = succeeding(&groups[home.0 as usize], next);
    }
}

/// Each step is safe only beside the version before it.
pub(crate) fn ensure_installed(listed: &[Host], old: &Outlines, inquiry: &Inquiry) -> Result<()> {
    let behind = old.iter().filter_map(|(number, share)| {
        let Host { name, address, .. } = &listed[number.0 as usize];
        let is_level =
            share.overtaken_by.is_none() && inquiry.has_taken(name, address, share.newest_revision);
        (!is_level).then_some(name.as_str())
    });
    let behind = Vec::from_iter(behind);
    ensure!(
        behind.is_empty(),
        "the groups cannot change yet: {} hosts are not known to run these bundles, such as {}. Install them, and let `change` \
         ask with --trust or --plain-http. If a host cannot be asked, but runs its newest bundle or is off until it does, name \
         it after --vouch-for, or give --vouch-for all",
        behind.len(),
        behind[..behind.len().min(10)].join(" ")
    );
    Ok(())
}

/// Groups from a backup could grant a second lease beside those that the hosts have since been given.
pub(crate) fn ensure_groups_are_newest(listed: &[Host], old: &Outlines, inquiry: &Inquiry) -> Result<()> {
    for (number, share) in old {
        let Host { name, address, .. } = &listed[number.0 as usize];
        ensure!(
            share.own_seating.zip(inquiry.seatings.get(address)).is_none_or(|(own, &running)| own >= running),
            "{name} runs newer groups than these bundles have, as if they were from a backup. Copy the hosts' own bundles back \
             into this folder first"
        );
    }
    Ok(())
}

/// Gives those of the `listed` hosts that are among the `zoned` ones their zones.
pub(crate) fn set_zones(listed: &mut [Host], zoned: &[Host]) -> Result<()> {
    for Host { address, zone, .. } in zoned {
        let host = listed.iter_mut().find(|host| host.address == *address);
        host.with_context(|| format!("the list of zones has {address}, which is no host of this fleet"))?
            .zone
            .clone_from(zone);
    }
    Ok(())
}
