//! Writes that land late, and two copies of one node, with real nodes and SunSpec devices.

use crate::host::{Host, start_all};
use crate::inverters::Chain;
use crate::support::{on_each_datagram, wait_until};
use rustix::process::Signal;
use serde_json::Value;
use std::collections::BTreeMap;
use std::net::UdpSocket;
use std::sync::{Arc, Mutex};

const ALL: &[usize] = &[0, 1, 2];

/// Which copy of bus 1's node has its public address. As behind a NAT, the others can send from there, but get no answer.
struct Route(Arc<Mutex<String>>);

impl Route {
    /// Relays between that address and the `neighbours` until the tests end.
    fn of(host: &Host, neighbours: [&Host; 2]) -> Self {
        let (public, route) = (UdpSocket::bind(&host.address).unwrap(), Self(Arc::default()));
        let mut inner = BTreeMap::new();
        for (neighbour, last_byte) in neighbours.into_iter().zip(201..) {
            let (outer, stand_in) = (neighbour.address.clone(), host.address_ending_in(last_byte));
            host.edit("sites.json", |text| text.replace(&outer, &stand_in));
            let (socket, public) = (UdpSocket::bind(stand_in).unwrap(), public.try_clone().unwrap());
            inner.insert(outer.clone(), socket.try_clone().unwrap());
            on_each_datagram(socket, move |datagram, _| _ = public.send_to(datagram, &outer));
        }
        let to = Arc::clone(&route.0);
        on_each_datagram(public, move |datagram, source| {
            let _ = inner[&source.to_string()].send_to(datagram, to.lock().unwrap().as_str());
        });
        route
    }

    fn lead_to(&self, address: &str) {
        *self.0.lock().unwrap() = address.to_owned();
    }
}

impl Chain {
    /// Each host drives its own bus's inverter with these settings, and bus 1's is behind a relay.
    fn relayed(settings: &str) -> (Self, Route) {
        let mut rig = Self::provision("--links lan");
        for bus in [1, 2] {
            rig.hosts[bus].drive(&format!("{settings}\n{}", rig.inverters.units("127.0.0.1", bus - 1..bus)));
        }
        let route = Route::of(&rig.hosts[1], [&rig.hosts[0], &rig.hosts[2]]);
        rig.put_in_place(rig.hosts[1].copy(101), &route);
        start_all(&rig.hosts);
        (rig, route)
    }

    /// Gives this host bus 1's address and its forecasts. Returns the one that had them.
    fn put_in_place(&mut self, host: Host, route: &Route) -> Host {
        route.lead_to(&host.address);
        std::mem::replace(&mut self.hosts[1], host)
    }

    /// Starts a second copy of bus 1's node with an empty disk, in the place of the first. Returns the first.
    fn replace(&mut self, route: &Route) -> Host {
        let former = self.put_in_place(self.hosts[1].copy(102), route);
        self.hosts[1].start();
        former
    }

    /// Applies session 1, whose first write to inverter 0 is left unanswered and lands after `delay_s`.
    fn with_late_write(settings: &str, delay_s: u32) -> Self {
        let (rig, _) = Self::relayed(settings);
        rig.inverters.set_mood(0, &format!("stalling-{delay_s}"));
        rig.run_session(1, ALL);
        rig
    }

    fn has_late_write_landed(&self) -> bool {
        self.first_inverter().late_writes == 1
    }
}

fn device_of(host: &Host) -> Value {
    host.bus(1)["devices"][0].clone()
}

#[test]
fn a_write_that_got_no_answer_holds_up_the_next_session_until_it_has_landed() {
    let rig = Chain::with_late_write("revert_s = 600", 8);
    rig.run_session(2, ALL);
    rig.watch_until("it has landed", || rig.has_late_write_landed());
}

#[test]
fn so_does_one_of_a_former_incarnation() {
    let rig = Chain::with_late_write("revert_s = 600", 9);
    rig.hosts[1].restart();
    rig.run_session(2, ALL);
    rig.watch_until("it has landed", || rig.has_late_write_landed());
}

#[test]
fn a_write_that_is_later_than_allowed_for_is_noticed_and_put_right() {
    let rig = Chain::with_late_write("revert_s = 3600\nwrite_delay_s = 2", 12);
    rig.hosts.iter().for_each(|host| host.give(2));
    wait_until("it has landed", || rig.has_late_write_landed());
    wait_until("it is put right", || rig.sessions() == [Some(2); 2]);
    assert!(device_of(&rig.hosts[1])["failures"].as_u64() >= Some(2), "the unanswered write, and the change");
}

#[test]
fn a_node_that_is_frozen_replaced_and_woken_leaves_its_device_alone() {
    let (mut rig, route) = Chain::relayed("revert_s = 20");
    rig.run_session(1, ALL);
    rig.hosts[1].signal(Signal::STOP);
    let former = rig.replace(&route);
    rig.run_session(2, ALL);
    former.signal(Signal::CONT);
    rig.watch_until("it has tried twice", || device_of(&former)["failures"].as_u64() >= Some(3));
    assert!(device_of(&former)["problem"].as_str().unwrap().contains("may not change it"));
    assert_eq!(device_of(&rig.hosts[1])["failures"], 0);
}

#[test]
fn a_node_that_is_cut_off_keeps_its_setpoint_up_until_a_replacement_claims_the_device() {
    let (mut rig, route) = Chain::relayed("revert_s = 12");
    rig.run_session(1, ALL);
    route.lead_to("127.0.0.1:9");
    // Five renewals of two functions outlast both the lease and the timer.
    let renewals = rig.first_inverter().renewals + 10;
    rig.watch_until("it has renewed", || rig.first_inverter().renewals >= renewals);
    assert_eq!(rig.first_inverter().reverts, 0);

    let former = rig.replace(&route);
    rig.watch_until("the former lets go", || device_of(&former)["state"] != "following");
    rig.run_session(2, ALL);
}

/// The former's lease is still live when its replacement, whose site has changed, releases the device.
#[test]
fn a_former_node_does_not_undo_its_replacement_s_release_in_the_rest_of_its_lease() {
    let (mut rig, route) = Chain::relayed("revert_s = 4\nwrite_delay_s = 2");
    rig.run_session(1, ALL);
    let mut part: Value = serde_json::from_str(&rig.hosts[1].read("sites.json")).unwrap();
    part["sites"][0]["v_max_pu"] = 1.234.into();
    part["revisions"]["1"] = 1.into();
    let former = rig.put_in_place(rig.hosts[1].copy(102), &route);
    rig.hosts[1].write("sites.json", &part.to_string());
    rig.hosts[1].start();
    wait_until("it is released", || rig.sessions()[0].is_none());
    let renewals = rig.first_inverter().renewals;
    wait_until("the former has tried", || device_of(&former)["failures"].as_u64() >= Some(2));
    assert_eq!(rig.first_inverter().renewals, renewals);
}

#[test]
fn a_copy_that_has_lost_the_address_but_runs_on_is_displaced_by_the_next_forecast_and_not_before() {
    let (mut rig, route) = Chain::relayed("revert_s = 12\nwrite_delay_s = 2");
    let original = rig.replace(&route);
    rig.run_session(1, ALL);
    route.lead_to(&original.address);
    wait_until("it knows", || original.bus(1)["phase"] == "displaced");
    // Seven renewals of two functions outlast the 14 s that it takes to find the other deaf.
    let renewals = rig.first_inverter().renewals + 14;
    rig.watch_until("the other has renewed", || rig.first_inverter().renewals >= renewals);
    assert_eq!(rig.sessions(), [Some(1); 2]);
    let _copy_runs_on = rig.put_in_place(original, &route);
    rig.run_session(2, ALL);
}

#[test]
fn a_node_rejoins_by_itself_after_a_second_copy_has_had_its_address() {
    let (mut rig, route) = Chain::relayed("revert_s = 600");
    rig.run_session(1, ALL);
    let original = rig.replace(&route);
    wait_until("the copy is accepted", || rig.hosts[1].bus(1)["phase"] != "joining");
    rig.hosts[1].kill();
    rig.put_in_place(original, &route);
    rig.run_session(2, ALL);
    assert_eq!(rig.hosts[1].status()["has_seen_second_copy"], true);
}

/// Its neighbours answer each copy where it sends from, so both are heard and answered.
#[test]
fn of_two_copies_at_different_addresses_the_newer_has_the_sessions() {
    let mut rig = Chain::provision("--links lan");
    for bus in [1, 2] {
        rig.hosts[bus].drive(&format!("revert_s = 600\n{}", rig.inverters.units("127.0.0.1", bus - 1..bus)));
    }
    start_all(&rig.hosts);
    rig.run_session(1, ALL);
    let copy = rig.hosts[1].copy(102);
    let former = std::mem::replace(&mut rig.hosts[1], copy);
    rig.hosts[1].start();
    wait_until("the former knows", || former.bus(1)["phase"] == "displaced");
    rig.run_session(2, ALL);
}
