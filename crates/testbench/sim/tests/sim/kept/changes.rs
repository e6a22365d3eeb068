//! Failures that followed a change of the bundles.

use super::*;

/// A device has come to bus 0 and left it again. Bus 0 then restarts, after a session that failed before it voted.
#[test]
fn a_moved_devices_mark_leaves_no_doubt_behind() {
    assert_recovers_in_both_layouts("restart-after-a-move", with_witnesses(300, Profile::Lan, 3, 571003999));
}
