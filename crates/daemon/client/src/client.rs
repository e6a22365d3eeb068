//! A client of the nodes' HTTP API, as plain as curl.

use anyhow::{Context, Result, bail};
use feederwide_node::{Bundle, NodeStatus, Submission};
use http_body_util::{BodyExt, Full};
use hyper::body::Bytes;
use hyper::{Request, StatusCode, header};
use hyper_util::rt::TokioIo;
use serde::de::DeserializeOwned;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;

/// Requests in flight from this process, which must leave descriptors for the plant.
static SEATS: Semaphore = Semaphore::const_new(8192);

const ANSWER_TIME: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_millis(200);

/// Talks to one node.
#[derive(Clone)]
pub struct Client {
    address: Arc<str>,
    tls: Option<TlsConnector>,
    token: Arc<str>,
}

impl Client {
    /// A client of the bundle's node on this machine, with the right to write.
    pub fn of(bundle: &Bundle) -> Self {
        Self {
            token: bundle.token.as_str().into(),
            ..Self::reading(&bundle.config.http.listen.to_string(), None)
        }
    }

    /// A client of `host:port` without the right to write.
    pub(crate) fn reading(address: &str, tls: Option<TlsConnector>) -> Self {
        Self { address: address.into(), tls, token: "".into() }
    }

    /// The node at a glance.
    pub async fn status(&self) -> Result<NodeStatus> {
        self.get("/v1/status").await
    }

    pub(crate) async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        let (_, body) = self.send(Request::get(path), Bytes::new()).await?;
        Ok(serde_json::from_slice(&body)?)
    }

    /// Posts a forecast until the node answers or it is too late. A forecast that a newer one has overtaken is
    /// no error; one that the node finds wrong is.
    pub async fn deliver(&self, forecast: &Submission, until: Instant) -> Result<()> {
        let body = Bytes::from(serde_json::to_vec(forecast)?);
        loop {
            let request = Request::post("/v1/forecasts")
                .header(header::CONTENT_TYPE, "application/json")
                .header(header::AUTHORIZATION, format!("Bearer {}", self.token));
            match self.send(request, body.clone()).await {
                Ok((StatusCode::OK | StatusCode::CONFLICT, _)) => return Ok(()),
                Ok((status, answer)) if status.is_client_error() => {
                    let answer = String::from_utf8_lossy(&answer);
                    bail!("{} refused session {}: {status}: {answer}", self.address, forecast.session)
                }
                _ if Instant::now() >= until => return Ok(()),
                _ => sleep(RETRY_AFTER).await,
            }
        }
    }

    async fn send(&self, request: hyper::http::request::Builder, body: Bytes) -> Result<(StatusCode, Bytes)> {
        let request = request.header(header::HOST, &*self.address).header(header::CONNECTION, "close");
        let request = request.body(Full::new(body))?;
        let _seat = SEATS.acquire().await?;
        let connected = async {
            let stream = TcpStream::connect(&*self.address).await?;
            let Some(tls) = &self.tls else { return exchange(stream, request).await };
            let host = self.address.rsplit_once(':').unwrap_or_default().0.trim_matches(['[', ']']);
            exchange(tls.connect(host.to_owned().try_into()?, stream).await?, request).await
        };
        timeout(ANSWER_TIME, connected).await.context("no answer")?
    }
}

async fn exchange(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    request: Request<Full<Bytes>>,
) -> Result<(StatusCode, Bytes)> {
    let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
    let answer = async move {
        let response = sender.send_request(request).await?;
        Ok((response.status(), response.collect().await?.to_bytes()))
    };
    tokio::join!(answer, connection).0
}
