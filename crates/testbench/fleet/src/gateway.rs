//! Simulated devices, outside the node that drives them. They note in a logbook what they were really told.
//!
//! They stand behind a gateway, which keeps their setpoints up for as long as it reaches them, also while their node is down.
//!
//! The physics is worked out from those notes afterwards, so that it never competes with the nodes for a core.

use anyhow::{Context, Result};
use feederwide_controller::Order;
use feederwide_model::{BusId, DeviceId, Epoch};
use feederwide_node::devices::Command;
use feederwide_plant::Mode;
use feederwide_testnode::logbook::{Happening, Logbook};
use feederwide_testnode::plant::{self, Reach, Request};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::collections::HashMap;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

/// Thousands of nodes may connect within a second.
const BACKLOG: u32 = 4096;

/// A handle on running devices.
#[derive(Clone)]
pub(crate) struct Gateway(Arc<Mutex<State>>);

struct State {
    logbook: Logbook,
    /// The highest epoch that has given each bus's devices an order.
    epochs: HashMap<BusId, Epoch>,
    units: HashMap<DeviceId, Unit>,
}

#[derive(Default)]
struct Unit {
    /// Its newest order, as an order to it alone.
    order: Option<Command>,
    holds_setpoint: bool,
    /// The faults that keep it out of reach. They may overlap.
    faults: u32,
    /// How often it has gone out of reach, which tells one revert timer from the next.
    outages: u64,
}

/// Starts devices that listen at `address` and keep the logbook `name` in `dir`. Also returns the address bound.
pub(crate) fn start(address: SocketAddr, dir: &Path, name: &str) -> Result<(Gateway, SocketAddr)> {
    let listener = listen(address).with_context(|| format!("binding the plant to {address}"))?;
    let gateway = Gateway::new(Logbook::open(dir, name, Vec::new()).context("opening the plant's logbook")?);
    let address = listener.local_addr()?;
    tokio::spawn(serve(listener, gateway.clone()));
    Ok((gateway, address))
}

/// Simulates the devices of any node that connects to `address`, for ever, with their logbook in `dir`.
pub fn serve_plant(address: SocketAddr, dir: &Path) -> Result<()> {
    allow_many_connections()?;
    tokio::runtime::Builder::new_multi_thread().enable_all().build()?.block_on(async {
        start(address, dir, "plant")?;
        std::future::pending().await
    })
}

/// Each of thousands of nodes may connect.
pub(crate) fn allow_many_connections() -> std::io::Result<()> {
    let limit = getrlimit(Resource::Nofile).maximum;
    Ok(setrlimit(Resource::Nofile, Rlimit { current: limit, maximum: limit })?)
}

fn listen(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

async fn serve(listener: TcpListener, gateway: Gateway) {
    loop {
        match listener.accept().await {
            Ok((stream, _)) => drop(tokio::spawn(obey(stream, gateway.clone()))),
            Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
        }
    }
}

/// Ends when the node hangs up or dies. A line that its death cut short is no order.
async fn obey(stream: TcpStream, gateway: Gateway) -> Result<()> {
    let mut lines = BufReader::with_capacity(1024, stream).lines();
    while let Some(line) = lines.next_line().await? {
        let answer = match serde_json::from_str(&line)? {
            Request::Orders(commands) => vec![gateway.state().take(commands)],
            Request::Look { look } => {
                [serde_json::to_vec(&gateway.state().look(&look))?, vec![b'\n']].concat()
            }
        };
        lines.get_mut().write_all(&answer).await?;
    }
    Ok(())
}

impl Gateway {
    fn new(logbook: Logbook) -> Self {
        Self(Arc::new(Mutex::new(State { logbook, epochs: HashMap::new(), units: HashMap::new() })))
    }

    /// Puts a device out of reach. It keeps its setpoint for `revert`, and then falls back.
    pub fn cut_off(&self, device: DeviceId, revert: Duration) {
        let mut state = self.state();
        let unit = state.units.entry(device).or_default();
        unit.outages += u64::from(unit.faults == 0);
        unit.faults += 1;
        let (gateway, outage) = (self.clone(), unit.outages);
        tokio::spawn(async move {
            tokio::time::sleep(revert).await;
            gateway.state().run_out_timer(device, outage);
        });
    }

    /// Ends one [`cut_off`](Self::cut_off). When the last has ended, the device gets its newest order.
    pub fn reconnect(&self, device: DeviceId) {
        let mut state = self.state();
        let unit = state.units.entry(device).or_default();
        unit.faults -= 1;
        if let Some(order) = unit.order.clone().filter(|_| unit.faults == 0) {
            state.pass_on(order);
            state.logbook.flush();
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    /// Takes all the orders, or none if any is from a former incarnation. Returns the answer.
    fn take(&mut self, commands: Vec<Command>) -> u8 {
        if commands.iter().any(|command| self.epochs.get(&command.bus) > Some(&command.epoch)) {
            return plant::REFUSED;
        }
        for command in commands {
            self.epochs.insert(command.bus, command.epoch);
            self.pass_on(command);
        }
        self.logbook.flush();
        plant::TAKEN
    }

    fn pass_on(&mut self, command: Command) {
        let mut reached = Vec::new();
        for (index, (device, setpoint)) in command.setpoints().enumerate() {
            let unit = self.units.entry(device).or_default();
            unit.order = Some(only_to(&command, &[index]));
            // One that is to have no setpoint and has none need not be reached.
            if unit.faults == 0 || (setpoint.is_none() && !unit.holds_setpoint) {
                unit.holds_setpoint = setpoint.is_some();
                reached.push(index);
            }
        }
        self.logbook.note(Happening::Told(only_to(&command, &reached)));
    }

    fn run_out_timer(&mut self, device: DeviceId, outage: u64) {
        let unit = self.units.entry(device).or_default();
        if let Some(order) = &unit.order
            && unit.faults > 0
            && unit.outages == outage
            && std::mem::take(&mut unit.holds_setpoint)
        {
            self.logbook.note(Happening::FellBack(order.bus, device));
            self.logbook.flush();
        }
    }

    fn look(&self, devices: &[DeviceId]) -> Vec<Reach> {
        let reach = |unit: &Unit| match (unit.faults, unit.holds_setpoint) {
            (0, true) => Reach::Following,
            (0, false) => Reach::Released,
            (_, true) => Reach::Holding,
            (_, false) => Reach::FellBack,
        };
        devices.iter().map(|device| self.units.get(device).map_or(Reach::Released, reach)).collect()
    }
}

/// The same command, to the devices at these positions only.
fn only_to(command: &Command, positions: &[usize]) -> Command {
    let order = command.order.setpoints().map_or(Order::Release, |(session, setpoints)| Order::Apply {
        session,
        setpoints: positions.iter().map(|&at| setpoints.get(at).copied().flatten()).collect(),
    });
    Command { devices: positions.iter().map(|&at| command.devices[at]).collect(), order, ..command.clone() }
}

/// The devices that changed their mode in a happening of a gateway's logbook, and their bus.
pub(crate) fn changes(happening: &Happening) -> Vec<(BusId, DeviceId, Mode)> {
    match happening {
        Happening::Told(command) => {
            let unset = if command.order == Order::Release { Mode::Local } else { Mode::Fallback };
            let mode =
                |held: Option<_>| held.map_or(unset, |(session, setpoint)| Mode::Setpoint(session, setpoint));
            command.setpoints().map(|(device, held)| (command.bus, device, mode(held))).collect()
        }
        &Happening::FellBack(bus, device) => vec![(bus, device, Mode::Fallback)],
        _ => Vec::new(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_controller::Ticket;

    #[test]
    fn a_bus_s_devices_refuse_a_lower_epoch_than_they_have_seen() {
        let dir = tempfile::tempdir().unwrap();
        let gateway = Gateway::new(Logbook::open(dir.path(), "plant", Vec::new()).unwrap());
        let answers = [(1, 5), (1, 5), (1, 4), (2, 4)].map(|(bus, epoch)| {
            let (bus, epoch) = (BusId(bus), Epoch(epoch));
            gateway.state().take(vec![Command {
                bus,
                devices: Vec::new(),
                order: Order::Release,
                already_released: Vec::new(),
                ticket: Ticket(1),
                epoch,
            }])
        });
        assert_eq!(answers, [plant::TAKEN, plant::TAKEN, plant::REFUSED, plant::TAKEN]);
    }
}
