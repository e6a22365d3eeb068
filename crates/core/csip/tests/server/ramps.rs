//! How fast a client moves from one power to the next.

use crate::*;

fn report_gradient(rig: &mut Rig, gradient: u16) {
    let settings =
        format!("<setGradW>{gradient}</setGradW>{}<updatedTime>2</updatedTime>", quantity("setMaxW", 8000));
    assert_eq!(rig.ask("PUT", "/der/1/derg", &format!("<DERSettings>{settings}</DERSettings>")).0, 204);
    rig.run(3);
}

#[test]
fn it_is_told_to_move_within_a_second_until_it_is_handed_back() {
    let mut rig = Rig::following();
    assert_eq!(all(&rig.poll(), "rampTms").first(), Some(&"100"));
    report_gradient(&mut rig, 28);
    let driven = rig.ask("GET", "/derp/1/dderc", "").1;
    assert_eq!(all(&driven, "setGradW"), ["10000"]);
    report_gradient(&mut rig, 10_000);
    let mut rig = Rig::start(rig.setup, rig.memo, rig.now);
    rig.restrain(Some(Restraint::HandBack));
    let handed_back = rig.ask("GET", "/derp/1/dderc", "").1;
    assert_eq!(all(&handed_back, "setGradW"), ["28"]);
    assert_ne!(all(&handed_back, "mRID"), all(&driven, "mRID"));
}

/// It keeps the rate of CSIP-AUS, which takes six minutes for its whole range.
#[test]
fn sessions_keep_room_for_a_silent_one_until_its_own_rate_has_brought_it_down() {
    for (gradient, has_room) in [(28, [true, true, false]), (10_000, [false; 3])] {
        let mut rig = Rig::following();
        report_gradient(&mut rig, gradient);
        let found = [240, 240, 240].map(|wait_s| {
            rig.run(wait_s);
            rig.facts.seen.is_some_and(|[_, most]| most.p > 0.0049)
        });
        assert_eq!((found, rig.facts.lingering), (has_room, None), "{gradient}");
    }
}
