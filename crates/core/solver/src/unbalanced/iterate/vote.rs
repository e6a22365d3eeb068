//! What a bus of a deep tree votes for: its iterate, corrected for the votes of its children.
//!
//! A subtree's response promises more than its devices give once they near their bounds, so the price behind a rating creeps
//! up over several round trips, and the true current stays above it. So before a bus votes towards the source, it solves its
//! subproblem once more, with each subtree drawing what it has voted for. Its devices thus make up for those further out.
//!
//! The prices of voltage stay as they are, and so do the multipliers for the lower bound. If the votes agree with the iterate,
//! nothing changes. The solution is not kept, and the certificate takes it on trust no more than it does the iterate.

use super::{Iterate, wiring};
use crate::response::Response;
use crate::session::Task;
use crate::unbalanced::coordinates::Part;
use feederwide_model::{Phasors, Port, Power};

impl<const D: usize> Iterate<D> {
    /// Nothing if the bus has nothing to correct, or no device to do it with.
    pub fn corrected(
        &self,
        task: Task,
        vote: impl Fn(Port, &Phasors) -> Option<Phasors>,
    ) -> Option<Vec<Power>> {
        let Task { site, forecast, .. } = task;
        let is_of_use =
            task.approach.looks_ahead && !site.devices.is_empty() && !site.child_ports().is_empty();
        let branch = wiring(site).branch.as_ref().filter(|_| is_of_use)?;
        let (mut children, supply) = (self.children(site), &self.point.supply);
        for (port, child) in site.child_ports().zip(&mut children) {
            let voltage = Part::Voltage.phasors(&child.selection.apply(supply), self.ends[port].phases);
            let drawn = child.selection.reversed().apply(&Part::Current.vector(&vote(port, &voltage)?));
            let pull = Part::Voltage.phasors(&child.demand.at(supply), self.phases);
            child.demand = Response::constant(Part::Voltage.vector(&pull) + drawn);
        }
        let legs = wiring(site).legs(&site.devices, &forecast.phase_loads);
        let (penalties, _) = self.terms(task, &legs);
        let devices = self.damping.devices(site, forecast, self.scales.prices);
        let mut problem = self.subproblem(task, &legs, &devices, &penalties, &children);
        let mut point = self.point.clone();
        self.solve(&mut problem, Some(&mut self.feed(branch, forecast)), &mut point);
        Some(point.setpoints)
    }
}
