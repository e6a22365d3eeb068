//! A few dozen hosts that one thread at a time moves through virtual time.

use super::{Event, Input};
use crate::Work;
use crate::host::{Host, Machine};
use crate::log::Entry;
use feederwide_controller::Action;
use feederwide_model::Instant;
use std::collections::BinaryHeap;
use std::ops::Range;

/// Whatever events are delivered to.
pub(crate) enum Actor {
    Host(Box<Host>),
    Machine(Box<Machine>),
}

impl Actor {
    /// The actors of other machines that it can cause events for.
    pub fn peers(&self) -> Vec<u32> {
        let (wires, candidates) = match self {
            Self::Host(host) => (host.wires(), host.candidates()),
            Self::Machine(machine) => (machine.wires(), &[][..]),
        };
        wires
            .iter()
            .flat_map(|wire| &wire.ends)
            .map(|&(_, actor)| actor)
            .chain(candidates.iter().copied())
            .collect()
    }

    fn take(&mut self, now: Instant, input: Input, queue: &mut EventQueue) {
        match self {
            Self::Host(host) => host.take(now, input, queue),
            Self::Machine(machine) => machine.take(now, input, queue),
        }
    }

    fn react(&mut self, now: Instant, queue: &mut EventQueue) {
        match self {
            Self::Host(host) => host.react(now, queue),
            Self::Machine(machine) => machine.react(now, queue),
        }
    }
}

pub(crate) struct Region {
    pub actors: Vec<Actor>,
    pub queue: EventQueue,
}

/// Where a region's hosts put all that they cause.
pub(crate) struct EventQueue {
    own: Range<u32>,
    due: BinaryHeap<Event>,
    /// Events for the hosts of other regions.
    pub outbox: Vec<Event>,
    pub log: Vec<Entry>,
    /// All that the hosts have done so far.
    pub work: Work,
    /// Room for a controller's actions, kept to save allocations.
    pub actions: Vec<Action>,
}

impl EventQueue {
    pub fn post(&mut self, event: Event) {
        if self.own.contains(&event.actor) { self.due.push(event) } else { self.outbox.push(event) }
    }
}

impl Region {
    /// `actors` are numbered from `first`.
    pub fn new(first: u32, actors: Vec<Actor>) -> Self {
        let own = first..first + actors.len() as u32;
        let queue = EventQueue {
            own,
            due: BinaryHeap::new(),
            outbox: Vec::new(),
            log: Vec::new(),
            work: Work::default(),
            actions: Vec::new(),
        };
        Self { actors, queue }
    }

    /// Handles every event before `horizon`.
    pub fn run(&mut self, horizon: Instant) {
        while self.queue.due.peek().is_some_and(|next| next.at < horizon) {
            let Event { at, actor, input, .. } = self.queue.due.pop().expect("it was just seen");
            let own = &mut self.actors[(actor - self.queue.own.start) as usize];
            self.queue.work.events += 1;
            own.take(at, input, &mut self.queue);
            if self.queue.due.peek().is_none_or(|next| (next.at, next.actor) != (at, actor)) {
                own.react(at, &mut self.queue);
            }
        }
    }
}
