//! `feederwide serve`

use super::publish::MissingLoads;
use crate::exit::{Exit, bad_input};
use crate::fleet_access::FleetAccess;
use anyhow::Result;
use feederwide_service::Settings;
use std::net::SocketAddr;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    hosts: FleetAccess,
    /// The folder of tables. Each is `latest.csv`, or is named for the time from which it serves, such as `2027-01-08T12:05Z.csv`.
    #[arg(long, value_name = "DIR", default_value = "forecasts")]
    forecasts: PathBuf,
    /// The price of energy drawn from the source, per MWh, for tables without a column `energy_price`.
    #[arg(long, value_name = "PRICE", allow_negative_numbers = true)]
    energy_price: Option<f64>,
    /// The further price of energy lost in lines, per MWh, for tables without a column `loss_price`.
    #[arg(long, value_name = "PRICE", allow_negative_numbers = true)]
    loss_price: Option<f64>,
    /// Divide each transformer's load among its buses by this table of `transformer,bus,weight`.
    #[arg(long, value_name = "TABLE")]
    shares: Option<PathBuf>,
    /// The fleet's case, as for `publish`. If it has an `outlook.csv`, batteries and cars plan ahead.
    // For its gain and when to give it, see `publish`.
    #[arg(long, value_name = "DIR")]
    case: Option<PathBuf>,
    /// Take the tables' sun to be that of a clear sky, and plan it from the hosts' histories, as `publish` does.
    // Likewise.
    #[arg(long)]
    history: bool,
    #[command(flatten)]
    loads: MissingLoads,
    /// The time from one session to the next.
    #[arg(long, value_name = "SECONDS", default_value_t = 300, value_parser = clap::value_parser!(u32).range(2..=86_400))]
    period_s: u32,
    /// For how long to keep the hosts' history. With 0, none is fetched.
    #[arg(long, value_name = "DAYS", default_value_t = 366)]
    keep_days: u16,
    /// The address at which to take tables, and to show outcomes and metrics.
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7390")]
    listen: SocketAddr,
}

pub fn run(args: Args) -> Result<Exit> {
    let Args {
        hosts,
        forecasts,
        energy_price,
        loss_price,
        shares,
        case,
        history: plans_sun,
        loads,
        period_s,
        keep_days,
        listen,
    } = args;
    let (memory, prices) = (hosts.memory_dir(), [energy_price, loss_price]);
    let hosts = std::sync::Arc::new(hosts);
    let same_hosts = hosts.clone();
    let fleet = Box::new(move || {
        let (mut fleet, route) = hosts.open(true)?;
        fleet.allows_missing_loads = loads.allow_missing_loads;
        Ok((fleet, route))
    });
    feederwide_service::run(Settings {
        whole_fleet: Box::new(move || same_hosts.open_whole()),
        forecasts,
        memory,
        period_s,
        prices,
        shares,
        case,
        plans_sun,
        keep_days,
        listen,
        fleet,
    })
    .map_err(bad_input)?;
    Ok(Exit::Success)
}
