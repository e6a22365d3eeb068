//! Which controller, supervisor or block is polled next.

use feederwide_model::Instant;
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

/// One of a host's state machines, by its bus's place or its block's index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Task {
    Controller(usize),
    Supervisor(usize),
    Block(usize),
    /// The next step in starting the shard with this index.
    Start(usize),
}

#[derive(Default)]
pub(crate) struct Schedule {
    /// The tasks that are due, in the order in which they became so. Blocks wait for all the others.
    due: [VecDeque<Task>; 2],
    /// Most polls leave a timer as it was, or put it off. So an alarm stays here until it rings, and may then be in vain.
    alarms: BinaryHeap<Reverse<(Instant, Task)>>,
    /// There are no more blocks or shards than buses.
    states: Vec<[State; 4]>,
}

#[derive(Clone, Copy)]
struct State {
    is_due: bool,
    timer: Instant,
    /// The earliest of its alarms.
    alarm: Instant,
}

impl Schedule {
    /// With every controller and supervisor due.
    pub fn new(buses: usize) -> Self {
        let idle = State { is_due: false, timer: Instant::NEVER, alarm: Instant::NEVER };
        let mut schedule = Self { states: vec![[idle; 4]; buses], ..Self::default() };
        let tasks = (0..buses).flat_map(|place| [Task::Controller(place), Task::Supervisor(place)]);
        tasks.for_each(|task| schedule.mark(task));
        schedule
    }

    /// The task has had an input.
    pub fn mark(&mut self, task: Task) {
        if !std::mem::replace(&mut self.state(task).is_due, true) {
            self.due[usize::from(matches!(task, Task::Block(_)))].push_back(task);
        }
    }

    /// It has had an input that can `wait`.
    pub fn mark_within(&mut self, task: Task, wait: Duration, now: Instant) {
        if wait.is_zero() {
            return self.mark(task);
        }
        let timer = self.state(task).timer.min(now + wait);
        self.set_timer(task, Some(timer));
    }

    /// Marks the tasks whose timers have run out.
    pub fn wake(&mut self, now: Instant) {
        self.drop_alarms(Some(now));
    }

    /// Takes the next task that is due. After its poll, [set its timer](Self::set_timer).
    pub fn next(&mut self) -> Option<Task> {
        while let Some(task) = self.due.iter_mut().find_map(VecDeque::pop_front) {
            if self.state(task).is_due {
                return Some(self.take(task));
            }
        }
        self.drop_alarms(None);
        None
    }

    /// Takes a task out of its turn.
    pub fn take(&mut self, task: Task) -> Task {
        self.state(task).is_due = false;
        task
    }

    pub fn set_timer(&mut self, task: Task, time: Option<Instant>) {
        let (state, time) = (self.state(task), time.unwrap_or(Instant::NEVER));
        state.timer = time;
        if time < state.alarm {
            state.alarm = time;
            self.alarms.push(Reverse((time, task)));
        }
    }

    pub fn next_timer(&self) -> Option<Instant> {
        self.alarms.peek().map(|&Reverse((time, _))| time)
    }

    /// Rings the alarms up to `now`, and goes on until the first is a true timer.
    fn drop_alarms(&mut self, now: Option<Instant>) {
        while let Some(&Reverse((time, task))) = self.alarms.peek() {
            let State { timer, alarm, .. } = *self.state(task);
            if time == timer && now < Some(time) {
                return;
            }
            self.alarms.pop();
            if time == alarm {
                self.state(task).alarm = Instant::NEVER;
                if time == timer { self.mark(task) } else { self.set_timer(task, Some(timer)) }
            }
        }
    }

    fn state(&mut self, task: Task) -> &mut State {
        match task {
            Task::Controller(place) => &mut self.states[place][0],
            Task::Supervisor(place) => &mut self.states[place][1],
            Task::Block(index) => &mut self.states[index][2],
            Task::Start(index) => &mut self.states[index][3],
        }
    }
}
