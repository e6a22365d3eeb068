//! The switches that a case can hold: each in a plain line that is the only way between two supplied buses.

use crate::circuit::{Branch, Switched};
use crate::radial::{Bus, Feed};
use feederwide_grid::Switch;
use feederwide_model::BusId;
use std::collections::{BTreeMap, BTreeSet};

/// Takes the circuit's switches and its `live` branches. `fused` says where merged nodes went.
pub fn keep_switches(
    switched: &[Switched],
    live: &[Branch],
    (buses, fused): (&BTreeMap<u64, Bus>, &BTreeMap<u64, u64>),
) -> Vec<Switch> {
    let ends = |branch: &Branch| {
        let [a, b] = [branch.from, branch.to].map(|end| fused.get(&end).copied().unwrap_or(end));
        [a.min(b), a.max(b)]
    };
    let mut between = BTreeMap::<_, BTreeSet<&str>>::new();
    for branch in live.iter().chain(switched.iter().map(|switch| &switch.branch)) {
        between.entry(ends(branch)).or_default().insert(&branch.name);
    }
    let keep = |&Switched { id, is_closed, ref branch }: &Switched| {
        let [a, b] = ends(branch);
        let referral = buses.get(&a)?.referral;
        // A line between two levels of referral would need a ratio.
        let is_level = (buses.get(&b)?.referral / referral - 1.0).abs() < 1e-9;
        let is_sound =
            [branch.impedance.re, branch.impedance.im].iter().all(|part| (0.0..1e9).contains(part));
        let line = Feed { parent: a, impedance: branch.impedance, i_max: branch.i_max, sequences: None }
            .line(referral);
        (a != b && is_level && is_sound && between[&[a, b]].len() == 1).then_some(Switch {
            id,
            ends: [a, b].map(BusId),
            is_closed,
            line,
            phases: None,
        })
    };
    let mut switches: Vec<_> = switched.iter().filter_map(keep).collect();
    switches.sort_by_key(|switch| switch.id);
    switches
}
