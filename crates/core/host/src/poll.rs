//! Polling one bus's controller or supervisor, and carrying out what it asks for.

use crate::bus::{Running, Supervising};
use crate::records::PendingWrite;
use crate::schedule::Task;
use crate::shard::Guard;
use crate::{Asker, Host, Now, Output, Record, Tap};
use feederwide_controller::{
    Action, Address, Cause, ERASED_RECORD, EventKind, Hindrance, Order, Slot, Ticket,
};
use feederwide_link::Transmission;
use feederwide_model::{Instant, SessionId};
use feederwide_supervisor::{Output as Supervised, Supervisor};

impl<T: Tap> Host<T> {
    /// Returns when it wants to be polled again.
    pub(crate) fn poll_controller(
        &mut self,
        place: usize,
        now: Now,
        out: &mut Vec<Output>,
    ) -> Option<Instant> {
        self.note_shown(place, now.instant);
        let bus = &mut self.buses[place];
        let shard = &self.shards[bus.shard];
        let controller = &mut bus.running.as_mut().filter(|_| shard.may_act(now.instant))?.controller;
        controller.set_block(bus.block.map(|index| self.blocks[index].pace));
        controller.set_wall_clock(now.instant, self.settings.clock, now.wall);
        controller.set_second_opinion(
            now.instant,
            self.failover.second_opinion(),
            self.failover.other_clock_behind(),
        );
        self.review_cap_ages(place, now.instant, out);
        let bus = &mut self.buses[place];
        let shard = &mut self.shards[bus.shard];
        bus.give_early(&self.settings, now, &mut self.tap, &mut self.disk, out);
        let Running { controller, is_caught_up, must_start_anew, doubts, .. } = bus.running.as_mut()?;
        if let Some((session, since)) = controller.misled_since() {
            self.start_afresh(place, session, since, now.instant, out);
            return None;
        }
        if let Some(rival) = controller.rival() {
            let had_caught_up = *is_caught_up;
            self.give_way(place, rival, had_caught_up, now.instant, out);
            return None;
        }
        if *must_start_anew {
            self.start_anew(place, now.instant, out);
            return None;
        }
        let component = &shard.components[bus.component];
        let has_second_copy = shard.has_second_copy(self.has_seen_second_copy);
        controller.set_sole_until(has_second_copy.then(|| component.confirmed_at()));
        controller.set_unseen(!component.is_shown);
        let lacks_lease =
            !component.is_shown || (bus.supervising.is_some() && !component.has_lease(now.instant));
        let is_held_over = bus.supervising.as_ref().is_some_and(|own| own.supervisor.may_be_held_over());
        let lacks_driver = self.failover.lacks_driver_of(shard.home, now.instant)
            && bus.config.site.equipment().next().is_some();
        controller.set_lacks_disk(!self.disk.works(now.instant));
        controller.set_hindrance(
            (lacks_driver.then_some(Hindrance::NoDriver))
                .or(lacks_lease.then_some(Hindrance::NoLease))
                .or(is_held_over.then_some(Hindrance::HeldOver)),
        );
        let mut actions = std::mem::take(&mut self.actions);
        let was_known_first = controller.precedes_first_session();
        let timer = controller.poll(now.instant, &mut actions);
        let has_other_terms = controller.precedes_first_session() != was_known_first;
        self.tap.polled(&bus.config.site, controller, &mut actions);
        if shard.guard == Guard::Standbys {
            doubts.note_session(controller.session(), now.instant);
        }
        let cleared_at = match shard.guard {
            Guard::Standbys => component.confirmed_at(),
            _ if shard.unread.is_empty() => Instant::NEVER,
            _ => Instant::default(),
        };
        let awaits_lease = doubts.sift(&mut actions, cleared_at) || lacks_lease;
        if !*is_caught_up && controller.is_caught_up() {
            (*is_caught_up, self.has_caught_up, bus.must_let_lapse) = (true, true, false);
            self.schedule.mark(Task::Supervisor(place));
        }
        if awaits_lease {
            self.await_lease(place, now.instant);
        }
        // Once it has been asked for the session's probe, it tells nothing of a silent device until that has timed out.
        if has_other_terms {
            self.poll_supervisor(place, now.instant, out);
            self.schedule.mark(Task::Supervisor(place));
        }
        actions.drain(..).for_each(|action| self.carry_out(place, action, now.instant, out));
        self.actions = actions;
        timer
    }

    /// Erases the records of a controller that has been in a `session` from the future `since` this time, and replaces it.
    fn start_afresh(
        &mut self,
        place: usize,
        session: SessionId,
        since: Instant,
        now: Instant,
        out: &mut Vec<Output>,
    ) {
        let bus = &mut self.buses[place];
        bus.note_void(session);
        bus.write_held(&mut self.disk, now, out);
        // A boot waits for the agreement's records only, so one of those goes last.
        let mut slots = self.buses[place].records.slots();
        slots.insert(Slot::Commit);
        for slot in slots.into_iter().rev() {
            self.copy(place, slot, ERASED_RECORD, now);
            self.write(place, slot, ERASED_RECORD.into(), None, now, out);
        }
        let bus = &mut self.buses[place];
        bus.stop();
        bus.since = Some(since);
        self.shards[bus.shard].raise_epoch();
        (self.review_due, self.has_boots_pending) = (now, true);
    }

    fn carry_out(&mut self, place: usize, action: Action, now: Instant, out: &mut Vec<Output>) {
        let bus = &mut self.buses[place];
        let from = bus.config.site.bus;
        match action {
            Action::HandOver(port) => self.hand_over(place, port, now),
            Action::Transmit { port, host, datagram, copies, gap, goes_round } => {
                self.transmit(place, port, Transmission { datagram, copies, gap, host, goes_round }, now, out)
            }
            Action::AwaitTurn(port, by) => {
                self.queue.await_turn(Address { to: bus.config.site.neighbours[port], from }, by)
            }
            Action::Save { ticket, slot, record } => {
                self.copy(place, slot, &record, now);
                self.write(place, slot, record.into(), Some(ticket), now, out);
            }
            Action::Command { ticket, order, already_released, next } => {
                if bus.supervising.is_some() {
                    let arrived = bus.arrived_devices();
                    self.tell_supervisor(place, |own| {
                        match order {
                            Order::Release => own.change_over(ticket, &next, &already_released),
                            Order::Apply { .. } => own.command(ticket, &order, &already_released),
                        }
                        arrived.into_iter().for_each(|position| own.set_arrived(position));
                    });
                } else {
                    self.tell_controller(place, |controller| controller.on_done(ticket));
                }
                out.push(Output::Ordered(from, order));
            }
            Action::Sequel(ticket, sequel) => self.tell_supervisor(place, |own| own.go_on(ticket, sequel)),
            Action::ProbeDevices => self.tell_supervisor(place, Supervisor::probe),
            Action::Shed(overload) => self.tell_supervisor(place, |supervisor| supervisor.shed(overload)),
            Action::Allow(leeways) => self.tell_supervisor(place, |supervisor| supervisor.allow(&leeways)),
            Action::Limit(session, limits) => self.tell_supervisor(place, |own| own.limit(session, &limits)),
            Action::Report(event) => {
                if bus.inbox.held.note_report(&event) {
                    bus.write_held(&mut self.disk, now, out);
                }
                bus.note_outcome(&event);
                if let (EventKind::Converged | EventKind::Apply, Some(own)) =
                    (event.kind, &mut bus.supervising)
                {
                    own.supervisor.note_left_out(&event.left_out, event.kind == EventKind::Apply);
                }
                let running = bus.running.as_ref().filter(|_| event.kind == EventKind::Failed);
                let cause = running.and_then(|running| running.controller.status(now).cause);
                if let (Some(Cause::Limit | Cause::Unproved | Cause::Inexact), Some(own)) =
                    (cause, &mut bus.supervising)
                {
                    own.supervisor.note_unsolved();
                }
                out.push(Output::Report(from, event));
            }
        }
    }

    /// Writes one of a controller's records.
    pub(crate) fn write(
        &mut self,
        place: usize,
        slot: Slot,
        record: Record,
        ticket: Option<Ticket>,
        now: Instant,
        out: &mut Vec<Output>,
    ) {
        let bus = &mut self.buses[place];
        let number = self.disk.write(bus.config.site.bus, slot, record.clone(), now, out);
        if !bus.records.has_pending() {
            self.saving.push(place);
        }
        bus.records.push(PendingWrite { number, slot, record, ticket });
    }

    /// Returns when it wants to be polled again.
    pub(crate) fn poll_supervisor(
        &mut self,
        place: usize,
        now: Instant,
        out: &mut Vec<Output>,
    ) -> Option<Instant> {
        self.buses[place].supervising.as_ref()?;
        let terms = self.authority(place, now).terms()?;
        self.restrain(place, now);
        let bus = &mut self.buses[place];
        let shard = &mut self.shards[bus.shard];
        let Supervising { supervisor, epoch } = bus.supervising.as_mut()?;
        let mut outputs = Vec::new();
        let was_held_over = supervisor.may_be_held_over();
        let timer = supervisor.poll(now, terms, &mut outputs);
        bus.recalled_caps.retain(|cap| supervisor.has_recalled_cap(cap.position));
        bus.found = (supervisor.found_revert(), now);
        if supervisor.may_be_held_over() != was_held_over {
            self.schedule.mark(Task::Controller(place));
        }
        let (number, marked_over) = (bus.config.site.bus, &mut shard.marked_over);
        if if supervisor.is_marked_over() { marked_over.insert(number) } else { marked_over.remove(&number) }
        {
            self.review_due = now;
            shard.places.iter().for_each(|&place| self.schedule.mark(Task::Controller(place)));
        }
        if !supervisor.is_probing() && shard.unread.remove(&number) && shard.unread.is_empty() {
            shard.places.iter().for_each(|&place| self.schedule.mark(Task::Controller(place)));
        }
        let (bus, epoch, mut must_save) = (bus.config.site.bus, *epoch, false);
        if supervisor.awaits_lease() {
            self.await_lease(place, now);
        }
        for output in outputs {
            let id = |position| {
                let site = &self.buses[place].config.site;
                site.equipment().nth(position).expect("a supervisor has its site's equipment")
            };
            match output {
                Supervised::Request(position, request) => out.push(Output::Request {
                    asker: Asker { bus, position, epoch },
                    device: id(position),
                    request,
                }),
                Supervised::Extend(position, until) => out.push(Output::Extend {
                    asker: Asker { bus, position, epoch },
                    device: id(position),
                    until,
                }),
                Supervised::Problem(position, problem) => {
                    out.push(Output::DeviceProblem(id(position), problem))
                }
                Supervised::Confirmed(ticket) => self.tell_controller(place, |own| own.on_done(ticket)),
                Supervised::PutOff(ticket, stake) => {
                    self.tell_controller(place, |own| own.on_put_off(ticket, stake))
                }
                // A controller that boots later has the devices probed.
                Supervised::Facts(position, facts) => {
                    self.tell_controller(place, |own| own.on_device(now, position, facts))
                }
                // A successor may know better.
                Supervised::Record(..) if terms.is_holdover => {}
                Supervised::Record(position, mut record) => {
                    let device = id(position);
                    record.saved_at = Some(self.stamp(place, now));
                    record.site = crate::device_records::edition_of(&self.buses[place].config);
                    self.put_device(device, *record);
                    must_save = true;
                }
            }
        }
        self.note_shown(place, now);
        if must_save {
            self.save_devices(place, now, out);
        }
        timer
    }
}
