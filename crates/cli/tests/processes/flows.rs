//! Bounds and targets for a flow, from a user's table to the outcome.

use crate::inverters::write_case;
use crate::support::{Bench, assert_says};

const HEADER: &str = "bus,device,p_kw,q_kvar,p_min_kw,p_max_kw,import_max_kw,export_max_kw,target_kw";
const ROWS: &str = "1,0,1000,,0,1000,,,\n1,,50,10,,,,,";

/// Losses cost more than the dearest curtailment here, so it never pays to waste power.
fn publish(session: u32) -> String {
    format!("publish bundles table.csv --session {session} --energy-price 80 --loss-price 500 --outcome")
}

fn with_an_inverter() -> Bench {
    let bench = Bench::new(3);
    write_case(&bench, ["solar"].into_iter());
    bench
}

#[test]
fn a_published_bound_or_target_is_kept_and_the_room_is_told() {
    let bench = with_an_inverter();
    let (broker, hosts) = crate::broker::Broker::provision(&bench, 1, "--links lan");
    let _broker = broker.start();
    crate::host::start_all(&hosts);
    for (session, row, options, words, told_kw) in [
        (1, "0,,,,,,100,400,", "", "bus 0 exports 400 kW; room to import 500 kW; room to export 0 kW", 450.0),
        (2, "1,,,,,,,,-200", " --broker broker", "bus 1 exports 200 kW; target -200 kW", 250.0),
    ] {
        bench.write("table.csv", &format!("{HEADER}\n{ROWS}\n{row}\n"));
        assert_says(&bench.succeed(&format!("{}{options}", publish(session))), words);
        let p_kw = hosts[0].bus(1)["applied"]["setpoints"][0]["p_kw"].as_f64().unwrap();
        assert!((p_kw - told_kw).abs() < 4.0, "{p_kw} kW");
    }
}

#[test]
fn a_bad_bound_is_refused_and_no_column_is_passed_over_in_silence() {
    let bench = with_an_inverter();
    let host = bench.one_host();
    for (row, cause) in [
        ("0,,,,,,,-400,", "export_max_kw is -400, but must be at least 0"),
        ("0,,,,,,,400,-500", "target_kw is beyond export_max_kw"),
        ("0,,,,,,1,,\n0,,,,,,2,,", "another import_max_kw"),
        ("0,,,,,,NaN,,", "import_max_kw is NaN"),
        ("77,,,,,,1,,", "bus 77"),
    ] {
        bench.write("table.csv", &format!("{HEADER}\n{ROWS}\n{row}\n"));
        bench.refuses(&publish(1), cause);
    }
    bench.write("table.csv", &format!("{}\n{ROWS}\n", HEADER.replace("export_max_kw", "Max export (kW)")));
    bench.refuses(&publish(1), "`Max export (kW)` is unknown");
    host.start();
    host.wait_until_ready();
    bench.write("table.csv", &format!("{}\n{ROWS}\n", HEADER.replace("target_kw", "customer")));
    assert_says(&bench.succeed(&publish(1)), "are ignored: `customer`");
}
