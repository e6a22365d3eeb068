//! The heart of a step: from the neighbours' responses, through the subproblem, to the responses that they are sent.

use super::{Iterate, wiring};
use crate::damping::ORDINARY_PREMIUM;
use crate::device::DeviceProblem;
use crate::line_end::Reply;
use crate::response::{Response, Vector};
use crate::scale::{Outlay, Side};
use crate::session::Task;
use crate::unbalanced::circuit::{Feed, loss_mw, shunt_demand};
use crate::unbalanced::coordinates::{Part, Ratio};
use crate::unbalanced::hinges::Hinged;
use crate::unbalanced::legs::Prices;
use crate::unbalanced::limits::Penalties;
use crate::unbalanced::message::{MOST_HINGES, Message};
use crate::unbalanced::subproblem::{Point, Subproblem};
use feederwide_model::{Branch, Forecast, Legs, Site};

/// A child is sent the hinges that would matter if its demand moved by this share of its size, and without which it
/// would then lose more than the next share of its cost tolerance.
const SWING: f64 = 0.2;
const LEAST_HINGE_LOSS: f64 = 0.5;

/// A child's demand on this bus's phases, and the choice of phases that it is tied to.
pub(super) struct Child<const D: usize> {
    pub demand: Response<D>,
    pub selection: Ratio<D>,
}

/// The responses about the solution of a subproblem.
pub(super) struct Solved<const D: usize> {
    /// What arrives over the branch, with `current_limits`.
    supply: Hinged<D>,
    /// Of the bus and all below it.
    demand: Response<D>,
    current_limits: Response<D>,
    is_plausible: bool,
}

impl<const D: usize> Iterate<D> {
    /// Solves the subproblem, and works out every neighbour's next message.
    pub(super) fn solve_and_reply(&mut self, task: Task, legs: &Legs, penalties: &Penalties) {
        let Task { site, forecast, .. } = task;
        let (wiring, children) = (wiring(site), self.children(site));
        let mut feed = wiring.branch.as_ref().map(|branch| self.feed(branch, forecast));
        let devices = self.damping.devices(site, forecast, self.scales.prices);
        let mut problem = self.subproblem(task, legs, &devices, penalties, &children);
        let mut point = std::mem::replace(&mut self.point, Point::flat(&wiring.no_load, 0));
        let solved = self.solve(&mut problem, feed.as_mut(), &mut point);
        (self.point, self.has_diverged) = (point, !solved.is_plausible);
        self.outlay = Outlay {
            loss_mw: wiring.branch.as_ref().map_or(0.0, |branch| loss_mw(branch, &self.point.demand)),
            margin_price: penalties.margin_price(&self.point.supply, &self.point.demand),
            room_price: penalties.allowance_price(&self.point.supply, &self.point.demand)
                + self.toll.allowance_price(task),
            ..self.outlay
        };
        self.scales.restate_own(site, forecast, &self.point.setpoints, self.outlay);
        if let Some(feed) = feed {
            self.reply_to_parent(site, &feed, &solved);
        }
        self.reply_to_children(task, &children, solved, penalties);
    }

    /// Without the parent's supply.
    pub(super) fn subproblem<'a>(
        &self,
        Task { site, forecast, .. }: Task,
        legs: &'a Legs,
        devices: &'a [DeviceProblem],
        penalties: &'a Penalties,
        children: &[Child<D>],
    ) -> Subproblem<'a, D> {
        let no_load = Point::flat(&wiring(site).no_load, 0).supply;
        Subproblem {
            no_load,
            legs,
            devices,
            prices: Prices { energy: forecast.energy_price, typical: self.typical_price() },
            penalties,
            above: Response::constant(no_load),
            below: children
                .iter()
                .fold(shunt_demand(wiring(site), forecast), |sum, child| sum + child.demand),
            price_precision: 0.01 * self.scales.prices.resolution,
            impedance: self.scales.impedance,
        }
    }

    /// The subproblem holds the parent's hinges by their tangents. Where its solution is far from those, they are taken
    /// again and it is solved once more.
    pub(super) fn solve(
        &self,
        problem: &mut Subproblem<D>,
        mut feed: Option<&mut Feed<D>>,
        point: &mut Point<D>,
    ) -> Solved<D> {
        const MOST_ROUNDS: u32 = 4;
        let mut round = 1;
        loop {
            let mut supply = feed.as_deref().map_or(problem.above.into(), Feed::supply);
            problem.above = supply.linear;
            let is_plausible = problem.solve(point);
            let spread = self.damping.spread(&self.premiums_at(&point.supply), self.scales.prices);
            let demand = problem.demand_about(point, spread);
            let current_limits = problem.penalties.current_tangent(&point.demand);
            supply.linear = supply.linear + current_limits;
            if let Some(feed) = feed.as_mut().filter(|_| !supply.corners.is_empty() && round < MOST_ROUNDS)
                && let Some(parent) =
                    feed.parent.touching(&supply.loaded_with(&demand).excesses(&Vector::zeros()))
            {
                (feed.parent, round) = (parent, round + 1);
            } else {
                return Solved { supply, demand, current_limits, is_plausible };
            }
        }
    }

    pub(super) fn children(&self, site: &Site) -> Vec<Child<D>> {
        let ends = self.ends[site.child_ports()].iter().zip(&wiring(site).children);
        ends.map(|(end, tie)| {
            let selection = Ratio::selecting(&tie.phases, &wiring(site).phases);
            Child { demand: selection.reversed().transform(end.response()), selection }
        })
        .collect()
    }

    pub(super) fn feed(&self, branch: &Branch, forecast: &Forecast) -> Feed<D> {
        let idle = || Response::constant(Point::flat(&branch.parent_no_load, 0).supply).into();
        let parent = self.ends[0].received.as_ref().map_or_else(idle, Message::hinged);
        // Beyond ordinary premiums the damping holds the devices, and a steeper slope would only make the prices swing.
        let premium =
            Part::Current.greatest(&self.point.supply).min(ORDINARY_PREMIUM * self.scales.prices.typical);
        Feed::new(branch, parent, forecast.energy_price + forecast.loss_price, premium, &self.point.demand)
    }

    fn reply_to_parent(&mut self, site: &Site, feed: &Feed<D>, solved: &Solved<D>) {
        let demand = solved.demand.loaded_with(&(feed.drop + solved.current_limits));
        let reply = Reply {
            content: feed.ratio.reversed().transform(demand).into(),
            input: feed.parent.linear.at(&feed.ratio.reversed().apply(&self.point.demand)),
            side: self.scales.for_parent(self.ends[0].side()),
            size: self.scales.subtree.size(),
        };
        let infeasible_reports = self.infeasible_reports();
        self.ends[0].set_outgoing(reply, site, infeasible_reports);
    }

    /// Each child is told the supply that is left when everything at this bus but that child is connected.
    fn reply_to_children(
        &mut self,
        task: Task,
        children: &[Child<D>],
        solved: Solved<D>,
        penalties: &Penalties,
    ) {
        let site = task.site;
        let (Solved { mut supply, demand, .. }, infeasible_reports) = (solved, self.infeasible_reports());
        if task.approach.looks_ahead && !children.is_empty() {
            penalties.add_current_hinges(&mut supply, &self.point.demand);
        }
        let loaded =
            (!supply.corners.is_empty() && !children.is_empty()).then(|| supply.loaded_with(&demand));
        let swing_pu = self.swing_pu();
        for (port, child) in site.child_ports().zip(children) {
            let size = self.ends[port].child_size(&self.scales);
            let least_loss = LEAST_HINGE_LOSS * self.scales.prices.resolution * size;
            let kept = loaded.as_ref().map_or(Vec::new(), |loaded| {
                loaded.most_important(&self.real_power(child, SWING * size), least_loss, MOST_HINGES)
            });
            let rest = supply.keeping(&kept).loaded_with(&(demand - child.demand));
            let reply = Reply {
                content: rest.transformed(&child.selection),
                input: child.selection.apply(&child.demand.at(&self.point.supply)),
                side: Side { swing_pu, ..self.scales.for_child(self.ends[port].side()) },
                size,
            };
            self.ends[port].set_outgoing(reply, site, infeasible_reports);
        }
    }

    /// The demand of so much real power, shared equally among a child's phases.
    fn real_power(&self, child: &Child<D>, mw: f64) -> Vector<D> {
        let mut currents = Vector::<D>::zeros();
        for phase in 0..self.phases {
            let voltage = self.point.supply.fixed_rows::<2>(Part::Voltage.index(phase));
            currents.fixed_rows_mut::<2>(Part::Current.index(phase)).copy_from(&voltage);
        }
        let currents = child.selection.reversed().apply(&child.selection.apply(&currents));
        currents * (mw / currents.norm_squared().max(0.5))
    }
}
