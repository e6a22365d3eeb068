//! What the event loop shows of itself.

use super::Engine;
use super::fence::Fence;
use super::shard::Shard;
use crate::{BusStatus, NodeStatus, clock};
use feederwide_controller::Phase;
use feederwide_model::{BusId, Session};
use std::collections::BTreeMap;

impl Engine {
    /// The status of one bus, if its controller is running here, or of all that are.
    pub(super) fn bus_statuses(&self, only: Option<BusId>) -> Vec<BusStatus> {
        self.shards.running().flat_map(|shard| shard.statuses(only)).collect()
    }

    pub(super) fn status(&self) -> NodeStatus {
        let (buses, now) = (self.bus_statuses(None), clock::now());
        let failover = self.standby.as_ref().map(|standby| standby.failover.status(now));
        let mut phases = BTreeMap::new();
        for bus in &buses {
            *phases.entry(bus.phase).or_default() += 1;
        }
        let mut devices = BTreeMap::new();
        for device in buses.iter().flat_map(|bus| &bus.devices) {
            *devices.entry(device.state).or_default() += 1;
        }
        NodeStatus {
            name: self.bundle.config.name.clone(),
            version: env!("CARGO_PKG_VERSION").to_owned(),
            uptime_s: (clock::now() - self.started).as_secs_f64(),
            ready: !phases.contains_key(&Phase::Joining)
                && self.shards.running().all(|shard| shard.is_ready(&*self.driver, now))
                && failover.as_ref().is_none_or(|failover| failover.stopped().next().is_none()),
            epoch: self.shards.running().map(Shard::epoch).max().unwrap_or_default(),
            has_seen_second_copy: self
                .shards
                .running()
                .filter_map(Shard::fence)
                .any(Fence::has_seen_second_copy),
            session: self.forecast_sessions(&buses).map(|(real, _)| real).max().unwrap_or_default(),
            oldest_session: self.forecast_sessions(&buses).map(|(real, _)| real).min().unwrap_or_default(),
            provisional_session: self
                .forecast_sessions(&buses)
                .map(|(_, provisional)| provisional)
                .min()
                .unwrap_or_default(),
            provisional_buses: buses
                .iter()
                .flat_map(|bus| &bus.applied)
                .filter(|applied| applied.is_provisional)
                .count(),
            phases,
            devices,
            left_out_devices: buses
                .iter()
                .flat_map(|bus| &bus.applied)
                .map(|applied| applied.left_out.len())
                .sum(),
            proof_void_buses: buses.iter().filter(|bus| bus.proof_void.is_some()).count(),
            unproved_buses: buses
                .iter()
                .flat_map(|bus| &bus.applied)
                .filter(|applied| applied.is_unproved)
                .count(),
            links_down: buses.iter().flat_map(|bus| &bus.links).filter(|link| !link.up).count(),
            broker_problem: self.broker_problem.clone(),
            clock_error_s: buses
                .iter()
                .filter_map(|bus| bus.clock_error_s)
                .max_by(|a, b| a.abs().total_cmp(&b.abs())),
            events: self.event_log.counts.clone(),
            reason: buses.into_iter().find_map(|bus| bus.reason),
            failover,
            datagrams: self.wire.counters(),
            store: self.store.counters(),
        }
    }

    /// The sessions of each bus's newest real and provisional forecasts, whether its controller is among the `running`
    /// or not.
    fn forecast_sessions(&self, running: &[BusStatus]) -> impl Iterator<Item = (Session, Session)> {
        let idle = self.shards.all.iter().filter(|own| own.running.is_none()).flat_map(|own| &own.sites);
        let held = idle.map(|site| self.forecasts.sessions_of(site.bus));
        running.iter().map(|bus| (bus.forecast, bus.provisional_forecast)).chain(held)
    }
}
