//! Six equal solar plants along a feeder whose far end is at its highest voltage.

use crate::{checked, record_of, verdicts};
use feederwide_grid::Case;
use feederwide_grid::fairness::{Loss, Losses};
use feederwide_model::{DeviceId, Session};
use feederwide_sim::{Options, Verdict};

const SESSIONS: usize = 24;

fn street(at_source: &str, elsewhere: &str, cost_of_first: &str) -> Result<Case, String> {
    let each = |row: &dyn Fn(usize) -> String, count| (1..=count).map(row).collect::<Vec<_>>().join("\n");
    let sun = |session| {
        each(
            &|bus| format!("{session},{bus},{bus},100,,0,100,{}", if bus == 1 { cost_of_first } else { "" }),
            6,
        )
    };
    let line = |bus| {
        format!("{bus},{},{},0.01,,0.95,1.05,{elsewhere}", bus - 1, if bus == 1 { 0.07 } else { 0.015 })
    };
    let folder = tempfile::tempdir().unwrap();
    for (name, header, rows) in [
        (
            "buses",
            "bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu,fairness",
            format!("0,,,,,1,1,{at_source}\n{}", each(&line, 6)),
        ),
        (
            "devices",
            "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq",
            each(&|bus| format!("{bus},{bus},solar,100,0,-15,100,20"), 6),
        ),
        (
            "sessions",
            "session,energy_price,loss_price",
            each(&|session| format!("{session},60,50"), SESSIONS),
        ),
        ("forecast", "session,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw,cost_pp", each(&sun, SESSIONS)),
    ] {
        std::fs::write(folder.path().join(format!("{name}.csv")), format!("{header}\n{rows}")).unwrap();
    }
    Case::read(folder.path()).map_err(|error| error.to_string())
}

/// The percent of its sun that each plant loses.
fn lost(case: &Case) -> [f64; 6] {
    let mut lost = [100.0; 6];
    for row in record_of(case, &Options::default()).setpoints {
        lost[row.device.0 as usize - 1] -= 1000.0 * row.setpoint.p / SESSIONS as f64;
    }
    lost
}

#[test]
fn each_rule_spares_the_worst_plant_and_is_proved() {
    let [least, proportional, evened] = ["least_cost", "Proportional", "evened"].map(|rule| {
        let case = street(rule, "", "").unwrap();
        assert_eq!(verdicts(&checked(&case, &Options::default())), [Verdict::Applied; SESSIONS], "{rule}");
        lost(&case).into_iter().fold(0.0, f64::max)
    });
    assert!(proportional.max(evened) < 0.5 * least, "{least} {proportional} {evened}");
}

#[test]
fn a_rule_spares_the_worst_connection_too() {
    let [least, proportional] = ["least_cost", "proportional"].map(|rule| {
        let case = street(rule, "", "").unwrap().with_connections(1.0, 0.0005, 1);
        let mut lost = [100.0; 6];
        for row in record_of(&case, &Options::default()).envelopes {
            lost[row.device.0 as usize - 1] -= 1000.0 * row.allotment.limits.export_mw / SESSIONS as f64;
        }
        lost.into_iter().fold(0.0, f64::max)
    });
    assert!(proportional < 0.7 * least, "{least} {proportional}");
}

#[test]
fn a_cost_in_the_forecast_goes_before_the_rule() {
    assert!(lost(&street("evened", "", "").unwrap())[0] > 5.0);
    assert!(lost(&street("evened", "", "100").unwrap())[0] < 0.1);
}

#[test]
fn a_rule_is_written_back_and_a_bad_one_is_named() {
    let (case, folder) = (street("evened", "", "7").unwrap(), tempfile::tempdir().unwrap());
    case.write(folder.path()).unwrap();
    assert_eq!(Case::read(folder.path()).unwrap(), case);
    assert!(street("even", "", "").unwrap_err().contains("must be least_cost, proportional or evened"));
    assert!(street("", "evened", "").unwrap_err().contains("only a source"));
    assert!(street("", "", "-1").unwrap_err().contains("cost_pp"));
}

#[test]
fn only_the_evened_rule_spares_a_plant_for_what_it_lost_days_ago() {
    let mut losses = Losses::default();
    for session in 0..3 * 288 {
        losses.add(DeviceId(1), Loss { available_kwh: 1.0, curtailed_kwh: f64::from(session < 288) });
        losses.add(DeviceId(6), Loss { available_kwh: 1.0, curtailed_kwh: 0.1 });
    }
    let gives_way_first = ["proportional", "evened"].map(|rule| {
        let case = street(rule, "", "").unwrap();
        let offers = losses.offers(&case, case.conditions(Session(1)));
        [0, 5].map(|plant| offers.contains_key(&plant))
    });
    assert_eq!(gives_way_first, [[true, false], [false, true]]);
}

#[test]
fn a_plant_on_a_long_spur_does_not_end_the_sharing_among_the_others() {
    let case = street("proportional", "", "").unwrap().with_each_bus(|spec| {
        let r_pu = [(4, 0.05), (5, 0.05), (6, 2.0)].into_iter().find(|&(bus, _)| bus == spec.bus.0);
        spec.feed.iter_mut().zip(r_pu).for_each(|((_, line), (_, r_pu))| line.r_pu = r_pu);
    });
    let lost = lost(&case);
    assert!(lost[4] > 5.0 && lost[2] > lost[4] / 3.0, "{lost:?}");
}

#[test]
fn a_plant_with_a_higher_tariff_gives_way_too() {
    let case = street("proportional", "", "").unwrap().with_each_bus(|spec| {
        spec.devices.iter_mut().filter(|plant| plant.id.0 % 2 == 1).for_each(|plant| plant.cost_p = -120.0);
    });
    let lost = lost(&case);
    assert!(lost[5] > 5.0 && lost[4] > lost[5] / 3.0, "{lost:?}");
}

#[test]
fn a_rule_still_spares_the_worst_plant_where_losses_are_dear() {
    let [least, proportional] = ["least_cost", "proportional"].map(|rule| {
        let mut case = street(rule, "", "").unwrap();
        case.sessions().for_each(|session| case.conditions_mut(session).loss_price = 500.0);
        lost(&case).into_iter().fold(0.0, f64::max)
    });
    assert!(proportional < 0.8 * least, "{least} {proportional}");
}
