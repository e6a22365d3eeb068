//! Fetches the key that another party sends under, by the Noise handshake `NNpsk0`. Links and hosts both use it.
//!
//! ```text
//! the receiver of the data                 its sender
//!   request:  psk, e             ->
//!                                <-  reply:  e, ee, and the key as its payload
//! ```
//!
//! Only a holder of the shared key can make either message. Only the maker of the request can read the reply, and
//! whoever steals the shared key later cannot. A request is used up by its first reply, so a reply is never a replay.
//!
//! Each direction has a handshake of its own. So simultaneous starts need no tie-break, and replying changes nothing:
//! there are no half-open handshakes for replayed requests to crowd out.

use crate::keys::{Key, LinkKeys};
use serde::{Deserialize, Serialize};
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, DefaultResolver};
use snow::types::{Cipher, Dh, Hash, Random};
use snow::{Builder, HandshakeState};

const PROTOCOL: &str = "Noise_NNpsk0_25519_ChaChaPoly_SHA256";

/// The first message: an ephemeral public key and a tag. It is in blocks because serde has no longer arrays.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRequest([[u8; 16]; 3]);

/// The second message: an ephemeral public key, the encrypted key and a tag.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyReply([[u8; 16]; 5]);

impl KeyRequest {
    /// A short name for it, which cannot be foreseen.
    pub(crate) fn id(&self) -> [u8; 8] {
        std::array::from_fn(|index| self.0[0][index])
    }
}

/// One party's side of the handshakes with one other party, in both directions.
#[derive(Clone, Debug)]
pub struct KeyExchange {
    /// The seed of all its keys.
    secret: Key,
    /// The pre-shared keys.
    shared: LinkKeys,
    /// This party's number and the other's. They are the prologue, so that no message can be reflected or moved.
    own: u64,
    other: u64,
    /// How many requests have been used up.
    requests: u64,
    request: Option<KeyRequest>,
    /// The last reply, since requests are repeated and a reply takes a Diffie-Hellman operation.
    replied: Option<(KeyRequest, Key, KeyReply)>,
}

impl KeyExchange {
    /// `secret` must be random, and used for nothing else.
    pub fn new(secret: Key, shared: LinkKeys, own: u64, other: u64) -> Self {
        let shared = shared.derive(&"noise");
        Self { secret, shared, own, other, requests: 0, request: None, replied: None }
    }

    /// Replaces the pre-shared keys. The keys that have been fetched stay good.
    pub fn set_keys(&mut self, shared: LinkKeys) {
        let shared = shared.derive(&"noise");
        if shared.current != self.shared.current {
            self.use_up_request();
        }
        self.shared = shared;
    }

    /// The key to send to `receiver` under.
    pub fn key_for(&self, receiver: &impl Serialize) -> Key {
        self.secret.derive(&("key", receiver))
    }

    /// The request that is outstanding.
    pub fn request(&mut self) -> KeyRequest {
        let request = self.request.unwrap_or_else(|| self.initiate().1);
        *self.request.insert(request)
    }

    /// Hands `key` to the maker of `request`, if that is authentic.
    pub fn reply(&mut self, request: KeyRequest, key: Key) -> Option<KeyReply> {
        if let Some((.., reply)) = self.replied.filter(|last| (last.0, last.1) == (request, key)) {
            return Some(reply);
        }
        let reply = self.shared.iter().find_map(|shared| {
            // It depends on all that it will encrypt, so not even a clone of this process uses it for two messages.
            let ephemeral = self.secret.derive(&("reply", request, key.0, shared.0));
            let mut state = handshake(shared, ephemeral, [self.other, self.own], Role::Responder);
            state.read_message(request.0.as_flattened(), &mut []).ok()?;
            let mut reply = KeyReply::default();
            state.write_message(&key.0, reply.0.as_flattened_mut()).ok()?;
            Some(reply)
        })?;
        self.replied = Some((request, key, reply));
        Some(reply)
    }

    /// The key in `reply`, if that answers the outstanding request. The next request is then a new one.
    pub fn take(&mut self, reply: &KeyReply) -> Option<Key> {
        let mut key = Key([0; 32]);
        self.initiate().0.read_message(reply.0.as_flattened(), &mut key.0).ok()?;
        self.use_up_request();
        Some(key)
    }

    fn use_up_request(&mut self) {
        (self.requests, self.request) = (self.requests + 1, None);
    }

    /// The outstanding handshake, built anew from its seed. A kept one could not be cloned, and takes kilobytes.
    fn initiate(&self) -> (HandshakeState, KeyRequest) {
        let (shared, ephemeral) = (self.shared.current, self.secret.derive(&("request", self.requests)));
        let mut state = handshake(shared, ephemeral, [self.own, self.other], Role::Initiator);
        let mut request = KeyRequest::default();
        state.write_message(&[], request.0.as_flattened_mut()).expect("the first message fits");
        (state, request)
    }
}

/// `parties` are the initiator and the responder.
fn handshake(shared: Key, ephemeral: Key, parties: [u64; 2], role: Role) -> HandshakeState {
    let prologue = parties.map(u64::to_le_bytes);
    let protocol = PROTOCOL.parse().expect("the name is valid");
    Builder::with_resolver(protocol, Box::new(Seeded(ephemeral)))
        .psk(0, &shared.0)
        .and_then(|builder| builder.prologue(prologue.as_flattened()))
        .and_then(|builder| match role {
            Role::Initiator => builder.build_initiator(),
            Role::Responder => builder.build_responder(),
        })
        .expect("the pattern has all that it needs")
}

enum Role {
    Initiator,
    Responder,
}

/// The usual primitives, with a given ephemeral key in place of the system's randomness.
struct Seeded(Key);

impl Random for Seeded {
    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), snow::Error> {
        bytes.copy_from_slice(&self.0.0);
        Ok(())
    }
}

impl CryptoResolver for Seeded {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(Self(self.0)))
    }

    fn resolve_dh(&self, choice: &DHChoice) -> Option<Box<dyn Dh>> {
        DefaultResolver.resolve_dh(choice)
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        DefaultResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        DefaultResolver.resolve_cipher(choice)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHARED: Key = Key([7; 32]);
    const SENT: Key = Key([1; 32]);

    fn party(secret: u8, own: u64, other: u64) -> KeyExchange {
        KeyExchange::new(Key([secret; 32]), SHARED.into(), own, other)
    }

    #[test]
    fn a_reply_opens_once_and_only_for_the_party_that_asked() {
        let (mut asker, mut sender, mut thief) = (party(1, 1, 2), party(2, 2, 1), party(3, 1, 2));
        let reply = sender.reply(asker.request(), SENT).unwrap();
        assert_eq!(thief.take(&reply), None, "the shared key is enough to read a reply");
        assert_eq!([asker.take(&reply), asker.take(&reply)], [Some(SENT), None]);
    }

    #[test]
    fn a_request_that_is_reflected_or_under_another_key_gets_no_reply() {
        let mut sender = party(2, 2, 1);
        let stranger = KeyExchange::new(Key([3; 32]), Key([8; 32]).into(), 1, 2).request();
        assert_eq!([sender.request(), stranger].map(|request| sender.reply(request, SENT)), [None; 2]);
    }

    #[test]
    fn clones_never_use_one_ephemeral_key_for_two_replies() {
        let (sender, [first, second]) = (party(2, 2, 1), [1, 3].map(|secret| party(secret, 1, 2).request()));
        let [a, b, c] = [(first, SENT), (second, SENT), (first, SHARED)]
            .map(|(request, key)| sender.clone().reply(request, key).unwrap().0[0]);
        assert!(a != b && a != c);
    }
}
