//! What a session that stays open tries, and from which age.

use feederwide_certificate::Tactics;
use feederwide_model::LATE;
use std::ops::Range;
use std::time::Duration;

/// Until this age of a session, most conditions on the ranges fail only because the iterate has not settled.
pub(super) const SETTLING: Duration = Duration::from_secs(7);
/// Until this age, a tree that has time for a second try gives up no room on a guess that its cost cannot be proved.
pub(super) const INSISTING: Duration = Duration::from_secs(10);
/// The age at which a small tree resets its multipliers, and narrows the corners of its margins.
pub(super) const SECOND_TRY: Duration = Duration::from_secs(25);
/// From this age on, each limit that nearly binds declares the greatest shortfall. Best effort assumes its devices instead.
pub(crate) const RANGE_PATIENCE: Duration = Duration::from_secs(35);
/// A session that is still open after this long is tried without the steppers' new positions, unless the last commit was as slow.
pub(super) const STEP_PATIENCE: Duration = Duration::from_secs(35);
/// An unbalanced tree resets its multipliers once more, after any stepper has retreated.
pub(super) const THIRD_TRY: Duration = STEP_PATIENCE.saturating_add(Duration::from_secs(1));
/// From then on, a policy that may commit without the 1% has all the doubt that the limits allow. No margin may stop it.
pub(crate) const GIVING_UP_COST: Duration = Duration::from_secs(50);

/// How a session treats its ranges, from some age on.
#[derive(Clone, Copy)]
pub(super) struct Review {
    pub from: Duration,
    /// The premium, in typical prices, below which an inverter is taken to keep the cap that its case gives it. Wasting power pays
    /// at about -1, so that the cost cannot be proved.
    pub strained_premium: f64,
}

/// No [guess](super::guesses) at a silent device is worth a greater premium than this, in typical prices. That is over three times
/// the price of room, and far below where a multiplier counts as having run away.
const DEAREST_GUESS: f64 = 100.0;

pub(super) const REVIEWS: [Review; 6] = [
    Review { from: Duration::ZERO, strained_premium: -DEAREST_GUESS },
    Review { from: Duration::from_secs(5), strained_premium: -20.0 },
    Review { from: INSISTING, strained_premium: -5.0 },
    Review { from: LATE, strained_premium: -1.0 },
    Review { from: Duration::from_secs(22), strained_premium: -1.0 },
    Review { from: RANGE_PATIENCE, strained_premium: -1.0 },
];
/// A deep tree's prices swing for longer, so no lesser premium tells it anything.
pub(super) const DEEP_STRAINED_PREMIUM: f64 = -5.0;

/// The ages from which a session's votes are made otherwise.
///
/// No finding tells which regions and doubts a tree needs, so a session that is still open tries each in turn. The multipliers'
/// further tries and the last resort begin with the usual ones.
///
/// The centre picks the [way to a lower bound](super::bounds).
pub(crate) const STAGES: [(Duration, Tactics); 11] = [
    (Duration::from_secs(10), narrowing(Tactics::USUAL)),
    (LATE, Tactics::USUAL),
    (Duration::from_secs(19), doubting(3.0)),
    (Duration::from_secs(22), doubting(8.0)),
    (Duration::from_secs(25), Tactics::USUAL),
    (Duration::from_secs(31), Tactics::USUAL),
    (Duration::from_secs(35), Tactics::USUAL),
    (Duration::from_secs(41), narrowing(doubting(3.0))),
    (Duration::from_secs(43), narrowing(doubting(8.0))),
    (Duration::from_secs(45), Tactics::USUAL),
    (GIVING_UP_COST, doubting(50.0)),
];

/// On an unbalanced feeder, what relieves one phase can take another past its limit. So each stage that begins in this time
/// rounds coarse steps in another way.
pub(crate) const OTHER_ROUNDINGS: Range<Duration> = Duration::from_secs(19)..Duration::from_secs(35);

const fn doubting(edge_doubts: f64) -> Tactics {
    Tactics { edge_doubts, ..Tactics::USUAL }
}

const fn narrowing(tactics: Tactics) -> Tactics {
    Tactics { narrows_regions: true, ..tactics }
}
