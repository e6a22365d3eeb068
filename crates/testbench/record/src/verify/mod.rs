//! Checking a record against the promises.
//!
//! Each tree is judged on its own. [`switching`] replays who applied what across sessions, and [`session`] judges
//! one session's votes, deadline and setpoints. A record cannot show what was on disk or on the wire, so the
//! simulator checks that part of the fourth promise itself, and leaves what it finds in the record's folder.

mod applied;
mod completion;
mod envelopes;
mod faults;
mod left_out;
mod marks;
mod orders;
mod positions;
mod ranges;
mod recovery;
mod room;
mod session;
mod steps;
mod switching;
mod timeline;
mod verdict;
mod wide;
mod widths;
mod windows;

pub(crate) use timeline::{Change, Event, History};
pub use verdict::{Breach, Figures, Promise, SessionRow, Verdict};

use crate::{Allowances, ChargeRow, Record, ServedCounter, ServedRow, files};
use faults::Faults;
use feederwide_grid::progress::{Cancelled, JobCounter, Progress, UNWATCHED};
use feederwide_grid::{Case, InputError};
use feederwide_model::Policy;
use rayon::prelude::*;
use std::borrow::Cow;
use std::path::Path;
use timeline::Timeline;

/// The time of something that never happened, which makes "by then" a plain comparison.
const NEVER: f64 = f64::INFINITY;

/// Allows for times that were rounded when written.
const ROUNDING_S: f64 = 1e-3;

/// Why a record could not be judged.
#[derive(Debug, thiserror::Error)]
pub enum VerifyError {
    /// Its files are malformed, or belong to another case.
    #[error("the record cannot be read")]
    Input(#[from] InputError),
    /// It names a bus or device that the case lacks.
    #[error("the record is not of this case: {0}")]
    Foreign(String),
    /// The caller stopped it.
    #[error(transparent)]
    Cancelled(#[from] Cancelled),
}

/// Checks a record in memory.
pub fn verify(case: &Case, record: &Record, allowances: &Allowances) -> Result<Verdict, VerifyError> {
    let case = &as_posed(case, &record.charges, allowances)?;
    let mut timeline = Timeline::new(case);
    record.rows().try_for_each(|row| timeline.add(row)).map_err(VerifyError::Foreign)?;
    record
        .excursions
        .iter()
        .try_for_each(|&row| timeline.add_excursion(row))
        .map_err(VerifyError::Foreign)?;
    let mut counter = ServedCounter::new(case.network());
    record.rows().for_each(|row| counter.see(&row));
    let served = counter.count(case.sessions(), allowances);
    Ok(Verdict { served, ..judge(&timeline.finish(), allowances, UNWATCHED)? })
}

/// Checks what sweeps demand of small trees beyond that: no doubt without a fault, and a commit applied once the faults are over.
pub fn verify_recovery(
    case: &Case,
    record: &Record,
    allowances: &Allowances,
) -> Result<Vec<Breach>, VerifyError> {
    let mut timeline = Timeline::new(case);
    record.rows().try_for_each(|row| timeline.add(row)).map_err(VerifyError::Foreign)?;
    let histories = timeline.finish();
    let end_s = histories.iter().map(|history| history.end_s).fold(f64::NEG_INFINITY, f64::max);
    let check = |history| recovery::check(history, &Faults::new(history, allowances), end_s);
    Ok(histories.iter().flat_map(check).collect())
}

/// Checks the record in a folder.
pub fn verify_folder(case: &Case, folder: &Path, allowances: &Allowances) -> Result<Verdict, VerifyError> {
    verify_with_progress(case, folder, allowances, UNWATCHED)
}

/// Checks the record in a folder, and tells `progress` of each session that has been judged.
pub fn verify_with_progress(
    case: &Case,
    folder: &Path,
    allowances: &Allowances,
    progress: Progress,
) -> Result<Verdict, VerifyError> {
    let case = &files::as_issued(case, folder)?;
    let case = &as_posed(case, &files::read_charges(folder)?, allowances)?;
    Ok(judge_folder(case, folder, allowances, progress)?.0)
}

/// Judges the record in a folder, and adds the breaches that the simulator has left there. Also returns each tree's history.
pub(crate) fn judge_folder<'a>(
    case: &'a Case,
    folder: &Path,
    allowances: &Allowances,
    progress: Progress,
) -> Result<(Verdict, Vec<History<'a>>), VerifyError> {
    let (histories, served) = read_histories(case, folder, allowances)?;
    let seen = seen_while_running(&folder.join(files::SUMMARY))?;
    let mut verdict = Verdict { served, ..judge(&histories, allowances, progress)? };
    verdict.breaches.extend(seen);
    Ok((verdict, histories))
}

fn seen_while_running(path: &Path) -> Result<Vec<Breach>, InputError> {
    #[derive(serde::Deserialize)]
    struct Summary {
        breaches: Vec<Breach>,
    }
    if !path.exists() {
        return Ok(Vec::new());
    }
    let json = std::fs::read(path).map_err(|error| InputError::in_file(path, error))?;
    let summary: Summary = serde_json::from_slice(&json).map_err(|error| InputError::in_file(path, error))?;
    Ok(summary.breaches)
}

/// The history of each tree and what each session served, from the record in a folder.
fn read_histories<'a>(
    case: &'a Case,
    folder: &Path,
    allowances: &Allowances,
) -> Result<(Vec<History<'a>>, Vec<ServedRow>), InputError> {
    let (mut timeline, mut counter) = (Timeline::new(case), ServedCounter::new(case.network()));
    files::read_excursions(folder, |row| timeline.add_excursion(row))?;
    files::read_rows(folder, |row| {
        counter.see(&row);
        timeline.add(row)
    })?;
    Ok((timeline.finish(), counter.count(case.sessions(), allowances)))
}

/// The case under the run's policy, with each battery's range narrowed by the charge that it had in each session.
pub(crate) fn as_posed<'a>(
    case: &'a Case,
    readings: &[ChargeRow],
    allowances: &Allowances,
) -> Result<Cow<'a, Case>, VerifyError> {
    if case.holds_energy() && readings.is_empty() {
        return Err(VerifyError::Foreign("its batteries have capacities, and there are no readings".into()));
    }
    let mut posed = Cow::Borrowed(case);
    if allowances.best_effort {
        posed = Cow::Owned(case.clone().under(Policy::BestEffort));
    }
    for &ChargeRow { session, device, soc, offer } in readings {
        let fits =
            |&index: &usize| case.has_session(session) && case.storage(index).is_some() == soc.is_some();
        let Some(index) = case.network().device_index(device).filter(fits) else {
            return Err(VerifyError::Foreign(format!(
                "device {device} has no such reading in session {session}"
            )));
        };
        let storage = case.storage(index).zip(soc).map(|(storage, soc)| storage.at(soc));
        posed.to_mut().pose(session, index, storage, offer);
    }
    Ok(posed)
}

fn judge(histories: &[History], allowances: &Allowances, progress: Progress) -> Result<Verdict, VerifyError> {
    let mut verdict = Verdict::default();
    let trees = Vec::from_iter(histories.iter().map(|history| (history, Faults::new(history, allowances))));
    for (history, faults) in &trees {
        let (breaches, longest_changeover_s) = switching::check(history, allowances);
        verdict.breaches.extend(breaches.into_iter().chain(left_out::check(history, allowances, faults)));
        verdict.breaches.extend(steps::check(history, allowances, faults));
        verdict
            .breaches
            .extend(allowances.orders().filter_map(|order| orders::check(history, order, faults)));
        verdict.breaches.extend(envelopes::check(history, allowances, faults));
        verdict.breaches.extend(applied::check(history, allowances));
        verdict.longest_changeover_s = verdict.longest_changeover_s.max(longest_changeover_s);
    }
    let jobs: Vec<_> = trees.iter().flat_map(|tree| tree.0.case.sessions().map(move |n| (tree, n))).collect();
    let counter = JobCounter::new(progress, jobs.len());
    let judged = jobs.into_par_iter().map(|((history, faults), number)| {
        let judged = session::judge(history, number, allowances, faults);
        counter.count()?;
        Ok(judged)
    });
    for (row, breaches) in judged.collect::<Result<Vec<_>, VerifyError>>()? {
        verdict.sessions.push(row);
        verdict.breaches.extend(breaches);
    }
    Ok(verdict)
}
