//! A real node commanding a regulator and a capacitor that someone else's code serves.

use crate::host::Host;
use crate::inverters::Inverters;
use crate::support::{Bench, wait_until};
use serde_json::{Value, json};

/// A lagging load behind a regulator and a line. It wants the capacitor, and the regulator far lower than it starts.
const FILES: [(&str, &str); 3] = [
    (
        "buses",
        "bus,parent,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu,phases,angle_deg,g_pu
        0,,,,,1,1,1,0,\n1,0,0.001,0.001,,0.9,1.1,1,,1\n2,1,0.02,0.02,,0.9,1.1,1,,\n",
    ),
    ("devices", "device,bus,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq\n"),
    (
        "steppers",
        "device,bus,kind,connection,step,lowest,highest,position,wear
        8,1,regulator,1,0.00625,-16,16,0,0\n9,2,capacitor,1,100,0,1,0,0\n",
    ),
];

const DRIVER: &str = "revert_s = 4
    write_delay_s = 3
    units = []
    [[devices.steppers]]
    device = 8
    address = 'ADDRESS'
    unit = 1
    position = { table = 'input', address = 1, value = 17 }
    remote = { table = 'holding', address = 0, value = 3 }
    raise = { table = 'holding', address = 17, value = 1 }
    lower = { table = 'holding', address = 17, value = -1 }
    [[devices.steppers]]
    device = 9
    address = 'ADDRESS'
    unit = 2
    position = { table = 'discrete', address = 0, value = 0 }
    remote = { table = 'coil', address = 2, value = 1 }
    raise = { table = 'coil', address = 0, value = 1 }
    lower = { table = 'coil', address = 1, value = 1 }";

struct Rig {
    host: Host,
    controls: Inverters,
}

impl Rig {
    /// It has applied session 1, which moves nothing.
    fn new() -> Self {
        let bench = Bench::new(5);
        FILES.iter().for_each(|(name, text)| bench.write(&format!("case/{name}.csv"), text));
        let rows: String = (1..=5).map(|session| format!("{session},2,,300,200,,,1\n")).collect();
        bench.write(
            "case/forecast.csv",
            &format!("session,bus,device,p_kw,q_kvar,p_min_kw,p_max_kw,connection\n{rows}"),
        );
        let host = bench.one_host();
        let controls = Inverters::start("steppers.py", host.ip(), &[]);
        host.drive(&DRIVER.replace("ADDRESS", &format!("{}:{}", host.ip(), controls.ports[0])));
        host.start();
        let rig = Self { host, controls };
        assert_eq!(rig.session(1), [[0, 0], [0, 0]]);
        rig
    }

    /// Each control's position and count of commands, once the node has done with this session.
    fn session(&self, session: usize) -> [[i32; 2]; 2] {
        self.host.run_session(session);
        wait_until("both stand still", || self.host.status()["devices"]["following"] == 2);
        self.controls.ask("look")
    }

    /// Checks that the regulator's bus has applied this position, and that its proof holds.
    fn assert_proved_at(&self, position: i32) {
        let bus = self.host.bus(1);
        assert_eq!(
            (&bus["applied"]["positions"], &bus["proof_void"]),
            (&json!({"8": position}), &Value::Null)
        );
    }
}

#[test]
fn each_commit_moves_one_step_despite_a_lost_answer_and_a_restart() {
    let rig = Rig::new();
    assert_eq!(rig.session(2), [[-1, 1], [1, 1]]);
    rig.controls.set_mood(0, "mute");
    assert_eq!(rig.session(3), [[-2, 2], [1, 1]]);

    rig.host.give(4);
    wait_until("the step is under way", || rig.controls.ask::<Value>("look")[0][1] == 3);
    rig.host.restart();
    rig.host.wait_until_ready();
    // Whether it takes another step depends on what it had saved.
    let [[position, commands], capacitor] = rig.session(5);
    assert!(
        matches!((position, commands, capacitor), (-3, 3, [1, 1]) | (-4, 4, [1, 1])),
        "{position}, {commands}"
    );
    rig.assert_proved_at(position);
    serde_json::from_value::<feederwide_node::BusStatus>(rig.host.bus(1)).expect("a client can read it");
}

#[test]
fn one_that_does_not_move_voids_the_proof_and_is_then_solved_where_it_stands() {
    let rig = Rig::new();
    rig.controls.set_mood(0, "jammed");
    rig.controls.set_mood(1, "automatic");
    assert_eq!(rig.session(2), [[0, 1], [0, 0]]);
    assert_eq!(rig.host.bus(1)["proof_void"], "device 8 has not been found in position -1");
    assert_eq!(rig.host.bus(2)["devices"][0]["problem"], "it is not under remote control");
    assert_eq!(rig.session(3), [[0, 2], [0, 0]]);
    let bus = rig.host.bus(1);
    assert_eq!(bus["applied"]["positions"], json!({"8": 0}));
    assert_eq!(bus["proof_void"], "device 8 has not shown a step, and may not be in position 0");
    rig.controls.set_mood(0, "raised-by-hand");
    assert_eq!(rig.session(4), [[1, 2], [0, 0]]);
    rig.assert_proved_at(1);
}

#[test]
fn those_with_frozen_indicators_are_stepped_back_to_where_they_are_proved() {
    let rig = Rig::new();
    (0..2).for_each(|index| rig.controls.set_mood(index, "frozen"));
    assert_eq!(rig.session(2), [[-1, 1], [1, 1]]);
    assert_eq!(rig.session(3), [[0, 2], [0, 2]]);
    assert_eq!(rig.session(4), [[0, 2], [0, 2]]);
    assert_eq!(rig.host.bus(1)["applied"]["positions"], json!({"8": 0}));
}

/// The whole tree restarts, so that no bus can tell whether its newest commit is the tree's.
#[test]
fn a_bus_that_does_not_know_its_committed_position_voids_the_proof_until_the_next_commit() {
    let rig = Rig::new();
    rig.host.restart();
    rig.host.wait_until_ready();
    rig.controls.set_mood(0, "raised-by-hand");
    wait_until("it is found elsewhere", || rig.host.bus(1)["devices"][0]["position"] == 1);
    assert_eq!(rig.host.bus(1)["proof_void"], "it does not know the committed position of device 8");
    assert_eq!(rig.host.bus(0)["proof_void"], Value::Null);
    let [[position, _], _] = rig.session(2);
    rig.assert_proved_at(position);
}

/// As in any changeover, while it saves the commit.
#[test]
fn a_bus_that_is_about_to_release_voids_the_proof_only_if_its_stepper_is_to_move() {
    use feederwide_controller::{Phase, Status};
    let bench = Bench::new(1);
    FILES.iter().for_each(|(name, text)| bench.write(&format!("case/{name}.csv"), text));
    let case = feederwide_grid::Case::read_without_sessions(&bench.path("case")).unwrap();
    let site = &case.sites()[1];
    for (position, why) in [(0, None), (1, Some("device 8 has not been found in position 1"))] {
        let part = json!({
            "session": 2, "age_s": 0, "is_provisional": false, "is_unproved": false, "left_out": [], "positions": {"8": position}
        });
        let (blank, awaiting) =
            (Status::without_controller(site, Default::default()), serde_json::from_value(part).unwrap());
        let status =
            Status { phase: Phase::Released, lacks_setpoints: true, has_ordered: true, awaiting, ..blank };
        let devices = json!([{"device": 8, "state": "following", "age_s": 0, "position": 0, "failures": 0}]);
        let shown = feederwide_node::BusStatus::new(site, status, serde_json::from_value(devices).unwrap());
        assert_eq!(shown.proof_void.as_deref(), why);
    }
}
