//! Gathers the evidence for `open_sessions`, and acts on the failures that it reports.

use super::Agreement;
use crate::open_sessions::{Known, OpenSessions, Past};
use crate::{BootStamp, Event, Outcomes, Output, Payload, RecoveryReply};
use feederwide_model::{Instant, SessionId, UnixTime};

impl<P: Payload> Agreement<P> {
    /// The stamp of this bus's boot, and the oldest beyond each port.
    pub(super) fn boots(&self) -> impl Iterator<Item = Option<BootStamp>> {
        let told = self.peers.iter().map(|peer| Some(self.calendar.moved(peer.oldest_boot?)));
        told.chain([self.own_boot(false)])
    }

    /// In a changed network, a lone clock vouches for a boot only within the tree that the bus came up in. It may be far behind,
    /// and a stamp that `is_told` could reach a joined tree before the news of that.
    pub(super) fn own_boot(&self, is_told: bool) -> Option<BootStamp> {
        let may_have_left = is_told || self.membership.is_regrouped(None);
        let is_unsure = self.calendar.is_lone
            && may_have_left
            && !self.recovery.has_survivor()
            && self.highest_revision() > 0;
        self.calendar.boot().map(|boot| if is_unsure { boot.unbounded() } else { boot })
    }

    /// A time by which this bus, or one beyond a port, has surely booted.
    pub(super) fn first_fresh(&self) -> Option<UnixTime> {
        self.peers.iter().filter_map(|peer| peer.versions.first_fresh).chain(self.calendar.first_fresh).min()
    }

    pub(super) fn past(&self) -> Past<'_> {
        let replies = self.peers.iter().filter_map(|peer| peer.recovery_reply);
        let answers_so_far = || RecoveryReply::relayed(self.votes.session(), replies);
        Past {
            recovery: self.recovery,
            membership: &self.membership,
            answers: self
                .recovery
                .watermark()
                .map_or_else(answers_so_far, |watermark| watermark.reply(SessionId(0))),
            undecided: self.undecided,
            booted_at: self.booted_at,
            oldest_boot: self.boots().flatten().map(|boot| boot.latest).chain(self.first_fresh()).min(),
            oldest_stamp: self.boots().flatten().map(|boot| boot.stamp).min(),
            has_every_boot: self.boots().all(|boot| boot.is_some()),
            revision: self.highest_revision(),
            commit: self.outcomes.commit,
            own_commit: self.commit_record.chosen.as_ref().map(|vote| (vote.session, vote.tree)),
            saved_view: self.saved_view(),
            last_tree: self.last_tree().or(self.peers.iter().find_map(|peer| peer.versions.commit)),
            is_moved: self.is_moved(),
            sole: self.sole,
        }
    }

    /// The newest session that this bus has reported as failed, or 0.
    pub(super) fn reported_failure(&self) -> SessionId {
        self.commit_record.failure.map_or(SessionId(0), |failure| failure.session)
    }

    pub(super) fn report(&mut self, now: Instant, out: &mut Vec<Output<P>>) {
        out.extend(self.forecasts.belated.drain(..).map(|session| Output::Report(Event::Forecast(session))));
        let mut open_sessions = std::mem::replace(&mut self.open_sessions, OpenSessions::new());
        let blocker = if self.is_caught_up() { self.blocker() } else { self.standing_blocker() };
        let (past, calendar, committed) = (&self.past(), self.calendar, self.outcomes.committed());
        let answered = committed.max(self.reported_failure());
        let open_vote = Some(past.answers.seen_vote).filter(|&session| {
            self.forecasts.sessions().chain([self.session]).any(|own| own == session)
                || !past.rules_out_a_vote(session, None, false)
        });
        let known = Known { past, calendar, current: self.session, committed, answered, open_vote, blocker };
        let events = open_sessions.report(now, &known);
        self.open_sessions = open_sessions;
        for event in events {
            if let Event::Failed(failure) = event {
                self.add_outcomes(&Outcomes { failure: Some(failure), ..Outcomes::default() }, None);
                if self.commit_record.failure.is_none_or(|older| older.session < failure.session) {
                    (self.commit_record.failure, self.commit_record_unsaved) = (Some(failure), true);
                }
            }
            out.push(Output::Report(event));
        }
    }
}
