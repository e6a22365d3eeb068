//! Starting and stopping.

use crate::engine::{Engine, Handle};
use crate::extensions::Extensions;
use crate::forecast::Intake;
use crate::history::History;
use crate::mqtt::{self, Subscription};
use crate::wire::Wire;
use crate::{Bundle, BundleError, http};
use anyhow::{Context, Result, ensure};
use rustix::process::{
    Pid, Resource, Rlimit, Signal, getppid, getrlimit, set_parent_process_death_signal, setrlimit,
};
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use tokio::signal::unix::{self, SignalKind, signal};
use tokio::task::JoinSet;

/// Runs the node of the bundle that `load` reads, until SIGINT or SIGTERM. `data_dir` overrides the bundle's,
/// and the status names the `commit` that the program was built from.
///
/// An error is the operator's to mend if it is a [`BundleError`] or a [`StoreError::Version`](crate::StoreError::Version).
/// Stopping needs no ceremony: whatever was confirmed is on disk, and the node must survive SIGKILL anyway.
pub fn run(
    load: impl Fn() -> Result<(Bundle, Extensions), BundleError>,
    data_dir: Option<&Path>,
    commit: &'static str,
) -> Result<()> {
    // Each device has a connection while it is visited. If this is refused, they take turns.
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    runtime.context("failed to start the runtime")?.block_on(serve(load, data_dir, commit))
}

/// Checks all that [`run`] would of a bundle that has been read, without touching a port or the store.
pub fn validate(bundle: &Bundle) -> Result<()> {
    http::tls_acceptor(bundle)?;
    crate::devices::Identity::read(bundle)?;
    bundle.broker()?;
    Wire::check(bundle)
}

/// Has the kernel kill this process when the process `parent` ends, however it ends.
pub fn die_with_parent(parent: i32) -> Result<()> {
    let failure = format!("failed to follow process {parent}");
    set_parent_process_death_signal(Some(Signal::KILL)).context(failure.clone())?;
    let is_parent = getppid().map(Pid::as_raw_pid) == Some(parent);
    ensure!(is_parent, "{failure}: it is not the parent, or has ended already");
    Ok(())
}

async fn serve(
    load: impl Fn() -> Result<(Bundle, Extensions), BundleError>,
    data_dir: Option<&Path>,
    commit: &'static str,
) -> Result<()> {
    let listen = |kind| signal(kind).context("failed to listen for signals");
    let hangups = listen(SignalKind::hangup())?;
    let (mut interrupts, mut terminations) =
        (listen(SignalKind::interrupt())?, listen(SignalKind::terminate())?);
    let data_dir = data_dir.map(std::path::absolute).transpose().context("failed to find --data-dir")?;
    let load = || {
        let (mut bundle, extensions) = load()?;
        bundle.config.data_dir = data_dir.clone().unwrap_or(bundle.config.data_dir);
        Ok((bundle, extensions))
    };
    tokio::select! {
        outcome = serve_each_bundle(load, hangups, commit) => outcome,
        _ = interrupts.recv() => Ok(()),
        _ = terminations.recv() => Ok(()),
    }
}

async fn serve_each_bundle(
    load: impl Fn() -> Result<(Bundle, Extensions)>,
    mut hangups: unix::Signal,
    commit: &'static str,
) -> Result<()> {
    let (bundle, extensions) = load()?;
    validate(&bundle)?;
    let mut certificates = certificates_of(&bundle);
    let (mut engine, handle) = Engine::boot(bundle, extensions, commit)?;
    let mut clients = start_clients(engine.bundle(), &handle)?;
    loop {
        tokio::select! {
            outcome = engine.run() => return outcome.context("failed to wait for input"),
            _ = hangups.recv() => {}
        }
        match load().and_then(|(bundle, extensions)| reload(&mut engine, bundle, extensions, &certificates)) {
            Err(error) => {
                tracing::error!(error = %format_args!("{error:#}"), "cannot reload; carrying on as before")
            }
            Ok(Reloaded::Keys) => tracing::info!("reloaded"),
            Ok(Reloaded::Everything) => {
                certificates = certificates_of(engine.bundle());
                clients.shutdown().await;
                clients = start_clients(engine.bundle(), &handle)?;
                tracing::info!("reloaded");
            }
        }
    }
}

enum Reloaded {
    /// Nothing else has changed, so clients and devices keep their connections.
    Keys,
    Everything,
}

/// Takes all of a bundle or none of it. The running one had these `certificates`.
fn reload(
    engine: &mut Engine,
    bundle: Bundle,
    extensions: Extensions,
    certificates: &[Option<Vec<u8>>],
) -> Result<Reloaded> {
    let running = engine.bundle();
    let has_same_sites = bundle.part == running.part;
    let has_same_settings = (&bundle.config, &bundle.token) == (&running.config, &running.token);
    if has_same_sites && has_same_settings && certificates_of(&bundle) == certificates {
        return engine.reload_keys().map(|()| Reloaded::Keys);
    }
    validate(&bundle)?;
    let (address, held) = (bundle.config.http.listen, running.config.http.listen);
    // Its own listener may be in the way on the same port, so there it only tries whether it has the address.
    let trial = SocketAddr::new(address.ip(), if address.port() == held.port() { 0 } else { address.port() });
    http::listen(trial).with_context(|| format!("failed to bind HTTP {address}"))?;
    engine.reload(bundle, extensions)?;
    if !has_same_sites {
        tracing::info!("sites.json has changed; starting the controllers of the changed buses anew");
    }
    Ok(Reloaded::Everything)
}

/// What the PEM files hold that the settings name.
fn certificates_of(bundle: &Bundle) -> Vec<Option<Vec<u8>>> {
    let own = bundle.config.http.tls.iter().flat_map(|tls| [&tls.certificate, &tls.key]);
    let csip = bundle.config.csip();
    let own = own.chain(csip.iter().flat_map(|csip| [&csip.certificate, &csip.key]));
    let paths = own.chain(bundle.config.broker.iter().map(|broker| &broker.certificate));
    paths.map(|path| std::fs::read(bundle.resolve(path)).ok()).collect()
}

/// Starts the tasks through which clients reach the engine.
fn start_clients(bundle: &Bundle, handle: &Handle) -> Result<JoinSet<()>> {
    let tls = http::tls_acceptor(bundle)?;
    let broker = bundle.broker()?;
    let address = bundle.config.http.listen;
    let listener = http::listen(address).with_context(|| format!("failed to bind HTTP {address}"))?;
    if tls.is_none() && !address.ip().is_loopback() {
        tracing::warn!(%address, "the HTTP API is open to the network without TLS, so its token can be overheard");
    }
    tracing::info!(name = bundle.config.name, buses = bundle.part.sites.len(), http = %address, "started");

    let (intake, mut clients) = (Arc::new(Intake::new(&bundle.part, handle.clone())), JoinSet::new());
    if let Some(broker) = broker {
        let subscription = Subscription::new(&broker, &bundle.config.name, &bundle.token, intake.bytes_max());
        let data_dir = bundle.resolve(&bundle.config.data_dir);
        clients.spawn(mqtt::take_forecasts(subscription, Arc::clone(&intake), data_dir));
    }
    let history = History::start(bundle, handle, &mut clients).context("failed to start the history")?;
    clients.spawn(http::serve(listener, tls, http::routes(bundle, intake, history)));
    Ok(clients)
}
