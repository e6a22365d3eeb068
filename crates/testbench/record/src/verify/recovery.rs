//! What a small tree owes once its faults are over. Sweeps demand this on top of [`verify`](super::verify).

use super::{Breach, Event, Faults, History, Promise};
use crate::Kind;
use feederwide_model::Session;
use feederwide_model::tolerance::DEADLINE;
use std::collections::BTreeMap;
use std::ops::Range;

const DEADLINE_S: f64 = DEADLINE.as_secs_f64();

/// The first thing of each kind that no fault excuses, in a record that goes on until `end_s`.
pub fn check(history: &History, faults: &Faults, end_s: f64) -> impl Iterator<Item = Breach> + use<> {
    let check = Recovery { history, faults, end_s };
    let stranded = history.sessions.keys().find_map(|&session| check.stranded_bus(session));
    [check.needless_doubt(), stranded, check.dropped_setpoint()].into_iter().flatten()
}

struct Recovery<'a> {
    history: &'a History<'a>,
    faults: &'a Faults<'a>,
    end_s: f64,
}

impl Recovery<'_> {
    fn needless_doubt(&self) -> Option<Breach> {
        let is_excused = |doubt: &Event| {
            let span_s = self.faults.since_issue(doubt.session, DEADLINE_S);
            self.faults.hit_groups(span_s.start..span_s.end.max(doubt.time_s))
                || self.faults.showed_rival(doubt.bus, doubt.time_s)
        };
        let doubt = self.events(Kind::InDoubt).find(|doubt| !is_excused(doubt))?;
        Some(self.breach(doubt.bus, doubt.session, "was in doubt in a tree without a fault"))
    }

    /// Once its tree is calm, a bus applies the newest commit unless that, or a vote on its way to the centre, may be lost.
    /// Nor may a bus that has restarted in a newer session, if no survivor can rule out that it has applied that one.
    fn stranded_bus(&self, session: Session) -> Option<Breach> {
        let (issued_s, buses) = (self.issued_s(session), 0..self.history.tree.buses.len());
        let span_s = issued_s..self.faults.calm_at_s(issued_s + DEADLINE_S);
        let events = |kind| self.events(kind).filter(|event| event.time_s <= span_s.end);
        let has = |bus, kind, session| events(kind).any(|event| (event.bus, event.session) == (bus, session));
        let has_restarted_in = |bus, session| self.has_started(bus, self.issued_s(session)..span_s.end);
        let may_have_lost_vote = |bus| self.faults.may_have_lost_vote(bus, &span_s);

        let is_overtaken = events(Kind::Release).any(|event| event.session > session);
        let has_survivor = buses.clone().any(|bus| !has_restarted_in(bus, session));
        let is_recalled =
            events(Kind::Release).any(|event| event.session == session && !may_have_lost_vote(event.bus));
        if is_overtaken || !has_survivor || !is_recalled || self.end_s <= span_s.end {
            return None;
        }
        let may_have_gone_on = |bus| {
            let doubted = events(Kind::InDoubt).map(|event| event.session);
            doubted.filter(|&newer| newer > session).any(|newer| {
                // A survivor on the way would have heard of the commit.
                self.way_to_centre(bus).all(|bus| has_restarted_in(bus, newer))
                    && self.history.neighbours(self.centre()).any(|next| has_restarted_in(next, newer))
                    && buses
                        .clone()
                        .all(|bus| has_restarted_in(bus, newer) || has(bus, Kind::Converged, newer))
            })
        };
        let stranded = buses.clone().find(|&bus| {
            !has(bus, Kind::Apply, session)
                && !self.way_to_centre(bus).any(may_have_lost_vote)
                && !may_have_gone_on(bus)
        })?;
        Some(self.breach(stranded, session, "had not applied it a minute after the last fault"))
    }

    fn dropped_setpoint(&self) -> Option<Breach> {
        let mut applied = BTreeMap::new();
        self.history.moves.iter().find_map(|&Event { time_s, bus, kind, session, is_in_place, .. }| {
            if kind == Kind::Apply && !is_in_place {
                applied.insert(bus, session);
            }
            let is_dropped = kind == Kind::Release
                && applied.remove(&bus) >= Some(session)
                && !self.faults.was_unaware(bus, time_s);
            (is_dropped && !self.faults.may_have_lost_vote(bus, &(self.issued_s(session)..time_s)))
                .then(|| self.breach(bus, session, "dropped its setpoints, although its disk was sound"))
        })
    }

    fn has_started(&self, bus: usize, span_s: Range<f64>) -> bool {
        let mut changes = self.history.changes.iter();
        changes.any(|&(time_s, at, change)| {
            at == bus && change.is_start() && (span_s.start..=span_s.end).contains(&time_s)
        })
    }

    fn centre(&self) -> usize {
        self.history.tree.centre - self.history.tree.buses.start
    }

    fn way_to_centre(&self, bus: usize) -> impl Iterator<Item = usize> {
        let source = self.history.tree.buses.start;
        let parent = |&bus: &usize| Some(self.history.case.parent(source + bus)? - source);
        let to_source = |bus| Vec::from_iter(std::iter::successors(Some(bus), parent));
        let (mut own, mut centres) = (to_source(bus), to_source(self.centre()));
        let mut fork = None;
        while own.last().is_some() && own.last() == centres.last() {
            fork = own.pop().and(centres.pop());
        }
        own.into_iter().chain(fork).chain(centres)
    }

    fn events(&self, kind: Kind) -> impl Iterator<Item = &Event> {
        self.history.sessions.values().flat_map(|own| &own.events).filter(move |event| event.kind == kind)
    }

    fn issued_s(&self, session: Session) -> f64 {
        self.faults.since_issue(session, 0.0).start
    }

    fn breach(&self, bus: usize, session: Session, what: &str) -> Breach {
        self.history.breach(Promise::SafeFailure, session, format!("bus {} {what}", self.history.bus_id(bus)))
    }
}
