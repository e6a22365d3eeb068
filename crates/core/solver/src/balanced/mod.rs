//! The iterate of one balanced bus, and its step.
//!
//! A demand is `(P, Q, m)`, and a supply is `(price_p, price_q, v)`. Down their diagonals, the slope of a demand has the
//! signs `- - +` and that of a supply has `+ + -`.

mod line;
mod message;
mod reprice;
mod subproblem;
mod vote;

pub use message::Message;

use crate::damping::Damping;
use crate::declare::declare;
use crate::device::{self, DeviceProblem};
use crate::limits::{LimitPenalties, Limits};
use crate::line_end::{LineMessage, Neighbour, Reply};
use crate::response::{Vector, closed_loop};
use crate::room::wastefulness;
use crate::scale::{Outlay, Scales};
use crate::session::Task;
use crate::spread::OperatingPoint;
use crate::toll::{Toll, TollState};
use feederwide_model::{
    Complex, Declaration, Estimate, Forecast, Kink, Leg, Limit, Line, Phasors, Power, Site,
};
use line::Losses;
use nalgebra::Vector2;
use serde::{Deserialize, Serialize};
use subproblem::{Point, Subproblem};

/// A demand or a supply.
type Triple = Vector<3>;
type Response = crate::response::Response<3>;
type LineEnd = crate::line_end::LineEnd<Message, 3>;

/// A voltage limit has at least this part of its subtree's allowance for complementarity gaps, however small its multiplier.
const LEAST_PART: f64 = 0.1;

/// The gap of the soft corners is spread over at least this many units of it.
const LEAST_CHARGED_UNITS: f64 = 0.1;

/// A deep tree's limit penalties have this share of the gain, and are as wide as this much oscillation would make them.
/// Soft limits send fewer waves through it, and the margin and the corrected votes make up for their softness.
const DEEP_GAIN: f64 = 0.25;
const DEEP_WIDENING: f64 = 0.1;

/// A balanced cold start needs only this share of the widening that an unbalanced one does.
const COLD_WIDENING_SHARE: f64 = 0.2;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Iterate {
    pub ends: Vec<LineEnd>,
    pub point: Point,
    pub setpoints: Vec<Power>,
    pub limits: Limits,
    #[serde(skip)]
    pub toll: TollState,
    pub damping: Damping,
    pub scales: Scales,
    #[serde(skip)]
    pub exposure: Declaration,
    pub outlay: Outlay,
    pub residual: f64,
    declared: Declaration,
}

/// What one step works from.
struct Step<'a> {
    site: &'a Site,
    forecast: &'a Forecast,
    devices: Vec<DeviceProblem>,
    /// The demand of the fixed load and the children.
    below: Response,
    toll: Option<Toll>,
    /// As [`TollState::allowance_price`].
    window_price: f64,
    elapsed_s: f64,
}

/// What a supply has besides its premium.
fn energy_price(forecast: &Forecast) -> Response {
    Response::constant(Triple::new(forecast.energy_price, 0.0, 0.0))
}

impl Step<'_> {
    /// The supply of an unloaded network.
    fn flat_supply(&self) -> Triple {
        Triple::new(self.forecast.energy_price, 0.0, self.site.v_min_pu * self.site.v_max_pu)
    }
}

/// What one step finds: the demand and the supply at the bus, and the penalties it found them against.
struct Solved {
    demand: Response,
    supply: Response,
    /// How the supply moves with the energy price.
    by_energy_price: Triple,
    penalties: Option<LimitPenalties>,
}

impl Iterate {
    /// A cold iterate.
    pub fn new(site: &Site) -> Self {
        let neighbour =
            |port| if Some(port) == site.parent_port() { Neighbour::Parent } else { Neighbour::Child };
        Self {
            ends: (0..site.neighbours.len()).map(|port| LineEnd::new(neighbour(port), ())).collect(),
            point: Point::flat(Triple::z()),
            setpoints: vec![Power::default(); site.devices.len()],
            limits: Limits::default(),
            toll: TollState::default(),
            damping: Damping::new(site),
            scales: Scales::default(),
            exposure: Declaration::default(),
            outlay: Outlay::default(),
            residual: 0.0,
            declared: Declaration::default(),
        }
    }

    /// Returns whether any multiplier, anchor or margin has further to go.
    pub fn step(&mut self, task: Task, elapsed_s: f64) -> bool {
        let Task { site, forecast, .. } = task;
        assert_eq!(self.ends.len(), site.neighbours.len(), "an iterate belongs to one site");
        self.outlay.miss = self.limits.miss();
        self.scales.update(site, forecast, &self.setpoints, self.outlay, |port| self.ends[port].side());
        let load = Response::constant(Triple::new(forecast.load.p, forecast.load.q, 0.0));
        let step = Step {
            site,
            forecast,
            devices: self.damping.devices(site, forecast, self.scales.prices),
            below: self.ends[site.child_ports()].iter().fold(load, |sum, child| sum + child.response()),
            toll: self.toll(task),
            window_price: self.toll.allowance_price(task),
            elapsed_s,
        };
        let before = self.point;
        let solved = match &site.line {
            Some(line) => self.solve_fed_bus(&step, line, self.penalties(task, line)),
            None => self.solve_source(&step),
        };
        self.reply_to_children(&step, &solved);
        self.residual = ((self.point.demand - before.demand).xy().norm() / self.scales.subtree.size())
            .max((self.point.supply.z - before.supply.z).abs() / 2.0);
        for (setpoint, problem) in self.setpoints.iter_mut().zip(&step.devices) {
            *setpoint = problem.setpoint(&self.point.supply.xy());
        }
        let is_moving = self.update_multipliers(task, &step, &solved)
            | self.toll.update(task, &self.scales, step.toll, self.point.demand.x, elapsed_s)
            | self
                .damping
                .update(site, &self.premium(&step), &self.setpoints, self.scales.prices, elapsed_s)
                .contains(&true)
            | self.scales.update_margin(task.approach.has_margin, elapsed_s);
        self.exposure = self.limits.exposure(task, &self.scales, &Leg::BALANCED, self.point.magnitudes());
        self.declared = self.declaration(task, &self.point);
        is_moving
    }

    pub fn infeasible_reports(&self) -> usize {
        let is_own = self.scales.is_absurd(self.point.supply.xy().norm())
            || self.limits.is_saturated()
            || self.toll.is_missed()
            || self.scales.miss().is_some();
        usize::from(is_own) + self.ends.iter().filter(|end| end.reports_infeasible()).count()
    }

    /// The source's supply is fixed, but for any toll.
    fn solve_source(&mut self, step: &Step) -> Solved {
        let mut flow_at = |toll: f64| {
            let supply = step.flat_supply() + toll * Triple::x();
            let injection = device::total_best_response(&step.devices, &supply.xy()).injection;
            let demand = step.below.at(&supply) - injection.push(0.0);
            self.point = Point { demand, injection, toll, ..Point::flat(supply) };
            demand.x
        };
        let (mut demand, mut supply) = (step.below, Response::constant(step.flat_supply()));
        if let Some(toll) = &step.toll {
            toll.settle(flow_at(0.0), flow_at);
            let give = device::total_best_response(&step.devices, &self.point.supply.xy()).slope;
            let own = -self.point.injection.push(0.0);
            demand = demand + Response::through(&self.point.supply, own, -give.fixed_resize(0.0));
            supply = supply + self.point.tangent(toll);
        } else {
            flow_at(0.0);
        }
        Solved { demand, supply, by_energy_price: Triple::x(), penalties: None }
    }

    fn toll(&self, task: Task) -> Option<Toll> {
        self.toll.toll(task, &self.scales, self.damping.oscillation().max(task.cold_widening))
    }

    fn penalties(&self, task: Task, line: &Line) -> LimitPenalties {
        let (gain, widening) =
            if task.approach.looks_ahead { (DEEP_GAIN, DEEP_WIDENING) } else { (1.0, 0.0) };
        let unrest = self.damping.oscillation().max(COLD_WIDENING_SHARE * task.cold_widening);
        // The subproblem limits `rating + v (l - rating²) / (2 rating)`.
        let (rating, v) = (line.i_max_pu.unwrap_or(0.0).max(1e-9), self.point.supply.z.clamp(0.25, 2.0));
        let per_l = v / (2.0 * rating);
        let in_current = |Kink { at, slope }| Kink {
            at: rating + per_l * (at * at - rating * rating),
            slope: slope / per_l,
        };
        let widened =
            |by| self.limits.penalties(task, &Leg::BALANCED, &self.scales, gain, [by, unrest], in_current);
        if widening == 0.0 {
            return widened(0.0);
        }
        // On a flat voltage profile hundreds of wide corners push at once. Their gap then eats the margin, and they narrow.
        let affordable = self.scales.inset().units.min(1.0);
        LimitPenalties { current: widened(widening).current, ..widened(affordable * widening) }
    }

    /// The line, with the current at which its rating's multiplier acts. That tells what a change of voltage does to it.
    fn rated(&self, line: &Line, penalties: &LimitPenalties) -> Line {
        Line {
            i_max_pu: penalties.current.map(|rating| rating.nearest_priced(self.point.magnitudes().1)),
            ..*line
        }
    }

    /// With best effort no price runs away, however high it is.
    fn losses(&self, site: &Site, forecast: &Forecast) -> Losses {
        let is_stuck = self.scales.miss().is_some() || self.scales.is_absurd(self.point.supply.xy().norm());
        let may_earn = site.softness.is_best_effort || !is_stuck;
        Losses { price: forecast.loss_price, may_earn }
    }

    fn declaration(&self, task: Task, point: &Point) -> Declaration {
        let (voltage, current) = point.magnitudes();
        let worst = |kind| if kind == Limit::Current { current } else { voltage };
        declare(task, self.infeasible_reports() > 0, self.damping.oscillation(), worst)
    }

    fn solve_fed_bus(&mut self, step: &Step, line: &Line, penalties: LimitPenalties) -> Solved {
        let flat = step.flat_supply();
        let problem = Subproblem {
            line: &self.rated(line, &penalties),
            losses: self.losses(step.site, step.forecast),
            devices: &step.devices,
            penalties,
            above: self.ends[0].received.map_or(Response::constant(flat), |received| {
                received.response() + energy_price(step.forecast)
            }),
            below: step.below,
            toll: step.toll,
            size: self.scales.subtree.size(),
        };
        problem.solve(&mut self.point);
        if !self.point.is_sane() {
            self.point = Point::flat(flat);
        }
        let Point { demand, supply, current, .. } = self.point;
        // Soft corners spend the cost tolerance too, so their gap is charged to the units of margin.
        let surcharge = penalties.complementarity_gap(supply.z, current)
            / self.scales.inset().units.max(LEAST_CHARGED_UNITS);
        self.outlay = Outlay {
            miss: self.outlay.miss,
            room_price: penalties.allowance_price(supply.z, current) + step.window_price,
            loss_mw: line.r_pu * demand.xy().norm_squared() / supply.z.max(0.25),
            margin_price: penalties.margin_price(supply.z, current) + surcharge,
        };
        let expansion =
            problem.expand(&self.point, self.damping.spread(&self.premium(step), self.scales.prices));
        let reply = Reply {
            content: expansion.demand_at_parent,
            input: self.point.parent_supply,
            side: self.scales.for_parent(self.ends[0].side()),
            size: problem.size,
        };
        let infeasible_reports = self.infeasible_reports();
        self.ends[0].set_outgoing(reply, step.site, infeasible_reports);
        Solved {
            demand: expansion.demand,
            supply: expansion.supply,
            by_energy_price: (1.0 - self.ends[0].side().price_attenuation) * expansion.by_price,
            penalties: Some(penalties),
        }
    }

    /// Each child is told the supply that is left when everything at this bus but that child is connected.
    fn reply_to_children(&mut self, step: &Step, solved: &Solved) {
        let infeasible_reports = self.infeasible_reports();
        for port in step.site.child_ports() {
            let end = &self.ends[port];
            let child = end.response();
            let others = solved.demand - child;
            let mut side = self.scales.for_child(end.side());
            side.price_attenuation =
                1.0 - (closed_loop(solved.supply.slope * others.slope) * solved.by_energy_price).x;
            let reply = Reply {
                content: solved.supply.loaded_with(&others) - energy_price(step.forecast),
                input: child.at(&self.point.supply),
                side,
                size: end.child_size(&self.scales),
            };
            self.ends[port].set_outgoing(reply, step.site, infeasible_reports);
        }
    }

    fn update_multipliers(&mut self, task: Task, step: &Step, solved: &Solved) -> bool {
        let Some(penalties) = &solved.penalties else { return false };
        let Point { demand, supply, current, voltage_multiplier, .. } = self.point;
        let allowance = self.scales.gap_allowance(self.damping.oscillation());
        // The voltage limits of a subtree share its allowance, each by its part of `m`, the sum of their multipliers.
        let sum = demand.z.abs().max(voltage_multiplier.abs()).max(f64::MIN_POSITIVE);
        let part = (voltage_multiplier.abs() / sum).max(LEAST_PART);
        let premium = self.premium(step);
        let waste = wastefulness(task, &self.scales, Power { p: premium.x, q: premium.y });
        self.limits.update(
            penalties,
            &self.scales,
            [supply.z, waste],
            [current, self.point.magnitudes().1, waste],
            [part * allowance, allowance],
            [step.elapsed_s; 2],
        )
    }

    /// The nodal prices less the energy price: what losses and binding limits add here.
    fn premium(&self, step: &Step) -> Vector2<f64> {
        (self.point.supply - energy_price(step.forecast).offset).xy()
    }

    pub fn estimate(&self) -> Estimate {
        self.estimate_at(&self.point)
    }

    pub fn operating_point(&self) -> OperatingPoint {
        let (voltage, flow) = (Complex::from(self.point.magnitudes().0), self.point.demand);
        let [voltage, current] =
            [voltage, Complex::new(flow.x, -flow.y) / voltage].map(|one| Phasors::repeat(1, one));
        OperatingPoint { parent_voltage: voltage.clone(), voltage, current }
    }

    fn estimate_at(&self, point: &Point) -> Estimate {
        let Point { demand, supply, voltage_multiplier, current_multiplier, .. } = *point;
        Estimate {
            v: supply.z,
            inflow: Power { p: demand.x, q: demand.y },
            price_p: supply.x - point.toll,
            toll: point.toll,
            price_q: supply.y,
            price_v: demand.z,
            voltage_multiplier,
            current_multiplier: current_multiplier * supply.z.max(0.0),
            size_mva: self.scales.subtree.size(),
            price_resolution: self.scales.prices.resolution,
            declared: self.declared,
        }
    }

    pub fn device_premiums(&self, energy_price: f64) -> Vec<Power> {
        vec![Power { p: self.point.supply.x - energy_price, q: self.point.supply.y }; self.setpoints.len()]
    }
}
