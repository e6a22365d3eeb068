//! Two questions that planners ask of a case: how much more solar power it can host, and which `fallback_kw` is safe.
//! `docs/study/planning.md` is the manual.

mod fallbacks;
mod hosting;

pub use fallbacks::{CapRow, Fallbacks, safe_fallbacks};
pub use hosting::{HostingRow, hosting_capacity};

use feederwide_central::Stalled;
use feederwide_grid::progress::Cancelled;
use feederwide_grid::{Case, Problem, Tree};
use feederwide_model::{Device, DeviceKind, DeviceRange, Session};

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
    if case.has_connections() {
        let why = "the studies take no connections: give their solar plants as devices of the kind `solar`";
        return Err(StudyError::Unfit(why.into()));
    }
    let of_tree = |tree| {
        let all = case.sessions().map(|session| (session, case.problem(tree, session)));
        Sunny { tree, sessions: all.filter(|(_, problem)| problem.solar_available_mw() > 0.0).collect() }
    };
    let trees =
        Vec::from_iter(case.network().trees().iter().map(of_tree).filter(|own| !own.sessions.is_empty()));
    if trees.is_empty() {
        return Err(StudyError::Unfit("no solar device has any sun in the case's sessions".into()));
    }
    Ok(trees)
}

/// What a solar plant gives if nothing but its own limits holds it back.
fn usable_sun_mw(device: &Device, range: DeviceRange) -> f64 {
    if device.kind == DeviceKind::Solar { range.p_ref.min(range.p_max).min(device.most_p()) } else { 0.0 }
}
