//! Conservative parallel discrete-event simulation, without a global clock.
//!
//! The actors are cut into regions. Nothing crosses a link in less than the *lookahead*, so a region may run up
//! to the least time that the regions next to it have reached, plus the lookahead (Chandy, Misra and Bryant). Each
//! thread takes a few adjacent regions at a time; see [`tiles`]. No thread waits at a barrier, so one that the operating
//! system sets aside holds up only its surroundings, and those only bit by bit.
//!
//! Every actor sees its events in the order of [`Event`], whatever the regions and threads. So one seed gives one
//! record.

mod event;
mod region;
mod tiles;

pub(crate) use event::{Event, Input, Origin};
pub(crate) use region::EventQueue;
pub(crate) use tiles::BUSES_PER_TILE;

use crate::Work;
use crate::log::Entry;
use crate::machine::Machine;
use feederwide_model::Instant;
use parking_lot::Mutex;
use rayon::prelude::*;
use region::Region;
use std::collections::BTreeSet;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::Duration;
use tiles::Waiting;

pub(crate) struct Engine {
    cells: Vec<Cell>,
    /// By actor.
    region_of: Vec<usize>,
    lookahead: Duration,
    now: Instant,
}

/// A region, with what other threads may touch while it runs. Aligned so that no two share a cache line.
#[repr(align(128))]
struct Cell {
    region: Mutex<Region>,
    inbox: Mutex<Vec<Event>>,
    /// The microsecond before which it has handled every event, and posted all that those caused.
    reached: AtomicU64,
    adjacent: Vec<usize>,
    /// How many buses have their homes in it.
    buses: usize,
}

impl Cell {
    fn reached(&self) -> Instant {
        Instant::from_micros(self.reached.load(Acquire))
    }
}

impl Engine {
    /// Actors are numbered in the order given. Those that are close in the tree should be close in it.
    pub fn new(regions: Vec<Vec<Machine>>, lookahead: Duration) -> Self {
        let region_of: Vec<usize> = regions
            .iter()
            .enumerate()
            .flat_map(|(index, actors)| std::iter::repeat_n(index, actors.len()))
            .collect();
        let cells = regions.into_iter().enumerate().map(|(index, actors)| {
            let regions = actors.iter().flat_map(Machine::peers).map(|peer| region_of[peer as usize]);
            let adjacent: BTreeSet<usize> = regions.filter(|&other| other != index).collect();
            let first = region_of.partition_point(|&region| region < index);
            Cell {
                buses: actors.iter().map(Machine::home_buses).sum(),
                region: Mutex::new(Region::new(first as u32, actors)),
                inbox: Mutex::default(),
                reached: AtomicU64::new(0),
                adjacent: adjacent.into_iter().collect(),
            }
        });
        Self { cells: cells.collect(), region_of, lookahead, now: Instant::default() }
    }

    /// Every event before this time has been handled.
    pub fn now(&self) -> Instant {
        self.now
    }

    pub fn machines(&mut self) -> impl Iterator<Item = &Machine> {
        self.cells.iter_mut().flat_map(|cell| &cell.region.get_mut().actors)
    }

    /// All that the hosts have done so far.
    pub fn work(&mut self) -> Work {
        self.cells.iter_mut().fold(Work::default(), |sum, cell| sum + cell.region.get_mut().queue.work)
    }

    /// Acts on every actor, between two runs.
    pub fn visit(&mut self, act: impl Fn(&mut Machine, &mut EventQueue) + Sync) {
        self.cells.par_iter_mut().for_each(|cell| {
            let region = cell.region.get_mut();
            region.actors.iter_mut().for_each(|actor| act(actor, &mut region.queue));
        });
        self.cells.iter().for_each(|cell| self.post(&mut cell.region.lock().queue));
    }

    /// Handles every event before `end`, and returns what happened in order of time.
    pub fn run_until(&mut self, end: Instant) -> Vec<Entry> {
        if let [only] = &mut self.cells[..] {
            only.region.get_mut().run(end);
        } else {
            let waiting = Mutex::new(Waiting::new(&self.cells, end));
            rayon::scope(|scope| self.work_on(&waiting, end, scope));
        }
        self.now = end;
        let mut log = Vec::new();
        self.cells
            .iter_mut()
            .for_each(|cell| log.extend(std::mem::take(&mut cell.region.get_mut().queue.log)));
        log.par_sort_by_key(|entry| (entry.at, entry.bus));
        log
    }

    /// Takes one tile after another, and calls for help while there are idle threads.
    ///
    /// It stops when it finds none. Whoever holds up the rest looks again after giving its tile back.
    fn work_on<'a>(&'a self, shared: &'a Mutex<Waiting>, end: Instant, scope: &rayon::Scope<'a>) {
        let mut tile = Vec::new();
        loop {
            let mut waiting = shared.lock();
            waiting.give_back(&self.cells, tile);
            tile = waiting.take(&self.cells, |cell| self.horizon(cell, end).is_some());
            if tile.is_empty() {
                waiting.workers -= 1;
                return;
            }
            let wants_help = waiting.workers < rayon::current_num_threads();
            waiting.workers += usize::from(wants_help);
            drop(waiting);
            if wants_help {
                scope.spawn(move |scope| self.work_on(shared, end, scope));
            }
            self.advance(&tile, end);
        }
    }

    /// Moves the regions of a tile as far as they can go.
    fn advance(&self, tile: &[usize], end: Instant) {
        let cells = tile.iter().map(|&index| &self.cells[index]);
        let mut regions = Vec::from_iter(cells.map(|cell| (cell, cell.region.lock())));
        let mut has_moved = true;
        while std::mem::take(&mut has_moved) {
            for (cell, region) in &mut regions {
                // The horizon is read first: all that is due before it is in the inbox by then.
                let Some(horizon) = self.horizon(cell, end) else { continue };
                cell.inbox.lock().drain(..).for_each(|event| region.queue.post(event));
                region.run(horizon);
                self.post(&mut region.queue);
                cell.reached.store(horizon.as_micros(), Release);
                has_moved = true;
            }
        }
    }

    /// How far a region may safely run, if that is further than it has.
    fn horizon(&self, cell: &Cell, end: Instant) -> Option<Instant> {
        let behind = cell.adjacent.iter().map(|&other| self.cells[other].reached()).fold(end, Instant::min);
        Some(end.min(behind + self.lookahead)).filter(|&horizon| horizon > cell.reached())
    }

    fn post(&self, queue: &mut EventQueue) {
        for event in queue.outbox.drain(..) {
            self.cells[self.region_of[event.actor as usize]].inbox.lock().push(event);
        }
    }
}
