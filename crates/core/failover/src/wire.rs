//! The datagram between two hosts, as set out in `docs/develop/wire-format.md`.

use crate::lease::{Claim, Grant, RefillNews};
use feederwide_link::{KeyReply, KeyRequest, LinkKeys, TAG_BYTES, WIRE_VERSION};
use feederwide_model::{HostId, Instant, UnixTime};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The first byte, which tells these datagrams from those of links on the same socket.
const KIND: u8 = WIRE_VERSION << 4 | 8;

/// A moment in one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Moment {
    /// The process's random number.
    #[serde(with = "postcard::fixint::le")]
    pub nonce: u64,
    /// The time on its clock.
    pub at: Instant,
}

/// What a host has to say about leases. Shards are named by their homes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct LeaseNews {
    pub state: HostState,
    /// The sender's own wall clock.
    pub wall: UnixTime,
    pub claims: Vec<(HostId, Claim)>,
    /// For the process that the message echoes.
    pub grants: Vec<(HostId, Grant)>,
    /// Those of the granted shards whose devices the sender has not left yet.
    pub kept: Vec<HostId>,
    /// Those of the claimed shards whose devices it is still marking.
    pub marking: Vec<HostId>,
    /// The shards that both can run, and of whose groups the sender hears too few members to gain the lease.
    pub unclaimable: Vec<HostId>,
}

/// What a host says of itself.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct HostState {
    /// Whether it has run for long enough to grant and claim leases.
    pub is_ready: bool,
    pub has_working_disk: bool,
    /// The revert timer that it gives to devices, and its write delay.
    pub device_timing_s: [u16; 2],
    /// In its bundle, of each shard that the receiver can run too.
    pub revisions: BTreeMap<HostId, u64>,
}

impl HostState {
    pub fn fitness(&self, shard: HostId) -> Fitness {
        let revision = self.revisions.get(&shard).copied().unwrap_or_default();
        Fitness { has_working_disk: self.has_working_disk, revision }
    }
}

/// How well a candidate could run a shard. The greater is the better.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Fitness {
    pub has_working_disk: bool,
    pub revision: u64,
}

/// What a datagram holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "none is kept, and most are the large one")]
pub(crate) enum Body {
    Message(Message),
    /// With the newest stamp that the sender has had from the receiver, as in a message.
    Forward(Moment, Forward),
    /// Of the groups that have been refilled. It goes with each message while either host does not know one to be in effect.
    Refills(Vec<(HostId, RefillNews)>),
}

/// A link's datagram, which a standby is to pass on. The link's own key protects it from end to end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Forward {
    /// The host that it is for; `None` for every host that may run its addressee.
    pub host: Option<HostId>,
    /// The datagram.
    pub datagram: Vec<u8>,
}

/// All that one host has to tell another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Message {
    /// When it was sent. No two messages from a process to a host have the same stamp.
    pub stamp: Moment,
    /// The newest stamp that the sender has had from the receiver. It shows that this message is no replay.
    pub echo: Option<Moment>,
    /// Whether the process that `echo` names has shown that it is no replay either.
    pub is_echo_proved: bool,
    pub news: LeaseNews,
    /// The `batch` numbers that have arrived from that process since the last message.
    pub acks: Vec<u32>,
    /// Numbers the messages that have `copies`.
    pub batch: u32,
    /// While the sender lacks the key of the receiver's copies.
    pub request: Option<KeyRequest>,
    /// To the request in the receiver's newest message.
    pub reply: Option<KeyReply>,
    /// Nothing, or fragments of records, sealed under the key in the last `reply`.
    pub copies: Vec<u8>,
}

/// How one host seals its datagrams to another, and opens that one's.
#[derive(Clone, Debug)]
pub(crate) struct Envelope {
    header_out: Vec<u8>,
    header_in: Vec<u8>,
    keys: LinkKeys,
}

impl Envelope {
    pub fn new(own: HostId, other: HostId, keys: LinkKeys) -> Self {
        let header = |from, to| encode(&(KIND, from, to), Vec::new());
        Self { header_out: header(own, other), header_in: header(other, own), keys: keys.derive(&"hosts") }
    }

    pub fn set_keys(&mut self, keys: LinkKeys) {
        self.keys = keys.derive(&"hosts");
    }

    /// The bytes of a datagram that are not its message.
    pub fn overhead(&self) -> usize {
        self.header_out.len() + 1 + TAG_BYTES
    }

    pub fn seal(&self, body: &Body) -> Vec<u8> {
        let mut datagram = Vec::with_capacity(128);
        datagram.extend(&self.header_out);
        self.keys.current.seal(encode(body, datagram), self.header_out.len())
    }

    /// The body, if the datagram is authentic.
    pub fn open(&self, datagram: &[u8]) -> Option<Body> {
        let sealed = datagram.strip_prefix(&self.header_in[..])?;
        postcard::from_bytes(&self.keys.open(&self.header_in, sealed)?).ok()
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

pub(crate) fn encode(value: &impl Serialize, out: Vec<u8>) -> Vec<u8> {
    postcard::to_extend(value, out).expect("plain data always serialises")
}
