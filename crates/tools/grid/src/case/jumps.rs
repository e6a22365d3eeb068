//! The forecasts for which the limits of a case from OpenDSS allow for the jumps of its loads.
//!
//! The importer sizes that room for each load's peak. A heavier load jumps further, and pushes every bus that shares a line with it.

use super::read::open;
use super::{Case, Conditions};
use crate::Network;
use crate::table::{Cell, InputError};
use feederwide_model::{BusId, KW_PER_MW, Power, Session, Site, tolerance};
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
    /// For each bus whose loads can jump, what they may draw in MVA while all others do the same. More may do at some.
    pub fn surely_allowed_mva(&self) -> BTreeMap<BusId, f64> {
        let shares = self.allowed_pushes().map(|(allowed, by_peaks)| allowed / by_peaks);
        let factor = 1.0 + shares.fold(f64::INFINITY, f64::min);
        let allowed = self.jumps.iter().map(|(&bus, jump)| (bus, factor * jump.of_mva));
        allowed.filter(|(_, mva)| mva.is_finite()).collect()
    }

    /// Refuses the file at `path` if its loads could jump by more than the limits allow for. `mva` is the size of a bus's.
    pub fn check_jumps_of(
        &self,
        path: &Path,
        session: Session,
        mva: impl Fn(BusId) -> f64,
    ) -> Result<(), InputError> {
        if self.jumps.is_empty() {
            return Ok(());
        }
        let further = self.at_buses(|bus, jump| jump.mva * (mva(bus) / jump.of_mva - 1.0).max(0.0));
        let beyond = pushes(&self.network, further.clone());
        if self.allowed_pushes().zip(beyond).all(|((allowed, _), beyond)| beyond <= allowed) {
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

    /// The same for these `conditions`.
    pub(super) fn check_jumps(
        &self,
        path: &Path,
        session: Session,
        conditions: &Conditions,
    ) -> Result<(), InputError> {
        self.check_jumps_of(path, session, |bus| {
            let parts = self.network.bus_index(bus).and_then(|at| conditions.phase_loads.get(&at));
            parts.into_iter().flatten().map(|part| size_of_load(part.load)).sum()
        })
    }

    /// For each bus, how much further it may be pushed, and how far the peaks push it.
    fn allowed_pushes(&self) -> impl Iterator<Item = (f64, f64)> {
        let by_peaks = pushes(&self.network, self.at_buses(|_, jump| jump.mva));
        self.sites().iter().zip(by_peaks).map(|(site, push)| {
            let jump = self.jumps.get(&site.bus);
            (jump.map_or(f64::INFINITY, |jump| jump.headroom * push + NEGLIGIBLE_PU), push)
        })
    }

    fn at_buses(&self, of: impl Fn(BusId, &Jump) -> f64) -> Vec<f64> {
        let of_site = |site: &Site| self.jumps.get(&site.bus).map_or(0.0, |jump| of(site.bus, jump));
        self.sites().iter().map(of_site).collect()
    }
}

/// What a row counts for against `jump_of_kva`. Generation has no jump.
pub fn size_of_load(load: Power) -> f64 {
    if load.p >= 0.0 { load.p.hypot(load.q) } else { 0.0 }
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
