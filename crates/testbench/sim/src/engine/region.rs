//! A few dozen hosts that one thread at a time moves through virtual time.

use super::Event;
use crate::Work;
use crate::host::Host;
use crate::log::Entry;
use feederwide_controller::Action;
use feederwide_model::Instant;
use std::collections::BinaryHeap;
use std::ops::Range;

pub(crate) struct Region {
    pub hosts: Vec<Host>,
    pub agenda: Agenda,
}

/// Where a region's hosts put all that they cause.
pub(crate) struct Agenda {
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

impl Agenda {
    pub fn post(&mut self, event: Event) {
        if self.own.contains(&event.host) { self.due.push(event) } else { self.outbox.push(event) }
    }
}

impl Region {
    /// `hosts` are numbered from `first`.
    pub fn new(first: u32, hosts: Vec<Host>) -> Self {
        let own = first..first + hosts.len() as u32;
        let agenda = Agenda {
            own,
            due: BinaryHeap::new(),
            outbox: Vec::new(),
            log: Vec::new(),
            work: Work::default(),
            actions: Vec::new(),
        };
        Self { hosts, agenda }
    }

    /// Handles every event before `horizon`.
    pub fn run(&mut self, horizon: Instant) {
        while self.agenda.due.peek().is_some_and(|next| next.at < horizon) {
            let Event { at, host, input, .. } = self.agenda.due.pop().expect("it was just seen");
            let own = &mut self.hosts[(host - self.agenda.own.start) as usize];
            self.agenda.work.events += 1;
            own.take(at, input, &mut self.agenda);
            if self.agenda.due.peek().is_none_or(|next| (next.at, next.host) != (at, host)) {
                own.react(at, &mut self.agenda);
            }
        }
    }
}
