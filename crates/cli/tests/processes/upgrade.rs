//! A fleet that goes over from the last wire version to this one host by host, and back.

use crate::host::{Host, buses};
use crate::inverters::Chain;
use crate::support::wait_until;
use feederwide_controller::{WIRE_VERSION, WireVersions};

const LAST_RELEASE: &str = "last_release = true\n";
const LAST_VERSION: u8 = WireVersions::LAST_RELEASE.newest;

/// Each host restarts once it has the forecast of a session, and every session must still reach the devices.
fn upgrade_and_roll_back(options: &str) {
    let chain = Chain::provision(options);
    let (hosts, has_standbys) = (&chain.hosts, options.contains("--failover"));
    for (bus, host) in hosts.iter().enumerate() {
        let devices = if has_standbys { 0..2 } else { bus.saturating_sub(1)..bus };
        host.drive(&chain.inverters.units("127.0.0.1", devices));
        host.edit("node.toml", |text| LAST_RELEASE.to_owned() + &text);
    }
    crate::host::start_all(hosts);
    chain.run_session(1, &[0, 1, 2]);
    let mut number = 1;
    for (is_upgrade, version) in [(true, WIRE_VERSION), (false, LAST_VERSION)] {
        for (place, host) in hosts.iter().enumerate() {
            number += 1;
            let session = 2 - number % 2;
            let give = |host: &Host| {
                let post = || host.post("", "application/json", &host.renumbered_forecast(session, number));
                wait_until("it takes the forecast", || post().0 == 200);
            };
            give(host);
            host.edit("node.toml", |text| {
                if is_upgrade { text.replace(LAST_RELEASE, "") } else { LAST_RELEASE.to_owned() + &text }
            });
            host.restart();
            hosts.iter().filter(|other| other.address != host.address).for_each(give);
            chain.watch_until("both follow", || chain.sessions() == [Some(session); 2]);
            // One host of the earlier release holds the whole tree back.
            let in_tree = if is_upgrade && place + 1 < hosts.len() { LAST_VERSION } else { version };
            wait_until("all have applied it, and agree on the version", || {
                let all = buses(hosts);
                all.len() == 3
                    && all
                        .iter()
                        .all(|bus| bus["applied"]["session"] == number && bus["wire_version"] == in_tree)
            });
            wait_until("its shard is back", || host.buses().len() == 1);
        }
    }
    assert!(chain.inverters.look().iter().all(|seen| seen.reverts == 0), "a setpoint ran out");
    let malformed = |bus: &serde_json::Value| {
        bus["links"].as_array().unwrap().iter().any(|link| link["counters"]["malformed"] != 0)
    };
    assert!(!buses(hosts).iter().any(malformed));
}

#[test]
fn no_session_is_lost_without_standbys() {
    upgrade_and_roll_back("--links lan");
}

#[test]
fn no_session_is_lost_with_standbys() {
    upgrade_and_roll_back("--links lan --failover");
}
