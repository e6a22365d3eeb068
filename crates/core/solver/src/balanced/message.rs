//! What one bus tells a neighbour: nineteen numbers and a flag, whatever lies behind it.

use super::{Response, Triple};
use crate::line_end::{LineMessage, Move, Reply};
use crate::scale::{SCALE_NUMBERS, ScaleData, Side};
use nalgebra::Matrix3;
use serde::{Deserialize, Serialize};

const NUMBERS: usize = 9 + SCALE_NUMBERS;

/// How many of each number's four bytes are sent. The numbers of scale only steer the search, so they are shorter.
const WIDTHS: [usize; NUMBERS] = [4, 4, 4, 4, 4, 4, 4, 4, 4, 3, 3, 3, 3, 3, 3, 3, 3, 2, 2];

/// No honest number comes near this, and products of several stay finite.
const LARGEST: f32 = (1u64 << 60) as f32;

/// A bus's side of one line: its response, and the numbers of scale.
///
/// A supply travels as its premium over the energy price. Every bus learns of a new energy price from its own
/// forecast, so that news need not cross the tree.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Message {
    offset: [f32; 3],
    /// The upper triangle, row by row.
    slope: [f32; 6],
    scale_data: [f32; SCALE_NUMBERS],
    /// Some limit behind the sender cannot be met.
    infeasible: bool,
}

impl LineMessage<3> for Message {
    type Content = Response;
    type Phases = ();

    fn new(reply: &Reply<Response, 3>, (): (), infeasible: bool) -> Self {
        let (response, scale_data) = (reply.content, ScaleData::from(reply.side));
        let narrow = |value: f64| if value.is_nan() { 0.0 } else { (value as f32).clamp(-LARGEST, LARGEST) };
        let slope = [(0, 0), (0, 1), (0, 2), (1, 1), (1, 2), (2, 2)].map(|at| narrow(response.slope[at]));
        let scale_data = std::array::from_fn(|at| shortened(narrow(scale_data[at]), WIDTHS[9 + at]));
        let sloped = Self { offset: [0.0; 3], slope, scale_data, infeasible };
        let offset = response.at(&reply.input) - sloped.response().at(&reply.input);
        Self { offset: [offset.x, offset.y, offset.z].map(narrow), ..sloped }
    }

    fn phases(&self) {}

    fn response(&self) -> Response {
        let [pp, pq, pv, qq, qv, vv] = self.slope.map(f64::from);
        Response {
            offset: self.offset.map(f64::from).into(),
            slope: Matrix3::new(pp, pq, pv, pq, qq, qv, pv, qv, vv),
        }
    }

    fn side(&self) -> Side {
        self.scale_data.map(f64::from).into()
    }

    fn is_infeasible(&self) -> bool {
        self.infeasible
    }

    fn price(supply: &Triple) -> f64 {
        supply.xy().norm()
    }

    fn measure(&self, demand: &Triple, supply: &Triple) -> Move {
        let (demand, supply) = (demand.abs(), supply.abs());
        Move { flow: demand.xy().sum(), v: supply.z, price: supply.xy().sum(), voltage_price: 2.0 * demand.z }
    }
}

impl Message {
    /// The size on the wire.
    pub const BYTES: usize = 65;

    /// The wire form.
    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        let mut numbers = [0.0; NUMBERS];
        numbers[..3].copy_from_slice(&self.offset);
        numbers[3..9].copy_from_slice(&self.slope);
        numbers[9..].copy_from_slice(&self.scale_data);
        let mut start = 0;
        for (number, width) in numbers.into_iter().zip(WIDTHS) {
            bytes[start..start + width].copy_from_slice(&number.to_le_bytes()[4 - width..]);
            start += width;
        }
        bytes[Self::BYTES - 1] = self.infeasible.into();
        bytes
    }

    /// Reads the wire form, unless it holds a NaN or an absurd number.
    pub fn from_bytes(bytes: &[u8; Self::BYTES]) -> Option<Self> {
        let mut unread = bytes.iter().copied();
        let numbers = WIDTHS.map(|width| {
            f32::from_le_bytes(std::array::from_fn(|at| {
                if at + width < 4 { 0 } else { unread.next().unwrap_or(0) }
            }))
        });
        numbers.iter().all(|number| number.abs() <= LARGEST).then(|| Self {
            offset: std::array::from_fn(|index| numbers[index]),
            slope: std::array::from_fn(|index| numbers[3 + index]),
            scale_data: std::array::from_fn(|index| numbers[9 + index]),
            infeasible: bytes[Self::BYTES - 1] != 0,
        })
    }
}

/// The nearest number that needs only its `width` highest bytes.
fn shortened(number: f32, width: usize) -> f32 {
    let unit = 1 << (8 * (4 - width));
    f32::from_bits((number.to_bits() + unit / 2) & !(unit - 1))
}
