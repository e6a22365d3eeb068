//! `feederwide drain`

use crate::exit::{Exit, bad_input};
use crate::fleet_access::FleetAccess;
use anyhow::{Context, Result};
use feederwide_client::{Client, ask_all};
use feederwide_model::HostId;
use feederwide_node::{DrainState, NodeStatus};
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

/// A session that has not ended by now is stuck, and is not waited for.
const SESSION_TIME: Duration = Duration::from_secs(70);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    hosts: FleetAccess,
    /// The name of the host's bundle.
    host: String,
    /// Put it back into service.
    #[arg(long)]
    undo: bool,
    /// How long to wait for its standbys to take over.
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    wait_s: u32,
}

pub fn run(Args { hosts, host, undo, wait_s }: &Args) -> Result<Exit> {
    let (fleet, route) = hosts.open_whole().map_err(bad_input)?;
    let place =
        fleet.names().position(|name| name == host).with_context(|| format!("the roster has no host {host}"));
    let place = place.map_err(bad_input)?;
    let client = [route.clients[place].clone()];
    if *undo {
        ask_all(client, Client::undrain)?.remove(0).context(host.clone())?;
        say!("{host} is back in service, and takes its buses back between two sessions.")?;
        return Ok(Exit::Success);
    }
    let began = Instant::now();
    while ask_all(client.clone(), |own| own.drain(began.elapsed() > SESSION_TIME))?
        .remove(0)
        .context(host.clone())?
        != DrainState::Drained
    {
        if began.elapsed().as_secs() >= (*wait_s).into() {
            say!(
                "{host} is still needed, so do not stop it. See that its standbys are up, and ask again or give --undo."
            )?;
            return Ok(Exit::CheckFailed);
        }
        std::thread::sleep(Duration::from_millis(500));
    }
    let status = ask_all(client, |own| async move { own.status().await })?.remove(0).context(host.clone())?;
    let members = members(&status, fleet.names().count(), place, |host| fleet.place_of(host));
    let members = ask_all(members.into_iter().map(|place| route.clients[place].clone()), |it| async move {
        it.status().await
    })?;
    if let Some(objection) = objection(&status, &Vec::from_iter(members.into_iter().map(Result::ok))) {
        say!("{host} runs no bus, but do not stop it: {objection}.")?;
        return Ok(Exit::CheckFailed);
    }
    say!("{host} is drained, and may be stopped. It stays so after a restart, until you give --undo.")?;
    Ok(Exit::Success)
}

/// The places of the other members of a host's groups, among so many `hosts`. An older release does not name them, so all count.
fn members(
    own: &NodeStatus,
    hosts: usize,
    own_place: usize,
    place_of: impl Fn(HostId) -> Option<usize>,
) -> Vec<usize> {
    let mut places = match &own.group_hosts {
        Some(named) => Vec::from_iter(named.iter().filter_map(|&host| place_of(host))),
        None => Vec::from_iter(0..hosts),
    };
    places.retain(|&place| place != own_place);
    places
}

/// Why a host that runs no bus is still needed, by its `own` status and by any answers of its groups' other `members`.
fn objection(own: &NodeStatus, members: &[Option<NodeStatus>]) -> Option<String> {
    let failover = own.failover.as_ref()?;
    // A host that has only just stopped is not yet missed by its groups, and one that is drained may stop at any moment.
    let absent = members.iter().filter(|it| it.as_ref().is_none_or(|it| it.drain != DrainState::InService));
    if let count @ 1.. = absent.count().max(failover.hosts_down.len()) {
        return Some(format!(
            "{count} other hosts of its groups are down or drained, or do not answer, so it may cost those their majority"
        ));
    }
    // Only those that can run a shard hear its whole group, and know which seats count. They show none that has no supply.
    let is_needed = |home: &&HostId| {
        let views = members.iter().flatten().flat_map(|it| &it.failover).flat_map(|it| &it.shards);
        views
            .filter(|shard| shard.home == **home)
            .any(|shard| shard.spare_members.or(shard.failures_tolerated) == Some(0))
    };
    let groups = BTreeSet::from_iter(failover.shards.iter().map(|shard| shard.home));
    groups.iter().find(is_needed).map(|home| {
        format!("the group of host {home} bears no failure, for a vacant seat or hosts that do not hear each other")
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    /// A member of the one group of hosts 0 to 2.
    fn member(host: u32, spare_members: usize) -> NodeStatus {
        let shard = json!({ "home": 0, "role": "standby", "holder": 1, "failures_tolerated": 0, "spare_members": spare_members });
        let failover =
            json!({ "host": host, "shards": [shard], "hosts_down": [], "takeovers": 0, "rejected": 0 });
        NodeStatus { failover: serde_json::from_value(failover).unwrap(), ..NodeStatus::default() }
    }

    #[test]
    fn a_silent_host_counts_only_if_it_is_of_the_same_groups() {
        let answers = [Some(member(0, 1)), Some(member(1, 1)), Some(member(2, 1)), None];
        let objects = |group_hosts: Option<&[u32]>| {
            let group_hosts = group_hosts.map(|hosts| hosts.iter().copied().map(HostId).collect());
            let own = NodeStatus { group_hosts, ..member(0, 1) };
            let asked = members(&own, answers.len(), 0, |host| Some(host.0 as usize));
            objection(&own, &Vec::from_iter(asked.into_iter().map(|place| answers[place].clone()))).is_some()
        };
        assert_eq!([Some(&[1, 2][..]), Some(&[1, 3]), None].map(objects), [false, true, true]);
    }

    #[test]
    fn a_member_that_does_not_answer_counts_as_down() {
        assert_eq!(objection(&member(0, 1), &[Some(member(1, 1)), Some(member(2, 1))]), None);
        assert!(objection(&member(0, 1), &[Some(member(1, 1)), None]).unwrap().contains("do not answer"));
    }

    #[test]
    fn a_host_is_needed_while_a_group_bears_no_failure() {
        let said = objection(&member(0, 1), &[Some(member(1, 0)), Some(member(2, 1))]);
        assert!(said.unwrap().contains("bears no failure"));
    }
}
