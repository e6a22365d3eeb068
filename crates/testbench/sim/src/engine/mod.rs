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

mod event;
mod tile;

pub(crate) use event::{Event, EventQueue, Input, Origin};

use crate::Work;
use crate::log::Entry;
use crate::machine::Machine;
use feederwide_model::Instant;
use parking_lot::Mutex;
use rayon::prelude::*;
use std::collections::BTreeSet;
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
    lookahead: Duration,
    is_one_tile: bool,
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
    adjacent: Box<[u32]>,
    /// How many buses have their homes on it.
    buses: usize,
}

struct Actor {
    machine: Machine,
    /// What it has done since the log was last collected.
    log: Vec<Entry>,
    /// Of the tiles that it was the middle of.
    work: Work,
}

impl Cell {
    fn new(machine: Machine, number: u32) -> Self {
        let adjacent: BTreeSet<u32> = machine.peers().filter(|&peer| peer != number).collect();
        Self {
            buses: machine.home_buses(),
            actor: Mutex::new(Box::new(Actor { machine, log: Vec::new(), work: Work::default() })),
            inbox: Mutex::default(),
            reached: AtomicU64::new(0),
            place: AtomicUsize::new(0),
            adjacent: adjacent.into_iter().collect(),
        }
    }

    fn reached(&self) -> Instant {
        Instant::from_micros(self.reached.load(SeqCst))
    }
}

impl Engine {
    /// Machines are numbered in the order given.
    pub fn new(machines: impl Iterator<Item = Machine>, lookahead: Duration) -> Self {
        let cells = Vec::from_iter(machines.zip(0..).map(|(machine, number)| Cell::new(machine, number)));
        let is_small = cells.iter().map(|cell| cell.buses).sum::<usize>() <= BUSES_PER_TILE;
        Self {
            cells,
            lookahead,
            is_one_tile: is_small || lookahead < LEAST_LOOKAHEAD,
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
        let numbers = 0..self.cells.len() as u32;
        if self.is_one_tile {
            for number in numbers.filter(|&number| self.is_behind(number, end)) {
                Tile::around(self, number, usize::MAX, end).run();
            }
        } else {
            rayon::scope_fifo(|scope| numbers.for_each(|number| self.start(number, end, scope)));
        }
        assert!(self.cells.iter().all(|cell| cell.reached() == end), "no machine is left behind");
        self.now = end;
        let logs = self.cells.iter_mut().map(|cell| std::mem::take(&mut cell.actor.get_mut().log));
        let mut log = Vec::from_iter(logs.flatten());
        log.par_sort_by_key(|entry| (entry.at, entry.bus));
        log
    }

    /// Makes a task for the tile round a machine, if that is behind.
    ///
    /// A machine falls behind only when it or one next to it has been in a tile. Those are looked at again once the tile
    /// is given up, so a task that finds its machine taken can leave it.
    fn start<'a>(&'a self, middle: u32, end: Instant, scope: &rayon::ScopeFifo<'a>) {
        if self.is_behind(middle, end) {
            scope.spawn_fifo(move |scope| {
                if self.is_behind(middle, end) {
                    let touched = Tile::around(self, middle, BUSES_PER_TILE, end).run();
                    touched.into_iter().for_each(|number| self.start(number, end, scope));
                }
            });
        }
    }

    /// Whether it has yet to reach the end, and no machine next to it is further back. Then it can move.
    fn is_behind(&self, number: u32, end: Instant) -> bool {
        let (cell, reached) = (self.cell(number), self.cell(number).reached());
        reached < end && cell.adjacent.iter().all(|&other| self.cell(other).reached() >= reached)
    }

    fn cell(&self, number: u32) -> &Cell {
        &self.cells[number as usize]
    }

    fn post(&self, event: Event) {
        self.cell(event.actor).inbox.lock().push(event);
    }
}
