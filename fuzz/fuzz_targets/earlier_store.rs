//! Edited records of stores 4 and 5, with their checksums put right, through the upgrade and into a controller.

#![no_main]

use feederwide_controller::Controller;
use feederwide_fuzz::{BUSES, Edit, config, edited};
use feederwide_model::Instant;
use feederwide_node::{StoreOwner, upgraded_records};
use std::sync::LazyLock;

/// The slot, and the version and content, of records from the archives in `crates/cli/tests/releases`.
static GENUINE: LazyLock<Vec<(u32, Vec<u8>)>> = LazyLock::new(|| {
    let byte = |pair: &[u8]| u8::from_str_radix(str::from_utf8(pair).unwrap(), 16).unwrap();
    let record = |(slot, hex): (&str, &str)| (slot.parse().unwrap(), hex.as_bytes().chunks(2).map(byte).collect());
    include_str!("../seed/earlier-records.txt").lines().filter_map(|row| row.split_once(' ')).map(record).collect()
});

libfuzzer_sys::fuzz_target!(|input: (u8, u8, Vec<Edit>)| {
    let (bus, which, edits) = input;
    let (slot, genuine) = &GENUINE[usize::from(which) % GENUINE.len()];
    let config = config(usize::from(bus) % BUSES);
    let (bus, summed) = (config.site.bus, edited(genuine, &edits));
    let key = blake3::derive_key("feederwide 1 saved record", &bus.0.to_le_bytes());
    let checksum = blake3::keyed_hash(&key, &[&slot.to_le_bytes(), &summed[..]].concat());
    let old = [((bus, *slot), [&summed, &checksum.as_bytes()[..8]].concat())].into();
    let owner = StoreOwner { sites: std::slice::from_ref(&config.site), ..StoreOwner::default() };
    let saved = upgraded_records(genuine[0].into(), &old, owner).into_iter().map(|((_, slot), record)| (slot, record));
    let now = Instant::default();
    Controller::boot(config, saved.collect(), [1; 16], now).poll(now, &mut Vec::new());
});
