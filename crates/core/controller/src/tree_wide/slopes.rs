//! How steep each device's volt-var curve may be, found from what neighbours tell each other.
//!
//! The curves of a tree all act on each other's voltages. A device's *swing* `G` is how far its voltage would move if all
//! of them changed their reactive power by their ratings. It takes one sum towards the source, and one away from it:
//!
//! ```text
//! s_j = the rated currents of the curves at j + Σ over its children c of |N_c|ᵀ s_c
//! g_j = |N_j| g_parent + |X_j| s_j            and g = 0 at the source
//! ```
//!
//! `s` and `g` have an entry for each phase, the bars take magnitudes entry by entry, and a balanced line has `N = 1`.
//! Between two phases, `X` is the part of their mutual impedance that is reactive once it is turned by the angle between them.
//! With the slope `rating × LOOP_GAIN / G`, no error in the voltages comes back more than `LOOP_GAIN` times as large, in
//! the linear model. All this changes only with the network. A device whose swing is not yet known has no slope.

use feederwide_model::{Device, Port, STEEPEST_SLOPE, Setpoint, Site};
use nalgebra::{DMatrix, DVector};
use serde::{Deserialize, Serialize};

/// A device with the time constant `τ` and the delay `d` is stable while `(1 + gain) (1 - exp(-d/τ)) < 2`. With a response
/// time of 20 s and a delay of 1 s, that allows a gain of 17.4. On a weak line the AC gain can be twice the linear one.
const LOOP_GAIN: f64 = 8.0;

/// For each phase of a link: `|N|ᵀ s` towards the source, and `g` away from it. Without curves beyond the link it is
/// empty, both ways.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Sum(Vec<f32>);

impl Sum {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn of(values: &DVector<f64>) -> Self {
        Self(values.iter().map(|&value| value as f32).collect())
    }

    /// Nothing if it makes no sense for a link with this many phases.
    fn values(&self, phases: usize) -> Option<DVector<f64>> {
        let is_sane = self.0.len() == phases && self.0.iter().all(|value| (0.0..f32::MAX).contains(value));
        is_sane.then(|| DVector::from_fn(phases, |phase, _| self.0[phase].into()))
    }
}

#[derive(Clone, Debug)]
pub(super) struct Slopes {
    /// By port. A neighbour's last sum stands while it restarts.
    heard: Vec<Option<Sum>>,
    to_tell: Vec<Sum>,
    of_devices: Vec<f64>,
    is_outdated: bool,
}

impl Slopes {
    pub fn new(site: &Site) -> Self {
        let ports = site.neighbours.len();
        let of_devices = vec![0.0; site.devices.len()];
        Self { heard: vec![None; ports], to_tell: vec![Sum::default(); ports], of_devices, is_outdated: true }
    }

    /// A child's `sum` must cover its whole subtree.
    pub fn hear(&mut self, port: Port, sum: Sum) {
        self.is_outdated |= self.heard[port].as_ref() != Some(&sum);
        self.heard[port] = Some(sum);
    }

    pub fn to_tell(&self, port: Port) -> Sum {
        self.to_tell[port].clone()
    }

    /// In Mvar for each unit of voltage, in the site's order.
    pub fn of_devices(&self) -> &[f64] {
        &self.of_devices
    }

    pub fn update(&mut self, site: &Site) {
        if !std::mem::take(&mut self.is_outdated) {
            return;
        }
        let Some(currents) = self.rated_currents(site) else { return };
        let mut swings = DVector::zeros(currents.len());
        if let Some((ratio, reactance)) = branch_magnitudes(site) {
            self.to_tell[0] =
                if currents.sum() > 0.0 { Sum::of(&ratio.tr_mul(&currents)) } else { Sum::default() };
            let Some(above) = self.heard[0].as_ref().and_then(|sum| sum.values(ratio.ncols())) else {
                return;
            };
            swings = ratio * above + reactance * currents;
        }
        for port in site.child_ports() {
            let has_curves = self.heard[port].as_ref().is_some_and(|sum| !sum.is_empty());
            self.to_tell[port] =
                if has_curves { Sum::of(&(selection(site, port) * &swings)) } else { Sum::default() };
        }
        for (slope, device) in self.of_devices.iter_mut().zip(&site.devices) {
            *slope = device.s_max_mva * (LOOP_GAIN / shares(site, device).dot(&swings)).min(STEEPEST_SLOPE);
        }
    }

    /// `s`, once every child has been heard.
    fn rated_currents(&self, site: &Site) -> Option<DVector<f64>> {
        let phases = site.wiring.as_ref().map_or(1, |wiring| wiring.phases.count());
        let mut currents = DVector::zeros(phases);
        for port in site.child_ports() {
            let sum = self.heard[port].as_ref()?;
            if !sum.is_empty() {
                let selection = selection(site, port);
                currents += selection.tr_mul(&sum.values(selection.nrows())?);
            }
        }
        let curves = site.devices.iter().filter(|device| device.has_curve());
        Some(curves.fold(currents, |sum, device| sum + device.s_max_mva * shares(site, device)))
    }
}

/// The same `setpoint`, with a curve that ends where more reactive power would surely lower its voltage. A voltage that had once
/// fallen would otherwise be held down by the curve.
///
/// If the curves give the share `u` of their ratings, it rises by about `G u - (R u)² / 2`, where `R` is the swing by resistance.
/// The bus knows only its own line's part of that, and only on a balanced feeder.
pub(crate) fn short_of_nose(setpoint: Setpoint, site: &Site, device: &Device) -> Setpoint {
    let Some(line) = site.line.filter(|_| site.wiring.is_none()) else { return setpoint };
    let rated_mva: f64 = site.devices.iter().filter(|one| one.has_curve()).map(|one| one.s_max_mva).sum();
    let swing_pu = LOOP_GAIN * device.s_max_mva / setpoint.slope;
    let nose_q = (device.s_max_mva * swing_pu / (line.r_pu * rated_mva).powi(2)).max(setpoint.q.abs());
    let is_beyond = nose_q < setpoint.most_injected_q.unwrap_or(setpoint.most_q);
    Setpoint { most_injected_q: is_beyond.then_some(nose_q).or(setpoint.most_injected_q), ..setpoint }
}

/// `|N|` and `|X|`, unless this is the source.
fn branch_magnitudes(site: &Site) -> Option<(DMatrix<f64>, DMatrix<f64>)> {
    match &site.wiring {
        None => site.line.map(|line| (DMatrix::identity(1, 1), DMatrix::repeat(1, 1, line.x_pu.abs()))),
        Some(wiring) => {
            let (branch, turn) = (wiring.branch.as_ref()?, |phase: usize| {
                wiring.no_load[phase].unscale(wiring.no_load[phase].norm())
            });
            let reactance =
                branch.impedance.map_with_location(|to, from, z| (z * turn(from) / turn(to)).im.abs());
            Some((branch.ratio.abs(), reactance))
        }
    }
}

/// Picks the phases that the child on `port` is tied to.
fn selection(site: &Site, port: Port) -> DMatrix<f64> {
    let Some(wiring) = &site.wiring else { return DMatrix::identity(1, 1) };
    wiring.phases.selection(&wiring.children[port - site.child_ports().start].phases)
}

/// The current on each phase for each unit of the device's power, which is also that phase's share in its voltage.
fn shares(site: &Site, device: &Device) -> DVector<f64> {
    let Some(wiring) = &site.wiring else { return DVector::repeat(1, 1.0) };
    let (legs, phases) = (wiring.legs_of(device), wiring.phases.count());
    let of_legs = legs.iter().map(|leg| leg.incidence(phases).row(0).transpose().abs() / leg.nominal);
    of_legs.sum::<DVector<f64>>() / legs.len() as f64
}
