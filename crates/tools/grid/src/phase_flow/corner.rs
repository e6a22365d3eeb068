//! The corner of the devices' ranges that takes one voltage or current farthest towards its limit.
//!
//! Where phases are coupled, that has some devices at one end and some at the other. One sweep to the source and one back give
//! the gradient of the magnitude in every bus's current, and so the side that each device is worst on.

use super::{Bus, Triple};
use crate::Problem;
use feederwide_model::{Complex, InjectionRange, Leg, Limit, Power};

/// The gradient turns as the devices move, so it is taken again at the corner that it has led to.
const PASSES: usize = 2;
/// A device that is not behind a line moves its current only through the voltage.
const VOLTAGE_WEIGHT: f64 = 1e-3;

impl Problem<'_> {
    /// Injections within these `ranges` at which one `leg` of a `bus` is worst for this `kind` of limit. That is a local search, and proves nothing.
    pub fn worst_corner(&self, ranges: &[InjectionRange], bus: usize, leg: &Leg, kind: Limit) -> Vec<Power> {
        let legs = self.legs_of_ranges(ranges);
        let mut corner = Vec::from_iter(ranges.iter().map(|range| range.at([0.5; 3])));
        for _ in 0..PASSES {
            let Some(buses) = self.settled(&corner) else { break };
            let gradient = gradient(&buses, bus, leg, kind);
            for &(device, at, ref own) in &legs {
                let gain = |step: Power| {
                    let of_leg = |leg: &Leg| {
                        let drawn = -(Complex::from(step) / leg.voltage(buses[at].voltage.as_slice())).conj();
                        (leg.voltage(gradient[at].as_slice()).conj() * drawn).re
                    };
                    own.iter().map(of_leg).sum::<f64>()
                };
                let corners = ranges[device].corners().into_iter();
                corner[device] =
                    corners.max_by(|&a, &b| gain(a).total_cmp(&gain(b))).expect("there are eight");
            }
        }
        corner
    }

    /// Each device whose range is more than a point, with its bus and its legs.
    fn legs_of_ranges(&self, ranges: &[InjectionRange]) -> Vec<(usize, usize, Vec<Leg>)> {
        let uncertain = self.devices().enumerate().filter(|(device, _)| !ranges[*device].is_point());
        let with_legs = |(index, (at, device, _)): (usize, (usize, &feederwide_model::Device, _))| {
            let legs = self.sites()[at].wiring.as_ref().map(|wiring| wiring.legs(&[*device], &[]).all);
            (index, at, legs.unwrap_or(vec![Leg::BALANCED]))
        };
        uncertain.map(with_legs).collect()
    }
}

/// How that magnitude moves towards its limit with the currents that each bus draws.
fn gradient(buses: &[Bus], bus: usize, leg: &Leg, kind: Limit) -> Vec<Triple> {
    let mut gradient = vec![Triple::zeros(); buses.len()];
    let (across, mut weights) = (leg.voltage(buses[bus].voltage.as_slice()), Triple::zeros());
    weights[leg.from] = across * if kind == Limit::Current { -VOLTAGE_WEIGHT } else { kind.sign() };
    if let Some(to) = leg.to {
        weights[to] = -weights[leg.from];
    }
    let mut at = bus;
    while at > 0 {
        gradient[at] = -buses[at].impedance.ad_mul(&weights);
        (weights, at) = (buses[at].ratio.ad_mul(&weights), buses[at].parent);
    }
    if kind == Limit::Current {
        gradient[bus][leg.from] += Complex::cis(buses[bus].current[leg.from].arg());
    }
    for (at, own) in buses.iter().enumerate().skip(1) {
        gradient[at] = gradient[at] + own.ratio * gradient[own.parent];
    }
    gradient
}

#[cfg(test)]
mod tests {
    use crate::generate::{Recipe, generate};
    use feederwide_model::{InjectionRange, Limit, Session};

    #[test]
    fn no_corner_of_an_unbalanced_feeder_is_worse_and_the_two_ends_are_milder() {
        let recipe = Recipe { buses: 14, depth: 5, sessions: 1, seed: 3, ..Recipe::default() };
        let case = generate(&recipe).unwrap().unbalanced(3);
        let problem = case.problem(&case.network().trees()[0], Session(1));
        let either_way = |most: f64| InjectionRange { p_mw: [-most, most], ..InjectionRange::default() };
        let ranges =
            Vec::from_iter(problem.devices().map(|(_, device, _)| either_way(0.3 * device.s_max_mva)));
        assert!((3..12).contains(&ranges.len()), "{}", ranges.len());
        let highest_pu = |injections: &[_]| {
            let state = problem.power_flow(injections).unwrap();
            Vec::from_iter(state.phases.iter().map(|own| own.voltage[0].norm()))
        };
        let of_corners = Vec::from_iter((0..1 << ranges.len()).map(|bits: usize| {
            let end = |(at, range): (usize, &InjectionRange)| range.at([(bits >> at & 1) as f64, 0.0, 0.0]);
            highest_pu(&Vec::from_iter(ranges.iter().enumerate().map(end)))
        }));
        let mut beats_ends = false;
        for bus in 1..problem.sites().len() {
            let leg = problem.wiring(bus).leg(0, None);
            let found_pu = highest_pu(&problem.worst_corner(&ranges, bus, &leg, Limit::VoltageHigh))[bus];
            assert!(of_corners.iter().all(|all| all[bus] <= found_pu + 1e-4), "bus {bus}");
            beats_ends |= found_pu > of_corners[0][bus].max(of_corners[of_corners.len() - 1][bus]) + 1e-4;
        }
        assert!(beats_ends);
    }
}
