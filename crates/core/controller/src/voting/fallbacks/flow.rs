//! Estimates the power flow that the fallbacks would cause, with a second solver that has nothing to choose.

use super::{Idle, LATENCY_BUDGET};
use crate::store;
use feederwide_link::{Lane, Link};
use feederwide_model::{Forecast, Instant, Port, SessionId};
use feederwide_solver::{Estimate, Message, Method, Solver};
use std::time::Duration;

/// The lane that carries that solver's messages.
pub(crate) const FLOW_LANE: Lane = 6;

const STEP_SPACING: Duration = Duration::from_millis(30);

/// Prices move no power here, but wild or negative ones could upset the solver. So limits are all but free, and energy is not.
const LIMIT_PRICE: f64 = 1e-6;
const ENERGY_PRICE: f64 = 100.0;

#[derive(Clone, Debug)]
pub(super) struct Flow {
    /// For each port.
    heard: Vec<Option<(SessionId, Message)>>,
    needs_step: bool,
    run: Option<Box<Run>>,
}

#[derive(Clone, Debug)]
struct Run {
    session: SessionId,
    forecast: Forecast,
    solver: Solver,
    /// For each port.
    said: Vec<Option<Message>>,
    stepped_at: Instant,
}

impl Flow {
    pub fn new(ports: usize) -> Self {
        Self { heard: vec![None; ports], needs_step: false, run: None }
    }

    /// Takes the lane's newest value. Returns whether it could be read.
    pub fn hear(&mut self, port: Port, bytes: &[u8]) -> bool {
        let Ok((session, rest)) = postcard::take_from_bytes(bytes) else { return false };
        let Some(message) = Message::decode(rest) else { return false };
        (self.heard[port], self.needs_step) = (Some((session, message)), true);
        true
    }

    /// Asks for a step, in case the problem has changed.
    pub fn refresh(&mut self) {
        self.needs_step = true;
    }

    pub fn estimate(&self, session: SessionId) -> Option<Estimate> {
        self.run.as_ref().filter(|run| run.session == session).map(|run| run.solver.estimate())
    }

    /// When it wants to step.
    pub fn due(&self, session: SessionId) -> Option<Instant> {
        let Some(run) = self.run.as_ref().filter(|run| run.session == session) else {
            return Some(Instant::default());
        };
        if self.needs_step { Some(run.stepped_at + STEP_SPACING) } else { run.solver.next_step() }
    }

    pub fn step(&mut self, session: SessionId, idle: Idle, links: &mut [Link], now: Instant) {
        let Idle { mut site, mut forecast, .. } = idle;
        (forecast.energy_price, forecast.loss_price) = (ENERGY_PRICE, 0.0);
        site.softness.is_best_effort = true;
        for prices in [&mut site.softness.voltage, &mut site.softness.current] {
            (prices.margin_price, prices.excess_price) = (LIMIT_PRICE, LIMIT_PRICE);
        }
        self.run.take_if(|run| run.session != session || run.forecast != forecast);
        let run = self.run.get_or_insert_with(|| {
            let mut solver = Solver::new(Method::default(), &site);
            solver.set_forecast(&forecast, now);
            // It then declares each limit that it finds exceeded.
            solver.set_last_call(true);
            Box::new(Run { session, forecast, solver, said: vec![None; links.len()], stepped_at: now })
        });
        for (port, heard) in self.heard.iter().enumerate() {
            if let Some((_, message)) = heard.as_ref().filter(|(theirs, _)| *theirs == session) {
                run.solver.hear(port, message);
            }
        }
        run.solver.step(&site, now);
        (run.stepped_at, self.needs_step) = (now, false);
        for (port, (said, link)) in run.said.iter_mut().zip(links).enumerate() {
            let is_news = said.as_ref().is_none_or(|said| run.solver.news(port, said) >= 1.0);
            if let Some(message) = run.solver.message(port).filter(|_| is_news) {
                let mut bytes = store::encode(&session, Vec::new());
                said.insert(message).encode(&mut bytes);
                link.offer(FLOW_LANE, &bytes, LATENCY_BUDGET, now);
            }
        }
    }
}
