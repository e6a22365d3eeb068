//! Draining the host for maintenance. A file in the data folder makes that outlast a restart.

use super::Engine;
use crate::{DrainState, clock};
use anyhow::{Context, Result, ensure};
use std::fs::{self, File};
use std::path::PathBuf;

impl Engine {
    fn drain_file(&self) -> PathBuf {
        self.bundle.resolve(&self.bundle.config.data_dir).join("drained")
    }

    pub(super) fn recall_drain(&mut self) {
        self.host.set_drained(self.drain_file().exists(), clock::now());
    }

    /// Begins to drain, but only between sessions unless it `is_forced`.
    pub fn drain(&mut self, is_forced: bool) -> Result<DrainState> {
        ensure!(
            self.bundle.part.failover.as_ref().is_some_and(|plan| plan.has_standbys()),
            "it has no standbys to hand its buses to"
        );
        if !self.host.is_drained() && (is_forced || self.host.is_settled(clock::now())) {
            let path = self.drain_file();
            File::create(&path)
                .and_then(|file| file.sync_all())
                .with_context(|| path.display().to_string())?;
            tracing::warn!("draining, until that is undone");
            self.recall_drain();
        }
        Ok(self.drain_state())
    }

    pub fn undrain(&mut self) -> Result<DrainState> {
        let path = self.drain_file();
        if path.exists() {
            fs::remove_file(&path).with_context(|| path.display().to_string())?;
            tracing::info!("back in service");
        }
        self.recall_drain();
        Ok(self.drain_state())
    }

    pub(super) fn drain_state(&self) -> DrainState {
        // A host that has only just started runs nothing either, but may yet be needed.
        let is_spare = || self.host.is_idle() && self.host.status(clock::now()).is_ready;
        match self.host.is_drained() {
            false => DrainState::InService,
            true if is_spare() => DrainState::Drained,
            true => DrainState::Draining,
        }
    }
}
