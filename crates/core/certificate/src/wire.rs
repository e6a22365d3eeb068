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

/// Those of the least `f32` that is no less than the magnitude of `size`.
fn bits_up(size: f64) -> u32 {
    (at_most(-size.abs()) as f32).abs().to_bits()
}

/// The steps that a [fraction](Writer::fraction) of 1 has in so many bytes.
fn fraction_steps(bytes: usize) -> f64 {
    f64::from((1 << (8 * bytes - 1)) - 1)
}

/// A [rough](Writer::rough_up) number is an `f32` without so many of its lowest bits, counted from 2⁻³².
const ROUGH_SHIFT: u32 = 13;
const ROUGH_ORIGIN: u32 = (127 - 32) << (23 - ROUGH_SHIFT);

/// A [scale](Writer::scale) is an `f32` without so many of its lowest bits, counted from 2⁻³².
const SCALE_SHIFT: u32 = 21;
const SCALE_ORIGIN: u32 = (127 - 32) << (23 - SCALE_SHIFT);
pub const GREATEST_SCALE: f64 = scale_of(SCALE_ORIGIN + u8::MAX as u32);

const fn scale_of(code: u32) -> f64 {
    f32::from_bits(code << SCALE_SHIFT) as f64
}

/// A number that is no less than `size`. The wire carries it as a scale, unless it is above the greatest.
pub fn scale_above(size: f64) -> f64 {
    scale_of(bits_up(size).div_ceil(1 << SCALE_SHIFT).max(SCALE_ORIGIN))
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

    /// Writes one byte for a result of [`scale_above`].
    pub fn scale(&mut self, scale: f64) {
        let code = u8::try_from((bits_up(scale) >> SCALE_SHIFT) - SCALE_ORIGIN);
        self.byte(code.expect("the scale is not above the greatest"));
    }

    /// Writes a scale, and two bytes for a number that is no less than each of the `sizes`. They must not be above [`GREATEST_SCALE`].
    pub fn scaled_up(&mut self, sizes: &[f64]) {
        let scale = scale_above(sizes.iter().copied().fold(0.0, f64::max));
        self.scale(scale);
        self.0.extend(
            sizes.iter().flat_map(|size| ((size / scale * f64::from(u16::MAX)).ceil() as u16).to_le_bytes()),
        );
    }

    /// As [`fraction_in`](Self::fraction_in), with three bytes.
    pub fn fraction(&mut self, number: f64) -> f64 {
        self.fraction_in(number, 3)
    }

    /// The same for the greatest that is no greater than `number`.
    pub fn fraction_down(&mut self, number: f64) {
        assert!(number >= -1.0, "there is a fraction below it");
        self.fraction((number * fraction_steps(3)).floor() / fraction_steps(3));
    }

    /// Writes the nearest to a `number` from -1 to 1 that up to three `bytes` can say, and returns the size of the error.
    pub fn fraction_in(&mut self, number: f64, bytes: usize) -> f64 {
        let steps = (number.clamp(-1.0, 1.0) * fraction_steps(bytes)).round() as i32;
        self.0.extend(&steps.to_le_bytes()[..bytes]);
        (f64::from(steps) / fraction_steps(bytes) - number).abs()
    }

    /// Writes the three highest bytes of an `f32` that is no less than `number`.
    pub fn short_up(&mut self, number: f64) {
        // Dropping a byte rounds towards zero.
        let bits = if number < 0.0 {
            (-at_most(-number) as f32).to_bits()
        } else {
            bits_up(number).saturating_add(0xff)
        };
        self.0.extend(&bits.to_le_bytes()[1..]);
    }

    /// The same for one that is no greater than `size`, which must not be negative.
    pub fn short_down(&mut self, size: f64) {
        self.0.extend(&(at_most(size) as f32).to_le_bytes()[1..]);
    }

    /// Writes two bytes for a number that is no less than `size`, and at most 0.1% more. Returns whether there is one.
    pub fn rough_up(&mut self, size: f64) -> bool {
        let code =
            bits_up(size).div_ceil(1 << ROUGH_SHIFT).saturating_sub(ROUGH_ORIGIN).max((size > 0.0).into());
        self.0.extend((code as u16).to_le_bytes());
        code <= u16::MAX.into()
    }

    /// The same for one that is no greater than `size`, or else 0.
    pub fn rough_down(&mut self, size: f64) {
        let bits = (at_most(size.max(0.0)) as f32).abs().to_bits();
        let code = (bits >> ROUGH_SHIFT).saturating_sub(ROUGH_ORIGIN);
        self.0.extend(u16::try_from(code).unwrap_or(u16::MAX).to_le_bytes());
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

    pub fn scale(&mut self) -> Option<f64> {
        self.byte().map(|code| scale_of(SCALE_ORIGIN + u32::from(code)))
    }

    pub fn scaled(&mut self, count: usize) -> Option<Vec<f64>> {
        let step = self.scale()? / f64::from(u16::MAX);
        (0..count).map(|_| Some(step * f64::from(u16::from_le_bytes(self.take()?)))).collect()
    }

    pub fn fraction(&mut self) -> Option<f64> {
        self.fraction_in(3)
    }

    pub fn fraction_in(&mut self, bytes: usize) -> Option<f64> {
        let mut padded = [0; 4];
        padded[4 - bytes..].copy_from_slice(self.0.split_off(..bytes)?);
        Some(f64::from(i32::from_le_bytes(padded) >> (8 * (4 - bytes))) / fraction_steps(bytes))
    }

    pub fn short(&mut self) -> Option<f64> {
        let [low, middle, high] = self.take()?;
        Reader(&[0, low, middle, high]).finite()
    }

    pub fn short_size(&mut self) -> Option<f64> {
        self.short().filter(|number| *number >= 0.0)
    }

    pub fn rough_size(&mut self) -> Option<f64> {
        let code = u32::from(u16::from_le_bytes(self.take()?));
        Some(if code == 0 { 0.0 } else { f32::from_bits((code + ROUGH_ORIGIN) << ROUGH_SHIFT).into() })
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

        #[test]
        fn a_rough_radius_is_rounded_down(size in prop_oneof![-2.0..2.0, any::<f64>()]) {
            let mut bytes = Vec::new();
            Writer(&mut bytes).rough_down(size);
            let read = Reader(&bytes).rough_size().unwrap();
            prop_assert!(read <= size.max(0.0) && read >= 0.999 * size.min(1e9) - 1e-9);
        }
    }
}
