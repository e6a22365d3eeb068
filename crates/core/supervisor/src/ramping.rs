//! Where a device with a slow ramp may be, while it is on its way from one power to the next.
//!
//! A setpoint that has ended is no longer *held*, so no neighbour waits for that. But the power is still there, and a session
//! that leaves the device out must keep room for it.

use crate::ability::enclosing;
use feederwide_model::{Device, DeviceKind, DeviceTiming, Instant, Power};
use std::time::Duration;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Ramping {
    /// How long it may take to reach any power, if that is longer than the time that any device is given.
    time: Duration,
    /// The least and the most that it is told, with no power at all among them. Nothing if it is left to itself.
    told: Option<[Power; 2]>,
    /// The same for all that it has been told before, and by when it has left that behind.
    former: Option<([Power; 2], Instant)>,
}

impl Ramping {
    /// Of a device that a former supervisor may have told anything.
    pub fn new(device: &Device) -> Self {
        let (most_p, (least_q, most_q)) = (device.most_p(), device.q_range(0.0));
        let least_p = if device.kind == DeviceKind::Solar { 0.0 } else { -most_p };
        let most_p = if device.kind == DeviceKind::Flex { 0.0 } else { most_p };
        let told = Some([Power { p: least_p, q: least_q }, Power { p: most_p, q: most_q }]);
        Self { told, ..Self::default() }
    }

    pub fn set_time(&mut self, time: Duration) {
        self.time = if time > DeviceTiming::ANSWER_TIME { time } else { Duration::ZERO };
    }

    pub fn time(&self) -> Duration {
        self.time
    }

    /// From now on it heads for one of these `powers`, or for what it does by itself.
    pub fn note(&mut self, powers: impl IntoIterator<Item = Power>, now: Instant) {
        let mut powers = powers.into_iter().peekable();
        let told = powers.peek().is_some().then(|| hull([Power::default(); 2], powers));
        if let Some(ends) = std::mem::replace(&mut self.told, told).filter(|&ends| Some(ends) != told) {
            self.former = Some((hull(ends, self.left(now).into_iter().flatten()), now + self.time));
        }
    }

    /// The least and the most that it may inject, beyond what it does by itself. Nothing for a device that is quick.
    pub fn reach(&self, now: Instant) -> Option<[Power; 2]> {
        self.told.into_iter().chain(self.left(now)).reduce(hull).filter(|_| !self.time.is_zero())
    }

    fn left(&self, now: Instant) -> Option<[Power; 2]> {
        self.former.filter(|&(_, until)| now < until).map(|(ends, _)| ends)
    }
}

fn hull(ends: [Power; 2], powers: impl IntoIterator<Item = Power>) -> [Power; 2] {
    powers.into_iter().fold(ends, |ends, power| enclosing(ends, power, 0.0))
}
