//! A controller's store: atomic saves in order, synced in groups, and what a crash can do to them.

use feederwide_controller::{Slot, Ticket};
use feederwide_faults::DiskDamage;
use rand::Rng;
use rand::seq::IteratorRandom;
use std::collections::{BTreeMap, VecDeque};

type Contents = BTreeMap<Slot, Vec<u8>>;

#[derive(Debug, Default)]
pub(super) struct Disk {
    durable: Contents,
    waiting: VecDeque<(Ticket, Slot, Vec<u8>)>,
    /// How many of the waiting saves the sync under way covers.
    syncing: usize,
    written_last: Option<Slot>,
    backups: Option<Box<Backups>>,
    is_write_only: bool,
}

/// Copies that could be restored: one from a few syncs ago, and one from any time at all.
#[derive(Debug, Default)]
struct Backups {
    copies: [Contents; 2],
    syncs: u32,
}

impl Disk {
    /// Stops keeping what is saved, for a controller that will never boot again to read it.
    pub fn make_write_only(&mut self) {
        self.is_write_only = true;
    }

    /// Starts taking the copies that [`DiskDamage::Old`] needs.
    pub fn keep_backups(&mut self) {
        self.backups.get_or_insert_with(|| {
            Box::new(Backups { copies: [self.durable.clone(), self.durable.clone()], syncs: 1 })
        });
    }

    pub fn contents(&self) -> Vec<(Slot, Vec<u8>)> {
        self.durable.clone().into_iter().collect()
    }

    pub fn save(&mut self, ticket: Ticket, slot: Slot, record: Vec<u8>) {
        self.waiting.push_back((ticket, slot, record));
    }

    /// Keeps a record that no controller waits for.
    pub fn put(&mut self, slot: Slot, record: Vec<u8>) {
        self.durable.insert(slot, record);
    }

    /// Begins a sync of all that waits, unless nothing does or one is under way.
    pub fn begin_sync(&mut self) -> bool {
        let begins = self.syncing == 0 && !self.waiting.is_empty();
        if begins {
            self.syncing = self.waiting.len();
        }
        begins
    }

    /// Ends the sync under way, and tells `saved` of each save that it has made durable.
    pub fn finish_sync(&mut self, random: &mut impl Rng, mut saved: impl FnMut(Ticket)) {
        if let Some(backups) = &mut self.backups {
            backups.syncs += 1;
            for (copy, one_in) in backups.copies.iter_mut().zip([6, backups.syncs]) {
                if random.random_ratio(1, one_in) {
                    copy.clone_from(&self.durable);
                }
            }
        }
        for _ in 0..std::mem::take(&mut self.syncing) {
            saved(self.land_next());
        }
    }

    /// The controller has died.
    pub fn crash(&mut self, damage: DiskDamage, random: &mut impl Rng) {
        let waiting = self.waiting.len();
        let landed = if damage == DiskDamage::Intact { waiting } else { random.random_range(0..=waiting) };
        (0..landed).for_each(|_| _ = self.land_next());
        self.waiting.clear();
        self.syncing = 0;
        match damage {
            DiskDamage::Intact | DiskDamage::PowerLoss => {}
            DiskDamage::Torn => self.tear(random),
            DiskDamage::Corrupt => (0..random.random_range(1..=4)).for_each(|_| self.flip_a_bit(random)),
            DiskDamage::Old => {
                let backups = self.backups.as_ref().expect("a host that may be rolled back keeps backups");
                self.durable.clone_from(&backups.copies[random.random_range(0..2)]);
            }
            DiskDamage::Empty => self.durable.clear(),
        }
    }

    fn land_next(&mut self) -> Ticket {
        let (ticket, slot, record) = self.waiting.pop_front().expect("only waiting saves land");
        if !self.is_write_only {
            self.durable.insert(slot, record);
        }
        self.written_last = Some(slot);
        ticket
    }

    fn tear(&mut self, random: &mut impl Rng) {
        if let Some(content) = self.written_last.and_then(|slot| self.durable.get_mut(&slot)) {
            content.truncate(random.random_range(0..content.len().max(1)));
        }
    }

    fn flip_a_bit(&mut self, random: &mut impl Rng) {
        if let Some(content) = self.durable.values_mut().filter(|content| !content.is_empty()).choose(random)
        {
            let byte = random.random_range(0..content.len());
            content[byte] ^= 1 << random.random_range(0..8);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::SeedableRng;
    use rand_pcg::Pcg64Mcg;
    use std::collections::BTreeSet;

    /// All that one slot can hold after a crash, when versions 1 to 8 of it were synced and version 9 was not.
    fn outcomes(damage: DiskDamage) -> BTreeSet<Option<Vec<u8>>> {
        let outcome = |seed| {
            let (mut disk, mut random) = (Disk::default(), Pcg64Mcg::seed_from_u64(seed));
            disk.keep_backups();
            for version in 1..=9 {
                disk.finish_sync(&mut random, |_| {});
                disk.save(Ticket(0), Slot(0), vec![version; 2]);
                assert!(disk.begin_sync());
            }
            disk.crash(damage, &mut random);
            disk.contents().pop().map(|(_, content)| content)
        };
        (0..200).map(outcome).collect()
    }

    #[test]
    fn each_kind_of_damage_does_what_it_says() {
        assert_eq!(outcomes(DiskDamage::Intact), [Some(vec![9, 9])].into());
        assert_eq!(outcomes(DiskDamage::PowerLoss), [Some(vec![8, 8]), Some(vec![9, 9])].into());
        assert_eq!(outcomes(DiskDamage::Torn), [Some(vec![]), Some(vec![8]), Some(vec![9])].into());
        assert_eq!(outcomes(DiskDamage::Empty), [None].into());
        assert_eq!(outcomes(DiskDamage::Old).len(), 8);
        assert!(outcomes(DiskDamage::Corrupt).len() > 50);
    }
}
