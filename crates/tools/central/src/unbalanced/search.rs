//! The steps of the interior-point method: Mehrotra's predictor and corrector, on a circuit that is linearised anew each time.

use super::bound::{Bound, Give, Shares, Target};
use super::bus::Bus;
use super::device::Injector;
use super::flows::Flow;
use feederwide_grid::Problem;
use feederwide_model::{Limit, Power, tolerance};
use nalgebra::{DMatrix, DVector, Vector2};

/// A step goes this share of the way to the nearest boundary.
const TO_BOUNDARY: f64 = 0.99;
/// It changes no voltage by more than this, so that the linearisation holds.
const LONGEST_STEP_PU: f64 = 0.1;
/// A step that changes none by more than this may be the last.
const SETTLED_PU: f64 = 0.01;
/// No product is let fall below this share of the step's target.
const LEAST_PRODUCT_SHARE: f64 = 0.1;
/// The search is jammed after this many steps in a row of which it could take under a hundredth.
const MOST_BLOCKED_STEPS: usize = 8;

/// How boldly a search goes.
#[derive(Clone, Copy)]
pub struct Pace {
    /// A step aims at no less than this share of the present products.
    least_shrinkage: f64,
    least_damping: f64,
}

/// The first nearly always settles. The others are for feeders near collapse, and for losses that earn money.
pub const PACES: [Pace; 3] = [
    Pace { least_shrinkage: 0.03, least_damping: 0.003 },
    Pace { least_shrinkage: 0.5, least_damping: 0.03 },
    Pace { least_shrinkage: 0.85, least_damping: 0.3 },
];

#[derive(Clone, Copy, PartialEq)]
pub enum Aim {
    /// The fewest tolerances by which all limits must be loosened.
    LeastExcess,
    /// The least cost, with the limits loosened by so many tolerances.
    LeastCost { loosening: f64 },
}

pub struct Search<'a> {
    problem: Problem<'a>,
    aim: Aim,
    pace: Pace,
    buses: Vec<Bus>,
    /// Each bus but the source, with its parent. Parents come first.
    lines: Vec<[usize; 2]>,
    loosening: f64,
    /// The number of products, and their sum.
    products: (usize, f64),
    /// See [`Bus::factor`]. It grows while the steps swing to and fro, and shrinks otherwise.
    damping: f64,
    last_steps: Vec<Vector2<f64>>,
    blocked_steps: usize,
    /// The buses whose flows are bounded.
    bounded: Vec<usize>,
    /// What a toll of 1 at each of those adds to the step of each one's flow.
    by_toll: DMatrix<f64>,
}

impl<'a> Search<'a> {
    /// Nothing if the `start` has no power flow.
    pub fn new(problem: &Problem<'a>, start: &[Power], aim: Aim, pace: Pace) -> Option<Self> {
        let state = problem.power_flow(start)?;
        let lines: Vec<_> = problem.lines().map(|(bus, parent, _)| [bus, parent]).collect();
        let wirings: Vec<_> = (0..=lines.len()).map(|bus| problem.wiring(bus)).collect();
        let has_cost = aim != Aim::LeastExcess;
        let build = |&[at, parent]: &[usize; 2]| {
            Bus::new(problem, at, [&wirings[at], &wirings[parent]], &state.phases[at], has_cost)
        };
        let mut buses: Vec<_> = [[0, 0]].iter().chain(&lines).map(build).collect();
        let mut stake = tolerance::cost_scale(0.0, problem.loads().iter().map(|load| load.p.abs()).sum());
        for ((bus, device, range), &start) in problem.priced_devices().zip(start) {
            let device = Injector::new(&device, range, start, has_cost.then(|| problem.energy_price()));
            stake += device.gradient().norm() + problem.loss_price().abs() * device.rating;
            buses[bus].devices.push(device);
        }
        problem.flow_limits().for_each(|(at, limit)| buses[at].flow = Flow::new(limit, buses[at].flow_mw()));
        buses.iter_mut().for_each(Bus::evaluate);
        let mut search = Self {
            problem: *problem,
            aim,
            pace,
            buses,
            lines,
            loosening: 0.0,
            products: (0, 0.0),
            damping: 10.0 * pace.least_damping,
            last_steps: vec![Vector2::zeros(); start.len()],
            blocked_steps: 0,
            bounded: problem.flow_limits().map(|(at, _)| at).collect(),
            by_toll: DMatrix::default(),
        };
        search.start(stake);
        Some(search)
    }

    /// Gives all products one value, so that they add up to what is at stake.
    fn start(&mut self, mut stake: f64) {
        let (mut worst, mut count) = (0.0, 0);
        for bound in self.bounds() {
            count += bound.product_count();
            match bound.give {
                Give::Loosened(_) => worst = bound.value.max(worst),
                Give::AtPrice(price) => stake += price * bound.value.max(0.0),
                Give::Never => {}
            }
        }
        (self.loosening, stake) = match self.aim {
            Aim::LeastExcess => (1.5 * worst + 10.0, 1.5 * worst + 100.0),
            Aim::LeastCost { loosening } => (loosening, stake.max(1e-6)),
        };
        self.products = (count.max(1), stake);
        let target = Target { product: stake / self.products.0 as f64, loosening: self.loosening };
        self.bounds()
            .for_each(|bound| bound.start(target, if bound.give == Give::Never { 0.3 } else { 10.0 }));
    }

    /// By how many tolerances the limits are loosened.
    pub fn loosening(&self) -> f64 {
        self.loosening
    }

    /// The kind of limit whose multipliers add up to most.
    pub fn dearest_limit(&mut self) -> Limit {
        let kinds = [Limit::VoltageHigh, Limit::VoltageLow, Limit::Current, Limit::Import, Limit::Export];
        let prices = kinds.map(|kind| {
            let own = self.bounds().filter(|bound| bound.give == Give::Loosened(kind));
            (kind, own.map(|bound| bound.next_multiplier()).sum::<f64>())
        });
        prices.into_iter().fold(prices[0], |most, next| if next.1 > most.1 { next } else { most }).0
    }

    pub fn setpoints(&self) -> Vec<Power> {
        let found = self.buses.iter().flat_map(|bus| &bus.devices).map(Injector::setpoint);
        self.problem.devices().zip(found).map(|((_, device, range), at)| device.nearest(range, at)).collect()
    }

    /// Takes one step, and returns whether less than `accuracy` is left to gain. Nothing if the search is jammed.
    pub fn step(&mut self, accuracy: f64) -> Option<bool> {
        for &line in self.lines.iter().rev() {
            let [bus, parent] = ends(&mut self.buses, line);
            bus.factor(parent, self.damping)?;
        }
        self.probe_tolls();
        let (count, sum) = self.products;
        self.find_step(0.0);
        let trial = self.longest_shares(1.0);
        let shrinkage = (self.products_after(trial) / sum).min(1.0);
        self.bounds().for_each(|bound| bound.learn(trial));
        let product =
            (shrinkage.powi(2).max(self.pace.least_shrinkage) * sum).max(0.1 * accuracy) / count as f64;
        let loosening = self.find_step(product);
        let shares = self.longest_shares(TO_BOUNDARY);
        let least = LEAST_PRODUCT_SHARE * product;
        self.products.1 = self.bounds().map(|bound| bound.advance(shares, least)).sum();
        for (at, bus) in self.buses.iter_mut().enumerate() {
            bus.advance(shares.primal);
            bus.flow.mw =
                if at == 0 { bus.flow.mw + shares.primal * bus.flow.step_mw } else { bus.flow_mw() };
            bus.evaluate();
        }
        let change = loosening - self.loosening;
        self.loosening += shares.primal * change;
        self.adapt_damping();
        let taken = shares.primal.min(shares.dual);
        self.blocked_steps = if taken < 0.01 { self.blocked_steps + 1 } else { 0 };
        let to_gain = self.products.1 + change.abs();
        (to_gain.is_finite() && self.blocked_steps < MOST_BLOCKED_STEPS)
            .then(|| to_gain < accuracy && taken > 0.5 && self.voltage_step() < SETTLED_PU)
    }

    /// Finds the step that gives every product this value, and returns the loosening at its end.
    fn find_step(&mut self, product: f64) -> f64 {
        let mut loosening = self.loosening;
        if self.aim == Aim::LeastExcess {
            // At the least loosening, the multipliers of the limits add up to 1. The step is affine in the loosening.
            let probe = self.products.1;
            let [here, further] = [loosening, loosening + probe].map(|loosening| {
                self.solve(Target { product, loosening });
                let limits = self.bounds().filter(|bound| bound.give.is_loosened());
                limits.map(|bound| bound.next_multiplier()).sum::<f64>()
            });
            loosening += probe * (1.0 - here) / (further - here);
        }
        self.solve(Target { product, loosening });
        loosening
    }

    /// The steps of the bounded flows, if they pay these `tolls`.
    fn flow_steps(&mut self, tolls: &DVector<f64>, target: Target) -> DVector<f64> {
        self.bounded.iter().zip(tolls).for_each(|(&at, &toll)| self.buses[at].flow.toll = toll);
        self.solve_at_tolls(target);
        DVector::from_iterator(tolls.len(), self.bounded.iter().map(|&at| self.buses[at].flow.step_mw))
    }

    fn probe_tolls(&mut self) {
        let (count, target) = (self.bounded.len(), Target { product: 0.0, loosening: self.loosening });
        if count > 0 {
            let free = self.flow_steps(&DVector::zeros(count), target);
            let unit = |nth| DVector::from_fn(count, |row, _| f64::from(row == nth));
            let columns = Vec::from_iter((0..count).map(|nth| self.flow_steps(&unit(nth), target) - &free));
            self.by_toll = DMatrix::from_columns(&columns);
        }
    }

    fn solve(&mut self, target: Target) {
        let mut right = self.flow_steps(&DVector::zeros(self.bounded.len()), target);
        if self.bounded.is_empty() {
            return;
        }
        let mut matrix = -&self.by_toll;
        for (nth, &at) in self.bounded.iter().enumerate() {
            let [toll, slope] = self.buses[at].flow.asked(target);
            matrix[(nth, nth)] += slope.recip();
            right[nth] += toll / slope;
        }
        if let Some(tolls) = matrix.lu().solve(&right) {
            self.flow_steps(&tolls, target);
        }
        self.bounded.iter().for_each(|&at| self.buses[at].flow.follow(target));
    }

    fn solve_at_tolls(&mut self, target: Target) {
        self.buses[1..].iter_mut().for_each(|bus| bus.aim(target));
        for &line in self.lines.iter().rev() {
            let [bus, parent] = ends(&mut self.buses, line);
            bus.pass_inward(parent);
        }
        self.buses[0].start_outward(target);
        for &line in &self.lines {
            let [bus, parent] = ends(&mut self.buses, line);
            bus.pass_outward(parent, target);
            bus.note_flow_step((line[1] == 0).then_some(parent));
        }
    }

    /// The shares of the step that go this `part` of the way to the nearest boundary.
    fn longest_shares(&mut self, part: f64) -> Shares {
        let mut shares = Shares { primal: part.recip(), dual: part.recip() };
        self.bounds().for_each(|bound| bound.shorten(&mut shares));
        let voltage_step = self.voltage_step();
        let [primal, dual] =
            [shares.primal, shares.dual].map(|share| (part * share).min(LONGEST_STEP_PU / voltage_step));
        Shares { primal, dual }
    }

    fn voltage_step(&self) -> f64 {
        self.buses.iter().map(Bus::voltage_step).fold(0.0, f64::max)
    }

    fn products_after(&mut self, shares: Shares) -> f64 {
        self.bounds().map(|bound| bound.products(shares)).sum()
    }

    fn adapt_damping(&mut self) {
        let (mut along, mut before) = (0.0, 0.0);
        for (device, last) in self.buses.iter().flat_map(|bus| &bus.devices).zip(&mut self.last_steps) {
            along += device.rating * device.step.dot(last);
            before += device.rating * last.norm_squared();
            *last = device.step;
        }
        self.damping =
            (self.damping * if along < -0.5 * before { 4.0 } else { 0.8 }).max(self.pace.least_damping);
    }

    fn bounds(&mut self) -> impl Iterator<Item = &mut Bound> {
        self.buses.iter_mut().flat_map(Bus::bounds)
    }
}

fn ends(buses: &mut [Bus], line: [usize; 2]) -> [&mut Bus; 2] {
    buses.get_disjoint_mut(line).expect("no bus is its own parent")
}
