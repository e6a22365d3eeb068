//! Setting how heavy a session is, against the heaviest that can be served.

use crate::draft::{Draft, scale_power};
use crate::{Member, Quirk};
use feederwide_grid::generate::Sampler;

/// Lightens each session until it is feasible. With no load at all it would be.
pub fn make_feasible(draft: &mut Draft) {
    for session in draft.sessions() {
        let mut factors = (0..40).map(|step| 0.92f64.powi(step));
        let factor = factors.find(|&factor| is_feasible(draft, session, factor)).unwrap_or(0.0);
        scale(draft, session, factor);
    }
}

pub fn push_to_the_edge(member: &Member, draft: &mut Draft, sampler: &mut Sampler) {
    for session in draft.sessions() {
        let share = match session % 6 {
            2 | 4 if member.has(Quirk::JustFits) => 1.0 - sampler.pick(&[0.001, 0.005, 0.02]),
            3 if member.has(Quirk::Infeasible) => sampler.pick(&[1.02, 1.1, 1.5]),
            _ => continue,
        };
        if let Some(greatest) = greatest_factor(draft, session) {
            scale(draft, session, greatest * share);
        }
    }
}

/// By how much a feasible session's load can grow, to 0.03%; nothing if no growth makes it infeasible.
fn greatest_factor(draft: &Draft, session: usize) -> Option<f64> {
    let mut too_much =
        (1..12).map(|step| 2f64.powi(step)).find(|&factor| !is_feasible(draft, session, factor))?;
    let mut enough = too_much / 2.0;
    for _ in 0..12 {
        let middle = f64::midpoint(enough, too_much);
        *(if is_feasible(draft, session, middle) { &mut enough } else { &mut too_much }) = middle;
    }
    Some(enough)
}

fn is_feasible(draft: &Draft, session: usize, factor: f64) -> bool {
    let mut trial = draft.clone();
    scale(&mut trial, session, factor);
    trial.optimum(session).is_some()
}

/// Scales the fixed loads. Lightening them also lets flexible loads shed more.
fn scale(draft: &mut Draft, session: usize, factor: f64) {
    draft.buses.iter_mut().for_each(|bus| scale_power(&mut bus.loads[session], factor));
    for range in draft.units_mut().map(|unit| &mut unit.ranges[session]) {
        range.p_max = range.p_max.max(range.p_max * factor.min(1.0));
    }
}
