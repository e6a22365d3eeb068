//! Numbers that are only read, from models that a device may lack, or have in a shorter form.

use crate::Fault;
use crate::connection::{Connection, Register};
use sunspec::{Group, Model, ModelAddr, Point, Value};

const NAME: &str = "its state, settings or measurements";

/// A point and its scale factor. One that has none stands in both places.
#[derive(Clone, Copy)]
pub(crate) struct Quantity {
    registers: [Register; 2],
    format: Format,
}

#[derive(Clone, Copy)]
enum Format {
    Signed,
    Unsigned,
    Float,
}

/// Each is nothing if the device lacks the model, or has one that is too short.
impl Quantity {
    pub fn signed<M: Model>(
        at: ModelAddr<M>,
        value: Point<M, impl Value>,
        factor: Point<M, impl Value>,
    ) -> Option<Self> {
        Some(Self { registers: [inside(at, value)?, inside(at, factor)?], format: Format::Signed })
    }

    pub fn unsigned<M: Model>(
        at: ModelAddr<M>,
        value: Point<M, impl Value>,
        factor: Point<M, impl Value>,
    ) -> Option<Self> {
        Some(Self { format: Format::Unsigned, ..Self::signed(at, value, factor)? })
    }

    /// One of several values, or some bits.
    pub fn state<M: Model>(at: ModelAddr<M>, point: Point<M, impl Value>) -> Option<Self> {
        Some(Self { registers: [inside(at, point)?; 2], format: Format::Unsigned })
    }

    /// An unsigned point of a group that begins this far into the model.
    pub fn in_group<M: Model>(
        at: ModelAddr<M>,
        start: u16,
        value: Point<impl Group, impl Value>,
        factor: Option<Point<M, Option<i16>>>,
    ) -> Option<Self> {
        let value = (start + value.offset < at.len).then(|| Register::within(NAME, at, start, value))?;
        let factor = factor.map_or(Some(value), |factor| inside(at, factor))?;
        Some(Self { registers: [value, factor], format: Format::Unsigned })
    }

    pub fn float<M: Model>(at: ModelAddr<M>, point: Point<M, impl Value>) -> Option<Self> {
        Some(Self { registers: [inside(at, point)?; 2], format: Format::Float })
    }

    /// Nothing if the device marks it as not implemented.
    fn scaled(self, value: i32, factor: i32) -> Option<f64> {
        let (value, missing) = match self.format {
            Format::Signed => (value, i16::MIN.into()),
            Format::Unsigned => (value & 0xffff, 0xffff),
            Format::Float => {
                return Some(f64::from(f32::from_bits(value.cast_unsigned()))).filter(|it| it.is_finite());
            }
        };
        let factor = if self.registers[0] == self.registers[1] { 0 } else { factor };
        (value != missing && factor.abs() <= 10).then(|| f64::from(value) * 10_f64.powi(factor))
    }
}

fn inside<M: Model>(at: ModelAddr<M>, point: Point<M, impl Value>) -> Option<Register> {
    (point.offset + point.length <= at.len).then(|| Register::of(NAME, at, point))
}

/// In one round trip for each model, if the device allows, since scale factors can change from one to the next.
pub(crate) async fn read<const N: usize>(
    device: &mut Connection,
    quantities: [Option<Quantity>; N],
) -> Result<[Option<f64>; N], Fault> {
    let registers = Vec::from_iter(quantities.iter().flatten().flat_map(|quantity| quantity.registers));
    let mut words = device.excerpt(&registers).await?.into_iter().map(|(_, word)| word);
    Ok(quantities.map(|quantity| quantity?.scaled(words.next()?, words.next()?)))
}
