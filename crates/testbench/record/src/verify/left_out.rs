//! The devices that sessions left out. The proof took each to be at its fallback, so it really must have been.

use super::timeline::{Order, SessionHistory};
use super::{Allowances, Breach, Change, Event, Faults, History, NEVER, Promise, ROUNDING_S};
use crate::Kind;
use feederwide_model::Session;
use feederwide_model::tolerance::DEADLINE;
use std::collections::BTreeMap;
use std::ops::Range;

/// A bus learns within this time that a device has taken its release.
const CONFIRMED_WITHIN_S: f64 = 1.0;

/// Neighbours wait 50 s for a lost device. It takes them some seconds to learn that this will do.
const SHORT_WAIT_S: f64 = 40.0;

/// For some devices, each time that they were told a setpoint (`true`) or fell back (`false`).
type Changes = BTreeMap<usize, Vec<(f64, bool)>>;

/// The first breach in each session, and the first fall-back that no fault explains.
pub fn check(history: &History, allowances: &Allowances, faults: &Faults) -> Vec<Breach> {
    let changes = changes_of_left_out(history);
    let in_sessions = history.sessions.keys().filter_map(|&session| {
        let (promise, detail) = check_session(history, session, &changes, allowances, faults).err()?;
        Some(history.breach(promise, session, detail))
    });
    let is_explained = |&&(time_s, device): &&(f64, usize)| {
        faults.hit_devices(history.device(device).1, time_s..time_s)
            || super::orders::hand_back(history, faults, device, time_s..time_s)
            || super::orders::parks_found_setpoint(history, faults, device, time_s)
            || released_for(history, faults, device, time_s)
                .any(|session| may_leave_out(history, faults, session, device))
    };
    let unexplained = history.fallbacks.iter().find(|row| !is_explained(row)).map(|&(time_s, device)| {
        let (device, _) = history.device(device);
        let detail = format!("device {device} fell back at {time_s:.3} s, although nothing had failed");
        history.breach(Promise::SafeFailure, Session(0), detail)
    });
    in_sessions
        .chain(unexplained)
        .chain(super::widths::check(history, faults, &allowances.false_readings))
        .collect()
}

/// A fault has hidden the device, or another that lingers at an adjacent bus. Or an order leaves it no setpoint.
fn may_leave_out(history: &History, faults: &Faults, session: Session, device: usize) -> bool {
    let (bus, span_s) = (history.device(device).1, faults.since_issue(session, DEADLINE.as_secs_f64()));
    let is_hit = |bus| faults.hit_devices(bus, span_s.clone());
    let needs_buffer = |other| {
        is_hit(other)
            && may_linger(history, session, other, &span_s)
            && (faults.hit_host(bus, span_s.clone()) || !is_waited_out(history, faults, session, other))
    };
    is_hit(bus)
        || history.neighbours(bus).any(needs_buffer)
        || super::orders::shuts_out(history, faults, session, device)
}

/// Whether the controller of `bus` knew, when `session` was issued, that its neighbours could wait for its lost devices.
/// It did if it has released soon afterwards with no news, or has had none for longer than any setpoint lasts.
fn is_waited_out(history: &History, faults: &Faults, session: Session, bus: usize) -> bool {
    let Range { start: issued_s, end: due_s } = faults.since_issue(session, DEADLINE.as_secs_f64());
    let has_no_news = |span_s: Range<f64>| {
        !faults.may_unsettle(bus, &span_s)
            && !history.changes.iter().any(|(time_s, at, _)| *at == bus && span_s.contains(time_s))
    };
    let released_s = history.first_where(session, |event| event.kind == Kind::Release)[bus];
    (released_s < issued_s + SHORT_WAIT_S && has_no_news(issued_s..released_s))
        || faults.longest_hold_s().is_some_and(|hold_s| has_no_news(issued_s - hold_s..due_s))
}

/// Whether `session` leaves out a device of `bus` that its controller cannot know to have dropped its setpoint. One that has
/// released for an earlier session without the device knows that.
fn may_linger(history: &History, session: Session, bus: usize, span_s: &Range<f64>) -> bool {
    let started = history.changes.iter().rfind(|&&(time_s, at, _)| at == bus && time_s <= span_s.end);
    let released = history.moves.iter().rfind(|event| event.bus == bus && event.time_s < span_s.start);
    let released = released.filter(|event| started.is_none_or(|&(time_s, ..)| time_s < event.time_s));
    let is_left_out = |session, device| history.sessions[&session].left_out.contains(&device);
    let mut devices = history.case.network().devices_at(history.tree.buses.start + bus);
    devices.any(|device| {
        let device = device - history.tree.devices.start;
        is_left_out(session, device) && !released.is_some_and(|event| is_left_out(event.session, device))
    })
}

/// If a fallback is the device's release, the session that has left it out since, or that did so just before
/// with no move of this bus. A release is put on record once the devices have confirmed it, so it may be the bus's next move.
fn released_for(
    history: &History,
    faults: &Faults,
    device: usize,
    time_s: f64,
) -> impl Iterator<Item = Session> {
    let bus = history.device(device).1;
    let mut moves = history.moves.iter().filter(move |event| event.bus == bus);
    // The order to overwrite stands for a release too, since a device may yet be released in the plain way.
    let last = moves
        .clone()
        .rfind(|event| event.time_s <= time_s && !(event.is_in_place && event.kind == Kind::Apply));
    let was_decided = |next: &&Event| {
        history.sessions[&next.session]
            .events
            .iter()
            .all(|event| event.kind != Kind::Decide || event.time_s <= time_s)
    };
    let around = last.into_iter().chain(moves.find(|event| event.time_s > time_s).filter(was_decided));
    // A bus that is stopped for a change of its site releases again, for the commit that it has applied. Unlike a lost
    // lease, a reload starts the next controller at once.
    let is_reload = |&&(at_s, at, change): &&(f64, usize, Change)| {
        at == bus
            && change == Change::LeaseEnded
            && at_s <= time_s
            && history.changes.iter().any(|&(then_s, at, next)| {
                (then_s, at) == (at_s, bus) && matches!(next, Change::Restarted | Change::StartedOn(_))
            })
    };
    let reloaded_s = history.changes.iter().rfind(is_reload).map_or(-NEVER, |&(at_s, ..)| at_s);
    let releases = around.filter(|event| event.kind == Kind::Release).copied();
    releases.chain(unlogged_release(history, faults, bus, time_s)).filter_map(move |release| {
        let since_s = if release.time_s > reloaded_s { reloaded_s } else { -NEVER };
        // A setpoint that arrives after the decision finds the release on record as a fallback already.
        let is_told_before = |session| {
            let decided_s = history.first_where(session, |event| event.kind == Kind::Decide);
            let decided_s = decided_s.into_iter().fold(NEVER, f64::min);
            let mut orders =
                history.sessions.range(release.session..=session).flat_map(|(_, own)| &own.orders);
            let is_between = |told_s| (since_s..=decided_s).contains(&told_s);
            orders.any(|order| order.device == device && order.time_s.is_some_and(is_between))
        };
        let has_moved =
            |session| history.moves.iter().any(|event| event.bus == bus && event.session == session);
        let leaves_out = |&(_, own): &(&Session, &SessionHistory)| own.left_out.contains(&device);
        let next = history.sessions.range(release.session..).find(leaves_out);
        let untold = next.filter(|&(&session, _)| !is_told_before(session));
        let before = history.sessions.range(..release.session).rev();
        let mut missed = before.take_while(|&(&session, _)| !has_moved(session));
        untold.or_else(|| missed.find(leaves_out)).map(|(&session, _)| session)
    })
}

/// The release for the newest commit, if `bus` owed that at `time_s`, and was stopped before it could put it on record. That
/// is at once, unless a fault at its devices or next door kept it from confirming.
fn unlogged_release(history: &History, faults: &Faults, bus: usize, time_s: f64) -> Option<Event> {
    let &(stopped_s, _, change) =
        history.changes.iter().find(|&&(at_s, at, _)| at == bus && at_s >= time_s)?;
    let mut events = history.sessions.values().flat_map(|own| &own.events);
    let commit = events.rfind(|event| event.kind == Kind::Decide && event.time_s <= time_s)?;
    let has_moved =
        |event: &Event| event.bus == bus && event.session >= commit.session && event.time_s <= stopped_s;
    let confirming_s = time_s..time_s + CONFIRMED_WITHIN_S;
    let is_cut_short = (change == Change::Killed && stopped_s <= confirming_s.end)
        || faults.hit_devices(bus, confirming_s.clone())
        || (time_s - commit.time_s <= CONFIRMED_WITHIN_S
            && history.neighbours(bus).any(|other| faults.hit_host(other, confirming_s.clone())));
    (is_cut_short && !history.moves.iter().any(has_moved)).then_some(Event {
        time_s,
        bus,
        kind: Kind::Release,
        ..*commit
    })
}

fn changes_of_left_out(history: &History) -> Changes {
    let sessions = || history.sessions.values();
    let left_out = sessions().flat_map(|own| &own.left_out);
    let mut changes: Changes = left_out.map(|&device| (device, Vec::new())).collect();
    let orders = sessions().flat_map(|own| &own.orders);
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
    session: Session,
    changes: &Changes,
    allowances: &Allowances,
    faults: &Faults,
) -> Result<(), (Promise, String)> {
    let own = &history.sessions[&session];
    let breach =
        |promise, device, what: &str| Err((promise, format!("device {} {what}", history.device(device).0)));
    if let Some(&device) =
        own.left_out.iter().find(|&&device| !may_leave_out(history, faults, session, device))
    {
        return breach(Promise::Cost, device, "was left out, although nothing had failed");
    }
    if let Some(order) = own.orders.iter().find(|order| own.left_out.contains(&order.device)) {
        return breach(Promise::Converged, order.device, "was left out, yet has a setpoint");
    }
    // The other devices of its own bus may change in place before it.
    let [applied_s, finished_s] = [true, false].map(|counts_in_place| {
        history.first_where(session, |event| {
            event.kind == Kind::Apply && (counts_in_place || !event.is_in_place)
        })
    });
    let due_s = |device| {
        let (_, bus) = history.device(device);
        history.neighbours(bus).map(|other| applied_s[other]).fold(finished_s[bus], f64::min)
    };
    let error_s = allowances.clock_error_s + ROUNDING_S;
    for &device in &own.left_out {
        let due_s = due_s(device);
        let last = changes[&device].iter().rfind(|&&(time_s, _)| time_s <= due_s + error_s);
        if due_s.is_finite() && last.is_some_and(|&(_, is_setpoint)| is_setpoint) {
            let what = format!("was left out, yet still held an older setpoint at {due_s:.3} s");
            return breach(Promise::Adjacent, device, &what);
        }
    }
    // A device that is lost before the commit shows by its falling back how long it held the former session. Any other may have had a bridge.
    let decisions = own.events.iter().filter(|event| matches!(event.kind, Kind::Decide | Kind::Release));
    let decided_s = decisions.map(|event| event.time_s).fold(NEVER, f64::min);
    for &(time_s, device) in &history.fallbacks {
        let (id, bus) = history.device(device);
        let was_lost = || [decided_s - error_s, time_s].iter().all(|&at_s| faults.hide(bus, id, at_s..at_s));
        let is_told =
            |order: &Order| order.device == device && order.time_s.is_some_and(|told_s| told_s <= time_s);
        let mut since = history.sessions.range(session..).flat_map(|(_, later)| &later.orders);
        if due_s(device) + error_s < time_s && was_lost() && !since.any(is_told) {
            let what = format!("still held an older setpoint at {:.3} s", due_s(device));
            return breach(Promise::Adjacent, device, &what);
        }
    }
    Ok(())
}
