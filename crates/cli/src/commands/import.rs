//! `feederwide import`

use crate::exit::Exit;
use crate::{numbers, output};
use anyhow::{Context, Result};
use feederwide_grid::Case;
use feederwide_import::{Imported, Options, Schedule, import};
use feederwide_model::{BusId, KW_PER_MW};
use std::num::NonZeroUsize;
use std::path::PathBuf;

#[derive(clap::Args)]
#[command(allow_negative_numbers = true)]
pub struct Args {
    /// A MATPOWER case (.m), or a network written by pandapower.to_json (.json).
    file: PathBuf,
    /// The folder to write the case into.
    out: PathBuf,
    /// Keep the three phases of a pandapower network apart, as its `runpp_3ph` does.
    #[arg(long, conflicts_with = "voltages")]
    unbalanced: bool,
    /// Add random solar, batteries and flexible loads, rated in all at about this multiple of the load.
    #[arg(long, value_name = "MULTIPLE", default_value_t = 0.0, value_parser = numbers::non_negative)]
    add_devices: f64,
    /// Cap each solar device at this while it has no setpoint, as when it is out of reach.
    #[arg(long, value_name = "KW", value_parser = numbers::non_negative)]
    fallback_kw: Option<f64>,
    /// Write this many sessions of a synthetic day whose peak is the file's load, instead of the file's one state.
    #[arg(long)]
    sessions: Option<NonZeroUsize>,
    /// The hour of the day of the first of those sessions.
    #[arg(long, default_value_t = 11.0, requires = "sessions", value_parser = numbers::hour)]
    start: f64,
    /// The price of a MWh in the file's one state.
    #[arg(long, default_value_t = 70.0, conflicts_with = "sessions", value_parser = numbers::finite)]
    energy_price: f64,
    /// The further price of a MWh lost in lines.
    #[arg(long, default_value_t = Options::default().loss_price, value_parser = numbers::finite)]
    loss_price: f64,
    /// Multiply every load by this.
    #[arg(long, default_value_t = 1.0, value_parser = numbers::non_negative)]
    load_scale: f64,
    /// Replace every lower voltage limit, per unit [default: the file's, or 0.9].
    #[arg(long, value_parser = numbers::non_negative)]
    v_min: Option<f64>,
    /// Replace every upper voltage limit, per unit [default: the file's, or 1.1].
    #[arg(long, value_parser = numbers::non_negative)]
    v_max: Option<f64>,
    /// The seed for added devices and for the day's weather.
    #[arg(long, default_value_t = Options::default().seed)]
    seed: u64,
    /// Also write the voltages of the file's own state to this CSV file, to compare with the other tool's.
    #[arg(long, value_name = "FILE")]
    voltages: Option<PathBuf>,
}

#[derive(serde::Serialize)]
struct Voltage {
    bus: BusId,
    v_pu: f64,
}

pub fn run(args: &Args) -> Result<Exit> {
    let Imported { case, voltages_pu, notes, .. } = import(&args.file, &args.options())?;
    notes.iter().for_each(|note| eprintln!("note: {note}"));
    let case = args.fallback_kw.map(|kw| kw / KW_PER_MW).into_iter().fold(case, Case::with_solar_fallback);
    case.write(&args.out).with_context(|| format!("writing {}", args.out.display()))?;
    if let Some(path) = &args.voltages {
        let rows: Vec<_> =
            voltages_pu.into_iter().map(|(bus, v_pu)| Voltage { bus, v_pu: v_pu[0] }).collect();
        std::fs::write(path, output::to_csv(&rows)?)
            .with_context(|| format!("writing {}", path.display()))?;
    }
    Ok(Exit::Success)
}

impl Args {
    fn options(&self) -> Options {
        Options {
            v_min_pu: self.v_min,
            v_max_pu: self.v_max,
            load_scale: self.load_scale,
            added_devices: self.add_devices,
            schedule: match self.sessions {
                Some(sessions) => Schedule::Day { start_hour: self.start, sessions: sessions.get() },
                None => Schedule::Snapshot { energy_price: self.energy_price },
            },
            loss_price: self.loss_price,
            seed: self.seed,
            unbalanced: self.unbalanced,
        }
    }
}
