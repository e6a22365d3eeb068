//! What a host is told, and how it takes a new bundle while it runs.

use crate::bus::Bus;
use crate::host::draw;
use crate::shard::{Shard, clock_epoch};
use crate::{Host, Now, Output, Tap};
use feederwide_controller::{ClockId, LinkKeys, Method};
use feederwide_failover::Failover;
use feederwide_model::{BusId, HostId, Session, Site};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// All that a host is told when it is provisioned.
#[derive(Clone, Debug)]
pub struct Config {
    /// What its controllers have in common.
    pub settings: Settings,
    /// The buses that it can run.
    pub buses: Vec<BusConfig>,
    /// Its number and its groups. A host that is in no group runs its buses on its own authority.
    pub failover: feederwide_failover::Config,
    /// For devices that obey anyone, and so need a lease: how long a write can be under way.
    pub write_delay: Option<Duration>,
}

/// The fields of [a controller's configuration](feederwide_controller::Config) that are the same for all of a host's buses.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Settings {
    /// The solver.
    pub method: Method,
    /// Whether to commit setpoints that are proved safe, if time runs out before their cost is proved.
    pub safe_but_unproved: bool,
    /// What each link can carry in each direction, if that is limited.
    pub link_rate_bit_s: Option<u64>,
    /// If given, sessions above this are refused and forgotten.
    pub session_limit: Option<Session>,
    /// The name of the host's wall clock.
    pub clock: ClockId,
}

/// One bus that a host can run.
#[derive(Clone, Debug)]
pub struct BusConfig {
    /// The bus.
    pub site: Site,
    /// One for each port.
    pub keys: Vec<LinkKeys>,
    /// The host that it was provisioned on, which names its shard.
    pub home: HostId,
}

impl<T: Tap> Host<T> {
    /// Takes a new configuration.
    ///
    /// Leases are kept in the groups that are the same. Only the controllers whose sites or settings differ start anew.
    /// The others carry on, with their setpoints.
    pub fn reload(&mut self, config: Config, now: Now, out: &mut Vec<Output>) {
        let Config { settings, mut buses, failover, write_delay } = config;
        let mut former: BTreeMap<BusId, Bus> =
            self.buses.drain(..).map(|bus| (bus.config.site.bus, bus)).collect();
        buses.sort_by_key(|bus| bus.site.bus);
        for config in buses {
            let mut bus = match former.remove(&config.site.bus) {
                Some(bus) => bus.reconfigured(config, settings == self.settings),
                None => Bus::new(config, BTreeMap::new()),
            };
            if settings.session_limit.is_some_and(|limit| bus.held.forget_above(limit)) {
                bus.write_held(&mut self.disk, now.instant, out);
            }
            self.buses.push(bus);
        }

        let mut former = std::mem::take(&mut self.shards);
        for home in BTreeSet::from_iter(self.buses.iter().map(|bus| bus.config.home)) {
            let group = failover.groups.iter().find(|group| group.home == home);
            let places =
                (0..self.buses.len()).filter(|&place| self.buses[place].config.home == home).collect();
            self.shards.insert(home, Shard::new(group, places, former.remove(&home)));
        }
        out.extend(
            former
                .into_iter()
                .filter(|(_, shard)| shard.epoch().is_some())
                .map(|(home, _)| Output::Stopped(home)),
        );

        (self.settings, self.write_delay) = (settings, write_delay);
        if failover.host == self.number {
            self.failover.reconfigure(failover, now.instant);
        } else {
            self.number = failover.host;
            let nonce = u64::from_le_bytes(draw(&mut self.entropy));
            self.failover = Failover::boot(failover, nonce, clock_epoch(now), now.instant);
        }
        self.reschedule();
    }
}

impl Bus {
    fn reconfigured(mut self, config: BusConfig, has_same_settings: bool) -> Self {
        if !(has_same_settings && config.site == self.config.site && config.home == self.config.home) {
            self.running = None;
            self.conditions.clear();
        }
        if let Some(running) = &mut self.running {
            config.keys.iter().enumerate().for_each(|(port, &keys)| running.controller.set_keys(port, keys));
        }
        Self { config, ..self }
    }
}
