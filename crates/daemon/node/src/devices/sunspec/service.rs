//! Whether a device that answers is in service. One that has tripped still takes setpoints, and gives none of them.
//!
//! It is not left out, since it would then be proved at its fallback. It is told 0, which is true whether or not it comes back.

use feederwide_model::{Capability, Device, DeviceKind, Terminals};
use sunspec::EnumValue;
use sunspec::models::model101::St;
use sunspec::models::model701::{ConnSt, InvSt};

/// A device that measures more than this share of its rating is in service, whatever it says.
const IDLE_SHARE: f64 = 0.02;

/// Each point is absent unless the device implements it.
#[derive(Clone, Copy)]
pub(super) struct State {
    /// `InvSt` of model 701.
    pub inverter: Option<u16>,
    /// Its `ConnSt`.
    pub connection: Option<u16>,
    /// `St` of models 101 to 103.
    pub older: Option<u16>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Mode {
    #[default]
    Working,
    /// An inverter that waits for the sun. A limit of 0 might keep it from waking, so only its reactive power is not counted on.
    Asleep,
    /// It has a fault, or is disconnected.
    Out,
}

#[derive(Default)]
pub(super) struct Service {
    mode: Mode,
    /// Zeros mean "off" and "disconnected". But some makes give them for points that they lack, and would never be used.
    has_shown_state: bool,
}

impl Service {
    pub fn note(&mut self, device: &Device, state: State, terminals: Option<Terminals>) {
        self.has_shown_state |= state.inverter > Some(0) || state.connection > Some(0);
        let is_disconnected =
            self.has_shown_state && state.connection.map(ConnSt::from_repr) == Some(ConnSt::Disconnected);
        let is_busy =
            terminals.is_some_and(|at| at.power.p.hypot(at.power.q) > IDLE_SHARE * device.s_max_mva);
        let asleep = if device.kind == DeviceKind::Solar { Mode::Asleep } else { Mode::Working };
        let mode = match (state.inverter.map(InvSt::from_repr), state.older.map(St::from_repr)) {
            _ if is_busy => Mode::Working,
            (Some(InvSt::Fault), _) | (_, Some(St::Fault)) => Mode::Out,
            (_, Some(St::Off | St::Sleeping)) => asleep,
            _ if !is_disconnected => Mode::Working,
            // A battery that is told 0 may rest like this until it is told more.
            (Some(InvSt::Sleeping | InvSt::Starting | InvSt::Standby), _) => asleep,
            _ => Mode::Out,
        };
        if std::mem::replace(&mut self.mode, mode) != mode && mode == Mode::Out {
            tracing::warn!(
                device = device.id.0,
                "a device has a fault or is disconnected, and is told 0 until it is back"
            );
        }
    }

    /// What is left of the limits that the device publishes.
    pub fn confine(&self, device: &Device, able: Capability) -> Capability {
        match self.mode {
            Mode::Out => Capability { p_min: 0.0, p_max: 0.0, q_min: 0.0, q_max: 0.0, ..able },
            Mode::Asleep if device.q_per_p.is_none() => Capability { q_min: 0.0, q_max: 0.0, ..able },
            _ => able,
        }
    }
}
