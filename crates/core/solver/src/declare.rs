//! What a bus declares in its vote: which of its limits give way, and how far.
//!
//! A limit is kept unless the iterate has come to rest beyond it. Then the bus declares more than its estimate, so that
//! an error in that does not spoil the proof. The certificate charges the true excess and not the declared one, so the
//! allowance costs nothing.

use crate::session::Task;
use feederwide_model::{Declaration, Limit, LimitCost, Reach};

/// A limit that is held comes to rest less than this many tolerances beyond itself.
const HELD: f64 = 0.5;

/// By how many tolerances an estimate may be off when its bus votes, for each unit of [doubt](feederwide_model::Approach::doubt).
const DOUBT: f64 = 2.0;
/// At its last call, a bus that oscillates or has more doubt than that has not settled. A limit that is this near is then in doubt too.
const UNSETTLED_DOUBT: f64 = 16.0;
/// A great excess may be off by this share of itself as well.
const DOUBT_SHARE: f64 = 0.05;

/// For a bus whose `worst` magnitude for each limit is estimated as this.
///
/// No true limit gives way until some limit of the feeder has reached its price, so that it `is_infeasible`, or until the last call.
pub fn declare(
    task: Task,
    is_infeasible: bool,
    oscillation: f64,
    worst: impl Fn(Limit) -> f64,
) -> Declaration {
    let (from, doubt) = match task.is_last_call && (task.approach.doubt > 1 || oscillation > 0.0) {
        true => (-UNSETTLED_DOUBT, UNSETTLED_DOUBT),
        false => (HELD, DOUBT * f64::from(task.approach.doubt)),
    };
    Declaration(Limit::ALL.map(|kind| {
        let Some(LimitCost { margin, limit, .. }) = task.site.limit_cost(kind) else { return Reach::Kept };
        let magnitude = worst(kind);
        let tolerances = |at| kind.excess(at, magnitude) / kind.tolerance();
        let excess = tolerances(limit.at);
        if (is_infeasible || task.is_last_call) && limit.slope.is_finite() && excess > from {
            Reach::Beyond((excess + DOUBT_SHARE * excess.max(0.0) + doubt).ceil() as u16)
        } else if margin.is_some_and(|edge| tolerances(edge.at) > HELD) {
            Reach::InMargin
        } else {
            Reach::Kept
        }
    }))
}
