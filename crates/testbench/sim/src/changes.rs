//! Faults that change the network: the bundles that `change` writes for them, and when each host installs its own.
//!
//! Each change is undone when its fault ends. Forecasts are for the case throughout, so a tree commits nothing in between.

use crate::bundles::Bundles;
use crate::machine::unix_time;
use crate::{Error, Options};
use feederwide_faults::{Effect, ScheduledFault};
use feederwide_grid::{Case, Network};
use feederwide_host::Config;
use feederwide_model::{HostId, Instant};
use feederwide_provision::Occasion;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// What a host may take to release its devices, once it knows. Their timers would take twice as long.
const RELEASE_TIME: Duration = Duration::from_secs(10);

/// What the news may take from one bus to the next: a handshake and a repeat, on the slowest link.
const HOP_TIME: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(crate) struct Changes {
    /// By machine, in order of the engine's time.
    pub installs: BTreeMap<HostId, Vec<(Instant, Config)>>,
    pub releases: Vec<DueRelease>,
}

/// A bus is switched out, and so its devices must hold no setpoint by this time. Times count from the first forecast.
pub(crate) struct DueRelease {
    pub bus: usize,
    pub switched_s: f64,
    pub by_s: f64,
}

impl Changes {
    /// The first forecast is issued at `origin`.
    pub fn plan(
        case: &Case,
        options: &Options,
        mut bundles: Bundles,
        origin: Instant,
    ) -> Result<Self, Error> {
        let mut faults = options.draw_faults(case)?.1;
        faults.retain(|fault| fault.effect.install_s().is_some());
        let begins = |fault: &ScheduledFault| options.period * (fault.session.0 - 1) + fault.after;
        let ends = |fault: &ScheduledFault| fault.lasts.map(|lasts| begins(fault) + lasts);
        let mut steps = Vec::new();
        for (nth, fault) in faults.iter().enumerate() {
            steps.push((begins(fault), false, nth));
            steps.extend(ends(fault).map(|at| (at, true, nth)));
        }
        steps.sort();
        let (mut changes, mut in_force) = (Self::default(), BTreeMap::new());
        let (host_of, mut random) =
            (options.host_of(case)?, Pcg64Mcg::seed_from_u64(options.seed.rotate_left(48)));
        for (at, is_undone, nth) in steps {
            let fault = &faults[nth];
            let _ = if is_undone { in_force.remove(&nth) } else { in_force.insert(nth, fault) };
            let occasion = Occasion { now: unix_time(origin + at, 0.0), seed: random.random() };
            let spread = Duration::from_secs_f64(fault.effect.install_s().unwrap_or_default());
            let mut installed = BTreeMap::new();
            for host in bundles.change(&changed(case, in_force.values().copied()), occasion) {
                let own = changes.installs.entry(host).or_default();
                let drawn = origin + at + spread.mul_f64(random.random());
                let when = own.last().map_or(drawn, |&(last, _)| drawn.max(last));
                own.push((when, bundles.config(host)));
                installed.insert(host.0 as usize, when - origin);
            }
            if !is_undone && matches!(fault.effect, Effect::SwitchOut { .. }) {
                let knows = |bus: usize| installed.get(&host_of[bus]).copied();
                let due = releases(case.network(), fault.bus, knows)
                    .filter(|&(_, by)| ends(fault).is_none_or(|end| by < end));
                let switched_s = at.as_secs_f64();
                changes.releases.extend(due.map(|(bus, by)| DueRelease {
                    bus,
                    switched_s,
                    by_s: by.as_secs_f64(),
                }));
            }
        }
        Ok(changes)
    }
}

/// By when each bus of the section from `root` on has released. It is told by its own bundle, or by its parent.
fn releases(
    network: &Network,
    root: usize,
    installed: impl Fn(usize) -> Option<Duration>,
) -> impl Iterator<Item = (usize, Duration)> {
    let mut told =
        BTreeMap::from_iter(network.parent(root).and_then(|parent| Some((parent, installed(parent)?))));
    section(network, root).into_iter().filter_map(move |bus| {
        let by_parent = network.parent(bus).and_then(|parent| told.get(&parent)).map(|&at| at + HOP_TIME);
        let at = installed(bus).into_iter().chain(by_parent).min()?;
        told.insert(bus, at);
        Some((bus, at + RELEASE_TIME))
    })
}

/// The network of `case` while these faults are in force.
fn changed<'a>(case: &Case, faults: impl Iterator<Item = &'a ScheduledFault>) -> Case {
    let (mut moves, mut unsupplied) = (BTreeMap::new(), BTreeSet::new());
    for fault in faults {
        if let Effect::MoveDevice { to, .. } = fault.effect {
            let device = case.sites()[fault.bus].devices[0];
            moves.insert(device.id, (device, to));
        } else {
            unsupplied
                .extend(section(case.network(), fault.bus).into_iter().map(|bus| case.sites()[bus].bus));
        }
    }
    let moved = case.clone().with_each_bus(|spec| {
        spec.devices.retain(|device| !moves.contains_key(&device.id));
        spec.devices.extend(moves.values().filter(|(_, to)| *to == spec.bus).map(|&(device, _)| device));
    });
    moved.without_supply_at(unsupplied)
}

/// The buses whose sites a change alters or takes away.
pub(crate) fn altered_buses(network: &Network, fault: &ScheduledFault) -> Vec<usize> {
    match fault.effect {
        Effect::MoveDevice { to, .. } => network.bus_index(to).into_iter().chain([fault.bus]).collect(),
        _ => section(network, fault.bus).into_iter().chain(network.parent(fault.bus)).collect(),
    }
}

/// A bus and all that it feeds, each after its parent.
fn section(network: &Network, root: usize) -> BTreeSet<usize> {
    let mut buses = BTreeSet::from([root]);
    for bus in root + 1..network.sites().len() {
        if network.parent(bus).is_some_and(|parent| buses.contains(&parent)) {
            buses.insert(bus);
        }
    }
    buses
}
