//! One tree in one session.

use crate::{Conditions, Network, Tree};
use feederwide_model::{
    Correction, Device, DeviceId, DeviceKind, DeviceRange, FlowLimit, Leg, Limit, LimitCost, Line, PhaseLoad,
    Position, Power, Site, Wiring, tolerance,
};
use std::borrow::Cow;
use std::collections::BTreeMap;

/// What one session asks of one tree.
///
/// Its indices are the tree's own: bus 0 is the source, and device 0 is the tree's first. In a network of
/// one tree they are the network's indices.
#[derive(Clone, Copy, Debug)]
pub struct Problem<'a> {
    network: &'a Network,
    tree: &'a Tree,
    conditions: &'a Conditions,
    /// The tree's devices, each with the network's index of its bus.
    devices: &'a [(usize, Device)],
    ranges: &'a [DeviceRange],
    has_targets: bool,
    /// For each bus, or for none.
    room: &'a [Room],
    positions: &'a BTreeMap<DeviceId, Position>,
}

/// How far an optimum is to stay inside one bus's limits.
#[derive(Clone, Copy, Debug, Default)]
pub struct Room {
    /// For each [place](Leg::place) of a leg, and each of [`Limit::ALL`].
    pub legs_pu: [[f64; Limit::ALL.len()]; Leg::PLACES],
    /// For any bounds on its import and its export.
    pub flow_mw: [f64; 2],
    /// The most that its line may import, and export, if its rating's room is a [window](feederwide_model::Window).
    pub window_mw: [Option<f64>; 2],
}

/// A [`Problem`] in which some devices are fixed at their fallbacks.
#[derive(Clone, Debug)]
pub struct ReducedProblem<'a> {
    whole: Problem<'a>,
    devices: Vec<(usize, Device)>,
    ranges: Vec<DeviceRange>,
}

impl ReducedProblem<'_> {
    /// The problem, to be solved or assessed like any other.
    pub fn problem(&self) -> Problem<'_> {
        Problem { devices: &self.devices, ranges: &self.ranges, ..self.whole }
    }
}

impl<'a> Problem<'a> {
    /// The problem that `conditions` pose to a tree of `network`.
    pub fn new(network: &'a Network, tree: &'a Tree, conditions: &'a Conditions) -> Self {
        let (devices, ranges) =
            (&network.devices()[tree.devices.clone()], &conditions.ranges[tree.devices.clone()]);
        Self {
            network,
            tree,
            conditions,
            devices,
            ranges,
            has_targets: true,
            room: &[],
            positions: &conditions.positions,
        }
    }

    /// The same problem, in which a solver keeps this `room` at each bus. Setpoints are still assessed by the true limits.
    pub fn with_room(self, room: &'a [Room]) -> Self {
        Self { room, ..self }
    }

    /// The steppers that stand elsewhere than in the network.
    pub fn positions(&self) -> &'a BTreeMap<DeviceId, Position> {
        self.positions
    }

    /// The same problem with other such `positions`.
    pub fn with_positions(self, positions: &'a BTreeMap<DeviceId, Position>) -> Self {
        Self { positions, ..self }
    }

    /// One `limit` of one `leg` of a `bus`, as a solver is to keep it.
    pub fn keeping_room(&self, bus: usize, leg: &Leg, limit: LimitCost) -> LimitCost {
        self.room
            .get(bus)
            .map_or(limit, |room| limit.with_room(room.legs_pu[leg.place()][limit.kind as usize]))
    }

    /// The same problem with these devices left out, and so fixed at their fallbacks.
    pub fn without(self, left_out: impl IntoIterator<Item = usize>) -> ReducedProblem<'a> {
        let (mut devices, mut ranges) = (self.devices.to_vec(), self.ranges.to_vec());
        for index in left_out {
            (devices[index].1, ranges[index]) = devices[index].1.fixed_at_fallback(ranges[index]);
        }
        ReducedProblem { whole: self, devices, ranges }
    }

    /// The same problem, with these devices fixed at these real powers.
    pub fn with_fixed(self, powers_mw: impl IntoIterator<Item = (usize, f64)>) -> ReducedProblem<'a> {
        let ReducedProblem { whole, mut devices, mut ranges } = self.without([]);
        for (index, p) in powers_mw {
            (devices[index].1, ranges[index]) = devices[index].1.fixed_at(ranges[index], p);
        }
        ReducedProblem { whole, devices, ranges }
    }

    /// The same problem with these devices and ranges in place of its own. No offer replaces their costs.
    pub(crate) fn with_devices(
        self,
        others: impl IntoIterator<Item = (usize, (Device, DeviceRange))>,
    ) -> ReducedProblem<'a> {
        let mut changed = self.without([]);
        for (index, other) in others {
            (changed.devices[index].1, changed.ranges[index]) = other;
        }
        changed
    }

    /// The same problem, in which these devices have these caps while they have no setpoint.
    pub fn with_caps(self, caps_mw: &BTreeMap<usize, f64>) -> ReducedProblem<'a> {
        let mut changed = self.without([]);
        caps_mw.iter().for_each(|(&index, &cap_mw)| changed.devices[index].1.fallback_mw = Some(cap_mw));
        changed
    }

    /// The same problem, with each solar plant that has sun, and each connection that exports, this many times as large.
    pub fn with_more_solar(self, factor: f64) -> ReducedProblem<'a> {
        let mut changed = self.without([]);
        for ((_, device), DeviceRange { p_ref, p_min, p_max }) in
            changed.devices.iter_mut().zip(&mut changed.ranges)
        {
            if let Device {
                kind: DeviceKind::Solar | DeviceKind::Connection,
                s_max_mva,
                q_min_mvar,
                q_max_mvar,
                cost_pp,
                cost_qq,
                ..
            } = device
                && *p_ref > 0.0
            {
                let powers = [s_max_mva, p_ref, p_min, p_max].into_iter().chain(q_min_mvar).chain(q_max_mvar);
                powers.for_each(|power| *power *= factor);
                (*cost_pp, *cost_qq) = (*cost_pp / factor, *cost_qq / factor);
            }
        }
        changed
    }

    /// The buses.
    pub fn sites(&self) -> &'a [Site] {
        &self.network.sites()[self.tree.buses.clone()]
    }

    /// One of them with the limits of this session. If its jump factor leaves none, the bus refuses it, and this has the case's.
    pub fn limited_site(&self, bus: usize) -> Cow<'a, Site> {
        let (site, factor) =
            (&self.sites()[bus], self.conditions.jump_factors.get(&(self.tree.buses.start + bus)));
        let site = factor
            .and_then(|&factor| site.narrowed(Some(factor)).ok())
            .map_or(Cow::Borrowed(site), Cow::Owned);
        match self.correction(bus) {
            Some(correction) => Cow::Owned(site.into_owned().corrected(correction)),
            None => site,
        }
    }

    /// How measurements have corrected its model, if they have.
    pub fn correction(&self, bus: usize) -> Option<&'a Correction> {
        self.conditions.corrections.get(&(self.tree.buses.start + bus))
    }

    /// What the session asks of the real power that arrives at each bus, where it asks anything.
    pub fn flow_limits(&self) -> impl Iterator<Item = (usize, FlowLimit)> + use<'a> {
        let (source, has_targets, room) = (self.tree.buses.start, self.has_targets, self.room);
        let (sites, factors) = (self.network.sites(), &self.conditions.jump_factors);
        let given = self.conditions.flow_limits.range(self.tree.buses.clone()).map(|(bus, &limit)| {
            let limit = sites[*bus].narrowed_flow(limit, factors.get(bus).copied());
            let limit = limit.narrowed(room.get(bus - source).map_or([0.0; 2], |room| room.flow_mw));
            (bus - source, FlowLimit { target_mw: limit.target_mw.filter(|_| has_targets), ..limit })
        });
        let mut limits = BTreeMap::from_iter(given);
        for (bus, room) in room.iter().enumerate().filter(|(_, room)| room.window_mw != [None; 2]) {
            let FlowLimit { import_max_mw, export_max_mw, .. } = limits.entry(bus).or_default();
            for (most_mw, of_window) in [import_max_mw, export_max_mw].into_iter().zip(room.window_mw) {
                *most_mw = most_mw.iter().copied().chain(of_window).reduce(f64::min);
            }
        }
        limits.into_iter()
    }

    /// The same problem away from the expected point, where a flow need not meet its target.
    pub fn without_targets(self) -> Self {
        Self { has_targets: false, ..self }
    }

    /// The fixed consumption of each bus.
    pub fn loads(&self) -> &'a [Power] {
        &self.conditions.loads[self.tree.buses.clone()]
    }

    /// Whether the buses have phases.
    pub fn is_unbalanced(&self) -> bool {
        self.sites()[0].wiring.is_some()
    }

    /// Whether limits may be exceeded, at their prices.
    pub fn is_best_effort(&self) -> bool {
        self.sites()[0].softness.is_best_effort
    }

    /// The parts of an unbalanced bus's fixed consumption.
    pub fn phase_loads(&self, bus: usize) -> &'a [PhaseLoad] {
        self.conditions.phase_loads.get(&(self.tree.buses.start + bus)).map_or(&[], Vec::as_slice)
    }

    /// The circuit of an unbalanced bus, with its regulator and capacitors in this session's positions.
    ///
    /// # Panics
    /// If the tree is balanced.
    pub fn wiring(&self, bus: usize) -> Wiring {
        let mut wiring =
            Wiring::clone(self.sites()[bus].wiring.as_ref().expect("only an unbalanced bus has a wiring"));
        wiring.voltage_shares = self.correction(bus).copied().unwrap_or_default().voltage_shares;
        wiring.set_positions(self.phase_loads(bus));
        for (place, stepper) in self.sites()[bus].steppers().iter().enumerate() {
            if let Some(&position) = self.positions.get(&stepper.id) {
                wiring.move_stepper(place, position);
            }
        }
        wiring
    }

    /// The same, without a copy if the session leaves it as it is.
    pub(crate) fn wiring_in_force(&self, bus: usize) -> Cow<'a, Wiring> {
        let is_altered =
            self.correction(bus).is_some() || self.phase_loads(bus).iter().any(PhaseLoad::has_position);
        let is_plain =
            |own: &&Wiring| !is_altered && own.steppers.is_empty() && own.voltage_shares == [0.0; 3];
        self.sites()[bus]
            .wiring
            .as_deref()
            .filter(is_plain)
            .map_or_else(|| Cow::Owned(self.wiring(bus)), Cow::Borrowed)
    }

    /// Each bus but the source, with its parent and the line between them. Parents come first.
    pub fn lines(&self) -> impl DoubleEndedIterator<Item = (usize, usize, Line)> + use<'a> {
        let (network, source) = (self.network, self.tree.buses.start);
        let describe =
            move |bus| Some((bus - source, network.parent(bus)? - source, network.sites()[bus].line?));
        self.tree.buses.clone().filter_map(describe)
    }

    /// Each device, with its bus and its range in this session, [within its sun](Device::within_sun).
    pub fn devices(&self) -> impl ExactSizeIterator<Item = (usize, &'a Device, DeviceRange)> + use<'a> {
        let (source, pairs) = (self.tree.buses.start, self.devices.iter().zip(self.ranges));
        pairs.map(move |((bus, device), range)| (bus - source, device, device.within_sun(*range)))
    }

    /// Each device at this session's costs, with its bus and its range.
    pub fn priced_devices(&self) -> impl ExactSizeIterator<Item = (usize, Device, DeviceRange)> + use<'a> {
        let costs = &self.conditions.costs;
        self.devices().zip(self.tree.devices.clone()).map(|((bus, device, range), index)| {
            // A connection that has been posed has its offer in its costs.
            let is_posed = self.network.devices()[index].1.kind != device.kind;
            (bus, costs.get(&index).filter(|_| !is_posed).map_or(*device, |offer| offer.of(*device)), range)
        })
    }

    /// The price of energy drawn from the source.
    pub fn energy_price(&self) -> f64 {
        self.conditions.energy_price
    }

    /// The further price of energy lost in lines.
    pub fn loss_price(&self) -> f64 {
        self.conditions.loss_price_used()
    }

    /// The solar power available, which is paid for whether it is taken or not.
    pub fn solar_available_mw(&self) -> f64 {
        let solar = self.devices().filter(|(_, device, _)| device.kind == DeviceKind::Solar);
        solar.map(|(_, _, range)| range.p_ref).sum()
    }

    /// That, and what the connections prefer to export.
    pub fn sun_mw(&self) -> f64 {
        let sunny = self.devices().filter(|(_, device, _)| device.can_lose_sun());
        sunny.map(|(_, _, range)| range.p_ref.max(0.0)).sum()
    }

    /// What the devices would do if nobody managed them.
    pub fn preferred_setpoints(&self) -> Vec<Power> {
        let preferred = |(_, device, range): (usize, &Device, DeviceRange)| {
            let own = self.conditions.own_powers.get(&device.id).copied().unwrap_or_default();
            let p = own
                .p_per_preferred
                .map_or(range.p_ref.clamp(range.p_min, range.p_max), |share| share * range.p_ref);
            Power { p, q: self.own_q_mvar(device).unwrap_or(device.q_per_p.unwrap_or(0.0) * p) }
        };
        self.devices().map(preferred).collect()
    }

    /// The reactive power of one of its devices until a node takes that over, if the forecast gives one.
    pub fn own_q_mvar(&self, device: &Device) -> Option<f64> {
        Some(self.conditions.own_powers.get(&device.id)?.q_per_rating? * device.s_max_mva)
    }

    /// How far `cost` lies above `optimum`, as a share of it. One that a solver cannot tell from zero counts as a little more.
    pub fn relative_gap(&self, cost: f64, optimum: f64) -> f64 {
        let least = 1e-3 * tolerance::cost_scale(0.0, self.loads().iter().map(|load| load.p).sum());
        (cost - optimum) / optimum.abs().max(least).max(1e-4)
    }

    /// The same as a share of the [cost scale](tolerance::cost_scale), which has a floor.
    pub fn cost_gap(&self, cost: f64, optimum: f64) -> f64 {
        (cost - optimum) / tolerance::cost_scale(optimum, self.loads().iter().map(|load| load.p).sum())
    }
}
