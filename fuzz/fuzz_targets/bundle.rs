//! A bundle with one file edited. Whatever is accepted must boot, and take a forecast.

#![no_main]

use feederwide_controller::{Config, Controller, ForecastKind, ForecastRecord};
use feederwide_fuzz::{Folder, KEY, TextEdit, config, forecast, scratch};
use feederwide_model::{BusId, Instant};
use feederwide_node::{Bundle, Keys, Part};
use std::sync::LazyLock;

const CONFIG: &str = "version = 3
name = 'a'
solver = 'curvature'
data_dir = 'data'
links = { listen = '0.0.0.0:7400', rate_bit_s = 2000000 }
[devices]
driver = 'sunspec'
revert_s = 60
units = [{ device = 1, address = '127.0.0.1:502', unit = 1 }, { device = 5, address = '127.0.0.1:502', unit = 5 }]
";

/// Bus 1 is balanced, and bus 5 is not. One host has all their neighbours.
const PLAN: &str = r#"{"host": 0, "shards": {"0": [1, 5]}, "candidates": {"0": [1], "2": [1], "4": [1], "6": [1]}, "addresses": {},
    "groups": [{"home": 0, "standbys": [], "witnesses": [1]}, {"home": 1, "standbys": [], "witnesses": [0]}]}"#;

static BUNDLE: LazyLock<Folder> = LazyLock::new(|| {
    let sites = vec![config(1).site, config(5).site];
    let links = sites.iter().map(|site| (site.bus, site.neighbours.iter().map(|&bus| (bus, KEY.into())).collect())).collect();
    let part = Part { sites, peers: [0, 2, 4, 6].map(|bus| (BusId(bus), "127.0.0.1:1".into())).into(), failover: serde_json::from_str(PLAN).unwrap(), ..Part::default() };
    let config = toml::from_str(CONFIG).unwrap();
    let hosts = part.failover.iter().map(|plan| (plan.host, plan.peers().into_iter().map(|peer| (peer, KEY.into())).collect())).collect();
    Bundle { dir: scratch().into(), config, part, keys: Keys { links, hosts }, token: "t".repeat(16) }.write().unwrap();
    Bundle::read(scratch()).unwrap();
    Folder::of(&["node.toml", "sites.json", "keys.json", "host-keys.json", "token"])
});

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<TextEdit>)| {
    BUNDLE.tampered(input.0, &input.1, |dir| {
        let Ok(Bundle { config, part, keys, .. }) = Bundle::read(dir) else { return };
        for site in part.sites {
            let keys = site.neighbours.iter().map(|neighbour| keys.links[&site.bus][neighbour]).collect();
            let record = ForecastRecord::new(&site, ForecastKind::Real, Default::default(), Vec::new(), forecast(if site.wiring.is_some() { 5 } else { 1 }, 1));
            let config =
                Config { site, method: config.solver, policy: config.policy, keys, link_rate_bit_s: config.links.rate_bit_s, speaks: Default::default(), epoch: Default::default(), host: Default::default(), same_shard: Vec::new(), revision: 0, inner_links: Default::default(), is_advisory: true };
            let now = Instant::default();
            let mut controller = Controller::boot(config, Vec::new(), [1; 16], now);
            let _ = controller.on_forecast(now, record);
            controller.poll(now, &mut Vec::new());
        }
    });
});
