//! One rule for the margins of any feeder. `journal/weather.md` has the rules that lost.
//!
//! Let `G` be the farthest that a voltage in the tree would move if all inverters changed their reactive power by their
//! ratings. The greater it is, the shallower the curves must be, and the farther a voltage strays before they answer.

use super::Case;
use crate::{PowerFlow, Problem, Tree};
use feederwide_model::{Power, Session, StepperKind, tolerance};

/// A voltage's margin is this share of `G`, within these bounds, and the dead band in which the curves do not answer.
const SHARE_OF_REACH: f64 = 0.035;
const NARROWEST_PU: f64 = 0.004;
const WIDEST_PU: f64 = 0.02;

/// Margins are rounded down to multiples of one over this.
const STEPS_PER_PU: f64 = 2000.0;

const CURRENT_SHARE: f64 = 0.02;

/// The price of a voltage's margin. In an unbalanced case so much can leave the votes without any bound on the cost.
const BALANCED_PRICE: f64 = 1000.0;

/// The share of the ratings by which `G` is probed.
const PROBE: f64 = 0.01;

impl Case {
    /// The same case, with margins that suit each of its trees.
    pub fn with_sized_margins(self) -> Self {
        let margins = Vec::from_iter(self.network.trees().iter().flat_map(|tree| self.voltage_margins(tree)));
        let network = self.network.clone();
        self.with_each_bus(|spec| {
            spec.softness.voltage.margin =
                margins[network.bus_index(spec.bus).expect("it is the same network")];
            spec.softness.current.margin = CURRENT_SHARE;
            if spec.phases.is_none() {
                spec.softness.voltage.margin_price = BALANCED_PRICE;
            }
        })
    }

    /// No margin takes more than half of the room that its bus has below the upper limit while all devices are idle.
    /// Otherwise a high source would have all the sun curtailed. Behind a commanded regulator, room can be made.
    fn voltage_margins(&self, tree: &Tree) -> Vec<f64> {
        let wanted = reach(&self.problem(tree, Session(1))).map_or(WIDEST_PU, |reach| SHARE_OF_REACH * reach);
        let mut margins = vec![wanted.clamp(NARROWEST_PU, WIDEST_PU) + tolerance::CURVE_PU; tree.buses.len()];
        let (first, mut is_regulated) = (self.problem(tree, Session(1)), vec![false; margins.len()]);
        for (bus, parent, _) in first.lines() {
            let mut steppers = first.sites()[bus].steppers().iter();
            is_regulated[bus] =
                is_regulated[parent] || steppers.any(|one| one.kind == StepperKind::Regulator);
        }
        for problem in self.sessions().map(|session| self.problem(tree, session)) {
            let Some(idle) = flow_with(&problem, 0.0) else { continue };
            for (bus, site) in
                problem.sites().iter().enumerate().skip(1).filter(|&(bus, _)| !is_regulated[bus])
            {
                let room = site.v_max_pu - magnitudes(&idle, bus).into_iter().fold(0.0, f64::max);
                margins[bus] = margins[bus].min(room.max(0.0) / 2.0);
            }
        }
        margins.iter().map(|margin| (margin * STEPS_PER_PU).floor() / STEPS_PER_PU).collect()
    }
}

/// `G`, unless the voltage collapses.
fn reach(problem: &Problem) -> Option<f64> {
    let (idle, probed) = (flow_with(problem, 0.0)?, flow_with(problem, PROBE)?);
    let pairs =
        (0..idle.v.len()).flat_map(|bus| magnitudes(&idle, bus).into_iter().zip(magnitudes(&probed, bus)));
    Some(pairs.map(|(before, after)| (after - before).abs() / PROBE).fold(0.0, f64::max))
}

/// Each inverter injects this share of its rating as reactive power, and no device any real power.
fn flow_with(problem: &Problem, share: f64) -> Option<PowerFlow> {
    let q = problem
        .devices()
        .map(|(_, device, _)| f64::from(device.q_per_p.is_none()) * share * device.s_max_mva);
    problem.power_flow(&Vec::from_iter(q.map(|q| Power { p: 0.0, q })))
}

fn magnitudes(state: &PowerFlow, bus: usize) -> Vec<f64> {
    state.phases.get(bus).map_or_else(|| vec![state.v[bus].sqrt()], |phases| phases.limited.clone())
}

#[cfg(test)]
mod tests {
    use crate::generate::{Recipe, generate};
    use feederwide_model::{Site, StepperKind};

    #[test]
    fn a_margin_grows_with_the_inverters_reach_and_leaves_room_below_a_high_source() {
        let case = generate(&Recipe { buses: 300, depth: 40, sessions: 2, ..Recipe::default() }).unwrap();
        let margins = |ratings: f64, v_max_pu: f64| {
            let changed = case.clone().with_each_bus(|spec| {
                spec.devices.iter_mut().for_each(|device| device.s_max_mva *= ratings);
                if spec.feed.is_some() {
                    spec.v_max_pu = v_max_pu;
                }
            });
            let sized = changed.with_sized_margins();
            Vec::from_iter(sized.sites()[1..].iter().map(|site| site.softness.voltage.margin))
        };
        let [narrow, middle, wide] = [0.1, 2.0, 50.0].map(|ratings| margins(ratings, 1.1)[0]);
        assert!((narrow, wide) == (0.008, 0.024) && narrow < middle && middle < wide, "{middle}");
        let high = margins(2.0, case.sites()[0].v_max_pu);
        assert!(high[0] < 0.001 && high.contains(&middle), "{high:?}");
    }

    #[test]
    fn a_commanded_regulator_can_make_room() {
        let case = generate(&Recipe { buses: 60, depth: 10, sessions: 1, ..Recipe::default() }).unwrap();
        let sized = case.unbalanced(1).with_steppers(1).with_each_bus(|spec| {
            if spec.feed.is_some() {
                (spec.v_min_pu, spec.v_max_pu) = (0.5, 0.6);
            }
        });
        let sized = sized.with_sized_margins();
        let has_margin = |site: &&Site| site.softness.voltage.margin > 0.0;
        let first = sized.sites()[1..].iter().find(has_margin).unwrap();
        assert!(first.steppers().iter().any(|one| one.kind == StepperKind::Regulator));
    }
}
