//! `feederwide check`

mod paid_losses;

use crate::exit::{Exit, bad_input};
use crate::output::{self, Format};
use crate::scenario::read;
use feederwide_bench::budget;
use feederwide_bench::outline::outline;
use feederwide_channel::Profile;
use feederwide_grid::UnratedReactance;
use feederwide_provision::Division;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// The folder that holds the case.
    case: PathBuf,
    /// Also say whether the deadline is within reach over these links: lan, field, uniform, bursty, radio, cellular or narrowband.
    // Gains a verdict on the deadline without a simulation: on `field` it estimated 36.0 s where 32.0 s was simulated.
    // Off since a case does not say what its links are. Give it before choosing links for a deep tree. See
    // journal/test-networks.md, "What links allow".
    #[arg(long, value_name = "PROFILE")]
    links: Option<Profile>,
    /// Give a row for each host in this list, as `provision` takes it, with estimates of its data and its load.
    #[arg(long, value_name = "FILE", conflicts_with = "links")]
    hosts: Option<PathBuf>,
    /// Those hosts are to have standbys.
    // For its gain and when to give it, see `provision --failover` and journal/failover.md.
    #[arg(long, requires = "hosts")]
    failover: bool,
    /// How to print the result.
    #[arg(long, value_enum, default_value_t)]
    format: Format,
}

const LEGEND: &str = "
floor_s            the diameter times the least delay of a link
fastest_s          what any method would need just to agree, repeating its news without pause
typical_s          an estimate of the median warm session (`feederwide sim` measures it)
deadline_needed_s  an estimate of the deadline that these links allow 99% of warm sessions to meet
within_reach       whether that is within 60 s: yes, marginal, no, or impossible for any method";

const UNBALANCED_ADVICE: &str = "\
these estimates were fitted to balanced networks. An unbalanced one sends longer messages, and can take
up to twice as long. Measure it with `feederwide sim`.";

const REACTANCE_ADVICE: &str = "\
The relaxation can waste reactive power in such a line for nothing, so sessions in which an upper voltage limit binds
may fail as inexact. Set its `i_max_pu`, or let `feederwide change CASE --rate-reactances` set all of them.";

pub fn run(args: &Args) -> anyhow::Result<Exit> {
    let case = read(&args.case)?;
    case.check_taps(&args.case)?;
    if let Some(list) = &args.hosts {
        let division = crate::hosts::read(list).and_then(|hosts| Division::new(&case, hosts));
        let division = division.and_then(|it| if args.failover { it.with_standbys() } else { Ok(it) });
        return print_hosts(&division.map_err(bad_input)?, args.format);
    }
    output::print(&outline(&case, args.links), args.format)?;
    if args.links.is_some() && args.format == Format::Table {
        say!("{LEGEND}")?;
    }
    if args.links.is_some() && case.network().is_unbalanced() {
        eprintln!("\nwarning: {UNBALANCED_ADVICE}");
    }
    warn_of(case.unrated_reactances());
    paid_losses::warn(&case);
    Ok(Exit::Success)
}

#[derive(serde::Serialize)]
struct HostRow<'a> {
    host: &'a str,
    buses: usize,
    sees_buses: usize,
    gb_a_month: f64,
    capacity_share: f64,
}

fn print_hosts(division: &Division, format: Format) -> anyhow::Result<Exit> {
    let row = |(host, bill): (usize, budget::Bill)| HostRow {
        host: &division.hosts()[host].name,
        buses: division.buses_of()[host].len(),
        sees_buses: division.runnable_on()[host].len(),
        gb_a_month: bill.total_gb(),
        capacity_share: budget::cores(division, host),
    };
    output::print(&Vec::from_iter(budget::bills(division).into_iter().enumerate().map(row)), format)?;
    eprintln!("\n{}", budget::describe(division).join("\n"));
    Ok(Exit::Success)
}

fn warn_of(mut lines: Vec<UnratedReactance>) {
    const NAMED: usize = 5;
    if lines.is_empty() {
        return;
    }
    eprintln!("\nwarning: lines that have no rating and next to no resistance: {}", lines.len());
    lines.sort_by(|a, b| b.x_pu.total_cmp(&a.x_pu));
    for UnratedReactance { bus, x_pu, safe_rating_pu } in lines.iter().take(NAMED) {
        eprintln!(
            "  the line that feeds bus {bus} (x = {x_pu:.1e} pu), whose current cannot exceed {safe_rating_pu:.4} pu"
        );
    }
    if lines.len() > NAMED {
        eprintln!("  and {} with less reactance", lines.len() - NAMED);
    }
    eprintln!("{REACTANCE_ADVICE}");
}
