//! The places where another program can plug its own parts into a node.
//!
//! The daemon plugs in nothing. The test bench plugs in emulated links, a driver for simulated devices, and a
//! logbook, so that none of those has to ship on a controller.

use crate::BundleError;
use crate::devices::Driver;
use feederwide_controller::{Address, Event, InnerLinks, WireVersions};
use feederwide_model::{BusId, HostId, Instant, Train};
use std::io;

/// The parts to plug in. The default is a node as it runs in the field.
#[derive(Default)]
pub struct Extensions {
    /// Takes the place of sending every datagram as its controller asked.
    pub scheduler: Option<Box<dyn Scheduler>>,
    /// Takes the place of the configured device driver.
    pub driver: Option<Box<dyn Driver>>,
    /// Is told all that the controllers report.
    pub observer: Option<Box<dyn Observer>>,
    /// The wire versions that it speaks. Only those at its start count.
    pub speaks: WireVersions,
    /// Likewise how its own controllers talk to each other. The scheduler gets only datagrams.
    pub inner_links: InnerLinks,
}

/// A train of copies of one datagram that is to be sent.
#[derive(Clone, Copy, Debug)]
pub struct Outgoing {
    /// The buses that it goes from and to, unless it concerns leases and goes from host to host.
    pub address: Option<Address>,
    /// With standbys, the host that it goes to, unless both buses are in the same shard.
    pub host: Option<HostId>,
    /// Whether both buses are in this process, so that the datagram needs no socket.
    pub is_internal: bool,
    /// Its size, and how it is to be repeated.
    pub train: Train,
}

/// Decides when the copies of a datagram leave the node, and which never do.
pub trait Scheduler: Send {
    /// Calls `send` with each time at which some copies are to leave, and with their number.
    fn schedule(&mut self, now: Instant, outgoing: Outgoing, send: &mut dyn FnMut(Instant, u16));

    /// When a datagram about leases, which has just come from the host `from`, is to be taken in.
    fn arrival(&mut self, now: Instant, _from: HostId, _payload_bytes: usize) -> Instant {
        now
    }

    /// Reads its files again, after a SIGHUP. If that fails, it must change nothing.
    fn reload(&mut self) -> Result<(), BundleError> {
        Ok(())
    }
}

/// Keeps a record of what the controllers report.
pub trait Observer: Send {
    /// The node has its socket and its store, and can take a SIGHUP. Nothing has been reported yet.
    fn started(&mut self) -> io::Result<()>;

    /// A controller has reported an event.
    fn report(&mut self, bus: BusId, event: Event);

    /// With standbys: the node has gained the lease of these buses, or lost it.
    fn lease_changed(&mut self, buses: &[BusId], is_held: bool);

    /// Is called before any datagram or order that follows from the events so far leaves the process, with how the
    /// `store` has fared.
    fn flush(&mut self, store: crate::StoreCounters);
}
