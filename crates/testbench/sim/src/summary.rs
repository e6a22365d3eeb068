//! The figures of a whole run.

use crate::{Faults, HostCost, Meters, Options, Outcome, Takeover, Traffic, Verdict, Work};
use feederwide_grid::statistics::percentile;
use feederwide_model::{BusId, Policy};
use feederwide_plant::{Score, Totals};
use feederwide_record::{
    Allowances, Breach, ClockLeap, FalseReading, FaultTimes, ServedRow, StoppedClock, TreeAllowances,
};
use serde::Serialize;
use std::collections::BTreeMap;

/// What `summary.json` holds. Like the record, it depends on nothing but the case and the options.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Summary {
    /// Every session in every tree.
    pub sessions: Vec<Outcome>,
    /// How many devices each of them served.
    pub served: Vec<ServedRow>,
    /// What each session cost the links.
    pub traffic_by_session: Vec<Traffic>,
    /// The mean of those means, and the greatest of those greatest.
    pub traffic: Traffic,
    /// What each session cost the controllers.
    pub work_by_session: Vec<Work>,
    /// What the sessions together cost each machine. Empty if each bus has a host to itself.
    pub hosts: Vec<HostCost>,
    /// Promises broken in ways that the record cannot show. `verify` finds the others.
    pub breaches: Vec<Breach>,
    /// With standbys, each time that a machine started a shard's controllers after the first forecast.
    pub takeovers: Vec<Takeover>,
    /// What the buses said at the end, in a run with sensors, of those and of the records.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub findings: Vec<(BusId, String)>,
    /// What the faults did to the sessions of each tree, by its source.
    #[serde(skip)]
    pub by_tree: BTreeMap<BusId, TreeAllowances>,
    /// When the hosts were first started, which is before the first forecast.
    #[serde(skip)]
    pub started_s: f64,
    /// As in [`Allowances`].
    #[serde(skip)]
    pub step_mw: Option<f64>,
    /// When faults had the clock of a running controller stand still.
    pub stopped_clocks: Vec<StoppedClock>,
    /// When they had it jump forward.
    #[serde(skip)]
    pub clock_leaps: Vec<ClockLeap>,
    /// The extremes that erratic meters showed for the devices.
    #[serde(skip)]
    pub false_readings: Vec<FalseReading>,
    /// A device that obeyed, and was taken to miss its setpoint on the word of its bad sensor, and in which session.
    #[serde(skip)]
    pub misjudged: Option<(feederwide_model::DeviceId, feederwide_model::Session)>,
    /// The operator's orders.
    #[serde(skip)]
    pub orders: Vec<feederwide_record::OrderedCap>,
    /// Each fault that came about.
    #[serde(skip)]
    pub spells: Vec<crate::Spell>,
    /// The same, as `verify` needs it.
    #[serde(skip)]
    pub fault_times: FaultTimes,
    /// Of all that the hosts asked for.
    #[serde(skip)]
    pub digests: crate::Digests,
    /// What the plant went through.
    #[serde(flatten)]
    pub plant: Totals,
    /// Under weather, how the sessions did, and then each baseline.
    #[serde(skip)]
    pub comparison: Vec<Score>,
}

impl Summary {
    /// What the record of this run is to be judged by.
    pub fn allowances(&self, options: &Options) -> Allowances {
        let withheld = self.sessions.iter().filter(|session| session.outcome == Verdict::Withheld);
        Allowances {
            undatable: Vec::new(),
            best_effort: options.policy == Policy::BestEffort,
            strict: options.policy == Policy::Strict,
            disturbed: options.weather.is_some() || options.meters == Meters::Erratic,
            faults: options.faults != Faults::None,
            fault_times: Some(self.fault_times.clone()).filter(|_| options.faults != Faults::None),
            min_delay_s: options.min_delay().as_secs_f64(),
            machine_delay_s: options.machine_delay().map(|delay| delay.as_secs_f64()),
            clock_error_s: 0.0,
            period_s: options.period.as_secs_f64(),
            first_issue_s: Some(0.0),
            revert_s: Some(options.devices.timing.revert.as_secs_f64()),
            quick_poll_s: Some(options.connection_poll().as_secs_f64()).filter(|&poll_s| poll_s < 300.0),
            step_mw: self.step_mw,
            started_s: Some(self.started_s),
            withheld: withheld.map(|session| session.session).collect(),
            by_tree: self.by_tree.clone(),
            stopped_clocks: self.stopped_clocks.clone(),
            clock_leaps: self.clock_leaps.clone(),
            false_readings: self.false_readings.clone(),
            order: self.orders.first().cloned(),
            further_orders: self.orders.iter().skip(1).cloned().collect(),
        }
    }

    /// How many of [`sessions`](Self::sessions) were applied everywhere in time.
    pub fn applied(&self) -> usize {
        self.sessions.iter().filter(|session| session.outcome == Verdict::Applied).count()
    }

    /// The time within which this percentage of the sessions was applied everywhere; infinite if they never were.
    pub fn applied_within_s(&self, percent: usize) -> f64 {
        percentile(self.sessions.iter().map(|one| one.applied_s.unwrap_or(f64::INFINITY)), percent)
    }
}
