//! What a bus is told about one session.

use crate::{Connection, Session};
use serde::{Deserialize, Serialize};

/// Real and reactive power, in MW and Mvar: a load, a flow or a device's setpoint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Power {
    /// Real power.
    pub p: f64,
    /// Reactive power.
    pub q: f64,
}

impl Power {
    /// The sum of the loads on several connections.
    pub fn total(loads: &[(Connection, Self)]) -> Self {
        loads.iter().fold(Self::default(), |sum, (_, load)| Self { p: sum.p + load.p, q: sum.q + load.q })
    }
}

/// One bus's share of a session's forecast.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Forecast {
    /// The session this is for.
    pub session: Session,
    /// The price of energy drawn from the source.
    pub energy_price: f64,
    /// The further price of energy lost in lines.
    pub loss_price: f64,
    /// The bus's fixed consumption.
    pub load: Power,
    /// At an unbalanced bus, the parts of `load`, each with its connection. Otherwise empty.
    pub phase_loads: Vec<(Connection, Power)>,
    /// One range for each of [`Site::devices`](crate::Site::devices), in the same order.
    pub ranges: Vec<DeviceRange>,
}

/// The real power that a device may inject in one session.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeviceRange {
    /// The preferred injection; for solar, the power available.
    pub p_ref: f64,
    /// The least injection.
    pub p_min: f64,
    /// The greatest injection.
    pub p_max: f64,
}
