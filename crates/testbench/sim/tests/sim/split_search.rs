//! Every short history of a split that flaps while each side holds some leases, with all the checks of a trial.
//!
//! Fourteen hosts along a line make two groups of seven, which alternate. So each half has the majority of one of them.

use crate::{on_machines, script, words};
use feederwide_channel::LinkLayout;
use feederwide_grid::generate::{Recipe, Shape, generate};
use feederwide_sim::{Options, Verdict, trial};
use rayon::prelude::*;

const HOSTS: usize = 14;
const PERIOD_S: f64 = 100.0;

/// A split or a gap ends before any lease does, among the takeovers or handbacks, or after them.
const SPANS_S: [f64; 3] = [3.0, 7.0, 20.0];

/// The first split begins at these times from the second forecast: before it, among the votes, in the commit, and after it.
const STARTS_S: [f64; 8] = [-25.0, -6.0, 0.3, 1.2, 1.8, 2.4, 3.0, 8.0];

/// What is wrong with a run whose splits, and the gaps between, have these lengths. The session after the last must be applied.
fn run(start_s: f64, spans_s: &[f64]) -> Vec<String> {
    let recipe = Recipe {
        buses: 2 * HOSTS,
        depth: 2 * HOSTS - 1,
        shape: Shape::Chain,
        sessions: 4,
        start_hour: 8.0,
        ..Recipe::default()
    };
    let (mut faults, mut after_s) = (String::new(), PERIOD_S + start_s);
    for pair in spans_s.chunks(2) {
        let keys = format!(
            "who = {{ machines = [0, 1, 2, 3, 4, 5, 6] }}; session = 1; after_s = {after_s}; for_s = {}",
            pair[0]
        );
        faults.extend((HOSTS / 2..HOSTS).map(|far| script(&keys, &format!("'cut_path', machine = {far}"))));
        after_s += pair.iter().sum::<f64>();
    }
    let period = std::time::Duration::from_secs_f64(PERIOD_S);
    let options = Options { period, layout: LinkLayout::Real, ..on_machines(HOSTS, &faults) };
    let trial = trial(&generate(&recipe).unwrap().with_solar_fallback(0.0015), &options).unwrap();
    let mut wrong = Vec::from_iter(trial.findings.iter().map(ToString::to_string));
    let next = &trial.summary.sessions[((after_s + 30.0) / PERIOD_S).ceil() as usize];
    wrong.extend((next.outcome != Verdict::Applied).then(|| format!("{next:?}")));
    let takes_over = |is_first_half| {
        trial.summary.takeovers.iter().any(|one| one.host != one.home && (one.host.0 < 7) == is_first_half)
    };
    if spans_s.iter().step_by(2).any(|&span_s| span_s == SPANS_S[2])
        && !(takes_over(true) && takes_over(false))
    {
        wrong.push("one side has had no lease".into());
    }
    wrong.into_iter().map(|what| format!("from {start_s} s, {spans_s:?}: {what}")).collect()
}

fn search(splits: usize) {
    let words = words(&SPANS_S, 2 * splits - 1);
    let all =
        Vec::from_iter(STARTS_S.iter().flat_map(|&start_s| words.iter().map(move |word| (start_s, word))));
    let wrong: Vec<_> = all.into_par_iter().flat_map(|(start_s, spans_s)| run(start_s, spans_s)).collect();
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[test]
fn one_split() {
    search(1);
}

#[test]
#[ignore = "it takes minutes"]
fn deep_two_splits() {
    search(2);
}

#[test]
#[ignore = "it takes many minutes"]
fn deep_three_splits() {
    search(3);
}
