//! A forecast sent as rows of `forecast.csv`, with the session and its prices in the query string.

use super::{BadForecast, Row, Submission};
use anyhow::{Context, Result, anyhow, ensure};
use feederwide_model::{BusId, DeviceId, Fingerprint, Session};
use feederwide_table::{Cell, InputError, Table};
use serde::Deserialize;
use std::path::Path;
use std::str::FromStr;

/// The columns that are read, with those that every body must have first.
const COLUMNS: [&str; 16] = [
    "bus",
    "p_kw",
    "session",
    "device",
    "q_kvar",
    "p_min_kw",
    "p_max_kw",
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
    pub jump_factor: Option<f64>,
    /// Separated by commas.
    pub trees: Option<String>,
    /// Likewise.
    pub buses: Option<String>,
}

impl Submission {
    /// Reads a CSV body.
    pub fn from_csv(heading: &Heading, body: &[u8]) -> Result<Self, BadForecast> {
        let (row_numbers, rows) = rows(body, heading.session).map_err(BadForecast)?.into_iter().unzip();
        Ok(Self {
            edition: heading.edition.clone(),
            session: heading.session,
            energy_price: heading.energy_price,
            loss_price: heading.loss_price,
            issued_unix_s: heading.issued_unix_s,
            trees: parse_list("trees", heading.trees.as_deref(), Fingerprint)?.unwrap_or_default(),
            buses: parse_list("buses", heading.buses.as_deref(), BusId)?,
            jump_factor: heading.jump_factor,
            jump_ratio: None,
            rows,
            row_numbers,
        })
    }
}

/// Each with its number.
fn rows(body: &[u8], mut posted: Session) -> Result<Vec<(u64, Row)>> {
    let located = |bad: InputError| match bad.row {
        Some(row) => anyhow!("row {row}: {}", bad.problem),
        None => anyhow!(bad.problem),
    };
    let mut table = Table::from_reader(Path::new("body"), body, COLUMNS, &COLUMNS[REQUIRED_COLUMNS..])
        .map_err(|bad| anyhow!("header: {}", bad.problem))?;
    let mut rows = Vec::new();
    while let Some(cells) = table.next_row().map_err(located)? {
        let number = cells[0].row();
        rows.push((number, row(cells, &mut posted).with_context(|| format!("row {number}"))?));
    }
    Ok(rows)
}

/// Only the form of each cell is checked here. Its value is checked afterwards, as for a JSON body.
fn row(cells: [Cell<'_>; COLUMNS.len()], posted: &mut Session) -> Result<Row> {
    let [
        bus,
        p_kw,
        session,
        device,
        q_kvar,
        p_min_kw,
        p_max_kw,
        cost_p,
        cost_pp,
        capacity_kwh,
        soc,
        unbalanced @ ..,
    ] = cells;
    let [connection, capacitor_kvar, tap_pu, p_exponent, q_exponent] = unbalanced;
    let session = optional(session)?.map_or(*posted, Session);
    if *posted == Session(0) {
        *posted = session;
    }
    ensure!(session == *posted, "session is {session} in a forecast for session {posted}");
    Ok(Row {
        bus: BusId(required(bus)?),
        device: optional(device)?.map(DeviceId),
        p_kw: required(p_kw)?,
        q_kvar: optional(q_kvar)?,
        p_min_kw: optional(p_min_kw)?,
        p_max_kw: optional(p_max_kw)?,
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
