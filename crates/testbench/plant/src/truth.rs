//! A true network that differs from its records, as every distributor's does.

use feederwide_grid::generate::Sampler;
use feederwide_grid::{BusSpec, Case};
use feederwide_model::{BusId, Site};
use std::collections::BTreeMap;

/// One step of a distribution transformer's tap, either way.
const TAP_STEP: f64 = 0.025;
const SOURCE_ERROR: f64 = 0.015;

/// All lines are off by the first share, and each by about the second besides.
const IMPEDANCE_ERRORS: (f64, f64) = (0.2, 0.1);

/// The share of the branches that are on another phase, and of the loads that are twice as large.
const WRONG_SHARE: f64 = 0.15;

/// A way in which records are wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumString, strum::Display, strum::VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum RecordError {
    /// Each transformer's tap is a step higher or lower, unless another lies above it. In a tree without any, the source is off by as much.
    Tap,
    /// Some single-phase branches are on another of their parents' phases.
    Phase,
    /// Every line has another impedance.
    Impedance,
    /// Each source has another voltage.
    Source,
    /// Some loads are twice their forecasts.
    Load,
}

/// The network as it is, if the records in `case` have these `errors`. The same seed gives the same.
pub fn true_case(case: &Case, errors: &[RecordError], seed: u64) -> Case {
    let (network, mut sampler) = (case.network(), Sampler::new(seed, 33));
    let mut is_behind_tap = vec![false; case.sites().len()];
    let mut factors = BTreeMap::<BusId, f64>::new();
    let mut err = |bus: usize, by: f64| {
        *factors.entry(case.sites()[bus].bus).or_insert(1.0) *= 1.0 + sampler.pick(&[-by, by])
    };
    for tree in network.trees() {
        for bus in tree.buses.clone().filter(|_| errors.contains(&RecordError::Tap)) {
            let is_behind = network.parent(bus).is_some_and(|parent| is_behind_tap[parent]);
            let has_tap =
                !is_behind && case.sites()[bus].wiring.is_some() && case.sites()[bus].may_be_transformer();
            is_behind_tap[bus] = is_behind || has_tap;
            has_tap.then(|| err(bus, TAP_STEP));
        }
        if errors.contains(&RecordError::Tap) && !is_behind_tap[tree.buses.clone()].contains(&true) {
            err(tree.buses.start, TAP_STEP);
        }
        if errors.contains(&RecordError::Source) {
            err(tree.buses.start, SOURCE_ERROR);
        }
    }
    let common = 1.0 + sampler.pick(&[-1.0, 1.0]) * IMPEDANCE_ERRORS.0;
    let mut real = case.clone().with_each_bus(|spec| {
        let parent =
            spec.feed.and_then(|(parent, _)| network.bus_index(parent)).map(|parent| &case.sites()[parent]);
        if errors.contains(&RecordError::Impedance) {
            scale_impedance(spec, common * sampler.factor(IMPEDANCE_ERRORS.1));
        }
        if errors.contains(&RecordError::Phase) && sampler.chance(WRONG_SHARE) {
            move_phase(spec, parent, &mut sampler);
        }
        factors.get(&spec.bus).into_iter().for_each(|&factor| scale_voltage(spec, parent, factor));
    });
    for bus in
        (0..case.sites().len()).filter(|_| errors.contains(&RecordError::Load) && sampler.chance(WRONG_SHARE))
    {
        case.sessions().for_each(|session| real.conditions_mut(session).scale_load(bus, 2.0));
    }
    real
}

pub(crate) fn scale_impedance(spec: &mut BusSpec, factor: f64) {
    spec.phases.iter_mut().for_each(|phases| phases.impedance.scale_mut(factor));
    spec.feed
        .iter_mut()
        .for_each(|(_, line)| (line.r_pu, line.x_pu) = (factor * line.r_pu, factor * line.x_pu));
}

fn move_phase(spec: &mut BusSpec, parent: Option<&Site>, sampler: &mut Sampler) -> Option<()> {
    let (own, theirs) = (spec.phases.as_mut()?, &parent?.wiring.as_ref()?.phases);
    if own.phases.count() == 1 && theirs.count() == 3 {
        own.ratio = own.ratio_from(theirs);
        own.ratio.rotate_left(sampler.index(1..3));
    }
    Some(())
}

fn scale_voltage(spec: &mut BusSpec, parent: Option<&Site>, factor: f64) {
    match spec.phases.as_mut().zip(parent.and_then(|parent| parent.wiring.as_ref())) {
        Some((own, theirs)) => {
            own.ratio = own.ratio_from(&theirs.phases).iter().map(|turns| factor * turns).collect()
        }
        None => (spec.v_min_pu, spec.v_max_pu) = (factor * spec.v_min_pu, factor * spec.v_max_pu),
    }
}
