//! A flag that outlasts a restart, as an empty file. A thread of its own writes that, since the disk may hang.

use super::{RETRY_AFTER, THREAD_LIVES};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, SyncSender};
use std::{io, thread};
use tokio::sync::watch;

#[derive(Clone, Copy)]
struct State {
    is_set: bool,
    /// What the disk is known to hold.
    saved: Option<bool>,
}

pub(crate) struct Mark {
    state: watch::Sender<State>,
    wake: SyncSender<()>,
}

impl Mark {
    pub fn open(path: PathBuf) -> io::Result<Self> {
        // A former process may have died before its sync.
        let state = watch::Sender::new(State { is_set: path.exists(), saved: None });
        let ((wake, woken), shared) = (mpsc::sync_channel(1), state.clone());
        thread::Builder::new()
            .name("mark".to_owned())
            .spawn(move || woken.iter().for_each(|()| settle(&path, &shared)))?;
        Ok(Self { state, wake })
    }

    pub fn is_set(&self) -> bool {
        self.state.borrow().is_set
    }

    pub fn set(&self, is_set: bool) {
        self.state.send_replace(State { is_set, saved: None });
        let _ = self.wake.try_send(());
    }

    /// Waits until the disk has the flag as it stands.
    pub fn saved(&self) -> impl Future<Output = ()> + use<> {
        let _ = self.wake.try_send(());
        let mut state = self.state.subscribe();
        async move { _ = state.wait_for(|state| state.saved == Some(state.is_set)).await.expect(THREAD_LIVES) }
    }
}

fn settle(path: &Path, state: &watch::Sender<State>) {
    loop {
        let State { is_set, saved } = *state.borrow();
        if saved == Some(is_set) {
            return;
        }
        match write(path, is_set) {
            Ok(()) => state.send_modify(|state| state.saved = Some(is_set)),
            Err(_) => thread::sleep(RETRY_AFTER),
        }
    }
}

fn write(path: &Path, is_set: bool) -> io::Result<()> {
    if is_set {
        File::create(path)?.sync_all()?;
    } else if path.try_exists()? {
        fs::remove_file(path)?;
    }
    path.parent().map_or(Ok(()), |dir| File::open(dir)?.sync_all())
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::task::{Context, Waker};

    #[tokio::test]
    async fn a_mark_holds_at_once_and_counts_as_saved_only_when_the_disk_has_it() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("absent/drained");
        let mark = Mark::open(path.clone()).unwrap();
        mark.set(true);
        let mut saved = std::pin::pin!(mark.saved());
        assert!(mark.is_set() && saved.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
        fs::create_dir(path.parent().unwrap()).unwrap();
        saved.await;
        assert!(Mark::open(path.clone()).unwrap().is_set());
        mark.set(false);
        mark.saved().await;
        assert!(!path.exists());
    }
}
