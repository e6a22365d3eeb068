//! Spells outside the published tolerances.

use feederwide_grid::{PowerFlow, Problem};
use feederwide_model::{BusId, Session, tolerance};
use feederwide_record::ExcursionRow;
use serde::{Deserialize, Serialize};
use std::io;
use std::path::Path;

/// The columns of `excursions.csv`, which are the fields of [`Excursion`].
const HEADER: &str =
    "start_s,duration_s,source,session,stage,voltage_pu,voltage_bus,current_share,current_bus";

/// What a tree's devices are doing about its newest forecast.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// Nothing yet: older setpoints meet the new loads and sun.
    Solving,
    /// From the first order until all have ramped to the new setpoints.
    Changeover,
    /// All are at the new setpoints. If the forecast was exact, an excursion here breaks the first promise.
    Applied,
    /// The changeover is over, but some devices have had no order, as at a dark site and next to it. If the session left
    /// those out, an excursion here breaks that promise too.
    PartlyApplied,
    /// Still nothing, and the deadline has passed.
    Failed,
    /// Whatever they do, part of the tree has no supply or is picking up its load, unlike any forecast.
    PowerCut,
}

/// One spell, within one stage, in which a tree was out of tolerance. Both excesses are infinite, and have no
/// bus, if the voltage collapsed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Excursion {
    /// When it began.
    pub start_s: f64,
    /// How long it lasted, to a second.
    pub duration_s: f64,
    /// The tree's source.
    pub source: BusId,
    /// The session whose conditions held.
    pub session: Session,
    /// How far that session had come.
    pub stage: Stage,
    /// The farthest that a voltage magnitude was outside its limits.
    pub voltage_pu: f64,
    /// Where, if one was.
    pub voltage_bus: Option<BusId>,
    /// The farthest that a current was above its limit, as a share of the limit.
    pub current_share: f64,
    /// The bus fed by that line, if one was.
    pub current_bus: Option<BusId>,
}

/// All the excursions of one stage.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StageTotal {
    /// The stage.
    pub stage: Stage,
    /// How many there were.
    pub excursions: usize,
    /// How long they lasted together.
    pub duration_s: f64,
    /// The worst [`Excursion::voltage_pu`].
    pub worst_voltage_pu: f64,
    /// The worst [`Excursion::current_share`].
    pub worst_current_share: f64,
}

impl Excursion {
    /// The excursion that begins with these [`excesses`], if they are out of tolerance. There are none if the voltage has collapsed.
    pub(crate) fn find(
        source: BusId,
        excesses: Option<impl Iterator<Item = (BusId, f64, f64)>>,
        start_s: f64,
        session: Session,
        stage: Stage,
    ) -> Option<Self> {
        let collapsed = if excesses.is_some() { 0.0 } else { f64::INFINITY };
        let (mut voltage, mut current) = ((collapsed, None), (collapsed, None));
        for (bus, outside, above) in excesses.into_iter().flatten() {
            for (worst, excess) in [(&mut voltage, outside), (&mut current, above)] {
                if excess > worst.0 {
                    *worst = (excess, Some(bus));
                }
            }
        }
        (voltage.0 > tolerance::VOLTAGE_PU || current.0 > tolerance::CURRENT_SHARE).then_some(Self {
            start_s,
            duration_s: 0.0,
            source,
            session,
            stage,
            voltage_pu: voltage.0,
            voltage_bus: voltage.1,
            current_share: current.0,
            current_bus: current.1,
        })
    }

    /// What `verify` judges of it, if the setpoints had been reached.
    pub fn applied(&self) -> Option<ExcursionRow> {
        let &Self { start_s, duration_s, source, session, voltage_pu, current_share, .. } = self;
        let buses = [self.voltage_bus, self.current_bus];
        let row = ExcursionRow { start_s, duration_s, source, session, voltage_pu, current_share, buses };
        matches!(self.stage, Stage::Applied | Stage::PartlyApplied).then_some(row)
    }

    pub(crate) fn take_worst(&mut self, other: &Self) {
        if other.voltage_pu > self.voltage_pu {
            (self.voltage_pu, self.voltage_bus) = (other.voltage_pu, other.voltage_bus);
        }
        if other.current_share > self.current_share {
            (self.current_share, self.current_bus) = (other.current_share, other.current_bus);
        }
    }
}

/// Each bus but the source, with how far its voltage is outside its limits, and by what share its line is overloaded.
pub(crate) fn excesses(problem: &Problem, state: &PowerFlow) -> impl Iterator<Item = (BusId, f64, f64)> {
    problem.lines().map(|(bus, _, line)| {
        let (site, v_pu) = (&problem.sites()[bus], state.v[bus].sqrt());
        let above = line.i_max_pu.map_or(0.0, |limit| state.l[bus].sqrt() / limit - 1.0);
        (site.bus, (v_pu - site.v_max_pu).max(site.v_min_pu - v_pu), above)
    })
}

/// The part of each true excess that the network would have by its `recorded` state too. If that has collapsed, it is all.
pub(crate) fn unexplained_excesses<'a>(
    problem: &'a Problem<'a>,
    state: &'a PowerFlow,
    recorded: Option<&'a PowerFlow>,
) -> impl Iterator<Item = (BusId, f64, f64)> {
    let recorded = recorded.unwrap_or(state);
    let is_high = |state: &PowerFlow, bus: usize| state.v[bus].sqrt() > problem.sites()[bus].v_max_pu;
    let both = problem.lines().zip(excesses(problem, state).zip(excesses(problem, recorded)));
    both.map(move |((bus, ..), (real, of_records))| {
        let is_same_limit = is_high(state, bus) == is_high(recorded, bus);
        (real.0, if is_same_limit { real.1.min(of_records.1) } else { 0.0 }, real.2.min(of_records.2))
    })
}

/// The excursions of one tree.
#[derive(Clone, Default)]
pub(crate) struct Spells {
    /// The one that the last sample found, still without its duration.
    open: Option<Excursion>,
    pub closed: Vec<Excursion>,
}

impl Spells {
    pub fn note(&mut self, time_s: f64, found: Option<Excursion>) {
        match (&mut self.open, found) {
            (Some(open), Some(found)) if (open.session, open.stage) == (found.session, found.stage) => {
                open.take_worst(&found);
            }
            (open, found) => {
                let ended = std::mem::replace(open, found);
                self.closed
                    .extend(ended.map(|ended| Excursion { duration_s: time_s - ended.start_s, ..ended }));
            }
        }
    }
}

/// Sums up each stage that had an excursion.
pub fn totals(excursions: &[Excursion]) -> Vec<StageTotal> {
    let total = |stage| {
        let own = || excursions.iter().filter(move |excursion| excursion.stage == stage);
        StageTotal {
            stage,
            excursions: own().count(),
            duration_s: own().map(|excursion| excursion.duration_s).sum(),
            worst_voltage_pu: own().map(|excursion| excursion.voltage_pu).fold(0.0, f64::max),
            worst_current_share: own().map(|excursion| excursion.current_share).fold(0.0, f64::max),
        }
    };
    let stages = [
        Stage::Solving,
        Stage::Changeover,
        Stage::Applied,
        Stage::PartlyApplied,
        Stage::Failed,
        Stage::PowerCut,
    ];
    stages.map(total).into_iter().filter(|total| total.excursions > 0).collect()
}

/// Writes `excursions.csv` into a record's folder.
pub fn write_excursions(folder: &Path, excursions: &[Excursion]) -> io::Result<()> {
    write(&folder.join(feederwide_record::EXCURSIONS), excursions)
}

pub(crate) fn write(path: &Path, excursions: &[Excursion]) -> io::Result<()> {
    let mut writer = csv::WriterBuilder::new().has_headers(false).from_path(path)?;
    writer.write_record(HEADER.split(','))?;
    excursions.iter().try_for_each(|excursion| writer.serialize(excursion))?;
    writer.flush()
}
