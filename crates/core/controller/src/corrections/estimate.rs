//! From the last few rounds to a session's [`Correction`].

use feederwide_model::{Correction, Limit, MOST_PHASES, Site, UnixTime};
use std::time::Duration;

/// A round counts for no session that is issued this long after it.
pub(super) const LASTS: Duration = Duration::from_secs(900);

/// A correction is the mean of so many rounds.
const ROUNDS: usize = 5;

/// A right sensor may be off by this share, so no smaller error is corrected.
const ACCURACY: f64 = 0.006;

/// Nor is a current that is above the model's by less than this share of the rating.
const CURRENT_ACCURACY: f64 = 0.02;

/// Loads may be off by this share, and be right again in the next session. What that can explain only narrows the limits.
const LOAD_ERROR: f64 = 0.2;

/// Insets take at most this share of a band from each end.
const WIDEST_INSET: f64 = 0.3;

/// A limit that gives way leaves this much room beyond the iterate.
const SLACK: f64 = 0.005;

/// What one round has found.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Estimate {
    /// For each phase, the shares by which its voltage is above the model's: the least that any sensor which counts has said,
    /// what is confirmed, and the greatest.
    pub phases: [[f64; 3]; MOST_PHASES],
    /// By what share of its rating the nearest meter on the way to the transformer reads more current than the model has.
    pub unexplained: f64,
    /// How far the forecast loads have moved each modelled voltage.
    pub loads_pu: [f64; MOST_PHASES],
}

/// The last rounds that had deviations, with their times.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Estimates {
    rounds: Vec<(UnixTime, Estimate)>,
    inherited: (UnixTime, Correction),
}

impl Estimates {
    pub(super) fn push(&mut self, at: UnixTime, estimate: Estimate) {
        {
            self.rounds.insert(0, (at, estimate));
            self.rounds.truncate(ROUNDS);
        }
    }

    /// With only the `correction` of a former incarnation, which rested on a round `at` this time.
    pub fn inheriting(at: UnixTime, correction: Correction) -> Self {
        Self { rounds: Vec::new(), inherited: (at, correction) }
    }

    /// When the last round began.
    pub fn newest(&self) -> UnixTime {
        self.rounds.first().map_or(self.inherited.0, |&(at, _)| at)
    }

    fn current(&self, time: UnixTime) -> impl Iterator<Item = &Estimate> + Clone {
        self.rounds.iter().filter(move |&&(at, _)| is_current(at, time)).map(|(_, estimate)| estimate)
    }

    /// For a session that is issued at this `time`.
    pub fn correction(&self, site: &Site, time: UnixTime) -> Correction {
        let (rounds, phases) = (self.current(time), phases_of(site));
        let count = rounds.clone().count() as f64;
        if count == 0.0 || site.line.is_none() {
            let (at, inherited) = self.inherited;
            return if is_current(at, time) { inherited } else { Correction::default() };
        }
        let significant = |share: f64| if share.abs() > ACCURACY { share } else { 0.0 };
        let (mut correction, band_pu) = (Correction::default(), site.v_max_pu - site.v_min_pu);
        let mut lowest = f64::MAX;
        for phase in 0..phases {
            let mean =
                |part: usize| rounds.clone().map(|round| round.phases[phase][part]).sum::<f64>() / count;
            let confirmed = significant(mean(1));
            let doubt = LOAD_ERROR * rounds.clone().map(|round| round.loads_pu[phase]).fold(0.0, f64::max);
            let share = confirmed - confirmed.clamp(-doubt, doubt);
            (correction.voltage_shares[phase], lowest) = (share, lowest.min(share).min(confirmed));
            let [low, high] = [mean(0), mean(2)].map(|end| confirmed + significant(end - confirmed));
            let beyond_pu = [(share - low) * site.v_min_pu, (high - share) * site.v_max_pu];
            for (inset, beyond_pu) in correction.insets_pu.iter_mut().zip(beyond_pu) {
                *inset = beyond_pu.min(WIDEST_INSET * band_pu).max(*inset);
            }
        }
        if site.line.is_some_and(|line| line.i_max_pu.is_some()) {
            // The same power takes more current at a lower voltage.
            let unexplained = rounds.map(|round| round.unexplained).filter(|&share| share > CURRENT_ACCURACY);
            correction.current_share = unexplained.fold(1.0 / (1.0 + lowest) - 1.0, f64::max);
        }
        correction.rounded()
    }
}

fn is_current(at: UnixTime, time: UnixTime) -> bool {
    (time - at).max(at - time) < LASTS
}

fn phases_of(site: &Site) -> usize {
    site.wiring.as_ref().map_or(1, |wiring| wiring.phases.count())
}

/// The `correction` with each limit of `site` moved back by its `excess`, in the units of its tolerance, but no further than
/// to where the records have it.
pub(crate) fn given_way(
    site: &Site,
    mut correction: Correction,
    excess: impl Fn(Limit) -> f64,
) -> Correction {
    let shares = &correction.voltage_shares[..phases_of(site)];
    let [lowest, highest] = [f64::min, f64::max].map(|pick| shares.iter().copied().fold(0.0, pick));
    let [raised, lowered] = &mut correction.insets_pu;
    for (kind, part, of_records) in [
        (Limit::VoltageLow, raised, lowest * site.v_min_pu),
        (Limit::VoltageHigh, lowered, -highest * site.v_max_pu),
        (Limit::Current, &mut correction.current_share, 0.0),
    ] {
        if excess(kind) > 0.0 && *part > of_records + Correction::STEP {
            *part = (*part - excess(kind) - SLACK).max(of_records);
        }
    }
    correction.rounded()
}
