//! Two questions that planners ask of a case: how much more solar power it can host, and which `fallback_kw` is safe.
//! `docs/study/planning.md` is the manual.

mod fallbacks;
mod hosting;

pub use fallbacks::{CapRow, Fallbacks, safe_fallbacks};
pub use hosting::{HostingRow, hosting_capacity};

use feederwide_central::Stalled;
use feederwide_grid::progress::Cancelled;
use feederwide_grid::{Case, Problem, Tree};
use feederwide_model::{Device, DeviceRange, Session};

/// Why a study has no answer.
#[derive(Debug, thiserror::Error)]
pub enum StudyError {
    /// The question cannot be asked of this case.
    #[error("{0}")]
    Unfit(String),
    /// The central solver gave up.
    #[error("session {0}: {1}")]
    Stalled(Session, Stalled),
    /// The caller stopped it.
    #[error(transparent)]
    Cancelled(#[from] Cancelled),
}

/// A tree that has sun, with the sessions in which it does.
struct Sunny<'a> {
    tree: &'a Tree,
    sessions: Vec<(Session, Problem<'a>)>,
}

fn sunny_trees(case: &Case) -> Result<Vec<Sunny<'_>>, StudyError> {
    let of_tree = |tree| {
        let all = case.sessions().map(|session| (session, case.problem(tree, session)));
        let is_sunny =
            |(_, device, range): (_, &Device, _)| device.can_lose_sun() && most_sun_mw(device, range) > 0.0;
        Sunny { tree, sessions: all.filter(|(_, problem)| problem.devices().any(is_sunny)).collect() }
    };
    let trees =
        Vec::from_iter(case.network().trees().iter().map(of_tree).filter(|own| !own.sessions.is_empty()));
    if trees.is_empty() {
        return Err(StudyError::Unfit(
            "no solar device or connection has any sun in the case's sessions".into(),
        ));
    }
    Ok(trees)
}

/// What a solar plant or a connection is forecast to export if nothing but its own limits holds it back.
fn usable_sun_mw(device: &Device, range: DeviceRange) -> f64 {
    if device.can_lose_sun() { range.p_ref.min(range.p_max).min(device.most_p()).max(0.0) } else { 0.0 }
}

/// What a plant has, or the most that a connection may want to export.
fn most_sun_mw(device: &Device, range: DeviceRange) -> f64 {
    if device.is_connection() { range.p_max } else { range.p_ref }.min(device.most_p())
}
