//! Conservative parallel discrete-event simulation, without a global clock.
//!
//! Nothing crosses a link in less than the *lookahead*, so a machine may run that far ahead of the machines next to it
//! (Chandy, Misra and Bryant), and `n` times as far ahead of those `n` hops away.
//!
//! A bus has less than one event in each lookahead. If all moved in step, each event would have to fetch its bus from
//! main memory, which takes longer than the event itself. So a thread takes a [`Tile`]: a machine that has fallen behind, with as
//! many round it as fit a core's cache. Its middle gains many lookaheads at once. That leaves its edges behind, and they
//! become the middles of later tiles. No thread waits at a barrier, so one that the operating system sets aside holds
//! up only its surroundings.
//!
//! Every machine sees its events in the order of [`Event`], whatever the tiles and threads. So one seed gives one record.

mod dispatch;
mod event;
mod tile;

pub(crate) use event::{Event, EventQueue, Input, Origin};

use crate::Work;
use crate::log::Entry;
use crate::machine::Machine;
use dispatch::Dispatcher;
use feederwide_model::Instant;
use parking_lot::Mutex;
use rayon::prelude::*;
use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;
use tile::Tile;

/// About as many as fit a core's own cache.
const BUSES_PER_TILE: usize = 256;

/// With less lookahead than this, tiles could only creep. One tile of all machines jumps from each event to the next.
const LEAST_LOOKAHEAD: Duration = Duration::from_millis(1);

pub(crate) struct Engine {
    /// By machine.
    cells: Vec<Cell>,
    /// By machine: those that it has wires to.
    adjacent: Vec<Box<[u32]>>,
    /// By machine: how many buses have their homes on it.
    buses: Vec<usize>,
    lookahead: Duration,
    buses_per_tile: usize,
    now: Instant,
}

/// A machine, with what other threads may touch while it runs.
struct Cell {
    /// Locked for as long as it is in a tile.
    actor: Mutex<Box<Actor>>,
    /// Its events that are in no tile, in any order.
    inbox: Mutex<Vec<Event>>,
    /// The microsecond before which it has handled every event, and posted all that those caused.
    reached: AtomicU64,
    /// Its place in the last tile that it was in.
    place: AtomicUsize,
}

struct Actor {
    machine: Machine,
    /// What it has done since the log was last collected.
    log: Vec<Entry>,
    /// Of the tiles that it was the middle of.
    work: Work,
}

impl Cell {
    fn new(machine: Machine) -> Self {
        Self {
            actor: Mutex::new(Box::new(Actor { machine, log: Vec::new(), work: Work::default() })),
            inbox: Mutex::default(),
            reached: AtomicU64::new(0),
            place: AtomicUsize::new(0),
        }
    }

    fn reached(&self) -> Instant {
        Instant::from_micros(self.reached.load(SeqCst))
    }
}

impl Engine {
    /// Machines are numbered in the order given.
    pub fn new(machines: Vec<Machine>, lookahead: Duration) -> Self {
        let adjacent = |machine: &Machine| BTreeSet::from_iter(machine.peers()).into_iter().collect();
        Self {
            adjacent: machines.iter().map(adjacent).collect(),
            buses: machines.iter().map(Machine::home_buses).collect(),
            cells: machines.into_iter().map(Cell::new).collect(),
            lookahead,
            buses_per_tile: if lookahead < LEAST_LOOKAHEAD { usize::MAX } else { BUSES_PER_TILE },
            now: Instant::default(),
        }
    }

    /// Every event before this time has been handled.
    pub fn now(&self) -> Instant {
        self.now
    }

    pub fn machines(&mut self) -> impl Iterator<Item = &Machine> {
        self.cells.iter_mut().map(|cell| &cell.actor.get_mut().machine)
    }

    /// All that the hosts have done so far.
    pub fn work(&mut self) -> Work {
        self.cells.iter_mut().fold(Work::default(), |sum, cell| sum + cell.actor.get_mut().work)
    }

    /// Acts on every machine, between two runs.
    pub fn visit(&mut self, act: impl Fn(&mut Machine, &mut EventQueue) + Sync) {
        self.cells.par_iter().with_min_len(BUSES_PER_TILE).for_each(|cell| {
            let (mut actor, mut queue) = (cell.actor.lock(), EventQueue::default());
            act(&mut actor.machine, &mut queue);
            queue.posted.into_iter().for_each(|event| self.post(event));
            actor.log.append(&mut queue.log);
            actor.work = actor.work + queue.work;
        });
    }

    /// Handles every event before `end`, and returns what happened in order of time.
    pub fn run_until(&mut self, end: Instant) -> Vec<Entry> {
        let tiles = self.buses.iter().sum::<usize>().div_ceil(self.buses_per_tile);
        let workers = tiles.min(rayon::current_num_threads()).try_into().unwrap_or(u16::MAX);
        // All are level now. A few more middles than the rule finds get every thread going at once.
        let is_middle = |&number: &u32| number % 64 == 0 || self.is_behind(number, end);
        let middles = (0..self.cells.len() as u32).filter(is_middle).map(|number| (self.now, number));
        let (engine, dispatcher) = (&*self, &Dispatcher::new(self, middles, workers));
        rayon::in_place_scope(|scope| {
            (1..workers).for_each(|worker| scope.spawn(move |_| engine.work_on(dispatcher, worker, end)));
            engine.work_on(dispatcher, 0, end);
        });
        assert!(self.cells.iter().all(|cell| cell.reached() == end), "no machine is left behind");
        self.now = end;
        let logs = self.cells.iter_mut().map(|cell| std::mem::take(&mut cell.actor.get_mut().log));
        let mut log = Vec::from_iter(logs.flatten());
        log.par_sort_by_key(|entry| (entry.at, entry.bus));
        log
    }

    /// A machine falls behind only when it or one next to it has been in a tile, so only those are looked at.
    fn work_on(&self, dispatcher: &Dispatcher, worker: u16, end: Instant) {
        while let Some(tile) = dispatcher.take(worker) {
            let touched = catch_unwind(AssertUnwindSafe(|| Tile::new(self, &tile, end).run()))
                .unwrap_or_else(|panic| {
                    dispatcher.give_up();
                    resume_unwind(panic)
                });
            let times = touched.into_iter().map(|number| (self.cell(number).reached(), number));
            let middles = times.filter(|&(_, number)| self.is_behind(number, end));
            dispatcher.give_back(worker, &tile, middles.collect());
        }
    }

    /// Whether it has yet to reach the end, and is further back than all next to it. Of equals, the first counts as that.
    fn is_behind(&self, number: u32, end: Instant) -> bool {
        let own = (self.cell(number).reached(), number);
        own.0 < end
            && self.adjacent[number as usize].iter().all(|&other| (self.cell(other).reached(), other) >= own)
    }

    fn cell(&self, number: u32) -> &Cell {
        &self.cells[number as usize]
    }

    fn post(&self, event: Event) {
        self.cell(event.actor).inbox.lock().push(event);
    }
}
