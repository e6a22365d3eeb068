//! Numbers on the wire. Each is rounded the safe way, or its rounding is charged to an error term.

use crate::Obstacle;
use crate::plane::{Disc, Mat2, Vec2};
use feederwide_model::BusId;

/// The greatest relative error of [`nearest`].
pub const ROUNDING: f64 = f32::EPSILON as f64 / 2.0;

/// The nearest number that the wire carries exactly.
pub fn nearest(number: f64) -> f64 {
    f64::from(number as f32)
}

/// The greatest number that the wire carries exactly and that is no greater than this one.
pub fn at_most(number: f64) -> f64 {
    let near = number as f32;
    f64::from(if f64::from(near) > number { near.next_down() } else { near })
}

/// The nearest vector that the wire carries exactly.
pub fn nearest_vector(vector: Vec2) -> Vec2 {
    vector.map(nearest)
}

impl Disc {
    /// A disc inside this one that `f32` can describe, unless that would take most of the margin of `focus`.
    ///
    /// Behind a pure reactance at the source, the true price may be feasible by only a billionth.
    pub fn for_wire(self, focus: Vec2) -> Self {
        let centre = nearest_vector(self.centre);
        let rounded = Self { centre, radius: at_most(self.margin_at(centre)) };
        let margin = self.margin_at(focus);
        if margin >= 0.0 && rounded.margin_at(focus) < margin / 2.0 { self } else { rounded }
    }

    /// Writes it without rounding, in as few bytes as that allows.
    pub fn write(&self, out: &mut Writer) {
        let numbers = [self.centre.x, self.centre.y, self.radius];
        let is_long = numbers.map(nearest) != numbers;
        out.byte(is_long.into());
        for number in numbers {
            if is_long {
                out.exact(number);
            } else {
                out.near(number);
            }
        }
    }

    pub fn read(input: &mut Reader) -> Option<Self> {
        let number = if input.byte()? == 0 { Reader::finite } else { Reader::exact };
        Some(Self { centre: Vec2::new(number(input)?, number(input)?), radius: number(input)? })
    }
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
        self.single(-at_most(-number) as f32)
    }

    /// Writes and returns an `f32` that is no greater than `number`.
    pub fn down(&mut self, number: f64) -> f64 {
        self.single(at_most(number) as f32)
    }

    fn single(&mut self, number: f32) -> f64 {
        self.0.extend(number.to_le_bytes());
        number.into()
    }

    /// Writes all 64 bits.
    pub fn exact(&mut self, number: f64) {
        self.0.extend(number.to_le_bytes());
    }

    pub fn exact_vector(&mut self, vector: Vec2) {
        self.exact(vector.x);
        self.exact(vector.y);
    }

    /// Writes a symmetric matrix `K` so that `d·(K d)` can only rise, whatever `d` is.
    pub fn concavity(&mut self, matrix: Mat2) {
        let rounding = self.near(matrix.m21);
        self.up(matrix.m11 + rounding);
        self.up(matrix.m22 + rounding);
    }

    pub fn bus(&mut self, bus: BusId) {
        self.0.extend(bus.0.to_le_bytes());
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

    pub fn exact_vector(&mut self) -> Option<Vec2> {
        Some(Vec2::new(self.exact()?, self.exact()?))
    }

    /// A number that may be minus infinity.
    pub fn lower_bound(&mut self) -> Option<f64> {
        self.extended().filter(|bound| *bound < f64::INFINITY)
    }

    pub fn concavity(&mut self) -> Option<Mat2> {
        let (off_diagonal, diagonal) = (self.finite()?, self.vector()?);
        Some(Mat2::new(diagonal.x, off_diagonal, off_diagonal, diagonal.y))
    }

    pub fn bus(&mut self) -> Option<BusId> {
        self.take().map(|bytes| BusId(u64::from_le_bytes(bytes)))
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
