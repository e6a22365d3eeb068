//! What the sensors nearest to a bus say of its model.
//!
//! A *deviation* is one bus's measured voltage over its modelled one, on one phase. Each bus tells each neighbour of the nearest
//! few on its own side. Their median is *confirmed*: if they are fewer than three, the records stand in for the others. So one
//! sensor alone confirms nothing, and cannot take a median beyond what the others say.
//!
//! A tap may be wrong at any transformer. So all that lies beyond one counts as a single deviation, and no street can be
//! outvoted by the next.

use feederwide_model::{Correction, MOST_PHASES};

/// How many are told of, for each phase.
pub(super) const NEAREST: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Deviation {
    /// The share by which its voltage is above the model's, in [steps](Correction::STEP).
    pub steps: i16,
    /// The impedance on the way to its sensor.
    pub distance_pu: f32,
    /// Whether that is a device's, with no transformer on the way.
    pub is_of_device: bool,
}

impl Deviation {
    pub fn new(share: f64, distance_pu: f32, is_of_device: bool) -> Self {
        Self { steps: (share / Correction::STEP).round() as i16, distance_pu, is_of_device }
    }

    pub fn share(self) -> f64 {
        f64::from(self.steps) * Correction::STEP
    }

    pub fn is_plausible(&self) -> bool {
        self.share().abs() <= Correction::MOST + Correction::STEP
            && (0.0..f32::INFINITY).contains(&self.distance_pu)
    }
}

/// The deviations that a bus knows of for each of its phases, the nearest first. Each has the port that it came over, or none if it is its own.
#[derive(Clone, Debug, Default)]
pub(super) struct Panel([Vec<(Option<usize>, Deviation)>; MOST_PHASES]);

impl Panel {
    pub fn add(&mut self, phase: usize, port: Option<usize>, deviation: Deviation) {
        let known = &mut self.0[phase];
        known.insert(
            known.partition_point(|(_, other)| other.distance_pu <= deviation.distance_pu),
            (port, deviation),
        );
        // That leaves enough for every neighbour, who is not told of its own.
        known.truncate(2 * NEAREST);
    }

    /// Only those that came over `port`.
    pub fn beyond(&self, phase: usize, port: usize) -> Vec<Deviation> {
        self.0[phase]
            .iter()
            .filter(|(from, _)| *from == Some(port))
            .map(|&(_, deviation)| deviation)
            .collect()
    }

    pub fn nearest(&self, phase: usize, except: Option<usize>) -> Vec<Deviation> {
        let others = self.0[phase].iter().filter(|(port, _)| except.is_none() || *port != except);
        others.map(|&(_, deviation)| deviation).take(NEAREST).collect()
    }
}

pub(super) fn median(mut shares: Vec<f64>) -> Option<f64> {
    shares.sort_by(f64::total_cmp);
    Some(shares.get(shares.len() / 2)?.midpoint(shares[(shares.len() - 1) / 2]))
}

/// What these deviations confirm, and what they say if the nearest must be believed for want of others.
pub(super) fn confirmed_and_likely(nearest: &[Deviation]) -> [f64; 2] {
    let odd = if nearest.len() <= 3 { 3 } else { (nearest.len() - 1) | 1 };
    let shares = nearest.iter().map(|deviation| deviation.share()).chain([0.0; 3]).take(odd);
    let confirmed = median(shares.collect()).unwrap_or(0.0);
    [confirmed, nearest.first().filter(|_| nearest.len() < 3).map_or(confirmed, |first| first.share())]
}

/// The one deviation that those of these `phases` count as beyond a transformer.
pub(super) fn as_one(phases: &[Vec<Deviation>]) -> Option<Deviation> {
    let measured = || phases.iter().filter(|nearest| !nearest.is_empty());
    let distance_pu = measured().map(|nearest| nearest[0].distance_pu).reduce(f32::min)?;
    let sum: f64 = measured().map(|nearest| confirmed_and_likely(nearest)[1]).sum();
    Some(Deviation::new(sum / measured().count() as f64, distance_pu, false))
}
