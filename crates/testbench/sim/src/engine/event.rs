//! Things that are due to happen at a machine, and the one order in which they do.

use crate::machine::{Exchange, FormerCopy, Link, Question, Reply};
use feederwide_controller::ForecastRecord;
use feederwide_host::{Asker, Config, StandingOrder};
use feederwide_model::{BusId, DeviceId, HostId, Instant, Measurement};
use std::cmp::Ordering;

/// One input to one machine. Machines are the *actors* of the engine, and are known by their numbers.
pub(crate) struct Event {
    pub at: Instant,
    /// The actor it is for.
    pub actor: u32,
    /// The actor that caused it, and a number that rises with each event that this one causes. Together they break ties
    /// in a way that does not depend on threads or regions.
    pub cause: (u32, u64),
    pub input: Input,
}

pub(crate) enum Input {
    /// It arrives over this link.
    Datagram { link: Link, bytes: Vec<u8> },
    /// So many copies of that reach the queue of the machine's modem.
    Downlink { link: Link, bytes: Vec<u8>, copies: u16 },
    /// For this bus.
    Forecast(BusId, Box<ForecastRecord>),
    /// A reading of that bus's meter.
    Measurement(BusId, Box<Measurement>),
    /// The operator gives or lifts an order, or may offer the last one again.
    Operator(Option<Box<(usize, StandingOrder)>>),
    /// A timer of the host may be due.
    Wake,
    /// The revert timer of a device may have run out, at the bus with this place.
    Revert(usize),
    /// The disk has finished a sync that was begun after so many deaths of the process.
    Synced { deaths: u32 },
    /// This bundle is installed, and a running host is told to reload.
    Install(Box<Config>),
    /// This spare machine carries on the process of a host that has been replaced, or switches that off.
    FormerCopy(Option<Box<FormerCopy>>),
    /// The cut around this incarnation, which is a former copy, ends.
    Reconnect { incarnation: u32 },
    /// The bundle has changed.
    Reload,
    /// A supervisor in this incarnation of that machine's process asks something of a device.
    Request { from: HostId, incarnation: u32, call: Box<(Asker, DeviceId, Question)> },
    /// The answer, or the driver's timeout.
    Answer { incarnation: u32, reply: Box<(Asker, Reply)> },
    /// Between the client of this device and a host.
    Polling(DeviceId, Box<Exchange>),
    /// A reading ends that a machine in a rig is slow to take.
    SlowReading { incarnation: u32, call: Box<(Asker, DeviceId)> },
    /// A fault of the device at this position begins or ends.
    CutOff { bus: BusId, position: usize, begins: bool },
    /// One of the machine's scheduled faults begins.
    FaultBegins(usize),
    /// One of the machine's scheduled faults ends.
    FaultEnds(usize),
}

/// The earliest event is the greatest, so that it is on top of a heap.
impl Ord for Event {
    fn cmp(&self, other: &Self) -> Ordering {
        (other.at, other.actor, other.cause).cmp(&(self.at, self.actor, self.cause))
    }
}

impl PartialOrd for Event {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Event {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Event {}
