//! The connections to one address, which many units may share.
//!
//! Each unit gets a connection of its own while it is visited, so that a dead one holds up no other. But many gateways take
//! only a few. One that turns a connection away while it serves others is *narrowed* to those, and its units take turns.
//! One that accepts a connection and ignores it is told from a dead unit by asking there for a unit that has just answered.
//!
//! A machine whose clocks stand still between a check and a write can be stopped only by the other end, if that closes a
//! connection which has been idle for less than the write delay. So each gateway is tested for that, once.
//! One that does is then tested, with reads, for whether it takes a [burst](super::burst).

use super::greeting::Greeting;
use super::modbus::{Connection, Witness};
use crate::clock;
use feederwide_model::{DeviceTiming, Instant};
use feederwide_sunspec::{Fault, REQUEST_TIME};
use rustix::process::{Resource, getrlimit};
use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Mutex, OwnedMutexGuard, OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio::time::{sleep, timeout};

/// For the connections of one request.
const ATTEMPTS: u32 = 5;

/// A gateway may take this long to notice that a connection has ended.
const CLOSING_TIME: Duration = Duration::from_millis(50);

/// A connection that ends later than this may have waited for a dead unit.
const REFUSAL_TIME: Duration = Duration::from_millis(200);

/// A stall looks like a limit, so a gateway is soon offered more connections again. Each time that it turns them away
/// at once, the next of these applies.
const NARROWED_FOR: [Duration; 3] =
    [Duration::from_secs(5), Duration::from_secs(60), Duration::from_secs(600)];

/// A limit shows within this time of being exceeded: two timeouts, and the wait for a sign of life.
const TRIAL_TIME: Duration = Duration::from_secs(8);

/// A unit that has answered is taken to be alive for this long, which outlasts an idle test and a timeout.
const ALIVE_FOR: Duration = Duration::from_secs(10);

/// How long a connection is kept for the next request of the same visit, and how long if others may be waiting for it.
const LINGER: Duration = Duration::from_millis(100);
const SHORT_LINGER: Duration = Duration::from_millis(5);

/// An idle test must fit between two renewals. One that a visit interrupts is repeated after this time.
const LONGEST_IDLE_TEST: Duration = Duration::from_secs(6);
const IDLE_TEST_INTERVAL: Duration = Duration::from_secs(60);

const BURST_TEST_INTERVAL: Duration = Duration::from_secs(3600);

/// All that a node's shards use.
pub(super) struct Gateways {
    by_address: HashMap<SocketAddr, Arc<Gateway>>,
    /// The connections leave half of the process's open files to its store and its clients.
    files: Arc<Semaphore>,
    write_delay: Duration,
}

struct Gateway {
    address: SocketAddr,
    files: Arc<Semaphore>,
    state: watch::Sender<State>,
    /// Held by the unit that is next.
    queue: Mutex<()>,
    /// Held by a unit that has failed, so that all those together cost the others one timeout at a time.
    doubtful: Arc<Mutex<()>>,
}

#[derive(Default)]
struct State {
    units: usize,
    open: usize,
    /// Whether a unit is at the head of the queue. It may have given up since.
    is_awaited: bool,
    narrowed: Narrowing,
    answered_at: Instant,
    /// When it last kept a connection open until that was given up, as for a dead unit.
    held_at: Instant,
    /// Until when a unit that got no service over a connection is expected to try again.
    wanted_until: Instant,
    /// The last read that was answered.
    witness: Option<Witness>,
    drops_idle: Option<bool>,
    idle_test_due: Instant,
    /// Whether its last burst was answered in full, and when one that was not may be tried again.
    takes_bursts: bool,
    burst_test_due: Instant,
}

/// How many connections a gateway takes, and until when that is believed.
#[derive(Default)]
struct Narrowing {
    width: usize,
    until: Instant,
    /// An index into [`NARROWED_FOR`].
    confirmations: usize,
    /// When it was first offered more, after a narrowing had run out.
    tried_at: Option<Instant>,
}

/// The way to one unit.
pub(super) struct Route {
    gateway: Arc<Gateway>,
    unit: u8,
    has_failed: bool,
    /// Whether that was only for being turned away at once, as while another host has the gateway. That costs the others nothing.
    was_turned_away: bool,
    /// Whether, since it was last read, a connection has stayed open and brought nothing.
    was_unanswered: bool,
    greeting: Greeting,
    connected_at: Instant,
    idle_test: Duration,
}

/// What kept a connection from reading its unit.
enum Setback {
    /// It was refused, or has ended.
    Cut,
    /// Not even a witness answers over it.
    Ignored,
    /// Nothing came over it, and no witness has been asked yet.
    Unanswered,
    Unit,
}

/// The right to one connection.
pub(super) struct Place {
    gateway: Arc<Gateway>,
    /// How many others were open when it was given.
    rank: usize,
    _file: OwnedSemaphorePermit,
    _doubtful: Option<OwnedMutexGuard<()>>,
}

impl Gateways {
    pub fn new(write_delay: Duration) -> Self {
        Self::with_files(
            getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(1 << 20) as usize,
            write_delay,
        )
    }

    pub fn with_files(files: usize, write_delay: Duration) -> Self {
        Self { by_address: HashMap::new(), files: Arc::new(Semaphore::new(files / 2)), write_delay }
    }

    pub fn route(&mut self, address: SocketAddr, unit: u8) -> Route {
        let gateway = self.by_address.entry(address).or_insert_with(|| {
            let (state, queue, doubtful) = Default::default();
            Arc::new(Gateway { address, files: Arc::clone(&self.files), state, queue, doubtful })
        });
        gateway.state.send_modify(|state| state.units += 1);
        Route {
            gateway: Arc::clone(gateway),
            unit,
            has_failed: false,
            was_turned_away: false,
            was_unanswered: false,
            greeting: Greeting::Unknown(0),
            connected_at: Instant::default(),
            idle_test: self.write_delay.min(LONGEST_IDLE_TEST),
        }
    }
}

impl State {
    fn width(&self) -> Option<usize> {
        (clock::now() < self.narrowed.until).then_some(self.narrowed.width)
    }
}

impl Narrowing {
    /// A connection is opened beside `others`.
    fn note_offer(&mut self, others: usize, now: Instant) {
        let is_first = self.tried_at.is_none_or(|tried_at| tried_at < self.until);
        if is_first && self.until <= now && (1..=others).contains(&self.width) {
            self.tried_at = Some(now);
        }
    }

    /// A connection was not served beside `others`.
    fn narrow(&mut self, others: usize, now: Instant) {
        let is_on_trial = self.tried_at.is_some_and(|tried_at| now < tried_at + TRIAL_TIME);
        let has_run_out = self.until <= now;
        if has_run_out || others < self.width {
            let confirmations = if is_on_trial { self.confirmations + usize::from(has_run_out) } else { 0 };
            (self.width, self.confirmations) = (others, confirmations.min(NARROWED_FOR.len() - 1));
        }
        self.until = now + NARROWED_FOR[self.confirmations];
    }
}

impl Route {
    /// Connects, and has `read` make the first requests. It may be called again, so it must not write.
    pub async fn open<T, F>(&mut self, read: impl Fn(Connection) -> F) -> Result<T, Fault>
    where
        F: Future<Output = Result<T, Fault>>,
    {
        if self.was_unanswered && self.witness().is_none() {
            // Units that fail together are retried together, and a dead one may have had the only connection that is served.
            sleep(LINGER.mul_f64(f64::from(getrandom::u32().unwrap_or_default()) / f64::from(u32::MAX)))
                .await;
        }
        let (mut attempts, asked) = (0, clock::now());
        loop {
            attempts += 1;
            let was_narrowed = self.is_narrowed();
            let place = timeout(REQUEST_TIME, self.wait_for_place()).await.map_err(|_| Fault::Busy)?;
            let (began, rank) = (clock::now(), place.rank);
            // All that were waiting are let in at once, and need their attempts to find the width again.
            if was_narrowed && !self.is_narrowed() && began < asked + REQUEST_TIME {
                attempts = attempts.min(2);
            }
            let wait = self.greeting.wait(attempts, self.witness().is_some());
            let outcome = self.attempt(place, wait, &read).await;
            if matches!(outcome, Ok(_) | Err((_, Setback::Unanswered | Setback::Unit))) {
                self.greeting.note(wait.is_some(), !matches!(outcome, Err((_, Setback::Unanswered))));
            }
            let (fault, setback) = match outcome {
                Ok(found) => {
                    self.has_failed = false;
                    return Ok(found);
                }
                Err(failure) => failure,
            };
            let was_turned_away = matches!(setback, Setback::Cut) && clock::now() < began + REFUSAL_TIME;
            if !matches!(setback, Setback::Unit) {
                self.gateway.state.send_modify(|state| state.wanted_until = clock::now() + ALIVE_FOR);
            }
            let is_worth_another = attempts < ATTEMPTS
                && match setback {
                    Setback::Unit => false,
                    Setback::Unanswered => {
                        self.witness().is_some() || (self.greeting == Greeting::Suspected && attempts == 1)
                    }
                    Setback::Ignored => self.make_room(began, rank, |state| state.answered_at).await,
                    Setback::Cut => {
                        // One cut says nothing of its width, since it may have dropped all its connections.
                        let is_telling = attempts > 1 && !self.has_failed;
                        let others = if is_telling { self.gateway.state.borrow().open } else { 0 };
                        // If dead units have all its connections, it answers nobody.
                        self.make_room(began, others, |state| state.answered_at.max(state.held_at)).await
                    }
                };
            if !is_worth_another {
                (self.has_failed, self.was_turned_away) = (true, was_turned_away);
                return Err(fault);
            }
        }
    }

    async fn attempt<T, F>(
        &mut self,
        place: Place,
        wait: Option<Duration>,
        read: impl Fn(Connection) -> F,
    ) -> Result<T, (Fault, Setback)>
    where
        F: Future<Output = Result<T, Fault>>,
    {
        let connection = Connection::open(self.gateway.address, self.unit, place).await;
        let connection = connection.map_err(|fault| (fault, Setback::Cut))?;
        self.connected_at = clock::now();
        if let Some(wait) = wait {
            sleep(wait).await;
        }
        if let Some(witness) = self.witness().filter(|_| self.was_unanswered) {
            connection.ask(witness).await;
            if connection.is_unanswered().await {
                return Err((Fault::Silent, Setback::Ignored));
            }
        }
        let outcome = timeout(REQUEST_TIME, read(connection.clone())).await.unwrap_or(Err(Fault::Silent));
        let (is_cut, is_unanswered) = (connection.is_cut().await, connection.is_unanswered().await);
        // A unit that is dead goes on asking for the witness first, so that it costs only one timeout.
        self.was_unanswered = outcome.is_err() && (self.was_unanswered || is_unanswered);
        if self.was_unanswered && !is_cut {
            self.gateway.state.send_modify(|state| state.held_at = clock::now());
        }
        let setback = match (is_cut, is_unanswered) {
            (true, _) => Setback::Cut,
            (false, true) => Setback::Unanswered,
            (false, false) => Setback::Unit,
        };
        outcome.map_err(|fault| (fault, setback))
    }

    /// Of another unit, if that has just answered.
    fn witness(&self) -> Option<Witness> {
        let state = self.gateway.state.borrow();
        let is_fresh = clock::now() < state.answered_at + ALIVE_FOR;
        state.witness.clone().filter(|witness| is_fresh && witness.unit != self.unit)
    }

    /// Waits for the next request, and meanwhile closes what is `open`.
    pub async fn next<R, T>(
        &self,
        requests: &mut mpsc::Receiver<R>,
        open: &mut Option<T>,
        connection: impl Fn(&T) -> &Connection,
    ) -> Option<R> {
        if let Some(connection) = open.as_ref().map(connection) {
            tokio::select! {
                biased;
                request = requests.recv() => return request,
                () = self.linger(connection) => {}
            }
        }
        *open = None;
        requests.recv().await
    }

    /// The last connection that is open makes the idle test, and gives that up for any other unit.
    pub async fn linger(&self, connection: &Connection) {
        sleep(if self.is_narrowed() { SHORT_LINGER } else { LINGER }).await;
        let Gateway { address, state, .. } = &*self.gateway;
        let may_take_bursts = |state: &State| {
            state.drops_idle == Some(true) && !state.takes_bursts && state.burst_test_due <= clock::now()
        };
        let is_alone = |state: &State| state.open == 1 && !state.is_awaited;
        if may_take_bursts(&state.borrow()) && is_alone(&state.borrow()) {
            return connection.try_burst().await;
        }
        let is_due = |state: &State| state.drops_idle.is_none() && state.idle_test_due <= clock::now();
        if !is_due(&state.borrow()) || !is_alone(&state.borrow()) {
            return;
        }
        state.send_modify(|state| state.idle_test_due = clock::now() + IDLE_TEST_INTERVAL);
        if timeout(self.idle_test, state.subscribe().wait_for(|state| !is_alone(state))).await.is_ok() {
            return;
        }
        let drops_idle = connection.has_been_closed().await;
        state.send_modify(|state| state.drops_idle = Some(drops_idle));
        if !drops_idle {
            tracing::warn!(%address, "idle connections are kept open, so a paused virtual machine could make a late write");
        }
    }

    /// A write waits for the lease to be confirmed after this time. If the gateway closes idle connections, a write that gets
    /// through shows that there has been no long pause since. Units that take turns would each wait anew, so for them it is
    /// only the time when their visit `began`.
    pub fn unpaused_since(&self, began: Instant) -> Instant {
        self.own_connection_since().unwrap_or(began)
    }

    /// When its connection was opened, unless it takes turns.
    pub fn own_connection_since(&self) -> Option<Instant> {
        (!self.is_narrowed()).then_some(self.connected_at)
    }

    /// Whether the gateway closes idle connections, once that is known.
    pub fn drops_idle(&self) -> Option<bool> {
        self.gateway.state.borrow().drops_idle
    }

    /// Whether other units may be waiting for the connection.
    pub fn is_narrowed(&self) -> bool {
        self.gateway.state.borrow().width().is_some()
    }

    /// Whether a connection that is kept between readings may shut another unit out. One that has failed narrows nothing.
    pub fn is_contested(&self) -> bool {
        self.is_narrowed() || clock::now() < self.gateway.state.borrow().wanted_until
    }

    /// How many units share each connection when all are visited.
    pub fn crowd(&self) -> f64 {
        let state = self.gateway.state.borrow();
        state.width().map_or(1.0, |width| (state.units as f64 / width as f64).max(1.0))
    }

    async fn wait_for_place(&self) -> Place {
        let gateway = &self.gateway;
        let is_doubtful = self.has_failed && !self.was_turned_away && self.is_narrowed();
        let _doubtful =
            if is_doubtful { Some(Arc::clone(&gateway.doubtful).lock_owned().await) } else { None };
        let _next = gateway.queue.lock().await;
        gateway.state.send_modify(|state| state.is_awaited = true);
        let has_room = |state: &State| state.width().is_none_or(|width| state.open < width);
        drop(gateway.state.subscribe().wait_for(has_room).await);
        let _file = Arc::clone(&gateway.files).acquire_owned().await.expect("it is never closed");
        let rank = gateway.state.borrow().open;
        gateway.state.send_modify(|state| {
            (state.open, state.is_awaited) = (state.open + 1, false);
            state.narrowed.note_offer(rank, clock::now());
        });
        Place { gateway: Arc::clone(gateway), rank, _file, _doubtful }
    }

    /// A connection that `began` then was not served. Returns whether the gateway is alive, and so worth another try. It is
    /// then narrowed to the `others` that it did take, if any are known.
    async fn make_room(&self, began: Instant, others: usize, alive_at: fn(&State) -> Instant) -> bool {
        let state = &self.gateway.state;
        let is_alive = |state: &State| alive_at(state) + 4 * CLOSING_TIME >= began;
        sleep(CLOSING_TIME).await;
        let mut news = state.subscribe();
        drop(
            timeout(DeviceTiming::ANSWER_TIME, news.wait_for(|state| is_alive(state) || state.open == 0))
                .await,
        );
        let is_alive = is_alive(&state.borrow());
        state.send_modify(|state| {
            if !is_alive {
                state.narrowed = Default::default();
            } else if others > 0 {
                state.narrowed.narrow(others, clock::now());
            }
        });
        is_alive
    }
}

impl Place {
    pub fn takes_bursts(&self) -> bool {
        self.gateway.state.borrow().takes_bursts
    }

    pub fn note_burst(&self, is_answered: bool) {
        self.gateway.state.send_modify(|state| {
            (state.takes_bursts, state.burst_test_due) = (is_answered, clock::now() + BURST_TEST_INTERVAL)
        });
    }

    pub fn note_answer(&self, witness: Option<Witness>) {
        self.gateway.state.send_modify(|state| {
            (state.answered_at, state.witness) = (clock::now(), witness.or(state.witness.take()));
        });
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.gateway.state.send_modify(|state| state.open -= 1);
    }
}

impl Drop for Route {
    fn drop(&mut self) {
        self.gateway.state.send_modify(|state| state.units -= 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_sunspec::{Call, Line, Table};
    use std::cell::Cell;
    use tokio::net::TcpListener;

    /// Eight connections are opened at this second, of which `served` are served. Returns the seconds of the narrowing.
    fn crowd(narrowing: &mut Narrowing, second: u64, served: usize) -> u64 {
        let began = Instant::default() + Duration::from_secs(second);
        let noticed = began + 2 * DeviceTiming::ANSWER_TIME;
        (0..8).for_each(|others| narrowing.note_offer(others, began));
        (served..8).rev().for_each(|others| narrowing.narrow(others, noticed));
        (narrowing.until.max(noticed) - noticed).as_secs()
    }

    #[test]
    fn a_limit_is_believed_for_longer_each_time_but_not_a_stall_on_top_of_it() {
        let narrowing = &mut Narrowing::default();
        assert_eq!([0, 300, 600, 1500].map(|second| crowd(narrowing, second, 4)), [5, 60, 600, 600]);
        assert_eq!(crowd(narrowing, 1600, 1), 5);
    }

    /// The gateway turns this unit away each time, and answers others. Another has its only place before the last attempt.
    #[tokio::test]
    async fn no_unit_runs_out_of_attempts_because_a_narrowing_ends_while_it_waits() {
        for (does_end, expected) in [(false, ATTEMPTS), (true, 2 * ATTEMPTS - 2)] {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let mut route = Gateways::new(Duration::ZERO).route(listener.local_addr().unwrap(), 1);
            let (state, later) = (route.gateway.state.clone(), clock::now() + Duration::from_secs(3600));
            state.send_modify(|state| {
                (state.answered_at, state.narrowed) =
                    (later, Narrowing { width: 1, until: later, ..Narrowing::default() })
            });
            let attempts = &Cell::new(0);
            let (listener, state) = (&listener, &state);
            let read = |connection: Connection| async move {
                drop(listener.accept().await);
                attempts.set(attempts.get() + 1);
                state.send_modify(|state| state.open += usize::from(attempts.get() == ATTEMPTS - 1));
                connection
                    .call(Call::Read { table: Table::Input, address: 0, count: 1 })
                    .await
                    .map_err(|_| Fault::Silent)
            };
            let other = async {
                drop(state.subscribe().wait_for(|state| state.is_awaited && state.open > 0).await);
                state.send_modify(|state| {
                    (state.open, state.narrowed.until) = (0, if does_end { clock::now() } else { later })
                });
                std::future::pending::<()>().await
            };
            tokio::select! {
                outcome = route.open(read) => assert!(outcome.is_err()),
                () = other => {}
            }
            assert_eq!(attempts.get(), expected);
        }
    }

    /// Another host had the gateway. A unit that has failed for a fault of its own is now waiting for its turn.
    #[tokio::test]
    async fn a_unit_that_was_turned_away_does_not_queue_with_those_that_may_be_dead() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut route = Gateways::new(Duration::ZERO).route(listener.local_addr().unwrap(), 1);
        drop(listener);
        assert!(route.open(|_| async { Ok(()) }).await.is_err());
        let narrowed = || Narrowing { width: 1, until: Instant::NEVER, ..Narrowing::default() };
        route.gateway.state.send_modify(|state| state.narrowed = narrowed());
        let _other = route.gateway.doubtful.lock().await;
        assert!(timeout(REQUEST_TIME, route.wait_for_place()).await.is_ok());
    }

    #[test]
    fn stalls_do_not_add_up_if_all_are_served_between_them() {
        let narrowing = &mut Narrowing::default();
        for second in [0, 60, 120] {
            assert_eq!([crowd(narrowing, second, 1), crowd(narrowing, second + 30, 8)], [5, 0]);
        }
    }
}
