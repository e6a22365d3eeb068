//! What passes between a host and the program that drives it.

use feederwide_controller::{Action, Address, Controller, Event, ForecastError, ForecastKind, Order, Slot};
use feederwide_model::timings::LEAST_PAUSE;
use feederwide_model::{BusId, DeviceId, Epoch, HostId, Instant, Port, Session, Site, Train, UnixTime};
use feederwide_supervisor::Request;
use std::sync::Arc;

/// The content of one slot of a disk.
pub type Record = Arc<[u8]>;

/// A reading of both of the machine's clocks.
#[derive(Clone, Copy, Debug)]
pub struct Now {
    /// The monotonic clock.
    pub instant: Instant,
    /// The wall clock, which may be wrong.
    pub wall: UnixTime,
}

impl Now {
    /// Whether the wall clock has leapt ahead of the monotonic one, as it does when a virtual machine has been paused.
    pub fn shows_pause_since(self, before: Self) -> bool {
        self.wall - before.wall > self.instant - before.instant + LEAST_PAUSE
    }
}

/// One request to the machine. Carry them out in the order given.
#[derive(Clone, Debug)]
pub enum Output {
    /// Send a train of identical datagrams over a link between two buses.
    ToBus {
        /// The link.
        address: Address,
        /// The neighbour's host; `None` for every host that may run it.
        host: Option<HostId>,
        /// The UDP payload.
        datagram: Vec<u8>,
        /// How it is repeated.
        train: Train,
    },
    /// Send a train of identical datagrams to another member of a group.
    ToHost {
        /// The member.
        host: HostId,
        /// The UDP payload.
        datagram: Vec<u8>,
        /// How it is repeated.
        train: Train,
    },
    /// Replace a record, atomically and after all earlier writes. A machine whose disk fails keeps trying.
    Write {
        /// Whose record.
        bus: BusId,
        /// Which of them.
        slot: Slot,
        /// Its new content.
        record: Record,
    },
    /// Ask something of a device, and hand back its answer. Every request must get one, if only a timeout.
    Request {
        /// To be handed back.
        asker: Asker,
        /// The device.
        device: DeviceId,
        /// What is asked.
        request: Request,
    },
    /// The request that a device has may go on writing for longer than it said, or for less.
    Extend {
        /// Who made it.
        asker: Asker,
        /// The device.
        device: DeviceId,
        /// Its new `until`.
        until: Instant,
    },
    /// A device has begun to have a problem, or is well again.
    DeviceProblem(DeviceId, Option<String>),
    /// A controller has given its devices this order. That needs no action.
    Ordered(BusId, Order),
    /// Put this in the record.
    Report(BusId, Event),
    /// The shard of this home has begun to run here, with this epoch.
    Started(HostId, Epoch),
    /// Its controllers have stopped.
    Stopped(HostId),
    /// So have its supervisors. Drop their requests.
    LeftDevices(HostId),
    /// So have those of the buses that have been switched out, which made requests until now.
    LeftUnsupplied,
    /// With the lease of a shard that has no buses left, it begins to release the devices of this one. That needs no action.
    LeasedUnsupplied(BusId),
}

/// The supervisor that a request comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Asker {
    /// Its bus.
    pub bus: BusId,
    /// The position of the device among that bus's own.
    pub position: usize,
    pub(crate) epoch: Epoch,
}

impl Asker {
    /// The epoch of one that releases a [former site](crate::FormerSite). No shard has it.
    pub(crate) const OF_FORMER_SITE: Epoch = Epoch(u64::MAX);

    /// Whether it is one of those.
    pub fn is_of_former_site(self) -> bool {
        self.epoch == Self::OF_FORMER_SITE
    }

    /// Nor has a shard any from this on. This one only reads [devices that were left](crate::left), and the others only cap devices.
    pub(crate) const OF_FIRST_CAPPING: Epoch = Epoch(1 << 63);

    /// Whether it is one of those. Its shard has not been [started](Output::Started), and another host may be driving
    /// the device. So a client that fetches its orders must not be served for it.
    pub fn only_caps(self) -> bool {
        (Self::OF_FIRST_CAPPING..Self::OF_FORMER_SITE).contains(&self.epoch)
    }
}

/// Why a datagram was not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// It is for no link of this host.
    Stray,
    /// It is for one, but in another version of the format.
    OtherVersion,
}

/// Lets a test bench look into each controller, and plant bugs around it. The daemon uses `()`, which does nothing.
#[expect(unused_variables)]
pub trait Tap {
    /// Boots a controller from its `saved` records, by calling `boot`.
    fn boot(
        &mut self,
        site: &Site,
        saved: Vec<(Slot, Vec<u8>)>,
        boot: impl FnOnce(Vec<(Slot, Vec<u8>)>) -> Controller,
    ) -> Controller {
        boot(saved)
    }

    /// A controller has been given a forecast, and may have refused it.
    fn given_forecast(
        &mut self,
        site: &Site,
        kind: ForecastKind,
        session: Session,
        refusal: Option<&ForecastError>,
    ) {
    }

    /// A controller has been given a datagram, or may have acted on one that was waiting.
    fn given_datagram(&mut self, site: &Site, controller: &Controller, port: Port) {}

    /// A controller has been polled.
    fn polled(&mut self, site: &Site, controller: &Controller, actions: &mut Vec<Action>) {}
}

impl Tap for () {}
