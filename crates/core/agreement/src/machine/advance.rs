//! The steps a bus takes: vote and decide, between `catch_up` and `report`.

use super::Agreement;
use super::timekeeper::Decision;
use crate::recovery::{Recovery, Watermark};
use crate::timing::LAST_RESORT_MARGIN;
use crate::votes::Change;
use crate::{
    Assessment, Commit, Event, Failure, Outcomes, Output, Payload, Reason, Receipt, Record, Request, Vote,
};
use feederwide_model::tolerance::DEADLINE;
use feederwide_model::{Instant, SessionId, UnixTime};

impl<P: Payload> Agreement<P> {
    pub(super) fn advance(
        &mut self,
        now: Instant,
        certify: impl FnOnce(Request<'_, P::Summary>) -> Assessment<P>,
        out: &mut Vec<Output<P>>,
    ) {
        self.catch_up(out);
        self.settle_version();
        self.date_session(now);
        for receipt in std::mem::take(&mut self.receipts) {
            self.finish(now, receipt, out);
        }
        self.judge_proposals(now);
        self.settle_decision(out);
        self.close_sessions(now);
        self.report(now, out);
        if !self.membership.disk.has_vote && self.recovery.has_survivor() {
            self.membership.home.get_or_insert(self.membership.view);
        }
        self.change_over(now, out);
        if self.saving.is_none() && std::mem::take(&mut self.commit_record_unsaved) {
            self.save(Record::Commit(self.commit_record.clone()), out);
        }
        if self.retry_unproved_at().is_some_and(|at| at <= now) {
            self.votes.note(Change::Tallest);
        }
        if self.vote_due(now).is_some_and(|due| due <= now) {
            self.vote(now, certify, out);
        }
    }

    pub(super) fn next_wake(&self, now: Instant) -> Option<Instant> {
        if !self.is_caught_up() {
            return self.open_sessions.next_deadline(now);
        }
        let timers = [
            self.vote_due(now),
            self.retry_unproved_at(),
            self.give_up_at(),
            self.open_sessions.next_deadline(now),
            self.report_blocker_at(),
            self.doubt_ends_at(),
        ];
        timers.into_iter().flatten().filter(|&at| at > now).min()
    }

    /// Whether the bus has only one clock, or two and no disk, of other buses than its forecast is for. If those are behind,
    /// a session that it has voted in looks newer than its boot. It would then speak as a survivor, and refute the commit.
    fn has_other_trees_clocks(&self) -> bool {
        let named = &self.forecasts.trees;
        let is_away = !named.is_empty() && !named.iter().any(|&tree| self.membership.view.has_buses_of(tree));
        is_away
            && (!self.membership.disk.has_vote || self.calendar.is_lone)
            && !self.calendar.has_majority
            && !self.recovery.has_survivor()
    }

    fn date_session(&mut self, now: Instant) {
        self.open_sessions.date(self.calendar);
        let counts =
            |&(session, _): &_| self.forecasts.real.contains(session) && !self.has_other_trees_clocks();
        let fresh = || self.open_sessions.fresh(self.calendar, now).filter(counts);
        let issued = fresh().find(|&(session, _)| session == self.session).map(|(_, issued)| issued);
        // Older ones count too, or it would matter whether the clocks were compared before the next forecast came.
        if self.calendar.first_fresh.is_none() && issued.is_some() {
            self.calendar.first_fresh = fresh().map(|(_, issued)| issued).min();
        }
        if let Some(start) = issued.and_then(|issued| self.calendar.date(issued)) {
            self.inherit_start(start.min(self.heard_at));
        }
        self.start = self.outer_peers().filter_map(|peer| peer.start).chain(self.own_start).min();
        let Some(start) = self.start else { return };
        self.open_sessions.backdate(self.session, start);
        self.has_dated_first |= self.session == self.first;
        if let Recovery::CaughtUp(watermark) = &mut self.recovery {
            watermark.anchor(self.session);
        }
    }

    fn save(&mut self, record: Record<P::Summary, P::Setpoints, P::Obstacle>, out: &mut Vec<Output<P>>) {
        assert!(self.saving.is_none(), "a bus saves one record at a time");
        self.saving = Some(record.clone());
        out.push(Output::Save { receipt: Receipt::Saved, slot: record.slot(), record: Box::new(record) });
    }

    fn finish(&mut self, now: Instant, receipt: Receipt, out: &mut Vec<Output<P>>) {
        match receipt {
            Receipt::Saved => match self.saving.take() {
                Some(Record::Vote(vote)) => self.cast(now, vote, out),
                Some(Record::Commit(saved)) => {
                    (self.saved_commit, self.saved_applied) = (saved.commit, saved.applied)
                }
                None => {}
            },
            Receipt::Released(None) => self.switch.on_released(SessionId(0)),
            Receipt::Released(Some(commit)) => {
                self.switch.on_released(commit.session);
                if self.outcomes.committed() == commit.session {
                    (self.commit_record.earlier, self.commit_record.presumed) = (Some(Vec::new()), None);
                }
                self.open_sessions.close(commit.session);
                let chosen = self.applicable_vote().filter(|vote| vote.session == commit.session);
                out.push(Output::Report(Event::Released { commit, vote: chosen.map(|vote| vote.id) }));
            }
            Receipt::Applied(session) => self.switch.on_applied(session),
        }
    }

    /// Whether a vote in the current session could still be committed in time.
    pub(super) fn is_open(&self, now: Instant) -> bool {
        // The centre's clock, or that of a neighbour which told it the age, may have stood still. The tree's time knows better.
        let in_time = |age| {
            if self.is_centre() {
                age + self.path_delay().lead() <= DEADLINE
                    && self.calendar.is_agreed()
                    && self.open_sessions.is_in_time(self.session, now)
            } else {
                age < DEADLINE
            }
        };
        !self.outcomes.is_over(self.session) && self.start.is_some_and(|start| in_time(start.age(now)))
    }

    pub(super) fn has_all_votes(&self) -> bool {
        self.outer_peers()
            .all(|peer| peer.offered_vote.is_some() && peer.versions.session == self.membership.version)
    }

    fn vote_due(&self, now: Instant) -> Option<Instant> {
        // A new session's votes overwrite the last one's, which are needed until its outcome is known. That of
        // another version of the tree may never be.
        let is_needed = |vote: &Vote<_, _>| {
            vote.session < self.session
                && Some(vote.tree) == self.membership.version
                && !self.outcomes.is_over(vote.session)
        };
        let may_vote = self.is_caught_up()
            && self.saving.is_none()
            && self.decision.is_none()
            && self.forecasts.solving() == self.session
            && self.version_blocker().is_none()
            && !self.votes.latest().is_some_and(is_needed)
            // Votes that the next bus cannot take only leave doubt: here, and in its mind when it comes back.
            && self.inward().is_none_or(|port| self.peers[port].has_joined(self.session))
            && self.has_all_votes()
            && self.is_open(now);
        let start = self.start.filter(|_| may_vote)?;
        let spare = |port: usize| self.votes.rate.spare_time(self.slack(port), self.peers[port].link.mean);
        let is_leaf = self.topology.tallest_outer().is_none();
        let due = self.votes.due(self.session, start, is_leaf, self.inward().map(spare).unwrap_or_default());
        due.map(|due| self.calendar.lies_ahead(self.issued(), now).map_or(due, |issued| issued.max(due)))
    }

    /// Of the current session, as exactly as that is known.
    pub(super) fn issued(&self) -> UnixTime {
        self.open_sessions.issued(self.session).unwrap_or(self.session.issued())
    }

    fn vote(
        &mut self,
        now: Instant,
        certify: impl FnOnce(Request<'_, P::Summary>) -> Assessment<P>,
        out: &mut Vec<Output<P>>,
    ) {
        let towards = self.inward();
        let (mut heard, mut used) = (Vec::new(), Vec::new());
        for (port, peer) in self.peers.iter().enumerate().filter(|&(port, _)| Some(port) != towards) {
            let offered = peer.offered_vote.as_ref().expect("a vote stands on every outer neighbour's");
            heard.push((port, offered.summary.clone()));
            used.push((peer.bus, offered.vote));
        }
        let age = self.start.expect("a bus votes only in a dated session").age(now);
        let assessment = certify(Request { session: self.session, age, heard: &heard, towards });
        let is_last_resort = self.last_resort_at().is_some_and(|at| at <= now);
        self.unproved = if let Assessment::Unproved { gap, .. } = assessment { Some(gap) } else { None };
        self.obstacle = None;
        let (setpoints, summary) = match assessment {
            Assessment::Sound { setpoints, summary } => (setpoints, summary.filter(|_| !self.is_centre())),
            Assessment::Unproved { setpoints, .. } if is_last_resort => (setpoints, None),
            Assessment::Unproved { obstacle, .. } | Assessment::Blocked(obstacle) => {
                self.obstacle = Some(obstacle);
                return self.votes.abstain(now);
            }
            Assessment::NotReady => return self.votes.abstain(now),
        };
        if !self.fits_outer_votes(&setpoints) {
            return self.votes.abstain(now);
        }
        let inward = towards.map(|port| self.peers[port].bus);
        let vote =
            self.votes.draft(now, self.session, self.membership.view, (used, inward), setpoints, summary);
        self.save(Record::Vote(Vote { follows: self.last_commit_for_sure(), ..vote }), out);
    }

    /// At the centre: when to stop waiting for the cost to be proved.
    fn last_resort_at(&self) -> Option<Instant> {
        let age = DEADLINE.saturating_sub(self.path_delay().lead() + LAST_RESORT_MARGIN);
        Some(self.start.filter(|_| self.is_centre())?.after(age))
    }

    /// When to look again at setpoints that were safe but unproved, even if nothing has changed.
    fn retry_unproved_at(&self) -> Option<Instant> {
        self.unproved.and(self.obstacle).and_then(|_| self.last_resort_at())
    }

    /// Acts on a vote that has become durable, unless the disk took so long that it is of no more use.
    fn cast(&mut self, now: Instant, vote: Vote<P::Summary, P::Setpoints>, out: &mut Vec<Output<P>>) {
        let is_for_this_tree = vote.tree == self.membership.view && self.membership.sees_its_version();
        if !is_for_this_tree || vote.session != self.session || !self.is_open(now) || !self.has_all_votes() {
            return;
        }
        let commit = Commit {
            session: vote.session,
            candidate: vote.id,
            unproved: self.unproved,
            revision: self.highest_revision(),
        };
        self.votes.add(vote.clone());
        self.put_on_record(vote, out);
        if self.is_centre() {
            assert!(self.decision.is_none(), "the centre makes one decision at a time");
            assert!(commit.session > self.outcomes.committed(), "a session is committed once at most");
            let (vote, is_inside) = (Some(commit.candidate), self.has_border());
            self.decision =
                Some(Decision { commit, tree: self.membership.view, vote, from: None, is_inside });
            if self.peers.is_empty() {
                self.add_commit(commit, self.membership.view, None);
            }
        }
    }

    pub(super) fn put_on_record(&mut self, vote: Vote<P::Summary, P::Setpoints>, out: &mut Vec<Output<P>>) {
        let Vote { session, tree, id, used, setpoints, .. } = vote;
        let used = used.into_iter().map(|(bus, cited)| (bus, cited.id)).collect();
        if self.open_sessions.vote(session, tree) {
            out.push(Output::Report(Event::Forecast(session)));
        }
        out.push(Output::Report(Event::Converged { session, vote: id, used, setpoints }));
    }

    fn may_close(&self) -> bool {
        self.is_centre() && self.membership.sees_its_version() && self.decision.is_none()
    }

    /// At the centre: the last moment at which a decision is sure to reach every bus by the deadline.
    ///
    /// It waits for half the deadline at least, since the estimate of the path delay improves as votes come in.
    fn give_up_at(&self) -> Option<Instant> {
        let is_undecided =
            self.may_close() && self.recovery.covers(self.session) && !self.outcomes.is_over(self.session);
        let age = || DEADLINE.saturating_sub(self.path_delay().lead()).max(DEADLINE / 2);
        is_undecided.then(|| self.start.unwrap_or(self.heard_at).after(age()))
    }

    /// At the centre: whether the tree that it sees is known not to have forgotten a commit of the current session as a whole.
    fn speaks_for_its_tree(&self, now: Instant) -> bool {
        let (past, issued) = (self.past(), self.issued());
        self.calendar.is_fresh(issued, now)
            || !past.may_be_second_hand(self.session, issued)
            || past.has_informant_in(self.membership.view, issued)
    }

    /// The newest session whose commit may have reached this bus's shard, with no bus outside that recalling it.
    pub(super) fn forgettable(&self) -> SessionId {
        let rule =
            if self.has_border() { Watermark::forgettable_beyond_shard } else { Watermark::forgettable };
        self.recovery.watermark().map(rule).unwrap_or_default()
    }

    /// At the centre: closes the sessions that are forgotten, overtaken, out of time or vetoed.
    fn close_sessions(&mut self, now: Instant) {
        if !self.may_close() {
            return;
        }
        let forgettable = self.forgettable();
        if forgettable > self.outcomes.over_up_to() {
            self.add_outcomes(&Outcomes::forgetting(forgettable), None);
        }
        let failure = (self.give_up_at().is_some_and(|at| at <= now) && self.speaks_for_its_tree(now))
            .then(|| Failure { session: self.session, reason: self.blocker().unwrap_or(Reason::OutOfTime) });
        let has_failed = failure.is_some() || self.outcomes.why_failed(self.session).is_some();
        let closed = if has_failed { self.session } else { SessionId(self.session.0.saturating_sub(1)) };
        // A commit closes all before it. Saying so again would only cost a message on every link.
        if closed > self.outcomes.committed() {
            self.add_outcomes(&Outcomes { closed, failure, ..Outcomes::default() }, None);
        }
    }
}
