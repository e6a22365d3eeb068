//! Takes orders to the hosts, and brings back how the devices stand. No host waits for another.

use super::Standing;
use super::standing::Message;
use crate::{Fleet, Route, now_unix_s};
use anyhow::Result;
use feederwide_node::mqtt::Topic;
use feederwide_node::orders::{Order, OrderReport, Orders};
use rumqttc::{AsyncClient, Event, EventLoop, Packet, Publish, PublishOptions, QoS};
use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::time::Duration;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::time::{Instant, sleep, timeout_at};

const ASK_EVERY: Duration = Duration::from_secs(1);

/// No true report is this long.
const REPORT_BYTES_MAX: usize = 4 << 20;

/// Delivers to one fleet.
pub struct Courier<'a> {
    route: &'a Route,
    /// By host.
    asked: Vec<Asked>,
    /// Its own so far. The first is drawn, so that it takes no answer to another courier for one to itself.
    requests: Range<u64>,
    /// What it has found.
    pub standing: Standing<'a>,
}

/// What a host was last sent.
#[derive(Clone, Default)]
struct Asked {
    request: u64,
    message: Message,
    is_under_way: bool,
}

enum News {
    Answer(usize, Result<OrderReport>),
    Retained(usize, Orders),
    Broker(Option<String>),
}

impl<'a> Courier<'a> {
    /// Nothing has been delivered yet.
    pub fn new(fleet: &'a Fleet, route: &'a Route) -> Self {
        let (first, asked) = (rand::random_range(1..1 << 52), vec![Asked::default(); fleet.hosts.len()]);
        Self { route, asked, requests: first..first, standing: Standing::new(fleet) }
    }

    /// Sends every host what it has not confirmed of the `orders`, and then asks the `awaited` hosts every second, until
    /// there are none or the `wait` is over. The orders are read anew each time.
    pub fn run(
        &mut self,
        wait: Duration,
        orders: impl Fn(&Standing) -> Vec<Order>,
        awaited: impl Fn(&Standing) -> Vec<usize>,
    ) -> Result<()> {
        tokio::runtime::Runtime::new()?.block_on(async {
            let (tell, mut news) = unbounded_channel();
            let (until, mut batch) = (Instant::now() + wait, Vec::new());
            let broker = self.connect(&tell)?;
            let mut due = if broker.is_some() { until } else { Instant::now() };
            self.asked.iter_mut().for_each(|asked| asked.is_under_way = false);
            loop {
                self.standing.load(orders(&self.standing), now_unix_s());
                let awaited = awaited(&self.standing);
                if until <= Instant::now() || awaited.is_empty() {
                    return Ok(());
                }
                if due <= Instant::now() {
                    let hosts = BTreeSet::from_iter(awaited.into_iter().chain(self.standing.unconfirmed()));
                    hosts.into_iter().for_each(|host| self.ask(host, broker.as_ref(), &tell));
                    due = Instant::now() + ASK_EVERY;
                }
                let _ = timeout_at(due.min(until), news.recv_many(&mut batch, usize::MAX)).await;
                for news in batch.drain(..) {
                    if let News::Broker(problem) = &news {
                        due = if problem.is_some() { until } else { Instant::now() };
                    }
                    self.note(news);
                }
            }
        })
    }

    /// Whether some host has yet to confirm these `orders`.
    pub fn owes(&mut self, orders: Vec<Order>) -> bool {
        self.standing.load(orders, now_unix_s());
        !self.standing.orders.is_empty() && self.standing.unconfirmed().next().is_some()
    }

    fn note(&mut self, news: News) {
        match news {
            News::Answer(host, report) => {
                let asked = &mut self.asked[host];
                asked.is_under_way = false;
                self.standing.hosts[host].failure =
                    report.as_ref().err().map(|error| error.root_cause().to_string());
                // One that could not be read has no request to repeat.
                let is_current = |report: &OrderReport| {
                    report.request == asked.request || (report.request == 0 && report.error.is_some())
                };
                if let Some(report) = report.ok().filter(|report| asked.request != 0 && is_current(report)) {
                    self.standing.note_report(host, &asked.message, report);
                }
            }
            News::Retained(_, own) if self.requests.contains(&own.request) => {}
            News::Retained(host, others) => self.standing.note_retained(host, others.orders),
            News::Broker(problem) => self.standing.broker_problem = problem,
        }
    }

    fn ask(&mut self, host: usize, broker: Option<&AsyncClient>, tell: &UnboundedSender<News>) {
        if self.asked[host].is_under_way {
            return;
        }
        let (message, asked) = (self.standing.message(host), &mut self.asked[host]);
        if asked.request == 0 || message != asked.message {
            (asked.request, asked.message) = (self.requests.end, message);
            self.requests.end += 1;
        }
        let own = Orders { request: asked.request, orders: asked.message.values().cloned().collect() };
        let body = serde_json::to_vec(&own).expect("plain data always serialises");
        if let Some(broker) = broker {
            // One that finds the queue full is asked the next time.
            let _ = broker.try_publish(
                Topic::Orders.of(&self.standing.fleet.hosts[host].name),
                body,
                PublishOptions::new(QoS::AtLeastOnce).retain(true),
            );
        } else {
            asked.is_under_way = true;
            let (client, tell) = (self.route.clients[host].clone(), tell.clone());
            tokio::spawn(async move { tell.send(News::Answer(host, client.post_orders(body).await)).ok() });
        }
    }

    fn connect(&mut self, tell: &UnboundedSender<News>) -> Result<Option<AsyncClient>> {
        let Some(dir) = &self.route.broker else { return Ok(None) };
        let (client, events) = crate::mqtt::connect(dir, 2 * self.standing.fleet.hosts.len() + 1)?;
        self.standing.broker_problem = Some("it did not answer in time".to_owned());
        let places = self.standing.fleet.names().map(String::from).zip(0..).collect();
        tokio::spawn(listen(client.clone(), events, places, tell.clone()));
        Ok(Some(client))
    }
}

async fn listen(
    client: AsyncClient,
    mut events: EventLoop,
    places: HashMap<String, usize>,
    tell: UnboundedSender<News>,
) {
    let mut topics = Vec::new();
    loop {
        match events.poll().await {
            Ok(Event::Incoming(packet @ (Packet::ConnAck(_) | Packet::SubAck(_)))) => {
                // The retained orders come before the answer to the next subscription.
                if matches!(packet, Packet::ConnAck(_)) {
                    topics = vec![Topic::Compliance, Topic::Orders];
                }
                match topics.pop() {
                    Some(topic) => _ = client.try_subscribe(topic.of("+"), QoS::AtMostOnce),
                    None => _ = tell.send(News::Broker(None)),
                }
            }
            Ok(Event::Incoming(Packet::Publish(message))) if message.payload.len() <= REPORT_BYTES_MAX => {
                read(&message, &places).into_iter().for_each(|news| _ = tell.send(news))
            }
            Ok(_) => {}
            Err(error) => {
                _ = tell.send(News::Broker(Some(error.to_string())));
                sleep(ASK_EVERY / 4).await;
            }
        }
    }
}

fn read(message: &Publish, places: &HashMap<String, usize>) -> Option<News> {
    let (name, &host) = places.get_key_value(Topic::host_in(&message.topic)?)?;
    if message.topic == Topic::Orders.of(name).as_bytes() {
        return Some(News::Retained(host, Orders::from_json(&message.payload).ok()?));
    }
    Some(News::Answer(host, serde_json::from_slice(&message.payload).map_err(Into::into)))
}
