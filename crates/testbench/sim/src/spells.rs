//! The faults that a run has had, in the terms of the record's allowances. `verify` alone says what they excuse.

use feederwide_failover::Group;
use feederwide_faults::{DiskDamage, Effect, ScheduledFault, Trigger};
use feederwide_grid::{Network, Tree};
use feederwide_model::tolerance::DEADLINE;
use feederwide_model::{Instant, Session, Site};
use feederwide_record::{FaultTimes, Harm, Hit, Outage, Shard};
use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

const DEADLINE_S: f64 = DEADLINE.as_secs_f64();

/// One fault at one bus, with the times that it really had.
#[derive(Clone, Debug, PartialEq)]
pub struct Spell {
    pub(crate) bus: usize,
    /// As in its fault.
    device: Option<usize>,
    pub(crate) span_s: Range<f64>,
    pub(crate) effect: Effect,
    /// Whether, with standbys, it hits the bus's whole home.
    is_machine_wide: bool,
    /// The numbers of the sessions whose real forecasts it held up.
    held_up: Range<u32>,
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
        let first_from = |time_s: f64| (time_s / period.as_secs_f64()).ceil() as u32 + 1;
        let held_up = match fault.effect {
            Effect::SiteCutOff {} if fault.lasts.is_some() => {
                first_from(span_s.start)..first_from(span_s.end)
            }
            _ => fault.session.0..fault.session.0 + u32::from(fault.holds_up_forecast()),
        };
        Self {
            bus: fault.bus,
            device: fault.device,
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
        self.outage(Hit::Host).bears_on(span_s)
    }

    fn outage(&self, hit: Hit) -> Outage {
        Outage {
            hit,
            harm: self.harm(),
            device: None,
            from_s: self.span_s.start,
            until_s: Some(self.span_s.end).filter(|end| end.is_finite()),
        }
    }

    /// The buses whose hosts it shows a rival, and for how long. A process that has heard a second copy of itself remembers
    /// that. Two hosts that both drive a moved device take each other for one until both have the same bundle.
    fn rivalries(&self, all: &[Self], machine_of: &[usize]) -> Vec<(usize, Outage)> {
        let outage = |from_s, until_s: Option<f64>| Outage {
            hit: Hit::Host,
            harm: self.harm(),
            device: None,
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

    fn harm(&self) -> Harm {
        use Effect::*;
        match self.effect {
            _ if self.may_cost_a_vote() => Harm::Memory,
            SecondCopy { .. } => Harm::Memory,
            Cut { .. } | CutPath { .. } | Loss { .. } | Delay { .. } | Duplicate {} | Replay {} => {
                Harm::Traffic
            }
            ClockSkew { .. } | WallClock { .. } | DiskSlow { .. } | DiskFull {} => Harm::Traffic,
            _ => Harm::Absence,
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
    for spell in spells {
        let bus = sites[spell.bus].bus;
        let outage = spell.outage(if spell.is_machine_wide && !groups.is_empty() {
            Hit::Machine
        } else {
            hit_of(spell.effect)
        });
        let device = spell.device.and_then(|nth| sites[spell.bus].equipment().nth(nth));
        let outage = Outage { device, ..outage };
        if spell.may_cost_a_vote() {
            times.lost_votes.entry(bus).or_default().push(outage);
        }
        let outages = times.by_bus.entry(bus).or_default();
        if outages.last() != Some(&outage) {
            outages.push(outage);
        }
        if spell.effect == (Effect::SiteCutOff {}) && sites[spell.bus].equipment().next().is_some() {
            outages.push(spell.outage(Hit::Device));
        }
        times.held_up.extend(spell.held_up.clone().map(|number| (Session(number), bus)));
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Faults, Options, Trial, trial};
    use feederwide_grid::generate::{Recipe, generate};
    use feederwide_record::{Allowances, AssumedRow, EventRow, Kind, verify, verify_recovery};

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
        let allowances = summary.allowances(&options);
        let verdict = verify(&case, record, &allowances).unwrap();
        verify_recovery(&case, record, &allowances)
            .unwrap()
            .into_iter()
            .chain(verdict.breaches)
            .map(|breach| breach.detail)
            .collect()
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
        let Trial { summary, mut record, .. } = trial(&case, &options).unwrap();
        let (network, period_s) = (case.network(), options.period.as_secs_f64());
        let (centre, next_to) =
            (network.trees()[0].centre, |bus| network.links(bus).iter().map(|link| link.0));
        let (between, far) = next_to(centre)
            .find_map(|between| Some((between, next_to(between).find(|&far| far != centre)?)))
            .unwrap();
        let aside = next_to(centre).find(|&bus| bus != between).unwrap();
        let spells = [Spell {
            bus: far,
            device: None,
            span_s: 0.0..period_s + 60.0,
            effect: Effect::Pause {},
            is_machine_wide: true,
            held_up: 0..0,
        }];
        let fault_times = Some(fault_times(&spells, case.sites(), &[], &[]));
        let allowances = Allowances { faults: true, fault_times, ..summary.allowances(&options) };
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
            let breaches = verify_recovery(&case, &record, &allowances).unwrap();
            !breaches.iter().any(|breach| breach.detail.contains("had not applied"))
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
