//! The exact AC power flow of an unbalanced tree, by backward and forward sweeps.
//!
//! A backward sweep sums the currents that the legs and shunts draw at the present voltages, and a forward sweep
//! takes the voltage drops that those currents cause. [`Wiring`] has the equations. Starting from the voltages without
//! load, the sweeps reach the high-voltage solution if there is one.

mod corner;
mod enclosure;
mod polygon;

pub use enclosure::LegExtremes;

use crate::{PowerFlow, Problem};
use feederwide_model::{Complex, Consumption, Leg, MOST_PHASES, Phasors, Power, Site, Wiring};
use nalgebra::{DMatrix, SMatrix, SVector};

const MOST_SWEEPS: usize = 500;
const SETTLED_PU: f64 = 1e-11;

/// Every bus is padded with zeros to three phases, so that the sweeps need no allocation.
type Triple = SVector<Complex, MOST_PHASES>;
type Square = SMatrix<Complex, MOST_PHASES, MOST_PHASES>;

/// The phasors at one bus of an unbalanced tree.
#[derive(Clone, Debug, PartialEq)]
pub struct PhaseState {
    /// Its voltages.
    pub voltage: Phasors,
    /// The currents that arrive over its branch. At the source, those that are drawn from it.
    pub current: Phasors,
    /// The magnitudes of the voltages that are limited, each over its nominal value.
    pub limited: Vec<f64>,
}

/// One bus with fixed setpoints, and its state in the sweeps.
struct Bus {
    parent: usize,
    ratio: Square,
    impedance: Square,
    shunt: Square,
    /// Each leg, with the devices' injections taken off its load.
    legs: Vec<(Leg, Consumption)>,
    limited: Vec<Leg>,
    voltage: Triple,
    current: Triple,
}

impl Problem<'_> {
    pub(crate) fn unbalanced_flow(&self, setpoints: &[Power]) -> Option<PowerFlow> {
        settle(self.buses(setpoints)).map(|buses| describe(self.sites(), &buses))
    }

    fn buses(&self, mut setpoints: &[Power]) -> Vec<Bus> {
        assert_eq!(setpoints.len(), self.devices().len(), "one setpoint for each device of the tree");
        let parents = std::iter::once(0).chain(self.lines().map(|(_, parent, _)| parent));
        let build = |(at, parent): (usize, usize)| {
            let (site, own) = (&self.sites()[at], self.wiring_in_force(at));
            let legs = own.legs(&site.devices, self.phase_loads(at));
            let net = legs.net_consumption(setpoints.split_off(..site.devices.len()).unwrap_or_default());
            let (ratio, impedance) = own.branch.as_ref().map_or_else(Default::default, |branch| {
                let tied = wiring(&self.sites()[parent]).phases.selection(&branch.parent_phases);
                (padded(&(&branch.ratio * tied).map(Complex::from)), padded(&branch.impedance))
            });
            Bus {
                parent,
                ratio,
                impedance,
                shunt: padded(&own.shunt),
                legs: legs.all.iter().copied().zip(net).collect(),
                limited: own.limited(&legs),
                voltage: Triple::from_fn(|row, _| own.no_load.get(row).copied().unwrap_or_default()),
                current: Triple::zeros(),
            }
        };
        parents.enumerate().map(build).collect()
    }
}

/// Nothing if the voltage collapses.
fn settle(mut buses: Vec<Bus>) -> Option<Vec<Bus>> {
    for _ in 0..MOST_SWEEPS {
        buses.iter_mut().for_each(Bus::draw_own_current);
        for at in (1..buses.len()).rev() {
            let (parent, drawn) = (buses[at].parent, buses[at].ratio.tr_mul(&buses[at].current));
            buses[parent].current += drawn;
        }
        let mut is_settled = true;
        for at in 1..buses.len() {
            let bus = &buses[at];
            let voltage = bus.ratio * buses[bus.parent].voltage - bus.impedance * bus.current;
            is_settled &= (voltage - bus.voltage).norm() < SETTLED_PU;
            buses[at].voltage = voltage;
        }
        if is_settled {
            return Some(buses);
        }
    }
    None
}

impl Bus {
    fn draw_own_current(&mut self) {
        self.current = self.shunt * self.voltage;
        for (leg, net) in &self.legs {
            let current = net.current(leg.voltage(self.voltage.as_slice()));
            self.current[leg.from] += current;
            if let Some(to) = leg.to {
                self.current[to] -= current;
            }
        }
    }

    fn limited_voltages(&self) -> impl Iterator<Item = f64> {
        self.limited.iter().map(|leg| leg.voltage(self.voltage.as_slice()).norm() / leg.nominal)
    }

    /// Of those, the magnitude with the least room.
    fn critical_voltage(&self, site: &Site) -> f64 {
        let excess = |magnitude: &f64| (magnitude - site.v_max_pu).max(site.v_min_pu - magnitude);
        self.limited_voltages().max_by(|a, b| excess(a).total_cmp(&excess(b))).expect("a bus has a phase")
    }

    fn extra_load_mw(&self) -> f64 {
        let extra = |(leg, net): &(Leg, Consumption)| {
            net.at(leg.voltage(self.voltage.as_slice()).norm()) - net.nominal()
        };
        self.legs.iter().map(extra).sum::<Complex>().re
    }

    fn loss(&self) -> Complex {
        self.current.dotc(&(self.impedance * self.current))
    }
}

fn describe(sites: &[Site], buses: &[Bus]) -> PowerFlow {
    let sent = |bus: &Bus| bus.current.dotc(&bus.voltage) + bus.loss();
    let greatest = |bus: &Bus| bus.current.iter().map(Complex::norm_sqr).fold(0.0, f64::max);
    let state = |(site, bus): (&Site, &Bus)| {
        let own =
            |padded: &Triple| Phasors::from_row_slice(&padded.as_slice()[..wiring(site).phases.count()]);
        PhaseState {
            voltage: own(&bus.voltage),
            current: own(&bus.current),
            limited: bus.limited_voltages().collect(),
        }
    };
    PowerFlow {
        flow: buses.iter().map(sent).map(|power| Power { p: power.re, q: power.im }).collect(),
        l: std::iter::once(0.0).chain(buses[1..].iter().map(greatest)).collect(),
        v: sites.iter().zip(buses).map(|(site, bus)| bus.critical_voltage(site).powi(2)).collect(),
        losses_mw: buses.iter().map(|bus| bus.loss().re).sum(),
        extra_load_mw: buses.iter().map(Bus::extra_load_mw).sum(),
        phases: sites.iter().zip(buses).map(state).collect(),
    }
}

fn wiring(site: &Site) -> &Wiring {
    site.wiring.as_ref().expect("a tree is unbalanced throughout")
}

fn padded(matrix: &DMatrix<Complex>) -> Square {
    Square::from_fn(|row, column| matrix.get((row, column)).copied().unwrap_or_default())
}
