//! What one bus tells a neighbour: seventeen numbers and a flag, whatever lies behind it.

use crate::response::{Response, Triple};
use crate::scale::{SCALE_NUMBERS, ScaleData};
use nalgebra::Matrix3;
use serde::{Deserialize, Serialize};

const NUMBERS: usize = 9 + SCALE_NUMBERS;

/// No honest number comes near this, and products of several stay finite.
const LARGEST: f32 = 1e18;

/// A bus's side of one line: its response, and the numbers of scale.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Message {
    offset: [f32; 3],
    /// The upper triangle, row by row.
    slope: [f32; 6],
    scale_data: [f32; SCALE_NUMBERS],
    /// Some limit behind the sender cannot be met.
    infeasible: bool,
}

impl Message {
    /// The size on the wire.
    pub const BYTES: usize = 4 * NUMBERS + 1;

    /// Rounds `response` so that it stays as true as it can at the input `near`.
    pub(crate) fn new(response: &Response, near: &Triple, scale_data: ScaleData, infeasible: bool) -> Self {
        let narrow = |value: f64| if value.is_nan() { 0.0 } else { (value as f32).clamp(-LARGEST, LARGEST) };
        let slope = [(0, 0), (0, 1), (0, 2), (1, 1), (1, 2), (2, 2)].map(|at| narrow(response.slope[at]));
        let sloped = Self { offset: [0.0; 3], slope, scale_data: scale_data.map(narrow), infeasible };
        let offset = response.at(near) - sloped.response().at(near);
        Self { offset: [offset.x, offset.y, offset.z].map(narrow), ..sloped }
    }

    pub(crate) fn response(&self) -> Response {
        let [pp, pq, pv, qq, qv, vv] = self.slope.map(f64::from);
        Response {
            offset: self.offset.map(f64::from).into(),
            slope: Matrix3::new(pp, pq, pv, pq, qq, qv, pv, qv, vv),
        }
    }

    pub(crate) fn scale_data(&self) -> ScaleData {
        self.scale_data.map(f64::from)
    }

    pub(crate) fn infeasible(&self) -> bool {
        self.infeasible
    }

    /// The wire form.
    pub fn to_bytes(&self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        let numbers = self.offset.iter().chain(&self.slope).chain(&self.scale_data);
        for (place, number) in bytes.as_chunks_mut().0.iter_mut().zip(numbers) {
            *place = number.to_le_bytes();
        }
        bytes[Self::BYTES - 1] = self.infeasible.into();
        bytes
    }

    /// Reads the wire form, unless it holds a NaN or an absurd number.
    pub fn from_bytes(bytes: &[u8; Self::BYTES]) -> Option<Self> {
        let numbers: [f32; NUMBERS] =
            std::array::from_fn(|index| f32::from_le_bytes(bytes.as_chunks().0[index]));
        numbers.iter().all(|number| number.abs() <= LARGEST).then(|| Self {
            offset: std::array::from_fn(|index| numbers[index]),
            slope: std::array::from_fn(|index| numbers[3 + index]),
            scale_data: std::array::from_fn(|index| numbers[9 + index]),
            infeasible: bytes[Self::BYTES - 1] != 0,
        })
    }
}
