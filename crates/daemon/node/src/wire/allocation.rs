//! A port at a relay's TURN server (RFC 8656), from which datagrams go to other hosts' ports there.

use super::WireCounters;
use super::socket::Socket;
use feederwide_model::{Instant, MAX_PAYLOAD_BYTES};
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;
use turn_client_proto::api::{Transmit, TurnConfig, TurnEvent, TurnPollRet, TurnRecvRet};
use turn_client_proto::prelude::{DelayedTransmitBuild, TurnClientApi};
use turn_client_proto::stun::Instant as Moment;
use turn_client_proto::types::TransportType::Udp;
use turn_client_proto::types::TurnCredentials;
use turn_client_proto::udp::TurnClientUdp;

/// One that has brought nothing for this long is given up. Either nobody uses it, or the carrier has changed its mapping.
const SILENCE: Duration = Duration::from_secs(20);

/// More than the longest header that the server puts before a datagram.
const HEADER_BYTES_MAX: usize = 128;

pub(super) struct Allocation {
    /// A server knows an allocation by its source, so each has a new socket.
    pub socket: Socket,
    client: TurnClientUdp,
    /// The relay's own address, at which all the ports are.
    relay: IpAddr,
    granted: Option<u16>,
    /// Each is renewed for as long as the allocation lasts.
    pub channels: usize,
    heard_at: Instant,
    pub wake: Instant,
}

impl Allocation {
    pub fn request(
        server: SocketAddr,
        relay: IpAddr,
        login: TurnCredentials,
        now: Instant,
    ) -> io::Result<Self> {
        let any = SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0));
        let (socket, client) =
            (Socket::bind(any)?, TurnClientUdp::allocate(any, server, TurnConfig::new(login)));
        Ok(Self { socket, client, relay, granted: None, channels: 0, heard_at: now, wake: now })
    }

    /// Its own port, once it can send and receive.
    pub fn port(&self) -> Option<u16> {
        self.granted.filter(|_| self.client.have_permission(Udp, self.relay))
    }

    /// Sends the requests that are due. Returns whether it is still of use.
    pub fn poll(&mut self, now: Instant, counters: &mut WireCounters) -> bool {
        if now < self.wake {
            return true;
        }
        let mut is_alive = now < self.heard_at + SILENCE;
        while let Some(event) = self.client.poll_event() {
            match event {
                TurnEvent::AllocationCreated(_, address) => {
                    self.granted = Some(address.port());
                    is_alive &= self.client.create_permission(Udp, self.relay, moment(now)).is_ok();
                }
                TurnEvent::PermissionCreated(..) | TurnEvent::ChannelCreated(..) => {}
                _ => is_alive = false,
            }
        }
        let state = self.client.poll(moment(now));
        self.wake = self.heard_at + SILENCE;
        if let TurnPollRet::WaitUntil(time) = state {
            self.wake = self.wake.min(now + time.saturating_duration_since(moment(now)));
        }
        while let Some(request) = self.client.poll_transmit(moment(now)) {
            counters.note_sent(self.socket.send_to(request.data.as_ref(), request.to));
            // Its repeat is timed only from now.
            self.wake = now;
        }
        is_alive && !matches!(state, TurnPollRet::Closed)
    }

    /// Has the datagrams to and from this `port` go with a header of 4 bytes, and not 36.
    pub fn bind_channel(&mut self, port: u16, now: Instant) {
        if self.client.bind_channel(Udp, (self.relay, port).into(), moment(now)).is_ok() {
            (self.channels, self.wake) = (self.channels + 1, now);
        }
    }

    /// Returns whether it could be tried.
    pub fn send(&mut self, datagram: &[u8], port: u16, now: Instant, counters: &mut WireCounters) -> bool {
        let wrapped = self.client.send_to(Udp, (self.relay, port).into(), datagram, moment(now));
        let Ok(Some(wrapped)) = wrapped else { return false };
        counters.note_sent(self.socket.send_to(&wrapped.data.build(), wrapped.to));
        true
    }

    /// Reads one packet. Returns the port and the datagram, if it is one from another port.
    pub fn receive(
        &mut self,
        now: Instant,
        counters: &mut WireCounters,
    ) -> io::Result<Option<(u16, Vec<u8>)>> {
        let mut buffer = [0; MAX_PAYLOAD_BYTES + HEADER_BYTES_MAX];
        let (length, source) = self.socket.receive(&mut buffer)?;
        counters.note_received(length);
        let packet = Transmit::new(&buffer[..length], Udp, source, self.client.local_addr());
        match self.client.recv(packet, moment(now)) {
            TurnRecvRet::PeerData(datagram) => {
                self.heard_at = now;
                let fits = datagram.data().len() <= MAX_PAYLOAD_BYTES;
                return Ok(fits.then(|| (datagram.peer.port(), datagram.data().into())));
            }
            TurnRecvRet::Handled => self.wake = now,
            _ => counters.stray += 1,
        }
        Ok(None)
    }
}

fn moment(now: Instant) -> Moment {
    Moment::ZERO + (now - Instant::default())
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::collection::vec;
    use proptest::prelude::*;

    /// The attributes that a server's answers have, with a method's errors among their values.
    fn attribute() -> impl Strategy<Value = (u16, Vec<u8>)> {
        let kinds = [
            0x6, 0x8, 0x9, 0xa, 0xc, 0xd, 0x12, 0x13, 0x14, 0x15, 0x16, 0x1c, 0x1d, 0x20, 0x8001, 0x8002,
            0x8004, 0x8028,
        ];
        prop_oneof![
            (proptest::sample::select(kinds.to_vec()), vec(any::<u8>(), 0..24)),
            proptest::sample::select(vec![0, 1, 37, 38, 40]).prop_map(|code| (0x9, vec![0, 0, 4, code])),
            (0x14..0x16_u16, "[a-z]{0,20}").prop_map(|(kind, text)| (kind, text.into_bytes())),
            (0x12..0x17_u16, any::<[u8; 6]>())
                .prop_map(|(kind, address)| (kind, [&[0, 1], &address[..]].concat())),
        ]
    }

    proptest! {
        /// Whoever is on the way sees each request, and can answer in the server's name.
        #[test]
        fn forged_answers_grant_nothing_and_crash_nothing(
            answers in vec((proptest::sample::select(vec![0x103_u16, 0x113, 0x113, 0x114, 0x17, 0x3]), vec(attribute(), 0..8)), 1..8),
        ) {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build().unwrap();
            let _entered = runtime.enter();
            let (server, now) = (SocketAddr::from((Ipv4Addr::LOCALHOST, 9)), Instant::default());
            let mut client = Allocation::request(server, server.ip(), TurnCredentials::new("ash", "secret"), now).unwrap().client;
            let mut transaction = vec![0; 16];
            for (kind, attributes) in answers {
                client.poll(moment(now));
                while let Some(request) = client.poll_transmit(moment(now)) {
                    transaction = request.data.as_ref()[4..20].into();
                }
                let body = Vec::from_iter(attributes.iter().flat_map(|(kind, value)| {
                    let padding = &[0; 3][..value.len().next_multiple_of(4) - value.len()];
                    [&kind.to_be_bytes()[..], &(value.len() as u16).to_be_bytes(), value, padding].concat()
                }));
                let answer = [&kind.to_be_bytes()[..], &(body.len() as u16).to_be_bytes(), &transaction, &body].concat();
                client.recv(Transmit::new(answer, Udp, server, client.local_addr()), moment(now));
                prop_assert_eq!(client.relayed_addresses().count(), 0);
            }
        }
    }
}
