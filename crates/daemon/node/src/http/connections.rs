//! The open connections, and which of them to close when there is no room for another.
//!
//! If new clients had to wait for a free place, a stranger could keep a forecast out just by holding every place.
//! So one that has not shown the token is closed to make room, as soon as it has had a moment to speak.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use tokio::task::JoinHandle;

const CONNECTIONS_MAX: usize = 128;

/// No connection is closed sooner than this. Otherwise strangers that reconnect at once would turn the places over so
/// fast that a client is closed between connecting and sending its request.
const GRACE: Duration = Duration::from_millis(250);

/// Whether a connection has shown the token. Each of its requests carries this as an extension.
#[derive(Clone, Default)]
pub struct Authenticated(Arc<AtomicBool>);

impl Authenticated {
    /// Says that it has.
    pub fn set(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    pub(super) fn get(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

pub(super) struct Connection {
    pub client: IpAddr,
    pub opened: Instant,
    pub authenticated: Authenticated,
    pub task: JoinHandle<()>,
}

/// Oldest first.
#[derive(Default)]
pub(super) struct Connections(Vec<Connection>);

impl Connections {
    /// Closes a connection if that is needed and allowed. Returns whether there is room for another.
    pub fn make_room(&mut self, now: Instant) -> bool {
        self.0.retain(|open| !open.task.is_finished());
        if self.0.len() >= CONNECTIONS_MAX
            && let Some(index) = self.least_deserving().filter(|&index| self.0[index].opened + GRACE <= now)
        {
            self.0.remove(index).task.abort();
        }
        self.0.len() < CONNECTIONS_MAX
    }

    pub fn add(&mut self, connection: Connection) {
        self.0.push(connection);
    }

    /// Of the connections without the token, the oldest from the address that has the most. A flood from one address
    /// thus displaces only itself, and spares a distant client whose request is still on its way.
    fn least_deserving(&self) -> Option<usize> {
        let mut counts = HashMap::<IpAddr, usize>::new();
        self.0.iter().for_each(|open| *counts.entry(open.client).or_default() += 1);
        let rank = |open: &Connection| (open.authenticated.get(), Reverse(counts[&open.client]));
        (0..self.0.len()).min_by_key(|&index| rank(&self.0[index]))
    }
}

/// A connection that outlived its listener would serve the sites and the token of the bundle before a reload.
impl Drop for Connections {
    fn drop(&mut self) {
        self.0.iter().for_each(|open| open.task.abort());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn from(address: u8, opened: Instant) -> Connection {
        let (client, task) = ([10, 0, 0, address].into(), tokio::spawn(std::future::pending()));
        Connection { client, opened, authenticated: Authenticated::default(), task }
    }

    #[tokio::test]
    async fn a_flood_displaces_neither_another_address_nor_a_client_with_the_token() {
        let start = Instant::now();
        let (slow, with_token, stranger) = (from(1, start), from(2, start), from(2, start));
        with_token.authenticated.set();
        let tasks = [&slow, &with_token, &stranger].map(|connection| connection.task.abort_handle());
        let mut connections = Connections(vec![slow, with_token, stranger]);
        for _ in 0..1000 {
            assert!(connections.make_room(start + GRACE));
            connections.add(from(2, start));
        }
        while !tasks[2].is_finished() {
            tokio::task::yield_now().await;
        }
        assert_eq!(tasks.map(|task| task.is_finished()), [false, false, true]);
        assert_eq!(connections.0.len(), CONNECTIONS_MAX);
    }

    #[tokio::test]
    async fn no_connection_outlives_its_listener() {
        let connection = from(1, Instant::now());
        let task = connection.task.abort_handle();
        drop(Connections(vec![connection]));
        tokio::task::yield_now().await;
        assert!(task.is_finished());
    }

    #[tokio::test]
    async fn a_client_is_not_closed_before_it_has_had_time_to_speak() {
        let start = Instant::now();
        let mut connections = Connections((0..CONNECTIONS_MAX).map(|_| from(1, start)).collect());
        assert_eq!([GRACE / 2, GRACE].map(|later| connections.make_room(start + later)), [false, true]);
    }
}
