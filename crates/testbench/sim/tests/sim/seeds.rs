//! Random faults on random small networks. Long sweeps' finds are in `scripted` and `kept`.

use feederwide_sim::{small_scenario, sweep, trial};

#[test]
fn a_short_sweep_finds_nothing() {
    let totals = sweep(0..300, 4, |seed| {
        let (case, options) = small_scenario(seed);
        let trial = trial(&case, &options)?;
        assert_eq!(trial.findings, [], "replay: feederwide sweep --from {seed} --seeds 1 --keep failures");
        Ok(trial)
    });
    // The faults must be bad enough to hurt, and mild enough to let the commit protocol run.
    let totals = totals.unwrap();
    assert!(
        totals.applied > 750 && totals.failed > 30 && totals.late > 10 && totals.in_doubt > 0,
        "{totals:?}"
    );
}
