//! The way from a client's forecast to the controllers, whether it came over HTTP or from the broker.

use super::{BadForecast, Row, RowsWanted, Submission};
use crate::engine::Handle;
use crate::{FailoverPlan, Part};
use feederwide_controller::{ForecastError, ForecastKind};
use feederwide_model::{BusId, DeviceId, HostId, Site};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Mutex;

/// So many real forecasts are recognised if they come again after a newer one.
const REMEMBERED_MAX: usize = 128;

/// Why a forecast was not taken by all of its buses.
#[derive(Debug, thiserror::Error)]
pub(crate) enum NotTaken {
    #[error(transparent)]
    Bad(#[from] BadForecast),
    #[error("bus {bus}: {refusal} ({refused} of {buses} buses refused)")]
    Refused { bus: BusId, refusal: ForecastError, refused: usize, buses: usize },
    /// A repeat, from a client that has missed the answer. The session may well have been applied.
    #[error("this forecast was taken when it first came, and a newer one has come since")]
    Superseded,
    /// The same is possible here: the node may have restarted, or have taken it after all without an answer.
    #[error("bus {0}: {1}, and the node cannot tell whether it took an earlier copy")]
    Late(BusId, ForecastError),
    /// No refusal, since that bus may still take it.
    #[error("bus {0}: {1}")]
    Undecided(BusId, ForecastError),
}

impl NotTaken {
    /// What is known of an earlier copy, if this one came after a newer forecast.
    pub fn earlier_copy(&self) -> Option<EarlierCopy> {
        match self {
            Self::Superseded => Some(EarlierCopy::Taken),
            Self::Late(..) => Some(EarlierCopy::Unknown),
            _ => None,
        }
    }
}

/// What a node knows of an earlier copy of a forecast that has come after a newer one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EarlierCopy {
    /// It took exactly this forecast, and saved it.
    Taken,
    /// It may have.
    Unknown,
}

pub(crate) struct Intake {
    pub engine: Handle,
    sites: Vec<Site>,
    batteries: BTreeSet<DeviceId>,
    /// The shard of each bus that the node only stands by for.
    standby_shards: BTreeMap<BusId, HostId>,
    /// The hashes of the last real forecasts that all their buses took, newest first.
    taken: Mutex<VecDeque<blake3::Hash>>,
}

impl Intake {
    pub fn new(part: &Part, engine: Handle) -> Self {
        let of_others = |plan: &FailoverPlan| {
            plan.shard_of().into_iter().filter(|&(_, home)| home != plan.host).collect()
        };
        let standby_shards = part.failover.as_ref().map(of_others).unwrap_or_default();
        let (sites, batteries) = (part.sites.clone(), part.batteries.clone());
        Self { engine, sites, batteries, standby_shards, taken: Mutex::default() }
    }

    /// The size of the largest forecast that is read.
    pub fn bytes_max(&self) -> usize {
        Submission::bytes_max(&Vec::from_iter(self.sites.iter().map(RowsWanted::of)))
    }

    /// Gives each bus its share. Returns how many buses there were, once all have saved it.
    pub async fn take(&self, submission: Submission, kind: ForecastKind) -> Result<usize, NotTaken> {
        let (taken, saved) = self.give(submission, kind).await?;
        saved.await;
        taken
    }

    /// The same in two stages: the buses' answer, and the wait for the disk, after which it may be told.
    pub async fn give(
        &self,
        mut submission: Submission,
        kind: ForecastKind,
    ) -> Result<(Result<usize, NotTaken>, impl Future + use<>), NotTaken> {
        submission.buses.get_or_insert_with(|| self.default_buses(&submission.rows));
        let unread = submission.idle_unread(&self.batteries);
        let records = submission.records(kind, &self.sites)?;
        let shares = BTreeMap::from_iter(records.iter().map(|(bus, record)| (*bus, &record.forecast)));
        if let Some(why) =
            self.sites.iter().find_map(|site| submission.check_jumps(site, shares.get(&site.bus)?).err())
        {
            self.engine.ask(move |engine| engine.note_refused(&records)).await;
            return Err(BadForecast(why).into());
        }
        if let Some(first) = unread.first() {
            let (session, count) = (submission.session.0, unread.len());
            tracing::warn!(session, count, %first, "batteries get no real power for want of a soc");
        }
        let buses = records.len();
        let (refusals, saved) = self.engine.ask(|engine| engine.take_forecasts(records)).await;
        Ok((self.answer(&submission, refusals, buses), saved))
    }

    /// What to tell the client, given the `refusals` of so many `buses`.
    fn answer(
        &self,
        submission: &Submission,
        refusals: Vec<(BusId, ForecastError)>,
        buses: usize,
    ) -> Result<usize, NotTaken> {
        if let Some((bus, why)) = refusals.iter().find(|(_, why)| why.awaits_clocks()) {
            return Err(NotTaken::Undecided(*bus, why.clone()));
        }
        let hash = blake3::hash(&serde_json::to_vec(submission).expect("plain data always serialises"));
        let mut taken = self.taken.lock().expect("a panic ends the process");
        let (was_taken, refused) = (taken.contains(&hash), refusals.len());
        let Some((bus, refusal)) = refusals.into_iter().next() else {
            if submission.kind() == ForecastKind::Real && !was_taken {
                taken.push_front(hash);
                taken.truncate(REMEMBERED_MAX);
            }
            return Ok(buses);
        };
        Err(match refusal {
            ForecastError::Stale { .. } | ForecastError::Conflicting(_) if was_taken => NotTaken::Superseded,
            ForecastError::Stale { .. } => NotTaken::Late(bus, refusal),
            _ => NotTaken::Refused { bus, refusal, refused, buses },
        })
    }

    /// The buses that a forecast is for if it lists none: the node's own, and each shard that it stands by for and has
    /// a row of. A shard without rows is left alone, or a client that knows nothing of standbys would erase its loads.
    fn default_buses(&self, rows: &[Row]) -> Vec<BusId> {
        let named: BTreeSet<_> = rows.iter().filter_map(|row| self.standby_shards.get(&row.bus)).collect();
        let is_meant = |bus: &BusId| self.standby_shards.get(bus).is_none_or(|shard| named.contains(shard));
        self.sites.iter().map(|site| site.bus).filter(is_meant).collect()
    }
}
