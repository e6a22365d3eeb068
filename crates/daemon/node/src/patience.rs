//! How long either end of a connection waits. Each limit covers one step of an exchange, or grows with its length, so a slow
//! link is never taken for a dead one and made to begin again.

use std::time::Duration;

/// For one step, such as a TLS handshake or a request's head. That is two of the longest round trips, with a loss in each.
pub const STEP_TIME: Duration = Duration::from_secs(20);

/// The slowest link that is waited for: 16 kbit/s.
const SLOWEST_BYTES_S: f64 = 2000.0;

/// What that link takes for so many bytes.
pub fn transfer_time(bytes: usize) -> Duration {
    Duration::from_secs_f64(bytes as f64 / SLOWEST_BYTES_S)
}
