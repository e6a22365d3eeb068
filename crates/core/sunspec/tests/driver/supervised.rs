//! A supervisor and the driver together.

use crate::*;
use feederwide_controller::{Order, Ticket};
use feederwide_model::DeviceTiming;
use feederwide_supervisor::{DeviceStatus, Output, Restraint, Supervisor, Terms};

pub const TICK: Duration = Duration::from_millis(50);
const LEASE: Duration = Duration::from_secs(5);

pub struct Bench {
    pub rig: Rig,
    pub unit: Visits,
    pub supervisor: Supervisor,
    /// When the lease ends, and what the host may do from then on.
    pub lease: (Instant, Terms),
    /// All that the supervisor has put out.
    pub outputs: Vec<Output>,
}

impl Bench {
    pub fn starting_at(rig: &Rig, device: Device) -> Self {
        let supervisor = Supervisor::new(&[device], &[], DeviceTiming::default(), rig.now().instant);
        Self {
            rig: rig.clone(),
            unit: rig.unit(device),
            supervisor,
            lease: (Instant::NEVER, Terms::RENEW_ONLY),
            outputs: Vec::new(),
        }
    }

    fn terms(&self, now: Instant) -> Terms {
        let (end, afterwards) = self.lease;
        if now >= end {
            return afterwards;
        }
        let former_until = Some(Instant::default());
        Terms { change_until: end.min(now + 2 * LEASE), confirmed_at: now, former_until, ..Terms::RENEW_ONLY }
    }

    pub fn run(&mut self, seconds: f64) {
        let end = self.rig.now().instant + Duration::from_secs_f64(seconds);
        while self.rig.now().instant < end {
            let (now, mut outputs) = (self.rig.now().instant, Vec::new());
            self.supervisor.poll(now, self.terms(now), &mut outputs);
            self.outputs.extend(outputs.iter().cloned());
            match outputs.into_iter().find(|output| matches!(output, Output::Request(..))) {
                Some(Output::Request(_, request)) => self.supervisor.on_answer(0, self.unit.answer(request)),
                _ => self.rig.wait(TICK),
            }
        }
    }

    pub fn apply(&mut self, setpoint: impl Into<Setpoint>) {
        let (session, setpoints) = (Session(1), vec![Some(setpoint.into())]);
        self.supervisor.command(Ticket(0), &Order::Apply { session, setpoints, positions: Vec::new() }, &[]);
        self.run(1.0);
    }

    pub fn restrain(&mut self, restraint: Option<Restraint>) {
        self.unit.unit.restraint = restraint;
        self.supervisor.restrain(0, restraint, self.rig.now().instant);
        self.run(2.0);
    }

    pub fn status(&self) -> DeviceStatus {
        self.supervisor.statuses(self.rig.now().instant).remove(0)
    }
}
