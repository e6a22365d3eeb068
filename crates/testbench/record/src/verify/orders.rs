//! An operator's cap: devices keep to it, and sessions are solved within it.

use super::timeline::SessionHistory;
use super::{Breach, Faults, History, Promise};
use crate::{AFTERMATH_S, Harm, OrderedCap};
use feederwide_grid::Conditions;
use feederwide_model::Session;
use feederwide_model::tolerance::DEADLINE;
use std::ops::Range;

/// A host without the lease finds within this time that a device's timer has run out, and parks it.
const NOTICED_WITHIN_S: f64 = 10.0;

/// The first lapse in this tree with a second that no fault explains.
pub fn check(history: &History, order: &OrderedCap, faults: &Faults) -> Option<Breach> {
    order.lapses.iter().find_map(|(id, span_s)| {
        let index =
            history.case.network().device_index(*id).filter(|at| history.tree.devices.contains(at))?;
        let (_, bus) = history.device(index - history.tree.devices.start);
        let is_brief = span_s.end - span_s.start <= NOTICED_WITHIN_S;
        let least =
            if is_brief || order.needs_lease_for.contains(id) { Harm::Traffic } else { Harm::Absence };
        // Without the lease a host hands nothing back, and cannot tell the parking of an order that has ended from another host's.
        let needs_lease = |other: &OrderedCap| {
            let from_s = if other.hands_back { other.given_s } else { other.kept_until_s() };
            (other.hands_back || other != order)
                && other.devices.contains(id)
                && from_s <= span_s.end
                && span_s.start < other.freed_s() + AFTERMATH_S
        };
        let waits_for_lease = least == Harm::Traffic && faults.allowances.orders().any(needs_lease);
        let may_lack = |at_s: f64| {
            faults.hide(bus, *id, at_s - (order.due_s - order.given_s)..at_s)
                || faults.harm_drivers(bus, least, at_s)
                || (waits_for_lease && faults.may_keep_lease_from(bus, at_s))
        };
        let keeps_it = order.kept_by.contains(id) && !seconds(order.due_s..span_s.start).all(may_lack);
        let is_explained = |&at_s: &f64| match keeps_it {
            true => {
                may_lack(at_s)
                    && seconds(order.due_s..at_s).any(|at_s| faults.harm_drivers(bus, Harm::Memory, at_s))
            }
            false => may_lack(at_s),
        };
        let at_s = seconds(span_s.clone()).find(|at_s| !is_explained(at_s))?;
        let what = if order.hands_back { "handed back" } else { "held to its cap" };
        let detail = format!("device {id} was not {what} at {at_s:.3} s, which no fault explains");
        Some(history.breach(Promise::Order, Session(0), detail))
    })
}

fn seconds(span_s: Range<f64>) -> impl Iterator<Item = f64> {
    (0..).map(move |nth| span_s.start + f64::from(nth)).take_while(move |&at_s| at_s < span_s.end)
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
    let freed_s = order.freed_s();
    let has_restarted = |device: usize, told_s: f64| {
        let mut own = history.changes.iter().filter(|&&(_, bus, _)| bus == history.device(device).1);
        own.any(|&(at_s, _, change)| change.is_start() && (told_s..span_s.end.min(freed_s)).contains(&at_s))
    };
    order.given_s < span_s.end
        && own.orders.iter().any(|told| {
            let device = &devices[told.device].1;
            let is_barred = order.hands_back && order.devices.contains(&device.id);
            (span_s.start < freed_s && (is_barred || !order.allows(device, told.setpoint.p)))
                || (order.devices.contains(&device.id)
                    && told.time_s.is_some_and(|told_s| has_restarted(told.device, told_s)))
        })
}

/// Whether an order that its bus may have known hands a device back, or excludes its whole range, as with a load that must run.
pub fn shuts_out(history: &History, faults: &Faults, session: Session, device: usize) -> bool {
    let (index, (_, bus)) = (history.tree.devices.start + device, history.device(device));
    let provisional = history.sessions[&session].provisional.iter().map(|bus| history.tree.buses.start + bus);
    let range = history.case.conditions_assuming(session, provisional).ranges[index];
    let nearest_mw = 0.0_f64.min(range.p_max).max(range.p_min);
    let device = &history.case.network().devices()[index].1;
    faults.allowances.orders().filter(|order| order.devices.contains(&device.id)).any(|order| {
        (order.hands_back || order.clamp(device, nearest_mw) != nearest_mw)
            && is_known(order, faults, session, bus) != Some(false)
    })
}

/// Whether an order has handed the device back at some moment of this time.
pub fn hand_back(history: &History, faults: &Faults, device: usize, span_s: Range<f64>) -> bool {
    faults.allowances.orders().any(|order| {
        order.hands_back
            && order.devices.contains(&history.device(device).0)
            && order.given_s <= span_s.end
            && span_s.start < order.freed_s()
    })
}

/// Whether the cap is just reaching a device whose controller has restarted and applied nothing since. That does not know the
/// setpoint which it has found, and so cannot lower it.
pub fn parks_found_setpoint(history: &History, faults: &Faults, device: usize, time_s: f64) -> bool {
    let (id, bus) = history.device(device);
    let is_reaching =
        |order: &OrderedCap| order.devices.contains(&id) && (order.given_s..order.due_s).contains(&time_s);
    let started =
        history.changes.iter().rfind(|&&(at_s, at, change)| at == bus && at_s <= time_s && change.is_start());
    faults.allowances.orders().any(is_reaching)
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
    let is_over = order.freed_s() <= issued_s;
    let is_throughout = order.due_s <= issued_s && deadline_s <= order.kept_until_s();
    ((is_over || is_throughout) && !faults.hit_devices(bus, issued_s..deadline_s)).then_some(is_throughout)
}
