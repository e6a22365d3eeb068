//! The record of a run as one web page that needs no server and no network.
//!
//! ```text
//! case ----> feederwide_page (the map) ---------------------------------------.
//! record --> history (who did what, when) --> frame (one for each session) ---+--> JSON in page/index.html
//!                    |--> cues --> the plant (what the devices did) --^       |
//!                    `--> verify (outcomes, and the central optimum) ---------'
//! ```
//!
//! Where the run's own plant has recorded what the devices did, that takes the place of the replay.
//!
//! The scripts in `page/` only draw, with uPlot, and unpack one session's frame
//! at a time, so that a day of 12,000 buses opens as fast as an hour.

mod cues;
mod drawn;
mod fairness;
mod frame;
mod takeovers;

pub use cues::{Control, Cue, DeviceEnd, Replay, Stage};

use crate::files::{as_issued, read_charges, read_homes, read_optional};
use crate::physics::Physics;
use crate::timing::{self, Table, TimingRow, timing_in};
use crate::verify::{History, as_posed, judge_folder};
use crate::{Allowances, COMPARISON, EXCURSIONS, Served, SessionRow, Verdict, VerifyError};
use fairness::Sharing;
use feederwide_grid::progress::{JobCounter, Progress};
use feederwide_grid::table::Cell;
use feederwide_grid::{Case, InputError, Tree};
use feederwide_model::{BusId, DeviceKind, Session, tolerance};
use feederwide_page::{BusData, Page};
use frame::{Frame, TreeTotals};
use rayon::prelude::*;
use serde::Serialize;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

const PAGE: Page = Page {
    html: include_str!("../../page/index.html"),
    scripts: &[
        include_str!("../../page/data.js"),
        include_str!("../../page/words.js"),
        include_str!("../../page/takeovers.js"),
        include_str!("../../page/devices.js"),
        include_str!("../../page/fairness.js"),
        include_str!("../../page/sessions.js"),
        include_str!("../../page/verdict.js"),
        include_str!("../../page/map.js"),
        include_str!("../../page/depth.js"),
        include_str!("../../page/timing.js"),
        include_str!("../../page/main.js"),
    ],
};

/// A page that has been written.
pub struct Report {
    /// Where it is.
    pub path: PathBuf,
    /// The verdict that it shows.
    pub verdict: Verdict,
}

/// Why there is no page.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The record could not be read or judged.
    #[error(transparent)]
    Record(#[from] VerifyError),
    /// A tree was asked for that the case lacks.
    #[error("no tree of the case has bus {0} as its source")]
    NoSuchTree(BusId),
    /// The page could not be written.
    #[error("cannot write {}", .0.display())]
    Write(PathBuf, #[source] std::io::Error),
}

/// Writes `report.html` and `curtailment.csv` into the folder of a record of `case`. What the devices did comes from a `replay` of it.
///
/// It draws the trees of these `sources`. Without any, it draws all, or of a large case the most troubled.
pub fn write(
    case: &Case,
    folder: &Path,
    allowances: &Allowances,
    title: &str,
    sources: &[BusId],
    replay: Replay,
    progress: Progress,
) -> Result<Report, Error> {
    let (verdict, html, curtailment) =
        render(case, folder, allowances, title, drawn::named(case, sources)?, replay, progress)?;
    let path = folder.join("report.html");
    for (path, text) in [(folder.join("curtailment.csv"), curtailment), (path.clone(), html)] {
        std::fs::write(&path, text).map_err(|error| Error::Write(path, error))?;
    }
    Ok(Report { path, verdict })
}

fn render(
    case: &Case,
    folder: &Path,
    allowances: &Allowances,
    title: &str,
    named: Vec<usize>,
    replay: Replay,
    progress: Progress,
) -> Result<(Verdict, String, String), VerifyError> {
    let case = &*as_issued(case, folder)?;
    let posed = as_posed(case, &read_charges(folder)?, allowances)?;
    // Verifying, the replay and the frames each count as a third of the work.
    let [verifying, replaying, drawing] =
        [0.0, 1.0, 2.0].map(|done| move |share| progress((done + share) / 3.0));
    let (verdict, histories) = judge_folder(&posed, folder, allowances, &verifying)?;
    let places = &if named.is_empty() { drawn::most_troubled(case, &verdict) } else { named };
    let drawn = &case.of_trees(places.iter().copied());
    // By tree of the case: where it is among those that are drawn.
    let shown = &Vec::from_iter(
        (0..histories.len()).map(|place| Some(&drawn.network().trees()[places.binary_search(&place).ok()?])),
    );
    let mut ends = replay(case, &cues::stages(case, &histories, allowances.period_s), &replaying)?;
    let (mut physics, comparison) = (Physics::read(folder, case.network())?, read_comparison(folder)?);
    take_recorded_ends(case, &mut physics, !comparison.is_empty(), &mut ends);
    let sharing = &Vec::from_iter(
        case.network().trees().iter().map(|tree| Sharing::of(case, &posed, tree, &ends, &physics.plants)),
    );
    let counter = JobCounter::new(&drawing, case.sessions().len());
    let frames = Vec::from_iter(case.sessions()).into_par_iter().zip(ends).map(|(session, devices)| {
        let frame = Frame::of(case, &histories, shown, session, &devices, &physics.periods);
        counter.count().map(|()| frame)
    });
    let frames: Vec<Frame> = frames.collect::<Result<_, _>>()?;
    let (network, homes) = (drawn.network(), read_homes(folder)?);
    let of_tree =
        |(&place, tree): (&usize, &Tree)| takeovers::find(&histories[place], tree.buses.start, &homes);
    let mut takeovers = Vec::from_iter(places.iter().zip(network.trees()).flat_map(of_tree));
    takeovers.sort_by(|a, b| a.time_s.total_cmp(&b.time_s));
    let devices = network.devices().iter().map(|(bus, device)| (device.id.to_string(), *bus, device.kind));
    let all = trees(case, drawn, shown, &verdict, &frames, read_excursions(folder)?);
    let (trees, other_trees) = all.into_iter().partition(|tree| tree.shape.is_some());
    let timing = &timing_in(case, folder, allowances)?;
    let data = Data {
        title,
        deadline_s: tolerance::DEADLINE.as_secs_f64(),
        voltage_tolerance_pu: tolerance::VOLTAGE_PU,
        current_tolerance_share: tolerance::CURRENT_SHARE,
        cost_tolerance_share: tolerance::COST_SHARE,
        is_unbalanced: network.is_unbalanced(),
        buses: BusData::all_of(drawn),
        devices: devices.collect(),
        takeovers,
        timing,
        timing_sources: timing.iter().map(|row| row.source.to_string()).collect(),
        timing_tables: timing::tables(timing),
        trees,
        other_trees,
        sharing,
        comparison,
        order: allowances.order.as_ref(),
        exceeded: declared_excesses(&histories, drawn),
        breaches: verdict.breaches.iter().map(ToString::to_string).collect(),
        frames: frames.iter().map(|frame| frame.packed.as_str()).collect(),
    };
    let html = PAGE.render(&data);
    Ok((verdict, html, Sharing::table(sharing)))
}

fn trees<'a>(
    case: &Case,
    drawn: &Case,
    shown: &[Option<&Tree>],
    verdict: &'a Verdict,
    frames: &[Frame],
    excursions: Option<Excursions>,
) -> Vec<TreeData<'a>> {
    let (mut trees, mut rows) = (Vec::new(), verdict.sessions.iter().zip(&verdict.served));
    for (nth, tree) in case.network().trees().iter().enumerate() {
        let sessions = frames.iter().zip(&mut rows).map(|(frame, (verdict, served))| {
            let key = (verdict.source, verdict.session);
            let outside = excursions.as_ref().map(|all| all.get(&key).copied().unwrap_or_default());
            SessionData { verdict, devices: served.devices, totals: frame.trees[nth], outside }
        });
        let shape = shown[nth].map(|tree| feederwide_page::TreeData::of(drawn, tree));
        let (source, size) = (tree.source.to_string(), tree.buses.len());
        trees.push(TreeData { shape, source, size, sessions: sessions.collect() });
    }
    trees
}

fn declared_excesses(histories: &[History], drawn: &Case) -> Vec<(Session, usize, String)> {
    let mut all = Vec::new();
    for history in histories {
        for (&session, own) in &history.sessions {
            let bus = |id| drawn.network().bus_index(id);
            all.extend(
                own.exceeded.iter().filter_map(|one| Some((session, bus(one.bus)?, format!("{one:#}")))),
            );
        }
    }
    all
}

/// How one tree was out of tolerance, from a session's forecast until the next.
#[derive(Clone, Copy, Default, Serialize)]
struct Outside {
    seconds: f64,
    /// The worst excesses. The page gets no number if the voltage collapsed.
    voltage_pu: f64,
    current_share: f64,
    /// Whether some of that was neither while the session was solved nor in its changeover.
    is_lasting: bool,
}

/// By a tree's source and session.
type Excursions = BTreeMap<(BusId, Session), Outside>;

/// A record without the file does not say.
fn read_excursions(folder: &Path) -> Result<Option<Excursions>, InputError> {
    let (mut all, columns) =
        (Excursions::new(), ["source", "session", "duration_s", "stage", "voltage_pu", "current_share"]);
    let excess = |cell: Cell| cell.text()?.parse::<f64>().map_err(|_| cell.error("but must be a number"));
    read_optional(folder, (EXCURSIONS, columns), |[source, session, span_s, stage, voltage, current]| {
        let own = all.entry((BusId(source.integer()?), Session(session.integer()?))).or_default();
        own.seconds += span_s.number()?;
        own.voltage_pu = own.voltage_pu.max(excess(voltage)?);
        own.current_share = own.current_share.max(excess(current)?);
        own.is_lasting |= !matches!(stage.text()?, "solving" | "changeover");
        Ok(())
    })?;
    Ok(folder.join(EXCURSIONS).exists().then_some(all))
}

/// Puts what the plant has recorded in place of the replay's `ends`. The replay's stay for a session that was cut short, whose
/// devices were still on their way. Under weather only the voltages and currents are taken, since savings are of the planned points.
fn take_recorded_ends(case: &Case, physics: &mut Physics, has_weather: bool, ends: &mut [Vec<DeviceEnd>]) {
    for (session, ends) in case.sessions().zip(ends) {
        for tree in case.network().trees() {
            let Some(period) = physics.periods.get_mut(&(tree.source, session)) else { continue };
            if period.duration_s < tolerance::DEADLINE.as_secs_f64() {
                (period.outputs, period.buses) = Default::default();
            } else if has_weather {
                period.outputs.clear();
            }
            for (end, &(output, is_off)) in ends[tree.devices.clone()].iter_mut().zip(&period.outputs) {
                *end = DeviceEnd { control: if is_off { Control::Off } else { end.control }, output };
            }
        }
    }
}

/// Each kind of control, with its figures in the order of the file's columns. Only a run under weather has any.
fn read_comparison(folder: &Path) -> Result<Vec<(String, Vec<f64>)>, InputError> {
    let columns = ["control", "outside_ppm", "worst_pu", "overload_s", "curtailed_percent", "cost"];
    read_optional(folder, (COMPARISON, columns), |[control, figures @ ..]| {
        Ok((control.text()?.into(), figures.iter().map(|cell| cell.number()).collect::<Result<_, _>>()?))
    })
}

/// All that the page's scripts are given.
#[derive(Serialize)]
struct Data<'a> {
    title: &'a str,
    deadline_s: f64,
    voltage_tolerance_pu: f64,
    current_tolerance_share: f64,
    cost_tolerance_share: f64,
    is_unbalanced: bool,
    buses: Vec<BusData>,
    /// Each with its number as text, and the index of its bus.
    devices: Vec<(String, usize, DeviceKind)>,
    takeovers: Vec<takeovers::Takeover>,
    timing: &'a [TimingRow],
    /// Their sources as text, since a script cannot hold every number.
    timing_sources: Vec<String>,
    timing_tables: Vec<Table>,
    /// Those that are drawn. All the indices of buses and devices count only these.
    trees: Vec<TreeData<'a>>,
    other_trees: Vec<TreeData<'a>>,
    sharing: &'a [Sharing],
    comparison: Vec<(String, Vec<f64>)>,
    order: Option<&'a crate::OrderedCap>,
    /// Each declared excess, with the index of its bus and in words.
    exceeded: Vec<(Session, usize, String)>,
    breaches: Vec<String>,
    frames: Vec<&'a str>,
}

#[derive(Serialize)]
struct TreeData<'a> {
    #[serde(flatten)]
    shape: Option<feederwide_page::TreeData>,
    source: String,
    size: usize,
    sessions: Vec<SessionData<'a>>,
}

#[derive(Serialize)]
struct SessionData<'a> {
    #[serde(flatten)]
    verdict: &'a SessionRow,
    devices: Served,
    #[serde(flatten)]
    totals: TreeTotals,
    /// From this forecast until the next, with the devices as they really were at each moment.
    outside: Option<Outside>,
}
