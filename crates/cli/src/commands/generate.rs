//! `feederwide generate`

use crate::exit::{Exit, bad_input};
use anyhow::{Context, Result};
use clap::builder::{PossibleValue, PossibleValuesParser, TypedValueParser};
use feederwide_family::{Member, Quirk};
use feederwide_faults::{AreaOutage, Layout, Script};
use feederwide_grid::Case;
use feederwide_grid::generate::{
    REGION_BUSES, REGION_TREES, Recipe, Shape, generate, generate_planned, generate_region, generate_trees,
    region_depth, with_capacities,
};
use feederwide_model::KW_PER_MW;
use feederwide_node::DEFAULT_PORT;
use feederwide_provision::Host;
use feederwide_sim::Options;
use rayon::prelude::*;
use std::path::{Path, PathBuf};

/// In a region. A small one still has the seven hosts of a whole failover group.
const BUSES_A_HOST: usize = 120;
const LEAST_HOSTS: usize = 7;

#[derive(clap::Args)]
pub struct Args {
    /// The folder to write the case into. It must not hold another.
    out: PathBuf,
    /// The number of buses, with the source. By default 12000, or 120000 in a region.
    #[arg(long)]
    buses: Option<usize>,
    /// The hops from the source to the deepest bus. By default 300, or less in a small region.
    #[arg(long)]
    depth: Option<usize>,
    /// Write a distributor's region: unbalanced trees of uneven size, down to each meter, with hosts and outages.
    // Gains a case that is like a real fleet's. Off since the reference case is one balanced tree. Turn it on to measure
    // the served share. See journal/measuring-a-region.md.
    #[arg(long, conflicts_with_all = ["family", "shape", "with", "unbalanced"], group = "phased")]
    region: bool,
    /// The number of trees that share the buses. By default 1, or 10 in a region.
    #[arg(long, value_name = "N", conflicts_with_all = ["family", "with"])]
    trees: Option<usize>,
    /// feeders, twin, feeder, comb, hubs, bushy, chain or star.
    #[arg(long, default_value_t = Recipe::default().shape)]
    shape: Shape,
    /// The hour of the day of the first session.
    #[arg(long, default_value_t = Recipe::default().start_hour)]
    start: f64,
    /// The number of sessions, five minutes apart; 288 make a day.
    #[arg(long, default_value_t = Recipe::default().sessions)]
    sessions: usize,
    /// The further price of a MWh lost in lines.
    #[arg(long, default_value_t = Recipe::default().loss_price, allow_negative_numbers = true)]
    loss_price: f64,
    /// The seed of every random choice.
    #[arg(long, default_value_t = Recipe::default().seed)]
    seed: u64,
    /// Give the network these quirks, and engineer its limits to bind.
    // Gains a harder test: in the family, which has such quirks, 77% of sessions are exact and have a limit that binds.
    // Off since the default is the reference case. Use it to test a change of the solver. See journal/test-networks.md.
    #[arg(long, value_name = "QUIRKS", value_delimiter = ',', value_parser = quirk_parser())]
    with: Vec<Quirk>,
    /// Give each battery a capacity of this many hours at its rating. It starts half full.
    // For its gain and when to give it, see `Charge::capacity_mwh` and journal/devices.md.
    #[arg(long, value_name = "HOURS", conflicts_with = "family", value_parser = crate::numbers::positive)]
    battery_hours: Option<f64>,
    /// Cap each solar device at this while it has no setpoint, as when it is out of reach.
    // For its gain and when to give it, see `Device::fallback_mw` and journal/devices.md.
    #[arg(long, value_name = "KW", conflicts_with = "family", value_parser = crate::numbers::non_negative)]
    fallback_kw: Option<f64>,
    /// Turn this share of the buses that have devices into connections, which get limits on their export and import.
    // Gains a fleet like an Australian distributor's. Off since the reference case is dispatched. See journal/envelopes.md.
    #[arg(long, value_name = "SHARE", conflicts_with = "family", value_parser = crate::numbers::share)]
    connections: Option<f64>,
    /// By how much a connection may differ from its forecast. At its rating or more, its limits are proved whatever it does.
    #[arg(long, value_name = "KW", requires = "connections", default_value_t = 0.5, value_parser = crate::numbers::non_negative)]
    connection_margin_kw: f64,
    /// Have inverters follow a volt-var curve through each session's setpoint, and leave those uncapped that are not curtailed.
    // For its gain and when to turn it on, see `ControlMode::Curve` and journal/weather.md.
    #[arg(long, conflicts_with = "family")]
    curves: bool,
    /// Write `limits.csv`, with margins that suit the network.
    // For its gain and when to turn it on, see `Prices::margin` and journal/weather.md.
    #[arg(long, conflicts_with = "family")]
    margins: bool,
    /// Write `provisional.csv`, in which each session but the first has the rows of the session before.
    // For its gain and when to turn it on, see `publish --provisional` and journal/forecasts.md.
    #[arg(long, conflicts_with = "family")]
    provisional: bool,
    /// Make the network unbalanced, with laterals, transformers and connections that are drawn from the seed.
    // Gains a model with each phase: setpoints from a balanced equivalent of the IEEE 8500 were 0.03 to 0.07 pu off.
    // Off since the reference case is balanced, and deep unbalanced trees often miss their cold session. Turn it on to
    // study feeders with uneven phases. See journal/unbalanced.md.
    #[arg(long, conflicts_with = "family", group = "phased")]
    unbalanced: bool,
    /// Make most of its loads depend on their voltages.
    // Gains loads like those of real models, without which EPRI's feeders were up to 0.023 pu off. Off so that the
    // simplest case has constant powers. Turn it on to test such loads. See journal/unbalanced.md, "Loads that depend
    // on their voltages".
    #[arg(long, requires = "phased")]
    zip: bool,
    /// Instead of one case, write this many of the standard family of awkward networks, each in a subfolder.
    #[arg(long, value_name = "COUNT", conflicts_with_all = ["buses", "depth", "shape", "start", "sessions", "loss_price", "seed", "with"])]
    family: Option<u64>,
    /// The number of the first member of the family.
    #[arg(long, default_value_t = 0, requires = "family")]
    first: u64,
}

fn quirk_parser() -> impl TypedValueParser<Value = Quirk> {
    let values =
        Quirk::ALL.iter().map(|quirk| PossibleValue::new(<&str>::from(quirk)).help(quirk.description()));
    PossibleValuesParser::new(values).try_map(|name| name.parse::<Quirk>())
}

pub fn run(args: &Args) -> Result<Exit> {
    if let Some(count) = args.family {
        let members = (args.first..args.first.saturating_add(count)).into_par_iter().map(Member::numbered);
        members.try_for_each(|member| write(&member.build()?, &args.out.join(member.name())))?;
        return Ok(Exit::Success);
    }
    let &Args { shape, start: start_hour, sessions, loss_price, seed, region, .. } = args;
    let buses = args.buses.unwrap_or(if region { REGION_BUSES } else { Recipe::default().buses });
    let trees = args.trees.unwrap_or(if region { REGION_TREES.len() } else { 1 });
    let depth =
        args.depth.unwrap_or(if region { region_depth(buses, trees) } else { Recipe::default().depth });
    let recipe = Recipe { buses, depth, shape, start_hour, sessions, loss_price, seed };
    let case = match &args.with[..] {
        [] if region => generate_region(&recipe, trees),
        [] if trees != 1 => generate_trees(&recipe, trees),
        [] if args.unbalanced => generate_planned(&recipe),
        [] => generate(&recipe),
        quirks => Member { recipe, quirks: quirks.iter().copied().collect() }.build(),
    };
    let cap_mw = args.fallback_kw.map(|kw| kw / KW_PER_MW);
    let case = cap_mw.into_iter().fold(case.map_err(bad_input)?, Case::with_solar_fallback);
    let case = if args.unbalanced { case.unbalanced(seed) } else { case };
    let case = if args.curves { case.with_curves() } else { case };
    let margin_mw = args.connection_margin_kw / KW_PER_MW;
    let case =
        args.connections.into_iter().fold(case, |case, share| case.with_connections(share, margin_mw, seed));
    let case = if args.zip { case.with_voltage_dependent_loads(seed) } else { case };
    let case = if args.margins { case.with_sized_margins() } else { case };
    let case = if args.provisional { case.with_persistence_forecasts() } else { case };
    let case = args.battery_hours.into_iter().fold(case, with_capacities);
    write(&case, &args.out)?;
    if region {
        write_fleet(&case, seed, &args.out)?;
    }
    Ok(Exit::Success)
}

fn write(case: &Case, folder: &Path) -> Result<()> {
    case.write(folder).map_err(crate::folders::blame).with_context(|| format!("writing {}", folder.display()))
}

/// Writes a region's hosts and outages beside its case.
fn write_fleet(case: &Case, seed: u64, folder: &Path) -> Result<()> {
    let count = case.sites().len().div_ceil(BUSES_A_HOST).max(LEAST_HOSTS);
    let options = Options { machines: Some(count), failover: true, ..Options::default() };
    let files = options.with_layout(case, |layout| {
        let (usual, largest) = (Script::outages(layout, seed), &case.network().trees()[0]);
        let with =
            |kind| usual.clone().with_area_outage(kind, layout, largest.buses.clone(), seed).to_string();
        [
            ("hosts.txt", list_of_hosts(layout)),
            ("outages.toml", usual.to_string()),
            ("area-sites.toml", with(AreaOutage::Sites)),
            ("area-devices.toml", with(AreaOutage::Devices)),
        ]
    })?;
    for (path, text) in files.map(|(name, text)| (folder.join(name), text)) {
        std::fs::write(&path, text).with_context(|| format!("writing {}", path.display()))?;
    }
    Ok(())
}

/// Neighbours along the lines share a mast, and five masts a backhaul. None has more than a seventh of the fleet.
fn list_of_hosts(layout: &Layout) -> String {
    let along = layout.machines_along(0..layout.sites.len());
    let [mast, backhaul] = [10, 50].map(|hosts: usize| hosts.min(along.len() / LEAST_HOSTS));
    let mut hosts = Host::on_loopback(along.len(), 0, DEFAULT_PORT);
    for (nth, machine) in along.into_iter().enumerate() {
        hosts[machine].zone = format!("backhaul-{}/mast-{}", nth / backhaul, nth % backhaul / mast);
    }
    hosts.iter().map(|host| format!("{} zone={}\n", host.address, host.zone)).collect()
}
