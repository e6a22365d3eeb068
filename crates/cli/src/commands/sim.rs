//! `feederwide sim`

use crate::exit::{Exit, bad_input};
use crate::output::{self, Format};
use crate::scenario::Scenario;
use anyhow::{Context, Result};
use feederwide_grid::statistics::percentile;
use feederwide_model::Resolution;
use feederwide_node::HOLDOVER_S;
use feederwide_plant::{Bill, Sky};
use feederwide_sim::{Error, HostCost, Meters, Options, Summary};
use indicatif::{ProgressBar, ProgressStyle};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    scenario: Scenario,
    /// Share the buses among this many machines, as `provision` would. The record's `machines.csv` says how.
    #[arg(long, value_name = "N")]
    machines: Option<usize>,
    /// Or among those of this list, with their zones and any buses, as `provision` reads it.
    #[arg(long, value_name = "FILE", conflicts_with = "machines")]
    hosts: Option<PathBuf>,
    /// Make each machine one host, with a lease from the hosts next to it. By default each bus has a host without a lease.
    // For its gain and when to give it, see `Options::witnesses` and journal/simulating-what-ships.md.
    #[arg(long, conflicts_with = "failover")]
    witnesses: bool,
    /// Let devices take only multiples of this many W and var, as a real device's registers do.
    // For its gain and when to give it, see `DeviceOptions::resolution` and journal/devices.md.
    #[arg(long, value_name = "WATTS", value_parser = crate::numbers::positive)]
    device_step_w: Option<f64>,
    /// Let devices take this long for each Modbus request, so that faults can fall between two registers.
    // For its gain and when to give it, see `DeviceOptions::request_time`. No journal entry covers it.
    #[arg(long, value_name = "MS", default_value_t = 0)]
    device_request_ms: u16,
    /// Let devices speak IEEE 2030.5, with clients that poll this often. Their timers last for three polls, or 30 s.
    // For its gain and when to give it, see `DeviceOptions::poll` and journal/polling-clients.md.
    #[arg(long, value_name = "SECONDS", conflicts_with = "device_request_ms", value_parser = clap::value_parser!(u64).range(1..=900))]
    poll_s: Option<u64>,
    /// With standbys, for how long a machine that has lost its lease keeps its devices' setpoints up.
    // For its gain and when to give it, see `DeviceTiming::holdover` and journal/dark-sites.md.
    #[arg(long, value_name = "SECONDS", default_value_t = *HOLDOVER_S.end(), value_parser = clap::value_parser!(u16).range(i64::from(*HOLDOVER_S.start())..=i64::from(*HOLDOVER_S.end())))]
    holdover_s: u16,
    /// Run the plant under moving clouds, with wandering loads and an inexact model, and compare the sessions with local
    /// control: broken, fronts, dull or clear.
    // For its gain and when to give it, see `Options::weather` and journal/weather.md.
    #[arg(long, value_name = "SKY")]
    weather: Option<Sky>,
    /// What the meters read: plant, which takes --wrong-records, --bad-sensor, or --weather and a case with curves; sensors; none; or erratic, drawn from the seed.
    #[arg(long, value_name = "SOURCE", default_value_t)]
    meters: Meters,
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
    /// Run as many trees together as have this many buses, and the others afterwards, to bound the memory. Each such part
    /// has failover groups of its own.
    #[arg(long, value_name = "N", default_value_t = Options::default().buses_at_once)]
    buses_at_once: usize,
    /// The record of the same run without faults. Says what they cost in money, curtailed energy and time outside the limits.
    #[arg(long, value_name = "DIR")]
    baseline: Option<PathBuf>,
    /// The threads to use; by default one for each core. The record does not depend on it.
    #[arg(long, value_name = "N")]
    threads: Option<usize>,
}

pub fn run(args: &Args) -> Result<Exit> {
    rayon::ThreadPoolBuilder::new().num_threads(args.threads.unwrap_or(0)).build_global()?;
    let (case, shared) = args.scenario.read()?;
    let mut options = Options {
        machines: args.machines,
        hosts: args.hosts.as_deref().map_or(Ok(Vec::new()), crate::hosts::read).map_err(bad_input)?,
        witnesses: args.witnesses,
        buses_at_once: args.buses_at_once,
        weather: args.weather,
        meters: args.meters,
        ..shared
    };
    (options.upgrades, options.orders) = (args.upgrades, args.orders);
    options.further_orders = args.further_orders;
    if let Some(watts) = args.device_step_w {
        options.devices.resolution = Resolution::uniform(watts / 1e6);
    }
    options.devices.request_time = Duration::from_millis(args.device_request_ms.into());
    if let Some(poll_s) = args.poll_s {
        options.devices.set_poll(Duration::from_secs(poll_s));
    }
    options.devices.timing.holdover = Duration::from_secs(args.holdover_s.into());
    let baseline = args.baseline.as_deref().map(read_bill).transpose().map_err(bad_input)?;
    let (started, sessions) = (Instant::now(), case.sessions().len());
    let style = ProgressStyle::with_template("{wide_bar} {pos}/{len} simulated seconds, {eta} to go")?;
    let span = options.period * sessions as u32;
    let bar = ProgressBar::new(span.as_secs()).with_style(style);
    let progress = |share| {
        bar.set_position(span.mul_f64(share).as_secs());
        Ok(())
    };
    let out = &args.scenario.out;
    let summary = feederwide_sim::record(&case, &options, out, &progress);
    bar.finish_and_clear();
    let summary = summary.map_err(|error| match error {
        Error::Script(_) | Error::Hosts(_) | Error::Machines { .. } => bad_input(error),
        _ => error.into(),
    })?;
    print(&summary)?;
    baseline.map_or(Ok(()), |calm| print_difference(summary.plant.bill, calm))?;
    let has_margins = case.sites().iter().any(|site| site.softness.voltage.margin > 0.0);
    if args.weather.is_some() && !(has_margins && case.network().has_curves()) {
        say!("This case lacks curves or margins, and real weather needs both. See docs/study/weather.md.")?;
    }
    if options.failover {
        print_failover(&summary, case.sites().len())?;
    }
    print_hosts(&summary.hosts, span)?;
    let each_s = started.elapsed().as_secs_f64() / sessions as f64;
    say!("Simulated in {each_s:.2} s a session. The record is in {}.", out.display())?;
    Ok(exit_of(&summary))
}

fn read_bill(record: &Path) -> Result<Bill> {
    let path = record.join(feederwide_record::SUMMARY);
    let read = || -> Result<Bill> {
        let mut summary: serde_json::Value = serde_json::from_slice(&std::fs::read(&path)?)?;
        Ok(serde_json::from_value(
            summary.get_mut("bill").context("it has no bill, so simulate it again")?.take(),
        )?)
    };
    read().with_context(|| format!("reading {}", path.display()))
}

fn print_difference(own: Bill, calm: Bill) -> Result<()> {
    let (money, kwh) = (own.money - calm.money, own.curtailed_kwh - calm.curtailed_kwh);
    let outside_s = own.outside_s - calm.outside_s;
    Ok(say!(
        "Against the baseline: {money:+.2} in money, {kwh:+.1} kWh curtailed, and {outside_s:+.0} s outside the limits."
    )?)
}

fn exit_of(summary: &Summary) -> Exit {
    if summary.breaches.is_empty() { Exit::Success } else { Exit::CheckFailed }
}

fn print(summary: &Summary) -> Result<()> {
    output::print(&summary.sessions, Format::Table)?;
    let traffic = summary.traffic;
    super::run::print_plant(&summary.plant)?;
    if !summary.comparison.is_empty() {
        say!("\nUnder this weather:")?;
        output::print(&summary.comparison, Format::Table)?;
    }
    summary.findings.iter().try_for_each(|(bus, finding)| say!("At bus {bus}: {finding}."))?;
    summary.breaches.iter().try_for_each(|breach| say!("BROKEN: {breach}"))?;
    let (p50_s, p99_s) = (summary.applied_within_s(50), summary.applied_within_s(99));
    let (applied, all) = (summary.applied(), summary.sessions.len());
    say!("\n{applied} of {all} applied everywhere in 60 s; p50 {p50_s:.1} s, p99 {p99_s:.1} s.")?;
    super::verify::served_lines(&summary.served).iter().try_for_each(|line| say!("{line}"))?;
    let unproved = summary.sessions.iter().filter(|session| session.unproved).count();
    if unproved > 0 {
        say!(
            "{unproved} were committed safe but unproved: their cost is proved only to their gap_percent of the cost scale."
        )?;
    }
    let exceeding = summary.sessions.iter().filter(|session| session.exceeded > 0).count();
    if exceeding > 0 {
        say!("{exceeding} exceed limits that could not be kept. exceeded.csv says where, and by how much.")?;
    }
    let (mean_kb, busiest_kb) = (traffic.mean_bytes / 1e3, traffic.busiest_bytes / 1e3);
    let (settled, settled_busiest) = (traffic.settled_mean_bytes_s, traffic.settled_busiest_bytes_s);
    say!("A link carried {mean_kb:.0} kB a session on average, and the busiest {busiest_kb:.0} kB.")?;
    Ok(say!("Once settled, it carried {settled:.0} bytes a second, and the busiest {settled_busiest:.0}.")?)
}

/// What the machines would use if they went on as in the `span` that was simulated.
fn print_hosts(hosts: &[HostCost], span: Duration) -> Result<()> {
    let days = span.as_secs_f64() / 86_400.0;
    let Some(busiest) = hosts.iter().map(HostCost::data_bytes).max() else { return Ok(()) };
    let daily =
        |of: fn(&HostCost) -> u64| hosts.iter().map(of).sum::<u64>() as f64 / hosts.len() as f64 / days;
    let [all, links, failover, busiest] = [
        daily(HostCost::data_bytes),
        daily(|host| host.links_in_bytes + host.links_out_bytes),
        daily(|host| host.failover_in_bytes + host.failover_out_bytes),
        busiest as f64 / days,
    ]
    .map(|bytes| 30.0 * bytes / 1e9);
    say!(
        "A machine's data, in and out, comes to {all:.2} GB a month: {links:.2} for links, and {failover:.2} for leases and copies. The busiest has {busiest:.2}."
    )?;
    let (written_mb, syncs) = (daily(|host| host.written_bytes) / 1e6, daily(|host| host.syncs));
    Ok(say!("It saves {written_mb:.0} MB of records a day, in {syncs:.0} syncs.")?)
}

fn print_failover(summary: &Summary, buses: usize) -> Result<()> {
    let work = &summary.work_by_session;
    let kb =
        work.iter().map(|work| work.failover_bytes as f64).sum::<f64>() / 1e3 / (work.len() * buses) as f64;
    say!("Leases and copies between machines added {kb:.0} kB a session for each bus.")?;
    for (what, is_home) in [("Standbys took over", false), ("Homes took their buses back", true)] {
        let chosen = summary.takeovers.iter().filter(|takeover| (takeover.host == takeover.home) == is_home);
        let gaps_s = chosen.map(|takeover| takeover.gap_s);
        let (count, [median_s, worst_s]) =
            (gaps_s.clone().count(), [50, 100].map(|at| percentile(gaps_s.clone(), at)));
        if count > 0 {
            say!("{what} {count} times, after {median_s:.1} s in the median and {worst_s:.1} s at worst.")?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_breach_ends_the_simulator_with_1() {
        let breach = r#"{"promise": "recovery", "source": 0, "session": 1, "detail": "a stale iterate"}"#;
        let broken = Summary { breaches: vec![serde_json::from_str(breach).unwrap()], ..Summary::default() };
        assert_eq!([&Summary::default(), &broken].map(exit_of), [Exit::Success, Exit::CheckFailed]);
    }
}
