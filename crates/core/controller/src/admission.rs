//! Whether a real forecast is in time and in order: the one set of rules, whether or not a controller runs the bus.
//!
//! Sessions are ordered by their times of issue, so one from the future would shut out all others until then. A forecast
//! is therefore refused if it was early *when it came*. That is final, so until the clocks have been compared it only waits.
//! And a right forecast can show that the newest session was from the future, as after all clocks have been ahead.

use crate::{ForecastError, ForecastKind, ForecastRecord};
use feederwide_model::timings::{CLOCK_ERROR, HORIZON, LONGEST_LEAD};
use feederwide_model::tolerance::DEADLINE;
use feederwide_model::{SessionId, UnixTime};
use std::time::Duration;

/// A session from the disk counts as having come this long ago. So it is [disproved](Standpoint::is_disproved_by) if it is still
/// ahead by more than a clock's error. That harms no right one, since no bus votes before the time of issue.
const SINCE_SAVED: Duration = HORIZON.saturating_sub(CLOCK_ERROR);

/// What a bus knows at one moment. A controller has it from its neighbours, and a standby from its host and its disk.
#[derive(Clone, Copy, Debug)]
pub struct Standpoint {
    /// The newest session.
    pub newest: SessionId,
    /// How long ago this process learnt of that.
    pub known_for: Duration,
    /// Whether it came from the disk, and so may have been known for longer.
    pub is_from_the_disk: bool,
    /// The host's own clock.
    pub own: UnixTime,
    /// The best guess of the time.
    pub time: UnixTime,
    /// What the clocks say together, once they have been compared.
    pub compared: Option<Compared>,
    /// The time by which two clocks last agreed, if any have.
    pub borne_out: Option<UnixTime>,
}

/// The time by several clocks.
#[derive(Clone, Copy, Debug)]
pub struct Compared {
    /// Their median. Of two, the later.
    pub agreed: UnixTime,
    /// The earliest that it may be, which differs only if there are just two.
    pub earliest: UnixTime,
    /// The same, but no earlier than when the bus heard of the newest session.
    pub earliest_once_heard: UnixTime,
}

impl Standpoint {
    /// Whether the client's clock agrees with the others, or else the host's, that the newest session was from the future.
    /// The others alone would not do: all of them can be behind after a power cut.
    ///
    /// One whose time has nearly come could also be right, and seem to have come early through a jump of the monotonic clock.
    /// So the client's numbers must then contradict its times as well.
    pub fn is_disproved_by(&self, record: &ForecastRecord) -> bool {
        let time = self.compared.map_or(self.own, |clocks| clocks.agreed);
        let since = if self.is_from_the_disk { self.known_for.max(SINCE_SAVED) } else { self.known_for };
        let judged_at = if record.contradicts(self.newest) { time - since } else { time };
        self.newest.issued() - judged_at > HORIZON && record.is_current_at(time)
    }

    /// Whether a later session has begun, and stands.
    pub fn has_passed(&self, record: &ForecastRecord) -> bool {
        record.session() < self.newest && !self.is_disproved_by(record)
    }

    /// Whether a forecast's number shows that it is dated too early. The client may yet publish that number with the right
    /// time, so it must not be taken and reported as failed.
    pub fn is_misdated(&self, record: &ForecastRecord) -> bool {
        record.contradicts(self.newest) && !self.is_disproved_by(record)
    }

    /// The answer to a forecast from before the newest session. Only the neighbours know when a session from the disk has
    /// come, and they will tell if it is void.
    pub fn refusal_of_older(&self, record: &ForecastRecord) -> ForecastError {
        let (given, current) = (record.forecast.session, self.newest.number());
        let may_be_void =
            self.is_from_the_disk && record.contradicts(self.newest) && record.is_current_at(self.time);
        if may_be_void { ForecastError::SeemsStale(current) } else { ForecastError::Stale { given, current } }
    }

    /// Whether a forecast had been issued by now.
    ///
    /// A single clock may be ahead by any amount, so it vouches only for a forecast that it finds current: the client's
    /// clock then agrees with it.
    pub fn check_not_early(&self, record: &ForecastRecord) -> Result<(), ForecastError> {
        let is_known = record.session() <= self.newest;
        match self.compared {
            Some(Compared { agreed, earliest, earliest_once_heard }) => {
                record.check_not_early(agreed)?;
                // A clock that has yet to reach the session which the tree is in has been outvoted already.
                let is_outvoted = self.newest.issued() - earliest_once_heard > HORIZON;
                if is_known || is_outvoted || record.is_current_at(agreed) {
                    return Ok(());
                }
                // Until some other clock has agreed with either of the two, it is one's word against the other's.
                let checked = record.check_not_early(earliest);
                checked.map_err(|why| if self.borne_out.is_some() { why } else { why.by_lone_clock() })
            }
            None if is_known && self.is_disproved_by(record) => Err(ForecastError::Undated),
            None if is_known => Ok(()),
            None => {
                record.check_not_early(self.time).map_err(ForecastError::by_lone_clock)?;
                let is_vouched_for = self.is_surely_issued(record) || record.is_current_at(self.own);
                if is_vouched_for { Ok(()) } else { Err(ForecastError::Undated) }
            }
        }
    }

    /// Whether two clocks have agreed that a forecast had been issued by now. The client's may be one of them.
    pub fn is_surely_issued(&self, record: &ForecastRecord) -> bool {
        record.is_current_at(self.time) || self.borne_out.is_some_and(|time| !record.is_early_at(time))
    }
}

impl ForecastRecord {
    fn check_not_early(&self, time: UnixTime) -> Result<(), ForecastError> {
        if self.is_early_at(time) { Err(ForecastError::FromTheFuture(self.issued - time)) } else { Ok(()) }
    }

    pub(crate) fn is_early_at(&self, time: UnixTime) -> bool {
        self.issued - time > LONGEST_LEAD
    }

    /// Whether its session is under way at this `time`.
    pub(crate) fn is_current_at(&self, time: UnixTime) -> bool {
        !self.is_early_at(time) && time - self.issued < DEADLINE
    }

    /// Whether it comes after `session` by its number, but before it by its time of issue.
    pub(crate) fn contradicts(&self, session: SessionId) -> bool {
        self.kind == ForecastKind::Real
            && self.session() < session
            && self.forecast.session > session.number()
    }
}
