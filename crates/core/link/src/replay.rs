//! Takes each sequence number once, in any order within a window.

/// The sequence numbers seen so far. They count from 1.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ReplayWindow {
    highest: u64,
    /// Bit `n` is set if `highest - n` has been seen.
    seen: u128,
    taken: u64,
}

impl ReplayWindow {
    pub fn new() -> Self {
        Self { highest: 0, seen: 1, taken: 0 }
    }

    /// Whether `sequence` is certainly new. One too old to tell counts as seen.
    pub fn is_new(&self, sequence: u64) -> bool {
        match self.highest.checked_sub(sequence) {
            None => true,
            Some(behind) => behind < u128::BITS.into() && self.seen >> behind & 1 == 0,
        }
    }

    /// Whether `sequence` is above all that have been seen.
    pub fn is_newest(&self, sequence: u64) -> bool {
        sequence > self.highest
    }

    /// Records a new number, once its datagram has proved authentic.
    pub fn take(&mut self, sequence: u64) {
        assert!(self.is_new(sequence), "a datagram is taken once");
        if let Some(ahead) = sequence.checked_sub(self.highest) {
            self.seen = self.seen.unbounded_shl(ahead.try_into().unwrap_or(u32::MAX));
            self.highest = sequence;
        }
        self.seen |= 1 << (self.highest - sequence);
        self.taken += 1;
        assert!(self.taken <= self.highest, "no more numbers are taken than there are");
    }

    /// The share of the numbers so far that have not arrived.
    pub fn missing_share(&self) -> f64 {
        (self.highest - self.taken) as f64 / self.highest.max(1) as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use std::collections::BTreeSet;

    proptest! {
        #[test]
        fn a_number_is_new_exactly_if_unseen_and_recent(numbers in prop::collection::vec(1..400u64, 0..600)) {
            let (mut window, mut taken) = (ReplayWindow::new(), BTreeSet::new());
            for number in numbers {
                let recent = number + 128 > taken.last().copied().unwrap_or(0);
                prop_assert_eq!(window.is_new(number), recent && !taken.contains(&number));
                if window.is_new(number) {
                    window.take(number);
                    taken.insert(number);
                }
            }
        }
    }
}
