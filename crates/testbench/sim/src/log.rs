//! What the hosts tell the outside world.

use crate::machine::IterateDigest;
use feederwide_controller::{Event, ForecastError, Order};
use feederwide_faults::ScheduledFault;
use feederwide_grid::Network;
use feederwide_model::{DeviceId, Epoch, HostId, Instant, Port, Position, Session};
use feederwide_plant::Mode;
use feederwide_record::{ChargeRow, Recorder, Sink, What};
use std::io;
use std::time::Duration;

/// One thing that happened at one bus.
#[derive(Debug)]
pub(crate) struct Entry {
    pub at: Instant,
    /// The bus's index in the case.
    pub bus: usize,
    /// The machine at which it happened, unless that was at a device.
    pub host: Option<HostId>,
    pub what: HostEvent,
}

#[derive(Debug)]
pub(crate) enum HostEvent {
    /// The controller reported this.
    Report(Box<Event>),
    /// It did not take the forecast of this session.
    Refused(Session, ForecastError),
    /// The driver was given this order.
    Told(Order),
    /// The device with this index in the case changed its mode.
    Device(usize, Mode),
    /// It is held to this real power in place of its setpoint's, or no longer.
    Shed(usize, Option<f64>),
    /// It is a connection, and has taken up these limits: a session's, or else those of its default control.
    Limited(usize, Option<Session>, feederwide_model::Envelope),
    /// It has stopped answering this machine, or has begun to again.
    Silence(DeviceId, bool),
    /// Under an order: its registers hold its real power at or under this, or leave it free.
    Bound(usize, Option<f64>),
    /// A host that has confirmed the order with this place wrote this to a device.
    WroteUnderOrder(usize, DeviceId, Box<feederwide_supervisor::Change>),
    /// A stepper took a step for this session, and now stands here.
    Moved(DeviceId, Session, Position),
    /// A battery gave its state of charge for a forecast.
    Metered(ChargeRow),
    /// The solver ran at this time scale, for the first time in this session.
    SpedUp(Session, u32),
    /// The controller's clock stands still for this long.
    ClockStopped(Duration),
    /// It jumps forward by this much.
    ClockLeapt(Duration),
    /// This fault, which had waited for an event, begins.
    Triggered(Box<ScheduledFault>),
    Down(Outage),
    Up(Outage),
    /// This machine started the controller, having gained the lease of its shard.
    LeaseGained {
        shard: HostId,
        host: HostId,
        epoch: Epoch,
    },
    /// A new process has taken the place of the one that ran the controller, which carries on in this other machine.
    Replaced(HostId),
    Observation(Observation),
}

/// What a host saw inside its controller.
#[derive(Debug)]
pub(crate) enum Observation {
    Booted {
        /// Those of its neighbours in the case that its bundle names.
        ports: Vec<Port>,
        resumed: bool,
    },
    Said(Port, IterateDigest),
    Heard(Port, IterateDigest),
    /// It did this, against the fourth promise.
    Wrong(Session, String),
}

/// Why a controller is not running.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outage {
    Kill,
    Pause,
    /// Its machine's lease has ended, a neighbour follows a higher epoch, or a reload has changed its bus.
    Lease,
}

impl Entry {
    /// Passes it on to the record, if it belongs there.
    pub fn record(self, network: &Network, recorder: &mut Recorder<impl Sink>) -> io::Result<()> {
        let what = match self.what {
            HostEvent::Report(event) => What::Report(*event),
            HostEvent::Device(device, mode) => mode.observed_at(network.devices()[device].1.id),
            HostEvent::Moved(stepper, session, position) => What::Moved(stepper, session, position),
            HostEvent::Limited(device, session, limits) => {
                What::Limited(network.devices()[device].1.id, session, limits)
            }
            HostEvent::Metered(row) => What::Metered(row),
            HostEvent::Down(Outage::Kill) => What::Crash,
            HostEvent::Down(Outage::Lease) => What::LeaseEnded,
            HostEvent::LeaseGained { host, .. } => What::LeaseGained(host),
            HostEvent::Up(Outage::Kill | Outage::Lease) => What::Restart,
            HostEvent::Down(Outage::Pause) => What::Pause,
            HostEvent::Up(Outage::Pause) => What::Resume,
            HostEvent::Told(_)
            | HostEvent::Replaced(_)
            | HostEvent::Shed(..)
            | HostEvent::Silence(..)
            | HostEvent::Bound(..)
            | HostEvent::WroteUnderOrder(..)
            | HostEvent::Refused(..)
            | HostEvent::ClockStopped(_)
            | HostEvent::ClockLeapt(_)
            | HostEvent::Triggered(_)
            | HostEvent::SpedUp(..)
            | HostEvent::Observation(_) => return Ok(()),
        };
        let (time_s, bus) = (self.at.as_secs_f64(), network.sites()[self.bus].bus);
        recorder.push(feederwide_record::Entry { time_s, bus, what })
    }
}
