//! Some adjacent machines, which one thread moves through virtual time as far as their surroundings allow.

use super::{Actor, Cell, Engine, Event, EventQueue};
use feederwide_model::Instant;
use parking_lot::MutexGuard;
use std::collections::BinaryHeap;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

pub(super) struct Tile<'a> {
    engine: &'a Engine,
    /// From the middle outwards.
    members: Vec<Member<'a>>,
}

struct Member<'a> {
    number: u32,
    cell: &'a Cell,
    actor: MutexGuard<'a, Box<Actor>>,
    /// Before this, nothing can reach it that starts outside the tile and is not in its inbox yet.
    horizon: Instant,
}

impl<'a> Tile<'a> {
    /// No other thread may have any of these machines.
    pub fn new(engine: &'a Engine, numbers: &[u32], end: Instant) -> Self {
        let member = |(place, &number): (usize, &u32)| {
            let cell = engine.cell(number);
            cell.place.store(place, Relaxed);
            Member { number, cell, actor: cell.actor.lock(), horizon: end }
        };
        let mut tile = Self { engine, members: numbers.iter().enumerate().map(member).collect() };
        tile.find_horizons();
        tile
    }

    fn place_of(&self, number: u32) -> Option<usize> {
        let place = self.engine.cell(number).place.load(Relaxed);
        self.members.get(place).is_some_and(|member| member.number == number).then_some(place)
    }

    /// No machine may get more than one lookahead ahead of an adjacent one.
    fn find_horizons(&mut self) {
        let mut unsettled = Vec::from_iter(0..self.members.len());
        while let Some(place) = unsettled.pop() {
            let Member { number, horizon: before, .. } = self.members[place];
            let (adjacent, lookahead) = (self.engine.adjacent[number as usize].iter(), self.engine.lookahead);
            let time_of = |&other: &u32| match self.place_of(other) {
                Some(inside) => self.members[inside].horizon,
                None => self.engine.cell(other).reached(),
            };
            let horizon = adjacent.clone().map(time_of).fold(before, Instant::min) + lookahead;
            if horizon < before {
                self.members[place].horizon = horizon;
                let is_ahead = |&other: &usize| self.members[other].horizon > horizon + lookahead;
                unsettled.extend(adjacent.filter_map(|&other| self.place_of(other)).filter(is_ahead));
            }
        }
    }

    /// Handles every event before its machine's horizon, in order. Returns the members, and the machines next to them.
    pub fn run(mut self) -> Vec<u32> {
        let mut due = BinaryHeap::new();
        for Member { cell, horizon, .. } in &self.members {
            due.extend(cell.inbox.lock().extract_if(.., |event| event.at < *horizon));
        }
        let mut queue = EventQueue::default();
        while let Some(Event { at, actor: number, input, .. }) = due.pop() {
            let place = self.place_of(number).expect("only members' events are due");
            queue.work.events += 1;
            self.members[place].actor.machine.take(at, input, &mut queue);
            self.sort_out(&mut queue, &mut due);
            if due.peek().is_none_or(|next| (next.at, next.actor) != (at, number)) {
                self.members[place].actor.machine.react(at, &mut queue);
                self.sort_out(&mut queue, &mut due);
            }
            if !queue.log.is_empty() {
                self.members[place].actor.log.append(&mut queue.log);
            }
        }
        if let Some(Member { actor, .. }) = self.members.first_mut() {
            actor.work = actor.work + queue.work;
        }
        let adjacent =
            self.members.iter().flat_map(|member| &self.engine.adjacent[member.number as usize]).copied();
        let mut touched = Vec::from_iter(adjacent.filter(|&other| self.place_of(other).is_none()));
        for Member { number, cell, horizon, .. } in &self.members {
            cell.reached.store(horizon.as_micros(), SeqCst);
            touched.push(*number);
        }
        touched
    }

    /// Keeps the new events that are due within the tile, and leaves the others for later.
    fn sort_out(&self, queue: &mut EventQueue, due: &mut BinaryHeap<Event>) {
        while let Some(event) = queue.posted.pop() {
            if self.place_of(event.actor).is_some_and(|place| event.at < self.members[place].horizon) {
                due.push(event);
            } else {
                self.engine.post(event);
            }
        }
    }
}
