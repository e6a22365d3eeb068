//! Scenarios of a few whole hosts, which are steered by hand. Here is what several subjects share.

mod advisers;
mod claims;
mod disks;
mod false_records;
mod fleet;
mod forecasts;
mod groups;
mod handbacks;
mod holdover;
mod holdover_search;
mod large;
mod lost_inverters;
mod moved_devices;
mod order_books;
mod orders;
mod removed_devices;
mod second_copies;
mod stale_setpoints;
mod switching;
mod takeovers;
mod timers;
mod witnesses;

use feederwide_controller::{Cause, EventKind, ForecastError, ForecastKind, Key, Phase, Records, Slot};
use feederwide_failover::{Action, Failover, Group, Refill};
use feederwide_grid::Case;
use feederwide_host::Config;
use feederwide_model::{
    BusId, ControlMode, DeviceId, DeviceKind, DeviceRange, DeviceTiming, Epoch, Forecast, HostId, Session,
    UnixTime,
};
use fleet::Fleet;
use std::ops::Range;
use std::time::Duration;

/// Chains of so many buses, with a battery at each.
pub fn chains(lengths: &[usize]) -> Case {
    chains_without(lengths, None)
}

/// The same, but for the battery at one bus.
fn chains_without(lengths: &[usize], bare: Option<usize>) -> Case {
    let mut buses = "bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu\n".to_owned();
    let mut devices = "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq\n".to_owned();
    let mut forecast = "session,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw\n".to_owned();
    for (bus, depth) in lengths.iter().flat_map(|&length| 0..length).enumerate() {
        let line = if depth == 0 { ",,,,1,1".into() } else { format!("{},0.01,0.01,,0.95,1.05", bus - 1) };
        buses += &format!("{bus},{line}\n");
        if bare != Some(bus) {
            devices += &format!("{bus},{bus},battery,50,,40,200,200\n");
        }
        for session in 1..=4 {
            forecast += &format!("{session},{bus},,100,20,,\n");
            if bare != Some(bus) {
                forecast += &format!("{session},{bus},{bus},0,,-40,40\n");
            }
        }
    }
    let sessions = "session,energy_price,loss_price\n1,45,50\n2,50,50\n3,55,50\n4,45,50\n".to_owned();
    let folder = tempfile::tempdir().unwrap();
    for (name, text) in
        [("buses", buses), ("devices", devices), ("forecast", forecast), ("sessions", sessions)]
    {
        std::fs::write(folder.path().join(format!("{name}.csv")), text).unwrap();
    }
    Case::read(folder.path()).unwrap()
}

const FIRST: Range<usize> = 0..4;

const SECOND: Range<usize> = 4..8;

/// Five machines with standbys, that have applied session 1.
fn with_standbys() -> Fleet {
    let mut fleet = Fleet::new(chains(&[5]), &[0, 1, 2, 3, 4], true);
    fleet.run_session(1);
    fleet
}

fn first_standby(fleet: &Fleet, home: usize) -> usize {
    let mut groups = fleet.machines[home].config.failover.groups.iter();
    groups.find(|group| group.home == HostId(home as u32)).unwrap().standbys[0].0 as usize
}

fn cut_all(fleet: &mut Fleet, is_cut: bool) {
    fleet.machines.iter_mut().for_each(|machine| machine.is_cut = is_cut);
}

/// Five machines with standbys and this revert time, that have applied session 2. Only its home reaches the middle device.
fn with_a_lonely_site(revert_s: u64) -> Fleet {
    let mut fleet = with_standbys();
    for machine in 0..5 {
        let mut config = fleet.config(machine, true);
        config.settings.devices.as_mut().unwrap().revert = Duration::from_secs(revert_s);
        fleet.reload(machine, config);
    }
    fleet.run_for(150);
    fleet.run_session(2);
    [0, 1, 3, 4].into_iter().for_each(|other| _ = fleet.machines[other].out_of_reach.insert(2));
    fleet
}

/// Whether every bus of five has applied `session`, so that the middle device has been waited out and holds nothing.
fn has_gone_without_the_middle_device(fleet: &Fleet, session: u32) -> bool {
    let applied = (0..5).flat_map(|machine| fleet.statuses(machine)).filter_map(|status| status.applied);
    applied.filter(|applied| applied.session == Session(session)).count() == 5
        && (fleet.held([0]), fleet.held([2])) == (vec![Some(session)], vec![None])
}

/// What the ends of five buses hold, the two between, and the middle one.
fn held_round_the_middle(fleet: &Fleet) -> Vec<Option<u32>> {
    [fleet.held([0, 4]), fleet.held([1, 3]), fleet.held([2])].concat()
}

/// Runs until some machine has started the controller of the middle bus.
fn await_middle_bus(fleet: &mut Fleet) {
    let end = fleet.now() + Duration::from_secs(30);
    while (0..5).flat_map(|machine| fleet.statuses(machine)).all(|status| status.bus != BusId(2)) {
        assert!(fleet.now() < end, "nobody runs the bus");
        fleet.step();
    }
}
