//! One end of a link between two controllers of one process.
//!
//! Nothing is lost, delayed or overheard there, so it has no bytes, keys, acknowledgements or timers. It only notes which lanes
//! have news, and its owner hands their values over as they are.

use crate::{Counters, LANES, Lane, LinkStatus};
use feederwide_model::{BusId, Instant};
use std::time::Duration;

/// The state of a direct link.
#[derive(Clone, Debug)]
pub struct Direct {
    neighbour: BusId,
    pub(crate) heard_at: Option<Instant>,
    /// The minimum delay of the nearest links that do take time. A bus judges the depth of its tree by that.
    pub slow_hop: Duration,
    lanes: [Value; LANES],
    /// Whether the owner has been asked to hand over what is new.
    is_announced: bool,
    /// The last value that was offered as bytes. Only one lane may have such values.
    bytes: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Value {
    None,
    New,
    HandedOver,
}

impl Direct {
    pub(crate) fn new(neighbour: BusId) -> Self {
        Self {
            neighbour,
            heard_at: None,
            slow_hop: Duration::ZERO,
            lanes: [Value::None; LANES],
            is_announced: false,
            bytes: Vec::new(),
        }
    }

    /// Either end has a new incarnation, so every lane's value is new again.
    pub fn connect(&mut self) {
        (self.heard_at, self.is_announced) = (Some(Instant::NEVER), false);
        self.lanes.iter_mut().filter(|value| **value != Value::None).for_each(|value| *value = Value::New);
    }

    /// The neighbour has stopped.
    pub fn disconnect(&mut self, now: Instant) {
        self.heard_at = self.heard_at.min(Some(now));
    }

    #[inline]
    pub(crate) fn is_connected(&self) -> bool {
        self.heard_at == Some(Instant::NEVER)
    }

    #[inline]
    pub(crate) fn offer(&mut self, lane: Lane) {
        self.lanes[lane] = Value::New;
    }

    pub(crate) fn offer_bytes(&mut self, lane: Lane, bytes: &[u8]) {
        bytes.clone_into(&mut self.bytes);
        self.offer(lane);
    }

    /// The last value that was offered as bytes.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Whether there is news to hand over, and that has not been said since the last [`take_all`](Self::take_all).
    #[inline]
    pub fn announce(&mut self) -> bool {
        self.is_connected()
            && self.lanes.contains(&Value::New)
            && !std::mem::replace(&mut self.is_announced, true)
    }

    /// Whether `lane` has news, which then counts as handed over.
    #[inline]
    pub fn take(&mut self, lane: Lane) -> bool {
        let is_new = self.is_connected() && self.lanes[lane] == Value::New;
        if is_new {
            self.lanes[lane] = Value::HandedOver;
        }
        is_new
    }

    /// The same for every lane.
    pub fn take_all(&mut self) -> [bool; LANES] {
        self.is_announced = false;
        std::array::from_fn(|lane| self.take(lane))
    }

    pub(crate) fn status(&self, now: Instant) -> LinkStatus {
        LinkStatus {
            neighbour: self.neighbour,
            up: self.is_connected(),
            suspect: false,
            silent_s: self.heard_at.map(|heard_at| (now - heard_at).as_secs_f64()),
            delay_ms: self.heard_at.map(|_| 0.0),
            loss_share: 0.0,
            counters: Counters::default(),
        }
    }
}
