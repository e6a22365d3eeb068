//! Devices are judged by what they measure. The plant's devices lag here, and their meters err.

use crate::obedience::case_of;
use feederwide_grid::Case;
use feederwide_grid::generate::{Recipe, generate};
use feederwide_model::{Power, Session, tolerance};
use feederwide_plant::{Defect, Mode, Plant, Sensors, Sky, Weather};
use feederwide_sim::{Options, Simulation};
use feederwide_supervisor::{Delivery, DeviceStatus};
use std::time::Duration;
use tempfile::TempDir;

const PERIOD_S: u32 = 300;
const SOLAR: usize = 0;
const BATTERY: usize = 1;

/// The controllers and the plant, in a closed loop.
struct Loop<'a> {
    simulation: Simulation<'a>,
    plant: Plant<'a>,
    weather: Option<Weather<'a>>,
    sensors: Sensors,
    time_s: u32,
    _folder: TempDir,
}

impl<'a> Loop<'a> {
    fn new(case: &'a Case, real_case: &'a Case, sky: Option<Sky>, seed: u64) -> Self {
        let folder = tempfile::tempdir().unwrap();
        Self {
            simulation: Simulation::new(case, &Options { seed, ..Options::default() }, folder.path())
                .unwrap(),
            plant: Plant::new(real_case),
            weather: sky.map(|sky| Weather::new(real_case, sky, seed)),
            sensors: Sensors::new(case, seed),
            time_s: 0,
            _folder: folder,
        }
    }

    fn with_defect(case: &'a Case, device: usize, defect: Defect) -> Self {
        let mut run = Self::new(case, case, None, 1);
        run.plant.set_defect(0.0, device, Some(defect));
        run
    }

    /// Lets a second pass.
    fn step(&mut self) {
        let time_s = f64::from(self.time_s);
        let begins = self.simulation.next_session().filter(|_| self.time_s.is_multiple_of(PERIOD_S));
        match (&mut self.weather, begins) {
            (Some(weather), _) => {
                begins
                    .into_iter()
                    .for_each(|session| self.simulation.set_forecast(weather.forecast(session)).unwrap());
                weather.step(time_s, begins, &mut self.plant);
            }
            (None, Some(session)) => self.plant.forecast(time_s, session),
            (None, None) => {}
        }
        for (device, &mode) in self.simulation.modes().iter().enumerate() {
            self.plant.steer(time_s, device, mode);
            self.plant.shed(time_s, device, self.simulation.shed_mw()[device]);
        }
        self.simulation.measure(&self.sensors.read(time_s, self.plant.readings()));
        self.simulation.advance(Duration::from_secs(1)).unwrap();
        self.time_s += 1;
    }

    fn run_to_end_of(&mut self, session: u32) {
        (self.time_s..session * PERIOD_S).for_each(|_| self.step());
    }

    fn seconds_until(&mut self, is_done: impl Fn(&mut Self) -> bool) -> u32 {
        let began_s = self.time_s;
        while !is_done(self) {
            assert!(self.time_s < began_s + PERIOD_S, "it has not happened in a whole period");
            self.step();
        }
        self.time_s - began_s
    }

    fn status(&mut self, device: usize) -> DeviceStatus {
        self.simulation.devices().remove(device)
    }

    fn told(&self, device: usize) -> Option<Power> {
        if let Mode::Setpoint(_, setpoint) = self.simulation.modes()[device] {
            Some(setpoint.power())
        } else {
            None
        }
    }

    fn keeps_the_limit(&self) -> bool {
        self.plant.readings().devices[SOLAR].unwrap().v_pu.unwrap() < 1.05 + tolerance::VOLTAGE_PU
    }

    /// Session 1 breaks the limit and says so. Session 2 keeps it, and its proof is sound.
    fn solves_around(&mut self, device: usize) {
        self.run_to_end_of(1);
        let status = self.status(device);
        assert!(!self.keeps_the_limit() && status.problem.is_some(), "{status:?}");
        assert_eq!(status.delivery, Some(Delivery::Missed));
        self.run_to_end_of(2);
        assert!(self.simulation.modes().iter().any(|mode| matches!(mode, Mode::Setpoint(Session(2), _))));
        let status = self.status(device);
        assert!(self.keeps_the_limit() && status.problem.is_none(), "{status:?}");
        assert!(status.delivery_problem.is_some() && self.status(1 - device).delivery_problem.is_none());
    }
}

/// A plant that would break the voltage limit alone. The cheapest cure is to charge the battery, and then for both to absorb.
fn weak_line(sessions: u32, battery_kw: f64) -> Case {
    let rows = |row: &str| String::from_iter((1..=sessions).map(|n| row.replace('N', &n.to_string())));
    case_of([
        "bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu\n0,,,,,1.03,1.03\n1,0,1,1,,0.95,1.05\n2,1,1,1,,0.95,1.05",
        "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq\n0,2,solar,30,,-15,100,50\n1,2,battery,40,,20,100,50",
        &format!("session,energy_price,loss_price\n{}", rows("N,20,50\n")),
        &format!(
            "session,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw\n{}",
            rows(&format!("N,2,0,25,,0,25\nN,2,1,0,,-{battery_kw},{battery_kw}\n"))
        ),
    ])
}

#[test]
fn a_dead_battery_is_found_in_twenty_seconds_and_the_next_session_does_without_it() {
    let case = weak_line(2, 40.0);
    let mut run = Loop::with_defect(&case, BATTERY, Defect::Dead);
    run.seconds_until(|run| run.told(BATTERY).is_some());
    let seconds = run.seconds_until(|run| run.status(BATTERY).problem.is_some());
    assert!((19..=21).contains(&seconds), "{seconds}");
    run.solves_around(BATTERY);
    assert_eq!(run.told(BATTERY), Some(Power::default()));
}

#[test]
fn the_next_session_solves_around_each_kind_of_defect() {
    for (device, defect, battery_kw) in [
        (BATTERY, Defect::Derated(0.005), 40.0),
        (SOLAR, Defect::NoVars, 0.0),
        (SOLAR, Defect::ReversedVars, 0.0),
        (BATTERY, Defect::ReversedVars, 0.0),
    ] {
        println!("{defect:?} of device {device}");
        Loop::with_defect(&weak_line(2, battery_kw), device, defect).solves_around(device);
    }
}

#[test]
fn a_dead_battery_is_tried_with_little_and_ever_more_rarely_and_is_used_again_once_it_is_mended() {
    let case = weak_line(20, 40.0);
    let mut run = Loop::with_defect(&case, BATTERY, Defect::Dead);
    let mut told_kw = Vec::new();
    for session in 1..=20 {
        if session == 10 {
            run.plant.set_defect(run.time_s.into(), BATTERY, None);
        }
        run.run_to_end_of(session);
        told_kw.push((-1e3 * run.told(BATTERY).unwrap().p).round());
    }
    let trials = Vec::from_iter((2..20).filter(|session| told_kw[session - 1] != 0.0));
    assert_eq!(trials, [4, 9, 18, 19], "{told_kw:?}");
    assert_eq!([4, 9, 18, 20].map(|session| told_kw[session - 1]), [6.0, 6.0, 6.0, told_kw[0]]);
    assert_eq!(run.status(BATTERY).delivery_problem, None);
}

/// The seconds that devices spent with a problem, and verified.
fn alarms(case: &Case, sky: Sky, seed: u64) -> (usize, usize) {
    let real_case = Weather::real_case(case, seed);
    let mut run = Loop::new(case, &real_case, Some(sky), seed);
    for device in 0..case.network().devices().len() {
        run.plant.set_dead_time(device, (device % 9) as f64);
    }
    let (mut alarms, mut verified) = (0, 0);
    for _ in 0..case.sessions().len() as u32 * PERIOD_S {
        run.step();
        for status in run.simulation.devices() {
            alarms += usize::from(status.problem.is_some() || status.delivery_problem.is_some());
            verified += usize::from(status.delivery == Some(Delivery::Verified));
        }
    }
    (alarms, verified)
}

fn raises_no_alarm(recipe: &Recipe, skies: &[Sky]) {
    let fixed = generate(recipe).unwrap();
    for (case, control) in
        [(fixed.clone().with_curves().with_margins(0.005, 0.02), "curves"), (fixed, "fixed")]
    {
        let all = case.network().devices().len() * recipe.sessions * PERIOD_S as usize;
        for &sky in skies {
            let (alarms, verified) = alarms(&case, sky, recipe.seed);
            println!(
                "{control}, {sky:?}: of {all} device seconds, {verified} verified and {alarms} with an alarm"
            );
            assert!(alarms == 0 && verified > all * 3 / 4);
        }
    }
}

#[test]
fn clouds_lag_and_noise_raise_no_alarm() {
    let recipe = Recipe { buses: 40, depth: 8, sessions: 4, start_hour: 12.0, ..Recipe::default() };
    raises_no_alarm(&recipe, &[Sky::Broken, Sky::Dull]);
}

#[test]
#[ignore = "takes minutes; see journal/measured-delivery.md"]
fn nor_do_they_in_a_whole_day() {
    let recipe = Recipe { buses: 40, depth: 8, sessions: 288, start_hour: 0.0, ..Recipe::default() };
    raises_no_alarm(&recipe, &[Sky::Broken, Sky::Fronts, Sky::Dull]);
}
