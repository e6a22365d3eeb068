//! A node's end: it subscribes to its own forecasts, and answers each with a receipt.
//!
//! Nothing is queued for a node that is away. The broker retains the newest message of each topic and hands it to
//! every new subscription, and the time of issue is inside the message, so its age is always the true one.

use super::{Broker, MessageId, Receipt, Topic, password_of, random};
use crate::forecast::{BadForecast, Intake, NotTaken, Submission};
use feederwide_controller::ForecastError::FromTheFuture;
use rumqttc::{
    AsyncClient, ConnectionError, Event, EventLoop, Packet, PublishOptions, QoS, StateError, SubscribeFilter,
    SubscribeReasonCode,
};
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::Instant;

/// After a failure, the next attempt comes within this time. It is drawn at random, to spread a fleet's handshakes.
const RETRY_WITHIN: Duration = Duration::from_secs(2);

/// One for a subscription, and the rest for receipts.
const QUEUED_REQUESTS_MAX: usize = 16;

/// So many receipts can wait for the disk. A forecast beyond that is taken without one, and the publisher asks again.
const WAITING_RECEIPTS_MAX: usize = 8;

/// A publisher repeats a message until it has the receipt, and reports the first. So a message that was too early is
/// refused again for this long, which is ample for a round trip, although its time may have come.
const EARLY_REFUSAL_STANDS: Duration = Duration::from_secs(20);

const EARLY_REFUSALS_MAX: usize = 8;

/// One host's connection to the broker.
pub struct Subscription {
    host: String,
    client: AsyncClient,
    events: EventLoop,
    has_failed: bool,
}

/// What comes from the broker.
pub enum Arrival {
    /// Forecasts will arrive from now on, beginning with the newest one.
    Subscribed,
    /// The connection has ended or could not be made, for this reason. It will be tried again.
    Failure(String),
    /// A forecast. A provisional one has no prices.
    Forecast(MessageId, Box<Submission>),
    /// A message that is no forecast.
    Unreadable(BadForecast),
}

impl Subscription {
    /// Nothing happens before [`next`](Self::next) is called.
    pub fn new(broker: &Broker, host: &str, token: &str, bytes_max: usize) -> Self {
        let (client, events) = broker.client(host, &password_of(token), QUEUED_REQUESTS_MAX, bytes_max);
        Self { host: host.to_owned(), client, events, has_failed: false }
    }

    /// Keeps the connection up until something arrives.
    pub async fn next(&mut self) -> Arrival {
        if std::mem::take(&mut self.has_failed) {
            tokio::time::sleep(RETRY_WITHIN.mul_f64(random() as f64 / u64::MAX as f64)).await;
        }
        loop {
            match self.events.poll().await {
                Ok(Event::Incoming(Packet::ConnAck(_))) if !self.subscribe() => {
                    return self.fail("the broker does not take the subscription".to_owned());
                }
                Ok(Event::Incoming(Packet::SubAck(answer))) => {
                    if answer.return_codes.contains(&SubscribeReasonCode::Failure) {
                        return self.fail("the broker refused the subscription".to_owned());
                    }
                    return Arrival::Subscribed;
                }
                // An empty one only withdraws what was retained.
                Ok(Event::Incoming(Packet::Publish(message))) if !message.payload.is_empty() => {
                    return self.read(&message.topic, &message.payload).unwrap_or_else(Arrival::Unreadable);
                }
                Ok(_) => {}
                Err(ConnectionError::MqttState(StateError::Deserialization(rumqttc::Error::Io(_)))) => {
                    return self.fail("the connection was closed".to_owned());
                }
                Err(error) => return self.fail(error.to_string()),
            }
        }
    }

    /// Sends a receipt if it can. One that is lost only makes the publisher report this host.
    pub fn confirm(&self, receipt: &Receipt) {
        self.confirmer()(receipt)
    }

    /// The same for a later time.
    fn confirmer(&self) -> impl Fn(&Receipt) + use<> {
        let (client, topic) = (self.client.clone(), Topic::Receipt.of(&self.host));
        move |receipt| {
            let payload = serde_json::to_vec(receipt).expect("plain data always serialises");
            let _ = client.try_publish(topic.clone(), payload, PublishOptions::new(QoS::AtMostOnce));
        }
    }

    /// The broker need not repeat anything: a message is only ever lost with its connection, and then comes again.
    fn subscribe(&self) -> bool {
        let filters = [Topic::Forecast, Topic::Provisional]
            .map(|topic| SubscribeFilter::new(topic.of(&self.host), QoS::AtMostOnce));
        self.client.try_subscribe_many(filters).is_ok()
    }

    fn fail(&mut self, problem: String) -> Arrival {
        self.events.clean();
        self.has_failed = true;
        Arrival::Failure(problem)
    }

    fn read(&self, topic: &[u8], payload: &[u8]) -> Result<Arrival, BadForecast> {
        let is_provisional = topic == Topic::Provisional.of(&self.host).as_bytes();
        let topic = if is_provisional { Topic::Provisional } else { Topic::Forecast };
        let submission = Submission::from_json(payload)?;
        let id = MessageId::of(topic, &submission);
        Ok(Arrival::Forecast(id, Box::new(submission)))
    }
}

/// Hands the broker's forecasts to the controllers for ever. A problem that lasts is logged once, and bad messages
/// ever more rarely until a good one comes.
pub(crate) async fn take_forecasts(mut subscription: Subscription, intake: Arc<Intake>) {
    let (mut is_failing, mut receipts) = (false, JoinSet::new());
    let mut early_refusals = VecDeque::<(MessageId, Instant, String)>::new();
    let bad_messages = Arc::new(AtomicU64::new(0));
    let is_worth_logging = |count: &AtomicU64| (count.fetch_add(1, Relaxed) + 1).is_power_of_two();
    loop {
        match subscription.next().await {
            Arrival::Subscribed => {
                tracing::info!("subscribed to the broker's forecasts");
                is_failing = false;
                intake.engine.ask(|engine| engine.broker_problem = None).await;
            }
            Arrival::Failure(problem) => {
                if !is_failing {
                    tracing::warn!(problem, "no connection to the broker; trying again");
                }
                is_failing = true;
                intake.engine.ask(|engine| engine.broker_problem = Some(problem)).await;
            }
            Arrival::Forecast(id, submission) => {
                early_refusals.retain(|(_, at, _)| at.elapsed() < EARLY_REFUSAL_STANDS);
                let refusal = early_refusals.iter().find(|(early, ..)| *early == id);
                let (error, earlier_copy, is_early, saved) = if let Some((.., error)) = refusal {
                    (Some(error.clone()), None, true, None)
                } else {
                    let (error, saved) = match intake.give(*submission, id.topic.kind()).await {
                        // Without a receipt, the publisher asks again.
                        Ok((Err(NotTaken::Undecided(..)), _)) => continue,
                        Ok((taken, saved)) => (taken.err(), Some(saved)),
                        Err(why) => (Some(why), None),
                    };
                    let is_early = matches!(error, Some(NotTaken::Refused { refusal: FromTheFuture(_), .. }));
                    let earlier_copy = error.as_ref().and_then(NotTaken::earlier_copy);
                    let error =
                        error.filter(|why| !matches!(why, NotTaken::Superseded)).map(|why| why.to_string());
                    if let Some(error) = error.clone().filter(|_| is_early) {
                        early_refusals.push_front((id.clone(), Instant::now(), error));
                        early_refusals.truncate(EARLY_REFUSALS_MAX);
                    }
                    (error, earlier_copy, is_early, saved)
                };
                let (engine, confirm, bad_messages) =
                    (intake.engine.clone(), subscription.confirmer(), Arc::clone(&bad_messages));
                // Only the receipt waits for the disk. The connection and later forecasts must not.
                let receipt = async move {
                    if let Some(saved) = saved {
                        saved.await;
                    }
                    match &error {
                        None => bad_messages.store(0, Relaxed),
                        Some(error) if is_worth_logging(&bad_messages) => {
                            tracing::warn!(topic = %id.topic, session = id.session.0, error, "refused a forecast from the broker")
                        }
                        Some(_) => {}
                    }
                    let stands_in_for = engine.ask(|engine| engine.status()).await.stands_in_for();
                    confirm(&Receipt { id, error, earlier_copy, is_early, stands_in_for });
                };
                while receipts.try_join_next().is_some() {}
                if receipts.len() < WAITING_RECEIPTS_MAX {
                    receipts.spawn(receipt);
                }
            }
            Arrival::Unreadable(error) if is_worth_logging(&bad_messages) => {
                tracing::warn!(%error, "the broker sent something that is no forecast")
            }
            Arrival::Unreadable(_) => {}
        }
    }
}
