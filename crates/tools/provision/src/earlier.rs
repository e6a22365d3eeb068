//! Changing a fleet that an earlier release has provisioned.

use crate::Division;
use crate::share::{Shares, site_revisions};
use feederwide_model::{Fingerprint, Site};
use std::borrow::Cow;

impl Division<'_> {
    /// The same, with the fingerprints that the sites keep from the `old` shares if they are not altered.
    pub(crate) fn keeping_identities(self, old: &Shares) -> Self {
        let is_earlier = old.values().any(|share| share.part.fleet == 0);
        if !is_earlier && matches!(self.sites, Cow::Borrowed(_)) {
            return self;
        }
        let revisions = site_revisions(old, &self.sites, self.next_revision(old));
        let identified = |site: &Site| Site {
            omits_shard: is_earlier && !revisions.contains_key(&site.bus),
            ..site.clone()
        };
        let sites = Vec::from_iter(self.sites.iter().map(identified));
        Self { trees: Fingerprint::of_hosted_trees(&sites, |bus| self.host_of[bus]), ..self }
    }
}
