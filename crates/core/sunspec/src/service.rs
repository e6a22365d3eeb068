//! Whether a device says that it is in service. One that has tripped still takes setpoints, and gives none of them.

use feederwide_model::DeviceKind;
use feederwide_supervisor::Service;
use sunspec::EnumValue;
use sunspec::models::model101::St;
use sunspec::models::model701::InvSt;

/// Each point is absent unless the device implements it.
#[derive(Clone, Copy)]
pub(crate) struct State {
    /// `InvSt` of model 701.
    pub inverter: Option<u16>,
    /// Its `ConnSt`, or without model 701, `Conn` of model 123. Both are 0 while it is disconnected.
    pub connection: Option<u16>,
    /// Whether that is `Conn`, which is an order that no setpoint undoes.
    pub is_switch: bool,
    /// `St` of models 101 to 103 or 111 to 113, which counts only without an `InvSt`.
    pub older: Option<u16>,
    /// `St` of model 701, which counts only without either. It has no value for standby.
    pub is_on: Option<u16>,
}

/// Zeros mean "off" and "disconnected", but some makes give them for any point that they lack. These are the points
/// that a device has shown to have, by another value.
#[derive(Default)]
pub(crate) struct KnownPoints {
    inverter: bool,
    connection: bool,
}

enum Activity {
    Fault,
    Off,
    /// It sleeps, starts or stands by.
    Waiting,
    Running,
    Unclear,
}

impl State {
    pub fn service(self, kind: DeviceKind, known: &mut KnownPoints) -> Service {
        known.inverter |= self.inverter > Some(0);
        known.connection |= self.connection > Some(0);
        let is_disconnected = self.connection == Some(0) && known.connection;
        let is_solar = kind == DeviceKind::Solar;
        // Some inverters open the switch themselves for the night.
        let is_night = is_solar && self.older.map(St::from_repr) == Some(St::Sleeping);
        match self.activity(known) {
            Activity::Fault => Service::Out,
            Activity::Waiting if is_disconnected && self.is_switch && !is_night => Service::Out,
            Activity::Waiting if is_solar => Service::Asleep,
            Activity::Waiting => Service::Running,
            _ if is_disconnected => Service::Out,
            Activity::Off if is_solar => Service::Asleep,
            Activity::Off => Service::Out,
            Activity::Unclear => Service::Unclear,
            Activity::Running if self.connection == Some(0) => Service::Unclear,
            Activity::Running => Service::Running,
        }
    }

    fn activity(self, known: &KnownPoints) -> Activity {
        let inverter = self.inverter.filter(|_| known.inverter).map(InvSt::from_repr);
        match (inverter, self.older.filter(|&older| older > 0).map(St::from_repr)) {
            (Some(InvSt::Fault), _) | (None, Some(St::Fault)) => Activity::Fault,
            (Some(InvSt::Off), _) | (None, Some(St::Off)) => Activity::Off,
            (Some(InvSt::Sleeping | InvSt::Starting | InvSt::Standby), _)
            | (None, Some(St::Sleeping | St::Starting | St::Standby)) => Activity::Waiting,
            (None, None) if self.inverter == Some(0) => Activity::Unclear,
            (None, None) if self.is_on == Some(0) && !(self.connection == Some(0) && known.connection) => {
                Activity::Waiting
            }
            _ => Activity::Running,
        }
    }
}
