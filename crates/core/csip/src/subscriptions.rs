//! When a client is to be told of a change, and where.
//!
//! A client names a URI, but only its port and path are used. The address is the one that the subscription came from, so
//! no client can aim a node at another machine.

use crate::inbound::SubscriptionRequest;
use crate::refusal::Refusal;
use feederwide_model::Instant;
use http::Uri;
use std::net::{IpAddr, SocketAddr};

const URI_BYTES_MAX: usize = 255;
const HTTPS_PORT: u16 = 443;

/// What can be subscribed to. Only the last two ever change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Topic {
    EndDevices,
    Assignments,
    Programs,
    DefaultControl,
    Controls,
}

impl Topic {
    pub const ALL: [Self; 5] =
        [Self::EndDevices, Self::Assignments, Self::Programs, Self::DefaultControl, Self::Controls];
}

#[derive(Clone)]
pub(crate) struct Subscription {
    pub uri: Uri,
    pub address: SocketAddr,
    /// How many entries of a list a notification may have.
    pub limit: u32,
    /// The edition of the resource that the client has acknowledged.
    pub known: Option<u64>,
    /// After a failure, no notification is tried before this.
    pub retry_at: Instant,
}

impl Subscription {
    pub fn new(request: &SubscriptionRequest, client: IpAddr, known: Option<u64>) -> Result<Self, Refusal> {
        if request.condition.is_some() || request.encoding != 0 {
            return Err(Refusal::invalid("a subscription must have no Condition, and the encoding 0"));
        }
        let text = Some(request.notification_uri.trim()).filter(|text| text.len() <= URI_BYTES_MAX);
        let uri =
            text.and_then(|text| text.parse::<Uri>().ok()).filter(|uri| uri.scheme_str() == Some("https"));
        let uri = uri.ok_or_else(|| Refusal::invalid("the notificationURI must be an https URI"))?;
        let named = uri.host().and_then(|host| host.trim_matches(['[', ']']).parse::<IpAddr>().ok());
        if named.is_some_and(|named| named.to_canonical() != client.to_canonical()) {
            return Err(Refusal::invalid(format!(
                "the notificationURI must be at the client's own address, {client}"
            )));
        }
        let address = SocketAddr::new(client, uri.port_u16().unwrap_or(HTTPS_PORT));
        Ok(Self { uri, address, limit: request.limit, known, retry_at: Instant::default() })
    }
}

/// Something to post to a client. Whoever answers must have that client's certificate.
#[derive(Debug)]
pub struct Notification {
    /// Where to connect.
    pub address: SocketAddr,
    /// What the client calls that.
    pub uri: Uri,
    /// The XML.
    pub body: String,
    pub(crate) topic: Topic,
    pub(crate) edition: u64,
}
