//! Whether setpoints are right: their cost, and how near the AC power flow comes to each kind of limit.

use crate::{FlowExcess, PowerFlow, Problem};
use feederwide_model::{
    BusId, Device, DeviceId, DeviceRange, KW_PER_MW, Limit, LimitCost, Power, Violation, tolerance,
};
use std::fmt;

/// The worst case of one kind of limit.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Excess<Id> {
    /// How far it is beyond its limit. Negative if there is room to spare.
    pub amount: f64,
    /// Where, unless the tree has no limit of this kind or its voltage collapses.
    pub at: Option<Id>,
}

impl<Id> Excess<Id> {
    const UNBOUNDED: Self = Self { amount: f64::INFINITY, at: None };

    fn worst(cases: impl Iterator<Item = (f64, Id)>) -> Self {
        cases.fold(Self { amount: f64::NEG_INFINITY, at: None }, |worst, (amount, id)| {
            let amount = if amount.is_nan() { f64::INFINITY } else { amount };
            if amount > worst.amount { Self { amount, at: Some(id) } } else { worst }
        })
    }
}

/// What some setpoints do to a tree. If the voltage collapses, the cost and the network's excesses are infinite.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Assessment {
    /// The cost an hour. A margin is charged from its edge, and a limit counts as kept to its tolerance.
    pub cost: f64,
    /// With best effort, what they would cost more without that tolerance, as they do in the problem itself.
    pub forgiven: f64,
    /// The most that the network goes beyond what is feasible at any price, in tolerances. Negative if all has room.
    pub worst_excess: f64,
    /// The voltage magnitude above its upper limit, per unit.
    pub voltage_high: Excess<BusId>,
    /// The voltage magnitude below its lower limit, per unit.
    pub voltage_low: Excess<BusId>,
    /// The current above its limit, as a share of the limit.
    pub current: Excess<BusId>,
    /// Those three again, from the edge of the margin wherever a limit has one.
    pub edges: [Excess<BusId>; 3],
    /// The worst of the bounds on import, of those on export, and of the targets.
    pub flows: [Option<FlowExcess>; 3],
    /// The setpoint outside its range or circle, in MW or MVA.
    pub device: Excess<DeviceId>,
}

impl Assessment {
    /// Whether the setpoints are feasible, to the published tolerances. Only best effort makes that less than the next.
    pub fn is_feasible(&self) -> bool {
        self.worst_excess <= 1.0 && self.device.amount <= tolerance::DEVICE_MW
    }

    /// Whether every limit holds to its published tolerance.
    pub fn within_limits(&self) -> bool {
        self.voltage_high.amount.max(self.voltage_low.amount) <= tolerance::VOLTAGE_PU
            && self.current.amount <= tolerance::CURRENT_SHARE
            && self.flows.iter().flatten().all(|flow| flow.tolerances <= 1.0)
            && self.device.amount <= tolerance::DEVICE_MW
    }

    /// Where this kind of limit has the least room, and its excess there. Nothing if the voltage collapses.
    pub fn violation(&self, limit: Limit) -> Option<Violation> {
        let excess = match limit {
            Limit::VoltageHigh => self.voltage_high,
            Limit::VoltageLow => self.voltage_low,
            Limit::Current => self.current,
            Limit::Import | Limit::Export => {
                let own = self.flows.into_iter().flatten().filter(|flow| flow.kind == limit);
                return own.map(FlowExcess::violation).min();
            }
        };
        Some(Violation::new(excess.at?, limit, excess.amount))
    }

    /// The kinds of network limit that are reached, to a tenth of their tolerance, or passed. One with a margin binds from its edge.
    pub fn binding(&self) -> impl Iterator<Item = &'static str> + use<> {
        self.binding_at().map(|(name, _)| name)
    }

    /// Each with the bus at which it has the least room, unless the voltage collapses.
    pub fn binding_at(&self) -> impl Iterator<Item = (&'static str, Option<BusId>)> + use<> {
        let [high, low, current] = self.edges;
        let kinds = [
            ("v_max", high.at, high.amount / tolerance::VOLTAGE_PU),
            ("v_min", low.at, low.amount / tolerance::VOLTAGE_PU),
            ("i_max", current.at, current.amount / tolerance::CURRENT_SHARE),
        ];
        let flows =
            self.flows.into_iter().flatten().map(|flow| (flow.name(), Some(flow.bus), flow.tolerances));
        kinds
            .into_iter()
            .chain(flows)
            .filter(|&(.., tolerances)| tolerances > -0.1)
            .map(|(name, at, _)| (name, at))
    }
}

/// Says which limits are broken, and where.
impl fmt::Display for Assessment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut broken = Vec::new();
        if self.cost == f64::INFINITY {
            broken.push("the voltage collapses".to_owned());
        }
        for (side, excess) in [("high", self.voltage_high), ("low", self.voltage_low)] {
            if let Some(bus) = excess.at.filter(|_| excess.amount > tolerance::VOLTAGE_PU) {
                broken.push(format!("the voltage at bus {bus} is {:.4} pu too {side}", excess.amount));
            }
        }
        if let Some(bus) = self.current.at.filter(|_| self.current.amount > tolerance::CURRENT_SHARE) {
            broken.push(format!("the current to bus {bus} is {:.2}% too high", 100.0 * self.current.amount));
        }
        let missed = self.flows.iter().flatten().filter(|flow| flow.tolerances > 1.0);
        broken.extend(missed.map(|flow| {
            format!(
                "the flow at bus {} misses its {}_kw by {:.1} kW",
                flow.bus,
                flow.name(),
                KW_PER_MW * flow.mw
            )
        }));
        if let Some(device) = self.device.at.filter(|_| self.device.amount > tolerance::DEVICE_MW) {
            broken.push(format!(
                "device {device} is {:.4} kW outside its range",
                KW_PER_MW * self.device.amount
            ));
        }
        if broken.is_empty() { f.write_str("within limits") } else { f.write_str(&broken.join("; ")) }
    }
}

/// How far one phase or one flow is beyond one limit. Negative if there is room.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LimitExcess {
    /// The index of its bus in the tree.
    pub at: usize,
    /// Which limit.
    pub kind: Limit,
    /// In the units of [`Limit::excess`].
    pub amount: f64,
    /// The same in tolerances.
    pub tolerances: f64,
}

/// A voltage or a current of a power flow, with its limit.
struct Limited {
    at: usize,
    bus: BusId,
    cost: LimitCost,
    magnitude: f64,
}

impl Limited {
    fn excess(&self) -> f64 {
        self.cost.kind.excess(self.cost.limit.at, self.magnitude)
    }

    fn beyond_edge(&self) -> f64 {
        self.cost.kind.excess(self.cost.margin.unwrap_or(self.cost.limit).at, self.magnitude)
    }
}

impl Problem<'_> {
    /// Puts one setpoint for each device of the tree through the AC power flow.
    pub fn assess(&self, setpoints: &[Power]) -> Assessment {
        let devices = self.devices().zip(setpoints);
        let device =
            Excess::worst(devices.map(|((_, device, range), &at)| (outside(device, range, at), device.id)));
        let Some(state) = self.power_flow(setpoints) else {
            let [voltage_high, voltage_low, current] = [Excess::UNBOUNDED; 3];
            let (cost, worst_excess) = (f64::INFINITY, f64::INFINITY);
            return Assessment {
                cost,
                forgiven: 0.0,
                worst_excess,
                voltage_high,
                voltage_low,
                current,
                edges: [Excess::UNBOUNDED; 3],
                flows: [None; 3],
                device,
            };
        };
        let limited = self.limited(|at, kind| magnitudes(&state, at, kind));
        let worst_of_each = |excess: fn(&Limited) -> f64| {
            Limit::ALL.map(|kind| {
                Excess::worst(
                    limited.iter().filter(|one| one.cost.kind == kind).map(|one| (excess(one), one.bus)),
                )
            })
        };
        let [voltage_high, voltage_low, current] = worst_of_each(Limited::excess);
        let charge =
            |tolerances| limited.iter().map(|one| one.cost.of(one.magnitude, tolerances)).sum::<f64>();
        let beyond_farthest = limited.iter().map(|Limited { cost, magnitude, .. }| {
            (cost.kind.excess(cost.farthest(), *magnitude) / cost.kind.tolerance(), ())
        });
        let flows = self.flow_excesses(&state);
        let beyond_farthest =
            beyond_farthest.chain(flows.into_iter().flatten().map(|flow| (flow.tolerances, ())));
        Assessment {
            cost: self.cost(setpoints, &state) + charge(1.0),
            forgiven: charge(0.0) - charge(1.0),
            worst_excess: Excess::worst(beyond_farthest).amount,
            voltage_high,
            voltage_low,
            current,
            edges: worst_of_each(Limited::beyond_edge),
            flows,
            device,
        }
    }

    /// Each limit that these setpoints exceed by more than its tolerance, worst first. None if the voltage collapses.
    pub fn violations(&self, setpoints: &[Power]) -> Vec<Violation> {
        let Some(state) = self.power_flow(setpoints) else { return Vec::new() };
        let limited = self.limited(|at, kind| magnitudes(&state, at, kind));
        let of_phases = limited.chunk_by(|a, b| (a.bus, a.cost.kind) == (b.bus, b.cost.kind));
        let violation = |one: &Limited| Violation::new(one.bus, one.cost.kind, one.excess());
        let worst = of_phases.filter_map(|phases| phases.iter().map(violation).min());
        let mut violations: Vec<_> = worst.filter(|violation| violation.tolerances() > 1).collect();
        let flows = self.flow_excesses(&state).into_iter().flatten();
        violations
            .extend(flows.filter(|flow| flow.tolerances > 1.0 && !flow.is_target).map(FlowExcess::violation));
        violations.sort();
        violations
    }

    /// One for each limit of each phase and for each bound on a flow, in an order that the setpoints do not change.
    /// Nothing if the voltage collapses.
    pub fn excesses(&self, setpoints: &[Power]) -> Option<Vec<LimitExcess>> {
        let state = self.power_flow(setpoints)?;
        Some(self.excesses_of(|at, kind| magnitudes(&state, at, kind), |at, _| self.arriving_mw(&state, at)))
    }

    /// The same, from the `magnitudes` and the `flow_mw` that each bus has against each kind of limit.
    pub(crate) fn excesses_of(
        &self,
        magnitudes: impl Fn(usize, Limit) -> Vec<f64>,
        flow_mw: impl Fn(usize, Limit) -> f64,
    ) -> Vec<LimitExcess> {
        let of_phase = |one: &Limited| {
            let (kind, amount) = (one.cost.kind, one.excess());
            LimitExcess { at: one.at, kind, amount, tolerances: amount / kind.tolerance() }
        };
        let mut all = Vec::from_iter(self.limited(magnitudes).iter().map(of_phase));
        for (at, limit) in self.flow_limits() {
            for bound in limit.bounds().filter(|bound| !bound.is_target) {
                let (kind, amount) = (bound.kind, bound.excess_mw(flow_mw(at, bound.kind)));
                all.push(LimitExcess { at, kind, amount, tolerances: amount / bound.tolerance_mw });
            }
        }
        all
    }

    /// Every limited magnitude, by bus and then by kind.
    fn limited(&self, magnitudes: impl Fn(usize, Limit) -> Vec<f64>) -> Vec<Limited> {
        let mut all = Vec::new();
        for at in 0..self.sites().len() {
            let site = self.limited_site(at);
            for cost in Limit::ALL.into_iter().filter_map(|kind| site.limit_cost(kind)) {
                let limited = |magnitude| Limited { at, bus: site.bus, cost, magnitude };
                all.extend(magnitudes(at, cost.kind).into_iter().map(limited));
            }
        }
        all
    }

    /// The cost an hour of `state`, in which the devices inject `setpoints`, without any charge for its limits.
    pub fn cost(&self, setpoints: &[Power], state: &PowerFlow) -> f64 {
        let devices = self
            .priced_devices()
            .zip(setpoints)
            .map(|((_, device, range), &at)| device.cost(range.p_ref, at));
        self.energy_price() * (state.flow[0].p - state.extra_load_mw + self.solar_available_mw())
            + self.loss_price() * state.losses_mw
            + devices.sum::<f64>()
    }
}

fn magnitudes(state: &PowerFlow, at: usize, kind: Limit) -> Vec<f64> {
    match (state.phases.get(at), kind) {
        (None, Limit::Current) => vec![state.l[at].sqrt()],
        (None, _) => vec![state.v[at].sqrt()],
        (Some(phases), Limit::Current) => phases.current.iter().map(|own| own.norm()).collect(),
        (Some(phases), _) => phases.limited.clone(),
    }
}

fn outside(device: &Device, range: DeviceRange, Power { p, q }: Power) -> f64 {
    if !(p.is_finite() && q.is_finite()) {
        return f64::INFINITY;
    }
    (range.p_min - p)
        .max(p - range.p_max)
        .max(p.hypot(q) - device.s_max_mva)
        .max(device.q_excess(Power { p, q }))
}
