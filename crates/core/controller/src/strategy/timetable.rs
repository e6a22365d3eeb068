//! The ages at which a session that stays open tries what no finding calls for.

use feederwide_model::LATE;
use std::time::Duration;

/// Until this age of a session, most conditions on the ranges fail only because the iterate has not settled.
pub(super) const SETTLING: Duration = Duration::from_secs(7);
/// Until this age, a tree that has time for a second try gives up no room on a guess that its cost cannot be proved.
pub(super) const INSISTING: Duration = Duration::from_secs(10);
/// The age at which a small tree resets its multipliers, and narrows the corners of its margins.
pub(super) const SECOND_TRY: Duration = Duration::from_secs(25);
/// From this age on, each limit that nearly binds declares the greatest shortfall, and best effort assumes its devices instead.
/// Steppers give up their new positions, unless the last commit was as slow.
pub(crate) const LAST_RESORT: Duration = Duration::from_secs(35);
/// An unbalanced tree resets its multipliers once more, after any stepper has retreated.
pub(super) const THIRD_TRY: Duration = LAST_RESORT.saturating_add(Duration::from_secs(1));
/// From then on, a policy that may commit without the 1% has all the doubt that the limits allow. No margin may stop it.
pub(crate) const GIVING_UP_COST: Duration = Duration::from_secs(50);

/// The ages from which a session treats its ranges otherwise.
pub(super) const REVIEWS: [Duration; 6] =
    [Duration::ZERO, Duration::from_secs(5), INSISTING, LATE, Duration::from_secs(22), LAST_RESORT];

/// A *stage* is the time for which a late session's votes round coarse steps in one way.
const STAGE: Duration = Duration::from_secs(4);

/// The ages from which its votes are made otherwise.
pub(crate) fn stages() -> impl Iterator<Item = Duration> {
    (0..).map(|stage| LATE + STAGE * stage).take_while(|age| *age <= LAST_RESORT).chain([GIVING_UP_COST])
}

/// On an unbalanced feeder, what relieves one phase can take another past its limit. So the stages after the first try other
/// roundings than the safe one. This counts those.
pub(crate) fn rounding_trial(age: Duration) -> Option<u64> {
    (LATE + STAGE..LAST_RESORT).contains(&age).then(|| (age - LATE).div_duration_f64(STAGE) as u64)
}
