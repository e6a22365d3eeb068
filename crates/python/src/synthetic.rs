//! What is made up: whole cases, and devices and a day for an imported network.

use crate::errors::bad_argument;
use feederwide_grid::Network;
use feederwide_grid::generate::{Day, Recipe, Sampler, draw_device};
use feederwide_model::{Device, DeviceId, DeviceRange, KW_PER_MW, Power};
use pyo3::prelude::*;
use std::path::PathBuf;

/// The share of loaded buses that get a device.
const EQUIPPED_SHARE: f64 = 0.75;
/// The mean rating of a drawn device, in typical loads.
const MEAN_RATING: f64 = 2.3;

/// The arguments of `generate`.
#[derive(FromPyObject)]
#[pyo3(from_item_all)]
pub struct GeneratorSettings {
    buses: usize,
    depth: usize,
    sessions: usize,
    start_hour: f64,
    unbalanced: bool,
    seed: u64,
}

/// Writes a synthetic case into `folder`.
#[pyfunction]
pub fn generate(py: Python, folder: PathBuf, settings: GeneratorSettings) -> PyResult<()> {
    let GeneratorSettings { buses, depth, sessions, start_hour, unbalanced, seed } = settings;
    let recipe = Recipe { buses, depth, sessions, start_hour, seed, ..Recipe::default() };
    py.detach(|| {
        use feederwide_grid::generate::{generate, generate_planned};
        let case = if unbalanced { generate_planned(&recipe) } else { generate(&recipe) }
            .map_err(|error| bad_argument("generate", error))?;
        Ok(if unbalanced { case.unbalanced(seed) } else { case }.write(&folder)?)
    })
}

/// Its cells of `devices.csv`.
#[derive(IntoPyObject)]
pub struct DrawnDevice {
    kind: String,
    s_max_kva: f64,
    q_per_p: Option<f64>,
    cost_p: f64,
    cost_pp: f64,
    cost_qq: f64,
}

/// For each bus perhaps a device, whose rating is `mean_mw` on average.
#[pyfunction]
pub fn draw_devices(mean_mw: Vec<f64>, seed: u64) -> Vec<Option<DrawnDevice>> {
    let mut sampler = Sampler::new(seed, 0);
    let draw = |mean_mw: f64| {
        let drawn = (mean_mw > 0.0 && sampler.chance(EQUIPPED_SHARE))
            .then(|| draw_device(DeviceId(0), mean_mw / (MEAN_RATING * EQUIPPED_SHARE), &mut sampler));
        drawn.filter(|device| device.s_max_mva >= *Device::RATINGS_MVA.start()).map(|device| DrawnDevice {
            kind: format!("{:?}", device.kind).to_lowercase(),
            s_max_kva: device.s_max_mva * KW_PER_MW,
            q_per_p: device.q_per_p,
            cost_p: device.cost_p,
            cost_pp: device.cost_pp,
            cost_qq: device.cost_qq,
        })
    };
    mean_mw.into_iter().map(draw).collect()
}

/// Each has an entry for each session, and then for each bus or device in the network's order.
#[derive(Default, IntoPyObject)]
pub struct Sessions {
    energy_price: Vec<f64>,
    /// As a share of the evening peak.
    demand: Vec<Vec<f64>>,
    /// As a share of a generator's rating.
    sun: Vec<Vec<f64>>,
    /// The preferred, the least and the greatest power.
    ranges_kw: Vec<Vec<[f64; 3]>>,
}

pub fn day(network: &Network, start_hour: f64, count: usize, seed: u64) -> Sessions {
    let peaks = vec![Power { p: 1.0, q: 0.0 }; network.sites().len()];
    let (day, mut sessions) = (Day::new(network, &peaks, seed), Sessions::default());
    let in_kw = |range: &DeviceRange| [range.p_ref, range.p_min, range.p_max].map(|p| p * KW_PER_MW);
    for (index, conditions) in day.sessions(start_hour, count, 0.0).iter().enumerate() {
        sessions.energy_price.push(conditions.energy_price);
        sessions.demand.push(conditions.loads.iter().map(|load| load.p).collect());
        sessions.sun.push((0..peaks.len()).map(|bus| day.sun(start_hour, index, bus)).collect());
        sessions.ranges_kw.push(conditions.ranges.iter().map(in_kw).collect());
    }
    sessions
}
