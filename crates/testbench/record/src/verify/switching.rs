//! Replaying which session each bus applies, and what its devices were told meanwhile.

use super::timeline::{Event, History};
use super::{Breach, Promise};
use crate::Kind;
use feederwide_model::Session;

/// A device may hear of an order this much before or after its bus recorded giving it.
const ORDER_SLACK_S: f64 = 1e-3;

/// The first breach of each check, and the longest time for which a bus applied nothing.
pub fn check(history: &History, clock_error_s: f64) -> (Vec<Breach>, f64) {
    let mut replay = Replay::new(history);
    let switched =
        delay_applications(&history.moves, clock_error_s).iter().try_for_each(|event| replay.step(event));
    let unfinished = replay.buses.iter().filter_map(|bus| Some(history.end_s - bus.released_at_s?));
    let longest_changeover_s = unfinished.fold(replay.longest_changeover_s, f64::max);
    (switched.err().into_iter().chain(stray_order(history, clock_error_s)).collect(), longest_changeover_s)
}

/// Gives each application the benefit of the doubt that it came after its neighbours' releases.
fn delay_applications(moves: &[Event], clock_error_s: f64) -> Vec<Event> {
    let mut moves = moves.to_vec();
    moves
        .iter_mut()
        .filter(|event| event.kind == Kind::Apply)
        .for_each(|event| event.time_s += clock_error_s);
    moves.sort_by(|a, b| a.time_s.total_cmp(&b.time_s));
    moves
}

#[derive(Clone, Default)]
struct BusState {
    applying: Option<Session>,
    newest: Session,
    released_at_s: Option<f64>,
    /// A bus that lost its disk may have to let go of the very session that it was applying.
    ever_crashes: bool,
}

struct Replay<'a> {
    history: &'a History<'a>,
    buses: Vec<BusState>,
    longest_changeover_s: f64,
}

impl<'a> Replay<'a> {
    fn new(history: &'a History) -> Self {
        let mut buses = vec![BusState::default(); history.tree.buses.len()];
        for crash in history.outages.iter().filter(|event| event.kind == Kind::Crash) {
            buses[crash.bus].ever_crashes = true;
        }
        Self { history, buses, longest_changeover_s: 0.0 }
    }

    fn step(&mut self, &Event { time_s, bus, kind, session, .. }: &Event) -> Result<(), Breach> {
        let history = self.history;
        let breach = |promise, what: &str| {
            Err(history.breach(
                promise,
                session,
                format!("bus {} {what} at {time_s:.3} s", history.bus_id(bus)),
            ))
        };
        let disagrees = |&other: &usize| self.buses[other].applying.is_some_and(|theirs| theirs != session);
        let rival = history.neighbours(bus).find(disagrees);
        let state = &mut self.buses[bus];
        if kind == Kind::Release {
            if session <= state.newest && !state.ever_crashes {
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
        (state.applying, state.newest) = (Some(session), session);
        let changeover_s = time_s - state.released_at_s.take().unwrap_or(time_s);
        self.longest_changeover_s = self.longest_changeover_s.max(changeover_s);
        Ok(())
    }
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
    history.sessions.iter().find_map(|(&session, session_history)| {
        session_history.orders.iter().find_map(|order| {
            let ((device, bus), time_s) = (history.device(order.device), order.time_s?);
            let is_allowed =
                [-slack_s, 0.0, slack_s].iter().any(|shift| applying(bus, time_s + shift) == Some(session));
            (!is_allowed).then(|| {
                let detail = format!(
                    "device {device} was told a setpoint that its bus was not applying at {time_s:.3} s"
                );
                history.breach(Promise::Recovery, session, detail)
            })
        })
    })
}
