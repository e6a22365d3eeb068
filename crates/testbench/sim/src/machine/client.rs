//! What the client knows of one bus at one machine.

use super::faults::meant;
use feederwide_controller::{ForecastKind, ForecastRecord, Forecasts, LONGEST_LEAD};
use feederwide_faults::DiskDamage;
use feederwide_model::{SessionId, UnixTime};
use std::collections::BTreeSet;

/// After a restart it offers a forecast again only if that was never confirmed, or the disk is damaged.
#[derive(Default)]
pub(super) struct Client {
    newest: Forecasts,
    /// The real ones so far. A repeat is no news, although a false time of issue may make it look the newest.
    sent: BTreeSet<SessionId>,
    /// Those that the host has taken, each with how many of its writes must be durable before it answers.
    taken: Vec<(ForecastRecord, u64)>,
    confirmed: Vec<ForecastRecord>,
}

impl Client {
    pub fn on_sent(&mut self, record: &ForecastRecord, time: UnixTime) {
        if record.kind == ForecastKind::Real && !self.sent.insert(record.session()) {
            return;
        }
        // One from the future must not hide a later one, even if either has been held up.
        let is_overtaken = |real: &ForecastRecord| {
            real.kind == ForecastKind::Real
                && real.issued - time > LONGEST_LEAD
                && self.sent.iter().any(|other| meant(other.number()) > meant(real.forecast.session))
        };
        if is_overtaken(record) {
            return;
        }
        for void in
            Vec::from_iter(self.newest.iter().filter(|kept| is_overtaken(kept)).map(ForecastRecord::session))
        {
            self.newest.drop_void(void, record.session());
        }
        self.newest.keep(record.clone(), time);
        self.confirmed.retain(|confirmed| self.newest.iter().any(|kept| kept == confirmed));
    }

    pub fn on_taken(&mut self, record: ForecastRecord, writes: u64) {
        self.taken.push((record, writes));
    }

    /// This many of the host's writes are durable.
    pub fn on_synced(&mut self, synced: u64) {
        self.confirmed
            .extend(self.taken.extract_if(.., |(_, writes)| *writes <= synced).map(|(record, _)| record));
    }

    pub fn on_crash(&mut self, disk: DiskDamage) {
        self.taken.clear();
        if !matches!(disk, DiskDamage::Intact | DiskDamage::PowerLoss) {
            self.confirmed.clear();
        }
    }

    /// A forecast that was confirmed, and that neither these `held` ones nor a later one among them stands for.
    pub fn lost(&self, held: &Forecasts) -> Option<&ForecastRecord> {
        self.confirmed.iter().find(|record| {
            !held.iter().any(|kept| kept.kind == record.kind && kept.session() >= record.session())
        })
    }

    pub fn unconfirmed(&self) -> impl Iterator<Item = &ForecastRecord> {
        self.newest.iter().filter(|record| !self.confirmed.contains(record))
    }
}
