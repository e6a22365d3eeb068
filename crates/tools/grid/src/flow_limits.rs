//! How a power flow stands against a session's bounds on real power.

use crate::{PowerFlow, Problem};
use feederwide_model::{BusId, FlowLimit, Limit, Violation};

/// How far a flow is beyond one bound. Negative if there is room.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct FlowExcess {
    /// Where it arrives.
    pub bus: BusId,
    /// Which way is bounded.
    pub kind: Limit,
    /// In MW.
    pub mw: f64,
    /// In the bound's tolerances.
    pub tolerances: f64,
    /// Whether the bound is one side of a target.
    pub is_target: bool,
}

impl FlowExcess {
    /// As a session would report it.
    pub fn violation(self) -> Violation {
        Violation::new(self.bus, self.kind, self.mw)
    }

    /// That of its column, without the unit.
    pub fn name(self) -> &'static str {
        match self.kind {
            _ if self.is_target => "target",
            Limit::Import => "import_max",
            _ => "export_max",
        }
    }
}

impl Problem<'_> {
    /// Each bounded flow in `state`: its bus, its limit, and the real power that arrives.
    pub fn bounded_flows(&self, state: &PowerFlow) -> impl Iterator<Item = (BusId, FlowLimit, f64)> {
        self.flow_limits().map(|(at, limit)| (self.sites()[at].bus, limit, self.arriving_mw(state, at)))
    }

    /// The real power that arrives at one bus in `state`.
    pub fn arriving_mw(&self, state: &PowerFlow, at: usize) -> f64 {
        match state.phases.get(at) {
            Some(phases) => phases.voltage.dotc(&phases.current).re,
            None => state.flow[at].p - self.sites()[at].line.map_or(0.0, |line| line.r_pu * state.l[at]),
        }
    }

    /// The worst of the bounds on import, of those on export, and of the targets.
    pub(crate) fn flow_excesses(&self, state: &PowerFlow) -> [Option<FlowExcess>; 3] {
        let mut worst = [None::<FlowExcess>; 3];
        for (bus, limit, flow_mw) in self.bounded_flows(state) {
            for bound in limit.bounds() {
                let (kind, mw, is_target) = (bound.kind, bound.excess_mw(flow_mw), bound.is_target);
                let own = FlowExcess { bus, kind, mw, tolerances: mw / bound.tolerance_mw, is_target };
                let known = &mut worst[if is_target { 2 } else { usize::from(kind == Limit::Export) }];
                *known = known.filter(|known| known.tolerances >= own.tolerances).or(Some(own));
            }
        }
        worst
    }
}
