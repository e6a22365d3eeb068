//! What an incarnation that is stopped on purpose leaves to the next.
//!
//! A centre that has restarted may decide again only if each neighbour recalls every decision that it took. A neighbour
//! that has yet to catch up itself could not say so. But one that was handed over can, for all the sessions that its
//! predecessor had never heard of.

use super::Agreement;
use crate::Payload;
use feederwide_model::SessionId;

impl<P: Payload> Agreement<P> {
    /// The newest session on which any incarnation so far can have taken a decision, if this one can tell.
    pub fn legacy(&self) -> Option<SessionId> {
        let watermark = self.recovery.watermark().filter(|_| self.recovery.has_survivor());
        let by_answers = watermark.and_then(|watermark| watermark.reply(SessionId(0)).watermark);
        let of_formers = by_answers.into_iter().chain(self.inherited).min()?;
        let heard = self.peers.iter().map(|peer| peer.session.max(peer.committed));
        heard.chain([of_formers, self.session, self.outcomes.newest()]).max()
    }

    /// Takes that, just after the boot. No other incarnation may have run since the one that gave it.
    pub fn inherit(&mut self, legacy: SessionId) {
        self.inherited = Some(legacy);
    }
}
