//! Which forecasts are solved ahead of time.

use feederwide_model::{DeviceKind, DeviceRange, Forecast, Power, Session, Site};

/// A forecast that the next one might resemble: the *base*, with one thing changed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Scenario {
    /// The energy price is this many times the last positive one.
    Price(f64),
    /// Every solar device has this share of its rating available.
    Sun(f64),
}

/// A scenario's index here names it on the wire. The prices are powers of `√3`, so any from 0.44 to 4 times the
/// present one is within a third of some scenario.
pub(super) const SCENARIOS: [Scenario; 8] = [
    Scenario::Price(0.0),
    Scenario::Price(0.58),
    Scenario::Price(1.0),
    Scenario::Price(1.73),
    Scenario::Price(3.0),
    Scenario::Sun(0.1),
    Scenario::Sun(0.45),
    Scenario::Sun(0.8),
];

/// Before the first forecast there is no load to set against the sun, so the scenarios above this share are left out.
const MOST_NET_SUN: f64 = 0.5;

impl Scenario {
    /// This scenario's version of `base`, if it has one.
    pub fn forecast(self, site: &Site, base: &Forecast, last_positive_price: f64) -> Option<Forecast> {
        match self {
            Self::Price(factor) => (last_positive_price > 0.0)
                .then(|| Forecast { energy_price: factor * last_positive_price, ..base.clone() }),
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

/// What stands in for the base before the first forecast: no load, no prices, and idle devices.
pub(super) fn empty_forecast(site: &Site) -> Forecast {
    Forecast {
        session: Session(0),
        energy_price: 0.0,
        loss_price: 0.0,
        load: Power::default(),
        phase_loads: Vec::new(),
        ranges: vec![DeviceRange { p_ref: 0.0, p_min: 0.0, p_max: 0.0 }; site.devices.len()],
    }
}
