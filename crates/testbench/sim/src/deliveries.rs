//! Which forecasts the faults kept from a bus. A session that they kept from a whole tree may have no rows.

use crate::Spell;
use crate::log::{Entry, HostEvent, Outage};
use crate::spells::hit_of;
use feederwide_controller::{EventKind, ForecastError, LONGEST_LEAD, OUT_OF_TOUCH};
use feederwide_faults::DiskDamage::{Intact, PowerLoss};
use feederwide_faults::{Change, Delivery, Effect, ScheduledFault, Trigger};
use feederwide_model::tolerance::DEADLINE;
use feederwide_model::{Instant, Session};
use feederwide_record::Hit;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

pub(crate) struct Deliveries {
    period: Duration,
    scheduled_faults: Vec<Vec<ScheduledFault>>,
    buses: Vec<Uptime>,
    trees: Vec<Range<usize>>,
    machine_of: Vec<usize>,
    /// When each session was last reported as in doubt, by each bus.
    doubted: BTreeMap<(Session, usize), Instant>,
}

/// When a bus was dead or paused.
#[derive(Clone, Default)]
struct Uptime {
    /// A bus that goes down again before it has shown that it caught up has had one outage, not two.
    outages: Vec<Range<Instant>>,
    has_caught_up: bool,
    /// When it had no controller at all. A paused one finds its forecasts waiting, unless it is killed before it wakes.
    absences: Vec<Range<Instant>>,
    /// Its last pause.
    pause: Range<Instant>,
    /// The forecasts that it refused for a reason that a fault had given it.
    refused: Vec<Session>,
}

/// Hosts go on believing a clock that has been put right for a round trip in their group, and one in their tree.
const SETTLING: Duration = Duration::from_secs(10);

/// A bus's idea of another host's clock can be wrong by this much.
const MISJUDGED_S: f64 = 3.0;

const FOR_EVER: Instant = Instant::from_micros(u64::MAX);

impl Deliveries {
    /// Takes the scheduled faults at each bus, the buses of each tree, and each bus's machine.
    pub fn new(
        period: Duration,
        scheduled_faults: Vec<Vec<ScheduledFault>>,
        trees: Vec<Range<usize>>,
        machine_of: Vec<usize>,
    ) -> Self {
        Self {
            period,
            trees,
            machine_of,
            buses: vec![Uptime::default(); scheduled_faults.len()],
            scheduled_faults,
            doubted: BTreeMap::new(),
        }
    }

    pub fn see(&mut self, entry: &Entry) {
        if let HostEvent::Triggered(fault) = &entry.what {
            let after = entry.at - self.issued(fault.session);
            self.scheduled_faults[entry.bus].push(ScheduledFault {
                bus: entry.bus,
                on: Trigger::Start,
                after,
                ..**fault
            });
        }
        if let HostEvent::Refused(session, why) = &entry.what
            && (self.explains(entry.bus, entry.at, why)
                || self.is_outvoted(entry.bus, entry.at, why)
                || self.awaited_bundle(entry, *session, why))
        {
            self.buses[entry.bus].refused.push(*session);
        }
        if let HostEvent::Report(event) = &entry.what
            && event.kind == EventKind::InDoubt
        {
            self.doubted.insert((event.session, entry.bus), entry.at);
        }
        let bus = &mut self.buses[entry.bus];
        match (&entry.what, bus.absences.last_mut().filter(|last| last.end == FOR_EVER)) {
            (HostEvent::Down(why @ (Outage::Kill | Outage::Lease)), None) => {
                let from = if *why == Outage::Kill && bus.pause.end == entry.at {
                    bus.pause.start
                } else {
                    entry.at
                };
                // One that has started into that pause has not run since its last absence.
                let unbroken = bus.absences.pop_if(|last| last.end == from && from < entry.at);
                bus.absences.push(unbroken.map_or(from, |last| last.start)..FOR_EVER)
            }
            (HostEvent::Down(Outage::Pause), None) => bus.pause = entry.at..FOR_EVER,
            (HostEvent::Up(Outage::Pause), None) => bus.pause.end = entry.at,
            (HostEvent::Up(_) | HostEvent::LeaseGained { .. }, Some(open)) => open.end = entry.at,
            _ => {}
        }
        match (&entry.what, bus.outages.last_mut()) {
            (HostEvent::Down(_), Some(last)) if !bus.has_caught_up => last.end = FOR_EVER,
            (HostEvent::Down(_), _) => bus.outages.push(entry.at..FOR_EVER),
            (HostEvent::Up(_), Some(last)) => (last.end, bus.has_caught_up) = (entry.at, false),
            (HostEvent::LeaseGained { .. }, Some(last)) if last.end == FOR_EVER => {
                (last.end, bus.has_caught_up) = (entry.at, false)
            }
            (HostEvent::Report(event), _) => {
                bus.has_caught_up |= !matches!(event.kind, EventKind::Forecast | EventKind::Failed)
                    && event.reason.as_deref() != Some(OUT_OF_TOUCH)
            }
            _ => {}
        }
    }

    /// Each fault that has begun or is sure to.
    pub fn spells(&self) -> Vec<Spell> {
        let faults = self.scheduled_faults.iter().flatten();
        let has_begun =
            |fault: &&ScheduledFault| fault.on == Trigger::Start || hit_of(fault.effect) == Hit::Forecast;
        faults.filter(has_begun).map(|fault| Spell::of(fault, self.period)).collect()
    }

    /// Whether the faults kept the forecast from these `buses`, a whole tree.
    pub fn is_withheld(&self, mut buses: Range<usize>, session: Session) -> bool {
        buses.all(|bus| self.never_reached(bus, session))
    }

    /// The buses that had no controller from the issue of `session`, or from a later loss of their disks, until a newer
    /// forecast had taken its place.
    pub fn missed(&self, session: Session) -> impl Iterator<Item = usize> {
        let issued = self.issued(session);
        (0..self.buses.len()).filter(move |&bus| {
            let mut times = self.disk_losses(bus, session).chain([issued]);
            times.any(|since| self.hide(&self.buses[bus].absences, session, since))
        })
    }

    /// When kills damaged the disk of `bus` in `session`, if the next forecast is misdated and so does not end that session.
    /// The client then offers only the misdated one again, until the one after it is issued.
    fn disk_losses(&self, bus: usize, session: Session) -> impl Iterator<Item = Instant> {
        let (faults, issued) = (&self.scheduled_faults[bus], self.issued(session));
        let is_misdated = faults.iter().any(|fault| {
            fault.session.0 == session.0 + 1 && matches!(fault.effect, Effect::WrongIssueTime { .. })
        });
        let kills = faults.iter().filter(move |fault| {
            let is_loss = fault.effect.disk_damage().is_some_and(|disk| !matches!(disk, Intact | PowerLoss));
            is_misdated && is_loss && fault.on == Trigger::Start
        });
        let times = kills.map(|kill| self.issued(kill.session) + kill.after);
        times.filter(move |at| (issued..issued + 2 * self.period).contains(at))
    }

    /// Whether one of the `outages` lasts from the `arrival` of a forecast until the next is issued.
    fn hide(&self, outages: &[Range<Instant>], session: Session, arrival: Instant) -> bool {
        let replaced = self.issued(session) + self.period;
        outages.iter().any(|outage| outage.contains(&arrival) && outage.end >= replaced)
    }

    /// Whether a fault of this very bus accounts for its refusal of a forecast `at` that time.
    fn explains(&self, bus: usize, at: Instant, why: &ForecastError) -> bool {
        let mut in_force = self.scheduled_faults[bus]
            .iter()
            .filter(|fault| self.overlaps(fault, at..at + Duration::from_micros(1)));
        match why {
            ForecastError::FromTheFuture(_) | ForecastError::SeemsEarly(_) => in_force.any(is_of_a_clock),
            ForecastError::Invalid(_) => in_force.any(|fault| {
                matches!(
                    fault.effect,
                    Effect::OldBundle { change: Change::Device, .. }
                        | Effect::MoveDevice { .. }
                        | Effect::SwitchOut { .. }
                )
            }),
            _ => false,
        }
    }

    /// Whether a forecast did not fit when it was issued, and has waited out a pause ahead of the bundle that it fits.
    fn awaited_bundle(&self, refusal: &Entry, session: Session, why: &ForecastError) -> bool {
        matches!(why, ForecastError::Invalid(_))
            && refusal.at == self.buses[refusal.bus].pause.end
            && self.explains(refusal.bus, self.issued(session), why)
    }

    /// Whether most clocks of the bus's tree were behind by the lead that it found. To every bus that looks just like a
    /// forecast from the future and a minority of clocks that are ahead, so it has to refuse.
    fn is_outvoted(&self, bus: usize, at: Instant, why: &ForecastError) -> bool {
        let ForecastError::FromTheFuture(lead) = why else { return false };
        let is_behind = |fault: &ScheduledFault| {
            matches!(fault.effect, Effect::WallClock { ahead_s } if -ahead_s >= lead.as_secs_f64() - MISJUDGED_S)
                && self.overlaps(fault, at..at + Duration::from_micros(1))
        };
        let tree = self.trees.iter().find(|buses| buses.contains(&bus)).cloned().unwrap_or_default();
        let all = BTreeSet::from_iter(&self.machine_of[tree.clone()]);
        let behind = tree.filter(|&bus| self.scheduled_faults[bus].iter().any(is_behind));
        2 * BTreeSet::from_iter(behind.map(|bus| self.machine_of[bus])).len() > all.len()
    }

    /// The most by which the wall clock of one of these `buses` was wrong during the session that was `issued` then.
    pub fn wall_error_s(&self, buses: &BTreeSet<usize>, issued: Instant) -> f64 {
        let error_s = |fault: &ScheduledFault| match fault.effect {
            Effect::WallClock { ahead_s } if self.overlaps(fault, issued..issued + DEADLINE) => ahead_s.abs(),
            _ => 0.0,
        };
        buses.iter().flat_map(|&bus| &self.scheduled_faults[bus]).map(error_s).fold(0.0, f64::max)
    }

    /// Whether the bundle of one of these `buses` lacked a line then. All of the smaller tree that it describes may have restarted.
    pub fn has_open_switch(&self, buses: &Range<usize>, issued: Instant) -> bool {
        self.is_hit(buses, issued, |effect| {
            matches!(
                effect,
                Effect::OldBundle { change: Change::Switch, .. }
                    | Effect::Switch {}
                    | Effect::SwitchOut { .. }
            )
        })
    }

    /// Whether these `buses` were given two times of issue for `session`.
    pub fn has_namesake(&self, buses: &Range<usize>, session: Session) -> bool {
        let error_s = |faults: &Vec<ScheduledFault>| {
            let error_s = |fault: &ScheduledFault| match fault.effect {
                Effect::WrongIssueTime { ahead_s } if fault.session == session => Some(ahead_s),
                _ => None,
            };
            faults.iter().find_map(error_s).unwrap_or(0.0)
        };
        let errors_s = Vec::from_iter(self.scheduled_faults[buses.clone()].iter().map(error_s));
        let are_namesakes =
            |one: f64, other: f64| one != other && (one - other).abs() < DEADLINE.as_secs_f64();
        errors_s.iter().any(|&other| are_namesakes(errors_s[0], other))
    }

    /// For each session that one of these `buses` was given with too early a time of issue, the greatest error.
    pub fn backdated_s(&self, buses: &Range<usize>) -> BTreeMap<Session, f64> {
        let mut errors_s = BTreeMap::new();
        for fault in self.scheduled_faults[buses.clone()].iter().flatten() {
            if let Effect::WrongIssueTime { ahead_s: ahead_s @ ..0.0 } = fault.effect {
                let error_s: &mut f64 = errors_s.entry(fault.session).or_default();
                *error_s = error_s.max(-ahead_s);
            }
        }
        errors_s
    }

    fn is_hit(&self, buses: &Range<usize>, issued: Instant, is_such: impl Fn(Effect) -> bool) -> bool {
        let mut faults = self.scheduled_faults[buses.clone()].iter().flatten();
        faults.any(|fault| is_such(fault.effect) && self.overlaps(fault, issued..issued + DEADLINE))
    }

    /// A fault that waits for an event counts only by the time that [`see`](Self::see) has found for it.
    fn overlaps(&self, scheduled: &ScheduledFault, span: Range<Instant>) -> bool {
        let began = self.issued(scheduled.session) + scheduled.after;
        scheduled.on == Trigger::Start
            && began < span.end
            && scheduled.lasts.is_none_or(|lasts| span.start < began + lasts + SETTLING)
    }

    /// The issue of `session`, and a minute before its last doubt at these `buses`. A tree that was down then takes it up later.
    pub fn beginnings(&self, buses: &Range<usize>, session: Session) -> [Instant; 2] {
        let issued = self.issued(session);
        let doubts = self.doubted.range((session, buses.start)..(session, buses.end)).map(|(_, &at)| at);
        [issued, issued + doubts.max().map_or(Duration::ZERO, |at| at - (issued + DEADLINE))]
    }

    pub fn issued(&self, session: Session) -> Instant {
        Instant::default() + self.period * (session.0 - 1)
    }

    /// The first moment from `at` on in which the site of `bus` is not cut off.
    fn reconnected(&self, bus: usize, at: Instant) -> Instant {
        let cuts = self.scheduled_faults[bus].iter().filter(|fault| fault.effect == Effect::SiteCutOff {});
        let mut spans = cuts.map(|cut| {
            let began = self.issued(cut.session) + cut.after;
            began..cut.lasts.map_or(FOR_EVER, |lasts| began + lasts)
        });
        spans.find(|span| span.contains(&at)).map_or(at, |span| self.reconnected(bus, span.end))
    }

    /// Whether the forecast could not reach a running controller at `bus` before the next one was issued, or a fault
    /// made that controller refuse it.
    fn never_reached(&self, bus: usize, session: Session) -> bool {
        if self.buses[bus].refused.contains(&session) {
            return true;
        }
        let issued = self.issued(session);
        let mut wait = Some(Duration::ZERO);
        for scheduled in self.scheduled_faults[bus].iter().filter(|scheduled| scheduled.session == session) {
            match scheduled.effect {
                Effect::Forecast { delivery: Delivery::Late } => wait = scheduled.lasts,
                Effect::Forecast { delivery: Delivery::Never } => wait = None,
                Effect::WrongIssueTime { ahead_s } if ahead_s > LONGEST_LEAD.as_secs_f64() => return true,
                _ => {}
            }
        }
        wait.is_none_or(|wait| {
            let wait = self.reconnected(bus, issued + wait) - issued;
            wait >= self.period || self.hide(&self.buses[bus].outages, session, issued + wait)
        })
    }
}

fn is_of_a_clock(scheduled: &ScheduledFault) -> bool {
    matches!(scheduled.effect, Effect::ClockStep { .. } | Effect::WallClock { .. })
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_faults::DiskDamage;
    use feederwide_model::{Epoch, HostId};

    /// Session 2 is issued at 60 s, and replaced at 120 s.
    #[test]
    fn a_bus_misses_a_forecast_only_if_it_has_no_controller_until_the_next() {
        let misses = |events: Vec<(u64, HostEvent)>| {
            let mut deliveries = Deliveries::new(DEADLINE, vec![Vec::new()], Vec::new(), vec![0]);
            for (at_s, what) in events {
                let at = Instant::default() + Duration::from_secs(at_s);
                deliveries.see(&Entry { at, bus: 0, host: None, what });
            }
            deliveries.missed(Session(2)).count() == 1
        };
        let out = |why, from_s, until_s| vec![(from_s, HostEvent::Down(why)), (until_s, HostEvent::Up(why))];
        assert!(misses(out(Outage::Kill, 50, 130)));
        assert!(!misses(out(Outage::Kill, 50, 110)) && !misses(out(Outage::Pause, 50, 130)));
        let twice = out(Outage::Kill, 50, 70).into_iter().chain(out(Outage::Kill, 80, 130));
        assert!(!misses(twice.collect()));
        let paused_and_killed =
            |woken_s| out(Outage::Pause, 50, woken_s).into_iter().chain(out(Outage::Kill, 125, 126));
        assert!(misses(paused_and_killed(125).collect()) && !misses(paused_and_killed(124).collect()));
        let started_and_paused = |paused_s| {
            [out(Outage::Kill, 50, 70), out(Outage::Pause, paused_s, 80), out(Outage::Kill, 80, 130)]
                .into_iter()
                .flatten()
                .collect()
        };
        assert!(misses(started_and_paused(70)) && !misses(started_and_paused(71)));
        let takeover = HostEvent::LeaseGained { shard: HostId(0), host: HostId(1), epoch: Epoch(2) };
        assert!(!misses(vec![(10, HostEvent::Down(Outage::Kill)), (20, takeover)]));
    }

    #[test]
    fn a_kill_after_the_issue_costs_a_forecast_only_with_the_disk_and_until_the_next() {
        let misses = |(disk, from_s, until_s): (DiskDamage, u64, u64)| {
            let [from, until] = [from_s, until_s].map(Duration::from_secs);
            let kill = ScheduledFault {
                bus: 0,
                device: None,
                is_aimed_at_machine: true,
                session: Session(1),
                on: Trigger::Start,
                after: from,
                lasts: Some(until - from),
                effect: Effect::Kill { disk },
            };
            let misdated = ScheduledFault {
                session: Session(3),
                effect: Effect::WrongIssueTime { ahead_s: 1e3 },
                ..kill
            };
            let mut deliveries = Deliveries::new(DEADLINE, vec![vec![kill, misdated]], Vec::new(), vec![0]);
            for (at, what) in [(from, HostEvent::Down(Outage::Kill)), (until, HostEvent::Up(Outage::Kill))] {
                deliveries.see(&Entry { at: Instant::default() + at, bus: 0, host: None, what });
            }
            deliveries.missed(Session(2)).count() == 1
        };
        let torn = DiskDamage::Torn;
        let cases = [
            (torn, 70, 130),
            (Intact, 70, 130),
            (PowerLoss, 70, 130),
            (torn, 70, 110),
            (torn, 125, 130),
            (Intact, 125, 130),
            (torn, 185, 190),
        ];
        assert_eq!(cases.map(misses), [true, false, false, false, true, false, false]);
    }

    #[test]
    fn no_forecast_is_withheld_from_a_bus_that_has_been_taken_over() {
        let mut deliveries = Deliveries::new(DEADLINE, vec![Vec::new()], Vec::new(), vec![0]);
        let mut is_withheld_after = |at_s, what| {
            let at = Instant::default() + Duration::from_secs(at_s);
            deliveries.see(&Entry { at, bus: 0, host: None, what });
            deliveries.is_withheld(0..1, Session(2))
        };
        assert!(is_withheld_after(10, HostEvent::Down(Outage::Kill)));
        let takeover = HostEvent::LeaseGained { shard: HostId(0), host: HostId(1), epoch: Epoch(2) };
        assert!(!is_withheld_after(20, takeover));
    }

    /// Of the five machines of the first tree, the first three have two buses each. The second tree has two more.
    #[test]
    fn only_most_clocks_of_its_own_tree_explain_a_refusal_and_only_as_far_as_they_are_behind() {
        let is_explained = |(behind, lead_s, at_s): (Range<usize>, u64, u64)| {
            let fault = ScheduledFault {
                bus: 0,
                device: None,
                is_aimed_at_machine: true,
                session: Session(1),
                on: Trigger::Start,
                after: Duration::ZERO,
                lasts: Some(Duration::from_secs(100)),
                effect: Effect::WallClock { ahead_s: -30.0 },
            };
            let faults = (0..10).map(|bus| Vec::from_iter(behind.contains(&bus).then_some(fault))).collect();
            let machines = vec![0, 0, 1, 1, 2, 2, 3, 4, 5, 6];
            let deliveries = Deliveries::new(DEADLINE, faults, vec![0..8, 8..10], machines);
            let why = ForecastError::FromTheFuture(Duration::from_secs(lead_s));
            deliveries.is_outvoted(7, Instant::default() + Duration::from_secs(at_s), &why)
        };
        let cases = [(0..6, 30, 50), (0..4, 30, 50), (6..10, 30, 50), (0..6, 40, 50), (0..6, 30, 200)];
        assert_eq!(cases.map(is_explained), [true, false, false, false, false]);
    }
}
