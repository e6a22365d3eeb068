//! A forecast as a client sends it, and its division among the node's buses.

mod csv;
mod edition;
mod flow_row;
mod intake;
mod rows;
#[cfg(test)]
mod tests;

pub use csv::Heading;
pub use flow_row::FlowRow;
pub use intake::EarlierCopy;
pub(crate) use intake::{Given, Intake, NotTaken};
pub use rows::{Row, RowsWanted};

use anyhow::{Context, Result, anyhow, bail, ensure};
use feederwide_controller::{ForecastKind, ForecastRecord};
use feederwide_model::{BusId, DeviceId, Fingerprint, Forecast, Peaks, Session, Site, UnixTime};
use rows::{Draft, within};
use serde::{Deserialize, Deserializer, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Where a load is: at a bus and, if that has phases, on a connection.
pub type LoadPlace = (BusId, Option<feederwide_model::Connection>);

/// In the year 5138. A later time was surely meant in milliseconds.
const LATEST_UNIX_S: f64 = 1e11;

/// A client may round the ratio of a load to its peak by this much.
const RATIO_ROUNDING: f64 = 0.005;

/// A forecast may take this much for each bus and device of the node, and for 64 more.
const BYTES_PER_ROW_MAX: usize = 512;

/// And for this many more at each bus with phases. Rows are far shorter, so that holds a load for each connection and exponent.
const ROWS_OF_PHASES: usize = 16;

/// A forecast that cannot be used. The text names the row and the value.
#[derive(Debug, thiserror::Error)]
#[error("{0:#}")]
pub struct BadForecast(anyhow::Error);

/// The text of a forecast's `body`.
pub(crate) fn unpacked(body: &[u8], bytes_max: usize) -> Result<std::borrow::Cow<'_, [u8]>, BadForecast> {
    if body.len() > bytes_max {
        return Err(BadForecast(anyhow::anyhow!("it has more than {bytes_max} bytes")));
    }
    crate::packing::unpack(body, bytes_max).context("its gzip").map_err(BadForecast)
}

/// One session's forecast for one node: the JSON body of `POST /v1/forecasts` and of
/// `POST /v1/provisional-forecasts`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Submission {
    /// The session.
    pub session: Session,
    /// The price of energy drawn from the source, per MWh. A provisional forecast has no prices.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub energy_price: Option<f64>,
    /// The further price of energy lost in lines, per MWh.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub loss_price: Option<f64>,
    /// When it was first sent to any node, in seconds since 1970. A node requires it. Only a
    /// forecast that is yet to be sent, as in a bundle, has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub issued_unix_s: Option<f64>,
    /// Names the table that it was cut from: a digest, or any token that changes whenever a row does. Buses commit together
    /// only if they all have the same. A node that gets only part of a tree's rows requires it.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "text_or_integer")]
    pub edition: Option<String>,
    /// Whether the fleet has had no session before. A device that has never answered is then taken to hold no setpoint.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_first: bool,
    /// The fingerprints of the trees that it is meant for. A bus whose tree is none of them does not vote. A node
    /// requires one at least, unless the forecast is provisional.
    #[serde(default)]
    pub trees: Vec<Fingerprint>,
    /// The buses that this forecast is for; by default all of the node's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub buses: Option<Vec<BusId>>,
    /// In a case from OpenDSS, how many times their peaks the loads that jump count as. It is required if any bus is above its `allowed_ratio`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub jump_factor: Option<f64>,
    /// The greatest ratio of a load to its peak that the factor allows for, if the lines have shown that to be more than the factor itself.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub jump_ratio: Option<f64>,
    /// The loads and devices. Every device needs a row, and so does every bus that had a load in the last forecast.
    pub rows: Vec<Row>,
    /// Bounds and targets for the real power that arrives at buses.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub flow_limits: Vec<FlowRow>,
    /// If it was read from CSV, the columns that were passed over.
    #[serde(skip)]
    pub unread_columns: Vec<String>,
    /// If the rows were read from CSV, the number that an editor shows for each.
    #[serde(skip)]
    pub row_numbers: Vec<u64>,
}

fn text_or_integer<'de, D: Deserializer<'de>>(json: D) -> Result<Option<String>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "it is neither a string nor an integer")]
    enum Token {
        Text(String),
        Integer(u64),
    }
    Ok(Option::deserialize(json)?.map(|token| match token {
        Token::Text(text) => text,
        Token::Integer(number) => number.to_string(),
    }))
}

impl Submission {
    /// The size of the largest body that a node with these buses reads.
    pub fn bytes_max<'a>(buses: impl IntoIterator<Item = &'a RowsWanted>) -> usize {
        let rows =
            |bus: &RowsWanted| 1 + bus.devices.len() + bus.phases.as_ref().map_or(0, |_| ROWS_OF_PHASES);
        (buses.into_iter().map(rows).sum::<usize>() + 64) * BYTES_PER_ROW_MAX
    }

    /// Reads a JSON body.
    pub fn from_json(body: &[u8]) -> Result<Self, BadForecast> {
        let mut json = serde_json::Deserializer::from_slice(body);
        let parsed =
            serde_path_to_error::deserialize(&mut json).map_err(|bad| BadForecast(anyhow!("{bad}")))?;
        json.end().map(|()| parsed).map_err(|bad| BadForecast(bad.into()))
    }

    /// What to tell the user, if it had columns that were not read.
    pub fn columns_note(&self) -> Option<String> {
        feederwide_table::forecast::note_on(&self.unread_columns)
    }

    /// It is a real forecast if it has prices.
    pub fn kind(&self) -> ForecastKind {
        let has_prices = self.energy_price.or(self.loss_price).is_some();
        if has_prices { ForecastKind::Real } else { ForecastKind::Provisional }
    }

    /// The further price of losses that its session is solved with, if it has prices.
    pub fn loss_price_used(&self) -> Option<f64> {
        Some(feederwide_model::loss_price_used(self.energy_price?, self.loss_price?))
    }

    /// Leaves no real power to those of these `batteries` whose rows have no reading, since each may be full or empty. Returns them.
    pub fn idle_unread(&mut self, batteries: &BTreeSet<DeviceId>) -> Vec<DeviceId> {
        let idle = |row: &mut Row| {
            let device = row.device.filter(|device| row.soc.is_none() && batteries.contains(device))?;
            row.p_min_kw.zip(row.p_max_kw).filter(|(least, most)| least <= most)?;
            [row.p_min_kw, row.p_max_kw] = [Some(0.0); 2];
            row.capacity_kwh = None;
            Some(device)
        };
        self.rows.iter_mut().filter_map(idle).collect()
    }

    /// The buses that it has a load row for, be that with 0.
    pub fn buses_with_load_rows(&self) -> BTreeSet<BusId> {
        self.rows.iter().filter(|row| row.device.is_none()).map(|row| row.bus).collect()
    }

    /// The places that it has a load row for, be that with 0.
    pub fn places_with_load_rows(&self) -> BTreeSet<LoadPlace> {
        self.rows.iter().filter(|row| row.device.is_none()).map(|row| (row.bus, row.connection)).collect()
    }

    /// The buses at which it lacks the row of a place that is known to be `loaded`. Rows that all have 0 empty their whole bus.
    pub fn buses_with_lost_loads(&self, loaded: &BTreeSet<LoadPlace>) -> BTreeSet<BusId> {
        let consuming = self.rows.iter().filter(|row| row.has_load()).map(|row| row.bus).collect();
        let (emptied, named) = (&self.buses_with_load_rows() - &consuming, self.places_with_load_rows());
        loaded.difference(&named).map(|place| place.0).filter(|bus| !emptied.contains(bus)).collect()
    }

    /// Refuses it if there is any such bus.
    pub fn check_loads(&self, loaded: &BTreeSet<LoadPlace>) -> Result<(), BadForecast> {
        let lost = self.buses_with_lost_loads(loaded);
        let Some(bus) = lost.first() else { return Ok(()) };
        Err(BadForecast(anyhow!(
            "it has lost its loads at {} of {} buses, such as bus {bus}. If that is meant, give them rows with 0",
            lost.len(),
            BTreeSet::from_iter(loaded.iter().map(|place| place.0)).len()
        )))
    }

    /// Refuses a bus's `share` if its loads could jump further than the limits of the session would allow for, or if it
    /// has a tap that the node reads itself.
    fn check_share(&self, site: &Site, share: &Forecast) -> Result<()> {
        if let Some(wiring) = &site.wiring {
            let checked = share.phase_loads.iter().try_for_each(|part| wiring.check_tap(part));
            checked.map_err(|why| anyhow!("bus {} {why}", site.bus))?;
        }
        site.check_jump_factor(self.jump_factor).map_err(anyhow::Error::msg)?;
        let own = site.peaks().map(|peaks| (peaks, &share.phase_loads[..]));
        let Some(ratio) = Peaks::sure_factor(own.into_iter()) else { return Ok(()) };
        let fault = match self.jump_factor {
            None => "missing",
            Some(factor) if self.jump_ratio.unwrap_or(factor) + RATIO_ROUNDING < ratio => "too small",
            Some(_) => return Ok(()),
        };
        bail!(
            "jump_factor is {fault}, and a load of bus {} is {ratio:.3} times its peak in jump_of_kva, for which the limits do not \
             allow: give every node the greatest such ratio of any bus, or let `publish` do that",
            site.bus
        )
    }

    /// Each chosen bus's share, if this was sent as a forecast of that `kind`. One bad row refuses them all.
    pub fn records(
        &self,
        kind: ForecastKind,
        sites: &[Site],
    ) -> Result<Vec<(BusId, ForecastRecord)>, BadForecast> {
        let issued = self.check_heading(kind).map_err(BadForecast)?;
        if kind == ForecastKind::Real && self.trees.is_empty() {
            let problem =
                anyhow!("trees is missing: give the numbers in the file `trees` beside the bundles");
            return Err(BadForecast(problem));
        }
        let wanted = Vec::from_iter(sites.iter().map(RowsWanted::of));
        let mut forecasts = self.forecasts(&wanted, &BTreeSet::new()).map_err(BadForecast)?;
        let edition = self.hashed_edition().map_err(BadForecast)?;
        let record = |site: &Site| {
            let forecast = forecasts.remove(&site.bus)?;
            let record = ForecastRecord::new(site, kind, issued, self.trees.clone(), forecast);
            Some((site.bus, ForecastRecord { edition, is_first: self.is_first, ..record }))
        };
        Ok(sites.iter().filter_map(record).collect())
    }

    /// The rows of a JSON body count from 1.
    fn row_name(&self, index: usize) -> String {
        format!("row {}", self.row_numbers.get(index).copied().unwrap_or(index as u64 + 1))
    }

    /// Refuses what a node with these buses would refuse, apart from missing `trees`, the `jump_factor` and the rows of `ignored` buses.
    /// Returns each bus's share.
    pub fn check(
        &self,
        buses: &[RowsWanted],
        ignored: &BTreeSet<BusId>,
    ) -> Result<BTreeMap<BusId, Forecast>, BadForecast> {
        self.check_heading(self.kind()).map_err(BadForecast)?;
        self.forecasts(buses, ignored).map_err(BadForecast)
    }

    fn forecasts(
        &self,
        buses: &[RowsWanted],
        ignored: &BTreeSet<BusId>,
    ) -> Result<BTreeMap<BusId, Forecast>> {
        let mut drafts = self.drafts(buses)?;
        for (index, row) in self.rows.iter().enumerate().filter(|(_, row)| !ignored.contains(&row.bus)) {
            let draft = drafts.get_mut(&row.bus);
            let draft =
                draft.with_context(|| format!("bus {} is not on this node, or not in `buses`", row.bus));
            draft.and_then(|draft| draft.add(row, self.kind())).with_context(|| self.row_name(index))?;
        }
        for row in self.flow_limits.iter().filter(|row| !ignored.contains(&row.bus)) {
            let draft = drafts.get_mut(&row.bus).context("it is not on this node, or not in `buses`");
            draft
                .and_then(|draft| {
                    draft
                        .flow_limit
                        .get_or_insert_default()
                        .add_cells(row.cells_kw())
                        .map_err(anyhow::Error::msg)
                })
                .with_context(|| format!("the limit at bus {}", row.bus))?;
        }
        drafts.into_iter().map(|(bus, draft)| Ok((bus, draft.finish(self)?))).collect()
    }

    /// Returns when it was issued. Without that, nodes that have all lost their disks could commit an old session again.
    fn check_heading(&self, kind: ForecastKind) -> Result<UnixTime> {
        ensure!(self.session != Session(0), "session is 0, and sessions count from 1");
        for (name, price) in [("energy_price", self.energy_price), ("loss_price", self.loss_price)] {
            match kind {
                ForecastKind::Real => _ = within(name, price, Forecast::LARGEST)?,
                ForecastKind::Provisional => ensure!(price.is_none(), "a provisional forecast has no {name}"),
            }
        }
        match self.issued_unix_s {
            Some(issued) if (0.0..LATEST_UNIX_S).contains(&issued) => Ok(UnixTime::from_secs_f64(issued)),
            Some(issued) => bail!("issued_unix_s is {issued:e}, not a time in seconds since 1970"),
            None => bail!(
                "issued_unix_s is missing: give every node the time at which the forecast was first sent"
            ),
        }
    }

    fn drafts<'a>(&self, wanted: &'a [RowsWanted]) -> Result<BTreeMap<BusId, Draft<'a>>> {
        let mut all: BTreeMap<_, _> = wanted.iter().map(|wanted| (wanted.bus, Draft::new(wanted))).collect();
        let Some(buses) = &self.buses else { return Ok(all) };
        let unknown = |bus| format!("buses: {bus} is repeated or not on this node");
        buses.iter().map(|bus| all.remove_entry(bus).with_context(|| unknown(bus))).collect()
    }
}
