//! Conservative parallel discrete-event simulation, without a global clock.
//!
//! The actors are cut into regions. Nothing crosses a link in less than the *lookahead*, so a region may run up
//! to the least time that the regions next to it have reached, plus the lookahead (Chandy, Misra and Bryant). A
//! region that can move is a task for any idle thread. No thread waits at a barrier, so one that the operating
//! system sets aside holds up only its surroundings, and those only bit by bit.
//!
//! With standbys, each region is next to a hundred others or more, so none could get ahead, and asking them all would cost more
//! than its events. Then they move in lockstep.
//!
//! Every actor sees its events in the order of [`Event`], whatever the regions and threads. So one seed gives one
//! record.

mod event;
mod region;

pub(crate) use event::{Event, Input};
pub(crate) use region::EventQueue;

use crate::log::Entry;
use crate::machine::Machine;
use crate::{Digests, Work};
use feederwide_model::Instant;
use parking_lot::Mutex;
use rayon::prelude::*;
use region::Region;
use std::collections::BTreeSet;
use std::mem::take;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

pub(crate) struct Engine {
    cells: Vec<Cell>,
    /// By actor.
    region_of: Vec<usize>,
    lookahead: Duration,
    is_in_lockstep: bool,
    now: Instant,
}

/// A region, with what other threads may touch while it runs. Aligned so that no two share a cache line.
#[repr(align(128))]
struct Cell {
    region: Mutex<Region>,
    inbox: Mutex<Vec<Event>>,
    /// The microsecond before which its border has handled every event, and posted all that those caused.
    reached: AtomicU64,
    /// Whether a task for it exists.
    claimed: AtomicBool,
    adjacent: Vec<usize>,
}

impl Engine {
    /// Actors are numbered in the order given. Those that are close in the tree should be close in it.
    pub fn new(regions: Vec<Vec<Machine>>, lookahead: Duration) -> Self {
        let homes = regions.iter().enumerate().map(|(index, actors)| vec![index; actors.len()]);
        let region_of: Vec<usize> = homes.flatten().collect();
        let is_in_lockstep = regions.iter().flatten().any(|actor| actor.world.has_standbys);
        let cells = regions.into_iter().enumerate().map(|(index, actors)| {
            let regions = actors.iter().flat_map(Machine::peers).map(|peer| region_of[peer as usize]);
            let adjacent: BTreeSet<usize> = regions.filter(|&other| other != index).collect();
            let first = region_of.partition_point(|&region| region < index);
            Cell {
                region: Mutex::new(Region::new(first as u32, actors)),
                inbox: Mutex::default(),
                reached: AtomicU64::new(0),
                claimed: AtomicBool::new(false),
                adjacent: adjacent.into_iter().collect(),
            }
        });
        Self { cells: cells.collect(), region_of, lookahead, is_in_lockstep, now: Instant::default() }
    }

    /// Every event before this time has been handled.
    pub fn now(&self) -> Instant {
        self.now
    }

    pub fn machines(&mut self) -> impl Iterator<Item = &Machine> {
        self.cells.iter_mut().flat_map(|cell| &cell.region.get_mut().actors)
    }

    /// Of all that the hosts have asked for.
    pub fn digests(&self) -> Digests {
        let mut all = Digests::default();
        for cell in &self.cells {
            cell.region.lock().actors.iter().for_each(|machine| all.append(&machine.digests));
        }
        all
    }

    /// All that the hosts have done since the last call.
    pub fn take_work(&mut self) -> Work {
        Work::sum(self.cells.iter_mut().map(|cell| take(&mut cell.region.get_mut().queue.work)))
    }

    /// Acts on every actor, between two runs.
    pub fn visit(&mut self, act: impl Fn(&mut Machine, &mut EventQueue) + Sync) {
        self.cells.par_iter_mut().for_each(|cell| cell.region.get_mut().visit(self.now, &act));
        self.cells.iter().for_each(|cell| self.post(&mut cell.region.lock().queue));
    }

    /// Acts on one actor, between two runs.
    pub fn act_on<T>(&mut self, actor: usize, act: impl FnOnce(&mut Machine, &mut EventQueue) -> T) -> T {
        let mut region = self.cells[self.region_of[actor]].region.lock();
        let (machine, queue) = region.turn_of(actor as u32, self.now);
        let result = act(machine, queue);
        self.post(queue);
        result
    }

    pub fn look_at<T>(&self, actor: usize, look: impl FnOnce(&Machine) -> T) -> T {
        look(self.cells[self.region_of[actor]].region.lock().turn_of(actor as u32, self.now).0)
    }

    /// Those that are on their way to an actor, from within its region.
    pub fn datagrams_for(&self, actor: usize) -> Vec<Vec<u8>> {
        self.cells[self.region_of[actor]].region.lock().queue.datagrams_for(actor as u32)
    }

    /// Handles every event before `end`, and returns what happened in order of time.
    pub fn run_until(&mut self, end: Instant) -> Vec<Entry> {
        if let [only] = &mut self.cells[..] {
            only.region.get_mut().run(end, self.lookahead, end);
        } else if self.is_in_lockstep {
            rayon::scope(|_| self.run_in_lockstep(end));
        } else {
            rayon::scope(|scope| (0..self.cells.len()).for_each(|index| self.start(index, end, scope)));
        }
        self.now = end;
        let mut log = Vec::new();
        self.cells.iter_mut().for_each(|cell| log.extend(take(&mut cell.region.get_mut().queue.log)));
        log.par_sort_by_key(|(rank, entry)| (entry.at, *rank));
        log.into_iter().map(|(_, entry)| entry).collect()
    }

    fn run_in_lockstep(&self, end: Instant) {
        let mut reached = self.now;
        while reached < end {
            reached = end.min(reached + self.lookahead);
            self.cells.par_iter().for_each(|cell| self.advance(cell, reached, end));
        }
    }

    /// Makes a task for a region, if it can move and has none.
    fn start<'a>(&'a self, index: usize, end: Instant, scope: &rayon::Scope<'a>) {
        let cell = &self.cells[index];
        if !cell.claimed.load(SeqCst) && self.horizon(cell, end).is_some() && !cell.claimed.swap(true, SeqCst)
        {
            scope.spawn(move |scope| {
                // The horizon is read first: all that is due before it is in the inbox by then.
                if let Some(horizon) = self.horizon(cell, end) {
                    self.advance(cell, horizon, end);
                    cell.reached.store(horizon.as_micros(), SeqCst);
                }
                // The claim is given up before looking again, so that no neighbour's progress goes unnoticed.
                cell.claimed.store(false, SeqCst);
                cell.adjacent.iter().chain([&index]).for_each(|&next| self.start(next, end, scope));
            });
        }
    }

    fn advance(&self, cell: &Cell, horizon: Instant, end: Instant) {
        let mut region = cell.region.lock();
        cell.inbox.lock().drain(..).for_each(|event| region.queue.insert(event));
        region.run(horizon, self.lookahead, end);
        self.post(&mut region.queue);
    }

    /// How far a region may safely run, if that is further than it has.
    fn horizon(&self, cell: &Cell, end: Instant) -> Option<Instant> {
        let reached = |cell: &Cell| Instant::from_micros(cell.reached.load(SeqCst));
        let horizons = cell.adjacent.iter().map(|&other| reached(&self.cells[other]) + self.lookahead);
        Some(horizons.fold(end, Instant::min)).filter(|&horizon| horizon > reached(cell))
    }

    fn post(&self, queue: &mut EventQueue) {
        for event in queue.outbox.drain(..) {
            self.cells[self.region_of[event.actor as usize]].inbox.lock().push(event);
        }
    }
}
