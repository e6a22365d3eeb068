//! Draining the host for maintenance. That takes effect at once, and is confirmed once it would outlast a restart.

use super::{Engine, Handle};
use crate::{DrainState, clock};
use anyhow::{Context, Result, ensure};
use std::time::Duration;

/// How long an answer waits for the disk.
const PATIENCE: Duration = Duration::from_secs(3);

impl Handle {
    /// Begins to drain, but only between sessions unless it `is_forced`.
    pub async fn drain(&self, is_forced: bool) -> Result<DrainState> {
        self.ask(move |engine| engine.drain(is_forced)).await?;
        self.saved_drain_state().await.context("it hands its buses over, but a restart may undo that")
    }

    pub async fn undrain(&self) -> Result<DrainState> {
        self.ask(|engine| engine.set_drained(false)).await;
        self.saved_drain_state().await.context("it is back in service, but a restart may drain it again")
    }

    async fn saved_drain_state(&self) -> Result<DrainState> {
        let (state, saved) = self.ask(|engine| (engine.drain_state(), engine.drain_mark.saved())).await;
        tokio::time::timeout(PATIENCE, saved).await.ok().context("its disk does not work")?;
        Ok(state)
    }
}

impl Engine {
    fn drain(&mut self, is_forced: bool) -> Result<()> {
        ensure!(
            self.bundle.part.failover.as_ref().is_some_and(|plan| plan.has_standbys()),
            "it has no standbys to hand its buses to"
        );
        if is_forced || self.host.is_settled(clock::now()) {
            self.set_drained(true);
        }
        Ok(())
    }

    fn set_drained(&mut self, is_drained: bool) {
        match (self.drain_mark.is_set(), is_drained) {
            (false, true) => tracing::warn!("draining, until that is undone"),
            (true, false) => tracing::info!("back in service"),
            _ => return,
        }
        self.drain_mark.set(is_drained);
        self.host.set_drained(is_drained, clock::now());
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
