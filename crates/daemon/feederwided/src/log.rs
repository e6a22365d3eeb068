//! Standard error behind a thread, so that a reader who stalls can neither hold up a node nor keep it from ending.

use std::io::{self, Write};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, Condvar, Mutex};
use std::thread;
use std::time::Duration;

/// A line that would make the backlog longer than this is dropped.
const BACKLOG_BYTES_MAX: usize = 1 << 20;
const BACKLOG_LINES_MAX: usize = 8192;

/// How long a node that ends waits for its last words to be read.
const LAST_WORDS_TIME: Duration = Duration::from_secs(2);

const UNPOISONED: &str = "counting does not panic";

#[derive(Default)]
struct Backlog {
    bytes: usize,
    dropped_lines: u64,
}

/// Each write to a reference is one line.
pub struct Log {
    lines: SyncSender<Vec<u8>>,
    backlog: Arc<(Mutex<Backlog>, Condvar)>,
}

impl Log {
    /// Once the reader has caught up, `tell_dropped` gets the number of lines that it has missed.
    pub fn start(tell_dropped: fn(u64)) -> io::Result<Self> {
        let (lines, queue) = sync_channel::<Vec<u8>>(BACKLOG_LINES_MAX);
        let log = Self { lines, backlog: Arc::default() };
        let shared = Arc::clone(&log.backlog);
        let write = move |line: Vec<u8>| {
            _ = io::stderr().write_all(&line);
            let mut backlog = shared.0.lock().expect(UNPOISONED);
            backlog.bytes -= line.len();
            shared.1.notify_all();
            let lines = if backlog.bytes == 0 { std::mem::take(&mut backlog.dropped_lines) } else { 0 };
            drop(backlog);
            if lines > 0 {
                tell_dropped(lines);
            }
        };
        thread::Builder::new().name("log".into()).spawn(move || queue.into_iter().for_each(write))?;
        Ok(log)
    }

    /// Waits a short time for all lines to be written.
    pub fn drain(&self) {
        let (backlog, changed) = &*self.backlog;
        drop(
            changed.wait_timeout_while(backlog.lock().expect(UNPOISONED), LAST_WORDS_TIME, |left| {
                left.bytes > 0
            }),
        );
    }
}

/// Calls `end` if the process is still there after a short time, as when the message that it ends with cannot be written.
pub fn end_soon(end: impl FnOnce() + Send + 'static) {
    _ = thread::Builder::new().spawn(|| {
        thread::sleep(LAST_WORDS_TIME);
        end()
    });
}

impl Write for &Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut backlog = self.backlog.0.lock().expect(UNPOISONED);
        if backlog.bytes + line.len() <= BACKLOG_BYTES_MAX && self.lines.try_send(line.to_vec()).is_ok() {
            backlog.bytes += line.len();
        } else {
            backlog.dropped_lines += 1;
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
