//! The address that a bundle lists for another host. A name that does not resolve is like a host that is down: it costs the
//! links to that host for as long as it lasts, and nothing else.

use super::socket::can_reach;
use anyhow::{Context, Result};
use feederwide_model::Instant;
use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::thread;
use std::time::Duration;

/// The pause between two lookups doubles from the first to the longest, since each costs data.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

/// A search sends to each of a name's addresses, so it takes only this many.
const ADDRESSES_MAX: usize = 4;

type Answer = io::Result<Vec<SocketAddr>>;

pub(super) struct Listed {
    pub host_and_port: String,
    /// The last that it was found to have. They stay while no name server answers.
    pub addresses: Vec<SocketAddr>,
    /// What the socket is bound to.
    own: IpAddr,
    awaited: Option<Receiver<Answer>>,
    next_lookup: Instant,
    pause: Duration,
    failures: u64,
}

impl Listed {
    /// It is an error if `host_and_port` cannot come right by waiting. This never asks a name server.
    pub fn new(host_and_port: &str, own: IpAddr) -> Result<Self> {
        let has_port = host_and_port.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
        let is_name = has_port && host_and_port.parse::<SocketAddr>().is_err();
        let addresses = if is_name { Ok(Vec::new()) } else { look_up(host_and_port, own) };
        Ok(Self {
            host_and_port: host_and_port.to_owned(),
            addresses: addresses.with_context(|| format!("failed to look up the peer {host_and_port}"))?,
            own,
            awaited: None,
            next_lookup: if is_name { Instant::default() } else { Instant::NEVER },
            pause: FIRST_PAUSE,
            failures: 0,
        })
    }

    /// Has a name looked up, unless that was done lately. A lookup can block for many seconds, so each has a thread.
    pub fn look_up_again(&mut self, now: Instant) {
        if self.awaited.is_some() || now < self.next_lookup {
            return;
        }
        (self.next_lookup, self.pause) = (now + self.pause, LONGEST_PAUSE.min(self.pause * 2));
        let ((answer, awaited), name, own) = (mpsc::channel(), self.host_and_port.clone(), self.own);
        let lookup = move || answer.send(look_up(&name, own)).unwrap_or_default();
        self.awaited = thread::Builder::new().name("lookup".to_owned()).spawn(lookup).ok().map(|_| awaited);
    }

    /// Takes the answer, if it has come. Returns a failure that is worth logging, which ever fewer are.
    pub fn take_answer(&mut self) -> Option<io::Error> {
        let answer = self.awaited.as_ref()?.try_recv();
        self.awaited.take_if(|_| !matches!(answer, Err(TryRecvError::Empty)));
        match answer.ok()? {
            Ok(addresses) => (self.addresses, self.failures) = (addresses, 0),
            Err(error) => {
                self.failures += 1;
                return self.failures.is_power_of_two().then_some(error);
            }
        }
        None
    }

    /// The host has been found, so the next silence is a new one.
    pub fn end_search(&mut self) {
        self.pause = FIRST_PAUSE;
    }
}

/// The addresses of `host_and_port` that a socket bound to `own` can send to.
pub(super) fn look_up(host_and_port: &str, own: IpAddr) -> Answer {
    let usable = host_and_port.to_socket_addrs()?.filter(|address| can_reach(own, address.ip()));
    let usable = Vec::from_iter(usable.take(ADDRESSES_MAX));
    if usable.is_empty() {
        return Err(io::Error::other(format!("it has no address that {own} can reach")));
    }
    Ok(usable)
}

#[cfg(test)]
mod tests {
    use super::*;

    const OWN: [u8; 4] = [127, 0, 0, 1];

    #[test]
    fn a_name_keeps_its_addresses_until_it_has_others() {
        let mut listed = Listed::new("ash:7400", OWN.into()).unwrap();
        let mut after = |answer: Answer| {
            let (tell, awaited) = mpsc::channel();
            listed.awaited = Some(awaited);
            listed.take_answer();
            tell.send(answer).unwrap();
            listed.take_answer();
            listed.addresses.clone()
        };
        let [first, second] = [8, 9].map(|last| vec![SocketAddr::from(([127, 0, 0, last], 7400))]);
        assert_eq!(after(Err(io::Error::other("no such name"))), []);
        assert_eq!(after(Ok(first.clone())), first);
        assert_eq!(after(Err(io::Error::other("no name server"))), first);
        assert_eq!(after(Ok(second.clone())), second);
    }

    #[test]
    fn an_address_that_can_never_be_reached_is_refused() {
        for bad in ["[::1]:7400", "ash"] {
            assert!(Listed::new(bad, OWN.into()).is_err(), "{bad}");
        }
        assert!(Listed::new("[::1]:7400", [0; 4].into()).is_ok());
    }
}
