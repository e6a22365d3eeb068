//! The time of day, which answers two questions about a forecast: how old it is, and whether it is older than a boot.
//!
//! The second is answered by comparing two *stamps*: the forecast's time of issue, and the boot's time by the tree's
//! clocks. A monotonic clock that jumps cannot make the boot the earlier, as it could with an age and an uptime.
//! No bus votes before the time of issue, so every boot after a vote is the later stamp, by the same tree's clocks.
//!
//! If the clocks are set forward later, they may have been behind when the boots were stamped. The stamps then move with them.
//! A monotonic clock that has stood still looks the same. But a forecast that a bus has once found newer than its boot was
//! dated by the client's clock, and so bounds that boot whatever its own clocks do afterwards.

use crate::timing::Start;
use feederwide_model::timings::{CLOCK_ERROR, DEADLINE, LONGEST_LEAD};
use feederwide_model::{Instant, UnixTime};
use std::time::Duration;

/// When some bus has booted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BootStamp {
    /// By the tree's time as it was then.
    pub stamp: UnixTime,
    /// The latest that it can have been, if the clocks have been set forward since. A bus that booted after that has not seen it.
    pub latest: UnixTime,
}

impl BootStamp {
    /// The same, if nothing bounds the boot.
    pub(crate) fn unbounded(self) -> Self {
        Self { latest: UnixTime::from_micros(i64::MAX), ..self }
    }

    /// This one, unless one that was told `before` is earlier. Of the same boot, the newer word counts.
    pub(crate) fn or_earlier(self, before: Option<Self>) -> Self {
        before.filter(|before| before.stamp < self.stamp).unwrap_or(self)
    }
}

/// What a bus knows of the time of day at one moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Clocks {
    /// By its host's wall clock.
    pub own: UnixTime,
    /// The tree's time, unless the clocks have yet to be compared: after the boot, or again after one of them jumped.
    pub agreed: Option<UnixTime>,
    /// Whether enough clocks went into that to outvote a wrong one.
    pub has_majority: bool,
    /// Whether no other host's clock has gone into it since the boot.
    pub is_lone: bool,
    /// Whether none has gone into the stamp below.
    pub has_lone_stamp: bool,
    /// The tree's time at the boot or later, from when that was first known.
    pub booted: Option<UnixTime>,
    /// For how long a neighbour has seen the monotonic clock stand still since then.
    pub paused: Duration,
}

/// The same in a form that lasts: each clock as the moment at which it read zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Calendar {
    own: Start,
    agreed: Option<Start>,
    pub has_majority: bool,
    pub is_lone: bool,
    pub booted: Option<UnixTime>,
    /// The time of issue of the first forecast that was [fresh](Self::is_fresh) here.
    pub first_fresh: Option<UnixTime>,
    /// How far the tree's time has gone forward since the boot was stamped.
    set_forward_us: i64,
    /// The same when the clocks were last compared.
    compared_us: i64,
    /// How far it has seemed to go beyond all pauses that were measured. The clocks may have been set just as a link jumped.
    unexplained_us: i64,
    /// How much further it has seemed to go, because the monotonic clock has stood still.
    stood_still_us: i64,
    /// Whether a link has shown a jump since the clocks were last compared.
    pub has_link_jumped: bool,
}

impl Calendar {
    /// A bus that `may_be_moved` may have lost votes, and may have had its boot stamped in another tree.
    pub fn new(clocks: Clocks, booted_at: Start, may_be_moved: bool, now: Instant) -> Self {
        let Clocks { own, agreed, has_majority, is_lone, booted, paused, .. } = clocks;
        let zero = |reading: UnixTime| Start::at(now).plus_micros(reading.as_micros().saturating_neg());
        // Without a majority, the tree's time may be that of one clock which is ahead. But that other tree may have had
        // only the one that is behind, and the stamp is then all that speaks against a forgotten commit.
        let time =
            agreed.map_or(own, |agreed| if has_majority || may_be_moved { agreed } else { agreed.min(own) });
        let boot_by_now = time - booted_at.age(now);
        let since_stamp_us = |boot: UnixTime| {
            let span = booted.map(|stamp| boot - stamp).filter(|&span| span > CLOCK_ERROR);
            span.map_or(0, |span| span.as_micros().try_into().unwrap_or(i64::MAX))
        };
        Self {
            own: zero(own),
            agreed: agreed.map(zero),
            has_majority,
            is_lone,
            booted,
            first_fresh: None,
            set_forward_us: since_stamp_us(boot_by_now),
            compared_us: 0,
            unexplained_us: since_stamp_us(boot_by_now - paused),
            stood_still_us: 0,
            has_link_jumped: false,
        }
    }

    /// The same, with the stamps left where they were `before`, unless they `may_move` and no pause explains the change.
    pub fn after(mut self, before: Self, may_move: bool) -> Self {
        (self.first_fresh, self.stood_still_us) = (before.first_fresh, before.stood_still_us);
        if before.has_link_jumped && self.is_agreed() {
            self.stood_still_us = self.set_forward_us.saturating_sub(before.compared_us).max(0);
        }
        self.set_forward_us = match (before.has_link_jumped, may_move) {
            (true, _) => before.compared_us,
            (false, true) => self.set_forward_us.saturating_sub(self.stood_still_us).max(0),
            (false, false) => before.set_forward_us,
        };
        if !may_move {
            self.unexplained_us = self.unexplained_us.min(before.unexplained_us);
        }
        self.compared_us = if self.is_agreed() { self.set_forward_us } else { before.compared_us };
        self.has_link_jumped = before.has_link_jumped && !self.is_agreed();
        self
    }

    /// The latest that a boot with this `stamp` can have been.
    fn restamp(self, stamp: UnixTime) -> UnixTime {
        UnixTime::from_micros(stamp.as_micros().saturating_add(self.set_forward_us.max(self.unexplained_us)))
    }

    /// This bus's own boot.
    pub fn boot(self) -> Option<BootStamp> {
        self.booted.map(|stamp| BootStamp { stamp, latest: self.restamp(stamp) })
    }

    /// Another's, moved by what this bus has seen of the clocks, if that is more.
    pub fn moved(self, boot: BootStamp) -> BootStamp {
        BootStamp { latest: boot.latest.max(self.restamp(boot.stamp)), ..boot }
    }

    pub fn is_agreed(self) -> bool {
        self.agreed.is_some()
    }

    /// When a forecast was `issued`, by the host's own clock.
    pub fn by_own_clock(self, issued: UnixTime) -> Start {
        self.own.plus_micros(issued.as_micros())
    }

    /// Whether the host's own clock puts its session under way.
    pub fn looks_current(self, issued: UnixTime, now: Instant) -> bool {
        let start = self.by_own_clock(issued);
        start <= Start::at(now + LONGEST_LEAD) && start.age(now) < DEADLINE
    }

    /// When it was issued by the tree's time.
    pub fn date(self, issued: UnixTime) -> Option<Start> {
        Some(self.agreed?.plus_micros(issued.as_micros()))
    }

    /// When the time of issue comes, if it is yet to. A clock that is far behind must not make the bus wait for long.
    pub fn lies_ahead(self, issued: UnixTime, now: Instant) -> Option<Instant> {
        let at = self.date(issued).unwrap_or(self.by_own_clock(issued)).after(Duration::ZERO);
        (now < at && at <= now + LONGEST_LEAD + CLOCK_ERROR).then_some(at)
    }

    /// Whether that is not known to be in the future.
    pub fn is_credible(self, issued: UnixTime, now: Instant) -> bool {
        self.date(issued).is_none_or(|start| start <= Start::at(now + LONGEST_LEAD))
    }

    /// Whether it may have been before the boot all the same, by the clocks of the client and of another tree.
    pub fn is_near_boot(self, issued: UnixTime) -> bool {
        self.booted.is_some_and(|booted| issued - booted < LONGEST_LEAD + CLOCK_ERROR)
    }

    /// Whether a session that was known of at `start` cannot have been issued by then, unless the tree's time is behind.
    pub fn is_before_issue(self, start: Start, issued: UnixTime) -> bool {
        self.date(issued - (LONGEST_LEAD + CLOCK_ERROR)).is_some_and(|earliest| start < earliest)
    }

    /// Whether it is known to have been after the boot.
    pub fn is_fresh(self, issued: UnixTime, now: Instant) -> bool {
        let is_after_boot = self.booted.is_some_and(|booted| self.restamp(booted) <= issued);
        (is_after_boot || self.first_fresh.is_some_and(|first| first < issued))
            && self.is_credible(issued, now)
    }
}
