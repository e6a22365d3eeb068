//! Which trees a page shows bus by bus. The others have only their sessions' totals, so that a page stays small.

use super::Error;
use crate::{Served, Verdict};
use feederwide_grid::Case;
use feederwide_model::BusId;
use std::collections::BTreeSet;

/// A page takes about 130 bytes for each bus, and 10 more for each session.
const MOST_BUSES: usize = 20_000;

/// The places in the network of the trees with these `sources`, in order.
pub fn named(case: &Case, sources: &[BusId]) -> Result<Vec<usize>, Error> {
    let place = |&source: &BusId| {
        let found = case.network().trees().iter().position(|tree| tree.source == source);
        found.ok_or(Error::NoSuchTree(source))
    };
    Ok(sources.iter().map(place).collect::<Result<BTreeSet<_>, _>>()?.into_iter().collect())
}

/// Likewise of as many as fit, and at least one. Those with a broken promise come first, and then the worst served.
pub fn most_troubled(case: &Case, verdict: &Verdict) -> Vec<usize> {
    let (trees, served) = (case.network().trees(), Served::by_tree(&verdict.served));
    let health = |&place: &usize| {
        let source = trees[place].source;
        let is_broken = verdict.breaches.iter().any(|breach| breach.source == source);
        if is_broken { -1.0 } else { served.get(&source).map_or(1.0, Served::share) }
    };
    let (mut places, mut buses) = (Vec::from_iter(0..trees.len()), 0);
    places.sort_by(|one, other| health(one).total_cmp(&health(other)));
    places.retain(|&place| {
        let fits = buses == 0 || buses + trees[place].buses.len() <= MOST_BUSES;
        buses += if fits { trees[place].buses.len() } else { 0 };
        fits
    });
    places.sort_unstable();
    places
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ServedRow;
    use feederwide_grid::generate::{Recipe, generate_trees};
    use feederwide_model::Session;

    #[test]
    fn the_worst_served_trees_are_drawn_as_far_as_they_fit() {
        let case = generate_trees(&Recipe { buses: 32_000, sessions: 1, ..Recipe::default() }, 4).unwrap();
        let served = case.network().trees().iter().zip([10, 9, 10, 3]).map(|(tree, served)| {
            let devices = Served { reachable: 10, served, ..Served::default() };
            ServedRow { source: tree.source, session: Session(1), last_told_s: None, devices }
        });
        assert_eq!(most_troubled(&case, &Verdict { served: served.collect(), ..Verdict::default() }), [1, 3]);
        assert_eq!(named(&case, &[BusId(16_000), BusId(0)]).unwrap(), [0, 2]);
        assert!(named(&case, &[BusId(1)]).is_err());
    }
}
