//! What a bus is told about one session.

use crate::{Connection, Device, Session, tolerance};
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

/// The further price of losses in a session that is given these prices. It is raised if a lost MWh would otherwise cost less
/// than [`tolerance::LEAST_COST_SCALE_PER_MWH`], and less than the size of the energy price. So one of the two must be negative.
///
/// Where losses earn money, the cheapest setpoints waste power in the lines. Nobody wants those, and no bound proves any others.
/// Whatever makes a [`Forecast`] calls this, and a second call changes nothing.
pub fn loss_price_used(energy_price: f64, loss_price: f64) -> f64 {
    let least = tolerance::LEAST_COST_SCALE_PER_MWH.min(energy_price.abs()) - energy_price;
    if loss_price < least { least } else { loss_price }
}

/// One bus's share of a session's forecast.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Forecast {
    /// The session this is for.
    pub session: Session,
    /// The price of energy drawn from the source.
    pub energy_price: f64,
    /// The further price of energy lost in lines, [as it is used](loss_price_used).
    pub loss_price: f64,
    /// The bus's fixed consumption.
    pub load: Power,
    /// At an unbalanced bus, the parts of `load`, with the positions of its regulator and capacitors. Otherwise empty.
    pub phase_loads: Vec<PhaseLoad>,
    /// One range for each of [`Site::devices`](crate::Site::devices), in the same order.
    pub ranges: Vec<DeviceRange>,
    /// For devices by their places among those, what replaces their own costs in this session.
    pub costs: BTreeMap<usize, Offer>,
    /// If loads that can [jump](crate::Jumps) are above what the limits allow for, how many times their peaks they count as.
    pub jump_factor: Option<f64>,
    /// What is asked of the real power that arrives at the bus. A saved solver is given it again.
    #[serde(skip)]
    pub flow_limit: Option<crate::FlowLimit>,
    /// For devices by their places, what they may do without a setpoint in place of `p_ref`. That is more for a plant or a car
    /// which is planned for less, and 0 for a battery which is full or empty. A solver has no use for it.
    #[serde(skip)]
    pub unattended_mw: BTreeMap<usize, f64>,
}

impl Forecast {
    /// No real price, or power in MW, comes near this, and products of several stay finite.
    pub const LARGEST: f64 = 1e9;

    /// The same for the devices that had these `places`, in this order.
    ///
    /// # Panics
    /// If one of those has no range.
    pub fn for_devices_at(self, places: &[usize]) -> Self {
        fn moved<T: Copy>(by_place: &BTreeMap<usize, T>, places: &[usize]) -> BTreeMap<usize, T> {
            places
                .iter()
                .enumerate()
                .filter_map(|(place, former)| Some((place, *by_place.get(former)?)))
                .collect()
        }
        Self {
            ranges: places.iter().map(|&former| self.ranges[former]).collect(),
            costs: moved(&self.costs, places),
            unattended_mw: moved(&self.unattended_mw, places),
            ..self
        }
    }
}

/// The real power that a device may be told in one session. Its bounds say nothing of what it does without a setpoint.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeviceRange {
    /// The preferred injection; for solar, the power available.
    pub p_ref: f64,
    /// The least injection.
    pub p_min: f64,
    /// The greatest injection.
    pub p_max: f64,
}

/// What replaces a device's own costs in one session.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Offer {
    /// In place of [`Device::cost_p`].
    pub cost_p: Option<f64>,
    /// In place of [`Device::cost_pp`], and likewise at least 0.
    pub cost_pp: Option<f64>,
}

impl Offer {
    /// Nothing if it replaces nothing.
    pub fn if_any(self) -> Option<Self> {
        (self != Self::default()).then_some(self)
    }

    /// The `device` at these costs.
    pub fn of(self, device: Device) -> Device {
        let (cost_p, cost_pp) =
            (self.cost_p.unwrap_or(device.cost_p), self.cost_pp.unwrap_or(device.cost_pp));
        Device { cost_p, cost_pp, ..device }
    }
}
