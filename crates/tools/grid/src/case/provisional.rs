//! Provisional forecasts: rows that are handed out one period early, for buses whose real forecast then does not come.

use super::{Case, Conditions};
use feederwide_model::{Forecast, Session};

/// The provisional forecasts of one session.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Provisional {
    /// With the session's real prices. The entries of buses that are not covered mean nothing.
    pub conditions: Conditions,
    /// By bus index, whether the bus has one.
    pub is_covered: Vec<bool>,
}

impl Case {
    /// Gives each session but the first the rows of the session before as its provisional forecast.
    ///
    /// Forecasters call this a persistence forecast. It is the simplest one that can be made a period early.
    pub fn with_persistence_forecasts(mut self) -> Self {
        let pairs = self.sessions().skip(1).zip(self.conditions.windows(2));
        let persistent = pairs.map(|(session, pair)| {
            let Conditions { energy_price, loss_price, .. } = pair[1];
            let conditions = Conditions { energy_price, loss_price, ..pair[0].clone() };
            (session, Provisional { conditions, is_covered: vec![true; self.sites().len()] })
        });
        self.provisional = persistent.collect();
        self
    }

    /// One bus's provisional forecast for a session, if it has one. Its prices are 0, since they are not known yet.
    pub fn provisional_at(&self, session: Session, bus: usize) -> Option<Forecast> {
        let provisional = self.provisional.get(&session).filter(|provisional| provisional.is_covered[bus])?;
        Some(Forecast {
            energy_price: 0.0,
            loss_price: 0.0,
            ..self.share_of(&provisional.conditions, session, bus)
        })
    }

    /// The conditions of a session, with the provisional forecasts of those of these `buses` that have one.
    pub fn conditions_assuming(
        &self,
        session: Session,
        buses: impl IntoIterator<Item = usize>,
    ) -> Conditions {
        let mut conditions = self.conditions(session).clone();
        for bus in buses {
            let Some(forecast) = self.provisional_at(session, bus) else { continue };
            conditions.loads[bus] = forecast.load;
            conditions.ranges[self.network.devices_at(bus)].copy_from_slice(&forecast.ranges);
            conditions.flow_limits.remove(&bus);
            conditions.flow_limits.extend(forecast.flow_limit.map(|limit| (bus, limit)));
            conditions.phase_loads.remove(&bus);
            if !forecast.phase_loads.is_empty() {
                conditions.phase_loads.insert(bus, forecast.phase_loads);
            }
        }
        conditions
    }
}
