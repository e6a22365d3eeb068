//! The datagram between two hosts, as set out in `docs/develop/wire-format.md`.

mod version_6;

use crate::beat::{Beat, Terms};
use crate::lease::{Claim, Grant, RefillNews, Stage};
use crate::remark::{Legacy, Remark};
use crate::replication::{Entry, Fragment, Run};
use feederwide_link::{
    FRAMING, Key, KeyReply, KeyRequest, Layout, LinkKeys, Reader, TAG_BYTES, WireVersions, Writer, layout,
};
use feederwide_model::{DeviceId, Epoch, HostId, Instant, UnixTime};
use serde_bytes::ByteBuf;
use std::collections::BTreeMap;
use std::time::Duration;

/// The first byte, which tells these datagrams from those of links on the same socket.
const KIND: u8 = FRAMING << 4 | 8;

/// The same for a [`Beat`].
const BEAT: u8 = KIND + 1;

/// A forger gets one try for each datagram, and cannot check its guesses by itself.
const BEAT_TAG_BYTES: usize = 8;

/// Most messages then tell in one byte how long they have kept an echo.
pub(crate) const HELD_UNIT: Duration = Duration::from_millis(10);

/// The protocol between hosts.
pub(crate) enum Hosts {}

layout! {
    for Hosts;

    enum Body { 0 Message(message), 1 Forward(echo, forward), 2 Refills(refills) };

    struct Message { speaks, stamp, echo, is_echo_proved, news, acks, batch, request, reply, copies, held since 7 } unsent { version };

    struct LeaseNews {
        state, wall, claims, grants, kept, marking, unclaimable, stuck, outbid, silent_timings_s, remarks since 7,
        is_resting since 7,
    };

    enum Remark {
        0 Legacy(shard, legacy), 1 Unclaimed { shard, count, committed_ms }, 2 UnclaimedDevice(shard, device),
        3 ToRelease(shard, device), 4 Records(shard), 5 Holder(shard, holder), 6 Drained,
    };

    struct Legacy { epoch, revision, session };

    plain DeviceId;

    struct HostState { is_ready, has_working_disk, device_timing_s, holdover_s, revisions };

    struct Claim { number, stage, is_long since 7 };

    enum Stage { 0 Asking, 1 Chosen(epoch), 2 Released };

    struct Grant { number, stamp, highest, is_long since 7 };

    struct Forward { host, datagram };

    struct RefillNews { number, is_in_effect };

    struct Fragment { shard, epoch, beginning, number, ends_frame, bytes };

    struct Entry { bus_step, slot, like, runs };

    struct Run { jump, equal, added };
}

/// A random number is shorter in eight bytes than as a varint.
impl Layout<Hosts> for Moment {
    fn put(&self, out: &mut Writer<Hosts>) {
        out.put(&(self.nonce.to_le_bytes(), self.at));
    }

    fn take(input: &mut Reader<Hosts>) -> Option<Self> {
        input.take().map(|(nonce, at)| Self { nonce: u64::from_le_bytes(nonce), at })
    }
}

/// A moment in one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Moment {
    /// The process's random number.
    pub nonce: u64,
    /// The time on its clock.
    pub at: Instant,
}

/// What a host has to say about leases. Shards are named by their homes.
#[derive(Clone, Debug, Default, PartialEq)]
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
    /// Those whose copies the sender cannot follow until their stream begins anew.
    pub stuck: Vec<HostId>,
    /// Those whose claims by the receiver it will never grant, with the epoch that it knows of.
    pub outbid: Vec<(HostId, Epoch)>,
    /// The device timings of hosts that have fallen silent, if they are longer than the receiver's. It may have lost its disk.
    pub silent_timings_s: Vec<(HostId, [u16; 2])>,
    /// Read them with [`all_remarks`](Self::all_remarks).
    pub remarks: Vec<Remark>,
    /// Whether the sender is content with the receiver's [rarest](crate::rhythm) messages.
    pub is_resting: bool,
}

/// What a host says of itself.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct HostState {
    /// Whether it has run for long enough to grant and claim leases.
    pub is_ready: bool,
    pub has_working_disk: bool,
    /// The revert timer that it gives to devices, and its write delay.
    pub device_timing_s: [u16; 2],
    /// Its holdover, if that is not the longest.
    pub holdover_s: Option<u16>,
    /// In its bundle, of each shard that the receiver can run too.
    pub revisions: BTreeMap<HostId, u64>,
}

/// What a datagram holds.
#[derive(Clone, Debug, PartialEq)]
#[expect(clippy::large_enum_variant, reason = "none is kept, and most are the large one")]
pub(crate) enum Body {
    Message(Message),
    /// With the newest stamp that the sender has had from the receiver, as in a message.
    Forward(Moment, Forward),
    /// Of the groups that have been refilled. It goes with each message while either host does not know one to be in effect.
    Refills(Vec<(HostId, RefillNews)>),
}

/// A link's datagram, which a standby is to pass on. The link's own key protects it from end to end.
#[derive(Clone, Debug, PartialEq)]
pub struct Forward {
    /// The host that it is for; `None` for every host that may run its addressee.
    pub host: Option<HostId>,
    /// The datagram.
    pub datagram: Vec<u8>,
}

/// All that one host has to tell another.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Message {
    pub speaks: WireVersions,
    /// The version that it has come in, and its `copies` too.
    pub version: u8,
    /// When it was sent. No two messages from a process to a host have the same stamp.
    pub stamp: Moment,
    /// The newest stamp that the sender has had from the receiver. It shows that this message is no replay.
    pub echo: Option<Moment>,
    /// For how long the sender had had that stamp, in units of [`HELD_UNIT`].
    pub held: u16,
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

impl Message {
    pub fn without_copies(&self) -> Self {
        Self { news: self.news.clone(), acks: Vec::new(), copies: Vec::new(), ..*self }
    }
}

/// How one host seals its datagrams to another, and opens that one's.
#[derive(Clone, Debug)]
pub(crate) struct Envelope {
    header_out: Vec<u8>,
    header_in: Vec<u8>,
    own: HostId,
    keys: LinkKeys,
    beat_keys: LinkKeys,
    pub speaks: WireVersions,
    /// The wire version that it writes. Each datagram names its own, since either host may have restarted meanwhile.
    pub version: u8,
}

impl Envelope {
    pub fn new(own: HostId, other: HostId, keys: LinkKeys, speaks: WireVersions) -> Self {
        let header = |from, to| encode(&(KIND, (from, to)), FRAMING);
        Self {
            header_out: header(own, other),
            header_in: header(other, own),
            own,
            keys: keys.derive(&"hosts"),
            beat_keys: keys.derive(&"beats"),
            speaks,
            version: speaks.oldest,
        }
    }

    pub fn set_keys(&mut self, keys: LinkKeys) {
        (self.keys, self.beat_keys) = (keys.derive(&"hosts"), keys.derive(&"beats"));
    }

    /// The bytes of a datagram that are not its message.
    pub fn overhead(&self) -> usize {
        self.header_out.len() + 2 + TAG_BYTES
    }

    pub fn seal(&self, body: &Body) -> Vec<u8> {
        let mut out = Writer::after(Vec::with_capacity(128), self.version);
        out.bytes.extend(self.header_out.iter().chain([&self.version]));
        out.put(body);
        self.keys.current.seal(out.bytes, self.header_out.len())
    }

    /// The datagram with the `beat` of `message`.
    pub fn seal_beat(
        &self,
        Beat { stamps, held, terms, acks, batch, copies }: Beat,
        message: &Message,
    ) -> Vec<u8> {
        let mut datagram = encode(&(BEAT, self.own), FRAMING);
        datagram.extend(Self::beat_tag(self.beat_keys.current, &self.header_out, message).to_le_bytes());
        datagram.extend(stamps.as_flattened());
        if message.version >= 7 {
            let flags = [terms.grants_long, terms.claims_long, terms.is_resting];
            let both = flags.into_iter().fold(u32::from(held), |above, flag| above << 1 | u32::from(flag));
            datagram.extend(encode(&both, FRAMING));
        }
        if !acks.is_empty() || batch != 0 || !copies.is_empty() {
            datagram.extend(encode(&(acks, (batch, copies)), FRAMING));
        }
        datagram
    }

    /// The message, if the datagram is an authentic beat that follows the `last`.
    pub fn open_beat(&self, datagram: &[u8], last: &Message) -> Option<Message> {
        let rest = datagram.strip_prefix(&encode(&(BEAT, sender_of(datagram)?), FRAMING)[..])?;
        let (&tag, rest) = rest.split_first_chunk::<BEAT_TAG_BYTES>()?;
        let (&stamp, rest) = rest.split_first_chunk()?;
        let (&echo, rest) = rest.split_first_chunk()?;
        let mut input = Reader::<Hosts>::new(rest, FRAMING);
        let (both, rest): (u32, _) = (if last.version >= 7 { input.take()? } else { 0 }, input.rest);
        let [is_resting, claims_long, grants_long] = [0, 1, 2].map(|bit| both >> bit & 1 == 1);
        let (held, terms) = ((both >> 3).try_into().ok()?, Terms { is_resting, claims_long, grants_long });
        let (acks, (batch, copies)) =
            if rest.is_empty() { Default::default() } else { decode(rest, FRAMING)? };
        let message = Beat { stamps: [stamp, echo], held, terms, acks, batch, copies }.after(last)?;
        let mut keys = [self.beat_keys.current].into_iter().chain(self.beat_keys.also_accepted);
        keys.any(|key| Self::beat_tag(key, &self.header_in, &message) == u64::from_le_bytes(tag))
            .then_some(message)
    }

    fn beat_tag(key: Key, header: &[u8], message: &Message) -> u64 {
        let Key(hash) =
            key.derive(&(header, message.version, ByteBuf::from(encode(message, message.version))));
        u64::from_le_bytes(std::array::from_fn(|index| hash[index]))
    }

    /// The body, if the datagram is authentic and this host speaks that.
    pub fn open(&self, datagram: &[u8]) -> Option<Body> {
        let plain = self.keys.open(&self.header_in, datagram.strip_prefix(&self.header_in[..])?)?;
        let (&version, body) =
            plain.split_first().filter(|(version, _)| self.speaks.all().contains(version))?;
        Some(match decode(body, version)? {
            Body::Message(message) => Body::Message(Message { version, ..message }),
            other => other,
        })
    }
}

/// The host that a datagram claims to be from, if it is for [`Failover::on_datagram`](crate::Failover::on_datagram) and
/// not for a controller.
pub fn sender_of(datagram: &[u8]) -> Option<HostId> {
    let ([KIND | BEAT], rest) = datagram.split_first_chunk()? else { return None };
    Reader::<Hosts>::new(rest, FRAMING).take()
}

pub(crate) fn is_beat(datagram: &[u8]) -> bool {
    datagram.first() == Some(&BEAT)
}

pub(crate) fn encode(value: &impl Layout<Hosts>, version: u8) -> Vec<u8> {
    let mut out = Writer::after(Vec::with_capacity(128), version);
    out.put(value);
    out.bytes
}

pub(crate) fn decode<T: Layout<Hosts>>(bytes: &[u8], version: u8) -> Option<T> {
    Reader::new(bytes, version).take_last()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_beat_is_taken_only_whole_and_unchanged_and_only_by_its_addressee() {
        let envelope =
            |own, other| Envelope::new(HostId(own), HostId(other), Key([7; 32]).into(), WireVersions::OWN);
        let message = (1..400).find_map(|length| decode::<Message>(&vec![1; length], 6)).unwrap();
        let beat = envelope(0, 1).seal_beat(Beat::of(&message).unwrap(), &message);
        let open = |by, datagram: &[u8]| envelope(by, 0).open_beat(datagram, &message.without_copies());
        assert_eq!((open(1, &beat), open(2, &beat)), (Some(message.clone()), None));
        for at in 0..beat.len() {
            assert_eq!(open(1, &beat[..at]), None);
            for bit in 0..8 {
                let mut edited = beat.clone();
                edited[at] ^= 1 << bit;
                // The host would look for another peer.
                assert!(open(1, &edited).is_none() || sender_of(&edited) != Some(HostId(0)));
            }
        }
    }

    /// If this fails, a field has been added without `since`, or has been removed. Bytes of 1 give every optional part.
    #[test]
    fn version_6_keeps_its_fields() {
        fn length<T: Layout<Hosts>>() -> Option<usize> {
            (1..400).find(|&length| decode::<T>(&vec![1; length], 6).is_some())
        }
        let lengths =
            [length::<Message>(), length::<Forward>(), length::<RefillNews>(), length::<Fragment>()];
        assert_eq!(lengths, [193, 4, 2, 7].map(Some));
    }
}
