//! Which regions a thread takes next.
//!
//! A bus has about one event in each lookahead. If all regions moved in step, each event would have to fetch its bus
//! from main memory, and that takes longer than the event itself. So a thread takes a *tile*: the region that is furthest
//! behind, with as many round it as fit a core's cache. It moves them until none can go on. One that is `n` regions
//! from the tile's edge can gain `n` lookaheads on its surroundings, and twice that if it began as far behind.
//! The edges are then furthest behind, and so become the middles of later tiles.

use super::Cell;
use feederwide_model::Instant;
use std::collections::BTreeSet;

/// About as many as fit a core's own cache.
pub(crate) const BUSES_PER_TILE: usize = 128;

/// The regions that are yet to reach the end of a run, and that no thread has.
pub(super) struct Waiting {
    by_time: BTreeSet<(Instant, usize)>,
    end: Instant,
    /// The tasks that are taking tiles.
    pub workers: usize,
}

impl Waiting {
    pub fn new(cells: &[Cell], end: Instant) -> Self {
        let mut waiting = Self { by_time: BTreeSet::new(), end, workers: 1 };
        waiting.give_back(cells, 0..cells.len());
        waiting
    }

    /// The next tile, from its middle outwards. It is empty if every region is done, taken or held up by a taken one.
    pub fn take(&mut self, cells: &[Cell], can_move: impl Fn(&Cell) -> bool) -> Vec<usize> {
        let Some(&first) = self.by_time.iter().find(|&&(_, index)| can_move(&cells[index])) else {
            return Vec::new();
        };
        self.by_time.remove(&first);
        let (mut tile, mut buses, mut grown) = (vec![first.1], cells[first.1].buses, 0);
        while let Some(&inner) = tile.get(grown) {
            for &outer in &cells[inner].adjacent {
                let cell = &cells[outer];
                if buses + cell.buses <= BUSES_PER_TILE && self.by_time.remove(&(cell.reached(), outer)) {
                    tile.push(outer);
                    buses += cell.buses;
                }
            }
            grown += 1;
        }
        tile
    }

    pub fn give_back(&mut self, cells: &[Cell], tile: impl IntoIterator<Item = usize>) {
        let times = tile.into_iter().map(|index| (cells[index].reached(), index));
        self.by_time.extend(times.filter(|&(reached, _)| reached < self.end));
    }
}
