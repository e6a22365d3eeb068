//! One bus's part of a machine's disk: atomic writes in order, and what a crash can do to them.

use feederwide_controller::Slot;
use feederwide_faults::DiskDamage;
use feederwide_host::Record;
use rand::Rng;
use rand::seq::IteratorRandom;
use std::collections::{BTreeMap, VecDeque};

type Contents = BTreeMap<Slot, Record>;

#[derive(Clone, Debug, Default)]
pub(super) struct Disk {
    durable: Contents,
    waiting: VecDeque<(Slot, Record)>,
    written_last: Option<Slot>,
    backups: Option<Box<Backups>>,
}

/// Copies that could be restored: one from a few writes ago, and one from any time at all.
#[derive(Clone, Debug, Default)]
struct Backups {
    copies: [Contents; 2],
    syncs: u32,
}

impl Disk {
    /// Starts taking the copies that [`DiskDamage::Old`] needs.
    pub fn keep_backups(&mut self) {
        self.backups.get_or_insert_with(|| {
            Box::new(Backups { copies: [self.durable.clone(), self.durable.clone()], syncs: 1 })
        });
    }

    pub fn contents(&self) -> &Contents {
        &self.durable
    }

    /// What `slot` holds, and all that is waiting to be written to it.
    pub fn versions(&self, slot: Slot) -> impl Iterator<Item = &Record> {
        let waiting = self.waiting.iter().filter(move |(own, _)| *own == slot).map(|(_, record)| record);
        self.durable.get(&slot).into_iter().chain(waiting)
    }

    pub fn restore(&mut self, contents: Contents) {
        *self = Self { durable: contents, ..Self::default() };
    }

    pub fn write(&mut self, slot: Slot, record: Record) {
        self.waiting.push_back((slot, record));
    }

    /// Makes the oldest of the waiting writes durable.
    pub fn sync_next(&mut self, random: &mut impl Rng) {
        if let Some(backups) = &mut self.backups {
            backups.syncs += 1;
            for (copy, one_in) in backups.copies.iter_mut().zip([6, backups.syncs]) {
                if random.random_ratio(1, one_in) {
                    copy.clone_from(&self.durable);
                }
            }
        }
        self.land_next();
    }

    /// The process has died.
    pub fn crash(&mut self, damage: DiskDamage, random: &mut impl Rng) {
        let waiting = self.waiting.len();
        let landed = if damage == DiskDamage::Intact { waiting } else { random.random_range(0..=waiting) };
        (0..landed).for_each(|_| self.land_next());
        self.waiting.clear();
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

    fn land_next(&mut self) {
        let (slot, record) = self.waiting.pop_front().expect("only waiting writes land");
        self.durable.insert(slot, record);
        self.written_last = Some(slot);
    }

    fn tear(&mut self, random: &mut impl Rng) {
        if let Some(content) = self.written_last.and_then(|slot| self.durable.get_mut(&slot)) {
            *content = content[..random.random_range(0..content.len().max(1))].into();
        }
    }

    fn flip_a_bit(&mut self, random: &mut impl Rng) {
        if let Some(content) = self.durable.values_mut().filter(|content| !content.is_empty()).choose(random)
        {
            let byte = random.random_range(0..content.len());
            Record::make_mut(content)[byte] ^= 1 << random.random_range(0..8);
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
                if version > 1 {
                    disk.sync_next(&mut random);
                }
                disk.write(Slot::Commit, vec![version; 2].into());
            }
            disk.crash(damage, &mut random);
            disk.contents().get(&Slot::Commit).map(|content| content.to_vec())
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
