//! Room for silent devices gives way to neither price nor time, and none is kept that nothing needs.

use crate::obedience::{SOLAR_AND_BATTERY, case_of, losing, small_case};
use crate::{at_bus, changed, passed, problem_of, script, verdicts, with_script};
use feederwide_channel::Profile;
use feederwide_grid::Case;
use feederwide_grid::generate::{Recipe, Shape, generate_planned};
use feederwide_model::{BusId, FlowLimit, Limit, Power, Session, Violation};
use feederwide_record::{ExceededRow, Record, verify};
use feederwide_sim::Verdict::Applied;
use feederwide_sim::{Options, Trial};

/// Energy costs 80, and losses 50.
fn feeder(buses: &str, devices: &str, forecast: &str) -> Case {
    let buses = format!("bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu\n{buses}");
    let devices = format!("device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq\n{devices}");
    changed(small_case(Some(&buses), &devices, forecast), 1..=3, |conditions| conditions.energy_price = 80.0)
}

/// Every session is applied, and none assumes a device.
fn committed(case: &Case, options: &Options) -> Record {
    let Trial { summary, record, .. } = passed(case, options);
    assert_eq!(verdicts(&summary.sessions), [Applied; 3], "{:?}", summary.sessions);
    assert!(record.assumed.iter().flat_map(|row| row.range).all(|range| !range.is_assumed), "it is assumed");
    record
}

/// That of device 1, in the last session.
fn last_setpoint(record: &Record) -> Power {
    record.setpoints.iter().find(|row| (row.session.0, row.device.0) == (3, 1)).unwrap().setpoint.power()
}

/// The last commit keeps the limits while device 0 injects each of these.
fn assert_safe(case: &Case, record: &Record, ends_mw: [f64; 2]) {
    for p in ends_mw {
        let found = problem_of(case, 3).assess(&[Power { p, q: 0.0 }, last_setpoint(record)]);
        assert!(found.worst_excess <= 1.0, "room is lacking at {p} MW: {found}");
    }
}

/// If the load stops, the plant takes their voltage far beyond its limit, unless it is curtailed. Buses 2 to 5 are another feeder.
fn load_beside_a_plant() -> Case {
    let other = String::from_iter(
        [(2, 0), (3, 2), (4, 3), (5, 4)]
            .map(|(bus, parent)| format!("\n{bus},{parent},0.01,0.01,,0.95,1.05")),
    );
    feeder(
        &format!("0,,,,,1.02,1.02\n1,0,0.3,0.24,,0.95,1.05{other}"),
        "0,1,flex,200,0,200,100,0\n1,1,solar,400,0,-15,10,0",
        "1,,20,5,,\n5,,1,0,,\n1,0,-200,,-200,0\n1,1,320,,0,320",
    )
}

#[test]
fn room_is_kept_at_prices_that_only_seem_to_pay_for_waste() {
    let case = load_beside_a_plant();
    assert_safe(&case, &committed(&case, &losing(0, 2)), [-0.2, 0.0]);
}

#[test]
fn room_is_kept_although_only_a_distant_device_can_make_it() {
    let case = feeder(
        "0,,,,,1,1\n1,0,0.03,0.01,,0.95,1.05\n2,1,0.5,0.1,,0.95,1.05",
        "0,2,solar,20,0,0,10,0\n1,1,battery,900,0,160,10,0",
        "0,,3000,0,,\n2,,100,0,,\n2,0,15,,0,15\n1,1,0,,0,900",
    );
    assert_safe(&case, &committed(&case, &losing(0, 2)), [0.0, 0.015]);
}

#[test]
fn a_late_forecast_on_another_feeder_takes_no_room() {
    let case = load_beside_a_plant();
    for late_s in [12, 25, 36, 42] {
        let lost = script("who = { devices = [0] }; session = 2", "'unreachable'");
        let late = at_bus(5, &format!("session = 3; for_s = {late_s}"), "'forecast', delivery = 'late'");
        assert_safe(&case, &committed(&case, &with_script(&(lost + &late))), [-0.2, 0.0]);
    }
}

/// A silent plant gives 100 kW to a load of 150. A battery can stand in for so much of that, and the import is bounded at 60.
fn bounded_import(battery_kw: u32) -> Case {
    let case = feeder(
        "0,,,,,1,1\n1,0,0.05,0.03,,0.9,1.1\n2,1,0.05,0.03,,0.9,1.1",
        "0,2,solar,120,0,0,10,0\n1,2,battery,200,0,200,100,0",
        &format!("1,,150,10,,\n2,0,100,,0,100\n2,1,0,,0,{battery_kw}"),
    );
    let bound = FlowLimit { import_max_mw: Some(0.06), ..FlowLimit::default() };
    changed(case, 1..=3, |conditions| conditions.flow_limits = [(0, bound)].into())
}

#[test]
fn a_bound_keeps_its_room_although_the_whole_allowance_is_too_dear() {
    let case = bounded_import(200);
    assert_safe(&case, &committed(&case, &losing(0, 2)), [0.0, 0.1]);
}

#[test]
fn a_bound_that_cannot_have_its_room_is_exposed_by_little_more_than_it_lacks() {
    for case in [bounded_import(50), bounded_import(50).unbalanced(1)] {
        let record = committed(&case, &losing(0, 2));
        let exposed = record.exposed.last().unwrap().violation;
        assert!(exposed.limit == Limit::Import && (0.04..0.075).contains(&exposed.excess()), "{exposed:?}");
        assert!(last_setpoint(&record).p > 0.044, "{:?}", last_setpoint(&record));
    }
}

#[test]
fn two_bounds_share_a_window_that_is_narrower_than_a_range() {
    let case = feeder(
        "0,,,,,1,1\n1,0,0.05,0.03,,0.95,1.05\n2,1,0.05,0.03,,0.95,1.05",
        "0,2,solar,100,0,-15,10,0\n1,1,solar,200,0,-15,10,0",
        "1,,100,10,,\n2,0,80,,0,80\n1,1,160,,0,160",
    );
    let window = FlowLimit { import_max_mw: Some(0.05), export_max_mw: Some(0.02), ..FlowLimit::default() };
    let case = changed(case, 1..=3, |conditions| conditions.flow_limits = [(0, window)].into());
    let exposed = committed(&case, &losing(0, 2)).exposed;
    assert!(!exposed.is_empty() && exposed.iter().all(|row| row.violation.excess() < 0.035), "{exposed:?}");
}

#[test]
fn a_range_that_is_far_wider_than_the_limits_gets_a_proved_bound() {
    let case = feeder(
        "0,,,,,1.02,1.02\n1,0,0.3,0.1,0.2,0.95,1.05",
        "0,1,flex,900,0,200,100,0\n1,1,solar,1100,0,-15,10,0",
        "1,,20,5,,\n1,0,-900,,-900,0\n1,1,1000,,0,1000",
    );
    assert!(!committed(&case, &losing(0, 2)).exposed.is_empty());
}

#[test]
fn no_curve_answers_a_range_that_is_wider_than_any_dead_band() {
    let case = feeder(
        "0,,,,,1.02,1.02\n1,0,0.3,0.1,,0.95,1.05",
        "0,1,flex,900,0,200,100,0\n1,1,solar,1100,,-15,10,30",
        "1,,20,5,,\n1,0,-900,,-900,0\n1,1,1000,,0,1000",
    );
    let record = committed(&case.with_curves(), &losing(0, 2));
    let of_plant = record.setpoints.iter().filter(|row| row.device.0 == 1);
    assert_eq!(Vec::from_iter(of_plant.map(|row| row.setpoint.slope > 0.0)), [true, false, false]);
}

/// If the inverter gave less, it would absorb less too. That raises the voltage behind the transformer, but lowers it at the cable's end.
fn with_a_fixed_power_factor() -> Case {
    feeder(
        "0,,,,,1.02,1.02\n1,0,0.02,0.12,,0.9,1.08\n2,1,0.4,0.04,,0.9,1.08",
        "0,2,solar,200,-0.48,0,10,0\n1,2,solar,200,0,0,10,0",
        "2,,20,5,,\n2,0,150,,0,150\n2,1,55,,0,55",
    )
}

#[test]
fn no_room_is_kept_for_a_rise_that_the_next_line_undoes() {
    let of_neighbour = last_setpoint(&committed(&with_a_fixed_power_factor(), &losing(0, 2)));
    assert!(of_neighbour.p > 0.0545, "{of_neighbour:?}");
}

/// Three plants share the end of a lateral. The first falls silent, with so many `tiny` ones before it. Each kW of the others is
/// half a percent of the cost, and 57 are safe. Gives what those are left.
fn assert_no_needless_room_on_a_lateral(tiny: u32) -> f64 {
    let each_tiny = |row: &dyn Fn(u32) -> String| String::from_iter((3..3 + tiny).map(row));
    let rows = |n| {
        let rows = ["1,,1,38,3,,", "2,,1,19,2,,", "2,0,,80,,0,80", "2,1,,80,,0,80", "2,2,,48,,0,48"];
        rows.map(|row| format!("\n{n},{row}")).concat()
            + &each_tiny(&|id| format!("\n{n},1,{id},,0.01,,0,0.01"))
    };
    let devices = "device,bus,connection,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq
         0,2,1,solar,100,0,-15,10,20\n1,2,1,solar,100,,-15,10,20\n2,2,1,solar,60,,-15,100,20";
    let case = case_of([
        "bus,parent,phases,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu,angle_deg
         0,,1,,,,1.03,1.03,0\n1,0,1,0.173,0.366,0.15,0.95,1.05,\n2,1,1,0.681,0.114,,0.95,1.05,",
        &(devices.to_owned() + &each_tiny(&|id| format!("\n{id},1,1,solar,1,0,0,10,0"))),
        "session,energy_price,loss_price\n1,80,50\n2,80,50\n3,80,50",
        &format!(
            "session,bus,device,connection,p_kw,q_kvar,p_min_kw,p_max_kw{}",
            [1, 2, 3].map(rows).concat()
        ),
    ]);
    let lost = format!(
        "who = {{ devices = [0{}] }}; session = 1; after_s = 200",
        each_tiny(&|id| format!(", {id}"))
    );
    let record = committed(&case, &with_script(&script(&lost, "'unreachable'")));
    let kept_mw: f64 =
        record.setpoints.iter().filter(|row| row.session.0 == 3).map(|row| row.setpoint.p).sum();
    assert!(kept_mw > 0.0565, "the room is needless: {kept_mw}");
    kept_mw
}

#[test]
fn one_unbalanced_range_is_not_credited_as_a_box() {
    assert_no_needless_room_on_a_lateral(0);
}

#[test]
fn nor_are_the_ranges_of_two_buses() {
    for tiny in [1, 9] {
        assert_no_needless_room_on_a_lateral(tiny);
    }
}

#[test]
#[should_panic(expected = "the room is needless")]
fn known_issue_the_ranges_of_many_unbalanced_devices_are_credited_as_boxes() {
    let [of_steps, of_boxes] = [9, 10].map(assert_no_needless_room_on_a_lateral);
    assert!(of_boxes > of_steps - 0.001, "the room is needless: {of_boxes} against {of_steps}");
}

/// They may still hold their setpoints, so each has several steps. The cost is 11% over the optimum with room.
#[test]
#[should_panic(expected = "over the optimum")]
fn known_issue_six_devices_that_have_just_fallen_silent_make_an_unbalanced_commit_far_too_dear() {
    let recipe =
        Recipe { buses: 90, depth: 45, shape: Shape::Comb, sessions: 2, seed: 9215, ..Recipe::default() };
    let case = generate_planned(&recipe).unwrap().with_solar_fallback(0.002).unbalanced(9215);
    let lost =
        script("who = { devices = [1, 5, 24, 30, 31, 33] }; session = 1; after_s = 290", "'unreachable'");
    passed(&case, &Options { links: Profile::Lan, ..with_script(&lost) });
}

/// The silent plant stops, and the voltage falls by 2%. The same power then takes that much more current.
#[test]
fn a_rating_keeps_room_for_the_voltage_that_a_range_lowers() {
    let case = feeder(
        "0,,,,,1,1\n1,0,0.2,0.1,0.2,0.9,1.1",
        "0,1,solar,120,0,0,10,0\n1,1,battery,300,0,200,10,0",
        "1,,50,10,,\n1,0,100,,0,100\n1,1,-250,,-250,0",
    );
    assert_safe(&case, &committed(&case, &losing(0, 2)), [0.0, 0.1]);
}

/// All its sun would carry twice the line's rating.
#[test]
fn an_inverter_whose_cap_has_aged_fails_no_session_by_its_sun() {
    let case = feeder(
        "0,,,,,1,1\n1,0,0.01,0.01,0.3,0.95,1.05\n2,1,0.02,0.02,0.015,0.95,1.05",
        "0,2,solar,30,,-15,10,10\n1,1,solar,10,,-15,10,10",
        "1,,2,0,,\n2,,2,0,,\n2,0,28,,0,28\n1,1,8,,0,8",
    );
    let exposed = committed(
        &case.with_solar_fallback(0.006),
        &Options { period: std::time::Duration::from_secs(1200), ..losing(0, 2) },
    )
    .exposed;
    assert!(exposed.iter().any(|row| row.violation.limit == Limit::Current), "{exposed:?}");
}

#[test]
#[should_panic(expected = "the mark is needless")]
fn known_issue_a_limit_with_its_room_is_exposed_for_what_the_proof_gives_away() {
    assert!(
        committed(&with_a_fixed_power_factor(), &losing(0, 2)).exposed.is_empty(),
        "the mark is needless"
    );
}

/// Between 70 and 80 kW from the plant keeps the rating of the first line, whatever the load does.
fn load_that_can_reverse_a_flow(plant_at: u32) -> Case {
    feeder(
        "0,,,,,1,1\n1,0,0.02,0.02,0.08,0.9,1.1\n2,1,0.01,0.01,,0.9,1.1",
        &format!("0,1,flex,200,0,200,100,0\n1,{plant_at},solar,200,0,-15,10,0"),
        &format!("0,,2000,0,,\n1,0,-150,,-200,0\n{plant_at},1,160,,0,160"),
    )
}

#[test]
fn a_rating_gets_its_room_although_that_needs_a_greater_current() {
    for case in [1, 2].map(load_that_can_reverse_a_flow) {
        assert_safe(&case, &committed(&case, &losing(0, 2)), [-0.15, 0.0]);
    }
}

/// The load's range takes all but a twentieth of what the line can carry both ways, which is less than the proof's allowance.
#[test]
fn a_narrow_window_is_kept_and_costs_no_time() {
    let case = feeder(
        "0,,,,,1,1\n1,0,0.17,0.11,0.06,0.94,1.06",
        "0,1,flex,114,0,200,100,0\n1,1,solar,150,0,-15,10,0",
        "0,,180,0,,\n1,,7,4.5,,\n1,0,-113.6,,-113.6,0\n1,1,136,,0,136",
    );
    let Trial { summary, record, .. } = passed(&case, &losing(0, 2));
    assert_safe(&case, &record, [-0.1136, 0.0]);
    assert!(summary.sessions[2].decided_s < Some(5.0), "{:?}", summary.sessions);
}

/// If the plant stops, the line must carry the load alone. That can draw as little as `least_kw`.
fn load_behind_a_plant(least_kw: f64) -> Case {
    let rows = |n| format!("\n{n},0,,1,2000,0,,\n{n},1,0,,130,,0,130\n{n},1,1,,-120,,-120,-{least_kw}");
    case_of([
        "bus,parent,phases,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu,angle_deg\n0,,1,,,,1,1,0\n1,0,1,0.02,0.02,0.08,0.9,1.1,",
        "device,bus,connection,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq\n0,1,1,solar,200,0,-15,10,0\n1,1,1,flex,200,0,200,100,0",
        "session,energy_price,loss_price\n1,80,50\n2,80,50\n3,80,50",
        &format!(
            "session,bus,device,connection,p_kw,q_kvar,p_min_kw,p_max_kw{}",
            [1, 2, 3].map(rows).concat()
        ),
    ])
}

/// The load must draw less, although the line then exports more.
#[test]
fn so_does_one_of_an_unbalanced_feeder_that_could_import_too_much() {
    let case = load_behind_a_plant(0.0);
    assert_safe(&case, &committed(&case, &losing(0, 2)), [0.0, 0.13]);
}

/// The line carries 80 kW. Without any window the load would take 120.
#[test]
fn a_window_that_is_just_out_of_reach_is_given_up_only_in_part() {
    for (least_kw, most_kw) in [(81.0, 84.0), (86.0, 90.0), (96.0, 100.0)] {
        let record = committed(&load_behind_a_plant(least_kw), &losing(0, 2));
        let told = record.setpoints.iter().find(|row| row.session.0 == 3 && row.device.0 == 1).unwrap();
        assert!(-told.setpoint.p < most_kw / 1e3, "{told:?}");
    }
}

/// This record is that of a tree which keeps no window: the plant gives all its sun, and the line is marked.
#[test]
fn a_record_with_a_needless_overload_is_rejected() {
    let (case, options) = (load_that_can_reverse_a_flow(1), losing(0, 2));
    let Trial { summary, mut record, .. } = passed(&case, &options);
    record.setpoints.iter_mut().filter(|row| row.device.0 == 1).for_each(|row| row.setpoint.p = 0.16);
    let violation = Violation::new(BusId(1), Limit::Current, 1.02);
    record.exposed = Vec::from([2, 3].map(|session| ExceededRow { session: Session(session), violation }));
    let breaches = verify(&case, &record, &summary.allowances(&options)).unwrap().breaches;
    assert!(breaches.iter().any(|one| one.detail.contains("other setpoints protect it")), "{breaches:?}");
}

#[test]
fn a_voltage_is_credited_with_its_true_swing_although_the_linear_one_is_more() {
    let forecast = "1,,30,10,,\n2,,5,1,,\n2,0,65,,0,65\n2,1,-20,,0,40";
    passed(&small_case(None, SOLAR_AND_BATTERY, forecast), &losing(1, 2));
}

#[test]
fn a_very_wide_range_on_an_unbalanced_feeder_gets_a_proved_bound() {
    let case = case_of([
        "bus,parent,phases,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu,angle_deg\n0,,123,,,,1,1,0 -120 120\n1,0,1,2,0.5,,0.9,1.1,",
        "device,bus,connection,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq\n0,1,1,flex,100,0,200,100,0",
        "session,energy_price,loss_price\n1,80,50\n2,80,50\n3,80,50",
        &format!(
            "session,bus,device,connection,p_kw,q_kvar,p_min_kw,p_max_kw{}",
            String::from_iter((1..=3).map(|n| format!("\n{n},1,,1,-80,1,,\n{n},1,0,,-90,,-100,0")))
        ),
    ]);
    committed(&case, &losing(0, 2));
}

/// A case in the folder `cases`, whose device 0 falls silent after the first session.
fn with_a_silent_device(name: &str) -> (Case, Options) {
    let folder = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/sim/cases").join(name);
    let lost = script("who = { devices = [0] }; session = 1; after_s = 200", "'unreachable'");
    (Case::read(&folder).unwrap(), with_script(&lost))
}

fn commit_with_a_silent_device(name: &str) -> (Case, Record) {
    let (case, options) = with_a_silent_device(name);
    let record = committed(&case, &options);
    (case, record)
}

#[test]
fn room_at_a_bound_on_export_is_judged_with_the_losses_that_a_range_saves() {
    commit_with_a_silent_device("dear-export");
}

#[test]
fn a_bound_is_proved_although_the_whole_range_leads_away_from_it() {
    commit_with_a_silent_device("restless");
}

#[test]
fn a_bound_on_export_is_not_credited_with_what_the_lines_would_lose() {
    commit_with_a_silent_device("credited-export");
}

#[test]
fn an_unbalanced_bound_is_proved_for_a_wide_range() {
    commit_with_a_silent_device("wide-range");
}

/// The plant can lower its voltage by about the whole band. With no room, that would go 0.035 pu beyond the limit.
#[test]
fn a_swing_that_only_just_outgrows_the_band_gets_most_of_its_room() {
    let (case, record) = commit_with_a_silent_device("wide-range");
    let mut injections = [Power::default(); 5];
    for row in record.setpoints.iter().filter(|row| row.session.0 == 3) {
        let place = case.network().devices().iter().position(|(_, device)| device.id == row.device);
        injections[place.unwrap()] = row.setpoint.power();
    }
    let found = problem_of(&case, 3).assess(&injections);
    assert!(found.voltage_low.amount < 0.025, "room is lacking: {found}");
}

/// Its room pins a voltage and a flow at once.
#[test]
fn an_optimum_is_found_where_the_room_leaves_no_interior() {
    commit_with_a_silent_device("dear-exposure");
}

#[test]
fn a_fall_of_voltage_is_credited_with_its_true_swing() {
    commit_with_a_silent_device("dear-fall");
}

/// Three limits declare an excess, and none is reached at either end of the range.
#[test]
#[should_panic(expected = "limits with their room are exposed")]
fn known_issue_a_proof_that_is_short_exposes_all_the_limits_that_nearly_bind() {
    let (case, options) = with_a_silent_device("short-proof");
    let record = crate::record_of(&case, &options);
    let told = |device| record.setpoints.iter().find(|row| row.session.0 == 3 && row.device == device);
    for p in record.assumed.last().unwrap().range.unwrap().p_mw {
        let all = case.network().devices().iter().map(|(_, device)| told(device.id));
        let all = Vec::from_iter(all.map(|row| row.map_or(Power { p, q: 0.0 }, |row| row.setpoint.power())));
        assert!(problem_of(&case, 3).assess(&all).worst_excess <= 1.0, "room is lacking at {p} MW");
    }
    let exposed = record.exposed.iter().filter(|row| row.session.0 == 3).count();
    assert!(exposed <= 1, "{exposed} limits with their room are exposed");
}

/// The plant can move its voltage by 0.27 pu, and the iteration does not come to rest with that.
#[test]
#[should_panic(expected = "has not converged")]
fn known_issue_no_bound_is_proved_for_the_widest_unbalanced_ranges() {
    commit_with_a_silent_device("widest-range");
}

/// The inverter at the end of a weak spur has never answered. Its sun can move its voltage by over 0.8 pu.
#[test]
fn a_range_that_no_tangent_can_follow_is_marked_and_fails_no_session() {
    let rows = |n| format!("\n{n},1,,1,100,1,,\n{n},3,0,,45,,0,45\n{n},1,1,,15,,0,15");
    let case = case_of([
        "bus,parent,phases,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu,angle_deg\n0,,123,,,,1,1,0 -120 120
         1,0,1,0.1,0.1,,0.9,1.1,\n2,1,1,6,15,,0.9,1.1,\n3,2,1,4,1,,0.9,1.1,",
        "device,bus,connection,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq,fallback_kw
         0,3,1,solar,50,,-15,600,130,1.5\n1,1,1,solar,20,,-15,600,130,",
        "session,energy_price,loss_price\n1,80,50\n2,80,50\n3,80,50",
        &format!(
            "session,bus,device,connection,p_kw,q_kvar,p_min_kw,p_max_kw{}",
            [1, 2, 3].map(rows).concat()
        ),
    ]);
    let lost = script("who = { devices = [0] }; session = 1", "'unreachable'");
    let options = with_script(&format!("lead_in_s = 60.0\nfrom_boot = true\n{lost}"));
    let Trial { summary, mut record, .. } = passed(&case, &options);
    assert!(summary.sessions.iter().all(|one| one.decided_s.is_some()), "{:?}", summary.sessions);
    assert!(record.exposed.iter().all(|row| row.violation.bus > BusId(1)), "{:?}", record.exposed);

    // Much more sun has no power flow, and only a mark that takes the voltage to 0 excuses that.
    record.assumed.iter_mut().flat_map(|row| &mut row.range).for_each(|range| range.p_mw[1] = 0.07);
    let collapses = |record: &Record| {
        let breaches = verify(&case, record, &summary.allowances(&options)).unwrap().breaches;
        breaches.iter().any(|one| one.detail.contains("collapses"))
    };
    assert!(!collapses(&record));
    record.exposed.retain(|row| row.violation.limit != Limit::VoltageLow || row.violation.excess() < 0.9);
    assert!(collapses(&record));
}

/// Its sun alone breaks the limit, and it is back 5 s into the second session.
#[test]
fn a_session_without_a_solution_takes_in_a_device_that_has_come_back() {
    let case = feeder(
        "0,,,,,1.02,1.02\n1,0,0.3,0.1,,0.95,1.05",
        "0,1,solar,400,0,-15,10,0",
        "1,,20,5,,\n1,0,320,,0,320",
    );
    let away = script("who = { devices = [0] }; session = 1; after_s = 200; for_s = 105", "'unreachable'");
    committed(&case, &with_script(&away));
}

/// Room for the voltages and for a bound on export is so dear that the proof has no cost to spare for more.
#[test]
fn a_late_session_keeps_no_room_for_the_allowance_that_it_declares() {
    let (case, _) = with_a_silent_device("late-allowance");
    committed(&case, &losing(0, 2));
}

/// Its loads draw less at a lower voltage.
#[test]
fn a_swing_that_the_loads_damp_is_credited_with_no_more() {
    commit_with_a_silent_device("dear-single");
}

/// The plant is lost in the session, while the battery still charges. The losses then swing by more than they do in the end.
#[test]
fn a_swing_at_former_setpoints_is_not_credited() {
    committed(&with_a_silent_device("stale-swing").0, &losing(0, 2));
}

/// A plant burns reactive power in the lines, to keep a bound on export.
#[test]
#[should_panic(expected = "over the optimum")]
fn known_issue_room_at_a_bound_on_export_can_cost_a_little_more_than_is_proved() {
    let (case, _) = with_a_silent_device("dear-losses");
    committed(
        &case,
        &with_script(&script("who = { devices = [0, 1] }; session = 1; after_s = 200", "'unreachable'")),
    );
}

/// Its room would make it pay to lose power.
#[test]
fn a_fast_tree_soon_stops_insisting_on_room_that_no_proof_allows() {
    let (case, _) = with_a_silent_device("inexact-room");
    let lost = with_script(&script("who = { devices = [1, 2] }; session = 2", "'unreachable'"));
    let options = Options { links: feederwide_channel::Profile::Lan, ..lost };
    let sessions = passed(&case, &options).summary.sessions;
    assert!(sessions.iter().all(|one| one.decided_s.is_some_and(|s| s < 6.0)), "{sessions:?}");
}

/// The plant can lower its voltage by 0.12 pu. `verify` finds no enclosure of that, and so credits no room.
#[test]
fn the_check_credits_a_range_that_it_can_enclose_only_in_part() {
    commit_with_a_silent_device("no-enclosure");
}

#[test]
fn a_weak_line_is_not_proved_for_more_outflow_than_the_ranges_cause() {
    commit_with_a_silent_device("weak-trunk");
}

#[test]
fn a_balanced_trunk_allows_for_the_errors_of_a_wide_range_beyond_it() {
    let (case, _) = with_a_silent_device("wide-balanced");
    committed(&case, &with_script(&script("who = { devices = [0, 1] }; session = 2", "'unreachable'")));
}

/// The plant can lower its voltage by about 0.3 pu.
#[test]
#[should_panic(expected = "has not converged")]
fn known_issue_no_bound_is_proved_for_the_widest_balanced_ranges() {
    commit_with_a_silent_device("widest-balanced");
}

/// The range of the silent battery holds its whole curve, so its bus need not declare first.
#[test]
fn dear_room_beside_a_silent_curve_is_proved() {
    let (case, _) = with_a_silent_device("dear-unproved");
    committed(&case, &with_script(&script("who = { devices = [0, 1] }; session = 2", "'unreachable'")));
}
