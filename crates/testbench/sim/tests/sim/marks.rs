//! The commit of an unbalanced feeder works out its marks, and a fault on its way only leaves them wider.

use crate::obedience::case_of;
use crate::{at_bus, passed, script, sunny, verdicts, with_script};
use feederwide_channel::LinkLayout;
use feederwide_grid::Case;
use feederwide_model::{Limit, Violation};
use feederwide_record::{ExceededRow, Record, verify};
use feederwide_sim::Verdict::Applied;
use feederwide_sim::{Options, Trial};

/// With a third of its devices silent, some of its limits can have no room.
fn case() -> Case {
    sunny(60, 12, 3).with_solar_fallback(0.0015).unbalanced(1)
}

fn with_silent_devices(more: &str) -> Options {
    with_script(&(script("who = { share = 0.35 }; session = 1; after_s = 200", "'unreachable'") + more))
}

fn marks(record: &Record) -> Vec<Violation> {
    let mut marks =
        Vec::from_iter(record.exposed.iter().filter(|row| row.session.0 == 2).map(|row| row.violation));
    marks.sort();
    marks
}

/// Near the centre, buses hear of a decision before it is a commit, and the first to apply are on other machines.
#[test]
fn every_bus_applies_with_its_narrowed_marks() {
    let on_machines =
        Options { machines: Some(5), failover: true, layout: LinkLayout::Real, ..with_silent_devices("") };
    for options in [with_silent_devices(""), on_machines] {
        let Trial { summary, record, .. } = passed(&case(), &options);
        assert_eq!(verdicts(&summary.sessions), [Applied; 3]);
        assert!(!marks(&record).is_empty());
        assert_eq!(summary.sessions[1].exposed, marks(&record).len());
    }
}

/// Its checks try the corners of the ranges against the marks that are left.
#[test]
fn a_restart_between_vote_and_commit_leaves_marks_that_are_wide_but_true() {
    let case = case();
    let centre = case.network().trees()[0].centre;
    let narrowed = marks(&passed(&case, &with_silent_devices("")).record);
    let stop = |after_s: f64| {
        let buses = case.sites()[centre].neighbours.iter();
        String::from_iter(
            buses.map(|bus| at_bus(bus, &format!("session = 2; after_s = {after_s}; for_s = 2"), "'kill'")),
        )
    };
    let decided_s = passed(&case, &with_silent_devices("")).summary.sessions[1].decided_s.unwrap();
    let options = with_silent_devices(&stop(decided_s + 0.02));
    let Trial { summary, mut record, .. } = passed(&case, &options);
    assert_eq!(verdicts(&summary.sessions), [Applied; 3]);
    assert!(marks(&record).len() > narrowed.len(), "{:?}", marks(&record));

    let is_wide = |row: &&mut ExceededRow| {
        row.session.0 == 2
            && row.violation.limit == Limit::VoltageHigh
            && row.violation.bus != case.sites()[centre].bus
    };
    let wide = &mut record.exposed.iter_mut().find(is_wide).unwrap().violation;
    *wide = Violation::new(wide.bus, wide.limit, 0.9);
    let breaches = verify(&case, &record, &summary.allowances(&options)).unwrap().breaches;
    assert!(breaches.iter().any(|one| one.detail.contains("no left-out device comes near")), "{breaches:?}");
}

/// A bus that restarts afterwards finds them in the record of its commit.
#[test]
fn narrowed_marks_outlast_a_restart() {
    let case = case();
    let some =
        script("who = { share = 0.3 }; session = 2; on = 'release'; after_s = 0.03; for_s = 2", "'kill'");
    let Trial { summary, record, .. } = passed(&case, &with_silent_devices(&some));
    assert_eq!(summary.sessions[1].exposed, marks(&record).len());
}

/// With an odd seed, the host that restarts speaks only the last release's wire. It passes no input on, so its tree declares first.
#[test]
fn a_tree_with_an_older_host_commits_and_overstates_no_mark() {
    let restart = script("who = { machine = 1 }; session = 1; after_s = 100; for_s = 2", "'kill'");
    let options = Options {
        machines: Some(5),
        witnesses: true,
        upgrades: true,
        seed: 1,
        ..with_silent_devices(&restart)
    };
    let Trial { summary, record, .. } = passed(&case(), &options);
    assert_eq!(verdicts(&summary.sessions), [Applied; 3]);
    assert!(record.assumed.iter().any(|row| row.session.0 == 2));
}

/// Twelve silent inverters can lower the voltage on one phase of a trunk, which is too many steps to be told one by one.
/// Beyond it, an inverter on these `phases` exports all that its line can carry, and curtailing that has this `price`.
fn marks_of_an_exporting_line(phases: &str, price: f64) -> Vec<Violation> {
    let line = |ohms: f64| {
        (0..9).map(|at| format!("{} ", if at % 4 == 0 { ohms } else { 0.3 * ohms })).collect::<String>()
    };
    let [trunk_r, trunk_x, r, x] = [0.5, 0.2, 0.1, 0.05].map(line);
    let buses = format!(
        "bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu,phases,angle_deg
         0,,,,,1,1,123,0 -120 120
         1,0,{trunk_r},{trunk_x},,0.95,1.05,123,
         2,1,{r},{x},0.008,0.95,1.05,123,"
    );
    let plant = (0, 2, 10 * phases.len(), phases);
    let inverters = Vec::from_iter((1..=12).map(|device| (device, 1, 3, "1")).chain([plant]));
    let mut devices = String::from("device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq,connection\n");
    let mut forecast = String::from("session,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw,connection\n");
    for (device, bus, kw, phases) in &inverters {
        devices += &format!("{device},{bus},solar,{},,{},100,100,{phases}\n", kw + 2, -price);
    }
    for session in 1..=2 {
        forecast += &format!("{session},1,,30,5,,,1\n{session},2,,2,0,,,2\n{session},2,,2,0,,,3\n");
        for (device, bus, kw, _) in &inverters {
            forecast += &format!("{session},{bus},{device},{kw},,0,{kw},\n");
        }
    }
    let case = case_of([&buses, &devices, "session,energy_price,loss_price\n1,50,50\n2,50,50", &forecast]);
    let Trial { summary, record, .. } =
        passed(&case, &with_script(&at_bus(1, "session = 1; after_s = 200", "'unreachable'")));
    assert_eq!((verdicts(&summary.sessions), summary.sessions[1].left_out), (vec![Applied; 2], 12));
    marks(&record)
}

#[test]
fn an_exporting_line_keeps_room_for_a_fall_of_its_voltage() {
    assert_eq!(["1", "123"].map(|phases| marks_of_an_exporting_line(phases, 20.0)), [[], []]);
}

/// The one phase that binds bears the price of curtailing all three, and so it looks as if wasting power paid.
#[test]
fn a_rating_that_curtails_a_three_phase_inverter_on_one_phase_keeps_its_room() {
    assert_eq!(marks_of_an_exporting_line("123", 40.0), [], "less power would protect it");
}
