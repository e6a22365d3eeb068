//! The files of a record, written and read a row at a time.

use crate::allowances::ALLOWANCES;
use crate::envelopes::{ENVELOPES, EnvelopeRow, KEPT, KeptRow};
use crate::timing::USAGE;
use crate::{
    AssumedRow, ChargeRow, CorrectionRow, EventRow, ExceededRow, ExcursionRow, FallbackRow, PositionRow,
    Record, RecordedRange, Row, SetpointRow, Sink, VotesRow,
};
use feederwide_grid::table::{Cell, InputError, Table};
use feederwide_grid::{Case, Network};
use feederwide_model::{
    BusId, Correction, DeviceId, HostId, KW_PER_MW, Offer, Power, Session, Setpoint, Violation,
};
use std::borrow::Cow;
use std::collections::btree_map::{BTreeMap, Entry};
use std::fmt;
use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

/// Written by a plant, if the run has one. The second only under weather.
pub const EXCURSIONS: &str = "excursions.csv";
/// Likewise, if the records were wrong. It has what their errors do not explain of the excursions at the setpoints.
pub const UNEXPLAINED: &str = "unexplained.csv";
/// See [`EXCURSIONS`].
pub const COMPARISON: &str = "comparison.csv";
/// The forecasts that the controllers were given, in a run where those were not the case's own.
pub const ISSUED: &str = "issued.csv";
/// The simulator's figures, with the breaches that it saw on disks, links and devices, and which no row shows.
pub const SUMMARY: &str = "summary.json";

/// The name of a file, and its columns.
pub(crate) type Format<const N: usize> = (&'static str, [&'static str; N]);

const EVENTS: Format<9> = (
    "events.csv",
    ["time_s", "bus", "session", "candidate", "event", "vote", "gap_share", "reason", "unproved"],
);
const SETPOINTS: Format<12> = (
    "setpoints.csv",
    [
        "time_s",
        "session",
        "device",
        "p_kw",
        "q_kvar",
        "cap_kw",
        "v_pu",
        "slope_kvar_per_pu",
        "most_q_kvar",
        "widening_low_pu",
        "widening_high_pu",
        "most_injected_kvar",
    ],
);
const ASSUMED: Format<12> = (
    "assumed.csv",
    [
        "session",
        "bus",
        "device",
        "fallback_kw",
        "p_kw",
        "p_min_kw",
        "p_max_kw",
        "q_min_kvar",
        "q_max_kvar",
        "assumed",
        "to_held_kw",
        "to_held_kvar",
    ],
);
const EXPOSED: Format<4> = ("exposed.csv", EXCEEDED.1);
const EXCEEDED: Format<4> = ("exceeded.csv", ["session", "bus", "limit", "excess"]);
const CORRECTIONS: Format<8> = (
    "corrections.csv",
    ["session", "bus", "v_share_1", "v_share_2", "v_share_3", "v_min_inset_pu", "v_max_inset_pu", "i_share"],
);
const CHARGES: Format<5> = ("charges.csv", ["session", "device", "soc", "cost_p", "cost_pp"]);
const POSITIONS: Format<6> =
    ("positions.csv", ["time_s", "session", "device", "position", "lowest", "highest"]);
const VOTES: Format<4> = ("votes.csv", ["source", "session", "votes", "most_votes"]);
const MACHINES: Format<2> = ("machines.csv", ["bus", "machine"]);

/// `events.csv` and `setpoints.csv` must have this many of their columns. The second has more only for a network with curves.
const BASIC_COLUMNS: usize = 5;

/// The files of a record, being written.
pub struct Files {
    events: BufWriter<File>,
    setpoints: BufWriter<File>,
    /// By name, those that only their first row creates.
    optional: BTreeMap<&'static str, BufWriter<File>>,
    folder: PathBuf,
    has_curves: bool,
}

impl Files {
    /// Starts a record of `network` in a folder, which is made if need be. An earlier record there is replaced.
    pub fn create(folder: &Path, network: &Network) -> io::Result<Self> {
        fs::create_dir_all(folder)?;
        let tables = [
            ASSUMED.0,
            CHARGES.0,
            CORRECTIONS.0,
            EXCEEDED.0,
            EXPOSED.0,
            MACHINES.0,
            POSITIONS.0,
            USAGE.0,
            VOTES.0,
        ];
        let optional = tables
            .into_iter()
            .chain([ENVELOPES.0, KEPT.0, ALLOWANCES, COMPARISON, EXCURSIONS, UNEXPLAINED, ISSUED, SUMMARY])
            .chain(crate::physics::FILES);
        optional.map(|name| folder.join(name)).filter(|path| path.exists()).try_for_each(fs::remove_file)?;
        let has_curves = network.has_curves();
        let columns = if has_curves { &SETPOINTS.1 } else { &SETPOINTS.1[..BASIC_COLUMNS] };
        let (events, setpoints) = (start(folder, EVENTS.0, &EVENTS.1)?, start(folder, SETPOINTS.0, columns)?);
        Ok(Self { events, setpoints, optional: BTreeMap::new(), folder: folder.into(), has_curves })
    }

    fn optional<const N: usize>(&mut self, (name, columns): Format<N>) -> io::Result<&mut BufWriter<File>> {
        Ok(match self.optional.entry(name) {
            Entry::Occupied(file) => file.into_mut(),
            Entry::Vacant(place) => place.insert(start(&self.folder, name, &columns)?),
        })
    }
}

pub(crate) fn start(folder: &Path, name: &str, columns: &[&str]) -> io::Result<BufWriter<File>> {
    let mut file = BufWriter::with_capacity(1 << 18, File::create(folder.join(name))?);
    writeln!(file, "{}", columns.join(",")).map(|()| file)
}

impl Sink for Files {
    fn push(&mut self, row: Row) -> io::Result<()> {
        match row {
            Row::Event(row) => {
                let (time, bus, session) = (Seconds(row.time_s), row.bus, OrEmpty(row.session));
                let (candidate, kind, vote) = (OrEmpty(row.candidate), row.kind, OrEmpty(row.vote));
                let reason = OrEmpty(row.reason.map(|reason| format!("\"{}\"", reason.replace('"', "\"\""))));
                let (gap, unproved) = (OrEmpty(row.gap_share), OrEmpty(row.is_unproved.then_some(1)));
                writeln!(
                    self.events,
                    "{time},{bus},{session},{candidate},{kind},{vote},{gap},{reason},{unproved}"
                )
            }
            Row::Setpoint(SetpointRow { time_s, session, device, setpoint }) => {
                let Setpoint { p, q, cap, v_pu, slope, most_q, widening_pu: [low, high], most_injected_q } =
                    setpoint;
                let (time, cap) = (OrEmpty(time_s.map(Seconds)), OrEmpty(cap.map(Kilo)));
                write!(self.setpoints, "{time},{session},{device},{},{}", Kilo(p), Kilo(q))?;
                if self.has_curves {
                    write!(self.setpoints, ",{cap},{v_pu},{},{},{low},{high}", Kilo(slope), Kilo(most_q))?;
                    write!(self.setpoints, ",{}", OrEmpty(most_injected_q.map(Kilo)))?;
                }
                writeln!(self.setpoints)
            }
            Row::Fallback(FallbackRow { time_s, device }) => {
                let curve = if self.has_curves { ",,,,,,," } else { "" };
                writeln!(self.setpoints, "{},,{device},,{curve}", Seconds(time_s))
            }
            Row::Assumed(AssumedRow { session, bus, device, fallback_mw, range }) => {
                let (device, fallback) = (OrEmpty(device), OrEmpty(fallback_mw.map(Kilo)));
                let file = self.optional(ASSUMED)?;
                write!(file, "{session},{bus},{device},{fallback},")?;
                let Some(RecordedRange { expected_mw, p_mw, q_mvar, to_held, is_assumed }) = range else {
                    return writeln!(file, ",,,,,,,");
                };
                [expected_mw]
                    .iter()
                    .chain(&p_mw)
                    .chain(&q_mvar)
                    .try_for_each(|&mw| write!(file, "{},", Kilo(mw)))?;
                writeln!(file, "{},{},{}", OrEmpty(is_assumed.then_some(1)), Kilo(to_held.p), Kilo(to_held.q))
            }
            Row::Exceeded(ExceededRow { session, violation })
            | Row::Exposed(ExceededRow { session, violation }) => {
                let file = self.optional(if matches!(row, Row::Exposed(_)) { EXPOSED } else { EXCEEDED })?;
                writeln!(file, "{session},{},{},{}", violation.bus, violation.limit, violation.excess())
            }
            Row::Correction(CorrectionRow { session, bus, correction }) => {
                let Correction { voltage_shares: [a, b, c], insets_pu: [low, high], current_share } =
                    correction;
                writeln!(
                    self.optional(CORRECTIONS)?,
                    "{session},{bus},{a},{b},{c},{low},{high},{current_share}"
                )
            }
            Row::Charge(ChargeRow { session, device, soc, offer }) => {
                let [soc, cost_p, cost_pp] = [soc, offer.cost_p, offer.cost_pp].map(OrEmpty);
                writeln!(self.optional(CHARGES)?, "{session},{device},{soc},{cost_p},{cost_pp}")
            }
            Row::Position(PositionRow { time_s, session, device, position, range }) => {
                let time = OrEmpty(time_s.map(Seconds));
                let [lowest, highest] = [0, 1].map(|end| OrEmpty(range.map(|ends| ends[end])));
                writeln!(self.optional(POSITIONS)?, "{time},{session},{device},{position},{lowest},{highest}")
            }
            Row::Envelope(row) => writeln!(self.optional(ENVELOPES)?, "{row}"),
            Row::Kept(row) => writeln!(self.optional(KEPT)?, "{row}"),
            Row::Votes(VotesRow { source, session, all, most }) => {
                writeln!(self.optional(VOTES)?, "{source},{session},{all},{most}")
            }
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        self.optional.values_mut().chain([&mut self.events, &mut self.setpoints]).try_for_each(Write::flush)
    }
}

/// Adds the machine that each bus was provisioned on to a record. `machine_of` is by bus index.
pub fn write_machines(folder: &Path, network: &Network, machine_of: &[usize]) -> io::Result<()> {
    let mut file = start(folder, MACHINES.0, &MACHINES.1)?;
    for (site, machine) in network.sites().iter().zip(machine_of) {
        writeln!(file, "{},{machine}", site.bus)?;
    }
    file.flush()
}

/// The machine that each bus was provisioned on, if the record says.
pub(crate) fn read_homes(folder: &Path) -> Result<BTreeMap<BusId, HostId>, InputError> {
    read_optional(folder, MACHINES, |[bus, home]| Ok((BusId(bus.integer()?), HostId(home.integer()?))))
        .map(BTreeMap::from_iter)
}

pub(crate) struct OrEmpty<T>(pub Option<T>);

impl<T: fmt::Display> fmt::Display for OrEmpty<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.as_ref().map_or(Ok(()), |value| value.fmt(f))
    }
}

/// MW or Mvar, printed in kW or kvar.
pub(crate) struct Kilo(pub f64);

impl fmt::Display for Kilo {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.7}", KW_PER_MW * self.0 + 0.0)
    }
}

/// A time to the microsecond. Printing it as two integers is several times faster than `{:.6}`.
pub(crate) struct Seconds(pub f64);

impl fmt::Display for Seconds {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (sign, micros) = (if self.0 < 0.0 { "-" } else { "" }, (self.0.abs() * 1e6).round() as u64);
        write!(f, "{sign}{}.{:06}", micros / 1_000_000, micros % 1_000_000)
    }
}

impl Record {
    /// Reads the record in a folder.
    pub fn read(folder: &Path) -> Result<Self, InputError> {
        let mut record = Self { charges: read_charges(folder)?, ..Self::default() };
        read_excursions(folder, |row| {
            record.excursions.push(row);
            Ok(())
        })?;
        read_rows(folder, |row| record.push(row).map_err(|error| error.to_string())).map(|()| record)
    }
}

/// The case with the sessions and forecasts of the record in `folder`.
pub(crate) fn as_issued<'a>(case: &'a Case, folder: &Path) -> Result<Cow<'a, Case>, InputError> {
    let path = folder.join(ISSUED);
    Ok(if path.exists() { Cow::Owned(case.clone().with_forecast(&path)?) } else { Cow::Borrowed(case) })
}

/// The rows of a file that a record need not have.
pub(crate) fn read_optional<const N: usize, T>(
    folder: &Path,
    (name, columns): Format<N>,
    mut read: impl FnMut([Cell; N]) -> Result<T, InputError>,
) -> Result<Vec<T>, InputError> {
    let (path, mut rows) = (folder.join(name), Vec::new());
    if path.exists() {
        let mut table = Table::open(&path, columns)?;
        while let Some(cells) = table.next_row()? {
            rows.push(read(cells)?);
        }
    }
    Ok(rows)
}

/// These come before the other rows, since they change the problem that those are judged by.
pub(crate) fn read_charges(folder: &Path) -> Result<Vec<ChargeRow>, InputError> {
    let (path, mut rows) = (folder.join(CHARGES.0), Vec::new());
    if path.exists() {
        let mut table = Table::open_with_optional(&path, CHARGES.1, &CHARGES.1[3..])?;
        while let Some([session, device, soc, cost_p, cost_pp]) = table.next_row()? {
            let (session, device) = (Session(session.integer()?), DeviceId(device.integer()?));
            rows.push(ChargeRow {
                session,
                device,
                soc: soc.optional(Cell::share)?,
                offer: Offer {
                    cost_p: cost_p.optional(Cell::number)?,
                    cost_pp: cost_pp.optional(Cell::non_negative)?,
                },
            });
        }
    }
    Ok(rows)
}

/// Hands each excursion of the stage `applied` to `take`. One in which the voltage collapsed has infinite excesses.
pub(crate) fn read_excursions(
    folder: &Path,
    mut take: impl FnMut(ExcursionRow) -> Result<(), String>,
) -> Result<(), InputError> {
    let columns = [
        "start_s",
        "duration_s",
        "source",
        "session",
        "stage",
        "voltage_pu",
        "current_share",
        "voltage_bus",
        "current_bus",
    ];
    let name = if folder.join(UNEXPLAINED).exists() { UNEXPLAINED } else { EXCURSIONS };
    let excess = |cell: Cell| if cell.text()? == "inf" { Ok(f64::INFINITY) } else { cell.number() };
    let read =
        |[start, duration, source, session, stage, voltage, current, voltage_bus, current_bus]: [Cell; 9]| {
            if !matches!(stage.text()?, "applied" | "partly_applied") {
                return Ok(());
            }
            let row = ExcursionRow {
                start_s: start.number()?,
                duration_s: duration.number()?,
                source: BusId(source.integer()?),
                session: Session(session.integer()?),
                voltage_pu: excess(voltage)?,
                current_share: excess(current)?,
                buses: [
                    voltage_bus.optional(Cell::integer)?.map(BusId),
                    current_bus.optional(Cell::integer)?.map(BusId),
                ],
            };
            take(row).map_err(|problem| InputError::in_row(&folder.join(name), start.row(), problem))
        };
    read_optional(folder, (name, columns), read).map(drop)
}

/// Hands each of the other rows to `take`, which may say what is wrong with it.
pub(crate) fn read_rows(
    folder: &Path,
    mut take: impl FnMut(Row) -> Result<(), String>,
) -> Result<(), InputError> {
    let mut take = |name, cell: Cell, row| {
        take(row).map_err(|problem| InputError::in_row(&folder.join(name), cell.row(), problem))
    };
    let mut events = Table::open_with_optional(&folder.join(EVENTS.0), EVENTS.1, &EVENTS.1[BASIC_COLUMNS..])?;
    while let Some(cells) = events.next_row()? {
        event(cells)?.map_or(Ok(()), |row| take(EVENTS.0, cells[0], row))?;
    }
    let mut setpoints =
        Table::open_with_optional(&folder.join(SETPOINTS.0), SETPOINTS.1, &SETPOINTS.1[BASIC_COLUMNS..])?;
    while let Some(cells) = setpoints.next_row()? {
        take(SETPOINTS.0, cells[0], setpoint(cells)?)?;
    }
    if folder.join(ASSUMED.0).exists() {
        let mut rows = Table::open_with_optional(&folder.join(ASSUMED.0), ASSUMED.1, &ASSUMED.1[3..])?;
        while let Some(cells) = rows.next_row()? {
            take(ASSUMED.0, cells[0], assumed(cells)?)?;
        }
    }
    read_optional(folder, EXCEEDED, |cells| take(EXCEEDED.0, cells[0], Row::Exceeded(exceeded(cells)?)))?;
    read_optional(folder, EXPOSED, |cells| take(EXPOSED.0, cells[0], Row::Exposed(exceeded(cells)?)))?;
    read_optional(folder, CORRECTIONS, |cells| take(CORRECTIONS.0, cells[0], correction(cells)?))?;
    read_optional(folder, ENVELOPES, |cells| {
        take(ENVELOPES.0, cells[0], Row::Envelope(EnvelopeRow::read(cells)?))
    })?;
    read_optional(folder, KEPT, |cells| take(KEPT.0, cells[0], Row::Kept(KeptRow::read(cells)?)))?;
    read_optional(folder, VOTES, |cells| take(VOTES.0, cells[0], votes(cells)?))?;
    if folder.join(POSITIONS.0).exists() {
        let mut rows = Table::open_with_optional(&folder.join(POSITIONS.0), POSITIONS.1, &POSITIONS.1[4..])?;
        while let Some(cells) = rows.next_row()? {
            take(POSITIONS.0, cells[0], position(cells)?)?;
        }
    }
    Ok(())
}

/// An event of an unknown name is skipped.
fn event(cells: [Cell; 9]) -> Result<Option<Row>, InputError> {
    let [time, bus, session, candidate, event, vote, gap_share, reason, unproved] = cells;
    let Ok(kind) = event.text()?.parse() else { return Ok(None) };
    Ok(Some(Row::Event(EventRow {
        time_s: time.number()?,
        bus: BusId(bus.integer()?),
        kind,
        session: session.optional(Cell::integer)?.map(Session),
        candidate: candidate.optional(Cell::integer)?,
        vote: vote.optional(Cell::integer)?,
        gap_share: gap_share.optional(Cell::number)?,
        is_unproved: unproved.optional(Cell::integer::<u8>)?.is_some_and(|mark| mark != 0),
        reason: reason.optional(Cell::text)?.map(str::to_owned),
    })))
}

fn setpoint(
    [time, session, device, p, q, cap, v, slope, most_q, low, high, most_injected]: [Cell; 12],
) -> Result<Row, InputError> {
    let device = DeviceId(device.integer()?);
    if [session, p, q].iter().all(|cell| cell.is_empty()) {
        return Ok(Row::Fallback(FallbackRow { time_s: time.number()?, device }));
    }
    let (time_s, session) = (time.optional(Cell::number)?, Session(session.integer()?));
    let setpoint = Setpoint {
        p: p.number()? / KW_PER_MW,
        q: q.number()? / KW_PER_MW,
        cap: cap.optional(Cell::number)?.map(|kw| kw / KW_PER_MW),
        v_pu: v.optional(Cell::number)?.unwrap_or(0.0),
        slope: slope.optional(Cell::number)?.unwrap_or(0.0) / KW_PER_MW,
        most_q: most_q.optional(Cell::number)?.unwrap_or(0.0) / KW_PER_MW,
        widening_pu: [low.optional(Cell::non_negative)?, high.optional(Cell::non_negative)?]
            .map(Option::unwrap_or_default),
        most_injected_q: most_injected.optional(Cell::non_negative)?.map(|kvar| kvar / KW_PER_MW),
    };
    Ok(Row::Setpoint(SetpointRow { time_s, session, device, setpoint }))
}

fn assumed(cells: [Cell; 12]) -> Result<Row, InputError> {
    let [session, bus, device, fallback, p, p_min, p_max, q_min, q_max, is_assumed, held_p, held_q] = cells;
    let device = device.optional(Cell::integer)?.map(DeviceId);
    let (session, bus) = (Session(session.integer()?), BusId(bus.integer()?));
    let fallback_mw = fallback.optional(Cell::number)?.map(|kw| kw / KW_PER_MW);
    let mega = |cell: Cell| cell.number().map(|kilo| kilo / KW_PER_MW);
    let range = p.optional(|p| {
        let (p_mw, q_mvar) = ([mega(p_min)?, mega(p_max)?], [mega(q_min)?, mega(q_max)?]);
        let to_held =
            Power { p: held_p.optional(mega)?.unwrap_or(0.0), q: held_q.optional(mega)?.unwrap_or(0.0) };
        Ok(RecordedRange { expected_mw: mega(p)?, p_mw, q_mvar, to_held, is_assumed: !is_assumed.is_empty() })
    })?;
    Ok(Row::Assumed(AssumedRow { session, bus, device, fallback_mw, range }))
}

fn exceeded([session, bus, limit, excess]: [Cell; 4]) -> Result<ExceededRow, InputError> {
    let limit =
        limit.text()?.parse().map_err(|_| limit.error("but must be the name of a limit, such as v_max"))?;
    let violation = Violation::new(BusId(bus.integer()?), limit, excess.non_negative()?);
    Ok(ExceededRow { session: Session(session.integer()?), violation })
}

fn correction([session, bus, a, b, c, low, high, current]: [Cell; 8]) -> Result<Row, InputError> {
    let correction = Correction {
        voltage_shares: [a.number()?, b.number()?, c.number()?],
        insets_pu: [low.number()?, high.number()?],
        current_share: current.number()?,
    };
    Ok(Row::Correction(CorrectionRow {
        session: Session(session.integer()?),
        bus: BusId(bus.integer()?),
        correction,
    }))
}

fn votes([source, session, all, most]: [Cell; 4]) -> Result<Row, InputError> {
    let (source, session) = (BusId(source.integer()?), Session(session.integer()?));
    Ok(Row::Votes(VotesRow { source, session, all: all.integer()?, most: most.integer()? }))
}

fn position([time, session, device, position, lowest, highest]: [Cell; 6]) -> Result<Row, InputError> {
    let (time_s, session) = (time.optional(Cell::number)?, Session(session.integer()?));
    let (device, position) = (DeviceId(device.integer()?), position.integer()?);
    let range = lowest.optional(|lowest| Ok([lowest.integer()?, highest.integer()?]))?;
    Ok(Row::Position(PositionRow { time_s, session, device, position, range }))
}
