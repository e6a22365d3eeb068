//! The listener: TLS, and the limits that keep a flood of clients from costing more than a fixed amount.

use super::connections::{Authenticated, Connection, Connections};
use crate::files::read_pem;
use crate::patience::STEP_TIME;
use crate::{Bundle, BundleError};
use axum::Router;
use feederwide_csip::LONGEST_POLL;
use hyper::Request;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustix::net::sockopt;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

/// A connection that has shown no token or certificate ends after this long, whatever it is doing.
const STRANGER_TIME: Duration = Duration::from_secs(60);
/// Any other may carry a stream, a long answer over a slow link, or a device's polls.
const CLIENT_TIME: Duration = Duration::from_secs(6 * 3600);
/// It ends sooner if the other end takes nothing for this long, or has gone without a word.
const STALL_TIME: Duration = Duration::from_secs(60);
const BUFFER_BYTES_MAX: usize = 16 * 1024;
/// This many clients can wait in the kernel's queue, which is served in order. One that finds it full must try again.
const WAITING_MAX: u32 = 4096;

/// The cryptography for TLS, at both ends.
#[expect(deprecated, reason = "ring has no post-quantum key exchange, and is far lighter to build and run")]
pub(crate) fn crypto_provider() -> Arc<rustls::crypto::CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

/// Reads a chain of certificates and its key from PEM files.
pub(crate) fn read_identity(
    chain_path: &Path,
    key_path: &Path,
) -> Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>), BundleError> {
    let chain = CertificateDer::pem_slice_iter(&read_pem(chain_path)?)
        .collect::<Result<_, _>>()
        .map_err(|error| BundleError::new(chain_path, error))?;
    Ok((
        chain,
        PrivateKeyDer::from_pem_slice(&read_pem(key_path)?)
            .map_err(|error| BundleError::new(key_path, error))?,
    ))
}

pub(crate) fn tls_acceptor(bundle: &Bundle) -> Result<Option<TlsAcceptor>, BundleError> {
    let Some(tls) = &bundle.config.http.tls else { return Ok(None) };
    let (chain_path, key_path) = (bundle.resolve(&tls.certificate), bundle.resolve(&tls.key));
    let (chain, key) = read_identity(&chain_path, &key_path)?;
    rustls::ServerConfig::builder_with_provider(crypto_provider())
        .with_safe_default_protocol_versions()
        .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
        .map(|config| Some(Arc::new(config).into()))
        .map_err(|error| BundleError::new(&chain_path, error))
}

/// Binds a TCP port at which thousands of clients may wait to be accepted.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    // Each connection inherits these.
    socket.set_keepalive(true)?;
    sockopt::set_tcp_keepidle(&socket, STALL_TIME)?;
    sockopt::set_tcp_user_timeout(&socket, STALL_TIME.as_millis() as u32)?;
    socket.bind(address)?;
    socket.listen(WAITING_MAX)
}

/// Serves clients for ever. Their mistakes are not logged, so that they cannot fill a log.
pub(crate) async fn serve(listener: TcpListener, tls: Option<TlsAcceptor>, routes: Router) {
    accept(listener, |stream, _, authenticated| {
        for_its_time(authenticated.clone(), greet(stream, tls.clone(), routes.clone(), authenticated))
    })
    .await
}

/// Lets a `conversation` go on for as long as its client deserves.
pub(crate) async fn for_its_time(authenticated: Authenticated, conversation: impl Future<Output = ()>) {
    let mut conversation = Box::pin(conversation);
    if timeout(STRANGER_TIME, &mut conversation).await.is_err() && authenticated.get() {
        timeout(CLIENT_TIME, conversation).await.unwrap_or_default();
    }
}

/// Gives each client a task, and closes others if there are too many.
pub async fn accept<F>(listener: TcpListener, serve: impl Fn(TcpStream, IpAddr, Authenticated) -> F)
where
    F: Future<Output = ()> + Send + 'static,
{
    let mut connections = Connections::default();
    loop {
        let Ok((stream, client)) = listener.accept().await else {
            sleep(Duration::from_millis(10)).await;
            continue;
        };
        while !connections.make_room(Instant::now()) {
            sleep(Duration::from_millis(10)).await;
        }
        let authenticated = Authenticated::default();
        let task = tokio::spawn(serve(stream, client.ip(), authenticated.clone()));
        connections.add(Connection { client: client.ip(), opened: Instant::now(), authenticated, task });
    }
}

async fn greet(stream: TcpStream, tls: Option<TlsAcceptor>, routes: Router, authenticated: Authenticated) {
    let Some(tls) = tls else { return converse(stream, routes, authenticated).await };
    if let Ok(Ok(stream)) = timeout(STEP_TIME, tls.accept(stream)).await {
        converse(stream, routes, authenticated).await;
    }
}

/// Answers one client, until it is too slow with a request's head. A device that has shown its certificate may keep its
/// connection from one poll to the next, since a handshake costs more than a poll.
pub async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    routes: Router,
    authenticated: Authenticated,
) {
    let head_time = if authenticated.get() { LONGEST_POLL + STEP_TIME } else { STEP_TIME };
    let routes = TowerToHyperService::new(routes);
    let service = service_fn(|mut request: Request<Incoming>| {
        request.extensions_mut().insert(authenticated.clone());
        routes.call(request)
    });
    let _ = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(head_time)
        .max_buf_size(BUFFER_BYTES_MAX)
        .serve_connection(TokioIo::new(stream), service)
        .await;
}
