//! Which marks of a commit a fault has kept wide.

use super::History;
use crate::Kind;
use feederwide_model::{BusId, Session};
use std::collections::BTreeSet;

/// The buses that can have only the marks of their votes: those that had not heard of the commit by `due_s`, and those
/// at or beyond one that ended or started between its vote and that news.
pub fn unnarrowed(history: &History, session: Session, due_s: f64) -> BTreeSet<BusId> {
    let voted =
        history.first_where(session, |event| event.kind == Kind::Converged && event.candidate.is_some());
    let heard = history.first_where(session, |event| matches!(event.kind, Kind::Release | Kind::Apply));
    let mut has_forgotten = vec![false; voted.len()];
    for &(time_s, bus, _) in history.changes.iter().filter(|(.., change)| !change.is_of_pause()) {
        has_forgotten[bus] |= (voted[bus]..=heard[bus].min(due_s)).contains(&time_s);
    }
    let (centre, mut found) = (history.tree.centre - history.tree.buses.start, BTreeSet::new());
    let mut pending = vec![(centre, centre, false)];
    while let Some((bus, inward, is_cut_off)) = pending.pop() {
        let is_cut_off = is_cut_off || has_forgotten[bus];
        found.extend((is_cut_off || heard[bus] > due_s).then(|| history.bus_id(bus)));
        pending.extend(
            history.neighbours(bus).filter(|&next| next != inward).map(|next| (next, bus, is_cut_off)),
        );
    }
    found
}
