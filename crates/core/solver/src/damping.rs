//! The safeguard against oscillation: while a bus's prices swing, its devices move less and it reports more slope.
//!
//! Exact slopes are right only until some device or limit changes state, and with linear costs that is at once.
//! Left alone, a deep tree can then swing for ever between "nobody responds" and "everybody does". So each bus
//! measures its own prices in two ways:
//!
//! - the *price deviation* is the fading peak of their distance from their recent mean. Every new forecast causes some;
//! - the *oscillation* runs from 0 to 1 with their recent total variation. It stays 0 for one large move, and rises
//!   when they go to and fro.
//!
//! Both raise the weight of a proximal term, whose *anchor* follows the device's setpoint with a lag. With a price
//! deviation, a device at a bound reports the secant slope over a move of that size. With oscillation, the limit
//! penalties widen. All this makes the problem more nearly quadratic. None of
//! it moves a fixed point, where both measures are 0 and the anchors equal the setpoints.

use crate::device::{DeviceProblem, proximal_curvature};
use crate::scale::PriceScale;
use feederwide_model::{Forecast, Power, Site};
use nalgebra::{SVector, Vector2};
use serde::{Deserialize, Serialize};

/// How long the mean price and the price deviation remember.
const DEVIATION_MEMORY_S: f64 = 2.0;
/// How long the total variation is remembered.
const VARIATION_MEMORY_S: f64 = 5.0;
/// The total variation, in typical prices, at which oscillation begins, and how much more makes it one half.
const OSCILLATION_THRESHOLD: f64 = 3.0;
const HALF_OSCILLATION: f64 = 5.0;
/// How far anchors lag their setpoints.
const ANCHOR_LAG_S: f64 = 0.7;
/// Beyond this many typical prices, the proximal weight grows with the premium. The slopes leave out terms that grow with it,
/// and those would otherwise outweigh the devices' own curvature, so that the iteration diverges.
pub const ORDINARY_PREMIUM: f64 = 5.0;
/// An anchor rests while it distorts such a premium by less than this share.
const HARMLESS_SHARE: f64 = 1e-3;
const STRAIN_WEIGHT: f64 = 2.0;
/// Best effort must prove its cost at such prices, so its anchors have to arrive.
const BEST_EFFORT_WEIGHT: f64 = 0.4;

/// What a bus remembers of its `N` prices, as premiums over the energy price, and its devices' anchors.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Damping<const N: usize = 2> {
    last_premium: SVector<f64, N>,
    mean_premium: SVector<f64, N>,
    price_deviation: f64,
    total_variation: f64,
    anchors: Vec<Vector2<f64>>,
}

impl<const N: usize> Damping<N> {
    pub fn new(site: &Site) -> Self {
        Self {
            last_premium: SVector::zeros(),
            mean_premium: SVector::zeros(),
            price_deviation: 0.0,
            total_variation: 0.0,
            anchors: vec![Vector2::zeros(); site.devices.len()],
        }
    }

    /// Brings the anchors into a new forecast's ranges.
    pub fn set_forecast(&mut self, forecast: &Forecast) {
        for (anchor, range) in self.anchors.iter_mut().zip(&forecast.ranges) {
            anchor.x = anchor.x.max(range.p_min).min(range.p_max);
        }
    }

    /// Multiplies the prices that it remembers by `factor`.
    pub fn scale_prices(&mut self, factor: f64) {
        self.last_premium *= factor;
        self.mean_premium *= factor;
        self.price_deviation *= factor;
    }

    pub fn oscillation(&self) -> f64 {
        let excess = (self.total_variation - OSCILLATION_THRESHOLD).max(0.0);
        excess / (excess + HALF_OSCILLATION)
    }

    /// The devices' problems, with their proximal terms.
    pub fn devices(&self, site: &Site, forecast: &Forecast, scale: PriceScale) -> Vec<DeviceProblem> {
        let proximal_weight = self.proximal_weight(site, scale);
        let devices = site.devices.iter().zip(&forecast.ranges).zip(&self.anchors);
        devices
            .map(|((device, range), anchor)| DeviceProblem::new(device, range, proximal_weight, anchor))
            .collect()
    }

    /// The least change of price that may move a device by its rating.
    fn proximal_weight(&self, site: &Site, scale: PriceScale) -> f64 {
        // Behind a limit that gives way, prices swing by thousands of typical ones.
        let swing = scale.typical.max(0.1 * self.mean_premium.norm());
        let per_strain = if site.softness.is_best_effort { BEST_EFFORT_WEIGHT } else { STRAIN_WEIGHT };
        per_strain * self.strain(scale)
            + 3.0 * scale.resolution
            + 0.3 * self.price_deviation
            + 4.0 * self.oscillation() * swing
    }

    /// By how much the bus's prices exceed the ordinary ones.
    fn strain(&self, scale: PriceScale) -> f64 {
        (self.last_premium.norm() - ORDINARY_PREMIUM * scale.typical).max(0.0)
    }

    /// The swing of price that the reported slopes allow for, now that the prices stand at `premium`.
    pub fn spread(&self, premium: &SVector<f64, N>, scale: PriceScale) -> f64 {
        0.02 * scale.typical + self.price_deviation.max((premium - self.mean_premium).norm())
    }

    /// Takes note of a step that came after `elapsed_s`. Returns whether the damping has yet to fade, and whether an anchor has yet to arrive.
    pub fn update(
        &mut self,
        site: &Site,
        premium: &SVector<f64, N>,
        setpoints: &[Power],
        scale: PriceScale,
        elapsed_s: f64,
    ) -> [bool; 2] {
        [
            self.observe_prices(premium, scale, elapsed_s),
            self.update_anchors(site, setpoints, scale, elapsed_s),
        ]
    }

    fn observe_prices(&mut self, premium: &SVector<f64, N>, scale: PriceScale, elapsed_s: f64) -> bool {
        let large = scale.typical.max(self.mean_premium.norm());
        let swing = (premium - self.mean_premium).cap_magnitude(large);
        let forgotten = share(elapsed_s, DEVIATION_MEMORY_S);
        self.mean_premium += forgotten * swing;
        self.price_deviation =
            (self.price_deviation * (1.0 - forgotten)).max(swing.norm().min(scale.typical));
        let stride = ((premium - self.last_premium).norm() / large).min(1.0);
        self.total_variation = self.total_variation * (1.0 - share(elapsed_s, VARIATION_MEMORY_S)) + stride;
        self.last_premium = *premium;
        self.oscillation() > 0.0
            || (!self.anchors.is_empty() && self.price_deviation > 1.5 * scale.resolution)
    }

    /// The proximal-point update: moves each anchor that distorts its device's price towards the setpoint.
    fn update_anchors(
        &mut self,
        site: &Site,
        setpoints: &[Power],
        scale: PriceScale,
        elapsed_s: f64,
    ) -> bool {
        let proximal_weight = self.proximal_weight(site, scale);
        let share_of_strain = if site.softness.is_best_effort { 0.0 } else { HARMLESS_SHARE };
        let (mut moving, harmless) = (false, 0.3 * scale.resolution + share_of_strain * self.strain(scale));
        for ((anchor, setpoint), device) in self.anchors.iter_mut().zip(setpoints).zip(&site.devices) {
            let lag = Vector2::new(setpoint.p, setpoint.q) - *anchor;
            let distortion = 2.0 * proximal_curvature(device, proximal_weight).dot(&lag.abs());
            if distortion > harmless {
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
