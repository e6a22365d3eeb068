//! Boots from a damaged record: as it is, and with its checksum put right so that the decoders see the damage.

#![no_main]

use feederwide_controller::Controller;
use feederwide_fuzz::{BUSES, Edit, SESSION, config, edited};
use feederwide_model::Instant;

libfuzzer_sys::fuzz_target!(|input: (u8, u8, bool, Vec<Edit>)| {
    let (bus, which, checksummed, edits) = input;
    let bus = usize::from(bus) % BUSES;
    let (slot, genuine) = &SESSION.records[bus][usize::from(which) % SESSION.records[bus].len()];
    let config = config(bus);
    let record = if checksummed {
        let key = blake3::derive_key("feederwide 1 saved record", &config.site.bus.0.to_le_bytes());
        let summed = edited(&genuine[..genuine.len() - 8], &edits);
        let checksum = blake3::keyed_hash(&key, &[&slot.number().to_le_bytes(), &summed[..]].concat());
        [&summed, &checksum.as_bytes()[..8]].concat()
    } else {
        edited(genuine, &edits)
    };
    let is_genuine = record == *genuine;
    let now = Instant::default();
    let mut controller = Controller::boot(config, vec![(*slot, record)], [1; 16], now);
    // A poll checks the invariants.
    controller.poll(now, &mut Vec::new());
    let status = controller.status(now);
    if !checksummed || edits.is_empty() {
        assert_eq!(status.corrupt_records, u32::from(!is_genuine));
    }
});
