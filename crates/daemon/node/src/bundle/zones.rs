//! Zones, which are sets of hosts that can go dark together, and what the loss of one would stop.

use super::Bundle;
use feederwide_failover::Group;
use feederwide_model::HostId;
use std::collections::{BTreeMap, BTreeSet};

/// `north` and `north/mast-3` for the latter, and nothing for an empty name.
pub fn enclosing_zones(zone: &str) -> impl Iterator<Item = &str> {
    zone.match_indices('/').map(|(end, _)| &zone[..end]).chain([zone]).filter(|name| !name.is_empty())
}

/// One host of a fleet with standbys.
pub struct ZonedHost {
    /// Its name.
    pub name: String,
    /// Its zone, which may be empty.
    pub zone: String,
    /// The group of its own shard.
    pub group: Group,
}

impl ZonedHost {
    /// The host of a bundle, unless it has no standbys.
    pub fn of(bundle: &Bundle) -> Option<Self> {
        let plan = bundle.part.failover.as_ref()?;
        let group = plan.groups.iter().find(|group| group.home == plan.host && group.has_standbys())?;
        Some(Self { name: bundle.config.name.clone(), zone: plan.zone.clone(), group: group.clone() })
    }
}

/// A warning for each zone whose loss would stop a shard, and a line on the others. Nothing if there are no zones.
pub fn describe_zone_losses(hosts: &[ZonedHost]) -> Vec<String> {
    let mut zones = BTreeMap::<_, BTreeSet<HostId>>::new();
    for host in hosts {
        enclosing_zones(&host.zone)
            .for_each(|zone| _ = zones.entry(zone).or_default().insert(host.group.home));
    }
    let warning = |(zone, dark): (&&str, &BTreeSet<HostId>)| {
        let stopped = hosts.iter().filter(|host| !host.group.survives(|member| !dark.contains(&member)));
        let names = Vec::from_iter(stopped.map(|host| host.name.as_str()));
        let (count, some) = (names.len(), names.chunks(3).next()?.join(", "));
        Some(format!(
            "warning: the loss of zone {zone} would stop {count} of {} shards, and the sessions of their trees. Their homes include {some}.",
            hosts.len()
        ))
    };
    let mut lines = Vec::from_iter(zones.iter().filter_map(warning));
    if lines.len() < zones.len() {
        let which = if lines.is_empty() { "one" } else { "other" };
        lines.push(format!("The loss of any {which} zone would stop no shard."));
    }
    lines
}
