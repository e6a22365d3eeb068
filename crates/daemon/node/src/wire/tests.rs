use super::*;
use crate::{DevicesConfig, EmulationConfig, HttpConfig, Keyring, LinksConfig, NodeConfig, Part};
use feederwide_channel::Profile;
use feederwide_model::{BusId, Site};
use std::time::Duration;

const START: Instant = Instant::from_micros(1_000_000);
const TRAIN: Train = Train { payload_bytes: 1, copies: 20, gap: Duration::from_micros(500) };
const TO_OWN: End = End { controller: 1, port: 0 };
const TO_PEER: End = End { controller: 1, port: 1 };

/// The wire of buses 1 and 2 in the chain 1, 2, 3, and the socket of bus 3.
fn wire(profile: Option<Profile>) -> (Wire, UdpSocket) {
    let peer = UdpSocket::bind("127.0.0.1:0").unwrap();
    let site = |bus, neighbours: &[u64]| Site {
        bus: BusId(bus),
        line: None,
        neighbours: neighbours.iter().copied().map(BusId).collect(),
        v_min_pu: 1.0,
        v_max_pu: 1.0,
        devices: Vec::new(),
    };
    let config = NodeConfig {
        version: crate::BUNDLE_VERSION,
        name: "test".into(),
        solver: Default::default(),
        data_dir: "data".into(),
        record_dir: None,
        links: LinksConfig { listen: "127.0.0.1:0".parse().unwrap(), rate_bit_s: None },
        http: HttpConfig::default(),
        devices: DevicesConfig::Advisory {},
        emulation: profile.map(|profile| EmulationConfig { profile, seed: 1 }),
    };
    let peers = [(BusId(3), peer.local_addr().unwrap().to_string())].into();
    let part = Part { sites: vec![site(1, &[2]), site(2, &[1, 3])], peers };
    let bundle = Bundle { dir: ".".into(), config, part, keys: Keyring::default(), token: String::new() };
    (Wire::bind(&bundle).unwrap(), peer)
}

fn delivered_by(wire: &mut Wire, after: Duration) -> Vec<End> {
    let mut ends = Vec::new();
    wire.dispatch(START + after, |end, _| ends.push(end));
    ends
}

#[tokio::test]
async fn copies_leave_one_gap_apart() {
    let (mut wire, peer) = wire(None);
    wire.transmit(START, TO_PEER, [7].into(), TRAIN);
    delivered_by(&mut wire, TRAIN.gap * 2);
    assert_eq!((wire.counters().sent, wire.next_due()), (3, Some(START + TRAIN.gap * 3)));
    assert_eq!(peer.recv(&mut [0; 9]).unwrap(), 1);
}

#[tokio::test]
async fn the_profile_delays_links_inside_the_process_too() {
    let (mut wire, _peer) = wire(Some(Profile::Field));
    wire.transmit(START, TO_OWN, [7].into(), TRAIN);
    wire.transmit(START, TO_PEER, [7].into(), TRAIN);
    assert!(wire.next_due().unwrap() >= START + Profile::Field.floor());
    assert_eq!(delivered_by(&mut wire, Duration::from_secs(3)), [End { controller: 0, port: 0 }]);
    assert!(wire.counters().sent > 15, "every surviving copy to another process is really sent");
}

#[tokio::test]
async fn a_cut_direction_carries_nothing_until_it_is_mended() {
    let (mut wire, _peer) = wire(Some(Profile::Lan));
    for (losses, expected) in [(vec![LinkLoss { from: BusId(2), to: BusId(1), share: 1.0 }], 1), (vec![], 2)]
    {
        wire.set_losses(&losses);
        wire.transmit(START, TO_OWN, [7].into(), TRAIN);
        wire.transmit(START, End { controller: 0, port: 0 }, [7].into(), TRAIN);
        assert_eq!(delivered_by(&mut wire, Duration::from_secs(1)).len(), expected);
    }
}
