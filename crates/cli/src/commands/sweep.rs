//! `feederwide sweep`

use crate::exit::Exit;
use crate::output::{self, Format};
use anyhow::Result;
use feederwide_channel::{LinkLayout, Profile};
use feederwide_grid::Case;
use feederwide_grid::progress::UNWATCHED;
use feederwide_model::Policy;
use feederwide_plant::{RecordError, SensorDefect};
use feederwide_sim::{
    Error, Faults, Meters, Options, as_shipped, record, seed_of_this_thread, shrink, small_failover_scenario,
    small_scenario, spread_scenario, strained, sweep, trial, with_drawn_bounds,
};
use indicatif::ProgressBar;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use std::borrow::Cow;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{panic, thread};
use strum::VariantArray;

#[derive(Clone, clap::Args)]
pub struct Args {
    /// The case for every seed. Without one, each seed draws a small network, its links and its period.
    case: Option<PathBuf>,
    /// The first seed.
    #[arg(long, value_name = "SEED", default_value_t = 0)]
    from: u64,
    /// How many seeds to try.
    #[arg(long, value_name = "N", default_value_t = 1000)]
    seeds: u64,
    /// The profile of every link of the case.
    #[arg(long, value_name = "PROFILE", default_value_t, requires = "case")]
    links: Profile,
    /// Which links lose and delay datagrams: slow, for all of them, or real, for only those between machines.
    // For its gain and when to give it, see `Options::layout` of the simulator, and journal/measuring-a-region.md.
    #[arg(long, value_name = "NAME", default_value_t, conflicts_with = "bare")]
    layout: LinkLayout,
    /// Make each seed's small network unbalanced.
    // This switch and those down to `failover` each gain a sweep of code that the plain one leaves out. They are off so
    // that the plain sweep tests the default settings. Turn each on after a change to what it covers. This one covers
    // the unbalanced solver and proof, and found a stall of the central solver. See journal/unbalanced.md and
    // journal/bugs/the-central-optimum-was-too-high-or-missing.md.
    #[arg(long, conflicts_with = "case")]
    unbalanced: bool,
    /// Make most of its loads depend on their voltages.
    // Covers those loads' terms in the proof. Two of 8,000 seeds found a cost that could not be proved. See
    // journal/unbalanced.md and journal/three-phase-inverters.md.
    #[arg(long, requires = "unbalanced")]
    zip: bool,
    /// Give it regulators and capacitors that their buses command.
    // Covers the commanding of taps. Three of 600 seeds found a session that was lost to a step. See
    // journal/regulators.md.
    #[arg(long, requires = "unbalanced")]
    steppers: bool,
    /// Give each seed's small network margins and limits that are hard to keep, and most of them best effort.
    // Covers margins and best effort. Of over 10,000 seeds, 18 found a tree that did not recover. See
    // journal/soft-limits.md.
    #[arg(long, conflicts_with = "case")]
    strained: bool,
    /// Give the inverters of each seed's small network volt-var curves.
    // Covers the curves. Its gain was not measured apart from the other switches. See journal/weather.md, "Faults".
    #[arg(long, conflicts_with = "case")]
    curves: bool,
    /// Give them caps for when they have no setpoint.
    // Covers `Device::fallback_mw`. Its gain was not measured, and no journal entry covers this switch.
    #[arg(long, conflicts_with = "case")]
    caps: bool,
    /// Take the revert timers from some of its devices, or from all.
    // Covers `ControlMode::Untimed`. Off so that seeds draw what they always have. See journal/devices-without-timers.md.
    #[arg(long, conflicts_with_all = ["case", "poll_s"])]
    untimed: bool,
    /// Turn some of its buses into connections, whose limits are proved for a narrow margin, a wide one, or whatever they do.
    #[arg(long, conflicts_with = "case")]
    connections: bool,
    /// Give its forecasts limits on some flows, and ranges that are not what the devices prefer, anew in each session.
    // Covers flow limits, barred loads and a `p_max` that is not the sun. Off so that seeds draw what they always have.
    // See journal/failing-seeds.md, "Drawn bounds".
    #[arg(long, conflicts_with = "case")]
    bounds: bool,
    /// Give every bus a meter that reports overloads at random, and dies, freezes and goes mad.
    // Covers shedding: see `Meters::Erratic`, and journal/weather.md, "Faults".
    #[arg(long)]
    meters: bool,
    /// Let the devices and the lines measure the plant. Most seeds draw a bad sensor, and half of them wrong records.
    // Covers the corrections. Off so that seeds draw what they always have. See journal/correcting-the-model.md.
    #[arg(long, conflicts_with = "meters")]
    sensors: bool,
    /// Take a host from the last release's wire version to this build's, or back, each time that it restarts.
    // For its gain and when to give it, see `Options::upgrades` and journal/formats.md.
    #[arg(long)]
    upgrades: bool,
    /// Have an operator cap some devices, and perhaps lift that again, as the seed draws it.
    // For its gain and when to give it, see `Options::orders` and journal/orders.md.
    #[arg(long)]
    orders: bool,
    /// Have up to three more orders overlap with that one. Those may hand devices back, and may expire.
    // For its gain and when to give it, see `Options::further_orders`.
    #[arg(long, requires = "orders")]
    further_orders: bool,
    /// Let devices take this long for each Modbus request, so that faults can fall between two registers.
    // Covers the supervisor: see `DeviceOptions::request_time`. No journal entry covers it.
    #[arg(long, value_name = "MS", default_value_t = 0)]
    device_request_ms: u16,
    /// Let devices speak IEEE 2030.5, with clients that poll this often. Their timers last for three polls, or 30 s.
    // For its gain and when to give it, see `DeviceOptions::poll` and journal/polling-clients.md.
    #[arg(long, value_name = "SECONDS", conflicts_with = "device_request_ms", value_parser = clap::value_parser!(u64).range(1..=900))]
    poll_s: Option<u64>,
    /// Put each host behind a modem that all its links share: `cellular` for an even seed, and `narrowband` for an odd one.
    // Covers the pacing of a host's uplink. Off so that seeds draw the links that they always have. See journal/uplink.md.
    #[arg(long, conflicts_with_all = ["case", "bare"])]
    modems: bool,
    /// Give each machine standbys.
    // Covers leases, copies and takeovers. When pauses were first drawn, 95 of 1,200 seeds failed with it, and 44 of
    // 4,000 without. See journal/clocks.md and journal/failover.md.
    #[arg(long)]
    failover: bool,
    /// Draw sites and whole regions that die, are cut off or flap, and power cuts. With standbys, every third seed has 21
    /// hosts or more.
    // Covers dark sites and spread groups. See journal/measuring-a-region.md.
    #[arg(long, conflicts_with = "bare")]
    sites: bool,
    /// Give each bus a host without a lease, unless there are standbys, and make no changes with `change`.
    // Gains time, and replays the seeds of earlier releases. Off since no real fleet is like that. Turn it on for long
    // sweeps of the solver or the proof. See journal/simulating-what-ships.md.
    #[arg(long)]
    bare: bool,
    /// Let each seed draw further features from those above, so that they meet. A failing seed's replay names them.
    // Gains the failures that take two features. Off so that seeds draw what they always have. Turn it on before a
    // release. See journal/failing-seeds.md, "Features together".
    #[arg(long, conflicts_with_all = ["case", "bare"])]
    mixed: bool,
    /// Share the case's buses among this many machines.
    #[arg(long, value_name = "N", requires = "case")]
    machines: Option<usize>,
    /// How many seeds to try at once; by default one for each core.
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,
    /// For each failing seed, keep here its case, the fewest faults that still fail, and their record.
    // Gains a failure that can be read: shrinking left a single fault in 11 of the first 14. Off since it runs each
    // failing seed many times more, and writes files. Give it once a seed has failed. See journal/faults.md.
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
    /// How to print the totals.
    #[arg(long, value_enum, default_value_t)]
    format: Format,
}

pub fn run(args: &Args) -> Result<Exit> {
    let given = args.case.as_deref().map(Case::read).transpose()?;
    let threads = args.threads.map_or_else(thread::available_parallelism, Ok)?;
    name_the_seed_that_panics(args.clone());
    let bar = ProgressBar::new(args.seeds);
    let try_seed = |seed| {
        let args = &args.of_seed(seed);
        let (case, mut options) = args.scenario(given.as_ref(), seed);
        if !args.bare {
            options = as_shipped(&case, options);
            // The hosts of a given case are not drawn.
            options.machines = if given.is_some() { args.machines } else { options.machines };
        }
        if args.sites {
            options.faults = Faults::RandomWithSites;
        }
        if args.modems {
            options.links = Profile::WITH_MODEMS[(seed % 2) as usize];
        }
        if args.meters {
            options.meters = Meters::Erratic;
        }
        if args.sensors {
            draw_flaws(&mut options);
        }
        options.devices.request_time = Duration::from_millis(args.device_request_ms.into());
        if let Some(poll_s) = args.poll_s {
            options.devices.set_poll(Duration::from_secs(poll_s));
        }
        (options.upgrades, options.orders, options.layout) = (args.upgrades, args.orders, args.layout);
        options.further_orders = args.further_orders;
        let trial = trial(&case, &options)?;
        if !trial.findings.is_empty() {
            let lines: String =
                trial.findings.iter().map(|finding| format!("seed {seed}: {finding}\n")).collect();
            bar.suspend(|| eprintln!("{lines}{}", replay_command(args, seed)));
            args.keep.as_deref().map_or(Ok(()), |folder| keep(&case, &options, folder))?;
        }
        trial.skipped.iter().for_each(|line| bar.suspend(|| eprintln!("{line} (seed {seed})")));
        bar.inc(1);
        Ok(trial)
    };
    let totals = sweep(args.from..args.from.saturating_add(args.seeds), threads.get(), try_seed)?;
    bar.finish_and_clear();
    output::print(&[&totals], args.format)?;
    Ok(if totals.failing_seeds == 0 { Exit::Success } else { Exit::CheckFailed })
}

impl Args {
    /// The switches that give this seed's scenario without `--mixed`.
    fn of_seed(&self, seed: u64) -> Self {
        let mut args = self.clone();
        if !self.mixed {
            return args;
        }
        let mut random = Pcg64Mcg::seed_from_u64(!seed.rotate_left(48));
        let mut draw = |chance| random.random_bool(chance);
        args.orders |= draw(0.5);
        args.curves |= draw(0.4);
        args.caps |= draw(0.4);
        let is_untimed = draw(0.25);
        args.meters |= draw(0.25);
        args.upgrades |= draw(0.2);
        args.strained |= draw(0.2);
        args.failover |= draw(0.35);
        args.sites |= draw(0.2);
        args.unbalanced |= draw(0.2);
        args.zip |= draw(0.4) && args.unbalanced;
        args.steppers |= draw(0.4) && args.unbalanced;
        if draw(0.4) {
            args.layout = LinkLayout::Real;
        }
        if (args.device_request_ms, args.poll_s) == (0, None) {
            let drivers = [(0, None), (20, None), (20, None), (0, Some(5))];
            (args.device_request_ms, args.poll_s) = *drivers.choose(&mut random).expect("there are some");
            args.poll_s.take_if(|_| args.untimed);
        }
        args.modems |= Pcg64Mcg::seed_from_u64(!seed.rotate_left(20)).random_bool(0.15);
        // These are a sixth of all seeds, and none that a test or a known issue names.
        args.connections |= seed % 29 * 26 % 29 < 5;
        // Likewise a tenth.
        args.sensors |= !args.meters && seed % 37 * 18 % 37 < 5;
        args.meters &= !args.sensors;
        // A register refuses a client that is untimed.
        args.untimed |= is_untimed && args.poll_s.is_none();
        args
    }

    fn scenario<'a>(&self, given: Option<&'a Case>, seed: u64) -> (Cow<'a, Case>, Options) {
        let &Self { links, machines, failover, .. } = self;
        if let Some(case) = given {
            let options = Options { links, seed, machines, failover, ..Options::default() };
            return (Cow::Borrowed(case), Options { faults: Faults::Random, ..options });
        }
        let (case, options) = match failover {
            true if self.sites && seed.is_multiple_of(3) => spread_scenario(seed),
            true => small_failover_scenario(seed),
            false => small_scenario(seed),
        };
        let case = if self.curves { case.with_curves() } else { case };
        let case = if self.untimed { case.with_untimed_devices(seed) } else { case };
        let case = if self.caps { case.with_solar_fallback(0.001 * (seed % 5) as f64) } else { case };
        let case = if self.bounds { with_drawn_bounds(case, seed) } else { case };
        let case = if self.unbalanced { case.unbalanced(seed) } else { case };
        let (share, margin_mw) =
            ([0.5, 0.8, 1.0][seed as usize % 3], [0.0005, 0.003, 1.0][seed as usize / 3 % 3]);
        let case = if self.connections { case.with_connections(share, margin_mw, seed) } else { case };
        let case = if self.zip { case.with_voltage_dependent_loads(seed) } else { case };
        let case = if self.steppers { case.with_steppers(seed) } else { case };
        let (case, options) = if self.strained { strained(case, options) } else { (case, options) };
        (Cow::Owned(case), options)
    }
}

fn draw_flaws(options: &mut Options) {
    let mut random = Pcg64Mcg::seed_from_u64(options.seed.rotate_left(12));
    let chance = if random.random_bool(0.5) { 0.6 } else { 0.0 };
    options.meters = Meters::Sensors;
    options.wrong_records =
        RecordError::VARIANTS.iter().copied().filter(|_| random.random_bool(chance)).collect();
    options.bad_sensor =
        SensorDefect::VARIANTS.choose(&mut random).copied().filter(|_| random.random_bool(0.8));
}

fn keep(case: &Case, options: &Options, folder: &Path) -> Result<(), Error> {
    let (folder, options) = (folder.join(options.seed.to_string()), shrink(case, options)?);
    case.overwrite(&folder)?;
    record(case, &options, &folder, UNWATCHED)?;
    let (Options { links, seed, meters, .. }, period_s, at) =
        (&options, options.period.as_secs(), folder.display());
    eprintln!(
        "  kept: feederwide sim {at} --out {at} --faults {at}/faults.toml --links {links} --period-s {period_s} --seed {seed} --meters {meters}{}{}",
        if options.policy == Policy::BestEffort { " --best-effort" } else { "" },
        machine_flags(options.machines, options.failover)
            + if options.witnesses { " --witnesses" } else { "" }
            + &device_flag(options.devices.request_time.as_millis())
            + &poll_flag(options.devices.poll.map(|poll| poll.as_secs()))
            + layout_flag(options.layout)
            + &String::from_iter(
                options.wrong_records.iter().map(|error| format!(" --wrong-records {error}"))
            )
            + &String::from_iter(options.bad_sensor.map(|defect| format!(" --bad-sensor {defect}")))
            + if options.upgrades { " --upgrades" } else { "" }
            + if options.orders { " --orders" } else { "" }
            + if options.further_orders { " --further-orders" } else { "" }
    );
    Ok(())
}

fn replay_command(args: &Args, seed: u64) -> String {
    let case = args.case.as_ref().map(|case| format!(" {} --links {}", case.display(), args.links));
    let curves = if args.curves { " --curves" } else { "" };
    let caps = if args.caps { " --caps" } else { "" };
    let caps = caps.to_owned()
        + if args.untimed { " --untimed" } else { "" }
        + if args.connections { " --connections" } else { "" }
        + if args.bounds { " --bounds" } else { "" };
    let meters = if args.meters { " --meters" } else { "" };
    let meters = meters.to_owned()
        + if args.sensors { " --sensors" } else { "" }
        + if args.modems { " --modems" } else { "" }
        + if args.upgrades { " --upgrades" } else { "" }
        + if args.orders { " --orders" } else { "" }
        + if args.further_orders { " --further-orders" } else { "" };
    let loads = if args.zip { " --zip" } else { "" };
    let steppers = if args.steppers { " --steppers" } else { "" };
    let case = case.or_else(|| args.unbalanced.then(|| format!(" --unbalanced{loads}{steppers}")));
    let strained = if args.strained { " --strained" } else { "" };
    let sites = if args.sites { " --sites" } else { "" };
    let bare = if args.bare { " --bare" } else { "" };
    let machines = machine_flags(args.machines, args.failover)
        + &device_flag(args.device_request_ms.into())
        + &poll_flag(args.poll_s)
        + layout_flag(args.layout);
    format!(
        "  replay: feederwide sweep{}{curves}{caps}{meters}{strained}{sites}{bare}{machines} --from {seed} --seeds 1 --keep failures",
        case.unwrap_or_default()
    )
}

fn machine_flags(machines: Option<usize>, failover: bool) -> String {
    machines.map(|count| format!(" --machines {count}")).unwrap_or_default()
        + if failover { " --failover" } else { "" }
}

fn layout_flag(layout: LinkLayout) -> &'static str {
    if layout == LinkLayout::Real { " --layout real" } else { "" }
}

fn poll_flag(poll_s: Option<u64>) -> String {
    poll_s.map(|poll_s| format!(" --poll-s {poll_s}")).unwrap_or_default()
}

fn device_flag(request_ms: u128) -> String {
    if request_ms == 0 { String::new() } else { format!(" --device-request-ms {request_ms}") }
}

fn name_the_seed_that_panics(args: Args) {
    let usual = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        usual(info);
        if let Some(seed) = seed_of_this_thread() {
            eprintln!("seed {seed}: panicked\n{}", replay_command(&args.of_seed(seed), seed));
        }
    }));
}
