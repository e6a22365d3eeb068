//! The secret that two adjacent buses share, and nobody else.

use serde::{Deserialize, Serialize};
use std::fmt;
use std::str::FromStr;

/// One link's secret. It is written as 64 hexadecimal digits, and `Debug` never shows it.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Key(pub [u8; 32]);

/// The keys of one end of a link.
///
/// Keys rotate without a gap in three rollouts, each finished at both ends before the next begins: accept the
/// new key, then send with it while accepting the old, then drop the old.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkKeys {
    /// Authenticates what this end sends, and is accepted from the other end.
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
    /// Keys for one purpose alone: nothing tagged under them is valid for any other `context`.
    pub(crate) fn derive(&self, context: &[u8]) -> Self {
        let derive = |key: Key| Key(*blake3::keyed_hash(&key.0, context).as_bytes());
        Self { current: derive(self.current), also_accepted: self.also_accepted.map(derive) }
    }

    /// Appends the tag of everything in `datagram`.
    pub(crate) fn seal(&self, datagram: &mut Vec<u8>) {
        let tag = self.current.tag(datagram);
        datagram.extend(tag.to_le_bytes());
    }

    /// Whether `tag` is right for `signed`. Tags are compared as one word, so in constant time.
    pub(crate) fn verify(&self, signed: &[u8], tag: Tag) -> bool {
        self.current.tag(signed) == tag || self.also_accepted.is_some_and(|key| key.tag(signed) == tag)
    }
}

/// The first 64 bits of a keyed BLAKE3 hash.
pub(crate) type Tag = u64;

impl Key {
    pub(crate) fn tag(&self, bytes: &[u8]) -> Tag {
        let hash = blake3::keyed_hash(&self.0, bytes);
        Tag::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
    }
}

/// The text was not a key. It is not repeated, in case it nearly was one.
#[derive(Debug, thiserror::Error)]
#[error("a link key must be 64 hexadecimal digits")]
pub struct BadKey;

impl FromStr for Key {
    type Err = BadKey;

    fn from_str(text: &str) -> Result<Self, BadKey> {
        let mut bytes = [0; 32];
        hex::decode_to_slice(text, &mut bytes).map_err(|_| BadKey)?;
        Ok(Self(bytes))
    }
}

impl TryFrom<String> for Key {
    type Error = BadKey;

    fn try_from(text: String) -> Result<Self, BadKey> {
        text.parse()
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
