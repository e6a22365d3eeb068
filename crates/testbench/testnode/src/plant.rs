//! The driver for the simulated devices of a test bench, which live in another process.
//!
//! Over TCP the node sends one line holding a JSON array of [`Command`]s, and the plant answers with
//! [`TAKEN`] once its devices have them.

use feederwide_node::devices::{Command, Inbox};
use std::io;
use std::net::SocketAddr;
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

/// The byte with which the plant confirms a line of orders.
pub const TAKEN: u8 = b'\n';

const RETRY_AFTER: Duration = Duration::from_millis(100);

/// There is no timeout: while a connection stands its orders may yet arrive, and must not be overtaken.
pub(crate) async fn drive(address: SocketAddr, inbox: Inbox) {
    let mut connection = None;
    let mut failures = 0_u64;
    loop {
        let commands = inbox.take().await;
        match send(address, connection.take(), &commands).await {
            Ok(stream) => {
                connection = Some(stream);
                inbox.confirm(commands);
            }
            Err(error) => {
                failures += 1;
                if failures.is_power_of_two() {
                    tracing::warn!(%address, %error, failures, "cannot reach the plant; trying again");
                }
                inbox.put_back(commands);
                tokio::time::sleep(RETRY_AFTER).await;
            }
        }
    }
}

async fn send(
    address: SocketAddr,
    connection: Option<TcpStream>,
    commands: &[Command],
) -> io::Result<TcpStream> {
    let mut stream = match connection {
        Some(stream) => stream,
        None => TcpStream::connect(address).await?,
    };
    let mut line = serde_json::to_vec(commands)?;
    line.push(b'\n');
    stream.write_all(&line).await?;
    match stream.read_u8().await? {
        TAKEN => Ok(stream),
        _ => Err(io::Error::other("the answer is not a plant's")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_controller::{Order, Ticket};
    use feederwide_model::{BusId, DeviceId};
    use feederwide_node::devices::Devices;
    use tokio::io::{AsyncBufReadExt, BufReader};
    use tokio::net::TcpListener;

    fn release(bus: u64, ticket: u64) -> Command {
        Command {
            bus: BusId(bus),
            devices: vec![DeviceId(bus)],
            order: Order::Release,
            ticket: Ticket(ticket),
        }
    }

    #[tokio::test]
    async fn an_order_is_repeated_until_the_plant_has_taken_it() {
        let plant = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (mut devices, inbox) = Devices::with_inbox();
        tokio::spawn(drive(plant.local_addr().unwrap(), inbox));
        devices.command(release(4, 7));
        for answers in [false, true] {
            let mut stream = BufReader::new(plant.accept().await.unwrap().0);
            let mut line = String::new();
            stream.read_line(&mut line).await.unwrap();
            assert_eq!(serde_json::from_str::<Vec<Command>>(&line).unwrap(), [release(4, 7)]);
            assert!(tokio::time::timeout(Duration::ZERO, devices.confirmations()).await.is_err());
            if answers {
                stream.write_u8(TAKEN).await.unwrap();
            }
        }
        assert_eq!(devices.confirmations().await, [release(4, 7)]);
    }
}
