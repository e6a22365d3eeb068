//! `feederwide verify`

use crate::exit::Exit;
use crate::numbers::non_negative;
use crate::output::{self, Format};
use crate::scenario::read;
use anyhow::Result;
use feederwide_grid::statistics::percentile;
use feederwide_model::Session;
use feederwide_record::{Allowances, Figures, Served, ServedRow, SessionRow, Verdict, verify_folder};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct Args {
    /// The folder that holds the case.
    case: PathBuf,
    /// The folder that holds the record: the `--out` of `sim` or `run`.
    record: PathBuf,
    /// Require this share of the feasible sessions to be applied everywhere in 60 s.
    // This, `p99_s` and `served` gain an exit code for a missed target, so there is no gain to measure. Off since a session that
    // fails safely breaks no promise. Give them to hold a run to a target. No journal entry covers them.
    #[arg(long, value_parser = non_negative)]
    share: Option<f64>,
    /// Require the 99th percentile of that time to be at most this. A failed session counts as infinite.
    #[arg(long, value_parser = non_negative)]
    p99_s: Option<f64>,
    /// Require this share of the reachable devices to be served, over all sessions.
    #[arg(long, value_name = "SHARE", value_parser = non_negative)]
    served: Option<f64>,
    /// Leave this many leading sessions out of those figures.
    #[arg(long, default_value_t = 0)]
    cold: u32,
    /// Leave out the sessions whose relaxation is inexact too.
    // Gains figures that count only sessions which surely have a right answer, so there is no gain to measure. Off
    // since an operator misses the others too. Turn it on to compare with the tables for other networks in
    // journal/deadline.md, which count that way.
    #[arg(long)]
    exact_only: bool,
    /// How to print the result. With `csv`, broken promises and figures go to standard error.
    #[arg(long, value_enum, default_value_t)]
    format: Format,
    #[command(flatten)]
    circumstances: Circumstances,
}

/// What `verify`, `report` and `timing` can be told beyond the record's own `allowances.json`.
#[derive(clap::Args)]
#[command(next_help_heading = "For a record that does not say how it was made, such as one from `merge`")]
pub struct Circumstances {
    /// Nodes or links failed, so an outcome may have reached some buses late.
    // This and the options below gain no false alarms for a record without `allowances.json`. Off since a lenient guess
    // can hide a broken promise. Give each only if it is true of the run. See journal/operating.md, "A false alarm".
    // One run on 1,000 machines failed with 0.1 s for the clocks and passed with 0.2 s (journal/many-machines.md); the
    // others' gain was not measured.
    #[arg(long)]
    faults: bool,
    /// The controllers ran with best effort.
    #[arg(long)]
    best_effort: bool,
    /// A fault kept these sessions' forecasts from every bus, so they may have no rows.
    #[arg(long, value_name = "SESSION", num_args = 1.., requires = "faults")]
    withheld: Vec<u32>,
    /// The time from one forecast to the next, if it was not 300.
    #[arg(long, value_parser = non_negative)]
    period_s: Option<f64>,
    /// The least delay of a link, if it was not 50; 0 for `lan`.
    #[arg(long, alias = "hop-floor-ms", value_parser = non_negative)]
    min_delay_ms: Option<f64>,
    /// How far the clocks of several machines may disagree.
    #[arg(long, value_parser = non_negative)]
    clock_error_s: Option<f64>,
}

impl Circumstances {
    pub fn allowances(&self, record: &Path) -> Result<Allowances> {
        let recorded = Allowances::read(record)?;
        Ok(Allowances {
            undatable: recorded.undatable,
            by_tree: recorded.by_tree,
            fault_times: recorded.fault_times.filter(|_| !self.faults),
            first_issue_s: recorded.first_issue_s,
            revert_s: recorded.revert_s,
            quick_poll_s: recorded.quick_poll_s,
            step_mw: recorded.step_mw,
            started_s: recorded.started_s,
            best_effort: self.best_effort || recorded.best_effort,
            strict: recorded.strict && !self.best_effort,
            disturbed: recorded.disturbed,
            faults: self.faults || recorded.faults,
            min_delay_s: self.min_delay_ms.map_or(recorded.min_delay_s, |ms| ms / 1000.0),
            machine_delay_s: recorded.machine_delay_s,
            clock_error_s: self.clock_error_s.unwrap_or(recorded.clock_error_s),
            period_s: self.period_s.unwrap_or(recorded.period_s),
            withheld: self.withheld.iter().copied().map(Session).chain(recorded.withheld).collect(),
            stopped_clocks: recorded.stopped_clocks,
            clock_leaps: recorded.clock_leaps,
            false_readings: recorded.false_readings,
            order: recorded.order,
            further_orders: recorded.further_orders,
        })
    }
}

pub fn run(args: &Args) -> Result<Exit> {
    let allowances = args.circumstances.allowances(&args.record)?;
    let verdict = verify_folder(&read(&args.case)?, &args.record, &allowances)?;
    let figures = Figures::of(args.counted(&verdict));
    let served_share = Served::total(&verdict.served).share();
    if args.format == Format::Json {
        let Verdict { sessions, served, breaches, longest_changeover_s } = &verdict;
        let report = serde_json::json!({
            "sessions": sessions, "breaches": breaches, "longest_changeover_s": longest_changeover_s, "figures": figures,
            "served": served, "served_share": served_share,
        });
        writeln!(io::stdout(), "{report:#}")?;
    } else {
        output::print(&verdict.sessions, args.format)?;
        let out: &mut dyn Write =
            if args.format == Format::Csv { &mut io::stderr() } else { &mut io::stdout() };
        args.summarise(&verdict, out)?;
    }
    let has_passed = verdict.breaches.is_empty()
        && args.are_met_by(figures)
        && args.served.is_none_or(|least| served_share >= least);
    Ok(exit(has_passed, &verdict.sessions))
}

/// The served share of each tree, if there are several, and then of all.
pub fn served_lines(sessions: &[ServedRow]) -> Vec<String> {
    let trees = Served::by_tree(sessions);
    let each =
        trees.iter().filter(|_| trees.len() > 1).map(|(source, own)| format!("Source {source}: {own}."));
    let told_s = sessions.iter().filter_map(|row| row.last_told_s);
    let times = told_s.clone().next().map(|_| {
        let [median_s, p99_s] = [50, 99].map(|percent| percentile(told_s.clone(), percent));
        format!(" A commit reached the last of them after {median_s:.1} s in the median, and {p99_s:.1} s at the 99th percentile.")
    });
    each.chain([format!(
        "Devices, over all sessions: {}.{}",
        Served::total(sessions),
        times.unwrap_or_default()
    )])
    .collect()
}

/// What has passed all the checks that could be made has not yet passed them all.
pub fn exit(has_passed: bool, sessions: &[SessionRow]) -> Exit {
    match has_passed {
        false => Exit::CheckFailed,
        true if sessions.iter().any(|row| row.unjudged) => Exit::Fault,
        true => Exit::Success,
    }
}

impl Args {
    fn counted<'a>(&self, verdict: &'a Verdict) -> impl Iterator<Item = &'a SessionRow> {
        let counts =
            |row: &SessionRow| row.feasible && (row.exact || !self.exact_only) && row.session.0 > self.cold;
        verdict.sessions.iter().filter(move |row| counts(row))
    }

    /// A required figure is missed if there is no session to take it from.
    fn are_met_by(&self, figures: Option<Figures>) -> bool {
        self.share.is_none_or(|least| figures.is_some_and(|figures| figures.share() >= least))
            && self.p99_s.is_none_or(|most| figures.is_some_and(|figures| figures.p99_s <= most))
    }

    fn summarise(&self, verdict: &Verdict, out: &mut dyn Write) -> io::Result<()> {
        verdict.breaches.iter().try_for_each(|breach| writeln!(out, "BROKEN: {breach}"))?;
        verdict
            .sessions
            .iter()
            .filter_map(SessionRow::skipped)
            .try_for_each(|line| writeln!(out, "{line}"))?;
        for row in verdict.sessions.iter().filter(|row| row.unproved) {
            let proved = row
                .certified_gap_percent
                .map_or("no gap".to_owned(), |gap| format!("a gap of {gap:.2}% of the cost scale"));
            writeln!(
                out,
                "UNPROVED: source {}, session {}: committed as safe, with {proved} proved",
                row.source, row.session
            )?;
        }
        served_lines(&verdict.served).iter().try_for_each(|line| writeln!(out, "{line}"))?;
        let cold = verdict.sessions.iter().filter(|row| row.feasible && row.session.0 <= self.cold);
        let binding = self.counted(verdict).filter(|row| !row.binding.is_empty());
        for (name, figures) in [("cold", Figures::of(cold)), ("where limits bind", Figures::of(binding))] {
            figures.map_or(Ok(()), |figures| writeln!(out, "{name}: {figures}"))?;
        }
        let (broken, late) = (verdict.breaches.len(), verdict.sessions.iter().filter(|row| row.late).count());
        let figures = Figures::of(self.counted(verdict));
        let figures =
            figures.map_or("no session counts towards the figures".to_owned(), |all| all.to_string());
        writeln!(
            out,
            "{broken} broken; {late} late; {figures}; longest changeover {:.1} s",
            verdict.longest_changeover_s
        )
    }
}
