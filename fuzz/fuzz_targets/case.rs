//! A balanced case, an unbalanced one or one with an outlook, with one file edited. Whatever is accepted must give every bus a forecast.

#![no_main]

use feederwide_fuzz::{Folder, TextEdit};
use feederwide_grid::Case;
use std::sync::LazyLock;

static CASE: LazyLock<Folder> = LazyLock::new(|| {
    Folder::seeded(&[
        "buses.csv",
        "devices.csv",
        "sessions.csv",
        "forecast.csv",
        "unbalanced/buses.csv",
        "unbalanced/devices.csv",
        "unbalanced/sessions.csv",
        "unbalanced/forecast.csv",
        "unbalanced/limits.csv",
        "planning/buses.csv",
        "planning/devices.csv",
        "planning/sessions.csv",
        "planning/forecast.csv",
        "planning/outlook.csv",
        "planning/storage.csv",
    ])
});

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<TextEdit>)| {
    CASE.tampered(input.0, &input.1, |dir| match Case::read(dir) {
        Ok(case) => {
            case.sessions().for_each(|session| assert_eq!(case.forecast(session).len(), case.sites().len()))
        }
        Err(error) => assert!(!input.1.is_empty(), "{error}"),
    });
});
