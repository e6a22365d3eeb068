//! `feederwide._native`, the compiled part of the Python package. See `docs/study/python.md`.
//!
//! It is deliberately plain. Cases and records arrive as folders of CSV files, so that the command and the package
//! check them with the same code, and small results leave as JSON. The DataFrames, the defaults and the documentation
//! are in `python/feederwide`, where `_native.pyi` declares this module's types.

mod case;
mod errors;
mod flow;
mod simulation;
mod synthetic;
mod worker;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::case::CheckedCase;
    #[pymodule_export]
    use crate::simulation::SteppedRun;
    #[pymodule_export]
    use crate::synthetic::{draw_devices, generate};
    use feederwide_grid::planning::HighSun;
    use feederwide_grid::{shunts, table::Rows, transaction::hold_still};
    use feederwide_model::{Charge, DeviceId, DeviceRange, KW_PER_MW};
    use pyo3::prelude::*;
    use std::collections::BTreeMap;
    use std::fs::{self, DirEntry, File};
    use std::path::{Path, PathBuf};

    type Ranges = BTreeMap<u64, [f64; 3]>;
    /// The fields of a [`shunts::Bus`].
    type ShuntedBus = (Option<usize>, [f64; 2], [f64; 4], [f64; 3]);

    /// The least and the greatest power that a battery with this charge may be told.
    #[pyo3::pyfunction]
    fn bearable_kw(capacity_kwh: f64, soc: f64) -> (f64, f64) {
        let any = DeviceRange { p_ref: 0.0, p_min: f64::MIN, p_max: f64::MAX };
        let range = Charge { capacity_mwh: capacity_kwh / KW_PER_MW, soc }.narrow(any);
        (range.p_min * KW_PER_MW, range.p_max * KW_PER_MW)
    }

    /// From each device's preferred, least and greatest kW under a clear sky, the same for those with readings in a file.
    #[pyo3::pyfunction]
    fn high_sun(clear: Ranges, readings: PathBuf, until_unix_s: f64) -> pyo3::PyResult<Ranges> {
        let range = |(id, [p_ref, p_min, p_max]): (u64, [f64; 3])| {
            (DeviceId(id), DeviceRange { p_ref, p_min, p_max })
        };
        let mut sun = HighSun::new(clear.into_iter().map(range).collect(), until_unix_s, f64::INFINITY);
        sun.read(&readings, File::open(&readings)?).map_err(crate::errors::exception)?;
        Ok(sun
            .ranges()
            .into_iter()
            .map(|(id, range)| (id.0, [range.p_ref, range.p_min, range.p_max]))
            .collect())
    }

    /// A CSV file as the command sees it: without a byte-order mark, empty rows, or spaces around its cells.
    #[pyo3::pyfunction]
    fn plain_csv(path: PathBuf) -> PyResult<Vec<u8>> {
        Rows::new(&path, File::open(&path)?).into_plain_csv().map_err(crate::errors::exception)
    }

    /// What `read` returns, while no command can change the folder.
    #[pyo3::pyfunction]
    fn while_still<'py>(folder: PathBuf, read: Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        let _still = read.py().detach(|| hold_still(&folder))?;
        read.call0()
    }

    /// The limits of each bus, parents first, with room for the shunts.
    #[pyo3::pyfunction]
    fn room_for_shunts(buses: Vec<ShuntedBus>) -> Vec<[f64; 3]> {
        let bus = |(parent, line, swing, limits)| shunts::Bus { parent, line, swing, limits };
        shunts::narrowed(&Vec::from_iter(buses.into_iter().map(bus)))
    }

    /// Replaces any case in `folder` with the files in `source`, wholly or not at all.
    #[pyo3::pyfunction]
    fn replace_case(py: pyo3::Python, folder: PathBuf, source: PathBuf) -> std::io::Result<()> {
        let copy_into = |aside: &Path| {
            let copy = |file: DirEntry| fs::copy(file.path(), aside.join(file.file_name())).map(drop);
            fs::read_dir(&source)?.try_for_each(|file| copy(file?))
        };
        py.detach(|| feederwide_grid::Case::replace_files(&folder, copy_into))
    }

    #[pymodule_export]
    const VERSION: &str = env!("CARGO_PKG_VERSION");
    #[pymodule_export]
    const CLEAR_SKY_SHARE: f64 = feederwide_grid::generate::CLEAR_SKY_SHARE;
    #[pymodule_export]
    const VOLTAGE_TOLERANCE_PU: f64 = feederwide_model::tolerance::VOLTAGE_PU;
    #[pymodule_export]
    const CURRENT_TOLERANCE_SHARE: f64 = feederwide_model::tolerance::CURRENT_SHARE;
}
