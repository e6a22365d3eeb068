//! `usage.csv`: what each real node's process had used, at some moments of each session.

use crate::files::{Format, read_optional, start};
use feederwide_grid::InputError;
use feederwide_model::HostId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io::{self, Write};
use std::path::Path;

pub(crate) const USAGE: Format<7> =
    ("usage.csv", ["time_s", "machine", "user_s", "system_s", "queued_s", "disk_s", "syncs"]);

/// What a process has used since its start, or in some span of time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    /// Processor time in its own code.
    pub user_s: f64,
    /// Processor time in the kernel, which includes sending.
    pub system_s: f64,
    /// The time for which its event loop was ready to run, and had no core.
    pub queued_s: f64,
    /// The time in which its store was writing and syncing.
    pub disk_s: f64,
    /// The transactions of that.
    pub syncs: f64,
}

impl Usage {
    pub(super) fn busy_s(&self) -> f64 {
        self.user_s + self.system_s + self.queued_s + self.disk_s
    }

    /// This, and so many `times` the `other`.
    fn plus(self, times: f64, other: Self) -> Self {
        Self {
            user_s: self.user_s + times * other.user_s,
            system_s: self.system_s + times * other.system_s,
            queued_s: self.queued_s + times * other.queued_s,
            disk_s: self.disk_s + times * other.disk_s,
            syncs: self.syncs + times * other.syncs,
        }
    }
}

/// Adds these samples, in order of time, to the record in a folder.
pub fn write_usage(folder: &Path, samples: impl Iterator<Item = (f64, HostId, Usage)>) -> io::Result<()> {
    let mut file = start(folder, USAGE.0, &USAGE.1)?;
    for (time_s, host, Usage { user_s, system_s, queued_s, disk_s, syncs }) in samples {
        writeln!(file, "{time_s:.4},{host},{user_s:.3},{system_s:.3},{queued_s:.4},{disk_s:.4},{syncs}")?;
    }
    file.flush()
}

/// Each host's samples, in order of time.
pub(super) struct Usages(BTreeMap<HostId, Vec<(f64, Usage)>>);

impl Usages {
    pub fn read(folder: &Path) -> Result<Self, InputError> {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        read_optional(folder, USAGE, |[time, machine, user, system, queued, disk, syncs]| {
            let usage = Usage {
                user_s: user.non_negative()?,
                system_s: system.non_negative()?,
                queued_s: queued.non_negative()?,
                disk_s: disk.non_negative()?,
                syncs: syncs.non_negative()?,
            };
            all.entry(HostId(machine.integer()?)).or_default().push((time.number()?, usage));
            Ok(())
        })?;
        all.values_mut().for_each(|own| own.sort_by(|a: &(f64, _), b| a.0.total_cmp(&b.0)));
        Ok(Self(all))
    }

    /// What `host` used in this time, if it has a sample of that. Between two samples it is taken to have worked evenly.
    pub fn of(&self, host: HostId, from_s: f64, until_s: f64) -> Option<Usage> {
        let all = self.0.get(&host)?;
        let [first, end] = [from_s, until_s].map(|time_s| all.partition_point(|&(at_s, _)| at_s < time_s));
        let near = all.get(first.saturating_sub(1)..(end + 1).min(all.len())).filter(|_| first < end)?;
        let parts = near.array_windows().filter_map(|&[(begin_s, before), (end_s, after)]| {
            let (grown, within_s) = (after.plus(-1.0, before), end_s.min(until_s) - begin_s.max(from_s));
            // A new process counts from nothing.
            (within_s > 0.0 && grown.busy_s() >= 0.0).then_some((within_s / (end_s - begin_s), grown))
        });
        Some(parts.fold(Usage::default(), |sum, (share, grown)| sum.plus(share, grown)))
    }

    /// The same, on average over the hosts that count.
    pub fn mean(&self, counts: impl Fn(HostId) -> bool, from_s: f64, span_s: f64) -> Option<Usage> {
        let hosts = self.0.keys().filter(|&&host| counts(host));
        let all = Vec::from_iter(hosts.filter_map(|&host| self.of(host, from_s, from_s + span_s)));
        let add = |sum: Usage, &own| sum.plus(1.0 / all.len() as f64, own);
        (!all.is_empty()).then(|| all.iter().fold(Usage::default(), add))
    }
}
