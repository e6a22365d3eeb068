//! The event loop: gives the controllers their inputs, and carries out what they ask for.

mod event_log;
mod fence;
mod handle;
mod hosted;

pub(crate) use handle::Handle;

use crate::clock::{self, Alarm};
use crate::devices::{self, Command, Devices, Driver, Notice};
use crate::extensions::{Extensions, Observer};
use crate::store::Store;
use crate::wire::{End, Wire};
use crate::{Bundle, BundleError, Keyring, NodeError, NodeStatus};
use event_log::EventLog;
use feederwide_controller::{Action, Phase, Ticket};
use feederwide_model::{BusId, Forecast, Instant, Session, Train, UnixTime};
use fence::{Fence, Lineage};
use handle::{Refusals, Request};
use hosted::Hosted;
use std::collections::BTreeMap;
use std::io;
use tokio::sync::{mpsc, oneshot};

/// Who is waiting for a sync.
enum Receipt {
    Controller(usize, Ticket),
    Client(Posting),
}

/// Forecasts whose client is yet to be answered.
struct Posting {
    answer: oneshot::Sender<Refusals>,
    refusals: Refusals,
    /// The controllers that took one and may not have saved it yet.
    unsaved: Vec<(usize, Session)>,
}

pub(crate) struct Engine {
    bundle: Bundle,
    started: Instant,
    hosted: Hosted,
    wire: Wire,
    store: Store<Receipt>,
    driver: Box<dyn Driver>,
    devices: Devices,
    fence: Fence,
    event_log: EventLog,
    observer: Option<Box<dyn Observer>>,
    requests: mpsc::Receiver<Request>,
    actions: Vec<Action>,
}

impl Engine {
    /// Boots the bundle's controllers from its store. Nothing is sent before [`run`](Self::run).
    pub fn boot(bundle: &Bundle, extensions: Extensions) -> Result<(Self, Handle), NodeError> {
        let wire = Wire::bind(bundle, extensions.scheduler)?;
        let (store, saved) = Store::open(&bundle.resolve(&bundle.config.data_dir))?;
        let (handle, requests) = Handle::new();
        let driver = extensions.driver.unwrap_or_else(|| devices::configured(&bundle.config.devices));
        let (fence, devices) = Fence::start(Lineage::new(), &bundle.part.sites, &*driver);
        let mut engine = Self {
            bundle: bundle.clone(),
            started: clock::now(),
            hosted: Hosted::boot(bundle, saved, fence.epoch())?,
            wire,
            store,
            driver,
            devices,
            fence,
            event_log: EventLog::default(),
            observer: extensions.observer,
            requests,
            actions: Vec::new(),
        };
        engine.take_notice(engine.devices.conditions());
        if let Some(observer) = &mut engine.observer {
            observer.started().map_err(NodeError::while_trying("to start recording events"))?;
        }
        let buses = engine.hosted.statuses(None, engine.devices.statuses());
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
    pub async fn run(mut self) -> io::Result<()> {
        let mut alarm = Alarm::new()?;
        loop {
            self.turn();
            if self.replace_if_displaced().map_err(io::Error::other)? {
                continue;
            }
            let timers = [self.hosted.next_timer(), self.wire.next_due(), self.fence.next_timer()];
            let next = timers.into_iter().flatten().min();
            // A busy engine must not starve the runtime's other tasks, nor keep it from noticing input.
            tokio::task::coop::consume_budget().await;
            let hosted = &mut self.hosted;
            tokio::select! {
                outcome = self.wire.receive(|end, datagram| deliver(hosted, end, datagram)) => outcome?,
                outcome = alarm.ring_by(next.unwrap_or(Instant::from_micros(u64::MAX))) => outcome?,
                receipts = self.store.receipts() => receipts.into_iter().for_each(|receipt| self.saved(receipt)),
                notice = self.devices.notice() => self.take_notice(notice),
                Some(request) = self.requests.recv() => self.answer(request),
            }
        }
    }

    /// Does all that is due. Nothing that a controller asks for here leaves the process before its reports do.
    fn turn(&mut self) {
        let now = clock::now();
        self.wire.dispatch(now, |end, datagram| deliver(&mut self.hosted, end, datagram));
        self.hosted.wake(now);
        self.fence.probe_if_due(now, &mut self.hosted);
        self.poll_dirty();
        if let Some(observer) = &mut self.observer {
            observer.flush();
        }
        self.store.submit();
    }

    /// Boots the controllers anew from the store, if they have been displaced and may try again. Returns whether it did.
    fn replace_if_displaced(&mut self) -> Result<bool, NodeError> {
        let Some(lineage) = self.fence.successor() else { return Ok(false) };
        let Some(saved) = self.store.contents() else { return Ok(false) };
        tracing::warn!(epoch = lineage.epoch.0, "starting the controllers again with a higher epoch");
        (self.fence, self.devices) = Fence::start(lineage, &self.bundle.part.sites, &*self.driver);
        self.hosted = Hosted::boot(&self.bundle, saved, lineage.epoch)?;
        self.take_notice(self.devices.conditions());
        self.fence.publish_all(&mut self.hosted, &self.devices);
        Ok(true)
    }

    fn poll_dirty(&mut self) {
        let mut actions = std::mem::take(&mut self.actions);
        while let Some(place) = self.hosted.poll_next(clock::now(), &mut actions) {
            actions.drain(..).for_each(|action| self.carry_out(place, action));
            self.fence.review(place, &mut self.hosted, &mut self.devices);
        }
        self.actions = actions;
    }

    fn carry_out(&mut self, place: usize, action: Action) {
        let hosted_bus = self.hosted.hosted_bus(place);
        match action {
            Action::Transmit { port, datagram, copies, gap, .. } => {
                let train = Train { payload_bytes: datagram.len(), copies, gap };
                self.wire.transmit(clock::now(), End { controller: place, port }, datagram.into(), train);
            }
            Action::Save { ticket, slot, record } => {
                self.store.write(hosted_bus.bus, slot, record);
                self.store.ask_receipt(Receipt::Controller(place, ticket));
            }
            Action::Command { ticket, order } => {
                let (devices, epoch) = (hosted_bus.devices.clone(), self.fence.epoch());
                self.devices.command(Command { bus: hosted_bus.bus, devices, order, ticket, epoch });
            }
            Action::ProbeDevices => self.devices.probe(&hosted_bus.devices),
            Action::Report(event) => {
                self.event_log.note(hosted_bus.bus, &event);
                if let Some(observer) = &mut self.observer {
                    observer.report(hosted_bus.bus, event);
                }
            }
        }
    }

    fn saved(&mut self, receipt: Receipt) {
        match receipt {
            Receipt::Controller(place, ticket) => {
                self.hosted.mark_dirty(place).on_saved(clock::now(), ticket)
            }
            Receipt::Client(posting) => self.answer_once_saved(posting),
        }
    }

    fn answer_once_saved(&mut self, mut posting: Posting) {
        posting.unsaved.retain(|&(place, session)| self.hosted.mark_dirty(place).saved_session() < session);
        if posting.unsaved.is_empty() {
            reply(posting.answer, posting.refusals);
        } else {
            self.store.ask_receipt(Receipt::Client(posting));
        }
    }

    fn take_notice(&mut self, notice: Notice) {
        match notice {
            Notice::Confirmed(commands) => self.confirmed(commands),
            Notice::Conditions(conditions) => conditions
                .into_iter()
                .for_each(|(device, condition)| self.hosted.set_condition(device, condition)),
            Notice::LeaseWanted => self.fence.probe_wanted(&mut self.hosted, &self.devices),
        }
    }

    fn confirmed(&mut self, commands: Vec<Command>) {
        for command in commands {
            let place = self.hosted.place_of(command.bus);
            self.hosted.mark_dirty(place).on_devices_confirmed(clock::now(), command.ticket);
        }
    }

    fn answer(&mut self, request: Request) {
        match request {
            Request::Forecast(forecasts, issued, answer) => {
                let posting = self.take_forecasts(forecasts, issued, answer);
                self.poll_dirty();
                self.store.ask_receipt(Receipt::Client(posting));
            }
            Request::Status(answer) => reply(answer, self.status()),
            Request::Buses(only, answer) => {
                reply(answer, self.hosted.statuses(only, self.devices.statuses()))
            }
            Request::Reload => match self.reload() {
                Ok(()) => tracing::info!("reloaded"),
                Err(error) => tracing::error!(%error, "cannot reload; carrying on as before"),
            },
        }
    }

    fn take_forecasts(
        &mut self,
        forecasts: Vec<(BusId, Forecast)>,
        issued: UnixTime,
        answer: oneshot::Sender<Refusals>,
    ) -> Posting {
        let mut posting = Posting { answer, refusals: Refusals::new(), unsaved: Vec::new() };
        for (bus, forecast) in forecasts {
            let (place, session) = (self.hosted.place_of(bus), forecast.session);
            match self.hosted.give_forecast(place, forecast, issued) {
                Ok(()) => posting.unsaved.push((place, session)),
                Err(refusal) => posting.refusals.push((bus, refusal)),
            }
        }
        posting
    }

    fn status(&self) -> NodeStatus {
        let buses = self.hosted.statuses(None, self.devices.statuses());
        let mut phases = BTreeMap::new();
        for bus in &buses {
            *phases.entry(bus.phase).or_default() += 1;
        }
        let mut devices = BTreeMap::new();
        for device in buses.iter().flat_map(|bus| &bus.devices) {
            *devices.entry(device.state).or_default() += 1;
        }
        NodeStatus {
            name: self.bundle.config.name.clone(),
            version: env!("CARGO_PKG_VERSION").to_owned(),
            uptime_s: (clock::now() - self.started).as_secs_f64(),
            ready: !phases.contains_key(&Phase::Joining) && self.fence.is_ready(clock::now()),
            epoch: self.fence.epoch(),
            has_seen_second_copy: self.fence.has_seen_second_copy(),
            session: buses.iter().map(|bus| bus.forecast).max().unwrap_or_default(),
            oldest_session: buses.iter().map(|bus| bus.forecast).min().unwrap_or_default(),
            phases,
            devices,
            left_out_devices: buses
                .iter()
                .flat_map(|bus| &bus.applied)
                .map(|applied| applied.left_out.len())
                .sum(),
            proof_void_buses: buses.iter().filter(|bus| bus.proof_void.is_some()).count(),
            links_down: buses.iter().flat_map(|bus| &bus.links).filter(|link| !link.up).count(),
            clock_error_s: buses
                .iter()
                .filter_map(|bus| bus.clock_error_s)
                .max_by(|a, b| a.abs().total_cmp(&b.abs())),
            events: self.event_log.counts.clone(),
            reason: buses.into_iter().find_map(|bus| bus.reason),
            datagrams: self.wire.counters(),
            store: self.store.counters(),
        }
    }

    /// Changes nothing unless everything can be read.
    fn reload(&mut self) -> Result<(), BundleError> {
        let keyring = Keyring::read(&self.bundle.dir)?;
        let keys: Vec<_> =
            self.bundle.part.sites.iter().map(|site| keyring.of(site)).collect::<Result<_, _>>()?;
        self.wire.reload()?;
        for (place, keys) in keys.into_iter().enumerate() {
            keys.into_iter()
                .enumerate()
                .for_each(|(port, keys)| self.hosted.mark_dirty(place).set_keys(port, keys));
        }
        self.bundle.keys = keyring;
        Ok(())
    }
}

fn deliver(hosted: &mut Hosted, end: End, datagram: &[u8]) {
    hosted.mark_dirty(end.controller).on_datagram(clock::now(), end.port, datagram);
}

/// A client that has hung up needs no answer.
fn reply<T>(answer: oneshot::Sender<T>, value: T) {
    let _ = answer.send(value);
}
