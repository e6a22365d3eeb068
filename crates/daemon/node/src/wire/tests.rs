use super::*;
use crate::{FailoverPlan, Part};
use feederwide_model::{BusId, Site};
use std::net::UdpSocket;
use std::time::Duration;

const START: Instant = Instant::from_micros(1_000_000);
const TRAIN: Train = Train { payload_bytes: 1, copies: 20, gap: Duration::from_micros(500) };
const TO_OWN: Address = Address { from: BusId(2), to: BusId(1) };
const TO_PEER: Address = Address { from: BusId(2), to: BusId(3) };

/// The wire of buses 1 and 2 in the chain 1, 2, 3, and the socket of bus 3.
fn wire(scheduler: Option<Box<dyn Scheduler>>) -> (Wire, UdpSocket) {
    let peer = UdpSocket::bind("127.0.0.1:0").unwrap();
    let site = |bus, neighbours: &[u64]| Site {
        neighbours: neighbours.iter().copied().map(BusId).collect(),
        ..Site::new(BusId(bus))
    };
    let peers = [(BusId(3), peer.local_addr().unwrap().to_string())].into();
    let (shards, candidates) =
        ([(HostId(0), vec![BusId(1), BusId(2)])].into(), [(BusId(3), vec![HostId(1)])].into());
    let failover = Some(FailoverPlan { shards, candidates, ..FailoverPlan::default() });
    let part = Part { sites: vec![site(1, &[2]), site(2, &[1, 3])], peers, failover, ..Part::default() };
    (Wire::bind(&Bundle::for_test(part), scheduler).unwrap(), peer)
}

fn delivered_by(wire: &mut Wire, after: Duration) -> Vec<u8> {
    let mut bytes = Vec::new();
    wire.dispatch(START + after, |datagram| {
        bytes.extend(datagram);
        Ok(None)
    });
    bytes
}

#[tokio::test]
async fn copies_leave_one_gap_apart() {
    let (mut wire, peer) = wire(None);
    wire.transmit(START, TO_PEER, None, [7].into(), TRAIN);
    delivered_by(&mut wire, TRAIN.gap * 2);
    assert_eq!((wire.counters.sent, wire.next_due()), (3, Some(START + TRAIN.gap * 3)));
    assert_eq!(peer.recv(&mut [0; 9]).unwrap(), 1);
}

#[tokio::test]
async fn a_scheduler_decides_for_links_inside_the_process_too() {
    struct Late;
    impl Scheduler for Late {
        fn schedule(&mut self, now: Instant, outgoing: Outgoing, send: &mut dyn FnMut(Instant, u16)) {
            let Outgoing { address, is_internal, train, .. } = outgoing;
            let address = address.unwrap();
            assert_eq!((address.from, address.to), (BusId(2), BusId(if is_internal { 1 } else { 3 })));
            send(now + Duration::from_secs(1), train.copies);
        }
    }
    let (mut wire, _peer) = wire(Some(Box::new(Late)));
    wire.transmit(START, TO_OWN, None, [7].into(), TRAIN);
    wire.transmit(START, TO_PEER, None, [8].into(), TRAIN);
    assert_eq!(wire.next_due(), Some(START + Duration::from_secs(1)));
    assert_eq!(delivered_by(&mut wire, Duration::from_secs(1)), [7]);
    assert_eq!(wire.counters.sent, 20, "every copy to another process is really sent");
}

#[tokio::test]
async fn a_reload_keeps_the_address_of_a_name_that_no_longer_resolves() {
    let ((former, socket), name) = (wire(None), "ash.invalid:7400".to_owned());
    former.routes.hosts[&HostId(1)].borrow_mut().listed.host_and_port.clone_from(&name);
    let candidates = [(BusId(3), vec![HostId(1)])].into();
    let failover = Some(FailoverPlan { candidates, ..FailoverPlan::default() });
    let bundle = Bundle::for_test(Part { peers: [(BusId(3), name)].into(), failover, ..Part::default() });
    let once = Routes::new(&bundle, Some(&former.routes)).unwrap();
    let twice = Routes::new(&bundle, Some(&once)).unwrap();
    assert_eq!(twice.hosts[&HostId(1)].borrow().address(), socket.local_addr().ok());
}

#[test]
fn a_datagram_that_a_standby_has_forwarded_does_not_move_its_writer() {
    let [holder, standby, behind_nat] = [1, 2, 3].map(|last| SocketAddr::from(([127, 0, 0, last], 7400)));
    let addresses = [(HostId(1), holder.to_string()), (HostId(2), standby.to_string())].into();
    let failover = Some(FailoverPlan { addresses, ..FailoverPlan::default() });
    let routes = Routes::new(&Bundle::for_test(Part { failover, ..Part::default() }), None).unwrap();
    let after = |host, source| {
        routes.learn(Origin { host: HostId(host), is_fresh: true }, source, START);
        routes.hosts[&HostId(host)].borrow().address().unwrap()
    };
    assert_eq!([after(1, standby), after(2, behind_nat), after(1, behind_nat)], [holder, behind_nat, holder]);
}
