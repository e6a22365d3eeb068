//! The datagram between two hosts, as set out in `docs/wire-format.md`.

use crate::lease::{Claim, Grant};
use crate::replication::Fragment;
use feederwide_link::{Key, LinkKeys, WIRE_VERSION};
use feederwide_model::{HostId, Instant};
use serde::{Deserialize, Serialize};

/// The first byte, which tells these datagrams from those of links on the same socket.
const KIND: u8 = WIRE_VERSION << 4 | 8;

const TAG_BYTES: usize = 8;

/// The longest datagram that is sent.
pub(crate) const MAX_DATAGRAM_BYTES: usize = 1200;

/// A moment in one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamp {
    /// The process's random number.
    #[serde(with = "postcard::fixint::le")]
    pub nonce: u64,
    /// The time on its clock.
    pub at: Instant,
}

/// What a host says of itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct HostState {
    /// Whether it has run for long enough to grant and claim leases.
    pub is_ready: bool,
    pub has_working_disk: bool,
    /// The revision of its own shard in its bundle.
    pub revision: u32,
}

/// What a datagram holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Body {
    Message(Message),
    Forward(Forward),
}

/// A link's datagram, which a standby is to pass on. The link's own tag protects it from end to end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Forward {
    /// The host that it is for; `None` for every host that may run its addressee.
    pub host: Option<HostId>,
    /// The datagram.
    pub datagram: Vec<u8>,
}

/// All that one host has to tell another. Shards are named by their homes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Message {
    /// When it was sent. No two messages from a process to a host have the same stamp.
    pub stamp: Stamp,
    /// The newest stamp that the sender has had from the receiver. It shows that this message is no replay.
    pub echo: Option<Stamp>,
    pub state: HostState,
    pub claims: Vec<(HostId, Claim)>,
    /// For the process that `echo` names.
    pub grants: Vec<(HostId, Grant)>,
    /// The `batch` numbers that have arrived from that process since the last message.
    pub acks: Vec<u32>,
    /// Numbers the messages that have `fragments`.
    pub batch: u32,
    pub fragments: Vec<Fragment>,
}

/// The keys for one direction between two hosts.
#[derive(Clone, Debug)]
pub(crate) struct Direction {
    header: Vec<u8>,
    keys: LinkKeys,
}

impl Direction {
    pub fn new(from: HostId, to: HostId, keys: LinkKeys) -> Self {
        let derive = |key: Key| Key(blake3::derive_key("feederwide failover datagram", &key.0));
        let keys = LinkKeys { current: derive(keys.current), also_accepted: keys.also_accepted.map(derive) };
        Self { header: encode(&(KIND, from, to), Vec::new()), keys }
    }

    /// The bytes of a datagram that are not its message.
    pub fn overhead(&self) -> usize {
        self.header.len() + 1 + TAG_BYTES
    }

    pub fn seal(&self, body: &Body) -> Vec<u8> {
        let mut datagram = Vec::with_capacity(128);
        datagram.extend(&self.header);
        let mut datagram = encode(body, datagram);
        datagram.extend(tag(self.keys.current, &datagram).to_le_bytes());
        datagram
    }

    /// The body, if the datagram is authentic. Tags are compared as one word, so in constant time.
    pub fn open(&self, datagram: &[u8]) -> Option<Body> {
        let (signed, claimed) = datagram.split_last_chunk::<TAG_BYTES>()?;
        let mut keys = std::iter::once(self.keys.current).chain(self.keys.also_accepted);
        let body = signed.strip_prefix(&self.header[..])?;
        keys.find(|&key| tag(key, signed) == u64::from_le_bytes(*claimed))?;
        postcard::from_bytes(body).ok()
    }
}

/// The host that a datagram claims to be from, if it is for [`Failover::on_datagram`](crate::Failover::on_datagram) and
/// not for a controller.
pub fn sender_of(datagram: &[u8]) -> Option<HostId> {
    postcard::from_bytes(datagram.strip_prefix(&[KIND])?).ok()
}

pub(crate) fn encoded_len(value: &impl Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("plain data has a size")
}

fn encode(value: &impl Serialize, out: Vec<u8>) -> Vec<u8> {
    postcard::to_extend(value, out).expect("plain data always serialises")
}

fn tag(key: Key, bytes: &[u8]) -> u64 {
    let hash = blake3::keyed_hash(&key.0, bytes);
    u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
}
