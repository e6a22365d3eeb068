//! Which controller or supervisor is polled next.

use feederwide_model::Instant;
use std::collections::{BTreeSet, VecDeque};

/// One of a host's state machines, by its bus's place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Task {
    Controller(usize),
    Supervisor(usize),
}

#[derive(Default)]
pub(crate) struct Schedule {
    /// The tasks that are due, in the order in which they became so.
    due: VecDeque<Task>,
    timers: BTreeSet<(Instant, Task)>,
    /// Two for each bus.
    states: Vec<State>,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Idle,
    Timed(Instant),
    Due,
}

impl Schedule {
    /// With every task due.
    pub fn new(buses: usize) -> Self {
        let due = (0..buses).flat_map(|place| [Task::Controller(place), Task::Supervisor(place)]).collect();
        Self { due, timers: BTreeSet::new(), states: vec![State::Due; 2 * buses] }
    }

    /// The task has had an input.
    pub fn mark(&mut self, task: Task) {
        match std::mem::replace(self.state(task), State::Due) {
            State::Due => return,
            State::Timed(time) => _ = self.timers.remove(&(time, task)),
            State::Idle => {}
        }
        self.due.push_back(task);
    }

    /// Marks the tasks whose timers have run out.
    pub fn wake(&mut self, now: Instant) {
        while let Some(&(_, task)) = self.timers.first().filter(|(time, _)| *time <= now) {
            self.mark(task);
        }
    }

    /// Takes the next task that is due. After its poll, [set its timer](Self::set_timer).
    pub fn next(&mut self) -> Option<Task> {
        let task = self.due.pop_front()?;
        *self.state(task) = State::Idle;
        Some(task)
    }

    pub fn set_timer(&mut self, task: Task, time: Option<Instant>) {
        if let (State::Idle, Some(time)) = (*self.state(task), time) {
            *self.state(task) = State::Timed(time);
            self.timers.insert((time, task));
        }
    }

    pub fn next_timer(&self) -> Option<Instant> {
        self.timers.first().map(|&(time, _)| time)
    }

    fn state(&mut self, task: Task) -> &mut State {
        match task {
            Task::Controller(place) => &mut self.states[2 * place],
            Task::Supervisor(place) => &mut self.states[2 * place + 1],
        }
    }
}
