//! Ranges that are too wide for an enclosure. The rest of their tree is judged with a part of each.

use feederwide_grid::Problem;
use feederwide_model::{Complex, InjectionRange, Power};

/// The most that any one range may move its voltage, in each try at an enclosure.
pub const MOST_SWINGS_PU: [f64; 6] = [f64::INFINITY, 0.25, 0.18, 0.12, 0.07, 0.03];

/// A proof may have no tangents for a range that is this wide.
const VERY_WIDE_PU: f64 = 0.15;

/// The `ranges`, each shrunk towards its expected point until it moves its voltage by about `most_pu`.
pub fn shrunk(problem: Problem, ranges: &[InjectionRange], most_pu: f64) -> Vec<InjectionRange> {
    let mut impedances = vec![0.0; problem.sites().len()];
    for (bus, parent, line) in problem.lines() {
        impedances[bus] = impedances[parent] + line.r_pu.hypot(line.x_pu);
    }
    let shrink = |((bus, device, _), &range): ((usize, _, _), &InjectionRange)| {
        let legs = problem.sites()[bus].wiring.as_ref().map_or(1, |wiring| wiring.legs_of(device).len());
        let InjectionRange { expected, p_mw, q_per_p, q_mvar, to_held } = range;
        let distances =
            range.corners().map(|corner| (Complex::from(corner) - Complex::from(expected)).norm());
        let swing_pu = impedances[bus] * distances.into_iter().fold(0.0, f64::max) / legs as f64;
        if swing_pu <= most_pu {
            return range;
        }
        let share = most_pu / swing_pu;
        let towards = |ends: [f64; 2], middle: f64| ends.map(|end| middle + share * (end - middle));
        InjectionRange {
            p_mw: towards(p_mw, expected.p),
            q_mvar: towards(q_mvar, expected.q - q_per_p * expected.p),
            to_held: Power { p: share * to_held.p, q: share * to_held.q },
            ..range
        }
    };
    problem.devices().zip(ranges).map(shrink).collect()
}

/// For each bus, the `own` width of its voltages, or else that of a very wide range on its feeder, whose errors reach it too.
pub fn with_those_of_feeders(problem: Problem, own: Vec<f64>) -> Vec<f64> {
    let mut of_feeder = own.clone();
    let lines = || problem.lines().filter(|&(_, parent, _)| parent > 0);
    lines().rev().for_each(|(bus, parent, _)| of_feeder[parent] = of_feeder[parent].max(of_feeder[bus]));
    lines().for_each(|(bus, parent, _)| of_feeder[bus] = of_feeder[parent]);
    own.into_iter()
        .zip(of_feeder)
        .map(|(own, widest)| if is_very_wide(problem, widest) { widest } else { own })
        .collect()
}

fn is_very_wide(problem: Problem, width_pu: f64) -> bool {
    width_pu.is_infinite() || (problem.is_unbalanced() && width_pu > VERY_WIDE_PU)
}
