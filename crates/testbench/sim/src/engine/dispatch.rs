//! Hands out tiles to the threads, the one that is furthest behind first.

use super::Engine;
use feederwide_model::Instant;
use parking_lot::{Condvar, Mutex};
use std::collections::BTreeSet;

pub(super) struct Dispatcher<'a> {
    engine: &'a Engine,
    state: Mutex<State>,
    /// Idle threads sleep on this, where the pool's own would spin.
    has_changed: Condvar,
}

struct State {
    /// The machines that could be the middles of tiles, with the times that they had reached.
    middles: BTreeSet<(Instant, u32)>,
    /// By machine: the worker that has it.
    holders: Vec<Option<u16>>,
    /// By worker: the middles that wait for its tile.
    deferred: Vec<Vec<(Instant, u32)>>,
    busy: usize,
}

impl<'a> Dispatcher<'a> {
    pub fn new(engine: &'a Engine, middles: impl Iterator<Item = (Instant, u32)>, workers: u16) -> Self {
        let (holders, deferred) = (vec![None; engine.cells.len()], vec![Vec::new(); workers.into()]);
        let state = Mutex::new(State { middles: middles.collect(), holders, deferred, busy: 0 });
        Self { engine, state, has_changed: Condvar::new() }
    }

    /// Waits for a tile, and returns its machines from the middle outwards. There is none once all have reached the end.
    pub fn take(&self, worker: u16) -> Option<Vec<u32>> {
        let mut state = self.state.lock();
        loop {
            while let Some((reached, middle)) = state.middles.pop_first() {
                if self.engine.cell(middle).reached() != reached {
                    continue;
                }
                match state.claim(self.engine, middle, worker) {
                    Ok(tile) => {
                        state.busy += 1;
                        if !state.middles.is_empty() {
                            self.has_changed.notify_one();
                        }
                        return Some(tile);
                    }
                    Err(other) => state.deferred[usize::from(other)].push((reached, middle)),
                }
            }
            if state.busy == 0 {
                self.has_changed.notify_all();
                return None;
            }
            self.has_changed.wait(&mut state);
        }
    }

    /// Lets the other workers run out of tiles, so that one worker's panic is passed on and does not hang them.
    pub fn give_up(&self) {
        self.state.lock().busy -= 1;
        self.has_changed.notify_all();
    }

    /// Takes a tile back, with the `middles` that it has left behind. The worker must then take another.
    pub fn give_back(&self, worker: u16, tile: &[u32], middles: Vec<(Instant, u32)>) {
        let mut state = self.state.lock();
        tile.iter().for_each(|&number| state.holders[number as usize] = None);
        let deferred = std::mem::take(&mut state.deferred[usize::from(worker)]);
        state.middles.extend(middles.into_iter().chain(deferred));
        state.busy -= 1;
    }
}

impl State {
    /// The free machines nearest to `middle`. One close to another worker's tile could only creep, so that worker is
    /// returned instead.
    fn claim(&mut self, engine: &Engine, middle: u32, worker: u16) -> Result<Vec<u32>, u16> {
        let (mut tile, mut buses) = (Vec::new(), 0);
        let (mut ring, mut grown) = (&[middle][..], 0);
        loop {
            for &number in ring {
                match self.holders[number as usize] {
                    None => {
                        self.holders[number as usize] = Some(worker);
                        tile.push(number);
                        buses += engine.buses[number as usize];
                    }
                    Some(other) if other != worker && buses < engine.buses_per_tile / 2 => {
                        tile.iter().for_each(|&number| self.holders[number as usize] = None);
                        return Err(other);
                    }
                    Some(_) => {}
                }
            }
            match tile.get(grown).filter(|_| buses < engine.buses_per_tile) {
                Some(&inner) => (ring, grown) = (&engine.adjacent[inner as usize], grown + 1),
                None => return Ok(tile),
            }
        }
    }
}
