//! Parsers for numbers on the command line, where `NaN` and `inf` would otherwise get through.

use std::ops::RangeBounds;

pub fn non_negative(text: &str) -> Result<f64, &'static str> {
    within(text, 0.0..=f64::MAX).ok_or("expected a number of at least 0")
}

pub fn positive(text: &str) -> Result<f64, &'static str> {
    within(text, 1e-9..=1e9).ok_or("expected a number above 0")
}

pub fn share(text: &str) -> Result<f64, &'static str> {
    within(text, 0.0..=1.0).ok_or("expected a number from 0 to 1")
}

fn within(text: &str, range: impl RangeBounds<f64>) -> Option<f64> {
    text.parse().ok().filter(|number| range.contains(number))
}
