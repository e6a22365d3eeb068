//! The keys of the copies between two hosts.
//!
//! Copies hold customers' loads. So, like a link's data, they go under a key from a Noise handshake, which a later theft
//! of the hosts' shared key does not reveal. The handshake rides on the messages that the hosts send anyway, and is
//! done by the time that a host is known to be alive. Leases never wait for it.

use super::Fragment;
use crate::wire::{Message, decode, encode};
use feederwide_link::{Key, KeyExchange, KeyReply, KeyRequest, LinkKeys};

#[derive(Clone, Debug)]
pub(crate) struct Secrecy {
    exchange: KeyExchange,
    outbound: Option<Key>,
    /// For as long as the other host asks for `outbound`.
    pub reply: Option<KeyReply>,
    inbound: Option<Key>,
    is_asking: bool,
}

impl Secrecy {
    pub fn new(exchange: KeyExchange) -> Self {
        Self { exchange, outbound: None, reply: None, inbound: None, is_asking: true }
    }

    pub fn set_keys(&mut self, keys: LinkKeys) {
        self.exchange.set_keys(keys);
    }

    pub fn request(&mut self) -> Option<KeyRequest> {
        self.is_asking.then(|| self.exchange.request())
    }

    /// The other host has a new process, or has gone over to another key.
    pub fn ask_again(&mut self) {
        self.is_asking = true;
    }

    /// Takes the other host's newest message. Each request gets a key of its own, so no later one opens earlier copies.
    pub fn hear(&mut self, message: &Message) {
        self.reply = message.request.and_then(|request| {
            let key = self.exchange.key_for(&request);
            let reply = self.exchange.reply(request, key)?;
            self.outbound = Some(key);
            Some(reply)
        });
        if let Some(key) =
            message.reply.filter(|_| self.is_asking).and_then(|reply| self.exchange.take(&reply))
        {
            (self.inbound, self.is_asking) = (Some(key), false);
        }
    }

    /// Fragments that there is no key for yet are as good as lost, and are sent again like those.
    pub fn seal(&self, fragments: Vec<Fragment>, version: u8) -> Vec<u8> {
        let key = self.outbound.filter(|_| !fragments.is_empty());
        key.map_or_else(Vec::new, |key| key.seal(encode(&fragments, version), 0))
    }

    pub fn open(&self, copies: &[u8], version: u8) -> Option<Vec<Fragment>> {
        decode(&self.inbound?.open(&[], copies)?, version)
    }
}
