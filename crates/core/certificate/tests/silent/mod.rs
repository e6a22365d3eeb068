//! Devices that may be anywhere in a range, on either kind of feeder.

use feederwide_grid::{Case, Network};
use feederwide_model::{InjectionRange, Power, Session, Site, Spread};
use feederwide_solver::{OperatingPoint, Spreads};
use rand::Rng;

/// Each by its device's index.
pub struct Silent(pub Vec<(usize, InjectionRange)>);

impl Silent {
    /// Gives a `share` of the devices a range of any shape about its setpoint, up to so many `ratings` wide.
    pub fn random(
        dice: &mut impl Rng,
        network: &Network,
        setpoints: &[Power],
        share: f64,
        ratings: f64,
    ) -> Self {
        let mut ranges = Vec::new();
        for (index, ((_, device), &expected)) in network.devices().iter().zip(setpoints).enumerate() {
            let q_per_p = [0.0, 0.0, 0.3, -0.5, 3.0][dice.random_range(0..5)];
            let mut about = |value: f64, chance: f64| {
                let mut reach = || {
                    f64::from(dice.random_bool(chance)) * dice.random::<f64>() * ratings * device.s_max_mva
                };
                [value - reach(), value + reach()]
            };
            let (p_mw, q_mvar) = (about(expected.p, 0.6), about(expected.q - q_per_p * expected.p, 0.2));
            let [p, q] = [about(0.0, 0.1), about(0.0, 0.1)].map(|[back, ahead]| back + ahead);
            let to_held = Power { p: p + q, q };
            if dice.random_bool(share) {
                ranges.push((index, InjectionRange { expected, p_mw, q_per_p, q_mvar, to_held }));
            }
        }
        Self(ranges)
    }

    /// For each bus, its own by their places.
    pub fn by_bus(&self, network: &Network) -> Vec<Vec<(usize, InjectionRange)>> {
        let mut all = vec![Vec::new(); network.sites().len()];
        for &(index, range) in &self.0 {
            let bus = network.devices()[index].0;
            all[bus].push((index - network.devices_at(bus).start, range));
        }
        all
    }

    /// What the buses estimate, once their news has crossed the tree.
    pub fn spreads(
        &self,
        (case, session): (&Case, Session),
        (sites, setpoints): (&[Site], &[Power]),
        point: impl Fn(usize) -> OperatingPoint,
    ) -> Vec<Spread> {
        let network = case.network();
        let (ranges, mut all) = (self.by_bus(network), Vec::from_iter(sites.iter().map(Spreads::new)));
        for bus in (0..sites.len()).rev().chain(0..sites.len()) {
            let solved = (&case.forecast_at(session, bus), &setpoints[network.devices_at(bus)]);
            all[bus].update(&sites[bus], solved, &ranges[bus], || point(bus));
            for (port, &(neighbour, far_port)) in network.links(bus).iter().enumerate() {
                let message = all[bus].message(port).clone();
                all[neighbour].hear(far_port, &message);
            }
        }
        all.iter().map(|spreads| *spreads.own()).collect()
    }

    /// The `setpoints`, with each of these devices at the shares of its range that `shares` picks.
    pub fn outcome(&self, setpoints: &[Power], mut shares: impl FnMut(usize) -> [f64; 3]) -> Vec<Power> {
        let mut injections = setpoints.to_vec();
        for (at, (index, range)) in self.0.iter().enumerate() {
            injections[*index] = range.at(shares(at));
        }
        injections
    }

    /// A corner, or now and then an inner point.
    pub fn random_outcome(&self, dice: &mut impl Rng, setpoints: &[Power]) -> Vec<Power> {
        let is_inner = dice.random_bool(0.25);
        self.outcome(setpoints, |_| {
            [(); 3].map(|()| if is_inner { dice.random() } else { dice.random::<bool>().into() })
        })
    }

    /// A corner at which moving any one device to another makes the `score` no higher.
    pub fn worst_outcome(&self, setpoints: &[Power], score: impl Fn(&[Power]) -> f64) -> Vec<Power> {
        let mut injections = setpoints.to_vec();
        for &(index, range) in self.0.iter().chain(&self.0) {
            let scored = range.corners().map(|corner| {
                injections[index] = corner;
                (score(&injections), corner)
            });
            injections[index] =
                scored.into_iter().max_by(|a, b| a.0.total_cmp(&b.0)).expect("there are eight").1;
        }
        injections
    }
}
