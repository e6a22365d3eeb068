//! Whether a device that answers can be counted on to take a setpoint. One that cannot is left out of the sessions.

use feederwide_model::{DeviceTiming, Instant, Setpoint};
use std::time::Duration;

/// A changeover takes about as long as five readings, and must fit into a session.
pub const SLOWEST_READING: Duration = Duration::from_secs(7);

/// A setpoint that has failed this many times in a row, with a good reading between, is refused.
const TRIES: u32 = 2;

/// What only a commit can test may void that commit. So it is tried after a rest, and then half as often each time.
const FIRST_REST: Duration = Duration::from_secs(30 * 60);
const LONGEST_REST: Duration = Duration::from_secs(24 * 3600);

pub(crate) fn next_rest(last: Duration, first: Duration) -> Duration {
    (2 * last).clamp(first, LONGEST_REST)
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Fitness {
    reading_time: Option<Duration>,
    refusal: Option<Refusal>,
    /// As in the last [`Reading`](crate::Reading).
    pub doubt: Option<String>,
    last_rest: Duration,
    /// Whether it has been spared a rest since it last took a setpoint.
    was_excused: bool,
}

#[derive(Clone, Debug)]
struct Refusal {
    setpoint: Setpoint,
    problem: String,
    tries: u32,
    /// Whether the last try only got no answer.
    is_unanswered: bool,
    /// Whether a rehearsal has failed too. Only then does one that succeeds show that the device is mended.
    shows_in_rehearsal: bool,
    rehearsal_due: Instant,
    rests_until: Option<Instant>,
}

impl Fitness {
    /// A renewal takes about as long as two readings, and must fit into the revert timer.
    pub fn note_reading(&mut self, time: Duration, timing: DeviceTiming, now: Instant) {
        self.reading_time = Some(time).filter(|&time| time > SLOWEST_READING.min(timing.revert / 2));
        self.refusal.take_if(|refusal| refusal.rests_until.is_some_and(|until| until <= now));
    }

    /// The device cannot be read, which may be why a setpoint has failed once.
    pub fn note_lost(&mut self) {
        self.refusal.take_if(|refusal| refusal.tries < TRIES);
    }

    pub fn note_taken(&mut self) {
        (self.refusal, self.last_rest, self.was_excused) = (None, Duration::ZERO, false);
    }

    pub fn note_refused(&mut self, setpoint: Setpoint, problem: &str) {
        let tries = self.refusal.as_ref().map_or(1, |refusal| refusal.tries.saturating_add(1));
        self.refusal = Some(Refusal {
            setpoint,
            problem: problem.into(),
            tries,
            is_unanswered: false,
            shows_in_rehearsal: false,
            rehearsal_due: Instant::default(),
            rests_until: None,
        });
    }

    /// That was no refusal in words. A line that is slow for a while does the same, so the first rest is waived.
    pub fn note_unanswered(&mut self) {
        if let Some(refusal) = &mut self.refusal {
            refusal.is_unanswered = true;
        }
    }

    /// The setpoint to rehearse while the device is released.
    pub fn rehearsal(&self, now: Instant) -> Option<Setpoint> {
        let is_due = |refusal: &&Refusal| refusal.rests_until.is_none() && refusal.rehearsal_due <= now;
        self.refusal.as_ref().filter(is_due).map(|refusal| refusal.setpoint)
    }

    pub fn note_rehearsal(&mut self, has_passed: bool, timing: DeviceTiming, now: Instant) {
        let Some(refusal) = &mut self.refusal else { return };
        if !has_passed {
            (refusal.shows_in_rehearsal, refusal.tries) = (true, refusal.tries.max(TRIES));
            // None of its writes may land after the next has passed, when the device may have a setpoint again.
            refusal.rehearsal_due = now + timing.write_delay;
        } else if refusal.shows_in_rehearsal || refusal.tries < TRIES {
            self.refusal = None;
        } else if refusal.is_unanswered && !self.was_excused {
            (self.refusal, self.was_excused) = (None, true);
        } else {
            self.last_rest = next_rest(self.last_rest, FIRST_REST);
            refusal.rests_until = Some(now + self.last_rest);
        }
    }

    /// Why it cannot be counted on.
    pub fn problem(&self) -> Option<String> {
        let slow =
            |time: Duration| format!("it answers too slowly: a reading takes {:.1} s", time.as_secs_f64());
        let refusal = self.refusal.as_ref().filter(|refusal| refusal.tries >= TRIES);
        let refused =
            refusal.map(|refusal| format!("it did not take its last setpoint: {}", refusal.problem));
        self.reading_time.map(slow).or(refused).or_else(|| self.doubt.clone())
    }
}
