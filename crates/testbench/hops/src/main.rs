//! Counts the hops that each session of some cases needs before a wave of votes is proved.
//!
//! The real solver and certificate run in lock step. There are no balanced scenarios, ranges or steppers, and no tactics of late votes.

mod lockstep;
mod wave;

use clap::Parser;
use feederwide_grid::Case;
use feederwide_model::Session;
use lockstep::{HOP, Lockstep};
use rayon::prelude::*;
use std::collections::VecDeque;
use std::path::PathBuf;
use wave::Wave;

/// Prints for each session the hop at which the farthest buses cast the first votes that are proved.
#[derive(Parser)]
struct Options {
    /// The folders of the cases. Only the first tree of each is solved
    #[arg(required = true)]
    cases: Vec<PathBuf>,
    /// Only these sessions. The first is cold, and each other begins from the one before, at rest
    #[arg(long, value_delimiter = ',')]
    sessions: Vec<u32>,
    /// The hop of the last wave
    #[arg(long, default_value_t = 400)]
    most: usize,
    /// The hops from one wave to the next
    #[arg(long, default_value_t = 20)]
    every: usize,
    /// The hops for which a deep unbalanced tree solves its guess, before its first forecast
    #[arg(long, default_value_t = 450)]
    guess: usize,
    /// Begin each session from its own solution, to see what the proof makes of an iterate at rest
    #[arg(long)]
    at_rest: bool,
    /// Take no tree for deep, as when most links lie inside hosts
    #[arg(long)]
    shallow: bool,
    /// Print what each wave's setpoints do, and what the centre makes of them
    #[arg(long)]
    trace: bool,
}

fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    let cases = options.cases.iter().map(|path| Case::read(path)).collect::<Result<Vec<_>, _>>()?;
    let is_wanted = |session: &Session| options.sessions.is_empty() || options.sessions.contains(&session.0);
    let jobs = (options.cases.iter().zip(&cases))
        .flat_map(|(path, case)| case.sessions().filter(is_wanted).map(move |session| (path, case, session)));
    jobs.par_bridge().for_each(|(path, case, session)| {
        let mut tree = Lockstep::new(case, options.shallow);
        if session.0 > 1 || options.at_rest {
            tree.begin(Session(session.0 - u32::from(!options.at_rest)));
            tree.settle();
        } else {
            tree.form(options.guess);
        }
        tree.begin(session);
        let (hops, trace) = count(&mut tree, session, &options);
        let (hops, buses) = (hops.map_or("never".into(), |hops| hops.to_string()), tree.buses.len() as u64);
        let (path, steps, kb) = (path.display(), tree.steps / buses, tree.bytes / buses / 1000);
        let trace = if options.trace { &trace } else { "" };
        println!("{path} {session}: {hops} ({steps} steps a bus, {kb} kB a link){trace}");
    });
    Ok(())
}

/// The hop of the first wave that is proved, and a line for each wave.
fn count(tree: &mut Lockstep, session: Session, options: &Options) -> (Option<usize>, String) {
    let (rings, mut waves, mut trace) = (wave::rings(tree), VecDeque::new(), String::new());
    let (radius, mut standing) = (rings.len() - 1, vec![None; tree.buses.len()]);
    for hop in 1..=options.most + radius {
        tree.hop();
        if hop.is_multiple_of(options.every) && hop <= options.most {
            waves.push_back(Wave::new(hop, tree));
        }
        for wave in &mut waves {
            for &voter in &rings[radius + wave.start - hop] {
                wave.vote(tree, voter, HOP * hop as u32, &mut standing);
            }
        }
        let Some(wave) = waves.pop_front_if(|wave| wave.start + radius == hop) else { continue };
        let truth = tree.case.problem(tree.tree(), session).assess(&wave.setpoints);
        let (start, cost, excess) = (wave.start, truth.cost, truth.worst_excess);
        trace += &format!("\n{start:5}: costs {cost:.3}, {excess:.1} tolerances beyond a limit");
        if let Some((bus, obstacle)) = wave.refusal {
            let (id, depth) = (tree.buses[bus].site.bus, tree.case.network().depth(bus));
            trace += &format!("; {obstacle:?} at bus {id}, {depth} deep");
        }
        if let Some(verdict) = wave.verdict {
            trace += &format!("; a gap of {:.2}%", 100.0 * verdict.gap_share);
        }
        if let Some(miss) = tree.buses[tree.tree().centre].solver.miss() {
            trace += &format!("; the nearest miss so far is {miss:.0} tolerances");
        }
        if wave.verdict.is_some_and(|verdict| verdict.proves_cost()) {
            return (Some(start), trace);
        }
    }
    (None, trace)
}
