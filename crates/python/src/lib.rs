//! `feederwide._native`, the compiled part of the Python package. See `docs/python.md`.
//!
//! It is deliberately plain. Cases and records arrive as folders of CSV files, so that the command and the package
//! check them with the same code, and small results leave as JSON. The DataFrames, the defaults and the documentation
//! are in `python/feederwide`, where `_native.pyi` declares this module's types.

mod case;
mod errors;
mod flow;
mod import;
mod worker;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::case::CheckedCase;
    #[pymodule_export]
    use crate::import::{generate, import_network};

    #[pymodule_export]
    const VERSION: &str = env!("CARGO_PKG_VERSION");
    #[pymodule_export]
    const VOLTAGE_TOLERANCE_PU: f64 = feederwide_model::tolerance::VOLTAGE_PU;
    #[pymodule_export]
    const CURRENT_TOLERANCE_SHARE: f64 = feederwide_model::tolerance::CURRENT_SHARE;
}
