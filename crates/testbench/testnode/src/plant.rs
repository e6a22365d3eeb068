//! The driver for the simulated devices of a test bench, which live in another process.
//!
//! Over TCP the node sends one line holding a JSON array of [`Call`]s. The plant answers with one line holding an array
//! of their [`Answer`]s, with `null` for a device that is out of reach.

use feederwide_model::{BusId, Device, DeviceId, DeviceTiming, HostId, Position, Site};
use feederwide_node::devices::{Answers, Driver, Requests};
use feederwide_supervisor::{Answer, Failure, Request};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap};
use std::io;
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::task::JoinSet;

/// The settings of the driver.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PlantConfig {
    /// The `host:port` of the plant.
    pub address: String,
    /// How long a device keeps a setpoint without hearing from the node.
    #[serde(default = "feederwide_node::default_revert_s")]
    pub revert_s: u16,
    /// Other plants, each with the buses whose devices it has. A standby must reach the very devices that the home did.
    #[serde(default)]
    pub elsewhere: BTreeMap<String, Vec<BusId>>,
    /// The node's own number, by which a plant tells whose calls a dead modem stops.
    #[serde(default)]
    pub host: HostId,
}

/// One request to one device of the plant.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Call {
    /// The node that asks.
    #[serde(default)]
    pub from: HostId,
    /// The device's bus.
    pub bus: BusId,
    /// The device.
    pub device: DeviceId,
    /// Where it begins, if it is a stepper.
    pub start: Position,
    /// The cap that it has been set up with, if it has one.
    pub cap_mw: Option<f64>,
    /// All of it, if it is a connection.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub connection: Option<Device>,
    /// What it is asked.
    pub request: Request,
}

impl Driver for PlantConfig {
    /// A plant has no queue in which a write could wait.
    fn timing(&self) -> DeviceTiming {
        DeviceTiming {
            revert: Duration::from_secs(self.revert_s.into()),
            write_delay: Duration::ZERO,
            ..DeviceTiming::default()
        }
    }

    fn start(&self, sites: &[Site], requests: Requests, answers: Answers, tasks: &mut JoinSet<()>) {
        let mut reads = HashMap::new();
        for site in sites {
            let caps = site.devices.iter().map(|device| (0, device.fallback_mw));
            let setups = caps.chain(site.steppers().iter().map(|one| (one.position, None)));
            let read = |(device, (start, cap_mw))| {
                let connection =
                    site.devices.iter().find(|own| own.id == device && own.is_connection()).copied();
                let (from, bus, request) = (self.host, site.bus, Request::Read);
                (device, Call { from, bus, device, start, cap_mw, connection, request })
            };
            reads.extend(site.equipment().zip(setups).map(read));
        }
        // The sites are of one shard, and so at one plant.
        let other =
            self.elsewhere.iter().find(|(_, buses)| sites.iter().any(|site| buses.contains(&site.bus)));
        let address = other.map_or(&self.address, |(address, _)| address);
        tasks.spawn(serve(address.clone(), reads, requests, answers));
    }
}

async fn serve(address: String, reads: HashMap<DeviceId, Call>, mut requests: Requests, answers: Answers) {
    let (mut connection, mut batch) = (None, Vec::new());
    while requests.recv_many(&mut batch, usize::MAX).await > 0 {
        let calls = batch.drain(..).map(|(device, request, _)| Call { request, ..reads[&device] });
        let calls: Vec<Call> = calls.collect();
        let mut replies = exchange(&mut connection, &address, &calls).await.unwrap_or_default().into_iter();
        for Call { device, request, .. } in calls {
            if let Some(answer) = replies.next().flatten() {
                answers.send(device, answer);
                continue;
            }
            let answers = answers.clone();
            tokio::spawn(async move {
                tokio::time::sleep(DeviceTiming::ANSWER_TIME).await;
                answers.send(device, Err(Failure::silence(request)));
            });
        }
    }
}

/// There is no timeout: while a connection stands its writes may yet arrive, and must not be overtaken.
async fn exchange(
    connection: &mut Option<BufReader<TcpStream>>,
    address: &str,
    calls: &[Call],
) -> io::Result<Vec<Option<Answer>>> {
    let mut stream = match connection.take() {
        Some(stream) => stream,
        None => BufReader::new(TcpStream::connect(address).await?),
    };
    let mut line = serde_json::to_string(calls)? + "\n";
    stream.write_all(line.as_bytes()).await?;
    line.clear();
    stream.read_line(&mut line).await?;
    let replies = serde_json::from_str(&line)?;
    *connection = Some(stream);
    Ok(replies)
}
