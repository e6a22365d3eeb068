//! `feederwide generate`

use crate::exit::{Exit, bad_input};
use anyhow::{Context, Result};
use clap::builder::{PossibleValue, PossibleValuesParser, TypedValueParser};
use feederwide_family::{Member, Quirk};
use feederwide_grid::Case;
use feederwide_grid::generate::{Recipe, Shape, generate, with_capacities};
use feederwide_model::KW_PER_MW;
use rayon::prelude::*;
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct Args {
    /// The folder to write the case into. It must not hold another.
    out: PathBuf,
    /// The number of buses, with the source.
    #[arg(long, default_value_t = Recipe::default().buses)]
    buses: usize,
    /// The hops from the source to the deepest bus.
    #[arg(long, default_value_t = Recipe::default().depth)]
    depth: usize,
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
    #[arg(long, conflicts_with = "family")]
    unbalanced: bool,
    /// Make most of its loads depend on their voltages.
    // Gains loads like those of real models, without which EPRI's feeders were up to 0.023 pu off. Off so that the
    // simplest case has constant powers. Turn it on to test such loads. See journal/unbalanced.md, "Loads that depend
    // on their voltages".
    #[arg(long, requires = "unbalanced")]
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
    let &Args { buses, depth, shape, start: start_hour, sessions, loss_price, seed, .. } = args;
    let recipe = Recipe { buses, depth, shape, start_hour, sessions, loss_price, seed };
    let case = match &args.with[..] {
        [] => generate(&recipe),
        quirks => Member { recipe, quirks: quirks.iter().copied().collect() }.build(),
    };
    let cap_mw = args.fallback_kw.map(|kw| kw / KW_PER_MW);
    let case = cap_mw.into_iter().fold(case.map_err(bad_input)?, Case::with_solar_fallback);
    let case = if args.unbalanced { case.unbalanced(seed) } else { case };
    let case = if args.curves { case.with_curves() } else { case };
    let case = if args.zip { case.with_voltage_dependent_loads(seed) } else { case };
    let case = if args.margins { case.with_sized_margins() } else { case };
    let case = if args.provisional { case.with_persistence_forecasts() } else { case };
    write(&args.battery_hours.into_iter().fold(case, with_capacities), &args.out)?;
    Ok(Exit::Success)
}

fn write(case: &Case, folder: &Path) -> Result<()> {
    case.write(folder).map_err(crate::folders::blame).with_context(|| format!("writing {}", folder.display()))
}
