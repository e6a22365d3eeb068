//! The newest copy of each of a shard's records, as the holder and a standby both have it after the same frame.

use super::RecordKey;
use super::difference::{self, Run};
use super::inflating::inflate;
use crate::wire::{decode, encode};
use feederwide_link::FRAMING;
use feederwide_model::BusId;
use miniz_oxide::deflate;
use std::collections::BTreeMap;

/// A frame ends once its records have this many bytes, so that the first part of a long copy is of use by itself.
const FRAME_BYTES: usize = 1 << 17;

/// A longer record is no true one.
pub(super) const RECORD_BYTES_MAX: usize = 1 << 20;

/// The holder may be compromised, so this bounds what a standby keeps for it.
pub(super) const IMAGE_BYTES_MAX: usize = 64 << 20;

/// Three bytes can be a whole run, so decoding one can take this many times as long as copying it.
const DECODING_WEIGHT: usize = 3;

/// The flags in a frame's last byte.
const DEFLATED: u8 = 1;
/// Its records are [stored at once](Copied::is_stored_at_once).
pub(super) const AT_ONCE: u8 = 2;
/// With it, the stream has brought all that earlier ones had.
pub(super) const SUPERSEDES: u8 = 4;

pub(super) fn has_flag(frame: &[u8], flag: u8) -> bool {
    frame.last().is_some_and(|flags| flags & flag != 0)
}

/// What a record takes in memory beyond its bytes.
pub(super) const KEY_BYTES: usize = 64;

/// Longer records are iterates. Looking for their numbers elsewhere would take time and find nothing.
const SEARCHED_BYTES_MAX: usize = 1024;

/// Setting up the compressor takes longer than sending a shorter frame as it is.
const DEFLATED_BYTES_MIN: usize = 96;

/// A record's new content, or none if it is no longer needed.
#[derive(Clone, Debug, Default)]
pub struct Copied {
    /// The content.
    pub bytes: Vec<u8>,
    /// The slot of the same bus whose record is most like it. That may be its own.
    pub like: u32,
    /// Whether a standby is to read it now, and not only if it takes over. That must be so for all of the slot's records.
    pub is_stored_at_once: bool,
}

/// One record in a frame.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Entry {
    /// From the bus of the entry before.
    pub bus_step: i64,
    pub slot: u32,
    pub like: u32,
    /// From the record in the slot `like`, followed by the one that it replaces.
    pub runs: Vec<Run>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Image {
    records: BTreeMap<RecordKey, Box<[u8]>>,
    bytes: usize,
}

impl Image {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn into_records(self) -> impl Iterator<Item = (RecordKey, Vec<u8>)> {
        self.records.into_iter().map(|(key, bytes)| (key, bytes.into()))
    }

    /// Takes over the records of a `newer` image.
    pub fn extend(&mut self, newer: Self) {
        newer.into_records().for_each(|(key, record)| self.put(key, record));
    }

    pub fn drop_bus(&mut self, bus: BusId) {
        let dropped = self.records.extract_if((bus, 0)..=(bus, u32::MAX), |_, _| true);
        self.bytes -= dropped.map(|(_, bytes)| bytes.len() + KEY_BYTES).sum::<usize>();
    }

    /// Takes the next of the `changes`, and returns the frame that does the same to another image.
    pub fn write_frame(
        &mut self,
        changes: &mut impl Iterator<Item = (RecordKey, Copied)>,
    ) -> Option<Vec<u8>> {
        let (mut entries, mut bytes, mut last) = (Vec::new(), 0, BusId(0));
        while bytes < FRAME_BYTES
            && let Some((key @ (bus, slot), Copied { bytes: record, like, .. })) =
                changes.find(|(_, copied)| copied.bytes.len() <= RECORD_BYTES_MAX)
        {
            let is_aligned = self.get((bus, like)).len() == record.len() || record.len() > SEARCHED_BYTES_MAX;
            let runs = difference::between(&self.base(key, like), &record, is_aligned);
            entries.push(Entry { bus_step: bus.0.wrapping_sub(last.0).cast_signed(), slot, like, runs });
            (bytes, last) = (bytes + record.len() + KEY_BYTES, bus);
            self.put(key, record);
        }
        let plain = (!entries.is_empty()).then(|| encode(&entries, FRAMING))?;
        let is_deflated = plain.len() >= DEFLATED_BYTES_MIN;
        let mut frame = if is_deflated { deflate::compress_to_vec(&plain, 4) } else { plain };
        frame.push(is_deflated.into());
        Some(frame)
    }

    /// Takes a frame, tells of each record in it, and takes the bytes that it handles off the `budget`: a few bytes of a
    /// frame can stand for a million. Returns nothing if no honest holder could have sent it, as when the records fill the `room`.
    pub fn read_frame(
        &mut self,
        frame: &[u8],
        room: usize,
        budget: &mut usize,
        mut tell: impl FnMut(RecordKey, &[u8]),
    ) -> Option<()> {
        (*budget > 0).then_some(())?;
        *budget = budget.saturating_sub(frame.len());
        let plain = match frame.split_last().filter(|_| frame.len() <= 2 * RECORD_BYTES_MAX)? {
            (flags, plain) if flags & DEFLATED == 0 => plain,
            (_, deflated) => &inflate(deflated, 2 * RECORD_BYTES_MAX, budget)?,
        };
        *budget = budget.saturating_sub(DECODING_WEIGHT * plain.len());
        let entries: Vec<Entry> = decode(plain, FRAMING)?;
        let (mut bus, mut bytes) = (BusId(0), 0);
        for Entry { bus_step, slot, like, runs } in entries {
            (bytes < FRAME_BYTES && self.bytes < room && *budget > 0).then_some(())?;
            bus.0 = bus.0.wrapping_add_signed(bus_step);
            let base = self.base((bus, slot), like);
            let record = difference::apply(&base, &runs, RECORD_BYTES_MAX);
            *budget = budget
                .saturating_sub(base.len() + record.as_ref().map_or(RECORD_BYTES_MAX, Vec::len) + KEY_BYTES);
            let record = record?;
            bytes += record.len() + KEY_BYTES;
            tell((bus, slot), &record);
            self.put((bus, slot), record);
        }
        Some(())
    }

    fn get(&self, key: RecordKey) -> &[u8] {
        self.records.get(&key).map_or(&[], |bytes| bytes)
    }

    fn base(&self, key @ (bus, slot): RecordKey, like: u32) -> Vec<u8> {
        [self.get((bus, like)), if like == slot { &[] } else { self.get(key) }].concat()
    }

    fn put(&mut self, key: RecordKey, record: Vec<u8>) {
        let replaced = if record.is_empty() {
            self.records.remove(&key)
        } else {
            self.bytes += record.len() + KEY_BYTES;
            self.records.insert(key, record.into())
        };
        self.bytes -= replaced.map_or(0, |bytes| bytes.len() + KEY_BYTES);
    }
}
