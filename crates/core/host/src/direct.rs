//! The direct links between a shard's controllers, and the [blocks](crate::block) that they form.

use crate::block::Block;
use crate::schedule::Task;
use crate::{Host, Tap};
use feederwide_controller::{Controller, InnerLinks};
use feederwide_model::{Instant, Port};

impl<T: Tap> Host<T> {
    /// Finds the direct links and the blocks, after a reload.
    pub(crate) fn find_blocks(&mut self) {
        for place in 0..self.buses.len() {
            let ports = 0..self.buses[place].config.site.neighbours.len();
            let direct = ports.map(|port| self.other_end(place, port)).collect();
            (self.buses[place].direct, self.buses[place].block) = (direct, None);
        }
        (self.blocks, self.wave) = (Vec::new(), Vec::new());
        self.steps_wanted = vec![Instant::NEVER; self.buses.len()];
        // A block begins with its bus nearest the source. It has none only if old bundles have closed a ring.
        let is_fed_from_outside = |&place: &usize| {
            let bus = &self.buses[place];
            bus.config.site.parent_port().is_none_or(|port| bus.direct[port].is_none())
        };
        let (firsts, others): (Vec<_>, Vec<_>) = (0..self.buses.len()).partition(is_fed_from_outside);
        for place in firsts.into_iter().chain(others) {
            let bus = &self.buses[place];
            let shares_shard = self.shards[bus.shard].places.len() > 1;
            if bus.block.is_none() && shares_shard && self.settings.inner_links == InnerLinks::Direct {
                self.add_block(place);
            }
        }
    }

    fn other_end(&self, place: usize, port: Port) -> Option<(usize, Port)> {
        let own = &self.buses[place];
        let other = self.place_of(own.config.site.neighbours[port])?;
        let theirs = &self.buses[other];
        let their_port = theirs.config.site.neighbours.iter().position(|&bus| bus == own.config.site.bus)?;
        let is_direct = self.settings.inner_links == InnerLinks::Direct && theirs.shard == own.shard;
        is_direct.then_some((other, their_port))
    }

    fn add_block(&mut self, first: usize) {
        let (mut order, mut borders, mut ahead) = (Vec::new(), Vec::new(), vec![(first, None)]);
        while let Some((place, port)) = ahead.pop() {
            let bus = &mut self.buses[place];
            if bus.block.is_none() {
                bus.block = Some(self.blocks.len());
                order.push((place, port));
                borders.extend(bus.direct.contains(&None).then_some(place));
                ahead.extend(bus.direct.iter().rev().flatten().map(|&(other, port)| (other, Some(port))));
            }
        }
        self.blocks.push(Block::new(order, borders));
    }

    /// Lets `act` at both ends of a direct link, if both run. Returns the neighbour's place with the result.
    pub(crate) fn across<R>(
        &mut self,
        place: usize,
        port: Port,
        act: impl FnOnce(&mut Controller, &mut Controller, Port) -> R,
    ) -> Option<(usize, R)> {
        let (other, their_port) = self.buses[place].direct[port]?;
        let [own, theirs] = self.buses.get_disjoint_mut([place, other]).ok()?;
        let neighbour = &mut theirs.running.as_mut()?.controller;
        let result = act(&mut own.running.as_mut()?.controller, neighbour, their_port);
        self.tap.given_datagram(&theirs.config.site, neighbour, their_port);
        Some((other, result))
    }

    /// Hands the neighbour on `port` all that the controller at `place` has for it.
    pub(crate) fn hand_over(&mut self, place: usize, port: Port, now: Instant) {
        if let Some((other, ())) =
            self.across(place, port, |own, theirs, their_port| own.hand_over(port, theirs, their_port, now))
        {
            self.schedule.mark(Task::Controller(other));
        }
    }

    /// Connects a controller that has just booted to those beside it.
    pub(crate) fn connect(&mut self, place: usize, now: Instant) {
        for port in 0..self.buses[place].direct.len() {
            let connect = |own: &mut Controller, theirs: &mut Controller, their_port| {
                own.connect(port, now);
                theirs.connect(their_port, now);
                their_port
            };
            let Some((other, their_port)) = self.across(place, port, connect) else { continue };
            self.schedule.mark(Task::Controller(other));
            if self.buses[other].running.as_ref().is_some_and(|running| running.is_caught_up) {
                self.doubt_lease(other, their_port, now);
            }
        }
    }

    /// Tells those beside a bus that its controller has stopped, and that the next has to wait.
    pub(crate) fn disconnect(&mut self, place: usize, now: Instant) {
        for (other, their_port) in self.buses[place].direct.clone().into_iter().flatten() {
            self.tell_controller(other, |controller| controller.disconnect(their_port, now));
        }
    }
}
