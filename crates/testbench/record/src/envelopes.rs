//! The rows of a record about connections, and their files.

use crate::files::{Format, Kilo, OrEmpty, Seconds};
use feederwide_grid::table::{Cell, InputError};
use feederwide_model::{Allotment, DeviceId, Envelope, EnvelopeSpan, KW_PER_MW, Session, Terms};
use std::fmt;

pub(crate) const ENVELOPES: Format<15> = (
    "envelopes.csv",
    [
        "session",
        "device",
        "export_kw",
        "import_kw",
        "reason",
        "p_kw",
        "assumed",
        "held_least_export_kw",
        "held_least_import_kw",
        "held_most_export_kw",
        "held_most_import_kw",
        "ceiling_export_kw",
        "ceiling_import_kw",
        "rise_kw",
        "narrowing",
    ],
);
pub(crate) const KEPT: Format<5> = ("kept.csv", ["time_s", "device", "session", "export_kw", "import_kw"]);

/// A row of `envelopes.csv`: the limits that a session has committed for a connection.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct EnvelopeRow {
    /// The session.
    pub session: Session,
    /// The connection.
    pub device: DeviceId,
    /// What it got. The file does not keep its place.
    pub allotment: Allotment,
}

/// A row of `kept.csv`: a connection's client has taken up other limits. Before its first row it keeps its floors.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct KeptRow {
    /// When, as the client saw it.
    pub time_s: f64,
    /// The connection.
    pub device: DeviceId,
    /// The session that committed them, unless they are those of its default control.
    pub session: Option<Session>,
    /// The limits.
    pub limits: Envelope,
}

/// Two cells.
struct Both(Option<Envelope>);

impl fmt::Display for Both {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [export, import] = [self.0.map(|it| it.export_mw), self.0.map(|it| it.import_mw)];
        write!(f, "{},{}", OrEmpty(export.map(Kilo)), OrEmpty(import.map(Kilo)))
    }
}

fn mega(cell: Cell) -> Result<f64, InputError> {
    Ok(cell.non_negative()? / KW_PER_MW)
}

fn both(export: Cell, import: Cell) -> Result<Envelope, InputError> {
    Ok(Envelope { export_mw: mega(export)?, import_mw: mega(import)? })
}

/// As its line in the file.
impl fmt::Display for EnvelopeRow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Allotment { limits, ground, terms, expected_mw, is_assumed, .. } = self.allotment;
        let Terms { held, ceiling, rise_mw, narrowing } = terms;
        write!(f, "{},{},{},{ground},", self.session, self.device, Both(Some(limits)))?;
        write!(f, "{},{},", Kilo(expected_mw), OrEmpty(is_assumed.then_some(1)))?;
        write!(f, "{},{},{},", Both(Some(held.least)), Both(Some(held.most)), Both(ceiling))?;
        write!(f, "{},{narrowing}", OrEmpty(rise_mw.map(Kilo)))
    }
}

impl EnvelopeRow {
    pub(crate) fn read(cells: [Cell; 15]) -> Result<Self, InputError> {
        let [session, device, export, import, ground, p, is_assumed, terms @ ..] = cells;
        let [least_export, least_import, most_export, most_import, top_export, top_import, rise, narrowing] =
            terms;
        let terms = Terms {
            held: EnvelopeSpan {
                least: both(least_export, least_import)?,
                most: both(most_export, most_import)?,
            },
            ceiling: top_export.optional(|export| both(export, top_import))?,
            rise_mw: rise.optional(mega)?,
            narrowing: narrowing.integer()?,
        };
        let allotment = Allotment {
            device: 0,
            limits: both(export, import)?,
            ground: ground
                .text()?
                .parse()
                .map_err(|_| ground.error("but must be a reason, such as shared"))?,
            terms,
            expected_mw: p.number()? / KW_PER_MW,
            is_assumed: !is_assumed.is_empty(),
        };
        Ok(Self { session: Session(session.integer()?), device: DeviceId(device.integer()?), allotment })
    }
}

/// As its line in the file.
impl fmt::Display for KeptRow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{},{},{},{}",
            Seconds(self.time_s),
            self.device,
            OrEmpty(self.session),
            Both(Some(self.limits))
        )
    }
}

impl KeptRow {
    pub(crate) fn read([time, device, session, export, import]: [Cell; 5]) -> Result<Self, InputError> {
        Ok(Self {
            time_s: time.number()?,
            device: DeviceId(device.integer()?),
            session: session.optional(Cell::integer)?.map(Session),
            limits: both(export, import)?,
        })
    }
}
