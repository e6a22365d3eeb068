//! How a tree's solar plants share the curtailment that its limits need.
//!
//! A rule only gives each plant other costs for a session, so the controllers know nothing of it, and prove the session as
//! ever. `docs/study/fairness.md` is the manual, and `journal/fairness.md` has what was tried.

use crate::{Case, Conditions, Problem, SESSIONS_AN_HOUR};
use feederwide_model::{Device, DeviceId, DeviceKind, DeviceRange, KW_PER_MW, Offer, Power};
use serde::Serialize;
use std::collections::BTreeMap;

/// What it costs to curtail a plant's first MWh and its last, as shares of the price of a MWh that is lost in the lines.
///
/// Below the first, sun would be curtailed just to save losses. Above 1, it would pay to waste power in the lines.
pub const CURTAILING_SHARES: [f64; 2] = [0.15, 0.9];

/// A loss of this long ago counts for 1/e.
const MEMORY_H: f64 = 30.0 * 24.0;

/// Smaller shares of the sun, or of a rating, count as none.
const LEAST_SHARE: f64 = 1e-3;

/// Who gives way first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, strum::Display, strum::EnumString)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case", ascii_case_insensitive)]
pub enum Rule {
    /// Those whose power matters most to the limit, by the devices' own costs.
    #[default]
    LeastCost,
    /// All behind a limit, each by a share of its sun.
    Proportional,
    /// Those who have lost the least in the last weeks.
    Evened,
}

impl Rule {
    /// The prices at its bus at which a plant begins to give way, and at which it has given all.
    ///
    /// Its `standing` is 0 if it has lost the least of its tree, and near 1 if the most. Nothing if its own costs hold.
    pub fn prices(self, energy_price: f64, loss_price: f64, standing: f64) -> Option<[f64; 2]> {
        let (price_of_losses, [least, last]) = (energy_price + loss_price, CURTAILING_SHARES);
        let first = least * (last / least).powf(0.9 * standing);
        (self != Self::LeastCost && price_of_losses > 0.0)
            .then(|| [first, last].map(|share| energy_price - share * price_of_losses))
    }
}

/// A plant's sun, and how much of it was not taken.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Loss {
    /// What it could have given.
    pub available_kwh: f64,
    /// What of that it did not give.
    pub curtailed_kwh: f64,
}

impl Loss {
    /// That of a plant in one session.
    pub fn in_session(device: &Device, range: DeviceRange, given_mw: f64) -> Self {
        let sun = sun_mw(device, range);
        let [available_kwh, curtailed_kwh] =
            [sun, sun - given_mw].map(|mw| KW_PER_MW * mw.max(0.0) / SESSIONS_AN_HOUR);
        Self { available_kwh, curtailed_kwh }
    }

    /// That of each plant of a `problem` in one session, if its devices give these `powers`.
    pub fn of_each(problem: &Problem, powers: impl IntoIterator<Item = Power>) -> Vec<(DeviceId, Self)> {
        let plants =
            problem.devices().zip(powers).filter(|((_, device, _), _)| device.kind == DeviceKind::Solar);
        plants
            .map(|((_, device, range), given)| (device.id, Self::in_session(device, range, given.p)))
            .collect()
    }

    /// From 0 to 1.
    pub fn share(self) -> f64 {
        self.curtailed_kwh / self.available_kwh.max(self.curtailed_kwh).max(f64::MIN_POSITIVE)
    }

    /// With `other` added to this `part` of it.
    pub fn and(self, part: f64, other: Self) -> Self {
        Self {
            available_kwh: part * self.available_kwh + other.available_kwh,
            curtailed_kwh: part * self.curtailed_kwh + other.curtailed_kwh,
        }
    }
}

/// What each plant has lost in the last weeks.
#[derive(Clone, Debug, Default)]
pub struct Losses(BTreeMap<DeviceId, Loss>);

impl Losses {
    /// Adds a plant's next `hours`.
    pub fn add(&mut self, device: DeviceId, hours: f64, loss: Loss) {
        let own = self.0.entry(device).or_default();
        *own = own.and(Self::left_after(hours), loss);
    }

    /// The part of a loss that still counts after so many `hours`.
    pub fn left_after(hours: f64) -> f64 {
        (-hours / MEMORY_H).exp()
    }

    /// The share of its sun that a plant has lost.
    pub fn share_of(&self, device: DeviceId) -> f64 {
        self.0.get(&device).map_or(0.0, |loss| loss.share())
    }

    /// By device index, the offer of each plant that has sun, a rule, and no cost in the `forecast`.
    pub fn offers(&self, case: &Case, forecast: &Conditions) -> BTreeMap<usize, Offer> {
        let (devices, mut offers) = (case.network().devices(), BTreeMap::new());
        let lost = |index: usize| self.share_of(devices[index].1.id);
        for tree in case.network().trees() {
            let rule = case.rule_at(tree.buses.start);
            let plants = tree.devices.clone().filter(|&index| devices[index].1.kind == DeviceKind::Solar);
            let mut shares = Vec::from_iter(
                plants.clone().map(lost).filter(|&share| rule == Rule::Evened && share > LEAST_SHARE),
            );
            shares.sort_by(f64::total_cmp);
            for index in plants.filter(|index| !forecast.costs.contains_key(index)) {
                let (device, range) = (devices[index].1, forecast.ranges[index]);
                let sun = sun_mw(&device, range);
                let standing =
                    shares.partition_point(|&share| share <= lost(index)) as f64 / shares.len().max(1) as f64;
                let prices = rule.prices(forecast.energy_price, forecast.loss_price, standing);
                // Sun that is not worth its own cost is curtailed for the price, and not for a limit.
                let is_wanted = sun > LEAST_SHARE * device.s_max_mva && forecast.energy_price > device.cost_p;
                if let Some([first, last]) = prices.filter(|_| is_wanted) {
                    let cost_pp = (first - last) / (2.0 * sun);
                    offers.insert(
                        index,
                        Offer {
                            cost_p: Some(first + 2.0 * cost_pp * (range.p_ref - sun)),
                            cost_pp: Some(cost_pp),
                        },
                    );
                }
            }
        }
        offers
    }
}

/// Sun beyond a plant's rating or its `range` is not its to give.
fn sun_mw(device: &Device, range: DeviceRange) -> f64 {
    range.p_ref.min(range.p_max).min(device.most_p())
}
