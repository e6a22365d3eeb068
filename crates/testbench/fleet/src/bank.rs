//! Simulated devices, outside the node that drives them. They note in a logbook what they were really told.
//!
//! The physics is worked out from those notes afterwards, so that it never competes with the nodes for a core.

use anyhow::{Context, Result};
use feederwide_model::{BusId, Epoch};
use feederwide_node::devices::Command;
use feederwide_testnode::logbook::{Happening, Logbook};
use feederwide_testnode::plant;
use std::collections::HashMap;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

/// Thousands of nodes may connect within a second.
const BACKLOG: u32 = 4096;

struct Bank {
    logbook: Logbook,
    /// The highest epoch that has given each bus's devices an order.
    epochs: HashMap<BusId, Epoch>,
}

/// Starts devices that listen at `address` and keep the logbook `name` in `dir`. Returns the address bound.
pub(crate) fn start(address: SocketAddr, dir: &Path, name: &str) -> Result<SocketAddr> {
    let listener = listen(address).with_context(|| format!("binding the plant to {address}"))?;
    let logbook = Logbook::open(dir, name, Vec::new()).context("opening the plant's logbook")?;
    let address = listener.local_addr()?;
    tokio::spawn(serve(listener, Arc::new(Mutex::new(Bank { logbook, epochs: HashMap::new() }))));
    Ok(address)
}

fn listen(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

async fn serve(listener: TcpListener, bank: Arc<Mutex<Bank>>) {
    loop {
        match listener.accept().await {
            Ok((stream, _)) => drop(tokio::spawn(obey(stream, Arc::clone(&bank)))),
            Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
        }
    }
}

/// Ends when the node hangs up or dies. A line that its death cut short is no order.
async fn obey(stream: TcpStream, bank: Arc<Mutex<Bank>>) -> Result<()> {
    let mut lines = BufReader::with_capacity(1024, stream).lines();
    while let Some(line) = lines.next_line().await? {
        let answer = bank.lock().unwrap_or_else(PoisonError::into_inner).take(serde_json::from_str(&line)?);
        lines.get_mut().write_u8(answer).await?;
    }
    Ok(())
}

impl Bank {
    /// Takes all the orders, or none if any is from a former incarnation. Returns the answer.
    fn take(&mut self, commands: Vec<Command>) -> u8 {
        if commands.iter().any(|command| self.epochs.get(&command.bus) > Some(&command.epoch)) {
            return plant::REFUSED;
        }
        for command in commands {
            self.epochs.insert(command.bus, command.epoch);
            self.logbook.note(Happening::Told(command));
        }
        self.logbook.flush();
        plant::TAKEN
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_controller::{Order, Ticket};

    #[test]
    fn a_bus_s_devices_refuse_a_lower_epoch_than_they_have_seen() {
        let dir = tempfile::tempdir().unwrap();
        let mut bank =
            Bank { logbook: Logbook::open(dir.path(), "plant", Vec::new()).unwrap(), epochs: HashMap::new() };
        let answers = [(1, 5), (1, 5), (1, 4), (2, 4)].map(|(bus, epoch)| {
            let (bus, epoch) = (BusId(bus), Epoch(epoch));
            bank.take(vec![Command {
                bus,
                devices: Vec::new(),
                order: Order::Release,
                ticket: Ticket(1),
                epoch,
            }])
        });
        assert_eq!(answers, [plant::TAKEN, plant::TAKEN, plant::REFUSED, plant::TAKEN]);
    }
}
