//! The registers of one simulated device, as its supervisor sees them. They carry on whatever becomes of its controller.
//!
//! A device with a revert timer that is not written to again in time goes to its fallback.

use crate::Mode;
use feederwide_model::{Bridge, Device, Instant, Position, Resolution, Session, Setpoint, Terminals};
use feederwide_supervisor::{
    Answer, Cause, Change, Claim, Contents, Failure, Reading, Request, Values, Writes,
};
use std::time::Duration;

/// The registers of one simulated device.
#[derive(Clone, Debug, Default)]
pub struct Registers {
    resolution: Resolution,
    /// It has been set up with its case's cap.
    pub cap_mw: Option<f64>,
    /// What the default control of its client holds it to, if it has one.
    pub default_mw: Option<f64>,
    holder: Claim,
    /// The last setpoint that was written, and the session that committed it. Parking has 0.
    written: (Session, Setpoint),
    /// The real power that was written in place of the setpoint's.
    shed_mw: Option<f64>,
    /// What it measures.
    pub terminals: Option<Terminals>,
    /// While the setpoint is in force, when its timer runs out.
    expiry: Option<Instant>,
    /// What is in force in place of the setpoint, under the same timer.
    bridge: Option<Bridge>,
    /// The faults that keep it out of reach. They may overlap.
    faults: u32,
    changes: Vec<Mode>,
    /// Where it began, if it is a stepper.
    pub start: Position,
    moved: Position,
    steps: Vec<(Session, Position)>,
}

impl Registers {
    /// A device under local control, whose registers have these steps.
    pub fn new(device: &Device, mut resolution: Resolution) -> Self {
        resolution.q.take_if(|_| device.q_per_p.is_some());
        Self { resolution, cap_mw: device.fallback_mw.or(Some(device.s_max_mva)), ..Self::default() }
    }

    /// A stepper in this position.
    pub fn at(position: Position) -> Self {
        Self { start: position, ..Self::default() }
    }

    /// A fault that keeps it out of reach begins or ends.
    pub fn cut_off(&mut self, begins: bool) {
        self.faults = if begins { self.faults + 1 } else { self.faults - 1 };
    }

    /// Carries out a request that was sent in time, unless the device is out of reach.
    pub fn serve(&mut self, now: Instant, request: Request) -> Option<Answer> {
        self.run_timer(now);
        match request {
            _ if self.faults > 0 => return None,
            Request::Read | Request::Limit { .. } => {}
            Request::Write { holder, .. } if holder != self.holder => {
                return Some(Err(Failure { cause: Cause::Outdated, writes: Writes::None }));
            }
            Request::Write { change, .. } => self.write(now, change),
            // Like a real one, it takes only the direction.
            Request::Step { session, from, to, .. } => {
                self.moved += to - from;
                self.steps.push((session, self.start + self.moved));
            }
        }
        let values = Values::of(self.written.1, self.shed_mw, self.resolution);
        let (is_in_force, position) = (self.expiry.is_some(), self.start + self.moved);
        let contents = Contents {
            holder: self.holder,
            lasts: self.lasts(),
            values,
            is_in_force,
            is_whole: is_in_force && self.bridge.is_none(),
            position,
        };
        let Self { resolution, cap_mw, terminals, bridge, .. } = *self;
        Some(Ok(Reading { contents, bridge, resolution, cap_mw, terminals, ..Reading::default() }))
    }

    /// The real power that is in force in place of the setpoint's, if any.
    pub fn shed_mw(&self) -> Option<f64> {
        self.expiry.and(self.shed_mw).filter(|_| self.bridge.is_none())
    }

    /// The real power that a setpoint in force, or else a default control, holds it at or under.
    pub fn bound_mw(&self) -> Option<f64> {
        let has_setpoint = matches!(self.mode(), Mode::Setpoint(..));
        has_setpoint.then(|| self.shed_mw.unwrap_or(self.written.1.told_p())).or(self.default_mw)
    }

    /// When the timer runs out. Call [`take_changes`](Self::take_changes) then.
    pub fn expiry(&self) -> Option<Instant> {
        self.expiry.filter(|&expiry| expiry < Instant::NEVER)
    }

    /// Each change since the last call: to a setpoint, to local control by a release, or to the fallback by the timer.
    pub fn take_changes(&mut self, now: Instant) -> Vec<Mode> {
        self.run_timer(now);
        std::mem::take(&mut self.changes)
    }

    /// Each step since the last call: the session that it was for, and where it ended.
    pub fn take_steps(&mut self) -> Vec<(Session, Position)> {
        std::mem::take(&mut self.steps)
    }

    fn write(&mut self, now: Instant, change: Change) {
        let (before, restarted) =
            (self.mode(), Some(self.lasts().map_or(Instant::NEVER, |lasts| now + lasts)));
        match change {
            Change::Claim(holder) => self.holder = holder,
            Change::Hold(session, setpoint, shed_mw) => {
                self.bridge = None;
                (self.written, self.shed_mw, self.expiry) = ((session, setpoint), shed_mw, restarted)
            }
            // It is one register, which knows nothing of the setpoint that the writer takes to be in force.
            Change::Adjust(p) => self.shed_mw = Some(p).filter(|&p| p != self.written.1.told_p()),
            Change::Park(power) => return self.write(now, Change::Hold(Session(0), power.into(), None)),
            Change::Renew => (self.bridge, self.expiry) = (None, restarted),
            Change::Release => (self.bridge, self.expiry) = (None, None),
            Change::Bridge(bridge) => {
                (self.bridge, self.expiry) = (Some(bridge), restarted.min(Some(now + Bridge::LONGEST_TIMER)))
            }
            Change::Rehearse(setpoint) if self.expiry.is_none() => {
                (self.written.1, self.shed_mw) = (setpoint, None)
            }
            Change::Fallback | Change::Rehearse(_) => {}
        }
        self.changes.extend(Some(self.mode()).filter(|&after| after != before));
    }

    /// Like a SunSpec device, it keeps the claim as the length of its timer.
    fn lasts(&self) -> Option<Duration> {
        (self.holder.0 > 0).then(|| Duration::from_secs(self.holder.0.into()))
    }

    fn mode(&self) -> Mode {
        self.expiry.map_or(Mode::Local, |_| {
            self.bridge.map_or(Mode::Setpoint(self.written.0, self.written.1), Mode::Bridge)
        })
    }

    fn run_timer(&mut self, now: Instant) {
        if self.expiry.take_if(|expiry| *expiry <= now).is_some() {
            self.changes.push(self.bridge.take().map_or(Mode::Fallback, |_| Mode::Local));
        }
    }
}
