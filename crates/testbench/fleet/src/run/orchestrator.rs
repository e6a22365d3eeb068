//! The course of a run: start the nodes, wait until they are ready, take each step when it is due, and know when it is over.

use super::meters::Meters;
use super::nodes::Nodes;
use super::progress::{Progress, ProgressTracker};
use super::sensing::Sensing;
use super::step_queue::{Step, StepQueue};
use super::tail::Tail;
use super::{Run, Summary, usage};
use crate::fitting::RECORD_DIR;
use crate::gateway::{self, Gateway};
use crate::{Plants, fit_for_bench};
use anyhow::{Result, ensure};
use feederwide_faults::{Effect, LeadIn, ScheduledFault};
use feederwide_model::tolerance::DEADLINE;
use feederwide_model::{HostId, Session};
use feederwide_node::{Submission, unix_micros};
use feederwide_provision::{Division, Settings};
use feederwide_sim::Options;
use feederwide_testnode::EmulationConfig;
use feederwide_testnode::logbook::{self, Happening, Logbook};
use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::ops::RangeInclusive;
use std::path::Path;
use std::time::Duration;
use tokio::task::{JoinSet, yield_now};
use tokio::time::{Instant, sleep, sleep_until};

/// The longest wait for the buses to find their centre, which takes about a diameter's worth of hops.
const CENTRE_TIME: Duration = Duration::from_secs(900);

/// After the last step, an outcome that has not reached a bus within this time never will.
const LONGEST_WAIT: Duration = DEADLINE.saturating_mul(2);

const PROGRESS_EVERY: Duration = Duration::from_secs(5);

/// The logbooks are read this often, which is also how late a triggered fault can be.
const LOOK_EVERY_MIN: Duration = Duration::from_millis(5);
const LOOK_EVERY_PER_NODE: Duration = Duration::from_micros(80);

pub(super) struct Orchestrator<'a> {
    division: &'a Division<'a>,
    nodes: Nodes<'a>,
    gateway: Gateway,
    /// One for each node, and then the plant's.
    tails: Vec<Tail>,
    steps: StepQueue,
    lead_in: Option<LeadIn>,
    tracker: ProgressTracker<'a>,
    meters: Meters<'a>,
    sensing: Option<Sensing<'a>>,
    deliveries: JoinSet<Result<()>>,
    /// The newest session that is due, and when it is too late to deliver its forecast.
    current: Option<(Session, Instant)>,
    /// When each session's forecast was first sent, in seconds since 1970.
    issued: BTreeMap<Session, f64>,
    /// How long the clients of any connections take to fetch their limits.
    poll: Option<Duration>,
    say: &'a dyn Fn(&str),
}

impl<'a> Orchestrator<'a> {
    /// Starts the plant, and writes the nodes' bundles into `dir`.
    pub fn new(run: &'a Run, dir: &Path, say: &'a dyn Fn(&str)) -> Result<Self> {
        let Options { links, layout, method: solver, policy, period, seed, devices, .. } = run.options;
        let (division, case) = (&run.division, run.division.case());
        let (gateway, address) = gateway::start((Ipv4Addr::LOCALHOST, 0).into(), dir, "plant")?;
        gateway.set_poll(run.options.connection_poll());
        let settings = Settings { solver, policy, rate_bit_s: links.rate_bit_s(), broker: None };
        let bundles = division.write_bundles(dir, &settings)?;
        let revert_s = devices.timing.revert.as_secs() as u16;
        let plants = Plants { addresses: vec![address.to_string()], revert_s };
        fit_for_bench(&bundles, Some(&plants), Some(EmulationConfig::new(links, layout, seed)))?;
        let logbooks =
            bundles.iter().map(|bundle| logbook::path(&bundle.dir.join(RECORD_DIR), &bundle.config.name));
        Ok(Self {
            division,
            nodes: Nodes::new(division, &bundles, Logbook::open(dir, "faults", Vec::new())?, seed)?,
            gateway,
            tails: logbooks.chain([logbook::path(dir, "plant")]).map(Tail::new).collect(),
            steps: StepQueue::new(case.sessions(), period, &run.scheduled_faults),
            lead_in: run.options.lead_in(case)?,
            tracker: ProgressTracker::new(case.network()),
            meters: Meters::new(case, Logbook::open(dir, "meters", Vec::new())?),
            sensing: run.options.sensors(case).map(|sensors| Sensing::new(&run.true_case, sensors)),
            deliveries: JoinSet::new(),
            current: None,
            issued: BTreeMap::new(),
            poll: case.has_connections().then(|| run.options.connection_poll()),
            say,
        })
    }

    /// The summary lacks what only the record can tell.
    pub async fn orchestrate(mut self) -> Result<Summary> {
        let began = Instant::now();
        if self.lead_in.is_some_and(|lead_in| lead_in.is_from_boot) {
            self.begin_lead_in()?;
            self.start_nodes().await?;
        } else {
            self.start_nodes().await?;
            self.await_centres().await?;
            let ready_s = began.elapsed().as_secs_f64();
            (self.say)(&format!("{} nodes are ready after {ready_s:.1} s", self.node_count()));
        }
        if let Some(LeadIn { span, .. }) = self.lead_in {
            self.begin_lead_in()?;
            sleep(span).await;
        }
        self.take_due_steps().await?;
        if let Some(poll) = self.poll {
            (self.say)(&format!("waiting {} s for the connections to poll", poll.as_secs()));
            sleep(poll + feederwide_csip::UNVISITED).await;
        }
        let (elapsed, usage) = (began.elapsed(), usage::measure(&self.nodes.processes).await);
        Ok(Summary {
            sessions: self.tracker.outcomes(),
            served: Vec::new(),
            plant: Default::default(),
            usage,
            elapsed,
        })
    }

    async fn start_nodes(&mut self) -> Result<()> {
        for node in 0..self.node_count() {
            if self.nodes.is_running(node) {
                self.nodes.start(node)?;
            }
            // Lets Ctrl-C be noticed while thousands start.
            yield_now().await;
        }
        Ok(())
    }

    /// Begins those of its faults that have not begun.
    fn begin_lead_in(&mut self) -> Result<()> {
        self.steps.take_leading().into_iter().try_for_each(|step| self.carry_out(step))
    }

    fn node_count(&self) -> usize {
        self.division.buses_of().len()
    }

    fn look_every(&self) -> Duration {
        LOOK_EVERY_MIN + LOOK_EVERY_PER_NODE * self.node_count() as u32
    }

    /// The nodes are asked one after the other, since all must be ready anyway.
    async fn await_centres(&mut self) -> Result<()> {
        let (began, mut reported) = (Instant::now(), Instant::now());
        for node in 0..self.node_count() {
            while !self.nodes.processes[node].client.status().await.is_ok_and(|status| status.ready) {
                self.nodes.check_alive()?;
                ensure!(began.elapsed() < CENTRE_TIME, "node {node} never found the centre of its tree");
                if reported.elapsed() >= PROGRESS_EVERY {
                    reported = Instant::now();
                    (self.say)("the buses are finding the centres of their trees");
                }
                sleep(self.look_every() * 4).await;
            }
        }
        Ok(())
    }

    async fn take_due_steps(&mut self) -> Result<()> {
        let origin = Instant::now();
        let (mut stepped, mut looked, mut reported) = (origin, origin, origin);
        loop {
            while let Some(step) = self.steps.take_due(origin.elapsed()) {
                self.carry_out(step)?;
                stepped = Instant::now();
            }
            if looked.elapsed() >= self.look_every() {
                self.look(origin)?;
                looked = Instant::now();
            }
            if reported.elapsed() >= PROGRESS_EVERY {
                if let Some(progress) = self.progress().filter(|progress| !progress.is_over()) {
                    (self.say)(&progress.to_string());
                }
                reported = Instant::now();
            }
            let next_step = self.steps.next_time().map(|time| origin + time);
            if next_step.is_none() && (self.is_over() || stepped.elapsed() > LONGEST_WAIT) {
                return Ok(());
            }
            sleep_until(next_step.into_iter().fold(looked + self.look_every(), Instant::min)).await;
        }
    }

    fn carry_out(&mut self, step: Step) -> Result<()> {
        match step {
            Step::Forecast(session) => {
                self.meters.read(session);
                self.sensing.iter_mut().for_each(|sensing| sensing.begin(session));
                self.current = Some((session, Instant::now() + DEADLINE));
                (0..self.node_count()).for_each(|node| self.deliver_current(node));
                // The first session has no period before it, so its provisional forecast comes at the last moment.
                let first = if session == Session(1) { 1 } else { session.0 + 1 };
                (0..self.node_count()).for_each(|node| self.deliver_provisional(node, first..=session.0 + 1));
            }
            Step::ForecastAt(session, bus) => {
                for node in self.division.candidates_of(bus) {
                    self.deliver(node, session, &[bus], Instant::now() + DEADLINE);
                }
            }
            Step::BackUp(bus) => self.nodes.processes[self.division.host_of()[bus]].back_up_disk()?,
            Step::Begin(scheduled) => self.inject(scheduled, true)?,
            Step::End(scheduled) => self.inject(scheduled, false)?,
        }
        Ok(())
    }

    fn inject(&mut self, scheduled: ScheduledFault, begins: bool) -> Result<()> {
        if let Some(nth) = scheduled.device {
            let site = &self.division.case().sites()[scheduled.bus];
            self.gateway.cut_off(site.bus, site.equipment().nth(nth).expect("a fault has a target"), begins);
        } else if scheduled.effect == (Effect::SiteCutOff {}) {
            self.cut_off(self.division.host_of()[scheduled.bus], begins)?;
        } else if let Some(revived) = self.nodes.inject(scheduled, begins)? {
            self.deliver_again(revived);
        }
        Ok(())
    }

    fn cut_off(&mut self, node: usize, begins: bool) -> Result<()> {
        if self.nodes.cut_off(node, begins)? {
            let buses =
                self.division.buses_of()[node].iter().map(|&bus| self.division.case().sites()[bus].bus);
            self.gateway.isolate(HostId(node as u32), begins.then(|| buses.collect()));
            self.deliver_again(node);
        }
        Ok(())
    }

    fn deliver_again(&mut self, node: usize) {
        self.deliver_current(node);
        let current = self.current.map_or(0, |(session, _)| session.0);
        self.deliver_provisional(node, current..=current + 1);
    }

    fn deliver_current(&mut self, node: usize) {
        if let Some((session, until)) = self.current.filter(|&(_, until)| Instant::now() < until) {
            let buses = self.division.runnable_on()[node].iter().copied();
            let buses: Vec<_> = buses.filter(|&bus| !self.steps.is_withheld(session, bus)).collect();
            self.deliver(node, session, &buses, until);
        }
    }

    fn deliver_provisional(&mut self, node: usize, sessions: RangeInclusive<u32>) {
        let (division, until) = (self.division, Instant::now() + DEADLINE);
        for session in sessions.map(Session) {
            if let Some(mut forecast) =
                division.provisional_submission(session, &division.runnable_on()[node])
            {
                self.meters.add_readings(&mut forecast, Session(session.0.max(2) - 1));
                self.post(node, forecast, unix_micros() as f64 / 1e6, until);
            }
        }
    }

    fn deliver(&mut self, node: usize, session: Session, buses: &[usize], until: Instant) {
        let mut forecast = self.division.submission(session, buses);
        forecast.is_first = session == Session(1);
        self.meters.add_readings(&mut forecast, session);
        let issued_unix_s = *self.issued.entry(session).or_insert(unix_micros() as f64 / 1e6);
        if !buses.is_empty() {
            self.post(node, forecast, issued_unix_s, until);
        }
    }

    fn post(&mut self, node: usize, mut forecast: Submission, issued_unix_s: f64, until: Instant) {
        if self.nodes.is_cut_off(node) {
            return;
        }
        forecast.issued_unix_s = Some(issued_unix_s);
        let client = self.nodes.processes[node].client.clone();
        self.deliveries.spawn(async move { client.deliver(&forecast, until).await });
    }

    /// Reads what is new in the logbooks, and fails if a node has died or has refused a forecast.
    fn look(&mut self, origin: Instant) -> Result<()> {
        self.nodes.check_alive()?;
        while let Some(delivery) = self.deliveries.try_join_next() {
            delivery??;
        }
        self.sensing.iter_mut().for_each(|sensing| sensing.show(&self.gateway));
        for (index, tail) in self.tails.iter_mut().enumerate() {
            for entry in tail.news()? {
                self.meters.take(&entry);
                self.sensing.iter_mut().for_each(|sensing| sensing.take(&entry));
                if let Some(completed) = self.tracker.take(&entry) {
                    (self.say)(&completed.to_string());
                }
                match (&entry.what, self.nodes.processes.get_mut(index)) {
                    (Happening::Started { .. }, Some(process)) => process.note_started(entry.unix_us),
                    (Happening::LeaseGained(buses, _), _) => self.nodes.note_holder(index, buses),
                    (Happening::Reported(bus, event), _) => {
                        if let Some(bus) = self.division.case().network().bus_index(*bus) {
                            self.steps.observe(origin.elapsed(), bus, event);
                        }
                    }
                    _ => {}
                }
            }
        }
        Ok(())
    }

    /// That of the newest session.
    fn progress(&self) -> Option<&Progress> {
        self.tracker.of(self.current?.0)
    }

    /// Whether the outcome of the newest session has reached every live bus, and no older one is still open.
    fn is_over(&self) -> bool {
        let Some(progress) = self.progress() else { return false };
        let is_down =
            |bus| !self.division.candidates_of(bus).into_iter().any(|node| self.nodes.is_running(node));
        (0..self.division.host_of().len()).all(|bus| progress.has_reached(bus) || is_down(bus))
            && !self.tracker.awaits_a_deadline(unix_micros())
    }
}
