//! One run of the operator's command that installs a bundle on a host.

use super::Attempt;
use crate::Host;
use anyhow::{Context, Result};
use feederwide_node::parcel::Parcel;
use feederwide_node::{Endpoint, files};
use rustix::process::{Pid, Signal, kill_process};
use std::fs::{File, TryLockError};
use std::io::{Read, Seek, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Instant;

/// With this, `feederwided install` refuses a bundle.
const REFUSED: i32 = 2;

/// The sole right to log in to one host, so that no slow login installs its bundle over a newer one.
///
/// It is a lock on the file that the login reads its parcel from. So a login that outlives its `deliver` still has it.
pub(super) struct Turn(File);

impl Turn {
    /// Nothing, while another has it.
    pub fn take(folder: &Path, host: &str) -> Result<Option<Self>> {
        let path = folder.join(format!(".{host}"));
        let file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .mode(files::SECRET)
            .open(&path);
        let file = file.with_context(|| path.display().to_string())?;
        match file.try_lock() {
            Ok(()) => Ok(Some(Self(file))),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error).with_context(|| path.display().to_string()),
        }
    }
}

impl Drop for Turn {
    /// The parcel holds secrets, and whatever the login has left running must not keep the lock.
    fn drop(&mut self) {
        let _ = (self.0.set_len(0), self.0.unlock());
    }
}

/// Dropping one that is under way ends it, with all that it has started.
pub(super) struct Login {
    pub began: Instant,
    /// That of its parcel.
    pub digest: String,
    shell: Child,
    errors: File,
    _turn: Turn,
}

impl Login {
    /// Runs the shell `command` with the parcel as its input, and `HOST` and `NAME` in its environment.
    pub fn begin(command: &str, host: &Host, parcel: &Parcel, turn: Turn) -> Result<Self> {
        let (mut input, errors) = (turn.0.try_clone()?, tempfile::tempfile()?);
        input.set_len(0)?;
        input.write_all(&serde_json::to_vec(parcel)?)?;
        input.rewind()?;
        let mut shell = Command::new("sh");
        shell.args(["-c", command]);
        shell.env("HOST", host.address.parse::<Endpoint>()?.bare_host()).env("NAME", &host.name);
        let shell = shell.stdin(input).stdout(Stdio::null()).stderr(errors.try_clone()?).spawn()?;
        Ok(Self { began: Instant::now(), digest: parcel.digest(), shell, errors, _turn: turn })
    }

    /// How it has ended, if it has.
    pub fn outcome(&mut self) -> Result<Option<Attempt>> {
        let Some(status) = self.shell.try_wait()? else { return Ok(None) };
        let mut said = Vec::new();
        self.errors.rewind()?;
        self.errors.read_to_end(&mut said)?;
        let said = String::from_utf8_lossy(&said);
        let why =
            said.trim().lines().last().map_or(status.to_string(), |line| line.replace(char::is_control, " "));
        Ok(Some(match status.code() {
            Some(0) => Attempt::Taken,
            Some(REFUSED) => Attempt::Refused(why),
            _ => Attempt::Failed(why),
        }))
    }
}

impl Drop for Login {
    /// It does not wait for the end, since a process that hangs in a disk outlasts any signal.
    fn drop(&mut self) {
        if matches!(self.shell.try_wait(), Ok(None)) {
            kill_with_descendants(Pid::from_child(&self.shell));
        }
    }
}

/// A login has no process group of its own, since the terminal must be able to prompt for it and to end it.
fn kill_with_descendants(process: Pid) {
    // It then starts no more, and its children's numbers cannot pass to other processes.
    let _ = kill_process(process, Signal::STOP);
    let as_parent = format!("\nPPid:\t{}\n", process.as_raw_pid());
    for entry in std::fs::read_dir("/proc").into_iter().flatten().flatten() {
        if let Some(other) = entry.file_name().to_str().and_then(|name| Pid::from_raw(name.parse().ok()?))
            && std::fs::read_to_string(entry.path().join("status"))
                .is_ok_and(|status| status.contains(&as_parent))
        {
            kill_with_descendants(other);
        }
    }
    let _ = kill_process(process, Signal::KILL);
}
