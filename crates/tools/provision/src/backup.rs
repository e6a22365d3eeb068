//! Bundles that have come back from a backup, so that the hosts are ahead of them.

use crate::outline::Outlines;
use crate::{Host, Request};
use anyhow::{Result, bail};
use feederwide_grid::Case;
use feederwide_model::{BusId, HostId};
use std::collections::BTreeSet;

/// Brings into the `listed` hosts and the `old` shares what has happened since they were written, as far as the hosts tell.
pub(crate) fn catch_up(
    case: &Case,
    listed: &mut [Host],
    old: &mut Outlines,
    request: &Request,
) -> Result<()> {
    let inquiry = &request.inquiry;
    let mut placed = BTreeSet::from_iter(listed.iter().flat_map(|host| host.buses.iter().copied()));
    for (number, share) in old.iter_mut() {
        let host = &mut listed[number.0 as usize];
        let (running, shard) = (inquiry.running.get(&host.address), inquiry.shard_revisions.get(number));
        // A change that could not ask has given the bundle a new revision, and left its shard the backup's.
        let written = share.shard_revision.as_ref();
        let newest = share.newest_revision;
        share.overtaken_by = (running > Some(&newest) || shard > written)
            .then(|| running.max(shard).map_or(newest, |&seen| seen.max(newest)));
        // The bundle may have been copied back from its host, and the roster not.
        let mut own = share.own_buses.clone();
        if share.overtaken_by.is_some() {
            share.timers.raise(inquiry.timers.get(&host.address).copied().unwrap_or_default());
            own.extend(inquiry.own_buses.get(&host.address).into_iter().flatten());
        }
        host.buses.extend(own.into_iter().filter(|&bus| placed.insert(bus)));
    }
    let buses = case.sites().iter().map(|site| &site.bus).chain(case.unsupplied());
    let homeless = buses.filter(|bus| !placed.contains(bus) && !request.placed.contains_key(bus)).min();
    ensure_no_host_is_forgotten(listed, request, homeless)?;

    let is_restored = old.values().any(|share| share.overtaken_by.is_some());
    let silent =
        listed.iter().find(|host| !host.is_retired() && !inquiry.own_buses.contains_key(&host.address));
    if let Some((bus, Host { name, .. })) = homeless.zip(silent).filter(|_| is_restored) {
        bail!(
            "these bundles are older than those that are running, and lack bus {bus}. {name} may run it, and has not said. \
             Try again, or copy each host's sites.json into its bundle"
        );
    }
    Ok(())
}

/// A host that has joined since a backup would go on running its buses, beside the hosts that are now given them.
fn ensure_no_host_is_forgotten(listed: &[Host], request: &Request, homeless: Option<&BusId>) -> Result<()> {
    let Some(forgotten) = request.inquiry.known_hosts.range(HostId(listed.len() as u32)..).next() else {
        return Ok(());
    };
    bail!(
        "the fleet has a host {forgotten} that these bundles lack, as if they were from a backup{}. Restore a later \
         one, or provision anew",
        homeless.map(|bus| format!(", and which may run bus {bus}")).unwrap_or_default()
    )
}
