//! What a plant's time has cost.

use feederwide_grid::fairness::Loss;
use feederwide_grid::{PowerFlow, Problem, SESSIONS_AN_HOUR};
use feederwide_model::{DeviceId, KW_PER_MW, Power};
use serde::{Deserialize, Serialize};

/// The totals of a run. Those of an outage are the difference from the same run without it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Bill {
    /// Without any charge for margins or limits, and nothing while the voltage has collapsed.
    pub money: f64,
    /// The solar energy that was available and not injected.
    pub curtailed_kwh: f64,
    /// The time for which a tree was out of tolerance anywhere, summed over the trees.
    pub outside_s: f64,
}

/// One tree's money and curtailment, so far and for each further hour.
#[derive(Clone, Debug, Default)]
pub(crate) struct Ledger {
    pub money: f64,
    pub curtailed_kwh: f64,
    /// The solar energy since this was last taken.
    pub sun: Loss,
    /// That of each plant, since the start.
    pub plants: Vec<(DeviceId, Loss)>,
    hourly: (f64, Loss),
    /// What each plant would lose in a whole session.
    losing: Vec<(DeviceId, Loss)>,
    as_of_s: f64,
}

impl Ledger {
    pub fn advance(&mut self, time_s: f64) {
        let hours = (time_s - std::mem::replace(&mut self.as_of_s, time_s)) / 3600.0;
        self.money += hours * self.hourly.0;
        self.curtailed_kwh += hours * self.hourly.1.curtailed_kwh;
        self.sun = self.hourly.1.and(hours, self.sun);
        self.plants.resize(self.losing.len(), Default::default());
        for (sum, &(device, loss)) in self.plants.iter_mut().zip(&self.losing) {
            *sum = (device, loss.and(hours * SESSIONS_AN_HOUR, sum.1));
        }
    }

    /// The tree is like this from now on.
    pub fn note(&mut self, time_s: f64, problem: &Problem, outputs: &[Power], state: Option<&PowerFlow>) {
        self.advance(time_s);
        let money = state.map_or(0.0, |state| problem.cost(outputs, state));
        let [available_kwh, curtailed_kwh] =
            [problem.sun_mw(), curtailed_mw(problem, outputs)].map(|mw| KW_PER_MW * mw);
        self.hourly = (money, Loss { available_kwh, curtailed_kwh });
        self.losing = Loss::of_each(problem, outputs.iter().copied());
    }
}

pub(crate) fn curtailed_mw(problem: &Problem, outputs: &[Power]) -> f64 {
    let solar = problem.devices().zip(outputs).filter(|((_, device, _), _)| device.can_lose_sun());
    solar.map(|((.., range), output)| range.p_ref.max(0.0) - output.p.max(0.0)).sum()
}
