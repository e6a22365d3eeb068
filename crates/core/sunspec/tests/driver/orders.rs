//! What an operator's cap does to a device's registers.

use crate::*;
use feederwide_supervisor::{Cap, Restraint};

pub fn export_cap(mw: f64) -> Option<Restraint> {
    Some(Restraint::Cap(Cap { export_mw: Some(mw), import_mw: None }))
}

/// The timer of `WSet` may run out first.
#[test]
fn the_limit_beside_a_setpoint_never_stands_above_an_order_s_cap() {
    for fallback_mw in [None, Some(0.002), Some(0.006)] {
        let rig = Rig::new();
        let mut unit = rig.unit(Device { fallback_mw, ..DEVICE });
        unit.unit.restraint = export_cap(0.00405);
        let reading = unit.visit(hold());
        assert!(reading.contents.is_whole && !reading.lacks_cap);
        assert_eq!([rig.word(Model704::W_MAX_LIM_PCT_ENA), rig.word(Model704::W_MAX_LIM_PCT)], [1, 40]);
        assert!(rig.served().history.iter().all(|words| words[at(CONTROLS, Model704::W_MAX_LIM_PCT)] <= 40));
    }
}
