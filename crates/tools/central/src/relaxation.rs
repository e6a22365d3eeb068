//! The branch-flow relaxation (Farivar and Low, 2013) as a cone program. For bus `j` with parent `i`:
//!
//! ```text
//! P_j - r l_j = load_p_j - sum(p of devices at j) + sum(P of children of j)       likewise Q, with x
//! v_j = v_i - 2 (r P_j + x Q_j) + (r² + x²) l_j
//! l_j v_i >= P_j² + Q_j²,   v_min² <= v_j <= v_max²,   l_j <= i_max²
//! ```
//!
//! Flows span five orders of magnitude between a trunk and a leaf, and `l` spans ten. So each variable and each
//! row is scaled by the apparent power of everything at and below its bus. Where the relaxation invents losses,
//! a light line can carry thousands of times that, so it is solved again with sizes that allow for it.

use crate::conic::{Affine, Program, Variable};
use feederwide_grid::Problem;
use feederwide_model::{Leg, Limit, LimitCost, Line, Power};

/// The scale of a line that feeds nothing, in MVA.
const LEAST_SIZE: f64 = 1e-4;

/// What is known of a bus while the program is being built.
struct Bus {
    size: f64,
    /// The source's, until its line is added.
    v: Affine,
    /// The real and reactive power that the bus needs, less what its line delivers.
    shortfall: [Affine; 2],
    /// The real power that its line delivers.
    delivered: Affine,
}

/// The program, and the squared current of each line that has an impedance, by its bus.
pub fn relaxation(problem: &Problem, sizes: &[f64]) -> (Program, Vec<(usize, Variable)>) {
    let (mut program, mut currents) = (Program::default(), Vec::new());
    let source_v = problem.sites()[0].v_max_pu.powi(2);
    let start = |(&size, load): (&f64, &Power)| Bus {
        size,
        v: source_v.into(),
        shortfall: [load.p.into(), load.q.into()],
        delivered: Affine::default(),
    };
    let mut buses: Vec<Bus> = sizes.iter().zip(problem.loads()).map(start).collect();
    for (bus, device, range) in problem.priced_devices() {
        let [p, q] = program.add_device(&device, range);
        buses[bus].shortfall[0] += p * -1.0;
        buses[bus].shortfall[1] += q * -1.0;
    }
    for (at, parent, line) in problem.lines() {
        let [bus, parent] = buses.get_disjoint_mut([at, parent]).expect("no bus is its own parent");
        let kinds = [Limit::VoltageLow, Limit::VoltageHigh, Limit::Current];
        let limits = kinds.map(|kind| {
            Some(problem.keeping_room(at, &Leg::BALANCED, problem.limited_site(at).limit_cost(kind)?))
        });
        let l = add_line(&mut program, line, limits, bus, parent);
        program.add_cost(l * (problem.loss_price() * line.r_pu));
        // Without impedance it may be anything, and says nothing of the flow.
        currents.extend((line.r_pu.hypot(line.x_pu) > 0.0).then_some((at, l)));
    }
    let drawn = buses[0].shortfall[0].clone();
    buses[0].delivered = drawn.clone();
    for (at, limit) in problem.flow_limits() {
        program.add_flow_limit(limit, &buses[at].delivered, sizes[at]);
    }
    program.add_cost((drawn + problem.solar_available_mw()) * problem.energy_price());
    for Bus { size, shortfall, .. } in buses.into_iter().skip(1) {
        shortfall.into_iter().for_each(|shortfall| program.require_zero(shortfall * size.recip()));
    }
    (program, currents)
}

/// The size of each line's flow in the physics.
pub fn natural_sizes(problem: &Problem) -> Vec<f64> {
    let mut sizes: Vec<f64> = problem.loads().iter().map(|load| load.p.hypot(load.q)).collect();
    problem.devices().for_each(|(bus, device, _)| sizes[bus] += device.s_max_mva);
    problem.lines().rev().for_each(|(bus, parent, _)| sizes[parent] += sizes[bus]);
    sizes.into_iter().map(|size| size.max(LEAST_SIZE)).collect()
}

/// Sizes that leave room for invented currents: up to a line's limit, or until it loses a tenth of what its
/// whole tree handles.
pub fn roomy_sizes(problem: &Problem, handled_mva: f64) -> Vec<f64> {
    let mut sizes = natural_sizes(problem);
    for (bus, _, line) in problem.lines() {
        let wasteful = (0.1 * handled_mva / line.r_pu.hypot(line.x_pu)).sqrt().min(1e3 * handled_mva);
        sizes[bus] = sizes[bus].max(line.i_max_pu.map_or(wasteful, |i_max| i_max.min(wasteful)));
    }
    sizes
}

/// Adds the line from `parent` to `bus`, and returns its squared current.
fn add_line(
    program: &mut Program,
    line: Line,
    limits: [Option<LimitCost>; 3],
    bus: &mut Bus,
    parent: &mut Bus,
) -> Variable {
    let (r, x, size) = (line.r_pu, line.x_pu, bus.size);
    let [p, q, l, v] = [size, size, size * size, 1.0].map(|size| program.variable(size));
    (bus.v, bus.delivered) = (v.into(), p * 1.0 - l * r);
    for (part, (flow, impedance)) in [(p, r), (q, x)].into_iter().enumerate() {
        parent.shortfall[part] += flow;
        bus.shortfall[part] += l * impedance - flow;
    }
    program.require_zero(parent.v.clone() - (p * r + q * x) * 2.0 + l * (r * r + x * x) - v);
    for cost in limits.into_iter().flatten() {
        let (square, unit) =
            if cost.kind == Limit::Current { (l, cost.limit.at.max(size).powi(2)) } else { (v, 1.0) };
        program.add_limit(cost, &(square * unit.recip()), |magnitude| magnitude * magnitude / unit, unit);
    }
    // l v >= P² + Q² is the same as (l + v)² >= (l - v)² + 4 P² + 4 Q².
    let scaled_l = || l * size.powi(-2);
    let (sum, difference) = (scaled_l() + parent.v.clone(), scaled_l() - parent.v.clone());
    program.require_cone(vec![sum, difference, p * (2.0 / size), q * (2.0 / size)]);
    l
}
