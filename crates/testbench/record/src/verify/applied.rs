//! What the plant went through once its devices had reached their setpoints. It has its own model of them, so this finds
//! what a check of the committed numbers cannot: a device that does something else than the proof assumes.

use super::timeline::SessionHistory;
use super::{Allowances, Breach, History, Promise};
use crate::{ExcursionRow, Kind};
use feederwide_model::{Limit, tolerance};
use std::ops::Range;

/// Curves have settled this long after an order, or a stepper's move.
const SETTLING_S: f64 = 60.0;

/// The first excursion in each session that the proof should have ruled out.
pub fn check(history: &History, allowances: &Allowances) -> Vec<Breach> {
    let sessions =
        history.sessions.iter().filter(|(_, own)| !allowances.disturbed && is_proved_as_it_was(own));
    let breaches = sessions.filter_map(|(&session, own)| {
        let ExcursionRow { duration_s, voltage_pu, current_share, .. } = own
            .excursions
            .iter()
            .find(|row| !is_declared(own, row) && is_with_all_obeying(history, allowances, own, row))?;
        let detail = format!(
            "with every device at its setpoint, the plant was beyond its limits for {duration_s:.0} s, \
             by {voltage_pu:.4} pu and {:.1}% of a rating",
            100.0 * current_share
        );
        Some(history.breach(Promise::Converged, session, detail))
    });
    breaches.collect()
}

/// Whether the session was applied, and proved to keep every limit under its real forecast.
/// Its votes' word on the devices' caps is no excuse: the plant has its own.
fn is_proved_as_it_was(own: &SessionHistory) -> bool {
    own.events.iter().any(|event| event.kind == Kind::Apply)
        && own.provisional.is_empty()
        && own.exceeded.is_empty()
}

/// Whether the session declared at least that much exposure to left-out devices, at the very buses.
fn is_declared(own: &SessionHistory, row: &ExcursionRow) -> bool {
    let covers = |is_current: bool, tolerances: f64| {
        let of_kind = own.exposed.iter().filter(|one| (one.limit == Limit::Current) == is_current);
        let there = of_kind.filter(|one| Some(one.bus) == row.buses[usize::from(is_current)]);
        tolerances <= 1.0 + f64::from(there.map(|one| one.tolerances()).max().unwrap_or(0))
    };
    covers(false, row.voltage_pu / tolerance::VOLTAGE_PU)
        && covers(true, row.current_share / tolerance::CURRENT_SHARE)
}

/// Whether the excursion lasted into a time when all had obeyed. What fails only afterwards does not excuse it.
fn is_with_all_obeying(
    history: &History,
    allowances: &Allowances,
    own: &SessionHistory,
    row: &ExcursionRow,
) -> bool {
    let span_s = row.start_s..row.start_s + row.duration_s;
    let fallbacks_s = history.fallbacks.iter().map(|&(time_s, _)| time_s);
    let upsets_s = fallbacks_s.chain(allowances.orders().map(|order| order.given_s));
    let mut ends_s =
        upsets_s.filter(|&time_s| span_s.start < time_s && time_s < span_s.end).chain([span_s.end]);
    ends_s.any(|end_s| {
        let lately_s = span_s.start.max(end_s - SETTLING_S)..end_s;
        // A curve has followed the voltage under a cap, and must settle after its lifting as after any order.
        let has_curves = own.orders.iter().any(|order| order.setpoint.slope > 0.0);
        let capped_s = if has_curves { end_s - SETTLING_S..end_s } else { lately_s.clone() };
        !allowances.orders().any(|order| super::orders::overrides(history, own, order, &capped_s))
            && devices_obey(history, own, lately_s)
            && steppers_obey(history, own, end_s)
    })
}

/// Whether each device that was not left out had its setpoint throughout this time, and each that was assumed had none.
fn devices_obey(history: &History, own: &SessionHistory, span_s: Range<f64>) -> bool {
    let mut told_s = vec![None; history.tree.devices.len()];
    for order in own.orders.iter().filter(|order| order.time_s.is_some_and(|time_s| time_s <= span_s.start)) {
        told_s[order.device] = order.time_s;
    }
    let is_lost = |&(time_s, device): &(f64, usize)| {
        told_s[device].is_some_and(|told_s| (told_s..span_s.end).contains(&time_s))
    };
    let keeps_limits = |device| {
        let one = own.allotments.get(&device).filter(|one| !one.is_assumed);
        one.is_some_and(|one| {
            super::envelopes::kept(history, device, span_s.clone()).all(|row| one.span().contains(row.limits))
        })
    };
    (0..told_s.len())
        .all(|device| told_s[device].is_some() || own.left_out.contains(&device) || keeps_limits(device))
        && !history.fallbacks.iter().any(is_lost)
        && !own
            .ranges
            .iter()
            .any(|(&device, range)| range.is_assumed && has_setpoint(history, device, span_s.start))
}

pub fn has_setpoint(history: &History, device: usize, at_s: f64) -> bool {
    let orders = history.sessions.values().flat_map(|own| &own.orders).filter(|order| order.device == device);
    let told_s = orders.filter_map(|order| order.time_s.filter(|&time_s| time_s <= at_s)).reduce(f64::max);
    told_s.is_some_and(|told_s| {
        !history.fallbacks.iter().any(|&(time_s, own)| own == device && (told_s..=at_s).contains(&time_s))
    })
}

/// Whether each stepper had long been in a position that is proved, by `end_s`.
fn steppers_obey(history: &History, own: &SessionHistory, end_s: f64) -> bool {
    history.case.network().steppers().all(|(_, stepper)| {
        let steps = history.steps.iter().filter(|step| step.device == stepper.id);
        let last =
            steps.filter_map(|step| Some((step.time_s.filter(|&time_s| time_s < end_s)?, step.position)));
        let (since_s, position) =
            last.max_by(|a, b| a.0.total_cmp(&b.0)).unwrap_or((f64::NEG_INFINITY, stepper.position));
        let proved = own
            .position_ranges
            .get(&stepper.id)
            .copied()
            .or(own.positions.get(&stepper.id).map(|&at| [at; 2]));
        proved.is_none_or(|[low, high]| (low..=high).contains(&position) && since_s + SETTLING_S < end_s)
    })
}
