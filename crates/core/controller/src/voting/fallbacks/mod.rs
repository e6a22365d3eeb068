//! Bounds what the tree would cost with every device at its fallback, so that no unproved commit is dearer.
//!
//! Under a policy that allows such commits, a late session works out the fallbacks' [power flow](flow), and proves it with
//! a second certificate. Its summaries travel to the centre beside the votes, afresh in each *round*. They can only hold a
//! commit back, so they are not saved, and nothing waits for them.
//!
//! That is done only until the tree's first commit. After it, a failed session leaves the devices at their last setpoints and
//! not at their fallbacks, and those may break the limits that the unproved ones are proved to keep.
//! If every disk has lost that commit, the devices still show it, and a bus that finds a setpoint in force proves nothing.
//!
//! A deep tree has no time for that power flow. Its iterate stands in, which serves only if the fallbacks are near it.

mod flow;

pub(crate) use flow::FLOW_LANE;

use super::certificate::Vote;
use super::{Basis, Dispatch};
use crate::store;
use feederwide_agreement::Agreement;
use feederwide_certificate::{Certificate, LATE, Obstacle, Summary, Tactics};
use feederwide_link::{Lane, Link, Update};
use feederwide_model::{ControlMode, Forecast, Instant, Policy, Port, Power, SessionId, Site, tolerance};
use flow::Flow;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The lane that carries the summaries of the fallbacks.
pub(crate) const FALLBACK_LANE: Lane = 5;

/// The first round begins when a session is [`LATE`], and the others this far apart.
const ROUND: Duration = Duration::from_secs(3);
const LATENCY_BUDGET: Duration = Duration::from_millis(20);

/// Two upper bounds are compared, so the rest of the cost tolerance is left for the slack in that of the fallbacks.
const DEARER_SHARE: f64 = tolerance::COST_SHARE / 2.0;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Told {
    session: SessionId,
    round: u8,
    /// Nothing, if the fallbacks on the sender's side were not proved to be allowed.
    summary: Option<Summary>,
}

#[derive(Clone, Debug)]
pub(crate) struct Fallbacks {
    flow: Flow,
    /// For each port.
    heard: Vec<Option<Told>>,
    /// The last session and round that this bus has told of.
    told: Option<(SessionId, u8)>,
}

/// A bus's part of a session's problem, with each device fixed at its fallback.
struct Idle {
    site: Site,
    forecast: Forecast,
    setpoints: Vec<Power>,
}

impl Idle {
    fn of(basis: Basis, session: SessionId) -> Option<Self> {
        if basis.keeps_setpoint {
            return None;
        }
        let problem = basis.iteration.solved_problem().filter(|_| basis.iteration.session() == session)?;
        let (mut site, mut forecast, mut setpoints) =
            (problem.site.clone(), problem.forecast.clone(), Vec::new());
        for (device, range) in site.devices.iter_mut().zip(&mut forecast.ranges) {
            setpoints.push(device.fallback(*range));
            (*device, *range) = device.fixed_at_fallback(*range);
            device.control = ControlMode::Fixed;
        }
        Some(Self { site, forecast, setpoints })
    }
}

impl Fallbacks {
    pub fn new(ports: usize) -> Self {
        Self { flow: Flow::new(ports), heard: vec![None; ports], told: None }
    }

    /// Takes the newest value of either lane. Returns whether it could be read.
    pub fn hear(&mut self, port: Port, Update { lane, bytes, .. }: Update) -> bool {
        if lane == FLOW_LANE {
            return self.flow.hear(port, bytes);
        }
        store::decode(bytes).map(|told| self.heard[port] = Some(told)).is_some()
    }

    /// Steps the power flow, and tells the next bus inward of each round that all those farther out have told of. Returns
    /// when to come back.
    pub fn advance(
        &mut self,
        basis: Basis,
        agreement: &Agreement<Dispatch>,
        links: &mut [Link],
        now: Instant,
    ) -> Option<Instant> {
        let is_wanted = basis.policy > Policy::Strict && agreement.committed() == SessionId(0);
        if !is_wanted || agreement.is_session_over() || agreement.has_ring() {
            return None;
        }
        let (session, first_at) = (agreement.session(), agreement.time_at_age(LATE)?);
        if now < first_at {
            return Some(first_at);
        }
        let own = u8::try_from((now - first_at).as_millis() / ROUND.as_millis()).ok()?;
        let step_due = |flow: &Flow| flow.due(session).filter(|_| !basis.iteration.is_deep());
        if step_due(&self.flow).is_some_and(|due| due <= now)
            && let Some(idle) = Idle::of(basis, session)
        {
            self.flow.step(session, idle, links, now);
        }
        let towards = agreement.inward();
        let round =
            self.outer(session, towards).try_fold(own, |least, (_, told)| Some(least.min(told?.round)));
        if let Some(round) = round.filter(|&round| self.told != Some((session, round))) {
            if let Some(port) = towards {
                let summary = self.prove(basis, session, towards, |vote| vote.summarise(port));
                let bytes = store::encode(&Told { session, round, summary }, Vec::new());
                links[port].offer(FALLBACK_LANE, &bytes, LATENCY_BUDGET, now);
            }
            self.told = Some((session, round));
            self.flow.refresh();
        }
        let next_round_at = first_at + ROUND * (u32::from(own) + 1);
        Some(
            step_due(&self.flow).filter(|due| *due > now).map_or(next_round_at, |due| due.min(next_round_at)),
        )
    }

    /// At the centre: whether the policy would allow the fallbacks, and their cost is proved to be lower than that of some
    /// `safe` setpoints is.
    pub fn beat(&self, safe: Certificate, basis: Basis) -> bool {
        let session = self.told.map(|(session, _)| session).filter(|told| *told == basis.iteration.session());
        let proved = session.and_then(|session| self.prove(basis, session, None, |vote| vote.bound_cost()));
        proved.is_some_and(|Certificate { cost, .. }| safe.cost - cost > DEARER_SHARE * cost.abs())
    }

    /// What each neighbour but the one on the port `towards` has told of this `session`.
    fn outer(
        &self,
        session: SessionId,
        towards: Option<Port>,
    ) -> impl Iterator<Item = (Port, Option<&Told>)> {
        let ports = self.heard.iter().enumerate().filter(move |&(port, _)| Some(port) != towards);
        ports.map(move |(port, told)| (port, told.as_ref().filter(|told| told.session == session)))
    }

    /// Gives `judge` this bus's fallbacks, with the summaries of those farther out.
    fn prove<T>(
        &self,
        basis: Basis,
        session: SessionId,
        towards: Option<Port>,
        judge: impl FnOnce(Vote) -> Result<T, Obstacle>,
    ) -> Option<T> {
        let heard = self.outer(session, towards).map(|(port, told)| Some((port, told?.summary.clone()?)));
        let (heard, Idle { site, forecast, setpoints }) =
            (heard.collect::<Option<_>>()?, Idle::of(basis, session)?);
        let estimate = self.flow.estimate(session).unwrap_or_else(|| basis.iteration.solver().estimate());
        if basis.policy != Policy::BestEffort && !estimate.declared().violations(site.bus).is_empty() {
            return None;
        }
        let (site, forecast, setpoints) = (&site, &forecast, &setpoints[..]);
        let shortfalls = &basis.iteration.solved_problem()?.shortfalls;
        // Only the lower bound is made otherwise when it is late, and nobody needs that here.
        let (age, tactics) = (Duration::ZERO, Tactics::USUAL);
        judge(Vote { site, forecast, setpoints, shortfalls, estimate, age, tactics, heard }).ok()
    }
}
