//! The provisional forecasts that a bus has been given for sessions to come.

use feederwide_model::{Forecast, Session};
use serde::{Deserialize, Serialize};

/// Two are needed: the next session's comes just when this session's real forecast fails to.
const HELD_MAX: usize = 4;

/// At most one for each of a few sessions, in the order in which they were given.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ProvisionalForecasts(Vec<Forecast>);

impl ProvisionalForecasts {
    /// Keeps `forecast` in place of any other for its session. Returns whether that is a change.
    pub fn hold(&mut self, forecast: Forecast) -> bool {
        if self.0.contains(&forecast) {
            return false;
        }
        self.retain(|session| session != forecast.session);
        self.0.push(forecast);
        if self.0.len() > HELD_MAX {
            self.0.remove(0);
        }
        true
    }

    /// Drops those whose session is not `wanted`.
    pub fn retain(&mut self, wanted: impl Fn(Session) -> bool) {
        self.0.retain(|forecast| wanted(forecast.session));
    }

    /// All of them.
    pub fn iter(&self) -> impl Iterator<Item = &Forecast> {
        self.0.iter()
    }

    /// The newest session that has one, or 0.
    pub fn newest(&self) -> Session {
        self.iter().map(|forecast| forecast.session).max().unwrap_or_default()
    }
}
