//! The [`jump_factor`](feederwide_model::Forecast::jump_factor) of a forecast, from the whole network.
//!
//! One heavy load among many adds little to what all of them can do, so this is mostly less than [`Peaks::sure_factor`].

use super::read::open;
use super::{Case, Conditions};
use crate::table::{Cell, InputError};
use crate::{BusSpec, Network};
use feederwide_model::{BusId, Jumps, KW_PER_MW, MOST_PHASES, Peak, Peaks, PhaseLoad, Session, Site};
use std::collections::BTreeMap;
use std::path::Path;

const COLUMNS: [&str; 7] =
    ["jump_headroom", "jump_down_pu", "jump_up_pu", "jump_i_pu", "jump_kva", "jump_of_kva", "jump_allowed"];

/// Gives the `specs` what the `buses.csv` at `path` says of jumps.
pub(super) fn read(path: &Path, specs: &mut [BusSpec]) -> Result<(), InputError> {
    let mut table = open(path, &["bus"], &COLUMNS)?;
    let mut all = BTreeMap::new();
    while let Some([bus, headroom, down, up, current, kva, of_kva, allowed]) = table.next_row()? {
        let Some(headroom) = headroom.optional(Cell::non_negative)? else { continue };
        let pushes_pu = [down.non_negative()?, up.non_negative()?];
        let current_pu = current.optional(Cell::non_negative)?.unwrap_or(0.0);
        let mut jumps = Jumps { peaks: None, own_mva: 0.0, pushes_pu, headroom, current_pu };
        if let Some(kva) = kva.optional(Cell::non_negative)? {
            let peaks = Peaks { loads: read_peaks(of_kva)?, allowed_ratio: allowed.positive()? };
            (jumps.peaks, jumps.own_mva) = (Some(peaks), kva / KW_PER_MW);
        }
        all.insert(BusId(bus.integer()?), Box::new(jumps));
    }
    specs.iter_mut().for_each(|spec| spec.jumps = all.remove(&spec.bus));
    Ok(())
}

fn read_peaks(cell: Cell) -> Result<Vec<Peak>, InputError> {
    let read = |words: &[&str]| {
        let [connection, p_exponent, q_exponent, kva] = words else { return None };
        let number = |word: &str| word.parse().ok().filter(|number: &f64| number.is_finite());
        let (connection, mva) = (connection.parse().ok()?, number(kva).filter(|&kva| kva > 0.0)? / KW_PER_MW);
        Some(Peak { connection, p_exponent: number(p_exponent)?, q_exponent: number(q_exponent)?, mva })
    };
    let peaks = Vec::from_iter(cell.text()?.split_whitespace()).chunks(4).map(read).collect::<Option<_>>();
    peaks.ok_or_else(|| {
        cell.error("but each peak must be a connection, two exponents and a positive number of kVA")
    })
}

impl Case {
    /// The factor of a forecast in which each bus, by index, has these `loads`. None if it needs none.
    pub fn jump_factor<'a>(&'a self, loads: impl Fn(usize) -> &'a [PhaseLoad]) -> Option<f64> {
        let sites = self.sites().iter().enumerate();
        let sure =
            Peaks::sure_factor(sites.clone().filter_map(|(at, site)| Some((site.peaks()?, loads(at)))))?;
        let at_bus = |(at, site): (usize, &Site)| {
            let Some((jumps, peaks)) = site.jumps.as_ref().zip(site.peaks()) else { return (0.0, 0.0) };
            // The peaks may be spread over all phases, and what comes on top lie on one.
            (jumps.own_mva, MOST_PHASES as f64 * jumps.own_mva * (peaks.ratio(loads(at)) - 1.0).max(0.0))
        };
        let (by_peaks, further) = sites.clone().map(at_bus).unzip();
        let [by_peaks, further] = [by_peaks, further].map(|mva| effects(&self.network, mva));
        let share = |(at, site): (usize, &Site)| {
            let (jumps, peak, more) = (site.jumps.as_ref()?, by_peaks[at], further[at]);
            let is_pushed = more.push_pu > jumps.headroom * peak.push_pu + Jumps::NEGLIGIBLE_PU;
            let of_voltage = if is_pushed { more.push_pu / peak.push_pu } else { 0.0 };
            let is_rated = site.line.is_some_and(|line| line.i_max_pu.is_some());
            let is_loaded = is_rated && jumps.current_pu > 0.0 && more.flow_mva > 0.0;
            Some(of_voltage.max(if is_loaded { more.flow_mva / peak.flow_mva } else { 0.0 }))
        };
        Some(sure.min(1.0 + sites.filter_map(share).fold(0.0, f64::max)))
    }

    /// The `conditions` with the factor that their loads need.
    pub fn with_jump_factor(&self, conditions: Conditions) -> Conditions {
        let factor = self.jump_factor(|bus| conditions.phase_loads.get(&bus).map_or(&[], Vec::as_slice));
        let at_all_buses =
            factor.iter().flat_map(|&factor| (0..self.sites().len()).map(move |bus| (bus, factor)));
        Conditions { jump_factors: at_all_buses.collect(), ..conditions }
    }

    /// Refuses the file at `path` if the `factor` of a session in it leaves nothing of some bus's limits.
    pub fn check_jump_factor(&self, path: &Path, session: Session, factor: f64) -> Result<(), InputError> {
        let problem = self.sites().iter().find_map(|site| site.check_jump_factor(Some(factor)).err());
        problem
            .map_or(Ok(()), |problem| Err(InputError::in_file(path, format!("session {session}: {problem}"))))
    }

    /// The same for these `conditions`.
    pub(super) fn check_jumps(
        &self,
        path: &Path,
        session: Session,
        conditions: &Conditions,
    ) -> Result<(), InputError> {
        conditions
            .jump_factors
            .get(&0)
            .map_or(Ok(()), |&factor| self.check_jump_factor(path, session, factor))
    }
}

/// Whether the loads' jumps move some voltage by more than the tolerance covers.
pub(super) fn are_telling(network: &Network) -> bool {
    let mva = network.sites().iter().map(|site| site.jumps.as_ref().map_or(0.0, |jumps| jumps.own_mva));
    effects(network, mva.collect()).iter().any(|effect| effect.push_pu > Jumps::NEGLIGIBLE_PU)
}

/// Roughly what further powers do at one bus.
#[derive(Clone, Copy)]
struct Effect {
    /// What its line carries of them.
    flow_mva: f64,
    /// How far its voltage moves.
    push_pu: f64,
}

fn effects(network: &Network, mva: Vec<f64>) -> Vec<Effect> {
    let fed = (0..mva.len()).filter_map(|at| Some((at, network.parent(at)?)));
    let mut all = Vec::from_iter(mva.iter().map(|&flow_mva| Effect { flow_mva, push_pu: 0.0 }));
    fed.clone().rev().for_each(|(at, parent)| all[parent].flow_mva += all[at].flow_mva);
    for (at, parent) in fed {
        let site = &network.sites()[at];
        let impedance = site.line.map_or(0.0, |line| line.r_pu.hypot(line.x_pu));
        let phases = site.wiring.as_ref().map_or(1, |wiring| wiring.phases.count());
        all[at].push_pu = all[parent].push_pu + impedance * all[at].flow_mva / phases as f64;
    }
    all
}
