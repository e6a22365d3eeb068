//! Feeders behind what real substations have: pure reactances, switches, and spare breakers that feed nothing.

use crate::frozen_tree::{FrozenTree, SESSION};
use feederwide_certificate::Obstacle;
use feederwide_grid::{BusSpec, Case, Conditions, Network};
use feederwide_model::{BusId, Device, DeviceId, DeviceKind, DeviceRange, Line, Power};

const SWITCH: Line = unrated(0.0, 1e-10);
const PURE_REACTANCE: Line = unrated(0.0, 1e-5);
const TRANSFORMER: Line = unrated(1e-3, 1e-2);
const BUSBAR: Line = unrated(1e-7, 1e-5);
const CABLE: Line = unrated(0.015, 0.01);

pub const fn unrated(r_pu: f64, x_pu: f64) -> Line {
    Line { r_pu, x_pu, i_max_pu: None }
}

/// Builds a tree bus by bus, from a source at 1 pu.
struct Builder {
    specs: Vec<BusSpec>,
    loads: Vec<(BusId, Power)>,
}

impl Builder {
    fn new() -> Self {
        let source = BusSpec::new(BusId(0), None, 1.0, 1.0);
        Self { specs: vec![source], loads: Vec::new() }
    }

    /// Adds these lines one after another, and returns the last bus.
    fn path(&mut self, from: BusId, lines: &[Line]) -> BusId {
        lines.iter().fold(from, |parent, line| {
            let (bus, feed) = (BusId(self.specs.len() as u64), Some((parent, *line)));
            self.specs.push(BusSpec::new(bus, feed, 0.85, 1.1));
            bus
        })
    }

    /// Adds a load of 2 MW, and beyond it an inverter with 1 MW of sun whose bus has this upper limit.
    fn feeder(&mut self, from: BusId, load_mvar: f64, v_max_pu: f64) {
        let loaded = self.path(from, &[CABLE]);
        self.loads.push((loaded, Power { p: 2.0, q: load_mvar }));
        let end = self.path(loaded, &[CABLE, CABLE]);
        let spec = &mut self.specs[end.0 as usize];
        spec.v_max_pu = v_max_pu;
        spec.devices.push(Device {
            cost_p: -15.0,
            cost_pp: 10.0,
            cost_qq: 2.0,
            ..Device::new(DeviceId(end.0), DeviceKind::Solar, 1.2)
        });
    }

    fn solved(self) -> FrozenTree {
        let network = Network::new(self.specs).unwrap();
        let load_at = |bus| {
            self.loads.iter().find(|(loaded, _)| *loaded == bus).map_or(Power::default(), |load| load.1)
        };
        let conditions = Conditions {
            energy_price: 107.3856,
            loss_price: 50.0,
            loads: network.sites().iter().map(|site| load_at(site.bus)).collect(),
            ranges: vec![DeviceRange { p_ref: 1.0, p_min: 0.0, p_max: 1.0 }; network.devices().len()],
            ..Conditions::default()
        };
        FrozenTree::solved(Case::new(network, vec![conditions]), 300)
    }
}

/// Only the transformer can cheaply raise the reactive price, and a summary has passed it before it meets the switches.
#[test]
fn switches_behind_a_busbar_do_not_spoil_the_bound() {
    let mut builder = Builder::new();
    let busbar = builder.path(BusId(0), &[TRANSFORMER, BUSBAR]);
    builder.path(busbar, &[SWITCH]);
    let head = builder.path(busbar, &[SWITCH]);
    builder.feeder(head, -1.0, 1.1);
    let tree = builder.solved();
    assert!(tree.estimates[2].price_q < -0.05, "{:?}", tree.estimates[2]);
    tree.assert_obstacle(None);
}

fn two_feeders_behind(first: Line, i_max_pu: Option<f64>) -> FrozenTree {
    let mut builder = Builder::new();
    for load_mvar in [0.6, 1.0] {
        let head = builder.path(BusId(0), &[Line { i_max_pu, ..first }, Line { i_max_pu, ..BUSBAR }]);
        builder.feeder(head, load_mvar, 1.1);
    }
    builder.solved()
}

/// The source's price is on the very edge of those that are feasible for such a line.
#[test]
fn several_feeders_behind_pure_reactances_are_certified() {
    for first in [PURE_REACTANCE, SWITCH] {
        two_feeders_behind(first, None).assert_obstacle(None);
    }
}

/// With a rating, even a generous one, such a line is feasible at any price.
#[test]
fn rated_reactances_are_certified_before_the_prices_have_settled() {
    for first in [PURE_REACTANCE, SWITCH] {
        let mut tree = two_feeders_behind(first, Some(30.0));
        tree.estimates.iter_mut().for_each(|estimate| estimate.price_p += 0.5);
        tree.assert_obstacle(None);
    }
}

/// The relaxation can lower every voltage for nothing, by wasting reactive power in the source's reactance.
fn behind_a_reactance_with_limit(v_max_pu: f64) -> FrozenTree {
    let mut builder = Builder::new();
    let head = builder.path(BusId(0), &[PURE_REACTANCE]);
    builder.feeder(head, 0.6, v_max_pu);
    let tree = builder.solved();
    assert!(tree.estimates[1].price_v > 0.0, "the limit does not bind");
    tree
}

#[test]
fn a_voltage_limit_that_costs_little_is_certified_by_the_late_votes() {
    let mut tree = behind_a_reactance_with_limit(1.01);
    tree.assert_obstacle(Some(Obstacle::Inexact { line: BusId(1), is_unrated: true }));
    tree.are_thorough.fill(true);
    tree.assert_obstacle(None);
}

#[test]
fn a_voltage_limit_that_costs_much_is_blamed_on_the_reactance_until_that_is_rated() {
    let mut tree = behind_a_reactance_with_limit(0.97);
    tree.are_thorough.fill(true);
    tree.assert_obstacle(Some(Obstacle::Inexact { line: BusId(1), is_unrated: true }));
    tree.rate(1, Some(8.0));
    tree.assert_obstacle(None);
}

/// Its cost is 0, so the tolerance is next to nothing, and no rounding may be charged to it.
#[test]
fn a_long_feeder_with_nothing_on_it_is_certified() {
    let mut builder = Builder::new();
    builder.path(BusId(0), &[CABLE; 60]);
    let tree = builder.solved();
    assert!(tree.case.conditions(SESSION).loads.iter().all(|load| load.p == 0.0));
    tree.assert_obstacle(None);
}
