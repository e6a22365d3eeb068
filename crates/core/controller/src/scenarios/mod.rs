//! Warm starts that are prepared between sessions. `journal/scenarios.md` has the measurements.
//!
//! A session starts from the last iterate, in which each neighbour's message describes a whole side of the tree as it
//! was under the last forecast. If the price has tripled or a cloud has come, that is wrong everywhere, and a deep tree
//! has no time for news to cross it twice. So while nothing waits for them, the buses also solve a few *scenarios*:
//! the last forecast at other prices, and under other amounts of sun. A session starts from the nearest.
//!
//! - Every bus is told the same price, so all choose the same price scenario at once.
//! - The sun is known only bus by bus. The buses [sample](sun) it for [`SAMPLING_TIME`], and then each may switch.
//! - Where the next session has a provisional forecast, the scenarios are made from that, and it is one of them.
//! - Before a tree's first forecast, the scenarios have sun and nothing else.
//! - An unbalanced tree solves only its [planning rows](PlanningRows), or else its empty network, and only then.
//!
//! A scenario is only ever a place to start. It has a lane of its own, is never voted on, and is not saved. After a
//! restart it is made afresh from the bus's real iterate, once that has caught up, so it holds no reset values.

mod batch;
mod scenario;
mod sun;

pub(crate) use sun::SunSample;

use crate::pace::Pace;
use batch::Batch;
use feederwide_link::{Lane, Link};
use feederwide_model::{Approach, Forecast, Instant, PlanningRows, Port, Session, Site};
use feederwide_solver::{Message, Solver};
use scenario::{EMPTY, SCENARIOS, Scenario, first_base, usual_price};
use std::sync::Arc;
use std::time::Duration;

/// The lane that carries the scenarios' messages.
pub(crate) const SCENARIO_LANE: Lane = 3;

/// How long the sun is sampled: about 30 hops in each direction.
const SAMPLING_TIME: Duration = Duration::from_millis(2500);

/// A scenario's hops take about this many times as long as a session's, so its solver's clock is that much slower.
const CLOCK_DIVISOR: u64 = 3;

/// A start need not be as exact as an answer.
#[derive(Clone, Copy, Debug)]
struct Effort {
    /// A scenario sends only changes this many times as large as a session would.
    coarseness: f64,
    /// A step that no neighbour has prompted is put off for this long.
    rest: Duration,
}

/// Before the first forecast, which may come at any moment.
const COLD: Effort = Effort { coarseness: 10.0, rest: Duration::ZERO };
const WARM: Effort = Effort { coarseness: 40.0, rest: Duration::from_secs(4) };

/// A message stays in the batches until one that was sent this much later has been acknowledged.
const OVERLAP: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub(crate) struct Scenarios {
    /// The forecast that the iterates were made from, once there are any.
    base: Option<Forecast>,
    /// What the base is made of before the first forecast.
    pub planning: Option<Arc<PlanningRows>>,
    /// The provisional forecast that went into that, if one did.
    provisional: Option<Forecast>,
    /// Empty, or one for each of [`SCENARIOS`].
    iterates: Vec<Option<Prepared>>,
    /// Empty, or one for each port.
    peers: Vec<ScenarioPeer>,
    usual_price: f64,
    sampling: Option<Sampling>,
    /// When the iterates may next take a step.
    rested_at: Instant,
    /// When the first of them wants one. It is kept here, so that a poll with nothing to do need not look at them all.
    step_wanted: Option<Instant>,
}

#[derive(Clone, Debug)]
struct Prepared {
    solver: Solver,
    energy_price: f64,
    effort: Effort,
    needs_step: bool,
    /// A guess whose prices have run away would never come to rest. So it ends once it has told its neighbours of that.
    has_ended: bool,
}

#[derive(Clone, Debug, Default)]
struct ScenarioPeer {
    /// Messages that came before this bus had made the scenarios of their session.
    early: Option<Box<Batch>>,
    /// The last message sent for each scenario of the present base, and when.
    sent: [Option<(Message, Instant)>; SCENARIOS.len()],
    sent_at: Instant,
    /// When the next batch is to go, and the largest news in it.
    due: Option<(Instant, f64)>,
}

#[derive(Clone, Debug)]
struct Sampling {
    until: Instant,
    own: SunSample,
    /// For each port. They stay zero at the source, whose feeders cannot affect each other.
    heard: Vec<SunSample>,
    is_source: bool,
}

impl Scenarios {
    pub fn new(now: Instant) -> Self {
        Self {
            base: None,
            planning: None,
            provisional: None,
            iterates: Vec::new(),
            peers: Vec::new(),
            usual_price: 0.0,
            sampling: None,
            rested_at: now,
            step_wanted: None,
        }
    }

    /// The session whose forecast the scenarios were made from; 0 if they were made before the first.
    pub fn session(&self) -> Option<Session> {
        self.base.as_ref().map(|base| base.session)
    }

    /// Frees the iterates.
    pub fn clear(&mut self) {
        if self.base.is_none() {
            return;
        }
        self.base = None;
        self.iterates = Vec::new();
        self.sampling = None;
        self.step_wanted = None;
        self.peers.iter_mut().for_each(|peer| peer.due = None);
    }

    /// Whether the scenarios were made from this `provisional` forecast, or from none.
    pub fn were_made_from(&self, provisional: Option<&Forecast>) -> bool {
        self.provisional.as_ref() == provisional
    }

    /// Makes the scenarios from the `present` forecast and its `solver`, with the loads and ranges of the next session's
    /// `provisional` forecast if there is one. Each starts from its predecessor if that is nearer than `solver`, so that
    /// on an ordinary day it has only to follow the loads.
    pub fn prepare(
        &mut self,
        site: &Site,
        present: Option<Forecast>,
        provisional: Option<&Forecast>,
        solver: &Solver,
        now: Instant,
    ) {
        let present = present.unwrap_or_else(|| first_base(site, self.planning.as_deref()));
        let base = match provisional {
            Some(rows) => Forecast { load: rows.load, ranges: rows.ranges.clone(), ..present.clone() },
            None => present.clone(),
        };
        if base.session != self.session().unwrap_or(Session(0)) {
            self.usual_price = usual_price(self.usual_price, base.energy_price);
        }
        let has_predecessors = self.session() > Some(Session(0));
        let effort = if base.session == Session(0) { COLD } else { WARM };
        let prepare = |(at, scenario): (usize, &Scenario)| {
            let is_new =
                |forecast: &Forecast| provisional.is_some() || forecast.energy_price != present.energy_price;
            let forecast = scenario.forecast(site, &base, self.usual_price)?;
            if matches!(scenario, Scenario::Price(_)) && !is_new(&forecast) {
                return None;
            }
            let predecessor = match scenario {
                Scenario::Price(_) => self.nearest_price(forecast.energy_price, base.energy_price),
                Scenario::Sun(_) | Scenario::Empty => self.iterate(at),
            };
            let mut solver = predecessor.filter(|_| has_predecessors).unwrap_or(solver).clone();
            solver.set_approach(Approach::ONE_WAY);
            // A balanced scenario takes the place of the soft start.
            solver.set_diameter(site.wiring.is_none().then_some(0));
            solver.set_forecast(&forecast, slowed(now));
            Some(Prepared {
                solver,
                energy_price: forecast.energy_price,
                effort,
                needs_step: true,
                has_ended: false,
            })
        };
        self.iterates = SCENARIOS.iter().enumerate().map(prepare).collect();
        self.find_step_wanted();
        (self.base, self.provisional, self.sampling) = (Some(base), provisional.cloned(), None);
        self.peers.resize_with(site.neighbours.len(), ScenarioPeer::default);
        for port in 0..self.peers.len() {
            if let Some(batch) = std::mem::take(&mut self.peers[port]).early {
                self.take_batch(port, &batch);
            }
        }
    }

    fn iterate(&self, at: usize) -> Option<&Solver> {
        Some(&self.iterates.get(at)?.as_ref()?.solver)
    }

    /// The price scenario that is nearest to `price`, unless the `rival` price is nearer.
    fn nearest_price(&self, price: f64, rival: f64) -> Option<&Solver> {
        let priced =
            self.iterates.iter().zip(SCENARIOS).filter(|(_, kind)| matches!(kind, Scenario::Price(_)));
        let distance = |prepared: &Prepared| (prepared.energy_price - price).abs();
        let nearest = (priced.filter_map(|(prepared, _)| prepared.as_ref()))
            .min_by(|one, other| distance(one).total_cmp(&distance(other)))?;
        (distance(nearest) <= (rival - price).abs()).then_some(&nearest.solver)
    }

    /// Begins to sample the sun, and returns the iterate to start from if there is a better one than the last.
    pub fn begin_session(&mut self, site: &Site, forecast: &Forecast, now: Instant) -> Option<&Solver> {
        let base = self.base.as_ref()?;
        if site.wiring.is_some() {
            return self.iterate(EMPTY).filter(|guess| !guess.is_infeasible());
        }
        self.sampling = Some(Sampling {
            until: now + SAMPLING_TIME,
            own: SunSample::of_bus(site, base, forecast),
            heard: vec![SunSample::default(); site.neighbours.len()],
            is_source: site.line.is_none(),
        });
        self.nearest_price(forecast.energy_price, base.energy_price)
    }

    /// When the sampling ends, while it goes on.
    pub fn sampling_until(&self) -> Option<Instant> {
        self.sampling.as_ref().map(|sampling| sampling.until)
    }

    pub fn hear_sample(&mut self, port: Port, sample: SunSample) {
        if let Some(sampling) = self.sampling.as_mut().filter(|sampling| !sampling.is_source) {
            sampling.heard[port] = sample;
        }
    }

    /// What to send on `port` with an iterate, while the sampling goes on.
    pub fn sample_for(&self, port: Port) -> Option<SunSample> {
        self.sampling.as_ref().map(|sampling| sampling.sum_without(Some(port)))
    }

    /// Ends the sampling, and returns the iterate to switch to if the sun has changed enough.
    pub fn end_sampling(&mut self) -> Option<&Solver> {
        let sample = self.sampling.take()?.sum_without(None);
        let suns = SCENARIOS.iter().enumerate().filter_map(|(at, scenario)| match *scenario {
            Scenario::Sun(share) => self.iterate(at).map(|_| (at, share)),
            Scenario::Price(_) | Scenario::Empty => None,
        });
        let (at, share) =
            suns.min_by(|one, other| sample.distance_to(one.1).total_cmp(&sample.distance_to(other.1)))?;
        self.iterate(at).filter(|_| self.session() == Some(Session(0)) || sample.favours(share))
    }

    /// Takes the lane's newest value. Returns whether it could be read.
    pub fn hear(&mut self, port: Port, bytes: &[u8]) -> bool {
        Batch::decode(bytes).map(|batch| self.take_batch(port, &batch)).is_some()
    }

    fn take_batch(&mut self, port: Port, batch: &Batch) {
        if Some(batch.session) == self.session() {
            for (prepared, message) in self.iterates.iter_mut().zip(&batch.messages) {
                if let (Some(prepared), Some(message)) = (prepared, message) {
                    prepared.solver.hear(port, message);
                    (prepared.needs_step, self.step_wanted) = (true, Some(Instant::default()));
                }
            }
        } else {
            if self.peers.len() <= port {
                self.peers.resize_with(port + 1, ScenarioPeer::default);
            }
            let early = self.peers[port].early.take().filter(|early| early.session == batch.session);
            let messages = std::array::from_fn(|at| {
                batch.messages[at].clone().or_else(|| early.as_ref()?.messages[at].clone())
            });
            self.peers[port].early = Some(Box::new(Batch { messages, ..*batch }));
        }
    }

    /// Steps and sends as far as is due, and returns when to come back.
    pub fn advance(&mut self, site: &Site, links: &mut [Link], now: Instant) -> Option<Instant> {
        let session = self.session()?;
        if self.step_due().is_some_and(|due| due <= now) {
            self.step(site, links, session, now);
        }
        for (port, (peer, link)) in self.peers.iter_mut().zip(links).enumerate() {
            if let Some((_, news)) = peer.due.take_if(|(due, _)| *due <= now) {
                let batch = peer.compose(port, &self.iterates, session, link, now);
                let latency_budget = Pace::of(link).scenario_latency_budget(news, session);
                link.offer(SCENARIO_LANE, &batch.encode(), latency_budget, now);
            }
        }
        self.peers.iter().filter_map(|peer| Some(peer.due?.0)).chain(self.step_due()).min()
    }

    fn step_due(&self) -> Option<Instant> {
        Some(self.step_wanted?.max(self.rested_at))
    }

    fn find_step_wanted(&mut self) {
        self.step_wanted = self.iterates.iter().flatten().filter_map(Prepared::step_wanted).min();
    }

    fn step(&mut self, site: &Site, links: &[Link], session: Session, now: Instant) {
        let mut stepped = [false; SCENARIOS.len()];
        for (prepared, stepped) in self.iterates.iter_mut().zip(&mut stepped) {
            if let Some(prepared) =
                prepared.as_mut().filter(|own| own.step_wanted().is_some_and(|at| at <= now))
            {
                // The hops of an unbalanced tree's one scenario are as short as a session's.
                let time_scale = if site.wiring.is_some() { CLOCK_DIVISOR as u32 } else { 1 };
                let had_run_away = site.wiring.is_some() && prepared.solver.is_infeasible();
                prepared.solver.step_at_time_scale(site, time_scale, slowed(now));
                prepared.has_ended = had_run_away && prepared.solver.is_infeasible();
                (prepared.needs_step, *stepped) = (false, true);
            }
        }
        self.find_step_wanted();
        let mut rest = Duration::from_millis(1);
        for (port, (peer, link)) in self.peers.iter_mut().zip(links).enumerate() {
            let pace = Pace::of(link);
            let fresh =
                (0..SCENARIOS.len()).filter(|&at| stepped[at]).map(|at| peer.news(at, port, &self.iterates));
            let news = fresh.fold(peer.due.map_or(0.0, |(_, unsent)| unsent), f64::max);
            peer.due = (news >= 1.0).then(|| (peer.sent_at + pace.scenario_interval(news, session), news));
            rest = rest.max(pace.scenario_interval(f64::INFINITY, session));
        }
        self.rested_at = now + rest;
    }
}

impl Prepared {
    fn step_wanted(&self) -> Option<Instant> {
        let unslowed = |at: Instant| Instant::from_micros(at.as_micros().saturating_mul(CLOCK_DIVISOR));
        if self.has_ended {
            None
        } else if self.needs_step {
            Some(Instant::default())
        } else {
            Some(unslowed(self.solver.next_step()?) + self.effort.rest)
        }
    }
}

impl ScenarioPeer {
    /// Below 1, a scenario's message is not worth sending.
    fn news(&self, at: usize, port: Port, iterates: &[Option<Prepared>]) -> f64 {
        let Some(prepared) = &iterates[at] else { return 0.0 };
        self.sent[at]
            .as_ref()
            .map_or(f64::INFINITY, |(sent, _)| prepared.solver.news(port, sent) / prepared.effort.coarseness)
    }

    /// A batch replaces the last one on the lane, so it repeats what may not have arrived yet.
    fn compose(
        &mut self,
        port: Port,
        iterates: &[Option<Prepared>],
        session: Session,
        link: &Link,
        now: Instant,
    ) -> Batch {
        let unanswered_since = link.unanswered_since(SCENARIO_LANE);
        let messages = std::array::from_fn(|at| {
            let message = iterates[at].as_ref()?.solver.message(port)?;
            let sent_at = if self.news(at, port, iterates) >= 1.0 {
                now
            } else {
                let &(_, sent_at) = self.sent[at].as_ref()?;
                (sent_at + OVERLAP >= unanswered_since?).then_some(sent_at)?
            };
            self.sent[at] = Some((message.clone(), sent_at));
            Some(message)
        });
        self.sent_at = now;
        Batch { session, messages }
    }
}

impl Sampling {
    fn sum_without(&self, excluded: Option<Port>) -> SunSample {
        let others = self.heard.iter().enumerate().filter(|(port, _)| Some(*port) != excluded);
        others.fold(self.own, |sum, (_, &sample)| sum + sample)
    }
}

fn slowed(now: Instant) -> Instant {
    Instant::from_micros(now.as_micros() / CLOCK_DIVISOR)
}
