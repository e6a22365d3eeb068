//! The way from a client's forecast to the controllers, whether it came over HTTP or from the broker.

use super::{BadForecast, Row, RowsWanted, Submission};
use crate::engine::Handle;
use crate::{FailoverPlan, Part};
use feederwide_controller::{ForecastError, ForecastKind};
use feederwide_model::{BusId, DeviceId, HostId, Site};
use std::collections::{BTreeMap, BTreeSet};

/// Why a forecast was not taken by all of its buses.
#[derive(Debug, thiserror::Error)]
pub(crate) enum NotTaken {
    #[error(transparent)]
    Bad(#[from] BadForecast),
    #[error("bus {bus}: {refusal} ({refused} of {buses} buses refused)")]
    Refused { bus: BusId, refusal: ForecastError, refused: usize, buses: usize },
    /// No refusal, since that bus may still take it.
    #[error("bus {0}: {1}")]
    Undecided(BusId, ForecastError),
}

pub(crate) struct Intake {
    pub engine: Handle,
    sites: Vec<Site>,
    batteries: BTreeSet<DeviceId>,
    /// The shard of each bus that the node only stands by for.
    standby_shards: BTreeMap<BusId, HostId>,
}

impl Intake {
    pub fn new(part: &Part, engine: Handle) -> Self {
        let of_others = |plan: &FailoverPlan| {
            plan.shard_of().into_iter().filter(|&(_, home)| home != plan.host).collect()
        };
        let standby_shards = part.failover.as_ref().map(of_others).unwrap_or_default();
        Self { engine, sites: part.sites.clone(), batteries: part.batteries.clone(), standby_shards }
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
        let taken = if let Some((bus, why)) = refusals.iter().find(|(_, why)| why.awaits_clocks()) {
            Err(NotTaken::Undecided(*bus, why.clone()))
        } else {
            let refused = refusals.len();
            let first = refusals.into_iter().next();
            first.map_or(Ok(buses), |(bus, refusal)| Err(NotTaken::Refused { bus, refusal, refused, buses }))
        };
        Ok((taken, saved))
    }

    /// The buses that a forecast is for if it lists none: the node's own, and each shard that it stands by for and has
    /// a row of. A shard without rows is left alone, or a client that knows nothing of standbys would erase its loads.
    fn default_buses(&self, rows: &[Row]) -> Vec<BusId> {
        let named: BTreeSet<_> = rows.iter().filter_map(|row| self.standby_shards.get(&row.bus)).collect();
        let is_meant = |bus: &BusId| self.standby_shards.get(bus).is_none_or(|shard| named.contains(shard));
        self.sites.iter().map(|site| site.bus).filter(is_meant).collect()
    }
}
