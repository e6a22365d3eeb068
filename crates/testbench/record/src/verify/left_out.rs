//! The devices that sessions left out. The proof took each to be at its fallback, so it really must have been.

use super::timeline::{History, SessionHistory};
use super::{Allowances, Breach, Promise};
use crate::Kind;
use feederwide_model::Session;
use std::collections::BTreeMap;

/// Allows for times that were rounded when written.
const ROUNDING_S: f64 = 1e-3;

/// For some devices, each time that they were told a setpoint (`true`) or fell back (`false`).
type Changes = BTreeMap<usize, Vec<(f64, bool)>>;

/// The first breach in each session, and the first fall-back that no fault explains.
pub fn check(history: &History, allowances: &Allowances) -> Vec<Breach> {
    let changes = changes_of_left_out(history);
    let in_sessions = history.sessions.iter().filter_map(|(&session, session_history)| {
        let (promise, detail) = check_session(history, session_history, &changes, allowances).err()?;
        Some(history.breach(promise, session, detail))
    });
    let unexplained = history.fallbacks.first().filter(|_| !allowances.faults).map(|&(time_s, device)| {
        let (device, _) = history.device(device);
        let detail = format!("device {device} fell back at {time_s:.3} s, although nothing had failed");
        history.breach(Promise::SafeFailure, Session(0), detail)
    });
    in_sessions.chain(unexplained).collect()
}

fn changes_of_left_out(history: &History) -> Changes {
    let sessions = || history.sessions.values();
    let mut changes: Changes = sessions()
        .flat_map(|session_history| &session_history.left_out)
        .map(|&device| (device, Vec::new()))
        .collect();
    let orders = sessions().flat_map(|session_history| &session_history.orders);
    let told = orders.filter_map(|order| Some((order.device, (order.time_s?, true))));
    let fell_back = history.fallbacks.iter().map(|&(time_s, device)| (device, (time_s, false)));
    for (device, change) in told.chain(fell_back) {
        changes.entry(device).and_modify(|changes| changes.push(change));
    }
    changes.values_mut().for_each(|changes| changes.sort_by(|a, b| a.0.total_cmp(&b.0)));
    changes
}

fn check_session(
    history: &History,
    session_history: &SessionHistory,
    changes: &Changes,
    allowances: &Allowances,
) -> Result<(), (Promise, String)> {
    let name = |device| history.device(device).0;
    if let Some(&device) = session_history.left_out.first().filter(|_| !allowances.faults) {
        return Err((
            Promise::Cost,
            format!("device {} was left out, although nothing had failed", name(device)),
        ));
    }
    if let Some(order) =
        session_history.orders.iter().find(|order| session_history.left_out.contains(&order.device))
    {
        return Err((
            Promise::Converged,
            format!("device {} was left out, yet has a setpoint", name(order.device)),
        ));
    }
    let mut applied_s = vec![f64::INFINITY; history.tree.buses.len()];
    for event in session_history.events.iter().filter(|event| event.kind == Kind::Apply) {
        applied_s[event.bus] = applied_s[event.bus].min(event.time_s);
    }
    for &device in &session_history.left_out {
        let (id, bus) = history.device(device);
        let due_s = history.neighbours(bus).map(|other| applied_s[other]).fold(applied_s[bus], f64::min);
        let by_s = due_s + allowances.clock_error_s + ROUNDING_S;
        let last = changes[&device].iter().rfind(|&&(time_s, _)| time_s <= by_s);
        if due_s.is_finite() && last.is_some_and(|&(_, is_setpoint)| is_setpoint) {
            let detail =
                format!("device {id} was left out, yet still held an older setpoint at {due_s:.3} s");
            return Err((Promise::Adjacent, detail));
        }
    }
    Ok(())
}
