//! Which forecasts are solved ahead of time.

use crate::forecast::validate;
use feederwide_model::{DeviceKind, DeviceRange, Forecast, PlanningRows, Session, Site};
use feederwide_solver::guess;

/// A forecast that the next one might resemble: the *base*, with one thing changed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Scenario {
    /// The energy price is this many times the [usual one](usual_price).
    Price(f64),
    /// Every solar device has this share of its rating available.
    Sun(f64),
    /// The base of a cold unbalanced tree. Such a tree has no other scenarios: their messages would not fit in a datagram.
    Empty,
}

/// A scenario's index here names it on the wire. At the highest price the devices' own costs hardly count, so it serves for
/// any higher one too.
pub(super) const SCENARIOS: [Scenario; 9] = [
    Scenario::Price(0.0),
    Scenario::Price(0.5),
    Scenario::Price(1.0),
    Scenario::Price(2.5),
    Scenario::Price(15.0),
    Scenario::Sun(0.1),
    Scenario::Sun(0.45),
    Scenario::Sun(0.8),
    Scenario::Empty,
];

/// The place of [`Scenario::Empty`]. It is the last, so its message may have any length.
pub(super) const EMPTY: usize = SCENARIOS.len() - 1;

/// Before the first forecast there is no load to set against the sun, so the scenarios above this share are left out.
const MOST_NET_SUN: f64 = 0.5;

/// A price that differs from the usual one by more than this factor is a spike or a slump, which will probably pass.
const SPIKE: f64 = 3.5;
/// The usual price follows one by this factor in each session.
const DRIFT: f64 = 1.15;

/// The usual energy price after a session at `price`, given the `usual` one before it. That is 0 until a price is positive.
pub(super) fn usual_price(usual: f64, price: f64) -> f64 {
    if price <= 0.0 {
        usual
    } else if usual == 0.0 || (usual / SPIKE..usual * SPIKE).contains(&price) {
        price
    } else {
        price.clamp(usual / DRIFT, usual * DRIFT)
    }
}

/// The base before the first forecast. A bus whose `planning` rows do not fit its site counts as idle.
pub(super) fn first_base(site: &Site, planning: Option<&PlanningRows>) -> Forecast {
    let planned = guess(site, planning);
    let fits = validate(site, &Forecast { session: Session(1), ..planned.clone() }).is_ok();
    if fits { planned } else { guess(site, None) }
}

impl Scenario {
    /// This scenario's version of `base`, if it has one.
    pub fn forecast(self, site: &Site, base: &Forecast, usual_price: f64) -> Option<Forecast> {
        match self {
            Self::Empty => site.wiring.is_some().then(|| base.clone()),
            _ if site.wiring.is_some() => None,
            Self::Price(factor) => {
                (usual_price > 0.0).then(|| Forecast { energy_price: factor * usual_price, ..base.clone() })
            }
            Self::Sun(share) if base.session == Session(0) && share > MOST_NET_SUN => None,
            Self::Sun(share) => {
                let ranges = site.devices.iter().zip(&base.ranges).map(|(device, &range)| {
                    let available = share * device.s_max_mva;
                    let sunlit =
                        DeviceRange { p_ref: available, p_min: range.p_min.min(0.0), p_max: available };
                    if device.kind == DeviceKind::Solar { sunlit } else { range }
                });
                Some(Forecast { ranges: ranges.collect(), ..base.clone() })
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::usual_price;

    #[test]
    fn the_usual_price_outlasts_a_spike_but_follows_a_lasting_change() {
        let after = |prices: &[f64]| prices.iter().fold(0.0, |usual, &price| usual_price(usual, price));
        assert_eq!(after(&[-5.0, 50.0, 0.0, 120.0]), 120.0);
        assert!(after(&[50.0, 3000.0, 3000.0]) < 70.0);
        assert_eq!(after(&[&[50.0], &[3000.0; 30][..]].concat()), 3000.0);
    }
}
