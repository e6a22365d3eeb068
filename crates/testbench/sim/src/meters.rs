//! What a run's meters read.

use crate::Options;
use feederwide_grid::Case;
use feederwide_model::{DeviceId, Measurement, Power, Terminals};
use feederwide_plant::Readings;
use feederwide_record::FalseReading;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;

/// Where the readings come from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, strum::EnumString, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum Meters {
    /// As `Sensors`, if the records are wrong or a sensor is bad. Otherwise exactly from the plant, if there is weather and the case has
    /// curves. Otherwise there are none.
    #[default]
    Plant,
    /// From the plant, at every device and rated line, with the lag and the errors of real ones.
    // Gains a test that right sensors leave right records alone. Off since it steps the run second by second. See
    // journal/correcting-the-model.md.
    Sensors,
    /// There are none.
    None,
    /// They are drawn from the seed, whatever the devices do: overloads, and meters that die, freeze or go mad.
    // Gains a test of shedding under bad meters. No seed failed in the sweeps that are on record, so no gain was
    // measured. Off since the readings are unrelated to the plant. Choose it after a change to shedding. See
    // journal/weather.md, "Faults".
    Erratic,
}

/// The chance at each reading that a meter changes its behaviour.
const CHANGE_CHANCE: f64 = 0.05;

/// Each device's own meter lies for this many readings in its turn, and fails through the other turns. One that lied for
/// longer or more often would rightly lose its device its place.
const LYING_READINGS: u32 = 12;
const TURNS: u64 = 12;

#[derive(Clone, Copy)]
enum Behaviour {
    Dead,
    Frozen,
    Absurd,
    /// It reads about this share of its line's rating: as export, or at every fourth bus as import.
    Loaded(f64),
}

/// Keeps it if it is beyond all the device's earlier ones.
pub(crate) fn note_false_reading(
    extremes: &mut Vec<FalseReading>,
    device: DeviceId,
    at_s: f64,
    Power { p, q }: Power,
) {
    let is_beyond = |own: f64, of: fn(&FalseReading) -> f64| {
        extremes.iter().all(|it| of(it) < own) || extremes.iter().all(|it| of(it) > own)
    };
    if p.is_finite() && (is_beyond(p, |it| it.mw) || is_beyond(q, |it| it.mvar)) {
        extremes.push(FalseReading { device, at_s, mw: p, mvar: q });
    }
}

/// Has random numbers of its own, so that a seed draws the same faults with it and without.
pub(crate) struct Erratic<'a> {
    case: &'a Case,
    random: Pcg64Mcg,
    behaviours: Vec<Behaviour>,
    readings: Readings,
    count: u32,
    /// For each device, the readings that were beyond all its earlier ones.
    pub extremes: Vec<Vec<FalseReading>>,
}

impl<'a> Erratic<'a> {
    pub fn new(case: &'a Case, options: &Options) -> Option<Self> {
        (options.meters == Meters::Erratic).then(|| Self {
            case,
            random: Pcg64Mcg::seed_from_u64(options.seed.rotate_left(16)),
            behaviours: vec![Behaviour::Dead; case.sites().len()],
            readings: Readings::none(case),
            count: 0,
            extremes: vec![Vec::new(); case.network().devices().len()],
        })
    }

    pub fn read(&mut self, at_s: f64) -> &Readings {
        let Self { case, random, behaviours, readings, count, extremes } = self;
        *count += 1;
        for ((site, behaviour), reading) in case.sites().iter().zip(behaviours).zip(&mut readings.buses) {
            if random.random_bool(CHANGE_CHANCE) {
                *behaviour = match random.random_range(0..8) {
                    0..3 => Behaviour::Dead,
                    3 => Behaviour::Frozen,
                    4 => Behaviour::Absurd,
                    _ => Behaviour::Loaded(random.random_range(0.3..1.4)),
                };
            }
            let rating = site.line.and_then(|line| line.i_max_pu).unwrap_or(1.0);
            let sign = if site.bus.0 % 4 == 3 { 1.0 } else { -1.0 };
            let carrying = |i_pu: f64| Some(Measurement::balanced(1.0, i_pu, sign * i_pu));
            *reading = match *behaviour {
                Behaviour::Dead => None,
                Behaviour::Frozen => *reading,
                Behaviour::Absurd => carrying(f64::from_bits(random.random())),
                Behaviour::Loaded(share) => carrying(rating * (share + random.random_range(0.0..0.02))),
            };
        }
        let devices = case.network().devices().iter().zip(extremes);
        for (((_, device), extremes), terminals) in devices.zip(&mut readings.devices) {
            let p = [device.s_max_mva * random.random_range(-0.1..1.1), f64::NAN][random.random_range(0..2)];
            let has_turn = u64::from(*count / LYING_READINGS) % TURNS == device.id.0 % TURNS;
            let p = if has_turn { p } else { f64::NAN };
            note_false_reading(extremes, device.id, at_s, Power { p, q: 0.0 });
            *terminals = Some(Terminals { power: Power { p, q: 0.0 }, v_pu: None });
        }
        readings
    }
}
