//! The commands that make, check and judge cases, through the real binary.

use crate::support::{Bench, assert_says};
use serde_json::Value;
use std::path::Path;

fn with_small_case() -> Bench {
    Bench::generated("--buses 60 --depth 5 --shape twin --sessions 3")
}

#[test]
fn check_shows_the_shape_and_what_the_links_allow() {
    let bench = with_small_case();
    let trees: Value =
        serde_json::from_str(&bench.succeed("check case --links field --format json")).unwrap();
    assert_eq!((&trees[0]["depth"], &trees[0]["diameter"]), (&5.into(), &10.into()));
    assert_eq!((&trees[0]["floor_s"], &trees[0]["within_reach"]), (&0.5.into(), &"yes".into()));
}

/// The three-bus example with a pure reactance at its source, and a voltage limit that costs much.
fn with_unrated_reactance() -> Bench {
    let (bench, example) =
        (Bench::new(1), Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/three-bus"));
    for name in ["buses.csv", "devices.csv", "sessions.csv", "forecast.csv"] {
        std::fs::copy(example.join(name), bench.path("case").join(name)).unwrap();
    }
    bench.edit("case/buses.csv", |text| text.replace("0.01,0.02", "0,0.0001").replace("1.05", "1.04"));
    bench
}

#[test]
fn check_and_solve_show_a_loss_price_that_is_raised() {
    let bench = with_unrated_reactance();
    assert!(!bench.succeed("check case").contains("is raised"));
    bench.edit("case/sessions.csv", |text| {
        let numbers = text.lines().skip(1).filter_map(|row| row.split(',').next());
        numbers
            .fold("session,energy_price,loss_price\n".to_owned(), |rows, session| rows + session + ",-20,0\n")
    });
    assert_says(&bench.succeed("check case"), "such as 1, to 30");
    assert_says(&bench.succeed("solve case --format json"), "\"loss_price\": 30.0");
}

#[test]
fn check_foresees_a_limit_on_export_behind_which_wasting_power_pays() {
    let checked = |options: &str, export_kw: u32| {
        let bench = with_unrated_reactance();
        bench.succeed(&format!("generate sunny --buses 60 --depth 8 --start 12 --sessions 2 {options}"));
        bench.edit("sunny/forecast.csv", |text| {
            let (head, rows) = text.split_once('\n').unwrap();
            let blanks = ",".repeat(head.matches(',').count());
            format!("{head},export_max_kw\n{}2,0{blanks}{export_kw}\n", rows.replace('\n', ",\n"))
        });
        bench.succeed("check sunny")
    };
    assert_says(&checked("--loss-price 5", 0), "Its relaxation is inexact");
    assert_says(&checked("--loss-price 5 --unbalanced", 0), "in session 2, a limit on export or a target");
    for (options, export_kw) in
        [("--loss-price 50", 0), ("--unbalanced", 0), ("--loss-price 5 --unbalanced", 9000)]
    {
        assert!(!checked(options, export_kw).contains("warning"), "{options}");
    }
}

#[test]
fn an_unrated_reactance_is_warned_of_then_blamed_then_cured_by_a_rating() {
    let bench = with_unrated_reactance();
    assert_says(&bench.succeed("check case"), "the line that feeds bus 1 (x = 1.0e-4 pu)");
    bench.succeed("sim case --out out");
    let events = || bench.read("out/events.csv");
    assert!(events().contains("fictitious losses in the unrated line that feeds bus 1"), "{}", events());

    bench.succeed("change case --rate-reactances");
    assert!(!bench.succeed("check case").contains("warning"));
    bench.succeed("sim case --out out");
    assert!(events().contains(",apply,"), "{}", events());
    bench.succeed("verify case out");
}

#[test]
fn an_unproved_session_is_marked_and_held_to_the_gap_that_it_claims() {
    let bench = with_unrated_reactance();
    assert_says(
        &bench.succeed("sim case --out out --safe-but-unproved"),
        "1 were committed safe but unproved",
    );
    assert_says(&bench.succeed("verify case out --share 1"), "UNPROVED: source 0, session 1");
    let verdict: Value = serde_json::from_str(&bench.succeed("verify case out --format json")).unwrap();
    let figure = |name: &str| verdict["sessions"][0][name].as_f64().unwrap();
    assert!(
        1.0 < figure("gap_percent") && figure("gap_percent") <= figure("certified_gap_percent"),
        "{verdict}"
    );
    assert!(figure("decided_s") > 45.0, "{verdict}");

    // Without its mark, or with a smaller gap, the same record breaks the promise.
    let honest = bench.read("out/events.csv");
    for (column, forged) in [(8, ""), (6, "0.0101")] {
        let forge = |row: &str| {
            let mut cells: Vec<&str> = row.split(',').collect();
            if cells.last() == Some(&"1") {
                cells[column] = forged;
            }
            cells.join(",") + "\n"
        };
        bench.write("out/events.csv", &honest.lines().map(forge).collect::<String>());
        assert_says(&bench.exits("verify case out", 1), "over the optimum");
    }
}

#[test]
fn bad_input_exits_with_2_and_names_the_fault() {
    let bench = with_small_case();
    bench.edit("case/sessions.csv", |text| text.replacen(",50", ",NaN", 1));
    for line in ["check case", "solve case", "verify case nowhere", "sim case --out out"] {
        bench.refuses(line, "sessions.csv, row 2: loss_price is `NaN`");
    }
    bench.refuses("generate other --buses 5 --depth 9", "too few");
}

#[test]
fn verify_passes_a_simulation_and_fails_a_forged_record() {
    let bench = with_small_case();
    bench.succeed("sim case --out out --threads 2");
    assert_says(&bench.succeed("verify case out --cold 1 --share 1"), "0 broken; 0 late; 2 of 2");
    bench.exits("verify case out --p99-s 0.1", 1);

    bench.edit("out/events.csv", |text| text + "900,3,1,,apply,,,,\n");
    assert_says(&bench.exits("verify case out", 1), "BROKEN: promise 4");
    bench.edit("out/events.csv", |text| text + "900,4000,1,,apply,,,,\n");
    bench.refuses("verify case out", "bus is `4000`");
}

#[test]
fn the_weather_is_named_and_a_margin_is_a_share() {
    let bench = Bench::generated("--buses 20 --depth 4 --sessions 2");
    assert_says(&bench.succeed("sim case --out record --weather broken"), "lacks curves");
    std::fs::remove_dir_all(bench.path("case")).unwrap();
    bench.succeed("generate case --buses 20 --depth 4 --sessions 2 --curves --margins");
    let printed = bench.succeed("sim case --out record --weather broken");
    assert!(printed.contains("ieee_1547") && !printed.contains("lacks curves"));
    bench.succeed("verify case record --share 1");
    bench.refuses("sim case --out record --weather fog", "not broken, fronts");
    bench.write("case/limits.csv", "bus,i_margin_share\n7,15\n");
    bench.refuses("check case", "limits.csv, row 2: i_margin_share is `15`");
}

#[test]
fn a_state_of_charge_is_a_share() {
    let bench = Bench::generated("--buses 60 --depth 5 --battery-hours 2");
    bench.succeed("check case");
    bench.edit("case/devices.csv", |text| text.replace(",0.5\n", ",50\n"));
    bench.refuses("check case", "soc is `50`, but must be from 0 to 1");
}

#[test]
fn a_breach_that_only_the_simulator_saw_fails_verify_and_heads_the_report() {
    let bench = Bench::generated("--buses 20 --depth 4 --sessions 1");
    bench.succeed("sim case --out out");
    let breach =
        r#""breaches": [{"promise": "recovery", "source": 0, "session": 1, "detail": "a stale iterate"}]"#;
    bench.edit("out/summary.json", |text| text.replace(r#""breaches": []"#, breach));
    assert_says(
        &bench.exits("verify case out", 1),
        "BROKEN: promise 4, source 0, session 1: a stale iterate",
    );
    assert_says(&bench.succeed("report case out"), "a stale iterate");
    assert!(bench.read("out/report.html").contains("a stale iterate"));

    bench.edit("out/summary.json", |text| text[..text.len() / 2].to_owned());
    bench.refuses("verify case out", "summary.json");
}

/// Its one load exceeds a rating by less than the tolerance, so the buses commit and the central solver finds nothing.
#[test]
fn verify_says_when_it_has_no_optimum_for_a_commit() {
    let bench = Bench::new(1);
    bench.write(
        "case/buses.csv",
        "bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu\n0,,,,,1,1\n1,0,1e-4,1e-4,0.0999,0.9,1.1\n",
    );
    bench.write("case/devices.csv", "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq\n");
    bench.write("case/sessions.csv", "session,energy_price,loss_price\n1,60,50\n");
    bench.write("case/forecast.csv", "session,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw\n1,1,,100,0,,\n");
    assert_says(&bench.succeed("sim case --out out"), "1 of 1 applied");
    assert_says(&bench.succeed("verify case out"), "SKIPPED: promise 5, source 0, session 1");
}

/// Its band of voltage is absurdly wide, which stalls the central solver.
#[test]
fn a_cost_that_cannot_be_judged_passes_neither_verify_nor_a_sweep() {
    let bench = Bench::new(1);
    bench.write(
        "case/buses.csv",
        "bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu\n0,,,,,1,1\n1,0,0.01,0.01,1,0.9,1e9\n",
    );
    bench.write(
        "case/devices.csv",
        "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq\n0,1,battery,50,,1,10,10\n",
    );
    bench.write("case/sessions.csv", "session,energy_price,loss_price\n1,60,50\n");
    bench.write(
        "case/forecast.csv",
        "session,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw\n1,1,,100,10,,\n1,1,0,10,,-40,40\n",
    );
    assert_says(&bench.succeed("sim case --out out"), "1 of 1 applied");
    let verdict = bench.exits("verify case out", 3);
    assert_says(&verdict, "SKIPPED: promise 5, source 0, session 1: the central solver stopped");
    assert_says(&verdict, "0 broken");
    assert_says(&bench.exits("sweep case --seeds 1", 1), "seed 0: SKIPPED: promise 5");
}
