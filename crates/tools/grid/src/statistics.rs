//! Order statistics, for all of the test bench. Each is one of the values, so infinite ones do no harm.

/// The least value that `percent` of the values do not exceed, or infinity if there are none.
pub fn percentile(values: impl IntoIterator<Item = f64>, percent: usize) -> f64 {
    let sorted = sorted(values);
    let rank = (percent * sorted.len()).div_ceil(100);
    sorted.get(rank.saturating_sub(1)).copied().unwrap_or(f64::INFINITY)
}

/// The middle value, and of two the greater, unless there are none.
pub fn upper_median(values: impl IntoIterator<Item = f64>) -> Option<f64> {
    let sorted = sorted(values);
    sorted.get(sorted.len() / 2).copied()
}

fn sorted(values: impl IntoIterator<Item = f64>) -> Vec<f64> {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_percentile_rounds_its_rank_up() {
        let values = [3.0, f64::INFINITY, 1.0, 2.0];
        assert_eq!([50, 51, 99].map(|percent| percentile(values, percent)), [2.0, 3.0, f64::INFINITY]);
        assert_eq!(upper_median(values), Some(3.0));
        assert_eq!((percentile([], 50), upper_median([])), (f64::INFINITY, None));
    }
}
