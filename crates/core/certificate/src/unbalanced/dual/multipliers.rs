//! The multipliers of a bus's own terms. Any are valid, so nothing here bears on whether the bound is true.
//!
//! The solver's are the best if they leave the form a least value. At a large three-phase device on a weak neutral they
//! often do not. One phase's limit then bears all the multiplier, the legs' prices are far apart, and the form curves
//! downwards. Spreading that multiplier over the phases mends this, at some cost in the bound.
//!
//! - The bus evens out the prices that it pays its parent, and searches for the multipliers that then cost least.
//! - If the limit is a rating nearer the source, the bus that has it finds that it does best to spread its multiplier too.
//!   Every device in wye behind that rating must then have evened out its prices, however small it is.

use super::form::Form;
use super::{Bus, complex};
use crate::Search;
use feederwide_model::{Branch, Connection, Device, Phasors, rectangular};
use nalgebra::{DMatrix, DVector};

/// The rest of the tree is modelled by its prices at the cut, and a curvature in the voltages there, in [`Cut::price_scale`]
/// times the subtree's size. There must be a least value with the first curvature, and it is raised with the second.
const LEAST_STIFFNESS: f64 = 2.0;
const LIKELY_STIFFNESS: f64 = 100.0;
/// A rating, and a bus behind it, need a least value only with this one. Its multiplier is dear to spread where single-phase devices relieve it.
const RATING_STIFFNESS: f64 = 14.0;

/// A search takes as long as a hundred votes. So there is none unless the zero-sequence impedance of the bus's branch, times
/// a third of its devices' ratings, is above this.
const WEAK_NEUTRAL: f64 = 0.25;

/// A rating that only three-phase devices can relieve moves the price of its fullest phase by three times their worth, and leaves
/// the others. It is taken to bind if one price is this many prices of losses from the others, and they differ by this share of that.
const LONE_PRICE: f64 = 1.5;
const OTHER_PRICES_SHARE: f64 = 0.35;

/// A rating's multiplier is worth spreading if it is above this, in prices of losses over the subtree's size.
const BINDING_RATING: f64 = 0.1;

/// The rounds of a search. Each tries a step in every direction, and the step is halved if none is better.
const ROUNDS: usize = 8;
/// Those of a [long](Search::Long) one.
const LONG_ROUNDS: usize = 32;
/// After each round, it goes on in the same direction with at most this many strides, each twice the last.
const STRIDES: usize = 6;

pub struct Multipliers {
    /// For each limited voltage.
    pub voltage: Vec<f64>,
    /// For the rating on each phase.
    pub current: Vec<f64>,
    /// For the current law on each phase.
    pub current_price: Phasors,
    /// For each leg, a factor on its usual `voltage_curvature`.
    pub curvature_factors: Vec<f64>,
}

impl Multipliers {
    pub fn of_solver(bus: &Bus) -> Self {
        Self {
            voltage: bus.own.estimate.voltage_multipliers.clone(),
            current: bus.own.estimate.current_multipliers.clone(),
            current_price: bus.own.estimate.current_price.clone(),
            curvature_factors: vec![1.0; bus.legs.all.len()],
        }
    }
}

/// The best form that `form_with` makes for the parent, of all the multipliers that are tried.
pub fn best_form(
    bus: &Bus,
    branch: &Branch,
    form_with: &dyn Fn(&Multipliers) -> Option<Form>,
) -> Option<Form> {
    let (estimate, usual) = (bus.own.estimate, form_with(&Multipliers::of_solver(bus))?);
    if bus.own.tactics.search == Search::None {
        return Some(usual);
    }
    let cut = Cut { bus, branch, form_with, price: estimate.parent_current_price.clone() };
    let binds = |multiplier: &f64| multiplier * estimate.size_mva > BINDING_RATING * bus.price_of_losses();
    let rating: f64 = bus.own.site.devices.iter().map(|device| device.s_max_mva / 3.0).sum();
    let is_weak =
        bus.wiring.phases.count() == 3 && rating * branch.impedance.sum().norm() / 3.0 > WEAK_NEUTRAL;
    let prices = cut.price.component_div(&estimate.parent_voltage);
    let is_behind_rating = wye_rating(bus) > 0.0 && has_a_lone_price(&prices, bus.price_of_losses());
    let stiffness = if is_weak { LEAST_STIFFNESS } else { RATING_STIFFNESS };
    if (is_weak || is_behind_rating) && !cut.merit_with(&usual, stiffness).is_bounded() {
        let evened = Cut { price: &estimate.parent_voltage * prices.mean(), ..cut };
        evened.search().filter(|found| evened.is_affordable(found, &usual)).or(Some(usual))
    } else if estimate.current_multipliers.len() == 3 && estimate.current_multipliers.iter().any(binds) {
        let spread = [0.5, 1.0].into_iter().filter_map(|share| cut.with_spread_rating(share));
        let merit = |form: &Form| cut.merit_with(form, RATING_STIFFNESS);
        Some(spread.fold(usual, |best, form| if merit(&form) > merit(&best) { form } else { best }))
    } else {
        Some(usual)
    }
}

fn has_a_lone_price(prices: &Phasors, price_of_losses: f64) -> bool {
    let &[a, b, c] = prices.as_slice() else { return false };
    [(a, b, c), (b, c, a), (c, a, b)].into_iter().any(|(lone, one, other)| {
        let distance = (lone - (one + other) / 2.0).norm();
        distance > LONE_PRICE * price_of_losses && (one - other).norm() < OTHER_PRICES_SHARE * distance
    })
}

/// What the devices that are in wye can put on each phase.
fn wye_rating(bus: &Bus) -> f64 {
    let in_wye = |device: &&Device| bus.wiring.connections[&device.id] == Connection::Wye;
    bus.own.site.devices.iter().filter(in_wye).map(|device| device.s_max_mva / 3.0).sum()
}

/// A bus of three phases, and the `price` that it is taken to pay its parent for current.
struct Cut<'a> {
    bus: &'a Bus<'a>,
    branch: &'a Branch,
    form_with: &'a dyn Fn(&Multipliers) -> Option<Form>,
    price: Phasors,
}

/// How good a form is. Any that gives a bound is better than all that give none.
#[derive(PartialEq, PartialOrd)]
enum Merit {
    Unbounded { least_curvature: f64 },
    Bounded { value: f64 },
}

impl Merit {
    fn is_bounded(&self) -> bool {
        matches!(self, Self::Bounded { .. })
    }
}

impl Cut<'_> {
    /// The rest of the tree has its curvature from its losses, and from the limits that drive the phases' prices apart.
    fn price_scale(&self) -> f64 {
        let estimate = self.bus.own.estimate;
        let prices = estimate.current_price.component_div(&estimate.voltage);
        self.bus
            .price_of_losses()
            .max(prices.add_scalar(-prices.mean()).map(|apart| apart.norm()).max() / 3.0)
    }

    fn merit(&self, form: &Form) -> Merit {
        self.merit_with(form, LEAST_STIFFNESS)
    }

    /// If the rest of the tree has at `least` this stiffness.
    fn merit_with(&self, form: &Form, least: f64) -> Merit {
        let least_curvature = self.with_the_rest(form, least).least_curvature(self.bus.own.estimate.size_mva);
        match self.with_the_rest(form, LIKELY_STIFFNESS).minimised(0).filter(|_| least_curvature > 0.0) {
            Some(least) => Merit::Bounded { value: least.constant() },
            None => Merit::Unbounded { least_curvature },
        }
    }

    fn with_the_rest(&self, form: &Form, stiffness: f64) -> Form {
        let estimate = self.bus.own.estimate;
        let voltage_price = complex(&self.branch.ratio).tr_mul(&estimate.voltage_price);
        form.priced(&voltage_price, &self.price, stiffness * self.price_scale() * estimate.size_mva)
    }

    /// Multipliers that cost the tree's whole tolerance prove nothing, while the solver's may, if the rest is stiffer than its model.
    /// The `usual` form is nearly the true cost at its centre. A long search is the last resort, and takes any bound.
    fn is_affordable(&self, found: &Form, usual: &Form) -> bool {
        let [found, usual] = [found, usual].map(|form| self.with_the_rest(form, LIKELY_STIFFNESS));
        let least = usual.constant() - self.bus.own.estimate.cost_tolerance;
        self.bus.own.tactics.search == Search::Long
            || found.minimised(0).is_none_or(|found| found.constant() > least)
    }

    /// The form after moving each of the rating's multipliers this `share` of the way to their mean.
    fn with_spread_rating(&self, share: f64) -> Option<Form> {
        let mut multipliers = Multipliers::of_solver(self.bus);
        let mean = multipliers.current.iter().sum::<f64>() / 3.0;
        multipliers.current.iter_mut().for_each(|own| *own += share * (mean - *own));
        (self.form_with)(&multipliers)
    }

    /// A form that gives a bound, by a compass search from the solver's multipliers. Those are kept if they give one,
    /// and also if no others do, since the rest of the tree may have more curvature than its model.
    fn search(&self) -> Option<Form> {
        let size = self.bus.limited.len() + self.bus.legs.all.len();
        let mut change = DVector::zeros(size);
        let mut form = self.form_at(&change)?;
        let mut best = self.merit(&form);
        if best.is_bounded() {
            return Some(form);
        }
        let mut steps = self.steps(size);
        let rounds = if self.bus.own.tactics.search == Search::Long { LONG_ROUNDS } else { ROUNDS };
        let mut moves = |change: &mut DVector<f64>, step: &DVector<f64>| {
            let Some(other) = self.form_at(&(&*change + step)) else { return false };
            let merit = self.merit(&other);
            let is_better = merit > best;
            if is_better {
                (best, form, *change) = (merit, other, &*change + step);
            }
            is_better
        };
        for _ in 0..rounds {
            let start = change.clone();
            for step in &steps {
                _ = moves(&mut change, step) || moves(&mut change, &-step);
            }
            if change == start {
                steps.iter_mut().for_each(|step| *step /= 2.0);
                continue;
            }
            for _ in 0..STRIDES {
                let stride = &change - &start;
                if !moves(&mut change, &stride) {
                    break;
                }
            }
        }
        if best.is_bounded() { Some(form) } else { self.form_at(&DVector::zeros(size)) }
    }

    /// Moving some multiplier from one phase's limit to the next, and changing one leg's factor or all of them. Devices in delta
    /// hold a limit between phases, so it also moves from the limit that has most to any other.
    fn steps(&self, size: usize) -> Vec<DVector<f64>> {
        let (own, limits, wye) = (self.bus.own, self.bus.limited.len(), wye_rating(self.bus));
        let unit = |at: usize| DVector::from_fn(size, |row, _| f64::from(row == at));
        let mut steps = Vec::new();
        if wye > 0.0 {
            let multiplier = self.price_scale() * wye / 2.0;
            steps.extend((0..3).map(|phase| multiplier * (unit(phase) - unit((phase + 1) % 3))));
        }
        let multipliers = (0..limits).zip(&own.estimate.voltage_multipliers);
        if let Some((top, most)) = multipliers.max_by(|(_, one), (_, other)| one.total_cmp(other)) {
            steps.extend((0..limits).filter(|&at| at != top).map(|at| most / 4.0 * (unit(at) - unit(top))));
        }
        steps.extend((limits..size).map(unit).chain([(limits..size).map(unit).sum()]));
        steps
    }

    /// The form after a `change` of the voltage limits' multipliers, and then of the logarithms of the legs' factors.
    ///
    /// The prices follow. A change `dμ` adds `2 dμ V` to the price of voltage `m`, the branch makes `dπ = N dπ_parent - Zᴴ dm`
    /// of that, and the legs' currents, whose derivative is `G`, add `Gᵀ dπ` to `m` again. The mean price of power is kept.
    fn form_at(&self, change: &DVector<f64>) -> Option<Form> {
        let Self { bus, branch, .. } = self;
        let (mut changed, voltage) = (Multipliers::of_solver(bus), &bus.own.estimate.voltage);
        changed
            .voltage
            .iter_mut()
            .zip(change.rows(0, bus.limited.len()))
            .for_each(|(own, more)| *own += more);
        changed.curvature_factors = change.iter().skip(bus.limited.len()).map(|log| log.exp()).collect();
        let mut slope = DMatrix::zeros(6, 6);
        for (leg, net) in bus.legs.all.iter().zip(&bus.consumption) {
            let incidence = rectangular::matrix(&leg.incidence(3));
            slope += incidence.transpose() * net.current_slope(leg.voltage(voltage.as_slice())) * incidence;
        }
        let mut pull = Phasors::zeros(3);
        for (leg, more) in bus.limited.iter().zip(change) {
            let across = 2.0 * more * leg.voltage(voltage.as_slice()) / leg.nominal.powi(2);
            pull += complex(&leg.incidence(3)).transpose().column(0) * across;
        }
        let direct = complex(&branch.ratio) * (&self.price - &bus.own.estimate.parent_current_price)
            - branch.impedance.ad_mul(&pull);
        let feedback = DMatrix::identity(6, 6) + (slope * rectangular::matrix(&branch.impedance)).transpose();
        let price = rectangular::phasors(feedback.lu().solve(&rectangular::vector(&direct))?.as_slice());
        changed.current_price += &price - voltage * price.component_div(voltage).mean();
        (self.form_with)(&changed)
    }
}
