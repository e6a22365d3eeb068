//! The devices' history across hosts and takeovers. A host keeps a week of its own, and the service's archive keeps each
//! host's account of each hour for longer.

mod archive;
mod question;
#[cfg(test)]
mod tests;

pub(crate) use archive::losses;
pub use question::{Question, Totals};

use crate::Service;
use anyhow::{Context, Result, ensure};
use archive::Archive;
use feederwide_client::{HistoryAnswer, ask_all};
use feederwide_model::{BusId, DeviceId};
use feederwide_node::UNRECORDED;
use feederwide_provision::Renumberings;
use feederwide_publish::{Fleet, Route, now_unix_s};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// The step of the archive, which is that of most revenue meters.
pub const STEP_S: i64 = 900;

/// The archive, in the service's folder.
pub const ARCHIVE_FILE: &str = "archive.db";

const HOUR_S: i64 = 3600;
const DAY_S: i64 = 24 * HOUR_S;

/// So much is fetched at once, which bounds the memory.
const HOST_HOURS_MAX: usize = 2000;

/// And so much from one host, which must answer within seconds.
const DEVICE_HOURS_MAX: usize = 1500;

/// A row with the [`ACCOUNT_COLUMNS`](feederwide_node::ACCOUNT_COLUMNS).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Row {
    unix_s: i64,
    device: DeviceId,
    bus: u64,
    kind: String,
    why: String,
    seconds: Option<u32>,
    session: Option<u32>,
    available_kw: Option<f64>,
    told_kw: Option<f64>,
    p_kw: Option<f64>,
    curtailed_kwh: Option<f64>,
    highest_v_pu: Option<f64>,
}

impl Row {
    /// Under the number that its device has now, unless that has none.
    fn renumbered(&self, renumberings: &Renumberings) -> Option<Self> {
        let device = renumberings.present(self.device, BusId(self.bus), self.unix_s)?;
        Some(Self { device, ..self.clone() })
    }
}

/// What one host answers.
struct Account {
    rows: Vec<Row>,
    /// By the clock that has stamped them.
    now_s: i64,
    /// It has dropped its samples from before this time.
    dropped_until_s: i64,
    /// It has lost any that it had before this time.
    begun_s: i64,
}

/// All hosts of the fleet, be they switched out.
trait Hosts {
    /// Each one's name, and the devices that it can drive.
    fn list(&self) -> Vec<(&str, BTreeSet<DeviceId>)>;

    /// Those of the one at this `place`, each with its bus and kind.
    fn devices_at(&self, place: usize) -> Vec<(DeviceId, u64, &'static str)>;

    /// The accounts of those at these `places`, for one `device` or all.
    fn fetch(
        &self,
        places: &[usize],
        span: &Range<i64>,
        step_s: i64,
        device: Option<DeviceId>,
    ) -> Result<Vec<Result<Account>>>;

    /// The time at this end.
    fn now_s(&self) -> i64;

    fn renumberings(&self) -> &Renumberings;

    /// Rows that stand for what the one at this `place` has lost of a `span`.
    fn unrecorded(&self, place: usize, span: Range<i64>, step_s: i64) -> Vec<Row> {
        let devices = self.devices_at(place);
        let mark = |unix_s, &(device, bus, kind): &(DeviceId, u64, &str)| Row {
            unix_s,
            device,
            bus,
            kind: kind.to_owned(),
            why: UNRECORDED.to_owned(),
            seconds: Some(0),
            ..Row::default()
        };
        let steps = span.step_by(step_s as usize);
        steps.flat_map(|unix_s| devices.iter().map(move |device| mark(unix_s, device))).collect()
    }

    /// How long a span to fetch at once from so many of them.
    fn window_s(&self, hosts: usize) -> i64 {
        let devices = self.list().iter().map(|(_, own)| own.len()).fold(1, usize::max);
        HOUR_S * (HOST_HOURS_MAX / hosts.max(1)).min(DEVICE_HOURS_MAX / devices).clamp(1, 24) as i64
    }
}

impl Hosts for (&Fleet, &Route) {
    fn list(&self) -> Vec<(&str, BTreeSet<DeviceId>)> {
        self.0.names().zip(self.0.devices()).collect()
    }

    fn devices_at(&self, place: usize) -> Vec<(DeviceId, u64, &'static str)> {
        let buses = self.0.buses_by_host().nth(place);
        let own = self.0.placed_devices().filter(|(bus, _)| buses.is_some_and(|buses| buses.contains(bus)));
        own.map(|(bus, device)| (device, bus.0, self.0.kind_of(device).into())).collect()
    }

    fn fetch(
        &self,
        places: &[usize],
        span: &Range<i64>,
        step_s: i64,
        device: Option<DeviceId>,
    ) -> Result<Vec<Result<Account>>> {
        let clients = places.iter().map(|&place| self.1.clients[place].clone());
        let answers = ask_all(clients, |client| client.account(span.clone(), step_s, device))?;
        let read = |HistoryAnswer { csv, date, dropped_until_s, begun_s }| {
            let rows = rows_of(csv.as_bytes())?.into_iter().filter(|row| span.contains(&row.unix_s));
            Ok(Account {
                rows: rows.collect(),
                now_s: date
                    .context("its answer has no date")?
                    .duration_since(std::time::UNIX_EPOCH)?
                    .as_secs()
                    .try_into()?,
                dropped_until_s,
                begun_s,
            })
        };
        Ok(answers.into_iter().map(|answer| answer.and_then(read)).collect())
    }

    fn now_s(&self) -> i64 {
        now_unix_s() as i64
    }

    fn renumberings(&self) -> &Renumberings {
        &self.0.renumberings
    }
}

/// Its words end up in spreadsheets, so a host gets no formula in.
fn rows_of(csv: &[u8]) -> Result<Vec<Row>> {
    let rows: Vec<Row> = csv::Reader::from_reader(csv).deserialize().collect::<Result<_, _>>()?;
    let mut letters = rows.iter().flat_map(|row| row.kind.bytes().chain(row.why.bytes()));
    ensure!(
        letters.all(|letter| letter.is_ascii_lowercase() || letter == b'_'),
        "its account has strange words"
    );
    drop(letters);
    Ok(rows)
}

fn hour_of(unix_s: i64) -> i64 {
    unix_s / HOUR_S * HOUR_S
}

/// Joins accounts that one host has given of the same time. Of two versions of a row, the one for more time stays.
fn merged(rows: impl IntoIterator<Item = Row>) -> Vec<Row> {
    let mut all = BTreeMap::<_, Row>::new();
    for row in rows {
        let kept = all.entry((row.unix_s, row.device, row.why.clone())).or_insert_with(|| row.clone());
        if row.seconds > kept.seconds {
            *kept = row;
        }
    }
    all.into_values().collect()
}

/// Adds the next hours that each host has not given yet, and drops those that are too old.
pub(crate) fn archive(Service { settings, ledger, .. }: &Service) -> Result<()> {
    if settings.keep_days == 0 {
        return Ok(());
    }
    let ((fleet, route), archive) = ((settings.whole_fleet)()?, Archive::open(&settings.memory)?);
    archive.drop_old(now_unix_s() as i64, settings.keep_days)?;
    archive.follow(&fleet.renumberings)?;
    archive.note_own_limits(&ledger.newest()?.forecast)?;
    archive.extend(&(&fleet, &route))
}
