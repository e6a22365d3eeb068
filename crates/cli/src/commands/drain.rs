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
    let (fleet, route) = hosts.open(true).map_err(bad_input)?;
    let place =
        fleet.names().position(|name| name == host).with_context(|| format!("the roster has no host {host}"));
    let client = [route.clients[place.map_err(bad_input)?].clone()];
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
    // A host that has been drained may be stopped at any moment.
    let others = route.clients.iter().zip(fleet.names()).filter(|(_, name)| name != host);
    let others =
        ask_all(others.map(|(other, _)| other.clone()), |other| async move { other.status().await })?;
    let drained = others.iter().flatten().filter(|other| {
        other.drain != DrainState::InService && !groups_of(other).is_disjoint(&groups_of(&status))
    });
    let unheard = status.failover.as_ref().map_or(0, |failover| failover.hosts_down.len());
    if let down @ 1.. = unheard + drained.count() {
        say!(
            "{host} runs no bus, but {down} other hosts of its groups are down or drained. Stopping it may cost those their majority."
        )?;
        return Ok(Exit::CheckFailed);
    }
    say!("{host} is drained, and may be stopped. It stays so after a restart, until you give --undo.")?;
    Ok(Exit::Success)
}

/// The groups that a host is a member of, by their homes.
fn groups_of(status: &NodeStatus) -> BTreeSet<HostId> {
    status.failover.iter().flat_map(|failover| &failover.shards).map(|shard| shard.home).collect()
}
