//! Without standbys: one lease that is made of several.
//!
//! A host then has a lease from each adjacent host, for which the two of them are the whole group. Some of its buses
//! need only the hosts next to *them*, so a host that is down in one tree costs nothing in another. Their joint lease is
//! gained when all those leases are held at once, and kept for as long as any one of them lasts. So a second copy of
//! the host cannot gain it meanwhile.

use super::Lease;
use feederwide_model::{Epoch, Instant};
use std::iter::zip;

/// What one process knows of the leases from a fixed list of witnesses.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Joint {
    parts: Vec<Option<Part>>,
    /// How often it has been gained.
    gains: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Part {
    /// As it was first seen.
    first: Lease,
    /// Whether it has been held together with all the others.
    counts: bool,
}

impl Joint {
    /// Goes on with another list of witnesses, given the place of each in the old one. One that is in both still keeps a
    /// second copy out, whichever list that has.
    pub fn rearranged(&self, places: impl Iterator<Item = Option<usize>>) -> Self {
        Self { parts: places.map(|place| *self.parts.get(place?)?).collect(), gains: self.gains }
    }

    /// Takes the lease that is now held from each witness. Returns the joint one, whose epoch only counts its gains.
    pub fn follow(&mut self, leases: &[Option<Lease>]) -> Option<Lease> {
        self.parts.resize(leases.len(), None);
        for (part, lease) in zip(&mut self.parts, leases) {
            let kept = part.filter(|part| Some(part.first.epoch) == lease.map(|lease| lease.epoch));
            *part = kept.or(lease.map(|first| Part { first, counts: false }));
        }
        // If the clock has stood still, a lease may have ended unnoticed. So each must be renewed after the last was won.
        let newest: Option<Instant> = self.parts.iter().flatten().map(|part| part.first.expires).max();
        if leases.iter().all(|lease| lease.is_some_and(|lease| Some(lease.expires) >= newest)) {
            self.gains += u64::from(self.parts.iter().flatten().all(|part| !part.counts));
            self.parts.iter_mut().flatten().for_each(|part| part.counts = true);
        }
        let counted = zip(&self.parts, leases).filter(|(part, _)| part.is_some_and(|part| part.counts));
        let last = counted.filter_map(|(_, lease)| *lease).max_by_key(|lease| lease.expires)?;
        Some(Lease { epoch: Epoch(self.gains), ..last })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lease(epoch: u64, expires: u64) -> Option<Lease> {
        Some(Lease {
            epoch: Epoch(epoch),
            expires: Instant::from_micros(expires),
            confirmed_at: Instant::default(),
        })
    }

    /// In each step, each of two witnesses renews the lease that it gave, or gives a new one to either copy or to none.
    #[test]
    fn two_copies_never_hold_it_at_once() {
        let mut holds = 0;
        for mut choices in 0..16u32.pow(5) {
            let (mut copies, mut given) = ([Joint::default(), Joint::default()], [(2, 0); 2]);
            for now in 1..=5 {
                for witness in &mut given {
                    *witness = if choices % 4 == 3 { *witness } else { (choices % 4, now) };
                    choices /= 4;
                }
                let holders = (0..).zip(&mut copies).filter_map(|(copy, joint)| {
                    joint.follow(&given.map(|(to, epoch)| lease(epoch, now).filter(|_| to == copy)))
                });
                let holders = holders.count();
                assert!(holders <= 1);
                holds += holders;
            }
        }
        assert!(holds > 0);
    }

    #[test]
    fn it_is_kept_by_any_one_lease_but_not_by_one_that_was_won_after_a_pause() {
        let mut joint = Joint::default();
        assert_eq!(joint.follow(&[lease(1, 10), None]), None);
        assert_eq!(joint.follow(&[lease(1, 10), lease(1, 10)]), lease(1, 10));
        assert_eq!(joint.follow(&[lease(1, 11), None]), lease(1, 11));
        // The first is never renewed again, since another copy has had both meanwhile.
        assert_eq!(joint.follow(&[lease(1, 11), lease(3, 12)]), lease(1, 11));
        assert_eq!(joint.follow(&[None, lease(3, 13)]), None);
        assert_eq!(joint.follow(&[lease(3, 14), lease(3, 14)]), lease(2, 14));
    }
}
