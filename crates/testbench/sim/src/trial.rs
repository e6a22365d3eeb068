//! One run with faults, put through every check.

use crate::recording::record_in_memory;
use crate::{Error, Faults, Options, Outcome, Summary, Verdict, run};
use feederwide_channel::Profile;
use feederwide_failover::Group;
use feederwide_grid::Case;
use feederwide_grid::generate::{Recipe, Shape, generate};
use feederwide_model::{BusId, Policy};
use feederwide_plant::SensorDefect;
use feederwide_record::{Breach, Promise, Record, SessionRow, verify, verify_recovery};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use std::fmt;
use std::time::Duration;

/// What the checks made of a run.
#[derive(Clone, Debug)]
pub struct Trial {
    /// Its figures.
    pub summary: Summary,
    /// Its record.
    pub record: Record,
    /// All that was wrong.
    pub findings: Vec<Finding>,
    /// The commits whose problems have no optimum to compare their costs with, and what a known issue excuses, in words.
    pub skipped: Vec<String>,
}

/// Something that must never happen.
#[derive(Clone, Debug, PartialEq)]
pub enum Finding {
    /// A promise was broken.
    Broken(Breach),
    /// A promise could not be judged, for the reason in this line.
    Unjudged(String),
    /// The last session was not applied in the tree of this source, though it is in the same run without faults.
    NoRecovery(BusId, Option<String>),
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Broken(breach) => breach.fmt(f),
            Self::Unjudged(line) => line.fmt(f),
            Self::NoRecovery(source, reason) => {
                let reason = reason.as_deref().unwrap_or("it was applied late or in part");
                write!(f, "no recovery, source {source}: the last session needs no more than calm, ")?;
                write!(f, "yet {reason}")
            }
        }
    }
}

/// Runs `case`, and checks every promise and the recovery.
pub fn trial(case: &Case, options: &Options) -> Result<Trial, Error> {
    let (record, summary) = record_in_memory(case, options)?;
    let allowances = summary.allowances(options);
    let verdict = verify(case, &record, &allowances)?;
    let (unjudged, skipped) = verdict.sessions.iter().partition::<Vec<_>, _>(|row| row.unjudged);
    let mut skipped = Vec::from_iter(skipped.into_iter().filter_map(SessionRow::skipped));
    let breaches = summary.breaches.iter().cloned().chain(verdict.breaches);
    let mut findings: Vec<_> = breaches.map(Finding::Broken).collect();
    findings.extend(unjudged.into_iter().filter_map(SessionRow::skipped).map(Finding::Unjudged));
    findings.extend(verify_recovery(case, &record, &allowances)?.into_iter().map(Finding::Broken));
    let last = summary.sessions.len() - case.network().trees().len()..;
    let is_applied = |session: &Outcome| session.outcome == Verdict::Applied;
    if allowances.faults && !summary.sessions[last.clone()].iter().all(is_applied) {
        // Faults delay steps, so the steppers stand where this run has left them.
        let steps = record.positions.iter().filter(|row| row.time_s.is_some());
        let case = &case.clone().with_steppers_fixed(&steps.map(|row| (row.device, row.position)).collect());
        let (_, calm) = run(case, &Options { faults: Faults::None, ..options.clone() }, Record::default())?;
        let pairs = summary.sessions[last.clone()].iter().zip(&calm.sessions[last]);
        let lost = pairs.filter(|(faulty, calm)| is_applied(calm) && !is_applied(faulty));
        findings.extend(lost.map(|(faulty, _)| Finding::NoRecovery(faulty.source, faulty.reason.clone())));
    }
    findings.extend(unfounded_correction(case, options, &record).map(Finding::Broken));
    // That is a known issue. The limits and all other promises are still judged, and so are other trees and earlier costs.
    let has_false_powers = !matches!(options.bad_sensor, Some(SensorDefect::Lost | SensorDefect::OtherPhase));
    if let Some((device, since)) = summary.misjudged.filter(|_| has_false_powers) {
        let network = case.network();
        let own = network.device_index(device).map(|at| source_of(case, network.devices()[at].0));
        let follows = |finding: &Finding| match finding {
            Finding::Broken(Breach { promise, source, session, detail }) => {
                (*promise == Promise::Cost && Some(*source) == own && *session >= since)
                    || detail.starts_with(&format!("device {device} fell back"))
            }
            Finding::NoRecovery(source, _) => Some(*source) == own,
            Finding::Unjudged(_) => false,
        };
        let excused = findings.extract_if(.., |finding| follows(finding));
        skipped.extend(
            excused.map(|it| format!("SKIPPED, as device {device} was misjudged by its bad sensor: {it}")),
        );
    }
    Ok(Trial { summary, record, findings, skipped })
}

/// `verify` takes a correction as it is recorded. Without sensors, the commits must be proved for the case's own model.
fn unfounded_correction(case: &Case, options: &Options, record: &Record) -> Option<Breach> {
    let row = record.corrections.first().filter(|_| options.sensors(case).is_none())?;
    Some(Breach {
        promise: Promise::Converged,
        source: source_of(case, case.network().bus_index(row.bus)?),
        session: row.session,
        detail: format!("bus {} corrected its model, although no sensor shows that it is wrong", row.bus),
    })
}

fn source_of(case: &Case, bus: usize) -> BusId {
    case.network().trees()[case.network().tree_of(bus)].source
}

/// A small network with its links, period and faults, all drawn from one seed.
pub fn small_scenario(seed: u64) -> (Case, Options) {
    use Profile::{Bursty, Field, Lan, Radio, Uniform};
    let mut random = Pcg64Mcg::seed_from_u64(seed.rotate_left(32));
    let links =
        *[Field, Field, Field, Bursty, Bursty, Uniform, Radio, Lan].choose(&mut random).expect("some");
    let period =
        Duration::from_secs(*[300, 300, 150, 150, 150, 70, 70, 20, 2].choose(&mut random).expect("some"));
    let mut recipes = std::iter::repeat_with(|| {
        let most = *[4, 8, 12, 30].choose(&mut random).expect("some");
        let buses = random.random_range(2..=most);
        Recipe {
            buses,
            depth: random.random_range(1..buses),
            shape: *Shape::ALL.choose(&mut random).expect("some"),
            start_hour: random.random_range(0.0..24.0),
            sessions: 5,
            seed,
            ..Recipe::default()
        }
    });
    let case = recipes.find_map(|recipe| generate(&recipe).ok()).expect("the recipes never end");
    let case = if random.random_bool(0.75) { case.with_persistence_forecasts() } else { case };
    (case, Options { links, period, seed, faults: Faults::Random, ..Options::default() })
}

/// As [`small_scenario`], with standbys on a number of machines that is drawn too.
pub fn small_failover_scenario(seed: u64) -> (Case, Options) {
    let mut random = Pcg64Mcg::seed_from_u64(!seed);
    // The last two periods are for recovering, which can take a restart, a takeover and a handback.
    let is_suitable = |(case, options): &(Case, Options)| {
        case.sites().len() >= Group::LEAST_HOSTS && options.period >= Duration::from_secs(20)
    };
    let mut scenarios = std::iter::repeat_with(|| small_scenario(random.random()));
    let (case, options) = scenarios.find(is_suitable).expect("the scenarios never end");
    let machines = Some(random.random_range(Group::LEAST_HOSTS..=case.sites().len()));
    (case, Options { seed, machines, failover: true, ..options })
}

/// A scenario on the fleet that `provision` makes, with changes of its network. Without standbys, its buses share a number of
/// hosts that is drawn, unless the options name one.
pub fn as_shipped(case: &Case, options: Options) -> Options {
    let (mut random, buses) = (Pcg64Mcg::seed_from_u64(!options.seed.rotate_left(8)), case.sites().len());
    let drawn = if random.random_bool(0.25) { buses } else { random.random_range(buses.min(2)..=buses) };
    let machines = options.machines.or(Some(drawn));
    Options { machines, witnesses: !options.failover, faults: Faults::RandomWithChanges, ..options }
}

/// As [`small_failover_scenario`], on so many hosts that each group is spread over the fleet.
pub fn spread_scenario(seed: u64) -> (Case, Options) {
    let mut random = Pcg64Mcg::seed_from_u64(seed.rotate_left(40));
    let machines = random.random_range(21..=36);
    let recipe = Recipe {
        buses: random.random_range(machines..=2 * machines),
        depth: random.random_range(3..=16),
        start_hour: random.random_range(0.0..24.0),
        sessions: 5,
        seed,
        ..Recipe::default()
    };
    let case = generate(&recipe).expect("there are buses enough for the depth");
    let case = if random.random_bool(0.5) { case.with_persistence_forecasts() } else { case };
    (case, Options { machines: Some(machines), ..small_failover_scenario(seed).1 })
}

/// A scenario with [strained](Case::strained) limits, and for three seeds in four with best effort.
pub fn strained(case: Case, options: Options) -> (Case, Options) {
    let policy = if options.seed.is_multiple_of(4) { Policy::Strict } else { Policy::BestEffort };
    (case.strained(options.seed), Options { policy, ..options })
}

/// Takes out of a failing run's script every fault that it can do without and still fail.
pub fn shrink(case: &Case, options: &Options) -> Result<Options, Error> {
    let mut script = options.script(case)?;
    let with = |script| Options { faults: Faults::Scripted(script), ..options.clone() };
    for index in (0..script.faults.len()).rev() {
        let mut shorter = script.clone();
        shorter.faults.remove(index);
        if !trial(case, &with(shorter.clone()))?.findings.is_empty() {
            script = shorter;
        }
    }
    Ok(with(script))
}
