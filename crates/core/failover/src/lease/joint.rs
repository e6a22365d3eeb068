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
        let expires = counted.filter_map(|(_, lease)| Some((*lease)?.expires)).max()?;
        Some(Lease { epoch: Epoch(self.gains), expires })
    }
}
