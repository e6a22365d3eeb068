//! The right to write to devices, for one incarnation of some controllers.
//!
//! Modbus devices obey anyone. So when two copies of a node are alive, the former must stop by itself, and the new one
//! must wait until it surely has. A *lease* is how both know when: it lets its holder write until a time on its own
//! clock, and no later incarnation relies on the devices before that time has passed.

use crate::clock;
use feederwide_host::Terms;
use feederwide_model::Instant;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{Notify, watch};

const PAST: Instant = Instant::from_micros(0);

/// The event loop sets its terms, and a driver checks them immediately before each write. Clones share them.
#[derive(Clone)]
pub struct Lease(Arc<Shared>);

struct Shared {
    terms: watch::Sender<Terms>,
    signals: Arc<Signals>,
}

/// Shared by all the leases of one driver, so that one task can wait on all of them.
#[derive(Default)]
pub(super) struct Signals {
    pub wanted: Notify,
    pub changed: Notify,
}

impl Lease {
    pub(super) fn new(terms: Terms, signals: Arc<Signals>) -> Self {
        Self(Arc::new(Shared { terms: watch::Sender::new(terms), signals }))
    }

    /// Its present terms.
    pub fn terms(&self) -> Terms {
        *self.0.terms.borrow()
    }

    /// Replaces its terms.
    pub fn set(&self, terms: Terms) {
        if self.0.terms.send_if_modified(|old| std::mem::replace(old, terms) != terms) {
            self.0.signals.changed.notify_one();
        }
    }

    /// Whether a driver may change a device at this moment. If not, the event loop is asked to extend the lease.
    pub fn check(&self) -> bool {
        self.check_since(PAST)
    }

    fn check_since(&self, since: Instant) -> bool {
        let terms = self.terms();
        // Confirmations are timed in whole milliseconds.
        let is_live =
            clock::now() < terms.change_until && since - terms.confirmed_at < Duration::from_millis(1);
        if !is_live {
            self.0.signals.wanted.notify_one();
        }
        is_live
    }

    /// As [`check`](Self::check), but waits up to `limit` for the lease to be extended.
    pub(crate) async fn acquire(&self, limit: Duration) -> bool {
        self.acquire_since(PAST, limit).await
    }

    /// As [`acquire`](Self::acquire), to undo a change that was found at `since`. The lease must have been confirmed
    /// after that, since the change may be the work of a successor.
    pub(crate) async fn acquire_since(&self, since: Instant, limit: Duration) -> bool {
        let mut changes = self.0.terms.subscribe();
        let extended = async { while !self.check_since(since) && changes.changed().await.is_ok() {} };
        tokio::time::timeout(limit, extended).await.is_ok()
    }

    /// Waits until it is known when the former incarnations' leases end.
    pub(crate) async fn begun(&self) {
        let _ = self.0.terms.subscribe().wait_for(|terms| terms.former_until.is_some()).await;
    }
}
