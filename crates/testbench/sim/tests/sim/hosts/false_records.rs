//! Records with right checksums and absurd contents, as a faulty holder can copy them.

use super::*;
use feederwide_controller::tagged::Value;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64;

const FLOATS: [f64; 8] = [f64::NAN, f64::INFINITY, -1e300, 1e300, 1e-300, 1e9, -1.0, 0.5];
const INTEGERS: [i128; 10] =
    [-1, 1, 2, 7, 255, 65_535, u32::MAX as _, u64::MAX as _, i64::MAX as _, i64::MIN as _];

/// Changes about this `share` of the parts of a record.
fn spoil(value: &mut Value, share: f64, dice: &mut Pcg64) {
    let is_hit = dice.random_bool(share);
    let float = *FLOATS.choose(dice).unwrap();
    let integer = Value::Integer((*INTEGERS.choose(dice).unwrap()).try_into().unwrap());
    match value {
        Value::Array(parts) if is_hit && dice.random_bool(0.5) => drop(parts.pop()),
        Value::Array(parts) if is_hit => parts.extend(parts.last().cloned()),
        Value::Array(parts) => parts.iter_mut().for_each(|part| spoil(part, share, dice)),
        Value::Map(fields) if is_hit => {
            let nested = Value::Map(vec![(0.into(), integer.clone())]);
            let mut added =
                [Value::Null, true.into(), float.into(), integer, nested].choose(dice).unwrap().clone();
            (0..dice.random_range(0..3)).for_each(|_| added = Value::Array(vec![added.clone()]));
            fields.push((dice.random_range(0..10).into(), added));
        }
        Value::Map(fields) => fields.iter_mut().for_each(|(_, field)| spoil(field, share, dice)),
        Value::Bytes(bytes) => {
            let is_usual = |number: f64| (1e-6..1e6).contains(&number.abs());
            for at in 0..bytes.len().saturating_sub(8) {
                let number = bytes[at..].first_chunk_mut().unwrap();
                if is_usual(f64::from_le_bytes(*number)) && dice.random_bool(3.0 * share) {
                    *number = float.to_le_bytes();
                }
            }
        }
        Value::Float(_) if is_hit => *value = float.into(),
        _ if is_hit => *value = integer,
        _ => {}
    }
}

/// A home starts from such records, copies them, and is switched off.
fn take_over_false_records(seed: u64) {
    let mut dice = Pcg64::seed_from_u64(seed);
    let mut fleet = Fleet::new(chains(&[6]), &[0, 1, 1, 1, 1, 2], true);
    fleet.run_session(1);
    fleet.publish(2, fleet.wall());
    (0..dice.random_range(0..60)).for_each(|_| fleet.step());
    fleet.kill(1);
    let mut disk = fleet.rig.disk(1);
    for (&bus, records) in &mut disk {
        for (&slot, record) in records {
            let is_copied = slot.is_of_agreement() || matches!(slot, Slot::Devices | Slot::Iterate);
            if let Some(mut content) = Records::of_bus(bus).open::<Value>(slot, record).filter(|_| is_copied)
            {
                spoil(&mut content, 0.02, &mut dice);
                *record = Records::of_bus(bus).seal(slot, &content).into();
            }
        }
    }
    fleet.rig.replace_disk(1, disk);
    // False votes can break any promise of their tree, so time passes unchecked.
    (0..3).filter(|&machine| machine == 1 || seed.is_multiple_of(2)).for_each(|machine| fleet.start(machine));
    for session in [3, 4] {
        fleet.rig.run_for(Duration::from_secs(70));
        fleet.offer_to_all(session, fleet.wall(), |_, _| {});
        fleet.rig.run_for(Duration::from_secs(dice.random_range(0..5)));
        (0..3).for_each(|machine| drop(fleet.statuses(machine)));
        fleet.kill(1);
    }
    fleet.rig.run_for(Duration::from_secs(70));
    assert_eq!(fleet.statuses(0).len() + fleet.statuses(2).len(), 6);
}

#[test]
fn no_false_record_stops_a_home_or_its_standby() {
    let fails = |&seed: &u64| std::panic::catch_unwind(|| take_over_false_records(seed)).is_err();
    assert_eq!(Vec::from_iter((0..300).filter(fails)), [0; 0]);
}
