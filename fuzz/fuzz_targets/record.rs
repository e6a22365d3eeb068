//! The record of a run with one file edited, as far as the verdict.

#![no_main]

use feederwide_fuzz::{Folder, SEED, TextEdit};
use feederwide_grid::Case;
use feederwide_record::{Allowances, verify_folder};
use std::sync::LazyLock;

static CASE: LazyLock<Case> = LazyLock::new(|| Case::read(SEED.as_ref()).unwrap());
static RECORD: LazyLock<Folder> = LazyLock::new(|| Folder::seeded(&["events.csv", "setpoints.csv"]));

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<TextEdit>)| {
    RECORD.tampered(input.0, &input.1, |dir| {
        let verdict = verify_folder(&CASE, dir, &Allowances { min_delay_s: 0.0, ..Allowances::default() });
        assert!(verdict.is_ok_and(|verdict| verdict.breaches.is_empty()) || !input.1.is_empty());
    });
});
