//! While the path to a neighbour may be cut or congested, a link's datagrams also go through the shard's standbys, or else its witnesses.

use crate::{Host, Output, Tap};
use feederwide_controller::addressee;
use feederwide_failover::Forward;
use feederwide_model::{BusId, HostId, Instant, Train};

impl<T: Tap> Host<T> {
    /// Each standby gets a single copy, so that the leases on the same path are never crowded out.
    pub(crate) fn send_round(
        &mut self,
        place: usize,
        host: Option<HostId>,
        datagram: &[u8],
        now: Instant,
        out: &mut Vec<Output>,
    ) {
        let bus = &self.buses[place];
        let forward = Forward { host, datagram: datagram.into() };
        for (host, datagram) in self.failover.forward(bus.config.home, forward, now) {
            let train = Train::single(datagram.len());
            self.queue.uplink.on_sent(train.wire_bytes(), false, now);
            out.push(Output::ToHost { host, train, datagram });
        }
    }

    /// Passes a datagram on only over a link that leads out of a shard which this host can run, or else into one.
    pub(crate) fn onward(&self, Forward { host, datagram }: Forward) -> Option<Output> {
        let (address, train) = (addressee(&datagram)?, Train::single(datagram.len()));
        let end = |own: BusId, other: BusId| {
            let bus = &self.buses[self.place_of(own)?];
            (bus.config.site.neighbours.contains(&other) && !self.is_in_shard(other, bus.shard))
                .then_some(bus)
        };
        if end(address.from, address.to).is_some() {
            return Some(Output::ToBus { address, host, train, datagram });
        }
        let home = end(address.to, address.from)?.config.home;
        let host = host.unwrap_or(home);
        self.failover.has_peer(host).then_some(Output::ToHost { host, train, datagram })
    }
}
