//! What is proved is what the devices then do, as the plant sees it.

use crate::Verdict::Applied;
use crate::{
    at_bus, breaches, changed, checked, endings, passed, problem_of, record_of, script, verdicts, with_plant,
    with_script,
};
use feederwide_grid::Case;
use feederwide_grid::generate::{Recipe, generate};
use feederwide_model::{Capability, Charge, DeviceId, DeviceKind, DeviceRange, Power, Resolution, Violation};
use feederwide_plant::Stage;
use feederwide_record::{Allowances, Breach, ExceededRow, Record, verify_folder};
use feederwide_sim::{Bug, DeviceOptions, Finding, Options, Trial, trial};
use std::convert::identity;

pub fn case_of(files: [&str; 4]) -> Case {
    let folder = tempfile::tempdir().unwrap();
    for (name, text) in ["buses", "devices", "sessions", "forecast"].into_iter().zip(files) {
        let text = String::from_iter(text.lines().map(|line| format!("{}\n", line.trim())));
        std::fs::write(folder.path().join(format!("{name}.csv")), text).unwrap();
    }
    Case::read(folder.path()).unwrap()
}

/// A chain of two weak lines, or of these `buses`, with the same `forecast` rows in each of three sessions.
pub fn small_case(buses: Option<&str>, devices: &str, forecast: &str) -> Case {
    let weak = "bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu
                0,,,,,1.02,1.02
                1,0,0.3,0.15,0.2,0.95,1.05
                2,1,0.9,0.3,0.05,0.95,1.05";
    let rows = (1..=3).flat_map(|n| forecast.lines().map(move |row| format!("{n},{}\n", row.trim())));
    let forecast = format!("session,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw\n{}", String::from_iter(rows));
    let sessions = "session,energy_price,loss_price\n1,50,50\n2,50,50\n3,50,50";
    case_of([buses.unwrap_or(weak), devices, sessions, &forecast])
}

pub const SOLAR_AND_BATTERY: &str = "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq
                                 0,2,solar,70,,-15,150,30
                                 1,2,battery,40,,55,3000,100";

pub fn losing(device: u32, from_session: u32) -> Options {
    with_script(&script(
        &format!("who = {{ devices = [{device}] }}; session = {from_session}"),
        "'unreachable'",
    ))
}

/// Every session is applied, and the plant is then within its limits.
pub fn assert_limits_hold(case: &Case, options: &Options) {
    let (summary, _) = with_plant(case, options);
    assert!(verdicts(&summary.sessions).iter().all(|&one| one == Applied), "{:?}", summary.sessions);
    assert_eq!(summary.plant.excursions.iter().find(|total| total.stage == Stage::Applied), None);
    passed(case, options);
}

#[test]
fn a_lost_inverter_is_proved_at_its_sun_and_not_at_its_limit_on_export() {
    let forecast = "1,,30,10,,\n2,,5,1,,\n2,0,65,,0,20\n2,1,0,,-40,40";
    assert_limits_hold(&small_case(None, SOLAR_AND_BATTERY, forecast), &losing(0, 2));
}

#[test]
fn a_lost_battery_that_is_full_is_not_proved_to_charge() {
    let forecast = "1,,30,10,,\n2,,5,1,,\n2,0,65,,0,65\n2,1,-20,,-40,40";
    let full = [(1, Charge { capacity_mwh: 0.1, soc: 1.0 })].into();
    assert_limits_hold(&small_case(None, SOLAR_AND_BATTERY, forecast).with_charges(full), &losing(1, 2));
}

#[test]
fn a_lost_inverter_with_more_sun_than_its_rating_stops_no_session() {
    let devices = SOLAR_AND_BATTERY.replace("solar,70", "solar,5");
    let forecast = "1,,30,10,,\n2,0,5.01,,0,5.01\n2,1,0,,-40,40";
    assert_limits_hold(&small_case(None, &devices, forecast), &losing(0, 2));
}

/// One inverter of 5 MVA on a three-phase feeder, with these cells on `reactive` power, this much sun, and this load beside it.
pub fn large_plant(reactive: &str, sun_kw: f64, load_kw: f64) -> Case {
    let matrix = |[a, b, c, ab, ac, bc]: [f64; 6], times: f64| {
        [a, ab, ac, ab, b, bc, ac, bc, c].map(|z| (times * z).to_string()).join(" ")
    };
    let line = |times| {
        let r = matrix([0.0168, 0.0174, 0.0165, 0.0058, 0.0055, 0.0057], times);
        format!("{r},{}", matrix([0.0365, 0.0376, 0.0382, 0.0179, 0.0139, 0.0150], times))
    };
    let files = [
        format!(
            "bus,parent,phases,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu,angle_deg\n0,,123,,,,1.03,1.03,0 -120 120\n\
             1,0,123,{},,0.95,1.05,\n2,1,123,{},,0.95,1.05,\n3,2,123,{},,0.95,1.05,\n",
            line(0.3),
            line(1.0),
            line(2.0)
        ),
        format!(
            "device,bus,connection,kind,s_max_kva,q_per_p,q_min_kvar,q_max_kvar,cost_p,cost_pp,cost_qq,control\n\
             0,3,123,solar,5000,{reactive},-15,2,0.4,curve\n"
        ),
        "session,energy_price,loss_price\n1,70,50\n".to_owned(),
        format!(
            "session,bus,device,connection,p_kw,q_kvar,p_min_kw,p_max_kw\n\
             1,3,0,123,{sun_kw},,0,{sun_kw}\n1,3,,123,{load_kw},{},,\n",
            0.33 * load_kw
        ),
    ];
    case_of(files.each_ref().map(String::as_str))
}

/// The solver gives up a few kW for much reactive power, and the vote must not undo that.
#[test]
fn an_inverter_with_as_much_sun_as_its_rating_stops_no_session() {
    assert_eq!(endings(&large_plant(",,", 5000.0, 3000.0), &Options::default()), [Applied]);
}

#[test]
fn an_excursion_with_the_setpoints_applied_is_a_breach_unless_the_plant_was_disturbed() {
    let case = small_case(None, SOLAR_AND_BATTERY, "1,,30,10,,\n2,,5,1,,\n2,0,65,,0,20\n2,1,0,,-40,40");
    let bug = Bug::Forecast(|forecast| forecast.load.p *= 2.0);
    let options = Options { bug: Some(bug), ..losing(0, 2) };
    let (summary, folder) = with_plant(&case, &options);
    let is_found = |breach: &Breach| breach.detail.contains("the plant was beyond its limits");
    let verifies = |disturbed| {
        let allowances = Allowances { disturbed, ..summary.allowances(&options) };
        !verify_folder(&case, folder.path(), &allowances).unwrap().breaches.iter().any(is_found)
    };
    assert_eq!([false, true].map(verifies), [false, true]);
    let findings = trial(&case, &options).unwrap().findings;
    assert!(findings.iter().any(|one| matches!(one, Finding::Broken(breach) if is_found(breach))));
}

/// A bus that waits for its neighbour votes with the voltage of the session before.
#[test]
fn a_curve_rests_at_the_proved_point_although_a_forecast_was_late() {
    let buses = "bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu
                 0,,,,,1.02,1.02
                 1,0,0.05,0.03,,0.95,1.05
                 2,1,0.1,0.03,0.05,0.95,1.05";
    let devices = "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq\n0,2,solar,70,,-15,150,30";
    let case = small_case(Some(buses), devices, "1,,100,30,,\n2,0,48,,0,48").with_curves();
    let case = changed(case, 2..=3, |conditions| conditions.scale_load(1, 4.0));
    let late = at_bus(1, "session = 2; for_s = 17", "'forecast', delivery = 'late'");
    assert_limits_hold(&case, &with_script(&late));
}

#[test]
fn curves_on_a_very_weak_line_do_not_oscillate() {
    let recipe = Recipe { buses: 60, depth: 12, sessions: 3, start_hour: 12.0, seed: 2, ..Recipe::default() };
    assert_limits_hold(&generate(&recipe).unwrap().with_curves(), &Options { seed: 2, ..Options::default() });
}

#[test]
fn limits_on_reactive_power_are_kept_and_used() {
    let devices = "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq,q_min_kvar,q_max_kvar\n0,2,solar,70,,-15,150,30,-3,30";
    let balanced = small_case(None, devices, "1,,3,1,,\n2,0,40,,0,40");
    for case in [balanced.clone().with_curves(), balanced.clone().unbalanced(1), balanced] {
        assert_limits_hold(&case, &Options::default());
        for row in passed(&case, &Options::default()).record.setpoints {
            assert!((row.setpoint.q + 0.003).abs() < 1e-9, "{row:?}");
        }
    }
}

/// The battery could make room for all the sun, and discharges if the inverter keeps its cap.
fn with_capped_inverter() -> Case {
    small_case(None, SOLAR_AND_BATTERY, "1,,30,10,,\n2,,5,1,,\n2,0,50,,0,50\n2,1,0,,-40,40")
        .with_solar_fallback(0.01)
}

/// Loses the inverter before the second session, and then restarts its bus with this disk.
fn losing_it_and_restarting(disk: &str) -> Options {
    let lost = script("who = { devices = [0] }; session = 1; after_s = 100", "'unreachable'");
    with_script(
        &(lost + &at_bus(2, "session = 2; after_s = 100; for_s = 5", &format!("'kill', disk = '{disk}'"))),
    )
}

#[test]
fn a_lost_inverter_is_proved_at_its_cap_only_while_its_bus_remembers_having_read_that() {
    let caps = |disk| {
        let assumed = passed(&with_capped_inverter(), &losing_it_and_restarting(disk)).record.assumed;
        Vec::from_iter(assumed.iter().map(|row| (row.session.0, row.fallback_mw)))
    };
    assert_eq!(caps("intact"), [(2, None), (3, None)]);
    assert_eq!(caps("empty"), [(2, None), (3, Some(0.05))]);
}

/// The battery would take all the sun that the inverter may give, and would then overload the line if that gave less.
/// It may keep a cap that no bundle knows of, or be dead.
#[test]
fn a_lost_inverter_that_may_give_less_breaks_no_limit() {
    let former = changed(with_capped_inverter(), 1..=3, |conditions| conditions.scale_load(2, 9.0));
    let former = changed(former, 1..=3, |conditions| conditions.ranges[1].p_ref = -0.04);
    for case in [former.clone(), former.clone().with_solar_fallback(0.049)] {
        let Trial { record, .. } = passed(&case, &losing_it_and_restarting("empty"));
        assert_eq!(marks(&record), [false, false]);
        assert!(record.excursions.iter().all(|row| row.session.0 != 3), "{:?}", record.excursions);
        let battery = record.setpoints.iter().find(|row| row.session.0 == 3).unwrap().setpoint.power();
        for p in [0.0, 0.01, 0.05] {
            let found = problem_of(&former, 3).assess(&[Power { p, q: 0.0 }, battery]);
            assert!(found.worst_excess <= 1.0, "at {p} MW: {found}");
        }
    }
}

/// For each device that a session has left out, whether it is assumed or that session has an exposed limit.
fn marks(record: &Record) -> Vec<bool> {
    let is_exposed = |session| record.exposed.iter().any(|row| row.session == session);
    record.assumed.iter().map(|row| row.range.unwrap().is_assumed || is_exposed(row.session)).collect()
}

/// The line has room for the inverter's sun, and with the higher rating for all that a curve for other limits would absorb.
/// An empty disk stands for a change of those, after which the bus does not know that the inverter has answered.
#[test]
fn a_lost_inverter_may_keep_the_fallback_curve_of_other_limits() {
    for (rating, disk, is_assumed) in [(0.04, "intact", false), (0.04, "empty", true), (0.05, "empty", false)]
    {
        let buses = format!(
            "bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu\n0,,,,,1.08,1.08
             1,0,0.01,0.01,,0.9,1.1\n2,1,0.01,0.01,{rating},0.9,1.1"
        );
        let devices = "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq\n0,2,solar,70,,-15,150,30";
        let case = small_case(Some(&buses), devices, "1,,30,10,,\n2,0,40,,0,40").with_curves();
        let record = passed(&case, &losing_it_and_restarting(disk)).record;
        assert_eq!(marks(&record), [false, is_assumed], "{rating} {disk}");
    }
}

/// Two inverters and wide limits, with this impedance in each line.
fn with_room_for_either_cap(r_and_x: &str) -> Case {
    let buses = format!(
        "bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu\n0,,,,,1,1\n1,0,{r_and_x},,0.9,1.1\n2,1,{r_and_x},,0.9,1.1"
    );
    let devices = SOLAR_AND_BATTERY.replace("1,2,battery,40,,55", "1,1,solar,40,,-15");
    small_case(Some(&buses), &devices, "1,,30,10,,\n2,0,50,,0,50\n1,1,20,,0,20").with_solar_fallback(0.01)
}

/// Less than all the sun would move the other inverter out of its dead band, so that is wider below until the lost one answers.
#[test]
fn an_unknown_cap_beside_a_curve_fails_no_safe_session() {
    let case = with_room_for_either_cap("0.2,0.1").with_curves();
    let lost = script("who = { devices = [0] }; session = 1; after_s = 100; for_s = 300", "'unreachable'");
    let wiped = at_bus(2, "session = 1; after_s = 150; for_s = 5", "'kill', disk = 'empty'");
    let Trial { summary, record, .. } = passed(&case, &with_script(&(lost + &wiped)));
    assert_eq!(verdicts(&summary.sessions), [Applied; 3]);
    let of_other = record.setpoints.iter().filter(|row| row.device == DeviceId(1));
    let curves = of_other.map(|row| (row.setpoint.slope > 0.0, row.setpoint.widening_pu[0] > 0.009));
    assert_eq!(Vec::from_iter(curves), [(true, false), (true, true), (true, false)]);
    assert_eq!(marks(&record), [false]);
}

#[test]
fn an_unknown_cap_fails_no_safe_session_on_either_kind_of_feeder() {
    let case = with_room_for_either_cap("0.4,0.2");
    for case in [case.clone().unbalanced(1), case] {
        assert_eq!(marks(&passed(&case, &losing_it_and_restarting("empty")).record), [false; 2]);
    }
}

/// The setpoints suit all the sun, and the record is made to say that they were proved for any less too.
#[test]
fn verify_does_not_take_the_votes_word_for_a_range() {
    let capped = changed(with_capped_inverter(), 1..=3, |conditions| conditions.scale_load(2, 9.0));
    let charging = DeviceRange { p_ref: -0.04, p_min: -0.04, p_max: -0.035 };
    let capped = changed(capped, 1..=3, |conditions| conditions.ranges[1] = charging);
    let uncapped =
        capped.clone().with_each_bus(|spec| spec.devices.iter_mut().for_each(|one| one.fallback_mw = None));
    let mut record = record_of(&uncapped, &losing(0, 2));
    let is_found =
        |record: &Record, words| breaches(&uncapped, record).iter().any(|one| one.detail.contains(words));
    assert_eq!((marks(&record), is_found(&record, "may do")), (vec![true; 2], false));
    for (times, words) in [(10.0, "no left-out device comes near"), (0.025, "a left-out device may do")] {
        for ExceededRow { violation, .. } in &mut record.exposed {
            *violation = Violation::new(violation.bus, violation.limit, times * violation.excess());
        }
        assert!(is_found(&record, words), "{words}");
    }
    record.exposed.clear();
    assert!(is_found(&record, "a left-out device may do"));
    record.assumed.iter_mut().flat_map(|row| &mut row.range).for_each(|range| range.p_mw[0] = range.p_mw[1]);
    assert!(is_found(&record, "leaves out 0"));
}

/// `verify` knows only the case, so it is given one that has the same limits.
#[test]
fn a_session_is_solved_and_proved_within_the_limits_that_its_devices_publish() {
    let capability = Capability { p_min: -0.004, p_max: 0.03, q_min: -0.003, q_max: 0.002, s_max: 0.035 };
    let resolution = Resolution { capability, ..Resolution::default() };
    let options =
        Options { devices: DeviceOptions { resolution, ..DeviceOptions::default() }, ..Options::default() };
    for (load_kw, sun_kw) in [(1, 40), (95, 40)] {
        let rows =
            |[sun, battery]: [&str; 2]| format!("2,,{load_kw},1,,\n2,0,{sun_kw},,0,{sun}\n2,1,0,,{battery}");
        let record = record_of(&small_case(None, SOLAR_AND_BATTERY, &rows(["40", "-40,40"])), &options);
        let limited = small_case(None, SOLAR_AND_BATTERY, &rows(["30", "-4,30"])).with_each_bus(|spec| {
            for device in &mut spec.devices {
                (device.q_min_mvar, device.q_max_mvar, device.s_max_mva) = (Some(-0.003), Some(0.002), 0.035);
            }
        });
        assert_eq!((breaches(&limited, &record), record.setpoints.len()), (vec![], 6));
    }
}

#[test]
fn a_three_phase_inverter_without_reactive_power_can_be_curtailed() {
    assert_eq!(endings(&large_plant("0,,", 4500.0, 300.0), &Options::default()), [Applied]);
}

#[test]
fn a_three_phase_inverter_with_little_reactive_power_can_be_curtailed() {
    for limits in [",-600,600", ",-600,2200", ",0,0"] {
        assert_eq!(endings(&large_plant(limits, 4500.0, 300.0), &Options::default()), [Applied], "{limits}");
    }
}

#[test]
#[should_panic(expected = "the cost is not proved")]
fn known_issue_a_curtailed_three_phase_inverter_with_a_fixed_power_factor_can_leave_the_cost_unproved() {
    let case = large_plant("-0.2,,", 4500.0, 0.0);
    // Whether the last obstacle before the deadline is this one depends on the links' draws.
    let reason = |seed| checked(&case, &Options { seed, ..Options::default() }).remove(0).reason;
    assert_eq!([0, 1, 2, 3].map(reason), [const { None }; 4]);
}

/// Its charge allows it a setpoint of under 5 kW. Left to itself it gives 20, for a quarter of an hour.
#[test]
fn a_lost_battery_is_not_proved_to_spare_its_charge() {
    let case = small_case(None, SOLAR_AND_BATTERY, "1,,30,10,,\n2,,5,1,,\n2,0,65,,0,65\n2,1,20,,-40,40");
    let case = case.with_charges([(1, Charge { capacity_mwh: 0.01, soc: 0.5 })].into());
    let lost = script("who = { devices = [1] }; session = 2; for_s = 200", "'unreachable'");
    let record = passed(&case, &with_script(&lost)).record;
    assert_eq!(Vec::from_iter(record.assumed.iter().map(|row| row.range.unwrap().p_mw)), [[0.0, 0.02]]);
}

/// Their legs must be held one by one, where those of a large plant must be held pair by pair.
#[test]
fn small_three_phase_inverters_without_reactive_power_can_be_curtailed() {
    for seed in [6, 29, 64] {
        let recipe = Recipe { buses: 25, depth: 5, sessions: 1, start_hour: 12.0, seed, ..Recipe::default() };
        let case = generate(&recipe).unwrap().unbalanced(seed).with_sized_margins().with_each_bus(|spec| {
            spec.devices.iter_mut().for_each(|device| device.q_per_p = device.q_per_p.or(Some(0.0)));
        });
        assert_eq!(endings(&case, &Options::default()), [Applied], "seed {seed}");
    }
}

/// Every device publishes this limit on its consumption.
pub fn taking_at_most(limit_mw: f64) -> Options {
    let capability = Capability { p_min: -limit_mw, ..Capability::default() };
    let resolution = Resolution { capability, ..Resolution::default() };
    Options { devices: DeviceOptions { resolution, ..DeviceOptions::default() }, ..Options::default() }
}

/// Device 1 must take 10 kW or more and prefers 60 kW, but publishes a limit of 5 kW, so it is left out. Every session is
/// committed, and keeps the limits whichever it takes.
fn assert_both_ends_hold(other_device: &str, rows: &str, shape: fn(Case) -> Case) {
    let devices = format!(
        "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq\n{other_device}\n1,2,flex,70,0,55,3000,100"
    );
    let case = |p_max_kw| shape(small_case(None, &devices, &format!("{rows}\n2,1,-60,,-70,{p_max_kw}")));
    let record = record_of(&case(-10), &taking_at_most(0.005));
    assert_eq!(marks(&record), [false; 3], "it is only assumed");
    assert_holds_at(&case(0), &record, [-0.005, -0.06]);
}

/// Device 0 has a setpoint in every session, which keeps the limits if device 1 injects either of these.
fn assert_holds_at(case: &Case, record: &Record, ends_mw: [f64; 2]) {
    assert_eq!(record.setpoints.len(), 3);
    for (row, p) in record.setpoints.iter().flat_map(|row| ends_mw.map(|p| (row, p))) {
        let injections = [Power { p: row.setpoint.p, q: row.setpoint.q }, Power { p, q: 0.0 }];
        let found = problem_of(case, row.session.0).assess(&injections);
        assert!(found.worst_excess <= 1.0, "at {p} MW: {found}");
    }
}

#[test]
fn a_load_that_is_left_out_may_take_all_that_it_prefers_once_its_limit_rises() {
    assert_both_ends_hold("0,2,battery,70,0,300,150,30", "2,,5,1,,\n2,0,0,,0,70", identity);
}

#[test]
fn a_load_that_is_left_out_may_take_all_although_its_line_exports_while_it_is_limited() {
    assert_both_ends_hold("0,2,battery,70,0,300,150,30", "2,,-8,1,,\n2,0,0,,0,70", identity);
}

#[test]
fn a_load_that_is_left_out_may_also_keep_to_its_limit() {
    assert_both_ends_hold("0,2,solar,70,0,-15,150,30", "2,,1,1,,\n2,0,65,,0,65", identity);
}

/// Its range is larger than the rating of its line, and the same setpoints are proved on a balanced feeder.
#[test]
#[should_panic(expected = "it is only assumed")]
fn known_issue_on_an_unbalanced_feeder_a_large_range_is_not_proved() {
    assert_both_ends_hold("0,2,battery,70,0,300,150,30", "2,,5,1,,\n2,0,0,,0,70", |case| case.unbalanced(1));
}

/// The setpoints for all that it prefers would also keep the limits while it takes next to nothing.
#[test]
fn one_large_load_that_is_left_out_under_a_limit_fails_no_safe_session() {
    let chain = "bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu\n0,,,,,1,1
                 1,0,0.6,0.3,,0.95,1.05\n2,1,0.6,0.3,,0.95,1.05\n3,2,0.6,0.3,,0.95,1.05";
    let devices = "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq\n0,3,battery,70,0,300,2000,30\n1,1,flex,40,0,55,3000,100";
    let case = |range| {
        small_case(
            Some(chain),
            devices,
            &format!("1,,3,1,,\n2,,3,1,,\n3,,3,1,,\n3,0,0,,-70,70\n1,1,-35,,{range}"),
        )
    };
    let whole = record_of(&case("-35,-35"), &Options::default());
    let battery = whole.setpoints.iter().find(|row| row.device.0 == 0).unwrap().setpoint.power();
    for p in [-0.001, -0.035] {
        let found = problem_of(&case("-40,0"), 1).assess(&[Power { p, q: 0.0 }, battery]);
        assert!(found.worst_excess <= 1.0, "at {p} MW: {found}");
    }
    let mut limited = taking_at_most(0.001);
    limited.devices.resolution.capability.p_max = 0.07;
    assert_eq!(marks(&record_of(&case("-40,-10"), &limited)), [false; 3]);
}

/// The setpoints for their published limits would also keep the network's if they took all that they prefer.
#[test]
fn several_loads_that_are_left_out_under_a_limit_fail_no_safe_session() {
    let recipe = Recipe { buses: 60, depth: 10, sessions: 1, start_hour: 12.0, seed: 8, ..Recipe::default() };
    let case = generate(&recipe).unwrap();
    let devices = case.network().devices().iter().enumerate().rev();
    let loads = devices.filter(|(_, (_, device))| device.kind != DeviceKind::Solar);
    let loads = Vec::from_iter(loads.map(|(index, (_, device))| (index, device.most_p())).take(3));
    let limit_mw = 0.3 * loads.iter().map(|&(_, most)| most).fold(f64::MAX, f64::min);
    for (count, name) in [(1, "one load"), (3, "three loads")] {
        let case = changed(case.clone(), [1], |conditions| {
            conditions.ranges.iter_mut().for_each(|range| range.p_max = range.p_max.max(0.0));
            for &(index, most) in &loads[..count] {
                conditions.ranges[index] =
                    DeviceRange { p_ref: -0.8 * most, p_min: -most, p_max: -0.5 * most };
            }
        });
        assert!(!record_of(&case, &taking_at_most(limit_mw)).setpoints.is_empty(), "{name}");
    }
}

/// Device 1 must give 10 kW or more of its 30, but publishes a limit of 5 kW. The load must make room for that.
#[test]
fn an_inverter_that_is_left_out_under_a_derating_fails_no_session_in_which_a_lower_limit_binds() {
    let devices = "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq\n0,2,flex,70,0,300,150,30\n1,2,solar,70,0,-15,150,30";
    let case =
        |p_min_kw| small_case(None, devices, &format!("2,,30,1,,\n2,0,-40,,-70,0\n2,1,30,,{p_min_kw},30"));
    let capability = Capability { p_max: 0.005, ..Capability::default() };
    let resolution = Resolution { capability, ..Resolution::default() };
    let devices = DeviceOptions { resolution, ..DeviceOptions::default() };
    let record = record_of(&case(10), &Options { devices, ..Options::default() });
    assert_holds_at(&case(0), &record, [0.005, 0.03]);
}

/// The battery is needed to charge beside the sun, and has a rate of charge of well under half its rating.
#[test]
fn a_battery_with_two_rates_in_va_is_charged_within_the_lower() {
    let devices = "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq\n0,2,solar,70,0,-15,150,30\n1,2,battery,40,,45,100,3000";
    let case = small_case(None, devices, "2,,1,1,,\n2,0,65,,0,65\n2,1,0,,-40,40");
    let half = feederwide_model::HalfCircle { is_charging: true, radius_mva: 0.015 };
    let resolution = Resolution { half_circle: Some(half), ..Resolution::default() };
    let devices = DeviceOptions { resolution, ..DeviceOptions::default() };
    let record = record_of(&case, &Options { devices, ..Options::default() });
    let told =
        record.setpoints.iter().filter(|row| row.device == DeviceId(1)).map(|row| row.setpoint.power());
    assert_eq!(Vec::from_iter(told.map(|power| half.allows(power) && power.p < -0.012)), [true; 3]);
    let outer = changed(case, 1..=3, |conditions| conditions.ranges[1].p_min = -0.015);
    assert_eq!(breaches(&outer, &record), []);
}
