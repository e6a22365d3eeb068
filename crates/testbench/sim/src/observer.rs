//! All that listens to a run's log, and the plainest way to make a run.

use crate::deliveries::Deliveries;
use crate::holders::Holders;
use crate::log::{Entry, HostEvent};
use crate::outcome::OutcomeCounter;
use crate::run::{LONGEST_STRETCH, Run};
use crate::spells::buses_near;
use crate::takeovers::TakeoverLog;
use crate::watch::{SectionWatch, Watch};
use crate::{Error, Options, Outcome, Summary, Traffic, Verdict, fault_times};
use feederwide_failover::Group;
use feederwide_grid::{Case, Tree};
use feederwide_model::HostId;
use feederwide_model::tolerance::DEADLINE;
use feederwide_record::{
    Breach, ClockLeap, Promise, Recorder, ServedCounter, Shard, Sink, StoppedClock, TreeAllowances,
};
use std::io;

/// Runs `case` without the plant, and gives the rows of its record to `sink`.
pub fn run<S: Sink>(case: &Case, options: &Options, sink: S) -> Result<(S, Summary), Error> {
    let mut observer = Observer::new(case, options, sink)?;
    let mut run = Run::boot(case, options, &mut None)?;
    while let Some(stretch) = run.next_stretch(LONGEST_STRETCH, &mut None) {
        stretch.log.into_iter().try_for_each(|entry| observer.see(entry))?;
    }
    Ok(observer.finish(&run)?)
}

pub(crate) struct Observer<'a, S> {
    case: &'a Case,
    recorder: Recorder<(ServedCounter<'a>, S)>,
    options: Options,
    tally: OutcomeCounter<'a>,
    watch: Watch<'a>,
    sections: SectionWatch,
    takeovers: TakeoverLog,
    deliveries: Deliveries,
    /// By bus.
    holders: Vec<Holders>,
    stopped_clocks: Vec<StoppedClock>,
    clock_leaps: Vec<ClockLeap>,
    machine_of: Vec<usize>,
    groups: Vec<Group>,
    /// The number that the record gives each machine, unless that is its own.
    pub numbers: Vec<HostId>,
}

impl<'a, S: Sink> Observer<'a, S> {
    pub fn new(case: &'a Case, options: &Options, sink: S) -> Result<Self, Error> {
        let (machine_of, groups) = (options.machine_of(case)?, options.groups(case)?);
        let faults = options.faults_felt(case)?;
        Ok(Self {
            case,
            recorder: Recorder::new(case.network(), (ServedCounter::new(case.network()), sink)),
            options: options.clone(),
            tally: OutcomeCounter::new(case, options),
            watch: Watch::new(case, crate::orders::drawn(case, options)?, options.devices.timing.revert),
            sections: SectionWatch::new(&faults, options.period),
            takeovers: TakeoverLog::new(groups.len()),
            deliveries: Deliveries::new(
                options.period,
                faults,
                case.network().trees().iter().map(|tree| tree.buses.clone()).collect(),
                machine_of.clone(),
            ),
            holders: vec![Holders::default(); case.sites().len()],
            stopped_clocks: Vec::new(),
            clock_leaps: Vec::new(),
            machine_of,
            groups,
            numbers: Vec::new(),
        })
    }

    pub fn see(&mut self, mut entry: Entry) -> io::Result<()> {
        let Some(standing) = self.holders[entry.bus].see(&entry) else { return Ok(()) };
        self.tally.count(&entry);
        let is_switched_out = self.sections.is_switched_out(&entry);
        self.watch.see(&mut entry, standing, is_switched_out);
        self.sections.see(&entry);
        self.takeovers.see(&entry);
        if !self.holders[entry.bus].is_of_former_copy(&entry) {
            self.deliveries.see(&entry);
        }
        let bus = self.case.sites()[entry.bus].bus;
        if let HostEvent::ClockStopped(span) = entry.what {
            let (from_s, until_s) = (entry.at.as_secs_f64(), (entry.at + span).as_secs_f64());
            self.stopped_clocks.push(StoppedClock { bus, from_s, until_s });
        } else if let HostEvent::ClockLeapt(span) = entry.what {
            self.clock_leaps.push(ClockLeap { bus, at_s: entry.at.as_secs_f64(), by_s: span.as_secs_f64() });
        }
        if let HostEvent::LeaseGained { host, .. } = &mut entry.what {
            *host = *self.numbers.get(host.0 as usize).unwrap_or(host);
        }
        entry.record(self.case.network(), &mut self.recorder)
    }

    /// The summary lacks what only a plant can tell.
    pub fn finish(mut self, run: &Run) -> io::Result<(S, Summary)> {
        let mut sessions: Vec<_> = run
            .posed
            .sessions()
            .flat_map(|session| self.tally.outcomes(session, &self.recorder.sink().0))
            .collect();
        for (outcome, tree) in sessions.iter_mut().zip(self.case.network().trees().iter().cycle()) {
            if outcome.outcome == Verdict::Unheard
                && self.deliveries.is_withheld(tree.buses.clone(), outcome.session)
            {
                outcome.outcome = Verdict::Withheld;
            }
        }
        let (traffic_by_session, work_by_session): (Vec<_>, _) = run.costs.iter().copied().unzip();
        let spells = self.deliveries.spells();
        let mut fault_times = fault_times(&spells, self.case.sites(), &self.machine_of, &self.groups);
        for (site, holders) in self.case.sites().iter().zip(&self.holders) {
            fault_times.held_up.extend(holders.held_up_at_former.iter().map(|&session| (session, site.bus)));
            fault_times
                .unaware_releases
                .extend(holders.unaware_releases.iter().map(|at| (site.bus, at.as_secs_f64())));
        }
        for session in run.posed.sessions() {
            let missed = self.deliveries.missed(session);
            fault_times.held_up.extend(missed.map(|bus| (session, self.case.sites()[bus].bus)));
        }
        let by_tree = self
            .case
            .network()
            .trees()
            .iter()
            .map(|tree| (tree.source, self.allowances_in(tree, &sessions, &fault_times.shards)));
        let mut ranges = run.posed.sessions().flat_map(|session| &run.posed.conditions(session).ranges);
        let step_mw = self.options.devices.resolution.p.map(|levels| levels.step).filter(|step_mw| {
            ranges.any(|range| range.p_max - range.p_min < *step_mw && range.p_min * range.p_max > 0.0)
        });
        let summary = Summary {
            step_mw,
            by_tree: by_tree.filter(|(_, own)| *own != TreeAllowances::default()).collect(),
            started_s: run.started_s(),
            fault_times,
            digests: run.digests(),
            traffic: Traffic::overall(&traffic_by_session),
            traffic_by_session,
            work_by_session,
            hosts: run.host_costs.clone().unwrap_or_default(),
            breaches: self
                .watch
                .finish()
                .into_iter()
                .chain(self.sections.breach(self.case, &run.releases, &spells))
                .chain(sessions.iter().filter_map(overdue_commit))
                .collect(),
            sessions,
            spells,
            takeovers: self.takeovers.takeovers,
            stopped_clocks: self.stopped_clocks,
            clock_leaps: self.clock_leaps,
            misjudged: run.misjudged,
            false_readings: run
                .erratic
                .iter()
                .flat_map(|erratic| erratic.extremes.concat())
                .chain(run.false_readings.concat())
                .collect(),
            orders: self
                .watch
                .orders
                .into_iter()
                .map(|order| order.finish(run.now().as_secs_f64()))
                .collect(),
            ..Summary::default()
        };
        let (counter, sink) = self.recorder.finish()?;
        let served = counter.count(run.posed.sessions(), &summary.allowances(&self.options));
        Ok((sink, Summary { served, ..summary }))
    }

    fn allowances_in(&self, tree: &Tree, outcomes: &[Outcome], shards: &[Shard]) -> TreeAllowances {
        let (deliveries, buses) = (&self.deliveries, &tree.buses);
        let mut own = TreeAllowances { backdated_s: deliveries.backdated_s(buses), ..Default::default() };
        // A tree that is on one host takes the time from that host's group.
        let clocks = buses_near(self.case.network(), tree, shards);
        for &Outcome { session, .. } in outcomes.iter().filter(|one| one.source == tree.source) {
            let is_undatable = deliveries.has_open_switch(buses, deliveries.issued(session));
            own.undatable.extend(is_undatable.then_some(session));
            own.namesakes.extend(deliveries.has_namesake(buses, session).then_some(session));
            let beginnings = deliveries.beginnings(buses, session).into_iter();
            let unchecked =
                beginnings.filter(|&began| is_undatable || self.takeovers.leaves_few_hosts(began));
            let error_s = unchecked.map(|began| deliveries.wall_error_s(&clocks, began)).fold(0.0, f64::max);
            if error_s > 0.0 {
                *own.backdated_s.entry(session).or_default() += error_s;
            }
        }
        own
    }
}

/// The record counts the deadline from the first forecast that a bus admits to. The simulator knows the true one.
fn overdue_commit(session: &Outcome) -> Option<Breach> {
    let decided_s = session.decided_s.filter(|_| session.outcome == Verdict::Late)?;
    (decided_s > DEADLINE.as_secs_f64()).then(|| Breach {
        promise: Promise::SafeFailure,
        source: session.source,
        session: session.session,
        detail: format!("it was committed {decided_s:.3} s after its forecast was issued"),
    })
}
