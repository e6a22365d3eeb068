//! From the last few rounds to a session's [`Correction`].

use super::INTERVAL;
use super::circuit::beyond;
use feederwide_model::{Correction, Fingerprint, Limit, MOST_PHASES, Site, UnixTime};
use std::time::Duration;

/// A round counts for no session that is issued this long after it.
pub(super) const LASTS: Duration = Duration::from_secs(900);

/// A correction is the mean of so many rounds.
const ROUNDS: usize = 5;

/// A right sensor may be off by this share, so no smaller error is corrected.
const ACCURACY: f64 = 0.006;

/// Nor is a current that is above the model's by less than this share of the rating.
const CURRENT_ACCURACY: f64 = 0.02;

/// Insets take at most this share of a band from each end.
const WIDEST_INSET: f64 = 0.3;

/// What one round has found.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Estimate {
    pub phases: [Shares; MOST_PHASES],
    /// By what share of its rating the nearest meter on the way to the transformer reads more current than the model has.
    pub unexplained: f64,
}

/// By what share a phase's voltage is above the model's.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Shares {
    /// The least and the greatest that any sensor which counts has said.
    pub span: [f64; 2],
    pub confirmed: f64,
    /// How much of that wrong powers could explain.
    pub doubt: f64,
    /// What a meter and the devices agree on, beyond all doubts.
    pub loosening: f64,
}

/// The share that is nearer to 0, or 0 if their signs differ.
pub(super) fn agreed(one: f64, other: f64) -> f64 {
    one.min(other.max(0.0)).max(other.min(0.0))
}

/// The last rounds that had deviations, with their times.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Estimates {
    rounds: Vec<(UnixTime, Estimate)>,
    inherited: (UnixTime, Correction),
    /// The one that the newest is of.
    pub tree: Option<Fingerprint>,
    inherits_from_another_tree: bool,
}

impl Estimates {
    pub(super) fn push(&mut self, at: UnixTime, estimate: Estimate) {
        self.rounds.insert(0, (at, estimate));
        self.rounds.truncate(ROUNDS);
    }

    /// With only the `correction` of a former incarnation, which rested on a round `at` this time.
    pub fn inheriting(at: UnixTime, correction: Correction, tree: Option<Fingerprint>) -> Self {
        Self { inherited: (at, correction), tree, ..Self::default() }
    }

    /// The model has changed. The error may be gone, or may not, so what is known of it can only narrow the limits.
    pub fn outdate(&mut self) {
        self.inherits_from_another_tree = true;
        for shares in self.rounds.iter_mut().flat_map(|(_, round)| &mut round.phases) {
            (shares.confirmed, shares.loosening) = (0.0, 0.0);
        }
    }

    /// When the last round began.
    pub fn newest(&self) -> UnixTime {
        self.rounds.first().map_or(self.inherited.0, |&(at, _)| at)
    }

    /// For a session that is issued at this `time`.
    pub fn correction(&self, site: &Site, time: UnixTime) -> Correction {
        if site.is_uncorrected {
            return Correction::default();
        }
        let age = |at: UnixTime| (time - at).max(at - time);
        let rounds = self.rounds.iter().filter(|&&(at, _)| age(at) < LASTS).map(|(_, estimate)| estimate);
        let Some(last) = rounds.clone().next().filter(|_| site.line.is_some()) else {
            return match self.inherited {
                (at, _) if age(at) >= LASTS => Correction::default(),
                (_, own) if self.inherits_from_another_tree => within_records(site, unscaled(site, own)),
                (_, own) => within_records(site, own),
            };
        };
        let (count, is_fresh) =
            (rounds.clone().count() as f64, age(self.newest()) < ROUNDS as u32 * INTERVAL);
        let significant = |share: f64| if share.abs() > ACCURACY { share } else { 0.0 };
        let widest = (WIDEST_INSET * (site.v_max_pu - site.v_min_pu)).min(Correction::MOST) / site.v_max_pu;
        let (mut correction, mut lowest) = (Correction::default(), f64::MAX);
        for phase in 0..phases_of(site) {
            let mean = |part: fn(&Shares) -> f64| {
                rounds.clone().map(|round| part(&round.phases[phase])).sum::<f64>() / count
            };
            let confirmed = significant(mean(|it| it.confirmed));
            let likeliest = beyond(confirmed, mean(|it| it.doubt));
            let of_last = if is_fresh { last.phases[phase].loosening } else { 0.0 };
            let loosening = agreed(agreed(significant(mean(|it| it.loosening)), of_last), likeliest);
            let share = likeliest.clamp(loosening - widest, loosening + widest);
            let [low, high] = [mean(|it| it.span[0]), mean(|it| it.span[1])]
                .map(|end| confirmed + significant(end - confirmed));
            let (low, high) = (
                low.clamp(share - widest, share).min(loosening.max(0.0)),
                high.clamp(share, share + widest).max(loosening.min(0.0)),
            );
            let [raised, lowered] = &mut correction.insets_pu;
            *raised = raised.max((share - low) / (1.0 + low) * site.v_min_pu);
            *lowered = lowered.max((high - share) / (1.0 + high) * site.v_max_pu);
            (correction.voltage_shares[phase], lowest) =
                (share, lowest.min(confirmed).min(loosening.max(0.0)));
        }
        if site.line.is_some_and(|line| line.i_max_pu.is_some()) {
            // The same power takes more current at a lower voltage.
            let unexplained = rounds.map(|round| round.unexplained).filter(|&share| share > CURRENT_ACCURACY);
            correction.current_share = unexplained.fold(1.0 / (1.0 + lowest) - 1.0, f64::max);
        }
        correction.rounded()
    }
}

fn phases_of(site: &Site) -> usize {
    site.wiring.as_ref().map_or(1, |wiring| wiring.phases.count())
}

/// The lowest and the highest of a correction's shares.
fn extremes(site: &Site, correction: &Correction) -> [f64; 2] {
    let shares = correction.voltage_shares[..phases_of(site)].iter().copied();
    [f64::min, f64::max].map(|pick| shares.clone().reduce(pick).unwrap_or(0.0))
}

/// The least insets with which no phase has a looser limit than in the records.
fn insets_of_records(site: &Site, correction: &Correction) -> [f64; 2] {
    let [lowest, highest] = extremes(site, correction);
    [highest * site.v_min_pu, -lowest * site.v_max_pu]
}

/// The same, but that it loosens nothing.
fn within_records(site: &Site, mut correction: Correction) -> Correction {
    let least_pu = insets_of_records(site, &correction);
    correction.insets_pu = [0, 1].map(|side| correction.insets_pu[side].max(least_pu[side]));
    Correction { current_share: correction.current_share.max(0.0), ..correction }.rounded()
}

/// One with no shares, in which all phases have the narrowest limits that any had.
fn unscaled(site: &Site, correction: Correction) -> Correction {
    let ([lowest, highest], [raised, lowered]) = (extremes(site, &correction), correction.insets_pu);
    let insets_pu = [
        (site.v_min_pu + raised) / (1.0 + lowest) - site.v_min_pu,
        site.v_max_pu - (site.v_max_pu - lowered) / (1.0 + highest),
    ];
    Correction { voltage_shares: Default::default(), insets_pu, ..correction }
}

/// The `correction` with each limit of `site` moved back by its `excess`, in the units of its tolerance, but by between
/// half and all of the way to where the records have it.
pub(crate) fn given_way(
    site: &Site,
    mut correction: Correction,
    excess: impl Fn(Limit) -> f64,
) -> Correction {
    // Phases share their insets, so only those with equal shares can all get there.
    let [lowest, highest] = extremes(site, &correction);
    if lowest < highest && excess(Limit::VoltageLow).max(excess(Limit::VoltageHigh)) == f64::INFINITY {
        correction = unscaled(site, correction);
    }
    let of_records = insets_of_records(site, &correction);
    let [raised, lowered] = &mut correction.insets_pu;
    for (kind, part, of_records) in [
        (Limit::VoltageLow, raised, of_records[0]),
        (Limit::VoltageHigh, lowered, of_records[1]),
        (Limit::Current, &mut correction.current_share, 0.0),
    ] {
        if excess(kind) > 0.0 && *part > of_records + Correction::STEP {
            *part = (*part - excess(kind)).clamp(of_records, part.midpoint(of_records));
        }
    }
    correction.rounded()
}
