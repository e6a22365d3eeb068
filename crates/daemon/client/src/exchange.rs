//! One request on a connection of its own, since a test bench talks to thousands of nodes. A token must reach the node
//! alone, so there is no proxy and no redirect.

use anyhow::{Context, Result, ensure};
use feederwide_node::Endpoint;
use feederwide_node::patience::{STEP_TIME, transfer_time};
use futures_util::future::select_ok;
use http_body_util::{BodyExt, Full};
use hyper::body::{Body, Bytes, Incoming};
use hyper::client::conn::http1;
use hyper::{HeaderMap, Request, StatusCode};
use hyper_util::rt::TokioIo;
use std::net::SocketAddr;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpStream, lookup_host};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::ServerName;

/// A connection opens in one round trip, and no lease lasts over a longer one. So a dark host is given up this soon.
const CONNECT_TIME: Duration = Duration::from_secs(5);

/// Each of a name's addresses is tried this long after the one before, which is still waited for (RFC 8305).
const HEAD_START: Duration = Duration::from_millis(250);

/// The error of an answer that is no success.
#[derive(Debug, thiserror::Error)]
#[error("it answers {0}")]
pub(crate) struct Unsuccessful(pub StatusCode);

/// An answer whose body is still to be read.
pub(crate) struct Answer {
    pub status: StatusCode,
    pub headers: HeaderMap,
    body: Incoming,
    _connection: JoinSet<hyper::Result<()>>,
}

/// Sends a `request`, whose answer the node may `hold` back on purpose.
pub(crate) async fn send(
    address: &Endpoint,
    tls: Option<&TlsConnector>,
    request: Request<Full<Bytes>>,
    hold: Duration,
) -> Result<Answer> {
    let found = within(STEP_TIME, lookup_host((address.bare_host(), address.port))).await?;
    let stream = connect_to_any(found.collect()).await?;
    let Some(tls) = tls else { return ask(stream, request, hold).await };
    let name = ServerName::try_from(address.bare_host().to_owned())?;
    ask(within(STEP_TIME, tls.connect(name, stream)).await?, request, hold).await
}

/// A host has an address at each relay, and may have one in each family. One that leads nowhere must not hold up the others.
async fn connect_to_any(addresses: Vec<SocketAddr>) -> Result<TcpStream> {
    ensure!(!addresses.is_empty(), "its name has no address");
    let attempt = async |(address, place): (SocketAddr, u32)| {
        if place > 0 {
            sleep(HEAD_START * place).await;
        }
        within(CONNECT_TIME, TcpStream::connect(address)).await
    };
    let (stream, _) = select_ok(addresses.into_iter().zip(0..).map(|it| Box::pin(attempt(it)))).await?;
    stream.set_nodelay(true)?;
    Ok(stream)
}

async fn ask(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    request: Request<Full<Bytes>>,
    hold: Duration,
) -> Result<Answer> {
    let ((mut sender, connection), mut task) =
        (http1::handshake(TokioIo::new(stream)).await?, JoinSet::new());
    task.spawn(connection);
    let limit = STEP_TIME + hold + transfer_time(request.body().size_hint().lower() as usize);
    let (head, body) = within(limit, sender.send_request(request)).await?.into_parts();
    Ok(Answer { status: head.status, headers: head.headers, body, _connection: task })
}

impl Answer {
    pub fn successful(self) -> Result<Self> {
        ensure!(self.status.is_success(), Unsuccessful(self.status));
        Ok(self)
    }

    /// The next piece of the body, however long that takes.
    pub async fn chunk(&mut self) -> Result<Option<Bytes>> {
        let frame = self.body.frame().await.transpose()?;
        Ok(frame.map(|frame| frame.into_data().unwrap_or_default()))
    }

    /// All of it, unpacked.
    pub async fn body(self, bytes_max: usize) -> Result<Vec<u8>> {
        let is_packed = self.headers.contains_key(hyper::header::CONTENT_ENCODING);
        let body = self.packed_body(bytes_max).await?;
        if is_packed { crate::summaries::inflate(&body, bytes_max) } else { Ok(body) }
    }

    /// It must not stall, or come more slowly than over the slowest link.
    async fn packed_body(mut self, bytes_max: usize) -> Result<Vec<u8>> {
        let (began, mut body) = (Instant::now(), Vec::new());
        loop {
            let left = (STEP_TIME + transfer_time(body.len())).saturating_sub(began.elapsed());
            let Some(chunk) = within(left.min(STEP_TIME), self.chunk()).await? else { return Ok(body) };
            ensure!(body.len() + chunk.len() <= bytes_max, "its answer is too long");
            body.extend(chunk);
        }
    }
}

pub(crate) async fn within<T, E: Into<anyhow::Error>>(
    limit: Duration,
    step: impl Future<Output = Result<T, E>>,
) -> Result<T> {
    timeout(limit, step).await.ok().context("timed out")?.map_err(Into::into)
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::net::{TcpListener, TcpSocket};

    #[tokio::test]
    async fn an_address_that_never_answers_does_not_hold_up_the_next() {
        // A listener whose queue is full drops what else comes.
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let (deaf, open) = (socket.listen(0).unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let [deaf_at, open_at] = [&deaf, &open].map(|listener| listener.local_addr().unwrap());
        let _queued = TcpStream::connect(deaf_at).await.unwrap();
        let stream = within(CONNECT_TIME, connect_to_any(vec![deaf_at, deaf_at, open_at])).await.unwrap();
        assert_eq!(stream.peer_addr().unwrap(), open_at);
    }
}
