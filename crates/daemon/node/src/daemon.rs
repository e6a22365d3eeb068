//! Starting and stopping.

use crate::engine::{Engine, Handle};
use crate::extensions::Extensions;
use crate::forecast::Intake;
use crate::mqtt::{self, Subscription};
use crate::wire::Wire;
use crate::{Bundle, BundleError, StoreError, http};
use rustix::process::{Pid, Signal, getppid, set_parent_process_death_signal};
use std::fmt::Display;
use std::path::Path;
use std::sync::Arc;
use tokio::signal::unix::{self, SignalKind, signal};

/// Why a node could not start or go on.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    /// Its bundle is unusable.
    #[error(transparent)]
    Bundle(#[from] BundleError),
    /// Its store is unusable.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// The operating system refused something.
    #[error("failed {attempt}: {problem}")]
    System {
        /// What the node was trying to do.
        attempt: String,
        /// What it was told.
        problem: String,
    },
}

impl NodeError {
    pub(crate) fn while_trying<E: Display>(attempt: impl Into<String>) -> impl FnOnce(E) -> Self {
        |problem| Self::System { attempt: attempt.into(), problem: problem.to_string() }
    }
}

/// Runs the node of the bundle that `load` reads, until SIGINT or SIGTERM. `data_dir` overrides the bundle's.
///
/// Stopping needs no ceremony: whatever was confirmed is on disk, and the node must survive SIGKILL anyway.
pub fn run(
    load: impl FnOnce() -> Result<(Bundle, Extensions), BundleError>,
    data_dir: Option<&Path>,
) -> Result<(), NodeError> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    runtime.map_err(NodeError::while_trying("to start the runtime"))?.block_on(serve(load, data_dir))
}

/// Checks all that [`run`] would of a bundle that has been read, without touching a port or the store.
pub fn validate(bundle: &Bundle) -> Result<(), NodeError> {
    bundle.config.http.tls.as_ref().map(|tls| http::tls_acceptor(bundle, tls)).transpose()?;
    bundle.broker()?;
    Wire::check(bundle)
}

/// Has the kernel kill this process when the process `parent` ends, however it ends.
pub fn die_with_parent(parent: i32) -> Result<(), NodeError> {
    let attempt = format!("to follow process {parent}");
    set_parent_process_death_signal(Some(Signal::KILL)).map_err(NodeError::while_trying(&attempt))?;
    if getppid().map(Pid::as_raw_pid) == Some(parent) {
        return Ok(());
    }
    Err(NodeError::while_trying(attempt)("it is not the parent, or has ended already"))
}

async fn serve(
    load: impl FnOnce() -> Result<(Bundle, Extensions), BundleError>,
    data_dir: Option<&Path>,
) -> Result<(), NodeError> {
    let listen = |kind| signal(kind).map_err(NodeError::while_trying("to listen for signals"));
    let hangups = listen(SignalKind::hangup())?;
    let (mut interrupts, mut terminations) =
        (listen(SignalKind::interrupt())?, listen(SignalKind::terminate())?);

    let (mut bundle, extensions) = load()?;
    if let Some(data_dir) = data_dir {
        bundle.config.data_dir =
            std::path::absolute(data_dir).map_err(NodeError::while_trying("to find --data-dir"))?;
    }
    let tls = bundle.config.http.tls.as_ref().map(|tls| http::tls_acceptor(&bundle, tls)).transpose()?;
    let broker = bundle.broker()?;
    let (engine, handle) = Engine::boot(&bundle, extensions)?;
    let address = bundle.config.http.listen;
    let listener = http::listen(address);
    let listener = listener.map_err(NodeError::while_trying(format!("to bind HTTP {address}")))?;
    if tls.is_none() && !address.ip().is_loopback() {
        tracing::warn!(%address, "the HTTP API is open to the network without TLS, so its token can be overheard");
    }
    tracing::info!(name = bundle.config.name, buses = bundle.part.sites.len(), http = %address, "started");

    let intake = Arc::new(Intake::new(&bundle.part, handle.clone()));
    if let Some(broker) = broker {
        let subscription = Subscription::new(&broker, &bundle.config.name, &bundle.token, intake.bytes_max());
        tokio::spawn(mqtt::take_forecasts(subscription, Arc::clone(&intake), handle.clone()));
    }
    tokio::spawn(http::serve(listener, tls, http::routes(&bundle, handle.clone(), intake)));
    tokio::spawn(reload_on(hangups, handle));
    tokio::select! {
        outcome = engine.run() => outcome.map_err(NodeError::while_trying("to wait for input")),
        _ = interrupts.recv() => Ok(()),
        _ = terminations.recv() => Ok(()),
    }
}

async fn reload_on(mut hangups: unix::Signal, engine: Handle) {
    while hangups.recv().await.is_some() {
        engine.reload().await;
    }
}
