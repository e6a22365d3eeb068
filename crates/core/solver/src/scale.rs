//! The natural sizes of things, which the buses work out among themselves so that nobody has to tune them.
//!
//! [`Totals`] are summed towards the source, which turns them into the [`TreeScaling`] that travels back out.

use feederwide_model::{DeviceKind, Forecast, Power, Site, tolerance};
use serde::{Deserialize, Serialize};
use std::ops::Add;

/// The four numbers of scale in a message: [`Totals`] upwards, and a [`TreeScaling`] downwards.
pub type ScaleData = [f64; 4];

/// Sums over a bus and everything below it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Totals {
    /// The apparent power of loads and devices.
    size: f64,
    /// What the devices would charge for their whole ratings.
    device_value: f64,
    load: f64,
    /// The cost of the present setpoints, without losses.
    cost: f64,
}

impl Totals {
    pub fn of_bus(site: &Site, forecast: &Forecast, setpoints: &[Power]) -> Self {
        let Power { p: load, q } = forecast.load;
        let shunts = site.wiring.as_ref().map_or(0.0, |wiring| wiring.shunt.norm());
        let loads = Self {
            size: (load * load + q * q).sqrt() + shunts,
            device_value: 0.0,
            load,
            cost: forecast.energy_price * load,
        };
        site.devices.iter().zip(&forecast.ranges).zip(setpoints).fold(
            loads,
            |sum, ((device, range), setpoint)| {
                let size = device.s_max_mva;
                let paid_for = if device.kind == DeviceKind::Solar { range.p_ref } else { 0.0 };
                let cost =
                    device.cost(range.p_ref, *setpoint) + forecast.energy_price * (paid_for - setpoint.p);
                sum + Self {
                    size,
                    device_value: size * (device.cost_p.abs() + device.cost_pp * size),
                    load: 0.0,
                    cost,
                }
            },
        )
    }

    /// The scale of the flow into these buses; never zero.
    pub fn size(&self) -> f64 {
        self.size.max(1e-6)
    }
}

impl Add for Totals {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let (own, other) = (ScaleData::from(self), ScaleData::from(other));
        std::array::from_fn(|index| own[index] + other[index]).into()
    }
}

impl From<ScaleData> for Totals {
    fn from([size, device_value, load, cost]: ScaleData) -> Self {
        Self { size, device_value, load, cost }
    }
}

impl From<Totals> for ScaleData {
    fn from(Totals { size, device_value, load, cost }: Totals) -> Self {
        [size, device_value, load, cost]
    }
}

/// What a bus is told of its tree's scale, and of its own place in it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct TreeScaling {
    /// The magnitude of the impedance back to the source.
    pub impedance: f64,
    /// The tree's cost tolerance for each MVA of its size.
    resolution: f64,
    /// What the tree's devices charge, on average.
    device_price: f64,
    /// The share of a change in the energy price that does not get this far. Behind a binding rating it is
    /// nearly 1, because there the devices set the price among themselves.
    pub price_attenuation: f64,
}

impl TreeScaling {
    /// The source's view of its tree. Small drifts are ignored, so that they send no waves through it.
    pub fn revised(self, tree: &Totals) -> Self {
        let steady = |old: f64, new: f64| if (0.67..1.5).contains(&(new / old)) { old } else { new };
        let tolerance = tolerance::COST_SHARE * tolerance::cost_scale(tree.cost, tree.load);
        Self {
            impedance: 0.0,
            resolution: steady(self.resolution, tolerance / tree.size()),
            device_price: steady(self.device_price, tree.device_value / tree.size()),
            price_attenuation: 0.0,
        }
    }

    /// Whether this has come all the way from the source. A cold bus has only the default.
    pub fn is_from_source(&self) -> bool {
        self.resolution > 0.0
    }

    /// The scaling one line farther out.
    pub fn beyond(self, impedance: f64) -> Self {
        Self { impedance: self.impedance + impedance, ..self }
    }

    pub fn prices(&self, forecast: &Forecast) -> PriceScale {
        let market = forecast.energy_price.abs() + forecast.loss_price.abs();
        let typical = market.max(self.device_price).max(tolerance::LEAST_COST_SCALE_PER_MWH);
        let resolution = if self.is_from_source() { self.resolution } else { 1e-3 * typical };
        PriceScale { typical, resolution: resolution.max(1e-5 * typical).min(0.1 * typical) }
    }
}

impl From<ScaleData> for TreeScaling {
    fn from([impedance, resolution, device_price, price_attenuation]: ScaleData) -> Self {
        Self {
            impedance: impedance.abs(),
            resolution,
            device_price,
            price_attenuation: price_attenuation.clamp(0.0, 1.0),
        }
    }
}

impl From<TreeScaling> for ScaleData {
    fn from(TreeScaling { impedance, resolution, device_price, price_attenuation }: TreeScaling) -> Self {
        [impedance, resolution, device_price, price_attenuation]
    }
}

/// How large prices are, and how finely they matter.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PriceScale {
    /// A change of price that would move most devices.
    pub typical: f64,
    /// A price error that the cost tolerance just allows, if every device makes it.
    pub resolution: f64,
}

impl Default for PriceScale {
    fn default() -> Self {
        Self { typical: 1.0, resolution: 1.0 }
    }
}
