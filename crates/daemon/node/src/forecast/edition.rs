//! What keeps the rows of two tables out of one commit.

use super::Submission;
use anyhow::{Context, Result, ensure};
use feederwide_controller::ForecastRecord;
use feederwide_model::{BusId, Edition, Site};
use std::collections::{BTreeMap, BTreeSet};

/// Enough for any digest in hexadecimal.
const EDITION_BYTES_MAX: usize = 128;

fn hashed(bytes: &[u8]) -> Edition {
    let hash = blake3::hash(bytes);
    Edition(u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index])))
}

impl Submission {
    /// Its edition as the controllers compare it.
    pub fn hashed_edition(&self) -> Result<Edition> {
        let Some(token) = &self.edition else { return Ok(Edition::default()) };
        let bytes = token.len();
        ensure!(
            (1..=EDITION_BYTES_MAX).contains(&bytes),
            "edition has {bytes} bytes, not 1 to {EDITION_BYTES_MAX}"
        );
        Ok(hashed(token.as_bytes()))
    }
}

/// Gives the `records` of a forecast without an edition the digest of their tree's rows. It is an error if they lack some of
/// those, since no host sees another's.
pub(super) fn derive(records: &mut [(BusId, ForecastRecord)], sites: &[Site]) -> Result<()> {
    let neighbours = BTreeMap::from_iter(sites.iter().map(|site| (site.bus, &site.neighbours)));
    let mut left = BTreeMap::from_iter(records.iter_mut().map(|(bus, record)| (*bus, record)));
    while let Some(&first) = left.keys().next() {
        let (mut tree, mut next) = (BTreeMap::new(), BTreeSet::from([first]));
        while let Some(bus) = next.pop_first() {
            let record = left.remove(&bus).context(
                "edition is missing, so these rows could be mixed with another table's at other nodes: give every node \
                 a digest of the whole table, or any token that changes whenever a row does",
            )?;
            tree.insert(bus, record);
            next.extend(neighbours[&bus].iter().filter(|other| !tree.contains_key(other)));
        }
        let rows = Vec::from_iter(tree.values().map(|record| &record.forecast));
        let edition = hashed(&serde_json::to_vec(&rows)?);
        tree.into_values().for_each(|record| record.edition = edition);
    }
    Ok(())
}
