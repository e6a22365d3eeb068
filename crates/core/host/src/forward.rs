//! While the path to a neighbour may be cut, a link's datagrams also go through the shard's standbys.

use crate::{Host, Output, Tap};
use feederwide_controller::addressee;
use feederwide_failover::Forward;
use feederwide_model::{BusId, Instant, Train};

impl<T: Tap> Host<T> {
    /// Each standby gets a single copy, so that the leases on the same path are never crowded out.
    pub(crate) fn send_round(
        &self,
        place: usize,
        to: BusId,
        forward: Forward,
        now: Instant,
        out: &mut Vec<Output>,
    ) {
        let bus = &self.buses[place];
        if self.is_in_shard(to, bus.shard) {
            return;
        }
        for (host, datagram) in self.failover.forward(bus.config.home, forward, now) {
            out.push(Output::ToHost { host, train: Train::single(datagram.len()), datagram });
        }
    }

    /// Passes a datagram on only over a link that leads out of a shard which this host can run.
    pub(crate) fn onward(&self, Forward { host, datagram }: Forward) -> Option<Output> {
        let address = addressee(&datagram)?;
        let bus = &self.buses[self.place_of(address.from)?];
        let leads_out =
            bus.config.site.neighbours.contains(&address.to) && !self.is_in_shard(address.to, bus.shard);
        leads_out.then(|| Output::ToBus { address, host, train: Train::single(datagram.len()), datagram })
    }
}
