//! A driver that takes time for each register, like the SunSpec driver behind a gateway.
//!
//! It writes a setpoint's values first, waits for the lease to be confirmed (without standbys, for a second at most), and then switches it on. Between any two of those
//! its machine can die, be paused or lose its lease, and the device can be lost or be changed by another.

use super::Machine;
use crate::engine::{EventQueue, Input};
use feederwide_failover::Lease;
use feederwide_host::Asker;
use feederwide_model::{BusId, DeviceId, Epoch, Instant};
use feederwide_supervisor::{Answer, Cause, Change, Failure, Request, Writes};
use std::collections::BTreeMap;

/// The Modbus requests of a reading, and of a write with its check.
const READING_REQUESTS: u32 = 11;
const WRITE_REQUESTS: u32 = 3;

/// The request that each device has, by its bus and its position there.
pub(super) type Jobs = BTreeMap<(BusId, usize), Job>;

pub(super) struct Job {
    asker: Asker,
    device: DeviceId,
    request: Request,
    began: Instant,
    until: Instant,
    /// The setpoint whose values are yet to be written.
    values: Option<Change>,
    writes: Writes,
}

impl Machine {
    pub(super) fn request(
        &mut self,
        asker: Asker,
        device: DeviceId,
        request: Request,
        queue: &mut EventQueue,
    ) {
        let began = self.clock.read(queue.now);
        let Some(process) = self.process.as_mut().filter(|_| !self.world.request_time.is_zero()) else {
            return self.send_to_device(asker, device, request, queue);
        };
        let (until, values, requests) = match request {
            Request::Read => (Instant::NEVER, None, READING_REQUESTS),
            Request::Write { change: Change::Hold(_, setpoint, _), until, .. } => {
                (until, Some(Change::Rehearse(setpoint)), 2 * WRITE_REQUESTS)
            }
            Request::Write { until, .. } | Request::Step { until, .. } => (until, None, WRITE_REQUESTS),
        };
        process.jobs.insert(
            (asker.bus, asker.position),
            Job { asker, device, request, began, until, values, writes: Writes::None },
        );
        self.go_on_after(requests, asker, queue);
    }

    pub(super) fn extend(&mut self, asker: Asker, until: Instant) {
        self.job(asker).into_iter().for_each(|job| job.until = until);
    }

    /// The next register's turn has come.
    pub(super) fn go_on(&mut self, asker: Asker, queue: &mut EventQueue) {
        let (now, has_standbys) = (self.clock.read(queue.now), self.world.has_standbys);
        let Some(job) = self.job(asker) else { return };
        let is_confirmed = (!has_standbys && now >= job.began + std::time::Duration::from_secs(1))
            || Lease { epoch: Epoch(0), expires: job.until }.confirmed_at() > job.began;
        let device = job.device;
        match (job.request, job.values) {
            _ if now >= job.until => {
                self.take_answer(asker, Err(Failure { cause: Cause::Outdated, writes: Writes::None }), queue)
            }
            (Request::Write { holder, until, .. }, Some(change)) => {
                self.send_to_device(asker, device, Request::Write { change, holder, until }, queue)
            }
            (Request::Write { change: Change::Hold(..), .. } | Request::Step { .. }, _) if !is_confirmed => {
                self.go_on_after(WRITE_REQUESTS, asker, queue)
            }
            (request, _) => self.send_to_device(asker, device, request, queue),
        }
    }

    pub(super) fn take_answer(&mut self, asker: Asker, mut answer: Answer, queue: &mut EventQueue) {
        let reading_time = READING_REQUESTS * self.world.request_time;
        if let Some(job) = self.job(asker) {
            match &mut answer {
                Ok(_) if job.values.take().is_some() => {
                    job.writes = Writes::Settled;
                    return self.go_on_after(WRITE_REQUESTS, asker, queue);
                }
                Ok(reading) => reading.reading_time = reading_time,
                Err(failure) => failure.writes = failure.writes.max(job.writes),
            }
        } else if !reading_time.is_zero() {
            return;
        }
        if let Some(process) = &mut self.process {
            process.jobs.remove(&(asker.bus, asker.position));
            process.host.on_answer(asker, answer);
        }
    }

    fn go_on_after(&mut self, requests: u32, asker: Asker, queue: &mut EventQueue) {
        let input = Input::Register { incarnation: self.incarnation, asker };
        queue.schedule(queue.now + requests * self.world.request_time, input);
    }

    /// Unless another supervisor has asked since.
    fn job(&mut self, asker: Asker) -> Option<&mut Job> {
        self.process.as_mut()?.jobs.get_mut(&(asker.bus, asker.position)).filter(|job| job.asker == asker)
    }
}
