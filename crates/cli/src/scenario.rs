//! The arguments that `sim` and `run` share.

use crate::exit::bad_input;
use anyhow::Result;
use feederwide_channel::{LinkLayout, Profile};
use feederwide_controller::Method;
use feederwide_grid::Case;
use feederwide_model::{DeviceTiming, Policy};
use feederwide_plant::{RecordError, SensorDefect};
use feederwide_sim::{DeviceOptions, Faults, Options};
use std::path::{Path, PathBuf};
use std::time::Duration;

#[derive(clap::Args)]
pub struct Scenario {
    /// The folder that holds the case.
    pub case: PathBuf,
    /// The folder to write the record into.
    #[arg(long, value_name = "DIR")]
    pub out: PathBuf,
    /// The profile of every link: lan, field, uniform, bursty, radio, cellular or narrowband.
    #[arg(long, value_name = "PROFILE", default_value_t)]
    links: Profile,
    /// Which links have that profile: slow, for all of them, or real, for only those between machines.
    // For its gain and when to give it, see `Options::layout` of the simulator, and journal/measuring-a-region.md.
    #[arg(long, value_name = "NAME", default_value_t)]
    layout: LinkLayout,
    /// The controllers' solver, of which there is one.
    #[arg(long, hide = true, value_name = "NAME", default_value_t)]
    solver: Method,
    #[command(flatten)]
    policy: PolicyFlags,
    /// The time from one forecast to the next.
    #[arg(long, value_name = "SECONDS", default_value = "300", value_parser = period)]
    period_s: Duration,
    /// The seed of every random choice. In `sim`, one seed gives one record.
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// How long a device keeps a setpoint without hearing from its controller.
    #[arg(long, value_name = "SECONDS", default_value_t = DeviceTiming::default().revert.as_secs(), value_parser = clap::value_parser!(u64).range(4..=3600))]
    revert_s: u64,
    /// Give each machine standbys, which run its controllers while it is down.
    // For its gain and when to turn it on, see `provision --failover` and journal/failover.md.
    #[arg(long)]
    failover: bool,
    /// A fault script, or `random` to draw one from the seed that spares the last two sessions. With `sites`, it has dark
    /// sites and regions, and power cuts.
    // For its gain and when to give it, see `Options::faults` of the simulator, and journal/faults.md.
    #[arg(long, value_name = "FILE|random|sites")]
    faults: Option<PathBuf>,
    /// Run a true network that differs from the case in these ways, and let its devices measure it: tap, phase, impedance,
    /// source and load.
    // For its gain and when to give it, see `Options::wrong_records` of the simulator, and journal/correcting-the-model.md.
    #[arg(long, value_name = "KINDS", value_delimiter = ',')]
    wrong_records: Vec<RecordError>,
    /// Let the devices measure, and one of them wrongly: lost, late, stuck, scaled, reversed, other_phase or other_house.
    // Likewise `Options::bad_sensor`.
    #[arg(long, value_name = "KIND")]
    bad_sensor: Option<SensorDefect>,
}

/// The levels of the policy, of which the strict one needs no flag.
#[derive(Clone, Copy, clap::Args)]
#[group(multiple = false)]
pub struct PolicyFlags {
    /// Commit setpoints that are proved safe, if time runs out before their cost is proved. This gives up the promise
    /// that the cost is within 1% of the optimum.
    // For its gain and when to turn it on, see `Policy::SafeButUnproved` and journal/soft-limits.md.
    #[arg(long)]
    safe_but_unproved: bool,
    /// Do that, and also exceed limits that cannot be kept, at a price and by declared amounts. This changes the promise
    /// about the limits.
    // For its gain and when to turn it on, see `Policy::BestEffort` and journal/soft-limits.md.
    #[arg(long)]
    best_effort: bool,
}

impl PolicyFlags {
    pub fn level(self) -> Policy {
        match self {
            Self { best_effort: true, .. } => Policy::BestEffort,
            Self { safe_but_unproved: true, .. } => Policy::SafeButUnproved,
            _ => Policy::Strict,
        }
    }
}

impl Scenario {
    pub fn read(&self) -> Result<(Case, Options)> {
        let faults = self.faults.as_deref().map_or(Ok(Faults::None), Faults::named).map_err(bad_input)?;
        let timing = DeviceTiming { revert: Duration::from_secs(self.revert_s), ..DeviceTiming::default() };
        let options = Options {
            links: self.links,
            layout: self.layout,
            method: self.solver,
            policy: self.policy.level(),
            period: self.period_s,
            seed: self.seed,
            devices: DeviceOptions { timing, ..DeviceOptions::default() },
            faults,
            failover: self.failover,
            wrong_records: self.wrong_records.clone(),
            bad_sensor: self.bad_sensor,
            ..Options::default()
        };
        Ok((read(&self.case)?, options))
    }
}

/// Reads a case, and says if part of it has no supply, or if it is known to differ from its network.
pub fn read(folder: &Path) -> Result<Case> {
    let case = Case::read(folder)?;
    unsupplied_note(&case).inspect(|note| eprintln!("{note}"));
    case.columns_note().inspect(|note| eprintln!("warning: {note}"));
    if let Some(names) = case.differs_in() {
        eprintln!(
            "warning: the case differs from its network ({names}), so proved setpoints may break a limit there"
        );
    }
    Ok(case)
}

pub fn unsupplied_note(case: &Case) -> Option<String> {
    let (first, count) = (case.unsupplied().first()?, case.unsupplied().len());
    Some(format!(
        "note: open switches leave {count} buses without supply, such as bus {first}. They are left out."
    ))
}

pub fn period(text: &str) -> Result<Duration, &'static str> {
    let seconds = text.parse().ok().filter(|seconds| (0.01..=86_400.0).contains(seconds));
    seconds.map(Duration::from_secs_f64).ok_or("expected a number of seconds from 0.01 to 86400")
}
