//! Whether a device says that it is in service.

use crate::*;
use feederwide_supervisor::Service::{self, Asleep, Out, Running, Unclear};
use sunspec::models::model101::Model101;

/// Of an inverter and of a battery, after the points at these addresses have had each of these values in turn.
fn service<const N: usize>(rig: &Rig, points: [usize; N], states: &[[u16; N]]) -> [Service; 2] {
    [DEVICE, BATTERY].map(|device| {
        let mut unit = rig.unit(device);
        let read = |state: &[u16; N]| {
            std::iter::zip(points, state).for_each(|(point, &value)| rig.served().words[point] = value);
            unit.read().unwrap().service
        };
        Vec::from_iter(states.iter().map(read))[states.len() - 1]
    })
}

/// Each state is `InvSt`, `ConnSt` and `St` of model 701, and `St` of model 103.
fn by_model_701(states: &[[u16; 4]]) -> [Service; 2] {
    let rig = Rig::new();
    let (new, old) = (rig.add(701, 153), rig.add(103, 50));
    let points =
        [at(new, Model701::INV_ST), at(new, Model701::CONN_ST), at(new, Model701::ST), at(old, Model101::ST)];
    service(&rig, points, states)
}

#[test]
fn a_device_that_has_run_is_taken_at_its_word() {
    let (off, sleeping, starting, running, fault, standby) = (0, 1, 2, 3, 6, 7);
    for (state, connection, expected) in [
        (running, 1, [Running; 2]),
        (running, 0, [Out; 2]),
        (fault, 1, [Out; 2]),
        (fault, ABSENT, [Out; 2]),
        (off, 0, [Out; 2]),
        (off, 1, [Asleep, Out]),
        (off, ABSENT, [Asleep, Out]),
        (sleeping, 1, [Asleep, Running]),
        (sleeping, 0, [Asleep, Running]),
        (starting, 0, [Asleep, Running]),
        (standby, 0, [Asleep, Running]),
        (standby, ABSENT, [Asleep, Running]),
    ] {
        let states = [[running, 1, 1, ABSENT], [state, connection, 1, ABSENT]];
        assert_eq!(by_model_701(&states), expected, "{state}, {connection}");
    }
    assert_eq!(by_model_701(&[[fault, 0, 0, ABSENT], [running, 1, 1, ABSENT]]), [Running; 2]);
}

#[test]
fn a_point_that_has_only_ever_been_zero_may_be_one_that_it_lacks() {
    for state in [[0; 4], [3, 0, 1, ABSENT], [0, 1, 1, ABSENT], [ABSENT, 0, 1, ABSENT]] {
        assert_eq!(by_model_701(&[state]), [Unclear; 2], "{state:?}");
    }
    assert_eq!(by_model_701(&[[ABSENT; 4]]), [Running; 2]);
}

#[test]
fn a_device_that_shows_only_on_or_off_may_be_off_just_while_it_is_idle() {
    let running = [ABSENT, 1, 1, ABSENT];
    assert_eq!(by_model_701(&[running, [ABSENT, 1, 0, ABSENT]]), [Asleep, Running]);
    assert_eq!(by_model_701(&[running, [ABSENT, 0, 0, ABSENT]]), [Out; 2]);
}

#[test]
fn the_older_state_counts_if_model_701_lacks_its_own() {
    let (off, sleeping, fault) = (1, 2, 7);
    for (inverter, older, expected) in [
        (ABSENT, fault, [Out; 2]),
        (0, fault, [Out; 2]),
        (ABSENT, off, [Asleep, Out]),
        (ABSENT, sleeping, [Asleep, Running]),
        (3, off, [Running; 2]),
    ] {
        assert_eq!(by_model_701(&[[inverter, ABSENT, 1, older]]), expected, "{inverter}, {older}");
    }
}

#[test]
fn an_inverter_that_has_been_disconnected_by_model_123_is_out() {
    let (off, sleeping, running, standby) = (1, 2, 4, 8);
    for (was_connected, state, is_connected, expected) in [
        (1, off, 0, Out),
        (1, standby, 0, Out),
        (1, running, 0, Out),
        (1, ABSENT, 0, Out),
        (1, sleeping, 0, Asleep),
        (1, off, 1, Asleep),
        (1, standby, 1, Asleep),
        (0, running, 0, Unclear),
        (0, standby, 0, Asleep),
        (ABSENT, running, ABSENT, Running),
    ] {
        let rig = Rig::new();
        let points = [at(rig.add(103, 50), Model101::ST), at(rig.add(123, 24), Model123::CONN)];
        let [found, _] = service(&rig, points, &[[running, was_connected], [state, is_connected]]);
        assert_eq!(found, expected, "{was_connected}, {state}, {is_connected}");
    }
}

#[test]
fn the_state_and_the_power_of_the_models_with_floats_count_too() {
    let (sleeping, running, fault) = (2, 4, 7);
    for model in 111..=113 {
        let rig = Rig::new();
        let (floats, mut unit) = (rig.add(model, 60), rig.unit(DEVICE));
        for (state, watts, expected) in
            [(running, 1234.5, Running), (fault, f32::NAN, Out), (sleeping, -7.25, Asleep)]
        {
            // SunSpec has `W` at 20, with its high word first, and `St` at 46.
            let words = [(watts.to_bits() >> 16) as u16, watts.to_bits() as u16];
            rig.served().words[floats + 20..][..2].copy_from_slice(&words);
            rig.served().words[floats + 46] = state;
            let reading = unit.read().unwrap();
            let measured = reading.terminals.map(|terminals| terminals.power.p);
            assert_eq!(
                (reading.service, measured),
                (expected, watts.is_finite().then(|| f64::from(watts) / 1e6))
            );
        }
    }
}

#[test]
fn reactive_power_that_is_not_measured_is_not_taken_for_none() {
    let rig = Rig::new();
    let measured = rig.add(701, 153);
    for (vars, is_lacking) in [(0, false), (i16::MIN, true)] {
        rig.put(measured, Model701::VAR, vars.into());
        assert_eq!(rig.unit(DEVICE).read().unwrap().lacks_q_meter, is_lacking);
    }
}

#[test]
fn a_trip_under_a_setpoint_is_a_problem_to_the_supervisor() {
    use feederwide_controller::{Order, Ticket};
    use feederwide_supervisor::{DeviceState, Output, Supervisor, Terms};
    let rig = Rig::new();
    let (measured, mut unit) = (rig.add(701, 153), rig.unit(BATTERY));
    let mut supervisor = Supervisor::new(&[BATTERY], &[], Default::default(), Instant::default());
    let apply =
        Order::Apply { session: Session(1), setpoints: vec![Some(setpoint())], positions: Vec::new() };
    let (running, fault) = (3, 6);
    for (order, state) in
        [(Some(Order::Release), running), (Some(apply), running), (None, fault), (None, running)]
    {
        rig.put(measured, Model701::INV_ST, state);
        order.iter().for_each(|order| supervisor.command(Ticket(0), order, &[]));
        for _ in 0..300 {
            let gives = i32::from(rig.word(Model704::W_SET_ENA) == 1 && state == running);
            rig.put(measured, Model701::W, 1000 * gives);
            rig.put(measured, Model701::VAR, 2000 * gives);
            rig.wait(Duration::from_millis(100));
            let (now, mut outputs) = (rig.now().instant, Vec::new());
            let terms = Terms { change_until: Instant::NEVER, confirmed_at: now, ..Terms::RENEW_ONLY };
            supervisor.poll(now, terms, &mut outputs);
            for output in outputs {
                if let Output::Request(_, request) = output {
                    supervisor.on_answer(0, unit.answer(request));
                }
            }
        }
        let status = supervisor.statuses(rig.now().instant).remove(0);
        assert_eq!(status.state == DeviceState::Following, !matches!(order, Some(Order::Release)));
        assert_eq!(status.problem.is_some_and(|problem| problem.contains("out of service")), state == fault);
    }
}
