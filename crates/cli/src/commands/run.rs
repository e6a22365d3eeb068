//! `feederwide run`

use crate::exit::{Exit, bad_input};
use crate::output::{self, Format};
use crate::scenario::Scenario;
use anyhow::Result;
use feederwide_fleet::run::{Run, Summary, Usage};
use feederwide_plant::{BatteryTotal, Bill, Totals};
use std::io;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    scenario: Scenario,
    /// The node processes to start, up to one for each bus; by default one for each core.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    processes: Option<u32>,
    /// Serve a live web page of the run, as `watch` does, on a free port of this machine.
    // Gains a map of where a session is held up. Its gain was not measured. Off since a run needs no page, and watching
    // 12,000 buses took 0.13 cores and 76 MB. Turn it on to follow a run by eye. See journal/operating.md, "The live
    // view".
    #[arg(long)]
    watch: bool,
}

pub fn run(args: &Args) -> Result<Exit> {
    let (case, options) = args.scenario.read()?;
    let cores = std::thread::available_parallelism()?.get();
    let processes = args.processes.map_or(cores.min(case.sites().len()), |count| count as usize);
    let run = Run::new(&case, processes, options).map_err(bad_input)?;
    let title = super::report::title_of(&args.scenario.case)?;
    let _watch = args.watch.then(|| super::watch::offer(run.division(), &title)).transpose()?;
    let out = &args.scenario.out;
    let summary = run.perform(out, &output::progress)?;

    output::print(&summary.sessions, Format::Table)?;
    print_plant(&summary.plant)?;
    super::verify::served_lines(&summary.served).iter().try_for_each(|line| say!("{line}"))?;
    std::fs::write(out.join("nodes.csv"), output::to_csv(&summary.usage)?)?;
    print_usage(&summary)?;
    say!("The record is in {}.", out.display())?;
    Ok(Exit::Success)
}

pub fn print_plant(Totals { excursions, bill, batteries }: &Totals) -> Result<()> {
    if !excursions.is_empty() {
        say!("\nOut of tolerance:")?;
        output::print(excursions, Format::Table)?;
    }
    let Bill { money, curtailed_kwh, outside_s } = bill;
    say!(
        "The network cost {money:.2}, curtailed {curtailed_kwh:.1} kWh, and was outside its limits for {outside_s:.0} s."
    )?;
    if let Some(BatteryTotal { batteries, lowest_soc, highest_soc, cut_off }) = batteries {
        let (lowest, highest) = (100.0 * lowest_soc, 100.0 * highest_soc);
        say!(
            "The {batteries} batteries were {lowest:.1}% to {highest:.1}% full, and {cut_off} had to cut themselves off."
        )?;
    }
    Ok(())
}

fn print_usage(Summary { usage, elapsed, .. }: &Summary) -> io::Result<()> {
    let cores = usage.iter().map(|node| node.user_s + node.system_s).sum::<f64>() / elapsed.as_secs_f64();
    let mb = |node: &Usage| node.pss_kib as f64 * 1024.0 / 1e6;
    let (mean, most) =
        (usage.iter().map(mb).sum::<f64>() / usage.len() as f64, usage.iter().map(mb).fold(0.0, f64::max));
    say!(
        "\n{} nodes kept {cores:.2} cores busy on average. Each held {mean:.1} MB, and none more than {most:.1} MB.",
        usage.len()
    )
}
