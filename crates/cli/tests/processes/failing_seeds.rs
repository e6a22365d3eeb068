//! The failing seeds of the known issues, as `feederwide sweep` repeats them. They run in virtual time.

use crate::support::Bench;

/// Each test has its seed, its switches, and what the check finds.
macro_rules! still_fails {
    ($($test:ident: $seed:literal, $switches:literal => $finding:literal;)*) => {$(
        #[test]
        #[should_panic(expected = $finding)]
        fn $test() {
            let line = format!("sweep --seeds 1 --threads 1 --from {} {}", $seed, $switches);
            Bench::new(1).succeed(line.trim_end());
        }
    )*};
}

still_fails! {
    known_issue_an_unproved_commit_costs_more_than_the_fallbacks:
        2200000047_u64, "--curves --strained" => "over that of the fallbacks";
    known_issue_a_silent_untimed_device_that_is_moved_is_not_waited_for:
        1300600126_u64, "--orders --untimed --caps --device-request-ms 20" => "gave orders next to devices that apply session 1";
    known_issue_a_setpoint_that_equals_the_parking_ends_with_the_order:
        2340000309_u64, "--mixed --bounds --orders --further-orders" => "fell back at";
    known_issue_the_cost_of_a_calm_strained_session_is_not_proved:
        643000040_u64, "--unbalanced --strained --bare" => "calm, yet the cost is not proved";
    known_issue_a_calm_session_with_mixed_features_does_not_converge:
        2100004398_u64, "--mixed" => "calm, yet the iteration has not converged";
    known_issue_buses_doubt_beside_a_second_copy_whose_clock_stands_still:
        2332000118_u64, "--bounds --curves --caps --orders" => "was in doubt without having voted";
}
