//! The node's UDP socket. One that is bound to every address speaks both IPv4 and IPv6, however that is spelt.

use crate::clock;
use rustix::net::{AddressFamily, SocketFlags, SocketType, bind, socket_with, sockopt};
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::task::{Context, Poll};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// What the kernel may hold for the socket, if it allows that much. It is also the bound under a flood.
const RECEIVE_BUFFER_BYTES: usize = 2 << 20;

pub(super) struct Socket(AsyncFd<UdpSocket>);

impl Socket {
    pub fn bind(own: SocketAddr) -> io::Result<Self> {
        let socket = if own.ip().is_unspecified() { bind_all(own.port()) } else { UdpSocket::bind(own) }?;
        socket.set_nonblocking(true)?;
        sockopt::set_socket_recv_buffer_size(&socket, RECEIVE_BUFFER_BYTES)?;
        clock::watch(socket).map(Self)
    }

    /// Linux takes an IPv4 address as it is, also on a socket of both families.
    pub fn send_to(&self, datagram: &[u8], address: SocketAddr) -> io::Result<usize> {
        self.0.get_ref().send_to(datagram, address)
    }

    /// Whether datagrams may have arrived.
    pub fn poll_readable(&self, context: &mut Context) -> Poll<io::Result<()>> {
        self.0.poll_read_ready(context).map_ok(drop)
    }

    /// The length and the source of the next datagram.
    pub fn receive(&self, buffer: &mut [u8]) -> io::Result<(usize, SocketAddr)> {
        let (length, mut source) = self.0.try_io(Interest::READABLE, |socket| socket.recv_from(buffer))?;
        source.set_ip(source.ip().to_canonical());
        Ok((length, source))
    }
}

/// Whether a socket that is bound to `own` can send to `other`.
pub(super) fn can_reach(own: IpAddr, other: IpAddr) -> bool {
    own.is_unspecified() || own.is_ipv4() == other.is_ipv4()
}

fn bind_all(port: u16) -> io::Result<UdpSocket> {
    let socket = match socket_with(AddressFamily::INET6, SocketType::DGRAM, SocketFlags::CLOEXEC, None) {
        // A gateway's kernel may be built without IPv6.
        Err(rustix::io::Errno::AFNOSUPPORT) => return UdpSocket::bind((Ipv4Addr::UNSPECIFIED, port)),
        socket => socket?,
    };
    sockopt::set_ipv6_v6only(&socket, false)?;
    bind(&socket, &SocketAddr::from((Ipv6Addr::UNSPECIFIED, port)))?;
    Ok(socket.into())
}
