//! Rations the handshakes of strangers, since those take their time from the node's controllers.
//!
//! Nothing tells a client from a stranger before the handshake. So a handshake that shows a client earns its address some
//! that need not wait, and all others take turns.

use super::lock;
use feederwide_csip::Lfdi;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

/// Between two that take turns. A full port has then had its turns well within the time for a greeting.
const INTERVAL: Duration = Duration::from_millis(20);

/// A client may open this many connections at once.
const CREDIT: u8 = 4;

#[derive(Default)]
pub(super) struct Admission {
    /// Where each client last came from, and how many more may come from there at once.
    credit: std::sync::Mutex<BTreeMap<Lfdi, (IpAddr, u8)>>,
    next_turn: tokio::sync::Mutex<Option<Instant>>,
}

impl Admission {
    /// Waits until a handshake with this address may begin.
    pub async fn wait(&self, from: IpAddr) {
        if let Some((_, left)) =
            lock(&self.credit).values_mut().find(|(address, left)| *address == from && *left > 0)
        {
            *left -= 1;
            return;
        }
        let mut next_turn = self.next_turn.lock().await;
        if let Some(turn) = *next_turn {
            sleep_until(turn).await;
        }
        *next_turn = Some(Instant::now() + INTERVAL);
    }

    pub fn note_client(&self, lfdi: Lfdi, from: IpAddr) {
        lock(&self.credit).insert(lfdi, (from, CREDIT));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;
    use futures_util::future::join_all;

    #[tokio::test]
    async fn a_flood_of_handshakes_is_rationed_and_holds_no_client_up() {
        let (admission, began) = (Admission::default(), Instant::now());
        let address = |last: u8| IpAddr::from([127, 0, 0, last]);
        admission.note_client(Lfdi::default(), address(200));
        let mut flood = join_all((1..=20).map(|last| admission.wait(address(last))));
        assert!((&mut flood).now_or_never().is_none());
        assert!(admission.wait(address(200)).now_or_never().is_some());
        flood.await;
        assert!(began.elapsed() >= 19 * INTERVAL);
    }
}
