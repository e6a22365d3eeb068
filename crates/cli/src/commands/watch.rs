//! `feederwide watch`

use crate::exit::{Exit, bad_input};
use crate::hosts::HostList;
use anyhow::Result;
use feederwide_client::Transport;
use feederwide_grid::Case;
use feederwide_provision::{Division, ROSTER_FILE, hosts_in};
use feederwide_watch::{Options, Watch};
use feederwided::access::{Access, WITHHELD};
use std::iter::zip;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;

/// Any free port of this machine.
pub const ANY_PORT: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 0);

const PERIOD_S: u32 = 300;

const LOOK_FOR_CHANGES: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[command(
    after_help = "Give it the case, and either the bundles or the hosts that `provision` was given. It runs until it is stopped."
)]
pub struct Args {
    /// The folder that holds the case. Its forecasts are not read.
    case: PathBuf,
    #[command(flatten)]
    hosts: HostList,
    /// Take the hosts and their buses from the roster in this folder of bundles, and not from a list. The page then follows
    /// each `change`. Of its secrets, only `read-tokens.json` is read.
    #[arg(long, value_name = "DIR", conflicts_with_all = ["hosts", "nodes"])]
    bundles: Option<PathBuf>,
    /// Where to serve the page. It has no login, so anybody who can reach this address can see the network.
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7380")]
    listen: SocketAddr,
    /// The seconds between questions to each host. By default 1, or 1 for each thousand hosts if that is more.
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..=3600))]
    every_s: Option<u64>,
    /// The seconds from one forecast to the next, unless they are seen to come more often. One that is a fifth of this late is shown as overdue.
    #[arg(long, value_name = "SECONDS", default_value_t = PERIOD_S, value_parser = clap::value_parser!(u32).range(1..))]
    period_s: u32,
    #[command(flatten)]
    access: Access,
}

pub fn run(args: &Args) -> Result<Exit> {
    let roster = || args.bundles.as_ref().and_then(|dir| std::fs::read(dir.join(ROSTER_FILE)).ok());
    let (mut shown, mut watch) = (roster(), None);
    restart(args, &mut watch)?;
    loop {
        std::thread::sleep(LOOK_FOR_CHANGES);
        let Some(newer) = roster().filter(|now| Some(now) != shown.as_ref()) else { continue };
        match restart(args, &mut watch) {
            Ok(()) => shown = Some(newer),
            Err(error) => eprintln!("warning: the changed fleet is not shown yet: {error:#}"),
        }
    }
}

/// Reads the fleet, and only then ends any former `watch`. An open page reloads itself.
fn restart(args: &Args, watch: &mut Option<Watch>) -> Result<()> {
    let case = Case::read_without_sessions(&args.case)?;
    let hosts = args.bundles.as_deref().map_or_else(|| args.hosts.read(), hosts_in).map_err(bad_input)?;
    let division = Division::new(&case, hosts).map_err(bad_input)?;
    let addresses = Vec::from_iter(division.hosts().iter().map(|host| host.address.clone()));
    let clients = args.access.clients(args.bundles.as_deref(), &addresses)?;
    if zip(division.hosts(), &clients).any(|(host, client)| !host.is_retired() && !client.has_token()) {
        eprintln!("{WITHHELD}");
    }
    let options = Options {
        title: super::report::title_of(&args.case)?,
        listen: watch.take().map_or(args.listen, |former| former.address()),
        every: args.every_s.map(Duration::from_secs),
        period: Duration::from_secs(args.period_s.into()),
        clients,
    };
    *watch = Some(announce(Watch::start(&division, options)?)?);
    Ok(())
}

/// Serves the live view of a fleet that this process runs, until the result is dropped.
pub fn offer(division: &Division, title: &str) -> Result<Watch> {
    let (title, transport) = (title.to_owned(), Transport::trusting(None)?);
    let hosts = zip(division.hosts(), division.new_tokens());
    let clients = hosts.map(|(host, token)| transport.client(&host.address, Some(token))).collect();
    let period = Duration::from_secs(PERIOD_S.into());
    announce(Watch::start(division, Options { title, listen: ANY_PORT, every: None, period, clients })?)
}

pub fn announce(watch: Watch) -> Result<Watch> {
    say!("To watch the fleet, open {} in a browser.", watch.url())?;
    Ok(watch)
}
