//! Reading logbooks, incarnation by incarnation, without the votes that no record needs.

use anyhow::{Context, Result};
use feederwide_controller::{Event, EventKind};
use feederwide_model::{BusId, Session};
use feederwide_testnode::logbook::{self, Entry, Happening};
use flate2::read::MultiGzDecoder;
use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read};
use std::path::{Path, PathBuf};

/// What one process noted from its start to its end.
pub(super) struct Incarnation {
    pub name: String,
    pub buses: Vec<BusId>,
    pub began_us: u64,
    /// The time of its last entry.
    pub last_us: u64,
    /// In order of time.
    pub entries: Vec<Entry>,
}

/// The logbooks in or below these places, plain or compressed.
pub(super) fn find(places: &[PathBuf]) -> Result<Vec<PathBuf>> {
    let (mut pending, mut found) = (places.to_vec(), Vec::new());
    while let Some(path) = pending.pop() {
        if fs::metadata(&path).with_context(|| format!("reading {}", path.display()))?.is_dir() {
            for entry in fs::read_dir(&path)? {
                pending.push(entry?.path());
            }
        } else if [".jsonl", ".jsonl.gz"].iter().any(|end| path.to_string_lossy().ends_with(end)) {
            found.push(path);
        }
    }
    found.sort();
    Ok(found)
}

pub(super) fn read(path: &Path) -> Result<Vec<Incarnation>> {
    let open = || -> io::Result<Box<dyn Read>> {
        let file = File::open(path)?;
        let is_compressed = path.extension().is_some_and(|extension| extension == "gz");
        Ok(if is_compressed { Box::new(MultiGzDecoder::new(file)) } else { Box::new(file) })
    };
    open().and_then(|text| split(BufReader::new(text))).with_context(|| format!("reading {}", path.display()))
}

fn split(text: impl BufRead) -> io::Result<Vec<Incarnation>> {
    let mut all = Vec::<(Incarnation, Votes)>::new();
    for line in text.split(b'\n') {
        let Some(entry) = logbook::entries(&line?).next() else { continue };
        if let Happening::Started { name, buses } = &entry.what {
            let (name, buses, began_us) = (name.clone(), buses.clone(), entry.unix_us);
            let incarnation = Incarnation { name, buses, began_us, last_us: began_us, entries: Vec::new() };
            all.push((incarnation, Votes::default()));
        }
        if let Some((incarnation, votes)) = all.last_mut() {
            incarnation.last_us = entry.unix_us;
            votes.sift(entry, incarnation);
        }
    }
    Ok(all.into_iter().map(|(incarnation, votes)| votes.give_back(incarnation)).collect())
}

/// A bus's votes after its first in a session, held until it learns the outcome. Then only the committed one
/// matters. If it never learns, any of them may have been committed, and all are kept.
#[derive(Default)]
struct Votes {
    held: HashMap<(BusId, Session), Vec<NumberedVote>>,
    /// For each session: when its last was dropped, and how many of each bus's.
    dropped: BTreeMap<Session, (u64, Vec<(BusId, u32)>)>,
}

type NumberedVote = (Option<u64>, Entry);

impl Votes {
    fn sift(&mut self, entry: Entry, incarnation: &mut Incarnation) {
        if let Happening::Reported(bus, Event { kind, session, vote, .. }) = entry.what {
            let before = self.held.get(&(bus, session)).map_or(0, Vec::len);
            match (kind, self.held.get_mut(&(bus, session))) {
                (EventKind::Converged, Some(held)) => return held.push((vote, entry)),
                (EventKind::Converged, None) => drop(self.held.insert((bus, session), Vec::new())),
                (EventKind::Release | EventKind::Apply, Some(held)) if vote.is_some() => {
                    held.retain(|(number, _)| *number == vote);
                    held.shrink_to_fit();
                }
                (EventKind::Failed, Some(held)) => *held = Vec::new(),
                _ => {}
            }
            let count = before - self.held.get(&(bus, session)).map_or(0, Vec::len);
            if count > 0 {
                let (last_us, counts) = self.dropped.entry(session).or_default();
                *last_us = entry.unix_us;
                counts.push((bus, count as u32));
            }
        }
        incarnation.entries.push(entry);
    }

    fn give_back(self, mut incarnation: Incarnation) -> Incarnation {
        incarnation.entries.extend(self.held.into_values().flatten().map(|(_, entry)| entry));
        let counted =
            |(session, (unix_us, counts))| Entry { unix_us, what: Happening::Outvoted(session, counts) };
        incarnation.entries.extend(self.dropped.into_iter().map(counted));
        incarnation.entries.sort_by_key(|entry| entry.unix_us);
        incarnation
    }
}
