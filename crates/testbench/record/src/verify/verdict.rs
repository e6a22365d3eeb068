//! What checking a record finds.

use crate::ServedRow;
use feederwide_grid::statistics::percentile;
use feederwide_model::{BusId, Session, tolerance};
use serde::{Deserialize, Serialize};
use std::fmt;

/// The five promises, by their numbers, and that of an operator's order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// Applied setpoints come from a candidate that every bus recorded as converged, and keep the limits.
    Converged = 1,
    /// No two adjacent buses apply different sessions.
    Adjacent = 2,
    /// A session is applied by its deadline, or every bus keeps its setpoints and reports the failure.
    SafeFailure = 3,
    /// Nothing stale or reset is brought into a newer session.
    Recovery = 4,
    /// The cost is within 1% of the central optimum, unless the commit is marked as unproved.
    Cost = 5,
    /// A device keeps to an operator's cap.
    Order,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Breach {
    /// Which.
    pub promise: Promise,
    /// The source of the tree in which it was broken.
    pub source: BusId,
    /// The session concerned.
    pub session: Session,
    /// Who did what.
    pub detail: String,
}

impl fmt::Display for Breach {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { promise, source, session, detail } = self;
        match promise {
            Promise::Order => write!(f, "an order, source {source}: {detail}"),
            _ => write!(f, "promise {}, source {source}, session {session}: {detail}", *promise as u8),
        }
    }
}

/// How one session went in one tree. Times count from the tree's first forecast.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SessionRow {
    /// The tree's source.
    pub source: BusId,
    /// The session.
    pub session: Session,
    /// Whether the relaxation has a solution, or may have one for all that the central solver can tell.
    pub feasible: bool,
    /// Whether the relaxation's own optimum is right in the AC power flow.
    pub exact: bool,
    /// The kinds of limit that bind at that optimum, such as `v_max+i_max`; empty if none.
    pub binding: String,
    /// When it was committed, if it was.
    pub decided_s: Option<f64>,
    /// When it was applied everywhere, if it ever was.
    pub seconds: Option<f64>,
    /// That time as a multiple of the floor: the diameter times the least delay of a link.
    pub floors: Option<f64>,
    /// What the committed setpoints cost an hour in money: without the prices of margins and of exceeded limits.
    pub money: Option<f64>,
    /// How far the committed setpoints cost more than the optimum. If it is unproved, that is a share of the cost scale.
    pub gap_percent: Option<f64>,
    /// If that is over the tolerance and devices were left out: the same for the optimum that keeps room for their ranges too.
    #[serde(default)]
    pub gap_with_room_percent: Option<f64>,
    /// Why the cost of a commit was not judged, if there is no optimum to compare it with.
    pub cost_skipped: Option<String>,
    /// Whether that is for want of an answer from the central solver, so that the promise may be broken unseen.
    /// Otherwise the problem has no optimum, and nothing is promised of the cost.
    #[serde(default)]
    pub unjudged: bool,
    /// The bound on that which the controllers proved.
    pub certified_gap_percent: Option<f64>,
    /// Whether it was committed as safe, although that bound is not within the tolerance. Its cost is then held only to
    /// the bound.
    #[serde(default)]
    pub unproved: bool,
    /// How many limits it declared to be exceeded, with best effort.
    #[serde(default)]
    pub exceeded: usize,
    /// The worst of them, in words.
    pub worst_excess: Option<String>,
    /// Whether it was committed, and not applied everywhere by the deadline.
    pub late: bool,
    /// The buses that reported it as in doubt.
    pub in_doubt: usize,
    /// The devices that it left out.
    #[serde(default)]
    pub left_out: usize,
    /// Those of them for which the limits were proved only at the expected point.
    #[serde(default)]
    pub assumed: usize,
    /// The limits that it keeps at the expected point, but not throughout the ranges.
    #[serde(default)]
    pub exposed: usize,
    /// The buses that solved it on their provisional forecasts.
    #[serde(default)]
    pub provisional: usize,
    /// If any did, how far the committed setpoints take a voltage beyond its limit under the real forecast.
    pub real_voltage_excess_pu: Option<f64>,
    /// Likewise for a current, in percent of its limit.
    pub real_current_excess_percent: Option<f64>,
    /// The farthest that the voltage of a volt-var curve's proved point lies from the true one, if there are curves.
    pub curve_error_pu: Option<f64>,
    /// The first reason given for its failure.
    pub reason: Option<String>,
    /// For each kind in `binding`, the bus at which it has the least room, joined likewise.
    #[serde(default)]
    pub binding_at: String,
    /// The least room that the committed setpoints leave within any `import_max_kw`.
    pub import_room_kw: Option<f64>,
    /// Likewise within any `export_max_kw`.
    pub export_room_kw: Option<f64>,
}

impl SessionRow {
    /// A line that says what was not judged, if anything.
    pub fn skipped(&self) -> Option<String> {
        let Self { source, session, cost_skipped, .. } = self;
        cost_skipped
            .as_ref()
            .map(|why| format!("SKIPPED: promise 5, source {source}, session {session}: {why}"))
    }

    /// Whether it was applied everywhere by the deadline.
    pub fn is_on_time(&self) -> bool {
        self.seconds.is_some_and(|seconds| seconds <= tolerance::DEADLINE.as_secs_f64())
    }
}

/// All that was found.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Verdict {
    /// One row for each tree and session.
    pub sessions: Vec<SessionRow>,
    /// How many devices each of those served.
    pub served: Vec<ServedRow>,
    /// The broken promises.
    pub breaches: Vec<Breach>,
    /// The longest time for which a bus had released one session and not yet applied the next.
    pub longest_changeover_s: f64,
}

/// The figures that matter, over some sessions. One that was never applied everywhere takes infinitely long.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Figures {
    /// The sessions counted.
    pub sessions: usize,
    /// Those applied everywhere by the deadline.
    pub on_time: usize,
    /// The median time to apply everywhere.
    pub p50_s: f64,
    /// The 99th percentile of that time.
    pub p99_s: f64,
    /// The median time as a multiple of the floor, if the links have one and the median is finite.
    pub p50_floors: Option<f64>,
    /// The greatest cost gap of a committed session.
    pub worst_gap_percent: Option<f64>,
}

impl Figures {
    /// The figures for these sessions, unless there are none.
    pub fn of<'a>(rows: impl IntoIterator<Item = &'a SessionRow>) -> Option<Self> {
        let rows: Vec<&SessionRow> = rows.into_iter().collect();
        let quantile = |value: fn(&SessionRow) -> Option<f64>, percent: usize| {
            percentile(rows.iter().map(|row| value(row).unwrap_or(f64::INFINITY)), percent)
        };
        (!rows.is_empty()).then(|| Self {
            sessions: rows.len(),
            on_time: rows.iter().filter(|row| row.is_on_time()).count(),
            p50_s: quantile(|row| row.seconds, 50),
            p99_s: quantile(|row| row.seconds, 99),
            p50_floors: Some(quantile(|row| row.floors, 50)).filter(|floors| floors.is_finite()),
            worst_gap_percent: rows.iter().filter_map(|row| row.gap_percent).reduce(f64::max),
        })
    }

    /// The share of the sessions that was applied everywhere by the deadline.
    pub fn share(&self) -> f64 {
        self.on_time as f64 / self.sessions as f64
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { sessions, on_time, p50_s, p99_s, .. } = self;
        let percent = 100.0 * self.share();
        write!(f, "{on_time} of {sessions} ({percent:.1}%) applied in 60 s; p50 {p50_s:.1} s")?;
        self.p50_floors.map_or(Ok(()), |floors| write!(f, " ({floors:.2} floors)"))?;
        write!(f, ", p99 {p99_s:.1} s")?;
        self.worst_gap_percent.map_or(Ok(()), |gap| write!(f, "; worst cost gap {gap:.3}%"))
    }
}
