//! A real node driving SunSpec devices that someone else's code serves.

use crate::host::Host;
use crate::inverters::{Inverters, Seen, write_case};
use crate::publish::publish;
use crate::support::{Bench, assert_says, python, unix_s, wait_until};
use feederwide_model::tolerance::CURVE_PU;
use serde_json::{Value, json};
use std::iter::zip;

/// A device holds exactly what was committed, though its steps are as coarse as 0.2 kW. This is floating-point error.
const SAME_KW: f64 = 1e-6;

struct Rig {
    bench: Bench,
    host: Host,
    inverters: Inverters,
}

impl Rig {
    /// A device of each of these kinds and flavours, with a node that has not had a forecast yet.
    fn new(devices: &[(&str, &str)], revert_s: u32) -> Self {
        Self::with_settings(devices, revert_s, "", false)
    }

    /// The line into bus 1 has this `rating`, and if it `is_metered`, a meter that is served after the devices.
    fn with_settings(devices: &[(&str, &str)], revert_s: u32, rating: &str, is_metered: bool) -> Self {
        let bench = Bench::new(3);
        write_case(&bench, devices.iter().map(|(kind, _)| *kind));
        let mut flavours = Vec::from_iter(devices.iter().map(|(_, flavour)| *flavour));
        bench.edit("case/buses.csv", |text| text.replacen("0.004,,", &format!("0.004,{rating},"), 1));
        if is_metered {
            flavours.push("meter");
        }
        let host = bench.one_host();
        let ip = host.ip();
        let inverters = Inverters::start("inverters.py", ip, &flavours);
        let units = inverters.units(ip, 0..devices.len());
        let meter = inverters.ports.get(devices.len()).map(|port| {
            format!("meters = [{{ bus = 1, address = '{ip}:{port}', unit = 7, base_v = 1000 }}]\n[history]\nevery_s = 1")
        });
        host.drive(&format!(
            "revert_s = {revert_s}\nwrite_delay_s = 2\n{units}\n{}",
            meter.unwrap_or_default()
        ));
        host.start();
        Self { bench, host, inverters }
    }

    /// Two solar inverters at adjacent buses, following session 1.
    fn pair(revert_s: u32) -> (Self, Vec<Seen>) {
        let rig = Self::new(&[("solar", "704"), ("solar", "123")], revert_s);
        let first = rig.run_session(1);
        (rig, first)
    }

    fn bus_of(&self, device: usize) -> Value {
        self.host.bus(device + 1)
    }

    fn follows(&self, device: usize, seen: Seen, session: usize) -> bool {
        let applied = &self.bus_of(device)["applied"];
        let told = |name: &str| applied["setpoints"][0][name].as_f64();
        let is_near =
            |a: Option<f64>, b: Option<f64>| a.zip(b).is_some_and(|(a, b)| (a - b).abs() <= SAME_KW);
        let has_reactive = match (seen.curve, told("slope_kvar_per_pu")) {
            (None, None) => is_near(seen.q, told("q_kvar")),
            (Some([first, low, high, last]), Some(slope)) => {
                let slope_share = (first.1 - last.1) / (last.0 - high.0 + low.0 - first.0) / slope;
                (seen.q, seen.response_s, high.1) == (None, Some(20.0), low.1)
                    && is_near(Some(low.0 + CURVE_PU), told("v_pu"))
                    && is_near(Some(high.0 - CURVE_PU), told("v_pu"))
                    && is_near(Some(low.1), told("q_kvar"))
                    && (0.9..1.01).contains(&slope_share)
            }
            _ => false,
        };
        applied["session"] == session && is_near(seen.p, told("cap_kw").or(told("p_kw"))) && has_reactive
    }

    fn wait_until_followed(&self, session: usize) -> Vec<Seen> {
        wait_until("all devices follow", || {
            let seen = self.inverters.look();
            seen.iter().enumerate().all(|(device, &seen)| self.follows(device, seen, session))
                && self.host.status()["devices"]["following"] == seen.len()
        });
        self.inverters.look()
    }

    fn run_session(&self, session: usize) -> Vec<Seen> {
        self.host.give(session);
        self.wait_until_followed(session)
    }

    fn wait_for_problem(&self, device: usize, state: &str, problem: &str) {
        wait_until(&format!("the device is {state}: {problem}"), || {
            let status = &self.bus_of(device)["devices"][0];
            status["state"] == state && status["problem"].as_str().is_some_and(|text| text.contains(problem))
        });
    }

    /// Waits until the node has read device 0. Returns whether it takes that for the right one.
    fn accepts_device(&self) -> bool {
        let status = || self.bus_of(0)["devices"][0].clone();
        let is_refused = || status()["problem"].as_str().is_some_and(|text| text.contains("another device"));
        wait_until("it has read the device", || is_refused() || status()["step_kw"].is_number());
        !is_refused()
    }

    /// The second promise, at the devices: device 1 takes session 2 only once device 0 has let go of session 1.
    fn change_over_despite(&self, mood: &str, problem: &str) -> &Self {
        self.inverters.set_mood(0, mood);
        let old = self.inverters.look()[1].p;
        self.host.give(2);
        self.wait_for_problem(0, "unconfirmed", problem);
        wait_until("the neighbour applies", || {
            let seen = self.inverters.look();
            let has_applied = seen[1].p.is_some() && seen[1].p != old;
            assert!(!has_applied || (seen[0].p, seen[0].q) == (None, None), "two sessions at once: {seen:?}");
            has_applied
        });
        self.inverters.set_mood(0, "well");
        self
    }

    /// A device that still answers reads is left out of session 2 only if a renewal happened to fail before the vote.
    fn follow_or_rejoin(&self) {
        wait_until("its bus applies", || self.bus_of(0)["applied"]["session"] == 2);
        if self.bus_of(0)["applied"]["left_out"] == json!([]) {
            self.wait_until_followed(2);
        } else {
            self.rejoin();
        }
    }

    /// Session 2 has left device 0 out, so it gets no setpoint of that session when it is well again, but one of the next.
    fn rejoin(&self) {
        wait_until("the device is back", || {
            let bus = self.bus_of(0);
            bus["devices"][0]["state"] == "released" && bus["applied"]["session"] == 2
        });
        assert_eq!((&self.bus_of(0)["applied"]["left_out"], self.inverters.look()[0].p), (&json!([0]), None));
        assert_eq!(["left_out_devices", "proof_void_buses"].map(|name| self.host.metric(name)), [1.0, 0.0]);
        self.run_session(3);
    }
}

/// Whether it follows the fallback curve of a 1400 kVA device at a bus of this chain.
fn has_fallback_curve(seen: Seen) -> bool {
    let corners = [(0.889, 616.0), (0.949, 0.0), (1.051, 0.0), (1.111, -616.0)];
    let is_near = |(a, b): (&(f64, f64), (f64, f64))| (a.0 - b.0).hypot(a.1 - b.1) <= SAME_KW;
    seen.response_s == Some(60.0) && seen.curve.is_some_and(|curve| curve.iter().zip(corners).all(is_near))
}

#[test]
fn devices_of_every_model_take_each_session_s_setpoints() {
    let solar = ["704", "704-limit", "123", "123-var-max"].map(|flavour| ("solar", flavour));
    let rig = Rig::new(&[&[("battery", "704")], &solar[..]].concat(), 600);
    let seen = rig.run_session(1);
    assert!(seen[0].p.unwrap() < -100.0, "the battery charges: {seen:?}");
    assert!(seen[1..].iter().all(|seen| seen.p.unwrap() > 100.0 && seen.q.unwrap() < -10.0), "{seen:?}");
    rig.run_session(2);
}

/// Its timer outlasts the test.
#[test]
fn a_device_is_released_when_a_reload_switches_its_bus_out() {
    let (rig, _) = Rig::pair(600);
    let switches = "switch,from_bus,to_bus,closed,r_pu,x_pu,i_max_pu\n1,1,2,true,0,0,\n";
    rig.bench.write("case/switches.csv", switches);
    rig.bench.succeed("change case --open 1 --bundles bundles");
    rig.host.signal(rustix::process::Signal::HUP);
    wait_until("it is released", || matches!(rig.inverters.look()[1], Seen { p: None, q: None, .. }));
}

/// A later change keeps what it needs for that. The device's unit may be dropped from the settings.
#[test]
fn a_device_is_released_when_its_node_restarts_with_its_bus_switched_out() {
    let (rig, first) = Rig::pair(600);
    let switches = "switch,from_bus,to_bus,closed,r_pu,x_pu,i_max_pu\n1,1,2,true,0,0,\n";
    rig.bench.write("case/switches.csv", switches);
    rig.host.kill();
    rig.bench.succeed("change case --open 1 --bundles bundles");
    rig.bench.succeed("change case --remove-device 0 --bundles bundles");
    let settings = rig.host.read("node.toml");
    rig.host.write("node.toml", &settings.replacen("}, {", "}] # {", 1));
    rig.host.start();
    rig.host.wait_until_ready();
    assert_eq!(rig.inverters.look()[1].p, first[1].p);

    rig.host.write("node.toml", &settings);
    rig.host.restart();
    wait_until("it is released", || matches!(rig.inverters.look()[1], Seen { p: None, q: None, .. }));
}

/// It may be in use elsewhere, under another number.
#[test]
fn a_device_that_is_removed_from_a_switched_out_bus_is_no_longer_its_host_s_to_release() {
    let bench = Bench::new(3);
    write_case(&bench, ["solar", "solar"].into_iter());
    let host = bench.one_host();
    bench.write("case/switches.csv", "switch,from_bus,to_bus,closed,r_pu,x_pu,i_max_pu\n1,1,2,true,0,0,\n");
    for (change, is_kept) in [("--open 1", true), ("--remove-device 1", false)] {
        bench.succeed(&format!("change case {change} --bundles bundles"));
        assert_eq!(host.read("sites.json").contains("former_sites"), is_kept, "{change}");
    }
}

#[test]
fn a_device_that_is_off_is_still_known_to_be_after_its_bus_is_switched_out_and_in() {
    let rig = Rig::new(&[("solar", "704"), ("solar", "704")], 4);
    rig.inverters.set_mood(1, "running");
    rig.run_session(1);
    rig.inverters.set_mood(1, "off");
    rig.wait_for_problem(1, "following", "out of service");
    let switches = "switch,from_bus,to_bus,closed,r_pu,x_pu,i_max_pu\n1,1,2,true,0,0,\n";
    rig.bench.write("case/switches.csv", switches);
    for (verb, buses) in [("open", 2), ("close", 3)] {
        rig.bench.succeed(&format!("change case --{verb} 1 --bundles bundles"));
        rig.host.signal(rustix::process::Signal::HUP);
        wait_until("it has reloaded", || rig.host.buses().len() == buses);
    }
    rig.host.wait_until_ready();
    rig.run_session(2);
    assert_eq!(rig.bus_of(1)["applied"]["setpoints"][0]["p_kw"], 0.0, "it is counted on");
}

#[test]
fn a_reload_does_not_forget_which_device_belongs_at_an_address() {
    let (rig, _) = Rig::pair(600);
    rig.inverters.set_mood(0, "replaced");
    let switches = "switch,from_bus,to_bus,closed,r_pu,x_pu,i_max_pu\n1,1,2,true,0,0,\n";
    rig.bench.write("case/switches.csv", switches);
    rig.bench.succeed("change case --open 1 --bundles bundles");
    rig.host.signal(rustix::process::Signal::HUP);
    wait_until("it has reloaded", || rig.host.buses().len() == 2);
    rig.wait_for_problem(0, "unconfirmed", "another device answers");
}

#[test]
fn after_a_restart_another_device_is_driven_only_if_its_serial_is_named() {
    let (rig, _) = Rig::pair(600);
    rig.inverters.set_mood(0, "replaced");
    rig.host.restart();
    assert!(!rig.accepts_device(), "a restart forgets which device belongs there");
    rig.host.name_serial(0, "2");
    rig.host.restart();
    assert!(rig.accepts_device());
    rig.run_session(2);
}

#[test]
#[should_panic(expected = "is taken for the right one")]
fn known_issue_an_empty_disk_forgets_which_device_belongs_at_an_address() {
    let (rig, _) = Rig::pair(600);
    rig.host.kill();
    rig.inverters.set_mood(0, "replaced");
    std::fs::remove_dir_all(rig.host.path("data")).unwrap();
    rig.host.start();
    assert!(!rig.accepts_device(), "another device is taken for the right one");
}

#[test]
fn another_device_in_the_place_of_one_that_is_left_out_voids_the_proof() {
    let rig = Rig::new(&[("solar capped at 300", "704-capped"), ("solar", "704")], 4);
    rig.run_session(1);
    rig.inverters.set_mood(0, "gone");
    wait_until("its setpoint needs no room", || rig.bus_of(0)["devices"][0]["state"] == "lapsed");
    rig.host.give(2);
    wait_until("it is left out", || rig.bus_of(0)["applied"]["left_out"] == json!([0]));
    assert_eq!(rig.bus_of(0)["proof_void"], Value::Null);
    rig.inverters.set_mood(0, "replaced");
    wait_until("the proof is void", || rig.bus_of(0)["proof_void"].is_string());
}

/// Naming the serial that it has given changes nothing. The reload is for a change at another bus.
#[test]
fn an_inverter_with_a_new_serial_is_not_proved_at_its_predecessor_s_cap() {
    for is_reloaded in [false, true] {
        let rig =
            Rig::new(&[("solar capped at 300", "704-capped"), ("solar capped at 400", "704-capped")], 4);
        rig.run_session(1);
        rig.inverters.set_mood(0, "gone");
        let is_cap_unsure = |session: usize| {
            rig.host.give(session);
            wait_until("it applies", || rig.bus_of(0)["applied"]["session"] == session);
            wait_until("its timer is out", || rig.bus_of(0)["devices"][0]["state"] == "lapsed");
            rig.bus_of(0)["devices"][0]["fallback_kw"].is_null()
        };
        rig.host.name_serial(0, "1");
        rig.host.restart();
        assert!(!is_cap_unsure(2));

        rig.host.edit("node.toml", |text| text.replace("serial = '1'", "serial = '2'"));
        if is_reloaded {
            rig.bench.edit("case/devices.csv", |text| text.replace(",400,", ",400.1,"));
            rig.bench.succeed("change case --bundles bundles");
            rig.host.signal(rustix::process::Signal::HUP);
            wait_until("it has reloaded", || rig.bus_of(1)["devices"][0]["fallback_problem"].is_string());
        } else {
            rig.host.restart();
        }
        assert!(is_cap_unsure(3), "it is proved at its predecessor's cap");
    }
}

#[test]
fn setpoints_outlive_their_timer_and_a_restart_but_not_the_node() {
    let (rig, first) = Rig::pair(12);
    rig.host.restart();
    // Six visits, a quarter of the timer apart, to two functions each.
    let renewals = rig.inverters.look()[0].renewals + 12;
    wait_until("the timer is renewed", || rig.inverters.look()[0].renewals >= renewals);
    for (now, first) in rig.inverters.look().iter().zip(first) {
        assert_eq!((now.p, now.q, now.reverts), (first.p, first.q, 0));
    }
    rig.host.kill();
    wait_until("all revert", || rig.inverters.look().iter().all(|seen| (seen.p, seen.q) == (None, None)));
}

#[test]
fn curves_outlive_their_timer_and_a_restart_and_then_give_way_to_the_fallback_curve() {
    let curved = "curved solar";
    let devices = [
        (curved, "705"),
        ("curved solar capped at 300", "705-limit-capped"),
        (curved, "704"),
        (curved, "123"),
    ];
    let rig = Rig::new(&devices, 12);
    let wait_for_fallback = |when: &str| {
        wait_until(&format!("the fallbacks hold {when}"), || {
            let seen = rig.inverters.look();
            (seen[0].p, seen[1].p) == (None, Some(300.0))
                && seen[..2].iter().all(|&seen| has_fallback_curve(seen))
        })
    };
    wait_for_fallback("before the first session");
    for session in [1, 2] {
        rig.run_session(session);
    }
    let before = rig.inverters.look();
    assert!(
        before[..2].iter().all(|seen| seen.curve.is_some())
            && before[2..].iter().all(|seen| seen.q.is_some())
    );
    assert!(
        before.iter().any(|seen| seen.p == Some(1400.0)),
        "one is told its rating, with 600 kW of sun: {before:?}"
    );
    rig.host.restart();
    wait_until("the timer has been renewed for longer than it lasts", || {
        let seen = rig.inverters.look();
        assert!(
            zip(&seen, &before).all(|(now, before)| (now.p, now.curve) == (before.p, before.curve)),
            "{seen:?}"
        );
        seen[0].renewals >= before[0].renewals + 6
    });
    rig.run_session(3);
    rig.host.kill();
    wait_for_fallback("once the timers are out");
}

#[test]
fn a_curve_that_cannot_be_dropped_holds_its_neighbour_on_a_bridge_until_its_timer_is_out() {
    let rig = Rig::new(&[("curved solar", "705"); 2], 12);
    let first = rig.run_session(1);
    assert_eq!(first[1].ramp, Some(100));
    rig.inverters.set_mood(0, "deaf");
    rig.host.give(2);
    rig.wait_for_problem(0, "unconfirmed", "has not adopted");
    let has_local_curve = |seen: Seen| {
        let is_level = |[_, low, high, _]: [(f64, f64); 4]| low.0 < 0.95 && high.0 > 1.05 && low.1 == high.1;
        seen.response_s == Some(60.0) && seen.curve.is_some_and(is_level)
    };
    let waiting = rig.inverters.look()[1];
    assert!((waiting.p, waiting.ramp) == (None, Some(1)) && has_local_curve(waiting), "{waiting:?}");
    wait_until("the neighbour applies", || {
        let seen = rig.inverters.look();
        let has_applied = seen[1].p.is_some() || !has_local_curve(seen[1]);
        assert!(!has_applied || seen[0].curve != first[0].curve, "two sessions at once: {seen:?}");
        has_applied
    });
    rig.inverters.set_mood(0, "well");
    rig.follow_or_rejoin();
}

#[test]
fn a_node_that_is_stopped_in_a_changeover_gives_a_battery_its_ramp_back() {
    let rig = Rig::new(&[("curved solar", "705"), ("battery", "705")], 30);
    let own = rig.run_session(1)[1].ramp;
    assert_eq!(own, Some(10));
    rig.inverters.set_mood(0, "deaf");
    rig.host.give(2);
    wait_until("the ramp is borrowed", || rig.inverters.look()[1].ramp == Some(1));
    rig.host.signal(rustix::process::Signal::TERM);
    wait_until("it is given back", || rig.inverters.look()[1].ramp == own);
}

#[test]
fn a_device_that_cannot_be_reached_holds_its_neighbour_until_its_timer_is_out() {
    Rig::pair(8).0.change_over_despite("gone", "cannot connect").rejoin();
}

#[test]
fn so_does_one_that_the_node_has_not_reached_since_it_started() {
    let (rig, _) = Rig::pair(8);
    rig.inverters.set_mood(0, "gone");
    rig.host.restart();
    rig.change_over_despite("gone", "cannot connect").rejoin();
}

#[test]
fn so_does_one_that_refuses_writes() {
    Rig::pair(8).0.change_over_despite("refusing", "refused").follow_or_rejoin();
}

#[test]
fn so_does_one_that_acknowledges_writes_and_ignores_them() {
    // Its old setpoint reads back as it should, so the session counts on it.
    Rig::pair(8).0.change_over_despite("ignoring", "reads back as 1").wait_until_followed(2);
}

#[test]
fn so_does_one_that_garbles_its_answers() {
    Rig::pair(8).0.change_over_despite("garbling", "does not fit").rejoin();
}

#[test]
fn a_device_whose_timer_is_dead_holds_its_neighbour_until_it_is_mended() {
    let (rig, first) = Rig::pair(4);
    rig.inverters.set_mood(0, "stuck");
    rig.host.give(2);
    // Visits that fail are two seconds apart, so these span the timer more than twice.
    wait_until("it has failed for long", || rig.bus_of(0)["devices"][0]["failures"].as_u64() >= Some(8));
    let seen = rig.inverters.look();
    assert_eq!((seen[0].p, seen[1].p), (first[0].p, None));
    assert_eq!(rig.bus_of(0)["devices"][0]["state"], "unconfirmed");
    assert_eq!(rig.host.metric(r#"devices{state="unconfirmed"}"#), 1.0);
    wait_until("both buses say that the proof is void", || rig.host.metric("proof_void_buses") == 2.0);
    assert!(rig.bus_of(0)["proof_void"].as_str().unwrap().contains("one of its devices"));
    assert!(rig.bus_of(1)["reason"].as_str().unwrap().contains("local control until bus 1 has dropped"));
    assert_says(&rig.host.shown(), "device 0: cannot write WSetEna");
    rig.inverters.set_mood(0, "well");
    rig.follow_or_rejoin();
}

#[test]
fn a_device_lost_after_the_vote_makes_the_proof_void_until_it_is_back() {
    let (rig, _) = Rig::pair(4);
    rig.inverters.set_mood(0, "gone");
    wait_until("the proof is void", || rig.host.metric("proof_void_buses") == 1.0);
    let bus = rig.bus_of(0);
    assert_eq!(bus["phase"], "applied");
    assert!(
        bus["reason"].as_str().unwrap().contains("void at bus 1: device 0 may not be following"),
        "{bus}"
    );
    rig.inverters.set_mood(0, "well");
    rig.wait_until_followed(1);
    assert_eq!(rig.bus_of(0)["proof_void"], Value::Null);
}

#[test]
fn a_scale_factor_that_changes_after_the_vote_is_an_error_until_the_next_session() {
    let (rig, first) = Rig::pair(4);
    assert!(first[0].q.unwrap() % 1.0 != 0.0, "the new steps could express it: {first:?}");
    rig.inverters.set_mood(0, "coarse");
    rig.wait_for_problem(0, "following", "its steps have changed");
    assert_eq!(rig.inverters.look()[0].q, first[0].q.map(f64::trunc));
    assert!(rig.bus_of(0)["proof_void"].is_string());
    assert_eq!(rig.run_session(2)[0].q.unwrap() % 1.0, 0.0);
}

#[test]
fn a_fallback_cap_holds_whenever_a_device_has_no_setpoint() {
    let capped = "solar capped at 300";
    let rig = Rig::new(&[(capped, "704-capped"), (capped, "704-limit-capped")], 4);
    let wait_until_capped = |when: &str| {
        wait_until(&format!("the caps hold {when}"), || {
            let seen = rig.inverters.look();
            (seen[0].p, seen[0].q, seen[0].cap, seen[1].p, seen[1].q)
                == (None, None, Some(300.0), Some(300.0), None)
        })
    };
    wait_until_capped("before the first session");
    for session in [1, 2] {
        let seen = rig.run_session(session);
        assert!(seen[0].cap == Some(2000.0) && seen[1].p > Some(300.0), "the caps are lifted: {seen:?}");
    }
    assert_eq!(rig.host.metric("fallback_problem_devices"), 0.0);
    rig.host.kill();
    wait_until_capped("once the timers are out");
}

#[test]
fn a_device_that_would_not_keep_its_cap_is_named_and_proved_without_it() {
    let rig = Rig::new(&[("solar capped at 300", "123"), ("solar capped at 300.1", "704-capped")], 4);
    rig.run_session(1);
    let problem = |device| rig.bus_of(device)["devices"][0]["fallback_problem"].as_str().unwrap().to_owned();
    assert!(problem(0).contains("cannot keep a cap") && problem(1).contains("keeps 300.000 kW instead"));
    assert_eq!(rig.host.metric("fallback_problem_devices"), 2.0);
    assert_eq!(rig.bus_of(0)["proof_void"], Value::Null);

    rig.inverters.set_mood(0, "gone");
    rig.host.give(2);
    wait_until("it is left out", || rig.bus_of(0)["applied"]["left_out"] == json!([0]));
    assert_eq!(rig.bus_of(0)["proof_void"], Value::Null);
}

/// The line could carry the inverter's cap, but not its sun.
#[test]
fn no_session_counts_on_a_cap_that_the_device_would_not_keep() {
    let rig = Rig::with_settings(&[("solar capped at 300", "123")], 4, "0.4", false);
    rig.run_session(1);
    rig.inverters.set_mood(0, "gone");
    rig.host.give(2);
    wait_until("the line is blamed", || rig.bus_of(0)["cause"] == "limit");
    assert_eq!(rig.bus_of(0)["applied"]["session"], 1);
}

#[test]
fn a_device_that_cannot_be_driven_safely_is_named_and_left_alone() {
    let rig = Rig::new(&[("battery", "704-timerless"), ("battery", "123"), ("solar", "704")], 4);
    rig.host.give(1);
    rig.wait_for_problem(0, "lapsed", "revert timer");
    rig.wait_for_problem(1, "lapsed", "lacks model 704");
    wait_until("the third follows", || rig.inverters.look()[2].p.is_some());
    assert!(rig.inverters.look()[..2].iter().all(|seen| seen.renewals == 0));
}

#[test]
fn a_silent_device_without_a_timer_holds_its_neighbour_although_the_disk_is_lost() {
    let rig = Rig::new(&[("untimed solar", "704-timerless"), ("solar", "123"), ("solar", "704")], 4);
    let first = rig.run_session(1);
    rig.inverters.set_mood(0, "gone");
    rig.host.kill();
    std::fs::remove_dir_all(rig.host.path("data")).unwrap();
    rig.host.start();
    wait_until("it has failed for long", || rig.bus_of(0)["devices"][0]["failures"].as_u64() >= Some(7));
    rig.host.give(2);
    wait_until("the third follows", || rig.follows(2, rig.inverters.look()[2], 2));
    let seen = rig.inverters.look();
    assert_eq!((seen[0].p, seen[0].q, seen[1].p), (first[0].p, first[0].q, None));
    rig.inverters.set_mood(0, "well");
    wait_until("it has let go", || rig.bus_of(0)["devices"][0]["state"] == "released");
    rig.run_session(3);
    let remove = "change case --remove-device 0 --bundles bundles";
    assert_says(&rig.bench.exits(remove, 2), "has no revert timer");
    rig.bench.succeed(&format!("{remove} --released 0"));
}

#[test]
fn a_probe_tests_the_timer_and_the_response_of_a_device() {
    let bench = Bench::new(3);
    write_case(&bench, ["solar"].into_iter());
    let host = bench.one_host();
    let inverters = Inverters::start("inverters.py", host.ip(), &["704"]);
    // Its reactive power is always the same.
    let said =
        bench.exits(&format!("probe {}:{} --unit 7 --test --revert-s 4", host.ip(), inverters.ports[0]), 1);
    for text in [
        "WSet, in steps of 0.01 kW",
        "told 450 kW, and gave 450 kW",
        "told -500 kvar, and gave -50 kvar",
        "dropped its setpoint within",
        "every register is as it was",
    ] {
        assert_says(&said, text);
    }
    assert!(matches!(inverters.look()[0], Seen { p: None, q: None, .. }));
}

#[test]
fn every_device_must_have_a_unit_of_its_own() {
    let rig = Rig::new(&[("solar", "704"), ("solar", "704")], 60);
    let (original, ports) = (rig.host.read("node.toml"), &rig.inverters.ports);
    for (from, to, expected) in [
        ("device = 1", "device = 9", "device 1 is missing"),
        ("device = 1", "device = 0", "device 0 is repeated"),
        ("}, {", "}] # {", "device 1 is missing"),
        (&format!(":{}'", ports[1]), &format!(":{}'", ports[0]), "two devices are unit 7"),
        ("write_delay_s = 2", "write_delay_s = 0", "write_delay_s is 0"),
        ("revert_s = 60", "revert_s = 0", "revert_s is 0"),
        ("revert_s = 60", "revert_s = 60\nretries = 3", "unknown field `retries`"),
    ] {
        rig.host.write("node.toml", &original.replacen(from, to, 1));
        rig.bench.refuses(&format!("feederwided run {}", rig.host.bundle), expected);
    }
    let switched_out = "}, {device = 9, address = '127.0.0.1:502', unit = 1}, {";
    rig.host.write("node.toml", &original.replacen("}, {", switched_out, 1));
    rig.bench.succeed(&format!("validate {}", rig.host.bundle));
}

/// This is here because only a node with devices fills in every part of its answers.
#[test]
fn the_api_is_as_its_openapi_description_says() {
    let rig = Rig::with_settings(&[("curved solar", "705"), ("solar", "123")], 60, "3", true);
    rig.host.give(1);
    wait_until("all follow", || rig.host.status()["devices"]["following"] == 2);
    let host = &rig.host;
    // The other host of its tree never starts, so it has no clock to compare its own with.
    let lone = Bench::new(1).provision(2, "--links lan").remove(0);
    lone.start();
    let covered = Bench::new(1).provision(3, "--links lan --failover").remove(0);
    covered.start();
    let arguments =
        [host, &lone, &covered].map(|host| [host.address.clone(), host.token.clone(), host.forecast(1)]);
    let checked = python("conformance.py").args(arguments.concat()).status();
    assert!(checked.unwrap().success());
}

#[test]
fn a_measured_overload_sheds_the_inverters_beyond_it_until_the_meter_fails() {
    const METER: usize = 3;
    let devices = [("curved solar", "705"), ("curved solar", "123"), ("solar", "704")];
    let rig = Rig::with_settings(&devices, 30, "3", true);
    rig.host.give(2);
    let all_follow =
        || zip(0..METER, rig.inverters.look()).all(|(device, seen)| rig.follows(device, seen, 2));
    wait_until("all follow", all_follow);
    let before = rig.inverters.look();
    for (mood, state) in [("frozen", "frozen"), ("gone", "dead")] {
        rig.inverters.set_mood(METER, "exporting-1200");
        wait_until("both curved inverters shed", || {
            rig.inverters.look()[..2].iter().all(|seen| seen.p.unwrap() < 800.0)
                && (0..2).all(|device| rig.bus_of(device)["devices"][0]["p_kw"].as_f64() < Some(850.0))
        });
        let (bus, seen) = (rig.bus_of(0), rig.inverters.look());
        assert_eq!((seen[0].curve, seen[1].q, seen[2].p), (before[0].curve, before[1].q, before[2].p));
        assert!((bus["measured"]["loading_share"].as_f64().unwrap() - 1.2).abs() < 1e-9, "{bus}");
        for device in (0..2).map(|device| rig.bus_of(device)["devices"][0].clone()) {
            assert!((device["v_pu"].as_f64().unwrap() - 1.02).abs() < 1e-9, "{device}");
            assert!(
                device["q_kvar"] == -50.0 && device["shed_kw"].is_f64() && device["failures"] == 0,
                "{device}"
            );
        }
        let metrics = rig.host.metrics();
        let metric = |name: &str| metrics[&format!("feederwide_{name}")];
        assert_eq!([metric("shedding_devices"), metric("planned_kw").round()], [2.0, 1800.0]);
        assert!((metric("loading_ratio") - 1.2).abs() + (metric("highest_voltage_pu") - 1.02).abs() < 1e-9);
        wait_until("forecast sun is curtailed", || rig.host.metric("curtailed_kw") > 10.0);
        rig.inverters.set_mood(METER, mood);
        wait_until("the meter is ignored", || rig.bus_of(0)["meter"] == state);
        wait_until("the caps are lifted", all_follow);
    }

    rig.host.restart();
    rig.host.wait_until_ready();
    let history = rig.host.text("/v1/history.csv?bus=1");
    let has = |part: &str| history.lines().any(|line| line.contains(part));
    assert!(has(",1,0,solar,following,2,") && has(",1400,900,-50,1.02,") && !has(",2,1,solar"), "{history}");
    assert!(
        has(",1,,meter,working,,,,,-3240,,1.01") && has(",meter,frozen,") && has(",meter,dead,"),
        "{history}"
    );
    let told_kw = |line: &str| line.split(',').nth(8)?.parse::<f64>().ok();
    assert!(history.lines().filter_map(told_kw).any(|kw| kw < 800.0), "{history}");
    assert_eq!(rig.host.text("/v1/history.csv?until_unix_s=1e9").lines().count(), 1);
}

#[test]
fn publish_plans_for_the_sun_in_the_history_and_in_a_table_of_readings() {
    let rig = Rig::with_settings(
        &[("curved solar", "705"), ("solar", "704"), ("curved solar", "123")],
        8,
        "3",
        true,
    );
    let planned_kw = |session: usize| {
        rig.host.wait_until_applied(session);
        [0, 1, 2]
            .map(|device| rig.bus_of(device)["applied"]["setpoints"][0]["p_kw"].as_f64().unwrap().round())
    };
    let now_s = unix_s();
    rig.bench.write("readings.csv", &format!("unix_s,device,p_kw\n{now_s},0,250\n{now_s},1,500\n1,1,900\n"));
    rig.bench.succeed(&format!("{} --readings readings.csv", publish(&rig.bench, 1)));
    assert_eq!(planned_kw(1), [250.0, 500.0, 1000.0]);

    // The uncapped ones show their 900 kW of sun. The other is held at 500 kW, and so may have more.
    wait_until("all are in the history", || {
        let history = rig.host.text("/v1/history.csv");
        let has = |planned_kw, measured_kw| {
            let parts = [format!("following,1,{planned_kw},"), format!(",{measured_kw},-50")];
            history.lines().any(|line| parts.iter().all(|part| line.contains(part)))
        };
        has(250, 900) && has(500, 500) && has(1000, 900)
    });
    let second = publish(&rig.bench, 2);
    rig.bench.edit("session-2.csv", |text| text.replace("600", "950"));
    assert!(rig.bench.succeed(&format!("{second} --history")).contains("3 solar plants are planned"));
    assert_eq!(planned_kw(2), [900.0, 950.0, 900.0]);
}

#[test]
fn a_cap_that_was_only_found_is_not_taken_for_all_the_sun() {
    let rig = Rig::with_settings(&[("solar", "704"), ("curved solar", "705")], 600, "3", true);
    rig.bench.write("readings.csv", &format!("unix_s,device,p_kw\n{},0,500\n", unix_s()));
    rig.bench.succeed(&format!("{} --readings readings.csv", publish(&rig.bench, 1)));
    // Both have 900 kW of sun.
    let count = |part: &str| rig.host.text("/v1/history.csv").matches(part).count();
    wait_until("one is held at its cap", || count(",500,-50,") > 0);
    wait_until("both follow", || rig.host.status()["devices"]["following"] == 2);
    rig.host.kill();
    std::fs::remove_dir_all(rig.host.path("data")).unwrap();
    rig.host.start();
    rig.host.wait_until_ready();
    wait_until("both are kept up", || rig.host.status()["devices"]["following"] == 2);
    let before = count(",meter,");
    wait_until("that is in the history", || count(",meter,") > before + 1);

    let second = publish(&rig.bench, 2);
    rig.bench.edit("session-2.csv", |text| text.replace("600", "950"));
    rig.bench.succeed(&format!("{second} --history"));
    rig.host.wait_until_applied(2);
    let planned_kw = |device| rig.bus_of(device)["applied"]["setpoints"][0]["p_kw"].as_f64().unwrap().round();
    assert_eq!([0, 1].map(planned_kw), [950.0, 900.0]);
}
