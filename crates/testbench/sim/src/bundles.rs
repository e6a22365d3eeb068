//! The bundles that `provision` and `change` write for a run's hosts.

use crate::Options;
use crate::machine::Atlas;
use feederwide_channel::LinkLayout;
use feederwide_grid::Case;
use feederwide_host::{Config, InnerLinks};
use feederwide_model::{DeviceTiming, HostId, UnixTime};
use feederwide_node::Timers;
use feederwide_provision::{Division, Fleet, Host, Occasion, Settings};
use feederwide_sunspec::Target;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use std::collections::BTreeMap;

pub(crate) struct Bundles {
    pub fleet: Fleet,
    timing: DeviceTiming,
    has_leases: bool,
    layout: LinkLayout,
}

impl Bundles {
    /// Those of a new fleet, given the host of each bus.
    pub fn new(case: &Case, host_of: &[usize], options: &Options) -> (Self, Atlas) {
        let mut hosts = Host::on_loopback(host_of.iter().max().map_or(0, |last| last + 1), 0, 1);
        (0..).map(HostId).zip(&mut hosts).for_each(|(number, host)| host.name = number.to_string());
        hosts.iter_mut().zip(&options.hosts).for_each(|(host, listed)| host.zone.clone_from(&listed.zone));
        case.sites().iter().zip(host_of).for_each(|(site, &host)| hosts[host].buses.push(site.bus));
        let mut division =
            Division::new(case, hosts).expect("each bus has a host").at(Self::first_occasion(options));
        if options.failover {
            division = division.with_standbys().expect("the options have enough machines");
        }
        let settings = Settings {
            solver: options.method,
            policy: options.policy,
            rate_bit_s: options.links.rate_bit_s(),
            ..Settings::default()
        };
        let timing = options.devices.timing;
        let [revert_s, write_delay_s] = [timing.revert, timing.write_delay].map(|time| time.as_secs() as u16);
        let fleet = Fleet::new(&division, &settings, Timers { revert_s, write_delay_s });
        (Self { fleet, timing, has_leases: options.shares_hosts(), layout: options.layout }, atlas(&division))
    }

    /// When a fleet is provisioned, which is as the wall clocks begin.
    pub fn first_occasion(options: &Options) -> Occasion {
        Occasion { now: UnixTime::default(), seed: Pcg64Mcg::seed_from_u64(options.seed).random() }
    }

    /// Does as `change` does, for a case with the same buses. Returns the hosts whose bundles it has changed.
    pub fn change(&mut self, case: &Case, occasion: Occasion) -> Vec<HostId> {
        self.fleet
            .change(case, &BTreeMap::new(), Default::default(), occasion)
            .expect("no host comes or goes")
    }

    /// What a node makes of the bundle of `host`.
    pub fn config(&self, host: HostId) -> Config {
        let config = self.fleet.bundles[&host].host_config(Some(self.timing));
        let mut config = config.expect("`provision` writes whole bundles");
        config.buses.sort_by_key(|bus| bus.site.bus);
        // A token does not follow from the seed.
        config.own_key = feederwide_controller::Key([0; 32]).derive(&host).into();
        if self.layout == LinkLayout::Slow {
            config.settings.inner_links = InnerLinks::Datagrams;
        }
        if !self.has_leases {
            config.adjacent.clear();
            config.failover.groups.clear();
            config.failover.keys.clear();
        }
        // An `old_bundle` fault takes this back.
        let standbys = config.failover.groups.iter().filter(|group| group.has_standbys());
        standbys.for_each(|group| _ = config.failover.revisions.entry(group.home).or_insert(1));
        config
    }
}

fn atlas(division: &Division) -> Atlas {
    let mut atlas = Atlas::default();
    for (bus, site) in division.case().sites().iter().enumerate() {
        let candidates = division.candidates_of(bus).into_iter().map(|host| HostId(host as u32));
        atlas.candidates.insert(site.bus, candidates.collect());
        atlas.devices.extend(site.equipment().enumerate().map(|(position, id)| (id, (site.bus, position))));
        atlas.targets.extend(site.devices.iter().map(|&device| (device.id, Target::of(site, device))));
    }
    atlas
}
