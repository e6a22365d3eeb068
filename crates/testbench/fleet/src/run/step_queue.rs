//! What a run has still to do, and when: forecasts, and the beginnings and ends of faults.

use feederwide_controller::Event;
use feederwide_faults::{Delivery, DiskDamage, Effect, ScheduledFault, Trigger};
use feederwide_model::Session;
use feederwide_model::tolerance::DEADLINE;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Step {
    /// The session's forecast goes to every bus from which it is not withheld.
    Forecast(Session),
    /// It goes to this bus, late or once more.
    ForecastAt(Session, usize),
    /// The disk of this bus is copied, one period before the session in which it is rolled back.
    BackUp(usize),
    Begin(ScheduledFault),
    End(ScheduledFault),
}

/// Times count from the first forecast.
#[derive(Default)]
pub(super) struct StepQueue {
    steps: BTreeMap<(Duration, usize), Step>,
    added: usize,
    /// The scheduled faults that wait for an event at their bus, and until when: as in the simulator, the deadline.
    armed: BTreeMap<(Session, usize), (Duration, Vec<ScheduledFault>)>,
    withheld: BTreeSet<(Session, usize)>,
}

impl StepQueue {
    pub fn new(
        sessions: impl Iterator<Item = Session>,
        period: Duration,
        scheduled_faults: &[ScheduledFault],
    ) -> Self {
        let mut steps = Self::default();
        for &scheduled in scheduled_faults {
            steps.plan(scheduled, period);
        }
        sessions.for_each(|session| steps.add(period * (session.0 - 1), Step::Forecast(session)));
        steps
    }

    fn plan(&mut self, scheduled: ScheduledFault, period: Duration) {
        let (key, start) = ((scheduled.session, scheduled.bus), period * (scheduled.session.0 - 1));
        if let Effect::Forecast { delivery } = scheduled.effect {
            if delivery != Delivery::Twice {
                self.withheld.insert(key);
            }
            if let Some(delay) = scheduled.lasts.filter(|_| delivery != Delivery::Never) {
                self.add(start + delay, Step::ForecastAt(scheduled.session, scheduled.bus));
            }
            return;
        }
        if scheduled.effect == (Effect::Kill { disk: DiskDamage::Old }) {
            self.add(start.saturating_sub(period), Step::BackUp(scheduled.bus));
        }
        match scheduled.on {
            Trigger::Start => self.set_off(scheduled, start),
            _ => self.armed.entry(key).or_insert((start + DEADLINE, Vec::new())).1.push(scheduled),
        }
    }

    /// Sets off the scheduled faults that were waiting for this event at this bus.
    pub fn observe(&mut self, now: Duration, bus: usize, event: &Event) {
        let Some(trigger) = Trigger::pulled_by(event.kind) else { return };
        let Some((until, armed)) = self.armed.get_mut(&(event.session, bus)) else { return };
        let fired: Vec<_> =
            armed.extract_if(.., |scheduled| scheduled.on == trigger && now <= *until).collect();
        fired.into_iter().for_each(|scheduled| self.set_off(scheduled, now));
    }

    fn set_off(&mut self, scheduled: ScheduledFault, time: Duration) {
        self.add(time + scheduled.after, Step::Begin(scheduled));
        if let Some(lasts) = scheduled.lasts {
            self.add(time + scheduled.after + lasts, Step::End(scheduled));
        }
    }

    fn add(&mut self, time: Duration, step: Step) {
        self.added += 1;
        self.steps.insert((time, self.added), step);
    }

    pub fn is_withheld(&self, session: Session, bus: usize) -> bool {
        self.withheld.contains(&(session, bus))
    }

    /// The steps that a lead-in brings forward.
    pub fn take_leading(&mut self) -> Vec<Step> {
        let leads = |&(time, _): &(Duration, usize), step: &mut Step| match step {
            Step::Begin(scheduled) => scheduled.leads_in(),
            step => time.is_zero() && matches!(step, Step::BackUp(_)),
        };
        self.steps.extract_if(.., leads).map(|(_, step)| step).collect()
    }

    pub fn next_time(&self) -> Option<Duration> {
        self.steps.first_key_value().map(|(&(time, _), _)| time)
    }

    pub fn take_due(&mut self, now: Duration) -> Option<Step> {
        self.steps.first_entry().filter(|first| first.key().0 <= now).map(|first| first.remove())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_controller::EventKind::{Converged, Release};

    const PERIOD: Duration = Duration::from_secs(100);

    fn scheduled(on: Trigger, effect: Effect) -> ScheduledFault {
        let (after, lasts) = (Duration::from_secs(1), Some(Duration::from_secs(5)));
        ScheduledFault {
            bus: 7,
            device: None,
            session: Session(2),
            on,
            after,
            lasts,
            effect,
            is_aimed_at_machine: false,
        }
    }

    fn drain(steps: &mut StepQueue) -> Vec<(u64, Step)> {
        std::iter::from_fn(|| Some((steps.next_time()?.as_secs(), steps.take_due(Duration::MAX)?))).collect()
    }

    #[test]
    fn a_disk_is_copied_before_it_is_rolled_back_and_a_late_forecast_is_withheld() {
        let kill = scheduled(Trigger::Start, Effect::Kill { disk: DiskDamage::Old });
        let late = scheduled(Trigger::Start, Effect::Forecast { delivery: Delivery::Late });
        let mut steps = StepQueue::new([Session(2)].into_iter(), PERIOD, &[kill, late]);
        assert!(steps.is_withheld(Session(2), 7) && !steps.is_withheld(Session(1), 7));
        let expected = [
            (0, Step::BackUp(7)),
            (100, Step::Forecast(Session(2))),
            (101, Step::Begin(kill)),
            (105, Step::ForecastAt(Session(2), 7)),
            (106, Step::End(kill)),
        ];
        assert_eq!(drain(&mut steps), expected);
    }

    #[test]
    fn a_trigger_fires_once_and_only_for_its_own_bus_and_event() {
        let pause = scheduled(Trigger::Release, Effect::Pause {});
        let mut steps = StepQueue::new(std::iter::empty(), PERIOD, &[pause]);
        let seen = [(8, Release), (7, Converged), (7, Release), (7, Release)];
        for (second, (bus, kind)) in (110..).zip(seen) {
            steps.observe(Duration::from_secs(second), bus, &Event::new(kind, Session(2)));
        }
        assert_eq!(drain(&mut steps), [(113, Step::Begin(pause)), (118, Step::End(pause))]);
    }

    #[test]
    fn an_event_after_the_deadline_sets_nothing_off() {
        let mut steps =
            StepQueue::new(std::iter::empty(), PERIOD, &[scheduled(Trigger::Release, Effect::Pause {})]);
        steps.observe(Duration::from_secs(161), 7, &Event::new(Release, Session(2)));
        assert_eq!(steps.next_time(), None);
    }
}
