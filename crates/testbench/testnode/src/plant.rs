//! The driver for the simulated devices of a test bench, which live in another process.
//!
//! Over TCP the node sends one line holding a JSON array of [`Command`]s, and the plant answers with
//! [`TAKEN`] once its devices have them. A plant may check each command's epoch, as a fencing token, and answer with
//! [`REFUSED`] if it has seen a higher one for that bus.
//!
//! A plant whose devices can go out of reach acts as their gateway. It takes an order at once, and passes it to each
//! device when it can. So the node also sends it a [`Request::Look`], which it answers with one line holding a JSON
//! array of each device's [`Reach`].

use feederwide_controller::DeviceCondition;
use feederwide_model::{BusId, DeviceId, DeviceTiming, Resolution, Site};
use feederwide_node::devices::{Command, DeviceState, Driver, Inbox, Visit};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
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
    /// Whether its devices can go out of reach, so that the node must look at them.
    #[serde(default)]
    pub loses_devices: bool,
}

/// One line from a node to the plant.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Request {
    /// Take these orders.
    Orders(Vec<Command>),
    /// Say how these devices are.
    Look {
        /// The devices.
        look: Vec<DeviceId>,
    },
}

/// How the plant finds a device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reach {
    /// It holds the setpoint of its newest order.
    Following,
    /// It has no setpoint, as its newest order says.
    Released,
    /// It is out of reach, and still holds a setpoint.
    Holding,
    /// It is out of reach, and at its fallback.
    FellBack,
}

impl Reach {
    fn visit(self) -> Visit {
        let (ready, gone) = (DeviceCondition::Ready(Resolution::default()), DeviceCondition::OutOfReach);
        let (condition, state) = match self {
            Self::Following => (ready, DeviceState::Following),
            Self::Released => (ready, DeviceState::Released),
            Self::Holding => (gone, DeviceState::Unconfirmed),
            Self::FellBack => (gone, DeviceState::Lapsed),
        };
        let problem = (condition == gone).then(|| "the plant cannot reach it".to_owned());
        Visit { condition, state, problem, fallback_problem: None }
    }
}

impl Driver for PlantConfig {
    fn write_delay(&self) -> Option<Duration> {
        (!self.checks_epochs).then_some(Duration::ZERO)
    }

    fn start(&self, sites: &[Site], inbox: Inbox, tasks: &mut JoinSet<()>) {
        let devices = sites.iter().flat_map(|site| &site.devices).map(|device| device.id);
        let watched: Vec<_> = devices.filter(|_| self.loses_devices).collect();
        watched.iter().for_each(|&device| inbox.report(device, Visit::NOT_YET));
        let (connection, open) = Default::default();
        tasks.spawn(Client { address: self.address, inbox, connection, watched, open }.run());
    }
}

struct Client {
    address: SocketAddr,
    inbox: Inbox,
    connection: Option<BufReader<TcpStream>>,
    /// The devices that can go out of reach.
    watched: Vec<DeviceId>,
    /// The orders that the plant has taken, and that some device may not have met.
    open: BTreeMap<BusId, Command>,
}

impl Client {
    async fn run(mut self) {
        let (mut failures, mut pause) = (0_u64, Duration::ZERO);
        loop {
            let commands = tokio::select! {
                commands = self.inbox.take_leased() => commands,
                _ = self.inbox.take_probes() => Vec::new(),
                () = tokio::time::sleep(pause), if !self.watched.is_empty() => Vec::new(),
            };
            if let Err(error) = self.visit(commands).await {
                (self.connection, failures) = (None, failures + 1);
                if failures.is_power_of_two() {
                    tracing::warn!(address = %self.address, %error, failures, "cannot reach the plant; trying again");
                }
                tokio::time::sleep(RETRY_AFTER).await;
            }
            let is_waiting = self.connection.is_none() || !self.open.is_empty();
            pause = if is_waiting {
                DeviceTiming::RETRY_AFTER
            } else {
                DeviceTiming::default().renewal_interval()
            };
        }
    }

    /// Hands over the orders, looks at the devices, and confirms the orders that they have met.
    async fn visit(&mut self, commands: Vec<Command>) -> io::Result<()> {
        let stream = match &mut self.connection {
            Some(stream) => {
                match give(stream, &commands).await {
                    Ok(true) => self.open.extend(commands.into_iter().map(|command| (command.bus, command))),
                    Ok(false) => {
                        tracing::warn!(address = %self.address, "the plant obeys a newer copy of this node")
                    }
                    Err(error) => {
                        self.inbox.put_back(commands);
                        return Err(error);
                    }
                }
                stream
            }
            none => {
                // Connecting takes time, so the lease is checked again.
                self.inbox.put_back(commands);
                none.insert(BufReader::new(TcpStream::connect(self.address).await?))
            }
        };
        let reaches: BTreeMap<_, _> =
            self.watched.iter().copied().zip(look(stream, &self.watched).await?).collect();
        reaches.iter().for_each(|(&device, reach)| self.inbox.report(device, reach.visit()));
        let met = self.open.extract_if(.., |_, command| is_met(command, &reaches));
        let met: Vec<_> = met.map(|(_, command)| command).collect();
        if !met.is_empty() {
            self.inbox.confirm(met);
        }
        Ok(())
    }
}

/// A device that is out of reach meets an order only by having fallen back, and only if it is to have no setpoint.
fn is_met(command: &Command, reaches: &BTreeMap<DeviceId, Reach>) -> bool {
    command.setpoints().all(|(device, setpoint)| match reaches.get(&device) {
        Some(Reach::Holding) => false,
        Some(Reach::FellBack) => setpoint.is_none(),
        Some(Reach::Following | Reach::Released) | None => true,
    })
}

/// Returns whether the plant took them. There is no timeout: while a connection stands its orders may yet arrive, and
/// must not be overtaken.
async fn give(stream: &mut BufReader<TcpStream>, commands: &[Command]) -> io::Result<bool> {
    if commands.is_empty() {
        return Ok(true);
    }
    send(stream, &Request::Orders(commands.to_vec())).await?;
    match stream.read_u8().await? {
        TAKEN => Ok(true),
        REFUSED => Ok(false),
        _ => Err(io::Error::other("the answer is not a plant's")),
    }
}

async fn look(stream: &mut BufReader<TcpStream>, devices: &[DeviceId]) -> io::Result<Vec<Reach>> {
    if devices.is_empty() {
        return Ok(Vec::new());
    }
    send(stream, &Request::Look { look: devices.to_vec() }).await?;
    let mut line = String::new();
    stream.read_line(&mut line).await?;
    Ok(serde_json::from_str(&line)?)
}

async fn send(stream: &mut BufReader<TcpStream>, request: &Request) -> io::Result<()> {
    let mut line = serde_json::to_vec(request)?;
    line.push(b'\n');
    stream.write_all(&line).await
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_controller::{Order, Ticket};
    use feederwide_model::Epoch;
    use feederwide_node::devices::{Devices, Notice, Terms};
    use tokio::net::TcpListener;

    fn release(bus: u64, ticket: u64) -> Command {
        Command {
            bus: BusId(bus),
            devices: vec![DeviceId(bus)],
            order: Order::Release,
            already_released: Vec::new(),
            ticket: Ticket(ticket),
            epoch: Epoch(1),
        }
    }

    #[tokio::test]
    async fn an_order_is_repeated_until_the_plant_has_taken_it() {
        let plant = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let driver =
            PlantConfig { address: plant.local_addr().unwrap(), checks_epochs: true, loses_devices: false };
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
