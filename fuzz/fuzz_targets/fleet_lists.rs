//! The register, a table of new devices or the list of hosts, edited. Each must be read or refused.

#![no_main]

use feederwide_fuzz::{Folder, SEED, TextEdit};
use feederwide_grid::{Case, Names};
use feederwide_provision::{Host, NewDevices, Register};
use std::path::Path;
use std::sync::LazyLock;

static LISTS: LazyLock<Folder> =
    LazyLock::new(|| Folder::seeded(&["register.csv", "new-devices.csv", "hosts.txt"]));
static CASE: LazyLock<Case> = LazyLock::new(|| Case::read(Path::new(SEED)).unwrap());
static NAMES: LazyLock<Names> = LazyLock::new(|| Names::read(Path::new(SEED)).unwrap());

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<TextEdit>)| {
    LISTS.tampered(input.0, &input.1, |dir| {
        let register = Register::read(&dir.join("register.csv"), &CASE, &NAMES);
        let new_devices = NewDevices::read(&dir.join("new-devices.csv"));
        if let Ok(new_devices) = &new_devices {
            let _ = new_devices.add_to(&dir.join("register.csv"), &CASE, &NAMES);
        }
        let hosts = Host::parse_list(&String::from_utf8_lossy(&std::fs::read(dir.join("hosts.txt")).unwrap()));
        if input.1.is_empty() {
            register.unwrap();
            new_devices.unwrap();
            hosts.unwrap();
        }
    });
});
