//! Carrying out what a host asks for.

use super::faults::meant;
use super::{Link, Machine};
use crate::engine::EventQueue;
use crate::log::HostEvent;
use feederwide_controller::{EventKind, Order};
use feederwide_faults::Trigger;
use feederwide_host::Output;
use feederwide_model::timings::CLOCK_ERROR;
use std::collections::BTreeSet;
use std::mem::take;

impl Machine {
    /// Logs what the tap has seen, and carries out the outputs. A death on the way leaves the rest undone.
    pub(super) fn carry_out_all(&mut self, queue: &mut EventQueue) {
        let Some(process) = &mut self.process else { return };
        let (seen, booted) = (take(&mut process.host.tap.seen), take(&mut process.host.tap.booted));
        if self.world.ends_former_copies && self.is_spare && !booted.is_empty() {
            queue.outputs.clear();
            return self.carry_on(None, queue);
        }
        queue.work.solves += take(&mut process.host.tap.solves);
        let mut outputs = take(&mut queue.outputs);
        for output in outputs.drain(..) {
            if self.process.is_some() {
                self.digests.add(queue.now, &output);
                self.carry_out(output, queue);
            }
        }
        queue.outputs = outputs;
        booted.into_iter().for_each(|place| self.record_boot(place, queue));
        seen.into_iter().for_each(|(place, what)| queue.log(self.buses[place].index, what));
    }

    fn carry_out(&mut self, output: Output, queue: &mut EventQueue) {
        match output {
            Output::ToBus { address, host, datagram, train } => {
                queue.work.datagrams += u64::from(train.copies);
                self.transmit(
                    Link::Buses { own: address.from, other: address.to },
                    host,
                    datagram,
                    train,
                    queue,
                );
            }
            Output::ToHost { host, datagram, train } => {
                queue.work.failover_bytes += train.wire_bytes();
                self.transmit(Link::Host(host), None, datagram, train, queue);
            }
            Output::Write { bus, slot, record } => {
                let place = self.place_of(bus);
                let process = self.process.as_mut().expect("only a live process writes");
                process.unsynced.push_back(place);
                self.usage.written_bytes += record.len() as u64;
                self.buses[place].disk.write(slot, record);
            }
            Output::Request { asker, device, request } => {
                let open = &mut self.process.as_mut().expect("only a live process asks").open;
                // A former supervisor's request is forgotten.
                open.retain(|(other, _)| (other.bus, other.position) != (asker.bus, asker.position));
                open.push((asker, request));
                // A bus that is switched out releases its devices, whatever their orders.
                if let feederwide_supervisor::Request::Write { change, .. } = request
                    && self.process.iter().any(|process| process.buses.contains(&asker.bus))
                {
                    let bus = self.buses[self.place_of(asker.bus)].index;
                    for place in self.operator.binding(super::unix_time(queue.now + CLOCK_ERROR, 0.0)) {
                        queue.log(bus, HostEvent::WroteUnderOrder(place, device, Box::new(change)));
                    }
                }
                if !self.intercepts(asker, device, request, queue)
                    && !self.ask_server(asker, device, request, queue)
                {
                    self.request(asker, device, request, queue);
                }
            }
            Output::Ordered(bus, mut order) => {
                if let Order::Apply { session, .. } = &mut order {
                    *session = meant(*session);
                }
                queue.log(self.buses[self.place_of(bus)].index, HostEvent::Told(order));
            }
            Output::Report(bus, mut event) => {
                event.session = meant(event.session);
                let (bus, kind, session) = (self.buses[self.place_of(bus)].index, event.kind, event.session);
                queue.work.votes += u64::from(kind == EventKind::Converged);
                queue.log(bus, HostEvent::Report(Box::new(event)));
                if let Some(trigger) = Trigger::pulled_by(kind) {
                    self.set_off_faults(bus, trigger, session, queue);
                }
            }
            Output::Started(home, epoch) => {
                let shard = self.config.buses.iter().filter(|bus| bus.home == home);
                let places = Vec::from_iter(shard.map(|bus| (self.place_of(bus.site.bus), (home, epoch))));
                let process = self.process.as_mut().expect("only a live process starts shards");
                process.starting.extend(places);
                process.epochs.insert(home, epoch);
            }
            Output::Stopped(home) => {
                self.dismiss_clients(home);
                self.record_stops(queue)
            }
            Output::LeftDevices(home) => {
                let is_stopped = |bus| self.shard_of(bus) == Some(home);
                let stopped =
                    BTreeSet::from_iter(self.buses.iter().map(|bus| bus.id).filter(|&bus| is_stopped(bus)));
                if let Some(process) = &mut self.process {
                    process.drivers.leave(|bus| stopped.contains(&bus));
                    process.servers.retain(|device, _| !stopped.contains(&self.atlas.devices[device].0));
                    process.open.retain(|(asker, _)| !stopped.contains(&asker.bus));
                }
            }
            Output::LeftUnsupplied | Output::LeasedUnsupplied(_) => {}
            Output::Extend { asker, until, .. } => self.extend(asker, until),
            Output::DeviceProblem(..) => {}
        }
    }
}
