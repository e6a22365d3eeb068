//! Takes changed bundles to their hosts, through the operator's own way of logging in. No node can rewrite its bundle, so no
//! token can either.
//!
//! The digest of the last bundle that each host has taken is kept in `.delivered`, so a delivery can be ended and resumed.

use crate::{Host, hosts_in};
use anyhow::{Context, Result};
use feederwide_grid::transaction::hold_still;
use feederwide_node::Endpoint;
use feederwide_node::parcel::Parcel;
use rayon::prelude::*;
use std::fs;
use std::io::{Seek, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

/// So many hosts are logged in to at once.
const LOGINS_MAX: usize = 32;

/// With this, `feederwided install` refuses a bundle.
const REFUSED: i32 = 2;

/// A bundle that its host is not known to have.
pub struct Undelivered {
    /// The host.
    pub host: Host,
    parcel: Parcel,
    receipt: PathBuf,
}

/// How one attempt has ended.
pub enum Attempt {
    /// The node runs the bundle.
    Taken,
    /// The host will not take it, for this reason.
    Refused(String),
    /// It is worth trying again.
    Failed(String),
}

/// Those among the bundles in `dir`.
pub fn undelivered(dir: &Path) -> Result<Vec<Undelivered>> {
    let (_still, receipts, mut all) = (hold_still(dir)?, dir.join(".delivered"), Vec::new());
    for host in hosts_in(dir)?.into_iter().filter(|host| !host.is_retired()) {
        let (parcel, receipt) = (Parcel::of(&dir.join(&host.name))?, receipts.join(&host.name));
        if fs::read_to_string(&receipt).ok() != Some(parcel.digest()) {
            all.push(Undelivered { host, parcel, receipt });
        }
    }
    fs::create_dir_all(&receipts).with_context(|| receipts.display().to_string())?;
    Ok(all)
}

/// Runs the shell `command` once for each, with the bundle as its input, and `HOST` and `NAME` in its environment.
pub fn attempt(all: &[Undelivered], command: &str) -> Result<Vec<Attempt>> {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(all.len().clamp(1, LOGINS_MAX)).build()?;
    pool.install(|| all.par_iter().with_max_len(1).map(|one| one.attempt(command)).collect())
}

impl Undelivered {
    fn attempt(&self, command: &str) -> Result<Attempt> {
        let (mut input, endpoint) = (tempfile::tempfile()?, self.host.address.parse::<Endpoint>()?);
        input.write_all(&serde_json::to_vec(&self.parcel)?)?;
        input.rewind()?;
        let mut shell = Command::new("sh");
        shell.args(["-c", command]).env("HOST", endpoint.bare_host()).env("NAME", &self.host.name);
        let output = shell.stdin(input).stdout(Stdio::null()).output()?;
        let said = String::from_utf8_lossy(&output.stderr);
        let why = said
            .trim()
            .lines()
            .last()
            .map_or(output.status.to_string(), |line| line.replace(char::is_control, " "));
        Ok(match output.status.code() {
            Some(0) => {
                fs::write(&self.receipt, self.parcel.digest())
                    .with_context(|| self.receipt.display().to_string())?;
                Attempt::Taken
            }
            Some(REFUSED) => Attempt::Refused(why),
            _ => Attempt::Failed(why),
        })
    }
}
