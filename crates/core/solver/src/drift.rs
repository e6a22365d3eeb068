//! How far an iterate has moved since its bus voted with it.
//!
//! A vote is sound however old its iterate is. A stale one only leaves the proof less slack, so a small drift is not worth another.

use crate::Solver;
use feederwide_model::{Approach, Complex, Declaration, Leg, MOST_PHASES, Power, Site, Spread, Swing};

/// Each of these makes a drift of 1: a share of a device's rating, a share of the typical price, and a voltage.
const RATING_SHARE: f64 = 0.01;
const PRICE_SHARE: f64 = 0.01;
const VOLTAGE_PU: f64 = 0.001;
/// A high premium shows that the devices bear on a limit that binds, where small moves add up. So a device's move counts so
/// many more times for each typical price.
const WEIGHT_PER_PREMIUM: f64 = 10.0;
/// So does a change of a swing or of the room that is kept, by this share of how far its phasor can go, unless that is below the next.
const SWING_SHARE: f64 = 0.01;
const LEAST_SWING_PU: f64 = 1e-5;

/// What a vote takes from an unbalanced iterate.
#[derive(Clone, Debug)]
pub struct Snapshot {
    state: BusState,
    setpoints: Vec<Power>,
    spread: Spread,
    edge_share: f64,
    approach: Approach,
}

/// The phasors at an unbalanced bus, and what it declares.
#[derive(Clone, Debug)]
pub(crate) struct BusState {
    pub voltage: [Complex; MOST_PHASES],
    pub current_price: [Complex; MOST_PHASES],
    pub voltage_price: [Complex; MOST_PHASES],
    /// The root mean square of what losses and limits add to the prices.
    pub premium: f64,
    pub declared: Declaration,
}

impl Solver {
    /// What a vote would take from it now. A balanced bus corrects its vote for its children's, so it has none.
    pub fn snapshot(&self) -> Option<Snapshot> {
        let (state, setpoints) = (self.bus_state()?, self.setpoints().to_vec());
        Some(Snapshot {
            state,
            setpoints,
            spread: *self.spread(),
            edge_share: self.edge_share(),
            approach: self.approach(),
        })
    }

    /// How far it has moved from an earlier [`snapshot`](Self::snapshot). Below 1, an easy session is proved with either.
    pub fn drift(&self, site: &Site, then: &Snapshot) -> f64 {
        let is_alike = |now: &BusState| {
            (now.declared, self.edge_share(), self.approach())
                == (then.state.declared, then.edge_share, then.approach)
                && self.miss().is_none()
        };
        let Some(now) = self.bus_state().filter(is_alike) else { return f64::INFINITY };
        let farthest = |now: &[Complex], then: &[Complex]| {
            now.iter().zip(then).map(|(now, then)| (now - then).norm_sqr()).fold(0.0, f64::max).sqrt()
        };
        let moves = self.setpoints().iter().zip(&then.setpoints).zip(&site.devices);
        let of_ratings =
            moves.map(|((now, then), device)| (now.p - then.p).hypot(now.q - then.q) / device.s_max_mva);
        let weight = 1.0 + WEIGHT_PER_PREMIUM * now.premium / self.typical_price();
        let price = farthest(&now.current_price, &then.state.current_price)
            + self.source_impedance_pu() * farthest(&now.voltage_price, &then.state.voltage_price);
        (weight * of_ratings.fold(0.0, f64::max) / RATING_SHARE)
            .max(price / (PRICE_SHARE * self.typical_price()))
            .max(farthest(&now.voltage, &then.state.voltage) / VOLTAGE_PU)
            .max(spread_drift(self.spread(), &then.spread))
    }
}

fn spread_drift(now: &Spread, then: &Spread) -> f64 {
    // Every field is named, so that a new one is not overlooked.
    let Spread {
        towards_limits,
        kept,
        flow_mw,
        window,
        voltage_pu,
        current_pu,
        marks_afterwards,
        exposure,
        flow_exposure,
        up_to_date: _,
        at_devices_pu: _,
    } = *now;
    let has_same_choices = (now.is_none(), window.is_some(), marks_afterwards, exposure, flow_exposure)
        == (then.is_none(), then.window.is_some(), then.marks_afterwards, then.exposure, then.flow_exposure);
    if !has_same_choices {
        return f64::INFINITY;
    } else if now.is_none() {
        return 0.0;
    }
    let share = |change: f32, size: f64| f64::from(change.abs()) / (SWING_SHARE * size + LEAST_SWING_PU);
    let moved = |now: Swing, then: Swing, size| {
        share(now.linear - then.linear, size).max(share(now.allowance - then.allowance, size))
    };
    let sizes = [voltage_pu, voltage_pu, current_pu];
    let of_limit = |place: usize, kind: usize| {
        moved(towards_limits[place][kind], then.towards_limits[place][kind], sizes[kind])
            .max(share(kept[place][kind] - then.kept[place][kind], sizes[kind]))
    };
    let of_limits =
        (0..Leg::PLACES).flat_map(|place| (0..sizes.len()).map(move |kind| of_limit(place, kind)));
    let of_flow = [0, 1].map(|way| moved(flow_mw[way], then.flow_mw[way], current_pu));
    of_limits.chain(of_flow).fold(0.0, f64::max)
}
