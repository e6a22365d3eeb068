//! No range is wider than the record can explain. The optimum keeps room for the ranges, so a wider one would excuse any cost.
//!
//! A bus knows a device's cap, curve and orders, unless a fault since its last setpoint can have cost it what it had saved.
//! Only the rating and the sun then bound the range. After a mere restart it cannot tell when the last setpoint ran out.
//!
//! Nor can it tell a sound disk from an old one by itself. It needs a survivor's word that no commit is missing, and before
//! the first commit the client's.

use super::applied::has_setpoint;
use super::timeline::SessionHistory;
use super::{Breach, Faults, History, Promise};
use crate::{AFTERMATH_S, FalseReading, Kind};
use feederwide_model::tolerance::{DEADLINE, DEVICE_MW, VOLTAGE_PU};
use feederwide_model::{
    BusId, ControlMode, Curve, Device, DeviceKind, DeviceRange, InjectionRange, Limit, Power, Session,
    Setpoint,
};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// A cap is read back in the steps of its register, which may be this share of the rating.
const STEP_SHARE: f64 = 0.01;

/// A bus may prove its curves for this many times the excess that it declares, so that its ranges can come to rest.
const EXCESS_FACTOR: f64 = 2.25;

/// The last setpoint that a device was given, and those that were committed for it afterwards.
#[derive(Clone, Default)]
struct Past {
    told_s: Option<f64>,
    setpoints: Vec<Setpoint>,
}

/// The first breach in each session.
pub fn check(history: &History, faults: &Faults, shown: &[FalseReading]) -> Vec<Breach> {
    let (mut pasts, mut breaches) = (vec![Past::default(); history.tree.devices.len()], Vec::new());
    for (&session, own) in &history.sessions {
        if !own.ranges.is_empty()
            && let Some(device) = too_wide(history, faults, shown, session, own, &pasts)
        {
            let detail = format!(
                "the range of device {} is wider than what it may be doing",
                history.device(device).0
            );
            breaches.push(history.breach(Promise::Cost, session, detail));
        }
        for order in &own.orders {
            if order.time_s.is_some() {
                pasts[order.device] = Past { told_s: order.time_s, setpoints: Vec::new() };
            }
            pasts[order.device].setpoints.push(order.setpoint);
        }
    }
    breaches
}

fn too_wide(
    history: &History,
    faults: &Faults,
    shown: &[FalseReading],
    session: Session,
    own: &SessionHistory,
    pasts: &[Past],
) -> Option<usize> {
    let (tree, span_s) = (history.tree, faults.since_issue(session, DEADLINE.as_secs_f64()));
    let conditions =
        history.case.conditions_assuming(session, own.provisional.iter().map(|bus| tree.buses.start + bus));
    let commanded = BTreeSet::from_iter(own.orders.iter().map(|order| history.device(order.device).1));
    let changes = history.changes.iter().filter(|&&(time_s, ..)| time_s <= span_s.end);
    let changed_s = BTreeMap::from_iter(changes.map(|&(time_s, bus, _)| (bus, time_s)));
    let is_explained = |at: usize, claimed: &crate::RecordedRange| {
        let (device, forecast) = (
            &history.case.network().devices()[tree.devices.start + at].1,
            conditions.ranges[tree.devices.start + at],
        );
        let (bus, past) = (history.device(at).1, &pasts[at]);
        let since_s = past.told_s.unwrap_or(faults.since_issue(Session(1), 0.0).start);
        let has_started = changed_s.get(&bus) >= Some(&since_s);
        let may_have_booted = has_started || faults.hit_host(bus, since_s..span_s.end);
        let lacks_word = past.setpoints.is_empty()
            && (faults.may_garble_first_session()
                || ((may_have_booted || faults.hide(bus, device.id, since_s..since_s))
                    && (faults.has_long_timer(device) || missed_first_commit(history, session))));
        let may_be_unsure = lacks_word
            || (has_started && lacks_survivor(history, bus, since_s..span_s.end))
            || faults.may_have_forgotten(bus, since_s..span_s.end);
        let mut possible = if may_be_unsure {
            anything(device, forecast)
        } else {
            // A setpoint may linger for long only behind buffers, and `left_out` sees that those are needed.
            let has_buffers = !history.neighbours(bus).chain([bus]).any(|bus| commanded.contains(&bus));
            let lately_s = span_s.start - AFTERMATH_S;
            // A bus that has not seen it end must allow for a host that is cut off, and keeps it up.
            let long_ago_s = lately_s - faults.longest_hold_s().unwrap_or(f64::INFINITY);
            let held_at = |at_s| since_s > at_s || has_setpoint(history, at, at_s);
            let may_hold = held_at(lately_s)
                || (has_buffers && held_at(long_ago_s))
                || (has_started && changed_s[&bus] > long_ago_s);
            let is_uncapped = super::orders::hand_back(history, faults, at, since_s..span_s.end);
            let device = &Device { fallback_mw: device.fallback_mw.filter(|_| !is_uncapped), ..*device };
            let mut known = past.known(device, forecast, span_s.end, may_hold);
            known.extend(answers_to_excesses(own, history.bus_id(bus), device));
            known
        };
        let shown = shown.iter().filter(|it| it.device == device.id && it.at_s <= span_s.end);
        possible.extend(shown.clone().map(|it| believed(device, forecast, it.mw)));
        // A range has one offset of the reactive power that the meter has shown, from that of any fixed power factor.
        let offsets = shown.map(|it| it.mvar - device.q_per_p.unwrap_or(0.0) * it.mw).filter(|&q| q != 0.0);
        let offset = |q| possible.iter().map(move |at| Power { q: at.q + q, ..*at });
        possible.extend(Vec::from_iter(offsets.flat_map(offset)));
        is_within(&judged_points(claimed.of(device)), &possible, DEVICE_MW + STEP_SHARE * device.s_max_mva)
    };
    own.ranges.iter().find(|&(&at, claimed)| !is_explained(at, claimed)).map(|(&at, _)| at)
}

/// Whether the client's first session has passed without a commit, so that a bus which has started since has not heard of it.
fn missed_first_commit(history: &History, session: Session) -> bool {
    session > Session(1) && !history.moves.iter().any(|event| event.session == Session(1))
}

/// Whether, since `bus` last released or since this time began, its whole tree has restarted or a session has stayed in doubt there.
fn lacks_survivor(history: &History, bus: usize, span_s: Range<f64>) -> bool {
    let mut moves = history.moves.iter().filter(|event| event.bus == bus && span_s.contains(&event.time_s));
    let released = moves
        .rfind(|event| event.kind == Kind::Release && event.time_s < span_s.end - DEADLINE.as_secs_f64());
    let span_s = released.map_or(span_s.start, |event| event.time_s)..span_s.end;
    let changes =
        history.changes.iter().filter(|(time_s, _, change)| span_s.contains(time_s) && !change.is_of_pause());
    let restarted = BTreeSet::from_iter(changes.map(|&(_, at, _)| at));
    let mut events = history.sessions.values().flat_map(|own| &own.events);
    restarted.contains(&bus)
        && (restarted.len() == history.tree.buses.len()
            || events.any(|event| {
                (event.bus, event.kind) == (bus, Kind::InDoubt) && span_s.contains(&event.time_s)
            }))
}

/// All its corners, unless its step to a held setpoint has both powers. A cap may leave that reactive power without the real,
/// so the shape of a range then counts it twice at the far corners. Each of the two is judged alone.
fn judged_points(range: InjectionRange) -> Vec<Power> {
    let Power { p, q } = range.to_held;
    if p == 0.0 || q == range.q_per_p * p {
        return range.corners().into();
    }
    let real_step = InjectionRange { to_held: Power { p, q: range.q_per_p * p }, ..range };
    real_step.corners().into_iter().chain([range.held()]).collect()
}

/// What the fallback curve of a device gives at the voltages that its `bus` has declared.
fn answers_to_excesses(own: &SessionHistory, bus: BusId, device: &Device) -> impl Iterator<Item = Power> {
    let excesses_pu = [Limit::VoltageLow, Limit::VoltageHigh].map(|limit| {
        let declared =
            own.exposed.iter().chain(&own.exceeded).filter(|one| (one.bus, one.limit) == (bus, limit));
        EXCESS_FACTOR * VOLTAGE_PU * declared.map(|one| f64::from(one.tolerances())).fold(0.0, f64::max)
    });
    Curve::fallback_beyond(excesses_pu, device)
        .into_iter()
        .filter(|_| device.has_curve())
        .map(|q| Power { p: 0.0, q })
}

/// What a device may do, if its meter is right to show `mw`. An inverter above its cap may give all its sun.
fn believed(device: &Device, forecast: DeviceRange, mw: f64) -> Power {
    let p = match device.kind {
        DeviceKind::Solar if device.fallback_mw.is_some_and(|cap_mw| mw > cap_mw) => forecast.p_ref,
        DeviceKind::Solar => 0.0,
        DeviceKind::Battery | DeviceKind::Flex | DeviceKind::Connection => mw,
    };
    Power { p, q: device.q_per_p.unwrap_or(0.0) * p }
}

fn anything(device: &Device, forecast: DeviceRange) -> Vec<Power> {
    let rating = device.s_max_mva;
    let [least, most] = match device.kind {
        DeviceKind::Solar => [0.0, forecast.p_ref],
        DeviceKind::Battery | DeviceKind::Flex | DeviceKind::Connection => [-rating, rating],
    };
    vec![Power { p: least, q: -rating }, Power { p: most, q: rating }]
}

impl Past {
    /// The extremes of what the device may do `at_s`, for all that its controller knows.
    fn known(&self, device: &Device, forecast: DeviceRange, at_s: f64, may_hold: bool) -> Vec<Power> {
        let is_fresh =
            self.told_s.is_some_and(|told_s| at_s < told_s + InjectionRange::CAP_LIFETIME.as_secs_f64());
        let mut released =
            InjectionRange::without_setpoint(device, forecast, device.fallback_mw.filter(|_| is_fresh));
        if device.has_curve() && self.told_s.is_none() {
            released = released.with_any_curve(device);
        }
        let held = self.setpoints.iter().filter(|_| may_hold);
        let held = held.flat_map(|told| told.curve().0.map(|corner| Power { p: told.told_p(), q: corner.q }));
        let may_shed = may_hold && (device.kind, device.control) == (DeviceKind::Battery, ControlMode::Curve);
        held.chain(may_shed.then(|| Power { p: device.most_p(), q: released.q_per_p * device.most_p() }))
            .chain(released.corners())
            .collect()
    }
}

/// Whether all the `claimed` powers are within `slack` of the box around the `possible` ones.
fn is_within(claimed: &[Power], possible: &[Power], slack: f64) -> bool {
    let ways: [fn(&Power) -> f64; 4] = [|at| at.p, |at| -at.p, |at| at.q, |at| -at.q];
    ways.into_iter().all(|way| {
        let [claimed, possible] = [claimed, possible].map(|all| all.iter().map(way).fold(0.0, f64::max));
        claimed <= possible + slack
    })
}
