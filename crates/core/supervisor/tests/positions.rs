//! Where sessions are told that a stepper stands, and what a restart does to it.

use feederwide_controller::{DeviceCondition, Order, Ticket};
use feederwide_model::{
    Connection, DeviceId, DeviceTiming, Instant, Position, Session, Stepper, StepperKind,
};
use feederwide_supervisor::{Contents, DeviceRecord, Failure, Output, Reading, Request, Supervisor, Terms};
use std::time::Duration;

/// A regulator that the case allows from -4 to 4, with its supervisor and that one's disk.
struct Site {
    now: Instant,
    supervisor: Supervisor,
    saved: DeviceRecord,
    told: Option<DeviceCondition>,
    position: Position,
    is_local: bool,
    is_silent: bool,
    falls_silent_in_a_step: bool,
}

impl Site {
    fn new() -> Self {
        let (now, saved, told, position, is_local, is_silent) = Default::default();
        let supervisor = Self::supervisor(now);
        Self { now, supervisor, saved, told, position, is_local, is_silent, falls_silent_in_a_step: false }
    }

    fn supervisor(now: Instant) -> Supervisor {
        let (id, kind, connection) = (DeviceId(0), StepperKind::Regulator, Connection::Wye);
        let regulator = Stepper {
            id,
            kind,
            connection,
            step: 0.01,
            lowest: -4,
            highest: 4,
            position: 0,
            wear: 0.0,
            travel_s: None,
        };
        Supervisor::new(&[], &[regulator], DeviceTiming::default(), now)
    }

    fn restart(&mut self) {
        self.supervisor = Self::supervisor(self.now);
        self.supervisor.recall(0, self.saved.clone(), self.now);
    }

    fn order(&mut self, session: u32, position: Position) {
        let order =
            Order::Apply { session: Session(session), setpoints: Vec::new(), positions: vec![position] };
        self.supervisor.command(Ticket(0), &order, &[]);
    }

    /// Lets a minute pass, and returns what the controller has last been told.
    fn wait(&mut self) -> Option<DeviceCondition> {
        for _ in 0..600 {
            self.now = self.now + Duration::from_millis(100);
            let (never, former_until, mut outputs) = (Instant::NEVER, Some(Instant::default()), Vec::new());
            let terms = Terms { change_until: never, confirmed_at: never, former_until, ..Terms::RENEW_ONLY };
            self.supervisor.poll(self.now, terms, &mut outputs);
            outputs.into_iter().for_each(|output| self.carry_out(output));
        }
        self.told
    }

    fn carry_out(&mut self, output: Output) {
        match output {
            Output::Facts(_, facts) => self.told = Some(facts.condition),
            Output::Record(_, record) => {
                self.saved = *record;
                self.supervisor.on_saved();
            }
            Output::Request(_, request) => {
                if let Request::Step { from, to, .. } = request {
                    (self.position, self.is_silent) =
                        (self.position + to - from, self.falls_silent_in_a_step);
                }
                let contents = Contents { position: self.position, ..Contents::default() };
                let reading = Reading { contents, is_local: self.is_local, ..Reading::default() };
                self.supervisor
                    .on_answer(0, if self.is_silent { Err(Failure::silence(request)) } else { Ok(reading) });
            }
            _ => {}
        }
    }
}

#[test]
fn a_stepper_that_falls_silent_in_a_step_may_be_at_either_end_of_that() {
    let mut site = Site { falls_silent_in_a_step: true, ..Site::new() };
    site.order(1, 1);
    assert_eq!((site.wait(), site.position), (Some(DeviceCondition::Between(0, 1)), 1));
    site.restart();
    assert_eq!(site.wait(), Some(DeviceCondition::Between(0, 1)));
    site.is_silent = false;
    assert_eq!(site.wait(), Some(DeviceCondition::Movable(1)));
}

#[test]
fn a_restart_does_not_undo_a_move_by_hand() {
    let mut site = Site::new();
    site.order(1, 2);
    assert_eq!(site.wait(), Some(DeviceCondition::Movable(2)));
    site.position = -2;
    site.restart();
    site.order(1, 2);
    assert_eq!(site.wait(), Some(DeviceCondition::Movable(-2)));
    site.order(2, 2);
    assert_eq!(site.wait(), Some(DeviceCondition::Movable(2)));
}

#[test]
fn a_leap_out_of_the_range_is_believed_only_under_local_control() {
    let mut site = Site::new();
    site.wait();
    site.position = -5;
    assert_eq!(site.wait(), Some(DeviceCondition::OutOfReach));
    site.restart();
    site.is_silent = true;
    assert_eq!(site.wait(), Some(DeviceCondition::OutOfReach));
    (site.is_local, site.is_silent) = (true, false);
    assert_eq!(site.wait(), Some(DeviceCondition::Fixed(-5)));
    site.is_local = false;
    assert_eq!(site.wait(), Some(DeviceCondition::Movable(-5)));
}

#[test]
#[should_panic(expected = "it is believed where the old disk has it")]
fn known_issue_a_silent_stepper_is_believed_where_an_old_disk_has_it() {
    let mut site = Site::new();
    site.wait();
    let old_disk = site.saved.clone();
    site.order(1, 2);
    assert_eq!(site.wait(), Some(DeviceCondition::Movable(2)));
    (site.saved, site.is_silent) = (old_disk, true);
    site.restart();
    assert_ne!(site.wait(), Some(DeviceCondition::Fixed(0)), "it is believed where the old disk has it");
}
