//! Making the folder of a case.

use crate::errors::{bad_argument, exception};
use feederwide_grid::generate::Recipe;
use feederwide_import::{Imported, Options, Schedule, import};
use pyo3::prelude::*;
use std::collections::BTreeMap;
use std::path::PathBuf;

/// The arguments of `from_pandapower`.
#[derive(FromPyObject)]
#[pyo3(from_item_all)]
pub struct ImportSettings {
    unbalanced: bool,
    v_min_pu: Option<f64>,
    v_max_pu: Option<f64>,
    add_devices: f64,
    sessions: Option<usize>,
    start_hour: f64,
    energy_price: f64,
    loss_price: f64,
    seed: u64,
}

/// A device, and the table and index of its pandapower element.
type ElementRow = (u64, &'static str, u64);

/// What an import tells besides the case.
#[derive(IntoPyObject)]
pub struct Findings {
    elements: Vec<ElementRow>,
    notes: Vec<String>,
    /// For each bus, the voltage of each phase in the network's own state.
    voltages_pu: BTreeMap<u64, Vec<f64>>,
}

/// Imports `file` into `folder`.
#[pyfunction]
pub fn import_network(
    py: Python,
    file: PathBuf,
    folder: PathBuf,
    settings: ImportSettings,
) -> PyResult<Findings> {
    let ImportSettings {
        unbalanced,
        v_min_pu,
        v_max_pu,
        add_devices,
        sessions,
        start_hour,
        energy_price,
        loss_price,
        seed,
    } = settings;
    let schedule = sessions
        .map_or(Schedule::Snapshot { energy_price }, |sessions| Schedule::Day { start_hour, sessions });
    let options = Options {
        unbalanced,
        v_min_pu,
        v_max_pu,
        added_devices: add_devices,
        schedule,
        loss_price,
        seed,
        ..Options::default()
    };
    py.detach(|| {
        let Imported { case, elements, notes, voltages_pu } = import(&file, &options).map_err(exception)?;
        case.write(&folder)?;
        Ok(Findings {
            elements: elements
                .iter()
                .map(|(device, element)| (device.0, element.table, element.index))
                .collect(),
            notes,
            voltages_pu: voltages_pu.into_iter().map(|(bus, v_pu)| (bus.0, v_pu)).collect(),
        })
    })
}

/// The arguments of `generate`.
#[derive(FromPyObject)]
#[pyo3(from_item_all)]
pub struct GeneratorSettings {
    buses: usize,
    depth: usize,
    sessions: usize,
    start_hour: f64,
    unbalanced: bool,
    seed: u64,
}

/// Writes a synthetic case into `folder`.
#[pyfunction]
pub fn generate(py: Python, folder: PathBuf, settings: GeneratorSettings) -> PyResult<()> {
    let GeneratorSettings { buses, depth, sessions, start_hour, unbalanced, seed } = settings;
    let recipe = Recipe { buses, depth, sessions, start_hour, seed, ..Recipe::default() };
    py.detach(|| {
        let case =
            feederwide_grid::generate::generate(&recipe).map_err(|error| bad_argument("generate", error))?;
        Ok(if unbalanced { case.unbalanced(seed) } else { case }.write(&folder)?)
    })
}
