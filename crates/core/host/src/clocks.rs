//! Watches the machine's clocks for the buses inside blocks, which no heartbeat wakes, and for the supervisors.

use crate::schedule::Task;
use crate::{Host, Now, Tap};
use feederwide_model::timings::{CLOCK_STEP, LINK_HEARTBEAT};
use feederwide_model::{Instant, UnixTime};
use std::time::Duration;

pub(crate) struct ClockWatch {
    /// The last reading, as corrected.
    last: Now,
    /// The one that all the controllers were last given.
    shared: Now,
    /// What the other hosts' clocks said then.
    opinion: (Option<Duration>, Duration),
    /// The uncorrected reading up to which the supervisors know of lost time.
    accounted: Now,
}

impl ClockWatch {
    pub fn new(now: Now) -> Self {
        Self { last: now, shared: now, opinion: Default::default(), accounted: now }
    }
}

impl Now {
    /// What the clocks show at another `instant`, unless one is set.
    pub fn at(self, instant: Instant) -> Self {
        let passed_us = instant.as_micros().wrapping_sub(self.instant.as_micros()).cast_signed();
        Self { instant, wall: UnixTime::from_micros(self.wall.as_micros().saturating_add(passed_us)) }
    }
}

impl<T: Tap> Host<T> {
    /// The last reading of the clocks, as the other hosts correct it.
    pub fn last_time(&self) -> Now {
        self.clocks.last
    }

    /// Corrects a reading by the other hosts' clocks. Every reading that a controller gets comes through here.
    pub(crate) fn corrected(&mut self, now: Now) -> Now {
        let now = Now { wall: self.failover.correct_wall_clock(now.wall, now.instant), ..now };
        if !self.blocks.is_empty() {
            self.share_any_step(now);
        }
        self.clocks.last = now;
        now
    }

    /// A controller tells a wall clock that is set back from a monotonic one that leaps by how soon it sees that. So it
    /// gets the readings on both sides of the step.
    fn share_any_step(&mut self, now: Now) {
        let ClockWatch { last, shared, opinion, .. } = self.clocks;
        let then = now.wall - (now.instant - shared.instant);
        self.clocks.opinion = (self.failover.second_opinion(), self.failover.other_clock_behind());
        if (then - shared.wall).max(shared.wall - then) < CLOCK_STEP / 4 && opinion == self.clocks.opinion {
            return;
        }
        self.clocks.shared = now;
        for (place, bus) in self.buses.iter_mut().enumerate().filter(|(_, bus)| bus.block.is_some()) {
            let Some(running) = &mut bus.running else { continue };
            for reading in [last, now] {
                running.controller.set_wall_clock(reading.instant, self.settings.clock, reading.wall);
            }
            self.schedule.mark(Task::Controller(place));
        }
    }

    /// Tells the supervisors by how much the wall clock has run ahead of the monotonic one, also if that is little at each step.
    pub(crate) fn share_lost_time(&mut self, now: Now) {
        let expected = self.clocks.accounted.at(now.instant);
        if now.shows_pause_since(expected) {
            let supervising = self.buses.iter_mut().filter_map(|bus| bus.supervising.as_mut());
            supervising.for_each(|own| own.supervisor.on_time_lost(now.wall - expected.wall, now.instant));
        }
        if now.shows_pause_since(expected) || now.wall < expected.wall {
            self.clocks.accounted = now;
        }
    }

    /// When the clocks must next be read.
    pub(crate) fn reading_due(&self) -> Option<Instant> {
        (!self.blocks.is_empty()).then(|| self.clocks.last.instant + LINK_HEARTBEAT)
    }
}
