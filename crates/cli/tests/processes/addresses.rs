//! Hosts that are not where they are listed, and links that are slow. `tests/test_mobile.py` has the same with real NAT.

use crate::host::{run_session, start_all};
use crate::publish::publish;
use crate::support::{Bench, on_each_datagram, wait_until};
use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, mpsc};
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};

type Datagrams = Arc<Mutex<BTreeSet<Vec<u8>>>>;

#[test]
fn a_host_is_answered_where_it_sends_from_and_no_replay_or_forgery_moves_it() {
    let bench = Bench::new(2);
    let mut hosts = bench.provision(2, "--links lan");
    hosts[1] = hosts[1].copy(102);
    let [open, hidden] = [0, 1].map(|host| hosts[host].address.parse::<SocketAddr>().unwrap());
    let [gate, stranger] = [201, 202].map(|last| UdpSocket::bind(hosts[0].address_ending_in(last)).unwrap());
    hosts[1].edit("sites.json", |text| text.replace(&hosts[0].address, &hosts[0].address_ending_in(201)));
    let [sent, answered, diverted] = [(); 3].map(|()| Datagrams::default());
    let (out, back, astray) = (Arc::clone(&sent), Arc::clone(&answered), Arc::clone(&diverted));
    on_each_datagram(gate.try_clone().unwrap(), move |datagram, source| {
        let (to, seen) = if source == open { (hidden, &back) } else { (open, &out) };
        let _ = gate.send_to(datagram, to);
        seen.lock().unwrap().insert(datagram.into());
    });
    on_each_datagram(stranger.try_clone().unwrap(), move |datagram, _| {
        astray.lock().unwrap().insert(datagram.into());
    });
    start_all(&hosts);
    run_session(&hosts, 1);

    let recorded = sent.lock().unwrap().clone();
    hosts.iter().for_each(|host| host.give(2));
    wait_until("the session is applied, and the stranger answered", || {
        for datagram in &recorded {
            let mut forged = datagram.clone();
            *forged.last_mut().unwrap() ^= 1;
            [datagram, &forged].iter().for_each(|bytes| _ = stranger.send_to(bytes, open));
        }
        hosts[1].buses()[0]["applied"]["session"] == 2 && diverted.lock().unwrap().len() > 10
    });
    let diverted = diverted.lock().unwrap().clone();
    wait_until("all that has come to the host too", || diverted.is_subset(&answered.lock().unwrap()));
}

/// Carries one direction of a connection with a delay of 1.5 s, at 32 kbit/s.
fn carry(mut from: TcpStream, mut to: TcpStream, carried: Arc<AtomicUsize>) {
    let (queue, queued) = mpsc::channel();
    spawn(move || {
        let mut buffer = [0; 1000];
        while let Ok(length @ 1..) = from.read(&mut buffer) {
            carried.fetch_add(length, Relaxed);
            sleep(Duration::from_secs_f64(length as f64 / 4000.0));
            let _ = queue.send((Instant::now() + Duration::from_millis(1500), buffer[..length].to_vec()));
        }
    });
    spawn(move || {
        for (due, bytes) in queued {
            sleep(due.saturating_duration_since(Instant::now()));
            let _ = to.write_all(&bytes);
        }
        to.shutdown(Shutdown::Write)
    });
}

#[test]
fn a_long_forecast_crosses_a_slow_link_packed_and_only_once() {
    let bench = Bench::generated("--buses 900 --depth 20 --sessions 1");
    let listed = bench.one_host();
    let (host, identity) =
        (listed.copy(102), rcgen::generate_simple_self_signed([listed.ip().into()]).unwrap());
    host.write("cert.pem", &identity.cert.pem());
    host.write("key.pem", &identity.signing_key.serialize_pem());
    host.edit("node.toml", |text| text + "\n[http.tls]\ncertificate = 'cert.pem'\nkey = 'key.pem'\n");
    host.start();
    wait_until("it listens", || TcpStream::connect(&host.address).is_ok());
    let (line, carried) = (TcpListener::bind(&listed.address).unwrap(), Arc::<AtomicUsize>::default());
    let (address, count) = (host.address.clone(), Arc::clone(&carried));
    spawn(move || {
        for near in line.incoming().flatten() {
            let far = TcpStream::connect(&address).unwrap();
            carry(near.try_clone().unwrap(), far.try_clone().unwrap(), Arc::clone(&count));
            carry(far, near, Arc::default());
        }
    });
    bench.succeed(&format!("{} --trust {}/cert.pem", publish(&bench, 1), host.bundle));
    let (carried, plain) = (carried.load(Relaxed), host.forecast(1).len());
    assert!(carried < plain / 2, "{carried} bytes for a forecast of {plain}");
}
