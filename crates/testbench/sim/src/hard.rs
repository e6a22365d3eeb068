//! Small feeders with what makes the sessions of a large region slow, or fails them. Each is drawn from a seed.

use crate::{Faults, Options};
use feederwide_channel::{LinkLayout, Profile};
use feederwide_faults::{DiskDamage, Effect, Fault, Script, Trigger, Who};
use feederwide_grid::Case;
use feederwide_grid::generate::{Recipe, generate, generate_region, region_depth};
use feederwide_model::{BusId, Device, DeviceId, DeviceKind, Session};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use std::time::Duration;

const BUSES: usize = 1200;
const MACHINES: usize = 20;
const OFFLINE_SHARE: f64 = 0.05;

/// What makes a session hard. All have the real layout and `bursty` links.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::EnumString, strum::VariantArray)]
#[strum(serialize_all = "kebab-case")]
pub enum Hardship {
    /// A twentieth of the devices are offline, as in all but the last.
    Offline,
    /// So are two large inverters, whose lines cannot carry their sun. They have never answered.
    UnseenInverters,
    /// The same, but their caps were read, so long before the second session that those are no longer trusted.
    AgedCaps,
    /// The same inverters have no caps, so the second session has no solution until they come back, 3 s after its forecast.
    ReturningInverters,
    /// Two sites are dark from before the first commit.
    DarkSites,
    /// The site with the weakest service is.
    DarkWeakSite,
    /// Two sites die after the first session, and then all the others restart. Nobody knows what those devices hold.
    ForgottenSites,
    /// Three sites are cut off after the first session, and may keep its setpoints.
    CutOffSites,
    /// A small feeder with transformers and three-phase devices anywhere, whose cost is hard to bound from below.
    WeakNeutrals,
}

impl Hardship {
    /// The case and the options for one `seed`. Odd ones are of the evening, unless they need the sun.
    pub fn scenario(self, seed: u64) -> (Case, Options) {
        let mut random = Pcg64Mcg::seed_from_u64(seed);
        let mut case = self.case(seed);
        let is_dark = self.has_dark_sites();
        let mut options = Options {
            links: Profile::Bursty,
            layout: LinkLayout::Real,
            machines: Some(MACHINES),
            // Standbys would take most of the time to simulate.
            failover: is_dark,
            witnesses: !is_dark,
            period: Duration::from_secs(if self == Self::AgedCaps { 920 } else { 75 }),
            seed,
            ..Options::default()
        };
        if self == Self::WeakNeutrals {
            return (case, options);
        }
        let inverters = overloading_inverters(&case);
        let mut devices = Vec::from_iter(case.network().devices().iter().map(|(_, device)| device.id));
        devices
            .retain(|&id| self != Self::ReturningInverters || inverters.iter().all(|one| one.device != id));
        let offline = devices.choose_multiple(&mut random, (OFFLINE_SHARE * devices.len() as f64) as usize);
        let mut faults =
            vec![lasting(1, 0.0, Who::Devices(offline.copied().collect()), Effect::Unreachable {})];
        let dead = Effect::SiteDead { disk: DiskDamage::PowerLoss };
        let darkness = if random.random_bool(0.5) { dead } else { Effect::SiteCutOff {} };
        let mut sites = |count| Who::Machines((0..MACHINES).choose_multiple(&mut random, count));
        match self {
            Self::Offline | Self::WeakNeutrals => {}
            Self::DarkSites => faults.push(lasting(1, 0.0, sites(2), darkness)),
            Self::ForgottenSites => {
                let dark = sites(2);
                let is_live = |machine: &usize| !matches!(&dark, Who::Machines(all) if all.contains(machine));
                let live = Who::Machines((0..MACHINES).filter(is_live).collect());
                let restart = lasting(1, 31.0, live, Effect::Kill { disk: DiskDamage::Intact });
                faults.extend([
                    Fault { for_s: Some(1.0), ..restart },
                    lasting(1, 30.0, dark, Effect::SiteDead { disk: DiskDamage::PowerLoss }),
                ]);
            }
            Self::CutOffSites => faults.push(lasting(1, 40.0, sites(3), Effect::SiteCutOff {})),
            Self::DarkWeakSite => {
                let machine =
                    options.machine_of(&case).expect("the machines suit the case")[weakest_bus(&case)];
                faults.push(lasting(1, 0.0, Who::Machine(machine), darkness));
            }
            Self::UnseenInverters | Self::AgedCaps | Self::ReturningInverters => {
                let returns = self == Self::ReturningInverters;
                case = with_weak_lines(case, &inverters, !returns, &mut random);
                let who = Who::Devices(inverters.iter().map(|one| one.device).collect());
                let lost = lasting(1, 0.0, who, Effect::Unreachable {});
                faults.push(if returns { Fault { after_s: 30.0, for_s: Some(48.0), ..lost } } else { lost });
            }
        }
        let lead_in_s = (self != Self::UnseenInverters).then_some(40.0);
        options.faults = Faults::Scripted(Script { lead_in_s, faults, ..Script::default() });
        (case, options)
    }

    fn has_dark_sites(self) -> bool {
        matches!(self, Self::DarkSites | Self::DarkWeakSite | Self::ForgottenSites | Self::CutOffSites)
    }

    fn case(self, seed: u64) -> Case {
        let needs_sun = !(self == Self::Offline || self.has_dark_sites());
        let start_hour = if needs_sun || seed.is_multiple_of(2) { 12.0 } else { 18.25 };
        let recipe = Recipe { sessions: 2, start_hour, seed, ..Recipe::default() };
        match self {
            Self::WeakNeutrals => generate(&Recipe { buses: 100, depth: 25, sessions: 4, ..recipe })
                .map(|case| case.unbalanced_anywhere(seed)),
            _ => generate_region(&Recipe { buses: BUSES, depth: region_depth(BUSES, 1), ..recipe }, 1),
        }
        .expect("the recipe is valid")
    }
}

fn lasting(session: u32, after_s: f64, who: Who, effect: Effect) -> Fault {
    let (session, on) = (Some(Session(session)), Trigger::Start);
    Fault { session, every: None, on, after_s, spread_s: 0.0, for_s: None, flaps: None, who, effect }
}

fn phases(case: &Case, bus: usize) -> f64 {
    case.sites()[bus].wiring.as_ref().map_or(1.0, |wiring| wiring.phases.count() as f64)
}

/// The bus at which one device can move the voltage most.
fn weakest_bus(case: &Case) -> usize {
    let swing_pu = |&(bus, device): &(usize, Device)| {
        let path = std::iter::successors(Some(bus), |&bus| case.parent(bus));
        let lines = path.filter_map(|bus| case.sites()[bus].line);
        lines.map(|line| line.r_pu.hypot(line.x_pu)).sum::<f64>() * device.s_max_mva / phases(case, bus)
    };
    let weakest =
        case.network().devices().iter().max_by(|one, other| swing_pu(one).total_cmp(&swing_pu(other)));
    weakest.expect("a region has devices").0
}

/// One that is alone at a leaf.
struct Inverter {
    bus: BusId,
    device: DeviceId,
    /// What it would export on each phase.
    spare_mw: f64,
}

/// The two with the most sun to spare, of those that their caps keep to less than half of that.
fn overloading_inverters(case: &Case) -> Vec<Inverter> {
    let (network, conditions, mut all) = (case.network(), case.conditions(Session(2)), Vec::new());
    for (&(bus, device), range) in network.devices().iter().zip(&conditions.ranges) {
        let is_alone = network.devices_at(bus).len() == 1 && network.links(bus).len() == 1;
        let load = conditions.loads[bus];
        let spare_mw = range.p_ref - load.p;
        let is_safe = load.p.hypot(load.q).max(device.fallback_mw.unwrap_or(spare_mw)) < 0.5 * spare_mw;
        if device.kind == DeviceKind::Solar && is_alone && is_safe {
            let spare_mw = spare_mw / phases(case, bus);
            all.push(Inverter { bus: case.sites()[bus].bus, device: device.id, spare_mw });
        }
    }
    all.sort_by(|one, other| other.spare_mw.total_cmp(&one.spare_mw));
    all.truncate(2);
    all
}

/// Rates the lines of these `inverters` at 62 to 95% of their sun.
fn with_weak_lines(case: Case, inverters: &[Inverter], keep_caps: bool, random: &mut Pcg64Mcg) -> Case {
    case.with_each_bus(|spec| {
        let Some(inverter) = inverters.iter().find(|one| one.bus == spec.bus) else { return };
        let (_, line) = spec.feed.as_mut().expect("a leaf has a line");
        line.i_max_pu = Some(inverter.spare_mw * random.random_range(0.62..0.95) / spec.v_max_pu);
        spec.devices[0].fallback_mw.take_if(|_| !keep_caps);
    })
}
