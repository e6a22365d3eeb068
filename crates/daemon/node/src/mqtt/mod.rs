//! Forecasts through an MQTT broker: what a node and a publisher must agree on. `docs/operate/publishing.md` explains it.

mod refusals;
mod subscription;

pub(crate) use subscription::take_forecasts;
pub use subscription::{Arrival, Subscription};

use crate::{BundleError, EarlierCopy, Endpoint, ForecastKind, Submission, files};
use feederwide_model::{HostId, Session};
use rumqttc::{AsyncClient, EventLoop, MqttOptions, TlsConfiguration, Transport};
use serde::{Deserialize, Serialize};
use std::path::Path;
use std::sync::Arc;

/// The port of MQTT over TLS.
pub const DEFAULT_PORT: u16 = 8883;

/// A connection that has died without a word is noticed within twice this time.
const KEEP_ALIVE_S: u16 = 10;

/// After a broker's restart the whole fleet queues for its handshakes, and a client that gave up would queue again.
const CONNECTION_TIME_S: u64 = 30;

/// The topics that each host has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Topic {
    /// Its newest [`Submission`], which the broker retains.
    Forecast,
    /// Its newest provisional one, likewise.
    Provisional,
    /// Its [`Receipt`] for each of those.
    Receipt,
    /// Its [`Orders`](crate::orders::Orders), which the broker retains.
    Orders,
    /// Its [answer](crate::orders::OrderReport) to those.
    Compliance,
}

impl Topic {
    /// Its full name for this host. The host `+` stands for all.
    pub fn of(self, host: &str) -> String {
        format!("feederwide/{host}/{self}")
    }

    /// The kind of the forecasts in it.
    pub fn kind(self) -> ForecastKind {
        if self == Self::Provisional { ForecastKind::Provisional } else { ForecastKind::Real }
    }

    /// The host in a topic's full name.
    pub fn host_in(name: &[u8]) -> Option<&str> {
        str::from_utf8(name).ok()?.split('/').nth(1)
    }
}

/// Tells one message from another, so that the receipt for an old one is not taken for that of a new one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MessageId {
    /// Where it was published.
    pub topic: Topic,
    /// Its session.
    pub session: Session,
    /// Its time of issue.
    pub issued_unix_s: Option<f64>,
    /// Its table, if it names one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub edition: Option<String>,
}

impl MessageId {
    /// That of a `forecast` in this `topic`.
    pub fn of(topic: Topic, forecast: &Submission) -> Self {
        let &Submission { session, issued_unix_s, ref edition, .. } = forecast;
        Self { topic, session, issued_unix_s, edition: edition.clone() }
    }
}

/// A node's answer to a forecast.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    /// The forecast.
    #[serde(flatten)]
    pub id: MessageId,
    /// Why it was refused. Without this, the node has saved it.
    pub error: Option<String>,
    /// Only if it came after a newer forecast.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub earlier_copy: Option<EarlierCopy>,
    /// Whether that was for being from the future. The publisher then withdraws it, or it would come again at its time.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_early: bool,
    /// The hosts whose buses this one runs in their place.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stands_in_for: Vec<HostId>,
}

/// A host's password at the broker. It follows from the host's token, which the broker cannot work out from it.
pub fn password_of(token: &str) -> String {
    let key = blake3::derive_key("feederwide 1 broker password", token.as_bytes());
    blake3::Hash::from(key).to_string()
}

/// Where a broker is, and how to be sure that it is the right one.
#[derive(Clone)]
pub struct Broker {
    endpoint: Endpoint,
    tls: Arc<rustls::ClientConfig>,
}

impl Broker {
    /// The broker at `endpoint`, which must show one of the certificates in the PEM file, or one that an authority among them signed.
    pub fn new(endpoint: Endpoint, certificate: &Path) -> Result<Self, BundleError> {
        let tls = files::read_certificates(certificate)?.into_client();
        Ok(Self { endpoint, tls: Arc::new(tls) })
    }

    /// A client that connects, and connects again, whenever its event loop is polled. It can queue `requests`, and
    /// takes messages of up to `bytes_max`.
    pub fn client(
        &self,
        user: &str,
        password: &str,
        requests: usize,
        bytes_max: usize,
    ) -> (AsyncClient, EventLoop) {
        // A broker drops a client when another shows the same identifier, so none may be able to guess it.
        let id = format!("{user}-{:016x}", random());
        let mut options = MqttOptions::new(id, (self.endpoint.bare_host(), self.endpoint.port));
        options
            .set_credentials(user, password.to_owned())
            .set_transport(Transport::Tls(TlsConfiguration::Rustls(Arc::clone(&self.tls))))
            .set_keep_alive(KEEP_ALIVE_S)
            .set_inflight(u16::try_from(requests).unwrap_or(u16::MAX))
            .set_max_packet_size(bytes_max, usize::MAX);
        let (client, mut events) = AsyncClient::builder(options).capacity(requests).build();
        events.network_options.set_connection_timeout(CONNECTION_TIME_S).set_tcp_nodelay(true);
        (client, events)
    }
}

fn random() -> u64 {
    getrandom::u64().expect("the kernel has random bytes")
}
