//! Replaying which session each bus applies, and what its devices were told meanwhile.

use super::{Allowances, Breach, Change, Event, History, NEVER, Promise};
use crate::Kind;
use feederwide_model::Session;
use std::iter::zip;

/// A device may hear of an order this much before or after its bus recorded giving it.
const ORDER_SLACK_S: f64 = 1e-3;

/// A holder that wakes with its clocks believes in its lease for this long at most.
const LEASE_S: f64 = 5.0;

/// The first breach of each check, and the longest time for which a bus applied nothing.
pub fn check(history: &History, allowances: &Allowances) -> (Vec<Breach>, f64) {
    let mut replay = Replay::new(history, allowances);
    let switched = zip(&history.moves, next_releases_s(history))
        .try_for_each(|(event, next_release_s)| replay.step(event, next_release_s));
    let unfinished = replay.buses.iter().filter_map(|bus| Some(history.end_s - bus.released_at_s?));
    let longest_changeover_s = unfinished.fold(replay.longest_changeover_s, f64::max);
    let stray = stray_order(history, allowances.clock_error_s);
    (switched.err().into_iter().chain(stray).collect(), longest_changeover_s)
}

/// For each move, when its bus next released; infinite if it never did.
fn next_releases_s(history: &History) -> Vec<f64> {
    let mut by_bus = vec![NEVER; history.tree.buses.len()];
    let mut by_move = vec![NEVER; history.moves.len()];
    for (event, next_s) in zip(&history.moves, &mut by_move).rev() {
        *next_s = by_bus[event.bus];
        if event.kind == Kind::Release {
            by_bus[event.bus] = event.time_s;
        }
    }
    by_move
}

/// The time for which a bus applied one session, by its own clock.
#[derive(Clone, Copy)]
struct Spell {
    session: Session,
    applied_s: f64,
    released_s: f64,
}

impl Spell {
    /// Whether they are of different sessions, and no offset between their clocks could put one wholly before the other.
    /// The doubt is only ever between two buses: the order of one bus's own moves is certain.
    fn clashes_with(self, other: Self, clock_error_s: f64) -> bool {
        let may_precede = |first: Self, second: Self| first.released_s < second.applied_s + clock_error_s;
        self.session != other.session && !may_precede(self, other) && !may_precede(other, self)
    }
}

#[derive(Clone, Default)]
struct BusState {
    applying: Option<Spell>,
    newest: Session,
    released_at_s: Option<f64>,
    /// When it first applied that.
    newest_since_s: f64,
    /// When it last did, unless it has released since.
    reapplied_s: Option<f64>,
}

struct Replay<'a> {
    history: &'a History<'a>,
    allowances: &'a Allowances,
    buses: Vec<BusState>,
    longest_changeover_s: f64,
}

impl<'a> Replay<'a> {
    fn new(history: &'a History, allowances: &'a Allowances) -> Self {
        let buses = vec![BusState::default(); history.tree.buses.len()];
        Self { history, allowances, buses, longest_changeover_s: 0.0 }
    }

    fn step(&mut self, event: &Event, next_release_s: f64) -> Result<(), Breach> {
        let &Event { time_s, bus, kind, session, .. } = event;
        let (history, allowances) = (self.history, self.allowances);
        let breach = |promise, what: &str| {
            let detail = format!("bus {} {what} at {time_s:.3} s", history.bus_id(bus));
            Err(history.breach(promise, session, detail))
        };
        // A controller that restarts applies its session again, which begins no new spell.
        let resumed = self.buses[bus].applying.filter(|own| own.session == session);
        let spell = resumed.unwrap_or(Spell { session, applied_s: time_s, released_s: next_release_s });
        let clashes = |theirs: Spell| spell.clashes_with(theirs, allowances.clock_error_s);
        let rival = history.neighbours(bus).find(|&other| self.buses[other].applying.is_some_and(clashes));
        let state = &mut self.buses[bus];
        if kind == Kind::Release {
            let applied_s = state.reapplied_s.take().filter(|_| session == state.newest);
            let is_unapplied = |applied_s| was_never_in_force(history, allowances, event, applied_s);
            if session <= state.newest
                && !may_have_forgotten(history, allowances, event, state.newest_since_s)
                && !applied_s.is_some_and(is_unapplied)
                && !allowances.fault_times.iter().any(|times| times.was_unaware(history.bus_id(bus), time_s))
            {
                return breach(Promise::SafeFailure, "dropped its setpoints for no newer session");
            }
            state.applying = None;
            state.released_at_s.get_or_insert(time_s);
            return Ok(());
        }
        if !history.case.has_session(session) {
            return breach(Promise::Converged, "applied a session that the case does not have");
        }
        if session < state.newest {
            return breach(Promise::Recovery, &format!("went back to it from session {}", state.newest));
        }
        if let Some(rival) = rival {
            let what = format!("applied it while its neighbour {} applied another", history.bus_id(rival));
            return breach(Promise::Adjacent, &what);
        }
        if session > state.newest {
            state.newest_since_s = time_s;
        }
        (state.applying, state.newest, state.reapplied_s) = (Some(spell), session, Some(time_s));
        let changeover_s = time_s - state.released_at_s.take().unwrap_or(time_s);
        self.longest_changeover_s = self.longest_changeover_s.max(changeover_s);
        Ok(())
    }
}

/// Whether the controller that makes this `release` may not know what its bus applied at `applied_s`: it has started since,
/// or has woken since and has a successor.
fn may_have_forgotten(history: &History, allowances: &Allowances, release: &Event, applied_s: f64) -> bool {
    let span_s = applied_s - allowances.clock_error_s..=release.time_s + allowances.clock_error_s;
    let mut own = history.changes.iter().filter(|&&(_, at, _)| at == release.bus);
    own.any(|&(time_s, _, change)| span_s.contains(&time_s) && change.is_start())
        || woke_with_successor_s(history, allowances, release.bus, release.time_s)
            .is_some_and(|woken_s| span_s.contains(&woken_s))
}

/// When a holder of `bus` woke that still believes in its lease at `time_s`, although another has started since a pause.
fn woke_with_successor_s(history: &History, allowances: &Allowances, bus: usize, time_s: f64) -> Option<f64> {
    let error_s = allowances.clock_error_s;
    let own =
        history.changes.iter().filter(|&&(changed_s, at, _)| at == bus && changed_s <= time_s + error_s);
    let mut since_pause = own.clone().skip_while(|(.., change)| *change != Change::Paused);
    let &(woken_s, ..) = own.clone().rfind(|(.., change)| *change == Change::Resumed)?;
    let is_believed = time_s <= allowances.due_s(history.bus_id(bus), woken_s, LEASE_S) + error_s;
    (is_believed && since_pause.any(|(.., change)| matches!(change, Change::StartedOn(_)))).then_some(woken_s)
}

/// Whether the apply just before this `release` was logged by a holder that had just woken and had a successor already, and
/// none of the bus's devices was told. The successor then has nothing to keep.
fn was_never_in_force(history: &History, allowances: &Allowances, release: &Event, applied_s: f64) -> bool {
    let (&Event { bus, session, time_s: released_s, .. }, error_s) = (release, allowances.clock_error_s);
    let before =
        history.changes.iter().rev().filter(|&&(time_s, at, _)| at == bus && time_s <= applied_s + error_s);
    let mut since_pause = before.take_while(|(.., change)| *change != Change::Paused);
    let mut alive = since_pause.clone().take_while(|(.., change)| !change.is_crash());
    let mut orders = history.sessions[&session].orders.iter();
    alive.any(|&(time_s, _, change)| change == Change::Resumed && applied_s <= time_s + LEASE_S + error_s)
        && since_pause.any(|(.., change)| matches!(change, Change::StartedOn(_)))
        && !orders.any(|order| {
            order.time_s.is_some_and(|told_s| told_s <= released_s + error_s)
                && history.device(order.device).1 == bus
        })
}

/// A device is only ever told setpoints of the session that its bus is applying at that moment.
fn stray_order(history: &History, clock_error_s: f64) -> Option<Breach> {
    let mut spells = vec![Vec::new(); history.tree.buses.len()];
    for event in &history.moves {
        spells[event.bus].push((event.time_s, (event.kind == Kind::Apply).then_some(event.session)));
    }
    let applying = |bus: usize, time_s: f64| {
        let begun = spells[bus].partition_point(|&(since, _)| since <= time_s);
        spells[bus][..begun].last().and_then(|&(_, session)| session)
    };
    let slack_s = clock_error_s + ORDER_SLACK_S;
    for (&session, own) in &history.sessions {
        for order in &own.orders {
            let ((device, bus), Some(time_s)) = (history.device(order.device), order.time_s) else {
                continue;
            };
            if [-slack_s, 0.0, slack_s].iter().all(|shift| applying(bus, time_s + shift) != Some(session)) {
                let what = format!("was told a setpoint that its bus was not applying at {time_s:.3} s");
                return Some(history.breach(Promise::Recovery, session, format!("device {device} {what}")));
            }
        }
    }
    None
}
