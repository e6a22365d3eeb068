//! Simulated devices, outside the node that drives them. They note in a logbook what they were really told.
//!
//! The physics is worked out from those notes afterwards, so that it never competes with the nodes for a core.

use crate::connection::Connection;
use crate::feed::instant;
use crate::outages::{Loss, Outage};
use anyhow::{Context, Result};
use feederwide_csip::LONGEST_CONNECTION_POLL;
use feederwide_host::Now;
use feederwide_model::{BusId, DeviceId, HostId, Instant, Terminals, UnixTime};
use feederwide_node::{listen, unix_micros};
use feederwide_plant::Registers;
use feederwide_supervisor::{Answer, Request};
use feederwide_testnode::logbook::{Happening, Logbook};
use feederwide_testnode::plant::Call;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::collections::{HashMap, HashSet};
use std::net::SocketAddr;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, UNIX_EPOCH};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

/// How often the devices look at their revert timers.
const TICK: Duration = Duration::from_millis(100);

/// A handle on running devices.
#[derive(Clone)]
pub(crate) struct Gateway(Arc<Mutex<State>>);

struct State {
    logbook: Logbook,
    began: std::time::Instant,
    units: HashMap<DeviceId, (BusId, Registers)>,
    connections: HashMap<DeviceId, (BusId, Connection)>,
    /// How often their clients poll.
    poll: Duration,
    isolated: Isolated,
}

/// The sites that are cut off, each with its buses.
#[derive(Default)]
struct Isolated(HashMap<HostId, HashSet<BusId>>);

impl Isolated {
    fn keeps_apart(&self, host: HostId, bus: BusId) -> bool {
        self.0.iter().any(|(&site, buses)| (site == host) != buses.contains(&bus))
    }
}

/// Starts devices that listen at `address` and keep the logbook `name` in `dir`. Also returns the address bound.
pub(crate) fn start(address: SocketAddr, dir: &Path, name: &str) -> Result<(Gateway, SocketAddr)> {
    let listener = listen(address).with_context(|| format!("binding the plant to {address}"))?;
    let logbook = Logbook::open(dir, name, Vec::new()).context("opening the plant's logbook")?;
    let state = State {
        logbook,
        began: std::time::Instant::now(),
        units: HashMap::new(),
        connections: HashMap::new(),
        poll: LONGEST_CONNECTION_POLL,
        isolated: Isolated::default(),
    };
    let gateway = Gateway(Arc::new(Mutex::new(state)));
    let address = listener.local_addr()?;
    tokio::spawn(serve(listener, gateway.clone()));
    tokio::spawn(run_timers(gateway.clone()));
    Ok((gateway, address))
}

/// Simulates the devices of any node that connects to `address`, for ever, with their logbook in `dir`.
///
/// The times of the `outages` count from `start_unix_s`.
pub fn serve_plant(address: SocketAddr, dir: &Path, outages: Vec<Outage>, start_unix_s: f64) -> Result<()> {
    allow_many_connections()?;
    tokio::runtime::Builder::new_multi_thread().enable_all().build()?.block_on(async {
        // A run may have many plants, whose logbooks are told apart by their names.
        let (gateway, _) = start(address, dir, &format!("plant-{:016x}", rand::random::<u64>()))?;
        for outage in outages {
            tokio::spawn(suffer(gateway.clone(), outage, start_unix_s));
        }
        std::future::pending().await
    })
}

/// Each of thousands of nodes may connect.
pub(crate) fn allow_many_connections() -> std::io::Result<()> {
    let limit = getrlimit(Resource::Nofile).maximum;
    Ok(setrlimit(Resource::Nofile, Rlimit { current: limit, maximum: limit })?)
}

async fn serve(listener: TcpListener, gateway: Gateway) {
    loop {
        match listener.accept().await {
            Ok((stream, socket)) => {
                let gateway = gateway.clone();
                tokio::spawn(async move {
                    let _ = obey(stream, socket, &gateway).await;
                    gateway.state().connections.values_mut().for_each(|(_, own)| own.hang_up(socket));
                });
            }
            Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
        }
    }
}

/// Ends when the node hangs up or dies. A line that its death cut short is no order.
async fn obey(stream: TcpStream, socket: SocketAddr, gateway: &Gateway) -> Result<()> {
    let mut lines = BufReader::with_capacity(1024, stream).lines();
    while let Some(line) = lines.next_line().await? {
        let calls: Vec<Call> = serde_json::from_str(&line)?;
        let answers = serde_json::to_string(&gateway.state().serve(socket, &calls))? + "\n";
        lines.get_mut().write_all(answers.as_bytes()).await?;
    }
    Ok(())
}

async fn suffer(gateway: Gateway, outage: Outage, start_unix_s: f64) -> Option<()> {
    for (time_s, begins) in [(Some(outage.from_s), true), (outage.until_s, false)] {
        let since_1970 = Duration::try_from_secs_f64(start_unix_s + time_s?).ok()?;
        tokio::time::sleep_until(instant(UNIX_EPOCH + since_1970)).await;
        match &outage.loss {
            &Loss::Device { bus, device } => gateway.cut_off(bus, device, begins),
            Loss::Modem { host, buses } => {
                gateway.isolate(*host, begins.then(|| buses.iter().copied().collect()))
            }
            Loss::Process { .. } | Loss::DiskSpace { .. } => {}
        }
    }
    Some(())
}

async fn run_timers(gateway: Gateway) {
    loop {
        tokio::time::sleep(TICK).await;
        let mut state = gateway.state();
        let now = state.now();
        let expired =
            state.units.iter().filter(|(_, (_, unit))| unit.expiry().is_some_and(|expiry| expiry <= now));
        let devices: Vec<_> = expired.map(|(&device, _)| device).collect();
        state.let_clients_poll();
        state.note_changes(devices, now);
    }
}

impl Gateway {
    /// Before any node starts: the clients of connections are to poll this often.
    pub fn set_poll(&self, poll: Duration) {
        self.state().poll = poll;
    }

    /// A fault that keeps a device out of reach begins or ends.
    pub fn cut_off(&self, bus: BusId, device: DeviceId, begins: bool) {
        self.state().unit(bus, device).cut_off(begins);
    }

    /// A device measures this from now on.
    pub fn show(&self, bus: BusId, device: DeviceId, terminals: Option<Terminals>) {
        self.state().unit(bus, device).terminals = terminals;
    }

    /// From now on this `host` reaches only the devices of these `buses`, and no other does. Without any, that ends.
    pub fn isolate(&self, host: HostId, buses: Option<HashSet<BusId>>) {
        let isolated = &mut self.state().isolated.0;
        isolated.remove(&host);
        isolated.extend(buses.map(|buses| (host, buses)));
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    fn now(&self) -> Instant {
        Instant::default() + self.began.elapsed()
    }

    fn unit(&mut self, bus: BusId, device: DeviceId) -> &mut Registers {
        let (at, registers) = self.units.entry(device).or_insert((bus, Registers::default()));
        *at = bus;
        registers
    }

    fn clocks(&self) -> Now {
        Now { instant: self.now(), wall: UnixTime::from_secs_f64(unix_micros() as f64 / 1e6) }
    }

    fn let_clients_poll(&mut self) {
        let now = self.clocks();
        for (&device, (bus, connection)) in &mut self.connections {
            let unit = self.units.get_mut(&device);
            let is_online = unit.is_none_or(|(_, unit)| unit.serve(now.instant, Request::Read).is_some());
            let news = connection.advance(|host| is_online && !self.isolated.keeps_apart(host, *bus), now);
            if let Some((session, limits)) = news {
                self.logbook.note(Happening::Limited(*bus, device, session, limits));
            }
        }
    }

    fn serve(&mut self, socket: SocketAddr, calls: &[Call]) -> Vec<Option<Answer>> {
        let (now, clocks) = (self.now(), self.clocks());
        let serve = |call: &Call| {
            if let Some(device) = call.connection {
                let new = || (call.bus, Connection::new(device, self.poll, now));
                let (_, connection) = self.connections.entry(call.device).or_insert_with(new);
                // The deadline is by the node's own clock.
                let request = match call.request {
                    Request::Limit { session, limits, .. } => {
                        Request::Limit { session, limits, until: Instant::NEVER }
                    }
                    other => other,
                };
                return Some(connection.visit(socket, call.from, request, clocks));
            }
            if self.isolated.keeps_apart(call.from, call.bus) {
                return None;
            }
            let unit = self.unit(call.bus, call.device);
            (unit.start, unit.cap_mw) = (call.start, call.cap_mw);
            unit.serve(now, call.request)
        };
        let answers = calls.iter().map(serve).collect();
        self.note_changes(calls.iter().map(|call| call.device), now);
        answers
    }

    fn note_changes(&mut self, devices: impl IntoIterator<Item = DeviceId>, now: Instant) {
        for device in devices {
            // One whose site was cut off from the start has never been reached.
            let Some((bus, unit)) = self.units.get_mut(&device) else { continue };
            for (session, to) in unit.take_steps() {
                self.logbook.note(Happening::Moved(*bus, device, session, to));
            }
            for mode in unit.take_changes(now) {
                self.logbook.note(Happening::Steered(*bus, device, mode));
            }
        }
        self.logbook.flush();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_site_can_be_cut_off_before_its_devices_have_been_reached() {
        let folder = tempfile::tempdir().unwrap();
        let (gateway, socket) = start(([127, 0, 0, 1], 0).into(), folder.path(), "plant").unwrap();
        let (bus, device) = (BusId(1), DeviceId(1));
        let call = |host| Call {
            from: HostId(host),
            bus,
            device,
            start: 0,
            cap_mw: None,
            connection: None,
            request: Request::Read,
        };
        gateway.isolate(HostId(0), Some([bus].into()));
        assert!(gateway.state().serve(socket, &[call(1)])[0].is_none());
        assert!(gateway.state().serve(socket, &[call(0)])[0].is_some());
    }
}
