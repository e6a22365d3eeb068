//! Starting, reloading and stopping.

use crate::clients::{self, Credentials};
use crate::engine::{Engine, Handle};
use crate::extensions::Extensions;
use crate::wire::Wire;
use crate::{Bundle, BundleError, KeptLineage, Lineage};
use anyhow::{Context, Result, ensure};
use rustix::process::{
    Pid, Resource, Rlimit, Signal, getppid, getrlimit, set_parent_process_death_signal, setrlimit,
};
use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;
use tokio::signal::unix::{self, SignalKind, signal};
use tokio::task::JoinSet;

/// Runs the node of the bundle that `load` reads, until SIGINT or SIGTERM. `data_dir` overrides the bundle's,
/// and the status names the `commit` that the program was built from.
///
/// An error is the operator's to mend if it is a [`BundleError`] or a [`StoreError::Version`](crate::StoreError::Version).
/// Stopping only gives back the ramps that a changeover has borrowed: whatever was confirmed is on disk, and the node must survive SIGKILL anyway.
pub fn run(
    load: impl Fn() -> Result<(Bundle, Extensions), BundleError> + Send + Sync + 'static,
    data_dir: Option<&Path>,
    commit: &'static str,
) -> Result<()> {
    // Each device has a connection while it is visited. If this is refused, they take turns.
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let runtime = runtime.context("failed to start the runtime")?;
    let outcome = runtime.block_on(serve(load, data_dir, commit));
    // A task may be waiting for a disk that hangs.
    runtime.shutdown_background();
    outcome
}

/// Checks a bundle that has been read, without touching a port or the store. A start and a reload do just the same.
pub fn validate(bundle: &Bundle, lineage: &Lineage) -> Result<()> {
    read_credentials(bundle)?;
    Ok(lineage.check(bundle)?)
}

/// Reads and checks all that a bundle names outside itself.
fn read_credentials(bundle: &Bundle) -> Result<Credentials> {
    let credentials = Credentials::read(bundle)?;
    crate::devices::Identity::read(bundle)?;
    Wire::check(bundle)?;
    Ok(credentials)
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
    load: impl Fn() -> Result<(Bundle, Extensions), BundleError> + Send + Sync + 'static,
    data_dir: Option<&Path>,
    commit: &'static str,
) -> Result<()> {
    let listen = |kind| signal(kind).context("failed to listen for signals");
    let hangups = listen(SignalKind::hangup())?;
    let (mut interrupts, mut terminations) =
        (listen(SignalKind::interrupt())?, listen(SignalKind::terminate())?);
    let data_dir = data_dir.map(std::path::absolute).transpose().context("failed to find --data-dir")?;
    let load = move || {
        let (mut bundle, extensions) = load()?;
        let digest = bundle.digest();
        bundle.config.data_dir = data_dir.clone().unwrap_or(bundle.config.data_dir);
        Ok(Loaded { credentials: read_credentials(&bundle)?, bundle, digest, extensions })
    };
    let mut node = Node::boot(load()?, commit)?;
    let outcome = tokio::select! {
        outcome = serve_each_bundle(&mut node, load, hangups) => outcome,
        _ = interrupts.recv() => Ok(()),
        _ = terminations.recv() => Ok(()),
    };
    node.clients.abort_all();
    node.listener = None;
    node.engine.stop().await;
    outcome
}

async fn serve_each_bundle(
    node: &mut Node,
    load: impl Fn() -> Result<Loaded> + Send + Sync + 'static,
    mut hangups: unix::Signal,
) -> Result<()> {
    let load = Arc::new(load);
    loop {
        node.open()?;
        // The engine goes on while the files are read, since their disk may hang.
        let next = async {
            hangups.recv().await;
            let load = Arc::clone(&load);
            tokio::task::spawn_blocking(move || load()).await?
        };
        let loaded = tokio::select! {
            outcome = node.engine.run() => return outcome.context("failed to wait for input"),
            loaded = next => loaded,
        };
        match async { node.reload(loaded?).await }.await {
            Ok(()) => tracing::info!("reloaded"),
            Err(error) => {
                tracing::error!(error = %format_args!("{error:#}"), "cannot reload; carrying on as before")
            }
        }
    }
}

struct Loaded {
    bundle: Bundle,
    /// That of the bundle as its files have it, before the command line overrides anything.
    digest: String,
    extensions: Extensions,
    credentials: Credentials,
}

struct Node {
    engine: Engine,
    handle: Handle,
    lineage: KeptLineage,
    credentials: Credentials,
    /// A reload gives these two up if they do not suit the new bundle.
    listener: Option<TcpListener>,
    clients: JoinSet<()>,
}

impl Node {
    fn boot(
        Loaded { bundle, digest, extensions, credentials }: Loaded,
        commit: &'static str,
    ) -> Result<Self> {
        let mut lineage = KeptLineage::new(Lineage::read(&bundle, &bundle.resolve(&bundle.config.data_dir)));
        lineage.present.check(&bundle)?;
        let (mut engine, handle) = lineage.take(bundle, |bundle| Engine::boot(bundle, extensions, commit))?;
        engine.bundle_digest = Some(digest);
        Ok(Self { engine, handle, lineage, credentials, listener: None, clients: JoinSet::new() })
    }

    /// Lets clients in under the running bundle, unless they are let in already.
    fn open(&mut self) -> Result<()> {
        if self.clients.is_empty() {
            let bundle = self.engine.bundle();
            let listener =
                self.listener.take().map_or_else(|| clients::bind(bundle.config.http.listen), Ok)?;
            self.clients = clients::start(bundle, &self.credentials, &listener, &self.handle)?;
            self.listener = Some(listener);
        }
        Ok(())
    }

    /// Takes all of a bundle or none of it.
    async fn reload(&mut self, Loaded { bundle, digest, extensions, credentials }: Loaded) -> Result<()> {
        self.lineage.present.check(&bundle)?;
        let running = self.engine.bundle();
        let (address, held) = (bundle.config.http.listen, running.config.http.listen);
        let differs_only_in_keys = (&bundle.part, &bundle.config, &bundle.token, &credentials.files)
            == (&running.part, &running.config, &running.token, &self.credentials.files);
        if differs_only_in_keys {
            // Clients and devices keep their connections.
            self.lineage.take(bundle, |bundle| self.engine.reload_keys(&bundle))?;
        } else {
            let has_same_sites = bundle.part == running.part;
            if address != held && address.port() == held.port() {
                // Its own listener may be in the way.
                self.clients.shutdown().await;
                self.listener = None;
            }
            let listener = (address != held).then(|| clients::bind(address)).transpose()?;
            self.lineage.take(bundle, |bundle| self.engine.reload(bundle, extensions))?;
            if !has_same_sites {
                tracing::info!("sites.json has changed; starting the controllers of the changed buses anew");
            }
            self.clients.shutdown().await;
            (self.credentials, self.listener) = (credentials, listener.or(self.listener.take()));
        }
        self.engine.bundle_digest = Some(digest);
        Ok(())
    }
}
