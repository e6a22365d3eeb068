//! Delivery through a broker: one connection, one retained message for each host, and a receipt from each.

use crate::{Batch, Fleet, Outcome, Outcomes};
use anyhow::{Context, Result, bail};
use feederwide_node::mqtt::{Broker, Receipt, Topic};
use feederwide_provision::{BROKER_CERTIFICATE_FILE, PUBLISHER, PublisherLogin};
use rumqttc::{AsyncClient, ConnectionError, Event, Packet, Publish, PublishOptions, QoS};
use std::collections::HashMap;
use std::path::Path;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout_at};

const RETRY_AFTER: Duration = Duration::from_millis(200);

/// The limit of the protocol itself. With less, one host could break the connection by sending a large receipt.
const MESSAGE_BYTES_MAX: usize = 1 << 28;

/// Publishes the batches at the broker whose files are in `dir`, and waits for every receipt, but at most for `wait`.
///
/// Whenever the connection is made anew, all is published anew, because a broker that has restarted may have lost
/// what it had confirmed. It is an error if the broker never confirms all of it.
pub fn through_broker(dir: &Path, fleet: &Fleet, batches: &[Batch], wait: Duration) -> Result<Outcomes> {
    let login = PublisherLogin::read(dir)?;
    let broker = Broker::new(login.address.parse()?, &dir.join(BROKER_CERTIFICATE_FILE))?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let delivered = runtime.block_on(Delivery::new(fleet, batches).run(&broker, &login.password, wait));
    delivered.with_context(|| format!("the broker at {}", login.address))
}

struct Delivery<'a> {
    fleet: &'a Fleet,
    batches: &'a [Batch],
    places: HashMap<&'a str, usize>,
    began: Instant,
    outcomes: Outcomes,
    /// How many messages their hosts have not answered.
    unanswered: usize,
    /// How many messages the broker has not confirmed on the latest connection.
    unconfirmed: usize,
}

impl<'a> Delivery<'a> {
    fn new(fleet: &'a Fleet, batches: &'a [Batch]) -> Self {
        let messages = batches.len() * fleet.hosts.len();
        Self {
            fleet,
            batches,
            places: fleet.names().zip(0..).collect(),
            began: Instant::now(),
            outcomes: vec![vec![Outcome::Unanswered; fleet.hosts.len()]; batches.len()],
            unanswered: messages,
            unconfirmed: messages,
        }
    }

    async fn run(mut self, broker: &Broker, password: &str, wait: Duration) -> Result<Outcomes> {
        let (client, mut events) = broker.client(PUBLISHER, password, self.unanswered + 1, MESSAGE_BYTES_MAX);
        let (until, mut problem) = (self.began + wait, "it did not answer in time".to_owned());
        while self.unanswered > 0 && Instant::now() < until {
            let Ok(event) = timeout_at(until, events.poll()).await else { break };
            match event {
                Ok(Event::Incoming(Packet::ConnAck(_))) => self.publish(&client)?,
                Ok(Event::Incoming(Packet::PubAck(_))) => {
                    self.unconfirmed = self.unconfirmed.saturating_sub(1)
                }
                Ok(Event::Incoming(Packet::Publish(receipt))) => _ = self.note(&receipt),
                Ok(_) => {}
                Err(error @ ConnectionError::ConnectionRefused(_)) => bail!("{error}"),
                Err(error) => {
                    problem = error.to_string();
                    sleep(RETRY_AFTER).await;
                }
            }
        }
        if self.unanswered > 0 && self.unconfirmed > 0 {
            bail!("{} messages were not published: {problem}", self.unconfirmed);
        }
        Ok(self.outcomes)
    }

    fn publish(&mut self, client: &AsyncClient) -> Result<()> {
        client.try_subscribe(Topic::Receipt.of("+"), QoS::AtMostOnce)?;
        for batch in self.batches {
            for (name, body) in self.fleet.names().zip(&batch.bodies) {
                let options = PublishOptions::new(QoS::AtLeastOnce).retain(true);
                client.try_publish(batch.id.topic.of(name), body.clone(), options)?;
            }
        }
        self.unconfirmed = self.batches.len() * self.fleet.hosts.len();
        Ok(())
    }

    /// Only the first receipt for each of these messages counts.
    fn note(&mut self, message: &Publish) -> Option<()> {
        let host = *self.places.get(Topic::host_in(&message.topic)?)?;
        let Receipt { id, error } = serde_json::from_slice(&message.payload).ok()?;
        let outcome = &mut self.outcomes[self.batches.iter().position(|batch| batch.id == id)?][host];
        if *outcome == Outcome::Unanswered {
            *outcome = error.map_or(Outcome::Saved(self.began.elapsed()), Outcome::Refused);
            self.unanswered -= 1;
        }
        Some(())
    }
}
