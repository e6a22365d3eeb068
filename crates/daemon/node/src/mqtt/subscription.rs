//! A node's end: it subscribes to its own forecasts, and answers each with a receipt.
//!
//! Nothing is queued for a node that is away. The broker retains the newest message of each topic and hands it to
//! every new subscription, and the time of issue is inside the message, so its age is always the true one.

use super::refusals::EarlyRefusals;
use super::{Broker, MessageId, Receipt, Topic, password_of, random};
use crate::forecast::{BadForecast, Given, Intake, NotTaken, Submission};
use crate::orders::{OrderReport, Orders};
use rumqttc::{
    AsyncClient, ConnectionError, Event, EventLoop, Packet, Publish, PublishOptions, QoS, StateError,
    SubscribeFilter, SubscribeReasonCode,
};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::task::JoinSet;

/// After a failure, the next attempt comes within this time. It is drawn at random, to spread a fleet's handshakes.
const RETRY_WITHIN: Duration = Duration::from_secs(2);

/// One for a subscription, and the rest for receipts.
const QUEUED_REQUESTS_MAX: usize = 16;

/// So many receipts can wait for the disk, or for buses that are catching up. A forecast beyond that is taken without one, and the publisher asks again.
const WAITING_RECEIPTS_MAX: usize = 8;

/// One host's connection to the broker.
pub struct Subscription {
    host: String,
    client: AsyncClient,
    events: EventLoop,
    has_failed: bool,
    bytes_max: usize,
}

/// What comes from the broker.
pub enum Arrival {
    /// Forecasts will arrive from now on, beginning with the newest one.
    Subscribed,
    /// The connection has ended or could not be made, for this reason. It will be tried again.
    Failure(String),
    /// A forecast. A provisional one has no prices.
    Forecast {
        /// What its receipt must name.
        id: MessageId,
        /// Its content.
        submission: Box<Submission>,
        /// Whether it comes from the broker's store, and has not just been published.
        is_retained: bool,
    },
    /// The body of an operator's orders.
    Orders(Vec<u8>),
    /// A message that is no forecast.
    Unreadable(BadForecast),
}

impl Subscription {
    /// Nothing happens before [`next`](Self::next) is called.
    pub fn new(broker: &Broker, host: &str, token: &str, bytes_max: usize) -> Self {
        let (client, events) =
            broker.client(host, &password_of(token), QUEUED_REQUESTS_MAX, bytes_max.max(Orders::BYTES_MAX));
        Self { host: host.to_owned(), client, events, has_failed: false, bytes_max }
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
                Ok(Event::Incoming(Packet::Publish(message)))
                    if message.topic == Topic::Orders.of(&self.host).as_bytes()
                        && !message.payload.is_empty() =>
                {
                    return Arrival::Orders(message.payload.to_vec());
                }
                // An empty one only withdraws what was retained.
                Ok(Event::Incoming(Packet::Publish(message))) if !message.payload.is_empty() => {
                    return self.read(&message).unwrap_or_else(Arrival::Unreadable);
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
        self.answerer(Topic::Receipt)(receipt)
    }

    /// The same for a later time, and any answer.
    fn answerer<T: serde::Serialize>(&self, topic: Topic) -> impl Fn(&T) + use<T> {
        let (client, topic) = (self.client.clone(), topic.of(&self.host));
        move |receipt| {
            let payload = serde_json::to_vec(receipt).expect("plain data always serialises");
            let _ = client.try_publish(topic.clone(), payload, PublishOptions::new(QoS::AtMostOnce));
        }
    }

    /// The broker need not repeat anything: a message is only ever lost with its connection, and then comes again.
    fn subscribe(&self) -> bool {
        let filters = [Topic::Orders, Topic::Forecast, Topic::Provisional]
            .map(|topic| SubscribeFilter::new(topic.of(&self.host), QoS::AtMostOnce));
        self.client.try_subscribe_many(filters).is_ok()
    }

    fn fail(&mut self, problem: String) -> Arrival {
        self.events.clean();
        self.has_failed = true;
        Arrival::Failure(problem)
    }

    fn read(&self, message: &Publish) -> Result<Arrival, BadForecast> {
        let is_provisional = message.topic == Topic::Provisional.of(&self.host).as_bytes();
        let topic = if is_provisional { Topic::Provisional } else { Topic::Forecast };
        let submission =
            Submission::from_json(&crate::forecast::unpacked(&message.payload, self.bytes_max)?)?;
        let id = MessageId::of(topic, &submission);
        Ok(Arrival::Forecast { id, submission: Box::new(submission), is_retained: message.retain })
    }
}

/// What has become of a forecast as soon as it came.
enum Stage {
    /// It is refused for being from the future, in these words.
    Early(String),
    Bad(NotTaken),
    Given(Given),
}

impl Stage {
    /// Gives a forecast to the buses, unless a refusal stands. Also returns whether the `refusals` must be saved.
    async fn reach(
        intake: &Intake,
        refusals: &EarlyRefusals,
        id: &MessageId,
        submission: Submission,
        is_retained: bool,
    ) -> (Self, bool) {
        if let Some(error) = refusals.standing(id, is_retained) {
            return (Self::Early(error), false);
        }
        match intake.give(submission, id.topic.kind()).await {
            Ok(given) => {
                let error = given.refusal_as_early().map(|why| why.to_string());
                let must_save = refusals.note(id, error.clone());
                (error.map_or(Self::Given(given), Self::Early), must_save)
            }
            Err(why) => (Self::Bad(why), false),
        }
    }

    /// There is none while the node cannot judge the forecast. The publisher then asks again.
    async fn receipt(self, intake: &Intake, id: MessageId) -> Option<Receipt> {
        let is_early = matches!(self, Self::Early(_));
        let (error, earlier_copy) = match self {
            Self::Early(error) => (Some(error), None),
            Self::Bad(why) => (Some(why.to_string()), None),
            Self::Given(given) => match intake.answer(given).await {
                Ok(_) => (None, None),
                Err(NotTaken::Undecided(..)) => return None,
                Err(why @ NotTaken::Superseded) => (None, why.earlier_copy()),
                Err(why) => (Some(why.to_string()), why.earlier_copy()),
            },
        };
        let stands_in_for = intake.engine.ask(|engine| engine.status()).await.stands_in_for();
        Some(Receipt { id, error, earlier_copy, is_early, stands_in_for })
    }
}

/// Hands the broker's forecasts to the controllers for ever. A problem that lasts is logged once, and bad messages
/// ever more rarely until a good one comes.
pub(crate) async fn take_forecasts(mut subscription: Subscription, intake: Arc<Intake>, data_dir: PathBuf) {
    let (mut is_failing, mut receipts, mut reports) = (false, JoinSet::new(), JoinSet::new());
    let open = || (crate::store::left_version_4_at(&data_dir), EarlyRefusals::open(data_dir));
    let (upgraded_at, early_refusals) =
        tokio::task::spawn_blocking(open).await.expect("a panic ends the process");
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
            // Store 4 named its sessions without their times of issue, so this would pass for a new one.
            Arrival::Forecast { id, is_retained: true, .. }
                if id.topic == Topic::Forecast && upgraded_at.is_some() && id.issued_unix_s < upgraded_at => {
            }
            Arrival::Forecast { id, submission, is_retained } => {
                let (stage, must_save) =
                    Stage::reach(&intake, &early_refusals, &id, *submission, is_retained).await;
                let (intake, confirm, bad_messages) =
                    (Arc::clone(&intake), subscription.answerer(Topic::Receipt), Arc::clone(&bad_messages));
                let early_refusals = Arc::clone(&early_refusals);
                // Only the receipt waits. The connection and later forecasts must not.
                let receipt = async move {
                    if must_save {
                        early_refusals.save().await;
                    }
                    let Some(receipt) = stage.receipt(&intake, id).await else { return };
                    match &receipt {
                        Receipt { error: None, .. } => bad_messages.store(0, Relaxed),
                        Receipt { error: Some(error), id, .. } if is_worth_logging(&bad_messages) => {
                            tracing::warn!(topic = %id.topic, session = id.session.0, error, "refused a forecast from the broker")
                        }
                        _ => {}
                    }
                    confirm(&receipt);
                };
                while receipts.try_join_next().is_some() {}
                if receipts.len() < WAITING_RECEIPTS_MAX {
                    receipts.spawn(receipt);
                }
            }
            Arrival::Orders(body) => {
                let (engine, answer) = (intake.engine.clone(), subscription.answerer(Topic::Compliance));
                while reports.try_join_next().is_some() {}
                if reports.len() >= WAITING_RECEIPTS_MAX {
                    reports.join_next().await;
                }
                reports.spawn(async move {
                    answer(&match Orders::from_json(&body) {
                        Ok(orders) => engine.take_orders(orders).await,
                        Err(bad) => OrderReport { error: Some(format!("{bad:#}")), ..OrderReport::default() },
                    })
                });
            }
            Arrival::Unreadable(error) if is_worth_logging(&bad_messages) => {
                tracing::warn!(%error, "the broker sent something that is no forecast")
            }
            Arrival::Unreadable(_) => {}
        }
    }
}
