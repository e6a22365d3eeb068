//! Putting right what measurements have found to be wrong with a bus's branch.
//!
//! Both are changes of its `ratio` alone. So a bus that moves to another phase keeps its own digit, and its devices, its forecasts
//! and the buses beyond it stay as they are.

use super::sheet::Sheet;
use crate::Network;
use feederwide_model::{BusId, Phases};

/// No tap changer has a wider range.
const TAP_FACTORS: std::ops::RangeInclusive<f64> = 0.8..=1.25;

/// The `phases` and the `taps` are as in [`Change`](super::Change).
pub(super) fn correct(
    buses: &mut Sheet,
    whole: &Network,
    phases: &[(BusId, u8)],
    taps: &[(BusId, f64)],
) -> Result<(), String> {
    let mut named = Vec::from_iter(phases.iter().map(|it| it.0).chain(taps.iter().map(|it| it.0)));
    named.sort();
    named.dedup();
    for bus in named {
        let (mut ratio, of_parent) = ratio_of(whole, bus)?;
        for &(_, digit) in phases.iter().filter(|it| it.0 == bus) {
            let Some(at) = of_parent.position(digit) else {
                return Err(format!(
                    "bus {bus} cannot be on phase {digit}, since its parent has the phases {of_parent}"
                ));
            };
            let &[turns] = &Vec::from_iter(ratio.iter().copied().filter(|&turns| turns != 0.0))[..] else {
                return Err(format!(
                    "bus {bus} cannot move to another phase, since it is not fed from just one"
                ));
            };
            ratio = (0..ratio.len()).map(|column| if column == at { turns } else { 0.0 }).collect();
        }
        for &(_, factor) in taps.iter().filter(|it| it.0 == bus) {
            if !TAP_FACTORS.contains(&factor) {
                return Err(format!(
                    "the tap of bus {bus} is to change by a factor of {factor}, which is not within {TAP_FACTORS:?}"
                ));
            }
            ratio.iter_mut().for_each(|turns| *turns *= factor);
        }
        let cell = Vec::from_iter(ratio.iter().map(f64::to_string)).join(" ");
        buses.set(buses.rows_with("bus", bus.0)[0], "ratio", cell);
    }
    Ok(())
}

/// With its parent's phases.
fn ratio_of(whole: &Network, bus: BusId) -> Result<(Vec<f64>, &Phases), String> {
    let at = whole.bus_index(bus).ok_or(format!("there is no bus {bus}"))?;
    let parent =
        whole.parent(at).ok_or(format!("bus {bus} is a source, and so has no phase or tap to change"))?;
    let (own, theirs) = whole.spec(at).phases.zip(whole.sites()[parent].wiring.as_ref()).ok_or(format!(
        "bus {bus} is in a balanced tree, which has no phases or taps. The controllers go on correcting its voltage"
    ))?;
    Ok((own.ratio_from(&theirs.phases), &theirs.phases))
}
