//! What only a fault can excuse, held against the faults that there were.
//!
//! `verify` is told where and when they were. Here is what it cannot judge by that: what a fault may have done to a vote.
//! `docs/study/simulation.md` lists what is excused.

use crate::{Options, Summary, Verdict};
use feederwide_failover::Group;
use feederwide_faults::{DiskDamage, Effect, ScheduledFault, Trigger};
use feederwide_grid::{Network, Tree};
use feederwide_model::tolerance::DEADLINE;
use feederwide_model::{BusId, Instant, Session, Site};
use feederwide_record::{
    AFTERMATH_S, Breach, EventRow, FaultTimes, Hit, Kind, Outage, Promise, Record, Shard,
};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

const DEADLINE_S: f64 = DEADLINE.as_secs_f64();

/// One fault at one bus, with the times that it really had.
#[derive(Clone, Debug, PartialEq)]
pub struct Spell {
    pub(crate) bus: usize,
    pub(crate) span_s: Range<f64>,
    pub(crate) effect: Effect,
    /// Whether, with standbys, it hits the bus's whole home.
    is_machine_wide: bool,
    /// The session whose real forecast it held up.
    held_up: Option<Session>,
}

impl Spell {
    /// A wrong forecast counts for the whole of its session, and a fault that waits for an event until the deadline.
    pub fn of(fault: &ScheduledFault, period: Duration) -> Self {
        let issued_s = (period * (fault.session.0 - 1)).as_secs_f64();
        // Virtual time counts whole microseconds.
        let from_s = (Instant::default() + period * (fault.session.0 - 1) + fault.after).as_secs_f64();
        let lasts_s = fault.lasts.map_or(f64::INFINITY, |lasts| lasts.as_secs_f64());
        let span_s = match (hit_of(fault.effect), fault.on) {
            (Hit::Forecast, _) => issued_s..issued_s + lasts_s.max(DEADLINE_S),
            (_, Trigger::Start) => from_s..from_s + lasts_s,
            _ => from_s..from_s + DEADLINE_S + lasts_s,
        };
        let held_up = fault.holds_up_forecast().then_some(fault.session);
        Self {
            bus: fault.bus,
            span_s,
            effect: fault.effect,
            is_machine_wide: fault.is_machine_wide(),
            held_up,
        }
    }

    pub(crate) fn is_of_the_client(&self) -> bool {
        hit_of(self.effect) == Hit::Forecast
    }

    pub(crate) fn bears_on(&self, span_s: &Range<f64>) -> bool {
        self.span_s.start <= span_s.end && span_s.start < self.span_s.end + AFTERMATH_S
    }

    /// The buses whose hosts it shows a rival, and for how long. A process that has heard a second copy of itself remembers
    /// that. Two hosts that both drive a moved device take each other for one until both have the same bundle.
    fn rivalries(&self, all: &[Self], machine_of: &[usize]) -> Vec<(usize, Outage)> {
        let outage = |from_s, until_s: Option<f64>| Outage {
            hit: Hit::Host,
            from_s,
            until_s: until_s.filter(|end| end.is_finite()),
        };
        match self.effect {
            Effect::SecondCopy { heard_after_s: Some(after_s), .. } => {
                let kills =
                    all.iter().filter(|other| other.bus == self.bus && other.effect.disk_damage().is_some());
                let forgotten_s = kills
                    .map(|kill| kill.span_s.start)
                    .filter(|&at_s| at_s > self.span_s.end)
                    .reduce(f64::min);
                vec![(self.bus, outage(self.span_s.start + after_s, forgotten_s))]
            }
            Effect::MoveDevice { .. } => {
                let on_host = (0..machine_of.len()).filter(|&bus| machine_of[bus] == machine_of[self.bus]);
                on_host.map(|bus| (bus, outage(self.span_s.start, Some(self.span_s.end)))).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Whether the bus may come out of it without its vote, or in another tree.
    fn may_cost_a_vote(&self) -> bool {
        match self.effect.disk_damage() {
            Some(disk) => !matches!(disk, DiskDamage::Intact | DiskDamage::PowerLoss),
            None => {
                self.effect.install_s().is_some()
                    || matches!(self.effect, Effect::OldBundle { .. } | Effect::Switch {})
            }
        }
    }
}

pub(crate) fn hit_of(effect: Effect) -> Hit {
    match effect {
        Effect::Forecast { .. } | Effect::MistypedNumber {} | Effect::WrongIssueTime { .. } => Hit::Forecast,
        Effect::Unreachable {} => Hit::Device,
        _ => Hit::Host,
    }
}

/// What `verify` is told of the `spells` at these `sites`. Only with standbys are there `groups`.
pub fn fault_times(spells: &[Spell], sites: &[Site], machine_of: &[usize], groups: &[Group]) -> FaultTimes {
    let shard = |group: &Group| {
        let own = sites.iter().zip(machine_of).filter(|&(_, &machine)| machine == group.home.0 as usize);
        Shard {
            home: group.home,
            buses: own.map(|(site, _)| site.bus).collect(),
            group: group.members().collect(),
        }
    };
    let mut times = FaultTimes { shards: groups.iter().map(shard).collect(), ..FaultTimes::default() };
    for Spell { bus, span_s, effect, is_machine_wide, held_up } in spells {
        let bus = sites[*bus].bus;
        let hit = if *is_machine_wide && !groups.is_empty() { Hit::Machine } else { hit_of(*effect) };
        let outage =
            Outage { hit, from_s: span_s.start, until_s: Some(span_s.end).filter(|end| end.is_finite()) };
        let outages = times.by_bus.entry(bus).or_default();
        if outages.last() != Some(&outage) {
            outages.push(outage);
        }
        times.held_up.extend(held_up.map(|session| (session, bus)));
    }
    for spell in spells {
        for (bus, outage) in spell.rivalries(spells, machine_of) {
            times.rivals.entry(sites[bus].bus).or_default().push(outage);
        }
    }
    times
}

/// The buses of a `tree`, and with standbys all whose homes are in the groups of those.
pub(crate) fn buses_near(network: &Network, tree: &Tree, shards: &[Shard]) -> BTreeSet<usize> {
    let indices =
        |shard: &Shard| Vec::from_iter(shard.buses.iter().filter_map(|&bus| network.bus_index(bus)));
    let own = shards.iter().filter(|shard| indices(shard).iter().any(|bus| tree.buses.contains(bus)));
    let machines = BTreeSet::from_iter(own.flat_map(|shard| &shard.group));
    let near = shards.iter().filter(|shard| machines.contains(&shard.home));
    tree.buses.clone().chain(near.flat_map(indices)).collect()
}

pub(crate) struct Excuses<'a> {
    pub network: &'a Network,
    pub options: &'a Options,
    pub summary: &'a Summary,
    pub record: &'a Record,
}

impl Excuses<'_> {
    /// The first thing of each kind that no fault excuses.
    pub fn breaches(&self) -> impl Iterator<Item = Breach> {
        let found = [self.needless_doubt(), self.stranded_bus(), self.dropped_setpoint()];
        found.into_iter().flatten()
    }

    fn needless_doubt(&self) -> Option<Breach> {
        let spells =
            Vec::from_iter(self.network.trees().iter().map(|tree| Vec::from_iter(self.spells(tree))));
        let is_excused = |bus, session, until_s: f64| {
            let issued_s = self.issued_s(session);
            let span_s = issued_s..until_s.max(issued_s + DEADLINE_S);
            let mut rivals = self.summary.fault_times.rivals.get(&bus).into_iter().flatten();
            spells[self.network.tree_of(self.index(bus))].iter().any(|spell| spell.bears_on(&span_s))
                || rivals
                    .any(|rival| rival.from_s <= until_s && rival.until_s.is_none_or(|end_s| until_s < end_s))
        };
        let doubts = self.record.events.iter().filter(|row| row.kind == Kind::InDoubt);
        let (bus, session, _) = doubts
            .filter_map(|row| Some((row.bus, row.session?, row.time_s)))
            .find(|&(bus, session, until_s)| !is_excused(bus, session, until_s))?;
        Some(self.breach(bus, session, "was in doubt in a tree without a fault"))
    }

    /// Once its tree is calm, a bus applies the newest commit unless that, or a vote on its way to the centre, may be lost.
    /// Nor may a bus that has restarted in a newer session, if no survivor can rule out that it has applied that one.
    fn stranded_bus(&self) -> Option<Breach> {
        let trees = self.network.trees().iter().cycle();
        let mut late =
            self.summary.sessions.iter().zip(trees).filter(|(one, _)| one.outcome == Verdict::Late);
        late.find_map(|(outcome, tree)| {
            let (session, issued_s) = (outcome.session, self.issued_s(outcome.session));
            let span_s = issued_s..self.calm_at_s(tree, issued_s + DEADLINE_S);
            let rows = || self.rows(tree.buses.clone()).filter(|(_, row)| row.time_s <= span_s.end);
            let is_overtaken =
                rows().any(|(_, row)| row.kind == Kind::Release && row.session > Some(session));
            let has =
                |bus, counts: &dyn Fn(&EventRow) -> bool| rows().any(|(at, row)| at == bus && counts(row));
            let has_survivor =
                tree.buses.clone().any(|bus| !has(bus, &|row| is_start(row) && row.time_s >= issued_s));
            let is_recalled = rows().any(|(bus, row)| {
                row.kind == Kind::Release
                    && row.session == Some(session)
                    && !self.may_have_lost_vote(bus, &span_s)
            });
            if is_overtaken
                || !has_survivor
                || !is_recalled
                || !self.record.events.iter().any(|row| row.time_s > span_s.end)
            {
                return None;
            }
            let may_have_gone_on = |bus| {
                let has_restarted_in =
                    |bus, newer| has(bus, &|row| is_start(row) && row.time_s >= self.issued_s(newer));
                let has_voted_in =
                    |bus, newer| has(bus, &|row| row.kind == Kind::Converged && row.session == Some(newer));
                let doubted =
                    rows().filter(|(_, row)| row.kind == Kind::InDoubt).filter_map(|(_, row)| row.session);
                doubted.filter(|&newer| newer > session).any(|newer| {
                    // A survivor on the way would have heard of the commit.
                    self.way_to_centre(tree, bus).all(|bus| has_restarted_in(bus, newer))
                        && self
                            .network
                            .links(tree.centre)
                            .iter()
                            .any(|&(next, _)| has_restarted_in(next, newer))
                        && tree
                            .buses
                            .clone()
                            .all(|bus| has_restarted_in(bus, newer) || has_voted_in(bus, newer))
                })
            };
            let stranded = tree.buses.clone().find(|&bus| {
                !has(bus, &|row| row.kind == Kind::Apply && row.session == Some(session))
                    && !self.way_to_centre(tree, bus).any(|bus| self.may_have_lost_vote(bus, &span_s))
                    && !may_have_gone_on(bus)
            })?;
            Some(self.breach(self.id(stranded), session, "had not applied it a minute after the last fault"))
        })
    }

    fn dropped_setpoint(&self) -> Option<Breach> {
        let mut applied = BTreeMap::new();
        self.rows(0..self.network.sites().len()).find_map(|(bus, row)| {
            let session = row.session?;
            if row.kind == Kind::Apply {
                applied.insert(bus, session);
            }
            let is_dropped = row.kind == Kind::Release && applied.remove(&bus) >= Some(session);
            (is_dropped && !self.may_have_lost_vote(bus, &(self.issued_s(session)..row.time_s)))
                .then(|| self.breach(row.bus, session, "dropped its setpoints, although its disk was sound"))
        })
    }

    /// The first time from `from_s` on at which no fault bears on the tree.
    fn calm_at_s(&self, tree: &Tree, from_s: f64) -> f64 {
        let pending = self.spells(tree).filter(|spell| spell.bears_on(&(from_s..from_s)));
        let until_s = pending.map(|spell| spell.span_s.end + AFTERMATH_S).reduce(f64::max);
        until_s.map_or(from_s, |until_s| self.calm_at_s(tree, until_s))
    }

    /// With standbys, any start may be from copies that lack it.
    fn may_have_lost_vote(&self, bus: usize, span_s: &Range<f64>) -> bool {
        let is_own = |spell: &&Spell| spell.bus == bus && spell.bears_on(span_s);
        let is_takeover =
            |row: &EventRow| self.options.failover && is_start(row) && span_s.contains(&row.time_s);
        self.summary.spells.iter().filter(is_own).any(Spell::may_cost_a_vote)
            || self.rows(bus..bus + 1).any(|(_, row)| is_takeover(row))
    }

    fn way_to_centre(&self, tree: &Tree, bus: usize) -> impl Iterator<Item = usize> {
        let to_source = |bus| {
            let parent =
                |&bus: &usize| Some(self.network.links(bus)[self.network.sites()[bus].parent_port()?].0);
            Vec::from_iter(std::iter::successors(Some(bus), parent))
        };
        let (mut own, mut centres) = (to_source(bus), to_source(tree.centre));
        let mut fork = None;
        while own.last().is_some() && own.last() == centres.last() {
            fork = own.pop().and(centres.pop());
        }
        own.into_iter().chain(fork).chain(centres)
    }

    /// Those that can bear on a `tree`. With standbys its leases rest on other machines too.
    fn spells(&self, tree: &Tree) -> impl Iterator<Item = &Spell> {
        let near = buses_near(self.network, tree, &self.summary.fault_times.shards);
        self.summary.spells.iter().filter(move |spell| {
            tree.buses.contains(&spell.bus) || (spell.is_machine_wide && near.contains(&spell.bus))
        })
    }

    fn rows(&self, buses: Range<usize>) -> impl Iterator<Item = (usize, &EventRow)> {
        let rows = self.record.events.iter().map(|row| (self.index(row.bus), row));
        rows.filter(move |(bus, _)| buses.contains(bus))
    }

    fn issued_s(&self, session: Session) -> f64 {
        self.options.period.as_secs_f64() * (f64::from(session.0) - 1.0)
    }

    fn index(&self, bus: BusId) -> usize {
        self.network.bus_index(bus).expect("the record is of this case")
    }

    fn id(&self, bus: usize) -> BusId {
        self.network.sites()[bus].bus
    }

    fn breach(&self, bus: BusId, session: Session, what: &str) -> Breach {
        let source = self.network.trees()[self.network.tree_of(self.index(bus))].source;
        Breach { promise: Promise::SafeFailure, source, session, detail: format!("bus {bus} {what}") }
    }
}

fn is_start(row: &EventRow) -> bool {
    row.kind == Kind::Restart && row.reason.as_deref() != Some("pause")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Faults, Trial, trial};
    use feederwide_grid::generate::{Recipe, generate};
    use feederwide_record::AssumedRow;

    /// What is found in a run with one fault in session 2, once `change` has tampered with it.
    fn found(fault: &str, change: impl Fn(&mut Trial)) -> String {
        let case =
            generate(&Recipe { buses: 12, depth: 4, sessions: 3, start_hour: 12.0, ..Recipe::default() })
                .unwrap()
                .with_persistence_forecasts();
        let bus = case.sites().iter().rfind(|site| !site.devices.is_empty()).unwrap().bus;
        let script =
            format!("[[fault]]\nsession = 2\nwho = {{ buses = [{bus}] }}\n{}", fault.replace("; ", "\n"));
        let options = Options { faults: Faults::Scripted(script.parse().unwrap()), ..Options::default() };
        let mut trial = trial(&case, &options).unwrap();
        assert_eq!(trial.findings, []);
        change(&mut trial);
        let by_bus = fault_times(&trial.summary.spells, case.sites(), &[], &[]).by_bus;
        trial.summary.fault_times.by_bus = by_bus;
        let Trial { summary, record, .. } = &trial;
        let verdict = feederwide_record::verify(&case, record, &summary.allowances(&options)).unwrap();
        let excuses = Excuses { network: case.network(), options: &options, summary, record };
        excuses.breaches().chain(verdict.breaches).map(|breach| breach.detail).collect()
    }

    const PAUSE: &str = "on = 'release'; for_s = 100; do = { kind = 'pause' }";
    const LOSS: &str = "for_s = 100; do = { kind = 'unreachable' }";
    const KILL: &str = "after_s = 100; for_s = 50; do = { kind = 'kill' }";

    #[test]
    fn a_fault_excuses_nothing_at_another_time_or_bus() {
        let later =
            |trial: &mut Trial| trial.summary.spells.iter_mut().for_each(|spell| spell.span_s = 500.0..510.0);
        let elsewhere = |trial: &mut Trial| trial.summary.spells.iter_mut().for_each(|spell| spell.bus = 0);
        assert!(found(PAUSE, later).contains("not applied everywhere by the deadline"));
        assert!(found(LOSS, later).contains("was left out"));
        assert!(found(LOSS, elsewhere).contains("was left out"));
        assert!(found(KILL, elsewhere).contains("fell back"));
    }

    #[test]
    fn a_fault_of_a_host_holds_up_no_simulated_forecast() {
        let assumes = |trial: &mut Trial| {
            let bus = trial.record.events.iter().find(|row| row.kind == Kind::Crash).unwrap().bus;
            trial.record.assumed.push(AssumedRow {
                session: Session(2),
                bus,
                device: None,
                fallback_mw: None,
                range: None,
            })
        };
        assert!(found(PAUSE, assumes).contains("was not held up"));
    }

    #[test]
    fn a_sound_disk_excuses_no_lost_setpoints() {
        let is_second_apply = |row: &EventRow| row.kind == Kind::Apply && row.session == Some(Session(2));
        let never_applies = |trial: &mut Trial| trial.record.events.retain(|row| !is_second_apply(row));
        assert!(found(PAUSE, never_applies).contains("a minute after the last fault"));
        let releases = |trial: &mut Trial| {
            trial.record.events.iter_mut().rfind(|row| is_second_apply(row)).unwrap().kind = Kind::Release
        };
        assert!(found(KILL, releases).contains("its disk was sound"));
    }

    #[test]
    fn a_session_in_doubt_excuses_only_a_bus_that_may_have_applied_it() {
        let recipe = Recipe { buses: 12, depth: 6, sessions: 2, start_hour: 12.0, ..Recipe::default() };
        let (case, options) = (generate(&recipe).unwrap(), Options::default());
        let Trial { mut summary, mut record, .. } = trial(&case, &options).unwrap();
        let (network, period_s) = (case.network(), options.period.as_secs_f64());
        let (centre, next_to) =
            (network.trees()[0].centre, |bus| network.links(bus).iter().map(|link| link.0));
        let (between, far) = next_to(centre)
            .find_map(|between| Some((between, next_to(between).find(|&far| far != centre)?)))
            .unwrap();
        let aside = next_to(centre).find(|&bus| bus != between).unwrap();
        summary.sessions[0].outcome = Verdict::Late;
        summary.spells = vec![Spell {
            bus: far,
            span_s: 0.0..period_s + 60.0,
            effect: Effect::Pause {},
            is_machine_wide: true,
            held_up: None,
        }];
        record.events.retain(|row| row.session == Some(Session(1)));
        let (honest, any) = (record.events.clone(), record.events[0].clone());
        let row = |bus: usize, kind, after_s: f64| EventRow {
            bus: network.sites()[bus].bus,
            kind,
            session: Some(Session(2)),
            time_s: period_s + after_s,
            ..any.clone()
        };
        let mut is_excused = |stranded: usize, restarted: &[usize], silent: Option<usize>, report| {
            let is_its_apply =
                |row: &&EventRow| row.kind == Kind::Apply && row.bus == network.sites()[stranded].bus;
            record.events = honest.iter().filter(|row| !is_its_apply(row)).cloned().collect();
            let voters = (0..12).filter(|&bus| Some(bus) != silent);
            record.events.extend(voters.map(|bus| row(bus, Kind::Converged, 10.0)));
            record.events.extend(restarted.iter().map(|&bus| row(bus, Kind::Restart, 20.0)));
            record.events.extend([row(aside, report, 60.0), row(aside, Kind::Forecast, 1000.0)]);
            Excuses { network, options: &options, summary: &summary, record: &record }
                .stranded_bus()
                .is_none()
        };
        let way = [centre, between, far];
        assert!(is_excused(far, &way, None, Kind::InDoubt));
        assert!(is_excused(centre, &[centre, between], None, Kind::InDoubt));
        assert!(!is_excused(far, &way, None, Kind::Failed));
        assert!(!is_excused(far, &way, Some(aside), Kind::InDoubt), "a survivor has not voted");
        assert!(!is_excused(centre, &[centre], None, Kind::InDoubt), "its neighbours recall any commit");
        for survivor in way {
            let restarted = Vec::from_iter(way.into_iter().filter(|&bus| bus != survivor));
            let restarted = [&restarted[..], &[aside]].concat();
            assert!(!is_excused(far, &restarted, None, Kind::InDoubt), "bus {survivor} has stayed up");
        }
    }
}
