//! How a tree's solar plants and connections share the curtailment that its limits need.
//!
//! A rule only gives each plant other costs for a session, so the controllers know nothing of it, and prove the session as
//! ever. `docs/study/fairness.md` is the manual, and `journal/fairness.md` has what was tried.

use crate::{Case, Conditions, Problem, SESSIONS_AN_HOUR};
use feederwide_model::{Device, DeviceId, DeviceRange, KW_PER_MW, Offer, Power};
use serde::Serialize;
use std::collections::BTreeMap;

/// No plant underbids to less than this share of the price of line losses, or it would be curtailed just to save those.
const LEAST_PRICE_SHARE: f64 = 0.15;

/// Where that is over this share of a plant's own price, it would leave no room to underbid, and the losses on its path count.
const FLOOR_SHARE_MAX: f64 = 0.3;

/// A plant gives way for another's voltage only if it has this share of that one's effect on it.
const LEAST_EFFECT: f64 = 0.3;

/// To give way first, a plant asks this share of what its effect is worth. The rest covers the difference in their line losses.
const UNDERBID: f64 = 0.8;

/// Smaller shares of the sun, or of a rating, count as none.
const LEAST_SHARE: f64 = 1e-3;

/// Who gives way first.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, strum::Display, strum::EnumString,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case", ascii_case_insensitive)]
pub enum Rule {
    /// Those whose power matters most to the limit, by the devices' own costs.
    #[default]
    LeastCost,
    /// Those who have lost the smallest share of the day's sun.
    Proportional,
    /// Those who have lost the smallest share of the month's.
    Evened,
}

impl Rule {
    /// Those that go by what plants have lost.
    pub const WITH_MEMORY: [Self; 2] = [Self::Proportional, Self::Evened];

    /// The part of a loss that still counts after so many `hours`.
    pub fn left_after(self, hours: f64) -> f64 {
        (-hours / if self == Self::Evened { 30.0 * 24.0 } else { 6.0 }).exp()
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
        let plants = problem.devices().zip(powers).filter(|((_, device, _), _)| device.can_lose_sun());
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

/// What each plant has lost, as each rule remembers it.
#[derive(Clone, Debug, Default)]
pub struct Losses(pub BTreeMap<(DeviceId, Rule), Loss>);

impl Losses {
    /// Adds a plant's next session.
    pub fn add(&mut self, device: DeviceId, loss: Loss) {
        for rule in Rule::WITH_MEMORY {
            let own = self.0.entry((device, rule)).or_default();
            *own = own.and(rule.left_after(SESSIONS_AN_HOUR.recip()), loss);
        }
    }

    /// By device index, the offer of each plant that is to give way for another, and has no cost in the `forecast`.
    pub fn offers(&self, case: &Case, forecast: &Conditions) -> BTreeMap<usize, Offer> {
        let plant = |(index, &(bus, device)): (usize, &(usize, Device))| {
            let rule =
                Some(case.rule_at(bus)).filter(|&rule| rule != Rule::LeastCost && device.can_lose_sun())?;
            Some((
                index,
                bus,
                self.0.get(&(device.id, rule)).map_or(0.0, |loss| loss.share()).max(LEAST_SHARE),
            ))
        };
        let plants = Vec::from_iter(case.network().devices().iter().enumerate().filter_map(plant));
        let (price, price_of_losses) =
            (forecast.energy_price, forecast.energy_price + forecast.loss_price_used());
        // From a connection's `cost_p` to that of a plant which asks the same, and back.
        let as_plant =
            |device: &Device, cost_p| if device.is_connection() { price.min(0.0) - cost_p } else { cost_p };
        // What a plant asks for the first of its sun that it gives up, and for the last.
        let own_prices = |index: usize| {
            let (device, range) = (case.network().devices()[index].1, forecast.ranges[index]);
            [sun_mw(&device, range), 0.0]
                .map(|p| price - as_plant(&device, device.cost_p) + 2.0 * device.cost_pp * (range.p_ref - p))
        };
        let worst =
            Worst::of(case, plants.iter().map(|&(index, bus, lost)| (bus, lost, own_prices(index)[0])));
        let lost_on_path = marginal_losses(case, forecast);
        let offer = |(index, bus, lost): (usize, usize, f64)| {
            let (device, range) = (case.network().devices()[index].1, forecast.ranges[index]);
            // No price is above the plant's own, since it might then pay to waste power, and no session could be proved.
            let (sun, [own, last]) = (sun_mw(&device, range), own_prices(index));
            let floor = (LEAST_PRICE_SHARE * price_of_losses)
                .min((FLOOR_SHARE_MAX * own).max(lost_on_path[bus] * price_of_losses));
            let first = (own * worst.discount(case, bus, lost, own)).max(floor);
            let cost_pp = (last - first) / (2.0 * sun);
            let cost_p = as_plant(&device, price - first + 2.0 * cost_pp * (range.p_ref - sun));
            (first < own && sun > LEAST_SHARE * device.s_max_mva && !forecast.costs.contains_key(&index))
                .then_some((index, Offer { cost_p: Some(cost_p), cost_pp: Some(cost_pp) }))
        };
        plants.into_iter().filter_map(offer).collect()
    }
}

/// By bus index: the resistance from the source, and the plants at or below the bus that have lost the most.
struct Worst {
    resistance: Vec<f64>,
    /// One for each doubling of the resistance, so that a far plant does not hide those that others can give way for.
    below: Vec<BTreeMap<i32, Rival>>,
}

/// The worse off, the greater.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
struct Rival {
    lost: f64,
    /// From the source.
    resistance: f64,
    price: f64,
}

impl Worst {
    /// Of plants at these buses that have lost these shares, and ask these prices.
    fn of(case: &Case, plants: impl Iterator<Item = (usize, f64, f64)>) -> Self {
        let (mut resistance, mut below) =
            (Vec::<f64>::new(), vec![BTreeMap::<_, Rival>::new(); case.sites().len()]);
        for (bus, site) in case.sites().iter().enumerate() {
            resistance.push(
                case.parent(bus).zip(site.line).map_or(0.0, |(parent, line)| resistance[parent] + line.r_pu),
            );
        }
        for (bus, lost, price) in plants {
            let (plant, doublings) =
                (Rival { lost, resistance: resistance[bus], price }, resistance[bus].log2().floor());
            for at in way_up(case, bus) {
                let worst = below[at].entry(doublings as i32).or_default();
                if *worst >= plant {
                    break;
                }
                *worst = plant;
            }
        }
        Self { resistance, below }
    }

    /// The share of its own price that a plant asks. One that has lost half as much as another underbids that one.
    ///
    /// So the worst plant of an area asks its own price. A lower one would only make it lose sun that reactive power can save.
    fn discount(&self, case: &Case, bus: usize, lost: f64, price: f64) -> f64 {
        let against = |at: usize, rival: &Rival| {
            let effect = self.resistance[at] / rival.resistance;
            // Behind a rating, all have the same effect.
            let worth = if (LEAST_EFFECT..=1.0).contains(&effect) { effect } else { 1.0 };
            let tariff = if lost < rival.lost && rival.price < price {
                (rival.price / price).clamp(0.0, 1.0)
            } else {
                1.0
            };
            tariff * (UNDERBID * worth).powf((2.0 * (1.0 - lost / rival.lost)).min(1.0))
        };
        let rivals = |at: usize| {
            [0.0, LEAST_EFFECT].into_iter().filter_map(move |least_effect| {
                let near = self.below[at]
                    .values()
                    .filter(|one| self.resistance[at] >= least_effect * one.resistance);
                Some((at, near.reduce(|worst, one| if one > worst { one } else { worst })?))
            })
        };
        way_up(case, bus).flat_map(rivals).map(|(at, rival)| against(at, rival)).fold(1.0, f64::min)
    }
}

/// By bus index, the most that is lost on the way of one more MW. Ratings bound the exports.
fn marginal_losses(case: &Case, forecast: &Conditions) -> Vec<f64> {
    let mut exports = Vec::from_iter(forecast.loads.iter().map(|load| -load.p));
    for (&(bus, _), range) in case.network().devices().iter().zip(&forecast.ranges) {
        exports[bus] += range.p_max;
    }
    let mut shares = Vec::<f64>::new();
    for (bus, (site, export)) in case.sites().iter().zip(case.network().sum_below(exports)).enumerate() {
        shares.push(case.parent(bus).zip(site.line).map_or(0.0, |(parent, line)| {
            let rating = line.i_max_pu.filter(|_| site.wiring.is_none()).unwrap_or(f64::INFINITY);
            shares[parent] + 2.0 * line.r_pu * export.clamp(0.0, rating)
        }));
    }
    shares
}

fn way_up(case: &Case, bus: usize) -> impl Iterator<Item = usize> {
    std::iter::successors(Some(bus), |&bus| case.parent(bus))
}

/// Sun beyond a plant's rating or its `range` is not its to give.
fn sun_mw(device: &Device, range: DeviceRange) -> f64 {
    range.p_ref.min(range.p_max).min(device.most_p())
}
