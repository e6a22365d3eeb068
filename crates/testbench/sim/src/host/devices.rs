//! The simulated devices of one bus. They belong to the bus, and carry on whatever becomes of its controller.
//!
//! Each setpoint comes with a revert timer. A device that is not written to again in time drops its setpoint, and
//! goes to its fallback. [`Driver`](super::driver::Driver) is the part of a controller's process that writes to them.

use feederwide_model::{Instant, Power, Session};
use feederwide_plant::Mode;
use std::time::Duration;

/// A setpoint and the session that committed it.
pub(crate) type Held = (Session, Power);

#[derive(Debug)]
pub(crate) struct Devices {
    units: Vec<Unit>,
    revert: Duration,
    /// What has happened since [`take_changes`](Self::take_changes), by position among the bus's devices.
    changes: Vec<(usize, Mode)>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Unit {
    /// The faults that keep it out of reach. They may overlap.
    faults: u32,
    /// Its setpoint, and when its timer runs out.
    held: Option<(Held, Instant)>,
}

/// One visit of a driver to a device. It restarts the timer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Request {
    /// Keep up whatever a former incarnation left in force.
    Adopt,
    /// Take this setpoint, or drop the present one.
    Write(Option<Held>),
}

/// A device did not answer.
#[derive(Debug)]
pub(crate) struct NoAnswer;

impl Devices {
    pub fn new(count: usize, revert: Duration) -> Self {
        Self { units: vec![Unit::default(); count], revert, changes: Vec::new() }
    }

    /// A fault that keeps a device out of reach begins or ends.
    pub fn cut_off(&mut self, device: usize, begins: bool) {
        let faults = &mut self.units[device].faults;
        *faults = if begins { *faults + 1 } else { *faults - 1 };
    }

    /// Returns what the device holds afterwards.
    pub fn serve(&mut self, now: Instant, device: usize, request: Request) -> Result<Option<Held>, NoAnswer> {
        self.run_timers(now);
        let Unit { faults: 0, held } = self.units[device] else { return Err(NoAnswer) };
        let before = held.map(|(held, _)| held);
        let after = if let Request::Write(setpoint) = request { setpoint } else { before };
        if after != before {
            let mode = after.map_or(Mode::Local, |(session, power)| Mode::Setpoint(session, power));
            self.changes.push((device, mode));
        }
        self.units[device].held = after.map(|held| (held, now + self.revert));
        Ok(after)
    }

    /// When the next timer runs out. Call [`take_changes`](Self::take_changes) then.
    pub fn next_expiry(&self) -> Option<Instant> {
        self.units.iter().filter_map(|unit| Some(unit.held?.1)).min()
    }

    /// Each change since the last call: to a setpoint, to local control by a release, or to the fallback by a timer.
    pub fn take_changes(&mut self, now: Instant) -> Vec<(usize, Mode)> {
        self.run_timers(now);
        std::mem::take(&mut self.changes)
    }

    fn run_timers(&mut self, now: Instant) {
        for (device, unit) in self.units.iter_mut().enumerate() {
            if unit.held.take_if(|(_, expiry)| *expiry <= now).is_some() {
                self.changes.push((device, Mode::Fallback));
            }
        }
    }
}
