//! Scalar searches that cannot fail, because each keeps its root bracketed.

/// Finds the `x` at which a limit and the network agree: `respond(multiplier_at(x)) = x`, where `multiplier_at`
/// rises over a scale of `width` and `respond` falls. The last call of `respond` is for the answer.
///
/// `respond` is costly and nearly linear, while `multiplier_at` is cheap and sharply bent. So each trial solves the
/// true `multiplier_at` against a secant of `respond`. Every fourth halves the bracket instead, which bounds the work.
pub fn fixed_point(
    mut x: f64,
    width: f64,
    multiplier_at: impl Fn(f64) -> f64,
    mut respond: impl FnMut(f64) -> f64,
) -> f64 {
    const MOST_TRIALS: usize = 40;
    let precision = 1e-4 * width;
    let (mut low, mut high) = (f64::NEG_INFINITY, f64::INFINITY);
    let mut previous = None;
    for trial in 1.. {
        let multiplier = multiplier_at(x);
        let answer = respond(multiplier);
        if multiplier_at(answer) == multiplier {
            return answer;
        }
        (low, high) = if answer > x { (x, high.min(answer)) } else { (low.max(answer), x) };
        if high - low <= precision || !answer.is_finite() || trial == MOST_TRIALS {
            break;
        }
        x = match previous.replace((multiplier, answer)) {
            None => answer.max(x - 2.0 * width).min(x + 2.0 * width),
            Some((before, answered)) if before != multiplier && trial % 4 != 0 => {
                let compliance = ((answered - answer) / (multiplier - before)).max(0.0);
                let root = bisect(low, high, precision / 4.0, |x| {
                    answer - compliance * (multiplier_at(x) - multiplier) > x
                });
                if (root - x).abs() < precision / 2.0 {
                    break;
                }
                root
            }
            Some(_) => f64::midpoint(low, high),
        };
    }
    x
}

fn bisect(mut low: f64, mut high: f64, precision: f64, is_below_root: impl Fn(f64) -> bool) -> f64 {
    for _ in 0..60 {
        if high - low <= precision {
            break;
        }
        let middle = f64::midpoint(low, high);
        *(if is_below_root(middle) { &mut low } else { &mut high }) = middle;
    }
    f64::midpoint(low, high)
}

/// A point of `(0, 1]` where the falling function `rise`, which starts at `start`, is near 0 or still above it.
/// The last call of `rise` is at that point.
pub fn first_crossing(start: f64, mut rise: impl FnMut(f64) -> f64) -> f64 {
    let near_zero = 0.1 * start.abs();
    if rise(1.0) >= -near_zero {
        return 1.0;
    }
    let (mut low, mut high, mut share) = (0.0, 1.0, 1.0);
    for _ in 0..30 {
        share = f64::midpoint(low, high);
        match rise(share) {
            value if value.abs() <= near_zero => break,
            value if value > 0.0 => low = share,
            _ => high = share,
        }
    }
    share
}

#[cfg(test)]
mod tests {
    use super::fixed_point;
    use proptest::prelude::*;

    proptest! {
        /// A stiff limit against devices that do nothing and then everything: the pair on which Newton cycles.
        #[test]
        fn fixed_point_finds_the_root_across_kinks(start in -50.0..50.0, threshold in 1.0..1e4_f64, stiffness in 1e3..1e6_f64) {
            let multiplier_at = |x: f64| stiffness * x.max(0.0);
            let respond = |multiplier: f64| 20.0 - (multiplier - threshold).clamp(0.0, 40.0);
            let root = (20.0 + threshold) / (1.0 + stiffness);
            prop_assert!((fixed_point(start, 1.0, multiplier_at, respond) - root).abs() < 1e-3);
        }
    }
}
