//! The ages at which a session that stays open tries what no finding calls for.

use feederwide_model::LATE;
use std::time::Duration;

/// Until this age, a tree that has time for a second try gives up no room on a guess that its cost cannot be proved.
/// Most conditions on the ranges fail until then only because the iterate has not settled.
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

/// The ages from which a session's votes are made otherwise, each with how many times the usual doubt they have at a margin's edge.
/// An estimate can rest a little off the truth there, and no finding tells that from one that has yet to settle.
pub(crate) const STAGES: [(Duration, f64); 7] = [
    (LATE, 1.0),
    (Duration::from_secs(19), 3.0),
    (Duration::from_secs(22), 8.0),
    (SECOND_TRY, 1.0),
    (Duration::from_secs(31), 1.0),
    (LAST_RESORT, 1.0),
    (GIVING_UP_COST, 50.0),
];

/// On an unbalanced feeder, what relieves one phase can take another past its limit. So the stages between the first and the last
/// resort try other roundings than the safe one. This counts those.
pub(crate) fn rounding_trial(age: Duration) -> Option<u64> {
    let later = STAGES.iter().skip(1).filter(|(from, _)| *from <= age).count();
    (later > 0 && age < LAST_RESORT).then_some(later as u64)
}
