//! A bus in the search: its voltages `V` and arriving currents `I`, and its part of Newton's equations.
//!
//! With `π` the prices of its currents and `λ` those of its voltages, its [`Block`] has `y = (ΔV, π)` and `w = (λ, ΔI)`, all
//! in [`rectangular`] coordinates. The energy price of what loads and devices draw is taken out, so `π` has only losses and limits.

use super::bound::{Bound, Edge, Give, Target};
use super::device::Injector;
use super::elimination::Block;
use super::flows::Flow;
use feederwide_grid::{PhaseState, Problem};
use feederwide_model::{Complex, Kink, Leg, Legs, Limit, LimitCost, Wiring, rectangular};
use nalgebra::{DMatrix, DVector, Matrix2, Vector2};

/// Where a phasor lies in a vector of coordinates: at the first place, less what is at the second.
#[derive(Clone, Copy)]
struct Place(usize, Option<usize>);

impl Place {
    fn of(leg: &Leg) -> Self {
        Self(2 * leg.from, leg.to.map(|to| 2 * to))
    }

    /// The same place in the second half of `y` or `w`.
    fn after(self, half: usize) -> Self {
        Self(self.0 + half, self.1.map(|to| to + half))
    }

    fn terminals(self) -> impl Iterator<Item = (usize, f64)> {
        std::iter::once((self.0, 1.0)).chain(self.1.map(|to| (to, -1.0)))
    }

    fn read(self, vector: &DVector<f64>) -> Vector2<f64> {
        let at = |at: usize| Vector2::new(vector[at], vector[at + 1]);
        at(self.0) - self.1.map_or_else(Vector2::zeros, at)
    }

    fn add(self, vector: &mut DVector<f64>, more: Vector2<f64>) {
        self.terminals().for_each(|(at, sign)| vector.fixed_rows_mut::<2>(at).axpy(sign, &more, 1.0));
    }

    fn add_block(self, columns: Self, matrix: &mut DMatrix<f64>, more: Matrix2<f64>) {
        for (row, row_sign) in self.terminals() {
            for (column, sign) in columns.terminals() {
                let mut block = matrix.fixed_view_mut::<2, 2>(row, column);
                block += more * (row_sign * sign);
            }
        }
    }
}

pub struct Bus {
    legs: Legs,
    /// For each leg, the derivative of its current in what is injected there.
    injection_slopes: Vec<Matrix2<f64>>,
    ratio: DMatrix<f64>,
    impedance: DMatrix<f64>,
    admittance: DMatrix<f64>,
    /// The second derivatives of the cost of the losses, in the voltages and in the currents.
    loss_curvatures: [DMatrix<f64>; 2],
    voltage: DVector<f64>,
    current: DVector<f64>,
    prices: DVector<f64>,
    pub devices: Vec<Injector>,
    voltage_bounds: Vec<(Place, Bound)>,
    current_bounds: Vec<(Place, Bound)>,
    pub flow: Flow,
    block: Block,
    /// The parts of the block's `k` and `g` that no target changes: the slopes of the losses, and the errors in Kirchhoff's laws.
    offsets: [DVector<f64>; 2],
}

impl Bus {
    /// Bus `at` of the problem, with its own and its parent's wiring. Unless it `has_cost`, only limits without a price count.
    pub fn new(
        problem: &Problem,
        at: usize,
        [wiring, parent]: [&Wiring; 2],
        state: &PhaseState,
        has_cost: bool,
    ) -> Self {
        let site = problem.limited_site(at);
        let legs = wiring.legs(&site.devices, problem.phase_loads(at));
        let admittance = rectangular::matrix(&wiring.shunt);
        let size = admittance.nrows();
        let [ratio, impedance] = match &wiring.branch {
            Some(branch) => [
                rectangular::matrix(&(&branch.ratio * parent.phases.selection(&branch.parent_phases))),
                rectangular::matrix(&branch.impedance),
            ],
            None => std::array::from_fn(|_| DMatrix::zeros(size, size)),
        };
        let bounds_on = |leg: Leg, kind| {
            let limit = site.limit_cost(kind).map(|limit| problem.keeping_room(at, &leg, limit));
            let bounds = limit.into_iter().flat_map(move |cost| bounds(cost, leg.nominal));
            let counted = bounds.filter(move |bound| has_cost || bound.give.is_loosened());
            counted.map(move |bound| (Place::of(&leg), bound))
        };
        let on_voltage = |leg| bounds_on(leg, Limit::VoltageLow).chain(bounds_on(leg, Limit::VoltageHigh));
        let on_current = |from| bounds_on(Leg { from, to: None, nominal: 1.0 }, Limit::Current);
        let [energy_price, loss_price] =
            if has_cost { [problem.energy_price(), problem.loss_price()] } else { [0.0; 2] };
        Self {
            voltage_bounds: wiring.limited(&legs).into_iter().flat_map(on_voltage).collect(),
            current_bounds: (0..wiring.phases.count()).flat_map(on_current).collect(),
            injection_slopes: vec![Matrix2::zeros(); legs.all.len()],
            loss_curvatures: [(&admittance, energy_price), (&impedance, energy_price + loss_price)]
                .map(|(matrix, price)| (matrix + matrix.transpose()) * price),
            voltage: rectangular::vector(&state.voltage),
            current: rectangular::vector(&state.current),
            prices: DVector::zeros(size),
            devices: Vec::new(),
            flow: Flow::default(),
            block: Block::new(DMatrix::identity(2, 2).kronecker(&ratio)),
            offsets: std::array::from_fn(|_| DVector::zeros(2 * size)),
            legs,
            ratio,
            impedance,
            admittance,
        }
    }

    pub fn bounds(&mut self) -> impl Iterator<Item = &mut Bound> {
        let limits = self.voltage_bounds.iter_mut().chain(&mut self.current_bounds);
        let of_flow = self.flow.bounds.iter_mut().map(|(_, bound)| bound);
        limits
            .map(|(_, bound)| bound)
            .chain(of_flow)
            .chain(self.devices.iter_mut().flat_map(|device| &mut device.bounds))
    }

    pub fn evaluate(&mut self) {
        self.offsets[0].fill(0.0);
        self.flow.evaluate();
        self.voltage_bounds.iter_mut().for_each(|(place, bound)| bound.evaluate(place.read(&self.voltage)));
        self.current_bounds.iter_mut().for_each(|(place, bound)| bound.evaluate(place.read(&self.current)));
        for Injector { bounds, power, .. } in &mut self.devices {
            bounds.iter_mut().for_each(|bound| bound.evaluate(*power));
        }
    }

    /// Linearises its circuit, and eliminates its subtree. Each device resists a move by this share of its price, which
    /// stands in for the circuit's curvature.
    pub fn factor(&mut self, parent: &mut Self, damping: f64) -> Option<()> {
        let half = self.voltage.len();
        let Block { shunt, series, .. } = &mut self.block;
        let mut unmet = &self.admittance * &self.voltage - &self.current;
        let mut slopes = self.admittance.clone();
        let setpoints: Vec<_> = self.devices.iter().map(Injector::setpoint).collect();
        for (at, (leg, net)) in self.legs.all.iter().zip(self.legs.net_consumption(&setpoints)).enumerate() {
            let place = Place::of(leg);
            let across = place.read(&self.voltage);
            let across = Complex::new(across.x, across.y);
            let Complex { re, im } = net.current(across);
            place.add(&mut unmet, Vector2::new(re, im));
            place.add_block(place, &mut slopes, net.current_slope(across));
            self.injection_slopes[at] = rectangular::conjugated(-across.inv());
        }
        for (corner, slopes) in [((0, half), slopes.transpose()), ((half, 0), slopes)] {
            let mut block = shunt.view_mut(corner, (half, half));
            block += slopes;
        }
        self.voltage_bounds.iter().for_each(|(place, bound)| place.add_block(*place, shunt, bound.hessian()));
        for (device, own) in self.devices.iter_mut().zip(&self.legs.of_device) {
            let price = own.iter().map(|&leg| Place::of(&self.legs.all[leg]).read(&self.prices).norm());
            device.factor(damping * price.fold(0.0, f64::max));
            let couplings = || couplings(&self.legs, &self.injection_slopes, own, device.rating, half);
            for (row, left) in couplings() {
                for (column, right) in couplings() {
                    row.add_block(column, shunt, -left * device.compliance * right.transpose());
                }
            }
        }
        series.fill(0.0);
        series.view_mut((0, half), (half, half)).copy_from(&self.impedance);
        series.view_mut((half, 0), (half, half)).tr_copy_from(&self.impedance);
        series.neg_mut();
        series.view_mut((half, half), (half, half)).copy_from(&self.loss_curvatures[1]);
        for (place, bound) in &self.current_bounds {
            place.after(half).add_block(place.after(half), series, bound.hessian());
        }
        self.block.factor(&mut parent.block)?;
        self.block.shunt.fill(0.0);
        let [in_shunt, in_series] = &mut self.offsets;
        in_shunt.rows_mut(0, half).gemv(1.0, &self.loss_curvatures[0], &self.voltage, 0.0);
        in_shunt.rows_mut(half, half).axpy(1.0, &unmet, 1.0);
        let mut voltage_error = in_series.rows_mut(0, half);
        voltage_error.copy_from(&self.voltage);
        voltage_error.gemv(1.0, &self.ratio, &parent.voltage, -1.0);
        voltage_error.gemv(-1.0, &self.impedance, &self.current, 1.0);
        in_series.rows_mut(half, half).gemv(1.0, &self.loss_curvatures[1], &self.current, 0.0);
        let half = parent.voltage.len();
        parent.offsets[0].rows_mut(half, half).gemv_tr(1.0, &self.ratio, &self.current, 1.0);
        Some(())
    }

    /// Poses its equations for the step to `target`.
    pub fn aim(&mut self, target: Target) {
        let half = self.voltage.len();
        let Block { shunt_offset, series_offset, .. } = &mut self.block;
        shunt_offset.copy_from(&self.offsets[0]);
        series_offset.copy_from(&self.offsets[1]);
        shunt_offset.rows_mut(0, half).axpy(self.flow.toll, &self.current, 1.0);
        series_offset.rows_mut(half, half).axpy(self.flow.toll, &self.voltage, 1.0);
        self.voltage_bounds.iter().for_each(|(place, bound)| place.add(shunt_offset, bound.force(target)));
        for (device, own) in self.devices.iter_mut().zip(&self.legs.of_device) {
            device.begin_step(target);
            for (place, slope) in couplings(&self.legs, &self.injection_slopes, own, device.rating, half) {
                place.add(shunt_offset, slope * device.step);
            }
        }
        for (place, bound) in &self.current_bounds {
            place.after(half).add(series_offset, bound.force(target));
        }
    }

    /// The inward half of finding that step, after its children's.
    pub fn pass_inward(&mut self, parent: &mut Self) {
        self.block.pass_inward(&mut parent.block);
    }

    /// The outward half.
    pub fn pass_outward(&mut self, parent: &Self, target: Target) {
        self.block.pass_outward(&parent.block);
        let (Block { y, w, .. }, half) = (&self.block, self.voltage.len());
        self.voltage_bounds.iter_mut().for_each(|(place, bound)| bound.follow(place.read(y), target));
        for (place, bound) in &mut self.current_bounds {
            bound.follow(place.after(half).read(w), target);
        }
        for (device, own) in self.devices.iter_mut().zip(&self.legs.of_device) {
            for (place, slope) in couplings(&self.legs, &self.injection_slopes, own, device.rating, half) {
                device.step -= device.compliance * slope.tr_mul(&place.read(y));
            }
            device.bounds.iter_mut().for_each(|bound| bound.follow(device.step, target));
        }
    }

    /// The outward half at the source, whose voltages are fixed. All that it feeds pays its toll.
    pub fn start_outward(&mut self, target: Target) {
        let half = self.voltage.len();
        self.block.y.rows_mut(half, half).axpy(self.flow.toll, &self.voltage, 0.0);
        self.flow.step_mw = 0.0;
        for device in &mut self.devices {
            device.factor(0.0);
            device.begin_step(target);
            device.step += device.compliance.column(0) * (self.flow.toll * device.rating);
            device.bounds.iter_mut().for_each(|bound| bound.follow(device.step, target));
            self.flow.step_mw -= device.rating * device.step.x;
        }
    }

    /// After the outward half: notes what the step does to its flow, and to its parent's if that is the `source`.
    pub fn note_flow_step(&mut self, source: Option<&mut Self>) {
        let (Block { y, w, .. }, half) = (&self.block, self.voltage.len());
        self.flow.step_mw = self.voltage.dot(&w.rows(half, half)) + self.current.dot(&y.rows(0, half));
        if let Some(source) = source {
            source.flow.step_mw += (&self.ratio * &source.voltage).dot(&w.rows(half, half));
        }
    }

    /// The real power that arrives. At the source, only that of the start.
    pub fn flow_mw(&self) -> f64 {
        self.voltage.dot(&self.current)
    }

    /// The most that the step changes a coordinate of its voltages.
    pub fn voltage_step(&self) -> f64 {
        self.block.y.rows(0, self.voltage.len()).amax()
    }

    /// Takes this share of the step, in all but its bounds.
    pub fn advance(&mut self, share: f64) {
        let half = self.voltage.len();
        self.voltage.axpy(share, &self.block.y.rows(0, half), 1.0);
        self.current.axpy(share, &self.block.w.rows(half, half), 1.0);
        self.prices.axpy(share, &self.block.y.rows(half, half), 1.0 - share);
        self.devices.iter_mut().for_each(|device| device.power += share * device.step);
    }
}

/// For each of a device's `own` legs: the place of its price in `y`, and the derivative of its current in the device's power.
fn couplings<'a>(
    legs: &'a Legs,
    injection_slopes: &'a [Matrix2<f64>],
    own: &'a [usize],
    rating: f64,
    half: usize,
) -> impl Iterator<Item = (Place, Matrix2<f64>)> + 'a {
    let share = rating / own.len() as f64;
    own.iter().map(move |&leg| (Place::of(&legs.all[leg]).after(half), injection_slopes[leg] * share))
}

/// The inequalities of one limit on a phasor of this `nominal` size. Near the limit, their unit is its tolerance.
fn bounds(cost: LimitCost, nominal: f64) -> impl Iterator<Item = Bound> {
    let LimitCost { kind, limit, .. } = cost;
    let unit = (kind.beyond(limit.at, kind.sign() * kind.tolerance()) - limit.at).abs();
    let circle = move |at: f64| Edge::Circle { radius: at * nominal, weight: kind.sign() / (unit * nominal) };
    let priced =
        cost.priced_kinks().map(move |Kink { at, slope }| (at, Give::AtPrice(slope * 2.0 * at * unit)));
    let all = priced.chain([(cost.farthest(), Give::Loosened(kind))]);
    all.filter(|&(at, give)| at.is_normal() && give != Give::AtPrice(0.0))
        .map(move |(at, give)| Bound::new(circle(at), give))
}
