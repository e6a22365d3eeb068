//! One wave of votes, which each bus joins as late as it can.

use crate::lockstep::{Bus, Lockstep};
use feederwide_certificate::{self as balanced, Certificate, Frozen, Obstacle, Summary, Tactics, unbalanced};
use feederwide_model::{LATE, Port, Power};
use feederwide_solver::Estimate;
use std::time::Duration;

/// The buses at each distance from the centre, with their ports towards it.
pub type Rings = Vec<Vec<(usize, Option<Port>)>>;

pub fn rings(tree: &Lockstep) -> Rings {
    let next = |ring: &Vec<(usize, Option<Port>)>| {
        let beyond = ring.iter().flat_map(|&(bus, inward)| {
            let links = tree.case.network().links(bus).iter().enumerate();
            links.filter(move |(port, _)| Some(*port) != inward).map(|(_, &(far, port))| (far, Some(port)))
        });
        Some(Vec::from_iter(beyond)).filter(|ring| !ring.is_empty())
    };
    std::iter::successors(Some(vec![(tree.tree().centre, None)]), next).collect()
}

pub struct Wave {
    /// The hop at which it leaves the farthest buses.
    pub start: usize,
    /// Those that it has proposed. A bus that was refused stands by older ones.
    pub setpoints: Vec<Power>,
    /// The first bus that could not vote, and why.
    pub refusal: Option<(usize, Obstacle)>,
    /// What the centre has made of the votes, if it had them all.
    pub verdict: Option<Certificate>,
}

impl Wave {
    pub fn new(start: usize, tree: &Lockstep) -> Self {
        let setpoints = vec![Power::default(); tree.tree().devices.len()];
        Self { start, setpoints, refusal: None, verdict: None }
    }

    /// As in the agreement, each bus's last sound vote stays among the `standing` ones.
    pub fn vote(
        &mut self,
        tree: &Lockstep,
        (bus, inward): (usize, Option<Port>),
        age: Duration,
        standing: &mut [Option<Summary>],
    ) {
        let (Bus { site, forecast, solver, .. }, network) = (&tree.buses[bus], tree.case.network());
        let of = |port: Port| standing[network.links(bus)[port].0].as_ref();
        let plain = || (solver.setpoints().to_vec(), solver.estimate());
        let corrected = || match solver.corrected(site, |port, v| of(port)?.subtree_at(v)) {
            Some((setpoints, estimate)) => Some((setpoints, Estimate::Balanced(estimate))),
            None => solver
                .corrected_on_phases(site, |port, at| unbalanced::subtree_at(of(port)?, at))
                .map(|setpoints| (setpoints, solver.estimate())),
        };
        let (setpoints, estimate) =
            (inward == site.parent_port()).then(corrected).flatten().unwrap_or_else(plain);
        self.setpoints[network.devices_at(bus)].copy_from_slice(&setpoints);

        let outer = (0..site.neighbours.len()).filter(|port| Some(*port) != inward);
        let Some(heard) = outer.map(|port| Some((port, of(port)?.clone()))).collect::<Option<Vec<_>>>()
        else {
            return;
        };
        let (setpoints, ranges, spread) = (&setpoints[..], &[][..], solver.spread());
        let is_deep = solver.approach().looks_ahead;
        let tactics = Tactics { is_thorough: age >= LATE, stiffens_legs: is_deep, ..Tactics::USUAL };
        macro_rules! with {
            ($function:ident $(, $port:ident)?) => {
                match &estimate {
                    &Estimate::Balanced(estimate) => {
                        let own = Frozen { site, forecast, setpoints, ranges, spread, estimate, tactics };
                        balanced::$function(&own, &heard $(, $port)?)
                    }
                    Estimate::Unbalanced(estimate) => {
                        let estimate = &**estimate;
                        let own = Frozen { site, forecast, setpoints, ranges, spread, estimate, tactics };
                        unbalanced::$function(&own, &heard $(, $port)?)
                    }
                }
            };
        }
        let outcome = match inward {
            Some(port) => with!(summarise, port).map(|summary| standing[bus] = Some(summary)),
            None => with!(bound_cost).map(|certificate| self.verdict = Some(certificate)),
        };
        self.refusal = self.refusal.or(outcome.err().map(|obstacle| (bus, obstacle)));
    }
}
