//! One encrypted link between adjacent buses, over which the newest state wins.
//!
//! A link carries a few *lanes*. Each holds one value, which is repeated until the neighbour's present incarnation has
//! acknowledged it or a newer value has replaced it. Nothing queues, so a late or lost datagram holds nothing up.
//! `docs/develop/wire-format.md` gives the bytes and `docs/operate/threat-model.md` what they defend against.
//!
//! | module | concern |
//! | --- | --- |
//! | `wire`, `keys`, `replay` | the layout of a datagram, its encryption, and taking it only once |
//! | `versions`, `layout` | which version of the format two ends use, and how a value is written in it |
//! | `noise` | fetching the key that the other end sends under |
//! | `handshake` | which incarnation of the neighbour is the present one |
//! | `lane` | versions, acknowledgements and retries |
//! | `delays`, `pacing` | how long datagrams take, and so how many copies to send |
//! | `pairing`, `remote` | all of that joined, for two incarnations and then for good |
//! | `direct` | a link inside one process, which needs none of that |
//! | `link` | a link of either kind |
//! | `uplink`, `turn` | how fast all of a host's links may send together, and waiting for that |

mod delays;
mod direct;
mod handshake;
mod keys;
mod lane;
mod layout;
mod link;
mod noise;
mod origin;
mod pacing;
mod pairing;
mod remote;
mod replay;
mod status;
mod turn;
mod uplink;
mod versions;
mod wire;

pub use delays::OneWayDelay;
pub use direct::Direct;
pub use feederwide_model::timings::SILENCE;
pub use handshake::Identity;
pub use keys::{Key, LinkKeys, TAG_BYTES};
pub use lane::{LANES, Lane};
pub use layout::{Layout, Reader, Writer};
pub use link::{Link, Received, Transmission, Update};
pub use noise::{KeyExchange, KeyReply, KeyRequest};
pub use origin::Origin;
pub use status::{Counters, LinkStatus};
pub use turn::Patience;
pub use uplink::{Echo, Uplink, UplinkStatus};
pub use versions::{WIRE_VERSION, WireVersions};
pub use wire::{Address, FRAMING, MAX_VALUE_BYTES, addressee, version_of};
