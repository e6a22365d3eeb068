//! Saved records: versioned, checksummed, and bound to their bus and slot.
//!
//! A record is one byte of version, its [tagged] content, and eight bytes of keyed BLAKE3. The key is derived from
//! the bus's number, so a record of another bus is as unreadable as a torn one. Unreadable records are counted and
//! otherwise treated as absent.

mod layout;
mod shape;
mod slot;
mod solver;
mod standby;
pub mod tagged;

pub use slot::Slot;
pub use standby::{CopiedVote, StandbyCopy};

use feederwide_model::BusId;
use tagged::Tagged;

/// The version of the records that this build reads and writes. A new tag or slot leaves it as it is.
pub const RECORD_VERSION: u8 = 6;
/// What a host writes over a record to erase it.
pub const ERASED_RECORD: &[u8] = b"erased";
const CHECKSUM_BYTES: usize = 8;
/// Nearly all records are votes, and nearly all votes fit this.
const TYPICAL_VOTE_BYTES: usize = 256;

/// Writes and reads the records of one bus.
#[derive(Clone, Debug)]
pub struct Records {
    key: [u8; 32],
}

impl Records {
    /// Those of `bus`.
    pub fn of_bus(bus: BusId) -> Self {
        Self { key: blake3::derive_key("feederwide 1 saved record", &bus.0.to_le_bytes()) }
    }

    /// The record that holds `content`.
    pub fn seal(&self, slot: Slot, content: &impl Tagged) -> Vec<u8> {
        self.restore(slot, Self::unsummed(content))
    }

    fn unsummed(content: &impl Tagged) -> Vec<u8> {
        let mut record = Vec::with_capacity(TYPICAL_VOTE_BYTES);
        record.push(RECORD_VERSION);
        ciborium::into_writer(&content.write(), &mut record).expect("a vector takes any value");
        record
    }

    /// What a record holds, unless it is damaged.
    pub fn open<T: Tagged>(&self, slot: Slot, record: &[u8]) -> Option<T> {
        let content = self.content(RECORD_VERSION, slot.number(), record)?;
        T::read(ciborium::from_reader(content).ok()?)
    }

    /// The content of an undamaged record of any `version`, from the slot with this `number`.
    pub fn content<'a>(&self, version: u8, number: u32, record: &'a [u8]) -> Option<&'a [u8]> {
        let (summed, checksum) = record.split_last_chunk()?;
        summed.strip_prefix(&[version]).filter(|_| *checksum == self.checksum(number, summed))
    }

    fn checksum(&self, number: u32, bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
        let hash =
            blake3::Hasher::new_keyed(&self.key).update(&number.to_le_bytes()).update(bytes).finalize();
        std::array::from_fn(|index| hash.as_bytes()[index])
    }
}
