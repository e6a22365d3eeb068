//! A cheaper way through a relay. A tunnel adds about 64 bytes to a datagram, which is more than a heartbeat has. The relay's
//! TURN server adds 4, but its ports cannot be known beforehand, and do not survive a change of a carrier's mapping.
//!
//! So two hosts that talk through a relay's tunnels tell each other their ports there, and go back to the tunnels at the first
//! doubt. The rest of the wire sees only their addresses in the tunnels. See `journal/addresses.md`.
//!
//! ```text
//! ── offer: a random token and its port ──►   through the tunnels
//! ◄────────── echo: that token ───────────    from port to port
//! ─────────────── confirm ───────────────►    likewise
//! ```

use super::WireCounters;
use super::allocation::Allocation;
use super::listed::Listed;
use super::socket::Socket;
use crate::{Bundle, RelayConfig};
use anyhow::Result;
use feederwide_model::Instant;
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::io::ErrorKind;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;
use turn_client_proto::types::TurnCredentials;

/// The first byte of a [`Signal`]. No other datagram has that framing.
const SIGNAL: u8 = 0xf0;

/// For this long after a shortcut has opened, what comes through the tunnel may have been under way.
const CROSSING: Duration = Duration::from_secs(2);

/// A shortcut that has lasted this long was no failure, so it is offered again at once.
const WORTHWHILE: Duration = Duration::from_secs(10);

/// The pause between two attempts doubles from the first to the longest.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);

/// A channel to a port that has been given up cannot be closed. With this many of those, the allocation is made anew.
const STALE_CHANNELS_MAX: usize = 16;

#[derive(Serialize, Deserialize)]
enum Signal {
    Offer { token: [u8; 8], port: u16 },
    Echo { token: [u8; 8] },
    Confirm,
}

impl Signal {
    fn bytes(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![SIGNAL]).expect("plain data always serialises")
    }

    fn of(datagram: &[u8]) -> Option<Self> {
        postcard::from_bytes(datagram.strip_prefix(&[SIGNAL])?).ok()
    }
}

#[derive(Default)]
struct Attempts {
    count: u32,
    next: Instant,
}

impl Attempts {
    /// Whether another may be made, which then counts.
    fn begin(&mut self, now: Instant) -> bool {
        let is_due = self.next <= now;
        if is_due {
            self.next = now + LONGEST_PAUSE.min(FIRST_PAUSE.saturating_mul(2_u32.saturating_pow(self.count)));
            self.count += 1;
        }
        is_due
    }
}

/// That to one other host.
#[derive(Default)]
struct Shortcut {
    port: Option<u16>,
    open_since: Option<Instant>,
    /// That of the last offer, until it is echoed.
    token: Option<[u8; 8]>,
    offers: Attempts,
}

impl Shortcut {
    fn close(&mut self, now: Instant) {
        if self.open_since.take().is_some_and(|since| since + WORTHWHILE <= now) {
            self.offers = Attempts::default();
        }
    }
}

/// Those at one relay.
pub(super) struct Shortcuts {
    config: RelayConfig,
    login: TurnCredentials,
    server: Listed,
    allocation: Option<Allocation>,
    allocations: Attempts,
    /// By the other hosts' addresses in the tunnels. They end with the allocation.
    to: HashMap<SocketAddr, Shortcut>,
    /// Those addresses, by port.
    owners: HashMap<u16, SocketAddr>,
}

impl Shortcuts {
    /// Those at each relay that has a TURN server.
    pub fn of(bundle: &Bundle) -> Result<Vec<Self>> {
        let at = |(config, server): (&RelayConfig, &String)| {
            Ok(Self {
                config: config.clone(),
                login: TurnCredentials::new(&bundle.config.name, &RelayConfig::password_of(&bundle.token)),
                server: Listed::new(server, Ipv4Addr::UNSPECIFIED.into())?,
                allocation: None,
                allocations: Attempts::default(),
                to: HashMap::new(),
                owners: HashMap::new(),
            })
        };
        bundle
            .config
            .links
            .relays
            .iter()
            .filter_map(|relay| Some((relay, relay.turn.as_ref()?)))
            .map(at)
            .collect()
    }

    pub fn is_configured_like(&self, other: &Self) -> bool {
        (&self.config, &self.login) == (&other.config, &other.login)
    }

    /// Whether this is an address in the relay's tunnels.
    pub fn serves(&self, address: SocketAddr) -> bool {
        matches!(address.ip(), IpAddr::V4(ip) if self.config.network.contains(&ip))
    }

    pub fn socket(&self) -> Option<&Socket> {
        self.allocation.as_ref().map(|allocation| &allocation.socket)
    }

    pub fn wake(&self) -> Option<Instant> {
        self.allocation.as_ref().map(|allocation| allocation.wake)
    }

    pub fn poll(&mut self, now: Instant, counters: &mut WireCounters) {
        let Some(allocation) = &mut self.allocation else { return };
        if allocation.poll(now, counters) && allocation.channels <= self.to.len() + STALE_CHANNELS_MAX {
            return;
        }
        if allocation.port().is_none() && self.allocations.count.is_power_of_two() {
            let server = &self.server.host_and_port;
            tracing::warn!(server, "a relay's TURN server grants no port, so the links take more data");
        }
        self.allocation = None;
        self.to.clear();
        self.owners.clear();
    }

    /// Sends a datagram to a host that answers. If that is not done, it must go through the `tunnel`.
    pub fn send(
        &mut self,
        datagram: &[u8],
        to: SocketAddr,
        tunnel: &Socket,
        now: Instant,
        counters: &mut WireCounters,
    ) -> bool {
        let Some(allocation) = &mut self.allocation else {
            self.allocate(now);
            return false;
        };
        let shortcut = self.to.entry(to).or_default();
        if let Some(port) = shortcut.port.filter(|_| shortcut.open_since.is_some()) {
            return allocation.send(datagram, port, now, counters);
        }
        if let Some(port) = allocation.port().filter(|_| shortcut.offers.begin(now)) {
            let token = *shortcut.token.get_or_insert_with(random_token);
            counters.note_sent(tunnel.send_to(&Signal::Offer { token, port }.bytes(), to));
        }
        false
    }

    /// The host at this address is being searched for.
    pub fn doubt(&mut self, address: SocketAddr, now: Instant) {
        self.to.get_mut(&address).into_iter().for_each(|shortcut| shortcut.close(now));
    }

    /// Looks at a datagram that has come through the tunnel. Returns whether it was only for this.
    pub fn overhear(
        &mut self,
        datagram: &[u8],
        from: SocketAddr,
        now: Instant,
        counters: &mut WireCounters,
    ) -> bool {
        let signal = Signal::of(datagram);
        if let (Some(allocation), Some(shortcut)) = (&mut self.allocation, self.to.get_mut(&from)) {
            if let Some(Signal::Offer { token, port }) = signal {
                allocation.send(&Signal::Echo { token }.bytes(), port, now, counters);
                self.note_port(from, port, now);
            } else if shortcut.open_since.is_some_and(|since| since + CROSSING <= now) {
                shortcut.close(now);
            }
        }
        signal.is_some()
    }

    /// Reads one packet, unless there is none. Returns any other host's datagram in it, with that host's address in the tunnel.
    pub fn receive(
        &mut self,
        now: Instant,
        counters: &mut WireCounters,
    ) -> Option<Option<(Vec<u8>, SocketAddr)>> {
        match self.allocation.as_mut()?.receive(now, counters) {
            Ok(Some((port, datagram))) => Some(self.take(port, datagram, now, counters)),
            Err(error) if error.kind() == ErrorKind::WouldBlock => None,
            _ => Some(None),
        }
    }

    fn take(
        &mut self,
        port: u16,
        datagram: Vec<u8>,
        now: Instant,
        counters: &mut WireCounters,
    ) -> Option<(Vec<u8>, SocketAddr)> {
        let signal = Signal::of(&datagram);
        if let Some(Signal::Echo { token }) = signal {
            let (&from, shortcut) = self.to.iter_mut().find(|(_, shortcut)| shortcut.token == Some(token))?;
            shortcut.token = None;
            self.note_port(from, port, now);
            self.allocation.as_mut()?.send(&Signal::Confirm.bytes(), port, now, counters);
        }
        let from = *self.owners.get(&port)?;
        let shortcut = self.to.get_mut(&from)?;
        if shortcut.open_since.is_none() {
            (shortcut.open_since, self.allocations) = (Some(now), Attempts::default());
            self.allocation.as_mut()?.bind_channel(port, now);
        }
        signal.is_none().then_some((datagram, from))
    }

    fn note_port(&mut self, owner: SocketAddr, port: u16, now: Instant) {
        let Some(shortcut) = self.to.get_mut(&owner).filter(|shortcut| shortcut.port != Some(port)) else {
            return;
        };
        shortcut.close(now);
        if let Some(former) = shortcut.port.replace(port) {
            self.owners.remove(&former);
        }
        // The server may have given a port to another host since.
        if let Some(former) = self.owners.insert(port, owner).and_then(|former| self.to.get_mut(&former)) {
            (former.port, former.open_since) = (None, None);
        }
    }

    fn allocate(&mut self, now: Instant) {
        self.server.take_answer();
        if !self.allocations.begin(now) {
            return;
        }
        self.server.look_up_again(now);
        // A host may have only one of the server's address families.
        let turn = (self.allocations.count as usize).checked_rem(self.server.addresses.len());
        let (relay, login) = (self.config.own_address().into(), self.login.clone());
        self.allocation =
            turn.and_then(|turn| Allocation::request(self.server.addresses[turn], relay, login, now).ok());
    }
}

fn random_token() -> [u8; 8] {
    getrandom::u64().expect("the kernel has random bytes").to_le_bytes()
}
