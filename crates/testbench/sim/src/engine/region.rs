//! The machines of a few dozen buses, which one thread at a time moves through virtual time.
//!
//! A region moves by a lookahead or two at a time, which is about one event for each machine. So every event would find
//! its machine gone from the cache. But only the region's border has to keep that pace. A machine `d` hops inside may be
//! `d` lookaheads behind the border, or as far ahead. So the inside waits for as long as it can, and then leaps:
//!
//! ```text
//! hops from the border      0      1      2      3      4 or more
//! has reached, in ms     1000    950    900    850    800    just before a leap
//!                        1050   1100   1150   1200   1250    after it
//! ```

use super::{Event, Input};
use crate::Work;
use crate::log::{Entry, HostEvent};
use crate::machine::Machine;
use feederwide_host::Output;
use feederwide_model::{HostId, Instant};
use std::collections::BinaryHeap;
use std::ops::Range;
use std::time::Duration;

/// Machines are in *rings* by their hops from the border. The last has all that are further inside.
const RINGS: usize = 5;
const INNERMOST: usize = RINGS - 1;

pub(crate) struct Region {
    pub actors: Vec<Machine>,
    pub queue: EventQueue,
    /// By ring: the time before which it has handled every event. Adjacent rings differ by a lookahead at most.
    reached: [Instant; RINGS],
}

/// Where a region's hosts put all that they cause.
#[derive(Default)]
pub(crate) struct EventQueue {
    /// The true time at the machine whose turn it is.
    pub now: Instant,
    /// That machine.
    pub host: HostId,
    /// How many events the region's machines have caused.
    caused: u64,
    own: Range<u32>,
    /// By actor.
    rings: Vec<usize>,
    /// By ring.
    due: [BinaryHeap<Event>; RINGS],
    /// Events for the hosts of other regions.
    pub outbox: Vec<Event>,
    /// Each entry comes with its rank among those of its instant. Entries of one rank stay in the order of their causes.
    pub log: Vec<(usize, Entry)>,
    /// Whether one bus can cause an event at another of its machine in no time.
    has_direct_links: bool,
    /// All that the hosts have done since this was last taken.
    pub work: Work,
    /// Room for a host's outputs, kept to save allocations.
    pub outputs: Vec<Output>,
}

impl EventQueue {
    /// The machine whose turn it is causes an event at another.
    pub fn post(&mut self, at: Instant, to: HostId, input: Input) {
        self.caused += 1;
        self.insert(Event { at, actor: to.0, cause: (self.host.0, self.caused), input });
    }

    /// It causes one for itself.
    pub fn schedule(&mut self, at: Instant, input: Input) {
        self.post(at, self.host, input);
    }

    /// Something has happened at its controller of the bus with this index in the case.
    pub fn log(&mut self, bus: usize, what: HostEvent) {
        self.add_to_log(Entry { at: self.now, bus, host: Some(self.host), what });
    }

    /// Something has happened at a device of that bus.
    pub fn log_at_device(&mut self, bus: usize, what: HostEvent) {
        self.add_to_log(Entry { at: self.now, bus, host: None, what });
    }

    fn add_to_log(&mut self, entry: Entry) {
        self.log.push((if self.has_direct_links { self.host.0 as usize } else { entry.bus }, entry));
    }

    pub(super) fn datagrams_for(&self, actor: u32) -> Vec<Vec<u8>> {
        let mut events = Vec::from_iter(self.due.iter().flatten().filter(|event| event.actor == actor));
        events.sort_by(|one, other| other.cmp(one));
        let bytes = |event: &Event| {
            if let Input::Datagram { bytes, .. } = &event.input { Some(bytes.clone()) } else { None }
        };
        events.into_iter().filter_map(bytes).collect()
    }

    pub(super) fn insert(&mut self, event: Event) {
        if self.own.contains(&event.actor) {
            self.due[self.rings[(event.actor - self.own.start) as usize]].push(event)
        } else {
            self.outbox.push(event)
        }
    }
}

impl Region {
    /// `actors` are numbered from `first`.
    pub fn new(first: u32, actors: Vec<Machine>) -> Self {
        let own = first..first + actors.len() as u32;
        let has_direct_links =
            actors.iter().any(|actor| actor.world.layout == feederwide_channel::LinkLayout::Real);
        let queue =
            EventQueue { rings: rings(&own, &actors), own, has_direct_links, ..EventQueue::default() };
        Self { actors, queue, reached: Default::default() }
    }

    /// Gives each machine a turn.
    pub fn visit(&mut self, now: Instant, act: impl Fn(&mut Machine, &mut EventQueue)) {
        for actor in self.queue.own.clone() {
            let (machine, queue) = self.turn_of(actor, now);
            act(machine, queue);
        }
    }

    pub fn turn_of(&mut self, actor: u32, now: Instant) -> (&mut Machine, &mut EventQueue) {
        (self.queue.now, self.queue.host) = (now, HostId(actor));
        (&mut self.actors[(actor - self.queue.own.start) as usize], &mut self.queue)
    }

    /// Handles the border's events before `horizon`, and all that those may rest on. It handles none from `end` on, and
    /// all others once the horizon is there.
    pub fn run(&mut self, horizon: Instant, lookahead: Duration, end: Instant) {
        let leeway = |ring: usize| lookahead * ring as u32;
        let leaps = horizon == end || self.reached[INNERMOST] + leeway(INNERMOST) < horizon;
        let before = self.reached;
        for (ring, reached) in self.reached.iter_mut().enumerate() {
            let least =
                Instant::from_micros(horizon.as_micros().saturating_sub(leeway(ring).as_micros() as u64));
            *reached = if leaps { end.min(horizon + leeway(ring)) } else { least.max(*reached) };
        }
        while let Some(ring) = self.next_ring() {
            let Event { at, actor, input, .. } = self.queue.due[ring].pop().expect("it was just seen");
            assert!(at >= before[ring], "no event comes in its machine's past");
            let own = &mut self.actors[(actor - self.queue.own.start) as usize];
            self.queue.work.events += 1;
            (self.queue.now, self.queue.host) = (at, HostId(actor));
            own.take(input, &mut self.queue);
            if self.queue.due[ring].peek().is_none_or(|next| (next.at, next.actor) != (at, actor)) {
                own.react(&mut self.queue);
            }
        }
    }

    /// The ring with the earliest event that is to be handled now.
    fn next_ring(&self) -> Option<usize> {
        let next = |ring: usize| Some((self.queue.due[ring].peek()?.at, ring));
        let earliest = (0..RINGS).filter_map(next).filter(|&(at, ring)| at < self.reached[ring]).min();
        earliest.map(|(_, ring)| ring)
    }
}

/// The ring of each of the `actors`, which have the numbers `own`.
fn rings(own: &Range<u32>, actors: &[Machine]) -> Vec<usize> {
    // With standbys several machines log for one bus, and the order of their entries must not depend on the leaps.
    let mut rings =
        Vec::from_iter(actors.iter().map(|actor| if actor.world.has_standbys { 0 } else { INNERMOST }));
    for _ in 0..INNERMOST {
        for (place, actor) in actors.iter().enumerate() {
            let beside = |peer| if own.contains(&peer) { rings[(peer - own.start) as usize] + 1 } else { 0 };
            rings[place] = actor.peers().map(beside).fold(rings[place], usize::min);
        }
    }
    rings
}
