//! The safeguard: while a bus's prices swing, it moves less and promises more.
//!
//! Exact slopes are right only until some device or limit changes state, and with linear costs that is at once.
//! Left alone, a deep tree can then swing for ever between "nobody responds" and "everybody does". So each bus
//! watches its own prices in two ways:
//!
//! - *unrest* is the fading peak of their distance from their recent mean. Every new forecast causes some;
//! - *turbulence* runs from 0 to 1 with the distance they have travelled lately. It stays 0 for one large move,
//!   and rises when they go to and fro.
//!
//! With both, devices are stiffened by a proximal term about an anchor that trails their setpoints. With unrest, a
//! device at a bound reports the slope it would show over a swing of that size. With turbulence, walls widen and
//! messages to the parent are averaged. All this makes the problem more nearly quadratic, and so solved in one
//! crossing. None of it moves a fixed point, where both measures are 0 and the anchors equal the setpoints.

use crate::Method;
use crate::device::{Offer, proximal_curvature};
use crate::scale::PriceScale;
use feederwide_model::{Forecast, Power, Site};
use nalgebra::Vector2;
use serde::{Deserialize, Serialize};

/// How long the mean price and the unrest remember.
const UNREST_MEMORY_S: f64 = 2.0;
/// How long the distance travelled is remembered.
const TRAVEL_MEMORY_S: f64 = 5.0;
/// The travel, in typical prices, at which turbulence begins, and the further travel at which it is one half.
const CALM_TRAVEL: f64 = 3.0;
const HALF_TURBULENT_TRAVEL: f64 = 5.0;
/// How far anchors trail their setpoints.
const ANCHOR_LAG_S: f64 = 0.7;

/// What a bus remembers of its prices, as premiums over the energy price, and its devices' anchors.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Damping {
    /// `plain` has its fixed penalties instead, and does not watch its prices.
    watchful: bool,
    last_premium: Vector2<f64>,
    mean_premium: Vector2<f64>,
    unrest: f64,
    travel: f64,
    anchors: Vec<Vector2<f64>>,
}

impl Damping {
    pub fn new(method: Method, site: &Site) -> Self {
        Self {
            watchful: method == Method::Curvature,
            last_premium: Vector2::zeros(),
            mean_premium: Vector2::zeros(),
            unrest: 0.0,
            travel: 0.0,
            anchors: vec![Vector2::zeros(); site.devices.len()],
        }
    }

    /// Brings the anchors into a new forecast's ranges.
    pub fn set_forecast(&mut self, forecast: &Forecast) {
        for (anchor, range) in self.anchors.iter_mut().zip(&forecast.ranges) {
            anchor.x = anchor.x.max(range.p_min).min(range.p_max);
        }
    }

    pub fn turbulence(&self) -> f64 {
        let excess = (self.travel - CALM_TRAVEL).max(0.0);
        excess / (excess + HALF_TURBULENT_TRAVEL)
    }

    /// The devices' problems, with their proximal terms.
    pub fn offers(&self, site: &Site, forecast: &Forecast, scale: PriceScale) -> Vec<Offer> {
        let softness = self.softness(scale);
        let devices = site.devices.iter().zip(&forecast.ranges).zip(&self.anchors);
        devices.map(|((device, range), anchor)| Offer::new(device, range, softness, anchor)).collect()
    }

    /// The least change of price that may move a device by its rating.
    fn softness(&self, scale: PriceScale) -> f64 {
        3.0 * scale.resolution + 0.3 * self.unrest + 4.0 * self.turbulence() * scale.typical
    }

    /// The swing of price that the reported slopes allow for, now that the prices stand at `premium`.
    pub fn spread(&self, premium: &Vector2<f64>, scale: PriceScale) -> f64 {
        0.02 * scale.typical + self.unrest.max((premium - self.mean_premium).norm())
    }

    /// Takes note of the prices after `elapsed_s`. Returns whether the damping has yet to fade.
    pub fn watch(&mut self, premium: &Vector2<f64>, scale: PriceScale, elapsed_s: f64) -> bool {
        if !self.watchful {
            return false;
        }
        let large = scale.typical.max(self.mean_premium.norm());
        let swing = (premium - self.mean_premium).cap_magnitude(large);
        let forgotten = share(elapsed_s, UNREST_MEMORY_S);
        self.mean_premium += forgotten * swing;
        self.unrest = (self.unrest * (1.0 - forgotten)).max(swing.norm().min(scale.typical));
        let stride = ((premium - self.last_premium).norm() / large).min(1.0);
        self.travel = self.travel * (1.0 - share(elapsed_s, TRAVEL_MEMORY_S)) + stride;
        self.last_premium = *premium;
        self.turbulence() > 0.0 || (!self.anchors.is_empty() && self.unrest > 1.5 * scale.resolution)
    }

    /// The proximal-point update: moves each anchor that distorts its device's price towards the setpoint.
    /// Returns whether any did.
    pub fn trail(&mut self, site: &Site, setpoints: &[Power], scale: PriceScale, elapsed_s: f64) -> bool {
        let softness = self.softness(scale);
        let mut moving = false;
        for ((anchor, setpoint), device) in self.anchors.iter_mut().zip(setpoints).zip(&site.devices) {
            let lag = Vector2::new(setpoint.p, setpoint.q) - *anchor;
            let distortion = 2.0 * proximal_curvature(device, softness).dot(&lag.abs());
            if distortion > 0.3 * scale.resolution {
                *anchor += share(elapsed_s, ANCHOR_LAG_S) * lag;
                moving = true;
            }
        }
        moving
    }
}

fn share(elapsed_s: f64, time_constant_s: f64) -> f64 {
    (elapsed_s / time_constant_s).min(1.0)
}
