//! Reading the bundles of earlier releases. A node never writes its bundle, so the release before can still run it.
//!
//! | version | differs from the next in that |
//! | --- | --- |
//! | 2 | its fleet has the number 0, its trees' fingerprints leave out the shards, hosts without standbys have no keys of their own, and the history's `file` starts at the bundle |
//! | 3 | `sites.json` has fields that nothing reads any more, and no `referrals` |

use super::{Bundle, BundleError, Keyring, Part, files};
use feederwide_model::{BusId, HostId, Site};
use std::collections::BTreeMap;
use std::path::Path;

/// The oldest version that this build reads.
pub const OLDEST_BUNDLE_VERSION: u32 = 2;

const RETIRED_FIELDS: [&str; 2] = ["earlier_caps", "earlier_bands"];

/// Whether a bundle whose `node.toml` has this version names every referral but those of 1.
pub fn implies_referrals(version: u32) -> bool {
    version > 3
}

/// Reads a `sites.json` of any version.
pub(super) fn read_part(path: &Path) -> Result<Part, BundleError> {
    files::read_json(path).or_else(|error| {
        let mut fields: serde_json::Map<_, _> = files::read_json(path)?;
        let retired = RETIRED_FIELDS.iter().filter_map(|&name| fields.remove(name)).count();
        if retired == 0 {
            return Err(error);
        }
        serde_json::from_value(fields.into()).map_err(|error| BundleError::new(path, error))
    })
}

/// The keys of a bundle that has no file of them: with each adjacent host, those of the lowest link to it.
pub(super) fn host_keys(part: &Part, links: &Keyring<BusId>) -> Keyring<HostId> {
    let Some(plan) = part.failover.as_ref().filter(|plan| part.fleet == 0 && !plan.has_standbys()) else {
        return Keyring::new();
    };
    let mut ends = Vec::from_iter(
        links.iter().flat_map(|(own, links)| links.iter().map(move |(other, keys)| (own, other, keys))),
    );
    ends.sort_by_key(|&(own, other, _)| (own.min(other), own.max(other)));
    let mut shared = BTreeMap::new();
    for (_, other, keys) in ends {
        for &host in plan.candidates.get(other).into_iter().flatten() {
            shared.entry(host).or_insert(*keys);
        }
    }
    Keyring::from([(plan.host, shared)])
}

impl Part {
    /// One of its sites, as its controller is given it. One that bundle 2 had keeps its fingerprint until it is altered.
    pub fn with_identity(&self, site: &Site) -> Site {
        Site { omits_shard: self.fleet == 0 && !self.revisions.contains_key(&site.bus), ..site.clone() }
    }
}

impl Bundle {
    /// The case's voltage at a bus over the real one, unless the bundle is too old to say.
    pub(crate) fn referral(&self, bus: BusId) -> Option<f64> {
        self.part.referrals.get(&bus).copied().or(implies_referrals(self.config.version).then_some(1.0))
    }

    /// Where the `file` of its history starts.
    pub(super) fn history_base(&self) -> &Path {
        let has_file = self.config.history.as_ref().is_some_and(|history| history.file.is_some());
        if self.config.version == 2 && has_file { Path::new("") } else { &self.config.data_dir }
    }
}
