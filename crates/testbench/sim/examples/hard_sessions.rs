//! Measures how soon [hard sessions](Hardship) are decided, in simulated time.
//!
//! ```text
//! cargo run -q --example hard_sessions -- FIRST_SEED SEEDS [HARDSHIP...]
//! ```
//!
//! Seeds below 1000 have been used in development. Report on others.

use feederwide_record::Record;
use feederwide_sim::{Hardship, Outcome, Verdict, run};
use rayon::prelude::*;
use std::process::ExitCode;
use strum::VariantArray;

fn arguments() -> Option<(u64, u64, Vec<Hardship>)> {
    let mut words = std::env::args().skip(1);
    let (first, count) = (words.next()?.parse().ok()?, words.next()?.parse().ok()?);
    let named: Vec<_> = words.map(|word| word.parse().ok()).collect::<Option<_>>()?;
    Some((first, count, if named.is_empty() { Hardship::VARIANTS.to_vec() } else { named }))
}

fn sessions(hardship: Hardship, seed: u64) -> Vec<Outcome> {
    let (case, options) = hardship.scenario(seed);
    let sessions = run(&case, &options, Record::default()).expect("the scenario is valid").1.sessions;
    let shown = |one: &Outcome| match decided_s(one) {
        Some(after_s) => format!("{after_s:.1}"),
        None => format!("[{}]", one.reason.as_deref().unwrap_or("not committed")),
    };
    eprintln!("{hardship} {seed}: {}", Vec::from_iter(sessions.iter().map(shown)).join(" "));
    sessions
}

fn decided_s(session: &Outcome) -> Option<f64> {
    session.decided_s.filter(|_| session.outcome != Verdict::Failed)
}

fn main() -> ExitCode {
    let Some((first, count, hardships)) = arguments() else {
        let names = Vec::from_iter(Hardship::VARIANTS.iter().map(Hardship::to_string)).join(", ");
        eprintln!("give the first seed, the number of seeds, and any of: {names}");
        return ExitCode::from(2);
    };
    let of_each = |&hardship: &Hardship| -> Vec<_> {
        (first..first + count).into_par_iter().flat_map_iter(|seed| sessions(hardship, seed)).collect()
    };
    let results: Vec<_> = hardships.par_iter().map(of_each).collect();
    println!("hardship          sessions  failed  over_10_s  median_s  mean_s  worst_s   marks");
    for (hardship, all) in hardships.iter().zip(results) {
        let mut times = Vec::from_iter(all.iter().filter_map(decided_s));
        times.sort_by(f64::total_cmp);
        let [median, worst] = [times.get(times.len() / 2), times.last()].map(|one| one.unwrap_or(&f64::NAN));
        let (failed, slow) = (all.len() - times.len(), times.iter().filter(|time| **time > 10.0).count());
        let mean = times.iter().sum::<f64>() / times.len() as f64;
        let marks: usize = all.iter().map(|one| one.exposed).sum();
        println!(
            "{hardship:18}{:8}{failed:8}{slow:11}{median:10.1}{mean:8.1}{worst:9.1}{marks:8}",
            all.len()
        );
    }
    ExitCode::SUCCESS
}
