//! What a host shows of itself.

use crate::bus::Bus;
use crate::shard::{Guard, Shard};
use crate::{Host, Tap};
use feederwide_controller::{ForecastKind, Phase};
use feederwide_failover::Role;
use feederwide_model::{BusId, Epoch, Instant, SessionId, Site};
use feederwide_supervisor::DeviceStatus;

/// A snapshot of a host, apart from its buses.
#[derive(Clone, Debug)]
pub struct Status {
    /// Whether each shard that it can run is running somewhere, and no former holder of one that runs here can still be
    /// writing to its devices.
    pub is_ready: bool,
    /// The highest epoch of its controllers.
    pub epoch: Epoch,
    /// Whether a second copy of the host has run beside this one.
    pub has_seen_second_copy: bool,
    /// Whether its writes become durable in good time.
    pub has_working_disk: bool,
    /// For each bus whose controller is not running, the sessions of its newest real and provisional forecasts.
    pub held_sessions: Vec<(SessionId, SessionId)>,
    /// With standbys, who runs the shards of its groups.
    pub failover: Option<feederwide_failover::Status>,
    /// Whether its modem has been found too slow for what it sends.
    pub uplink: crate::UplinkStatus,
}

/// A snapshot of one bus whose controller runs here.
#[derive(Clone, Debug)]
pub struct BusStatus<'a> {
    /// The bus.
    pub site: &'a Site,
    /// Its controller.
    pub controller: feederwide_controller::Status,
    /// Its devices, unless the host only advises.
    pub devices: Vec<DeviceStatus>,
}

impl<T: Tap> Host<T> {
    /// Whether a bus's controller is running here, and may act.
    pub fn is_running(&self, bus: BusId, now: Instant) -> bool {
        let bus = self.place_of(bus).map(|place| &self.buses[place]);
        bus.is_some_and(|bus| bus.running.is_some() && self.shards[bus.shard].may_act(now))
    }

    /// Whether it has the lease of a bus, before which the other hosts return its orders. A bus that it does not run has none to wait for.
    pub fn has_orders_back(&self, bus: BusId) -> bool {
        let bus = self.place_of(bus).map(|place| &self.buses[place]);
        bus.is_none_or(|bus| self.shards[bus.shard].components[bus.component].lease.is_some())
    }

    /// The status of one bus, if its controller is running here, or of all whose controllers are. Past a deadline,
    /// that includes the buses that nobody is known to run.
    pub fn bus_statuses(&self, only: Option<BusId>, now: Instant) -> impl Iterator<Item = BusStatus<'_>> {
        let chosen = self.buses.iter().filter(move |bus| only.is_none_or(|only| only == bus.config.site.bus));
        chosen.filter_map(move |bus| {
            let without_holder = || {
                let controller = self.status_without_holder(bus, now)?;
                Some(BusStatus { site: &bus.config.site, controller, devices: Vec::new() })
            };
            bus.status(&self.shards[bus.shard], self.failover.wall_clock_error_s(), now)
                .or_else(without_holder)
        })
    }

    /// A snapshot for operators.
    pub fn status(&self, now: Instant) -> Status {
        let has_standbys = self.shards.iter().any(|shard| shard.guard == Guard::Standbys);
        let mut failover = has_standbys.then(|| self.failover.status(now));
        if let Some(failover) = &mut failover {
            // It does not matter who holds a shard that has no buses, since they are all without supply.
            let has_buses = |home| self.shards.iter().any(|shard| shard.home == home);
            failover.shards.retain(|shard| shard.role == Role::Witness || has_buses(shard.home));
        }
        let is_ready = |shard: &Shard| match (shard.epoch(), self.settings.devices) {
            (None, _) => shard.guard == Guard::Standbys,
            (Some(_), Some(timing)) => {
                let is_settled = |(_, gained): (_, Instant)| gained + timing.write_delay <= now;
                shard.components.iter().all(|component| component.lease.is_some_and(is_settled))
            }
            (Some(_), None) => true,
        };
        let epochs = self.buses.iter().filter_map(|bus| Some(bus.running.as_ref()?.epoch));
        let idle = self.buses.iter().filter(|bus| bus.running.is_none());
        Status {
            is_ready: !self.has_boots_pending
                && self.shards.iter().all(|shard| shard.starting.is_none())
                && self.shards.iter().all(is_ready)
                && failover.as_ref().is_none_or(|failover| failover.stopped().next().is_none()),
            epoch: epochs.max().unwrap_or_default(),
            has_seen_second_copy: self.has_seen_second_copy,
            has_working_disk: self.disk.works(now),
            held_sessions: idle
                .map(|bus| {
                    (
                        bus.inbox.held.newest(ForecastKind::Real),
                        bus.inbox.held.newest(ForecastKind::Provisional),
                    )
                })
                .collect(),
            failover,
            uplink: self.queue.uplink.status(now),
        }
    }
}

impl Bus {
    fn status(&self, shard: &Shard, corrected_s: f64, now: Instant) -> Option<BusStatus<'_>> {
        let mut controller = self.running.as_ref()?.controller.status(now);
        controller.clock_error_s = controller.clock_error_s.map(|error_s| error_s + corrected_s);
        if shard.is_displaced() {
            (controller.phase, controller.applied, controller.held_up_by) = (Phase::Displaced, None, None);
            (controller.buffering, controller.awaiting, controller.lacks_setpoints) = (None, None, false);
            controller.is_joining = false;
        } else if !shard.may_act(now) {
            return None;
        }
        let running = self.running.as_ref()?;
        if controller.phase == Phase::Failed && running.doubts.withholds_failure() {
            (controller.phase, controller.reason, controller.cause) = (Phase::InDoubt, None, None);
        }
        let supervisor = self.supervising.as_ref().filter(|_| !shard.is_displaced());
        let devices = supervisor.map(|own| own.supervisor.statuses(now)).unwrap_or_default();
        Some(BusStatus { site: &self.config.site, controller, devices })
    }
}
