//! Volt-var curves through the proved point, and inverters without a cap.

use crate::obedience::{assert_limits_hold, case_of};
use crate::seeds::mixed_scenario;
use crate::{breaches, clean_sweep, endings, problem_of, record_of, sunny};
use feederwide_grid::{BusSpec, Case};
use feederwide_model::{Power, STEEPEST_SLOPE, Session, Setpoint};
use feederwide_sim::Options;
use feederwide_sim::Verdict::{Applied, Failed};

/// In the order of the case's devices.
fn setpoints_of(case: &Case, session: Session) -> Vec<Setpoint> {
    let mut rows = record_of(case, &Options::default()).setpoints;
    rows.retain(|row| row.session == session);
    rows.sort_by_key(|row| case.network().device_index(row.device));
    rows.into_iter().map(|row| row.setpoint).collect()
}

/// From rest, every device changes `q` by a small share of its rating, and the AC power flow says how far each curve answers.
#[test]
fn the_slopes_bring_the_loop_gain_near_to_eight_and_no_further() {
    // With ordinary ratings, every slope would be the steepest that is allowed.
    let enlarge = |spec: &mut BusSpec| spec.devices.iter_mut().for_each(|device| device.s_max_mva *= 5.0);
    let balanced = sunny(60, 30, 2).with_curves().with_each_bus(enlarge);
    for case in [balanced.clone(), balanced.unbalanced(8)] {
        const SHARE: f64 = 1e-3;
        let (problem, setpoints) = (problem_of(&case, 2), setpoints_of(&case, Session(2)));
        let flow_with = |share: f64| {
            let moved = problem.devices().map(|(_, device, _)| Power {
                p: 0.0,
                q: f64::from(device.has_curve()) * share * device.s_max_mva,
            });
            problem.power_flow(&moved.collect::<Vec<_>>()).unwrap()
        };
        let (before, after, mut greatest) = (flow_with(0.0), flow_with(SHARE), 0.0f64);
        for ((bus, device, _), setpoint) in problem.devices().zip(&setpoints) {
            assert_eq!(setpoint.slope > 0.0, device.has_curve());
            assert!(setpoint.slope <= STEEPEST_SLOPE * device.s_max_mva);
            let rise = problem.terminal_voltage(&after, bus, device)
                - problem.terminal_voltage(&before, bus, device);
            greatest = greatest.max(setpoint.slope * rise / (SHARE * device.s_max_mva));
        }
        assert!((6.7..8.8).contains(&greatest), "{greatest}");
    }
}

/// A warm session is committed on votes that the leaves cast before they had heard of the new voltages.
#[test]
fn curves_pass_through_the_proved_point_in_quick_sessions_too() {
    assert_eq!(endings(&sunny(200, 30, 6).with_curves(), &Options::default()), [Applied; 6]);
}

#[test]
fn a_cap_or_a_curve_that_misses_the_proved_point_is_a_breach() {
    let case = sunny(60, 8, 1).with_curves();
    let record = record_of(&case, &Options::default());
    let breaches_after = |is_chosen: fn(&Setpoint) -> bool, change: fn(&mut Setpoint)| {
        let mut record = record.clone();
        let mut setpoints = record.setpoints.iter_mut().map(|row| &mut row.setpoint);
        change(setpoints.find(|setpoint| is_chosen(setpoint)).unwrap());
        Vec::from_iter(breaches(&case, &record).into_iter().map(|breach| breach.detail)).join("; ")
    };
    let has_curve = |setpoint: &Setpoint| setpoint.slope > 0.0;
    assert_eq!(breaches_after(has_curve, |_| {}), "");
    assert!(breaches_after(has_curve, |setpoint| setpoint.v_pu += 0.008).contains("misses the proved point"));
    assert!(breaches_after(has_curve, |setpoint| setpoint.slope *= -1.0).contains("has a slope"));
    let is_held = |setpoint: &Setpoint| setpoint.cap.is_none() && setpoint.p > 0.0;
    assert!(breaches_after(is_held, |setpoint| setpoint.cap = Some(1.0)).contains("has a cap"));
}

#[test]
fn inverters_that_are_not_curtailed_lose_nothing_to_coarse_registers() {
    let (case, options) = (sunny(60, 8, 3), crate::devices::with_steps_of(200e-6));
    assert!(endings(&case, &options).contains(&Failed));
    assert_eq!(endings(&case.with_curves(), &options), [Applied; 3]);
}

#[test]
fn a_short_sweep_finds_nothing() {
    let totals = clean_sweep(0..120, |seed| {
        let (case, options) = mixed_scenario(seed);
        let case = case.with_curves();
        (if seed % 4 == 0 { case.unbalanced(seed) } else { case }, options)
    });
    assert!(totals.applied > 300 && totals.failed > 10 && totals.takeovers > 0, "{totals:?}");
}

/// The lines' resistance is 10 and 20 times their reactance, and the changeover lowers the voltages.
#[test]
fn an_inverter_at_its_rating_does_not_stay_at_the_injecting_end_of_its_curve() {
    let rows =
        ["1,,107,4,,", "2,,84,1,,", "1,0,60,,0,60", "2,1,0,,-300,300", "2,2,300,,0,300", "1,3,-291,,-291,0"];
    let rows = String::from_iter((1..=2).flat_map(|session| rows.map(|row| format!("\n{session},{row}"))));
    let case = case_of([
        "bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu
         0,,,,,1,1\n1,0,0.6895,0.0689,0.0863,0.95,1.05\n2,1,0.5282,0.0264,,0.95,1.05",
        "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq,control
         0,1,solar,60,,-15,10,200,curve\n1,2,battery,300,,95,10,20,curve
         2,2,solar,300,,-15,10,20,curve\n3,1,flex,300,0,200,10,20,fixed",
        "session,energy_price,loss_price\n1,80,50\n2,80,50",
        &format!("session,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw{rows}"),
    ]);
    assert_limits_hold(&case, &Options::default());
    let [injecting, .., absorbing] = setpoints_of(&case, Session(2))[3].curve().0.map(|corner| corner.q);
    assert!(injecting < 0.05 && absorbing < -0.13, "it gives {injecting} to {absorbing} Mvar");
}
