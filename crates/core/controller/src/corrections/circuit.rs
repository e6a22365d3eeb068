//! One bus's part in a power flow of the records, for the powers that its devices were measured to inject.
//!
//! Powers are summed towards the source, and voltages come back. Only the losses then rest on the last round's voltages, so
//! one sweep is enough. A balanced bus counts as one with a single phase.
//!
//! Each number has [`Doubts`]: how far it may be off although the records are right.

use feederwide_model::{Complex, Consumption, Forecast, Leg, Legs, MOST_PHASES, Port, Position, Power, Site};
use nalgebra::{DMatrix, Matrix3, Matrix3x4, Vector3};
use std::borrow::Cow;

/// Padded with zeros to three phases.
pub(super) type Phasors = Vector3<Complex>;

/// Loads may be off by this share, and be right again in the next session.
const LOAD_ERROR: f64 = 0.2;

/// How far a power may be wrong, or how far that may have moved a voltage.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Doubts {
    /// For devices whose powers are not known. What that explains is no evidence.
    pub unmeasured: f32,
    /// For devices that measure other powers than they were told. What that explains narrows limits, and moves no curve.
    pub suspected: f32,
    /// For forecast loads, and inverters that measure less than they were told. A cloud or shedding is far likelier than a wrong
    /// meter, so that only keeps a lower limit from being loosened.
    pub shaded: f32,
    /// Likewise for forecast loads and the other devices that may have shed, and an upper limit.
    pub shed: f32,
}

impl Doubts {
    fn parts(self) -> [f64; 4] {
        [self.unmeasured, self.suspected, self.shaded, self.shed].map(f64::from)
    }

    /// What is left of a `share` by which a voltage is above the model's, as a reason to loosen a limit.
    pub fn discount(self, share: f64) -> f64 {
        beyond(share, (self.suspected + if share > 0.0 { self.shaded } else { self.shed }).into())
    }
}

/// The part of `value` that `doubt` cannot explain.
pub(super) fn beyond(value: f64, doubt: f64) -> f64 {
    value - value.min(doubt).max(-doubt)
}

/// One phase of a link: the power that a child draws, or the voltage that a parent gives.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Modelled {
    pub re: f32,
    pub im: f32,
    pub doubts: Doubts,
}

impl Modelled {
    pub fn is_plausible(&self) -> bool {
        (self.re + self.im).is_finite()
            && self.doubts.parts().iter().all(|part| (0.0..f64::INFINITY).contains(part))
    }
}

/// What a device is taken to have injected, and by how much that may have differed.
pub(super) type Injection = (Power, Doubts);

/// A bus's voltages, or the powers or currents of its branch.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Doubted {
    pub values: Phasors,
    /// A row for each phase.
    pub doubts: Matrix3x4<f64>,
}

impl Doubted {
    pub fn of(phases: &[Modelled]) -> Self {
        let at = |place: usize| phases.get(place).copied().unwrap_or_default();
        Self {
            values: Phasors::from_fn(|place, _| Complex::new(at(place).re.into(), at(place).im.into())),
            doubts: Matrix3x4::from_fn(|place, nth| at(place).doubts.parts()[nth]),
        }
    }

    pub fn at(&self, places: impl IntoIterator<Item = usize>) -> Vec<Modelled> {
        let one = |at: usize| {
            let Complex { re, im } = self.values[at];
            Modelled { re: re as f32, im: im as f32, doubts: self.doubts(at) }
        };
        places.into_iter().map(one).collect()
    }

    pub fn doubts(&self, phase: usize) -> Doubts {
        let [unmeasured, suspected, shaded, shed] = [0, 1, 2, 3].map(|nth| self.doubts[(phase, nth)] as f32);
        Doubts { unmeasured, suspected, shaded, shed }
    }
}

#[derive(Clone, Debug)]
pub(super) struct Circuit {
    pub phases: usize,
    pub parent_phases: usize,
    /// For each phase, its place among those that the branch is tied to, unless that may have a tap.
    pub fed_from: Option<[usize; MOST_PHASES]>,
    /// The legs of each device.
    pub legs_of: Vec<Vec<Leg>>,
    /// The voltages at the parent, or of a source, while no current flows.
    pub no_load: Phasors,
    ratio: Matrix3<f64>,
    impedance: Matrix3<Complex>,
    shunt: Matrix3<Complex>,
    loads: Vec<(Leg, Consumption)>,
    /// What each child draws, by this bus's phases, with the projection of its tie.
    children: Vec<(Phasors, Matrix3<Complex>)>,
    doubts_mw: Matrix3x4<f64>,
}

/// The places among a bus's phases of those that the child on `port` is tied to.
pub(super) fn tied_places(site: &Site, port: Port) -> Vec<usize> {
    let Some(wiring) = &site.wiring else { return vec![0] };
    let digits = wiring.children[port - site.child_ports().start].phases.digits();
    digits.iter().filter_map(|&digit| wiring.phases.position(digit)).collect()
}

fn padded<T: nalgebra::ComplexField + Copy>(matrix: &DMatrix<T>) -> Matrix3<T> {
    Matrix3::from_fn(|row, column| matrix.get((row, column)).copied().unwrap_or_else(T::zero))
}

/// The currents that carry these powers.
fn currents(powers: &Phasors, voltages: &Phasors) -> Phasors {
    powers.zip_map(voltages, |power, at| if at == Complex::ZERO { at } else { (power / at).conj() })
}

impl Circuit {
    /// With the loads of `forecast`, the steppers in these `positions`, and no child yet.
    pub fn new(site: &Site, forecast: &Forecast, positions: &[Position], injections: &[Injection]) -> Self {
        let first =
            |value: Complex| Matrix3::from_diagonal(&Phasors::new(value, Complex::ZERO, Complex::ZERO));
        let mut load = Consumption::default();
        load.inject(-Complex::from(forecast.load));
        let mut legs = Legs {
            all: vec![Leg::BALANCED],
            loads: vec![load],
            of_device: vec![vec![0]; site.devices.len()],
        };
        let mut circuit = Self {
            phases: 1,
            parent_phases: 1,
            fed_from: None,
            legs_of: Vec::new(),
            no_load: first(if site.line.is_some() { 1.0 } else { site.v_max_pu }.into()).diagonal(),
            ratio: first(Complex::ONE).map(|it| it.re),
            impedance: first(site.line.map_or(Complex::ZERO, |line| Complex::new(line.r_pu, line.x_pu))),
            shunt: Matrix3::zeros(),
            loads: Vec::new(),
            children: Vec::new(),
            doubts_mw: Matrix3x4::zeros(),
        };
        if let Some(mut wiring) = site.wiring.as_deref().map(Cow::Borrowed) {
            let has_positions =
                |part: &feederwide_model::PhaseLoad| part.capacitor_mvar != 0.0 || part.tap_pu.is_some();
            if forecast.phase_loads.iter().any(has_positions) {
                wiring.to_mut().set_positions(&forecast.phase_loads);
            }
            positions.iter().enumerate().for_each(|(place, &to)| wiring.to_mut().move_stepper(place, to));
            legs = wiring.legs(&site.devices, &forecast.phase_loads);
            let no_load = wiring.branch.as_ref().map_or(&wiring.no_load, |branch| &branch.parent_no_load);
            circuit.no_load = Phasors::from_fn(|at, _| no_load.get(at).copied().unwrap_or_default());
            (circuit.phases, circuit.parent_phases) = (wiring.phases.count(), no_load.len());
            circuit.shunt = padded(&wiring.shunt);
            (circuit.ratio, circuit.impedance) = match &wiring.branch {
                Some(branch) => (padded(&branch.ratio), padded(&branch.impedance)),
                None => (Matrix3::identity(), Matrix3::zeros()),
            };
        }
        let powers = Vec::from_iter(injections.iter().map(|&(power, _)| power));
        circuit.loads = legs.all.iter().copied().zip(legs.net_consumption(&powers)).collect();
        circuit.legs_of =
            legs.of_device.iter().map(|own| own.iter().map(|&at| legs.all[at]).collect()).collect();
        for (legs, (_, doubts)) in circuit.legs_of.iter().zip(injections) {
            for phase in legs.iter().flat_map(|leg| [Some(leg.from), leg.to]).flatten() {
                for (nth, doubt_mw) in doubts.parts().into_iter().enumerate() {
                    circuit.doubts_mw[(phase, nth)] += doubt_mw / legs.len() as f64;
                }
            }
        }
        for (leg, load) in legs.all.iter().zip(&legs.loads) {
            for phase in [Some(leg.from), leg.to].into_iter().flatten() {
                circuit
                    .doubts_mw
                    .fixed_view_mut::<1, 2>(phase, 2)
                    .add_scalar_mut(LOAD_ERROR * load.nominal().re.abs());
            }
        }
        Self { fed_from: circuit.plain_places().filter(|_| !site.may_be_transformer()), ..circuit }
    }

    /// Nothing unless each phase simply goes on from one of the parent's.
    fn plain_places(&self) -> Option<[usize; MOST_PHASES]> {
        let mut places = [0; MOST_PHASES];
        for (place, row) in places.iter_mut().zip(self.ratio.row_iter()).take(self.phases) {
            *place = row.iter().position(|&entry| entry == 1.0)?;
        }
        Some(places)
    }

    /// Adds what the child on `port` draws.
    pub fn add_child(&mut self, site: &Site, port: Port, drawn: &[Modelled]) {
        let (places, drawn) = (tied_places(site, port), Doubted::of(drawn));
        let spread = Matrix3::from_fn(|own, theirs| f64::from(places.get(theirs) == Some(&own)));
        let tie = site.wiring.as_ref().map(|wiring| &wiring.children[port - site.child_ports().start]);
        let projection =
            spread * tie.map_or(Matrix3::identity(), |tie| padded(&tie.projection)) * spread.transpose();
        self.children.push((spread.map(Complex::from) * drawn.values, projection.map(Complex::from)));
        self.doubts_mw += spread * drawn.doubts;
    }

    /// The voltages and the arriving currents, given the voltages at the parent.
    fn solve(&self, at_parent: &Phasors) -> (Phasors, Phasors) {
        let unloaded = self.ratio.map(Complex::from) * at_parent;
        let (mut voltages, mut drawn) = (unloaded, Phasors::zeros());
        for _ in 0..4 {
            drawn = self.shunt * voltages;
            for (leg, load) in &self.loads {
                let current = load.current(leg.voltage(voltages.as_slice()));
                drawn[leg.from] += current;
                leg.to.into_iter().for_each(|to| drawn[to] -= current);
            }
            for (powers, projection) in &self.children {
                drawn += projection * currents(powers, &voltages);
            }
            voltages = unloaded - self.impedance * drawn;
        }
        (voltages, drawn)
    }

    /// The powers that the branch draws from a parent with about these voltages.
    pub fn drawn(&self, at_parent: &Phasors) -> Doubted {
        let currents = self.ratio.map(Complex::from).tr_mul(&self.solve(at_parent).1);
        Doubted {
            values: at_parent.component_mul(&currents.conjugate()),
            doubts: self.ratio.abs().tr_mul(&self.doubts_mw),
        }
    }

    /// The bus's voltages and the currents that arrive, given its parent's voltages.
    pub fn state(&self, at_parent: &Doubted) -> (Doubted, Doubted) {
        let (values, arriving) = self.solve(&at_parent.values);
        let per_mw = currents(&Phasors::repeat(Complex::ONE), &values);
        let along = |own: usize, other: usize| {
            (self.impedance[(own, other)] * per_mw[other] * per_mw[own].conj()).re.abs() * values[own].norm()
        };
        let mut added = Matrix3::from_fn(along) * self.doubts_mw;
        // Those may be of reactive power too.
        let at_any_angle =
            Matrix3::from_fn(|own, other| (self.impedance[(own, other)] * per_mw[other]).norm());
        added.set_column(1, &(at_any_angle * self.doubts_mw.column(1)));
        (
            Doubted { values, doubts: self.ratio.abs() * at_parent.doubts + added },
            Doubted {
                values: arriving,
                doubts: Matrix3::from_diagonal(&per_mw.map(|own| own.norm())) * self.doubts_mw,
            },
        )
    }
}
