//! The forecasts from the broker that were refused for being from the future.
//!
//! The broker hands a retained message to every new connection, and by then its time may have come. Its client was told
//! that it was refused, and has not asked again, so it must stay refused through any restart.

use super::MessageId;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

const FILE: &str = "refused-forecasts.json";

/// A publisher repeats a message until it has the receipt, and reports the first. So a message that is published again
/// within this time, which is ample for a round trip, is refused again. After that it is a new request.
const REPEATS_END: Duration = Duration::from_secs(20);

/// The broker retains only one, but others may have been sent since without being retained.
const REFUSALS_MAX: usize = 32;

#[derive(Serialize, Deserialize)]
struct Refusal {
    id: MessageId,
    error: String,
    /// When it was made, or read from the disk.
    #[serde(skip, default = "Instant::now")]
    at: Instant,
}

/// Those of one host, newest first.
pub(super) struct EarlyRefusals {
    list: Mutex<VecDeque<Refusal>>,
    /// The folder of the file. It is held while that is written.
    data_dir: Mutex<PathBuf>,
}

impl EarlyRefusals {
    /// Reads them from a node's `data_dir`. A file that cannot be read is like a lost disk.
    pub fn open(data_dir: PathBuf) -> Arc<Self> {
        let saved = fs::read(data_dir.join(FILE)).ok().and_then(|json| serde_json::from_slice(&json).ok());
        Arc::new(Self { list: Mutex::new(saved.unwrap_or_default()), data_dir: Mutex::new(data_dir) })
    }

    fn list(&self) -> MutexGuard<'_, VecDeque<Refusal>> {
        self.list.lock().expect("a panic ends the process")
    }

    /// The refusal that still stands for a message. One that `is_retained` comes from the broker's store, and not from its client.
    pub fn standing(&self, id: &MessageId, is_retained: bool) -> Option<String> {
        let list = self.list();
        let refusal = list.iter().find(|refusal| refusal.id == *id)?;
        (is_retained || refusal.at.elapsed() < REPEATS_END).then(|| refusal.error.clone())
    }

    /// Notes how a message has been judged anew: with this `error` if it was early. Returns whether they must be saved.
    pub fn note(&self, id: &MessageId, error: Option<String>) -> bool {
        let mut list = self.list();
        let was_refused =
            list.iter().position(|refusal| refusal.id == *id).and_then(|at| list.remove(at)).is_some();
        let Some(error) = error else { return was_refused };
        list.push_front(Refusal { id: id.clone(), error, at: Instant::now() });
        list.truncate(REFUSALS_MAX);
        true
    }

    /// Ends once they are on the disk, or cannot be. The receipt must go out even then, so that `publish` withdraws the message.
    pub async fn save(self: Arc<Self>) {
        let write = move || {
            let data_dir = self.data_dir.lock().expect("a panic ends the process");
            let json = serde_json::to_vec(&*self.list()).expect("plain data always serialises");
            replace(&data_dir, &json)
        };
        if let Ok(Err(error)) = tokio::task::spawn_blocking(write).await {
            tracing::warn!(%error, "failed to save the refusal of a forecast from the future");
        }
    }
}

fn replace(data_dir: &Path, json: &[u8]) -> io::Result<()> {
    let draft = data_dir.join(FILE).with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(json)?;
    file.sync_all()?;
    fs::rename(draft, data_dir.join(FILE))?;
    File::open(data_dir)?.sync_all()
}
