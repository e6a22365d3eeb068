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
    pub setpoints: Vec<Power>,
    /// The votes that have no summary yet, in the order in which they were cast.
    cast: Vec<Vote>,
    summaries: Vec<Option<Result<Summary, Obstacle>>>,
    verdict: Option<Result<Certificate, Obstacle>>,
}

struct Vote {
    bus: usize,
    inward: Option<Port>,
    estimate: Estimate,
    age: Duration,
}

impl Wave {
    pub fn new(start: usize, tree: &Lockstep) -> Self {
        let setpoints = vec![Power::default(); tree.tree().devices.len()];
        Self { start, setpoints, cast: Vec::new(), summaries: vec![None; tree.buses.len()], verdict: None }
    }

    /// Only a balanced vote depends on the summaries behind it. The others' are costly, and are put off.
    pub fn vote(&mut self, tree: &Lockstep, bus: usize, inward: Option<Port>, age: Duration) {
        let (Bus { site, solver, .. }, network) = (&tree.buses[bus], tree.case.network());
        if site.wiring.is_none() {
            self.summarise(tree);
        }
        let of_child =
            |port: Port, v| self.summaries[network.links(bus)[port].0].as_ref()?.as_ref().ok()?.subtree_at(v);
        let (setpoints, estimate) =
            match solver.corrected(site, of_child).filter(|_| inward == site.parent_port()) {
                Some((setpoints, estimate)) => (setpoints, Estimate::Balanced(estimate)),
                None => (solver.setpoints().to_vec(), solver.estimate()),
            };
        self.setpoints[network.devices_at(bus)].copy_from_slice(&setpoints);
        self.cast.push(Vote { bus, inward, estimate, age });
    }

    /// What the centre makes of it, once every bus has voted.
    pub fn verdict(&mut self, tree: &Lockstep) -> Result<Certificate, Obstacle> {
        self.summarise(tree);
        self.verdict.expect("the centre has voted")
    }

    fn summarise(&mut self, tree: &Lockstep) {
        for Vote { bus, inward, estimate, age } in self.cast.drain(..) {
            let (Bus { site, forecast, solver, .. }, network) = (&tree.buses[bus], tree.case.network());
            let outer = network.links(bus).iter().enumerate().filter(|(port, _)| Some(*port) != inward);
            let heard: Result<Vec<_>, _> = outer
                .map(|(port, &(far, _))| Ok((port, self.summaries[far].take().expect("it has voted")?)))
                .collect();
            let (setpoints, spread) = (&self.setpoints[network.devices_at(bus)], solver.spread());
            let (ranges, tactics) = (
                &[][..],
                Tactics {
                    is_thorough: age >= LATE,
                    stiffens_legs: solver.approach().looks_ahead,
                    ..Tactics::USUAL
                },
            );
            macro_rules! with {
                ($function:ident $(, $port:ident)?) => {
                    heard.and_then(|heard| match &estimate {
                        &Estimate::Balanced(estimate) => {
                            let own = Frozen { site, forecast, setpoints, ranges, spread, estimate, tactics };
                            balanced::$function(&own, &heard $(, $port)?)
                        }
                        Estimate::Unbalanced(estimate) => {
                            let estimate = &**estimate;
                            let own = Frozen { site, forecast, setpoints, ranges, spread, estimate, tactics };
                            unbalanced::$function(&own, &heard $(, $port)?)
                        }
                    })
                };
            }
            match inward {
                Some(port) => self.summaries[bus] = Some(with!(summarise, port)),
                None => self.verdict = Some(with!(bound_cost)),
            }
        }
    }
}
