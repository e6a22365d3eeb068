//! A simulated connection: its client, and the shipped driver of each node that visits it.
//!
//! Those drivers run here, so that a run needs no certificates. Each lasts as long as its node's socket, and serves only while it is visited.

use feederwide_csip::{EndDevice, Setup, UNVISITED};
use feederwide_host::Now;
use feederwide_model::{Device, DeviceTiming, Envelope, HostId, Instant, Session};
use feederwide_sim::LimitedClient;
use feederwide_supervisor::{Answer, Request};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

pub(crate) struct Connection {
    setup: Setup,
    client: LimitedClient,
    next_poll: Instant,
    /// By the node's end of its socket.
    servers: BTreeMap<SocketAddr, Server>,
}

struct Server {
    host: HostId,
    driver: EndDevice,
    serves_until: Instant,
    is_polled: bool,
}

impl Connection {
    /// Its client first polls at some moment of the next `poll`.
    pub fn new(device: Device, poll: Duration, now: Instant) -> Self {
        Self {
            setup: Setup { device, timing: DeviceTiming::default(), poll },
            client: LimitedClient::new(device.floors()),
            next_poll: now + poll.mul_f64(rand::random()),
            servers: BTreeMap::new(),
        }
    }

    pub fn visit(&mut self, socket: SocketAddr, host: HostId, request: Request, now: Now) -> Answer {
        let driver = || EndDevice::new(self.setup, None, now);
        let new = || Server { host, driver: driver(), serves_until: now.instant, is_polled: false };
        let server = self.servers.entry(socket).or_insert_with(new);
        server.serves_until = now.instant + UNVISITED;
        server.driver.carry_out(request, None, now)
    }

    pub fn hang_up(&mut self, socket: SocketAddr) {
        self.servers.remove(&socket);
    }

    /// Has the client poll the hosts that it `reaches`, if that is due. Returns its limits if they are news.
    pub fn advance(
        &mut self,
        reaches: impl Fn(HostId) -> bool,
        now: Now,
    ) -> Option<(Option<Session>, Envelope)> {
        let is_due = self.next_poll <= now.instant;
        if is_due {
            self.next_poll = self.next_poll + self.setup.poll;
        }
        for Server { host, driver, serves_until, is_polled } in self.servers.values_mut() {
            *is_polled = (*is_polled || is_due) && now.instant < *serves_until && reaches(*host);
            if *is_polled && driver.answer_at(now.instant) <= now.instant {
                *is_polled = false;
                driver.fetch_default();
                let (offers, default) =
                    (driver.fetch_controls(|_, _| true, now.instant), driver.default_limits()?);
                let time_s = now.wall.as_micros().div_euclid(1_000_000);
                for (id, report) in self.client.take(offers, default, time_s, now.instant) {
                    driver.take_report(id, report, None, now.instant);
                }
            }
        }
        self.client.take_change(now.instant)
    }
}
