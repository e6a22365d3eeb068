//! Sizing lines as a planner would have before the solar came: for the peak load, and not quite for the export.

use super::Sampler;
use super::customers::Customers;
use feederwide_model::{DeviceKind, Line};

/// The line to each bus. The source's entry means nothing.
pub(super) fn size(parents: &[usize], customers: &Customers, sampler: &mut Sampler) -> Vec<Line> {
    let below = |own: &dyn Fn(usize) -> f64| sum_below(parents, (0..parents.len()).map(own).collect());
    let load = below(&|bus| customers.peaks[bus].p);
    let variance = below(&|bus| customers.peaks[bus].p.powi(2));
    let solar = below(&|bus| {
        let solar = customers.devices[bus].iter().filter(|device| device.kind == DeviceKind::Solar);
        solar.map(|device| device.s_max_mva).sum()
    });
    let mut lines: Vec<Line> = (0..parents.len())
        .map(|bus| {
            let import = load[bus] * sampler.between(1.2, 1.8) + 0.5 * variance[bus].sqrt();
            conductor(import.max(solar[bus] * sampler.between(0.65, 1.3)), sampler)
        })
        .collect();
    stretch_feeders(parents, &load, &mut lines, sampler);
    lines
}

/// A span of the smallest conductor in a catalogue that carries `current`. Thick ones are mostly reactive.
fn conductor(current: f64, sampler: &mut Sampler) -> Line {
    let rating = 0.05 * 1.3f64.powf((current / 0.05).log(1.3).ceil().max(0.0));
    let r_pu = sampler.factor(0.5) / rating.powf(0.6);
    Line { r_pu, x_pu: r_pu * (0.7 * rating.powf(0.3)).clamp(0.3, 1.5), i_max_pu: Some(rating) }
}

/// Scales the lengths in each feeder so that its far end drops by about 9.5% at the peak.
fn stretch_feeders(parents: &[usize], load: &[f64], lines: &mut [Line], sampler: &mut Sampler) {
    let (mut drop, mut worst) = (vec![0.0; parents.len()], vec![0.0f64; parents.len()]);
    let mut head: Vec<usize> = (0..parents.len()).collect();
    for bus in 1..parents.len() {
        if parents[bus] != 0 {
            head[bus] = head[parents[bus]];
        }
        drop[bus] = drop[parents[bus]] + load[bus] * (lines[bus].r_pu + 0.33 * lines[bus].x_pu);
        worst[head[bus]] = worst[head[bus]].max(drop[bus]);
    }
    // A feeder of a few buses has no spread of devices to rely on, so it is built to need none.
    let size = sum_below(parents, vec![1.0; parents.len()]);
    let target = |bus: usize| if size[bus] < 10.0 { 0.5 } else { 1.0 };
    let stretch: Vec<f64> =
        (0..parents.len()).map(|bus| target(bus) * sampler.between(0.085, 0.105)).collect();
    for bus in 1..parents.len() {
        let scale = stretch[head[bus]] / worst[head[bus]];
        lines[bus].r_pu *= scale;
        lines[bus].x_pu *= scale;
    }
}

pub(super) fn sum_below(parents: &[usize], mut values: Vec<f64>) -> Vec<f64> {
    for bus in (1..parents.len()).rev() {
        values[parents[bus]] += values[bus];
    }
    values
}
