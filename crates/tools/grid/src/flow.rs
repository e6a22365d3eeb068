//! The exact AC power flow of a tree, by backward and forward sweeps of the branch-flow equations.
//!
//! For bus `j` with parent `i` (Baran and Wu, 1989):
//!
//! ```text
//! P_j = demand_p_j + sum(P of children) + r l_j        likewise Q_j, with x
//! v_j = v_i - 2 (r P_j + x Q_j) + (r² + x²) l_j
//! l_j = (P_j² + Q_j²) / v_i
//! ```
//!
//! Starting from no losses, the sweeps reach the high-voltage solution if there is one.

use crate::{PhaseState, Problem};
use feederwide_model::{Device, Power};

const MOST_SWEEPS: usize = 500;

/// The state of a tree, by the tree's own bus indices.
#[derive(Clone, Debug, PartialEq)]
pub struct PowerFlow {
    /// The flow into each bus's line at its parent, over all phases. At the source, the power drawn from it.
    pub flow: Vec<Power>,
    /// The squared current in each bus's line, on its most loaded phase; 0 at the source.
    pub l: Vec<f64>,
    /// The squared voltage at each bus. Of several, the one that has the least room within the bus's limits.
    pub v: Vec<f64>,
    /// The real power that is lost in all the lines.
    pub losses_mw: f64,
    /// How much more real power the loads consume than they would at their nominal voltages.
    pub extra_load_mw: f64,
    /// The phasors at each bus of an unbalanced tree. Otherwise empty.
    pub phases: Vec<PhaseState>,
}

impl Problem<'_> {
    /// The state of the tree when each device injects its setpoint, or nothing if the voltage collapses.
    ///
    /// # Panics
    /// If there is not one setpoint for each device of the tree.
    pub fn power_flow(&self, setpoints: &[Power]) -> Option<PowerFlow> {
        if self.is_unbalanced() {
            return self.unbalanced_flow(setpoints);
        }
        let demand = self.net_demand(setpoints);
        let lines: Vec<_> = self.lines().collect();
        let (mut flow, mut l) = (demand.clone(), vec![0.0; demand.len()]);
        let mut v = vec![self.sites()[0].v_max_pu.powi(2); demand.len()];
        for _ in 0..MOST_SWEEPS {
            flow.copy_from_slice(&demand);
            for &(bus, parent, line) in lines.iter().rev() {
                flow[bus].p += line.r_pu * l[bus];
                flow[bus].q += line.x_pu * l[bus];
                flow[parent].p += flow[bus].p;
                flow[parent].q += flow[bus].q;
            }
            let mut settled = true;
            for &(bus, parent, line) in &lines {
                let (Power { p, q }, r, x) = (flow[bus], line.r_pu, line.x_pu);
                v[bus] = v[parent] - 2.0 * (r * p + x * q) + (r * r + x * x) * l[bus];
                if !(v[bus] > 0.0 && v[bus].is_finite()) {
                    return None;
                }
                let current = (p * p + q * q) / v[parent];
                settled &= (current - l[bus]).abs() <= 1e-11 * current + 1e-16;
                l[bus] = current;
            }
            if settled {
                let losses_mw = lines.iter().map(|(bus, _, line)| line.r_pu * l[*bus]).sum();
                return Some(PowerFlow { flow, l, v, losses_mw, extra_load_mw: 0.0, phases: Vec::new() });
            }
        }
        None
    }

    /// The voltage magnitude that `device`, which is at `bus`, measures in this `state`.
    pub fn terminal_voltage(&self, state: &PowerFlow, bus: usize, device: &Device) -> f64 {
        let site = self.limited_site(bus);
        match &site.wiring {
            Some(wiring) => wiring.terminal_voltage(device, state.phases[bus].voltage.as_slice()),
            None => state.v[bus].sqrt() * self.correction(bus).map_or(1.0, |own| own.terminal_factor(&site)),
        }
    }

    fn net_demand(&self, setpoints: &[Power]) -> Vec<Power> {
        assert_eq!(setpoints.len(), self.devices().len(), "one setpoint for each device of the tree");
        let mut demand = self.loads().to_vec();
        for ((bus, ..), setpoint) in self.devices().zip(setpoints) {
            demand[bus].p -= setpoint.p;
            demand[bus].q -= setpoint.q;
        }
        demand
    }
}
