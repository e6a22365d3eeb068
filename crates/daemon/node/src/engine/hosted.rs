//! The controllers of one shard, and which of them are due to be polled.

use super::held_forecasts::HeldForecasts;
use crate::devices::DeviceStatuses;
use crate::{Bundle, BusStatus, NodeError, clock, store::Saved};
use feederwide_controller::{
    Action, ClockId, Config, Controller, DeviceCondition, ForecastError, ForecastRecord,
};
use feederwide_model::{BusId, DeviceId, Epoch, Instant, Site};
use std::collections::{BTreeSet, HashMap, VecDeque};

pub(super) struct HostedBus {
    pub bus: BusId,
    pub devices: Vec<DeviceId>,
    controller: Controller,
    wakes: Option<Instant>,
    is_dirty: bool,
}

/// Controllers are known by their place among the shard's sites.
pub(super) struct Hosted {
    hosted_buses: Vec<HostedBus>,
    places: HashMap<BusId, usize>,
    /// The place of each device's controller, and its position among that one's devices.
    devices: HashMap<DeviceId, (usize, usize)>,
    /// Those that have had an input since they were last polled.
    dirty: VecDeque<usize>,
    timers: BTreeSet<(Instant, usize)>,
    clock_id: ClockId,
}

impl Hosted {
    pub fn boot(bundle: &Bundle, sites: &[Site], saved: &mut Saved, epoch: Epoch) -> Result<Self, NodeError> {
        let mut hosted_buses = Vec::with_capacity(sites.len());
        for site in sites {
            let config = Config {
                site: site.clone(),
                method: bundle.config.solver,
                safe_but_unproved: bundle.config.safe_but_unproved,
                keys: bundle.keys.of(site)?,
                session_limit: bundle.config.session_limit,
                link_rate_bit_s: bundle.config.links.rate_bit_s,
                epoch,
                host: bundle.part.failover.as_ref().map(|plan| plan.host).unwrap_or_default(),
            };
            let mut entropy = [0; 16];
            getrandom::fill(&mut entropy).map_err(NodeError::while_trying("to draw random bytes"))?;
            let saved = saved.remove(&site.bus).unwrap_or_default();
            hosted_buses.push(HostedBus {
                bus: site.bus,
                devices: site.devices.iter().map(|device| device.id).collect(),
                controller: Controller::boot(config, saved, entropy, clock::now()),
                wakes: None,
                is_dirty: true,
            });
        }
        let devices = hosted_buses.iter().enumerate().flat_map(|(place, hosted_bus)| {
            hosted_bus.devices.iter().enumerate().map(move |(position, &device)| (device, (place, position)))
        });
        Ok(Self {
            devices: devices.collect(),
            places: hosted_buses
                .iter()
                .enumerate()
                .map(|(place, hosted_bus)| (hosted_bus.bus, place))
                .collect(),
            dirty: (0..hosted_buses.len()).collect(),
            hosted_buses,
            timers: BTreeSet::new(),
            clock_id: ClockId::of_host(&bundle.config.name),
        })
    }

    pub fn place_of(&self, bus: BusId) -> usize {
        self.places[&bus]
    }

    pub fn set_condition(&mut self, device: DeviceId, condition: DeviceCondition) {
        if let Some(&(place, position)) = self.devices.get(&device) {
            self.mark_dirty(place).on_device_condition(clock::now(), position, condition);
        }
    }

    /// Lends a controller for an input, after which it will be polled.
    pub fn mark_dirty(&mut self, place: usize) -> &mut Controller {
        let hosted_bus = &mut self.hosted_buses[place];
        if !std::mem::replace(&mut hosted_bus.is_dirty, true) {
            self.dirty.push_back(place);
        }
        &mut hosted_bus.controller
    }

    pub fn give_forecast(&mut self, place: usize, record: ForecastRecord) -> Result<(), ForecastError> {
        let (now, clock_id) = (clock::now(), self.clock_id);
        let controller = self.mark_dirty(place);
        controller.set_wall_clock(now, clock_id, clock::wall());
        controller.on_forecast(now, record)
    }

    /// A controller refuses those that are outdated or do not fit, and nobody is waiting for that answer.
    pub fn give_held(&mut self, held: &HeldForecasts) {
        for place in 0..self.hosted_buses.len() {
            for record in held.of(self.hosted_buses[place].bus) {
                let _ = self.give_forecast(place, record.clone());
            }
        }
    }

    /// Marks dirty those whose timers have run out.
    pub fn wake(&mut self, now: Instant) {
        while let Some(&(_, place)) = self.timers.first().filter(|(time, _)| *time <= now) {
            self.timers.pop_first();
            self.hosted_buses[place].wakes = None;
            self.mark_dirty(place);
        }
    }

    /// Polls the controller that was marked dirty first, if any was.
    pub fn poll_next(&mut self, now: Instant, actions: &mut Vec<Action>) -> Option<usize> {
        let place = self.dirty.pop_front()?;
        let hosted_bus = &mut self.hosted_buses[place];
        hosted_bus.is_dirty = false;
        hosted_bus.controller.set_wall_clock(now, self.clock_id, clock::wall());
        let wakes = hosted_bus.controller.poll(now, actions);
        if wakes != hosted_bus.wakes {
            if let Some(time) = std::mem::replace(&mut hosted_bus.wakes, wakes) {
                self.timers.remove(&(time, place));
            }
            self.timers.extend(wakes.map(|time| (time, place)));
        }
        Some(place)
    }

    pub fn next_timer(&self) -> Option<Instant> {
        self.timers.first().map(|&(time, _)| time)
    }

    pub fn controller(&self, place: usize) -> &Controller {
        &self.hosted_buses[place].controller
    }

    pub fn hosted_bus(&self, place: usize) -> &HostedBus {
        &self.hosted_buses[place]
    }

    /// The status of one bus, if it is here, or of all.
    pub fn statuses(&self, only: Option<BusId>, statuses: &DeviceStatuses) -> Vec<BusStatus> {
        let now = clock::now();
        let chosen =
            self.hosted_buses.iter().filter(|hosted_bus| only.is_none_or(|bus| bus == hosted_bus.bus));
        chosen
            .map(|hosted_bus| {
                BusStatus::new(hosted_bus.controller.status(now), &hosted_bus.devices, statuses)
            })
            .collect()
    }
}
