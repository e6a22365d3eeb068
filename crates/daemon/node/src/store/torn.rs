//! Starts on the files of a store that have been cut short, overwritten in part, or taken from different moments.

use super::database::{Changes, Database};
use feederwide_controller::Slot;
use feederwide_model::BusId;
use std::fs;
use std::hash::{DefaultHasher, Hash, Hasher};

const FILES: [&str; 2] = ["state.db", "state.db-wal"];
const SECTOR_BYTES: usize = 512;

/// Numbers below a bound, which depend only on the `seed`.
fn dice(seed: u64) -> impl FnMut(usize) -> usize {
    let mut state = DefaultHasher::new();
    move |bound| {
        seed.hash(&mut state);
        state.finish() as usize % bound
    }
}

fn batch(draw: &mut impl FnMut(usize) -> usize) -> Changes {
    (0..=draw(40))
        .map(|_| {
            let key = (BusId(draw(40) as u64), Slot::Vote(1 + draw(8) as u8));
            (key, (0..draw(400)).map(|_| draw(256) as u8).collect())
        })
        .collect()
}

/// What a kill would leave after each commit. There are enough for the log to be folded, and for the table to be swept.
fn history() -> Vec<[Vec<u8>; 2]> {
    let (dir, mut draw) = (tempfile::tempdir().unwrap(), dice(0));
    let (mut database, _) = Database::open(dir.path(), Default::default()).unwrap();
    let commit = |_| {
        database.commit(&batch(&mut draw)).unwrap();
        database.sweep_if_due().unwrap();
        FILES.map(|name| fs::read(dir.path().join(name)).unwrap())
    };
    (0..150).map(commit).collect()
}

fn start_and_save(history: &[[Vec<u8>; 2]], seed: u64) -> anyhow::Result<()> {
    let (dir, mut draw) = (tempfile::tempdir()?, dice(seed));
    let moment = draw(history.len());
    for (file, name) in FILES.iter().enumerate() {
        let (mut bytes, other) = (history[moment][file].clone(), &history[draw(history.len())][file]);
        match draw(6) {
            0 => {}
            1 => bytes.clone_from(other),
            2 => {
                let start = draw(bytes.len().min(other.len()) / SECTOR_BYTES) * SECTOR_BYTES;
                bytes[start..][..SECTOR_BYTES].copy_from_slice(&other[start..][..SECTOR_BYTES]);
            }
            3 => bytes.truncate(draw(128)),
            _ => bytes.truncate(draw(bytes.len())),
        }
        fs::write(dir.path().join(name), bytes)?;
    }
    let changes = batch(&mut draw);
    Database::open(dir.path(), Default::default())?.0.commit(&changes)?;
    let (_, saved) = Database::open(dir.path(), Default::default())?;
    for ((bus, slot), content) in changes {
        let is_kept = saved.get(&bus).is_some_and(|records| records.contains(&(slot, content)));
        anyhow::ensure!(is_kept, "a record that was confirmed after the damage is lost");
    }
    Ok(())
}

#[test]
fn a_node_starts_on_any_torn_store_and_keeps_what_it_then_saves() {
    let history = history();
    let failure = |seed| start_and_save(&history, seed).err().map(|error| format!("{seed}: {error:#}"));
    assert_eq!((0..1000).filter_map(failure).collect::<Vec<_>>(), [""; 0]);
}
