//! Durable records: versioned, checksummed, and bound to their bus and slot.
//!
//! A record is one byte of version, a postcard payload, and eight bytes of keyed BLAKE3. The key is derived from
//! the bus's number, so a record of another bus is as unreadable as a torn one. Unreadable records are counted and
//! otherwise treated as absent.

use crate::Slot;
use feederwide_model::BusId;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Where the iterate is saved, with its forecast and session. The agreement has the slots below this.
pub const ITERATE_SLOT: Slot = Slot(feederwide_agreement::SLOTS as u32);

/// The version of the records that this build reads and writes.
pub const RECORD_VERSION: u8 = 5;
/// What a host writes over a record to erase it.
pub const ERASED_RECORD: &[u8] = b"erased";
const CHECKSUM_BYTES: usize = 8;
/// Nearly all records are votes, and nearly all votes fit this.
const TYPICAL_VOTE_BYTES: usize = 256;

#[derive(Clone, Debug)]
pub(crate) struct Records {
    key: [u8; 32],
}

impl Records {
    pub fn of_bus(bus: BusId) -> Self {
        Self { key: blake3::derive_key("feederwide 1 saved record", &bus.0.to_le_bytes()) }
    }

    pub fn seal(&self, slot: Slot, content: &impl Serialize) -> Vec<u8> {
        let mut record = encode(&(RECORD_VERSION, content), Vec::with_capacity(TYPICAL_VOTE_BYTES));
        record.extend(self.checksum(slot, &record));
        record
    }

    pub fn open<T: DeserializeOwned>(&self, slot: Slot, record: &[u8]) -> Option<T> {
        let (summed, checksum) = record.split_last_chunk()?;
        let payload =
            summed.strip_prefix(&[RECORD_VERSION]).filter(|_| *checksum == self.checksum(slot, summed))?;
        decode(payload)
    }

    fn checksum(&self, slot: Slot, bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
        let hash =
            blake3::Hasher::new_keyed(&self.key).update(&slot.0.to_le_bytes()).update(bytes).finalize();
        std::array::from_fn(|index| hash.as_bytes()[index])
    }
}

/// Appends `value` to `out`.
pub(crate) fn encode(value: &impl Serialize, out: Vec<u8>) -> Vec<u8> {
    postcard::to_extend(value, out).expect("plain data always serialises")
}

/// Reads a value that fills `bytes` exactly.
pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    rest.is_empty().then_some(value)
}
