//! What a bus is told about one session.

use crate::{Connection, Session};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Real and reactive power, in MW and Mvar: a load, a flow or a device's setpoint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Power {
    /// Real power.
    pub p: f64,
    /// Reactive power.
    pub q: f64,
}

/// What a forecast says about one connection of an unbalanced bus.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PhaseLoad {
    /// Where it is.
    pub connection: Connection,
    /// The fixed consumption there, at the nominal voltage.
    pub load: Power,
    /// The real load is proportional to this power of the voltage's magnitude.
    pub p_exponent: f64,
    /// The same for the reactive load.
    pub q_exponent: f64,
    /// The switched capacitors that are in service there: what they inject at their nominal voltage.
    pub capacitor_mvar: f64,
    /// On one phase to ground: the position of the regulator that feeds that phase, as a factor on the branch's ratio.
    /// [`TapSide`](crate::TapSide) says what it does to the impedance.
    pub tap_pu: Option<f64>,
}

impl PhaseLoad {
    /// A load of constant power, without a capacitor or a regulator.
    pub fn new(connection: Connection, load: Power) -> Self {
        Self { connection, load, p_exponent: 0.0, q_exponent: 0.0, capacitor_mvar: 0.0, tap_pu: None }
    }

    /// The sum of the loads of `parts`.
    pub fn total(parts: &[Self]) -> Power {
        parts
            .iter()
            .fold(Power::default(), |sum, part| Power { p: sum.p + part.load.p, q: sum.q + part.load.q })
    }
}

/// One bus's share of a session's forecast.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Forecast {
    /// The session this is for.
    pub session: Session,
    /// The price of energy drawn from the source.
    pub energy_price: f64,
    /// The further price of energy lost in lines.
    pub loss_price: f64,
    /// The bus's fixed consumption.
    pub load: Power,
    /// At an unbalanced bus, the parts of `load`, with the positions of its regulator and capacitors. Otherwise empty.
    pub phase_loads: Vec<PhaseLoad>,
    /// One range for each of [`Site::devices`](crate::Site::devices), in the same order.
    pub ranges: Vec<DeviceRange>,
    /// For devices by their places among those, the [`cost_p`](crate::Device::cost_p) that replaces their own in this session.
    pub costs: BTreeMap<usize, f64>,
    /// If loads that can [jump](crate::Jumps) are above what the limits allow for, how many times their peaks they count as.
    pub jump_factor: Option<f64>,
}

impl Forecast {
    /// No real price, or power in MW, comes near this, and products of several stay finite.
    pub const LARGEST: f64 = 1e9;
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
