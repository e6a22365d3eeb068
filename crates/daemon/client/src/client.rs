//! A client of the nodes' HTTP API, as plain as curl.

use crate::Snapshot;
use crate::exchange::{self, Answer, Unsuccessful, within};
use anyhow::{Context, Result, bail, ensure};
use feederwide_model::DeviceId;
use feederwide_node::briefing::Briefing;
use feederwide_node::orders::OrderReport;
use feederwide_node::{
    Bundle, BusStatus, DrainState, Endpoint, ForecastKind, NodeStatus, Submission, Trust, files,
};
use hyper::header::{ACCEPT_ENCODING, AUTHORIZATION, CONNECTION, CONTENT_TYPE, DATE, HOST};
use hyper::{Method, Request, StatusCode};
use serde::de::IgnoredAny;
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_rustls::TlsConnector;

/// Requests in flight, within the usual limit of 1,024 open files.
const SEATS: usize = 512;
/// The same for a test bench, which has a higher limit, but must leave descriptors for its plant.
const BENCH_SEATS: usize = 8192;

/// Even the longest answer is not waited for beyond this, so that one host cannot hold up a question to all for ever.
const LONGEST_ANSWER_TIME: Duration = Duration::from_secs(600);
/// A post gets this long, however little time is left.
const LAST_POST_TIME: Duration = Duration::from_secs(5);
/// One host must not be able to fill the memory of a client of all. This is more than the longest history.
const LONG_ANSWER_BYTES_MAX: usize = 64 << 20;
/// The same for answers that do not grow with the buses. Parsing one can take sixteen times its length.
const SHORT_ANSWER_BYTES_MAX: usize = 1 << 20;
/// The same for one bus, which may have thousands of devices or links.
const BUS_BYTES_MAX: usize = 4 << 20;
/// A true bus has a name for nearly every value, and so at least this many bytes. A parsed number takes as many.
const BYTES_PER_VALUE_MIN: usize = 8;
/// A parsed bus takes several times the length of the shortest. This is five times the design size of a whole network.
const BUSES_MAX: usize = 1 << 16;
/// An answer's date is in whole seconds, and takes time to come.
const HISTORY_CLOCK_ERROR_MAX: Duration = Duration::from_secs(15);
const RETRY_AFTER: Duration = Duration::from_millis(200);

/// The error of a node whose history is switched off.
#[derive(Debug, thiserror::Error)]
#[error("it keeps no history")]
pub struct NoHistory;

/// A view of a node's history.
pub struct HistoryAnswer {
    /// Its rows.
    pub csv: String,
    /// The present time, by the clock which stamps them.
    pub date: Option<SystemTime>,
    /// Up to when the node has dropped its samples, or 0.
    pub dropped_until_s: i64,
    /// When the node began its file, or 0.
    pub begun_s: i64,
}

/// How nodes are reached. One is shared by any number of [`Client`]s.
#[derive(Clone)]
pub struct Transport {
    allows_plain_http: bool,
    tls: Option<TlsConnector>,
    seats: Arc<Semaphore>,
}

impl Transport {
    /// HTTPS if given a PEM file of certificates to trust, and otherwise HTTP.
    pub fn trusting(certificates: Option<&Path>) -> Result<Self> {
        Ok(Self::new(certificates.map(files::read_certificates).transpose()?, SEATS))
    }

    /// For the node of a bundle that runs on this machine.
    pub fn to_own_node(bundle: &Bundle) -> Result<Self> {
        let own = bundle
            .config
            .http
            .tls
            .as_ref()
            .map(|tls| files::read_certificates(&bundle.resolve(&tls.certificate)));
        Ok(Self::new(own.transpose()?.map(Trust::pinned), SEATS))
    }

    fn new(trusted: Option<Trust>, seats: usize) -> Self {
        let tls = trusted.map(|trusted| Arc::new(trusted.into_client()).into());
        Self { allows_plain_http: false, tls, seats: Arc::new(Semaphore::new(seats)) }
    }

    /// Says whether the operator vouches for the network, so that it needs no TLS.
    pub fn allowing_plain_http(self, allows_plain_http: bool) -> Self {
        Self { allows_plain_http, ..self }
    }

    /// Whether nobody can overhear a token on its way to `host:port`, or forge the answer.
    pub fn is_private(&self, address: &str) -> bool {
        self.tls.is_some()
            || self.allows_plain_http
            || address.parse().is_ok_and(|own: Endpoint| own.is_loopback())
    }

    /// A client of `host:port`. It shows the `token` only if the way there [is private](Self::is_private).
    pub fn client(&self, address: &str, token: Option<&str>) -> Client {
        let token = token.filter(|_| self.is_private(address)).map(Arc::from);
        Client { address: address.into(), transport: self.clone(), token }
    }
}

/// Puts one `question` to all these nodes at once, and gives an answer or an error for each.
pub fn ask_all<T: Send + 'static, Asked: Future<Output = Result<T>> + Send + 'static>(
    clients: impl IntoIterator<Item = Client>,
    question: impl Fn(Client) -> Asked,
) -> Result<Vec<Result<T>>> {
    ask_all_within(LONGEST_ANSWER_TIME, clients, question)
}

/// The same for a caller that can wait no longer than this `limit`.
pub fn ask_all_within<T: Send + 'static, Asked: Future<Output = Result<T>> + Send + 'static>(
    limit: Duration,
    clients: impl IntoIterator<Item = Client>,
    question: impl Fn(Client) -> Asked,
) -> Result<Vec<Result<T>>> {
    let mut clients = clients.into_iter().peekable();
    if clients.peek().is_none() {
        return Ok(Vec::new());
    }
    let runtime = tokio::runtime::Runtime::new()?;
    let asked = Vec::from_iter(clients.map(|client| runtime.spawn(within(limit, question(client)))));
    let answers = asked.into_iter().map(|answer| runtime.block_on(answer)?).collect();
    // A name server that does not answer may still hold a thread.
    runtime.shutdown_background();
    Ok(answers)
}

/// Talks to one node.
#[derive(Clone)]
pub struct Client {
    address: Arc<str>,
    transport: Transport,
    token: Option<Arc<str>>,
}

impl Client {
    /// A test bench's client of the bundle's node on this machine, with the right to write.
    pub fn of(bundle: &Bundle) -> Self {
        static HTTP: LazyLock<Transport> =
            LazyLock::new(|| Transport::new(None, BENCH_SEATS).allowing_plain_http(true));
        HTTP.client(&bundle.config.http.listen.to_string(), Some(&bundle.token))
    }

    /// Whether it shows the node a token.
    pub fn has_token(&self) -> bool {
        self.token.is_some()
    }

    /// The node at a glance.
    pub async fn status(&self) -> Result<NodeStatus> {
        let _seat = self.transport.seats.acquire().await?;
        Ok(serde_json::from_slice(&self.get("/v1/status", SHORT_ANSWER_BYTES_MAX).await?)?)
    }

    /// The orders that it has.
    pub async fn orders(&self) -> Result<OrderReport> {
        let _seat = self.transport.seats.acquire().await?;
        Ok(serde_json::from_slice(&self.get("/v1/orders", BUS_BYTES_MAX).await?)?)
    }

    /// The node and its buses. If it refuses the token, they are as it shows them to anybody.
    pub async fn snapshot(self) -> Result<Snapshot> {
        let status_of = |error: &anyhow::Error| error.downcast_ref().map(|&Unsuccessful(status)| status);
        match self.try_snapshot().await {
            Err(error) if status_of(&error) == Some(StatusCode::UNAUTHORIZED) => {
                Self { token: None, ..self }.try_snapshot().await
            }
            outcome => outcome,
        }
    }

    async fn try_snapshot(&self) -> Result<Snapshot> {
        let _seat = self.transport.seats.acquire().await?;
        let status: serde_json::Value =
            serde_json::from_slice(&self.get("/v1/status", SHORT_ANSWER_BYTES_MAX).await?)?;
        let (theirs, ours) = (status["version"].as_str().unwrap_or("unknown"), env!("CARGO_PKG_VERSION"));
        let mismatch = format!("it runs version {theirs}, whose status this build of {ours} cannot read");
        let node = serde_json::from_value(status).context(mismatch)?;
        Ok(Snapshot { node, buses: buses_in(&self.get("/v1/buses", LONG_ANSWER_BYTES_MAX).await?)? })
    }

    /// Its history from this time on, as CSV. It is an error if the clock which stamps that is wrong.
    pub async fn history(self, since_unix_s: f64) -> Result<String> {
        let HistoryAnswer { csv, date, .. } =
            self.history_at(&format!("/v1/history.csv?since_unix_s={since_unix_s}")).await?;
        if let Some(error) = date.map(|date| date.elapsed().unwrap_or_else(|ahead| ahead.duration())) {
            ensure!(error <= HISTORY_CLOCK_ERROR_MAX, "its clock is {} s from this one", error.as_secs());
        }
        Ok(csv)
    }

    async fn history_at(&self, path: &str) -> Result<HistoryAnswer> {
        let _seat = self.transport.seats.acquire().await?;
        let answer = self.send(Method::GET, path, Vec::new(), Duration::ZERO).await?;
        ensure!(answer.status != StatusCode::NOT_FOUND, NoHistory);
        let answer = answer.successful()?;
        let header = |name: &str| answer.headers.get(name)?.to_str().ok();
        let date = header(DATE.as_str()).and_then(|date| httpdate::parse_http_date(date).ok());
        let time = |name| header(name).map_or(Ok(0), str::parse);
        let (dropped_until_s, begun_s) =
            (time(feederwide_node::DROPPED_UNTIL_HEADER)?, time(feederwide_node::BEGUN_HEADER)?);
        Ok(HistoryAnswer {
            csv: String::from_utf8(answer.body(LONG_ANSWER_BYTES_MAX).await?)?,
            date,
            dropped_until_s,
            begun_s,
        })
    }

    /// Its batteries' charge. Given a time of issue, also that session's outcome, for which it may `wait`.
    pub async fn briefing(self, issued_unix_ms: Option<u64>, wait: Duration) -> Result<Briefing> {
        let _seat = self.transport.seats.acquire().await?;
        let query = issued_unix_ms.map(|ms| format!("?issued_unix_ms={ms}&wait_s={}", wait.as_secs()));
        let path = format!("/v1/briefing{}", query.unwrap_or_default());
        let answer = self.send(Method::GET, &path, Vec::new(), wait).await?.successful()?;
        Ok(serde_json::from_slice(&answer.body(SHORT_ANSWER_BYTES_MAX).await?)?)
    }

    /// Has it hand its buses to standbys: between sessions, unless that `is_forced`.
    pub async fn drain(self, is_forced: bool) -> Result<DrainState> {
        self.ask_drain(Method::POST, &format!("/v1/drain?force={is_forced}")).await
    }

    /// Puts it back into service.
    pub async fn undrain(self) -> Result<DrainState> {
        self.ask_drain(Method::DELETE, "/v1/drain").await
    }

    async fn ask_drain(&self, method: Method, path: &str) -> Result<DrainState> {
        let answer =
            self.send(method, path, Vec::new(), Duration::ZERO).await?.body(SHORT_ANSWER_BYTES_MAX).await?;
        let answer: serde_json::Value = serde_json::from_slice(&answer)?;
        match answer["error"].as_str() {
            Some(error) => bail!("{error}"),
            None => Ok(serde_json::from_value(answer["drain"].clone())?),
        }
    }

    /// The account of one `device` or all over a `span` of time.
    pub async fn account(
        self,
        span: Range<i64>,
        step_s: i64,
        device: Option<DeviceId>,
    ) -> Result<HistoryAnswer> {
        let (Range { start, end }, only) =
            (span, device.map(|device| format!("&device={device}")).unwrap_or_default());
        let path = format!("/v1/account.csv?since_unix_s={start}&until_unix_s={end}&step_s={step_s}{only}");
        self.history_at(&path).await
    }

    /// Posts the JSON body of an operator's orders once, and returns how the node's devices stand.
    pub async fn post_orders(&self, json: Vec<u8>) -> Result<OrderReport> {
        let _seat = self.transport.seats.acquire().await?;
        let answer = self.send(Method::POST, "/v1/orders", json, Duration::ZERO).await?;
        let status = answer.status;
        let mut report: OrderReport = serde_json::from_slice(&answer.body(BUS_BYTES_MAX).await?)?;
        if status == StatusCode::NOT_FOUND {
            report.error = Some("its release takes no orders, so upgrade it".to_owned());
        }
        ensure!(status.is_success() || report.error.is_some(), "it answers {status}");
        Ok(report)
    }

    async fn get(&self, path: &str, bytes_max: usize) -> Result<Vec<u8>> {
        let answer = self.send(Method::GET, path, Vec::new(), Duration::ZERO).await?.successful()?;
        answer.body(bytes_max).await
    }

    /// Posts a forecast until the node answers or it is too late. A forecast that a newer one has overtaken is
    /// no error; one that the node finds wrong is.
    pub async fn deliver(&self, forecast: &Submission, until: Instant) -> Result<()> {
        match self.post(forecast.kind(), &serde_json::to_vec(forecast)?, until).await {
            None | Some((StatusCode::OK | StatusCode::CONFLICT, _)) => Ok(()),
            Some((status, answer)) => bail!("{} refused a forecast: {status}: {answer}", self.address),
        }
    }

    /// Posts the JSON body of a forecast until the node takes or refuses it, and returns that answer, unless it is too late.
    pub async fn post(
        &self,
        kind: ForecastKind,
        json: &[u8],
        until: Instant,
    ) -> Option<(StatusCode, String)> {
        self.post_noting(kind, json, None, until, drop).await
    }

    /// The same, which also tells `note` of each answer by which the node says that it cannot judge the forecast yet,
    /// and of each attempt that gets no answer.
    ///
    /// Any body of `orders` goes ahead of each attempt.
    pub async fn post_noting(
        &self,
        kind: ForecastKind,
        json: &[u8],
        orders: Option<&[u8]>,
        until: Instant,
        note: impl Fn(Result<String>),
    ) -> Option<(StatusCode, String)> {
        loop {
            let attempt = self.post_once(kind, json.to_vec(), orders);
            match timeout_at(until.max(Instant::now() + LAST_POST_TIME), attempt).await.ok()? {
                Ok(answer) if answer.0.is_success() || answer.0.is_client_error() => return Some(answer),
                Ok((StatusCode::SERVICE_UNAVAILABLE, answer)) => note(Ok(answer)),
                Err(error) => note(Err(error)),
                _ => {}
            }
            if Instant::now() >= until {
                return None;
            }
            sleep(RETRY_AFTER).await;
        }
    }

    async fn post_once(
        &self,
        kind: ForecastKind,
        json: Vec<u8>,
        orders: Option<&[u8]>,
    ) -> Result<(StatusCode, String)> {
        let path = match kind {
            ForecastKind::Real => "/v1/forecasts",
            ForecastKind::Provisional => "/v1/provisional-forecasts",
        };
        let _seat = self.transport.seats.acquire().await?;
        let post = |path, json| self.send(Method::POST, path, json, Duration::ZERO);
        if let Some(orders) = orders {
            // Whatever it answers to them, it needs the forecast.
            post("/v1/orders", orders.to_vec()).await?;
        }
        let answer = post(path, json).await?;
        Ok((answer.status, String::from_utf8_lossy(&answer.body(SHORT_ANSWER_BYTES_MAX).await?).into_owned()))
    }

    /// The node is asked to close first, so that the closed connection ties up no port at this end.
    pub(crate) async fn send(
        &self,
        method: Method,
        path: &str,
        json: Vec<u8>,
        hold: Duration,
    ) -> Result<Answer> {
        let (kind, value) =
            if json.is_empty() { (ACCEPT_ENCODING, "gzip") } else { (CONTENT_TYPE, "application/json") };
        let request = Request::builder().method(method).uri(path).header(HOST, &*self.address);
        let mut request = request.header(CONNECTION, "close").header(kind, value);
        if let Some(token) = &self.token {
            request = request.header(AUTHORIZATION, format!("Bearer {token}"));
        }
        exchange::send(&self.address.parse()?, self.transport.tls.as_ref(), request.body(json.into())?, hold)
            .await
    }
}

/// Reads a list bus by bus, because the parser keeps all of a bus, even its unknown fields, at forty times the length.
fn buses_in(json: &[u8]) -> Result<Vec<BusStatus>> {
    let list = json.trim_ascii().strip_prefix(b"[").and_then(|list| list.strip_suffix(b"]"));
    let (mut rest, mut buses) = (list.context("its buses are no list")?.trim_ascii(), Vec::new());
    while !rest.is_empty() {
        if !buses.is_empty() {
            rest = rest.trim_ascii().strip_prefix(b",").context("its buses are no list")?;
        }
        let mut parser = serde_json::Deserializer::from_slice(rest).into_iter::<IgnoredAny>();
        parser.next().context("its buses are no list")??;
        let bus = rest.split_off(..parser.byte_offset()).expect("the parser stays within its input");
        let values = bus.iter().filter(|byte| b",[".contains(byte)).count();
        ensure!(bus.len() <= BUS_BYTES_MAX, "one of its buses is too long");
        ensure!(bus.len() >= values * BYTES_PER_VALUE_MIN, "one of its buses has too many values");
        ensure!(buses.len() < BUSES_MAX, "it has too many buses");
        buses.push(serde_json::from_slice(bus)?);
    }
    Ok(buses)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bus(more: &str) -> String {
        let sessions = r#""session":1,"forecast":1,"provisional_forecast":0,"is_provisional":false"#;
        format!(r#"{{"bus":7,{sessions},"phase":"failed","corrupt_records":0,"devices":[]{more}}}"#)
    }

    fn count(json: &str) -> Result<usize, String> {
        buses_in(json.as_bytes()).map(|buses| buses.len()).map_err(|error| error.to_string())
    }

    #[test]
    fn a_huge_bus_is_refused_but_many_buses_are_read() {
        let (small, huge) = (bus(""), bus(&format!(r#","junk":[{}0]"#, "0,".repeat(BUS_BYTES_MAX / 2))));
        assert_eq!(count(&format!("[{small},{huge}]")), Err("one of its buses is too long".to_owned()));
        for buses in [0, 1, 50_000] {
            assert_eq!(count(&format!(" [ {} ]\n", vec![&small[..]; buses].join(" , "))), Ok(buses));
        }
        for bad in [small.clone(), format!("[{small}"), format!("[{small},]"), format!("[{small}{small}]")] {
            assert!(count(&bad).is_err(), "{bad}");
        }
    }

    #[test]
    fn a_false_list_of_buses_takes_no_more_than_its_length() {
        let applied = r#""session":1,"age_s":0,"is_provisional":false,"is_unproved":false"#;
        let false_bus = bus(&format!(r#","applied":{{{applied},"left_out":[{}0]}}"#, "0,".repeat(100_000)));
        let buses = buses_in(format!("[{false_bus}]").as_bytes()).unwrap_or_default();
        let kept: usize =
            buses.iter().flat_map(|bus| &bus.applied).map(|it| size_of_val(&it.left_out[..])).sum();
        assert!(kept <= false_bus.len(), "it keeps {kept} bytes");
        let too_many = format!("[{}]", vec![bus(""); BUSES_MAX + 1].join(","));
        assert_eq!(count(&too_many), Err("it has too many buses".to_owned()));
    }
}
