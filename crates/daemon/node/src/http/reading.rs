//! What readers may cost a node. Their answers are made on the thread that runs the controllers, and take memory
//! until they have been read. Clients with a token and without have a ration each, so the one cannot crowd out the other.

use crate::engine::{Engine, Handle};
use axum::body::Bytes;
use rustix::time::{ClockId, clock_gettime};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until};

/// The answers that wait to be read may take this much. That is two of the longest histories.
const UNREAD_BYTES_MAX: usize = 66 << 20;

/// A shorter answer always has room, since the connections are counted.
const SHORT_BYTES_MAX: usize = 64 << 10;

pub(super) struct Ration {
    /// Whoever holds this is next, and may begin at that time.
    turn: Arc<Mutex<Instant>>,
    /// After an answer, the next waits this many times as long as it took to make.
    pause: u32,
    room: Arc<Semaphore>,
}

impl Ration {
    /// One that allows this share of the thread's time.
    pub fn one_part_in(parts: u32) -> Self {
        let (turn, room) = (Mutex::new(Instant::now()), Semaphore::new(UNREAD_BYTES_MAX));
        Self { turn: Arc::new(turn), pause: parts - 1, room: Arc::new(room) }
    }

    /// Has the event loop make an answer, once it is this client's turn. One that hangs up meanwhile still pays for it.
    pub async fn ask<T: Send + 'static>(
        &self,
        engine: &Handle,
        make: impl FnOnce(&Engine) -> T + Send + 'static,
    ) -> T {
        let (mut turn, pause) = (Arc::clone(&self.turn).lock_owned().await, self.pause);
        if *turn > Instant::now() {
            sleep_until(*turn).await;
        }
        let timed = move |engine: &mut Engine| {
            let began = thread_time();
            let answer = make(engine);
            *turn = Instant::now() + (thread_time() - began) * pause;
            answer
        };
        engine.ask(timed).await
    }

    /// The answer as a body that keeps its room until it has been sent, unless there is none.
    pub fn hold(&self, mut bytes: Vec<u8>) -> Option<Bytes> {
        struct Unread(Vec<u8>, #[expect(dead_code, reason = "it is only dropped")] OwnedSemaphorePermit);
        impl AsRef<[u8]> for Unread {
            fn as_ref(&self) -> &[u8] {
                &self.0
            }
        }
        let needed = if bytes.len() > SHORT_BYTES_MAX { bytes.len().min(UNREAD_BYTES_MAX) } else { 0 };
        let room = Arc::clone(&self.room).try_acquire_many_owned(needed as u32).ok()?;
        bytes.shrink_to_fit();
        Some(Bytes::from_owner(Unread(bytes, room)))
    }
}

fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("no thread has run for less than no time")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::extensions::Extensions;
    use crate::{Bundle, Part};

    #[tokio::test]
    async fn readers_get_only_their_share_of_the_thread() {
        const COST: Duration = Duration::from_millis(5);
        let dir = tempfile::tempdir().unwrap();
        let bundle = Bundle { dir: dir.path().into(), ..Bundle::for_test(Part::default()) };
        let (mut engine, handle) = Engine::boot(bundle, Extensions::default(), "").unwrap();
        let (ration, began) = (Ration::one_part_in(10), Instant::now());
        let work = |_: &Engine| {
            let until = thread_time() + COST;
            while thread_time() < until {}
        };
        let flood = async {
            for _ in 0..5 {
                ration.ask(&handle, work).await;
            }
        };
        tokio::select! { _ = engine.run() => panic!("the engine has stopped"), () = flood => {} }
        assert!(began.elapsed() >= 4 * 10 * COST);
    }
}
