//! The iterate of one bus, and its step.

use crate::damping::Damping;
use crate::device::{self, DeviceProblem};
use crate::hinges::{Closed, Hinges, Seen};
use feederwide_model::knob;
use crate::limits::{LimitPenalties, Limits};
use crate::line_end::{LineEnd, Neighbour, Reply, ReplyContext};
use crate::response::{Response, Triple, closed_loop};
use crate::scale::{Outlay, Scales, Totals};
use crate::subproblem::{Point, Subproblem};
use crate::{Message, Method};
use feederwide_model::{DeviceRange, Estimate, Forecast, Instant, Line, Port, Power, Site};
use nalgebra::Vector2;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// How often multipliers and anchors are updated at a bus that hears nothing.
pub const UPDATE_INTERVAL: Duration = Duration::from_millis(500);

/// A bus whose residual is above this steps again unprompted.
pub const AT_REST: f64 = 1e-3;

/// A price this many times the typical one marks an infeasible session.
pub const ABSURD_PRICE: f64 = 1e5;

/// A limit's complementarity gap may use this share of the cost tolerance that falls to its subtree.
pub const COMPLEMENTARITY_SHARE: f64 = 0.3;

/// A voltage limit has at least this part of that, however small its multiplier.
const LEAST_PART: f64 = 0.1;

/// The weight of a bus's voltage margin, as a multiple of its own share of the cost tolerance.
const MARGIN_WEIGHT: f64 = 2.0;

/// `plain` learns so slowly that multiplier updates would run away from it. Its limit penalties have a higher
/// gain, and are updated at this share of the rate, and only while its residual is below `PLAIN_AT_REST`.
const PLAIN_GAIN: f64 = 8.0;
const PLAIN_UPDATE_RATE: f64 = 0.02;
const PLAIN_AT_REST: f64 = 1e-4;

/// The iterate of one bus. Saving it saves everything needed to carry on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Solver {
    method: Method,
    forecast: Option<Forecast>,
    ends: Vec<LineEnd>,
    point: Point,
    setpoints: Vec<Power>,
    limits: Limits,
    damping: Damping,
    scales: Scales,
    outlay: Outlay,
    residual: f64,
    /// The iterate from before this session, to go back to if the session proves infeasible.
    #[serde(skip)]
    fallback: Option<Box<Solver>>,
    #[serde(skip)]
    has_voltage_margin: bool,
    #[serde(skip)]
    last_step: Instant,
    #[serde(skip)]
    next_step: Option<Instant>,
}

/// What one step works from.
struct Step<'a> {
    site: &'a Site,
    forecast: &'a Forecast,
    devices: Vec<DeviceProblem>,
    /// The demand of the fixed load and the children.
    below: Response,
    elapsed_s: f64,
}

impl Step<'_> {
    fn energy_price(&self) -> Response {
        Response::constant(Triple::new(self.forecast.energy_price, 0.0, 0.0))
    }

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
    seen: Vec<Seen>,
    sides: Vec<(Response, Hinges)>,
}

impl Solver {
    /// A cold iterate.
    pub fn new(method: Method, site: &Site) -> Self {
        let neighbour =
            |port| if Some(port) == site.parent_port() { Neighbour::Parent } else { Neighbour::Child };
        Self {
            method,
            forecast: None,
            ends: (0..site.neighbours.len()).map(|port| LineEnd::new(neighbour(port))).collect(),
            point: Point::flat(Triple::z()),
            setpoints: vec![Power::default(); site.devices.len()],
            limits: Limits::default(),
            damping: Damping::new(method, site),
            scales: Scales::default(),
            outlay: Outlay::default(),
            residual: 0.0,
            fallback: None,
            has_voltage_margin: false,
            last_step: Instant::default(),
            next_step: None,
        }
    }

    /// Starts on a forecast, from the present iterate. If the last session was infeasible, its runaway prices
    /// would only mislead, so the feeder goes back to the iterate from before it.
    pub fn set_forecast(&mut self, forecast: &Forecast, now: Instant) {
        assert_eq!(forecast.ranges.len(), self.setpoints.len(), "a forecast has one range for each device");
        if let Some(fallback) = self.fallback.take().filter(|_| self.infeasible_reports() > 0) {
            *self = *fallback;
        }
        self.fallback = Some(Box::new(self.clone()));
        let old_price = self.forecast.replace(forecast.clone()).map(|old| old.energy_price);
        let change = forecast.energy_price - old_price.unwrap_or(0.0);
        self.point.parent_supply.x += change;
        if old_price.is_some() {
            self.ends.iter_mut().for_each(|end| end.reprice(change));
        }
        self.damping.set_forecast(forecast);
        (self.last_step, self.next_step) = (now, Some(now));
    }

    /// Replaces the devices' ranges in the middle of a session, as when a device is lost.
    pub fn set_ranges(&mut self, ranges: &[DeviceRange]) {
        assert_eq!(ranges.len(), self.setpoints.len(), "there is one range for each device");
        if let Some(forecast) = &mut self.forecast {
            forecast.ranges = ranges.to_vec();
            self.damping.set_forecast(forecast);
        }
    }

    /// Sets whether to spend some of the cost tolerance on staying clear of the voltage limits. It is not saved.
    pub fn set_voltage_margin(&mut self, is_on: bool) {
        self.has_voltage_margin = is_on && self.method == Method::Curvature;
    }

    /// Takes a neighbour's newest message.
    pub fn hear(&mut self, port: Port, message: Message) {
        self.ends[port].received = Some(message);
    }

    /// Solves this bus's subproblem against what its neighbours last sent.
    pub fn step(&mut self, site: &Site, now: Instant) {
        self.step_at_time_scale(site, 1, now);
    }

    /// As [`step`](Self::step), with the solver's own time passing `time_scale` times as fast as the clock's.
    /// Every rate and memory in this crate is in that time, and suits hops of 50 ms or more.
    pub fn step_at_time_scale(&mut self, site: &Site, time_scale: u32, now: Instant) {
        let Some(forecast) = self.forecast.take() else { return };
        assert_eq!(self.ends.len(), site.neighbours.len(), "an iterate belongs to one site");
        self.update_scales(site, &forecast);
        let load = Response::constant(Triple::new(forecast.load.p, forecast.load.q, 0.0));
        let step = Step {
            site,
            forecast: &forecast,
            devices: self.damping.devices(site, &forecast, self.scales.prices),
            below: self.ends[site.child_ports()].iter().fold(load, |sum, child| sum + child.response()),
            elapsed_s: ((now - self.last_step) * time_scale).min(2 * UPDATE_INTERVAL).as_secs_f64(),
        };
        let before = self.point;
        let solved = match &site.line {
            Some(line) => self.solve_fed_bus(&step, line),
            None => self.solve_source(&step),
        };
        self.reply_to_children(&step, &solved);
        self.residual = ((self.point.demand - before.demand).xy().norm() / self.scales.subtree.size())
            .max((self.point.supply.z - before.supply.z).abs() / 2.0);
        let moving = self.update_multipliers(&step, &solved) | self.update_damping(&step) | self.scales.update_margin(self.has_voltage_margin && feederwide_model::knob!("budget", 0.0) > 0.0, step.elapsed_s);
        (self.last_step, self.next_step) =
            (now, (moving || self.residual > AT_REST).then(|| now + UPDATE_INTERVAL / time_scale));
        self.forecast = Some(forecast);
    }

    fn infeasible_reports(&self) -> usize {
        let absurd = self.point.supply.xy().norm() > ABSURD_PRICE * self.scales.prices.typical;
        let own = usize::from(absurd || self.limits.is_saturated());
        own + self.ends.iter().filter(|end| end.reports_infeasible()).count()
    }

    /// The source passes on no reports, because its feeders cannot affect each other.
    fn reply_context(&self, site: &Site) -> ReplyContext {
        ReplyContext {
            method: self.method,
            prices: self.scales.prices,
            oscillation: self.damping.oscillation(),
            infeasible_reports: site.line.map_or(0, |_| self.infeasible_reports()),
        }
    }

    fn update_scales(&mut self, site: &Site, forecast: &Forecast) {
        let own = Totals::of_bus(site, forecast, &self.setpoints, self.outlay);
        self.scales.update(site, forecast, own, |port| self.ends[port].side());
    }

    /// The source's supply is fixed, whatever is drawn.
    fn solve_source(&mut self, step: &Step) -> Solved {
        let supply = step.flat_supply();
        let injection = device::total_best_response(&step.devices, &supply.xy()).injection;
        let demand = step.below.at(&supply) - injection.push(0.0);
        self.point = Point { demand, injection, ..Point::flat(supply) };
        Solved {
            demand: step.below,
            supply: Response::constant(supply),
            by_energy_price: Triple::x(),
            penalties: None,
 seen: vec![], sides: self.ends.iter().map(|end| (end.response(), Hinges::default())).collect(),
        }
    }

    fn solve_fed_bus(&mut self, step: &Step, line: &Line) -> Solved {
        let flat = step.flat_supply();
        let gain = if self.method == Method::Plain { PLAIN_GAIN } else { 1.0 };
        let penalties = (self.limits.penalties(step.site, line, &self.scales, gain, self.damping.oscillation())).with_voltage_margin(self.margin_weight(step));
        let mut problem = Subproblem {
            line: &Line { i_max_pu: penalties.current.map(|rating| rating.limit), ..*line },
            loss_price: step.forecast.loss_price,
            devices: &step.devices,
            penalties,
            above: self.ends[0]
                .received
                .map_or(Response::constant(flat), |received| received.response() + step.energy_price()),
            below: step.below,
            size: self.scales.subtree.size(),
        };
        let mut sides: Vec<_> = self.ends.iter().map(|end| (end.response(), end.received.map_or_else(Hinges::default, |m| m.hinges))).collect();
        sides[0].0 = problem.above;
        let load = Response::constant(Triple::new(step.forecast.load.p, step.forecast.load.q, 0.0));
        problem.solve_hinged(load, &mut sides, &mut self.point, knob!("rounds", 3.0) as usize);
        if !self.point.is_sane() {
            self.point = Point::flat(flat);
        }
        let Point { demand, supply, current, .. } = self.point;
        self.outlay = Outlay {
            loss_mw: line.r_pu * demand.xy().norm_squared() / supply.z.max(0.25),
            margin_price: penalties.margin_price(supply.z, current),
        };
        let expansion = problem.expand(&self.point, self.damping.spread(&self.premium(step), self.scales.prices));
        let reply = Reply {
            response: expansion.demand_at_parent,
            input: self.point.parent_supply,
            scale_data: self.scales.for_parent().into(),
            size: problem.size,
        };
        let context = self.reply_context(step.site);
        self.ends[0].set_outgoing(reply, context);
        let seen = if knob!("up", 0.0) + knob!("down", 0.0) > 0.0 { problem.seen(&self.point, &expansion, &sides) } else { vec![] };
        if knob!("up", 0.0) > 0.0 {
            let (own, cross, _) = expansion.two_port.parts();
            let closed = Closed::new(seen.iter().filter(|s| s.port != 0).copied().collect(), &own, &expansion.demand.slope);
            let normals: Vec<_> = closed.demand.iter().map(|y| cross.tr_mul(y)).collect();
            let p = self.scales.prices.typical * knob!("pswing", 0.5);
            let swings = [Triple::new(p, 0.0, 0.0), Triple::z() * knob!("vswing", 0.02)];
            self.ends[0].outgoing.as_mut().unwrap().hinges = closed.choose(&normals, &self.point.parent_supply, &swings, knob!("up", 0.0) as usize, knob!("least", 0.01) * self.scales.prices.resolution * problem.size);
        }
        Solved {
            seen, sides,
            demand: expansion.demand,
            supply: expansion.supply,
            by_energy_price: (1.0 - self.ends[0].side().price_attenuation) * expansion.by_price,
            penalties: Some(penalties),
        }
    }

    fn margin_weight(&self, step: &Step) -> f64 {
        let own_size = || Totals::of_bus(step.site, step.forecast, &self.setpoints, self.outlay).size();
        if self.has_voltage_margin { feederwide_model::knob!("soft", 0.0) * self.scales.prices.resolution * own_size() } else { 0.0 }
    }

    /// Each child is told the supply that is left when everything at this bus but that child is connected.
    fn reply_to_children(&mut self, step: &Step, solved: &Solved) {
        let context = self.reply_context(step.site);
        for port in step.site.child_ports() {
            let end = &mut self.ends[port];
            let child = solved.sides[port].0;
            let others = solved.demand - child;
            let mut side = self.scales.for_child(end.side().totals);
            if self.method == Method::Curvature {
                side.price_attenuation =
                    1.0 - (closed_loop(solved.supply.slope * others.slope) * solved.by_energy_price).x;
            }
            let reply = Reply {
                response: solved.supply.loaded_with(&others) - step.energy_price(),
                input: child.at(&self.point.supply),
                scale_data: side.into(),
                size: if end.received.is_some() { end.side().totals } else { self.scales.subtree }.size(),
            };
            let (input, size) = (reply.input, reply.size);
            end.set_outgoing(reply, context);
            if knob!("down", 0.0) > 0.0 && !solved.seen.is_empty() {
                let closed = Closed::new(solved.seen.iter().filter(|s| s.port != port).copied().collect(), &solved.supply.slope, &others.slope);
                let swings = [Triple::x() * size * knob!("sswing", 0.2)];
                end.outgoing.as_mut().unwrap().hinges = closed.choose(&closed.supply, &input, &swings, knob!("down", 0.0) as usize, knob!("least", 0.01) * self.scales.prices.resolution * size);
            }
        }
    }

    fn update_multipliers(&mut self, step: &Step, solved: &Solved) -> bool {
        let rate = match self.method {
            Method::Curvature => 1.0,
            Method::Plain if self.residual < PLAIN_AT_REST => PLAIN_UPDATE_RATE,
            Method::Plain => 0.0,
        };
        let Point { demand, supply, current, voltage_multiplier, .. } = self.point;
        // Oscillation widens the penalties on purpose, and passes.
        let share = if self.damping.oscillation() > 0.0 { f64::INFINITY } else { COMPLEMENTARITY_SHARE };
        let allowance = share * self.scales.prices.resolution * self.scales.subtree.size();
        // The voltage limits of a subtree share its allowance, each by its part of `m`, the sum of their multipliers.
        let sum = demand.z.abs().max(voltage_multiplier.abs()).max(f64::MIN_POSITIVE);
        let part = (voltage_multiplier.abs() / sum).max(LEAST_PART);
        solved.penalties.is_some_and(|penalties| {
            self.limits.update(
                &penalties,
                supply.z,
                current,
                [part * allowance, allowance],
                rate * step.elapsed_s,
            )
        })
    }

    fn update_damping(&mut self, step: &Step) -> bool {
        for (setpoint, problem) in self.setpoints.iter_mut().zip(&step.devices) {
            let injection = problem.best_response(&self.point.supply.xy()).injection;
            assert!(problem.allows(&injection), "a setpoint is in range, whatever the neighbours sent");
            *setpoint = Power { p: injection.x, q: injection.y };
        }
        self.damping.observe_prices(&self.premium(step), self.scales.prices, step.elapsed_s)
            | self.damping.update_anchors(step.site, &self.setpoints, self.scales.prices, step.elapsed_s)
    }

    /// The nodal prices less the energy price: what losses and binding limits add here.
    fn premium(&self, step: &Step) -> Vector2<f64> {
        (self.point.supply - step.energy_price().offset).xy()
    }

    /// x
    pub fn sent(&self) -> [f64; 2] { let (d, l) = (self.point.demand.xy(), 0.0); [d.x + l, d.y] }
 /// x
 pub fn cast(&self, site: &Site, up: Option<feederwide_model::Up>, inward: Option<Port>, subtrees: &[(Port, [f64; 2], [f64; 2], [f64; 2], Option<([f64;3],[f64;3],[f64;5])>)]) -> (Vec<Power>, Estimate) {
        use feederwide_model::knob;
        let (mut setpoints, mut estimate) = (self.setpoints.clone(), self.estimate());
        let (Some(line), Some(forecast), Some(above)) = (&site.line, &self.forecast, self.ends[0].received) else { return (setpoints, estimate) };
        let above = above.response() + Response::constant(Triple::new(forecast.energy_price, 0.0, 0.0));
        let devices = self.damping.devices(site, forecast, self.scales.prices);
        let penalties = self.limits.penalties(site, line, &self.scales, 1.0, self.damping.oscillation());
        let line = &Line { i_max_pu: penalties.current.map(|rating| rating.limit), ..*line };
        let load = Response::constant(Triple::new(forecast.load.p, forecast.load.q, 0.0));
        let load = inward.filter(|p| *p > 0).map_or(load, |p| load + self.ends[p].response());
        let about = self.point.demand.xy().push(0.0);
        let problem = Subproblem { line, loss_price: forecast.loss_price, devices: &devices, penalties, above, below: load, size: self.scales.subtree.size() };
        let at = self.point.supply;
        let hinges = self.ends[0].received.unwrap().hinges;
        if knob!("primal", 1.0) > 0.0 && (up.is_none() || knob!("uprimal", 1.0) > 0.0) {
            let mut below = load;
            let (mut low, mut high) = ((site.v_min_pu - 0.00095).powi(2), (site.v_max_pu + 0.00095).powi(2));
            let mut m = self.point.voltage_multiplier;
            for &(port, flow, [p, q], [lo, hi], _) in subtrees {
                let own_m = (at.x + forecast.loss_price) * p + at.y * q;
                below = below + Response::through(&at, &Triple::new(flow[0], flow[1], own_m), nalgebra::Matrix3::new(0.0, 0.0, p, 0.0, 0.0, q, p, q, 0.0));
                m += self.ends[port].response().at(&at).z - own_m;
                (low, high) = (low.max(lo), high.min(hi));
            }
            let depth = 0.002 * knob!("depth", 0.8);
            let width = 2.5e-4 * knob!("vwidth", 1.0);
            let cap = |x: f64| x.max(0.0).min(knob!("mcap", 1e9) * self.scales.prices.typical / self.scales.impedance.max(1e-5)) * knob!("pull", 1.0);
            let stiff = LimitPenalties { high: penalties.high.through(high - depth, width, cap(m)), low: penalties.low.through(low + depth, width, cap(-m)),
              current: penalties.current.map(|c| c.through(c.limit, 1e-3 * c.limit, c.multiplier(self.point.current))) };
            let mode = knob!("mode", 0.0) as usize;
            let inset = self.scales.inset(); let inset = 2.0 * inset.units * inset.unit_pu.min((site.v_max_pu - site.v_min_pu) / 16.0);
            let wall = 0.002 * knob!("wall", 0.5);
            let stiff = match mode {
                0 => { below = below + Response::constant(m * Triple::z());
                    LimitPenalties { high: penalties.high.through(high - wall, width, 0.0), low: penalties.low.through(low + wall, width, 0.0), ..stiff } }
                1 => LimitPenalties { high: penalties.high.through(high - depth - if m > 0.0 { inset } else { 0.0 }, width, cap(m)), low: penalties.low.through(low + depth + if m < 0.0 { inset } else { 0.0 }, width, cap(-m)), ..stiff },
                _ => LimitPenalties { high: penalties.high.through(if m > 0.0 { at.z.max(high - depth - inset) } else { 9.0 }.min(high - wall), width, cap(m)), low: penalties.low.through(if m < 0.0 { at.z.min(low + depth + inset) } else { 0.0 }.max(low + wall), width, cap(-m)), ..stiff },
            };
            let stiff = LimitPenalties { current: penalties.current.map(|c| c.through(self.point.current.clamp(c.limit, site.line.unwrap().i_max_pu.unwrap() * 1.002), 1e-3 * c.limit, c.multiplier(self.point.current))), ..stiff };
            let stiff = if knob!("ownrate", 0.0) > 0.0 { LimitPenalties { current: penalties.current, ..stiff } } else { stiff };
            if knob!("noslope", 0.0) > 0.0 { below = Response::constant(below.at(&at)); }
            let above = { let y = self.ends[0].outgoing.map_or(Triple::zeros(), |o| o.response().at(&self.point.parent_supply)); let mut slope = above.slope; slope.m33 *= knob!("theta", 1.0); Response::through(&y, &above.at(&y), slope) };
            let mut point = self.point;
            if let Some(up) = &up {
                let ([v, vp, vq, _], [_, cp, cq, cc]) = (up.v, up.cost);
                let free = Response::through(&about, &Triple::new(cp - forecast.loss_price, cq, v), nalgebra::Matrix3::new(2.0 * cc.max(0.0), 0.0, vp, 0.0, 2.0 * cc.max(0.0), vq, vp, vq, 0.0));
                let z = Vector2::new(line.r_pu, line.x_pu);
                let size = problem.size;
                let conds: Vec<_> = up.conditions.iter().filter(|c| c.1 != 2).map(|&([value, p, q, curvature], kind)| {
                    let slope = Vector2::new(p, q); let norm = slope.norm().max(1e-30);
                    let radius = (norm / (2.0 * curvature.abs())).min(size);
                    let tolerance = if kind == 1 { 0.005 * radius } else { (0.002 / vp.hypot(vq)).min(0.01 * size) };
                    (value / norm, slope / norm, curvature / norm, tolerance) }).collect();
                let mut mult = vec![0.0; conds.len()]; let mut xs = vec![f64::NAN; conds.len()];
                let excess = |c: &(f64, Vector2<f64>, f64, f64), point: &Point| { let d = point.demand.xy() + z * point.demand.xy().norm_squared() / point.supply.z - about.xy(); c.0 + c.1.dot(&d) + c.2 * d.norm_squared() };
                Subproblem { above: free, below, penalties: stiff, ..problem }.solve(&mut point);
                let mut order: Vec<_> = (0..conds.len()).collect();
                order.sort_by(|a, b| excess(&conds[*b], &point).total_cmp(&excess(&conds[*a], &point)));
                for _ in 0..knob!("sweeps", 3.0) as usize { for &i in &order {
                    let c = conds[i]; let width = c.3 / 8.0 * knob!("vwidth", 1.0);
                    let gain = 0.1 * self.scales.prices.typical * knob!("ugain", 10.0);
                    let at = |x: f64| { let t = (x + knob!("udepth", 0.8) * c.3) / width + knob!("ushift", -2.0); if t < -16.0 { 0.0 } else { gain * (t.max(0.0) + (-t.abs()).exp().ln_1p()) } };
                    let x0 = excess(&c, &point);
                    if (at(x0) - mult[i]).abs() < 0.01 * gain { continue; }
                    xs[i] = crate::search::fixed_point(if xs[i].is_nan() { -c.3 } else { xs[i] }, width, at, |m| { mult[i] = m;
                        let push: Vector2<f64> = conds.iter().zip(&mult).map(|(c, m)| c.1 * *m).sum();
                        Subproblem { above: free + Response::constant(push.push(0.0)), below, penalties: stiff, ..problem }.solve(&mut point);
                        if point.is_sane() { excess(&c, &point) } else { f64::NAN } });
                }}
            } else {
            Subproblem { below, penalties: stiff, ..problem }.solve_hinged(below, &mut [(above, hinges)], &mut point, 5); }
            if point.is_sane() {
                setpoints = devices.iter().map(|d| d.best_response(&point.supply.xy()).injection).map(|x| Power { p: x.x, q: x.y }).collect();
                estimate.v = point.supply.z; if up.is_some() { estimate.inflow = Power { p: point.demand.x, q: point.demand.y }; }
            }
        }
        if knob!("dual", 1.0) > 0.0 && (up.is_none() || knob!("udual", 1.0) > 0.0) {
            let mut below = load;
            for &(port, .., dual) in subtrees {
                below = below + dual.map_or(self.ends[port].response(), |(input, output, [pp, pq, qq, pv, qv])| Response::through(&input.into(), &output.into(), nalgebra::Matrix3::new(pp, pq, pv, pq, qq, qv, pv, qv, 0.0)));
            }
            let mut point = self.point;
            let above = up.as_ref().and_then(|up| up.dual).map_or(above, |[m, p, q, v, vp, vq, vv]| Response::through(&Triple::new(0.0, 0.0, m), &Triple::new(p, q, v), nalgebra::Matrix3::new(0.0, 0.0, vp, 0.0, 0.0, vq, vp, vq, vv)));
            Subproblem { below, ..problem }.solve_hinged(below, &mut [(above, hinges)], &mut point, 5);
            if point.is_sane() {
                let Point { demand, supply, voltage_multiplier, current_multiplier, .. } = point;
                estimate = Estimate { inflow: Power { p: demand.x * estimate.v / supply.z, q: demand.y * estimate.v / supply.z }, price_p: supply.x, price_q: supply.y, price_v: demand.z, voltage_multiplier, current_multiplier: current_multiplier * supply.z.max(0.0), ..estimate };
            }
        }
        (setpoints, estimate)
    }

    /// When the solver wants a step even if it hears nothing.
    pub fn next_step(&self) -> Option<Instant> {
        self.next_step
    }

    /// What the neighbour on `port` should be told; nothing before the first step.
    pub fn message(&self, port: Port) -> Option<Message> {
        self.ends[port].outgoing
    }

    /// How much the message for `port` has changed since `last_sent`. Below 1 it is not worth sending.
    pub fn news(&self, port: Port, last_sent: &Message) -> f64 {
        self.ends[port].news(last_sent, &self.scales)
    }

    /// The setpoints of this bus's devices, in the site's order. Whatever was heard, they are within range.
    pub fn setpoints(&self) -> &[Power] {
        &self.setpoints
    }

    /// This bus's estimate of the optimum around it.
    pub fn estimate(&self) -> Estimate {
        let Point { demand, supply, voltage_multiplier, current_multiplier, .. } = self.point;
        Estimate {
            v: supply.z,
            inflow: Power { p: demand.x, q: demand.y },
            price_p: supply.x,
            price_q: supply.y,
            price_v: demand.z,
            voltage_multiplier,
            current_multiplier: current_multiplier * supply.z.max(0.0),
            size_mva: self.scales.subtree.size(),
            price_resolution: self.scales.prices.resolution,
        }
    }

    /// The impedance between the source and this bus. Injecting one more MVA here moves its voltage by about this.
    pub fn source_impedance_pu(&self) -> f64 {
        self.scales.impedance
    }

    /// How far the last step moved this bus: its voltage in per unit, or its flow as a share of its size.
    pub fn residual(&self) -> f64 {
        self.residual
    }
}
