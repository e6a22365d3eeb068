//! Whether a device that answers is in service. One that has tripped still takes setpoints, and gives none of them.
//!
//! It is not left out, since it would then be proved at its fallback. It is told 0, which is true whether or not it comes back.

use feederwide_controller::ShownStates;
use feederwide_model::{Device, DeviceKind, Instant, Terminals};
use feederwide_supervisor::{Reading, Values};
use std::time::Duration;
use sunspec::EnumValue;
use sunspec::models::model101::St;
use sunspec::models::model701::{ConnSt, InvSt};

/// A device that measures more than this share of its rating is in service, whatever it says.
const IDLE_SHARE: f64 = 0.02;
/// One that rests, and is told more than this share, should be in service within this time.
const WAKING_SHARE: f64 = 2.0 * IDLE_SHARE;
const WAKING_TIME: Duration = Duration::from_secs(5);

/// Each point is absent unless the device implements it.
#[derive(Clone, Copy)]
pub(crate) struct State {
    /// `InvSt` of model 701.
    pub inverter: Option<u16>,
    /// Its `ConnSt`.
    pub connection: Option<u16>,
    /// `St` of models 101 to 103 or 111 to 113, which counts only without an `InvSt`.
    pub older: Option<u16>,
    /// `St` of model 701, which counts only without either.
    pub is_on: Option<u16>,
    /// `Conn` of model 123, in place of a `ConnSt`. It has the same values, but is an order, which no setpoint undoes.
    pub switch: Option<u16>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Mode {
    #[default]
    Working,
    /// An inverter that waits for the sun. A limit of 0 might keep it from waking, so only its reactive power is not counted on.
    Asleep,
    /// A battery, a load or a disconnected inverter that may rest like this until it is told more than 0. It is counted on unless it then fails to wake.
    Resting,
    /// It has a fault, or is off or disconnected.
    Out,
}

/// What a setpoint asks for.
#[derive(Clone, Copy, PartialEq)]
enum Side {
    Taking,
    Giving,
    Vars,
}

#[derive(Default)]
pub(crate) struct Service {
    mode: Mode,
    /// Zeros mean "off" and "disconnected". But some makes give them for any point that they lack, and would never be used.
    pub shown: ShownStates,
    /// Since when it has rested under a setpoint that should wake it, and which way that goes.
    roused: Option<(Instant, Side)>,
}

impl Service {
    /// Takes up what the same device has shown to former drivers.
    pub fn recall(&mut self, shown: ShownStates) {
        self.shown.inverter |= shown.inverter;
        self.shown.connection |= shown.connection;
    }

    pub fn note(&mut self, device: &Device, state: State, terminals: Option<Terminals>) {
        self.shown.inverter |= state.inverter > Some(0);
        self.shown.connection |= state.connection.or(state.switch) > Some(0);
        let may_be_disconnected = state.connection.map(ConnSt::from_repr) == Some(ConnSt::Disconnected);
        let is_switched_out = state.switch == Some(0) && self.shown.connection;
        let is_disconnected = is_switched_out || (may_be_disconnected && self.shown.connection);
        // That has no value for standby, so a device that is connected may show OFF only until it is told to wake.
        let plain = state.is_on.filter(|_| state.inverter.or(state.older).is_none() && !is_disconnected);
        let plain = plain.map(|is_on| if is_on == 0 { InvSt::Standby } else { InvSt::Running });
        let inverter = state.inverter.filter(|_| self.shown.inverter).map(InvSt::from_repr).or(plain);
        let older = state.older.filter(|_| inverter.is_none()).map(St::from_repr);
        let is_busy =
            terminals.is_some_and(|at| at.power.p.hypot(at.power.q) > IDLE_SHARE * device.s_max_mva);
        let is_solar = device.kind == DeviceKind::Solar;
        let is_waiting = matches!(inverter, Some(InvSt::Sleeping | InvSt::Starting | InvSt::Standby))
            || matches!(older, Some(St::Sleeping | St::Starting | St::Standby));
        let mode = match (inverter, older) {
            _ if is_busy => Mode::Working,
            (Some(InvSt::Fault), _) | (_, Some(St::Fault)) => Mode::Out,
            (_, Some(St::Standby)) if is_switched_out => Mode::Out,
            (_, Some(St::Sleeping)) if is_switched_out => Mode::Resting,
            (_, Some(St::Off)) if is_solar && !is_disconnected => Mode::Asleep,
            (Some(InvSt::Starting | InvSt::Standby), _) | (_, Some(St::Starting | St::Standby))
                if is_disconnected =>
            {
                Mode::Resting
            }
            _ if is_waiting && !is_solar => Mode::Resting,
            _ if is_waiting => Mode::Asleep,
            _ if is_disconnected => Mode::Out,
            (Some(InvSt::Off), _) if is_solar => Mode::Asleep,
            (Some(InvSt::Off), _) | (_, Some(St::Off)) => Mode::Out,
            (Some(_), _) if may_be_disconnected && !is_solar && terminals.is_some() => Mode::Resting,
            _ => Mode::Working,
        };
        self.mode = mode;
    }

    pub fn is_out(&self) -> bool {
        self.mode == Mode::Out
    }

    /// Narrows the limits that the device publishes to what is left of them.
    pub fn confine(&mut self, device: &Device, reading: &mut Reading, now: Instant) {
        let is_told = self.mode == Mode::Resting && reading.contents.is_in_force;
        let side = waking_side(device, reading.contents.values).filter(|_| is_told);
        self.roused = side.map(|side| self.roused.filter(|&(_, was)| was == side).unwrap_or((now, side)));
        let able = &mut reading.resolution.capability;
        let failed = self.roused.filter(|&(at, _)| at + WAKING_TIME <= now).map(|(_, side)| side);
        let is_out = self.mode == Mode::Out || failed.is_some();
        // Real power the other way stays: a full battery does not wake to charge, and the next session may need it to discharge.
        if is_out && failed != Some(Side::Giving) {
            able.p_min = 0.0;
        }
        if is_out && failed != Some(Side::Taking) {
            able.p_max = 0.0;
        }
        let is_asleep = device.kind == DeviceKind::Solar && self.mode != Mode::Working;
        if is_out || (is_asleep && device.q_per_p.is_none()) {
            (able.q_min, able.q_max) = (0.0, 0.0);
        }
    }
}

/// Which way a setpoint goes, if its proved point asks for enough to wake a device. Real power comes first.
fn waking_side(device: &Device, Values { p, curve }: Values) -> Option<Side> {
    let q = curve.map_or(0.0, |curve| curve.0[1].q);
    let enough = WAKING_SHARE * device.s_max_mva;
    let side = match p.abs() > enough.min(q.abs()) {
        true if p < 0.0 => Side::Taking,
        true => Side::Giving,
        false => Side::Vars,
    };
    (p.hypot(q) > enough).then_some(side)
}
