//! The rows of `Case.power_flow`.

use feederwide_grid::Case;
use feederwide_model::{KW_PER_MW, Power, Session};
use pyo3::prelude::*;
use std::collections::BTreeMap;

/// One phase of a bus, with the current that feeds it. A balanced bus has one, without a digit or an angle.
#[derive(IntoPyObject)]
pub struct Phasor {
    bus: u64,
    phase: u8,
    v_pu: f64,
    angle_deg: f64,
    i_pu: f64,
}

/// `told` has the kW and kvar of devices by their numbers. The others inject what they prefer.
pub fn phasors(case: &Case, session: Session, told: &BTreeMap<u64, (f64, f64)>) -> Option<Vec<Phasor>> {
    let mut rows = Vec::new();
    for tree in case.network().trees() {
        let problem = case.problem(tree, session);
        let mut setpoints = problem.preferred_setpoints();
        for (setpoint, (_, device, _)) in setpoints.iter_mut().zip(problem.devices()) {
            if let Some((p_kw, q_kvar)) = told.get(&device.id.0) {
                *setpoint = Power { p: p_kw / KW_PER_MW, q: q_kvar / KW_PER_MW };
            }
        }
        let flow = problem.power_flow(&setpoints)?;
        for (at, site) in problem.sites().iter().enumerate() {
            let bus = site.bus.0;
            let Some(wiring) = &site.wiring else {
                let (v_pu, i_pu) = (flow.v[at].sqrt(), flow.l[at].sqrt());
                rows.push(Phasor { bus, phase: 0, v_pu, angle_deg: f64::NAN, i_pu });
                continue;
            };
            for (place, &phase) in wiring.phases.digits().iter().enumerate() {
                let (v_pu, angle) = flow.phases[at].voltage[place].to_polar();
                let i_pu = flow.phases[at].current[place].norm();
                rows.push(Phasor { bus, phase, v_pu, angle_deg: angle.to_degrees(), i_pu });
            }
        }
    }
    Some(rows)
}
