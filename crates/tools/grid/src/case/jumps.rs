//! The forecasts for which the limits of a case from OpenDSS allow for the jumps of its loads.
//!
//! The importer sizes that room for each load's peak. A heavier load jumps further, and pushes every bus that shares a line with it.

use super::read::open;
use super::{Case, Conditions};
use crate::Network;
use crate::table::{Cell, InputError};
use feederwide_model::{BusId, KW_PER_MW, Session, Site, tolerance};
use std::collections::BTreeMap;
use std::path::Path;

/// A further push this small fits into the part of the tolerance that a commit leaves unused.
const NEGLIGIBLE_PU: f64 = tolerance::VOLTAGE_PU / 2.0;

/// By how much a bus's loads can jump while they draw `of_mva`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Jump {
    mva: f64,
    of_mva: f64,
    /// The share by which the bus may be pushed further than the peaks of all loads push it.
    headroom: f64,
}

pub(super) fn read(path: &Path) -> Result<BTreeMap<BusId, Jump>, InputError> {
    let mut table = open(path, &["bus"], &["jump_kva", "jump_of_kva", "jump_headroom"])?;
    let mut jumps = BTreeMap::new();
    while let Some([bus, kva, of_kva, headroom]) = table.next_row()? {
        if let Some(headroom) = headroom.optional(Cell::non_negative)? {
            let (kva, of_kva) = match kva.optional(Cell::non_negative)? {
                Some(kva) => (kva, of_kva.positive()?),
                None => (0.0, f64::INFINITY),
            };
            let jump = Jump { mva: kva / KW_PER_MW, of_mva: of_kva / KW_PER_MW, headroom };
            jumps.insert(BusId(bus.integer()?), jump);
        }
    }
    Ok(jumps)
}

impl Case {
    /// Refuses `conditions`, from the file at `path`, whose loads could jump by more than the limits allow for.
    pub(super) fn check_jumps(
        &self,
        path: &Path,
        session: Session,
        conditions: &Conditions,
    ) -> Result<(), InputError> {
        if self.jumps.is_empty() {
            return Ok(());
        }
        let sizes = |(at, site): (usize, &Site)| {
            let Some(jump) = self.jumps.get(&site.bus) else { return (0.0, 0.0) };
            let loads = conditions.phase_loads.get(&at).into_iter().flatten().map(|part| part.load);
            let mva: f64 = loads.filter(|load| load.p >= 0.0).map(|load| load.p.hypot(load.q)).sum();
            (jump.mva, jump.mva * (mva / jump.of_mva - 1.0).max(0.0))
        };
        let (sized, further): (Vec<_>, Vec<_>) = self.sites().iter().enumerate().map(sizes).unzip();
        let [by_peaks, beyond] = [sized, further.clone()].map(|jumps| pushes(&self.network, jumps));
        let fits = |(at, site): (usize, &Site)| {
            let jump = self.jumps.get(&site.bus);
            jump.is_none_or(|jump| beyond[at] <= jump.headroom * by_peaks[at] + NEGLIGIBLE_PU)
        };
        if self.sites().iter().enumerate().all(fits) {
            return Ok(());
        }
        let worst = (0..further.len()).max_by(|&a, &b| further[a].total_cmp(&further[b])).unwrap_or(0);
        let problem = format!(
            "session {session} has loads so far above their jump_of_kva, as at bus {}, that the limits no longer allow for \
             their jumps in OpenDSS. Import again with a load_scale or profiles that reach these loads, or widen their Vminpu and Vmaxpu",
            self.sites()[worst].bus
        );
        Err(InputError::in_file(path, problem))
    }
}

/// Roughly how far each bus's voltage moves if the buses draw these further powers.
fn pushes(network: &Network, mut mva: Vec<f64>) -> Vec<f64> {
    let fed = (0..mva.len()).filter_map(|at| Some((at, network.parent(at)?)));
    fed.clone().rev().for_each(|(at, parent)| mva[parent] += mva[at]);
    let mut pushes = vec![0.0; mva.len()];
    for (at, parent) in fed {
        let site = &network.sites()[at];
        let impedance = site.line.map_or(0.0, |line| line.r_pu.hypot(line.x_pu));
        let phases = site.wiring.as_ref().map_or(1, |wiring| wiring.phases.count());
        pushes[at] = pushes[parent] + impedance * mva[at] / phases as f64;
    }
    pushes
}
