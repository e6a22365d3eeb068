//! Changing a fleet that an earlier release has provisioned.

use crate::Division;
use crate::share::Shares;
use feederwide_model::{Fingerprint, Site};
use std::collections::BTreeMap;

impl Division<'_> {
    /// The same, with the fingerprints that the sites keep from the `old` shares if they are not altered.
    pub(crate) fn keeping_identities(self, old: &Shares) -> Self {
        let parts = old.values().map(|share| &share.part);
        let before = BTreeMap::from_iter(
            parts.flat_map(|part| part.sites.iter().map(move |site| (site.bus, (site, part)))),
        );
        let identified = |site: &Site| match before.get(&site.bus) {
            Some(&(former, part)) if former == site => part.with_identity(site),
            _ => site.clone(),
        };
        let sites = Vec::from_iter(self.case.sites().iter().map(identified));
        Self { trees: Fingerprint::of_hosted_trees(&sites, |bus| self.host_of[bus]), ..self }
    }
}
