//! The solvers of one tree, on ideal links.

use feederwide_grid::{Case, Tree};
use feederwide_model::{Approach, Forecast, Instant, Session, Site};
use feederwide_solver::{Message, Method, Solver, guess};
use std::time::Duration;

/// About what an iterate takes on a `field` link.
pub const HOP: Duration = Duration::from_millis(75);
/// The controller judges by these whether a tree is deep.
const LEAST_DELAY: Duration = Duration::from_millis(50);
const DEEP_CROSSING: Duration = Duration::from_secs(10);

/// Between sessions the buses step in order, which settles them for far less work.
const SWEEPS: usize = 80;
const SOFT_SWEEPS: usize = 12;
const SWEEP: Duration = Duration::from_millis(200);

pub struct Bus {
    /// With its regulators and capacitors in the session's positions.
    pub site: Site,
    pub forecast: Forecast,
    pub solver: Solver,
    ends: Vec<End>,
    has_news: bool,
}

#[derive(Clone, Default)]
struct End {
    sent: Option<Message>,
    sent_at: Instant,
    due: Option<Instant>,
}

pub struct Lockstep<'a> {
    pub case: &'a Case,
    pub buses: Vec<Bus>,
    pub steps: u64,
    pub bytes: u64,
    now: Instant,
    crossing: Duration,
    is_deep: bool,
}

impl<'a> Lockstep<'a> {
    /// The first tree of `case`, cold. Unless it `is_shallow`, its diameter decides whether it is deep.
    pub fn new(case: &'a Case, is_shallow: bool) -> Self {
        let tree = &case.network().trees()[0];
        let crossing = LEAST_DELAY * tree.diameter as u32;
        let is_deep = crossing >= DEEP_CROSSING && !is_shallow;
        let bus = |site: &Site| {
            let mut solver = Solver::new(Method::Curvature, site);
            solver.set_approach(if is_deep { Approach::ONE_WAY } else { Approach::PATIENT });
            solver.set_diameter(Some(tree.diameter as u16));
            let ends = vec![End::default(); site.neighbours.len()];
            Bus { site: site.clone(), forecast: Forecast::default(), solver, ends, has_news: false }
        };
        let buses = case.sites()[tree.buses.clone()].iter().map(bus).collect();
        Self { case, buses, steps: 0, bytes: 0, crossing, is_deep, now: Instant::default() }
    }

    pub fn tree(&self) -> &'a Tree {
        &self.case.network().trees()[0]
    }

    /// A deep unbalanced tree solves its planning rows, or else its empty network, for so many `hops`.
    pub fn form(&mut self, hops: usize) {
        if !self.is_deep || self.buses[0].site.wiring.is_none() {
            return;
        }
        let rows = self.case.planning_rows();
        for (at, Bus { site, solver, .. }) in self.buses.iter_mut().enumerate() {
            solver.set_forecast(&guess(site, rows.get(&at)), self.now);
        }
        (0..hops).for_each(|_| self.hop());
    }

    pub fn begin(&mut self, session: Session) {
        let forecasts = self.case.forecast(session);
        for ((bus, site), forecast) in self.buses.iter_mut().zip(self.case.sites()).zip(forecasts) {
            bus.site = site.narrowed(forecast.jump_factor).expect("the case has been checked");
            if let Some(wiring) = &mut bus.site.wiring {
                wiring.set_positions(&forecast.phase_loads);
            }
            bus.solver.set_forecast(&forecast, self.now);
            bus.ends.fill(End::default());
            bus.forecast = forecast;
        }
        (self.steps, self.bytes) = (0, 0);
    }

    pub fn hop(&mut self) {
        self.now = self.now + HOP;
        let mut post = Vec::new();
        (0..self.buses.len()).for_each(|bus| self.step(bus, &mut post));
        self.deliver(&mut post);
    }

    pub fn settle(&mut self) {
        let (count, mut post) = (self.buses.len(), Vec::new());
        let crossing = std::mem::take(&mut self.crossing);
        for sweep in 0..SWEEPS {
            self.now = self.now + if sweep < SWEEPS / 2 { SWEEP } else { 3 * SWEEP };
            if sweep == SOFT_SWEEPS {
                self.buses.iter_mut().for_each(|bus| bus.solver.set_diameter(Some(0)));
            }
            for at in 0..count {
                self.step(if sweep % 2 == 0 { count - 1 - at } else { at }, &mut post);
                self.deliver(&mut post);
            }
        }
        self.crossing = crossing;
        let diameter = Some(self.tree().diameter as u16);
        self.buses.iter_mut().for_each(|bus| bus.solver.set_diameter(diameter));
    }

    fn step(&mut self, index: usize, post: &mut Vec<((usize, usize), Message)>) {
        let (now, crossing) = (self.now, self.crossing);
        let Bus { site, solver, ends, has_news, .. } = &mut self.buses[index];
        let steps = std::mem::take(has_news) || solver.next_step().is_some_and(|due| due <= now);
        if steps {
            solver.step(site, now);
            self.steps += 1;
        }
        for (port, (end, &far_end)) in ends.iter_mut().zip(self.case.network().links(index)).enumerate() {
            if steps {
                let news = end.sent.as_ref().map_or(f64::INFINITY, |sent| solver.news(port, sent));
                end.due = (news >= 1.0).then(|| end.sent_at + solver.patience(port, news, crossing));
            }
            if let Some(message) = end.due.take_if(|due| *due <= now).and_then(|_| solver.message(port)) {
                self.bytes += message.to_bytes().len() as u64;
                end.sent_at = now;
                post.push((far_end, end.sent.insert(message).clone()));
            }
        }
    }

    fn deliver(&mut self, post: &mut Vec<((usize, usize), Message)>) {
        for ((bus, port), message) in post.drain(..) {
            self.buses[bus].solver.hear(port, &message);
            self.buses[bus].has_news = true;
        }
    }
}
