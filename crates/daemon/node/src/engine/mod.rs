//! The event loop: gives the [`Host`] its inputs, and carries out what it asks for.

mod devices;
mod drain;
mod event_log;
mod former_orders;
mod handle;
mod load;
mod orders;
mod status;
mod stopping;
pub(crate) mod untimed;

pub(crate) use handle::Handle;

use crate::clock::{self, Timer};
use crate::devices::{News, configured};
use crate::extensions::{Extensions, Observer};
use crate::forecast::LoadPlace;
use crate::store::{Mark, Store};
use crate::wire::{Routes, Wire};
use crate::{Bundle, Keys};
use anyhow::{Context, Result, ensure};
use devices::Devices;
use event_log::EventLog;
use feederwide_controller::{ForecastError, ForecastRecord};
use feederwide_host::{Host, Output};
use feederwide_model::{BusId, HostId, Instant};
use handle::Request;
use load::Load;
use std::io;
use std::time::Duration;
use tokio::sync::mpsc;

/// After this long at its controllers, the loop sees to its socket, so that no amount of work costs it a lease.
const LONGEST_TURN: Duration = Duration::from_millis(100);

/// The buses that did not take a forecast, and why.
type Refusals = Vec<(BusId, ForecastError)>;

pub(crate) struct Engine {
    bundle: Bundle,
    /// What the program was built from.
    commit: &'static str,
    /// When it began to run this bundle.
    started: Instant,
    host: Host,
    outputs: Vec<Output>,
    wire: Wire,
    store: Store,
    drain_mark: Mark,
    devices: Devices,
    event_log: EventLog,
    load: Load,
    observer: Option<Box<dyn Observer>>,
    requests: mpsc::Receiver<Request>,
    /// Why no forecast can come from the broker.
    pub broker_problem: Option<String>,
    /// That of the bundle which it runs, with the keys.
    pub bundle_digest: Option<String>,
}

impl Engine {
    /// Boots the bundle's host from its store. Nothing is sent before [`run`](Self::run).
    pub fn boot(bundle: Bundle, extensions: Extensions, commit: &'static str) -> Result<(Self, Handle)> {
        let wire = Wire::bind(&bundle, extensions.scheduler)?;
        let data_dir = bundle.resolve(&bundle.config.data_dir);
        untimed::check_former_fleet(&bundle, &data_dir)?;
        let former_orders = former_orders::rescue(&bundle, &data_dir)?;
        let (store, saved) = Store::open(&data_dir, bundle.store_owner())?;
        untimed::check_start(&bundle, &saved)?;
        let saved = saved.into_iter().map(|(bus, records)| {
            (bus, records.into_iter().map(|(slot, record)| (slot, record.into())).collect())
        });
        let mut devices = Devices::default();
        devices.load(extensions.driver.or(configured(&bundle, &devices.clients)?), &bundle);
        let (mut entropy, mut outputs) = ([0; 32], Vec::new());
        getrandom::fill(&mut entropy).context("failed to draw random bytes")?;
        let mut config = bundle.host_config(devices.timing())?;
        config.settings.speaks = extensions.speaks;
        config.settings.inner_links = extensions.inner_links;
        let host = Host::boot(config, saved.collect(), entropy, (), clock::read(), &mut outputs);
        let mut observer = extensions.observer;
        if let Some(observer) = &mut observer {
            observer.started().context("failed to start recording events")?;
        }
        let (handle, requests) = Handle::new();
        let mut engine = Self {
            broker_problem: first_broker_problem(&bundle),
            bundle,
            bundle_digest: None,
            commit,
            started: clock::now(),
            host,
            outputs,
            wire,
            store,
            drain_mark: Mark::open(data_dir.join("drained")).context("failed to start a thread")?,
            devices,
            event_log: EventLog::default(),
            load: Load::default(),
            observer,
            requests,
        };
        // The host has them now, in far less room.
        engine.bundle.keys = Keys::default();
        engine.take_former_orders(former_orders, &data_dir);
        engine.host.set_drained(engine.drain_mark.is_set(), clock::now());
        engine.turn();
        let records: u32 = engine.bus_statuses(None).iter().map(|bus| bus.corrupt_records).sum();
        if records > 0 {
            tracing::warn!(records, "saved records are damaged; catching up");
        }
        Ok((engine, handle))
    }

    pub fn bundle(&self) -> &Bundle {
        &self.bundle
    }

    /// Runs for ever, unless the operating system's timers or sockets fail. It may be cancelled, and called again.
    pub async fn run(&mut self) -> io::Result<()> {
        let mut timer = Timer::new()?;
        loop {
            self.wire.dispatch(clock::now(), |datagram| self.host.on_datagram(clock::now(), datagram));
            let is_done = self.turn_until(clock::now() + LONGEST_TURN);
            self.load.note_turn(is_done, clock::now());
            let mut next = self.wire.next_due().into_iter().chain(self.host.next_timer()).min();
            if !is_done {
                // The runtime learns only now what has arrived.
                tokio::task::yield_now().await;
                self.wire.receive(|datagram| self.host.on_datagram(clock::now(), datagram));
                next = Some(clock::now());
            }
            // A busy engine must not starve the runtime's other tasks, nor keep it from noticing input.
            tokio::task::coop::consume_budget().await;
            tokio::select! {
                readable = self.wire.readable() => {
                    readable?;
                    self.wire.receive(|datagram| self.host.on_datagram(clock::now(), datagram));
                }
                outcome = timer.ring_by(next.unwrap_or(Instant::NEVER)) => outcome?,
                () = self.store.attempted() => self.host.on_synced(clock::now(), self.store.synced()),
                news = self.devices.news() => news.into_iter().for_each(|news| self.take_news(news)),
                Some(request) = self.requests.recv() => request(self),
            }
        }
    }

    /// Does all that is due. Nothing that a controller asks for here leaves the process before its reports do.
    fn turn(&mut self) {
        self.turn_until(Instant::NEVER);
    }

    /// The same, but for what is left at the `end`. Returns whether that is nothing. Leases come first in each turn.
    fn turn_until(&mut self, end: Instant) -> bool {
        self.host.wake(clock::now());
        let is_done = loop {
            let now = clock::read();
            let has_stepped = self.host.step(now, &mut self.outputs);
            self.carry_out_all();
            if !has_stepped || now.instant >= end {
                break !has_stepped;
            }
        };
        if let Some(observer) = &mut self.observer {
            observer.flush(self.store.counters());
        }
        self.store.submit();
        is_done
    }

    fn carry_out_all(&mut self) {
        let host = &self.host;
        self.devices
            .clients
            .note_saved(|device| host.memo_of(device).filter(|_| host.is_record_durable(device)));
        let mut outputs = std::mem::take(&mut self.outputs);
        outputs.drain(..).for_each(|output| self.carry_out(output));
        self.outputs = outputs;
    }

    fn carry_out(&mut self, output: Output) {
        match output {
            Output::ToBus { address, host, datagram, train } => {
                self.wire.transmit(clock::now(), address, host, datagram.into(), train)
            }
            Output::ToHost { host, datagram, train } => {
                self.wire.transmit_to_host(clock::now(), host, datagram.into(), train)
            }
            Output::Write { bus, slot, record } => self.store.write(bus, slot, record.to_vec()),
            Output::Request { asker, device, request } => {
                self.devices.request(asker, device, request, &self.host)
            }
            Output::Extend { device, until, .. } => self.devices.extend(device, until, &self.host),
            Output::DeviceProblem(device, problem) => {
                self.event_log.note_device(device, problem, clock::now())
            }
            Output::Ordered(..) => {}
            Output::Report(bus, event) => {
                self.event_log.note(bus, &event, self.bundle.part.differs_in.as_deref());
                if let Some(observer) = &mut self.observer {
                    observer.report(bus, event);
                }
            }
            Output::Started(home, epoch) => {
                tracing::info!(shard = home.0, epoch = epoch.0, "starting a shard's controllers");
                self.devices.start(home);
                self.note_lease(home, true);
            }
            Output::Stopped(home) => {
                tracing::warn!(shard = home.0, "a shard's lease has ended, or another copy has displaced it");
                self.devices.dismiss_clients(home);
                self.note_lease(home, false);
            }
            Output::LeftDevices(home) => self.devices.stop(home),
            Output::LeftUnsupplied => self.devices.leave_unsupplied(),
            Output::LeasedUnsupplied(bus) => {
                if let Some(observer) = &mut self.observer {
                    observer.lease_changed(&[bus], true);
                }
            }
        }
    }

    fn take_news(&mut self, news: News) {
        match news {
            News::Answer(device, answer) => {
                if let Some(asker) = self.devices.take_asker(device, &answer) {
                    self.host.on_answer(asker, *answer);
                }
            }
            News::Measured(bus, asked, measurement) => self.host.on_measurement(asked, bus, measurement),
            News::Unmeasured(bus) => self.devices.failed_meters.extend([bus]),
        }
    }

    fn note_lease(&mut self, home: HostId, is_held: bool) {
        let plan = self.bundle.part.failover.as_ref().filter(|plan| plan.has_standbys());
        if let (Some(observer), Some(buses)) =
            (&mut self.observer, plan.and_then(|plan| plan.shards.get(&home)))
        {
            observer.lease_changed(buses, is_held);
        }
    }

    /// Hands forecasts to buses of this node. The future ends once those that took them have them on disk.
    pub fn take_forecasts(
        &mut self,
        records: Vec<(BusId, ForecastRecord)>,
    ) -> (Refusals, impl Future + use<>) {
        let mut refusals = Refusals::new();
        for (bus, record) in records {
            let outcome = self.host.on_forecast(clock::read(), bus, record, &mut self.outputs);
            refusals.extend(outcome.err().map(|refusal| (bus, refusal)));
        }
        self.carry_out_all();
        (refusals, self.store.all_synced())
    }

    /// Tells each bus of its share of a forecast that has been refused.
    pub fn note_refused(&mut self, records: &[(BusId, ForecastRecord)]) {
        for (bus, record) in records {
            self.host.on_refused_forecast(clock::read().instant, *bus, record, &mut self.outputs);
        }
        self.carry_out_all();
    }

    /// The places that have a load in their bus's last forecast.
    pub fn loaded_places(&self) -> std::collections::BTreeSet<LoadPlace> {
        self.bundle.part.sites.iter().flat_map(|site| self.loaded_at(site.bus)).collect()
    }

    /// Those at the buses of these `records`, in the forecast before.
    /// One that has had no forecast counts as loaded if it is so `in_case`.
    pub fn loaded_before(
        &self,
        records: &[(BusId, ForecastRecord)],
        in_case: &std::collections::BTreeSet<BusId>,
    ) -> std::collections::BTreeSet<LoadPlace> {
        let newer = records.iter().filter(|(bus, record)| {
            self.host.newest_forecast(*bus).is_some_and(|newest| newest.session() < record.session())
        });
        let buses = records.iter().map(|&(bus, _)| bus);
        let first = buses.filter(|&bus| in_case.contains(&bus) && self.host.newest_forecast(bus).is_none());
        newer.flat_map(|(bus, _)| self.loaded_at(*bus)).chain(first.map(|bus| (bus, None))).collect()
    }

    fn loaded_at(&self, bus: BusId) -> Vec<LoadPlace> {
        let Some(ForecastRecord { forecast, .. }) = self.host.newest_forecast(bus) else { return Vec::new() };
        let parts = forecast.phase_loads.iter().map(|part| (Some(part.connection), part.load));
        let loads = parts.chain(forecast.phase_loads.is_empty().then_some((None, forecast.load)));
        loads
            .filter(|(_, load)| *load != Default::default())
            .map(|(connection, _)| (bus, connection))
            .collect()
    }

    /// Takes a bundle in which nothing but the keys differs.
    pub fn reload_keys(&mut self, bundle: &Bundle) -> Result<()> {
        let config = bundle.host_config(self.devices.timing())?;
        self.wire.scheduler.reload()?;
        self.host.reload(config, clock::read(), &mut self.outputs);
        Ok(())
    }

    /// Takes a bundle with other sites or settings. Of the `extensions`, only the driver is replaced.
    pub fn reload(&mut self, bundle: Bundle, extensions: Extensions) -> Result<()> {
        let fixed = |bundle: &Bundle| (bundle.config.links.listen, bundle.config.data_dir.clone());
        let is_possible = fixed(&bundle) == fixed(&self.bundle);
        ensure!(is_possible, "failed to reload: a new links.listen or data_dir needs a restart");
        let is_same_fleet = bundle.part.fleet == self.bundle.part.fleet;
        ensure!(is_same_fleet, "failed to reload: a bundle that was provisioned anew needs a restart");
        let driver = extensions.driver.or(configured(&bundle, &self.devices.clients)?);
        let config = bundle.host_config(driver.as_ref().map(|driver| driver.timing()))?;
        ensure!(
            !self.host.is_newer_than(&config),
            "failed to reload: the bundle is older than the one that is running. To undo a change, use `feederwide change`"
        );
        let routes = Routes::new(&bundle, Some(&self.wire.routes))?;
        self.turn();
        let now = clock::read().instant;
        let running = self.bundle.part.sites.iter().filter(|site| self.host.is_running(site.bus, now));
        let driven = running.flat_map(|site| site.equipment()).collect();
        untimed::check_reload(&bundle, self.host.device_records(), &driven)?;
        self.wire.scheduler.reload()?;
        self.wire.reroute(routes);
        self.host.reload(config, clock::read(), &mut self.outputs);
        self.carry_out_all();
        let unanswered = self.devices.load(driver, &bundle);
        unanswered.into_iter().for_each(|(asker, answer)| self.host.on_answer(asker, answer));
        self.broker_problem = first_broker_problem(&bundle);
        (self.bundle, self.started) = (Bundle { keys: Keys::default(), ..bundle }, clock::now());
        Ok(())
    }
}

/// Each bundle has a connection of its own, if it has a broker.
fn first_broker_problem(bundle: &Bundle) -> Option<String> {
    bundle.config.broker.as_ref().map(|_| "not connected yet".to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BrokerConfig, Part};

    /// Its controllers would carry the votes of one fleet into the other, in which buses may have other hosts.
    #[tokio::test]
    async fn a_bundle_of_another_fleet_is_not_reloaded() {
        let dir = tempfile::tempdir().unwrap();
        let of =
            |fleet| Bundle { dir: dir.path().into(), ..Bundle::for_test(Part { fleet, ..Part::default() }) };
        let (mut engine, _) = Engine::boot(of(1), Extensions::default(), "").unwrap();
        assert!(
            engine.reload(of(2), Extensions::default()).unwrap_err().to_string().contains("needs a restart")
        );
    }

    #[tokio::test]
    async fn a_node_opens_its_store_for_the_fleet_of_its_bundle() {
        let dir = tempfile::tempdir().unwrap();
        let part = Part { fleet: 2, ..Part::default() };
        let bundle = Bundle { dir: dir.path().into(), ..Bundle::for_test(part) };
        let data_dir = bundle.resolve(&bundle.config.data_dir);
        let _node = Engine::boot(bundle, Extensions::default(), "").unwrap();
        let is_readable_by =
            |fleet| crate::read_store(&data_dir, crate::StoreOwner { fleet, ..Default::default() }).is_ok();
        assert_eq!([0, 2].map(is_readable_by), [false, true]);
    }

    #[tokio::test]
    async fn a_reload_that_removes_the_broker_removes_its_problem() {
        let dir = tempfile::tempdir().unwrap();
        let without = Bundle { dir: dir.path().into(), ..Bundle::for_test(Part::default()) };
        let mut with = without.clone();
        with.config.broker = Some(BrokerConfig { address: "ash".into(), certificate: "ash.pem".into() });
        let (mut engine, _) = Engine::boot(without.clone(), Extensions::default(), "").unwrap();
        for (bundle, has_problem) in [(with, true), (without, false)] {
            engine.reload(bundle, Extensions::default()).unwrap();
            assert_eq!(engine.status().broker_problem.is_some(), has_problem);
        }
    }
}
