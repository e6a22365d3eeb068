//! The secret that two parties share, and how datagrams are encrypted.
//!
//! The cipher is AES-SIV (RFC 5297). It takes no nonce: the tag of the whole datagram is also the cipher's starting
//! value. So a restored or cloned machine, which repeats its keys and counters, gives away only that two datagrams are
//! identical. With a counter as the nonce it would give away their contents.

use aes::Aes128Enc;
use aes_siv::KeyInit;
use aes_siv::siv::CmacSiv;
use serde::{Deserialize, Serialize};
use std::fmt;

/// A secret. It is written as 64 hexadecimal digits, and `Debug` never shows it.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Key(pub [u8; 32]);

/// The keys of one end of a link.
///
/// Keys rotate without a gap in three rollouts, each finished at both ends before the next begins: accept the
/// new key, then send with it while accepting the old, then drop the old.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkKeys {
    /// Protects what this end sends, and is accepted from the other end.
    pub current: Key,
    /// A second key to accept from the other end, during a rotation.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub also_accepted: Option<Key>,
}

impl From<Key> for LinkKeys {
    fn from(current: Key) -> Self {
        Self { current, also_accepted: None }
    }
}

impl LinkKeys {
    /// Keys for one purpose alone: nothing sealed under them is valid for any other `context`.
    pub fn derive(&self, context: &impl Serialize) -> Self {
        let also_accepted = self.also_accepted.map(|key| key.derive(context));
        Self { current: self.current.derive(context), also_accepted }
    }

    /// Whether what an end with the `other` keys sends is accepted.
    pub fn accepts(&self, other: &Self) -> bool {
        self.iter().any(|key| key == other.current)
    }

    /// Undoes [`Key::seal`] under either key.
    pub fn open(&self, header: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
        self.iter().find_map(|key| key.open(header, sealed))
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = Key> {
        std::iter::once(self.current).chain(self.also_accepted)
    }
}

/// What sealing adds to a datagram.
pub const TAG_BYTES: usize = 16;

impl Key {
    /// Keyed BLAKE3 of the postcard form of `context`.
    pub fn derive(&self, context: &impl Serialize) -> Self {
        let context =
            postcard::to_extend(context, Vec::with_capacity(256)).expect("plain data always serialises");
        Self(blake3::keyed_hash(&self.0, &context).into())
    }

    /// Encrypts what follows the header, and appends a tag of both.
    pub fn seal(&self, mut datagram: Vec<u8>, header_bytes: usize) -> Vec<u8> {
        let (header, body) = datagram.split_at_mut(header_bytes);
        let tag = self.cipher().encrypt_in_place_detached([header], body);
        datagram.extend(tag.expect("one header is not too many"));
        datagram
    }

    /// The body, if it and its `header` are authentic. `sealed` is all that follows the header.
    pub fn open(&self, header: &[u8], sealed: &[u8]) -> Option<Vec<u8>> {
        let (body, tag) = sealed.split_last_chunk::<TAG_BYTES>()?;
        let mut body = body.to_vec();
        self.cipher().decrypt_in_place_detached([header], &mut body, tag.into()).ok()?;
        Some(body)
    }

    /// Made for each datagram, since a kept one would seldom be in the cache. SIV never runs AES backwards, so the keys
    /// for that are not expanded.
    fn cipher(&self) -> CmacSiv<Aes128Enc> {
        CmacSiv::new((&self.0).into())
    }
}

impl TryFrom<String> for Key {
    type Error = &'static str;

    /// The error does not repeat the text, in case that nearly was a key.
    fn try_from(text: String) -> Result<Self, Self::Error> {
        hex::FromHex::from_hex(text).map(Self).map_err(|_| "a link key must be 64 hexadecimal digits")
    }
}

impl From<Key> for String {
    fn from(key: Key) -> Self {
        hex::encode(key.0)
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Key(..)")
    }
}
