//! A forecast sent as rows of `forecast.csv`, with the session and its prices in the query string.

use super::{BadForecast, Row, Submission, at_row};
use csv::{ReaderBuilder, StringRecord, Trim};
use feederwide_model::{BusId, DeviceId, Session};
use serde::Deserialize;
use std::str::FromStr;

/// The query string that goes with a CSV body.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Heading {
    /// The session.
    pub session: Session,
    /// As in [`Submission`].
    pub energy_price: f64,
    /// As in [`Submission`].
    pub loss_price: f64,
    /// As in [`Submission`].
    pub issued_unix_s: Option<f64>,
    /// Separated by commas.
    pub buses: Option<String>,
}

impl Submission {
    /// Reads a CSV body.
    pub fn from_csv(heading: &Heading, body: &[u8]) -> Result<Self, BadForecast> {
        let mut reader = ReaderBuilder::new().trim(Trim::All).from_reader(body);
        let header = reader.headers().map_err(|bad| BadForecast(format!("header: {bad}")))?.clone();
        if let Some(missing) = ["bus", "p_kw"].into_iter().find(|name| !header.iter().any(|has| has == *name))
        {
            return Err(BadForecast(format!("header: the column {missing} is missing")));
        }
        let rows = reader.records().enumerate().map(|(index, record)| {
            let record = record.map_err(|bad| bad.to_string());
            let row = record.and_then(|record| Cells { header: &header, record }.row(heading.session));
            row.map_err(|problem| at_row(index, &problem))
        });
        Ok(Self {
            session: heading.session,
            energy_price: heading.energy_price,
            loss_price: heading.loss_price,
            issued_unix_s: heading.issued_unix_s,
            buses: heading.buses.as_deref().map(parse_buses).transpose().map_err(BadForecast)?,
            rows: rows.collect::<Result<_, _>>()?,
        })
    }
}

struct Cells<'a> {
    header: &'a StringRecord,
    record: StringRecord,
}

impl Cells<'_> {
    fn row(&self, session: Session) -> Result<Row, String> {
        if let Some(other) = self.optional("session")?.map(Session).filter(|other| *other != session) {
            return Err(format!("session is {other} in a forecast for session {session}"));
        }
        Ok(Row {
            bus: BusId(self.required("bus")?),
            device: self.optional("device")?.map(DeviceId),
            p_kw: self.required("p_kw")?,
            q_kvar: self.optional("q_kvar")?,
            p_min_kw: self.optional("p_min_kw")?,
            p_max_kw: self.optional("p_max_kw")?,
            capacity_kwh: self.optional("capacity_kwh")?,
            soc: self.optional("soc")?,
        })
    }

    fn optional<T: FromStr>(&self, column: &str) -> Result<Option<T>, String> {
        let cell =
            self.header.iter().zip(&self.record).find(|(name, cell)| *name == column && !cell.is_empty());
        cell.map(|(_, cell)| parse(column, cell)).transpose()
    }

    fn required<T: FromStr>(&self, column: &str) -> Result<T, String> {
        self.optional(column)?.ok_or_else(|| format!("{column} is missing"))
    }
}

fn parse_buses(list: &str) -> Result<Vec<BusId>, String> {
    list.split(',').map(|bus| parse("buses", bus).map(BusId)).collect()
}

fn parse<T: FromStr>(name: &str, text: &str) -> Result<T, String> {
    text.parse().map_err(|_| format!("{name} cannot be `{text:.40}`"))
}
