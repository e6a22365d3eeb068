//! Writing a store anew that is found damaged while the node runs.
//!
//! Its file may have lost records that were confirmed, so those are kept in memory too. The new file is whole before the
//! damaged one is set aside, and the next start finishes an exchange that was cut short.

use super::database::{Changes, Database, FILE, StoreError, set_aside};
use super::upgrade::Owner;
use feederwide_controller::Slot;
use feederwide_model::BusId;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

const DRAFTS: &str = "renewing";
const RENEWED: &str = "renewed-state.db";

/// The newest content of each slot, but for votes and iterates. They are most of a store, and the next session replaces them.
#[derive(Default)]
pub(super) struct Reserve(BTreeMap<(BusId, u32), Box<[u8]>>);

impl Reserve {
    pub fn note(&mut self, bus: BusId, slot: u32, content: &[u8]) {
        if !matches!(Slot::numbered(slot), Some(Slot::Vote(_) | Slot::Iterate)) {
            self.0.insert((bus, slot), content.into());
        }
    }
}

/// A store that outlives damage.
pub(super) struct Renewing {
    dir: PathBuf,
    fleet: u32,
    /// What is left of a damaged one, until a new one is in its place.
    database: Result<Database, Reserve>,
}

impl Renewing {
    pub fn new(database: Database, dir: &Path, owner: Owner) -> Self {
        Self { dir: dir.into(), fleet: owner.fleet, database: Ok(database) }
    }

    pub fn commit(&mut self, changes: &Changes) -> Result<(), StoreError> {
        self.work(|database| database.commit(changes))
    }

    pub fn sweep_if_due(&mut self) -> Result<(), StoreError> {
        self.work(Database::sweep_if_due)
    }

    fn work(&mut self, act: impl FnOnce(&mut Database) -> rusqlite::Result<()>) -> Result<(), StoreError> {
        let database = self.sound()?;
        let outcome = act(database).map_err(StoreError::from);
        if let Err(StoreError::Damaged(damage)) = &outcome {
            tracing::error!(damage, "setting a damaged store aside, and writing it anew");
            self.database = Err(std::mem::take(&mut database.reserve));
            self.sound()?;
        }
        outcome
    }

    fn sound(&mut self) -> Result<&mut Database, StoreError> {
        match self.database {
            Ok(ref mut database) => Ok(database),
            Err(ref reserve) => {
                let owner = Owner { fleet: self.fleet, ..Owner::default() };
                write_beside(&self.dir, owner, reserve)?;
                finish(&self.dir)?;
                self.database = Ok(Database::load(&self.dir.join(FILE), owner)?.0);
                self.sound()
            }
        }
    }
}

fn write_beside(dir: &Path, owner: Owner, Reserve(records): &Reserve) -> Result<(), StoreError> {
    let drafts = dir.join(DRAFTS);
    if drafts.exists() {
        fs::remove_dir_all(&drafts)?;
    }
    fs::create_dir(&drafts)?;
    let rows = records.iter().map(|(&(bus, slot), content)| (bus, slot, &content[..]));
    Database::load(&drafts.join(FILE), owner)?.0.fill(rows.collect())?;
    fs::rename(drafts.join(FILE), dir.join(RENEWED))?;
    File::open(dir)?.sync_all()?;
    Ok(fs::remove_dir_all(drafts)?)
}

/// Puts a store that has been written anew in the place of the damaged one, if there is one.
pub(super) fn finish(dir: &Path) -> io::Result<()> {
    if dir.join(RENEWED).exists() {
        set_aside(dir, "damaged")?;
        fs::rename(dir.join(RENEWED), dir.join(FILE))?;
        File::open(dir)?.sync_all()?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::{Store, read_store};
    use std::os::unix::fs::FileExt;

    const ORDER: (Slot, &[u8]) = (Slot::Orders, b"an order");

    fn first_records(dir: &Path) -> Vec<(Slot, Vec<u8>)> {
        read_store(dir, Owner::default()).unwrap().unwrap().remove(&BusId(0)).unwrap()
    }

    #[tokio::test]
    async fn an_order_outlives_the_loss_of_its_page_in_a_running_node() {
        let dir = tempfile::tempdir().unwrap();
        let (mut store, _) = Store::open(dir.path(), Owner::default()).unwrap();
        store.write(BusId(0), ORDER.0, ORDER.1.into());
        // Each takes a page, so the first leave the cache.
        for count in 0..300_u64 {
            store.write(BusId(1), Slot::Vote(1), vec![1; 3000]);
            if count == 290 {
                let path = dir.path().join(FILE);
                let at =
                    fs::read(&path).unwrap().windows(8).rposition(|bytes| bytes == ORDER.1).unwrap() as u64;
                File::options()
                    .write(true)
                    .open(path)
                    .unwrap()
                    .write_all_at(&[0; 4096], at - at % 4096)
                    .unwrap();
                (2..1000).for_each(|bus| store.write(BusId(bus), Slot::Vote(1), vec![1]));
            }
            store.submit();
            store.all_synced().await;
        }
        assert_eq!(first_records(dir.path()), [(ORDER.0, ORDER.1.into())]);
        assert!(store.counters().failures > 0 && dir.path().join("damaged-state.db").exists());
    }

    #[test]
    fn a_start_finishes_an_exchange_that_was_cut_short() {
        let (dir, mut reserve) = (tempfile::tempdir().unwrap(), Reserve::default());
        fs::write(dir.path().join(FILE), "damaged").unwrap();
        reserve.note(BusId(0), ORDER.0.number(), ORDER.1);
        write_beside(dir.path(), Owner::default(), &reserve).unwrap();
        drop(Database::open(dir.path(), Owner::default()).unwrap());
        assert_eq!(first_records(dir.path()), [(ORDER.0, ORDER.1.into())]);
    }
}
