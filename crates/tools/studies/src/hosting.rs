//! By what factor every solar plant of a tree could grow, found by bisection over the case's sessions.

use crate::{StudyError, Sunny, sunny_trees};
use feederwide_central::{optimum, violation};
use feederwide_grid::progress::Progress;
use feederwide_grid::{Case, Problem};
use feederwide_model::{BusId, DeviceKind, KW_PER_MW, Power, Session, Violation};
use rayon::prelude::*;
use serde::Serialize;

/// The search goes from the inverse of this factor to this.
const GREATEST_FACTOR: f64 = 1000.0;
/// It ends once the factor is known within this share.
const ACCURACY: f64 = 0.006;

/// The solar power that one tree can host.
#[derive(Clone, Debug, Serialize)]
pub struct HostingRow {
    /// The tree's source.
    pub source: BusId,
    /// Whether sessions steer the devices. Otherwise each does what it prefers.
    pub control: bool,
    /// The sum of the solar ratings now.
    pub present_kva: f64,
    /// The most that it could be.
    pub hosted_kva: f64,
    /// The share of the sun that is curtailed then.
    pub curtailed_percent: f64,
    /// What stops it from being more.
    pub limit: String,
}

/// The share that is curtailed, or why so much cannot be hosted.
type Trial = Result<f64, String>;

/// Two rows for each tree that has sun: without control, and with it if at most this `percent` of the sun is curtailed.
pub fn hosting_capacity(
    case: &Case,
    percent: f64,
    progress: Progress,
) -> Result<Vec<HostingRow>, StudyError> {
    if !(0.0..100.0).contains(&percent) {
        return Err(StudyError::Unfit(format!(
            "the share curtailed is {percent}%, but must be from 0 to under 100"
        )));
    }
    let (trees, mut rows) = (sunny_trees(case)?, Vec::new());
    for (Sunny { tree, sessions }, control) in trees.iter().flat_map(|tree| [(tree, false), (tree, true)]) {
        let (mut low, mut high) = (GREATEST_FACTOR.recip(), GREATEST_FACTOR);
        let (mut hosted, mut limit) = ((0.0, 0.0), format!("none, up to {GREATEST_FACTOR} times as much"));
        let mut factor = 1.0;
        while high > (1.0 + ACCURACY) * low {
            progress(rows.len() as f64 / (2 * trees.len()) as f64)?;
            match if control { with_control(sessions, factor)? } else { without_control(sessions, factor) } {
                Ok(share) if 100.0 * share <= percent + 0.001 => (low, hosted) = (factor, (factor, share)),
                Ok(_) => (high, limit) = (factor, format!("more than {percent}% would be curtailed")),
                Err(why) => (high, limit) = (factor, why),
            }
            // Sessions far beyond the capacity are the slowest to solve.
            factor = (low * high).sqrt().clamp(factor / 2.0, factor * 2.0);
        }
        let solar = sessions[0].1.devices().filter(|(_, device, _)| device.kind == DeviceKind::Solar);
        let present_kva = KW_PER_MW * solar.map(|(_, device, _)| device.s_max_mva).sum::<f64>();
        let (hosted_kva, curtailed_percent) = (hosted.0 * present_kva, 100.0 * hosted.1.max(0.0));
        rows.push(HostingRow {
            source: tree.source,
            control,
            present_kva,
            hosted_kva,
            curtailed_percent,
            limit,
        });
    }
    Ok(rows)
}

/// A limit that is broken without any sun counts only if the sun makes that worse.
fn without_control(sessions: &[(Session, Problem)], factor: f64) -> Trial {
    let broken = |&(session, problem): &(Session, Problem)| {
        let [dark, grown] = [1e-9, factor].map(|factor| problem.with_more_solar(factor));
        let [dark, grown] = [dark.problem(), grown.problem()];
        let found = grown.violations(&grown.preferred_setpoints());
        if found.is_empty() {
            let collapses = |own: Problem| own.power_flow(&own.preferred_setpoints()).is_none();
            return (collapses(grown) && !collapses(dark))
                .then(|| format!("session {session}: the voltage collapses"));
        }
        let anyway = dark.violations(&dark.preferred_setpoints());
        let is_old = |one: &Violation| {
            let same = anyway.iter().find(|old| (old.bus, old.limit) == (one.bus, one.limit));
            same.is_some_and(|old| one.tolerances() <= old.tolerances().saturating_add(1))
        };
        found.into_iter().find(|one| !is_old(one)).map(|violation| format!("session {session}: {violation}"))
    };
    sessions.par_iter().find_map_first(broken).map_or(Ok(0.0), Err)
}

/// A session that has no solution without any sun does not count.
fn with_control(sessions: &[(Session, Problem)], factor: f64) -> Result<Trial, StudyError> {
    let curtailed_mw = |&(session, problem): &(Session, Problem)| {
        let stalled = |why| StudyError::Stalled(session, why);
        let grown = problem.with_more_solar(factor);
        let grown = grown.problem();
        if grown.assess(&grown.preferred_setpoints()).worst_excess <= 0.0 {
            return Ok(Ok(0.0));
        }
        let why = match optimum(&grown).map_err(stalled)? {
            Some(found) if found.is_exact => {
                return Ok(Ok(grown.solar_available_mw() - taken_mw(&grown, &found.setpoints)));
            }
            Some(_) => "the relaxation is inexact, so the session would fail. A higher loss_price may help"
                .to_owned(),
            None if optimum(&problem.with_more_solar(1e-3).problem()).map_err(stalled)?.is_none() => {
                return Ok(Ok(0.0));
            }
            None => violation(&grown)
                .map_err(stalled)?
                .map_or("the voltage collapses".into(), |one| one.to_string()),
        };
        Ok(Err(format!("session {session}: {why}")))
    };
    let each: Vec<Trial> = sessions.par_iter().map(curtailed_mw).collect::<Result<_, StudyError>>()?;
    let available_mw = factor * sessions.iter().map(|(_, problem)| problem.solar_available_mw()).sum::<f64>();
    Ok(each.into_iter().sum::<Trial>().map(|curtailed_mw| curtailed_mw / available_mw))
}

fn taken_mw(problem: &Problem, setpoints: &[Power]) -> f64 {
    let solar =
        problem.devices().zip(setpoints).filter(|((_, device, _), _)| device.kind == DeviceKind::Solar);
    solar.map(|(_, at)| at.p).sum()
}
