//! Many records in one row. Those of one kind share their tags, session and tree, so together they compress well.

use feederwide_model::BusId;
use miniz_oxide::{deflate, inflate};

/// In place of a slot's number, for a row that is a pack.
pub(super) const PACKED: u32 = u32::MAX;

/// A pack ends once its records have this many bytes. One that is damaged loses them all.
const PACK_BYTES: usize = 1 << 16;

/// A commit writes a page at least, so fewer bytes than this gain nothing.
const PACK_BYTES_MIN: usize = 4096;

/// A record's bus, the number of its slot, and its content.
pub(super) type Row<Content = Vec<u8>> = (BusId, u32, Content);

/// The rows that hold these records, no two of which are for one place.
pub(super) fn pack(mut records: Vec<Row<&[u8]>>) -> Vec<Row> {
    records.sort_by_key(|&(bus, slot, _)| (slot, bus));
    let (mut rest, mut rows) = (&records[..], Vec::new());
    while !rest.is_empty() {
        let mut bytes = 0;
        let is_full = |(.., content): &Row<&[u8]>| {
            bytes += content.len();
            bytes >= PACK_BYTES
        };
        let part;
        (part, rest) = rest.split_at(rest.iter().position(is_full).map_or(rest.len(), |last| last + 1));
        if bytes < PACK_BYTES_MIN {
            rows.extend(part.iter().map(|&(bus, slot, content)| (bus, slot, content.to_vec())));
            continue;
        }
        let mut plain = Vec::with_capacity(bytes + 16 * part.len());
        for &(bus, slot, content) in part {
            plain.extend(bus.0.to_le_bytes());
            plain.extend([slot, content.len() as u32].map(u32::to_le_bytes).as_flattened());
            plain.extend(content);
        }
        rows.push((BusId(0), PACKED, deflate::compress_to_vec_zlib(&plain, 1)));
    }
    rows
}

/// The records in a row, unless it is a pack that is damaged.
pub(super) fn unpack(row: Row) -> Option<Vec<Row>> {
    if row.1 != PACKED {
        return Some(vec![row]);
    }
    let plain = inflate::decompress_to_vec_zlib(&row.2).ok()?;
    let (mut rest, mut records) = (&plain[..], Vec::new());
    while let Some((&bus, after)) = rest.split_first_chunk() {
        let (&slot, after) = after.split_first_chunk()?;
        let (&length, after) = after.split_first_chunk()?;
        let content;
        (content, rest) = after.split_at_checked(u32::from_le_bytes(length) as usize)?;
        records.push((BusId(u64::from_le_bytes(bus)), u32::from_le_bytes(slot), content.to_vec()));
    }
    Some(records)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_come_back_from_fewer_bytes_and_damage_loses_only_its_pack() {
        let records =
            Vec::from_iter((0..900_u32).map(|bus| (BusId(bus.into()), 1, bus.to_le_bytes().repeat(50))));
        let mut rows = pack(records.iter().map(|(bus, slot, content)| (*bus, *slot, &content[..])).collect());
        assert!(rows.iter().map(|row| row.2.len()).sum::<usize>() < 900 * 50);
        assert_eq!(Vec::from_iter(rows.iter().flat_map(|row| unpack(row.clone()).unwrap())), records);
        rows[1].2[100] ^= 1;
        assert_eq!(Vec::from_iter(rows.into_iter().map(|row| unpack(row).is_some())), [true, false, true]);
    }
}
