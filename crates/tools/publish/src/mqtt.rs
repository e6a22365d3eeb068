//! Delivery through a broker: one connection, one retained message for each host, and a receipt from each.

use crate::{ASK_STANDBYS_EVERY, Batch, Fleet, Outcome, Outcomes};
use anyhow::{Context, Result, bail};
use feederwide_model::tolerance::DEADLINE;
use feederwide_node::Submission;
use feederwide_node::mqtt::{Broker, MessageId, Receipt, Topic};
use feederwide_node::patience::transfer_time;
use feederwide_provision::{BROKER_CERTIFICATE_FILE, PUBLISHER, PublisherLogin};
use rumqttc::{AsyncClient, ConnectionError, Event, EventLoop, Packet, Publish, PublishOptions, QoS};
use std::collections::{BTreeSet, HashMap};
use std::path::Path;
use std::pin::pin;
use std::time::{Duration, UNIX_EPOCH};
use tokio::time::{Instant, sleep, timeout_at};

const RETRY_AFTER: Duration = Duration::from_millis(200);

/// If no host has answered by then, or in half the wait, a forecast that is on trial is retained all the same.
const LONGEST_TRIAL: Duration = Duration::from_secs(10);

/// The limit of the protocol itself. With less, one host could break the connection by sending a large receipt.
const MESSAGE_BYTES_MAX: usize = 1 << 28;

/// No true receipt is this long. Parsing one can take sixteen times its length.
const RECEIPT_BYTES_MAX: usize = 64 << 10;

/// Publishes the batches at the broker whose files are in `dir`, and waits for every receipt, but at most for `wait`.
///
/// Whenever the connection is made anew, all is published anew, because a broker that has restarted may have lost
/// what it had confirmed. It is an error if the broker never confirms all of it.
///
/// An older delivery that is still waiting does the same, and may come last. So a host that has not answered is sent its
/// message again and again, and a delivery that learns of a newer one no longer has its messages retained. Since a
/// host may lie, that takes the newer forecast itself, which only a publisher can write, and a receipt if that seems early.
///
/// A forecast that the hosts refuse must not replace one whose session may still be running, or a host that is away would get
/// the wrong one. So while the broker has such a one, this is on trial: it is retained only once some host has taken it.
pub fn through_broker(dir: &Path, fleet: &Fleet, batches: &[Batch], wait: Duration) -> Result<Outcomes> {
    let login = PublisherLogin::read(dir)?;
    let (client, events) = connect(dir, batches.len() * fleet.hosts.len() + 1)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let delivered = runtime.block_on(Delivery::new(fleet, batches, wait).run(client, events, wait));
    delivered.with_context(|| format!("the broker at {}", login.address))
}

/// The publisher's client of the broker whose files are in `dir`. It can queue so many `requests`.
pub(crate) fn connect(dir: &Path, requests: usize) -> Result<(AsyncClient, EventLoop)> {
    let login = PublisherLogin::read(dir)?;
    let broker = Broker::new(login.address.parse()?, &dir.join(BROKER_CERTIFICATE_FILE))?;
    Ok(broker.client(PUBLISHER, &login.password, requests, MESSAGE_BYTES_MAX))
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
    /// While there is a connection, when to ask again for the hosts that have not answered.
    ask_again_at: Option<Instant>,
    /// By batch and host: when the last repeat can have crossed a slow link. An earlier one would only queue behind it.
    crossed_at: HashMap<(usize, usize), Instant>,
    /// The times of issue of the later forecasts that the broker has had for the first host.
    rivals: Vec<f64>,
    /// Whether one of those is from the past, or some host has taken one.
    is_overtaken: bool,
    /// Whether the broker has retained another forecast, whose session may not be over.
    is_contested: bool,
    /// Until when that keeps this one from being retained. After a refusal, only a host that takes it ends the trial.
    trial_ends: Option<Instant>,
    /// The batch and host of each message that was sent on trial, and is yet to be retained.
    on_trial: BTreeSet<(usize, usize)>,
    /// The batch and host of each message that was refused as being from the future, and so must never come again.
    early: BTreeSet<(usize, usize)>,
}

impl<'a> Delivery<'a> {
    fn new(fleet: &'a Fleet, batches: &'a [Batch], wait: Duration) -> Self {
        let messages = batches.len() * fleet.hosts.len();
        let silence = |host| fleet.silence_of(host);
        let outcomes = vec![Vec::from_iter((0..fleet.hosts.len()).map(silence)); batches.len()];
        Self {
            fleet,
            batches,
            places: fleet.names().zip(0..).collect(),
            began: Instant::now(),
            unanswered: outcomes.iter().flatten().filter(|&outcome| *outcome == Outcome::Unanswered).count(),
            outcomes,
            unconfirmed: messages,
            ask_again_at: None,
            crossed_at: HashMap::new(),
            rivals: Vec::new(),
            is_overtaken: false,
            is_contested: false,
            trial_ends: Some(Instant::now() + LONGEST_TRIAL.min(wait / 2)),
            on_trial: BTreeSet::new(),
            early: BTreeSet::new(),
        }
    }

    async fn run(mut self, client: AsyncClient, mut events: EventLoop, wait: Duration) -> Result<Outcomes> {
        let (until, mut problem) = (self.began + wait, "it did not answer in time".to_owned());
        let watched = self.batches[0].id.topic.of(self.fleet.names().next().unwrap_or("+"));
        let mut is_watching = false;
        while self.unanswered + self.unconfirmed > 0 && Instant::now() < until {
            let Ok(event) = timeout_at(until, self.next_event(&client, &mut events)).await else { break };
            match event {
                Ok(Event::Incoming(Packet::ConnAck(_))) => {
                    is_watching = false;
                    client.try_subscribe(watched.clone(), QoS::AtMostOnce)?
                }
                // A retained rival follows this answer, and so comes before the next.
                Ok(Event::Incoming(Packet::SubAck(_))) if !is_watching => {
                    is_watching = true;
                    client.try_subscribe(Topic::Receipt.of("+"), QoS::AtMostOnce)?
                }
                // The client may send messages ahead of a subscription, and a quick host's receipt would then be lost.
                Ok(Event::Incoming(Packet::SubAck(_))) => self.publish(&client)?,
                Ok(Event::Incoming(Packet::PubAck(_))) => {
                    self.unconfirmed = self.unconfirmed.saturating_sub(1)
                }
                Ok(Event::Incoming(Packet::Publish(receipt))) if is_receipt(&receipt) => {
                    _ = self.note(&client, &receipt)
                }
                Ok(Event::Incoming(Packet::Publish(forecast))) => self.note_rival(&forecast),
                Ok(_) => {}
                Err(error @ ConnectionError::ConnectionRefused(_)) => bail!("{error}"),
                Err(error) => {
                    (problem, self.ask_again_at) = (error.to_string(), None);
                    sleep(RETRY_AFTER).await;
                }
            }
            self.retain_after_trial(&client);
        }
        if self.unanswered > 0 && self.unconfirmed > 0 {
            bail!("{} messages were not published: {problem}", self.unconfirmed);
        }
        Ok(self.outcomes)
    }

    /// Asks again meanwhile, whenever that is due. A poll must not be abandoned halfway for that.
    async fn next_event(
        &mut self,
        client: &AsyncClient,
        events: &mut EventLoop,
    ) -> Result<Event, ConnectionError> {
        let mut polled = pin!(events.poll());
        while let Some(due) = self.ask_again_at {
            match timeout_at(due, &mut polled).await {
                Ok(event) => return event,
                Err(_) => self.ask_again(client),
            }
        }
        polled.await
    }

    /// Repeats the messages of the silent hosts, and of their standbys, whose new receipts say whom they stand in for by now.
    fn ask_again(&mut self, client: &AsyncClient) {
        for (place, (batch, outcomes)) in self.batches.iter().zip(&self.outcomes).enumerate() {
            let silent = (0..outcomes.len()).filter(|&host| {
                outcomes[host] == Outcome::Unanswered && !self.early.contains(&(place, host))
            });
            let standbys = silent.clone().flat_map(|host| self.fleet.standbys_of(host));
            let standbys = standbys.filter(|&standby| outcomes[standby].was_taken());
            for host in BTreeSet::from_iter(silent.filter(|_| self.unconfirmed == 0).chain(standbys)) {
                let crossing = transfer_time(batch.bodies[host].len());
                let crossed_at =
                    self.crossed_at.get(&(place, host)).copied().unwrap_or(self.began + crossing);
                // One that finds the queue full is asked the next time.
                if crossed_at <= Instant::now() && self.send(client, batch, host, QoS::AtMostOnce).is_ok() {
                    self.crossed_at.insert((place, host), Instant::now() + crossing);
                }
            }
        }
        self.ask_again_at = Some(Instant::now() + ASK_STANDBYS_EVERY);
    }

    fn publish(&mut self, client: &AsyncClient) -> Result<()> {
        self.unconfirmed = 0;
        self.on_trial.clear();
        let is_on_trial = self.is_on_trial();
        for (place, batch) in self.batches.iter().enumerate() {
            for host in 0..batch.bodies.len() {
                if self.early.contains(&(place, host)) {
                    self.withdraw(client, place, host);
                } else {
                    self.send(client, batch, host, QoS::AtLeastOnce)?;
                    self.unconfirmed += 1;
                    self.on_trial.extend(is_on_trial.then_some((place, host)));
                }
            }
        }
        let soon = Instant::now() + ASK_STANDBYS_EVERY;
        self.ask_again_at = Some(self.trial_ends.filter(|_| is_on_trial).map_or(soon, |end| end.min(soon)));
        Ok(())
    }

    fn is_on_trial(&self) -> bool {
        self.is_contested && self.trial_ends.is_none_or(|end| Instant::now() < end)
    }

    /// What finds the queue full, or no connection, is sent after a later event.
    fn retain_after_trial(&mut self, client: &AsyncClient) {
        while self.ask_again_at.is_some()
            && !(self.is_on_trial() || self.is_overtaken)
            && let Some(&(batch, host)) = self.on_trial.first()
            && self.send(client, &self.batches[batch], host, QoS::AtLeastOnce).is_ok()
        {
            self.on_trial.pop_first();
            self.unconfirmed += 1;
        }
    }

    fn send(&self, client: &AsyncClient, batch: &Batch, host: usize, qos: QoS) -> Result<()> {
        let (topic, options) = (batch.id.topic.of(&self.fleet.hosts[host].name), PublishOptions::new(qos));
        let is_retained = !self.is_overtaken && !self.is_on_trial();
        Ok(client.try_publish(topic, batch.bodies[host].clone(), options.retain(is_retained))?)
    }

    /// Has the broker forget the message, unless it was never retained, or a later forecast may have taken its place.
    fn withdraw(&mut self, client: &AsyncClient, batch: usize, host: usize) {
        self.early.insert((batch, host));
        self.on_trial.remove(&(batch, host));
        if self.rivals.is_empty() && !self.is_on_trial() {
            let topic = self.batches[batch].id.topic.of(&self.fleet.hosts[host].name);
            let options = PublishOptions::new(QoS::AtLeastOnce).retain(true);
            self.unconfirmed += usize::from(client.try_publish(topic, Vec::new(), options).is_ok());
        }
    }

    /// A host that is away would take the message once its time has come. It takes a majority, since a host may lie.
    fn withdraw_from_the_silent(&mut self, client: &AsyncClient, batch: usize) {
        let outcomes = &self.outcomes[batch];
        let others = Vec::from_iter((0..outcomes.len()).filter(|&host| !self.early.contains(&(batch, host))));
        if 2 * others.len() < outcomes.len() && !outcomes.iter().any(Outcome::was_taken) {
            others.into_iter().for_each(|host| self.withdraw(client, batch, host));
        }
    }

    fn note_rival(&mut self, message: &Publish) {
        let Ok(text) = feederwide_node::packing::unpack(&message.payload, MESSAGE_BYTES_MAX) else { return };
        let Ok(rival) = serde_json::from_slice::<Submission>(&text) else { return };
        let (issued, is_other) =
            (rival.issued_unix_s, MessageId::of(self.batches[0].id.topic, &rival) != self.batches[0].id);
        let (own, now) =
            (self.batches[0].id.issued_unix_s, UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64());
        let may_be_running =
            |issued: f64| issued + DEADLINE.as_secs_f64() > own.map_or(now, |own| own.min(now));
        self.is_contested |= message.retain && is_other && issued.is_some_and(may_be_running);
        let is_new = |&issued: &f64| Some(issued) > own && !self.rivals.contains(&issued);
        let Some(issued) = issued.filter(is_new) else { return };
        self.rivals.push(issued);
        self.is_overtaken |= issued <= now;
    }

    fn note(&mut self, client: &AsyncClient, message: &Publish) -> Option<()> {
        let host = *self.places.get(Topic::host_in(&message.topic)?)?;
        let payload = Some(&message.payload).filter(|payload| payload.len() <= RECEIPT_BYTES_MAX)?;
        let Receipt { id, error, earlier_copy, is_early, stands_in_for } =
            serde_json::from_slice(payload).ok()?;
        self.is_overtaken |=
            error.is_none() && id.issued_unix_s.is_some_and(|issued| self.rivals.contains(&issued));
        let (batch, elapsed) = (self.batches.iter().position(|batch| batch.id == id)?, self.began.elapsed());
        if is_early {
            self.withdraw(client, batch, host);
        }
        let outcome = Outcome::of_answer(error, earlier_copy, elapsed);
        match outcome {
            // A provisional forecast is taken whatever its session.
            _ if batch > 0 => {}
            Outcome::Saved(_) => self.trial_ends = Some(self.began),
            _ if self.is_on_trial() => self.trial_ends = None,
            _ => {}
        }
        self.settle(batch, host, outcome);
        if is_early {
            self.withdraw_from_the_silent(client, batch);
        }
        let fleet = self.fleet;
        for home in stands_in_for.into_iter().filter_map(|home| fleet.place_of(home)) {
            if elapsed >= ASK_STANDBYS_EVERY && fleet.standbys_of(home).any(|standby| standby == host) {
                self.settle(batch, home, Outcome::Covered(host));
            }
        }
        Some(())
    }

    /// Only the first outcome of each message counts.
    fn settle(&mut self, batch: usize, host: usize, outcome: Outcome) {
        let known = &mut self.outcomes[batch][host];
        if matches!(known, Outcome::Unanswered | Outcome::Unsupplied) {
            self.unanswered -= usize::from(*known == Outcome::Unanswered);
            *known = outcome;
        }
    }
}

fn is_receipt(message: &Publish) -> bool {
    Topic::host_in(&message.topic).is_some_and(|host| message.topic == Topic::Receipt.of(host))
}
