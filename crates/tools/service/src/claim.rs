//! Which copy of the service is at work.
//!
//! That copy renews its claim for as long as it is fit for work. Another takes over once it has seen the same claim for
//! some time by its own monotonic clock, so the copies' wall clocks do not matter.

use crate::ledger::{Claim, Ledger};
use anyhow::Result;
use std::sync::Mutex;
use std::time::{Duration, Instant};

/// A copy that has not renewed its claim for this long is replaced.
pub(crate) const CLAIM_LASTS: Duration = Duration::from_secs(4);

/// Until when the loop of sessions counts as alive.
pub(crate) struct Fitness(Mutex<Instant>);

impl Fitness {
    pub fn new() -> Self {
        Self(Mutex::new(Instant::now() + CLAIM_LASTS))
    }

    /// The loop says how long its next piece of work can take.
    pub fn lasts(&self, time: Duration) {
        *self.0.lock().expect("nothing panics while it is held") = Instant::now() + time;
    }

    pub fn is_fit(&self) -> bool {
        Instant::now() < *self.0.lock().expect("nothing panics while it is held")
    }
}

/// One copy.
pub(crate) struct Claimant {
    copy: i64,
    /// The last claim that it saw, and when it first did.
    seen: Option<(Claim, Instant)>,
}

impl Claimant {
    pub fn new() -> Self {
        Self { copy: rand::random(), seen: None }
    }

    /// Renews or takes the claim if it may. Returns whether it has it. A copy that is not fit keeps it until another takes it.
    pub fn claim(&mut self, ledger: &Ledger, is_fit: bool, now: Instant, unix_s: f64) -> Result<bool> {
        let found = ledger.claim()?;
        self.seen = self.seen.filter(|&(seen, _)| Some(seen) == found).or(found.map(|claim| (claim, now)));
        let is_own = found.is_some_and(|claim| claim.copy == self.copy);
        let has_lapsed = self.seen.is_none_or(|(_, since)| now - since >= CLAIM_LASTS);
        if is_fit && (is_own || has_lapsed) {
            return ledger.replace_claim(found, Claim { copy: self.copy, unix_s });
        }
        Ok(is_own)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second in which the spare copy takes over, if the other `is_fit` as given.
    fn takeover_s(spare_ahead_s: f64, is_fit: fn(u32) -> bool) -> Option<u32> {
        let (folder, start) = (tempfile::tempdir().unwrap(), Instant::now());
        let (ledger, mut first, mut spare) =
            (Ledger::in_folder(folder.path()), Claimant::new(), Claimant::new());
        (0..12).find(|&second| {
            let (now, unix_s) = (start + Duration::from_secs(second.into()), f64::from(second));
            assert!(first.claim(&ledger, is_fit(second), now, unix_s).unwrap());
            let has_taken = spare.claim(&ledger, true, now, unix_s + spare_ahead_s).unwrap();
            assert_ne!(first.claim(&ledger, false, now, unix_s).unwrap(), has_taken);
            has_taken
        })
    }

    #[test]
    fn a_wrong_clock_voids_no_claim() {
        assert_eq!([20.0, -3600.0].map(|ahead_s| takeover_s(ahead_s, |_| true)), [None; 2]);
    }

    #[test]
    fn a_copy_whose_loop_hangs_loses_its_claim() {
        assert_eq!(takeover_s(0.0, |second| second <= 3), Some(7));
    }
}
