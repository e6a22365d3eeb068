//! One word for how a tree's newest session stands, and whether that wants attention.

use feederwide_controller::Phase;
use feederwide_model::tolerance::DEADLINE;
use serde::Serialize;
use std::time::Duration;

/// A forecast is overdue once this share of the period has passed beyond it.
const GRACE_SHARE: f64 = 0.2;

/// A changeover may go on for this long after the deadline, and an answer may be this old.
const SETTLING: Duration = Duration::from_secs(15);

/// From the best to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// Every bus says so.
    Applied,
    Running,
    /// Some buses have released their devices for it, or applied it.
    Committed,
    Starting,
    /// No bus is in a session, as after every host has restarted.
    Waiting,
    /// It was applied, but the next forecast should have come.
    Overdue,
    InDoubt,
    Failed,
    NoAnswer,
}

impl Outcome {
    /// Each of the tree's buses has its phase in that session, or none if it is in another or does not answer.
    pub fn of(phases: &[Option<Phase>]) -> Self {
        let has = |wanted: &[Phase]| phases.iter().flatten().any(|phase| wanted.contains(phase));
        if phases.iter().all(Option::is_none) {
            Self::NoAnswer
        } else if phases.iter().all(|&phase| phase == Some(Phase::Applied)) {
            Self::Applied
        } else if has(&[Phase::Applied, Phase::Released, Phase::LocalControl]) {
            Self::Committed
        } else if has(&[Phase::Failed]) {
            Self::Failed
        } else if has(&[Phase::InDoubt]) {
            Self::InDoubt
        } else if has(&[Phase::Solving, Phase::Voted]) {
            Self::Running
        } else if has(&[Phase::Joining]) {
            Self::Starting
        } else {
            Self::Waiting
        }
    }

    /// What is wrong with a session that was issued this long ago, if that is known.
    pub fn problem(self, age: Option<Duration>) -> Option<&'static str> {
        let is_late = age.is_some_and(|age| age > DEADLINE + SETTLING);
        match self {
            // The hosts are listed.
            Self::Applied | Self::Overdue | Self::NoAnswer => None,
            Self::Running => is_late.then_some("is past its deadline"),
            Self::Committed => is_late.then_some("is not known to be applied at every bus"),
            Self::Starting | Self::Waiting => Some("is not being run or applied by any bus"),
            Self::InDoubt => Some("is in doubt"),
            Self::Failed => Some("has failed"),
        }
    }
}

/// Whether another forecast should have come in this time.
pub fn is_overdue(waited: Duration, period: Duration) -> bool {
    waited > period.mul_f64(1.0 + GRACE_SHARE)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_session_is_applied_or_running_only_if_its_buses_say_so() {
        use Phase::*;
        for (phases, outcome) in [
            ([Some(Applied), Some(Applied)], Outcome::Applied),
            ([Some(Applied), None], Outcome::Committed),
            ([Some(Idle), Some(Idle)], Outcome::Waiting),
            ([Some(Idle), Some(Joining)], Outcome::Starting),
            ([Some(Idle), Some(Solving)], Outcome::Running),
            ([Some(Displaced), None], Outcome::Waiting),
            ([None, None], Outcome::NoAnswer),
        ] {
            assert_eq!(Outcome::of(&phases), outcome, "{phases:?}");
        }
    }

    #[test]
    fn a_session_that_has_not_ended_well_is_a_problem_after_its_deadline() {
        for outcome in [Outcome::Running, Outcome::Committed] {
            let problems = [30, 90].map(|age_s| outcome.problem(Some(Duration::from_secs(age_s))).is_some());
            assert_eq!(problems, [false, true]);
        }
    }
}
