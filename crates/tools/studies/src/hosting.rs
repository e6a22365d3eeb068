//! By what factor every solar plant of a tree could grow, found by bisection over the case's sessions.

use crate::{StudyError, Sunny, sunny_trees, usable_sun_mw};
use feederwide_central::{optimum, violation};
use feederwide_grid::progress::Progress;
use feederwide_grid::{Case, LimitExcess, Problem};
use feederwide_model::{BusId, Device, DeviceKind, KW_PER_MW, Power, Session, Violation};
use rayon::prelude::*;
use serde::Serialize;
use std::collections::BTreeMap;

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
    for ((nth, sunny), control) in trees.iter().enumerate().flat_map(|tree| [(tree, false), (tree, true)]) {
        let (mut low, mut high) = (GREATEST_FACTOR.recip(), GREATEST_FACTOR);
        let (mut hosted, mut limit) = ((0.0, 0.0), format!("none, up to {GREATEST_FACTOR} times as much"));
        let mut factor = 1.0;
        while high > (1.0 + ACCURACY) * low {
            progress(rows.len() as f64 / (2 * trees.len()) as f64)?;
            let tried = match case.rated_for(factor) {
                Some(case) => trial(&case, &sunny_trees(&case)?[nth], control, factor)?,
                None => trial(case, sunny, control, factor)?,
            };
            match tried {
                Ok(share) if 100.0 * share <= percent + 0.001 => (low, hosted) = (factor, (factor, share)),
                Ok(_) => (high, limit) = (factor, format!("more than {percent}% would be curtailed")),
                Err(why) => (high, limit) = (factor, why),
            }
            // Sessions far beyond the capacity are the slowest to solve.
            factor = (low * high).sqrt().clamp(factor / 2.0, factor * 2.0);
        }
        let present_kva = KW_PER_MW * sunny_ratings_mva(&sunny.sessions);
        let (hosted_kva, curtailed_percent) = (hosted.0 * present_kva, 100.0 * hosted.1.max(0.0));
        rows.push(HostingRow {
            source: sunny.tree.source,
            control,
            present_kva,
            hosted_kva,
            curtailed_percent,
            limit,
        });
    }
    Ok(rows)
}

fn trial(
    case: &Case,
    Sunny { tree, sessions }: &Sunny,
    control: bool,
    factor: f64,
) -> Result<Trial, StudyError> {
    // A car that is planned for may be full, or may wait for a cheaper hour.
    let is_car = |&index: &usize| case.storage(index).is_some_and(|own| own.due_hour.is_some());
    let cars = tree.devices.clone().filter(is_car).map(|index| (index - tree.devices.start, 0.0));
    let idle = Vec::from_iter(sessions.iter().map(|(session, own)| (*session, own.with_fixed(cars.clone()))));
    let sessions = &Vec::from_iter(idle.iter().map(|(session, own)| (*session, own.problem())));
    if control { with_control(sessions, factor) } else { Ok(without_control(sessions, factor)) }
}

/// A plant that never has sun does not grow, and so does not count.
fn sunny_ratings_mva(sessions: &[(Session, Problem)]) -> f64 {
    let all = sessions.iter().flat_map(|(_, problem)| problem.devices());
    let sunny = all.filter(|(_, device, range)| device.can_lose_sun() && range.p_ref > 0.0);
    let mut ratings = BTreeMap::new();
    ratings.extend(sunny.map(|(_, device, _)| (device.id, device.s_max_mva)));
    ratings.values().sum()
}

fn without_control(sessions: &[(Session, Problem)], factor: f64) -> Trial {
    let harmed = |&(session, problem): &(Session, Problem)| {
        Some(format!("session {session}: {}", harm_without_control(problem, factor)?))
    };
    sessions.par_iter().find_map_first(harmed).map_or(Ok(0.0), Err)
}

/// A limit of a phase that is broken without any sun counts only if the sun makes that worse.
fn harm_without_control(problem: Problem, factor: f64) -> Option<String> {
    let excesses = |factor| {
        let grown = problem.with_more_solar(factor);
        grown.problem().excesses(&unsteered(&grown.problem()))
    };
    let Some(found) = excesses(factor) else { return Some("the voltage collapses".to_owned()) };
    let anyway = excesses(1e-9).unwrap_or_default();
    let is_harm = |(place, own): &(usize, LimitExcess)| {
        own.tolerances > 1.0 + anyway.get(*place).map_or(0.0, |dark| dark.tolerances.max(0.0))
    };
    let harms = found.into_iter().enumerate().filter(is_harm).map(|(_, own)| own);
    let worst = harms.max_by(|a, b| a.tolerances.total_cmp(&b.tolerances))?;
    Some(Violation::new(problem.sites()[worst.at].bus, worst.kind, worst.amount).to_string())
}

/// What the devices prefer, with no inverter beyond its rating, and no plant below its sun.
fn unsteered(problem: &Problem) -> Vec<Power> {
    let cut = |((_, device, range), mut at): ((_, &Device, _), Power)| {
        if device.kind == DeviceKind::Solar {
            at.p = at.p.max(usable_sun_mw(device, range));
        }
        let share = if at.p > device.most_p() { device.most_p() / at.p } else { 1.0 };
        Power { p: share * at.p, q: share * at.q }
    };
    problem.devices().zip(problem.preferred_setpoints()).map(cut).collect()
}

/// A session that has no solution even without sun would fail, so it counts as one without control.
fn with_control(sessions: &[(Session, Problem)], factor: f64) -> Result<Trial, StudyError> {
    let curtailed_mw = |&(session, problem): &(Session, Problem)| {
        let stalled = |why| StudyError::Stalled(session, why);
        let blame = |own: &Problem| {
            let found = violation(own).map_err(stalled)?;
            Ok::<_, StudyError>(found.map_or("the voltage collapses".into(), |one| one.to_string()))
        };
        let [grown, dark] = [factor, 1e-3].map(|factor| problem.with_more_solar(factor));
        if grown.problem().assess(&unsteered(&grown.problem())).worst_excess <= 0.0 {
            return Ok(Ok(0.0));
        }
        let [grown, dark] = [&grown, &dark].map(|own| own.problem().with_free_bids());
        let [grown, dark] = [grown.problem(), dark.problem()];
        let why = match optimum(&grown).map_err(stalled)? {
            Some(found) if found.is_exact && grown.assess(&found.setpoints).worst_excess <= 1.0 => {
                return Ok(Ok(usable_mw(&grown) - taken_mw(&grown, &found.setpoints)));
            }
            Some(_) => "the relaxation is inexact, so the session would fail. A higher loss_price may help"
                .to_owned(),
            None if optimum(&dark).map_err(stalled)?.is_some() => blame(&grown)?,
            None => match harm_without_control(problem, factor) {
                Some(harm) => {
                    format!("{harm}, and it steers nothing, since even without sun {}", blame(&dark)?)
                }
                None => return Ok(Ok(0.0)),
            },
        };
        Ok(Err(format!("session {session}: {why}")))
    };
    let each: Vec<Trial> = sessions.par_iter().map(curtailed_mw).collect::<Result<_, StudyError>>()?;
    let available_mw = factor * sessions.iter().map(|(_, problem)| usable_mw(problem)).sum::<f64>();
    Ok(each.into_iter().sum::<Trial>().map(|curtailed_mw| curtailed_mw / available_mw.max(f64::MIN_POSITIVE)))
}

fn usable_mw(problem: &Problem) -> f64 {
    problem.devices().map(|(_, device, range)| usable_sun_mw(device, range)).sum()
}

fn taken_mw(problem: &Problem, setpoints: &[Power]) -> f64 {
    let solar =
        problem.devices().zip(setpoints).filter(|((_, device, _), _)| device.kind == DeviceKind::Solar);
    solar.map(|(_, at)| at.p).sum()
}
