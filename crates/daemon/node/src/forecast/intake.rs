//! The way from a client's forecast to the controllers, whether it came over HTTP or from the broker.

use super::{BadForecast, Row, RowsWanted, Submission, edition};
use crate::engine::{Engine, Handle};
use crate::{FailoverPlan, Part};
use feederwide_controller::{ForecastError, ForecastKind, ForecastRecord};
use feederwide_model::{BusId, DeviceId, HostId, Site};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// So many real forecasts are recognised if they come again after a newer one.
const REMEMBERED_MAX: usize = 128;

/// An answer waits this long for buses that are catching up, as those of a new fleet are. With an empty disk that takes
/// over 3 s, and `publish` gives a post 5 s.
const LONGEST_HOLD: Duration = Duration::from_millis(4600);

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);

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

/// A forecast that the buses have been given, and whose client is yet to be answered.
pub(crate) struct Given {
    /// Of a real one.
    hash: Option<blake3::Hash>,
    records: Arc<[(BusId, ForecastRecord)]>,
    refusals: Vec<(BusId, ForecastError)>,
    saved: Pin<Box<dyn Future<Output = ()> + Send>>,
}

impl Given {
    /// Its refusal, if that is for being from the future.
    pub fn refusal_as_early(&self) -> Option<NotTaken> {
        refusal_of(&self.refusals, self.records.len(), false)
            .filter(|why| matches!(why, NotTaken::Refused { refusal: ForecastError::FromTheFuture(_), .. }))
    }
}

/// What to tell the client, given the `refusals` of so many `buses`, and whether the same forecast `was_taken` before.
fn refusal_of(refusals: &[(BusId, ForecastError)], buses: usize, was_taken: bool) -> Option<NotTaken> {
    let is_undecided = |why: &ForecastError| why.awaits_clocks() || *why == ForecastError::CatchingUp;
    let (bus, refusal) = refusals.iter().find(|(_, why)| is_undecided(why)).or(refusals.first())?.clone();
    Some(match refusal {
        _ if is_undecided(&refusal) => NotTaken::Undecided(bus, refusal),
        ForecastError::Stale { .. } | ForecastError::Conflicting(_) if was_taken => NotTaken::Superseded,
        ForecastError::Stale { .. } => NotTaken::Late(bus, refusal),
        _ => NotTaken::Refused { bus, refusal, refused: refusals.len(), buses },
    })
}

pub(crate) struct Intake {
    pub engine: Handle,
    sites: Vec<Site>,
    batteries: BTreeSet<DeviceId>,
    /// As in the [`Part`].
    loaded: BTreeSet<BusId>,
    /// The shard of each bus that the node only stands by for.
    standby_shards: BTreeMap<BusId, HostId>,
    /// Whether no other host has, or can have, any bus of its trees.
    is_alone: bool,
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
        Self {
            engine,
            sites,
            batteries,
            loaded: part.loaded.clone().unwrap_or_default(),
            standby_shards,
            is_alone: part.failover.is_none(),
            taken: Mutex::default(),
        }
    }

    /// The size of the largest forecast that is read.
    pub fn bytes_max(&self) -> usize {
        Submission::bytes_max(&Vec::from_iter(self.sites.iter().map(RowsWanted::of)))
    }

    /// Gives each bus its share. Returns how many buses there were, once all have saved it.
    pub async fn take(&self, submission: Submission, kind: ForecastKind) -> Result<usize, NotTaken> {
        self.answer(self.give(submission, kind).await?).await
    }

    /// The first stage of that, which waits for nothing but the event loop.
    pub async fn give(&self, mut submission: Submission, kind: ForecastKind) -> Result<Given, NotTaken> {
        submission.buses.get_or_insert_with(|| self.default_buses(&submission.rows));
        let unread = submission.idle_unread(&self.batteries);
        let mut records = submission.records(kind, &self.sites)?;
        if kind == ForecastKind::Real && submission.edition.is_none() && !self.is_alone {
            edition::derive(&mut records, &self.sites).map_err(BadForecast)?;
        }
        let shares = BTreeMap::from_iter(records.iter().map(|(bus, record)| (*bus, &record.forecast)));
        if let Some(why) =
            self.sites.iter().find_map(|site| submission.check_share(site, shares.get(&site.bus)?).err())
        {
            self.engine.ask(move |engine| engine.note_refused(&records)).await;
            return Err(BadForecast(why).into());
        }
        if let Some(first) = unread.first() {
            let (session, count) = (submission.session.0, unread.len());
            tracing::warn!(session, count, %first, "batteries get no real power for want of a soc");
        }
        let json = serde_json::to_vec(&submission).expect("plain data always serialises");
        let (hash, kept) =
            ((kind == ForecastKind::Real).then(|| blake3::hash(&json)), Arc::from(&records[..]));
        let unnamed = &self.loaded - &submission.buses_with_load_rows();
        let take = move |engine: &mut Engine| {
            submission
                .check_loads(&engine.loaded_before(&records, &unnamed))
                .map(|()| engine.take_forecasts(records))
        };
        let (refusals, saved) = self.engine.ask(take).await?;
        Ok(Given { hash, records: kept, refusals, saved: Box::pin(async { _ = saved.await }) })
    }

    /// The second stage, which waits for buses that are catching up, and for the disk.
    pub async fn answer(
        &self,
        Given { hash, records, mut refusals, saved }: Given,
    ) -> Result<usize, NotTaken> {
        if refusals.is_empty() {
            refusals = self.unconfirmed(&records).await;
        }
        let refusal = {
            let mut taken = self.taken.lock().expect("a panic ends the process");
            let was_taken = hash.is_some_and(|hash| taken.contains(&hash));
            if let Some(hash) = hash.filter(|_| refusals.is_empty() && !was_taken) {
                taken.push_front(hash);
                taken.truncate(REMEMBERED_MAX);
            }
            refusal_of(&refusals, records.len(), was_taken)
        };
        saved.await;
        refusal.map_or(Ok(records.len()), Err)
    }

    /// The buses that cannot confirm their shares, once they have had some time to catch up.
    async fn unconfirmed(&self, records: &Arc<[(BusId, ForecastRecord)]>) -> Vec<(BusId, ForecastError)> {
        let until = Instant::now() + LONGEST_HOLD;
        loop {
            let refusals = self.engine.unconfirmed(Arc::clone(records)).await;
            if until <= Instant::now() || refusals.iter().all(|(_, why)| *why != ForecastError::CatchingUp) {
                return refusals;
            }
            sleep(ASK_AGAIN_AFTER).await;
        }
    }

    /// The buses that a forecast is for if it lists none: the node's own, and each shard that it stands by for and has
    /// a row of. A shard without rows is left alone, or a client that knows nothing of standbys would erase its loads.
    fn default_buses(&self, rows: &[Row]) -> Vec<BusId> {
        let named: BTreeSet<_> = rows.iter().filter_map(|row| self.standby_shards.get(&row.bus)).collect();
        let is_meant = |bus: &BusId| self.standby_shards.get(bus).is_none_or(|shard| named.contains(shard));
        self.sites.iter().map(|site| site.bus).filter(is_meant).collect()
    }
}
