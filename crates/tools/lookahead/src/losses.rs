//! What the lines lose of one more MW on its way to a store. At the evening peak that is worth as much as a battery's own losses.

use crate::room::{Below, sum_below};
use feederwide_grid::Case;
use std::collections::BTreeMap;

/// The marginal losses at one bus.
#[derive(Clone, Copy, Default)]
pub struct Losses {
    /// Their share in each hour, with all stores idle.
    pub shares: [f64; 24],
    /// By how much that falls if every store gives 1 MW for each MWh of its capacity.
    pub fall: f64,
}

impl Losses {
    /// By bus index, for the buses that have a store.
    pub fn at_stores(case: &Case, hours: &[Vec<Below>]) -> BTreeMap<usize, Self> {
        let mut capacities = vec![[0.0]; case.sites().len()];
        for (index, (bus, _)) in case.network().devices().iter().enumerate() {
            capacities[*bus][0] += case.storage(index).map_or(0.0, |own| own.charge.capacity_mwh);
        }
        let mut all = vec![Self::default(); capacities.len()];
        for (bus, [below]) in sum_below(case, capacities.clone()).into_iter().enumerate() {
            if let Some((parent, line)) = case.parent(bus).zip(case.sites()[bus].line) {
                let (above, slope) = (all[parent], 2.0 * line.r_pu);
                let shares = std::array::from_fn(|hour| above.shares[hour] + slope * hours[hour][bus].net());
                all[bus] = Self { shares, fall: above.fall + slope * below };
            }
        }
        all.into_iter().enumerate().filter(|&(bus, _)| capacities[bus][0] > 0.0).collect()
    }
}
