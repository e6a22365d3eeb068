//! What hosts observe.

use crate::ChargeRow;
use feederwide_controller::Event;
use feederwide_model::{BusId, DeviceId, Envelope, HostId, Position, Session, Setpoint};

/// One observation by a host or by the plant.
#[derive(Clone, Debug, PartialEq)]
pub struct Entry {
    /// When, in seconds.
    pub time_s: f64,
    /// At which bus.
    pub bus: BusId,
    /// What.
    pub what: What,
}

/// What was observed.
#[derive(Clone, Debug, PartialEq)]
#[expect(clippy::large_enum_variant, reason = "most are the large one")]
pub enum What {
    /// The controller reported an event.
    Report(Event),
    /// The controller cast so many votes in this session beside those that are reported.
    Outvoted(Session, u32),
    /// The controller went down.
    Crash,
    /// The controller came back.
    Restart,
    /// The controller was frozen. It cannot report, so the record shows a crash with the reason `pause`.
    Pause,
    /// The controller carried on after a pause.
    Resume,
    /// With standbys: its host's lease ended, so the controller was stopped.
    LeaseEnded,
    /// With standbys: this host gained the lease, and started the controller.
    LeaseGained(HostId),
    /// One of the bus's batteries gave its state of charge for a forecast.
    Metered(ChargeRow),
    /// One of the bus's devices received a setpoint.
    Told {
        /// The session that it belongs to.
        session: Session,
        /// The device.
        device: DeviceId,
        /// The setpoint, as the device saw it.
        setpoint: Setpoint,
    },
    /// One of the bus's devices took an order to drop its setpoint.
    Released(DeviceId),
    /// One of the bus's devices dropped its setpoint by itself, because its revert timer ran out.
    FellBack(DeviceId),
    /// One of its connections has taken up these limits: a session's, or else those of its default control.
    Limited(DeviceId, Option<Session>, Envelope),
    /// One of the bus's steppers took a step for this session, and now stands here.
    Moved(DeviceId, Session, Position),
}
