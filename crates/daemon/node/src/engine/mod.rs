//! The event loop: gives the controllers their inputs, and carries out what they ask for.

mod event_log;
mod fence;
mod handle;
mod held_forecasts;
mod hosted;
mod shard;
mod shards;
mod standby;
mod status;

pub(crate) use handle::Handle;

use crate::clock::{self, Timer};
use crate::devices::{self, Command, Driver, Notice};
use crate::extensions::{Extensions, Observer};
use crate::store::Store;
use crate::wire::{End, Wire};
use crate::{Bundle, BundleError, Keyring, NodeError};
use event_log::EventLog;
use feederwide_controller::{Action, ForecastRecord, Ticket};
use feederwide_model::{BusId, Epoch, Instant, Train};
use fence::{Fence, Lineage};
use handle::{Refusals, Request};
use held_forecasts::HeldForecasts;
use shard::Shard;
use shards::{Location, Shards};
use standby::Standby;
use std::io;
use tokio::sync::{mpsc, oneshot};

/// Who is waiting for a sync.
enum Receipt {
    /// A ticket is handed back only to the incarnation that issued it.
    Controller(Location, Epoch, Ticket),
    Client(oneshot::Sender<Refusals>, Refusals),
}

pub(crate) struct Engine {
    bundle: Bundle,
    started: Instant,
    shards: Shards,
    forecasts: HeldForecasts,
    /// Only a node with standbys has one.
    standby: Option<Standby>,
    wire: Wire,
    store: Store<Receipt>,
    driver: Box<dyn Driver>,
    event_log: EventLog,
    observer: Option<Box<dyn Observer>>,
    requests: mpsc::Receiver<Request>,
    actions: Vec<Action>,
    broker_problem: Option<String>,
}

impl Engine {
    /// Boots the bundle's controllers from its store. Nothing is sent before [`run`](Self::run).
    pub fn boot(bundle: &Bundle, extensions: Extensions) -> Result<(Self, Handle), NodeError> {
        let wire = Wire::bind(bundle, extensions.scheduler)?;
        let (store, mut saved) = Store::open(&bundle.resolve(&bundle.config.data_dir))?;
        let (handle, requests) = Handle::new();
        let driver = extensions.driver.unwrap_or_else(|| devices::configured(&bundle.config.devices));
        let standby = bundle.part.failover.as_ref().map(|plan| Standby::new(bundle, plan)).transpose()?;
        let forecasts = HeldForecasts::extract(&mut saved);
        let mut shards = Shards::new(&bundle.part);
        if standby.is_none() {
            shards.all[0].running = Some(Shard::alone(bundle, &mut saved, Lineage::new(), &*driver)?);
        }
        shards.running_mut().for_each(|shard| shard.hosted.give_held(&forecasts));
        let mut engine = Self {
            bundle: bundle.clone(),
            started: clock::now(),
            shards,
            forecasts,
            standby,
            wire,
            store,
            driver,
            event_log: EventLog::default(),
            observer: extensions.observer,
            requests,
            actions: Vec::new(),
            broker_problem: bundle.config.broker.as_ref().map(|_| "not connected yet".to_owned()),
        };
        if let Some(observer) = &mut engine.observer {
            observer.started().map_err(NodeError::while_trying("to start recording events"))?;
        }
        let buses = engine.bus_statuses(None);
        let records: u32 = buses.iter().map(|bus| bus.corrupt_records).sum();
        if records > 0 {
            tracing::warn!(
                records,
                "saved records are damaged, or from before a bus was rewired; catching up"
            );
        }
        Ok((engine, handle))
    }

    /// Runs for ever, unless the operating system's timers or sockets fail.
    pub async fn run(&mut self) -> io::Result<()> {
        let mut timer = Timer::new()?;
        loop {
            self.turn().map_err(io::Error::other)?;
            if self.replace_if_displaced().map_err(io::Error::other)? {
                continue;
            }
            let timers = self.shards.running().map(Shard::next_timer);
            let next = timers
                .chain([self.wire.next_due(), self.standby.as_ref().map(|own| own.wake)])
                .flatten()
                .min();
            // A busy engine must not starve the runtime's other tasks, nor keep it from noticing input.
            tokio::task::coop::consume_budget().await;
            tokio::select! {
                readable = self.wire.readable() => readable.map(|()| self.receive())?,
                outcome = timer.ring_by(next.unwrap_or(Instant::from_micros(u64::MAX))) => outcome?,
                receipts = self.store.receipts() => receipts.into_iter().for_each(|receipt| self.saved(receipt)),
                (shard, notice) = shards::next_notice(&mut self.shards.all) => self.take_notice(shard, notice),
                Some(request) = self.requests.recv() => self.answer(request),
            }
        }
    }

    /// Stops the controllers as a crash would, and returns once another engine can have the socket and the store.
    pub fn close(mut self) -> impl Future<Output = ()> {
        self.shards.running_mut().for_each(|shard| shard.devices.stop());
        self.store.close()
    }

    /// Does all that is due. Nothing that a controller asks for here leaves the process before its reports do.
    fn turn(&mut self) -> Result<(), NodeError> {
        let now = clock::now();
        self.wire.dispatch(now, |end, datagram| match end {
            Some(end) => deliver(&mut self.shards, end, datagram),
            None => self.standby.iter_mut().for_each(|own| own.failover.on_datagram(datagram, clock::now())),
        });
        self.follow_leases()?;
        self.shards.running_mut().for_each(|shard| shard.wake(now));
        if self.poll_dirty() {
            // The copies of what has just been saved must leave before the votes do.
            self.follow_leases()?;
        }
        if let Some(observer) = &mut self.observer {
            observer.flush();
        }
        self.store.submit();
        Ok(())
    }

    fn receive(&mut self) {
        self.wire.receive(|end, datagram| deliver(&mut self.shards, end, datagram));
    }

    /// Without standbys: boots the controllers anew from the store, if they have been displaced and may try again.
    /// Returns whether it did.
    fn replace_if_displaced(&mut self) -> Result<bool, NodeError> {
        let successor = self.shards.running().find_map(Shard::fence).and_then(Fence::successor);
        let Some(lineage) = successor else { return Ok(false) };
        let Some(mut saved) = self.store.contents(self.store.written()) else { return Ok(false) };
        HeldForecasts::extract(&mut saved);
        tracing::warn!(epoch = lineage.epoch.0, "starting the controllers again with a higher epoch");
        self.shards.all[0].running = Some(Shard::alone(&self.bundle, &mut saved, lineage, &*self.driver)?);
        self.shards.running_mut().for_each(|shard| shard.hosted.give_held(&self.forecasts));
        Ok(true)
    }

    /// Returns whether any controller was polled.
    fn poll_dirty(&mut self) -> bool {
        let (mut actions, mut has_polled) = (std::mem::take(&mut self.actions), false);
        for shard in 0..self.shards.all.len() {
            while let Some(place) =
                self.shards.all[shard].running.as_mut().and_then(|own| own.poll_next(&mut actions))
            {
                actions.drain(..).for_each(|action| self.carry_out(Location { shard, place }, action));
                self.shards.all[shard].running.iter_mut().for_each(|own| own.review(place));
                has_polled = true;
            }
        }
        self.actions = actions;
        has_polled
    }

    fn carry_out(&mut self, at: Location, action: Action) {
        let candidacy = &self.shards.all[at.shard];
        let shard = candidacy.running.as_ref().expect("only running controllers are polled");
        let (hosted_bus, epoch) = (shard.hosted.hosted_bus(at.place), shard.epoch());
        let bus = hosted_bus.bus;
        match action {
            Action::Transmit { port, host, datagram, copies, gap } => {
                let train = Train { payload_bytes: datagram.len(), copies, gap };
                let end = End { controller: candidacy.bundle_places[at.place], port };
                self.wire.transmit(clock::now(), (end, host), datagram.into(), train);
            }
            Action::Save { ticket, slot, record } => {
                self.copy(at, slot, &record);
                self.store.write(bus, slot, record);
                self.store.ask_receipt(Receipt::Controller(at, epoch, ticket));
            }
            Action::Command { ticket, order, already_released } => {
                shard.devices.command(Command {
                    bus,
                    devices: hosted_bus.devices.clone(),
                    order,
                    already_released: already_released.iter().map(|&at| hosted_bus.devices[at]).collect(),
                    ticket,
                    epoch,
                });
            }
            Action::ProbeDevices => shard.devices.probe(&hosted_bus.devices),
            Action::Report(event) => {
                self.event_log.note(bus, &event);
                if let Some(observer) = &mut self.observer {
                    observer.report(bus, event);
                }
            }
        }
    }

    fn saved(&mut self, receipt: Receipt) {
        match receipt {
            Receipt::Controller(at, epoch, ticket) => {
                let issuer =
                    self.shards.all[at.shard].running.as_mut().filter(|shard| shard.epoch() == epoch);
                issuer
                    .into_iter()
                    .for_each(|shard| shard.hosted.mark_dirty(at.place).on_saved(clock::now(), ticket));
            }
            Receipt::Client(answer, refusals) => reply(answer, refusals),
        }
    }

    fn take_notice(&mut self, shard: usize, notice: Notice) {
        let shard = self.shards.all[shard].running.as_mut().expect("only running shards have a driver");
        shard.take_notice(notice);
    }

    fn answer(&mut self, request: Request) {
        match request {
            Request::Forecast(records, answer) => {
                let refusals = self.take_forecasts(records);
                self.poll_dirty();
                self.store.ask_receipt(Receipt::Client(answer, refusals));
            }
            Request::Status(answer) => reply(answer, self.status()),
            Request::Buses(only, answer) => reply(answer, self.bus_statuses(only)),
            Request::BrokerProblem(problem) => self.broker_problem = problem,
            Request::Reload => match self.reload() {
                Ok(()) => tracing::info!("reloaded"),
                Err(error) => tracing::error!(%error, "cannot reload; carrying on as before"),
            },
        }
    }

    fn take_forecasts(&mut self, records: Vec<(BusId, ForecastRecord)>) -> Refusals {
        let mut refusals = Refusals::new();
        for (bus, record) in records {
            let at = self.shards.locate(bus).expect("the API takes forecasts only for the node's buses");
            let running = self.shards.all[at.shard].running.as_mut();
            match running.map(|shard| shard.hosted.give_forecast(at.place, record.clone())) {
                Some(Err(refusal)) => refusals.push((bus, refusal)),
                Some(Ok(())) | None => self.forecasts.hold(bus, record, &mut self.store),
            }
        }
        refusals
    }

    /// Changes nothing unless everything can be read.
    fn reload(&mut self) -> Result<(), BundleError> {
        let keyring = Keyring::read(&self.bundle.dir)?;
        let keys: Vec<_> =
            self.bundle.part.sites.iter().map(|site| keyring.of(site)).collect::<Result<_, _>>()?;
        let host_keyring = Keyring::read_hosts(&self.bundle.dir)?;
        let host_keys =
            self.bundle.part.failover.as_ref().map(|plan| host_keyring.of_peers(plan)).transpose()?;
        self.wire.reload()?;
        for (place, keys) in keys.into_iter().enumerate() {
            if let Some(controller) = self.shards.controller(self.shards.locate_site(place)) {
                keys.into_iter().enumerate().for_each(|(port, keys)| controller.set_keys(port, keys));
            }
        }
        if let Some((standby, keys)) = self.standby.as_mut().zip(host_keys) {
            keys.into_iter().for_each(|(host, keys)| standby.failover.set_keys(host, keys));
        }
        self.bundle.keys = keyring;
        Ok(())
    }
}

fn deliver(shards: &mut Shards, end: End, datagram: &[u8]) {
    if let Some(controller) = shards.controller(shards.locate_site(end.controller)) {
        controller.on_datagram(clock::now(), end.port, datagram);
    }
}

/// A client that has hung up needs no answer.
fn reply<T>(answer: oneshot::Sender<T>, value: T) {
    let _ = answer.send(value);
}
