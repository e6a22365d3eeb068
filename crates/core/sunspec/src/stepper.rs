//! Regulators and capacitors. SunSpec has no model for them, so the bundle names their registers.

use crate::writer::write;
use crate::{Call, CallError, Fault, Line, Permission, Table};
use feederwide_host::Now;
use feederwide_model::{DeviceTiming, Instant};
use feederwide_supervisor::{Contents, Reading, Request, Writes};
use serde::{Deserialize, Serialize};

/// One Modbus bit or register, and a value of it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Point {
    /// Which table it is in.
    pub table: Table,
    /// Its address there, from 0.
    pub address: u16,
    /// A bit has 0 or 1.
    pub value: i16,
}

/// The registers of one regulator or capacitor.
#[derive(Clone, Copy)]
pub struct StepperPoints {
    /// Has its value in position 0, and one more for each step up.
    pub position: Point,
    /// Has its value while the control takes remote orders.
    pub remote: Point,
    /// Given its value, it makes one step up.
    pub raise: Point,
    /// Likewise down.
    pub lower: Point,
}

impl Point {
    /// By how much it is above its value.
    async fn excess(self, name: &'static str, line: &dyn Line) -> Result<i16, Fault> {
        let words = line.call(Call::Read { table: self.table, address: self.address, count: 1 }).await;
        let word = words.and_then(|words| words.first().copied().ok_or_else(CallError::misfit));
        Ok(word.map_err(Fault::reading(name))?.cast_signed().wrapping_sub(self.value))
    }

    fn command(self) -> Call {
        match self.table {
            Table::Coil => Call::WriteCoil { address: self.address, is_on: self.value != 0 },
            _ => Call::WriteOne { address: self.address, word: self.value.cast_unsigned() },
        }
    }
}

impl StepperPoints {
    /// Where it stands, and under whose control.
    pub async fn read(&self, line: &dyn Line) -> Result<Reading, Fault> {
        let is_local = self.remote.excess("remote", line).await? != 0;
        let contents =
            Contents { position: self.position.excess("position", line).await?, ..Contents::default() };
        Ok(Reading { contents, is_local, ..Reading::default() })
    }

    /// Carries out a request of the visit that began at `visited_at`. A step waits for the lease to be confirmed after
    /// `unpaused_since`, and stays in doubt among the `writes` unless it is refused.
    pub async fn carry_out(
        &self,
        line: &dyn Line,
        request: Request,
        permission: &Permission,
        visited_at: Now,
        unpaused_since: Instant,
        writes: &mut Writes,
    ) -> Result<Reading, Fault> {
        let Request::Step { from, to, until, .. } = request else { return self.read(line).await };
        while !permission.await_confirmation(line, unpaused_since, until).await.ok_or(Fault::Outdated)? {
            self.read(line).await?;
        }
        let asked = line.now().instant;
        let found = self.read(line).await?;
        // Nothing may be waited for from here to the write.
        let fuse = line.light_fuse()?;
        let (now, until) = (line.now(), permission.or(until).min(asked + 2 * DeviceTiming::ANSWER_TIME));
        let is_in_time = now.instant < until && !now.shows_pause_since(visited_at);
        if found.is_local || found.contents.position != from || !is_in_time {
            return Err(Fault::Outdated);
        }
        let (name, point) = if to > from { ("raise", self.raise) } else { ("lower", self.lower) };
        write(line, name, point.command(), writes).await?;
        drop(fuse);
        // A failure would pass for a refusal. The next reading shows what has become of the step.
        Ok(self.read(line).await.unwrap_or(found))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Pending;
    use feederwide_model::Session;
    use std::sync::atomic::{AtomicBool, Ordering};
    use std::task::{Context, Poll, Waker};

    /// A control that answers nothing once it has accepted a step.
    #[derive(Default)]
    struct Fainting(AtomicBool);

    impl Line for Fainting {
        fn now(&self) -> Now {
            Now { instant: Default::default(), wall: Default::default() }
        }

        fn sleep(&self, _: std::time::Duration) -> Pending<'_, ()> {
            Box::pin(std::future::pending())
        }

        fn call(&self, call: Call) -> Pending<'_, Result<Vec<u16>, CallError>> {
            let has_stepped = self.0.fetch_or(!matches!(call, Call::Read { .. }), Ordering::Relaxed);
            Box::pin(async move { if has_stepped { Err(CallError::misfit()) } else { Ok(vec![0]) } })
        }

        fn light_fuse(&self) -> Result<Box<dyn Send + '_>, Fault> {
            Ok(Box::new(()))
        }
    }

    #[test]
    fn a_step_counts_as_accepted_although_it_cannot_be_read_back() {
        let point = Point { table: Table::Holding, address: 0, value: 0 };
        let points = StepperPoints { position: point, remote: point, raise: point, lower: point };
        let request = Request::Step { session: Session(1), from: 0, to: 1, until: Instant::NEVER };
        let (line, permission, mut writes) = (Fainting::default(), Permission::default(), Writes::None);
        let visit =
            points.carry_out(&line, request, &permission, line.now(), Instant::default(), &mut writes);
        let outcome = std::pin::pin!(visit).poll(&mut Context::from_waker(Waker::noop()));
        assert!(matches!(outcome, Poll::Ready(Ok(_))));
    }
}
