//! Edited MATPOWER and pandapower files. Whatever is imported must be a case that can be read back.

#![no_main]

use feederwide_fuzz::{TextEdit, retold, scratch};
use feederwide_grid::Case;
use feederwide_import::{Options, import};

const FILES: [(&str, &[u8]); 2] = [
    ("lane.m", include_bytes!("../../crates/tools/import/tests/data/lane.m")),
    ("town.json", include_bytes!("../../crates/tools/import/tests/data/town.json")),
];

libfuzzer_sys::fuzz_target!(|input: (bool, Vec<TextEdit>)| {
    let (name, original) = FILES[usize::from(input.0)];
    let path = scratch().join(name);
    std::fs::write(&path, retold(original, &input.1)).unwrap();
    match import(&path, &Options::default()) {
        Ok(imported) => {
            imported.case.write(scratch()).unwrap();
            Case::read(scratch()).unwrap();
        }
        Err(error) => assert!(!input.1.is_empty(), "{error}"),
    }
});
