//! What holds after every poll, whatever neighbours have sent and whatever the disk held.
//!
//! These are asserted in release builds too. A bus that stops costs its tree some time, but one that carries on from a
//! state that cannot be could break a promise. No input can trigger them: the fuzz targets and the model check try.

use super::Agreement;
use crate::{Payload, Record};
use feederwide_model::SessionId;

impl<P: Payload> Agreement<P> {
    pub(super) fn assert_invariants(&self) {
        assert!(self.forecasts.solving() <= self.session, "a bus knows of the session of its forecast");
        assert!(self.votes.session() <= self.session, "a bus knows of every session that it has voted in");
        self.assert_commits_agree();
        self.assert_passive_until_caught_up();
        self.open_sessions.assert_invariants();
    }

    fn assert_commits_agree(&self) {
        let committed = self.outcomes.committed();
        assert_eq!(
            self.commit_record.commit, self.outcomes.commit,
            "the newest commit is the one to be saved"
        );
        let saved = self.saved_commit.map_or(SessionId(0), |commit| commit.session);
        assert!(saved <= committed, "a bus never forgets a commit that it has saved");
        let is_being_saved = self.commit_record_unsaved || matches!(self.saving, Some(Record::Commit(_)));
        assert!(self.saved_commit == self.outcomes.commit || is_being_saved, "every commit gets to the disk");
        let chosen = self.commit_record.chosen.as_ref().map(|vote| vote.session);
        assert!(
            chosen.is_none_or(|chosen| chosen == committed),
            "the chosen vote is of the committed session"
        );
        let applying = self.switch.applying();
        assert!(applying.is_none_or(|applying| applying <= saved), "only a saved commit is applied");
        let failed = self.outcomes.failure.map(|failure| failure.session);
        assert!(failed.is_none_or(|failed| failed > committed), "a commit overrules older failures");
    }

    fn assert_passive_until_caught_up(&self) {
        if !self.is_caught_up() {
            assert!(!matches!(self.saving, Some(Record::Vote(_))), "a bus votes only once it has caught up");
            assert!(self.decision.is_none(), "a bus decides only once it has caught up");
            assert!(self.switch.applying().is_none(), "a bus applies only once it has caught up");
        }
    }
}
