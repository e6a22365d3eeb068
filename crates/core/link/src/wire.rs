//! The layout of a datagram, as set out in `docs/develop/wire-format.md`. Integers are postcard's varints unless fixed.

use crate::delays::{Report, Stamp};
use crate::keys::{Key, TAG_BYTES};
use crate::lane::{LANES, Lane, Version};
use crate::noise::{KeyReply, KeyRequest};
use crate::versions::WireVersions;
use feederwide_model::{BusId, Epoch, HostId};
use serde::{Deserialize, Serialize};

/// The longest value a lane can carry. With every header at its longest, a datagram stays under 1,200 bytes,
/// with room for a standby's envelope round it.
pub const MAX_VALUE_BYTES: usize = 1040;

/// The wire version that last changed what this module lays out. Later ones are agreed inside it, so it stays.
pub const FRAMING: u8 = 6;

/// The first byte holds that in its high half and the kind of datagram in its low half.
const HELLO: u8 = FRAMING << 4;
const DATA: u8 = HELLO + 1;

/// The flags of a data datagram. The first say which lanes are acknowledged.
const ACKNOWLEDGES: [u16; LANES] = [1 << 0, 1 << 1, 1 << 2, 1 << 6, 1 << 7, 1 << 8];
const URGENT: u16 = 1 << 3;
const HAS_REPORT: u16 = 1 << 4;
const HAS_VALUE: u16 = 1 << 5;

/// The two ends of the link that a datagram claims to travel on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Address {
    /// The bus it is for.
    pub to: BusId,
    /// The bus it is from.
    pub from: BusId,
}

impl Address {
    pub(crate) fn reversed(self) -> Self {
        Self { to: self.from, from: self.to }
    }
}

/// Reads a datagram's address without authenticating it, so that one socket can serve many controllers.
pub fn addressee(datagram: &[u8]) -> Option<Address> {
    take(&mut datagram.get(1..)?)
}

/// The [framing](FRAMING) that a datagram claims. It and the address keep their places in every version.
pub fn version_of(datagram: &[u8]) -> Option<u8> {
    datagram.first().map(|kind| kind >> 4)
}

/// One run of a bus's controller. Incarnations are ordered by epoch, and then by name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Incarnation {
    pub epoch: Epoch,
    /// A random number that is never used again.
    pub name: [u8; 16],
}

/// A datagram as far as it can be read without a key.
pub(crate) struct Envelope<'a> {
    pub address: Address,
    pub kind: Kind,
    /// The bytes that are in clear.
    pub header: &'a [u8],
    /// The encrypted body, and the tag.
    pub sealed: &'a [u8],
}

/// With what tells a datagram from the copies of others, so that copies are dropped without being decrypted.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Kind {
    Hello { tag: u64 },
    Data { sequence: u64 },
}

/// A step of the handshake.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Hello {
    pub purpose: Purpose,
    pub incarnation: Incarnation,
    /// Where the sender runs, and so where a reply must go.
    pub host: HostId,
    /// Counts the hellos of this incarnation, so that a repeat is not taken for a copy.
    pub attempt: u32,
    pub stamp: Stamp,
    /// To be answered by an incarnation that wants to be accepted.
    pub request: KeyRequest,
    pub echo: Option<Echo>,
    /// The incarnation of the receiver that the sender has accepted.
    pub accepted: Option<Incarnation>,
    pub speaks: WireVersions,
}

/// Shows that a hello is no older than the receiver's present request.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Echo {
    pub request_id: [u8; 8],
    /// Of the hello that brought the request.
    pub lag: Stamp,
    /// Unless the receiver has the sender's key already, or must not get it.
    pub reply: Option<KeyReply>,
}

/// What a hello is for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Purpose {
    /// The sender wants to be accepted.
    Join,
    /// The reply to a join that cannot be accepted. It is never replied to.
    Answer,
    /// A join from an end that has long had no reply. The path may be cut, in either direction.
    Inquiry,
}

/// What two incarnations send each other after the handshake.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Data<'a> {
    pub sequence: u64,
    pub stamp: Stamp,
    /// How many copies were sent, up to 255.
    pub copies: u8,
    /// Sent with as many copies as help, and to be acknowledged at once.
    pub urgent: bool,
    pub acks: [Option<Version>; LANES],
    pub report: Option<Report>,
    pub value: Option<Value<'a>>,
}

/// The content of one lane.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Value<'a> {
    pub lane: Lane,
    pub version: Version,
    /// How long the sender had held it when this datagram was stamped.
    pub waited_ms: u32,
    pub bytes: &'a [u8],
}

impl<'a> Envelope<'a> {
    pub fn read(datagram: &'a [u8]) -> Option<Self> {
        let mut sealed = datagram;
        let (kind, address): (u8, Address) = take(&mut sealed)?;
        let kind = match kind {
            HELLO => Kind::Hello { tag: u64::from_le_bytes(*sealed.last_chunk()?) },
            DATA => Kind::Data { sequence: take(&mut sealed)? },
            _ => return None,
        };
        let header = &datagram[..datagram.len() - sealed.len()];
        (sealed.len() >= TAG_BYTES).then_some(Self { address, kind, header, sealed })
    }
}

impl Hello {
    pub fn seal(&self, address: Address, key: Key) -> Vec<u8> {
        let mut out = Vec::with_capacity(256);
        put(&mut out, &(HELLO, address));
        let header_bytes = out.len();
        put(&mut out, self);
        key.seal(out, header_bytes)
    }

    /// A later release may add fields at the end.
    pub fn decode(mut body: &[u8]) -> Option<Self> {
        take(&mut body)
    }
}

impl<'a> Data<'a> {
    /// Roughly what a datagram weighs beyond its value, for choosing its number of copies.
    pub const TYPICAL_OVERHEAD_BYTES: usize = 22 + TAG_BYTES;

    /// The longest values leave no room to acknowledge the last lane. Its value then comes again.
    pub fn seal(mut self, address: Address, key: Key) -> Vec<u8> {
        let lacks_room =
            self.value.is_some_and(|value| value.bytes.len() + size_of::<Version>() > MAX_VALUE_BYTES);
        self.acks[LANES - 1].take_if(|_| lacks_room);
        let mut out = Vec::with_capacity(64 + self.value.map_or(0, |value| value.bytes.len()));
        put(&mut out, &(DATA, address, self.sequence));
        let header_bytes = out.len();
        put(&mut out, &(self.stamp, self.copies, self.flags()));
        for version in self.acks.iter().flatten() {
            put(&mut out, version);
        }
        if let Some(report) = &self.report {
            put(&mut out, report);
        }
        if let Some(value) = &self.value {
            put(&mut out, &(value.lane as u8, value.version, value.waited_ms));
            out.extend(value.bytes);
        }
        key.seal(out, header_bytes)
    }

    fn flags(&self) -> u16 {
        let flag = |bit: u16, set: bool| if set { bit } else { 0 };
        let acks: u16 = (0..LANES).map(|lane| flag(ACKNOWLEDGES[lane], self.acks[lane].is_some())).sum();
        acks | flag(HAS_REPORT, self.report.is_some())
            | flag(HAS_VALUE, self.value.is_some())
            | flag(URGENT, self.urgent)
    }

    pub fn decode(sequence: u64, mut rest: &'a [u8]) -> Option<Self> {
        let (stamp, copies, flags): (Stamp, u8, u16) = take(&mut rest)?;
        let mut acks = [None; LANES];
        for lane in (0..LANES).filter(|&lane| flags & ACKNOWLEDGES[lane] != 0) {
            acks[lane] = Some(take(&mut rest)?);
        }
        let report = if flags & HAS_REPORT != 0 { Some(take(&mut rest)?) } else { None };
        let value = match flags & HAS_VALUE {
            0 if rest.is_empty() => None,
            0 => return None,
            _ => Some(Value::decode(rest)?),
        };
        let urgent = flags & URGENT != 0;
        Some(Self { sequence, stamp, copies, urgent, acks, report, value })
    }
}

impl<'a> Value<'a> {
    fn decode(mut bytes: &'a [u8]) -> Option<Self> {
        let (lane, version, waited_ms): (u8, Version, u32) = take(&mut bytes)?;
        let lane = Lane::from(lane);
        (lane < LANES && bytes.len() <= MAX_VALUE_BYTES).then_some(Self { lane, version, waited_ms, bytes })
    }
}

fn put(out: &mut Vec<u8>, value: &impl Serialize) {
    *out = postcard::to_extend(value, std::mem::take(out)).expect("plain data always serialises");
}

fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = rest;
    Some(value)
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: Key = Key([7; 32]);
    const ADDRESS: Address = Address { to: BusId(300), from: BusId(7) };

    fn data(bytes: &[u8]) -> Data<'_> {
        let mut acks = [None; LANES];
        acks[1] = Some(9);
        let value = Some(Value { lane: 1, version: 200, waited_ms: 3, bytes });
        Data { sequence: 5, stamp: Stamp(0x0403_0201), copies: 40, urgent: true, acks, report: None, value }
    }

    /// The example in `docs/develop/wire-format.md`. If this changes, so must the version.
    #[test]
    fn a_data_datagram_has_the_documented_bytes() {
        let datagram = data(b"hi").seal(ADDRESS, KEY);
        let Envelope { address, kind, header, sealed } = Envelope::read(&datagram).unwrap();
        assert_eq!((address, kind), (ADDRESS, Kind::Data { sequence: 5 }));
        let body = KEY.open(header, sealed).unwrap();
        assert_eq!([header, &body].map(hex::encode), ["61ac020705", "01020304282a0901c801036869"]);
        assert_eq!(hex::encode(sealed), "8c99bf8b8a8900eaebabbea644e06d99a834df2fc66d82e1de7104d55c");
        assert_eq!(Data::decode(5, &body), Some(data(b"hi")));
    }

    #[test]
    fn the_longest_datagram_fits_a_link() {
        let bytes = [0; MAX_VALUE_BYTES];
        let longest = |count: Version| {
            let data = Data {
                sequence: count,
                acks: [Some(count); LANES],
                report: Some(Report { least_lag: Stamp(0), jitter_ms: u16::MAX, mean_excess_ms: u16::MAX }),
                value: Some(Value { lane: 0, version: count, waited_ms: u32::MAX, bytes: &bytes }),
                ..data(&[])
            };
            data.seal(Address { to: BusId(u64::MAX), from: BusId(u64::MAX) }, KEY).len()
        };
        // A neighbour can name any version, and have it acknowledged.
        assert!(longest(Version::MAX) <= 1200);
        // An honest end would take 17 years to count this far, at one each microsecond. A standby can forward its datagrams.
        assert!(longest((1 << 49) - 1) <= 1200 - 48);
    }
}
