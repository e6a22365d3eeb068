//! The radial network: its buses in depth-first order, and the shape of each tree.

use crate::{PhaseSpec, WiringError};
use feederwide_model::{
    BusId, ControlMode, Device, DeviceId, Jumps, Line, Port, Site, Softness, Stepper, Wiring,
};
use std::collections::HashMap;
use std::ops::Range;

/// A bus as a case describes it, from which a [`Network`] is built.
#[derive(Clone, Debug, PartialEq)]
pub struct BusSpec {
    /// This bus.
    pub bus: BusId,
    /// Its parent and the line from there. A source has neither.
    pub feed: Option<(BusId, Line)>,
    /// The lowest allowed voltage magnitude.
    pub v_min_pu: f64,
    /// The highest allowed voltage magnitude.
    pub v_max_pu: f64,
    /// The margins and the prices of its limits.
    pub softness: Softness,
    /// The devices at this bus.
    pub devices: Vec<Device>,
    /// Its phases, in an unbalanced tree. The line in `feed` is then [`PhaseSpec::mean_line`].
    pub phases: Option<PhaseSpec>,
    /// In a case from OpenDSS, how heavy loads narrow its limits.
    pub jumps: Option<Box<Jumps>>,
    /// Whether measurements correct neither its model, nor that of any bus beyond it.
    pub ends_corrections: bool,
}

impl BusSpec {
    /// A balanced bus with hard limits and no devices.
    pub fn new(bus: BusId, feed: Option<(BusId, Line)>, v_min_pu: f64, v_max_pu: f64) -> Self {
        Self {
            bus,
            feed,
            v_min_pu,
            v_max_pu,
            softness: Softness::default(),
            devices: Vec::new(),
            phases: None,
            jumps: None,
            ends_corrections: false,
        }
    }
}

/// Why some buses do not make a radial network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NetworkError {
    /// Two buses have this id.
    #[error("bus `{0}` is repeated")]
    RepeatedBus(BusId),
    /// Two devices have this id.
    #[error("device `{0}` is repeated")]
    RepeatedDevice(DeviceId),
    /// The first bus names the second as its parent, and there is no such bus.
    #[error("the parent of bus {0} is `{1}`, which is not a bus")]
    UnknownParent(BusId, BusId),
    /// The first bus is among its own ancestors, by way of its parent, the second.
    #[error("the parent of bus {0} is `{1}`, which closes a loop")]
    Loop(BusId, BusId),
    /// This bus's phases do not fit its parent's, or its devices.
    #[error("bus {0} {1}")]
    Wiring(BusId, WiringError),
}

/// One source and all that it feeds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tree {
    /// The id of its source, by which it is known in records and reports.
    pub source: BusId,
    /// The indices of its buses. The first is the source.
    pub buses: Range<usize>,
    /// The indices of its devices.
    pub devices: Range<usize>,
    /// The most hops from the source to a bus.
    pub depth: usize,
    /// The most hops between two buses.
    pub diameter: usize,
    /// The index of the bus whose farthest bus is nearest; of two, the one with the lower id.
    pub centre: usize,
}

/// Buses, lines and devices, in one or more trees.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Network {
    sites: Vec<Site>,
    /// By bus index, those of the sources. Any other's is in its wiring.
    source_phases: HashMap<usize, PhaseSpec>,
    /// By bus index, the [`PhaseSpec::ratio`] of each other bus that has one.
    ratios: HashMap<usize, Vec<f64>>,
    /// For each bus and port, the bus at the far end and its port for the same link.
    links: Vec<Vec<(usize, Port)>>,
    depths: Vec<usize>,
    first_device: Vec<usize>,
    devices: Vec<(usize, Device)>,
    trees: Vec<Tree>,
    bus_indices: HashMap<BusId, usize>,
    device_indices: HashMap<DeviceId, usize>,
}

impl Network {
    /// Orders the buses. The result does not depend on the order in which buses or devices are given.
    pub fn new(mut specs: Vec<BusSpec>) -> Result<Self, NetworkError> {
        specs.sort_by_key(|spec| spec.bus);
        if let Some(pair) = specs.windows(2).find(|pair| pair[0].bus == pair[1].bus) {
            return Err(NetworkError::RepeatedBus(pair[0].bus));
        }
        let parents = find_parents(&specs)?;
        let mut children = vec![Vec::new(); specs.len()];
        for (child, parent) in parents.iter().enumerate() {
            if let Some(parent) = *parent {
                children[parent].push(child);
            }
        }
        let mut network = Self::default();
        network.sites.reserve_exact(specs.len());
        network.devices.reserve_exact(specs.iter().map(|spec| spec.devices.len()).sum());
        for source in (0..specs.len()).filter(|&at| parents[at].is_none()) {
            let (first_bus, first_device) = (network.sites.len(), network.devices.len());
            let mut stack = vec![source];
            while let Some(at) = stack.pop() {
                network.append(&mut specs[at], children[at].len())?;
                stack.extend(children[at].iter().rev());
            }
            let tree = network.measure(first_bus..network.sites.len(), first_device..network.devices.len());
            network.trees.push(tree);
        }
        match specs.iter().position(|spec| network.bus_index(spec.bus).is_none()) {
            Some(unfed) => Err(loop_above(unfed, &specs, &parents)),
            None => Ok(network),
        }
    }

    /// Adds a bus whose parent has been added, and that will get so many `children`. Takes its phases and its devices.
    fn append(&mut self, spec: &mut BusSpec, children: usize) -> Result<(), NetworkError> {
        let index = self.sites.len();
        spec.devices.sort_by_key(|device| device.id);
        self.first_device.push(self.devices.len());
        for device in &spec.devices {
            if self.device_indices.insert(device.id, self.devices.len()).is_some() {
                return Err(NetworkError::RepeatedDevice(device.id));
            }
            self.devices.push((index, *device));
        }
        let parent = spec.feed.map(|(parent, _)| self.bus_indices[&parent]);
        let mut wiring = self.wire(spec, parent).map_err(|error| NetworkError::Wiring(spec.bus, error))?;
        wiring.iter_mut().for_each(|wiring| wiring.children.reserve_exact(children));
        match spec.phases.take() {
            Some(phases) if parent.is_none() => _ = self.source_phases.insert(index, phases),
            Some(phases) if !phases.ratio.is_empty() => _ = self.ratios.insert(index, phases.ratio),
            _ => {}
        }
        let (mut links, mut neighbours) =
            (Vec::with_capacity(1 + children), Vec::with_capacity(1 + children));
        links.extend(parent.map(|parent| (parent, self.links[parent].len())));
        neighbours.extend(spec.feed.map(|(parent, _)| parent));
        self.links.push(links);
        self.depths.push(parent.map_or(0, |parent| self.depths[parent] + 1));
        if let Some(parent) = parent {
            self.links[parent].push((index, 0));
            self.sites[parent].neighbours.push(spec.bus);
        }
        self.bus_indices.insert(spec.bus, index);
        self.sites.push(Site {
            bus: spec.bus,
            line: spec.feed.map(|(_, line)| line),
            neighbours,
            v_min_pu: spec.v_min_pu,
            v_max_pu: spec.v_max_pu,
            softness: spec.softness,
            devices: std::mem::take(&mut spec.devices),
            wiring: wiring.map(Box::new),
            jumps: spec.jumps.clone(),
            registered_at: None,
            is_uncorrected: spec.ends_corrections
                || parent.is_some_and(|parent| self.sites[parent].is_uncorrected),
            omits_shard: false,
        });
        Ok(())
    }

    fn wire(&mut self, spec: &BusSpec, parent: Option<usize>) -> Result<Option<Wiring>, WiringError> {
        let wiring = match (&spec.phases, parent.map(|parent| &mut self.sites[parent].wiring)) {
            (None, None | Some(None)) => return Ok(None),
            (Some(own), None) => own.as_source(spec.v_max_pu)?,
            (Some(own), Some(Some(parent))) => own.fed_by(parent)?,
            _ => return Err(WiringError::Mixed),
        };
        let is_placed =
            |device: &Device| wiring.connections.get(&device.id).is_some_and(|at| wiring.phases.has(*at));
        if spec.devices.iter().all(is_placed) { Ok(Some(wiring)) } else { Err(WiringError::Device) }
    }

    fn measure(&self, buses: Range<usize>, devices: Range<usize>) -> Tree {
        let reach = self.latest_arrivals(buses.clone(), &vec![0.0; buses.len()], 1.0);
        let hops = |bus: usize| reach[bus - buses.start] as usize;
        Tree {
            source: self.sites[buses.start].bus,
            depth: hops(buses.start),
            diameter: buses.clone().map(hops).fold(0, usize::max),
            centre: buses.clone().min_by_key(|&bus| (hops(bus), self.sites[bus].bus)).unwrap_or(buses.start),
            buses,
            devices,
        }
    }

    /// If every bus of the tree `buses` sends news at its entry in `times`, and each hop takes `hop`: when each
    /// bus has heard from all.
    pub fn latest_arrivals(&self, buses: Range<usize>, times: &[f64], hop: f64) -> Vec<f64> {
        let lines =
            || buses.clone().filter_map(|bus| Some((bus - buses.start, self.parent(bus)? - buses.start)));
        // The last and the last but one arrival at each bus, each over a different link or from the bus itself.
        let mut last: Vec<[f64; 2]> = times.iter().map(|&time| [time, f64::NEG_INFINITY]).collect();
        let arrive = |[a, b]: [f64; 2], time: f64| [a.max(time), b.max(a.min(time))];
        for (child, parent) in lines().rev() {
            last[parent] = arrive(last[parent], last[child][0] + hop);
        }
        for (child, parent) in lines() {
            let came_from_child = last[parent][0] == last[child][0] + hop;
            last[child] = arrive(last[child], last[parent][usize::from(came_from_child)] + hop);
        }
        last.into_iter().map(|[time, _]| time).collect()
    }

    /// For each bus, the sum of `values` over it and all that it feeds.
    pub(crate) fn sum_below(&self, mut values: Vec<f64>) -> Vec<f64> {
        for (bus, parent) in (0..values.len()).rev().filter_map(|bus| Some((bus, self.parent(bus)?))) {
            values[parent] += values[bus];
        }
        values
    }

    /// What each bus's controller is told, by bus index.
    pub fn sites(&self) -> &[Site] {
        &self.sites
    }

    /// Whether any tree's buses have phases.
    pub fn is_unbalanced(&self) -> bool {
        !self.source_phases.is_empty()
    }

    /// Whether any device is in [`ControlMode::Curve`].
    pub fn has_curves(&self) -> bool {
        self.devices.iter().any(|(_, device)| device.control == ControlMode::Curve)
    }

    /// The trees, in the order of their sources' ids.
    pub fn trees(&self) -> &[Tree] {
        &self.trees
    }

    /// The position in [`Self::trees`] of the tree that holds a bus.
    pub fn tree_of(&self, bus: usize) -> usize {
        self.trees.partition_point(|tree| tree.buses.end <= bus)
    }

    /// The bus that feeds `bus`, unless it is a source.
    pub fn parent(&self, bus: usize) -> Option<usize> {
        self.sites[bus].parent_port().map(|port| self.links[bus][port].0)
    }

    /// For each port of `bus`, the bus at the far end and that bus's port for the same link.
    pub fn links(&self, bus: usize) -> &[(usize, Port)] {
        &self.links[bus]
    }

    /// The hops from its source to `bus`.
    pub fn depth(&self, bus: usize) -> usize {
        self.depths[bus]
    }

    /// Every device with the index of its bus, by device index.
    pub fn devices(&self) -> &[(usize, Device)] {
        &self.devices
    }

    /// Every stepper, with the index of its bus.
    pub fn steppers(&self) -> impl Iterator<Item = (usize, Stepper)> {
        let sites = self.sites.iter().enumerate();
        sites.flat_map(|(bus, site)| site.steppers().iter().map(move |&stepper| (bus, stepper)))
    }

    /// The indices of the devices at `bus`, in the order of [`Site::devices`].
    pub fn devices_at(&self, bus: usize) -> Range<usize> {
        self.first_device[bus]..self.first_device[bus] + self.sites[bus].devices.len()
    }

    /// The index of a bus.
    pub fn bus_index(&self, id: BusId) -> Option<usize> {
        self.bus_indices.get(&id).copied()
    }

    /// The index of a device.
    pub fn device_index(&self, id: DeviceId) -> Option<usize> {
        self.device_indices.get(&id).copied()
    }

    /// The descriptions from which [`Self::new`] builds this network again, by bus index.
    pub fn specs(&self) -> Vec<BusSpec> {
        (0..self.sites.len()).map(|bus| self.spec(bus)).collect()
    }

    pub(crate) fn spec(&self, bus: usize) -> BusSpec {
        let (site, ratio) = (&self.sites[bus], self.ratios.get(&bus).cloned().unwrap_or_default());
        let fed = site.wiring.as_ref().and_then(|wiring| PhaseSpec::of_fed(wiring, ratio));
        BusSpec {
            bus: site.bus,
            feed: site.line.map(|line| (site.neighbours[0], line)),
            v_min_pu: site.v_min_pu,
            v_max_pu: site.v_max_pu,
            softness: site.softness,
            devices: site.devices.clone(),
            phases: fed.or_else(|| self.source_phases.get(&bus).cloned()),
            jumps: site.jumps.clone(),
            ends_corrections: site.is_uncorrected
                && self.parent(bus).is_none_or(|parent| !self.sites[parent].is_uncorrected),
        }
    }
}

fn find_parents(sorted: &[BusSpec]) -> Result<Vec<Option<usize>>, NetworkError> {
    let find = |child, parent| {
        let found = sorted.binary_search_by_key(&parent, |spec| spec.bus);
        found.map_err(|_| NetworkError::UnknownParent(child, parent))
    };
    sorted.iter().map(|spec| spec.feed.map(|(parent, _)| find(spec.bus, parent)).transpose()).collect()
}

/// A bus that no source feeds hangs below a loop, and climbing as many hops as there are buses ends inside it.
fn loop_above(unfed: usize, specs: &[BusSpec], parents: &[Option<usize>]) -> NetworkError {
    let climb = |at: usize| parents[at].unwrap_or(at);
    let inside = (0..specs.len()).fold(unfed, |at, _| climb(at));
    NetworkError::Loop(specs[inside].bus, specs[climb(inside)].bus)
}
