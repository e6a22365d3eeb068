//! What the event loop shows of itself.

use super::Engine;
use crate::briefing::Caveats;
use crate::{BusStatus, NodeStatus, STORE_VERSION, clock};
use feederwide_controller::{MeterState, WIRE_VERSION};
use feederwide_model::BusId;
use feederwide_supervisor::Compliance;
use std::collections::BTreeMap;

impl Engine {
    /// The status of one bus, if its controller is running here, or of all that are.
    pub fn bus_statuses(&self, only: Option<BusId>) -> Vec<BusStatus> {
        let buses = self.host.bus_statuses(only, clock::now());
        buses
            .map(|mut bus| {
                if self.devices.failed_meters.contains(&bus.site.bus) {
                    bus.controller.meter.get_or_insert(MeterState::Dead);
                }
                BusStatus::new(bus.site, bus.controller, bus.devices)
                    .referred(bus.site, self.bundle.referral(bus.site.bus))
            })
            .collect()
    }

    pub fn status(&self) -> NodeStatus {
        let (buses, host) = (self.bus_statuses(None), self.host.status(clock::now()));
        let running = buses.iter().map(|bus| bus.forecast_ids);
        let (real, provisional): (Vec<_>, Vec<_>) = running.chain(host.held_sessions).unzip();
        let mut phases = BTreeMap::new();
        for bus in &buses {
            *phases.entry(bus.phase).or_default() += 1;
        }
        let mut devices = BTreeMap::new();
        for device in buses.iter().flat_map(|bus| &bus.devices) {
            *devices.entry(device.state).or_default() += 1;
        }
        let caveats = Caveats::in_force_at(&buses);
        let committed = || buses.iter().filter_map(|bus| bus.newest_part());
        let clock_errors_s = buses.iter().filter_map(|bus| bus.clock_error_s);
        NodeStatus {
            name: self.bundle.config.name.clone(),
            version: env!("CARGO_PKG_VERSION").to_owned(),
            commit: self.commit.to_owned(),
            wire_version: WIRE_VERSION,
            store_version: STORE_VERSION,
            bundle_revision: Some(self.bundle.part.newest_revision()),
            bundle_digest: self.bundle_digest.clone(),
            group_seating: self.bundle.part.own_seating(),
            group_hosts: self.bundle.part.failover.as_ref().map(|plan| plan.peers()),
            own_buses: Some(self.bundle.part.own_buses()),
            shard_revisions: self
                .bundle
                .part
                .failover
                .iter()
                .flat_map(|plan| plan.revisions.clone())
                .collect(),
            longest_timers: Some(self.bundle.longest_timers()),
            uptime_s: (clock::now() - self.started).as_secs_f64(),
            ready: host.is_ready && !buses.iter().any(|bus| bus.is_joining),
            drain: self.drain_state(),
            epoch: host.epoch,
            has_seen_second_copy: host.has_seen_second_copy,
            session: real.iter().copied().max().unwrap_or_default().number(),
            oldest_session: real.into_iter().min().unwrap_or_default().number(),
            provisional_session: provisional.into_iter().min().unwrap_or_default().number(),
            provisional_buses: caveats.provisional_buses as usize,
            phases,
            devices,
            left_out_devices: committed().map(|applied| applied.left_out.len()).sum(),
            exposed_limits: caveats.exposed_limits as usize,
            assumed_devices: caveats.assumed_devices as usize,
            ordered_devices: self.compliances().count(),
            noncompliant_devices: self.compliances().filter(|&it| it < Compliance::Unmeasured).count(),
            proof_void_buses: buses.iter().filter(|bus| bus.proof_void.is_some()).count(),
            beyond_limit_buses: buses.iter().filter(|bus| bus.beyond_limit.is_some()).count(),
            unproved_buses: committed().filter(|applied| applied.is_unproved).count(),
            exceeded_limits: caveats.exceeded_limits as usize,
            links_down: buses.iter().flat_map(|bus| &bus.links).filter(|link| !link.up).count(),
            broker_problem: self.broker_problem.clone(),
            clock_error_s: clock_errors_s.max_by(|a, b| a.abs().total_cmp(&b.abs())),
            events: self.event_log.counts.clone(),
            reason: buses
                .into_iter()
                .find_map(|bus| bus.controller.reason)
                .map(|reason| self.load.explain(reason, clock::now()))
                .map(|reason| host.uplink.explain(reason)),
            failover: host.failover,
            uplink: host.uplink,
            datagrams: self.wire.counters,
            has_working_disk: host.has_working_disk,
            store: self.store.counters(),
        }
    }
}
