//! The tasks through which clients reach the engine: the HTTP API, the broker's subscription and the history.

use crate::engine::Handle;
use crate::forecast::Intake;
use crate::history::History;
use crate::mqtt::{self, Broker, Subscription};
use crate::{Bundle, http};
use anyhow::{Context, Result};
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;

/// What the tasks need from a bundle's PEM files. Those may have been replaced by the time that a reload is refused.
pub(crate) struct Credentials {
    tls: Option<TlsAcceptor>,
    broker: Option<Broker>,
    /// The content of each file that the settings name.
    pub files: Vec<Option<Vec<u8>>>,
}

impl Credentials {
    pub fn read(bundle: &Bundle) -> Result<Self> {
        let files = bundle.pem_files().iter().map(|path| std::fs::read(path).ok()).collect();
        Ok(Self { tls: http::tls_acceptor(bundle)?, broker: bundle.broker()?, files })
    }
}

/// Binds the port of the HTTP API. It outlives the tasks, so that no other program can take it during a reload.
pub(crate) fn bind(address: SocketAddr) -> Result<TcpListener> {
    http::listen(address)
        .and_then(|it| it.into_std())
        .with_context(|| format!("failed to bind HTTP {address}"))
}

pub(crate) fn start(
    bundle: &Bundle,
    Credentials { tls, broker, .. }: &Credentials,
    listener: &TcpListener,
    handle: &Handle,
) -> Result<JoinSet<()>> {
    let (address, listener) =
        (bundle.config.http.listen, tokio::net::TcpListener::from_std(listener.try_clone()?)?);
    if tls.is_none() && !address.ip().is_loopback() {
        tracing::warn!(%address, "the HTTP API is open to the network without TLS, so its token can be overheard");
    }
    tracing::info!(name = bundle.config.name, buses = bundle.part.sites.len(), http = %address, "started");

    let (intake, mut clients) = (Arc::new(Intake::new(&bundle.part, handle.clone())), JoinSet::new());
    if let Some(broker) = broker {
        let subscription = Subscription::new(broker, &bundle.config.name, &bundle.token, intake.bytes_max());
        let data_dir = bundle.resolve(&bundle.config.data_dir);
        clients.spawn(mqtt::take_forecasts(subscription, Arc::clone(&intake), data_dir));
    }
    let history = History::start(bundle, handle, &mut clients).context("failed to start the history")?;
    clients.spawn(http::serve(listener, tls.clone(), http::routes(bundle, intake, history)));
    Ok(clients)
}
