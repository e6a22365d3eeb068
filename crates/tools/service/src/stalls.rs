//! How long a request may have waited for this process.

use std::sync::Mutex;
use std::time::{Duration, Instant};

/// The clock is read this often.
pub(crate) const LOOK_EVERY: Duration = Duration::from_millis(100);

/// A longer time between two readings is a stall.
const STALL: Duration = Duration::from_millis(500);

/// The requests that have piled up in a stall are all read within this time.
const CATCHING_UP: Duration = Duration::from_millis(500);

pub(crate) struct Stalls(Mutex<Readings>);

struct Readings {
    last: Instant,
    /// The last stall, while requests from it may still be unread.
    stall: Option<std::ops::Range<Instant>>,
}

impl Stalls {
    pub fn new(now: Instant) -> Self {
        Self(Mutex::new(Readings { last: now, stall: None }))
    }

    /// Notes a reading. Returns the earliest at which a request can have come that is read `now`.
    pub fn look(&self, now: Instant) -> Instant {
        let Readings { last, stall } = &mut *self.0.lock().expect("nothing panics while it is held");
        if now - *last > STALL {
            *stall = Some(stall.as_ref().map_or(*last, |earlier| earlier.start)..now);
        }
        stall.take_if(|stall| now - stall.end > CATCHING_UP);
        *last = now.max(*last);
        stall.as_ref().map_or(now, |stall| stall.start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_that_is_read_just_after_a_stall_may_be_from_its_start() {
        let start = Instant::now();
        let (stalls, at) = (Stalls::new(start), |tick| start + LOOK_EVERY * tick);
        assert_eq!([1, 100, 101, 200].map(|tick| stalls.look(at(tick))), [at(1); 4]);
        assert_eq!((201..300).find(|&tick| stalls.look(at(tick)) == at(tick)), Some(206));
    }
}
