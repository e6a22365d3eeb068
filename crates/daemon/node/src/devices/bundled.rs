//! The driver of a bundle's `[devices]`, which hands each device to the driver that its own entry names.

use super::csip::Csip;
use super::sunspec::SunSpec;
use super::{Answers, Driver, Requests};
use crate::{SunSpecConfig, UnitDriver};
use feederwide_model::{DeviceTiming, Site};
use feederwide_sunspec::Target;
use std::collections::HashMap;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

/// For all of a node's shards.
pub(super) struct Bundled {
    config: SunSpecConfig,
    timing: DeviceTiming,
    sunspec: SunSpec,
    /// If any unit names it.
    csip: Option<Csip>,
}

impl Bundled {
    pub fn new(config: SunSpecConfig, csip: Option<Csip>) -> Self {
        let timing = config.timing();
        Self { config, timing, sunspec: SunSpec::new(timing.write_delay), csip }
    }
}

impl Driver for Bundled {
    fn timing(&self) -> DeviceTiming {
        self.timing
    }

    /// Each device has a task, so that one that is slow holds up no other.
    fn start(&self, sites: &[Site], mut requests: Requests, answers: Answers, tasks: &mut JoinSet<()>) {
        let (Self { config, sunspec, .. }, mut queues) = (self, HashMap::new());
        let mut queue_of = |device| {
            let (queue, requests) = mpsc::channel(1);
            queues.insert(device, queue);
            requests
        };
        for site in sites {
            for &device in &site.devices {
                let unit = config.unit_of(device.id).expect("a checked bundle has a unit for each device");
                let (queue, answers) = (queue_of(device.id), answers.clone());
                match unit.driver {
                    UnitDriver::Sunspec => tasks.spawn(sunspec.device(
                        Target::of(site, device),
                        self.timing,
                        unit,
                        queue,
                        answers,
                    )),
                    UnitDriver::Csip => {
                        let csip = self.csip.as_ref().expect("it is there if any unit names it");
                        tasks.spawn(csip.device(device, unit, queue, answers))
                    }
                };
            }
            for stepper in site.steppers() {
                let unit = config.stepper_of(stepper.id).expect("a checked bundle lists each stepper");
                tasks.spawn(sunspec.stepper(unit, queue_of(stepper.id), answers.clone()));
            }
            if let Some(&meter) = config.meters.iter().find(|meter| meter.bus == site.bus) {
                tasks.spawn(sunspec.meter(meter, site.wiring.is_none(), answers.clone()));
            }
        }
        tasks.spawn(async move {
            while let Some((device, request, extension)) = requests.recv().await {
                queues[&device].try_send((request, extension)).expect("a device has one request at a time");
            }
        });
    }
}
