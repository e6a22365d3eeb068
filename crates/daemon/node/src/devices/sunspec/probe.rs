//! The sockets of a probe. It connects as a node does.

use super::gateway::{Gateways, Route};
use super::modbus::Connection;
use feederwide_model::{DeviceKind, DeviceTiming};
use feederwide_sunspec::{Call, CallError, Dial, Fault, Finding, Line, Pending, Table};
use std::io;
use std::net::SocketAddr;
use std::time::Duration;
use tokio::signal::unix::{Signal, SignalKind, signal};

/// A device that is slow to start is reached from the second on.
const TRIES: usize = 3;

/// Runs [`feederwide_sunspec::probe`] on a unit. A signal to stop ends any test early, and the device is still put back.
pub fn probe(
    address: SocketAddr,
    unit: u8,
    kind: Option<DeviceKind>,
    test_timer: Option<Duration>,
) -> io::Result<Vec<Finding>> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let route = Gateways::new(DeviceTiming::default().write_delay).route(address, unit);
        let stops = [
            signal(SignalKind::interrupt())?,
            signal(SignalKind::terminate())?,
            signal(SignalKind::hangup())?,
        ];
        Ok(feederwide_sunspec::probe(&mut Probed { route, stops }, kind, test_timer).await)
    })
}

struct Probed {
    route: Route,
    stops: [Signal; 3],
}

/// Any answer shows that the connection is served.
async fn greet(connection: Connection) -> Result<Box<dyn Line>, Fault> {
    match connection.call(Call::Read { table: Table::Holding, address: 40_000, count: 2 }).await {
        Ok(_) | Err(CallError::Exception(_)) => Ok(Box::new(connection)),
        Err(CallError::Timeout | CallError::Broken(_)) => Err(Fault::Silent),
    }
}

impl Dial for Probed {
    fn connect(&mut self) -> Pending<'_, Result<Box<dyn Line>, Fault>> {
        Box::pin(async {
            for _ in 1..TRIES {
                match self.route.open(greet).await {
                    Ok(line) => return Ok(line),
                    Err(_) => tokio::time::sleep(DeviceTiming::RETRY_AFTER).await,
                }
            }
            self.route.open(greet).await
        })
    }

    fn wait(&mut self, length: Duration) -> Pending<'_, Result<(), Fault>> {
        let [interrupt, terminate, hangup] = &mut self.stops;
        Box::pin(async move {
            tokio::select! {
                () = tokio::time::sleep(length) => return Ok(()),
                _ = interrupt.recv() => {}
                _ = terminate.recv() => {}
                _ = hangup.recv() => {}
            }
            Err(Fault::Interrupted)
        })
    }
}
