//! How the program ends. Every exit code is defined here.

use std::io;
use std::process::ExitCode;

/// The exit codes, as `--help` shows them.
pub const HELP: &str = "\
Exit codes:
  0  the command did its work
  1  a check was made and did not pass
  2  bad input: the command line, or a file that it names
  3  the command could not do its work, for instance for want of a port or of disk space";

/// How a command ended. See [`HELP`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    /// It did its work.
    Success = 0,
    /// It made a check that did not pass.
    CheckFailed = 1,
    /// It refused its input.
    BadInput = 2,
    /// It could not do its work.
    Fault = 3,
}

impl From<Exit> for ExitCode {
    fn from(exit: Exit) -> Self {
        Self::from(exit as u8)
    }
}

/// Blames an error on the user's input: `.map_err(bad_input)?`.
pub fn bad_input(error: impl Into<anyhow::Error>) -> anyhow::Error {
    anyhow::Error::new(BadInput(error.into()))
}

/// Blames the input for an error only if a file of a bundle is at fault, and not a disk that is full.
pub fn blame_bundle(error: anyhow::Error) -> anyhow::Error {
    if error.is::<feederwide_node::BundleError>() { bad_input(error) } else { error }
}

#[derive(Debug, thiserror::Error)]
#[error("{0:#}")]
struct BadInput(anyhow::Error);

/// Prints the error that stopped a command, and chooses the exit code for it.
pub fn report(error: &anyhow::Error) -> Exit {
    // Whoever was reading the output has seen enough, as with `| head`.
    if error.downcast_ref::<io::Error>().is_none_or(|error| error.kind() != io::ErrorKind::BrokenPipe) {
        eprintln!("error: {error:#}");
    }
    let is_input = error.chain().any(|cause| cause.is::<BadInput>());
    if is_input { Exit::BadInput } else { Exit::Fault }
}
