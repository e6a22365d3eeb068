//! Whether a device may be written to.
//!
//! Modbus devices obey anyone, so a former incarnation must stop by itself. Its *lease* tells it when, by its own clock.
//! But the clock of a paused virtual machine stands still, so it wakes with a lease that looks live. A change therefore
//! also needs evidence that no successor has begun, and that evidence must have been asked for *after* the need arose.
//! There are two kinds, and neither rests on a clock's rate:
//!
//! - **The device is just as this incarnation left it.** Every incarnation begins by *marking* the device: it gives it
//!   another [`Claim`]. So a successor shows in the device. This costs no message to any other host.
//! - **The lease has been confirmed since the device was found otherwise.** Then whatever changed it was no successor.
//!   The device is read again before the write, in case the confirmation has itself waited out a pause.
//!
//! Without standbys, the first kind is enough for a release, even once the lease has ended.
//!
//! A pause between the evidence and the write still lets that one write through. The true holder watches for it.

use crate::{Claim, Contents};
use feederwide_model::{DeviceTiming, Instant};

/// What the lease allows. All times are on the host's monotonic clock.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Terms {
    /// Until when a device may be changed.
    pub change_until: Instant,
    /// Until when the timer may be restarted, of a device that has just been found to hold its setpoint.
    pub renew_until: Instant,
    /// When the newest question was *asked* whose answer showed that no successor had begun.
    pub confirmed_at: Instant,
    /// When the leases of all former incarnations end, once that is known.
    pub former_until: Option<Instant>,
    /// Since when every host that can have held the lease before has been heard. One that is silent may be paused.
    pub all_heard_since: Instant,
    /// Until when a former holder may go on renewing the setpoint of a device that it finds with its own mark.
    pub formers_renew_until: Instant,
    /// Whether this incarnation is such a former holder.
    pub is_holdover: bool,
    /// Whether it lacks the lease and knows of nobody who has it. An operator's cap then needs no claim on the device.
    pub is_unheld: bool,
    /// Whether it has no standbys, has caught up, and knows of no second copy and of no pause since its lease was last confirmed.
    pub is_unrivalled: bool,
    /// The longest timings of the other hosts that can hold the lease. A device may still have such a timer.
    pub others_timing: DeviceTiming,
    /// With standbys: this host's place among those that can hold the lease, which decides the marks that it may use.
    pub rank: Option<usize>,
}

const PAST: Instant = Instant::from_micros(0);

impl Terms {
    /// For controllers that have not caught up yet. They keep up the setpoints in force, and change nothing.
    pub const RENEW_ONLY: Self = Self {
        change_until: PAST,
        renew_until: Instant::NEVER,
        confirmed_at: PAST,
        former_until: None,
        all_heard_since: PAST,
        formers_renew_until: PAST,
        is_holdover: false,
        is_unheld: false,
        is_unrivalled: false,
        others_timing: DeviceTiming::NONE,
        rank: None,
    };

    /// From when no write of a former incarnation can still land, once that is known.
    pub(crate) fn formers_settled_at(self, timing: DeviceTiming) -> Option<Instant> {
        self.former_until.map(|until| until + timing.max(self.others_timing).write_delay)
    }
}

/// A home and its first three standbys. Any further one shares the lengths below theirs, as a host with a short timer does.
const RANKS_WITH_MARKS: i32 = 4;

/// Each has two, so that every start changes the mark.
const RANKED_MARKS: i32 = 2 * RANKS_WITH_MARKS;

/// Every length from this on belongs to one rank. A shorter timer cannot spare so many marks, and hosts share its lengths.
const LEAST_RANKED_S: i32 = 23;

/// The home's marks are this length, and every fourth from it.
const HOME_MARK_S: i32 = 30;

/// Whether no other host can choose the marks of one with this `rank`, whatever its timer is. That needs no word from it.
pub(crate) fn has_own_marks(timing: DeviceTiming, rank: Option<usize>) -> bool {
    rank.is_some_and(|rank| (rank as i32) < RANKS_WITH_MARKS)
        && timing.revert.as_secs() as i32 + 1 - RANKED_MARKS >= LEAST_RANKED_S
}

/// The mark for a device that has been `found` with this one. Marks count down from the revert time and start again: 30, 29, 28,
/// 27, 26, 30. Only after a whole round of successors can a former holder find its own.
///
/// A host with a `rank` takes only every fourth: 30 and 26 at the home, 29 and 25 at the first standby, and so on. So no
/// other host ever brings its mark back, however long it is paused, unless that is below [`LEAST_RANKED_S`].
pub(crate) fn mark_after(found: Claim, timing: DeviceTiming, rank: Option<usize>) -> Claim {
    let longest_s = if rank >= Some(RANKS_WITH_MARKS as usize) { LEAST_RANKED_S - 1 } else { i32::MAX };
    let revert_s = longest_s.min(timing.revert.as_secs() as i32);
    let rank = rank.filter(|_| revert_s >= LEAST_RANKED_S);
    let count = (revert_s / 6).max(rank.map_or(2, |_| RANKED_MARKS));
    let is_own =
        |mark_s: &i32| rank.is_none_or(|rank| (mark_s + rank as i32 - HOME_MARK_S) % RANKS_WITH_MARKS == 0);
    let marks = (revert_s + 1 - count..=revert_s).rev().filter(is_own);
    let marks = marks.map(|mark_s| Claim(mark_s.unsigned_abs()));
    marks.clone().find(|&mark| mark < found).or(marks.max()).unwrap_or(Claim(revert_s.unsigned_abs()))
}

/// The evidence that no successor has touched one device.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Permit {
    /// What the device last held, and since when that has been known. `None` if this incarnation has left it so.
    seen: Option<(Contents, Option<Instant>)>,
}

impl Permit {
    /// The device has been found to hold `contents`.
    pub fn found(&mut self, contents: Contents, now: Instant) {
        if self.contents() != Some(contents) {
            self.seen = Some((contents, Some(now)));
        }
    }

    /// A write that was permitted has had just the effect that it should.
    pub fn left(&mut self, contents: Contents) {
        self.seen = Some((contents, None));
    }

    /// The device could not be read. Nor could a successor have marked it then, so finding it unchanged will prove nothing.
    pub fn lost(&mut self) {
        self.seen = None;
    }

    pub fn contents(&self) -> Option<Contents> {
        self.seen.map(|(contents, _)| contents)
    }

    /// Whether the device may be changed, if it has only just been read.
    pub fn allows_change(&self, terms: Terms, now: Instant) -> bool {
        let is_explained =
            |(_, found_at): (_, Option<Instant>)| found_at.is_none_or(|at| at < terms.confirmed_at);
        now < terms.change_until && self.seen.is_some_and(is_explained)
    }

    /// Whether a host whose witnesses are silent may take back its own setpoint. That only forestalls the timer.
    pub fn allows_release_without_lease(&self, terms: Terms) -> bool {
        terms.former_until.is_none() && !terms.is_holdover && self.is_as_left()
    }

    pub fn is_as_left(&self) -> bool {
        matches!(self.seen, Some((_, None)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[test]
    fn every_start_changes_the_mark_and_no_two_candidates_share_one() {
        let mut ranks = std::collections::BTreeMap::new();
        for (revert_s, rank) in (30..100).flat_map(|revert_s| (0..4).map(move |rank| (revert_s, rank))) {
            let timing = DeviceTiming { revert: Duration::from_secs(revert_s as u64), ..Default::default() };
            for found_s in 0..110 {
                let mark_s = mark_after(Claim(found_s), timing, Some(rank)).0;
                assert!(mark_s != found_s && (revert_s * 3 / 4 + 1..=revert_s).contains(&mark_s));
                assert_eq!(*ranks.entry(mark_s).or_insert(rank), rank);
            }
        }
    }

    #[test]
    fn a_further_standby_takes_no_mark_of_the_first_four_candidates() {
        for (revert_s, rank) in (12..100).flat_map(|revert_s| [4, 5].map(|rank| (revert_s, Some(rank)))) {
            let timing = DeviceTiming { revert: Duration::from_secs(revert_s), ..Default::default() };
            let is_shared = |found_s| {
                let mark_s = mark_after(Claim(found_s), timing, rank).0;
                mark_s != found_s && (mark_s as i32) < LEAST_RANKED_S
            };
            assert!((0..110).all(is_shared) && !has_own_marks(timing, rank));
        }
    }

    #[test]
    fn no_host_with_a_shorter_timer_chooses_a_mark_that_another_counts_as_its_own() {
        let hosts = (4..100).flat_map(|revert_s| (0..4).map(move |rank| (revert_s, Some(rank))));
        let mut ranks = std::collections::BTreeMap::new();
        for (revert_s, rank) in hosts.rev() {
            let timing = DeviceTiming { revert: Duration::from_secs(revert_s), ..Default::default() };
            for found_s in 0..110 {
                let mark_s = mark_after(Claim(found_s), timing, rank).0;
                assert!(mark_s != found_s && (revert_s * 2 / 3..=revert_s).contains(&(mark_s as u64)));
                if has_own_marks(timing, rank) {
                    ranks.entry(mark_s).or_insert(rank);
                }
                assert!(ranks.get(&mark_s).is_none_or(|&owner| owner == rank), "{revert_s}: {mark_s}");
            }
        }
    }
}
