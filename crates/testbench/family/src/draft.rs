//! One tree while it is being changed: everything about a bus in one place.

use feederwide_central::Optimum;
use feederwide_grid::generate::Sampler;
use feederwide_grid::{BusSpec, Case, Conditions, Network, Problem};
use feederwide_model::{BusId, Device, DeviceId, DeviceRange, Line, Power, Session};

/// A tree. Bus 0 is the source, and the buses are in depth-first order.
#[derive(Clone)]
pub struct Draft {
    pub buses: Vec<Bus>,
    /// The energy price and the loss price of each session.
    pub prices: Vec<(f64, f64)>,
}

#[derive(Clone)]
pub struct Bus {
    /// The source's is 0, and its line means nothing.
    pub parent: usize,
    pub depth: usize,
    pub line: Line,
    pub band_pu: (f64, f64),
    pub is_low_voltage: bool,
    /// By session.
    pub loads: Vec<Power>,
    pub units: Vec<Unit>,
}

/// A device, with its range in each session.
#[derive(Clone)]
pub struct Unit {
    pub device: Device,
    pub ranges: Vec<DeviceRange>,
}

impl Unit {
    /// Makes it larger or smaller, at the same prices per MWh.
    pub fn scale(&mut self, factor: f64) {
        self.device.s_max_mva *= factor;
        self.device.cost_pp /= factor;
        self.device.cost_qq /= factor;
        self.ranges.iter_mut().for_each(|range| scale_range(range, factor));
    }
}

pub fn scale_range(range: &mut DeviceRange, factor: f64) {
    *range =
        DeviceRange { p_ref: factor * range.p_ref, p_min: factor * range.p_min, p_max: factor * range.p_max };
}

pub fn scale_power(power: &mut Power, factor: f64) {
    *power = Power { p: factor * power.p, q: factor * power.q };
}

impl Bus {
    pub fn scale_loads(&mut self, factor: f64) {
        self.loads.iter_mut().for_each(|load| scale_power(load, factor));
    }

    pub fn scale(&mut self, factor: f64) {
        self.scale_loads(factor);
        self.units.iter_mut().for_each(|unit| unit.scale(factor));
    }

    pub fn clear(&mut self) {
        self.scale_loads(0.0);
        self.units.clear();
    }

    pub fn scale_line(&mut self, factor: f64) {
        self.line.r_pu *= factor;
        self.line.x_pu *= factor;
    }
}

impl Draft {
    /// A case of one tree, keeping every `stride`th session.
    pub fn of(case: &Case, stride: usize) -> Self {
        let sessions: Vec<&Conditions> =
            case.sessions().step_by(stride).map(|n| case.conditions(n)).collect();
        let network = case.network();
        let unit = |at: usize| Unit {
            device: network.devices()[at].1,
            ranges: sessions.iter().map(|session| session.ranges[at]).collect(),
        };
        let buses = case.sites().iter().enumerate().map(|(at, site)| Bus {
            parent: case.parent(at).unwrap_or(0),
            depth: network.depth(at),
            line: site.line.unwrap_or(Line { r_pu: 0.0, x_pu: 0.0, i_max_pu: None }),
            band_pu: (site.v_min_pu, site.v_max_pu),
            is_low_voltage: false,
            loads: sessions.iter().map(|session| session.loads[at]).collect(),
            units: network.devices_at(at).map(unit).collect(),
        });
        let prices = sessions.iter().map(|session| (session.energy_price, session.loss_price)).collect();
        Self { buses: buses.collect(), prices }
    }

    pub fn sessions(&self) -> std::ops::Range<usize> {
        0..self.prices.len()
    }

    /// The buses other than the source.
    pub fn fed(&self) -> std::ops::Range<usize> {
        1..self.buses.len()
    }

    pub fn units_mut(&mut self) -> impl Iterator<Item = &mut Unit> {
        self.buses.iter_mut().flat_map(|bus| &mut bus.units)
    }

    /// For each bus, the total of `own` over it and all that it feeds.
    pub fn sum_below(&self, own: impl FnMut(&Bus) -> f64) -> Vec<f64> {
        let mut sums: Vec<f64> = self.buses.iter().map(own).collect();
        self.fed().rev().for_each(|bus| sums[self.buses[bus].parent] += sums[bus]);
        sums
    }

    /// For each bus, the nearest bus at or above it that `is_head`; at worst, the one next to the source.
    pub fn heads(&self, is_head: impl Fn(usize) -> bool) -> Vec<usize> {
        let mut heads: Vec<usize> = (0..self.buses.len()).collect();
        for bus in self.fed().filter(|&bus| self.buses[bus].parent != 0 && !is_head(bus)) {
            heads[bus] = heads[self.buses[bus].parent];
        }
        heads
    }

    /// The central optimum of a session, if one is found. Its setpoints are in the order of the units.
    pub fn optimum(&self, session: usize) -> Option<Optimum> {
        self.with_problem(session, |problem| feederwide_central::optimum(&problem).ok().flatten())
    }

    pub fn with_problem<T>(&self, session: usize, work: impl FnOnce(Problem) -> T) -> T {
        let case = assemble(std::slice::from_ref(self), |bus| bus as u64, |unit| unit as u64);
        work(case.problem(&case.network().trees()[0], Session(session as u32 + 1)))
    }
}

/// One case of all the trees, with ids that are shuffled and have gaps. The first tree's prices hold.
pub fn join(trees: Vec<Draft>, sampler: &mut Sampler) -> Case {
    let buses = || trees.iter().flat_map(|tree| &tree.buses);
    let bus_ids = scattered_ids(buses().count(), sampler);
    let device_ids = scattered_ids(buses().map(|bus| bus.units.len()).sum(), sampler);
    assemble(&trees, |bus| bus_ids[bus], |unit| device_ids[unit])
}

fn scattered_ids(count: usize, sampler: &mut Sampler) -> Vec<u64> {
    let (mut ids, mut next) = (Vec::new(), sampler.pick(&[0, 0, 1000, 5_000_000_000]));
    let widest_gap = sampler.pick(&[3, 20, 1000]);
    for made in 0..count {
        ids.push(next);
        ids.swap(made, sampler.index(0..made + 1));
        next += sampler.index(1..widest_gap) as u64;
    }
    ids
}

/// The functions give the id of each bus and unit from its position among all of them.
fn assemble(trees: &[Draft], bus_id: impl Fn(usize) -> u64, device_id: impl Fn(usize) -> u64) -> Case {
    let (mut specs, mut units) = (Vec::new(), Vec::new());
    for tree in trees {
        let source = specs.len();
        for (at, bus) in tree.buses.iter().enumerate() {
            let feed = (at > 0).then(|| (BusId(bus_id(source + bus.parent)), bus.line));
            let mut spec = BusSpec::new(BusId(bus_id(source + at)), feed, bus.band_pu.0, bus.band_pu.1);
            for unit in &bus.units {
                spec.devices.push(Device { id: DeviceId(device_id(units.len())), ..unit.device });
                units.push(unit);
            }
            specs.push(spec);
        }
    }
    let network = Network::new(specs).expect("a draft stays radial");
    let mut buses: Vec<_> = trees.iter().flat_map(|tree| &tree.buses).enumerate().collect();
    buses.sort_by_cached_key(|&(at, _)| network.bus_index(BusId(bus_id(at))));
    let mut units: Vec<_> = units.into_iter().enumerate().collect();
    units.sort_by_cached_key(|&(at, _)| network.device_index(DeviceId(device_id(at))));
    let conditions =
        trees[0].prices.iter().enumerate().map(|(session, &(energy_price, loss_price))| Conditions {
            energy_price,
            loss_price,
            loads: buses.iter().map(|(_, bus)| bus.loads[session]).collect(),
            ranges: units.iter().map(|(_, unit)| unit.ranges[session]).collect(),
            ..Conditions::default()
        });
    Case::new(network, conditions.collect())
}
