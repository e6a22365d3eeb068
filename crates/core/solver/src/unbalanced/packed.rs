//! A symmetric matrix in 16 bits an entry.
//!
//! Its rows have different units, so each has an exponent: the entry in row `i` and column `j` is an integer times
//! `2^(e_i + e_j - 15)`. The bytes are the exponents, and then the upper triangle, column by column.

use std::ops::{Range, RangeInclusive};

/// No honest matrix comes near these exponents, and products of several entries stay finite.
const EXPONENTS: RangeInclusive<i8> = -29..=29;

/// No matrix has more rows.
const MOST_ROWS: usize = 16;

const STEPS: f64 = (1 << 15) as f64;

pub const fn bytes_for(rows: usize) -> usize {
    rows + rows * (rows + 1)
}

/// Appends the matrix with these entries. Those that are too large are cut short, and NaNs become 0.
pub fn pack(rows: usize, entry: impl Fn(usize, usize) -> f64, out: &mut Vec<u8>) {
    let mut triangle = [0.0; MOST_ROWS * (MOST_ROWS + 1) / 2];
    for column in 0..rows {
        triangle[span(column)].iter_mut().enumerate().for_each(|(row, value)| *value = entry(row, column));
    }
    let exponents = exponents(rows, &triangle);
    out.extend(exponents[..rows].iter().map(|exponent| exponent.cast_unsigned()));
    let (start, factors) = (out.len(), exponents.map(|exponent| power_of_two(-exponent)));
    out.resize(start + bytes_for(rows) - rows, 0);
    let places = out[start..].as_chunks_mut().0;
    for column in 0..rows {
        let of_column = STEPS * factors[column];
        for ((place, value), of_row) in
            places[span(column)].iter_mut().zip(&triangle[span(column)]).zip(&factors)
        {
            let steps = value * of_row * of_column;
            *place = ((steps + 0.5f64.copysign(steps)) as i16).to_le_bytes();
        }
    }
}

/// Where a column is in the upper triangle.
fn span(column: usize) -> Range<usize> {
    let start = column * (column + 1) / 2;
    start..start + column + 1
}

/// Calls `take` with the row, the column and the value of each entry in some `columns` of the upper triangle.
pub fn unpack(rows: usize, columns: Range<usize>, bytes: &[u8], mut take: impl FnMut(usize, usize, f64)) {
    let (exponents, triangle) = bytes.split_at(rows);
    let (entries, mut factors) = (triangle.as_chunks().0, [0.0; MOST_ROWS]);
    for (factor, exponent) in factors.iter_mut().zip(exponents) {
        *factor = power_of_two(exponent.cast_signed().clamp(*EXPONENTS.start(), *EXPONENTS.end()));
    }
    for column in columns {
        let of_column = factors[column] / STEPS;
        for (row, (steps, of_row)) in entries[span(column)].iter().zip(&factors).enumerate() {
            take(row, column, f64::from(i16::from_le_bytes(*steps)) * of_row * of_column);
        }
    }
}

/// Exponents that bring every entry below 1, and the greatest of each row near to it, by Ruiz's equilibration.
fn exponents(rows: usize, triangle: &[f64]) -> [i8; MOST_ROWS] {
    const PASSES: usize = 3;
    let (least, greatest) = (power_of_two(-EXPONENTS.end()), power_of_two(-EXPONENTS.start()));
    let mut factors = [1.0; MOST_ROWS];
    for _ in 0..PASSES {
        let mut peaks = [0.0f64; MOST_ROWS];
        for column in 0..rows {
            let (of_column, mut greatest) = (factors[column], 0.0);
            for ((value, of_row), peak) in triangle[span(column)].iter().zip(&factors).zip(&mut peaks) {
                let scaled = value.abs() * of_row * of_column;
                // Unlike `max`, these are single instructions.
                *peak = if scaled > *peak { scaled } else { *peak };
                greatest = if scaled > greatest { scaled } else { greatest };
            }
            peaks[column] = greatest;
        }
        for row in 0..rows {
            factors[row] = (factors[row] / peaks[row].sqrt()).clamp(least, greatest);
        }
    }
    // Each factor is rounded down to a power of two, which is in the bits of its own exponent.
    factors.map(|factor| (1023 - (factor.to_bits() >> 52) as i64) as i8)
}

fn power_of_two(exponent: i8) -> f64 {
    f64::from_bits(((1023 + i64::from(exponent)) as u64) << 52)
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn every_entry_keeps_its_precision_whatever_the_units_of_the_rows(
            units in prop::array::uniform12((-3.0..3.0).prop_map(|power| 10f64.powf(power))),
            entries in prop::array::uniform12(prop::array::uniform12(prop_oneof![-1.0..-0.3, 0.3..1.0])),
        ) {
            let entry = |row: usize, column: usize| units[row] * entries[row][column] * units[column];
            let (mut bytes, mut worst) = (Vec::new(), 0.0f64);
            pack(12, entry, &mut bytes);
            unpack(12, 0..12, &bytes, |row, column, value| worst = worst.max((value / entry(row, column) - 1.0).abs()));
            prop_assert!(bytes.len() == bytes_for(12) && worst < 0.01, "{worst}");
        }
    }
}
