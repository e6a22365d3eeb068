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
fn the_room_that_a_silent_inverter_may_take_is_not_told_as_free() {
    let bench = with_an_inverter();
    let host = bench.one_host();
    let silent = std::net::TcpListener::bind((host.ip(), 0)).unwrap();
    let unit = format!("{{ device = 0, address = '{}', unit = 1 }}", silent.local_addr().unwrap());
    host.drive(&format!("revert_s = 8\nwrite_delay_s = 2\nunits = [{unit}]"));
    host.start();
    host.wait_until_ready();
    bench.write("table.csv", &format!("{HEADER}\n1,0,30,,0,30,,,\n1,,50,10,,,,,\n0,,,,,,100,400,\n"));
    // It may lose its 30 kW of sun. It may also still hold 1,400 kvar from before the start, which lose 8 kW in the line.
    let words = "bus 0 imports 20 kW; room to import 42 kW; room to export 420 kW";
    let said = bench.succeed(&publish(1));
    assert!(said.contains(words) && !said.contains("assumed"), "{said}");

    // Nothing can make up for a cloud over it.
    bench.write("table.csv", &format!("{HEADER}\n1,0,30,,0,30,,,\n1,,50,10,,,,,\n0,,,,,,30,,\n"));
    let said = bench.succeed(&publish(2));
    assert_says(&said, "but 1 limits are exposed to silent devices");
    assert_says(&said, "room to import 0 kW");
    let exposed = &host.bus(0)["applied"]["exposed"][0];
    assert_eq!(exposed["limit"], "import_max");
    assert!((0.02..0.03).contains(&exposed["excess"].as_f64().unwrap()), "{exposed}");
}

/// The proof's allowance for that range costs over 1% here, unless the bound's tolerance counts towards it.
#[test]
fn a_bound_holds_for_the_whole_sun_of_inverters_that_have_long_been_silent() {
    let bench = Bench::new(3);
    let mut buses = "bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu\n0,,,,,1,1\n".to_owned();
    let mut devices = "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq,fallback_kw\n".to_owned();
    let mut forecast = format!("session,{HEADER}\n");
    let mut rows = vec!["0,,,,,,,20,".to_owned()];
    for bus in 1..10 {
        let (kind, cap, range) =
            if bus % 4 == 0 { ("battery", "", "0,,-3,3") } else { ("solar", "1.5", "9,,0,9") };
        buses += &format!("{bus},{},0.25,0.05,2,0.95,1.05\n", bus - 1);
        devices += &format!("{bus},{bus},{kind},10,,-15,1000,200,{cap}\n");
        rows.extend([format!("{bus},,1.5,0.1,,,,,"), format!("{bus},{bus},{range},,,")]);
    }
    let mut sessions = "session,energy_price,loss_price\n".to_owned();
    for session in 1..=3 {
        sessions += &format!("{session},70,400\n");
        forecast.extend(rows.iter().map(|row| format!("{session},{row}\n")));
    }
    for (name, text) in
        [("buses", buses), ("devices", devices), ("forecast", forecast), ("sessions", sessions)]
    {
        bench.write(&format!("case/{name}.csv"), &text);
    }
    bench.write(
        "f.toml",
        "[[fault]]\nwho = { share = 0.2 }\nsession = 1\nafter_s = 0\ndo = { kind = 'unreachable' }",
    );
    bench.succeed("sim case --out record --faults f.toml --period-s 1000");
    let record = feederwide_record::Record::read(&bench.path("record")).unwrap();
    let ranges = Vec::from_iter(record.assumed.iter().filter_map(|row| row.range));
    assert!(!ranges.is_empty() && ranges.iter().all(|range| !range.is_assumed), "{ranges:?}");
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
