//! The steps that regulators and capacitors took. Each must bring one nearer to a position that its bus is applying.

use super::{Allowances, Breach, Event, Faults, History, Promise, ROUNDING_S};
use crate::{Kind, PositionRow};
use feederwide_model::tolerance::DEADLINE;
use feederwide_model::{Session, Stepper};

/// The first breach of each stepper.
pub fn check(history: &History, allowances: &Allowances, faults: &Faults) -> Vec<Breach> {
    let steppers = history.case.network().steppers().filter(|(bus, _)| history.tree.buses.contains(bus));
    let breach = |(bus, stepper): (usize, Stepper)| {
        let (promise, session, what) =
            follow(history, bus - history.tree.buses.start, stepper, allowances, faults).err()?;
        Some(history.breach(promise, session, format!("device {} {what}", stepper.id)))
    };
    steppers.filter_map(breach).collect()
}

/// Goes through the sessions in order, as a stepper must.
fn follow(
    history: &History,
    bus: usize,
    stepper: Stepper,
    allowances: &Allowances,
    faults: &Faults,
) -> Result<(), (Promise, Session, String)> {
    let slack_s = allowances.clock_error_s + ROUNDING_S;
    let applications = || history.moves.iter().filter(|event| event.kind == Kind::Apply);
    let is_near = |other: usize| other == bus || history.neighbours(bus).any(|near| near == other);
    let mut steps: Vec<_> = (history.steps.iter().filter(|row| row.device == stepper.id)).collect();
    steps.sort_by(|a, b| a.time_s.partial_cmp(&b.time_s).expect("times are finite"));
    let (mut steps, mut at) = (steps.into_iter().peekable(), stepper.position);
    for (&session, own) in &history.sessions {
        let committed = own.positions.get(&stepper.id).copied();
        let breach = |promise, what: &str| Err((promise, session, what.to_owned()));
        if committed.is_none() && applications().any(|event| event.session == session) {
            return breach(Promise::Converged, "has no committed position in the record");
        }
        while let Some(&PositionRow { time_s: Some(time_s), position, .. }) =
            steps.next_if(|row| row.session == session)
        {
            let by = |offset_s: f64| applications().filter(move |event| event.time_s <= time_s + offset_s);
            let Some(goal) =
                committed.filter(|_| by(slack_s).any(|event| (event.bus, event.session) == (bus, session)))
            else {
                return breach(Promise::Converged, "moved before its bus applied the session");
            };
            if by(-slack_s).any(|event| event.session > session && is_near(event.bus)) {
                let what = "moved after its bus or a neighbour had applied a newer session";
                return breach(Promise::Adjacent, what);
            }
            let from = std::mem::replace(&mut at, position);
            if from.abs_diff(position) != 1 || goal.abs_diff(position) > goal.abs_diff(from) {
                let what = format!("moved from {from} to {position}, which is no step towards {goal}");
                return breach(Promise::Recovery, &what);
            }
        }
        let had_time = allowances.period_s >= DEADLINE.as_secs_f64();
        let is_excused = || {
            let span_s = faults.since_issue(session, DEADLINE.as_secs_f64());
            let is_in_time = |event: &Event| {
                (event.bus, event.kind, event.is_in_place) == (bus, Kind::Apply, false)
                    && event.time_s <= span_s.end
            };
            let is_late = !own.events.iter().any(is_in_time);
            (is_late && faults.hit_tree(span_s))
                || faults.hit_devices(bus, faults.since_issue(session, allowances.period_s))
        };
        if let Some(goal) = committed.filter(|&goal| goal != at && had_time && !is_excused()) {
            return breach(Promise::Converged, &format!("stayed at {at}, although the proof is for {goal}"));
        }
    }
    let stray = steps.next();
    stray.map_or(Ok(()), |row| Err((Promise::Recovery, row.session, "moved for an older session".into())))
}
