//! What a session costs the links.

use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The bytes on a link in one session's period: both directions, every copy, and their headers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Traffic {
    /// On the average link.
    pub mean_bytes: f64,
    /// On the busiest link.
    pub busiest_bytes: f64,
    /// A second on the average link, in the last fifth of the period.
    pub settled_mean_bytes_s: f64,
    /// A second on the link that is busiest then.
    pub settled_busiest_bytes_s: f64,
}

impl Traffic {
    /// From each link's running total at the start of the period, at the start of its `tail`, and at its end.
    pub(crate) fn between(start: &[u64], at_tail: &[u64], end: &[u64], tail: Duration) -> Self {
        let mean_and_most = |before: &[u64]| {
            let bytes = || end.iter().zip(before).map(|(end, before)| (end - before) as f64);
            (
                bytes().fold(0.0, |sum, bytes| sum + bytes) / end.len().max(1) as f64,
                bytes().fold(0.0, f64::max),
            )
        };
        let ((mean_bytes, busiest_bytes), (tail_mean, tail_most)) =
            (mean_and_most(start), mean_and_most(at_tail));
        let tail_s = tail.as_secs_f64();
        Self {
            mean_bytes,
            busiest_bytes,
            settled_mean_bytes_s: tail_mean / tail_s,
            settled_busiest_bytes_s: tail_most / tail_s,
        }
    }

    /// The mean of the means and the greatest of the busiest.
    pub(crate) fn overall(sessions: &[Self]) -> Self {
        let share = 1.0 / sessions.len() as f64;
        sessions.iter().fold(Self::default(), |all, one| Self {
            mean_bytes: all.mean_bytes + share * one.mean_bytes,
            busiest_bytes: all.busiest_bytes.max(one.busiest_bytes),
            settled_mean_bytes_s: all.settled_mean_bytes_s + share * one.settled_mean_bytes_s,
            settled_busiest_bytes_s: all.settled_busiest_bytes_s.max(one.settled_busiest_bytes_s),
        })
    }
}
