//! Numbers on the wire. Each is rounded the safe way, or its rounding is charged to an error term.

use crate::Obstacle;
use crate::plane::Vec2;

/// The greatest relative error of [`nearest`].
pub const ROUNDING: f64 = f32::EPSILON as f64 / 2.0;

/// The nearest number that the wire carries exactly.
pub fn nearest(number: f64) -> f64 {
    f64::from(number as f32)
}

/// The nearest vector that the wire carries exactly.
pub fn nearest_vector(vector: Vec2) -> Vec2 {
    vector.map(nearest)
}

/// Appends little-endian fields to a buffer.
pub struct Writer<'a>(pub &'a mut Vec<u8>);

impl Writer<'_> {
    pub fn byte(&mut self, byte: u8) {
        self.0.push(byte);
    }

    /// Packs two obstacles into one byte.
    pub fn obstacles(&mut self, first: Obstacle, second: Obstacle) {
        self.byte(first.code() << 4 | second.code());
    }

    /// Writes the nearest `f32`, and returns the size of the error.
    pub fn near(&mut self, number: f64) -> f64 {
        (self.single(number as f32) - number).abs()
    }

    /// Writes the nearest pair of `f32`, and returns the length of the error.
    pub fn vector(&mut self, vector: Vec2) -> f64 {
        Vec2::new(self.near(vector.x), self.near(vector.y)).norm()
    }

    /// Writes and returns an `f32` that is no less than `number`.
    pub fn up(&mut self, number: f64) -> f64 {
        let near = number as f32;
        self.single(if f64::from(near) < number { near.next_up() } else { near })
    }

    /// Writes and returns an `f32` that is no greater than `number`.
    pub fn down(&mut self, number: f64) -> f64 {
        let near = number as f32;
        self.single(if f64::from(near) > number { near.next_down() } else { near })
    }

    fn single(&mut self, number: f32) -> f64 {
        self.0.extend(number.to_le_bytes());
        number.into()
    }

    /// Writes all 64 bits.
    pub fn exact(&mut self, number: f64) {
        self.0.extend(number.to_le_bytes());
    }
}

/// Takes fields off the front of some bytes. Every method gives `None` for a short or senseless input.
pub struct Reader<'a>(pub &'a [u8]);

impl Reader<'_> {
    fn take<const N: usize>(&mut self) -> Option<[u8; N]> {
        let (field, rest) = self.0.split_first_chunk()?;
        self.0 = rest;
        Some(*field)
    }

    pub fn byte(&mut self) -> Option<u8> {
        self.take().map(|[byte]| byte)
    }

    pub fn obstacles(&mut self) -> Option<(Obstacle, Obstacle)> {
        let byte = self.byte()?;
        Obstacle::from_code(byte >> 4).zip(Obstacle::from_code(byte & 15))
    }

    /// A number that may be infinite.
    pub fn extended(&mut self) -> Option<f64> {
        Some(f64::from(f32::from_le_bytes(self.take()?))).filter(|number| !number.is_nan())
    }

    pub fn finite(&mut self) -> Option<f64> {
        self.extended().filter(|number| number.is_finite())
    }

    /// A finite number that is not negative.
    pub fn size(&mut self) -> Option<f64> {
        self.finite().filter(|number| *number >= 0.0)
    }

    pub fn vector(&mut self) -> Option<Vec2> {
        Some(Vec2::new(self.finite()?, self.finite()?))
    }

    pub fn exact(&mut self) -> Option<f64> {
        Some(f64::from_le_bytes(self.take()?)).filter(|number| number.is_finite())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn rounding_goes_the_way_that_is_asked(number in prop_oneof![-2.0..2.0, any::<f64>()]) {
            let mut bytes = Vec::new();
            let mut out = Writer(&mut bytes);
            let (low, high) = (out.down(number), out.up(number));
            let mut input = Reader(&bytes);
            prop_assert_eq!((input.extended(), input.extended()), (Some(low), Some(high)));
            prop_assert!((low..=high).contains(&number) && high as f32 <= (low as f32).next_up());
        }
    }
}
