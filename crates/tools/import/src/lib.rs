//! Radial networks from MATPOWER `.m` files and pandapower JSON files. See `docs/import.md`.
//!
//! Each format is read into a circuit of nodes and branches, which is reduced to trees of plain lines and then
//! given devices and a forecast.

mod build_case;
mod circuit;
mod matpower;
mod pandapower;
mod radial;
mod switches;
mod tally;
mod three_phase;
mod unit;

pub use build_case::{Options, Schedule};

use feederwide_grid::{Case, InputError};
use feederwide_model::{BusId, DeviceId};
use std::path::Path;

/// A network from another tool.
#[derive(Clone, Debug)]
pub struct Imported {
    /// The case.
    pub case: Case,
    /// The voltage of each of the file's supplied buses in the file's own state and per-unit bases, for comparing
    /// with the other tool's power flow. A tree whose voltage collapses has none. An unbalanced bus has one for each phase.
    pub voltages_pu: Vec<(BusId, Vec<f64>)>,
    /// The element of a pandapower network that each device stands for. Added devices have none.
    pub elements: Vec<(DeviceId, Element)>,
    /// What had to be approximated or left out.
    pub notes: Vec<String>,
}

/// A row of one of pandapower's tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Element {
    /// Such as `sgen`.
    pub table: &'static str,
    /// The row's index.
    pub index: u64,
}

/// Reads a file, whose name must end in `.m` or `.json`.
pub fn import(path: &Path, options: &Options) -> Result<Imported, InputError> {
    let bytes = std::fs::read(path).map_err(|error| InputError::in_file(path, error))?;
    let text = String::from_utf8_lossy(&bytes);
    let circuit = match path.extension().and_then(|extension| extension.to_str()) {
        Some("m") if options.unbalanced => Err("a MATPOWER case has no phases".to_owned()),
        Some("m") => matpower::read(&text),
        Some("json") => pandapower::read(&text, options.unbalanced),
        _ => Err("the name must end in .m (MATPOWER) or .json (pandapower)".to_owned()),
    };
    let radial = circuit.and_then(radial::reduce);
    radial
        .and_then(|radial| build_case::build_case(radial, options))
        .map_err(|problem| InputError::in_file(path, problem))
}
