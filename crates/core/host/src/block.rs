//! A *block* is a connected set of the buses of a shard that has several. They hand each other their values as they are.
//!
//! Left to themselves they would answer each other's every word, which costs a step and a vote for each bus and hop. So the
//! host gives them turns:
//!
//! - In a *sweep*, each bus that has news takes a step, from the leaves towards the source and then back. That carries
//!   all news across the block. While multipliers have further to go, that *round* is repeated at once.
//! - In a *wave*, each bus that has something new votes, from the outermost inward. The last vote stands on all the others.
//!
//! `journal/blocks.md` has the measurements.

use crate::schedule::Task;
use crate::{Host, Tap};
use feederwide_controller::{BlockPace, Border, StepNeed};
use feederwide_model::{Instant, Port};
use std::time::Duration;

/// A sweep has at most so many rounds. What lies beyond the block is only known by its response meanwhile.
const MOST_ROUNDS: u32 = 4;
/// Sweeps that only prepare a warm start are this many times as far apart as those of a session.
const WARM_START_SLOWDOWN: u32 = 6;
/// After a commit, the wait for each sweep is this, plus so many times the time already spent.
const POLISH_WAIT: Duration = Duration::from_secs(4);
const POLISH_BACKOFF: u32 = 3;

pub(crate) struct Block {
    /// The places of its buses, each with its port towards the first. Each comes after the neighbour on that port.
    pub order: Vec<(usize, Option<Port>)>,
    /// The places of those with a link out of the block.
    pub borders: Vec<usize>,
    pub pace: BlockPace,
    centre: Option<usize>,
    /// For each [`StepNeed`], from when some bus has use for a sweep.
    wanted: [Instant; 3],
    swept_at: Instant,
    /// Likewise of the last sweep that was more than polish.
    worked_at: Instant,
    /// The place of a bus that has something new to vote for.
    voter: Option<usize>,
    voted_at: Instant,
    has_put_off_wave: bool,
}

impl Block {
    pub fn new(order: Vec<(usize, Option<Port>)>, borders: Vec<usize>) -> Self {
        Self {
            pace: BlockPace::new(Duration::ZERO, order.len()),
            order,
            borders,
            centre: None,
            wanted: [Instant::NEVER; 3],
            swept_at: Instant::default(),
            worked_at: Instant::default(),
            voter: None,
            voted_at: Instant::default(),
            has_put_off_wave: false,
        }
    }

    fn sweep_due(&self, need: StepNeed) -> Instant {
        let wait = match need {
            StepNeed::Session => self.pace.interval,
            StepNeed::WarmStart => self.pace.interval * WARM_START_SLOWDOWN,
            StepNeed::Polish => POLISH_WAIT + (self.swept_at - self.worked_at) * POLISH_BACKOFF,
        };
        self.wanted[need as usize].max(self.swept_at + wait)
    }
}

impl<T: Tap> Host<T> {
    /// Notes what the controller at `place` wants of its block, after it has been polled.
    pub(crate) fn note_polled(&mut self, place: usize, now: Instant) {
        let Some(index) = self.buses[place].block else { return };
        let (bus, block) = (&self.buses[place], &mut self.blocks[index]);
        let is_centre = bus.running.as_ref().is_some_and(|running| running.controller.is_centre());
        if is_centre {
            block.centre = Some(place);
        }
        let is_border = is_centre || bus.direct.contains(&None);
        if self.note_wants(place, index, now) || is_border {
            self.schedule.mark(Task::Block(index));
        }
    }

    /// Returns whether that is more than the block was known to want.
    fn note_wants(&mut self, place: usize, index: usize, now: Instant) -> bool {
        let Some(running) = &self.buses[place].running else { return false };
        let block = &mut self.blocks[index];
        let before = (block.wanted, block.voter.is_some());
        let need = running.controller.step_need(now);
        self.steps_wanted[place] = need.map_or(Instant::NEVER, |(from, _)| from);
        if let Some((from, need)) = need {
            block.wanted[need as usize] = block.wanted[need as usize].min(from);
        }
        if running.controller.wants_turn() {
            block.voter = Some(place);
        }
        before != (block.wanted, block.voter.is_some())
    }

    /// Sweeps a block or begins a wave, if that is due. Returns when to come back.
    pub(crate) fn poll_block(&mut self, index: usize, now: Instant) -> Option<Instant> {
        let block = &mut self.blocks[index];
        let shard = &self.shards[self.buses[block.order[0].0].shard];
        if !shard.may_act(now) || shard.starting.is_some() {
            return None;
        }
        let places = block.borders.iter().chain(&block.centre);
        let running = places.filter_map(|&place| self.buses[place].running.as_ref());
        let border = running.map(|running| running.controller.border()).fold(Border::default(), joined);
        block.pace = BlockPace::new(border.slow_hop, shard.places.len());
        let work_due = block.sweep_due(StepNeed::Session).min(block.sweep_due(StepNeed::WarmStart));
        let sweep_due = work_due.min(block.sweep_due(StepNeed::Polish));
        if work_due <= now {
            block.worked_at = now;
        }
        let mut wave_due = self.wave_due(index, border, now).unwrap_or(Instant::NEVER);
        if wave_due <= now {
            wave_due = self.wave_affordable_at(index);
        }
        // A sweep that takes longer than its interval is always due, so a wave waits for only one.
        let block = &mut self.blocks[index];
        let is_sweep = sweep_due <= now && !(wave_due <= now && block.has_put_off_wave);
        block.has_put_off_wave = is_sweep && wave_due <= now;
        if is_sweep {
            self.sweep(index, now);
        } else if wave_due <= now {
            self.begin_wave(index, now);
        } else {
            return Some(sweep_due.min(wave_due)).filter(|&due| due < Instant::NEVER);
        }
        self.schedule.mark(Task::Block(index));
        None
    }

    fn sweep(&mut self, index: usize, now: Instant) {
        let block = &mut self.blocks[index];
        let order = std::mem::take(&mut block.order);
        for round in 1..=MOST_ROUNDS {
            order.iter().rev().for_each(|&(place, _)| self.step_if_wanted(place, index, now));
            order.iter().for_each(|&(place, _)| self.step_if_wanted(place, index, now));
            if round == MOST_ROUNDS || !self.skip_ahead(&order, now) {
                break;
            }
        }
        self.blocks[index].wanted = [Instant::NEVER; 3];
        for &(place, _) in &order {
            if self.steps_wanted[place] < Instant::NEVER {
                self.note_wants(place, index, now);
            }
        }
        let block = &mut self.blocks[index];
        (block.order, block.swept_at) = (order, now);
    }

    /// Lets the solver's time pass at those buses that are not at rest. Returns whether any has use for another round.
    fn skip_ahead(&mut self, order: &[(usize, Option<Port>)], now: Instant) -> bool {
        let mut is_wanted = false;
        for &(place, _) in order {
            if self.steps_wanted[place] < Instant::NEVER
                && self.buses[place].running.as_mut().is_some_and(|own| own.controller.skip_ahead(now))
            {
                (self.steps_wanted[place], is_wanted) = (now, true);
            }
        }
        is_wanted
    }

    fn step_if_wanted(&mut self, place: usize, index: usize, now: Instant) {
        if now < self.steps_wanted[place] {
            return;
        }
        let bus = &mut self.buses[place];
        let Some(running) = &mut bus.running else { return };
        running.controller.set_block(Some(self.blocks[index].pace));
        if running.controller.step_in_sweep(now) {
            self.schedule.mark(Task::Controller(place));
        }
        self.tap.polled(&bus.config.site, &running.controller, &mut Vec::new());
        for port in 0..bus.direct.len() {
            if let Some((neighbour, Some(needs_poll))) =
                self.across(place, port, |own, theirs, their_port| {
                    own.hand_over_iterate(port, theirs, their_port, now)
                })
            {
                self.steps_wanted[neighbour] = now;
                if needs_poll {
                    self.schedule.mark(Task::Controller(neighbour));
                }
            }
        }
        self.note_wants(place, index, now);
    }

    /// A vote on the block's longest path sets off a wave at once, so that it crosses the tree without waiting.
    ///
    /// But many paths can be equally long, and their votes would add up at each block until its slots are spent. So waves are
    /// at least half an interval apart.
    fn wave_due(&self, index: usize, border: Border, now: Instant) -> Option<Instant> {
        let block = &self.blocks[index];
        let voter = &self.buses[block.voter.filter(|_| !border.waits)?].running;
        let age = voter.as_ref().and_then(|running| running.controller.session_age(now)).unwrap_or_default();
        let Some(age_at_wave) = age.checked_sub(now - block.voted_at) else {
            return Some(now);
        };
        let interval = block.pace.vote_interval(age_at_wave, border.slack.unwrap_or(0));
        if border.held_up_slack.is_some() && border.held_up_slack <= border.slack {
            return Some(block.voted_at + block.pace.vote_interval(age_at_wave, 0) / 2);
        }
        // Longer than at the end of that path, so that its votes are not doubled by waves just ahead of them.
        let is_relay = border.entering_slack.is_some() && border.entering_slack <= border.slack;
        Some(block.voted_at + if is_relay { interval * 3 / 2 } else { interval })
    }

    /// From when every bus has a slot. Any that waited for one would vote out of order, and each wave would take news only one
    /// bus further. A bus that could not vote has spent none, so no few can answer for the others.
    fn wave_affordable_at(&self, index: usize) -> Instant {
        let running =
            self.blocks[index].order.iter().filter_map(|&(place, _)| self.buses[place].running.as_ref());
        running.map(|running| running.controller.can_afford_turn_at()).max().unwrap_or_default()
    }

    /// Most buses vote towards the first. The others lie on the way from there towards the centre. The wave is taken from its end.
    fn begin_wave(&mut self, index: usize, now: Instant) {
        let block = &mut self.blocks[index];
        block.voted_at = now;
        let votes_towards_first = |&&(place, port): &&(usize, Option<Port>)| {
            port.is_some()
                && self.buses[place]
                    .running
                    .as_ref()
                    .is_some_and(|running| running.controller.inward() == port)
        };
        let (towards, away): (Vec<&(usize, _)>, Vec<_>) = block.order.iter().partition(votes_towards_first);
        self.wave.extend(away.into_iter().rev().chain(towards).map(|&(place, _)| place));
    }

    /// Gives the turn to the next bus of the wave under way that has use for it, and returns its place.
    pub(crate) fn next_voter(&mut self) -> Option<usize> {
        while let Some(place) = self.wave.pop() {
            let bus = &mut self.buses[place];
            self.blocks[bus.block?].voter.take_if(|voter| *voter == place);
            if bus.running.as_mut().is_some_and(|running| running.controller.give_turn()) {
                return Some(place);
            }
        }
        None
    }
}

fn joined(one: Border, other: Border) -> Border {
    let least = |one: Option<u16>, other| one.into_iter().chain(other).min();
    Border {
        slow_hop: one.slow_hop.max(other.slow_hop),
        waits: one.waits || other.waits,
        slack: least(one.slack, other.slack),
        entering_slack: least(one.entering_slack, other.entering_slack),
        held_up_slack: least(one.held_up_slack, other.held_up_slack),
    }
}
