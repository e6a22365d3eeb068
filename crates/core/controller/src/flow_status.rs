//! How a bounded flow of real power stands under a commit.

use feederwide_model::{FlowLimit, KW_PER_MW, SessionId, Spread};
use serde::{Deserialize, Serialize};
use std::fmt;

/// By the bus's estimate when it heard of the commit. Only the bounds are proved, and not the room that is left within them.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FlowStatus {
    /// What arrives. An export is negative.
    pub p_kw: f64,
    /// How much more could be imported whatever left-out devices do, if that is bounded.
    pub import_room_kw: Option<f64>,
    /// Likewise exported.
    pub export_room_kw: Option<f64>,
    /// What was to arrive, if that was asked for.
    pub target_kw: Option<f64>,
}

/// The flow as a bus estimated it when it heard of a commit. Its vote may be older than all news of the session's loads.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CommittedFlow {
    pub session: SessionId,
    /// Whether the bus was then solving on provisional rows.
    pub is_provisional: bool,
    pub flow_mw: f64,
}

/// A commit proves that the flow is within its `limit`, to the tolerance of that.
pub(crate) fn within(limit: FlowLimit, estimated_mw: f64) -> f64 {
    limit.bounds().fold(estimated_mw, |mw, bound| mw - bound.kind.sign() * bound.excess_mw(mw).max(0.0))
}

/// What a vote's record holds: the bounds less the room that left-out devices may take, and the flow.
pub(crate) fn as_voted(limit: FlowLimit, estimated_mw: f64, spread: &Spread) -> (FlowLimit, f64) {
    (limit.narrowed(spread.flow_mw.map(|swing| swing.linear.into())), within(limit, estimated_mw))
}

impl FlowStatus {
    pub(crate) fn of(limit: FlowLimit, flow_mw: f64) -> Self {
        let [import_room_kw, export_room_kw] =
            limit.room_mw(flow_mw).map(|mw| Some(mw?.max(0.0) * KW_PER_MW));
        let target_kw = limit.target_mw.map(|mw| mw * KW_PER_MW);
        Self { p_kw: flow_mw * KW_PER_MW, import_room_kw, export_room_kw, target_kw }
    }
}

impl fmt::Display for FlowStatus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {:.0} kW", if self.p_kw < 0.0 { "exports" } else { "imports" }, self.p_kw.abs())?;
        let figures = [
            ("target", self.target_kw),
            ("room to import", self.import_room_kw),
            ("room to export", self.export_room_kw),
        ];
        figures
            .into_iter()
            .filter_map(|(name, kw)| Some((name, kw?)))
            .try_for_each(|(name, kw)| write!(f, "; {name} {kw:.0} kW"))
    }
}
