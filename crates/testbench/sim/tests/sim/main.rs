//! Whole networks of the shipped controller, in the simulator.

mod awkward;
mod batteries;
mod beyond_reach;
mod blame;
mod blocks;
mod calm;
mod changeover;
mod client_mistakes;
mod corrections;
mod cost;
mod curves;
mod dark;
mod dark_checks;
mod delivery;
mod devices;
mod envelopes;
mod failover;
mod fairness;
mod flows;
mod giving_way;
mod hard;
mod hosts;
mod kept;
mod lookahead;
mod marks;
mod meters;
mod modems;
mod obedience;
mod orders;
mod parts;
mod physics;
mod planted_bugs;
mod policy;
mod polling;
mod power_factor;
mod price_jumps;
mod provisional;
mod ranges;
mod real_layout;
mod restarts;
mod room;
mod scenarios;
mod scripted;
mod seeds;
mod shipped;
mod sites;
mod slow_links;
mod split_search;
mod steppers;
mod three_bus;
mod time_scale;
mod trees;
mod unbalanced;
mod upgrades;
mod weather;

use feederwide_channel::LinkLayout;
use feederwide_grid::generate::{Recipe, generate};
use feederwide_grid::progress::UNWATCHED;
use feederwide_grid::{Case, Conditions, Problem};
use feederwide_model::Session;
use feederwide_record::{Allowances, Breach, EventRow, Kind, Record, verify};
use feederwide_sim::{Faults, Options, Outcome, Summary, Totals, Trial, Verdict, record, run, sweep, trial};
use std::ops::Range;
use tempfile::TempDir;

/// A sunny network, on which limits bind.
fn sunny(buses: usize, depth: usize, sessions: usize) -> Case {
    generate(&Recipe { buses, depth, sessions, start_hour: 12.0, ..Recipe::default() }).unwrap()
}

/// `case`, with a change to the conditions of these sessions.
fn changed(
    mut case: Case,
    sessions: impl IntoIterator<Item = u32>,
    change: impl Fn(&mut Conditions),
) -> Case {
    sessions.into_iter().for_each(|session| change(case.conditions_mut(Session(session))));
    case
}

/// That of the first tree.
fn problem_of(case: &Case, session: u32) -> Problem<'_> {
    case.problem(&case.network().trees()[0], Session(session))
}

/// A script of one fault, such as `script("session = 2; who = 'all'", "'kill', disk = 'empty'")`.
fn script(keys: &str, kind: &str) -> String {
    format!("[[fault]]\n{}\ndo = {{ kind = {kind} }}\n", keys.replace("; ", "\n"))
}

/// The same at the bus with this number.
fn at_bus(bus: impl std::fmt::Display, keys: &str, kind: &str) -> String {
    script(&format!("who = {{ buses = [{bus}] }}; {keys}"), kind)
}

fn with_script(script: &str) -> Options {
    Options { faults: Faults::Scripted(script.parse().unwrap()), ..Options::default() }
}

fn on_machines(count: usize, script: &str) -> Options {
    Options { machines: Some(count), failover: true, layout: LinkLayout::Real, ..with_script(script) }
}

/// A run that passes every check.
fn passed(case: &Case, options: &Options) -> Trial {
    let trial = trial(case, options).unwrap();
    assert_eq!(trial.findings, []);
    trial
}

/// The sessions of such a run.
fn checked(case: &Case, options: &Options) -> Vec<Outcome> {
    passed(case, options).summary.sessions
}

/// How those ended.
fn endings(case: &Case, options: &Options) -> Vec<Verdict> {
    verdicts(&checked(case, options))
}

fn verdicts(sessions: &[Outcome]) -> Vec<Verdict> {
    sessions.iter().map(|session| session.outcome).collect()
}

/// The totals of a sweep in which every seed passes every check.
fn clean_sweep(seeds: Range<u64>, scenario: impl Fn(u64) -> (Case, Options) + Sync) -> Totals {
    let totals = sweep(seeds, 4, |seed| {
        let (case, options) = scenario(seed);
        trial(&case, &options).inspect(|trial| assert_eq!(trial.findings, [], "seed {seed}"))
    });
    totals.unwrap()
}

/// Every sequence of this `length`.
fn words<T: Copy>(letters: &[T], length: usize) -> Vec<Vec<T>> {
    let longer = |word: Vec<T>| letters.iter().map(move |&letter| [&word[..], &[letter]].concat());
    (0..length).fold(vec![Vec::new()], |words, _| words.into_iter().flat_map(longer).collect())
}

/// A run without the checks.
fn unchecked(case: &Case, options: &Options) -> (Record, Summary) {
    run(case, options, Record::default()).unwrap()
}

fn record_of(case: &Case, options: &Options) -> Record {
    unchecked(case, options).0
}

/// A run with the plant, and the folder of its record.
fn with_plant(case: &Case, options: &Options) -> (Summary, TempDir) {
    let folder = tempfile::tempdir().unwrap();
    (record(case, options, folder.path(), UNWATCHED).unwrap(), folder)
}

fn on_threads<T: Send>(threads: usize, work: impl FnOnce() -> T + Send) -> T {
    rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap().install(work)
}

fn events(record: &Record, kind: Kind) -> impl Iterator<Item = &EventRow> {
    record.events.iter().filter(move |row| row.kind == kind)
}

/// Those in a record of a run without faults.
fn breaches(case: &Case, record: &Record) -> Vec<Breach> {
    verify(case, record, &Allowances::default()).unwrap().breaches
}
