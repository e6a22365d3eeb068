//! Prints digests of what the hosts do in some hundred runs with random faults.
//!
//! A change that prints the same before and after has changed no behaviour in those runs. To pin a change that has:
//!
//! ```text
//! cargo run -q --example digests > crates/testbench/sim/examples/digests.txt
//! ```

use feederwide_grid::Case;
use feederwide_record::Record;
use feederwide_sim::{
    Digests, Meters, Options, as_shipped, run, small_failover_scenario, small_scenario, strained,
};
use rayon::prelude::*;
use std::fmt::Write;
use std::time::Duration;

type Scenario = fn(u64) -> (Case, Options);

const SEEDS_PER_LINE: u64 = 10;

/// Each with its number of lines.
const SCENARIOS: [(&str, u64, Scenario); 9] = [
    ("bare", 6, small_scenario),
    ("standbys", 3, small_failover_scenario),
    ("shipped", 6, |seed| shipped(small_scenario(seed))),
    ("shipped-standbys", 3, |seed| shipped(small_failover_scenario(seed))),
    ("curves-caps-meters", 4, with_curves_caps_and_meters),
    ("slow-devices", 3, |seed| with_slow_devices(small_scenario(seed))),
    ("slow-devices-standbys", 2, |seed| with_slow_devices(small_failover_scenario(seed))),
    ("strained", 2, |seed| {
        let (case, options) = small_scenario(seed);
        strained(case, options)
    }),
    ("unbalanced-steppers", 1, |seed| {
        let (case, options) = small_scenario(seed);
        (case.unbalanced(seed).with_steppers(seed), options)
    }),
];

fn with_curves_caps_and_meters(seed: u64) -> (Case, Options) {
    let (case, options) = small_scenario(seed);
    let case = case.with_curves().with_solar_fallback(0.001 * (seed % 5) as f64);
    (case, Options { meters: Meters::Erratic, ..options })
}

fn shipped((case, options): (Case, Options)) -> (Case, Options) {
    let options = as_shipped(&case, options);
    (case, options)
}

fn with_slow_devices((case, mut options): (Case, Options)) -> (Case, Options) {
    options.devices.request_time = Duration::from_millis(200);
    (case, options)
}

fn line(name: &str, scenario: Scenario, first_seed: u64) -> String {
    let runs: Vec<_> = (first_seed..first_seed + SEEDS_PER_LINE)
        .into_par_iter()
        .map(|seed| {
            let (case, options) = scenario(seed);
            run(&case, &options, Record::default()).expect("the scenario is valid")
        })
        .collect();
    let (mut outputs, mut rows) = (Digests::default(), crc32fast::Hasher::new());
    for (record, summary) in runs {
        outputs.append(&summary.digests);
        rows.update(format!("{record:?}").as_bytes());
    }
    let mut line = format!("{name:22}{first_seed:5}");
    for value in outputs.values().into_iter().chain([rows.finalize()]) {
        write!(line, "  {value:08x}").expect("a string takes any text");
    }
    line + "\n"
}

fn table() -> String {
    let each =
        SCENARIOS.iter().flat_map(|&(name, lines, scenario)| (0..lines).map(move |_| (name, scenario)));
    let lines = Vec::from_iter(each).into_par_iter().enumerate();
    let lines = lines.map(|(nth, (name, scenario))| line(name, scenario, nth as u64 * SEEDS_PER_LINE));
    "scenario          from seed      wire      disk   devices    record\n".to_owned()
        + &lines.collect::<String>()
}

fn main() {
    print!("{}", table());
}

#[test]
fn the_hosts_behave_as_pinned() {
    let (table, pinned) = (table(), include_str!("digests.txt"));
    let changed = Vec::from_iter(table.lines().filter(|line| !pinned.contains(line)));
    assert!(table == pinned, "if that is meant, pin them as {} says:\n{}", file!(), changed.join("\n"));
}
