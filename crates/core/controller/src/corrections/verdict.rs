//! What a bus makes of one round, once it has heard all its deviations.

use super::SensorFault;
use super::circuit::{Circuit, Doubted, beyond, tied_places};
use super::deviations::{Deviation, Panel, confirmed_and_likely, median};
use super::discrepancies::Clues;
use super::estimate::{Estimate, Shares, agreed};
use feederwide_model::{Correction, Leg, MOST_PHASES, Site};

/// A sensor that is this far from what its neighbours confirm is named, and not believed. If it is right, it is on another
/// phase, and a narrower limit would only curtail the inverters of the wrong one.
const DISAGREEMENT: f64 = 0.02;

/// Nor is a meter that reads this share of its line's rating more than the model has.
const MOST_UNEXPLAINED: f64 = 0.5;

/// A mean voltage, over these legs. A meter gives one for each phase.
#[derive(Clone, Debug)]
pub(super) struct Reading {
    /// The place of its device, or that after the last for the bus's meter.
    pub sensor: usize,
    pub legs: Vec<Leg>,
    pub v_pu: f64,
}

/// The bus's own part in a round.
#[derive(Clone, Debug)]
pub(super) struct Own {
    pub circuit: Circuit,
    pub readings: Vec<Reading>,
    /// The meter's mean current on the most loaded phase, and its mean real power.
    pub flow: Option<[f64; 2]>,
    pub found: Found,
}

/// What a round has found at one bus.
#[derive(Clone, Debug, Default)]
pub(super) struct Found {
    /// Nothing if no sensor had a say.
    pub estimate: Option<Estimate>,
    /// By sensor.
    pub faults: Vec<Option<SensorFault>>,
    pub clues: Clues,
    /// By what share of its rating the meter's current is above the model's.
    pub unexplained: Option<f64>,
    /// For each sensor and phase that it touches, the share by which it is above the model.
    shares: Vec<(usize, usize, f64)>,
    /// The same of the meter, as a reason to loosen a limit.
    pub metered: [Option<f64>; MOST_PHASES],
    modelled: Doubted,
}

impl Found {
    pub fn with(faults: Vec<Option<SensorFault>>) -> Self {
        Self { faults, ..Self::default() }
    }
}

impl Own {
    /// Gives the bus a deviation on each phase that a sensor touches. Whatever the doubts can explain is no evidence.
    pub fn compare_voltages(&mut self, modelled: &Doubted, panel: &mut Panel) {
        let Found { faults, shares, metered, .. } = &mut self.found;
        for Reading { sensor, legs, v_pu } in &self.readings {
            let phases = || legs.iter().flat_map(|leg| [Some(leg.from), leg.to]).flatten();
            let sum: f64 =
                legs.iter().map(|leg| leg.voltage(modelled.values.as_slice()).norm() / leg.nominal).sum();
            let share = v_pu * legs.len() as f64 / sum - 1.0;
            let share =
                beyond(share, phases().map(|at| modelled.doubts(at).unmeasured).fold(0.0, f32::max).into());
            if share.abs() <= Correction::MOST {
                shares.extend(phases().map(|phase| (*sensor, phase, share)));
            } else {
                faults[*sensor] = Some(SensorFault::Absurd);
            }
        }
        shares.retain(|&(sensor, ..)| faults[sensor].is_none());
        for (phase, metered) in metered.iter_mut().enumerate() {
            let [of_meter, _] = [false, true].map(|is_device| {
                let own =
                    shares.iter().filter(|own| own.1 == phase && (own.0 + 1 < faults.len()) == is_device);
                median(own.map(|own| own.2).collect())
                    .inspect(|&share| panel.add(phase, None, Deviation::new(share, 0.0, is_device)))
            });
            *metered = of_meter.map(|share| modelled.doubts(phase).discount(share));
        }
        self.found.modelled = *modelled;
    }

    /// Likewise compares the meter with the `currents` that arrive in the model.
    pub fn compare_flow(&mut self, site: &Site, currents: &Doubted) {
        let Found { faults, clues, unexplained, modelled, .. } = &mut self.found;
        let (Some([i_pu, p]), Some(rating), Some(fault @ None)) =
            (self.flow, site.line.and_then(|line| line.i_max_pu), faults.last_mut())
        else {
            return;
        };
        let doubts = || (0..MOST_PHASES).map(|phase| f64::from(currents.doubts(phase).unmeasured));
        let most =
            currents.values.iter().zip(doubts()).map(|(own, doubt)| own.norm() + doubt).fold(0.0, f64::max);
        let (share, modelled_mw, doubt_mw) =
            ((i_pu - most) / rating, currents.values.dotc(&modelled.values).re, doubts().sum::<f64>());
        let is_reversed = (p + modelled_mw).abs() < modelled_mw.abs() / 2.0 - doubt_mw
            && p.abs() > MOST_UNEXPLAINED * rating;
        if share.is_nan() || share > MOST_UNEXPLAINED || is_reversed {
            *fault = Some(SensorFault::Disagrees);
        } else {
            *unexplained = Some(share.max(0.0));
            clues.load_mw = Some(beyond(p - modelled_mw, doubt_mw));
        }
    }

    /// `unexplained` and `metered` are those of the nearest meter on the way to the transformer.
    pub fn conclude(
        mut self,
        site: &Site,
        panel: &Panel,
        unexplained: f64,
        metered: [f64; MOST_PHASES],
    ) -> Found {
        for (phase, metered) in metered.into_iter().enumerate().take(self.circuit.phases) {
            let (nearest, doubts) = (panel.nearest(phase, None), self.found.modelled.doubts(phase));
            let of_devices = Vec::from_iter(nearest.iter().copied().filter(|own| own.is_of_device));
            let mut loosening = agreed(metered, doubts.discount(confirmed_and_likely(&of_devices)[0]));
            let [confirmed, likely] = confirmed_and_likely(&nearest);
            let mut span = [confirmed.min(likely), confirmed.max(likely)];
            for &(sensor, _, share) in self.found.shares.iter().filter(|own| own.1 == phase) {
                if nearest.len() >= 3 && (share - confirmed).abs() > DISAGREEMENT {
                    (self.found.faults[sensor], loosening) =
                        (Some(SensorFault::Disagrees), agreed(loosening, share));
                } else {
                    span = [span[0].min(share), span[1].max(share)];
                }
            }
            if !nearest.is_empty() {
                let estimate =
                    self.found.estimate.get_or_insert(Estimate { unexplained, ..Estimate::default() });
                estimate.phases[phase] =
                    Shares { span, confirmed, doubt: doubts.suspected.into(), loosening };
            }
        }
        self.found.clues.tap_share = self.tap_share(site, panel);
        let children = site.child_ports().filter(|_| self.circuit.phases > 1);
        self.found.clues.misfits_pu =
            children.filter_map(|port| Some((port, self.misfits_pu(site, panel, port)?))).collect();
        self.found
    }

    /// The nearest deviation on each phase has the least error of the lines in it, but must agree with the others.
    fn tap_share(&self, site: &Site, panel: &Panel) -> Option<f64> {
        let parent = site.parent_port().filter(|_| self.circuit.fed_from.is_none())?;
        let beyond = (0..self.circuit.phases).map(|phase| {
            let nearest = Some(panel.nearest(phase, Some(parent))).filter(|nearest| nearest.len() > 1)?;
            let confirmed = confirmed_and_likely(&nearest)[0];
            let own = Some(nearest[0].share()).filter(|own| (own - confirmed).abs() < DISAGREEMENT / 2.0);
            Some(
                own.unwrap_or(confirmed)
                    - panel.beyond(phase, parent).first().map_or(0.0, |before| before.share()),
            )
        });
        Some(beyond.sum::<Option<f64>>()? / self.circuit.phases as f64)
    }

    fn misfits_pu(&self, site: &Site, panel: &Panel, port: usize) -> Option<[f64; MOST_PHASES]> {
        let &[recorded] = &tied_places(site, port)[..] else { return None };
        let voltage = |phase: usize, nearest: Vec<Deviation>| {
            let share = median(nearest.into_iter().map(Deviation::share).collect())?;
            Some(self.found.modelled.values[phase].norm() * (1.0 + share)).filter(|&v_pu| v_pu > 0.0)
        };
        let (implied, mut misfits) = (voltage(recorded, panel.beyond(recorded, port))?, [0.0; MOST_PHASES]);
        for (phase, misfit) in misfits.iter_mut().enumerate().take(self.circuit.phases) {
            let others = Some(panel.nearest(phase, Some(port))).filter(|others| others.len() > 2)?;
            *misfit = implied - voltage(phase, others)?;
        }
        Some(misfits)
    }
}
