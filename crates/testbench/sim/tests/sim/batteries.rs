//! Batteries that would be full within two sessions at their rating, at midday prices that tell them to charge.

use crate::{at_bus, breaches, checked, endings, record_of, script, sunny, with_plant, with_script};
use feederwide_grid::Case;
use feederwide_grid::generate::with_capacities;
use feederwide_plant::BatteryTotal;
use feederwide_record::Promise;
use feederwide_sim::Options;
use feederwide_sim::Verdict::Failed;

fn with_small_batteries() -> Case {
    with_capacities(sunny(40, 8, 48), 0.25)
}

/// What the plant, which is not the meter that the controllers read, says that the batteries went through.
fn batteries(case: &Case, options: &Options) -> BatteryTotal {
    with_plant(case, options).0.plant.batteries.unwrap()
}

fn bus_down_from_session_2(sessions: usize) -> Options {
    with_script(&at_bus(17, &format!("session = 2; for_s = {}", 300 * sessions - 100), "'kill'"))
}

#[test]
fn they_fill_up_and_no_further() {
    let total = batteries(&with_small_batteries(), &Options::default());
    assert!((0.95..=0.98).contains(&total.highest_soc) && total.cut_off == 0, "{total:?}");
}

#[test]
fn a_setpoint_outlasts_ten_failed_sessions() {
    let (case, options) = (with_small_batteries(), bus_down_from_session_2(10));
    assert_eq!(endings(&case, &options)[1..11], [Failed; 10]);
    assert_eq!(batteries(&case, &options).cut_off, 0);
}

#[test]
fn in_a_longer_outage_the_batteries_protect_themselves() {
    let total = batteries(&with_small_batteries(), &bus_down_from_session_2(16));
    assert!(total.cut_off > 0 && total.highest_soc == 1.0, "{total:?}");
}

#[test]
fn lost_disks_lose_no_count_of_the_energy() {
    let keys = "who = { share = 0.5 }; spread_s = 3; for_s = 2";
    let wipe = |session| script(&format!("session = {session}; {keys}"), "'kill', disk = 'empty'");
    let script: String = (1..=48).map(wipe).collect();
    // Two calm sessions follow, in which the network has to recover.
    let (case, options) = (with_capacities(sunny(40, 8, 50), 0.25), with_script(&script));
    checked(&case, &options);
    let total = batteries(&case, &options);
    assert!((0.95..=0.98).contains(&total.highest_soc) && total.cut_off == 0, "{total:?}");
}

#[test]
fn a_bus_that_has_only_provisional_forecasts_does_not_overfill_its_batteries() {
    let case = with_capacities(sunny(20, 4, 8), 0.25).with_persistence_forecasts();
    let lose = |session| {
        let keys = format!("session = {session}; who = {{ share = 0.8 }}");
        script(&keys, "'forecast', delivery = 'never'")
    };
    let options = with_script(&String::from_iter((2..=8).map(lose)));
    checked(&case, &options);
    let total = batteries(&case, &options);
    assert!(total.highest_soc <= 0.98 && total.cut_off == 0, "{total:?}");
}

#[test]
fn verify_objects_to_charging_a_full_battery() {
    let case = with_small_batteries();
    let mut record = record_of(&case, &Options::default());
    assert_eq!(breaches(&case, &record), []);
    record.charges.iter_mut().for_each(|row| row.soc = Some(1.0));
    let breaches = breaches(&case, &record);
    assert!(breaches[0].promise == Promise::Converged && breaches[0].detail.contains("outside its range"));
}

#[test]
#[should_panic(expected = "had to stop themselves")]
fn known_issue_a_setpoint_outlasts_a_battery_s_energy() {
    let total = batteries(&with_capacities(sunny(40, 8, 18), 0.25), &bus_down_from_session_2(16));
    assert_eq!(total.cut_off, 0, "batteries had to stop themselves");
}
