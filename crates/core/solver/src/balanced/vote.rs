//! What a bus votes for: its iterate, corrected for the votes of its children.
//!
//! The iterate assumes that each subtree will respond to its prices. But a subtree that has voted is frozen, and it froze
//! when it knew less than this bus does now. So before a bus votes towards the source it solves its subproblem twice
//! more, with the children's votes in place of their responses:
//!
//! - **for its setpoints,** each subtree is a fixed load that needs the voltage within a range. The bus's devices thus make
//!   up for the errors of those further out;
//! - **for its multipliers,** each subtree is the gradient of its lower bound, in which the multipliers are fixed. The bus's
//!   own then maximise the bound that is still to be had. Only a deep tree does this, since elsewhere they have time to settle.
//!
//! The source's side has yet to vote, so its response stands in both. If the votes agree with the iterate, nothing changes.
//! Neither solution is kept, and the certificate takes them on trust no more than it does the iterate.
//!
//! Where prices are so negative that losses pay, the subproblem is not convex, and without its limits' curvature its solution
//! can jump far from the iterate. So at its last call a shallow tree, which has had time to settle, votes for the iterate itself.

use super::subproblem::{Point, Subproblem};
use super::{Iterate, Response, Triple, energy_price};
use crate::line_end::LineMessage;
use crate::session::Task;
use feederwide_model::{Estimate, Limit, Port, Power, SubtreeVote, tolerance};

impl Iterate {
    pub fn corrected(
        &self,
        task: Task,
        vote: impl Fn(Port, f64) -> Option<SubtreeVote>,
    ) -> Option<(Vec<Power>, Estimate)> {
        let Task { site, forecast, .. } = task;
        let line = site.line.as_ref().filter(|_| task.approach.looks_ahead || !task.is_last_call)?;
        let above = self.ends[0].received?.response() + energy_price(forecast);
        let load = Triple::new(forecast.load.p, forecast.load.q, 0.0);

        // The limits keep the pull that they have in the iterate, which is the price of voltage `m`.
        let mut frozen = load + self.point.demand.z * Triple::z();
        let own_end = |kind| Some(site.limit_cost(kind)?.bound(self.declared.of(kind), 1.0).powi(2));
        let mut v_range = [own_end(Limit::VoltageLow)?, own_end(Limit::VoltageHigh)?];
        // A range that ends at a margin's edge has no tolerance in it, so a wall there would push on the optimum itself.
        let set_back = if site.softness.voltage.margin > 0.0 { 2.0 * tolerance::VOLTAGE_PU } else { 0.0 };
        // Whatever the ranges do, the voltage must stay within this.
        let true_end = |kind| {
            Some(
                site.limit_cost(kind)?
                    .bound_for_ranges(self.declared.of(kind), task.spread.exposure.of(kind), 1.0)
                    .powi(2),
            )
        };
        let mut for_ranges = [true_end(Limit::VoltageLow)?, true_end(Limit::VoltageHigh)?];
        let mut bound = Response::constant(load);
        for port in site.child_ports() {
            let SubtreeVote { flow, v_range: [low, high], v_range_for_ranges, gradient } =
                vote(port, self.point.supply.z)?;
            frozen += Triple::new(flow.p, flow.q, 0.0);
            v_range = [v_range[0].max(low - set_back), v_range[1].min(high + set_back)];
            for_ranges = [for_ranges[0].max(v_range_for_ranges[0]), for_ranges[1].min(v_range_for_ranges[1])];
            bound = bound
                + gradient.map_or(self.ends[port].response(), |(offset, slope)| Response { offset, slope });
        }

        if !task.spread.is_none() {
            let inset = |kind| 2.0 * self.point.magnitudes().0 * task.spread.towards(kind);
            v_range[0] = v_range[0].max(for_ranges[0] + inset(Limit::VoltageLow));
            v_range[1] = v_range[1].min(for_ranges[1] - inset(Limit::VoltageHigh));
        }

        let devices = self.damping.devices(site, forecast, self.scales.prices);
        let penalties = self.penalties(task, line);
        let for_multipliers = Subproblem {
            line: &self.rated(line, &penalties),
            losses: self.losses(site, forecast),
            devices: &devices,
            penalties,
            toll: self.toll(task),
            above,
            below: bound,
            size: self.scales.subtree.size(),
        };
        let for_setpoints = Subproblem {
            penalties: penalties.walled_in(v_range),
            below: Response::constant(frozen),
            ..for_multipliers
        };
        let solve = |problem: Subproblem| {
            let mut point = self.point;
            problem.solve(&mut point);
            if point.is_sane() { point } else { self.point }
        };
        let primal = solve(for_setpoints);
        let dual = if task.approach.looks_ahead { solve(for_multipliers) } else { self.point };

        let setpoints = devices.iter().map(|device| device.setpoint(&primal.supply.xy())).collect();
        let supply = dual.supply.xy().push(primal.supply.z);
        let declared = self.declared.or(self.declaration(task, &primal));
        Some((setpoints, Estimate { declared, ..self.estimate_at(&Point { supply, ..dual }) }))
    }
}
