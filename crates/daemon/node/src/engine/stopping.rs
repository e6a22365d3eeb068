//! What a node does for its devices as it stops. Their timers end all that it has put in force, except a borrowed ramp.

use super::Engine;
use crate::clock;
use crate::devices::News;
use feederwide_supervisor::{Change, Request};
use std::time::Duration;

/// A device that is silent holds up the stop for this long.
const LONGEST_STOP: Duration = Duration::from_secs(5);

/// Between two requests to a device, so that one which refuses at once is not flooded.
const REST: Duration = Duration::from_millis(20);

impl Engine {
    /// Gives back the ramps that a changeover has slowed. The controllers hear nothing more, so no other write follows.
    pub async fn stop(&mut self) {
        let (mut lent, until) = (self.devices.lent_ramps(), clock::now() + LONGEST_STOP);
        lent.retain(|_, (asker, _)| self.host.is_running(asker.bus, clock::now()));
        self.devices.forbid_writes();
        for (&device, &(asker, _)) in &lent {
            self.devices.request(asker, device, Request::Read, &self.host);
        }
        let give_back = async {
            while !lent.is_empty() {
                for news in self.devices.news().await {
                    let News::Answer(device, answer) = news else { continue };
                    let Some(&(asker, holder)) = lent.get(&device) else { continue };
                    let request = match *answer {
                        Ok(reading) if reading.is_ramp_lent && reading.contents.holder == holder => {
                            Request::Write { change: Change::Fallback, holder, until }
                        }
                        Ok(_) => {
                            lent.remove(&device);
                            continue;
                        }
                        Err(_) => Request::Read,
                    };
                    self.devices.request(asker, device, request, &self.host);
                }
                tokio::time::sleep(REST).await;
            }
        };
        if tokio::time::timeout(LONGEST_STOP, give_back).await.is_err() {
            for device in lent.keys() {
                tracing::warn!(
                    device = device.0,
                    "stopping in a changeover, which may have left a device's WRmp slow"
                );
            }
        }
    }
}
