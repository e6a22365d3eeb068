//! What really happens to a case, and the planning forecasts that can be made from watching it.
//!
//! Clouds shade the solar plants, each load wanders about the case's value, and the lines are not quite as the case says.
//! Beside the plant that the sessions steer, one plant for each [`Baseline`] goes through the same weather.

mod clouds;
mod score;

pub use clouds::Sky;
pub use score::{Score, write_scores};

use crate::{Baseline, Plant};
use clouds::Clouds;
use feederwide_grid::generate::Sampler;
use feederwide_grid::planning::{SUN_MEMORY, SunReading, with_sun};
use feederwide_grid::{Case, Conditions};
use feederwide_model::tolerance::DEADLINE;
use feederwide_model::{DeviceKind, DeviceRange, Session};
use rayon::prelude::*;
use score::Tally;
use std::collections::VecDeque;
use std::time::Duration;

/// The time between two readings of the solar plants.
const READ_EVERY_S: f64 = 30.0;

/// A load of up to this size wanders by `OWN.spread`. A greater one is a sum of such loads, and wanders less.
const HOUSEHOLD_MW: f64 = 0.01;

/// How each load wanders on its own, and how all do together.
const OWN: Wander = Wander { spread: 0.25, memory_s: 120.0 };
const COMMON: Wander = Wander { spread: 0.03, memory_s: 600.0 };

/// All impedances are off by this share, one way or the other, and each by about the second share more.
const IMPEDANCE_ERRORS: (f64, f64) = (0.07, 0.05);

/// The standard deviation of the error in a source's voltage.
const SOURCE_ERROR_PU: f64 = 0.004;

/// The logarithm of a factor on a load is `spread` times an Ornstein-Uhlenbeck process of unit variance.
struct Wander {
    spread: f64,
    memory_s: f64,
}

impl Wander {
    fn step(&self, state: &mut f64, elapsed_s: f64, sampler: &mut Sampler) {
        let kept = (-elapsed_s / self.memory_s).exp();
        *state = kept * *state + (1.0 - kept * kept).sqrt() * sampler.normal();
    }
}

/// The weather of one run.
pub struct Weather<'a> {
    case: &'a Case,
    sampler: Sampler,
    clouds: Clouds,
    /// By device index, the sun that it has under a clear sky, if the sunniest plant has 1 MW for each MVA.
    exposures_mva: Vec<f64>,
    /// By device index, the limit on export that some session's forecast shows.
    export_limits_mw: Vec<f64>,
    session: Session,
    as_of_s: f64,
    /// The state of each bus's wandering, and of the common one.
    own: Vec<f64>,
    common: f64,
    /// By bus, the sum of the factors on its load since the last forecast, and how many those are.
    load_sums: Vec<f64>,
    steps: f64,
    readings: VecDeque<(f64, Vec<SunReading>)>,
    baselines: [Plant<'a>; 3],
    /// That of the sessions, and then those of the baselines.
    tallies: [Tally; 4],
}

impl<'a> Weather<'a> {
    /// The longest time between two calls of [`step`](Self::step).
    pub const STEP: Duration = Duration::from_secs(1);

    /// The case with the lines and sources that it really has. Make the plant and the weather of this.
    pub fn real_case(case: &Case, seed: u64) -> Case {
        let mut sampler = Sampler::new(seed, 30);
        let common = 1.0 + sampler.pick(&[-1.0, 1.0]) * IMPEDANCE_ERRORS.0;
        case.clone().with_each_bus(|spec| {
            let factor = common * sampler.factor(IMPEDANCE_ERRORS.1);
            crate::truth::scale_impedance(spec, factor);
            if spec.feed.is_none() {
                spec.v_max_pu += SOURCE_ERROR_PU * sampler.normal();
                spec.v_min_pu = spec.v_max_pu;
            }
        })
    }

    /// The same seed gives the same weather.
    pub fn new(case: &'a Case, sky: Sky, seed: u64) -> Self {
        let (mut sampler, buses) = (Sampler::new(seed, 31), case.sites().len());
        Self {
            case,
            clouds: Clouds::new(sky, case.network(), &mut sampler),
            exposures_mva: exposures_mva(case),
            export_limits_mw: export_limits_mw(case),
            session: Session(1),
            as_of_s: 0.0,
            own: (0..buses).map(|_| sampler.normal()).collect(),
            common: sampler.normal(),
            sampler,
            load_sums: vec![0.0; buses],
            steps: 0.0,
            readings: VecDeque::new(),
            baselines: Baseline::ALL.map(|baseline| Plant::under(Some(baseline), case)),
            tallies: Default::default(),
        }
    }

    /// The forecast for a session that is about to begin: high sun, and each load as far off as it was in the last period.
    pub fn forecast(&mut self, session: Session) -> Conditions {
        let (mut clear, steps) = (self.clear_sky(session), std::mem::take(&mut self.steps));
        for (bus, sum) in self.load_sums.iter_mut().enumerate().filter(|_| steps > 0.0) {
            clear.scale_load(bus, std::mem::take(sum) / steps);
        }
        let readings = self.readings.iter().flat_map(|(_, readings)| readings).copied();
        self.case.with_jump_factor(clear.for_high_sun(self.case.network(), readings))
    }

    /// Brings `plant` and the baselines to this time, at which a session may begin.
    pub fn step(&mut self, time_s: f64, begins: Option<Session>, plant: &mut Plant<'a>) {
        let elapsed_s = time_s - std::mem::replace(&mut self.as_of_s, time_s);
        if let Some(session) = begins {
            self.session = session;
            plant.begin(time_s, session);
        }
        // No session has had a say before the first commit, so of the first period only the end counts, if it is the only one.
        if begins == Some(Session(2)) || (self.session == Session(1) && time_s <= DEADLINE.as_secs_f64()) {
            self.tallies = Default::default();
        }
        let clear = self.clear_sky(self.session);
        let actual = self.actual(clear.clone(), elapsed_s);
        let plants = Vec::from_iter([&mut *plant].into_iter().chain(&mut self.baselines));
        plants.into_par_iter().zip(&mut self.tallies).for_each(|(plant, tally)| {
            plant.go_through(time_s, actual.clone());
            tally.add(plant, elapsed_s);
        });
        if self.readings.back().is_none_or(|(read_s, _)| time_s >= read_s + READ_EVERY_S) {
            self.readings.retain(|(read_s, _)| time_s < read_s + SUN_MEMORY.as_secs_f64());
            self.readings.push_back((time_s, plant.read_sun(&clear)));
        }
    }

    /// How the sessions have done so far, and then each baseline.
    pub fn scores(&self) -> Vec<Score> {
        let names = ["sessions"].into_iter().chain(Baseline::ALL.map(Into::into));
        names.zip(&self.tallies).map(|(control, tally)| tally.score(control)).collect()
    }

    /// A session's conditions, without the clouds that the case's own forecast may have.
    fn clear_sky(&self, session: Session) -> Conditions {
        let (mut clear, sunniest) = (self.case.conditions(session).clone(), sunniest(self.case, session));
        for device in solar_devices(self.case) {
            let sunny = with_sun(clear.ranges[device], sunniest * self.exposures_mva[device]);
            clear.ranges[device] =
                DeviceRange { p_max: sunny.p_max.min(self.export_limits_mw[device]), ..sunny };
        }
        clear
    }

    fn actual(&mut self, mut conditions: Conditions, elapsed_s: f64) -> Conditions {
        let sunlight = Vec::from_iter(self.clouds.sunlight(self.as_of_s));
        for device in solar_devices(self.case) {
            let range = &mut conditions.ranges[device];
            *range = with_sun(*range, sunlight[device] * range.p_ref);
        }
        COMMON.step(&mut self.common, elapsed_s, &mut self.sampler);
        for (bus, own) in self.own.iter_mut().enumerate() {
            OWN.step(own, elapsed_s, &mut self.sampler);
            let spread = OWN.spread / (conditions.loads[bus].p.abs() / HOUSEHOLD_MW).max(1.0).sqrt();
            let factor = (spread * *own - spread * spread / 2.0 + COMMON.spread * self.common).exp();
            conditions.scale_load(bus, factor);
            self.load_sums[bus] += factor;
        }
        self.steps += 1.0;
        conditions
    }
}

fn solar_devices(case: &Case) -> impl Iterator<Item = usize> {
    let devices = case.network().devices();
    (0..devices.len()).filter(|&device| devices[device].1.kind == DeviceKind::Solar)
}

/// The greatest share of its rating that any solar plant has in a session.
fn sunniest(case: &Case, session: Session) -> f64 {
    let (devices, ranges) = (case.network().devices(), &case.conditions(session).ranges);
    solar_devices(case).map(|device| ranges[device].p_ref / devices[device].1.s_max_mva).fold(0.0, f64::max)
}

/// A plant has a limit if it may ever give less than its sun. Under a cloud that does not show, so it is the most that it may ever give.
fn export_limits_mw(case: &Case) -> Vec<f64> {
    let limit = |device: usize| {
        let ranges = || case.sessions().map(|session| case.conditions(session).ranges[device]);
        let is_limited = ranges().any(|range| range.p_max < range.p_ref);
        if is_limited { ranges().map(|range| range.p_max).fold(f64::MIN, f64::max) } else { f64::INFINITY }
    };
    (0..case.network().devices().len()).map(limit).collect()
}

/// A plant is taken to be as near to the sunniest one as it ever is in the case.
fn exposures_mva(case: &Case) -> Vec<f64> {
    let mut exposures = vec![0.0f64; case.network().devices().len()];
    for session in case.sessions() {
        let sunniest = sunniest(case, session);
        for device in solar_devices(case).filter(|_| sunniest > 0.0) {
            exposures[device] =
                exposures[device].max(case.conditions(session).ranges[device].p_ref / sunniest);
        }
    }
    exposures
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clear_sky_keeps_a_limit_on_export_that_a_cloud_hides() {
        let folder = tempfile::tempdir().unwrap();
        for (name, text) in [
            ("buses", "bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu\n0,,,,,1,1\n1,0,0.01,0.01,,0.95,1.05"),
            (
                "devices",
                "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq\n0,1,solar,100,,0,1,1\n1,1,solar,100,,0,1,1",
            ),
            ("sessions", "session,energy_price,loss_price\n1,50,50\n2,50,50"),
            (
                "forecast",
                "session,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw\n1,1,0,90,,0,30\n1,1,1,90,,0,90\n2,1,0,20,,0,20\n2,1,1,80,,0,80",
            ),
        ] {
            std::fs::write(folder.path().join(format!("{name}.csv")), text).unwrap();
        }
        let case = Case::read(folder.path()).unwrap();
        let ranges = Weather::new(&case, Sky::Clear, 1).clear_sky(Session(2)).ranges;
        let kw = |mw: f64| (1e3 * mw).round();
        assert_eq!([ranges[0].p_ref, ranges[0].p_max, ranges[1].p_max].map(kw), [80.0, 30.0, 80.0]);
    }
}
