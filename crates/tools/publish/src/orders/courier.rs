//! Takes orders to the hosts, and brings back how the devices stand. No host waits for another.

use crate::{Fleet, Route, now_unix_s};
use anyhow::Result;
use feederwide_model::{BusId, DeviceId};
use feederwide_node::mqtt::Topic;
use feederwide_node::orders::{Compliance, DeviceCompliance, Order, OrderReport, Orders};
use rumqttc::{AsyncClient, Event, EventLoop, Packet, PublishOptions, QoS};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::time::{Instant, sleep, timeout_at};

const ASK_EVERY: Duration = Duration::from_secs(1);

/// So many of the orders that have ended are still sent, for hosts that have been away since.
const ENDED_MAX: usize = 32;

/// No true report is this long.
const REPORT_BYTES_MAX: usize = 4 << 20;

/// What the hosts have last answered.
pub struct Standing {
    /// By host. A silent one has none.
    pub reports: Vec<Option<OrderReport>>,
    /// Why the broker is out of reach, if it is.
    pub broker_problem: Option<String>,
}

impl Standing {
    /// Each device with an order, as the host that knows most of it tells, with that host's place.
    pub fn devices(&self) -> BTreeMap<DeviceId, (usize, &DeviceCompliance)> {
        let mut all = BTreeMap::new();
        for (host, report) in self.reports.iter().enumerate() {
            for device in report.iter().flat_map(|report| &report.devices) {
                let known = all.entry(device.device).or_insert((host, device));
                if device.compliance > known.1.compliance {
                    *known = (host, device);
                }
            }
        }
        all
    }

    /// The hosts that have not confirmed the orders.
    pub fn unconfirmed(&self) -> impl Iterator<Item = usize> {
        (0..self.reports.len())
            .filter(|&host| self.reports[host].as_ref().is_none_or(|report| report.error.is_some()))
    }

    /// The hosts that can drive a device which `is_meant`, and has yet to comply.
    pub fn unsettled(&self, is_meant: impl Fn(&DeviceCompliance) -> bool) -> Vec<usize> {
        let best = self.devices();
        let is_open =
            |one: &DeviceCompliance| is_meant(one) && best[&one.device].1.compliance < Compliance::Unmeasured;
        (0..self.reports.len())
            .filter(|&host| self.reports[host].iter().flat_map(|report| &report.devices).any(is_open))
            .collect()
    }
}

/// Delivers to one fleet.
pub struct Courier<'a> {
    fleet: &'a Fleet,
    route: &'a Route,
    /// For each host, the devices that it may speak for.
    devices: Vec<BTreeSet<DeviceId>>,
    /// Likewise the buses that are switched out. The roster does not list their devices.
    unsupplied: Vec<BTreeSet<BusId>>,
    /// What is being delivered. Its `request` changes whenever the orders do.
    sent: Orders,
    /// The answers to that.
    pub standing: Standing,
}

enum News {
    Answer(usize, Option<OrderReport>),
    Broker(Option<String>),
}

impl<'a> Courier<'a> {
    /// Nothing has been delivered yet.
    pub fn new(fleet: &'a Fleet, route: &'a Route) -> Self {
        let standing = Standing { reports: vec![None; fleet.hosts.len()], broker_problem: None };
        let (devices, unsupplied) = (fleet.devices().collect(), fleet.unsupplied_buses());
        Self { fleet, route, devices, unsupplied, sent: Orders::default(), standing }
    }

    /// Sends every host that has not confirmed them the `orders`, and then asks the `awaited` hosts every second, until
    /// there are none or the `wait` is over. The orders are read anew each time, so that a broker never retains an older list.
    pub fn run(
        &mut self,
        wait: Duration,
        orders: impl Fn() -> Vec<Order>,
        awaited: impl Fn(&Standing) -> Vec<usize>,
    ) -> Result<()> {
        tokio::runtime::Runtime::new()?.block_on(async {
            let (tell, mut news) = unbounded_channel();
            let (until, mut busy, mut batch) = (Instant::now() + wait, BTreeSet::new(), Vec::new());
            let broker = self.connect(&tell)?;
            let mut due = if broker.is_some() { until } else { Instant::now() };
            self.load(orders());
            loop {
                if due <= Instant::now() {
                    self.load(orders());
                    let hosts = BTreeSet::from_iter(
                        awaited(&self.standing).into_iter().chain(self.standing.unconfirmed()),
                    );
                    for host in hosts.into_iter().filter(|&host| broker.is_some() || busy.insert(host)) {
                        self.ask(host, broker.as_ref(), &tell);
                    }
                    due = Instant::now() + ASK_EVERY;
                }
                let _ = timeout_at(due.min(until), news.recv_many(&mut batch, usize::MAX)).await;
                for news in batch.drain(..) {
                    match news {
                        News::Answer(host, report) => {
                            busy.remove(&host);
                            self.note(host, report);
                        }
                        News::Broker(problem) => {
                            due = if problem.is_some() { until } else { Instant::now() };
                            self.standing.broker_problem = problem;
                        }
                    }
                }
                if until <= Instant::now() || awaited(&self.standing).is_empty() {
                    return Ok(());
                }
            }
        })
    }

    /// Whether some host has yet to confirm these `orders`.
    pub fn owes(&mut self, orders: Vec<Order>) -> bool {
        self.load(orders);
        !self.sent.orders.is_empty() && self.standing.unconfirmed().next().is_some()
    }

    fn load(&mut self, all: Vec<Order>) {
        let now_s = now_unix_s();
        let (mut orders, ended): (Vec<_>, Vec<_>) =
            all.into_iter().partition(|order| order.is_in_force(now_s));
        orders.extend(ended.into_iter().rev().filter(|order| order.is_lifted).take(ENDED_MAX));
        if self.sent.request == 0 || orders != self.sent.orders {
            self.sent = Orders { request: (self.sent.request + 1).max((now_s * 1e3) as u64), orders };
            self.standing.reports.fill(None);
        }
    }

    fn note(&mut self, host: usize, report: Option<OrderReport>) {
        // One that could not be read has no request to repeat.
        let is_current = |report: &OrderReport| {
            report.request == self.sent.request || (report.request == 0 && report.error.is_some())
        };
        if let Some(mut report) = report.filter(is_current) {
            let is_placed = |device| self.devices.iter().any(|own| own.contains(&device));
            report.devices.retain(|one| {
                self.devices[host].contains(&one.device)
                    || (self.unsupplied[host].contains(&one.bus) && !is_placed(one.device))
            });
            self.standing.reports[host] = Some(report);
        }
    }

    /// A host learns only of its own buses and devices, and of the buses that feed those.
    fn ask(&self, host: usize, broker: Option<&AsyncClient>, tell: &UnboundedSender<News>) {
        let recipient = &self.fleet.hosts[host];
        let known = &(&recipient.buses | &self.unsupplied[host]) | &recipient.fed_from;
        let cut = |order: &Order| Order {
            buses: order.buses.as_ref().map(|buses| buses & &known),
            devices: order.devices.as_ref().map(|devices| devices & &self.devices[host]),
            by: order.by.clone(),
            reason: order.reason.clone(),
            ..*order
        };
        let own = Orders { request: self.sent.request, orders: self.sent.orders.iter().map(cut).collect() };
        let body = serde_json::to_vec(&own).expect("plain data always serialises");
        if let Some(broker) = broker {
            // One that finds the queue full is asked the next time.
            let _ = broker.try_publish(
                Topic::Orders.of(&recipient.name),
                body,
                PublishOptions::new(QoS::AtLeastOnce).retain(true),
            );
        } else {
            let (client, tell) = (self.route.clients[host].clone(), tell.clone());
            tokio::spawn(
                async move { tell.send(News::Answer(host, client.post_orders(body).await.ok())).ok() },
            );
        }
    }

    fn connect(&mut self, tell: &UnboundedSender<News>) -> Result<Option<AsyncClient>> {
        let Some(dir) = &self.route.broker else { return Ok(None) };
        let (client, events) = crate::mqtt::connect(dir, 2 * self.fleet.hosts.len() + 1)?;
        self.standing.broker_problem = Some("it did not answer in time".to_owned());
        let places = self.fleet.names().map(String::from).zip(0..).collect();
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
    loop {
        match events.poll().await {
            Ok(Event::Incoming(Packet::ConnAck(_))) => {
                _ = client.try_subscribe(Topic::Compliance.of("+"), QoS::AtMostOnce)
            }
            Ok(Event::Incoming(Packet::SubAck(_))) => _ = tell.send(News::Broker(None)),
            Ok(Event::Incoming(Packet::Publish(message))) if message.payload.len() <= REPORT_BYTES_MAX => {
                if let Some(&host) = Topic::host_in(&message.topic).and_then(|name| places.get(name)) {
                    _ = tell.send(News::Answer(host, serde_json::from_slice(&message.payload).ok()));
                }
            }
            Ok(_) => {}
            Err(error) => {
                _ = tell.send(News::Broker(Some(error.to_string())));
                sleep(ASK_EVERY / 4).await;
            }
        }
    }
}
