//! Which machines a run has. Each starts from the bundle that `provision` writes for it.

use crate::bundles::Bundles;
use crate::engine::Engine;
use crate::machine::{Atlas, Bus, Equipment, HANDLING, Machine, SavedIterates, World};
use crate::{Error, Faults, Options};
use feederwide_faults::{Effect, ScheduledFault, Trigger};
use feederwide_grid::Case;
use feederwide_model::HostId;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use std::collections::BTreeSet;
use std::sync::Arc;

/// Small enough to balance the load and to stay in a core's cache, and large enough to be worth a task.
const BUSES_PER_REGION: usize = 64;

struct Placement<'a> {
    case: &'a Case,
    options: &'a Options,
    bundles: Bundles,
    atlas: Arc<Atlas>,
    /// By bus.
    scheduled_faults: Vec<Vec<ScheduledFault>>,
    saved_iterates: Vec<SavedIterates>,
}

/// The engine of a run, with all its machines and their faults, and the bundles that they start from.
pub(crate) fn engine(case: &Case, options: &Options) -> Result<(Engine, Bundles), Error> {
    let placement = Placement::new(case, options)?;
    // Without a least delay, regions could only creep. One region jumps from each event to the next.
    let min_delay = options.links.min_delay();
    // Nor do regions know of the ways to a moved device, or to a second copy.
    let mut faults = placement.scheduled_faults.iter().flatten();
    let has_other_ways =
        faults.any(|fault| matches!(fault.effect, Effect::MoveDevice { .. } | Effect::SecondCopy { .. }));
    let buses_per_region = if min_delay.is_zero() || has_other_ways { usize::MAX } else { BUSES_PER_REGION };
    let (mut regions, mut held) = (Vec::<Vec<Machine>>::new(), usize::MAX);
    for (host, entry) in (0..).map(HostId).zip(&placement.bundles.fleet.hosts) {
        if held >= buses_per_region {
            regions.push(Vec::new());
            held = 0;
        }
        regions.last_mut().expect("one was just made").push(placement.machine(host));
        held += entry.buses.len();
    }
    let spares = placement.atlas.spares.keys().map(|&host| placement.machine(host).into_spare());
    regions.last_mut().expect("a case has a bus").extend(spares);
    Ok((Engine::new(regions, min_delay + HANDLING), placement.bundles))
}

impl<'a> Placement<'a> {
    fn new(case: &'a Case, options: &'a Options) -> Result<Self, Error> {
        let (bundles, mut atlas) = Bundles::new(case, &options.host_of(case)?, options);
        let saved_iterates = case.sites().iter().map(|_| SavedIterates::default()).collect();
        let scheduled_faults = options.scheduled_faults(case)?;
        let copies = scheduled_faults
            .iter()
            .flatten()
            .filter(|fault| matches!(fault.effect, Effect::SecondCopy { .. }));
        let replaced = BTreeSet::from_iter(copies.map(|fault| atlas.home_of(case.sites()[fault.bus].bus)));
        atlas.spares = replaced.into_iter().zip((bundles.fleet.hosts.len() as u32..).map(HostId)).collect();
        Ok(Self { case, options, bundles, atlas: Arc::new(atlas), scheduled_faults, saved_iterates })
    }

    fn is_home(&self, host: HostId, bus: usize) -> bool {
        self.atlas.home_of(self.case.sites()[bus].bus) == host
    }

    fn machine(&self, host: HostId) -> Machine {
        let (options, config) = (self.options, self.bundles.config(host));
        let index = |bus| self.case.network().bus_index(bus).expect("a new bundle has buses of the case");
        let indices = Vec::from_iter(config.buses.iter().map(|bus| index(bus.site.bus)));
        let bus = |&bus: &usize| {
            let tree = self.bundles.fleet.trees[bus];
            let equipment =
                self.is_home(host, bus).then(|| Equipment::new(self.case, bus, options.devices, tree));
            let saved_iterates = (options.faults != Faults::None).then(|| self.saved_iterates[bus].clone());
            Bus::new(&self.case.sites()[bus], bus, equipment, saved_iterates)
                .revised_for(&self.scheduled_faults[bus])
        };
        let (buses, faults) = (indices.iter().map(bus).collect(), self.faults_at(host, &indices));
        Machine::new(
            host,
            config,
            buses,
            self.atlas.clone(),
            World::of(options),
            &faults,
            random(options.seed, host),
        )
    }

    /// A fault of a whole machine hits a bus's home, and only once if the clock sets it off. Any other follows its bus.
    fn faults_at(&self, host: HostId, buses: &[usize]) -> Vec<ScheduledFault> {
        let mut kept: Vec<ScheduledFault> = Vec::new();
        for &scheduled in buses.iter().flat_map(|&bus| &self.scheduled_faults[bus]) {
            let is_same = |other: &ScheduledFault| {
                scheduled.on == Trigger::Start && ScheduledFault { bus: scheduled.bus, ..*other } == scheduled
            };
            if !scheduled.is_machine_wide()
                || (self.is_home(host, scheduled.bus) && !kept.iter().any(is_same))
            {
                kept.push(scheduled);
            }
        }
        kept
    }
}

/// The random numbers of one machine.
pub(crate) fn random(seed: u64, machine: HostId) -> Pcg64Mcg {
    let seed = Pcg64Mcg::seed_from_u64(seed).random::<u128>();
    Pcg64Mcg::seed_from_u64(Pcg64Mcg::new(seed).random::<u64>() ^ u64::from(machine.0))
}
