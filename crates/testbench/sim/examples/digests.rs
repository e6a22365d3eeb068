//! Prints digests of what the hosts do in some hundred runs with random faults.
//!
//! A change that prints the same before and after has changed no behaviour in those runs. To pin a change that has:
//!
//! ```text
//! cargo run -q --example digests > crates/testbench/sim/examples/digests.txt
//! ```

use feederwide_channel::{LinkLayout, Profile};
use feederwide_faults::{AreaOutage, Script};
use feederwide_grid::Case;
use feederwide_grid::generate::{Recipe, generate, generate_region, region_depth};
use feederwide_record::Record;
use feederwide_sim::{
    Digests, Faults, Meters, Options, as_shipped, run, small_failover_scenario, small_scenario, strained,
};
use rayon::prelude::*;
use std::fmt::Write;
use std::time::Duration;

type Scenario = fn(u64) -> (Case, Options);

const SEEDS_PER_LINE: u64 = 10;

/// Each with its number of lines.
const SCENARIOS: [(&str, u64, Scenario); 14] = [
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
    ("blocks", 2, |seed| in_blocks(small_scenario(seed))),
    ("blocks-standbys", 1, |seed| in_blocks(small_failover_scenario(seed))),
    ("unbalanced", 1, |seed| unbalanced(shipped(small_scenario(seed)))),
    ("unbalanced-blocks", 1, |seed| unbalanced(in_blocks(small_failover_scenario(seed)))),
    ("upgrades", 1, |seed| {
        let (case, options) = shipped(small_scenario(seed));
        (case, Options { upgrades: true, ..options })
    }),
];

/// These have a line for each seed, and so many.
const LARGER_SCENARIOS: [(&str, u64, Scenario); 4] = [
    ("region", 3, |seed| region(seed, 300, LinkLayout::Real)),
    ("region-slow", 1, |seed| region(seed, 200, LinkLayout::Slow)),
    ("deep", 2, deep),
    ("deep-unbalanced", 1, |seed| unbalanced(deep(seed))),
];

fn in_blocks(scenario: (Case, Options)) -> (Case, Options) {
    let (case, options) = shipped(scenario);
    (case, Options { layout: LinkLayout::Real, ..options })
}

fn unbalanced((case, options): (Case, Options)) -> (Case, Options) {
    (case.unbalanced(options.seed), options)
}

/// One tree with standbys and the ordinary outages, in which some sites or devices go dark together.
fn region(seed: u64, buses: usize, layout: LinkLayout) -> (Case, Options) {
    let (depth, start_hour) = (region_depth(buses, 1), [11.5, 18.25][(seed / SEEDS_PER_LINE % 2) as usize]);
    let recipe = Recipe { buses, depth, start_hour, sessions: 3, seed, ..Recipe::default() };
    let case = generate_region(&recipe, 1).expect("the recipe is valid");
    let (links, period) = (Profile::Bursty, Duration::from_secs(90));
    let options =
        Options { links, layout, period, seed, machines: Some(10), failover: true, ..Options::default() };
    let area = if seed.is_multiple_of(3) { AreaOutage::Devices } else { AreaOutage::Sites };
    let script = options.with_layout(&case, |layout| {
        Script::outages(layout, seed).with_area_outage(area, layout, 0..buses, seed)
    });
    (case, Options { faults: Faults::Scripted(script.expect("the machines fit")), ..options })
}

/// News takes so long to cross it that it prepares its starts, and has none of the staged tactics.
fn deep(seed: u64) -> (Case, Options) {
    let recipe = Recipe { buses: 240, depth: 210, sessions: 2, start_hour: 11.0, seed, ..Recipe::default() };
    let case = generate(&recipe).expect("the recipe is valid");
    (case, Options { seed, period: Duration::from_secs(120), ..Options::default() })
}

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

fn line(name: &str, scenario: Scenario, first_seed: u64, seeds: u64) -> String {
    let runs: Vec<_> = (first_seed..first_seed + seeds)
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
    let small = SCENARIOS.map(|scenario| (scenario, SEEDS_PER_LINE));
    let all = small.into_iter().chain(LARGER_SCENARIOS.map(|scenario| (scenario, 1)));
    let each =
        all.flat_map(|((name, lines, scenario), seeds)| (0..lines).map(move |_| (name, scenario, seeds)));
    let lines = Vec::from_iter(each).into_par_iter().enumerate();
    let lines =
        lines.map(|(nth, (name, scenario, seeds))| line(name, scenario, nth as u64 * SEEDS_PER_LINE, seeds));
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
