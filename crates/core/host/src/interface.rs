//! What passes between a host and the program that drives it.

use feederwide_controller::{Action, Address, Controller, Event, Order, Slot, Ticket};
use feederwide_model::{BusId, Epoch, HostId, Instant, Port, Session, Site, Train, UnixTime};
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

/// Which of the two kinds a forecast is.
#[derive(Clone, Copy, Debug)]
pub enum ForecastKind {
    /// It starts its session, and was issued at this time.
    Real(UnixTime),
    /// It stands in if the real one does not come.
    Provisional,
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
    /// Give a bus's devices an order.
    Command {
        /// The bus.
        bus: BusId,
        /// To be handed back once all have taken it.
        ticket: (Epoch, Ticket),
        /// The order.
        order: Order,
        /// With a release, the positions of devices that are known to hold no older setpoint.
        already_released: Vec<usize>,
    },
    /// Contact a bus's devices now, and tell the condition of each.
    ProbeDevices(BusId),
    /// What may be done to a bus's devices from now on.
    Terms(BusId, Terms),
    /// Put this in the record.
    Report(BusId, Event),
    /// The shard of this home has begun to run here, with this epoch.
    Started(HostId, Epoch),
    /// It has stopped.
    Stopped(HostId),
}

/// What a lease allows. All times are on the host's monotonic clock.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Terms {
    /// Until when a driver may change what a device does.
    pub change_until: Instant,
    /// Until when it may restart the revert timer of a device that it has just found to hold its setpoint.
    pub renew_until: Instant,
    /// No later incarnation had written anything by this time.
    pub confirmed_at: Instant,
    /// When the leases of all former incarnations will have ended, once that is known.
    pub former_until: Option<Instant>,
}

impl Terms {
    /// For devices that need no lease.
    pub const UNLIMITED: Self =
        Self { change_until: NEVER, renew_until: NEVER, confirmed_at: NEVER, former_until: Some(PAST) };

    /// For controllers that have not caught up yet. They keep up the setpoints in force, and change nothing.
    pub const RENEW_ONLY: Self =
        Self { change_until: PAST, renew_until: NEVER, confirmed_at: PAST, former_until: None };

    /// For controllers that have stopped.
    pub const ENDED: Self = Self { renew_until: PAST, ..Self::RENEW_ONLY };

    /// Whether renewals go on without a lease. Those of a former incarnation then do too.
    pub fn renews_for_ever(self) -> bool {
        self.renew_until == NEVER
    }
}

const PAST: Instant = Instant::from_micros(0);
pub(crate) const NEVER: Instant = Instant::from_micros(u64::MAX);

/// Why a datagram was not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// It is for no link of this host.
    Stray,
    /// It is for one, but in another version of the format.
    OtherVersion,
}

/// A snapshot of a host, apart from its buses.
#[derive(Clone, Debug)]
pub struct Status {
    /// Whether each shard that it can run is running somewhere, and no former holder of one that runs here can still be
    /// writing to its devices.
    pub is_ready: bool,
    /// The highest epoch of its controllers.
    pub epoch: Epoch,
    /// Whether a second copy of the host has run beside this one.
    pub has_seen_second_copy: bool,
    /// Whether its writes become durable in good time.
    pub has_working_disk: bool,
    /// For each bus whose controller is not running, the sessions of its newest real and provisional forecasts.
    pub held_sessions: Vec<(Session, Session)>,
    /// With standbys, who runs the shards of its groups.
    pub failover: Option<feederwide_failover::Status>,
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

    /// A controller is about to be given a forecast.
    fn giving_forecast(&mut self, site: &Site, session: Session, kind: ForecastKind) {}

    /// A controller has been given a datagram.
    fn given_datagram(&mut self, site: &Site, controller: &Controller, port: Port) {}

    /// A controller has been polled.
    fn polled(&mut self, site: &Site, controller: &Controller, actions: &mut Vec<Action>) {}
}

impl Tap for () {}
