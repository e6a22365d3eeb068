//! The driver for the simulated devices of a test bench, which live in another process.
//!
//! Over TCP the node sends one line holding a JSON array of [`Command`]s, and the plant answers with
//! [`TAKEN`] once its devices have them. A plant may check each command's epoch, as a fencing token, and answer with
//! [`REFUSED`] if it has seen a higher one for that bus.

use feederwide_model::Site;
use feederwide_node::devices::{Command, Driver, Inbox};
use serde::Deserialize;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;

/// The byte with which the plant confirms a line of orders.
pub const TAKEN: u8 = b'\n';

/// The byte with which it refuses a line from a former incarnation.
pub const REFUSED: u8 = b'!';

const RETRY_AFTER: Duration = Duration::from_millis(100);

/// The settings of the driver.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PlantConfig {
    /// Where the plant listens.
    pub address: SocketAddr,
    /// Whether the plant checks epochs. If not, the node needs a lease, as for real devices.
    #[serde(default)]
    pub checks_epochs: bool,
}

impl Driver for PlantConfig {
    fn write_delay(&self) -> Option<Duration> {
        (!self.checks_epochs).then_some(Duration::ZERO)
    }

    fn start(&self, _sites: &[Site], inbox: Inbox, tasks: &mut JoinSet<()>) {
        tasks.spawn(drive(self.address, inbox));
    }
}

async fn drive(address: SocketAddr, inbox: Inbox) {
    let mut connection = None;
    let mut failures = 0_u64;
    loop {
        let commands = inbox.take_leased().await;
        let outcome = match &mut connection {
            Some(stream) => send(stream, &commands).await.map(Some),
            None => TcpStream::connect(address).await.map(|stream| {
                connection = Some(stream);
                None
            }),
        };
        match outcome {
            Ok(Some(true)) => inbox.confirm(commands),
            Ok(Some(false)) => tracing::warn!(%address, "the plant obeys a newer copy of this node"),
            // Connecting takes time, so the lease is checked again.
            Ok(None) => inbox.put_back(commands),
            Err(error) => {
                (connection, failures) = (None, failures + 1);
                if failures.is_power_of_two() {
                    tracing::warn!(%address, %error, failures, "cannot reach the plant; trying again");
                }
                inbox.put_back(commands);
                tokio::time::sleep(RETRY_AFTER).await;
            }
        }
    }
}

/// Returns whether the plant took them. There is no timeout: while a connection stands its orders may yet arrive, and
/// must not be overtaken.
async fn send(stream: &mut TcpStream, commands: &[Command]) -> io::Result<bool> {
    let mut line = serde_json::to_vec(commands)?;
    line.push(b'\n');
    stream.write_all(&line).await?;
    match stream.read_u8().await? {
        TAKEN => Ok(true),
        REFUSED => Ok(false),
        _ => Err(io::Error::other("the answer is not a plant's")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_controller::{Order, Ticket};
    use feederwide_model::{BusId, DeviceId, Epoch};
    use feederwide_node::devices::{Devices, Notice, Terms};
    use tokio::io::{AsyncBufReadExt, BufReader};
    use tokio::net::TcpListener;

    fn release(bus: u64, ticket: u64) -> Command {
        Command {
            bus: BusId(bus),
            devices: vec![DeviceId(bus)],
            order: Order::Release,
            ticket: Ticket(ticket),
            epoch: Epoch(1),
        }
    }

    #[tokio::test]
    async fn an_order_is_repeated_until_the_plant_has_taken_it() {
        let plant = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let driver = PlantConfig { address: plant.local_addr().unwrap(), checks_epochs: true };
        let mut devices = Devices::start(&driver, &[], &[vec![BusId(4)]], Terms::UNLIMITED);
        devices.command(release(4, 7));
        for answers in [false, true] {
            let mut stream = BufReader::new(plant.accept().await.unwrap().0);
            let mut line = String::new();
            stream.read_line(&mut line).await.unwrap();
            assert_eq!(serde_json::from_str::<Vec<Command>>(&line).unwrap(), [release(4, 7)]);
            assert!(tokio::time::timeout(Duration::ZERO, devices.notice()).await.is_err());
            if answers {
                stream.write_u8(TAKEN).await.unwrap();
            }
        }
        assert_eq!(devices.notice().await, Notice::Confirmed(vec![release(4, 7)]));
    }
}
