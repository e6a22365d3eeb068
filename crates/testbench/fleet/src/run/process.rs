//! One node process, and what can be done to it.

use super::damage;
use anyhow::{Context, Result, bail};
use feederwide_client::Client;
use feederwide_faults::DiskDamage;
use feederwide_node::{Bundle, unix_micros};
use feederwide_provision::DATA_DIR;
use feederwide_testnode::LinkLoss;
use rand::Rng;
use rustix::process::{Pid, Signal, kill_process};
use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

const LOG_FILE: &str = "node.log";

pub(super) struct NodeProcess {
    name: String,
    dir: PathBuf,
    pub client: Client,
    child: Option<Child>,
    spawned_us: u64,
    /// Whether this incarnation has got far enough to take a SIGHUP, which would have killed it earlier.
    has_started: bool,
    has_stale_losses: bool,
}

impl NodeProcess {
    pub fn new(bundle: &Bundle) -> Self {
        let (name, dir, client) = (bundle.config.name.clone(), bundle.dir.clone(), Client::of(bundle));
        Self { name, dir, client, child: None, spawned_us: 0, has_started: false, has_stale_losses: false }
    }

    /// The kernel kills the child when the *thread* that started it ends, so only the main thread may call this.
    /// It gets a process group of its own, so that Ctrl-C reaches the parent alone.
    pub fn start(&mut self, program: &Path) -> Result<()> {
        let log = File::options().append(true).create(true).open(self.dir.join(LOG_FILE))?;
        let mut command = Command::new(program);
        command.arg("node").arg(&self.dir).args(["--die-with-parent", &std::process::id().to_string()]);
        // With huge pages, thousands of nodes would not fit the memory.
        command.env("MIMALLOC_ALLOW_THP", "0");
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log).process_group(0);
        self.spawned_us = unix_micros();
        self.child = Some(command.spawn().with_context(|| format!("starting node {}", self.name))?);
        self.has_started = false;
        Ok(())
    }

    pub fn pid(&self) -> Option<Pid> {
        self.child.as_ref().map(Pid::from_child)
    }

    /// A child that has not been waited for keeps its id, so this can reach no other process.
    pub fn signal(&self, signal: Signal) {
        if let Some(pid) = self.pid() {
            kill_process(pid, signal).expect("a child can be signalled");
        }
    }

    /// Returns once the process is gone.
    pub fn kill(&mut self) {
        self.signal(Signal::KILL);
        if let Some(mut child) = self.child.take() {
            child.wait().expect("a child can be waited for");
        }
    }

    /// A node never ends of its own accord, unless it has a bug or its machine cannot carry it.
    pub fn check_alive(&mut self) -> Result<()> {
        let Some(status) = self.child.as_mut().map(Child::try_wait).transpose()?.flatten() else {
            return Ok(());
        };
        self.child = None;
        let log = fs::read_to_string(self.dir.join(LOG_FILE)).unwrap_or_default();
        bail!("node {} ended unexpectedly ({status}); its log says:\n{log}", self.name)
    }

    pub fn set_losses(&mut self, losses: &[LinkLoss]) -> Result<()> {
        LinkLoss::write_all(&self.dir, losses)?;
        self.has_stale_losses = true;
        self.reload_if_stale();
        Ok(())
    }

    /// Its logbook says that an incarnation began at this time.
    pub fn note_started(&mut self, unix_us: u64) {
        self.has_started |= unix_us >= self.spawned_us;
        self.reload_if_stale();
    }

    fn reload_if_stale(&mut self) {
        if self.has_started && std::mem::take(&mut self.has_stale_losses) {
            self.signal(Signal::HUP);
        }
    }

    pub fn back_up_disk(&self) -> Result<()> {
        damage::back_up(&self.dir.join(DATA_DIR))
            .with_context(|| format!("copying the disk of {}", self.name))
    }

    pub fn damage_disk(&self, how: DiskDamage, random: &mut impl Rng) -> Result<()> {
        let outcome = damage::inject(&self.dir.join(DATA_DIR), how, random);
        outcome.with_context(|| format!("damaging the disk of {}", self.name))
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        self.kill();
    }
}
