//! Rust errors as Python exceptions.

use feederwide_central::SolveError;
use feederwide_grid::InputError;
use feederwide_record::VerifyError;
use feederwide_studies::StudyError;
use pyo3::exceptions::{PyOSError, PyRuntimeError, PyValueError};
use pyo3::prelude::*;
use std::error::Error;
use std::fmt::Display;
use std::str::FromStr;

pyo3::import_exception!(feederwide._errors, FileError);

/// A fault in a file becomes a `FileError`, any other fault of the caller's a `ValueError`, a failure to write an
/// `OSError`, and the rest a `RuntimeError`.
pub fn exception(error: impl Into<anyhow::Error>) -> PyErr {
    let error = error.into();
    let message = format!("{error:#}");
    if let Some(InputError { file, row, problem }) = error.chain().find_map(|cause| cause.downcast_ref()) {
        FileError::new_err((file.clone(), *row, problem.clone()))
    } else if error.chain().any(is_the_callers) {
        PyValueError::new_err(message)
    } else if error.chain().any(|cause| cause.is::<std::io::Error>()) {
        PyOSError::new_err(message)
    } else {
        PyRuntimeError::new_err(message)
    }
}

fn is_the_callers(cause: &(dyn Error + 'static)) -> bool {
    use feederwide_sim::Error::{Machines, Script};
    matches!(cause.downcast_ref(), Some(Script(_) | Machines { .. }))
        || matches!(cause.downcast_ref(), Some(SolveError::UnknownSession(_)))
        || matches!(cause.downcast_ref(), Some(VerifyError::Foreign(_)))
        || matches!(cause.downcast_ref(), Some(StudyError::Unfit(_)))
}

/// A `ValueError` about the argument `name`.
pub fn bad_argument(name: &str, problem: impl Display) -> PyErr {
    PyValueError::new_err(format!("{name}: {problem}"))
}

/// Parses the argument `name`.
pub fn parse<T: FromStr<Err: Display>>(name: &str, text: &str) -> PyResult<T> {
    text.parse().map_err(|error| bad_argument(name, error))
}

/// Gives a Python warning, if there is a `note`.
pub fn warn_of(py: Python, note: Option<&str>) -> PyResult<()> {
    note.map_or(Ok(()), |note| py.import("warnings")?.call_method1("warn", (note,)).map(drop))
}
