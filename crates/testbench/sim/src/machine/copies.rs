//! A host that is replaced while it runs. Its process moves to a spare machine, so that later faults hit the new one.

use super::clock::Clock;
use super::{Disk, Faults, Machine, Process};
use crate::engine::{EventQueue, Input};
use crate::log::{HostEvent, Outage};
use feederwide_faults::DiskDamage;
use feederwide_host::Config;
use std::time::Duration;

/// A process, with all that it has of its machine.
pub(crate) struct FormerCopy {
    process: Process,
    incarnation: u32,
    deaths: u32,
    config: Config,
    /// By place.
    disks: Vec<Disk>,
    clock: Clock,
    wall_clock_error_s: f64,
    heard_after_s: Option<f64>,
}

impl Machine {
    /// One that is off, and has neither devices nor faults.
    pub fn into_spare(mut self) -> Self {
        self.buses.iter_mut().for_each(|bus| bus.equipment = None);
        Self { is_spare: true, faults: Faults::default(), ..self }
    }

    /// Starts a new process on this `disk`, unless the machine is dead. To the record that is a kill and a restart.
    pub(super) fn replace(&mut self, disk: DiskDamage, heard_after_s: Option<f64>, queue: &mut EventQueue) {
        let Some(process) = self.process.take() else { return };
        let spare = self.atlas.spares[&self.number];
        let copy = FormerCopy {
            process,
            incarnation: self.incarnation,
            deaths: self.deaths,
            config: self.config.clone(),
            disks: self.buses.iter().map(|bus| bus.disk.clone()).collect(),
            clock: self.clock,
            wall_clock_error_s: self.faults.now.wall_clock_error_s,
            heard_after_s,
        };
        queue.post(queue.now, spare, Input::FormerCopy(Some(Box::new(copy))));
        self.former = Some((self.incarnation, self.deaths));
        self.crash(disk);
        for place in 0..self.buses.len() {
            self.record(place, Some(Outage::Kill), queue);
            queue.log(self.buses[place].index, HostEvent::Replaced(spare));
        }
        self.record_outages(queue);
        self.boot(queue);
    }

    /// On a spare machine: runs this copy from now on, or none.
    pub(super) fn carry_on(&mut self, copy: Option<FormerCopy>, queue: &mut EventQueue) {
        self.process = None;
        let Some(copy) = copy else { return };
        self.buses.iter_mut().zip(copy.disks).for_each(|(bus, disk)| bus.disk = disk);
        (self.process, self.incarnation, self.deaths) = (Some(copy.process), copy.incarnation, copy.deaths);
        (self.config, self.clock) = (copy.config, copy.clock);
        self.faults.now.wall_clock_error_s = copy.wall_clock_error_s;
        self.faults.is_isolated = true;
        if let Some(after_s) = copy.heard_after_s {
            let input = Input::Reconnect { incarnation: self.incarnation };
            queue.schedule(queue.now + Duration::from_secs_f64(after_s), input);
        }
        self.fit_wires();
        self.set_alarm(queue.now, queue);
    }
}
