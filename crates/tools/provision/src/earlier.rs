//! Changing a fleet that an earlier release has provisioned.

use crate::Division;
use crate::outline::Outlines;
use feederwide_grid::Tree;
use feederwide_model::{Fingerprint, Site};

impl Division<'_> {
    /// The same, with the fingerprints that the sites keep from the `old` shares if they are not altered.
    pub(crate) fn keeping_identities(self, old: &Outlines) -> Self {
        let is_earlier = old.values().any(|was| was.fleet == 0);
        if !is_earlier && self.dates.is_empty() {
            return self;
        }
        let revisions = self.site_revisions(old, self.next_revision(old));
        let identified =
            |site: Site| Site { omits_shard: is_earlier && !revisions.contains_key(&site.bus), ..site };
        let of_tree = |Tree { buses, .. }: &Tree| {
            let sites = Vec::from_iter(buses.clone().map(|bus| identified(self.site(bus))));
            Fingerprint::of_hosted_trees(&sites, |place| self.host_of[buses.start + place])
        };
        Self { trees: self.case.network().trees().iter().flat_map(of_tree).collect(), ..self }
    }
}
