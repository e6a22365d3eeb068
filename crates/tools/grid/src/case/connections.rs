//! Connections in a case: what their rows must say, and how to make them of dispatched devices.

use super::read::expect_blank;
use super::{Case, Conditions};
use crate::generate::Sampler;
use crate::table::{Cell, InputError};
use crate::{Network, Problem, ReducedProblem};
use feederwide_model::{Bid, ControlMode, Device, DeviceKind, DeviceRange, Terms};
use std::collections::BTreeMap;

/// The price of the first MWh that a made-up connection is refused, and what refusing all of its rating adds to that. A generated solar plant has the same.
const REFUSAL_PRICES: (f64, f64) = (15.0, 10.0);
/// The floor of one whose solar has no fallback, as in South Australia.
const EXPORT_FLOOR_MW: f64 = 0.0015;

/// The `device` that was read from a row with these cells, if they suit its kind.
pub(super) fn checked(
    device: Device,
    [fallback, fallback_import, control, cost_p]: [Cell; 4],
) -> Result<Device, InputError> {
    if !device.is_connection() {
        let device = Device { fallback_import_mw: None, ..device };
        return expect_blank(&[fallback_import], "all but a connection").map(|()| device);
    }
    if device.fallback_mw.is_none_or(|mw| mw < 0.0) {
        return Err(fallback.error("but a connection needs the floor of its export limit there, from 0 up"));
    }
    if device.control != ControlMode::Fixed {
        return Err(control.error("but must be fixed for a connection"));
    }
    if device.cost_p < 0.0 {
        return Err(
            cost_p.error("but for a connection it is the price of a refused MWh, and must not be negative")
        );
    }
    Ok(Device { q_per_p: device.q_per_p.or(Some(0.0)), ..device })
}

impl Case {
    /// Whether any of its devices is a connection.
    pub fn has_connections(&self) -> bool {
        self.network.devices().iter().any(|(_, device)| device.is_connection())
    }

    /// The same case, in which the devices of a `share` of the buses are one connection each, or one on each set of phases.
    ///
    /// Such a site is forecast to do what its devices prefer, give or take `margin_mw`. The bus's load stays apart from it, and its
    /// import is not limited. The case's batteries must have no capacities yet.
    pub fn with_connections(self, share: f64, margin_mw: f64, seed: u64) -> Self {
        let (mut sampler, mut specs) = (Sampler::new(seed, 73), self.network.specs());
        let mut members = BTreeMap::new();
        for spec in specs.iter_mut().filter(|spec| !spec.devices.is_empty()) {
            if !sampler.chance(share) {
                continue;
            }
            let mut rest = std::mem::take(&mut spec.devices);
            while let Some(first) = rest.first().map(|device| device.id) {
                let phases = |id| spec.phases.as_ref().map(|own| own.connections[&id]);
                let parts = Vec::from_iter(rest.extract_if(.., |other| phases(other.id) == phases(first)));
                spec.devices.push(connection_of(&parts));
                members.insert(first, parts);
            }
            if let Some(own) = &mut spec.phases {
                own.connections.retain(|id, _| members.contains_key(id));
            }
        }
        let network = Network::new(specs).expect("the network keeps its shape");
        let former = |device: &Device| self.network.device_index(device.id).expect("it was there");
        let changed = |conditions: &Conditions| {
            let range = |(_, device): &(usize, Device)| {
                let Some(parts) = members.get(&device.id) else { return conditions.ranges[former(device)] };
                let p_ref: f64 = parts.iter().map(|part| conditions.ranges[former(part)].p_ref).sum();
                let [p_min, p_max] = [-margin_mw, margin_mw].map(|by| device.unlimited().cut(p_ref + by));
                DeviceRange { p_ref, p_min, p_max }
            };
            let offer = |(index, (_, device)): (usize, &(usize, Device))| {
                Some((index, *conditions.costs.get(&former(device)).filter(|_| !device.is_connection())?))
            };
            let (ranges, costs) = (network.devices().iter().map(range), network.devices().iter().enumerate());
            Conditions {
                ranges: ranges.collect(),
                costs: costs.filter_map(offer).collect(),
                ..conditions.clone()
            }
        };
        let conditions = self.conditions.iter().map(changed).collect();
        let planning = self.planning.as_ref().map(changed);
        Self { network, conditions, planning, charges: BTreeMap::new(), provisional: BTreeMap::new(), ..self }
    }
}

/// One site with these devices. It has the number of the first.
fn connection_of(parts: &[Device]) -> Device {
    let rating = |but| parts.iter().filter(|part| part.kind != but).map(|part| part.s_max_mva).sum::<f64>();
    let s_max_mva = rating(DeviceKind::Flex).max(rating(DeviceKind::Solar));
    let floor_mw = parts.iter().filter_map(|part| part.fallback_mw).reduce(f64::max);
    Device {
        q_per_p: Some(0.0),
        cost_p: REFUSAL_PRICES.0,
        cost_pp: REFUSAL_PRICES.1 / s_max_mva,
        fallback_mw: Some(floor_mw.unwrap_or(EXPORT_FLOOR_MW).min(s_max_mva)),
        ..Device::new(parts[0].id, DeviceKind::Connection, s_max_mva)
    }
}

impl<'a> Problem<'a> {
    /// The bid of each connection under its `terms`, by the tree's own indices.
    pub fn bids(&self, terms: impl Fn(usize, &Device) -> Terms) -> BTreeMap<usize, Bid> {
        let connections =
            self.priced_devices().enumerate().filter(|(_, (_, device, _))| device.is_connection());
        connections
            .map(|(at, (_, device, range))| (at, Bid::new(&device, range, terms(at, &device))))
            .collect()
    }

    /// The same problem, in which each connection may get anything from its floors to all that it asks.
    pub fn with_free_bids(self) -> ReducedProblem<'a> {
        self.with_bids(&self.bids(|_, device| Terms::free(device)))
    }

    /// The same problem, with each of these connections as the ordinary device that [stands for it](Bid::posed).
    pub fn with_bids(self, bids: &BTreeMap<usize, Bid>) -> ReducedProblem<'a> {
        self.with_devices(bids.iter().map(|(&at, bid)| (at, bid.posed(self.energy_price()))))
    }
}
