//! An operator's cap: devices keep to it, and sessions are solved within it.

use super::timeline::SessionHistory;
use super::{Breach, Faults, History, Promise};
use crate::OrderedCap;
use feederwide_grid::Conditions;
use feederwide_model::Session;
use feederwide_model::tolerance::DEADLINE;
use std::ops::Range;

/// The first lapse in this tree with a second that no fault explains.
pub fn check(history: &History, order: &OrderedCap, faults: &Faults) -> Option<Breach> {
    order.lapses.iter().find_map(|(id, span_s)| {
        let index =
            history.case.network().device_index(*id).filter(|at| history.tree.devices.contains(at))?;
        let (_, bus) = history.device(index - history.tree.devices.start);
        let seconds = (0..).map(|nth| span_s.start + f64::from(nth));
        let at_s = seconds
            .take_while(|at_s| span_s.contains(at_s))
            .find(|&at_s| !faults.may_keep_order_from(bus, *id, at_s, order.due_s - order.given_s))?;
        let detail =
            format!("device {id} was not held to its cap at {at_s:.3} s, although nothing had failed");
        Some(history.breach(Promise::Order, Session(0), detail))
    })
}

/// Narrows each range that `session` had to be solved within. If its bus may have voted without the order, its setpoint decides.
pub fn pose(
    history: &History,
    session: Session,
    order: &OrderedCap,
    faults: &Faults,
    posed: &mut Conditions,
) {
    for told in &history.sessions[&session].orders {
        let index = history.tree.devices.start + told.device;
        let (device, range) = (&history.case.network().devices()[index].1, &mut posed.ranges[index]);
        let is_known = is_known(order, faults, session, history.device(told.device).1);
        if is_known.unwrap_or(order.allows(device, told.setpoint.p)) {
            (range.p_min, range.p_max) = (order.clamp(device, range.p_min), order.clamp(device, range.p_max));
        }
    }
}

/// Whether the cap keeps some device from its setpoint of this session, at a moment of `span_s`. A controller that has restarted
/// parks the device, whatever its setpoint, and the record has no fallback for that.
pub fn overrides(history: &History, own: &SessionHistory, order: &OrderedCap, span_s: &Range<f64>) -> bool {
    let devices = &history.case.network().devices()[history.tree.devices.clone()];
    let freed_s = order.end_s() + (order.due_s - order.given_s);
    let has_restarted = |device: usize, told_s: f64| {
        let mut own = history.changes.iter().filter(|&&(_, bus, _)| bus == history.device(device).1);
        own.any(|&(at_s, _, change)| change.is_start() && (told_s..span_s.end.min(freed_s)).contains(&at_s))
    };
    order.given_s < span_s.end
        && own.orders.iter().any(|told| {
            let device = &devices[told.device].1;
            (span_s.start < freed_s && !order.allows(device, told.setpoint.p))
                || (order.devices.contains(&device.id)
                    && told.time_s.is_some_and(|told_s| has_restarted(told.device, told_s)))
        })
}

/// Whether a cap that its bus may have known excludes the whole of a device's range, as with a load that must run.
pub fn shuts_out(history: &History, faults: &Faults, session: Session, device: usize) -> bool {
    let Some(order) = &faults.allowances.order else { return false };
    let (index, (_, bus)) = (history.tree.devices.start + device, history.device(device));
    let provisional = history.sessions[&session].provisional.iter().map(|bus| history.tree.buses.start + bus);
    let range = history.case.conditions_assuming(session, provisional).ranges[index];
    let nearest_mw = 0.0_f64.min(range.p_max).max(range.p_min);
    order.clamp(&history.case.network().devices()[index].1, nearest_mw) != nearest_mw
        && is_known(order, faults, session, bus) != Some(false)
}

/// Whether the cap is just reaching a device whose controller has restarted and applied nothing since. That does not know the
/// setpoint which it has found, and so cannot lower it.
pub fn parks_found_setpoint(history: &History, faults: &Faults, device: usize, time_s: f64) -> bool {
    let (id, bus) = history.device(device);
    let is_reaching =
        |order: &OrderedCap| order.devices.contains(&id) && (order.given_s..order.due_s).contains(&time_s);
    let started =
        history.changes.iter().rfind(|&&(at_s, at, change)| at == bus && at_s <= time_s && change.is_start());
    faults.allowances.order.as_ref().is_some_and(is_reaching)
        && started.is_some_and(|&(started_s, ..)| {
            let mut own = history.moves.iter().filter(|event| event.bus == bus);
            !own.any(|event| event.kind == crate::Kind::Apply && (started_s..time_s).contains(&event.time_s))
        })
}

/// Whether `bus` had the order as it voted in `session`, if that can be told.
fn is_known(order: &OrderedCap, faults: &Faults, session: Session, bus: usize) -> Option<bool> {
    let Range { start: issued_s, end: deadline_s } = faults.since_issue(session, DEADLINE.as_secs_f64());
    if deadline_s < order.given_s {
        return Some(false);
    }
    let is_over = order.end_s() + (order.due_s - order.given_s) <= issued_s;
    let is_throughout = order.due_s <= issued_s && deadline_s <= order.end_s();
    ((is_over || is_throughout) && !faults.hit_devices(bus, issued_s..deadline_s)).then_some(is_throughout)
}
