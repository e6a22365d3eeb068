//! The right to write to devices, for one incarnation of some controllers.
//!
//! Modbus devices obey anyone. So when two copies of a node are alive, the former must stop by itself, and the new one
//! must wait until it surely has. A *lease* is how both know when: it lets its holder write until a time on its own
//! clock, and no later incarnation relies on the devices before that time has passed.

use crate::clock;
use feederwide_model::Instant;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use tokio::sync::{Notify, watch};

/// What a lease allows. All times are on the node's boot-time clock, which keeps running while the node is frozen.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Terms {
    /// Until when a driver may change what a device does.
    pub change_until: Instant,
    /// Until when it may restart the revert timer of a device that it has just found to hold its setpoint.
    pub renew_until: Instant,
    /// No later incarnation had written anything by this time.
    pub confirmed_at: Instant,
    /// When the leases of all former incarnations will have ended, once that is known.
    pub former_until: Option<Instant>,
}

impl Terms {
    /// For devices that need no lease.
    pub const UNLIMITED: Self =
        Self { change_until: NEVER, renew_until: NEVER, confirmed_at: NEVER, former_until: Some(PAST) };

    /// For controllers that have not caught up yet. They keep up the setpoints in force, and change nothing.
    pub const RENEW_ONLY: Self =
        Self { change_until: PAST, renew_until: NEVER, confirmed_at: PAST, former_until: None };

    /// For controllers that have stood down.
    pub const ENDED: Self = Self { renew_until: PAST, ..Self::RENEW_ONLY };

    /// Whether renewals go on without a lease. Those of a former incarnation then do too.
    pub fn renews_for_ever(self) -> bool {
        self.renew_until == NEVER
    }
}

const PAST: Instant = Instant::from_micros(0);
const NEVER: Instant = Instant::from_micros(u64::MAX);

/// The event loop sets its terms, and a driver checks them immediately before each write. Clones share them.
#[derive(Clone)]
pub struct Lease(Arc<Shared>);

struct Shared {
    terms: watch::Sender<Terms>,
    is_wanted: AtomicBool,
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
        Self(Arc::new(Shared { terms: watch::Sender::new(terms), is_wanted: false.into(), signals }))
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
            self.0.is_wanted.store(true, Ordering::Relaxed);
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

    /// Whether a driver has asked for an extension since the last call.
    pub(crate) fn take_wanted(&self) -> bool {
        self.0.is_wanted.swap(false, Ordering::Relaxed)
    }
}
