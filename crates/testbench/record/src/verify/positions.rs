//! The ranges of regulators and capacitors whose positions a commit did not know.

use super::timeline::SessionHistory;
use super::{Faults, History};
use feederwide_grid::{LegExtremes, Problem};
use feederwide_model::tolerance::DEADLINE;
use feederwide_model::{DeviceId, InjectionRange, Limit, Position, Session, StepperKind};
use std::collections::BTreeMap;

pub type Positions = BTreeMap<DeviceId, Position>;

/// The positions of all steppers at corners of those ranges: each kind at either end, and each stepper at the other end from
/// the rest. There are none without ranges.
pub fn corners(own: &SessionHistory, problem: Problem) -> Vec<Positions> {
    let steppers = problem.sites().iter().flat_map(|site| site.steppers());
    let ranged = Vec::from_iter(steppers.filter_map(|one| Some((one, *own.position_ranges.get(&one.id)?))));
    let mut corners = Vec::new();
    for odd in ranged.iter().map(|(one, _)| Some(one.id)).chain(ranged.first().map(|_| None)) {
        for [taps_up, capacitors_up] in [[false, false], [false, true], [true, false], [true, true]] {
            let mut positions = problem.positions().clone();
            for (stepper, ends) in &ranged {
                let is_up = if stepper.kind == StepperKind::Regulator { taps_up } else { capacitors_up };
                positions.insert(stepper.id, ends[usize::from(is_up != (odd == Some(stepper.id)))]);
            }
            corners.extend(Some(positions).filter(|new| !corners.contains(new)));
        }
    }
    corners
}

/// As [`Problem::enclose_legs`], with the steppers at any of these `corners` too.
pub fn enclose_legs(
    problem: Problem,
    ranges: &[InjectionRange],
    corners: &[Positions],
) -> Option<Vec<Vec<LegExtremes>>> {
    let mut buses = problem.enclose_legs(ranges)?;
    let narrow = buses.clone();
    for positions in corners {
        let moved = problem.with_positions(positions).enclose_legs(ranges)?;
        let others = moved.iter().flatten().zip(narrow.iter().flatten());
        for (own, (moved, narrow)) in buses.iter_mut().flatten().zip(others) {
            for (at, kind) in Limit::ALL.into_iter().enumerate() {
                own.worst[at] =
                    kind.sign() * (kind.sign() * own.worst[at]).max(kind.sign() * moved.worst[at]);
                let shift = (moved.expected[at] - narrow.expected[at]).abs();
                own.width[at] = own.width[at].max(moved.width[at] + 2.0 * shift);
            }
        }
    }
    Some(buses)
}

/// Says so if a range is needless or too wide, or leaves out the committed position.
pub fn fault(history: &History, session: Session, faults: &Faults) -> Option<String> {
    let own = &history.sessions[&session];
    let steppers = history.case.network().steppers();
    steppers.into_iter().find_map(|(bus, stepper)| {
        let ([low, high], at) = (*own.position_ranges.get(&stepper.id)?, own.positions.get(&stepper.id)?);
        let span_s = faults.since_issue(session, DEADLINE.as_secs_f64());
        let fault = match () {
            _ if !(low..=high).contains(at) => "leaves out its committed position",
            _ if low < stepper.lowest.min(*at) || high > stepper.highest.max(*at) => "is wider than its own",
            _ if !faults.hit_devices(bus - history.tree.buses.start, span_s) => {
                "is needless, since nothing had failed"
            }
            _ => return None,
        };
        Some(format!("the range of device {} {fault}", stepper.id))
    })
}
