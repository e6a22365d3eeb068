//! A forecast sent as rows of `forecast.csv`, with the session and its prices in the query string.

use super::{BadForecast, FlowRow, Row, Submission};
use anyhow::{Context, Result, anyhow, ensure};
use feederwide_model::{BusId, DeviceId, Fingerprint, FlowLimit, Session};
use feederwide_table::forecast::refuse_lost_limits;
use feederwide_table::{Cell, InputError, Table};
use serde::Deserialize;
use std::path::Path;
use std::str::FromStr;

/// The columns that are read, with those that every body must have first.
const COLUMNS: [&str; 17] = [
    "bus",
    "p_kw",
    "session",
    "device",
    "q_kvar",
    "p_min_kw",
    "p_max_kw",
    "unattended_kw",
    "cost_p",
    "cost_pp",
    "capacity_kwh",
    "soc",
    "connection",
    "capacitor_kvar",
    "tap_pu",
    "p_exponent",
    "q_exponent",
];
const REQUIRED_COLUMNS: usize = 2;

/// The query string that goes with a CSV body.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Heading {
    /// The session. With 0, the rows may be of any one session, and the forecast is yet to be numbered.
    pub session: Session,
    /// As in [`Submission`].
    pub energy_price: Option<f64>,
    /// As in [`Submission`].
    pub loss_price: Option<f64>,
    /// As in [`Submission`].
    pub issued_unix_s: Option<f64>,
    /// As in [`Submission`].
    pub edition: Option<String>,
    /// As in [`Submission`].
    #[serde(default)]
    pub is_first: bool,
    /// As in [`Submission`].
    pub jump_factor: Option<f64>,
    /// Separated by commas.
    pub trees: Option<String>,
    /// Likewise.
    pub buses: Option<String>,
}

impl Submission {
    /// Reads a CSV body.
    pub fn from_csv(heading: &Heading, body: &[u8]) -> Result<Self, BadForecast> {
        let mut submission = Self {
            edition: heading.edition.clone(),
            is_first: heading.is_first,
            session: heading.session,
            energy_price: heading.energy_price,
            loss_price: heading.loss_price,
            issued_unix_s: heading.issued_unix_s,
            trees: parse_list("trees", heading.trees.as_deref(), Fingerprint)?.unwrap_or_default(),
            buses: parse_list("buses", heading.buses.as_deref(), BusId)?,
            jump_factor: heading.jump_factor,
            ..Self::default()
        };
        submission.read_rows(body).map_err(BadForecast)?;
        Ok(submission)
    }

    fn read_rows(&mut self, body: &[u8]) -> Result<()> {
        let located = |bad: InputError| match bad.row {
            Some(row) => anyhow!("row {row}: {}", bad.problem),
            None => anyhow!(bad.problem),
        };
        let names: [_; COLUMNS.len() + FlowLimit::COLUMNS.len()] =
            [&COLUMNS[..], &FlowLimit::COLUMNS].concat().try_into().expect("the lengths add up");
        let mut table = Table::from_reader(Path::new("body"), body, names, &names[REQUIRED_COLUMNS..])
            .map_err(|bad| anyhow!("header: {}", bad.problem))?;
        self.unread_columns = table.unread_columns().to_vec();
        refuse_lost_limits(&self.unread_columns).map_err(|problem| anyhow!("header: {problem}"))?;
        let mut posted = self.session;
        while let Some([cells @ .., import, export, target, tolerance]) = table.next_row().map_err(located)? {
            let added = self.add_row(cells, [import, export, target, tolerance], &mut posted);
            added.with_context(|| format!("row {}", cells[0].row()))?;
        }
        Ok(())
    }

    /// A row may bound a flow and say nothing else.
    fn add_row(
        &mut self,
        cells: [Cell<'_>; COLUMNS.len()],
        of_flow: [Cell<'_>; 4],
        posted: &mut Session,
    ) -> Result<()> {
        let [bus, p_kw, session, rest @ ..] = cells;
        let session = optional(session)?.map_or(*posted, Session);
        if *posted == Session(0) {
            *posted = session;
        }
        ensure!(session == *posted, "session is {session} in a forecast for session {posted}");
        let [import, export, target, tolerance] = of_flow.map(optional);
        let limit = FlowRow::new(BusId(required(bus)?), [import?, export?, target?, tolerance?]);
        self.flow_limits.extend(limit);
        if limit.is_none() || rest.iter().chain([&p_kw]).any(|cell| !cell.is_empty()) {
            self.rows.push(row(cells)?);
            self.row_numbers.push(bus.row());
        }
        Ok(())
    }
}

/// Only the form of each cell is checked here. Its value is checked afterwards, as for a JSON body.
fn row(cells: [Cell<'_>; COLUMNS.len()]) -> Result<Row> {
    let [
        bus,
        p_kw,
        _,
        device,
        q_kvar,
        p_min_kw,
        p_max_kw,
        unattended_kw,
        cost_p,
        cost_pp,
        capacity_kwh,
        soc,
        unbalanced @ ..,
    ] = cells;
    let [connection, capacitor_kvar, tap_pu, p_exponent, q_exponent] = unbalanced;
    Ok(Row {
        bus: BusId(required(bus)?),
        device: optional(device)?.map(DeviceId),
        p_kw: required(p_kw)?,
        q_kvar: optional(q_kvar)?,
        p_min_kw: optional(p_min_kw)?,
        p_max_kw: optional(p_max_kw)?,
        unattended_kw: optional(unattended_kw)?,
        cost_p: optional(cost_p)?,
        cost_pp: optional(cost_pp)?,
        capacity_kwh: optional(capacity_kwh)?,
        soc: optional(soc)?,
        connection: optional(connection)?,
        capacitor_kvar: optional(capacitor_kvar)?,
        tap_pu: optional(tap_pu)?,
        p_exponent: optional(p_exponent)?,
        q_exponent: optional(q_exponent)?,
    })
}

fn optional<T: FromStr>(cell: Cell<'_>) -> Result<Option<T>> {
    let text = cell.optional(Cell::text).map_err(|bad| anyhow!(bad.problem))?;
    text.map(|text| parse(cell.column(), text)).transpose()
}

fn required<T: FromStr>(cell: Cell<'_>) -> Result<T> {
    optional(cell)?.with_context(|| format!("{} is missing", cell.column()))
}

fn parse_list<N: FromStr, T>(
    name: &str,
    list: Option<&str>,
    item: fn(N) -> T,
) -> Result<Option<Vec<T>>, BadForecast> {
    let items = |list: &str| list.split(',').map(|text| parse(name, text).map(item)).collect();
    list.map(items).transpose().map_err(BadForecast)
}

/// As in a case, `7.0` is taken as 7, since data frames write a column with gaps that way.
fn parse<T: FromStr>(name: &str, text: &str) -> Result<T> {
    let whole = text.strip_suffix(".0").filter(|digits| digits.parse::<u64>().is_ok());
    whole.unwrap_or(text).parse().map_err(|_| anyhow!("{name} cannot be `{text:.40}`"))
}
